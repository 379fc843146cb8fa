//! The int8 matrix product behind projection, k-means and batched routing.
//!
//! A *panel* holds vectors in 7 bits a dimension. With 8, the 16-bit sums of AVX2 would saturate.
//! The integer products are the same in every instruction set.

use std::array::from_fn;

use bytemuck::Zeroable;

use crate::arch::lanes::{ByteProducts, Lanes, vectorize};
use crate::int8::CodeLine;
use crate::{InstructionSet, Int8Row, LANE_COUNT};

/// The most vectors of a panel that [`Panel::offer_vectors`] can name.
pub const MAX_PANEL_LENGTH: usize = 1 << u8::BITS;
/// The most panels that can offer their vectors to one [`NearestVectors`].
pub const MAX_PANEL_COUNT: usize = 64;

/// A key is the bits of a distance, with a panel's number and a position in these.
const ID_MASK: u32 = (MAX_PANEL_COUNT * MAX_PANEL_LENGTH - 1) as u32;
/// The lowest keys that are kept for each lane.
const LANE_DEPTH: usize = 3;

/// The 7-bit code that would stand for zero.
const CODE_OFFSET: f32 = 63.75;
/// The rows that share the loads of a block, and those of a product for one query.
const TILE_ROW_COUNT: usize = 4;
const SHORT_TILE_ROW_COUNT: usize = 2;

/// Vectors in blocks of 16. A line has four adjacent dimensions of each vector of a block.
#[derive(Clone, Default)]
pub struct Panel {
    lines: Vec<CodeLine>,
    /// The steps and the squared norms of each block. Padding has an infinite norm.
    factors: Vec<[[f32; LANE_COUNT]; 2]>,
}

/// A row that is compared with the vectors of a panel.
#[derive(Clone, Copy, Default)]
pub struct PanelVisit {
    /// An index of the rows and of their [`NearestVectors`].
    pub row: u16,
    /// Names the panel in the row's result. It is below [`MAX_PANEL_COUNT`].
    pub panel_number: u8,
}

/// The vectors nearest to one row so far. It holds the nearest three for each position modulo 16, so it
/// can lack some of the later ones.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct NearestVectors([[u32; LANE_COUNT]; LANE_DEPTH]);

/// A vector of a panel.
#[derive(Clone, Copy)]
pub struct NearVector {
    /// See [`PanelVisit::panel_number`].
    pub panel_number: usize,
    /// Its index among the vectors of the panel.
    pub position: usize,
    /// Its squared distance from the row, with 10 significant bits.
    pub distance: f32,
}

impl Default for NearestVectors {
    fn default() -> Self {
        Self([[u32::MAX; LANE_COUNT]; LANE_DEPTH])
    }
}

impl NearestVectors {
    #[inline(always)]
    fn insert_keys(&mut self, mut keys: [u32; LANE_COUNT]) {
        for kept in &mut self.0 {
            let previous = *kept;
            *kept = from_fn(|lane| previous[lane].min(keys[lane]));
            keys = from_fn(|lane| previous[lane].max(keys[lane]));
        }
    }

    /// Calls `visit(row, rank, vector)` for up to `count` vectors of each of `sets`, nearest first.
    pub fn list_vectors(sets: &[Self], count: usize, visit: impl FnMut(usize, usize, NearVector)) {
        vectorize!(InstructionSet::get_active(), list_keys(sets, count, visit));
    }
}

#[inline(always)]
fn list_keys<L: Lanes>(
    sets: &[NearestVectors],
    count: usize,
    mut visit: impl FnMut(usize, usize, NearVector),
) {
    for (row, set) in sets.iter().enumerate() {
        // An unused key would be NaN.
        let mut keys = set.0.map(
            #[inline(always)]
            |keys| from_fn(|lane| f32::from_bits(keys[lane].min(f32::INFINITY.to_bits()))),
        );
        for rank in 0..count {
            let key = L::load(keys[0]).reduce(L::min);
            if key == f32::INFINITY {
                break;
            }
            let [first, second, third]: [[f32; LANE_COUNT]; LANE_DEPTH] = keys;
            let shift = |kept: [f32; LANE_COUNT], next: [f32; LANE_COUNT]| {
                from_fn(|lane| {
                    if first[lane] == key {
                        next[lane]
                    } else {
                        kept[lane]
                    }
                })
            };
            keys = [
                shift(first, second),
                shift(second, third),
                shift(third, [f32::INFINITY; LANE_COUNT]),
            ];
            let id = (key.to_bits() & ID_MASK) as usize;
            let vector = NearVector {
                panel_number: id / MAX_PANEL_LENGTH,
                position: id % MAX_PANEL_LENGTH,
                distance: f32::from_bits(key.to_bits() & !ID_MASK),
            };
            visit(row, rank, vector);
        }
    }
}

impl Panel {
    /// Arranges `vectors`, which have one dimension.
    pub fn new(vectors: &[Int8Row]) -> Self {
        let block_length = vectors.first().map_or(0, |vector| vector.codes.len() / 4);
        let block_count = vectors.len().div_ceil(LANE_COUNT);
        let mut lines = vec![CodeLine::zeroed(); block_count * block_length];
        let mut factors = vec![[[0.0; LANE_COUNT], [f32::INFINITY; LANE_COUNT]]; block_count];
        let words: &mut [[u32; LANE_COUNT]] = bytemuck::cast_slice_mut(&mut lines);
        for (index, vector) in vectors.iter().enumerate() {
            let (block, lane) = (index / LANE_COUNT, index % LANE_COUNT);
            let targets = words[block * block_length..].iter_mut();
            for (line, &codes) in targets.zip(vector.codes.as_chunks::<4>().0) {
                line[lane] = (bytemuck::cast::<_, u32>(codes) ^ 0x8080_8080) >> 1 & 0x7f7f_7f7f;
            }
            factors[block][0][lane] = 2.0 * vector.step;
            factors[block][1][lane] = vector.squared_norm;
        }
        Self { lines, factors }
    }

    /// Returns the bytes that the panel holds.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.lines[..]) + size_of_val(&self.factors[..])
    }

    /// Returns the dot products of each of `rows` with the vectors, padded to a multiple of 16.
    pub fn compute_dots(&self, rows: &[Int8Row]) -> Vec<f32> {
        let set = InstructionSet::get_active();
        match rows.len() {
            ..=SHORT_TILE_ROW_COUNT => {
                vectorize!(set, compute_dots::<SHORT_TILE_ROW_COUNT>(self, rows))
            }
            _ => vectorize!(set, compute_dots::<TILE_ROW_COUNT>(self, rows)),
        }
    }

    /// Appends the panel to `bytes`.
    pub(crate) fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(bytemuck::cast_slice(&self.lines));
        bytes.extend_from_slice(bytemuck::cast_slice(&self.factors));
    }

    /// Reads a panel of `vector_count` vectors, a multiple of 16, from the front of `bytes`.
    pub(crate) fn read_bytes(
        bytes: &mut &[u8],
        dimension: usize,
        vector_count: usize,
    ) -> Option<Self> {
        let lines = bytes.split_off(..dimension * vector_count)?;
        let factors = bytes.split_off(..2 * size_of::<f32>() * vector_count)?;
        Some(Self {
            lines: bytemuck::pod_collect_to_vec(lines),
            factors: bytemuck::pod_collect_to_vec(factors),
        })
    }

    /// Offers every vector to the element of `nearest` of each visiting row.
    pub fn offer_vectors(
        &self,
        rows: &[Int8Row],
        visits: &[PanelVisit],
        nearest: &mut [NearestVectors],
    ) {
        assert!(
            self.factors.len() * LANE_COUNT <= MAX_PANEL_LENGTH,
            "the panel has more than {MAX_PANEL_LENGTH} vectors"
        );
        vectorize!(
            InstructionSet::get_active(),
            offer_vectors(self, rows, visits, nearest)
        );
    }
}

#[inline(always)]
fn compute_dots<L: Lanes, const ROW_COUNT: usize>(panel: &Panel, rows: &[Int8Row]) -> Vec<f32> {
    let block_count = panel.factors.len();
    let mut outputs = vec![[0.0; LANE_COUNT]; rows.len() * block_count];
    multiply_rows::<L, ROW_COUNT>(
        panel,
        rows.len(),
        |index| &rows[index],
        #[inline(always)]
        |index, block, dots| outputs[index * block_count + block] = dots.to_array(),
    );
    outputs.into_flattened()
}

#[inline(always)]
fn offer_vectors<L: Lanes>(
    panel: &Panel,
    rows: &[Int8Row],
    visits: &[PanelVisit],
    nearest: &mut [NearestVectors],
) {
    multiply_rows::<L, TILE_ROW_COUNT>(
        panel,
        visits.len(),
        |index| &rows[usize::from(visits[index].row)],
        #[inline(always)]
        |index, block, dots| {
            let (visit, row) = (visits[index], usize::from(visits[index].row));
            let norms = L::load(panel.factors[block][1]).add(L::splat(rows[row].squared_norm));
            let distances = dots.mul_add(L::splat(-2.0), norms);
            let distances = distances.max(L::splat(f32::MIN_POSITIVE)).to_array();
            let id = usize::from(visit.panel_number) * MAX_PANEL_LENGTH + block * LANE_COUNT;
            nearest[row].insert_keys(from_fn(|lane| {
                distances[lane].to_bits() & !ID_MASK | id as u32 | lane as u32
            }));
        },
    );
}

/// Calls `visit(index, block, dot products)` for each of `row_count` rows and each block.
#[inline(always)]
fn multiply_rows<'a, L: Lanes, const ROW_COUNT: usize>(
    panel: &Panel,
    row_count: usize,
    get_row: impl Fn(usize) -> &'a Int8Row<'a>,
    mut visit: impl FnMut(usize, usize, L),
) {
    let mut block = 0;
    while block < panel.factors.len() {
        block += match (panel.factors.len() - block).min(L::Sums::MAX_TILE_BLOCK_COUNT) {
            1 => multiply_blocks::<L, ROW_COUNT, 1>(panel, block, row_count, &get_row, &mut visit),
            2 => multiply_blocks::<L, ROW_COUNT, 2>(panel, block, row_count, &get_row, &mut visit),
            _ => multiply_blocks::<L, ROW_COUNT, 3>(panel, block, row_count, &get_row, &mut visit),
        };
    }
}

#[inline(always)]
fn multiply_blocks<'a, L: Lanes, const ROW_COUNT: usize, const BLOCK_COUNT: usize>(
    panel: &Panel,
    first_block: usize,
    row_count: usize,
    get_row: &impl Fn(usize) -> &'a Int8Row<'a>,
    visit: &mut impl FnMut(usize, usize, L),
) -> usize {
    let length = panel.lines.len() / panel.factors.len();
    let mut blocks = [&panel.lines[..length]; BLOCK_COUNT];
    for (block, lines) in blocks.iter_mut().enumerate() {
        *lines = &panel.lines[(first_block + block) * length..][..length];
    }
    for first_row in (0..row_count).step_by(ROW_COUNT) {
        // A partial tile repeats its last row.
        let get_codes = |row: usize| {
            let codes = get_row((first_row + row).min(row_count - 1)).codes;
            &codes.as_chunks::<4>().0[..length]
        };
        let rows: [_; TILE_ROW_COUNT] = [get_codes(0), get_codes(1), get_codes(2), get_codes(3)];
        let mut sums = [[L::Sums::create_products(); BLOCK_COUNT]; ROW_COUNT];
        for position in 0..length {
            for row in 0..ROW_COUNT {
                for block in 0..BLOCK_COUNT {
                    let (line, values) = (blocks[block][position], rows[row][position]);
                    sums[row][block] = L::Sums::add_products(sums[row][block], line, values);
                }
            }
        }
        // A copy, because a loop of variable length would keep the sums out of registers.
        let totals: [[[i32; LANE_COUNT]; BLOCK_COUNT]; ROW_COUNT] =
            from_fn(|row| from_fn(|block| bytemuck::cast(sums[row][block])));
        for (index, totals) in (first_row..row_count).zip(&totals) {
            let row = get_row(index);
            for (block, &totals) in (first_block..).zip(totals) {
                let products = L::convert_i32(totals).sub(L::splat(CODE_OFFSET * row.code_sum));
                let steps = L::load(panel.factors[block][0]).mul(L::splat(row.step));
                visit(index, block, products.mul(steps));
            }
        }
    }
    BLOCK_COUNT
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{Int8Matrix, compute_dot, compute_squared_l2};

    fn generate_vectors(rng: &mut StdRng, value_count: usize) -> Vec<f32> {
        Vec::from_iter((0..value_count).map(|_| rng.random_range(-1.0..1.0)))
    }

    #[test]
    fn products_are_accurate_and_equal_in_every_instruction_set() {
        let rng = &mut StdRng::seed_from_u64(1);
        for (dimension, vector_count, row_count) in [(32, 1, 1), (96, 33, 7), (4096, 70, 4)] {
            let [mut vectors, mut rows] =
                [vector_count, row_count].map(|count| generate_vectors(rng, count * dimension));
            // The largest codes would saturate a narrow sum.
            vectors[..dimension].fill(1.0);
            rows[..dimension].fill(-1.0);
            let matrices =
                [&vectors, &rows].map(|values| Int8Matrix::from_vectors(dimension, values));
            let panel = &Panel::new(&matrices[0].list_rows());
            let int8_rows = &matrices[1].list_rows();
            let dots = panel.compute_dots(int8_rows);
            for set in InstructionSet::list_supported() {
                assert_eq!(
                    vectorize!(set, compute_dots::<SHORT_TILE_ROW_COUNT>(panel, int8_rows)),
                    dots
                );
            }
            for (row, dots) in rows
                .chunks(dimension)
                .zip(dots.chunks(dots.len() / row_count))
            {
                for (vector, dot) in vectors.chunks(dimension).zip(dots) {
                    let expected = compute_dot(row, vector);
                    let tolerance = 0.005 * expected.abs() + 0.02 * (dimension as f32).sqrt();
                    assert!((dot - expected).abs() < tolerance, "{dot}, {expected}");
                }
            }
        }
    }

    #[test]
    fn the_nearest_vectors_of_several_panels_come_first_and_padding_never() {
        const DIMENSION: usize = 32;
        let rng = &mut StdRng::seed_from_u64(2);
        let vectors = [5, 21].map(|count| generate_vectors(rng, count * DIMENSION));
        let rows = generate_vectors(rng, 6 * DIMENSION);
        let matrix = Int8Matrix::from_vectors(DIMENSION, &rows);
        for set in InstructionSet::list_supported() {
            let nearest = &mut [NearestVectors::default(); 6];
            for (panel_number, vectors) in (62..).zip(&vectors) {
                let panel = &Panel::new(&Int8Matrix::from_vectors(DIMENSION, vectors).list_rows());
                let visits = &Vec::from_iter((0..6).map(|row| PanelVisit { row, panel_number }));
                let rows = &matrix.list_rows();
                vectorize!(set, offer_vectors(panel, rows, visits, nearest));
            }
            let mut distances = vec![Vec::new(); 6];
            let visit = |row: usize, _, near: NearVector| {
                let mut vectors = vectors[near.panel_number - 62].chunks(DIMENSION);
                let vector = vectors.nth(near.position).unwrap();
                let expected = compute_squared_l2(&rows[row * DIMENSION..][..DIMENSION], vector);
                assert!((near.distance / expected - 1.0).abs() < 0.02);
                distances[row].push(near.distance);
            };
            vectorize!(set, list_keys(nearest, 48, visit));
            assert!(
                distances
                    .iter()
                    .all(|row| row.len() == 26 && row.is_sorted())
            );
        }
    }
}
