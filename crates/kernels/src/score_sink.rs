//! The two ways in which a scan of lists keeps its best entries.

use std::array::from_fn;

use bytemuck::cast;

use crate::arch::lanes::Lanes;
use crate::candidates::{LANE_NUMBERS, select_from_lanes};
use crate::{Candidates, LANE_COUNT, MAX_LIST_BLOCK_COUNT, ScannedList};

/// The most lists whose blocks [`LaneMinima`] can tell apart.
pub(crate) const MAX_KEYED_LIST_COUNT: usize = 64;

/// The blocks that are scored before any of their entries is appended. Most blocks have no entry
/// below the limit, and a batch skips those without a mispredicted branch.
const BATCH_LENGTH: usize = 32;

/// Candidates are selected once there are twice as many as are kept, and twice this many more.
const SELECTION_SLACK: usize = 64;

const BLOCK_NUMBER_MASK: u32 = (MAX_KEYED_LIST_COUNT * MAX_LIST_BLOCK_COUNT - 1) as u32;

pub(crate) struct ScoredBlock<L> {
    pub scores: L,
    /// See [`crate::block_stream::Block::number`].
    pub number: u32,
}

/// Returns the item of the first lane of the block `number`.
#[inline(always)]
fn get_first_item(lists: &[ScannedList], number: u32) -> u32 {
    let number = number as usize;
    lists[number / MAX_LIST_BLOCK_COUNT].first_item
        + (number % MAX_LIST_BLOCK_COUNT * LANE_COUNT) as u32
}

/// Receives the scores of a scan.
pub(crate) trait ScoreSink<L: Lanes> {
    /// Calls `score_block` until it returns `None`.
    fn add_blocks(&mut self, score_block: impl FnMut() -> Option<ScoredBlock<L>>);
}

/// Appends every entry that may be among the best `count`.
pub(crate) struct BestScores<'a> {
    pub lists: &'a [ScannedList<'a>],
    pub candidates: &'a mut Candidates,
    pub count: usize,
}

impl<L: Lanes> ScoreSink<L> for BestScores<'_> {
    #[inline(always)]
    fn add_blocks(&mut self, mut score_block: impl FnMut() -> Option<ScoredBlock<L>>) {
        let mut scores = [L::splat(0.0); BATCH_LENGTH];
        let mut numbers = [0; BATCH_LENGTH];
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
                (scores[block_count], numbers[block_count]) = (block.scores, block.number);
                selected_blocks |= u32::from(block.scores.has_lane_below(limit)) << block_count;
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
                        let first_item = get_first_item(self.lists, numbers[index]);
                        appender.append_below(
                            scores[index],
                            from_fn(|lane| first_item + lanes[lane]),
                            limit,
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
            let first_item = get_first_item(lists, keys[index].to_bits() & BLOCK_NUMBER_MASK);
            candidates.push(keys[index], first_item + (index % LANE_COUNT) as u32);
            mask &= mask - 1;
        }
    }
}

impl<L: Lanes> ScoreSink<L> for LaneMinima<L> {
    #[inline(always)]
    fn add_blocks(&mut self, mut score_block: impl FnMut() -> Option<ScoredBlock<L>>) {
        while let Some(ScoredBlock { scores, number }) = score_block() {
            // `min` replaces the NaN of a vacancy.
            let keys = replace_low_bits(scores.min(L::splat(f32::MAX)), |_| number);
            self.keys = [
                keys.min(self.keys[0]),
                keys.max(self.keys[0]).min(self.keys[1]),
            ];
        }
    }
}
