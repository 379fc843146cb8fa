//! Kernels for AVX2 with FMA.

use std::arch::x86_64::*;

use bytemuck::cast;
use half::f16;

use super::lanes::{
    ByteProducts, CodeSums, LANE_COUNT, Lanes, QueryGroup, intrinsic_methods, use_plain_query,
};
use crate::AtomicLine;
use crate::int8::CodeLine;

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("f16c")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("popcnt")
}

/// Enables the features that `is_supported` checks on each function.
macro_rules! with_features {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx2,fma,f16c,bmi1,popcnt")]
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
        let ones = _mm256_set1_epi16(1);
        for (position, row) in rows.enumerate() {
            let mut sums = _mm256_setzero_si256();
            for (&query_line, row_line) in query.iter().zip(row) {
                let query_halves: [__m256i; 2] = cast(query_line);
                let row_halves: [__m256i; 2] = row_line.load_as();
                for (a, b) in query_halves.into_iter().zip(row_halves) {
                    // Codes lie in -127..=127, so a pair of products cannot saturate 16 bits.
                    let pairs = _mm256_maddubs_epi16(_mm256_abs_epi8(a), _mm256_sign_epi8(b, a));
                    sums = _mm256_add_epi32(sums, _mm256_madd_epi16(pairs, ones));
                }
            }
            emit(position, cast::<_, [i32; 8]>(sums).iter().sum());
        }
    }
}

/// For each 8-bit mask, the indexes of its set bits.
static COMPRESS_INDEXES: [[u8; 8]; 256] = {
    let mut table = [[0; 8]; 256];
    let mut mask = 0;
    while mask < 256 {
        let (mut remaining, mut count) = (mask as u8, 0);
        while remaining != 0 {
            table[mask][count] = remaining.trailing_zeros() as u8;
            remaining &= remaining - 1;
            count += 1;
        }
        mask += 1;
    }
    table
};

/// For each 8-bit mask, a sign bit in each lane whose bit is clear.
static SIGN_MASKS: [__m256; 256] = {
    let mut table = [[0u32; 8]; 256];
    let mut index = 0;
    while index < 256 * 8 {
        let (mask, lane) = (index / 8, index % 8);
        table[mask][lane] = !(mask as u32 >> lane) << 31;
        index += 1;
    }
    // SAFETY: any bits are a valid vector.
    unsafe { std::mem::transmute(table) }
};

/// Evaluates `$body` for the low and the high eight lanes.
macro_rules! map_halves {
    (|$half:ident| $body:expr) => {
        [
            {
                let $half = 0;
                $body
            },
            {
                let $half = 1;
                $body
            },
        ]
    };
}

#[derive(Clone, Copy)]
pub(crate) struct Vector([__m256; 2]);

impl Lanes for Vector {
    type Sums = Sums;
    type PairSums = super::avx2_tables::TableSums<2>;
    type SignSums = super::avx2_tables::TableSums<1>;

    intrinsic_methods! {
        fn load(values: [f32; LANE_COUNT]) -> Self { Self(cast(values)) }
        fn splat(value: f32) -> Self { Self([_mm256_set1_ps(value); 2]) }
        fn convert_i32(values: [i32; LANE_COUNT]) -> Self {
            let values: [__m256i; 2] = cast(values);
            Self(map_halves!(|half| _mm256_cvtepi32_ps(values[half])))
        }
        fn convert_f16(values: [f16; LANE_COUNT]) -> Self {
            let values: [__m128i; 2] = cast(values);
            Self(map_halves!(|half| _mm256_cvtph_ps(values[half])))
        }
        fn split_bfloat16_pairs(line: &AtomicLine) -> (Self, Self) {
            let words: [__m256i; 2] = line.load_as();
            let high = map_halves!(|half| _mm256_and_si256(words[half], _mm256_set1_epi32(-1 << 16)));
            (Self(cast(high)), Self(cast(map_halves!(|half| _mm256_slli_epi32::<16>(words[half])))))
        }
        fn to_array(self) -> [f32; LANE_COUNT] { cast(self.0) }
        fn round_to_i8(self) -> [i8; LANE_COUNT] {
            let [low, high] = map_halves!(|half| _mm256_cvtps_epi32(self.0[half]));
            let words = _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi32(low, high));
            let [low, high]: [__m128i; 2] = cast(words);
            cast(_mm_packs_epi16(low, high))
        }
        fn add(self, other: Self) -> Self { Self(map_halves!(|half| _mm256_add_ps(self.0[half], other.0[half]))) }
        fn sub(self, other: Self) -> Self { Self(map_halves!(|half| _mm256_sub_ps(self.0[half], other.0[half]))) }
        fn mul(self, other: Self) -> Self { Self(map_halves!(|half| _mm256_mul_ps(self.0[half], other.0[half]))) }
        fn min(self, other: Self) -> Self { Self(map_halves!(|half| _mm256_min_ps(self.0[half], other.0[half]))) }
        fn max(self, other: Self) -> Self { Self(map_halves!(|half| _mm256_max_ps(self.0[half], other.0[half]))) }
        fn mul_add(self, factor: Self, addend: Self) -> Self {
            Self(map_halves!(|half| _mm256_fmadd_ps(self.0[half], factor.0[half], addend.0[half])))
        }
        fn apply_signs(self, signs: u16) -> Self {
            let bytes = signs.to_le_bytes();
            Self(map_halves!(|half| _mm256_xor_ps(self.0[half], SIGN_MASKS[usize::from(bytes[half])])))
        }
        fn swap_lanes<const DISTANCE: usize>(self) -> Self {
            Self(map_halves!(|half| match DISTANCE {
                1 => _mm256_permute_ps::<0b10_11_00_01>(self.0[half]),
                2 => _mm256_permute_ps::<0b01_00_11_10>(self.0[half]),
                4 => _mm256_permute2f128_ps::<1>(self.0[half], self.0[half]),
                _ => self.0[1 - half],
            }))
        }
        fn compare_below(self, limit: Self) -> u16 {
            u16::from_le_bytes(map_halves!(|half| {
                _mm256_movemask_ps(_mm256_cmp_ps::<_CMP_LT_OQ>(self.0[half], limit.0[half])) as u8
            }))
        }
        fn has_lane_below(self, limit: Self) -> bool {
            let [low, high] = map_halves!(|half| _mm256_cmp_ps::<_CMP_LT_OQ>(self.0[half], limit.0[half]));
            _mm256_movemask_ps(_mm256_or_ps(low, high)) != 0
        }
        fn count_below(self, limit: Self, counts: [u32; LANE_COUNT]) -> [u32; LANE_COUNT] {
            let counts: [__m256i; 2] = cast(counts);
            cast(map_halves!(|half| {
                _mm256_sub_epi32(counts[half], cast(_mm256_cmp_ps::<_CMP_LT_OQ>(self.0[half], limit.0[half])))
            }))
        }
        fn compress(values: [u32; LANE_COUNT], mask: u16, output: &mut [u32; LANE_COUNT]) {
            let (values, masks): ([__m256i; 2], _) = (cast(values), mask.to_le_bytes());
            let [low, high]: [[u32; 8]; 2] = cast(map_halves!(|half| {
                let indexes = _mm_cvtsi64_si128(cast(COMPRESS_INDEXES[usize::from(masks[half])]));
                _mm256_permutevar8x32_epi32(values[half], _mm256_cvtepu8_epi32(indexes))
            }));
            output[..8].copy_from_slice(&low);
            output[masks[0].count_ones() as usize..][..8].copy_from_slice(&high);
        }
    }
}

/// For 4-bit codes.
#[derive(Clone, Copy)]
pub(crate) struct Sums([__m256i; 2]);

impl CodeSums for Sums {
    use_plain_query!();

    intrinsic_methods! {
        fn create_zero() -> Self { Self([_mm256_setzero_si256(); 2]) }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &QueryGroup) {
            assert_eq!(BITS, 4, "narrower codes use tables");
            let mask = _mm256_set1_epi8((1 << BITS) - 1);
            // The products of 32 dimensions sum to at most 16 * 15 * 127, which fits in 16 bits.
            let mut pairs = [_mm256_setzero_si256(); 2];
            for (index, &values) in query.iter().enumerate() {
                let words: [__m256i; 2] = lines[index * BITS / 8].load_as();
                let shift = _mm_cvtsi32_si128((index * BITS % 8) as i32);
                let values = _mm256_set1_epi32(cast(values));
                pairs = map_halves!(|half| {
                    let codes = _mm256_and_si256(_mm256_srl_epi16(words[half], shift), mask);
                    _mm256_add_epi16(pairs[half], _mm256_maddubs_epi16(codes, values))
                });
            }
            let ones = _mm256_set1_epi16(1);
            self.0 = map_halves!(|half| _mm256_add_epi32(self.0[half], _mm256_madd_epi16(pairs[half], ones)));
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] { cast(self.0) }
    }
}

impl ByteProducts for Sums {
    type Products = [__m256i; 2];

    intrinsic_methods! {
        fn add_products(sums: [__m256i; 2], line: CodeLine, values: [i8; 4]) -> [__m256i; 2] {
            let (codes, values): ([__m256i; 2], _) = (cast(line), _mm256_set1_epi32(cast(values)));
            map_halves!(|half| {
                let pairs = _mm256_maddubs_epi16(codes[half], values);
                _mm256_add_epi32(sums[half], _mm256_madd_epi16(pairs, _mm256_set1_epi16(1)))
            })
        }
    }
}
