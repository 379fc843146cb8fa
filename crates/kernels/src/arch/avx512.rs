//! Kernels for AVX-512 with VNNI and VBMI.

use std::arch::x86_64::*;

use bytemuck::cast;
use half::f16;

use super::lanes::{
    ByteProducts, CodeSums, LANE_COUNT, Lanes, QueryGroup, intrinsic_methods, use_plain_query,
};
use crate::AtomicLine;
use crate::int8::CodeLine;

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
        && is_x86_feature_detected!("avx512vbmi")
}

/// Enables the features that `is_supported` checks on each function.
macro_rules! with_features {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx2,fma,bmi1,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni,avx512vbmi")]
        $function
    )*};
}

with_features! {
    pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    pub(crate) fn compute_int8_dots<'a>(
        query: &[CodeLine],
        rows: impl Iterator<Item = &'a [AtomicLine]>,
        mut emit: impl FnMut(usize, i32),
    ) {
        // VNNI multiplies unsigned by signed bytes. Flipping the sign bit adds 128 to each row
        // value, and starting from -128 * sum(query) cancels that.
        let sign_bits = _mm512_set1_epi8(i8::MIN);
        let zero = _mm512_setzero_si512();
        let offset = query.iter().fold(zero, |sums, &line| {
            _mm512_dpbusd_epi32(sums, sign_bits, cast(line))
        });
        let initial = _mm512_sub_epi32(zero, offset);
        for (position, row) in rows.enumerate() {
            let sums = query.iter().zip(row).fold(initial, |sums, (&query_line, row_line)| {
                let unsigned = _mm512_xor_si512(row_line.load_as(), sign_bits);
                _mm512_dpbusd_epi32(sums, unsigned, cast(query_line))
            });
            emit(position, _mm512_reduce_add_epi32(sums));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Vector(__m512);

impl Lanes for Vector {
    type Sums = Sums;
    type SignSums = super::avx512_tables::TableSums<1>;
    type PairSums = super::avx512_tables::TableSums<2>;

    intrinsic_methods! {
        fn load(values: [f32; LANE_COUNT]) -> Self { Self(cast(values)) }
        fn splat(value: f32) -> Self { Self(_mm512_set1_ps(value)) }
        fn convert_i32(values: [i32; LANE_COUNT]) -> Self { Self(_mm512_cvtepi32_ps(cast(values))) }
        fn convert_f16(values: [f16; LANE_COUNT]) -> Self { Self(_mm512_cvtph_ps(cast(values))) }
        fn convert_i8(values: [i8; LANE_COUNT]) -> Self {
            Self(_mm512_cvtepi32_ps(_mm512_cvtepi8_epi32(cast(values))))
        }
        fn split_bfloat16_pairs(line: &AtomicLine) -> (Self, Self) {
            let words = line.load_as();
            let high = _mm512_and_si512(words, _mm512_set1_epi32(-1 << 16));
            (Self(cast(high)), Self(cast(_mm512_slli_epi32::<16>(words))))
        }
        fn to_array(self) -> [f32; LANE_COUNT] { cast(self.0) }
        fn round_to_i8(self) -> [i8; LANE_COUNT] {
            cast(_mm512_cvtepi32_epi8(_mm512_cvtps_epi32(self.0)))
        }
        fn add(self, other: Self) -> Self { Self(_mm512_add_ps(self.0, other.0)) }
        fn sub(self, other: Self) -> Self { Self(_mm512_sub_ps(self.0, other.0)) }
        fn mul(self, other: Self) -> Self { Self(_mm512_mul_ps(self.0, other.0)) }
        fn min(self, other: Self) -> Self { Self(_mm512_min_ps(self.0, other.0)) }
        fn max(self, other: Self) -> Self { Self(_mm512_max_ps(self.0, other.0)) }
        fn mul_add(self, factor: Self, addend: Self) -> Self {
            Self(_mm512_fmadd_ps(self.0, factor.0, addend.0))
        }
        fn apply_signs(self, signs: u16) -> Self {
            Self(_mm512_mask_xor_ps(self.0, !signs, self.0, _mm512_set1_ps(-0.0)))
        }
        fn swap_lanes<const DISTANCE: usize>(self) -> Self {
            Self(match DISTANCE {
                1 => _mm512_permute_ps::<0b10_11_00_01>(self.0),
                2 => _mm512_permute_ps::<0b01_00_11_10>(self.0),
                4 => _mm512_shuffle_f32x4::<0b10_11_00_01>(self.0, self.0),
                _ => _mm512_shuffle_f32x4::<0b01_00_11_10>(self.0, self.0),
            })
        }
        fn compare_below(self, limit: Self) -> u16 {
            _mm512_cmp_ps_mask::<_CMP_LT_OQ>(self.0, limit.0)
        }
        fn count_below(self, limit: Self, counts: [u32; LANE_COUNT]) -> [u32; LANE_COUNT] {
            let counts = cast(counts);
            cast(_mm512_mask_add_epi32(counts, self.compare_below(limit), counts, _mm512_set1_epi32(1)))
        }
        fn compress(values: [u32; LANE_COUNT], mask: u16, output: &mut [u32; LANE_COUNT]) {
            // Merging into the source avoids a false dependency of the zeroing form on AMD CPUs.
            *output = cast(_mm512_mask_compress_epi32(cast(values), mask, cast(values)));
        }
    }
}

/// For 4-bit codes: two accumulators for each field. Fields are masked but not shifted until the end.
#[derive(Clone, Copy)]
pub(crate) struct Sums([__m512i; 4]);

impl CodeSums for Sums {
    use_plain_query!();

    intrinsic_methods! {
        fn create_zero() -> Self { Self([_mm512_setzero_si512(); 4]) }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &QueryGroup) {
            assert_eq!(BITS, 4, "narrower codes use tables");
            for (index, &values) in query.iter().enumerate() {
                let (line, field) = (&lines[index * BITS / 8], index % (8 / BITS));
                let mask = _mm512_set1_epi8((((1 << BITS) - 1) << (field * BITS)) as i8);
                let codes = _mm512_and_si512(line.load_as(), mask);
                self.0[index % 4] =
                    _mm512_dpbusd_epi32(self.0[index % 4], codes, _mm512_set1_epi32(cast(values)));
            }
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] {
            let [low, high] = [_mm512_add_epi32(self.0[0], self.0[2]), _mm512_add_epi32(self.0[1], self.0[3])];
            cast(_mm512_add_epi32(low, _mm512_srai_epi32::<4>(high)))
        }
    }
}

impl ByteProducts for Sums {
    type Products = __m512i;
    const MAX_TILE_BLOCK_COUNT: usize = 3;

    intrinsic_methods! {
        fn add_products(sums: __m512i, line: CodeLine, values: [i8; 4]) -> __m512i {
            _mm512_dpbusd_epi32(sums, cast(line), _mm512_set1_epi32(cast(values)))
        }
    }
}
