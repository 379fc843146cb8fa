//! Portable kernels. They define the results that the other instruction sets must match.

use std::array::from_fn;
use std::marker::PhantomData;

use half::f16;
use half::slice::HalfFloatSliceExt;

use super::lanes::{ByteProducts, CodeSums, LANE_COUNT, Lanes, QueryGroup, use_plain_query};
use crate::AtomicLine;
use crate::code_layout::{TRANSPOSED_POSITIONS, is_transposed};
use crate::int8::{CodeLine, round_to_integer};

#[inline]
pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
    body()
}

/// Calls `emit(position, dot product)` for `query` and each of `rows`.
#[inline]
pub(crate) fn compute_int8_dots<'a>(
    query: &[CodeLine],
    rows: impl Iterator<Item = &'a [AtomicLine]>,
    mut emit: impl FnMut(usize, i32),
) {
    for (position, row) in rows.enumerate() {
        let pairs = query
            .iter()
            .zip(row)
            .flat_map(|(a, b)| a.0.into_iter().zip(b.load_as::<CodeLine>().0));
        emit(
            position,
            pairs.map(|(a, b)| i32::from(a) * i32::from(b)).sum(),
        );
    }
}

/// Lanes in an array, which the compiler vectorizes for the target's baseline instruction set.
#[derive(Clone, Copy)]
pub(crate) struct Vector<S>([f32; LANE_COUNT], PhantomData<S>);

impl<S> Vector<S> {
    #[inline(always)]
    fn from_fn(compute_lane: impl FnMut(usize) -> f32) -> Self {
        Self(from_fn(compute_lane), PhantomData)
    }
}

impl<S: CodeSums + ByteProducts> Lanes for Vector<S> {
    type Sums = S;
    type SignSums = S;
    type PairSums = S;

    #[inline]
    fn load(values: [f32; LANE_COUNT]) -> Self {
        Self(values, PhantomData)
    }
    #[inline]
    fn splat(value: f32) -> Self {
        Self::load([value; LANE_COUNT])
    }
    #[inline]
    fn convert_i32(values: [i32; LANE_COUNT]) -> Self {
        Self::from_fn(|lane| values[lane] as f32)
    }
    #[inline]
    fn convert_f16(values: [f16; LANE_COUNT]) -> Self {
        // On AArch64, this uses NEON's `fcvtl`.
        let mut lanes = [0.0; LANE_COUNT];
        values.convert_to_f32_slice(&mut lanes);
        Self::load(lanes)
    }
    #[inline]
    fn split_bfloat16_pairs(line: &AtomicLine) -> (Self, Self) {
        let words: [u32; LANE_COUNT] = line.load_as();
        (
            Self::from_fn(|lane| f32::from_bits(words[lane] & 0xffff_0000)),
            Self::from_fn(|lane| f32::from_bits(words[lane] << 16)),
        )
    }
    #[inline]
    fn to_array(self) -> [f32; LANE_COUNT] {
        self.0
    }
    #[inline]
    fn round_to_i8(self) -> [i8; LANE_COUNT] {
        from_fn(|lane| round_to_integer(self.0[lane]) as i8)
    }
    #[inline]
    fn add(self, other: Self) -> Self {
        Self::from_fn(|lane| self.0[lane] + other.0[lane])
    }
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::from_fn(|lane| self.0[lane] - other.0[lane])
    }
    #[inline]
    fn mul(self, other: Self) -> Self {
        Self::from_fn(|lane| self.0[lane] * other.0[lane])
    }
    #[inline]
    fn min(self, other: Self) -> Self {
        Self::from_fn(|lane| self.0[lane].min(other.0[lane]))
    }
    #[inline]
    fn max(self, other: Self) -> Self {
        Self::from_fn(|lane| self.0[lane].max(other.0[lane]))
    }
    #[inline]
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        self.mul(factor).add(addend)
    }
    #[inline]
    fn apply_signs(self, signs: u16) -> Self {
        self.mul(Self::load(std::array::from_fn(|lane| {
            f32::from(signs >> lane & 1) * 2.0 - 1.0
        })))
    }
    #[inline]
    fn swap_lanes<const DISTANCE: usize>(self) -> Self {
        Self::from_fn(|lane| self.0[lane ^ DISTANCE])
    }
    #[inline]
    fn compare_below(self, limit: Self) -> u16 {
        (0..LANE_COUNT)
            .map(|lane| u16::from(self.0[lane] < limit.0[lane]) << lane)
            .sum()
    }
    #[inline]
    fn compress(values: [u32; LANE_COUNT], mut mask: u16, output: &mut [u32; LANE_COUNT]) {
        for value in &mut output[..mask.count_ones() as usize] {
            *value = values[mask.trailing_zeros() as usize];
            mask &= mask - 1;
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Sums([i32; LANE_COUNT]);

impl CodeSums for Sums {
    use_plain_query!();

    #[inline]
    fn create_zero() -> Self {
        Self([0; LANE_COUNT])
    }

    #[inline]
    fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &QueryGroup) {
        for (index, values) in query.iter().enumerate() {
            let bytes: [u8; 64] = lines[index * BITS / 8].load_as();
            for (byte, &value) in values.iter().enumerate() {
                for (lane, sum) in self.0.iter_mut().enumerate() {
                    let position = match is_transposed(BITS) {
                        true => TRANSPOSED_POSITIONS[lane][byte].into(),
                        false => 4 * lane + byte,
                    };
                    let code = bytes[position] >> (index * BITS % 8) & ((1 << BITS) - 1);
                    *sum += i32::from(code) * i32::from(value);
                }
            }
        }
    }

    #[inline]
    fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] {
        self.0
    }
}

impl ByteProducts for Sums {
    type Products = [i32; LANE_COUNT];

    #[inline]
    fn add_products(sums: Self::Products, line: CodeLine, values: [i8; 4]) -> Self::Products {
        from_fn(|lane| {
            let multiply = |byte| i32::from(line.0[4 * lane + byte]) * i32::from(values[byte]);
            sums[lane] + (0..4).map(multiply).sum::<i32>()
        })
    }
}
