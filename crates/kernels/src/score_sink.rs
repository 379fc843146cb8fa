//! The two ways in which a scan of lists keeps its best entries.

use std::array::from_fn;

use bytemuck::cast;

use crate::arch::lanes::Lanes;
use crate::candidates::select_from_lanes;
use crate::{Candidates, LANE_COUNT, MAX_LIST_BLOCK_COUNT, ScannedList};

/// The most lists whose blocks [`LaneMinima`] can tell apart.
pub(crate) const MAX_KEYED_LIST_COUNT: usize = 64;

/// The blocks that are scored before any of their entries is appended. Most blocks have no entry
/// below the limit, and a batch skips those without a mispredicted branch.
const BATCH_LENGTH: usize = 32;

/// Candidates are selected once there are twice as many as are kept, and twice this many more.
const SELECTION_SLACK: usize = 64;

const LANE_NUMBERS: [u32; LANE_COUNT] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

const BLOCK_NUMBER_MASK: u32 = (MAX_KEYED_LIST_COUNT * MAX_LIST_BLOCK_COUNT - 1) as u32;

pub(crate) struct ScoredBlock<L> {
    pub scores: L,
    /// See [`crate::block_stream::Block::number`].
    pub number: u32,
    pub first_item: u32,
}

/// Receives the scores of a scan.
pub(crate) trait ScoreSink<L: Lanes> {
    /// Calls `score_block` until it returns `None`.
    fn add_blocks(&mut self, score_block: impl FnMut() -> Option<ScoredBlock<L>>);
}

/// Appends every entry that may be among the best `count`.
pub(crate) struct BestScores<'a> {
    pub candidates: &'a mut Candidates,
    pub count: usize,
}

impl<L: Lanes> ScoreSink<L> for BestScores<'_> {
    #[inline(always)]
    fn add_blocks(&mut self, mut score_block: impl FnMut() -> Option<ScoredBlock<L>>) {
        let mut scores = [L::splat(0.0); BATCH_LENGTH];
        let mut selections = [(0, 0); BATCH_LENGTH];
        let mut block_count = BATCH_LENGTH;
        while block_count == BATCH_LENGTH {
            if self.candidates.get_items().len() / 2 > self.count + SELECTION_SLACK {
                self.candidates.keep_best(self.count);
            }
            let (limit, mut selected_blocks) = (L::splat(self.candidates.get_limit()), 0u32);
            block_count = 0;
            while block_count < BATCH_LENGTH
                && let Some(block) = score_block()
            {
                let mask = block.scores.compare_below(limit);
                (scores[block_count], selections[block_count]) =
                    (block.scores, (block.first_item, mask));
                selected_blocks |= u32::from(mask != 0) << block_count;
                block_count += 1;
            }
            self.candidates.append(
                BATCH_LENGTH * LANE_COUNT,
                #[inline(always)]
                |appender| {
                    // The barrier keeps LLVM from adding the constants lane by lane.
                    let lanes = *std::hint::black_box(&LANE_NUMBERS);
                    while selected_blocks != 0 {
                        let index = selected_blocks.trailing_zeros() as usize;
                        let (first_item, mask) = selections[index];
                        appender.append_masked(
                            scores[index],
                            from_fn(|lane| first_item + lanes[lane]),
                            mask,
                        );
                        selected_blocks &= selected_blocks - 1;
                    }
                },
            );
        }
    }
}

/// Keeps the best two *keys* of each lane in registers. A key is a score whose lowest bits are
/// replaced by the number of its block in the scan.
pub(crate) struct LaneMinima<L> {
    keys: [L; 2],
}

#[inline(always)]
fn replace_low_bits<L: Lanes>(scores: L, get_bits: impl Fn(usize) -> u32) -> L {
    let mut words: [u32; LANE_COUNT] = cast(scores.to_array());
    for (lane, word) in words.iter_mut().enumerate() {
        *word = *word & !BLOCK_NUMBER_MASK | get_bits(lane);
    }
    L::load(cast(words))
}

impl<L: Lanes> LaneMinima<L> {
    #[inline(always)]
    pub fn new() -> Self {
        Self {
            keys: [L::splat(f32::MAX); 2],
        }
    }

    /// Adds the entries of the best `count` keys to `candidates`.
    #[inline(always)]
    pub fn append_best(self, lists: &[ScannedList], count: usize, candidates: &mut Candidates) {
        let distinct_keys = [
            replace_low_bits(self.keys[0], |lane| lane as u32),
            replace_low_bits(self.keys[1], |lane| (LANE_COUNT + lane) as u32),
        ];
        let vacant_key = f32::from_bits(f32::MAX.to_bits() & !BLOCK_NUMBER_MASK);
        let limit = L::splat(select_from_lanes(distinct_keys, count).min(vacant_key));
        let mut mask = u32::from(distinct_keys[0].compare_below(limit))
            | u32::from(distinct_keys[1].compare_below(limit)) << LANE_COUNT;
        let keys: [f32; 2 * LANE_COUNT] = cast([self.keys[0].to_array(), self.keys[1].to_array()]);
        while mask != 0 {
            let index = mask.trailing_zeros() as usize;
            let block = (keys[index].to_bits() & BLOCK_NUMBER_MASK) as usize;
            let position = block % MAX_LIST_BLOCK_COUNT * LANE_COUNT + index % LANE_COUNT;
            candidates.push(
                keys[index],
                lists[block / MAX_LIST_BLOCK_COUNT].first_item + position as u32,
            );
            mask &= mask - 1;
        }
    }
}

impl<L: Lanes> ScoreSink<L> for LaneMinima<L> {
    #[inline(always)]
    fn add_blocks(&mut self, mut score_block: impl FnMut() -> Option<ScoredBlock<L>>) {
        while let Some(ScoredBlock { scores, number, .. }) = score_block() {
            // `min` replaces the NaN of a vacancy.
            let keys = replace_low_bits(scores.min(L::splat(f32::MAX)), |_| number);
            self.keys = [
                keys.min(self.keys[0]),
                keys.max(self.keys[0]).min(self.keys[1]),
            ];
        }
    }
}
