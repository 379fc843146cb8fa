//! Kernels for AVX-512 with VNNI.

use std::arch::x86_64::*;

use bytemuck::cast;

use crate::int8::CodeLine;

pub(crate) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("avx512vnni")
}

/// Enables the features that `is_supported` checks on each function.
macro_rules! with_features {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx2,fma,bmi1,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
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
        // VNNI multiplies unsigned by signed bytes. Flipping the sign bit adds 128 to each row
        // value, and starting from -128 * sum(query) cancels that.
        let sign_bits = _mm512_set1_epi8(i8::MIN);
        let zero = _mm512_setzero_si512();
        let offset = query.iter().fold(zero, |sums, &line| {
            _mm512_dpbusd_epi32(sums, sign_bits, cast(line))
        });
        let initial = _mm512_sub_epi32(zero, offset);
        for (position, row) in rows.enumerate() {
            let sums = query.iter().zip(row).fold(initial, |sums, (&query_line, &row_line)| {
                let unsigned = _mm512_xor_si512(cast(row_line), sign_bits);
                _mm512_dpbusd_epi32(sums, unsigned, cast(query_line))
            });
            emit(position, _mm512_reduce_add_epi32(sums));
        }
    }
}
