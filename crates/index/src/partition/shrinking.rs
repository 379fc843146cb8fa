//! Returns the memory of removed rows to the operating system.
//!
//! Only the end of an array can be freed. So once a third of a layer's blocks is unused, a *sweep*
//! moves the lists that have high numbers or high blocks to low ones, a few in each step.
//!
//! Blocks that a long search has kept from being reused are left over too. Once they are a sixth, a sweep moves
//! only blocks.

use super::writer::Writer;

/// The lists that a step tests, and those that it may move.
const STEP_TEST_COUNT: usize = 4096;
const STEP_MOVE_COUNT: usize = 16;

/// A layer with fewer blocks has too few left over to be worth a sweep.
const MIN_SWEPT_BLOCK_COUNT: u32 = 1_024;

/// The progress of the sweep of one layer.
#[derive(Default)]
pub(super) struct Sweep {
    /// The lists below this number have not been tested.
    remaining_count: u32,
    /// The most entries that the layer has had since the last sweep began.
    peak_entry_count: usize,
    /// Whether lists or blocks that the last sweep freed may still wait for a grace period.
    is_truncation_due: bool,
    /// Whether the sweep also gives lists low numbers.
    renumbers_lists: bool,
    /// The fewest blocks that the layer has had since the last sweep began.
    min_block_count: u32,
}

impl Writer<'_> {
    /// Does one step of the sweep of `level` if one is due, and returns whether another is.
    pub fn advance_sweep(&mut self, level: usize) -> bool {
        let state = &mut self.state.layers[level];
        let (sweep, used_count) = (&mut state.sweep, state.allocator.get_used_count());
        let block_count = state.allocator.get_end();
        sweep.min_block_count = sweep.min_block_count.min(block_count);
        let has_shrunk = block_count > used_count + used_count / 2
            && state.entry_count + state.entry_count / 8 < sweep.peak_entry_count;
        let has_leftovers = block_count > (used_count + used_count / 5).max(MIN_SWEPT_BLOCK_COUNT)
            && block_count > sweep.min_block_count + sweep.min_block_count / 16;
        if sweep.remaining_count == 0 && (has_shrunk || has_leftovers) {
            *sweep = Sweep {
                remaining_count: state.lists.len() as u32,
                peak_entry_count: if has_shrunk {
                    state.entry_count
                } else {
                    sweep.peak_entry_count
                },
                is_truncation_due: true,
                renumbers_lists: has_shrunk,
                min_block_count: block_count,
            };
        }
        if sweep.is_truncation_due {
            self.move_high_lists(level);
            self.truncate_layer(level);
        }
        self.state.layers[level].sweep.remaining_count > 0
    }

    /// Notes the sizes of the layers before a removal.
    pub fn record_peak_sizes(&mut self) {
        for state in &mut self.state.layers {
            state.sweep.peak_entry_count = state.sweep.peak_entry_count.max(state.entry_count);
        }
    }

    fn move_high_lists(&mut self, level: usize) {
        let state = &mut self.state.layers[level];
        let list_limit = (state.lists.len() - state.unused_lists.len()) as u32;
        // Without some slack, no free run below the limit would be long enough.
        let block_limit = state.allocator.get_used_count() / 8 * 9;
        state.allocator.preferred_end = Some(block_limit);
        let mut move_count = 0;
        for list in (0..state.sweep.remaining_count).rev().take(STEP_TEST_COUNT) {
            let state = &mut self.state.layers[level];
            state.sweep.remaining_count = list;
            let blocks = self.tree.layers[level].get_summary(list).get_blocks();
            let renumbers_lists = state.sweep.renumbers_lists;
            if (renumbers_lists && list >= list_limit || blocks.end > block_limit)
                && state.live_lists.contains(list)
                && state.lists[list as usize].size > 0
            {
                match renumbers_lists {
                    true => self.relocate_list(level, list),
                    false => self.move_blocks(level, list, blocks.len()),
                }
                self.reclaim();
                move_count += 1;
            }
            if move_count == STEP_MOVE_COUNT {
                break;
            }
        }
    }

    fn truncate_layer(&mut self, level: usize) {
        let state = &mut self.state.layers[level];
        while state
            .unused_lists
            .remove(&(state.lists.len() as u32).wrapping_sub(1))
        {
            state.lists.pop();
        }
        self.tree.layers[level].truncate(state.lists.len(), state.allocator.truncate() as usize);
        if state.sweep.remaining_count > 0 || !self.state.deferred_steps.is_empty() {
            return;
        }
        // Until now, a growing list had to avoid the high blocks too.
        (state.sweep.is_truncation_due, state.allocator.preferred_end) = (false, None);
        state.lists.shrink_to_fit();
        let item_count = match level {
            0 => self.state.slots.find_end(),
            _ => self.tree.layers[level - 1].get_list_count() as usize,
        };
        state.locations.truncate(item_count);
        if level == 0 {
            self.state
                .slot_hashes
                .truncate(&self.tree.exact_matches, item_count);
        }
    }
}
