//! The operations on 16 lanes from which the block kernels are written once for all instruction sets.
//!
//! An implementation may execute its instructions unconditionally, so only [`vectorize`] names one.

use half::f16;

use crate::AtomicLine;
use crate::int8::CodeLine;

/// The number of float32 lanes, which is also the number of rows in a block.
pub const LANE_COUNT: usize = 16;

/// Sixteen float32 values in registers.
pub(crate) trait Lanes: Copy {
    type Sums: CodeSums + ByteProducts;
    /// The sums for codes of one bit.
    type SignSums: CodeSums;
    /// The sums for codes of two bits.
    type PairSums: CodeSums;

    fn load(values: [f32; LANE_COUNT]) -> Self;
    fn splat(value: f32) -> Self;
    fn convert_i32(values: [i32; LANE_COUNT]) -> Self;
    fn convert_f16(values: [f16; LANE_COUNT]) -> Self;
    /// Returns the bfloat16 values in the high and in the low halves of the words.
    fn split_bfloat16_pairs(line: &AtomicLine) -> (Self, Self);
    fn to_array(self) -> [f32; LANE_COUNT];
    /// Rounds values in `-127.0..=127.0` to the nearest integer.
    fn round_to_i8(self) -> [i8; LANE_COUNT];

    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, other: Self) -> Self;
    fn min(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    /// Returns `self * factor + addend`.
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    /// Negates each lane whose bit in `signs` is clear.
    fn apply_signs(self, signs: u16) -> Self;
    /// Exchanges lane `i` with lane `i ^ DISTANCE`, for a `DISTANCE` of 1, 2, 4 or 8.
    fn swap_lanes<const DISTANCE: usize>(self) -> Self;

    /// Returns one bit for each lane that is below `limit`. NaN is not below anything.
    fn compare_below(self, limit: Self) -> u16;
    /// Writes the values selected by `mask` to the start of `output`, and anything to the rest.
    fn compress(values: [u32; LANE_COUNT], mask: u16, output: &mut [u32; LANE_COUNT]);

    #[inline(always)]
    fn has_lane_below(self, limit: Self) -> bool {
        self.compare_below(limit) != 0
    }

    /// Adds 1 to each of `counts` whose lane is below `limit`.
    #[inline(always)]
    fn count_below(self, limit: Self, mut counts: [u32; LANE_COUNT]) -> [u32; LANE_COUNT] {
        let (values, limits) = (self.to_array(), limit.to_array());
        for lane in 0..LANE_COUNT {
            counts[lane] += u32::from(values[lane] < limits[lane]);
        }
        counts
    }

    #[inline(always)]
    fn convert_i8(values: [i8; LANE_COUNT]) -> Self {
        let mut integers = [0; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            integers[lane] = i32::from(values[lane]);
        }
        Self::convert_i32(integers)
    }

    #[inline(always)]
    fn reduce_sum(self) -> f32 {
        self.reduce(Self::add)
    }

    #[inline(always)]
    fn reduce(self, combine: impl Fn(Self, Self) -> Self) -> f32 {
        let lanes = combine(self, self.swap_lanes::<8>());
        let lanes = combine(lanes, lanes.swap_lanes::<4>());
        let lanes = combine(lanes, lanes.swap_lanes::<2>());
        combine(lanes, lanes.swap_lanes::<1>()).to_array()[0]
    }
}

/// Thirty-two values of a query.
pub(crate) type QueryGroup = [[i8; 4]; 8];

/// Room for a converted query, with one element for each [`QueryGroup`].
pub(crate) type QueryBuffer = Vec<CodeLine>;

/// Implements [`CodeSums::prepare_query`] for sums that multiply by the query's own values.
macro_rules! use_plain_query {
    () => {
        type Query = QueryGroup;

        #[inline(always)]
        fn prepare_query<'a>(
            groups: &'a [QueryGroup],
            _buffer: &'a mut $crate::arch::lanes::QueryBuffer,
        ) -> &'a [QueryGroup] {
            groups
        }
    };
}
pub(crate) use use_plain_query;

/// The running dot products of a query with the codes of 16 rows.
pub(crate) trait CodeSums: Copy {
    /// A [`QueryGroup`] in the form that `add_lines` needs.
    type Query;

    /// Converts a query, using `buffer` if its form changes.
    fn prepare_query<'a>(
        groups: &'a [QueryGroup],
        buffer: &'a mut QueryBuffer,
    ) -> &'a [Self::Query];

    fn create_zero() -> Self;

    /// Adds 32 dimensions. Each line [holds](crate::code_layout) a word for each row, and bits `field * BITS..` of byte `j`
    /// of a word are an unsigned code, which is multiplied by `query[line * 8 / BITS + field][j]`.
    fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &Self::Query);

    fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT];
}

/// The running dot products of one int8 row with a block of a [`Panel`](crate::Panel).
pub(crate) trait ByteProducts {
    /// Sixteen 32-bit sums.
    type Products: bytemuck::Pod;
    /// The blocks whose sums for four rows fit in the registers.
    const MAX_TILE_BLOCK_COUNT: usize = 1;

    #[inline(always)]
    fn create_products() -> Self::Products {
        bytemuck::Zeroable::zeroed()
    }

    /// Adds to each sum the dot product of `values` and four codes of `line`, which are in `0..=127`.
    fn add_products(sums: Self::Products, line: CodeLine, values: [i8; 4]) -> Self::Products;
}

/// Calls `$function::<L, ..>`, which must be `#[inline(always)]`, with the [`Lanes`] of `$set`.
macro_rules! vectorize {
    ($set:expr, $function:ident$(::<$($constant:tt),*>)?($($argument:expr),* $(,)?)) => {{
        use $crate::arch::{self, Level};
        match $set.get_level() {
            #[cfg(target_arch = "x86_64")]
            Level::Avx512 => {
                let body = $crate::arch::lanes::force_inline(#[inline(always)] || $function::<arch::avx512::Vector $($(, $constant)*)?>($($argument),*));
                // SAFETY: an `InstructionSet` exists only for features that the CPU supports.
                unsafe { arch::avx512::run(body) }
            }
            #[cfg(target_arch = "x86_64")]
            Level::Avx2 => {
                let body = $crate::arch::lanes::force_inline(#[inline(always)] || $function::<arch::avx2::Vector $($(, $constant)*)?>($($argument),*));
                // SAFETY: as above.
                unsafe { arch::avx2::run(body) }
            }
            #[cfg(target_arch = "aarch64")]
            Level::Neon => $function::<arch::scalar::Vector<arch::neon::Sums> $($(, $constant)*)?>($($argument),*),
            Level::Scalar => $function::<arch::scalar::Vector<arch::scalar::Sums> $($(, $constant)*)?>($($argument),*),
        }
    }};
}
pub(crate) use vectorize;

/// Returns `body`. A closure can carry `#[inline(always)]` only as a function argument.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn force_inline<R, F: FnOnce() -> R>(body: F) -> F {
    body
}

/// Implements inlined trait methods whose bodies call intrinsics on register values.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
macro_rules! intrinsic_methods {
    ($(fn $name:ident$(<const $constant:ident: usize>)?($($parameters:tt)*) $(-> $output:ty)? $body:block)*) => {$(
        #[inline(always)]
        #[allow(unused_unsafe)]
        fn $name$(<const $constant: usize>)?($($parameters)*) $(-> $output)? {
            // SAFETY: `vectorize` names this type only when the CPU supports its instruction set.
            unsafe { $body }
        }
    )*};
}
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
pub(crate) use intrinsic_methods;

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::residual::vectorize_for_width;
    use crate::{CodeFormat, CodeWidth, InstructionSet};

    #[inline(always)]
    fn sum_with<S: CodeSums, const BITS: usize>(
        lines: &[AtomicLine],
        query: &[i8],
    ) -> [i32; LANE_COUNT] {
        let (mut sums, buffer) = (S::create_zero(), &mut Vec::new());
        let groups = S::prepare_query(bytemuck::cast_slice(query), buffer);
        for (lines, group) in lines.as_chunks::<BITS>().0.iter().zip(groups) {
            sums.add_lines(lines, group);
        }
        sums.get_totals::<BITS>()
    }

    #[inline(always)]
    fn sum_codes<L: Lanes, const BITS: usize>(
        lines: &[AtomicLine],
        query: &[i8],
    ) -> [i32; LANE_COUNT] {
        match BITS {
            1 => sum_with::<L::SignSums, BITS>(lines, query),
            2 => sum_with::<L::PairSums, BITS>(lines, query),
            _ => sum_with::<L::Sums, BITS>(lines, query),
        }
    }

    /// Returns the errors of 1,600 sums against integer arithmetic. The values of the queries are
    /// multiples of `step`.
    fn measure_errors(
        set: InstructionSet,
        width: CodeWidth,
        dimension: usize,
        step: i8,
    ) -> Vec<f32> {
        let (rng, bits, mut errors) = (&mut StdRng::seed_from_u64(1), width as usize, Vec::new());
        let lines: Vec<AtomicLine> = bytemuck::zeroed_vec(dimension * bits / 32);
        for _ in 0..100 {
            let query =
                Vec::from_iter((0..dimension).map(|_| rng.random_range(-127..=127) / step * step));
            lines
                .iter()
                .for_each(|line| line.store(rng.random::<[u32; LANE_COUNT]>()));
            let sums = vectorize_for_width!(set, width, sum_codes(&lines, &query));
            errors.extend((0..LANE_COUNT).map(|lane| {
                let words =
                    Vec::from_iter(CodeFormat::new(dimension, width).read_codes(&lines, lane));
                let products = query.iter().enumerate().map(|(index, &value)| {
                    let shift = index % 4 * 8 + index / 4 * bits % 8;
                    let code = words[index * bits / 32] >> shift & ((1 << bits) - 1);
                    code as i32 * i32::from(value)
                });
                (sums[lane] - products.sum::<i32>()) as f32
            }));
        }
        errors
    }

    #[test]
    fn the_longest_codes_do_not_overflow_their_sums() {
        const DIMENSION: usize = tidegate_core::limits::MAX_DIMENSION;
        let lines: Vec<AtomicLine> = bytemuck::zeroed_vec(DIMENSION / 32);
        lines
            .iter()
            .for_each(|line| line.store([u32::MAX; LANE_COUNT]));
        for set in InstructionSet::list_supported() {
            for value in [-127, 127] {
                let sums = vectorize!(set, sum_codes::<1>(&lines, &[value; DIMENSION]));
                let ratios = sums.map(|sum| sum as f32 / (f32::from(value) * DIMENSION as f32));
                assert!(
                    ratios.iter().all(|ratio| (ratio - 1.0).abs() < 0.01),
                    "{set:?}: {ratios:?}"
                );
            }
        }
    }

    #[test]
    fn sums_differ_from_integer_arithmetic_only_by_the_rounding_of_tables() {
        // Rounding to a unit of `u` adds about `u^2 / 12`, and there is one rounding for two dimensions.
        for (width, variance_per_dimension) in [
            (CodeWidth::One, 4.0),
            (CodeWidth::Two, 6.6),
            (CodeWidth::Four, 0.0),
        ] {
            for set in InstructionSet::list_supported() {
                for dimension in [32, 64, 96, 768] {
                    let case = format!("{set:?}, {width:?}, {dimension}");
                    let errors = measure_errors(set, width, dimension, 24);
                    assert!(errors.iter().all(|&error| error == 0.0), "{case}");

                    let errors = measure_errors(set, width, dimension, 1);
                    let (count, max_variance) = (
                        errors.len() as f32,
                        variance_per_dimension * dimension as f32,
                    );
                    let mean = errors.iter().sum::<f32>() / count;
                    let variance = errors.iter().map(|error| error * error).sum::<f32>() / count;
                    assert!(variance <= max_variance, "{case}: variance {variance}");
                    assert!(
                        mean.abs() <= 0.2 * max_variance.sqrt(),
                        "{case}: mean {mean}"
                    );
                }
            }
        }
    }
}
