//! Kernels for AVX2 with FMA.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::int8::CodeLine;

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("fma")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("popcnt")
}

/// Enables the features that `is_supported` checks on each function.
macro_rules! with_features {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx2,fma,bmi1,popcnt")]
        $function
    )*};
}

with_features! {
    pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
        body()
    }

    pub(crate) fn compute_int8_dots<'a>(
        query: &[CodeLine],
        rows: impl Iterator<Item = &'a [CodeLine]>,
        mut emit: impl FnMut(usize, i32),
    ) {
        let ones = _mm256_set1_epi16(1);
        for (position, row) in rows.enumerate() {
            let mut sums = _mm256_setzero_si256();
            for (&query_line, &row_line) in query.iter().zip(row) {
                let query_halves: [__m256i; 2] = cast(query_line);
                let row_halves: [__m256i; 2] = cast(row_line);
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
