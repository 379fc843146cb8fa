//! Translates a filter into lists of slots that together hold every matching row.
//!
//! Negations are pushed down to the conditions, where they become the complementary term ranges.
//! Every step yields a superset, so the caller evaluates the filter on the rows that it returns.

use std::ops::Range;
use std::sync::Arc;

use tidegate_filter::{Comparison, Condition, Expression, Scalar};

use super::codes::{CodedRun, FieldCodes};
use super::column::{Column, ColumnTest};
use super::run::{Run, TermSearch};
use super::term::{self, Field, FieldDictionary, FieldId, SHAPE_PREFIX, Tag, Term};
use crate::slot_set::SlotSet;

/// Testing this many rows costs about as much as looking up another condition.
const SHORT_LIST_LENGTH: usize = 200;
/// The term ranges that are looked up together, in all runs.
const RANGE_BATCH_LENGTH: usize = 8;

/// Consecutive postings of one run.
#[derive(Clone)]
pub(crate) struct Postings<'a> {
    run: &'a Run,
    pub(super) range: Range<usize>,
    /// Absent for the postings of rows that lack a field.
    pub(super) field: Option<FieldId>,
    pub(super) codes: Option<&'a FieldCodes>,
}

impl<'a> Postings<'a> {
    #[inline]
    pub fn get_slots(&self) -> &'a [u32] {
        &self.run.get_all_slots()[self.range.clone()]
    }
}

/// The result of a query of one field.
pub(crate) struct FieldLookup<'a> {
    /// They can overlap.
    lists: Vec<Postings<'a>>,
    query: FieldQuery,
    column: Option<&'a Column>,
}

impl<'a> FieldLookup<'a> {
    /// Returns the query as a test of the field's column, if it has a valid one.
    pub(super) fn create_column_test(&self) -> Option<ColumnTest<'a>> {
        let column = self.column.filter(|_| !self.query.field.has_arrays)?;
        Some(column.create_test(&self.query.ranges, self.query.includes_missing))
    }
}

/// A superset of the indexed rows that pass a filter. It can also hold removed slots.
pub(crate) enum Selection<'a> {
    /// The index cannot exclude any row.
    All,
    /// The rows that pass the conditions on one field.
    Field(FieldLookup<'a>),
    /// The slots that are in every operand. The operands are ordered by their cost.
    Intersection(Vec<Selection<'a>>),
    /// The slots that are in some operand. No operand is `All`.
    Union(Vec<Selection<'a>>),
}

impl<'a> Selection<'a> {
    /// Returns how many slots [`visit_lists`](Self::visit_lists) yields, or `usize::MAX` for `All`.
    pub fn get_list_length(&self) -> usize {
        match self {
            Self::All => usize::MAX,
            Self::Field(lookup) => lookup.lists.iter().map(|list| list.range.len()).sum(),
            Self::Intersection(operands) => operands[0].get_list_length(),
            Self::Union(operands) => operands.iter().map(Self::get_list_length).sum(),
        }
    }

    /// Passes lists that cover the selection to `visit`, using only the shortest operand of each
    /// intersection. The selection must not be `All`.
    pub fn visit_lists(&self, visit: &mut impl FnMut(&Postings<'a>)) {
        match self {
            Self::All => unreachable!("a selection of all rows has no lists"),
            Self::Field(lookup) => lookup.lists.iter().for_each(visit),
            Self::Intersection(operands) => operands[0].visit_lists(visit),
            Self::Union(operands) => operands
                .iter()
                .for_each(|operand| operand.visit_lists(visit)),
        }
    }

    /// Passes each field of the selection that can have a column to `visit`.
    pub(super) fn visit_scalar_fields(&self, visit: &mut impl FnMut(FieldId)) {
        match self {
            Self::Field(lookup) if !lookup.query.field.has_arrays => visit(lookup.query.field.id),
            Self::All | Self::Field(_) => {}
            Self::Intersection(operands) | Self::Union(operands) => operands
                .iter()
                .for_each(|operand| operand.visit_scalar_fields(visit)),
        }
    }

    /// Returns the conditions that [`visit_lists`](Self::visit_lists) leaves out of a conjunction.
    pub fn get_other_conditions(&self) -> &[Self] {
        match self {
            Self::Intersection(operands) => &operands[1..],
            _ => &[],
        }
    }

    /// Estimates the selected share of `row_count` rows, assuming independent conditions.
    pub fn estimate_fraction(&self, row_count: usize) -> f32 {
        let estimate = |operand: &Self| operand.estimate_fraction(row_count);
        match self {
            Self::All => 1.0,
            Self::Field(_) => self.get_list_length() as f32 / row_count.max(1) as f32,
            Self::Intersection(operands) => operands.iter().map(estimate).product(),
            Self::Union(operands) => operands.iter().map(estimate).sum(),
        }
        .min(1.0)
    }

    /// Adds the selected slots to `slots`. The selection must not be `All`.
    pub fn collect_into(&self, slots: &mut SlotSet) {
        /// Setting a bit is about this much cheaper than scoring a row.
        const MAX_LENGTH_RATIO: usize = 16;
        match self {
            Self::Intersection(operands) => {
                let mut common = SlotSet::default();
                operands[0].collect_into(&mut common);
                for operand in &operands[1..] {
                    if operand.get_list_length() / MAX_LENGTH_RATIO > common.count_slots() {
                        break;
                    }
                    let mut other = SlotSet::default();
                    operand.collect_into(&mut other);
                    common.intersect_with(&other);
                }
                slots.unite_with(&common);
            }
            Self::Union(operands) => operands
                .iter()
                .for_each(|operand| operand.collect_into(slots)),
            _ => self.visit_lists(&mut |list| slots.insert_all(list.get_slots())),
        }
    }
}

/// The rows that have a term in `ranges`, and optionally those that lack the field.
struct FieldQuery {
    field: Field,
    /// Ascending and disjoint.
    ranges: Vec<Range<Term>>,
    includes_missing: bool,
}

/// Looks filters up in one state of the index.
pub(super) struct Selector<'a> {
    pub dictionary: &'a FieldDictionary,
    pub runs: &'a [Arc<CodedRun>],
    pub columns: &'a [Arc<Column>],
}

impl<'a> Selector<'a> {
    pub fn select(&self, expression: &Expression, is_negated: bool) -> Selection<'a> {
        match (expression, is_negated) {
            (Expression::Not(operand), _) => self.select(operand, !is_negated),
            (Expression::And(operands), false) | (Expression::Or(operands), true) => {
                self.select_all(operands, is_negated)
            }
            (Expression::Or(operands), false) | (Expression::And(operands), true) => {
                let operands: Vec<_> = operands
                    .iter()
                    .map(|operand| self.select(operand, is_negated))
                    .collect();
                if operands
                    .iter()
                    .any(|operand| matches!(operand, Selection::All))
                {
                    Selection::All
                } else {
                    Selection::Union(operands)
                }
            }
            (Expression::Attribute { name, condition }, _) => match self.dictionary.get_field(name)
            {
                Some(field) => self.look_up(build_field_query(field, condition, is_negated)),
                None if self.dictionary.can_add_field(name)
                    && condition.matches_missing_attribute() == is_negated =>
                {
                    Selection::Union(Vec::new())
                }
                None => Selection::All,
            },
        }
    }

    /// Selects a conjunction. Conditions on one field without arrays are intersected as term
    /// ranges, because each half of a narrow interval alone can select half of all rows.
    fn select_all(&self, operands: &[Expression], is_negated: bool) -> Selection<'a> {
        let mut field_queries: Vec<FieldQuery> = Vec::new();
        let mut selections = Vec::new();
        for operand in operands {
            let (inner, is_inner_negated) = match operand {
                Expression::Not(inner) => (&**inner, !is_negated),
                _ => (operand, is_negated),
            };
            if let Expression::Attribute { name, condition } = inner
                && let Some(field) = self
                    .dictionary
                    .get_field(name)
                    .filter(|field| !field.has_arrays)
            {
                let query = build_field_query(field, condition, is_inner_negated);
                match field_queries
                    .iter_mut()
                    .find(|other| other.field.id == field.id)
                {
                    Some(other) => {
                        other.ranges = intersect_ranges(&other.ranges, &query.ranges);
                        other.includes_missing &= query.includes_missing;
                    }
                    None => field_queries.push(query),
                }
            } else {
                selections.push(self.select(operand, is_negated));
            }
        }
        // Equalities first, because one of them can make the other lookups pointless.
        field_queries.sort_by_key(|query| !query.ranges.iter().all(term::is_single_term));
        for query in field_queries {
            let is_short = |selection: &Selection| selection.get_list_length() <= SHORT_LIST_LENGTH;
            if selections.iter().any(is_short) {
                break;
            }
            selections.push(self.look_up(query));
        }
        selections.retain(|selection| !matches!(selection, Selection::All));
        selections.sort_by_cached_key(Selection::get_list_length);
        match selections.len() {
            0 | 1 => selections.pop().unwrap_or(Selection::All),
            _ => Selection::Intersection(selections),
        }
    }

    fn look_up(&self, query: FieldQuery) -> Selection<'a> {
        let mut lists = Vec::with_capacity(self.runs.len());
        let mut searches = Vec::new();
        for ranges in query.ranges.chunks(RANGE_BATCH_LENGTH) {
            let iter_pairs =
                || (self.runs.iter()).flat_map(|run| ranges.iter().map(move |terms| (run, terms)));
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
                    lists.push(Postings {
                        run,
                        range: run.get_postings(start..end),
                        field: Some(query.field.id),
                        codes: coded_run.find_codes(query.field.id),
                    });
                }
            }
        }
        if query.includes_missing {
            for run in self.runs.iter().map(|coded_run| &*coded_run.run) {
                let shapes = run.find_term(&SHAPE_PREFIX)..run.get_term_count();
                lists.extend(
                    shapes
                        .filter(|&index| !term::has_field(run.get_term(index), query.field.id))
                        .map(|index| Postings {
                            run,
                            range: run.get_postings(index..index + 1),
                            field: None,
                            codes: None,
                        }),
                );
            }
        }
        let column = self
            .columns
            .iter()
            .find(|column| column.field == query.field.id);
        Selection::Field(FieldLookup {
            lists,
            query,
            column: column.map(|column| &**column),
        })
    }
}

fn build_field_query(field: Field, condition: &Condition, is_negated: bool) -> FieldQuery {
    let mut ranges = get_matching_terms(field.id, condition, is_negated);
    if is_negated {
        ranges = subtract_ranges(term::get_terms_with_prefix(&field.id), ranges);
    } else if field.has_arrays && *condition != Condition::Exists {
        ranges.push(get_terms_of_type(field.id, Tag::LongArray));
    }
    FieldQuery {
        field,
        ranges,
        includes_missing: condition.matches_missing_attribute() != is_negated,
    }
}

/// Returns the terms for which `condition` certainly holds if `is_certain` is set, and otherwise
/// those for which it may hold.
fn get_matching_terms(field: FieldId, condition: &Condition, is_certain: bool) -> Vec<Range<Term>> {
    let get_equal_terms = |scalar: &Scalar<'_>| term::get_equal_terms(field, scalar);
    match condition {
        Condition::Exists => vec![term::get_terms_with_prefix(&field)],
        Condition::In(operands) => {
            let mut ranges: Vec<_> = operands
                .iter()
                .filter(|operand| !is_certain || term::has_exact_term(operand))
                .map(get_equal_terms)
                .collect();
            // Long strings with one prefix order by their hashes.
            ranges.sort_by(|left, right| left.start.cmp(&right.start));
            ranges
        }
        Condition::EqualsArray(_) if is_certain => Vec::new(),
        Condition::EqualsArray(operands) => vec![
            operands
                .first()
                .map_or_else(|| get_terms_of_type(field, Tag::Container), get_equal_terms),
        ],
        Condition::Compare(comparison, operand) => {
            let of_type = get_terms_of_type(field, term::get_tag(operand));
            let boundary = term::get_unordered_terms(field, operand);
            let includes_boundary = if term::has_exact_term(operand) {
                matches!(
                    comparison,
                    Comparison::GreaterOrEqual | Comparison::LessOrEqual
                )
            } else {
                !is_certain
            };
            let is_greater = matches!(comparison, Comparison::Greater | Comparison::GreaterOrEqual);
            let limit = if is_greater == includes_boundary {
                boundary.start
            } else {
                boundary.end
            };
            vec![if is_greater {
                limit..of_type.end
            } else {
                of_type.start..limit
            }]
        }
    }
}

fn get_terms_of_type(field: FieldId, tag: Tag) -> Range<Term> {
    term::get_terms_with_prefix(&term::encode_tag(field, tag))
}

/// Returns the parts of `whole` outside `holes`, which are ascending and within it.
fn subtract_ranges(whole: Range<Term>, holes: Vec<Range<Term>>) -> Vec<Range<Term>> {
    let mut ranges = Vec::with_capacity(holes.len() + 1);
    let mut start = whole.start;
    for hole in holes {
        ranges.push(std::mem::replace(&mut start, hole.end)..hole.start);
    }
    ranges.push(start..whole.end);
    ranges
}

fn intersect_ranges(mut left: &[Range<Term>], mut right: &[Range<Term>]) -> Vec<Range<Term>> {
    let mut ranges = Vec::new();
    while let ([first, ..], [second, ..]) = (left, right) {
        let common = (&first.start).max(&second.start)..(&first.end).min(&second.end);
        if !common.is_empty() {
            ranges.push(common.start.clone()..common.end.clone());
        }
        if first.end < second.end {
            left = &left[1..];
        } else {
            right = &right[1..];
        }
    }
    ranges
}
