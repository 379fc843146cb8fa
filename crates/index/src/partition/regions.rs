//! A *region* is the live lists that share a parent in the layer above. This module decides whether
//! one needs new centroids.

use tidegate_kernels::compute_squared_l2;

use super::clustering::Vectors;
use super::layer::Location;
use super::placement::MIN_LONG_DIMENSION;
use super::tree::TOP_LEVEL;
use super::writer::Writer;

/// The mean entries of a list of rows after training. Those of long vectors cost more against the
/// fixed cost of a list.
const ROW_LIST_SIZE: usize = 128;
const LONG_ROW_LIST_SIZE: usize = 92;
/// Groups have the size at which scanning this many costs as much as scoring all groups. Smaller
/// groups would also make regions smaller, and so their centroids worse.
const SCANNED_GROUP_COUNT: usize = 18;
const MIN_GROUP_SIZE: usize = 24;
const MAX_GROUP_SIZE: usize = 48;
/// The mean entries of a list of any higher layer.
pub(super) const UPPER_LIST_SIZE: usize = 64;

/// A region is retrained once it has this many times the entries that training gave it.
const MAX_GROWTH: f32 = 1.8;

/// A region has drifted if the squared distances of some centroids from the means of their rows are
/// this many times the variances of those means. Without drift, the ratio is near 2 once all rows
/// have been replaced.
const MIN_DRIFT_RATIO: f32 = 2.7;
const DRIFT_SAMPLE_LIST_COUNT: usize = 4;

/// Returns the mean lists of a group after training, in a tree with `list_count` lists of rows.
pub(super) fn choose_group_size(list_count: usize) -> usize {
    let size = (list_count / SCANNED_GROUP_COUNT).isqrt();
    size.clamp(MIN_GROUP_SIZE, MAX_GROUP_SIZE)
}

impl Writer<'_> {
    /// Returns the mean entries of a list in `level` after training.
    pub fn get_target_size(&self, level: usize) -> usize {
        match (level, self.tree.get_dimension()) {
            (0, ..MIN_LONG_DIMENSION) => ROW_LIST_SIZE,
            (0, _) => LONG_ROW_LIST_SIZE,
            (1, _) => choose_group_size(self.state.layers[1].entry_count),
            _ => UPPER_LIST_SIZE,
        }
    }

    /// Returns the region of the live `list`. In the top layer, each band is a region.
    pub fn list_region(&self, level: usize, list: u32) -> Vec<u32> {
        let (layer, live_lists) = (
            &self.tree.layers[level],
            &self.state.layers[level].live_lists,
        );
        if level == TOP_LEVEL {
            let has_same_band = |&other: &u32| layer.get_band(other) == layer.get_band(list);
            return live_lists.iter().filter(has_same_band).collect();
        }
        let parents = self.state.layers[level + 1]
            .iter_locations(list)
            .map(Location::get_list);
        let siblings = parents.flat_map(|parent| self.get_members(level + 1, parent));
        Vec::from_iter(
            siblings
                .map(|member| member.0)
                .filter(|&other| live_lists.contains(other)),
        )
    }

    pub fn count_entries(&self, level: usize, lists: &[u32]) -> usize {
        let states = &self.state.layers[level].lists;
        lists
            .iter()
            .map(|&list| states[list as usize].get_size())
            .sum()
    }

    pub fn has_grown(&self, level: usize, region: &[u32]) -> bool {
        let training = &self.state.layers[level].training;
        let get_size = |&list| {
            training
                .get_trained_size(list)
                .unwrap_or(self.get_target_size(level))
        };
        let trained_count: usize = region.iter().map(get_size).sum();
        self.count_entries(level, region) as f32 > MAX_GROWTH * trained_count as f32
    }

    /// Returns whether the means of the primary rows in `region` are farther from their centroids than
    /// sampling noise explains.
    pub fn has_drifted(&self, region: &[u32]) -> bool {
        let lists = region
            .iter()
            .step_by(region.len().div_ceil(DRIFT_SAMPLE_LIST_COUNT));
        let ratios = lists.filter_map(|&list| self.measure_drift_ratio(list));
        ratios.map(|ratio| ratio - MIN_DRIFT_RATIO).sum::<f32>() > 0.0
    }

    fn measure_drift_ratio(&self, list: u32) -> Option<f32> {
        let slots = Some(self.list_primary_items(0, list)).filter(|slots| slots.len() > 1)?;
        let (values, dimension) = (&self.load_vectors(0, &slots), self.tree.get_dimension());
        let mean = Vectors { values, dimension }.compute_mean(&Vec::from_iter(0..slots.len()));
        let squares = values
            .chunks(dimension)
            .map(|vector| compute_squared_l2(vector, &mean));
        let variance_of_mean = squares.sum::<f32>() / (slots.len() * (slots.len() - 1)) as f32;
        let squared_shift = self.tree.layers[0]
            .get_centroid(list)
            .compute_squared_l2(&mean);
        Some(squared_shift / variance_of_mean.max(f32::MIN_POSITIVE))
    }
}
