//! Scored items, with selection and sorting that avoid unpredictable branches.

use bytemuck::cast;

use crate::arch::lanes::{Lanes, vectorize};
use crate::int8::round_to_integer;
use crate::{InstructionSet, LANE_COUNT};

/// Up to this length, counting each item's rank with vector comparisons beats a comparison sort.
const MAX_RANK_SORT_LENGTH: usize = 64;

/// Longer sequences are sorted into one range of scores for each item, and at least this many.
const MIN_BUCKET_COUNT: usize = 256;

/// Scores that crowd one bucket with more candidates than this get a comparison sort.
const MAX_BUCKET_LENGTH: u32 = 16;

/// Bisection steps before selection falls back to a comparison algorithm, as it must for ties.
const MAX_BISECTION_STEPS: usize = 16;

/// Up to this many of the best scores are nearly all among the best two of their lanes.
pub(crate) const MAX_LANE_SELECTION_COUNT: usize = 24;

pub(crate) const LANE_NUMBERS: [u32; LANE_COUNT] =
    [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

/// A list of items with scores, lower being better, that accepts only scores below its limit.
#[derive(Debug)]
pub struct Candidates {
    /// Both arrays extend at least one vector past `length`.
    scores: Vec<f32>,
    items: Vec<u32>,
    length: usize,
    limit: f32,
    pairs: Vec<(f32, u32)>,
    buckets: Vec<u32>,
    bucket_offsets: Vec<u32>,
}

impl Default for Candidates {
    fn default() -> Self {
        Self {
            scores: vec![0.0; LANE_COUNT],
            items: vec![0; LANE_COUNT],
            length: 0,
            limit: f32::INFINITY,
            pairs: Vec::new(),
            buckets: Vec::new(),
            bucket_offsets: Vec::new(),
        }
    }
}

/// Appends vectors of candidates to reserved space, keeping the length in a register.
pub(crate) struct Appender<'a> {
    scores: &'a mut [u32],
    items: &'a mut [u32],
    pub(crate) length: usize,
}

impl Appender<'_> {
    #[inline(always)]
    pub(crate) fn append_below<L: Lanes>(&mut self, scores: L, items: [u32; LANE_COUNT], limit: L) {
        let mask = scores.compare_below(limit);
        L::compress(
            cast(scores.to_array()),
            mask,
            get_window(self.scores, self.length),
        );
        L::compress(items, mask, get_window(self.items, self.length));
        self.length += mask.count_ones() as usize;
    }
}

#[inline(always)]
fn get_window(values: &mut [u32], start: usize) -> &mut [u32; LANE_COUNT] {
    values[start..]
        .first_chunk_mut()
        .expect("space was reserved")
}

/// Converts the bits of a float to an integer with the same order, and back.
#[inline(always)]
fn get_ordered_bits(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}

impl Candidates {
    /// Removes all candidates and sets the limit.
    #[inline]
    pub fn reset(&mut self, limit: f32) {
        (self.length, self.limit) = (0, limit);
    }

    /// Returns the score below which no candidate has been rejected or dropped.
    #[inline]
    pub fn get_limit(&self) -> f32 {
        self.limit
    }

    /// Returns the scores.
    #[inline]
    pub fn get_scores(&self) -> &[f32] {
        &self.scores[..self.length]
    }

    /// Returns the items, in the order of the scores.
    #[inline]
    pub fn get_items(&self) -> &[u32] {
        &self.items[..self.length]
    }

    /// Returns the items, to replace them.
    #[inline]
    pub fn get_items_mut(&mut self) -> &mut [u32] {
        &mut self.items[..self.length]
    }

    /// Returns the scores, to replace them, and the items.
    #[inline]
    pub fn get_scores_mut(&mut self) -> (&mut [f32], &[u32]) {
        (&mut self.scores[..self.length], &self.items[..self.length])
    }

    /// Drops the candidates whose replaced scores are NaN or not below the limit.
    pub fn drop_above_limit(&mut self) {
        let limit = self.limit;
        vectorize!(InstructionSet::get_active(), keep_below(self, limit));
    }

    /// Returns how many scores are below `limit`.
    pub fn count_below(&self, limit: f32) -> usize {
        vectorize!(InstructionSet::get_active(), count_below(self, limit))
    }

    /// Adds one candidate if `score` is below the limit.
    #[inline]
    pub fn push(&mut self, score: f32, item: u32) {
        self.reserve(1);
        (self.scores[self.length], self.items[self.length]) = (score, item);
        self.length += usize::from(score < self.limit);
    }

    /// Lowers the limit to at most `limit`, and drops the candidates that are not below it.
    pub fn lower_limit(&mut self, limit: f32) {
        if limit < self.limit {
            self.limit = limit;
            self.drop_above_limit();
        }
    }

    /// Moves the best `count` candidates and at most a quarter more to `best`, replacing its own.
    pub fn split_off_best(&mut self, count: usize, best: &mut Self) {
        best.reset(self.limit);
        if self.length <= count + count / 4 {
            std::mem::swap(self, best);
        } else {
            vectorize!(
                InstructionSet::get_active(),
                split_off_best(self, count, best)
            );
        }
    }

    /// Drops the candidates from index `start` on whose item fails `is_kept`.
    #[inline]
    pub fn retain_from(&mut self, start: usize, mut is_kept: impl FnMut(u32) -> bool) {
        let (scores, items) = (
            &mut self.scores[..self.length],
            &mut self.items[..self.length],
        );
        let mut length = start;
        for index in start..items.len() {
            (scores[length], items[length]) = (scores[index], items[index]);
            length += usize::from(is_kept(items[index]));
        }
        self.length = length;
    }

    /// Keeps the best `count` candidates and at most a quarter more, in any order, and lowers the
    /// limit to reject what was dropped.
    #[inline]
    pub fn keep_best(&mut self, count: usize) {
        if self.length > count + count / 4 {
            vectorize!(InstructionSet::get_active(), keep_best(self, count));
        }
    }

    /// Sorts the candidates, best first, except within runs of at most 16 with similar scores.
    pub fn sort_roughly(&mut self) {
        let is_sorted = crate::run_vectorized(
            #[inline(always)]
            || {
                if self.length <= MAX_RANK_SORT_LENGTH {
                    self.sort_by_rank();
                    return true;
                }
                self.sort_by_bucket()
            },
        );
        if !is_sorted {
            self.reorder_pairs(|pairs| pairs.sort_unstable_by(|a, b| a.0.total_cmp(&b.0)));
        }
    }

    /// Sorts by counting, unless a bucket is too long. Returns whether it sorted.
    #[inline(always)]
    fn sort_by_bucket(&mut self) -> bool {
        let scores = &self.scores[..self.length];
        let keys = scores
            .iter()
            .map(|&score| get_ordered_bits(score.to_bits() as i32));
        let (low, high) = keys.fold((i32::MAX, i32::MIN), |(low, high), key| {
            (low.min(key), high.max(key))
        });
        let [low, high] = [low, high].map(|key| f32::from_bits(get_ordered_bits(key) as u32));
        let last_bucket = self.length.max(MIN_BUCKET_COUNT) as i32 - 1;
        let scale = 1.0 / (high - low);
        self.buckets.clear();
        // Scores crowd towards the limit, and squaring spreads them.
        self.buckets.extend(scores.iter().map(|score| {
            round_to_integer(((score - low) * scale).powi(2) * last_bucket as f32)
                .clamp(0, last_bucket) as u32
        }));
        self.bucket_offsets.clear();
        self.bucket_offsets.resize(last_bucket as usize + 1, 0);
        let offsets = &mut self.bucket_offsets[..];
        self.buckets
            .iter()
            .for_each(|&bucket| offsets[bucket as usize] += 1);
        if !scale.is_finite()
            || offsets.iter().fold(0, |max, &length| length.max(max)) > MAX_BUCKET_LENGTH
        {
            return false;
        }
        offsets
            .iter_mut()
            .fold(0, |start, offset| start + std::mem::replace(offset, start));
        self.pairs.resize(self.length, (0.0, 0));
        for ((&bucket, &score), &item) in self.buckets.iter().zip(scores).zip(&self.items) {
            let offset = &mut offsets[bucket as usize];
            self.pairs[*offset as usize] = (score, item);
            *offset += 1;
        }
        self.copy_from_pairs();
        true
    }

    /// Runs `append`, which may add up to `max_count` candidates.
    #[inline(always)]
    pub(crate) fn append(&mut self, max_count: usize, append: impl FnOnce(&mut Appender)) {
        self.reserve(max_count);
        let scores = bytemuck::cast_slice_mut(&mut self.scores);
        let mut appender = Appender {
            scores,
            items: &mut self.items,
            length: self.length,
        };
        append(&mut appender);
        self.length = appender.length;
    }

    #[inline(always)]
    fn reserve(&mut self, count: usize) {
        let required_length = self.length + count + LANE_COUNT;
        if self.scores.len() < required_length {
            self.scores.resize(2 * required_length, 0.0);
            self.items.resize(2 * required_length, 0);
        }
    }

    fn reorder_pairs(&mut self, reorder: impl FnOnce(&mut [(f32, u32)])) {
        self.pairs.clear();
        self.pairs.extend(
            self.scores
                .iter()
                .copied()
                .zip(self.items[..self.length].iter().copied()),
        );
        reorder(&mut self.pairs);
        self.copy_from_pairs();
    }

    fn copy_from_pairs(&mut self) {
        for ((score, item), &pair) in self.scores.iter_mut().zip(&mut self.items).zip(&self.pairs) {
            (*score, *item) = pair;
        }
    }

    #[inline(always)]
    fn sort_by_rank(&mut self) {
        // A key orders like the score, and its low bits hold the index to make it unique. Scores
        // within 2^-17 of each other may therefore stay out of order.
        const INDEX_MASK: i32 = MAX_RANK_SORT_LENGTH.next_power_of_two() as i32 - 1;
        let mut keys = [i32::MAX; MAX_RANK_SORT_LENGTH];
        for ((key, score), index) in keys.iter_mut().zip(self.get_scores()).zip(0..) {
            *key = get_ordered_bits(score.to_bits() as i32) & !INDEX_MASK | index;
        }
        self.pairs.resize(self.length, (0.0, 0));
        let groups = keys.as_chunks::<{ 2 * LANE_COUNT }>().0;
        for (group, start) in groups.iter().zip((0..self.length).step_by(2 * LANE_COUNT)) {
            let ranks = count_lower_keys(group, &keys[..self.length]);
            for (index, rank) in (start..self.length).zip(ranks) {
                self.pairs[rank as usize] = (self.scores[index], self.items[index]);
            }
        }
        self.copy_from_pairs();
    }
}

/// Returns the highest of the 32 values in `vectors` that at most `count` of them are below.
#[inline(always)]
pub(crate) fn select_from_lanes<L: Lanes>(vectors: [L; 2], count: usize) -> f32 {
    let values: [i32; 2 * LANE_COUNT] = cast([vectors[0].to_array(), vectors[1].to_array()]);
    let keys: [i32; 2 * LANE_COUNT] = std::array::from_fn(|index| get_ordered_bits(values[index]));
    let ranks = count_lower_keys(&keys, &keys);
    let mut best_key = i32::MIN;
    for (key, rank) in keys.into_iter().zip(ranks) {
        best_key = best_key.max(if rank <= count as u32 { key } else { i32::MIN });
    }
    f32::from_bits(get_ordered_bits(best_key) as u32)
}

/// Returns for each of `group` how many of `keys` are lower.
#[inline(always)]
fn count_lower_keys(group: &[i32; 2 * LANE_COUNT], keys: &[i32]) -> [u32; 2 * LANE_COUNT] {
    let mut ranks = [0; 2 * LANE_COUNT];
    for &other in keys {
        // The barrier keeps LLVM from vectorizing across `other` instead of across the group.
        let other = std::hint::black_box(other);
        for (rank, &key) in ranks.iter_mut().zip(group) {
            *rank += u32::from(other < key);
        }
    }
    ranks
}

/// Returns a limit below which lie between `count` and `count + count / 4` of the scores.
///
/// `vectors` holds the `length` scores and NaN padding.
#[inline(always)]
fn find_limit<L: Lanes>(vectors: &[[f32; LANE_COUNT]], length: usize, count: usize) -> Option<f32> {
    let infinity = L::splat(f32::INFINITY);
    let (mut lows, mut second_lows, mut highs) = (infinity, infinity, L::splat(vectors[0][0]));
    for &vector in vectors {
        // `min` and `max` return their second operand when the first is NaN.
        let scores = L::load(vector).min(infinity);
        second_lows = scores.max(lows).min(second_lows);
        (lows, highs) = (scores.min(lows), L::load(vector).max(highs));
    }
    let (mut low, mut high) = (lows.reduce(L::min), highs.reduce(L::max));
    let (mut low_count, mut high_count) = (0, length);
    let target = ((count + count / 8) as f32 + 1.0).sqrt().sqrt();
    for step in 0..MAX_BISECTION_STEPS {
        let limit = if step == 0 && count <= MAX_LANE_SELECTION_COUNT {
            select_from_lanes([lows, second_lows], count).min(high)
        } else {
            // Counts grow like a power of the distance, so their fourth roots interpolate well.
            let [low_root, high_root] =
                [low_count, high_count].map(|count| (count as f32 + 1.0).sqrt().sqrt());
            low + ((target - low_root) / (high_root - low_root)).clamp(0.1, 0.9) * (high - low)
        };
        let below_count = count_lanes_below::<L>(vectors, limit);
        if below_count < count {
            (low, low_count) = (limit, below_count);
        } else if below_count > count + count / 4 {
            (high, high_count) = (limit, below_count);
        } else {
            return Some(limit);
        }
    }
    None
}

#[inline(always)]
fn count_below<L: Lanes>(candidates: &Candidates, limit: f32) -> usize {
    let (vectors, full_count) = (
        candidates.scores.as_chunks().0,
        candidates.length / LANE_COUNT,
    );
    let last_mask = (1 << (candidates.length % LANE_COUNT)) - 1;
    let last_lanes = L::load(vectors[full_count]).compare_below(L::splat(limit)) & last_mask;
    last_lanes.count_ones() as usize + count_lanes_below::<L>(&vectors[..full_count], limit)
}

#[inline(always)]
fn count_lanes_below<L: Lanes>(vectors: &[[f32; LANE_COUNT]], limit: f32) -> usize {
    let mut counts = [0; LANE_COUNT];
    for &vector in vectors {
        counts = L::load(vector).count_below(L::splat(limit), counts);
    }
    counts.iter().sum::<u32>() as usize
}

#[inline(always)]
fn keep_best<L: Lanes>(candidates: &mut Candidates, count: usize) {
    let length = candidates.length;
    let padded_length = length.next_multiple_of(LANE_COUNT);
    candidates.scores[length..][..LANE_COUNT].fill(f32::NAN);
    let vectors = candidates.scores[..padded_length].as_chunks().0;
    let Some(limit) = find_limit::<L>(vectors, length, count) else {
        candidates.reorder_pairs(|pairs| {
            pairs.select_nth_unstable_by(count, |a, b| a.0.total_cmp(&b.0));
        });
        (candidates.length, candidates.limit) =
            (count, candidates.limit.min(candidates.scores[count]));
        return;
    };
    keep_below::<L>(candidates, candidates.limit.min(limit));
}

#[inline(always)]
fn split_off_best<L: Lanes>(candidates: &mut Candidates, count: usize, best: &mut Candidates) {
    let length = candidates.length;
    candidates.scores[length..][..LANE_COUNT].fill(f32::NAN);
    let vectors = candidates.scores[..length.next_multiple_of(LANE_COUNT)]
        .as_chunks()
        .0;
    let Some(limit) = find_limit::<L>(vectors, length, count) else {
        candidates.reorder_pairs(|pairs| pairs.sort_unstable_by(|a, b| b.0.total_cmp(&a.0)));
        candidates.length -= count;
        for &(score, item) in &candidates.pairs[candidates.length..] {
            best.push(score, item);
        }
        return;
    };
    // Few are taken, so only their indexes are compressed, and the last candidates fill their positions.
    best.reserve(length);
    let (lanes, mut taken_count) = (*std::hint::black_box(&LANE_NUMBERS), 0);
    for (batch, first_index) in vectors.chunks(64).zip((0..).step_by(64)) {
        // Most vectors have no score below the limit, and a batch skips those without a mispredicted branch.
        let mut selected_vectors = 0u64;
        for &vector in batch.iter().rev() {
            let is_selected = L::load(vector).has_lane_below(L::splat(limit));
            selected_vectors = 2 * selected_vectors + u64::from(is_selected);
        }
        while selected_vectors != 0 {
            let index = selected_vectors.trailing_zeros();
            let mask = L::load(batch[index as usize]).compare_below(L::splat(limit));
            let start = (first_index + index) * LANE_COUNT as u32;
            L::compress(
                std::array::from_fn(|lane| start + lanes[lane]),
                mask,
                get_window(&mut best.items, taken_count),
            );
            taken_count += mask.count_ones() as usize;
            selected_vectors &= selected_vectors - 1;
        }
    }
    (best.length, candidates.length) = (taken_count, length - taken_count);
    let (scores, items) = (
        &mut candidates.scores[..length],
        &mut candidates.items[..length],
    );
    let taken = best
        .scores
        .iter_mut()
        .zip(&mut best.items[..taken_count])
        .rev();
    for ((score, item), last) in taken.zip((0..length).rev()) {
        let index = *item as usize;
        (*score, *item) = (scores[index], items[index]);
        (scores[index], items[index]) = (scores[last], items[last]);
    }
}

#[inline(always)]
fn keep_below<L: Lanes>(candidates: &mut Candidates, limit: f32) {
    let length = candidates.length;
    candidates.scores[length..][..LANE_COUNT].fill(f32::NAN);
    (candidates.length, candidates.limit) = (0, limit);
    candidates.append(
        0,
        #[inline(always)]
        |appender| {
            for start in (0..length).step_by(LANE_COUNT) {
                let scores = L::load(cast(*get_window(appender.scores, start)));
                let items = *get_window(appender.items, start);
                appender.append_below(scores, items, L::splat(limit));
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn splitting_off_the_best_partitions_the_candidates(
            values in prop::collection::vec(-2000i32..2000, 0..2500),
            divisor in prop::sample::select(vec![1, 500, 5000]),
            count in 1usize..500,
        ) {
            let (mut rest, mut best) = (Candidates::default(), Candidates::default());
            let get_score = |item: u32| (values[item as usize] / divisor) as f32;
            (0..values.len() as u32).for_each(|item| rest.push(get_score(item), item));
            rest.split_off_best(count, &mut best);
            prop_assert!((count.min(values.len())..=count + count / 4).contains(&best.length));
            let worst = best.get_scores().iter().copied().fold(f32::MIN, f32::max);
            prop_assert!(rest.get_scores().iter().all(|&score| score >= worst));
            let mut items = [best.get_items(), rest.get_items()].concat();
            let scores = [best.get_scores(), rest.get_scores()].concat();
            prop_assert!(items.iter().map(|&item| get_score(item)).eq(scores));
            items.sort_unstable();
            prop_assert!(items.into_iter().eq(0..values.len() as u32));
        }

        #[test]
        fn selection_and_sorting_match_a_full_sort(
            values in prop::collection::vec(-2000i32..2000, 0..900),
            divisor in prop::sample::select(vec![1, 500, 5000]),
            count in 1usize..500,
        ) {
            let scores: Vec<f32> = values.iter().map(|value| (value / divisor) as f32).collect();
            let mut expected = scores.clone();
            expected.sort_by(f32::total_cmp);
            for set in InstructionSet::list_supported() {
                let mut candidates = Candidates::default();
                (0..).zip(&scores).for_each(|(item, &score)| candidates.push(score, item));
                let negative_count = scores.iter().filter(|&&score| score < 0.0).count();
                prop_assert_eq!(vectorize!(set, count_below(&candidates, 0.0)), negative_count);
                if scores.len() > count + count / 4 {
                    vectorize!(set, keep_best(&mut candidates, count));
                }
                candidates.sort_roughly();
                let length = candidates.get_scores().len();
                prop_assert!((count.min(scores.len())..=count + count / 4).contains(&length));
                let mut kept = candidates.get_scores().to_vec();
                prop_assert!(kept.iter().enumerate().all(|(index, score)| kept.iter().skip(index + 16).all(|later| later >= score)));
                prop_assert!(candidates.get_items().iter().zip(&kept).all(|(&item, &score)| scores[item as usize] == score));
                kept.sort_by(f32::total_cmp);
                prop_assert_eq!(kept, &expected[..length]);
                prop_assert!(expected[length..].iter().all(|&score| score >= candidates.get_limit()));
                let mut items = candidates.get_items().to_vec();
                items.sort_unstable();
                prop_assert!(items.windows(2).all(|pair| pair[0] != pair[1]));
            }
        }
    }
}
