//! Kernels for NEON.

use std::arch::aarch64::*;

use bytemuck::cast;

use super::lanes::{
    ByteProducts, CodeSums, LANE_COUNT, QueryGroup, intrinsic_methods, use_plain_query,
};
use crate::AtomicLine;
use crate::code_layout::{TRANSPOSED_POSITIONS, is_transposed};
use crate::int8::CodeLine;

#[target_feature(enable = "neon")]
pub(crate) fn run<R>(body: impl FnOnce() -> R) -> R {
    body()
}

#[target_feature(enable = "neon")]
pub(crate) fn compute_int8_dots<'a>(
    query: &[CodeLine],
    rows: impl Iterator<Item = &'a [AtomicLine]>,
    mut emit: impl FnMut(usize, i32),
) {
    for (position, row) in rows.enumerate() {
        let mut sums = vdupq_n_s32(0);
        for (&query_line, row_line) in query.iter().zip(row) {
            let query_quarters: [int8x16_t; 4] = cast(query_line);
            let row_quarters: [int8x16_t; 4] = row_line.load_as();
            for (a, b) in query_quarters.into_iter().zip(row_quarters) {
                // Codes lie in -127..=127, so a pair of products fits in 16 bits.
                let pairs = vmlal_high_s8(vmull_s8(vget_low_s8(a), vget_low_s8(b)), a, b);
                sums = vpadalq_s16(sums, pairs);
            }
        }
        emit(position, vaddvq_s32(sums));
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Sums([int32x4_t; 4]);

impl CodeSums for Sums {
    use_plain_query!();

    intrinsic_methods! {
        fn create_zero() -> Self { Self([vdupq_n_s32(0); 4]) }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &QueryGroup) {
            let positions: [uint8x16_t; 4] = cast(TRANSPOSED_POSITIONS);
            let mask = vdupq_n_u8((1 << BITS) - 1);
            for (quarter, sums) in self.0.iter_mut().enumerate() {
                // The products of 32 dimensions sum to at most 16 * 15 * 127, which fits in 16 bits.
                let (mut low, mut high) = (vdupq_n_s16(0), vdupq_n_s16(0));
                for (index, &values) in query.iter().enumerate() {
                    let bytes: [uint8x16_t; 4] = lines[index * BITS / 8].load_as();
                    let words = if is_transposed(BITS) {
                        vqtbl4q_u8(uint8x16x4_t(bytes[0], bytes[1], bytes[2], bytes[3]), positions[quarter])
                    } else {
                        bytes[quarter]
                    };
                    let shifted = vshlq_u8(words, vdupq_n_s8(-((index * BITS % 8) as i8)));
                    let codes = vreinterpretq_s8_u8(vandq_u8(shifted, mask));
                    let values = vreinterpretq_s8_s32(vdupq_n_s32(cast(values)));
                    low = vmlal_s8(low, vget_low_s8(codes), vget_low_s8(values));
                    high = vmlal_high_s8(high, codes, values);
                }
                *sums = vpadalq_s16(*sums, vpaddq_s16(low, high));
            }
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] { cast(self.0) }
    }
}

impl ByteProducts for Sums {
    type Products = [int32x4_t; 4];

    intrinsic_methods! {
        fn add_products(sums: [int32x4_t; 4], line: CodeLine, values: [i8; 4]) -> [int32x4_t; 4] {
            let (mut sums, quarters): (_, [int8x16_t; 4]) = (sums, cast(line));
            let values = vreinterpretq_s8_s32(vdupq_n_s32(cast(values)));
            for (sums, codes) in sums.iter_mut().zip(quarters) {
                // A pair of products is at most 2 * 127 * 127, which fits in 16 bits.
                let low = vmull_s8(vget_low_s8(codes), vget_low_s8(values));
                *sums = vpadalq_s16(*sums, vpaddq_s16(low, vmull_high_s8(codes, values)));
            }
            sums
        }
    }
}
