//! Keeps the blocks of a list close to its size, so that scans read and the layer holds few vacancies.

use tidegate_kernels::LANE_COUNT;

use super::layer::Location;
use super::writer::{DeferredStep, Writer};

/// The vacancies that must remain, so that the next insert does not begin the block again.
const MIN_VACANCY_COUNT: usize = 1;

/// A list with this many unused blocks moves to a shorter run.
const MAX_UNUSED_BLOCK_COUNT: usize = 3;

impl Writer<'_> {
    /// Moves `list` to another run of blocks if its own is too short or too long for `length`.
    #[inline]
    pub fn fit_capacity(&mut self, level: usize, list: u32, length: usize) {
        let layer = &self.tree.layers[level];
        let (old_blocks, used_count) = (
            layer.get_summary(list).get_blocks(),
            length.div_ceil(LANE_COUNT),
        );
        if !(used_count..used_count + MAX_UNUSED_BLOCK_COUNT).contains(&old_blocks.len()) {
            self.move_blocks(level, list, used_count.max(1));
        }
    }

    /// Copies `list` to a new run of `block_count` blocks, and frees its own after a grace period.
    pub fn move_blocks(&mut self, level: usize, list: u32, block_count: usize) {
        let (layer, allocator) = (
            &self.tree.layers[level],
            &mut self.state.layers[level].allocator,
        );
        let blocks = layer.get_summary(list).get_blocks();
        layer.move_list(list, allocator.allocate_run(block_count as u32));
        self.state
            .deferred_steps
            .push(DeferredStep::FreeBlocks { level, blocks });
    }

    /// Empties the last block of each of the `lists` of rows whose other blocks have room for it.
    pub fn compact_lists(&mut self, lists: impl Iterator<Item = u32>) {
        let (layer, state) = (&self.tree.layers[0], &self.state.layers[0]);
        let mut sources = Vec::new();
        for list in lists {
            let list_state = &state.lists[list as usize];
            let end = list_state.occupied.get_end();
            let block_start = end.saturating_sub(1) / LANE_COUNT * LANE_COUNT;

            if list_state.get_size() + MIN_VACANCY_COUNT <= block_start
                && list_state.retired_count == 0
                && !list_state.is_small
            {
                let summary = layer.get_summary(list);
                layer.prefetch_entry(summary.get_entry(block_start));
                layer.prefetch_entry(summary.get_entry(list_state.occupied.find_first_absent()));
                let positions =
                    (block_start..end).filter(|&position| list_state.occupied.contains(position));
                sources.extend(positions.map(|position| Location::new(list, position)));
            }
        }
        for &source in &sources {
            state.prefetch_locations(layer.get_item(layer.locate_entry(source)));
        }
        let mut words = Vec::new();
        for source in sources {
            // A list can be named twice.
            if let Some(slot) = self.get_current_item(0, source) {
                layer.read_entry(layer.locate_entry(source), &mut words);
                let is_added = self.add_entry(0, source.get_list(), slot, source, &words);
                assert!(is_added, "list {} has no vacancy", source.get_list());
                self.retire_entry(0, source);
            }
        }
    }
}
