//! The rotated vectors of a region in training. Clustering reads them, and draining uses them again,
//! which spares a replica with uncached rows a disk read for each entry.

use rustc_hash::FxHashMap;

use super::tree::Tree;
use crate::vector_index::VectorSource;

#[derive(Default)]
pub(super) struct RegionVectors {
    /// The vectors, one after another.
    pub values: Vec<f32>,
    /// The position in `values` of each row that has not been removed since. Its slot can be reused.
    pub positions: FxHashMap<u32, u32>,
}

impl RegionVectors {
    fn find_vector(&self, slot: u32, dimension: usize) -> Option<&[f32]> {
        let position = *self.positions.get(&slot)? as usize;
        Some(&self.values[position * dimension..][..dimension])
    }

    /// Returns what [`Tree::load_vectors`] does, but reads only the `items` that `regions` lack.
    pub fn load_vectors(
        regions: &[Self],
        tree: &Tree,
        source: &dyn VectorSource,
        level: usize,
        items: &[u32],
    ) -> Vec<f32> {
        let dimension = tree.get_dimension();
        // Consecutive items come from one list, so the region of the last one is tried first.
        let mut last_index = 0;
        let find_vector = |&item: &u32| {
            let mut indexes = (last_index..regions.len()).chain(0..last_index);
            indexes.find_map(|index| {
                let vector = regions[index].find_vector(item, dimension)?;
                last_index = index;
                Some(vector)
            })
        };
        let known_vectors = Vec::from_iter(items.iter().map(find_vector));
        let pairs = items.iter().zip(&known_vectors);
        let missing_items =
            Vec::from_iter(pairs.filter(|pair| pair.1.is_none()).map(|pair| *pair.0));
        let missing_values = tree.load_vectors(source, level, &missing_items);
        if missing_items.len() == items.len() {
            return missing_values;
        }
        let (mut missing_vectors, mut values) = (
            missing_values.chunks(dimension),
            Vec::with_capacity(items.len() * dimension),
        );
        for vector in known_vectors {
            let vector = vector.or_else(|| missing_vectors.next());
            values.extend_from_slice(vector.expect("each missing item was read"));
        }
        values
    }
}
