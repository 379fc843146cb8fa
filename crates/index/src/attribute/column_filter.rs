//! Evaluates a selection on [columns](super::column).

use tidegate_store::Slot;

use super::Selection;
use super::column::ColumnTest;
use crate::slot_filter::SlotFilter;

/// Passes a superset of the indexed rows that pass a filter. Rows in the tail can fail it.
pub(crate) struct ColumnFilter<'a> {
    /// A row must pass one test of each clause.
    clauses: Vec<Vec<ColumnTest<'a>>>,
}

impl<'a> ColumnFilter<'a> {
    /// Creates the filter of what the columns can tell of the intersection of `conditions`.
    pub fn new(conditions: &[Selection<'a>]) -> Self {
        let mut filter = Self {
            clauses: Vec::new(),
        };
        conditions
            .iter()
            .for_each(|condition| filter.require(condition));
        filter
    }

    fn require(&mut self, selection: &Selection<'a>) {
        match selection {
            Selection::Intersection(operands) => {
                operands.iter().for_each(|operand| self.require(operand));
            }
            _ => self.clauses.extend(build_clause(selection)),
        }
    }

    /// Estimates the share of rows that pass, assuming independent conditions.
    pub fn estimate_fraction(&self) -> f32 {
        let estimate = |clause: &Vec<ColumnTest<'_>>| {
            clause
                .iter()
                .map(|test| test.pass_fraction)
                .sum::<f32>()
                .min(1.0)
        };
        self.clauses.iter().map(estimate).product()
    }

    pub fn is_empty(&self) -> bool {
        self.clauses.is_empty()
    }
}

/// Returns tests of which every row of `selection` passes one, if the columns allow that.
fn build_clause<'a>(selection: &Selection<'a>) -> Option<Vec<ColumnTest<'a>>> {
    match selection {
        Selection::All | Selection::Exclusion(_) | Selection::Slots(_) => None,
        Selection::Field(lookup) => Some(vec![lookup.create_column_test()?]),
        Selection::Intersection(operands) => operands.iter().find_map(build_clause),
        Selection::Union(operands) => {
            let clauses: Option<Vec<_>> = operands.iter().map(build_clause).collect();
            Some(clauses?.into_iter().flatten().collect())
        }
    }
}

impl SlotFilter for ColumnFilter<'_> {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        for clause in &self.clauses {
            let rows = slots.iter().zip(&mut *results);
            match &clause[..] {
                [test] => rows.for_each(|(&slot, result)| *result &= test.can_pass(slot)),
                tests => rows.for_each(|(&slot, result)| {
                    *result = *result && tests.iter().any(|test| test.can_pass(slot));
                }),
            }
        }
    }
}
