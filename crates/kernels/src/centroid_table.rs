//! Centroids of four bits a dimension, whose distances are identical on every CPU.

use std::array::from_fn;

use crate::arch::lanes::{CodeSums, Lanes, QueryBuffer, QueryGroup, vectorize};
use crate::int8::{find_max_magnitude, quantize_symmetric};
use crate::{AtomicLine, InstructionSet, LANE_COUNT, compute_dot, compute_squared_l2};

const BITS: usize = 4;
/// The dimensions of a [`QueryGroup`].
const GROUP_DIMENSION: usize = size_of::<QueryGroup>();
const MAX_CODE: f32 = 15.0;
/// The code that would stand for zero.
const CODE_OFFSET: f32 = MAX_CODE / 2.0;

/// A quantized centroid. Its encoding is part of stored formats.
#[derive(Clone, Debug)]
pub struct CentroidCode {
    /// The difference between adjacent values.
    pub step: f32,
    /// Two dimensions in each byte, the first in the low half.
    pub bytes: Vec<u8>,
}

impl CentroidCode {
    /// Quantizes `vector`, clipping its largest values where that lowers the error.
    pub fn quantize(vector: &[f32]) -> Self {
        let magnitude = find_max_magnitude(vector).max(1e-30);
        let candidates = [1.0, 0.85, 0.7, 0.55].map(|fraction| {
            let code = Self::quantize_with_step(vector, fraction * magnitude / CODE_OFFSET);
            (compute_squared_l2(vector, &code.decode(vector.len())), code)
        });
        let best = candidates.into_iter().min_by(|a, b| a.0.total_cmp(&b.0));
        best.expect("there are candidates").1
    }

    /// Quantizes `vector` faster than [`Self::quantize`], with a slightly larger error.
    pub fn quantize_unclipped(vector: &[f32]) -> Self {
        Self::quantize_with_step(vector, find_max_magnitude(vector).max(1e-30) / CODE_OFFSET)
    }

    fn quantize_with_step(vector: &[f32], step: f32) -> Self {
        let encode = |value: f32| (value / step + CODE_OFFSET + 0.5).min(MAX_CODE) as u8;
        let encode_pair = |pair: &[f32]| encode(pair[0]) | encode(pair[pair.len() - 1]) << BITS;
        let bytes = vector.chunks(2).map(encode_pair).collect();
        Self { step, bytes }
    }

    fn decode(&self, dimension: usize) -> Vec<f32> {
        let decode = |code: u8| (f32::from(code) - CODE_OFFSET) * self.step;
        let pairs = self
            .bytes
            .iter()
            .map(|byte| [decode(byte & 15), decode(byte >> BITS)]);
        let mut vector = Vec::from_iter(pairs).into_flattened();
        vector.truncate(dimension);
        vector
    }
}

/// A vector rounded to eight bits a dimension, for any number of scans.
#[derive(Default)]
pub struct TableQuery {
    groups: Vec<QueryGroup>,
    step: f32,
    sum: i32,
    square_sum: i32,
}

impl TableQuery {
    /// Rounds `vector`.
    pub fn new(vector: &[f32]) -> Self {
        let mut query = Self::default();
        query.set(vector);
        query
    }

    fn set(&mut self, vector: &[f32]) {
        self.groups.clear();
        self.groups
            .resize(vector.len().div_ceil(GROUP_DIMENSION), [[0; 4]; 8]);
        crate::run_vectorized(
            #[inline(always)]
            || {
                let integers: &mut [i8] = bytemuck::cast_slice_mut(&mut self.groups);
                self.step = quantize_symmetric(vector, i8::MAX.into(), integers);
                self.sum = integers.iter().map(|&value| i32::from(value)).sum();
                self.square_sum = integers.iter().map(|&value| i32::from(value).pow(2)).sum();
            },
        );
    }
}

/// The buffers and the result of [`CentroidTable::scan`]. Reuse it to avoid allocation.
#[derive(Default)]
pub struct CentroidScan {
    query: TableQuery,
    query_buffer: QueryBuffer,
    distances: Vec<[f32; LANE_COUNT]>,
    min_distance: f32,
    selection: Vec<u32>,
    selected_count: usize,
}

impl CentroidScan {
    /// Returns the squared distance to each centroid, followed by infinite padding.
    pub fn get_distances(&self) -> &[f32] {
        self.distances.as_flattened()
    }

    /// Returns the lowest distance. Rounding can make it slightly negative.
    pub fn get_min_distance(&self) -> f32 {
        self.min_distance
    }

    /// Selects the centroids whose distances are at or below `limit`.
    pub fn select_centroids(&mut self, limit: f32) {
        vectorize!(
            InstructionSet::get_active(),
            select_below(self, limit.next_up())
        );
    }

    /// Multiplies the distances by `weights`, and one of them also by a factor if `weighted_centroid`
    /// names both. Returns the centroid that is then nearest.
    pub fn find_nearest(
        &mut self,
        weights: &[f32],
        weighted_centroid: Option<(usize, f32)>,
    ) -> usize {
        if let Some((centroid, factor)) = weighted_centroid {
            self.distances.as_flattened_mut()[centroid] *= factor;
        }
        vectorize!(
            InstructionSet::get_active(),
            find_minimum(&mut self.distances, weights)
        )
    }

    /// Returns the selected centroids, in ascending order.
    pub fn get_selection(&self) -> &[u32] {
        &self.selection[..self.selected_count]
    }
}

/// An immutable array of centroids that is scanned in full.
pub struct CentroidTable {
    dimension: usize,
    /// For each block of 16 centroids, four lines for every 32 dimensions.
    lines: Vec<AtomicLine>,
    /// The steps and the squared norms of each block.
    factors: Vec<[[f32; LANE_COUNT]; 2]>,
}

impl CentroidTable {
    /// Arranges `codes` for scanning.
    pub fn new<'a>(
        dimension: usize,
        codes: impl ExactSizeIterator<Item = &'a CentroidCode>,
    ) -> Self {
        let block_length = dimension.div_ceil(GROUP_DIMENSION) * BITS;
        let block_count = codes.len().div_ceil(LANE_COUNT);
        let lines: Vec<AtomicLine> = (0..block_count * block_length)
            .map(|_| AtomicLine::default())
            .collect();
        let mut factors = vec![[[0.0; LANE_COUNT], [f32::INFINITY; LANE_COUNT]]; block_count];
        for (index, code) in codes.enumerate() {
            let (block, lane) = (index / LANE_COUNT, index % LANE_COUNT);
            for (line, bytes) in lines[block * block_length..][..block_length]
                .iter()
                .zip(code.bytes.chunks(4))
            {
                // Byte `j` of a word has the codes `j` and `j + 4`. A query is zero beyond the dimension.
                let codes = bytes
                    .iter()
                    .rev()
                    .fold(0, |codes, &byte| codes << 8 | u32::from(byte));
                let spread = |codes: u32| {
                    (0..4).fold(0, |word, index| {
                        word | (codes >> (4 * index) & 15) << (8 * index)
                    })
                };
                line.set_word(lane, spread(codes) | spread(codes >> 16) << BITS);
            }
            let vector = code.decode(dimension);
            factors[block][0][lane] = code.step;
            factors[block][1][lane] = compute_dot(&vector, &vector);
        }
        Self {
            dimension,
            lines,
            factors,
        }
    }

    /// Computes the squared distance from `vector`, rounded to eight bits a dimension, to every
    /// centroid. The squared norms of both must be finite.
    pub fn scan(&self, vector: &[f32], scan: &mut CentroidScan) {
        assert_eq!(
            vector.len(),
            self.dimension,
            "vector has the wrong dimension"
        );
        let mut query = std::mem::take(&mut scan.query);
        query.set(vector);
        self.scan_query(&query, scan);
        scan.query = query;
    }

    /// Like [`Self::scan`], for a vector of the table's dimension that is rounded already.
    pub fn scan_query(&self, query: &TableQuery, scan: &mut CentroidScan) {
        vectorize!(InstructionSet::get_active(), scan_table(self, query, scan));
    }
}

/// The dot products are exact integers, and no operation on them is fused.
#[inline(always)]
fn scan_table<L: Lanes>(table: &CentroidTable, query: &TableQuery, scan: &mut CentroidScan) {
    let &TableQuery {
        step,
        sum,
        square_sum,
        ..
    } = query;
    let offset = L::splat(CODE_OFFSET * sum as f32);
    let (dot_factor, query_norm) = (
        L::splat(2.0 * step),
        L::splat(square_sum as f32 * step * step),
    );
    let query = L::Sums::prepare_query(&query.groups, &mut scan.query_buffer);
    scan.distances
        .resize(table.factors.len(), [0.0; LANE_COUNT]);
    let blocks = table.lines.as_chunks::<BITS>().0.chunks_exact(query.len());
    let mut minimum = L::splat(f32::INFINITY);
    for ((block, &[steps, norms]), output) in blocks.zip(&table.factors).zip(&mut scan.distances) {
        let mut sums = L::Sums::create_zero();
        for (lines, group) in block.iter().zip(query) {
            sums.add_lines::<BITS>(lines, group);
        }
        let dots = L::convert_i32(sums.get_totals::<BITS>()).sub(offset);
        let distances = L::load(norms)
            .add(query_norm)
            .sub(dots.mul(L::load(steps).mul(dot_factor)));
        minimum = minimum.min(distances);
        *output = distances.to_array();
    }
    scan.min_distance = minimum.reduce(L::min);
}

#[inline(always)]
fn find_minimum<L: Lanes>(vectors: &mut [[f32; LANE_COUNT]], weights: &[f32]) -> usize {
    for (value, weight) in vectors.as_flattened_mut().iter_mut().zip(weights) {
        *value *= weight;
    }
    let mut minimum = L::splat(f32::MAX);
    for &values in &*vectors {
        minimum = L::load(values).min(minimum);
    }
    let (limit, mut index) = (L::splat(minimum.reduce(L::min).next_up()), 0);
    for (block, &values) in vectors.iter().enumerate() {
        let mask = L::load(values).compare_below(limit);
        let first_index = block * LANE_COUNT + mask.trailing_zeros() as usize;
        index = std::hint::select_unpredictable(mask != 0, first_index, index);
    }
    index
}

#[inline(always)]
fn select_below<L: Lanes>(scan: &mut CentroidScan, limit: f32) {
    scan.selection.resize(scan.distances.len() * LANE_COUNT, 0);
    let mut items: [u32; LANE_COUNT] = from_fn(|lane| lane as u32);
    let mut count = 0;
    for &values in &scan.distances {
        let mask = L::load(values).compare_below(L::splat(limit));
        let output = scan.selection[count..].first_chunk_mut();
        L::compress(
            items,
            mask,
            output.expect("each block adds at most its lanes"),
        );
        count += mask.count_ones() as usize;
        items = items.map(|item| item + LANE_COUNT as u32);
    }
    scan.selected_count = count;
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn every_instruction_set_gives_the_same_accurate_distances(
            dimension in 1usize..100,
            values in prop::collection::vec(-3.0f32..3.0, 2000),
        ) {
            let mut vectors = values.chunks_exact(dimension).take(20);
            let query = vectors.next().unwrap();
            let codes: Vec<_> = vectors.map(CentroidCode::quantize).collect();
            let table = CentroidTable::new(dimension, codes.iter());
            let mut expected = CentroidScan::default();
            table.scan(query, &mut expected);
            for (code, distance) in codes.iter().zip(expected.get_distances()) {
                let exact = compute_squared_l2(query, &code.decode(dimension));
                prop_assert!((distance - exact).abs() <= 0.15 * dimension as f32);
            }
            expected.select_centroids(expected.get_min_distance());
            let nearest = expected.get_selection();
            prop_assert_eq!(expected.get_distances()[nearest[0] as usize], expected.min_distance);
            for set in InstructionSet::list_supported() {
                let mut scan = CentroidScan::default();
                vectorize!(set, scan_table(&table, &TableQuery::new(query), &mut scan));
                prop_assert_eq!(&scan.distances, &expected.distances, "{:?}", set);
            }
        }
    }
}
