//! Sums of 1-bit and 2-bit codes for AVX2, by table lookup.
//!
//! A quarter of a [transposed](crate::code_layout) line has the same byte of 16 entries, so one byte
//! shuffle looks up the sums for four bits of each. A line takes 18 instructions, where multiplying
//! takes 30 or more. Table entries are rounded to seven bits, which adds about 1% to the error of an estimate.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::lanes::{CodeSums, LANE_COUNT, QueryBuffer, QueryGroup, intrinsic_methods};
use crate::AtomicLine;
use crate::int8::CodeLine;

/// Added to each table entry, which makes it positive.
pub(super) const TABLE_OFFSET: u8 = 64;

/// The sums for codes of `WIDTH` bits. Each 16-bit element covers two entries and two quarters, so a
/// line adds at most 508 for an entry, and an entry may have 128 lines.
#[derive(Clone, Copy)]
pub(crate) struct TableSums<const WIDTH: usize> {
    /// The sum of the even byte, plus 256 times that of the odd byte, wrapping.
    pairs: __m256i,
    odd_bytes: __m256i,
    line_count: i16,
}

impl<const WIDTH: usize> TableSums<WIDTH> {
    /// The codes in four bits.
    const FIELD_COUNT: usize = 4 / WIDTH;

    /// The value of 1 in a table. The sum of two entries then fits in a byte.
    pub(super) const UNIT: usize = 2 * Self::FIELD_COUNT * ((1 << WIDTH) - 1);

    /// For each pair of fields, the shuffle that repeats their query values for each quarter, and
    /// their codes in the nibbles 0 to 7 and 8 to 15.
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
            let values = _mm256_broadcastsi128_si256(cast(values));
            let mut halves = [_mm256_setzero_si256(); 2];
            for (index, half) in halves.iter_mut().enumerate() {
                let (mut low, mut high) = (_mm256_setzero_si256(), _mm256_setzero_si256());
                for &patterns in &Self::PATTERNS[..Self::FIELD_COUNT / 2] {
                    let [selector, low_codes, high_codes]: [[__m256i; 2]; 3] = cast(patterns);
                    let pairs = _mm256_shuffle_epi8(values, selector[index]);
                    low = _mm256_add_epi16(low, _mm256_maddubs_epi16(low_codes[index], pairs));
                    high = _mm256_add_epi16(high, _mm256_maddubs_epi16(high_codes[index], pairs));
                }
                // A factor just below the exact one rounds ties towards zero, which is unbiased.
                let factor = _mm256_set1_epi16(i16::MAX / Self::UNIT as i16);
                let bytes = _mm256_packs_epi16(_mm256_mulhrs_epi16(low, factor), _mm256_mulhrs_epi16(high, factor));
                *half = _mm256_add_epi8(bytes, _mm256_set1_epi8(TABLE_OFFSET as i8));
            }
            cast(halves)
        }
    }
}

impl<const WIDTH: usize> CodeSums for TableSums<WIDTH> {
    /// For each line, the tables for the low and the high four bits. Each has 16 entries for each quarter.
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
        fn create_zero() -> Self {
            Self { pairs: _mm256_setzero_si256(), odd_bytes: _mm256_setzero_si256(), line_count: 0 }
        }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &Self::Query) {
            let mask = _mm256_set1_epi8(15);
            for (line, &tables) in lines.iter().zip(query) {
                let [low_tables, high_tables]: [[__m256i; 2]; 2] = cast(tables);
                let halves: [__m256i; 2] = line.load_as();
                for (index, codes) in halves.into_iter().enumerate() {
                    let high_codes = _mm256_srli_epi16::<4>(codes);
                    let bytes = _mm256_add_epi8(
                        _mm256_shuffle_epi8(low_tables[index], _mm256_and_si256(codes, mask)),
                        _mm256_shuffle_epi8(high_tables[index], _mm256_and_si256(high_codes, mask)),
                    );
                    self.pairs = _mm256_add_epi16(self.pairs, bytes);
                    self.odd_bytes = _mm256_add_epi16(self.odd_bytes, _mm256_srli_epi16::<8>(bytes));
                }
            }
            self.line_count += BITS as i16;
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] {
            let offset = _mm256_set1_epi16(self.line_count.wrapping_mul(4 * i16::from(TABLE_OFFSET)));
            let even = _mm256_sub_epi16(self.pairs, _mm256_slli_epi16::<8>(self.odd_bytes));
            let (even, odd) = (_mm256_sub_epi16(even, offset), _mm256_sub_epi16(self.odd_bytes, offset));
            // Both have the even bytes in the low half and the odd bytes in the high half.
            let (first, second) = (_mm256_blend_epi32::<0xf0>(even, odd), _mm256_permute2x128_si256::<0x21>(even, odd));
            let unit = _mm256_set1_epi16(Self::UNIT as i16);
            cast([
                _mm256_madd_epi16(_mm256_unpacklo_epi16(first, second), unit),
                _mm256_madd_epi16(_mm256_unpackhi_epi16(first, second), unit),
            ])
        }
    }
}
