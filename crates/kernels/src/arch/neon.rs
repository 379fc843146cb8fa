//! Kernels for NEON.

use std::arch::aarch64::*;

use bytemuck::cast;

use crate::int8::CodeLine;

#[target_feature(enable = "neon")]
pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
    body()
}

#[target_feature(enable = "neon")]
pub(crate) fn compute_int8_dots<'a>(
    query: &[CodeLine],
    rows: impl Iterator<Item = &'a [CodeLine]>,
    mut emit: impl FnMut(usize, i32),
) {
    for (position, row) in rows.enumerate() {
        let mut sums = vdupq_n_s32(0);
        for (&query_line, &row_line) in query.iter().zip(row) {
            let query_quarters: [int8x16_t; 4] = cast(query_line);
            let row_quarters: [int8x16_t; 4] = cast(row_line);
            for (a, b) in query_quarters.into_iter().zip(row_quarters) {
                // Codes lie in -127..=127, so a pair of products fits in 16 bits.
                let pairs = vmlal_high_s8(vmull_s8(vget_low_s8(a), vget_low_s8(b)), a, b);
                sums = vpadalq_s16(sums, pairs);
            }
        }
        emit(position, vaddvq_s32(sums));
    }
}
