//! Sums of 1-bit codes for AVX2, by table lookup.
//!
//! Multiplying takes four instructions for each bit of a byte. One byte shuffle instead looks up the
//! sum for two bits, from a table indexed by those bits and by the byte's position in its word.
//! The query is rounded to five bits, so that the sum for a whole byte fits in a byte; that adds
//! about 1% to the error of an estimate.

use std::arch::x86_64::*;

use bytemuck::cast;

use super::lanes::{CodeSums, LANE_COUNT, QueryBuffer, QueryGroup, intrinsic_methods};
use crate::AtomicLine;
use crate::int8::CodeLine;

/// The low bits of the query that are rounded away.
const QUERY_SHIFT: i32 = 3;

/// Returns the shuffle that selects, for each table entry, the query value of `field` within a
/// nibble if the entry has that field's bit set, and otherwise zero.
const fn create_selector(field: usize) -> [[i8; 16]; 2] {
    let mut selector = [i8::MIN; 16];
    let mut entry = 0;
    while entry < 16 {
        // The two bits stay where they are in the nibble, and the byte position fills the other two.
        let byte = if field < 2 { entry >> 2 } else { entry & 3 };
        if entry >> field & 1 == 1 {
            selector[entry] = (4 * field + byte) as i8;
        }
        entry += 1;
    }
    [selector; 2]
}

/// Sixteen-bit sums for each half of each word. A line adds at most 256, and a row has at most 128.
#[derive(Clone, Copy)]
pub(crate) struct SignSums([__m256i; 2]);

impl CodeSums for SignSums {
    /// The tables for bits 0 and 1, 4 and 5, 2 and 3, and 6 and 7.
    type Query = CodeLine;

    #[inline(always)]
    fn prepare_query<'a>(groups: &'a [QueryGroup], buffer: &'a mut QueryBuffer) -> &'a [CodeLine] {
        const SELECTORS: [[[i8; 16]; 2]; 4] = [
            create_selector(0),
            create_selector(1),
            create_selector(2),
            create_selector(3),
        ];
        buffer.resize(groups.len(), CodeLine([0; 64]));
        for (tables, &group) in buffer.iter_mut().zip(groups) {
            // SAFETY: `vectorize` names this type only when the CPU supports AVX2.
            *tables = unsafe {
                let [low, high]: [__m128i; 2] = cast(group);
                // A factor just below the exact one rounds ties towards zero, which is unbiased.
                let factor = _mm256_set1_epi16((1 << (15 - QUERY_SHIFT)) - 1);
                let low = _mm256_mulhrs_epi16(_mm256_cvtepi8_epi16(low), factor);
                let high = _mm256_mulhrs_epi16(_mm256_cvtepi8_epi16(high), factor);
                let values =
                    _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packs_epi16(low, high));
                let values = _mm256_min_epi8(values, _mm256_set1_epi8(i8::MAX >> QUERY_SHIFT));
                let values = _mm256_max_epi8(values, _mm256_set1_epi8(-(i8::MAX >> QUERY_SHIFT)));
                let mut tables = [_mm256_setzero_si256(); 2];
                for (field, selector) in SELECTORS.into_iter().enumerate() {
                    let terms = _mm256_shuffle_epi8(values, cast(selector));
                    tables[field / 2] = _mm256_add_epi8(tables[field / 2], terms);
                }
                cast(tables)
            };
        }
        buffer
    }

    intrinsic_methods! {
        fn create_zero() -> Self { Self([_mm256_setzero_si256(); 2]) }

        fn add_lines<const BITS: usize>(&mut self, lines: &[AtomicLine; BITS], query: &CodeLine) {
            let tables: [__m128i; 4] = cast(*query);
            let halves: [__m256i; 2] = lines[0].load_as();
            for (sums, words) in self.0.iter_mut().zip(halves) {
                let mut bytes = _mm256_setzero_si256();
                for (index, table) in tables.into_iter().enumerate() {
                    let nibbles = if index % 2 == 0 { words } else { _mm256_srli_epi16::<4>(words) };
                    let (mask, positions) = if index < 2 { (3, 0x0c08_0400) } else { (12, 0x0302_0100) };
                    let bits = _mm256_and_si256(nibbles, _mm256_set1_epi8(mask));
                    let entries = _mm256_or_si256(bits, _mm256_set1_epi32(positions));
                    let terms = _mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table), entries);
                    bytes = _mm256_add_epi8(bytes, terms);
                }
                *sums = _mm256_add_epi16(*sums, _mm256_maddubs_epi16(_mm256_set1_epi8(1), bytes));
            }
        }

        fn get_totals<const BITS: usize>(self) -> [i32; LANE_COUNT] {
            let scale = _mm256_set1_epi16(1 << QUERY_SHIFT);
            cast([_mm256_madd_epi16(self.0[0], scale), _mm256_madd_epi16(self.0[1], scale)])
        }
    }
}
