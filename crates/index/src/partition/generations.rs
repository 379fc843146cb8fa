//! Decides when the index trains a new generation, and how much CPU the training gets.

use std::io;

use super::training::Training;
use super::writer::Generation;
use crate::slot_set::SlotSet;
use crate::vector_index::UpdateContext;

/// A smaller index has too few lists for their centroids to matter.
const MIN_TRAINED_VECTOR_COUNT: usize = 4096;

/// An index that has shrunk by this factor is rebuilt, which frees its memory.
const MAX_SHRINKAGE: usize = 3;

/// Training visits this many rows for each one by which the index grows, besides the steps that the
/// engine asks for. It then ends before the index has grown by a third, or by an eighth in a bulk load.
const VISITS_PER_ROW: isize = 12;
const BULK_VISITS_PER_ROW: isize = 40;

/// The generation that searches use, and its successor if one is being trained.
pub(super) struct Generations {
    pub current: Generation,
    training: Option<Box<Training>>,
    /// The most vectors that the current generation has held.
    peak_vector_count: usize,
    /// The rows that training may visit before the next batch of a bulk load.
    visit_budget: isize,
}

impl Generations {
    pub fn new(current: Generation) -> Self {
        Self {
            current,
            training: None,
            peak_vector_count: 0,
            visit_budget: 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.current.get_memory_bytes()
            + self
                .training
                .as_ref()
                .map_or(0, |training| training.get_memory_bytes())
    }

    /// Fills the empty index from a file, which lacks the scale of tiny rows if release 0.1.0 built it.
    pub fn load_lists(
        &mut self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        let slots = self
            .current
            .create_writer(context)
            .load_lists(reader, slot_map)?;
        self.scale_tiny_rows(context);
        Ok(slots)
    }

    fn scale_tiny_rows(&mut self, context: UpdateContext<'_>) {
        if let Some(scale) = self.current.create_writer(context).find_higher_scale() {
            self.change_scale(scale, context);
        }
    }

    pub fn insert_rows(&mut self, slots: &[u32], context: UpdateContext<'_>) {
        if let Some(scale) = self.current.create_writer(context).find_lower_scale(slots) {
            self.change_scale(scale, context);
        }
        self.current.create_writer(context).insert_rows(slots);
        if let Some(next) = self
            .training
            .as_mut()
            .and_then(|training| training.get_filled_generation())
        {
            next.create_writer(context).insert_rows(slots);
        }
        let vector_count = self.current.state.get_vector_count();
        let growth = vector_count
            .saturating_sub(self.peak_vector_count)
            .min(slots.len());
        self.peak_vector_count = self.peak_vector_count.max(vector_count);
        self.visit_budget += growth as isize
            * match context.thread_pool {
                Some(_) => BULK_VISITS_PER_ROW,
                None if self.training.is_some() => VISITS_PER_ROW,
                None => 0,
            };
        while self.visit_budget > 0 {
            self.visit_budget -= self
                .advance_training(context)
                .map_or(self.visit_budget, |count| count as isize);
        }
    }

    pub fn remove_rows(&mut self, slots: &[u32], context: UpdateContext<'_>) {
        self.peak_vector_count = self
            .peak_vector_count
            .max(self.current.state.get_vector_count());
        self.current.create_writer(context).remove_rows(slots);
        if let Some(next) = self
            .training
            .as_mut()
            .and_then(|training| training.get_filled_generation())
        {
            next.create_writer(context).remove_rows(slots);
        }
    }

    /// Replaces the current generation in one step. Ordinary magnitudes never need this.
    fn change_scale(&mut self, scale: f32, context: UpdateContext<'_>) {
        self.training = None;
        self.current = (self.current.create_writer(context)).create_scaled_generation(scale);
    }

    fn is_resized(&self) -> bool {
        let state = &self.current.state;
        // Powers of two make the sizes at which an index is trained independent of its batches.
        let max_count = (self.current.tree.get_trained_vector_count() * 3 / 2).next_power_of_two();
        state.get_vector_count() >= max_count.max(MIN_TRAINED_VECTOR_COUNT)
            || self.peak_vector_count
                >= (MAX_SHRINKAGE * state.get_vector_count()).max(MIN_TRAINED_VECTOR_COUNT)
    }

    /// Does one step of training if any is due, and returns the rows that it visited.
    pub fn advance_training(&mut self, context: UpdateContext<'_>) -> Option<usize> {
        if self.training.is_none() {
            if !self.is_resized() {
                return None;
            }
            self.scale_tiny_rows(context);
        }
        let current = self.current.create_writer(context);
        let training = self
            .training
            .get_or_insert_with(|| Box::new(Training::new(&current)));
        let visit_count = training.advance(&current);
        if let Some(training) = self.training.take_if(|training| training.is_complete()) {
            (self.current, self.peak_vector_count) = (training.finish(context), 0);
        }
        Some(visit_count)
    }
}
