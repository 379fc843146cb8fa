//! Multiplies vectors by a power of two, so that their squares stay within the range of float32.
//!
//! The *scale* of a tree is 1 unless all of its rows are tiny. Unit vectors under `cosine` need none.

use std::io;
use std::ops::RangeInclusive;

use tidegate_core::Metric;
use tidegate_store::Slot;

use super::tree::Tree;
use super::writer::{Generation, Writer};
use crate::slot_set::SlotSet;
use crate::vector_index::UpdateContext;

/// The largest component of a scaled tree or query is in this range.
const MAGNITUDE_RANGE: RangeInclusive<f32> = 1e-9..=tidegate_core::limits::MAX_COMPONENT_MAGNITUDE;

/// A smaller index is cheap to search without useful estimates.
const MIN_SCALED_VECTOR_COUNT: usize = 4096;

fn find_magnitude(vector: &[f32]) -> f32 {
    vector.iter().fold(0.0, |max, value| value.abs().max(max))
}

/// Returns the power of two that brings `magnitude` near 1, or 1 if it is in range already.
fn choose_scale(magnitude: f32) -> f32 {
    if magnitude == 0.0 || magnitude >= *MAGNITUDE_RANGE.start() {
        return 1.0;
    }
    f32::from_bits(magnitude.max(f32::MIN_POSITIVE).to_bits() & f32::INFINITY.to_bits()).recip()
}

/// The factors that convert a query and its exact distances to the units of a tree.
#[derive(Clone, Copy)]
pub(super) struct QueryScale {
    pub vector_factor: f32,
    pub distance_factor: f64,
}

impl QueryScale {
    #[inline]
    pub fn new(tree: &Tree, query: &[f32]) -> Self {
        let (metric, row_factor) = (tree.metric, tree.get_scale());
        let mut vector_factor = row_factor;
        if metric == Metric::Dot || row_factor != 1.0 {
            let magnitude = find_magnitude(query);
            // Under `l2`, a reduced query has estimates below every distance, so no row is ruled out.
            if magnitude * row_factor > *MAGNITUDE_RANGE.end()
                || metric == Metric::Dot && magnitude * row_factor < *MAGNITUDE_RANGE.start()
            {
                vector_factor = choose_scale(magnitude);
            }
        }
        let other_factor = if metric == Metric::Dot {
            vector_factor
        } else {
            row_factor
        };
        Self {
            vector_factor,
            distance_factor: f64::from(row_factor) * f64::from(other_factor),
        }
    }
}

impl Writer<'_> {
    fn find_row_magnitude(&self, slot: u32) -> f32 {
        find_magnitude(&self.context.vectors.read_vector(Slot(slot)))
    }

    /// Returns a lower scale if any of the new rows `slots` would overflow with the present one.
    pub fn find_lower_scale(&self, slots: &[u32]) -> Option<f32> {
        let scale = Some(self.tree.get_scale()).filter(|&scale| scale != 1.0)?;
        let magnitude = slots
            .iter()
            .fold(0.0, |max, &slot| self.find_row_magnitude(slot).max(max));
        (magnitude * scale > *MAGNITUDE_RANGE.end()).then(|| choose_scale(magnitude))
    }

    /// Returns a higher scale if all rows are tiny with the present one. Usually it reads one row.
    pub fn find_higher_scale(&self) -> Option<f32> {
        if self.tree.metric == Metric::Cosine {
            return None;
        }
        let magnitude = self.state.slots.iter().try_fold(0.0, |max, slot| {
            Some(self.find_row_magnitude(slot.0).max(max))
                .filter(|magnitude| magnitude * self.tree.get_scale() < *MAGNITUDE_RANGE.start())
        })?;
        (magnitude > 0.0).then(|| choose_scale(magnitude))
    }
}

impl Generation {
    /// Fills the empty index from a file, which lacks the scale of tiny rows if release 0.1.0 built it.
    pub fn load_lists(
        &mut self,
        reader: &mut dyn io::Read,
        slot_map: &[Slot],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        let slots = self.create_writer(context).load_lists(reader, slot_map)?;
        self.scale_tiny_rows(context);
        Ok(slots)
    }

    /// Inserts `slots` with a scale that suits them.
    pub fn insert_rows(&mut self, slots: &[u32], context: UpdateContext<'_>) {
        if let Some(scale) = self.create_writer(context).find_lower_scale(slots) {
            self.change_scale(scale, context);
        }
        self.create_writer(context).insert_rows(slots);
        self.review_scale(context);
    }

    /// Looks for a higher scale each time that the number of vectors has doubled or halved.
    pub fn review_scale(&mut self, context: UpdateContext<'_>) {
        let (count, reviewed_count) = (
            self.state.get_vector_count(),
            self.state.reviewed_vector_count,
        );
        if count.max(reviewed_count) >= (2 * count.min(reviewed_count)).max(MIN_SCALED_VECTOR_COUNT)
        {
            self.scale_tiny_rows(context);
            self.state.reviewed_vector_count = count;
        }
    }

    fn scale_tiny_rows(&mut self, context: UpdateContext<'_>) {
        if let Some(scale) = self.create_writer(context).find_higher_scale() {
            self.change_scale(scale, context);
        }
    }

    /// Replaces the whole tree in one step. Ordinary magnitudes never need this.
    fn change_scale(&mut self, scale: f32, context: UpdateContext<'_>) {
        let slots = Vec::from_iter(self.state.slots.iter());
        *self = Self::new(self.tree.create_empty(None));
        self.tree.set_scale(scale);
        self.create_writer(context)
            .insert_rows(Slot::as_numbers(&slots));
    }
}
