//! Moves the last entries of a list into its vacancies, so that scans read fewer blocks.

use tidegate_kernels::LANE_COUNT;

use super::layer::Location;
use super::writer::Writer;

/// The vacancies that must remain, so that the next insert does not begin the block again.
const MIN_VACANCY_COUNT: usize = 1;

impl Writer<'_> {
    /// Empties the last block of each of the `lists` of rows whose other blocks have room for it.
    pub fn compact_lists(&mut self, lists: impl Iterator<Item = u32>) {
        let (layer, state) = (&self.tree.layers[0], &self.state.layers[0]);
        let mut sources = Vec::new();
        for list in lists {
            let list_state = &state.lists[list as usize];
            let end = list_state.occupied.get_end();
            let block_start = end.saturating_sub(1) / LANE_COUNT * LANE_COUNT;
            // Entries that wait for a grace period occupy positions that `size` does not count.
            if list_state.size + MIN_VACANCY_COUNT <= block_start
                && list_state.current == list_state.occupied
                && !list_state.is_small
            {
                layer.prefetch_entry(Location::new(list, block_start));
                layer.prefetch_entry(Location::new(list, list_state.occupied.find_first_absent()));
                let locations = (block_start..end).map(|position| Location::new(list, position));
                sources.extend(locations.filter(|&location| state.is_current(location)));
            }
        }
        for &source in &sources {
            state.prefetch_locations(layer.get_item(source));
        }
        let mut words = Vec::new();
        for source in sources {
            // A list can be named twice.
            if self.state.layers[0].is_current(source) {
                layer.read_entry(source, &mut words);
                let is_added =
                    self.add_entry(0, source.get_list(), layer.get_item(source), source, &words);
                assert!(is_added, "list {} has no vacancy", source.get_list());
                self.retire_entry(0, source);
            }
        }
    }
}
