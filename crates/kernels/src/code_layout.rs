//! Where a line of a block holds one code word of each of 16 entries.
//!
//! Codes of 4 bits are multiplied, so the bytes of a word are adjacent. Narrower codes index tables
//! that differ for each byte of a word, so their lines are *transposed*: quarter `j` has byte `j` of
//! every word. `journal/decisions/indexes/scan-instructions.md` has the measurements.

use crate::{AtomicLine, CodeFormat, CodeWidth, LANE_COUNT};

/// For each lane, the positions of the bytes of its word in a transposed line. The order within a
/// quarter is the one in which AVX2 widens sums with the fewest instructions.
pub(crate) const TRANSPOSED_POSITIONS: [[u8; 4]; LANE_COUNT] = {
    let mut positions = [[0; 4]; LANE_COUNT];
    let mut index = 0;
    while index < 4 * LANE_COUNT {
        let (lane, byte) = (index / 4, index % 4);
        positions[lane][byte] =
            (byte * LANE_COUNT + lane / 8 * 8 + lane % 4 * 2 + lane / 4 % 2) as u8;
        index += 1;
    }
    positions
};

/// Returns whether the lines of codes of `bits` bits are transposed.
pub(crate) const fn is_transposed(bits: usize) -> bool {
    bits < CodeWidth::Four as usize
}

/// Returns the first word of a transposed line that has a byte of `lane`, and the bit offset of that byte.
#[inline(always)]
fn locate_byte(lane: usize) -> (usize, usize) {
    let position = usize::from(TRANSPOSED_POSITIONS[lane][0]);
    (position / 4 % 4, position % 4 * 8)
}

impl CodeFormat {
    /// Stores `words` as the codes of `lane`, one in each of `lines`. No other thread may write those.
    #[inline]
    pub fn write_codes(self, lines: &[AtomicLine], lane: usize, words: &[u32]) {
        let pairs = lines.iter().zip(words);
        if !is_transposed(self.width as usize) {
            return pairs.for_each(|(line, &word)| line.set_word(lane, word));
        }
        let (first_index, shift) = locate_byte(lane);
        for (line, word) in pairs {
            for (quarter, byte) in word.to_le_bytes().into_iter().enumerate() {
                let index = 4 * quarter + first_index;
                line.set_word(
                    index,
                    line.get_word(index) & !(0xff << shift) | u32::from(byte) << shift,
                );
            }
        }
    }

    /// Returns the words that [`Self::write_codes`] has stored.
    #[inline]
    pub fn read_codes(self, lines: &[AtomicLine], lane: usize) -> impl Iterator<Item = u32> {
        let (first_index, shift) = locate_byte(lane);
        lines
            .iter()
            .map(move |line| match is_transposed(self.width as usize) {
                true => u32::from_le_bytes(std::array::from_fn(|quarter| {
                    (line.get_word(4 * quarter + first_index) >> shift) as u8
                })),
                false => line.get_word(lane),
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writing_the_codes_of_a_lane_keeps_those_of_the_others() {
        for width in [CodeWidth::One, CodeWidth::Two, CodeWidth::Four] {
            let (format, lines) = (CodeFormat::new(64, width), <[AtomicLine; 2]>::default());
            let list_words = |lane: usize| {
                [1, 2].map(|factor| 0x9e37_79b9u32.wrapping_mul(factor * (lane as u32 + 1)))
            };
            for lane in 0..LANE_COUNT {
                format.write_codes(&lines, lane, &[u32::MAX; 2]);
                format.write_codes(&lines, lane, &list_words(lane));
            }
            assert!(
                (0..LANE_COUNT).all(|lane| format.read_codes(&lines, lane).eq(list_words(lane)))
            );
        }
    }
}
