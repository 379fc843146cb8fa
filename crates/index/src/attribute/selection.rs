//! Selections: lists of slots that together hold every row that passes a filter.

use std::ops::Range;

use tidegate_core::preemption::yield_thread;
use tidegate_store::Slot;

use super::AttributeSnapshot;
use super::codes::FieldCodes;
use super::column::{Column, ColumnTest};
use super::dictionary::MAX_ARRAY_ELEMENTS;
use super::field_query::FieldQuery;
use super::run::Run;
use super::term::{FieldId, SHAPE_PREFIX, get_element_field, is_single_term};
use crate::slot_set::SlotSet;

/// Consecutive postings of one run, or the slots of a [`Selection::Slots`].
#[derive(Clone)]
pub(crate) struct Postings<'a> {
    pub(super) all_slots: &'a [Slot],
    pub(super) range: Range<usize>,
    /// Absent for the postings of rows that lack a field.
    pub(super) field: Option<FieldId>,
    pub(super) codes: Option<&'a FieldCodes>,
}

impl<'a> Postings<'a> {
    /// Returns the postings of the shape terms at `indexes`.
    pub(super) fn from_shapes(run: &'a Run, indexes: Range<usize>) -> Self {
        Self {
            all_slots: run.get_all_slots(),
            range: run.get_postings(indexes),
            field: None,
            codes: None,
        }
    }

    /// Returns one posting for each row of `run`, since each row has one shape term.
    pub(super) fn from_rows(run: &'a Run) -> Self {
        Self::from_shapes(run, run.find_term(&SHAPE_PREFIX)..run.get_term_count())
    }

    #[inline]
    pub fn get_slots(&self) -> &'a [Slot] {
        &self.all_slots[self.range.clone()]
    }
}

/// The result of a query of one field.
pub(crate) struct FieldLookup<'a> {
    /// They can overlap.
    pub(super) lists: Vec<Postings<'a>>,
    pub(super) query: FieldQuery,
    pub(super) column: Option<&'a Column>,
    /// Whether a column can tell the queried values apart.
    pub(super) needs_column: bool,
}

impl<'a> FieldLookup<'a> {
    /// Returns the query as a test of the field's column, if it has one.
    pub(super) fn create_column_test(&self) -> Option<ColumnTest<'a>> {
        Some(self.column?.create_test(&self.query))
    }
}

/// All rows of `snapshot` but those in `lists`.
pub(crate) struct Exclusion<'a> {
    pub(super) snapshot: &'a AttributeSnapshot,
    pub(super) lists: Vec<Postings<'a>>,
}

impl<'a> Exclusion<'a> {
    fn iter_all_rows(&self) -> impl Iterator<Item = Postings<'a>> {
        self.snapshot
            .runs
            .iter()
            .map(|run| Postings::from_rows(&run.run))
    }

    /// Assumes disjoint lists, so that a search expects few matches whenever that is possible.
    fn estimate_fraction(&self) -> f32 {
        const MIN_FRACTION: f32 = 0.001;
        let excluded_count: usize = self.lists.iter().map(|list| list.range.len()).sum();
        (1.0 - excluded_count as f32 / self.snapshot.row_count as f32).max(MIN_FRACTION)
    }

    fn to_slot_set(&self) -> SlotSet {
        let mut slots = SlotSet::default();
        // A slot can be reused, so each run overrides the older ones.
        for rows in self.iter_all_rows() {
            slots.insert_all(rows.get_slots());
            for list in self
                .lists
                .iter()
                .filter(|list| std::ptr::eq(list.all_slots, rows.all_slots))
            {
                for &slot in list.get_slots() {
                    slots.remove(slot);
                }
            }
        }
        slots
    }
}

/// A superset of the indexed rows that pass a filter. It can also hold removed slots.
pub(crate) enum Selection<'a> {
    /// The index cannot exclude any row.
    All,
    /// The rows that pass the conditions on one field.
    Field(FieldLookup<'a>),
    /// The rows that the text index lists for a `$match` condition.
    Slots(Vec<Slot>),
    /// The rows without certain array elements.
    Exclusion(Exclusion<'a>),
    /// The slots that are in every operand. The operands are ordered by their cost.
    Intersection(Vec<Selection<'a>>),
    /// The slots that are in some operand. No operand is `All`.
    Union(Vec<Selection<'a>>),
}

impl<'a> Selection<'a> {
    pub(super) fn from_union(operands: Vec<Self>) -> Self {
        if operands.iter().any(|operand| matches!(operand, Self::All)) {
            Self::All
        } else {
            Self::Union(operands)
        }
    }

    pub(super) fn from_intersection(mut operands: Vec<Self>) -> Self {
        operands.retain(|operand| !matches!(operand, Self::All));
        operands.sort_by_cached_key(Self::get_list_length);
        match operands.len() {
            0 | 1 => operands.pop().unwrap_or(Self::All),
            _ => Self::Intersection(operands),
        }
    }

    /// Returns how many slots [`visit_lists`](Self::visit_lists) yields, or `usize::MAX` for `All`.
    pub fn get_list_length(&self) -> usize {
        match self {
            Self::All => usize::MAX,
            Self::Slots(slots) => slots.len(),
            Self::Exclusion(exclusion) => exclusion.snapshot.row_count,
            Self::Field(lookup) => lookup.lists.iter().map(|list| list.range.len()).sum(),
            Self::Intersection(operands) => operands[0].get_list_length(),
            Self::Union(operands) => operands.iter().map(Self::get_list_length).sum(),
        }
    }

    /// Returns how often [`visit_lists`](Self::visit_lists) can yield a row whose arrays repeat no element.
    pub fn count_max_repeats(&self) -> usize {
        match self {
            Self::Field(FieldLookup { query, .. })
                if query.field == get_element_field(query.field) =>
            {
                match query.ranges.iter().all(is_single_term) {
                    true => query.ranges.len().clamp(1, MAX_ARRAY_ELEMENTS),
                    false => MAX_ARRAY_ELEMENTS,
                }
            }
            Self::All | Self::Field(_) | Self::Slots(_) | Self::Exclusion(_) => 1,
            Self::Intersection(operands) => operands[0].count_max_repeats(),
            Self::Union(operands) => operands.iter().map(Self::count_max_repeats).sum(),
        }
    }

    /// Passes lists that cover the selection to `visit`, using only the shortest operand of each
    /// intersection. The selection must not be `All`.
    pub fn visit_lists<'s>(&'s self, visit: &mut impl FnMut(&Postings<'s>)) {
        match self {
            Self::Slots(slots) => visit(&Postings {
                all_slots: slots,
                range: 0..slots.len(),
                field: None,
                codes: None,
            }),
            Self::All => unreachable!("a selection of all rows has no lists"),
            Self::Field(lookup) => lookup.lists.iter().for_each(visit),
            Self::Exclusion(exclusion) => exclusion.iter_all_rows().for_each(|rows| visit(&rows)),
            Self::Intersection(operands) => operands[0].visit_lists(visit),
            Self::Union(operands) => operands
                .iter()
                .for_each(|operand| operand.visit_lists(visit)),
        }
    }

    /// Passes each field of the selection that can have a column to `visit`.
    pub(super) fn visit_scalar_fields(&self, visit: &mut impl FnMut(FieldId)) {
        match self {
            Self::Field(lookup) if lookup.needs_column => visit(lookup.query.field),
            Self::All | Self::Field(_) | Self::Exclusion(_) | Self::Slots(_) => {}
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

    /// Returns whether an [`Exclusion`] removes nearly all rows of the lists.
    pub(super) fn has_selective_exclusion(&self) -> bool {
        const MAX_REMAINING_FRACTION: f32 = 0.05;
        match self {
            Self::All | Self::Field(_) | Self::Slots(_) => false,
            Self::Exclusion(exclusion) => exclusion.estimate_fraction() <= MAX_REMAINING_FRACTION,
            Self::Intersection(operands) | Self::Union(operands) => {
                operands.iter().any(Self::has_selective_exclusion)
            }
        }
    }

    /// Estimates the selected share of `row_count` rows, assuming independent conditions.
    pub fn estimate_fraction(&self, row_count: usize) -> f32 {
        let estimate = |operand: &Self| operand.estimate_fraction(row_count);
        match self {
            Self::All => 1.0,
            Self::Exclusion(exclusion) => exclusion.estimate_fraction(),
            Self::Field(_) | Self::Slots(_) => {
                self.get_list_length() as f32 / row_count.max(1) as f32
            }
            Self::Intersection(operands) => operands.iter().map(estimate).product(),
            Self::Union(operands) => operands.iter().map(estimate).sum(),
        }
        .min(1.0)
    }

    /// Adds the selected slots to `slots`, unless the calling read is cancelled. The selection must
    /// not be `All`.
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
                .take_while(|_| yield_thread().is_ok())
                .for_each(|operand| operand.collect_into(slots)),
            Self::Exclusion(exclusion) => slots.unite_with(&exclusion.to_slot_set()),
            _ => self.visit_lists(&mut |list| slots.insert_all(list.get_slots())),
        }
    }
}
