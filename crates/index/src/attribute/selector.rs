//! Translates a filter into a [`Selection`].
//!
//! Negations are pushed down to the conditions, where they become the complementary term ranges.
//! Every step yields a superset, so the caller evaluates the filter on the rows that it returns.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use tidegate_core::Timestamp;
use tidegate_filter::{Condition, Expression};
use tidegate_text::TermSet;

use super::AttributeSnapshot;
use super::dictionary::Field;
use super::field_query::{FieldQuery, FieldTerms};
use super::run::TermSearch;
use super::selection::{Exclusion, FieldLookup, Postings, Selection};
use super::term::{self, FIRST_PATH_FIELD, FieldId, SHAPE_PREFIX, Term};
use crate::pipeline::tracked_index::TrackedIndex;
use crate::text::ManagedTextIndex;

/// Testing this many rows costs about as much as looking up another condition.
const SHORT_LIST_LENGTH: usize = 200;
/// The term ranges that are looked up together, in all runs.
const RANGE_BATCH_LENGTH: usize = 8;
/// The posting lists that one selection may hold, plus the ranges that it may intersect. Both grow
/// with the product of two sizes. Beyond this budget, conditions select more rows than they could.
const SELECTION_BUDGET: usize = 1 << 20;
/// The shapes that one selection may visit. With optional attributes, nearly every row has its own,
/// and a selection runs without yielding on a thread that serves other requests.
const SHAPE_BUDGET: usize = 1 << 15;

/// Testing a row for `$match` costs about as much as reading this many postings of the text index.
const TEXT_POSTINGS_PER_ROW: usize = 100;

/// The text index at one watermark.
pub(super) struct TextSource {
    pub index: Arc<TrackedIndex<ManagedTextIndex>>,
    pub watermark: Timestamp,
    /// A lookup may cost as much as testing this many rows.
    pub max_cost_rows: usize,
}

/// Looks one filter up in one state of the index.
pub(super) struct Selector<'a> {
    snapshot: &'a AttributeSnapshot,
    remaining_budget: usize,
    text: Option<&'a TextSource>,
    /// Only rows of this tenant can pass the whole filter.
    tenant: Option<String>,
    remaining_shape_budget: usize,
}

/// The conditions of a conjunction on one field.
struct FieldConditions<'a, 'b> {
    field: &'a Field,
    /// The intersection of their ranges, because each half of a narrow interval alone can select
    /// half of all rows.
    scalar_query: FieldQuery,
    /// Each with whether it is negated. Different elements of an array can satisfy them.
    array_conditions: Vec<(&'b Condition, bool)>,
}

impl<'a, 'b> FieldConditions<'a, 'b> {
    fn new(field: &'a Field, condition: &'b Condition, is_negated: bool) -> Self {
        let scalars = FieldTerms {
            field: field.id,
            summary: &field.scalars,
        };
        let array_condition = (!field.elements.is_empty()).then_some((condition, is_negated));
        Self {
            field,
            scalar_query: FieldQuery {
                includes_missing: condition.matches_missing_attribute() != is_negated,
                ..scalars.build_query(condition, is_negated)
            },
            array_conditions: array_condition.into_iter().collect(),
        }
    }
}

impl<'a> Selector<'a> {
    pub fn new(snapshot: &'a AttributeSnapshot) -> Self {
        Self {
            snapshot,
            remaining_budget: SELECTION_BUDGET,
            text: None,
            tenant: None,
            remaining_shape_budget: SHAPE_BUDGET,
        }
    }

    pub fn with_text(self, text: Option<&'a TextSource>, tenant: Option<String>) -> Self {
        Self {
            text,
            tenant,
            ..self
        }
    }

    pub fn select(mut self, expression: &Expression, is_negated: bool) -> Selection<'a> {
        self.select_within(expression, is_negated, &[])
    }

    /// The selection can omit rows that fail the `enclosing` conjunction.
    fn select_within(
        &mut self,
        expression: &Expression,
        is_negated: bool,
        enclosing: &[FieldConditions<'_, '_>],
    ) -> Selection<'a> {
        let dictionary = &self.snapshot.dictionary;
        match (expression, is_negated) {
            (Expression::Not(operand), _) => self.select_within(operand, !is_negated, enclosing),
            (Expression::And(operands), false) | (Expression::Or(operands), true) => {
                self.select_all(operands, is_negated, enclosing)
            }
            (Expression::Or(operands), false) | (Expression::And(operands), true) => {
                let select = |operand| self.select_within(operand, is_negated, enclosing);
                Selection::from_union(operands.iter().map(select).collect())
            }
            (
                Expression::Attribute {
                    name,
                    condition: Condition::Match(terms),
                },
                false,
            ) => self.select_terms(name, terms, usize::MAX),
            (Expression::Attribute { name, condition }, _) => {
                match dictionary.find_tested_field(name) {
                    Some(_) => self.select_all(slice::from_ref(expression), is_negated, enclosing),
                    None if dictionary.is_unused_name(name)
                        && condition.matches_missing_attribute() == is_negated =>
                    {
                        Selection::Union(Vec::new())
                    }
                    None => Selection::All,
                }
            }
        }
    }

    /// Selects a conjunction.
    fn select_all(
        &mut self,
        operands: &[Expression],
        is_negated: bool,
        enclosing: &[FieldConditions<'_, '_>],
    ) -> Selection<'a> {
        let mut groups: Vec<FieldConditions> = Vec::new();
        let (mut other_operands, mut text_conditions) = (Vec::new(), Vec::new());
        for operand in operands {
            let (inner, is_inner_negated) = match operand {
                Expression::Not(inner) => (&**inner, !is_negated),
                _ => (operand, is_negated),
            };
            if let Expression::Attribute {
                name,
                condition: Condition::Match(terms),
            } = inner
                && !is_inner_negated
            {
                text_conditions.push((name, terms));
            } else if let Expression::Attribute { name, condition } = inner
                && let Some(field) = self.snapshot.dictionary.find_tested_field(name)
            {
                let mut group = FieldConditions::new(field, condition, is_inner_negated);
                if let Some(other) = groups.iter_mut().rfind(|other| other.field.id == field.id)
                    && self.try_intersect(&mut other.scalar_query, &group.scalar_query)
                {
                    other.array_conditions.append(&mut group.array_conditions);
                    continue;
                }
                if let Some(other) = enclosing.iter().find(|other| other.field.id == field.id) {
                    self.try_intersect(&mut group.scalar_query, &other.scalar_query);
                }
                groups.push(group);
            } else {
                other_operands.push(operand);
            }
        }
        let mut selections: Vec<_> = other_operands
            .into_iter()
            .map(|operand| self.select_within(operand, is_negated, &groups))
            .collect();
        // Equalities first, because one of them can make the other lookups pointless.
        groups.sort_by_key(|group| !group.scalar_query.ranges.iter().all(term::is_single_term));
        let mut checked_count = 0;
        for group in groups {
            let is_short = |selection: &Selection| selection.get_list_length() <= SHORT_LIST_LENGTH;
            if selections[checked_count..].iter().any(is_short) {
                break;
            }
            checked_count = selections.len();
            self.select_field(group, &mut selections);
        }
        for (name, terms) in text_conditions {
            let lengths = selections.iter().map(Selection::get_list_length);
            selections.push(self.select_terms(name, terms, lengths.fold(usize::MAX, usize::min)));
        }
        Selection::from_intersection(selections)
    }

    /// Selects a `$match` condition, unless testing `candidate_count` rows is cheaper.
    fn select_terms(&self, name: &str, terms: &TermSet, candidate_count: usize) -> Selection<'a> {
        let slots = self.text.and_then(|text| {
            let max_count = candidate_count
                .min(text.max_cost_rows)
                .saturating_mul(TEXT_POSTINGS_PER_ROW);
            text.index.select_slots(
                text.watermark,
                name,
                terms,
                self.tenant.as_deref(),
                max_count,
            )
        });
        slots.map_or(Selection::All, Selection::Slots)
    }

    /// Returns `false`, and leaves `query` unchanged, if that exceeds the budget.
    fn try_intersect(&mut self, query: &mut FieldQuery, other: &FieldQuery) -> bool {
        let range_count = query.ranges.len() + other.ranges.len();
        // Half of the budget is reserved for the lookups.
        let is_within_budget = SELECTION_BUDGET / 2 + range_count <= self.remaining_budget;
        if is_within_budget {
            self.remaining_budget -= range_count;
            query.intersect_with(other);
        }
        is_within_budget
    }

    /// Adds selections whose intersection holds the rows that pass `conditions`.
    fn select_field(
        &mut self,
        conditions: FieldConditions<'a, '_>,
        selections: &mut Vec<Selection<'a>>,
    ) {
        let field = conditions.field;
        let scalars = self.look_up(field, conditions.scalar_query);
        let elements = FieldTerms {
            field: term::get_element_field(field.id),
            summary: &field.elements,
        };
        let mut arrays = Vec::new();
        for (condition, is_negated) in conditions.array_conditions {
            arrays.push(self.look_up(field, elements.build_query(condition, is_negated)));
            if is_negated {
                selections.extend(self.select_exclusion(elements, condition));
            }
        }
        if arrays.iter().map(Selection::get_list_length).min() <= Some(0) {
            selections.push(scalars);
        } else if scalars.get_list_length() == 0 {
            selections.append(&mut arrays);
        } else {
            let arrays = Selection::from_intersection(arrays);
            selections.push(Selection::from_union(vec![scalars, arrays]));
        }
    }

    /// An array with an element that passes `condition` fails its negation, but is still listed
    /// under its other elements. Selects the remaining rows, unless they are the majority.
    fn select_exclusion(
        &mut self,
        elements: FieldTerms<'_>,
        condition: &Condition,
    ) -> Option<Selection<'a>> {
        if *condition == Condition::Exists {
            return None;
        }
        let ranges = elements.find_matching_terms(condition, true);
        let lists = self.find_lists(elements.field, &ranges)?;
        let excluded_count: usize = lists.iter().map(|list| list.range.len()).sum();
        (2 * excluded_count > self.snapshot.row_count).then_some(Selection::Exclusion(Exclusion {
            snapshot: self.snapshot,
            lists,
        }))
    }

    fn look_up(&mut self, field: &Field, query: FieldQuery) -> Selection<'a> {
        let Some(mut lists) = self.find_lists(query.field, &query.ranges) else {
            return Selection::All;
        };
        if query.includes_missing && self.add_missing_rows(field.id, &mut lists).is_none() {
            return Selection::All;
        }
        let mut columns = self.snapshot.columns.iter().map(|column| &**column);
        Selection::Field(FieldLookup {
            lists,
            column: columns.find(|column| column.field == field.id),
            needs_column: query.field == field.id && !field.scalars.is_empty(),
            query,
        })
    }

    /// Returns the postings of `ranges`, or `None` if they exceed the budget.
    fn find_lists(&mut self, field: FieldId, ranges: &[Range<Term>]) -> Option<Vec<Postings<'a>>> {
        let runs = &self.snapshot.runs;
        let mut lists = Vec::with_capacity(runs.len());
        let mut searches = Vec::new();
        for ranges in ranges.chunks(RANGE_BATCH_LENGTH) {
            let iter_pairs = || {
                runs.iter()
                    .flat_map(|run| ranges.iter().map(move |terms| (run, terms)))
            };
            searches.clear();
            for (run, terms) in iter_pairs() {
                searches.push(TermSearch::new(&run.run, &terms.start));
                if !term::is_single_term(terms) {
                    searches.push(TermSearch::new(&run.run, &terms.end));
                }
            }
            TermSearch::run_all(&mut searches);
            let mut results = searches.iter().map(TermSearch::get_result);
            let mut get_next_result = || results.next().expect("each bound has a search");
            for (coded_run, terms) in iter_pairs() {
                let (run, start) = (&*coded_run.run, get_next_result());
                let end = if term::is_single_term(terms) {
                    start
                        + usize::from(
                            start < run.get_term_count() && run.get_term(start) == &terms.start[..],
                        )
                } else {
                    get_next_result()
                };
                if start < end {
                    self.remaining_budget = self.remaining_budget.checked_sub(1)?;
                    lists.push(Postings {
                        all_slots: run.get_all_slots(),
                        range: run.get_postings(start..end),
                        field: Some(field),
                        codes: coded_run.find_codes(field),
                    });
                }
            }
        }
        Some(lists)
    }

    /// Adds the postings of the rows that lack `field`. Returns `None` if they exceed the budget.
    fn add_missing_rows(&mut self, field: FieldId, lists: &mut Vec<Postings<'a>>) -> Option<()> {
        for run in self.snapshot.runs.iter().map(|coded_run| &*coded_run.run) {
            let mut index = run.find_term(&SHAPE_PREFIX);
            let shape_count = run.get_term_count() - index;
            // Optional nested values multiply the shapes, which must not slow the other fields.
            let skips_paths = field < FIRST_PATH_FIELD && self.snapshot.dictionary.has_paths();
            if !skips_paths && shape_count > self.remaining_shape_budget {
                return None;
            }
            while index < run.get_term_count() {
                self.remaining_shape_budget = self.remaining_shape_budget.checked_sub(1)?;
                let shape = run.get_term(index);
                let end = skips_paths.then(|| term::find_path_variants_end(shape));
                let end = match end.flatten() {
                    Some(end)
                        if index + 1 < run.get_term_count()
                            && run.get_term(index + 1) < &end[..] =>
                    {
                        run.find_term(&end)
                    }
                    _ => index + 1,
                };
                if !term::has_field(shape, field) {
                    self.remaining_budget = self.remaining_budget.checked_sub(1)?;
                    lists.push(Postings::from_shapes(run, index..end));
                }
                index = end;
            }
        }
        Some(())
    }
}
