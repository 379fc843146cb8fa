//! Sums of 1-bit and 2-bit codes for AVX-512, by table lookup.
//!
//! One byte permutation looks up the sum for four bits, from a table indexed by those bits and by the
//! byte's position in its word. A line takes 7 instructions, where multiplying takes up to 16. Table
//! entries are rounded to seven bits, which adds about 1% to the error of an estimate.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::lanes::{CodeSums, LANE_COUNT, QueryBuffer, QueryGroup, intrinsic_methods};
use crate::AtomicLine;
use crate::int8::CodeLine;

/// The sums for codes of `WIDTH` bits.
#[derive(Clone, Copy)]
pub(crate) struct TableSums<const WIDTH: usize>(__m512i);

impl<const WIDTH: usize> TableSums<WIDTH> {
    /// The codes in four bits.
    const FIELD_COUNT: usize = 4 / WIDTH;

    /// The value of 1 in a table. The sum of two entries then fits in a byte.
    const UNIT: usize = 2 * Self::FIELD_COUNT * ((1 << WIDTH) - 1);

    /// For each pair of fields, the shuffle that repeats their query values for each byte position,
    /// and their codes in the nibbles 0 to 7 and 8 to 15.
    const PATTERNS: [[[u8; 64]; 3]; 2] = {
        let mut patterns = [[[0; 64]; 3]; 2];
        let mut index = 0;
        while index < 128 {
            let (pair, byte) = (index / 64, index % 64);
            let (field, nibble) = (2 * pair + byte % 2, byte % 16 / 2);
            patterns[pair][0][byte] = (4 * field + byte / 16) as u8;
            patterns[pair][1][byte] = (nibble >> (field * WIDTH) & ((1 << WIDTH) - 1)) as u8;
            patterns[pair][2][byte] = ((nibble + 8) >> (field * WIDTH) & ((1 << WIDTH) - 1)) as u8;
            index += 1;
        }
        patterns
    };

    intrinsic_methods! {
        fn create_table(fields: &[[i8; 4]]) -> CodeLine {
            let mut values = [[0; 4]; 4];
            values[..Self::FIELD_COUNT].copy_from_slice(fields);
            let values = _mm512_broadcast_i32x4(cast(values));
            let (mut low, mut high) = (_mm512_setzero_si512(), _mm512_setzero_si512());
            for &[selector, low_codes, high_codes] in &Self::PATTERNS[..Self::FIELD_COUNT / 2] {
                let pairs = _mm512_shuffle_epi8(values, cast(selector));
                low = _mm512_add_epi16(low, _mm512_maddubs_epi16(cast(low_codes), pairs));
                high = _mm512_add_epi16(high, _mm512_maddubs_epi16(cast(high_codes), pairs));
            }
            // A factor just below the exact one rounds ties towards zero, which is unbiased.
            let factor = _mm512_set1_epi16(i16::MAX / Self::UNIT as i16);
            cast(_mm512_packs_epi16(_mm512_mulhrs_epi16(low, factor), _mm512_mulhrs_epi16(high, factor)))
        }
    }
}

impl<const WIDTH: usize> CodeSums for TableSums<WIDTH> {
    /// For each line, the tables for the low and the high four bits.
    type Query = [[CodeLine; 2]; WIDTH];

    #[inline(always)]
    fn prepare_query<'a>(
        groups: &'a [QueryGroup],
        buffer: &'a mut QueryBuffer,
    ) -> &'a [Self::Query] {
        buffer.resize(groups.len() * 2 * WIDTH, CodeLine([0; 64]));
        for (table, fields) in buffer
            .iter_mut()
            .zip(groups.as_flattened().chunks_exact(Self::FIELD_COUNT))
        {
            *table = Self::create_table(fields);
        }
        buffer.as_chunks().0.as_chunks().0
    }

    intrinsic_methods! {
        fn create_zero() -> Self { Self(_mm512_setzero_si512()) }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &Self::Query) {
            let (mask, positions) = (_mm512_set1_epi8(15), _mm512_set1_epi32(0x3020_1000));
            for (line, &[low_table, high_table]) in lines.iter().zip(query) {
                // `(a & b) | c`
                const AND_OR: i32 = 0xea;
                let words = line.load_as();
                let low = _mm512_ternarylogic_epi32::<AND_OR>(words, mask, positions);
                let high = _mm512_ternarylogic_epi32::<AND_OR>(_mm512_srli_epi32::<4>(words), mask, positions);
                let bytes = _mm512_add_epi8(
                    _mm512_permutexvar_epi8(low, cast(low_table)),
                    _mm512_permutexvar_epi8(high, cast(high_table)),
                );
                self.0 = _mm512_dpbusd_epi32(self.0, _mm512_set1_epi8(Self::UNIT as i8), bytes);
            }
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] { cast(self.0) }
    }
}
