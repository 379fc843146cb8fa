//! Decides when a tree learns a [`Subspace`], and replaces the tree by one in that subspace.
//!
//! An announced build learns it before the first row. A stream starts in all dimensions, and is *reviewed*
//! each time that it has inserted as many rows as it had at the last review. A *successor* takes the rows in
//! short steps, while searches use the old tree, which gets every update too.

use rand::prelude::*;
use tidegate_scheduler::WorkClass;
use tidegate_store::Slot;

use super::subspace::{MIN_SHARE_CHANGE, Subspace};
use super::writer::Generation;
use crate::slot_set::SlotSet;
use crate::vector_index::UpdateContext;

/// A smaller tree would not repay the time and the memory of a subspace.
const MIN_ROW_COUNT: usize = 16_384;
/// Both trees are in memory for a while, so a larger one keeps its axes until the index is rebuilt.
const MAX_SUCCESSOR_ROW_COUNT: usize = 4 << 20;

const TRAINING_ROWS_PER_AXIS: usize = 24;
/// A review reads this many rows, and learns new axes only if the share of their remainders has grown.
const REVIEWED_ROW_COUNT: usize = 512;

/// The rows that move to the successor for each inserted row, and in a step of training.
const MOVED_ROWS_PER_ROW: usize = 3;
pub(super) const MOVED_ROWS_PER_STEP: usize = 64;

#[derive(Default)]
pub(super) struct Succession {
    /// The rows that have been inserted since the last review, and those of the tree at that time.
    inserted_count: usize,
    reviewed_count: usize,
    /// The rows of the tree when they last had no useful subspace.
    rejected_count: usize,
    /// The next tree, and the rows that it lacks.
    successor: Option<Box<(Generation, SlotSet)>>,
}

impl Succession {
    pub fn get_memory_bytes(&self) -> usize {
        self.successor
            .as_ref()
            .map_or(0, |successor| successor.0.get_memory_bytes())
    }

    /// Postpones the next review until `row_count` more rows have been inserted.
    pub fn postpone_review(&mut self, row_count: usize) {
        (self.inserted_count, self.reviewed_count) = (0, row_count);
    }

    /// Gives the empty `generation` a subspace for the `slots` that it is about to get.
    pub fn prepare_build(
        &mut self,
        generation: &mut Generation,
        slots: &SlotSet,
        context: UpdateContext<'_>,
    ) {
        if self.reviewed_count > 0 || generation.state.slots.find_end() > 0 {
            return;
        }
        let row_count = slots.count_slots();
        if row_count >= MIN_ROW_COUNT {
            match train_subspace(generation, slots, context) {
                Some(subspace) => {
                    *generation = Generation::new(generation.tree.create_empty(Some(subspace)))
                }
                None => self.rejected_count = row_count,
            }
            self.postpone_review(2 * row_count);
        }
    }

    /// Does the work that the insertion of `slots` pays for. The caller then inserts them into `generation`.
    pub fn prepare_insertion(
        &mut self,
        generation: &mut Generation,
        slots: &[Slot],
        context: UpdateContext<'_>,
    ) {
        self.inserted_count += slots.len();
        if self.successor.is_none() && self.inserted_count >= self.reviewed_count.max(MIN_ROW_COUNT)
        {
            self.review_subspace(generation, slots, context);
        }
        self.move_rows(generation, MOVED_ROWS_PER_ROW * slots.len(), context);
        if let Some(successor) = &mut self.successor {
            successor.1.insert_all(slots);
        }
    }

    pub fn remove_rows(&mut self, slots: &[Slot], context: UpdateContext<'_>) {
        if let Some((successor, missing_slots)) = self.successor.as_deref_mut() {
            let moved_slots = slots.iter().filter(|&&slot| !missing_slots.remove(slot));
            let moved_slots = Vec::from_iter(moved_slots.map(|slot| slot.0));
            successor.create_writer(context).remove_rows(&moved_slots);
        }
    }

    /// Gives the successor up to `row_count` rows. Once it has all, it replaces `generation`. Returns whether
    /// there was a successor.
    pub fn move_rows(
        &mut self,
        generation: &mut Generation,
        row_count: usize,
        context: UpdateContext<'_>,
    ) -> bool {
        let Some((successor, missing_slots)) = self.successor.as_deref_mut() else {
            return false;
        };
        let slots = Vec::from_iter(missing_slots.iter().take(row_count));
        for &slot in &slots {
            missing_slots.remove(slot);
        }
        successor.insert_rows(Slot::as_numbers(&slots), context);
        if slots.len() < row_count {
            std::mem::swap(generation, successor);
            self.successor = None;
        }
        true
    }

    /// Starts a successor if the rows of `generation` and `new_slots` have a better subspace than its own, or
    /// have none any more.
    fn review_subspace(
        &mut self,
        generation: &Generation,
        new_slots: &[Slot],
        context: UpdateContext<'_>,
    ) {
        let (tree, row_count) = (
            &generation.tree,
            generation.state.get_vector_count() + new_slots.len(),
        );
        self.postpone_review(row_count);
        let dimension = tree.rotation.get_padded_dimension();
        if Subspace::choose_axis_count(tree.metric, dimension).is_none()
            || !(MIN_ROW_COUNT.max(2 * self.rejected_count)..=MAX_SUCCESSOR_ROW_COUNT)
                .contains(&row_count)
        {
            return;
        }
        let mut slots = generation.state.slots.clone();
        slots.insert_all(new_slots);
        let share = tree.subspace.as_ref().map(|subspace| {
            let sample = read_sample(generation, &slots, REVIEWED_ROW_COUNT, context);
            [
                subspace.measure_remainder_share(&sample),
                subspace.remainder_share,
            ]
        });
        if share.is_some_and(|[present, trained]| present < trained + MIN_SHARE_CHANGE) {
            return;
        }
        let subspace = train_subspace(generation, &slots, context);
        let is_replaced = match (&subspace, share) {
            (Some(subspace), Some([present, _])) => {
                subspace.remainder_share + MIN_SHARE_CHANGE < present
            }
            _ => subspace.is_some() || share.is_some(),
        };
        self.rejected_count = if subspace.is_none() { row_count } else { 0 };
        if is_replaced {
            let successor = Generation::new(tree.create_empty(subspace));
            self.successor = Some(Box::new((successor, generation.state.slots.clone())));
        }
    }
}

/// Returns the rotated vectors of `row_count` of `slots`, in random order.
fn read_sample(
    generation: &Generation,
    slots: &SlotSet,
    row_count: usize,
    context: UpdateContext<'_>,
) -> Vec<f32> {
    let rng = &mut SmallRng::seed_from_u64(slots.find_end() as u64);
    let mut slots = slots.iter().map(u32::from).choose_multiple(rng, row_count);
    slots.shuffle(rng);
    let mut vectors = vec![0.0; slots.len() * generation.tree.rotation.get_padded_dimension()];
    generation
        .tree
        .read_rotated_rows(context.vectors, &slots, &mut vectors);
    vectors
}

fn train_subspace(
    generation: &Generation,
    slots: &SlotSet,
    context: UpdateContext<'_>,
) -> Option<Subspace> {
    let dimension = generation.tree.rotation.get_padded_dimension();
    let axis_count = Subspace::choose_axis_count(generation.tree.metric, dimension)?;
    let sample = read_sample(
        generation,
        slots,
        TRAINING_ROWS_PER_AXIS * axis_count,
        context,
    );
    let train = || Subspace::train(dimension, &sample, axis_count);
    match context.thread_pool {
        Some(pool) => pool.install(train),
        None => (WorkClass::Ingest.build_thread_pool("index-build", 1))
            .inspect_err(|error| tracing::warn!(%error, "could not start the thread that learns an index's axes"))
            .ok()?
            .install(train),
    }
}
