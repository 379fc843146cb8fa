//! Sums of 1-bit and 2-bit codes for AVX-512, with the [tables of AVX2](super::avx2_tables).
//!
//! A line takes 8 instructions, where multiplying takes up to 16.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx2_tables::{self, TABLE_OFFSET};
use super::lanes::{CodeSums, LANE_COUNT, QueryBuffer, QueryGroup, intrinsic_methods};
use crate::AtomicLine;
use crate::code_layout::TRANSPOSED_POSITIONS;

/// The sums for codes of `WIDTH` bits.
#[derive(Clone, Copy)]
pub(crate) struct TableSums<const WIDTH: usize> {
    sums: __m512i,
    line_count: i32,
}

impl<const WIDTH: usize> TableSums<WIDTH> {
    const UNIT: i8 = avx2_tables::TableSums::<WIDTH>::UNIT as i8;
}

impl<const WIDTH: usize> CodeSums for TableSums<WIDTH> {
    type Query = <avx2_tables::TableSums<WIDTH> as CodeSums>::Query;

    #[inline(always)]
    fn prepare_query<'a>(
        groups: &'a [QueryGroup],
        buffer: &'a mut QueryBuffer,
    ) -> &'a [Self::Query] {
        avx2_tables::TableSums::<WIDTH>::prepare_query(groups, buffer)
    }

    intrinsic_methods! {
        fn create_zero() -> Self { Self { sums: _mm512_setzero_si512(), line_count: 0 } }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &Self::Query) {
            let mask = _mm512_set1_epi8(15);
            for (line, &[low_table, high_table]) in lines.iter().zip(query) {
                let codes = line.load_as();
                let high_codes = _mm512_srli_epi16::<4>(codes);
                let bytes = _mm512_add_epi8(
                    _mm512_shuffle_epi8(cast(low_table), _mm512_and_si512(codes, mask)),
                    _mm512_shuffle_epi8(cast(high_table), _mm512_and_si512(high_codes, mask)),
                );
                let words = _mm512_permutexvar_epi8(cast(TRANSPOSED_POSITIONS), bytes);
                self.sums = _mm512_dpbusd_epi32(self.sums, words, _mm512_set1_epi8(Self::UNIT));
            }
            self.line_count += BITS as i32;
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] {
            let offset = self.line_count * 8 * i32::from(TABLE_OFFSET) * i32::from(Self::UNIT);
            cast(_mm512_sub_epi32(self.sums, _mm512_set1_epi32(offset)))
        }
    }
}
