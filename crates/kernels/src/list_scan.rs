//! Scans of many lists, each with its own centroid, for a query that is quantized once.
//!
//! A squared distance needs `(query - centroid) · residual`. An entry stores the *projection*
//! `centroid · code`, so a scan computes only `query · code` and reads no centroid.
//!
//! A *block* holds word `i` of 16 entries in its line `i`. Word 0 has the norm and the projection in
//! bfloat16, and the other words have the codes.

use crate::arch::lanes::{CodeSums, Lanes, vectorize};
use crate::block_stream::{BlockBuffer, BlockStream};
use crate::candidates::MAX_LANE_SELECTION_COUNT;
use crate::memory::prefetch_line;
use crate::refinement::encode_refinement;
use crate::residual::{
    CodeLevels, PreparedResidual, encode_entry, get_code_offset, set_residual, vectorize_for_width,
};
use crate::score_sink::{BestScores, LaneMinima, MAX_KEYED_LIST_COUNT, ScoreSink, ScoredBlock};
use crate::{
    AtomicLine, Candidates, Centroid, CodeFormat, CodeWidth, InstructionSet, LANE_COUNT, Residual,
    ScoreFormula, prefetch,
};

/// Word 0 of a position without an entry. Its norm is NaN, so no scan reports it.
pub const VACANT_WORD: u32 = u32::MAX;

/// The most blocks in a list.
pub const MAX_LIST_BLOCK_COUNT: usize = 32;

/// Returns the residual norm in word 0 of an entry, which is NaN for [`VACANT_WORD`].
#[inline]
pub fn get_entry_norm(word: u32) -> f32 {
    f32::from_bits(word & 0xffff_0000)
}

impl Residual {
    /// Sets the residual to `vector - centroid`, and appends its entry to `words`: the words of its
    /// block, then the refinement.
    pub fn encode_list_entry(
        &mut self,
        format: CodeFormat,
        vector: &[f32],
        centroid: Centroid,
        words: &mut Vec<u32>,
    ) {
        vectorize_for_width!(
            InstructionSet::get_active(),
            format.width,
            encode_list_entry(self, format, vector, centroid, words)
        );
    }
}

#[inline(always)]
fn encode_list_entry<L: Lanes, const BITS: usize>(
    residual: &mut Residual,
    format: CodeFormat,
    vector: &[f32],
    centroid: Centroid,
    words: &mut Vec<u32>,
) {
    let start = words.len();
    set_residual::<L>(residual, vector, centroid);
    encode_entry::<L, BITS>(residual, format, words);
    let levels = CodeLevels::<L>::new::<BITS>(residual, format);
    let mut sums = L::splat(0.0);
    let scanned_values = &residual.values[..format.scanned_dimension / LANE_COUNT];
    for (index, &values) in scanned_values.iter().enumerate() {
        sums = levels
            .compute_signed_codes(values)
            .mul_add(centroid.load_lanes(index), sums);
    }
    let projection = sums.reduce_sum() * format.get_level_scale();
    let round = |bits: u32| bits.saturating_add(0x8000) >> 16;
    words[start] = round(words[start]) << 16 | round(projection.to_bits());
    let refinement = &mut words[start + 1 + format.get_scanned_word_count()..];
    encode_refinement::<L>(
        format,
        (residual, vector[vector.len() - 1]),
        centroid,
        refinement,
    );
}

/// One list of a scan.
#[derive(Clone, Copy, Default)]
pub struct ScannedList<'a> {
    /// At most [`MAX_LIST_BLOCK_COUNT`] blocks.
    pub blocks: &'a [AtomicLine],
    /// The candidate item of the first position.
    pub first_item: u32,
    /// The score of an entry. The lists of a scan may differ only in `constant` and `linear`.
    pub formula: ScoreFormula,
    /// If present, it is subtracted from the query before quantization. That is needed where the
    /// difference is much shorter than the query.
    pub centroid: Option<Centroid<'a>>,
}

/// A query for scans of lists. Reuse it to avoid allocation.
#[derive(Default)]
pub struct ListQuery {
    pub(crate) uncentered: Residual,
    /// The query minus the centroid of the last list that had one.
    pub(crate) centered: Residual,
    /// 1 if dot products are with `query - centroid`, and 0 if they are with the query.
    pub(crate) projection_weight: f32,
    block_buffer: BlockBuffer,
}

impl ListQuery {
    /// Sets the query. The dot products in scores are those of an entry's residual with
    /// `vector - centroid` if `is_relative`, and otherwise with `vector`.
    pub fn set(&mut self, vector: &[f32], is_relative: bool) {
        self.uncentered.set_uncentered(vector);
        self.projection_weight = f32::from(is_relative);
    }

    /// Returns the query.
    #[inline]
    pub fn get_vector(&self) -> &[f32] {
        self.uncentered.get_values()
    }

    /// Returns the squared norm of the query.
    #[inline]
    pub fn get_squared_norm(&self) -> f32 {
        self.uncentered.get_squared_norm()
    }

    /// Scores the entries of `lists`, and adds those below the limit of `candidates`. It then keeps
    /// about the best `kept_count`.
    pub fn scan(
        &mut self,
        format: CodeFormat,
        lists: &[ScannedList],
        kept_count: usize,
        candidates: &mut Candidates,
    ) {
        vectorize_for_width!(
            InstructionSet::get_active(),
            format.width,
            scan_lists(self, format, lists, (kept_count, false), candidates)
        );
    }

    /// Like [`Self::scan`], but it adds at most about `count` entries and can miss some of the best,
    /// though not the first two. That is much faster for few entries and lists.
    pub fn find_nearest(
        &mut self,
        format: CodeFormat,
        lists: &[ScannedList],
        count: usize,
        candidates: &mut Candidates,
    ) {
        let uses_lanes = count <= MAX_LANE_SELECTION_COUNT && lists.len() <= MAX_KEYED_LIST_COUNT;
        vectorize_for_width!(
            InstructionSet::get_active(),
            format.width,
            scan_lists(self, format, lists, (count, uses_lanes), candidates)
        );
    }
}

#[inline(always)]
fn scan_lists<L: Lanes, const BITS: usize>(
    query: &mut ListQuery,
    format: CodeFormat,
    lists: &[ScannedList],
    (count, uses_lanes): (usize, bool),
    candidates: &mut Candidates,
) {
    if uses_lanes {
        let mut minima = LaneMinima::new();
        scan_into::<L, BITS>(query, format, lists, &mut minima);
        minima.append_best(lists, count, candidates);
    } else {
        scan_into::<L, BITS>(
            query,
            format,
            lists,
            &mut BestScores {
                lists,
                candidates,
                count,
            },
        );
    }
    candidates.keep_best(count);
}

#[inline(always)]
fn scan_into<L: Lanes, const BITS: usize>(
    query: &mut ListQuery,
    format: CodeFormat,
    lists: &[ScannedList],
    sink: &mut impl ScoreSink<L>,
) {
    match BITS {
        1 => scan_with_sums::<L, L::SignSums, BITS>(query, format, lists, sink),
        2 => scan_with_sums::<L, L::PairSums, BITS>(query, format, lists, sink),
        _ => scan_with_sums::<L, L::Sums, BITS>(query, format, lists, sink),
    }
}

#[inline(always)]
fn scan_with_sums<L: Lanes, S: CodeSums, const BITS: usize>(
    query: &mut ListQuery,
    format: CodeFormat,
    lists: &[ScannedList],
    sink: &mut impl ScoreSink<L>,
) {
    let block_length = 1 + format.get_scanned_word_count();
    let uncentered = query.uncentered.prepare_scan::<L, S>(format);
    let ranked_lists = lists.iter().enumerate();
    let runs = ranked_lists
        .clone()
        .filter(|(_, list)| list.centroid.is_none());
    let runs = runs.map(|(rank, list)| (rank, list.blocks));
    let blocks = BlockStream::new(runs, block_length, &mut query.block_buffer);
    scan_blocks::<L, S, BITS>(
        (&uncentered, query.projection_weight),
        format,
        lists,
        blocks,
        sink,
    );
    for (rank, list) in ranked_lists {
        let Some(centroid) = list.centroid else {
            continue;
        };
        let blocks = BlockStream::new(
            [(rank, list.blocks)].into_iter(),
            block_length,
            &mut query.block_buffer,
        );
        lists.get(rank + 1).inspect(|list| prefetch(list.blocks));
        set_residual::<L>(&mut query.centered, uncentered.values, centroid);
        let centered = query.centered.prepare_scan::<L, S>(format);
        scan_blocks::<L, S, BITS>((&centered, 0.0), format, lists, blocks, sink);
    }
}

#[inline(always)]
fn scan_blocks<L: Lanes, S: CodeSums, const BITS: usize>(
    (query, projection_weight): (&PreparedResidual<S>, f32),
    format: CodeFormat,
    lists: &[ScannedList],
    mut blocks: BlockStream,
    sink: &mut impl ScoreSink<L>,
) {
    let Some(&ScannedList { formula, .. }) = lists.first() else {
        return;
    };
    let code_factor = formula.dot_factor * format.get_level_scale();
    let (sum_factor, groups) = (L::splat(code_factor * query.step), query.groups);
    let sum_offset = -code_factor * get_code_offset(BITS) * query.sum;
    let projection_factor = L::splat(-formula.dot_factor * projection_weight);
    sink.add_blocks(
        #[inline(always)]
        || {
            let mut block = blocks.next()?;
            let (factors, codes) = block.lines.split_first()?;
            prefetch_line(block.upcoming_line.cast());
            let mut sums = S::create_zero();
            for (code_lines, group) in codes.as_chunks::<BITS>().0.iter().zip(groups) {
                for _ in 0..BITS {
                    block.upcoming_line = block.upcoming_line.wrapping_add(1);
                    prefetch_line(block.upcoming_line.cast());
                }
                sums.add_lines(code_lines, group);
            }
            let list = &lists[block.number / MAX_LIST_BLOCK_COUNT];
            let (norms, projections) = L::split_bfloat16_pairs(factors);
            let slopes = projections.mul_add(
                projection_factor,
                L::splat(list.formula.linear + sum_offset),
            );
            let slopes = norms.mul_add(L::splat(formula.quadratic), slopes);
            let slopes = L::convert_i32(sums.get_totals::<BITS>()).mul_add(sum_factor, slopes);
            Some(ScoredBlock {
                scores: norms.mul_add(slopes, L::splat(list.formula.constant)),
                number: block.number as u32,
            })
        },
    );
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::atomic::AtomicU32;

    use rand::prelude::*;

    use super::*;
    use crate::compute_squared_l2;
    use crate::refinement::refine_scores;

    const ROW_COUNT: usize = 12 * LANE_COUNT;

    /// Returns the blocks of `rows`, and the norm and the refinement of each.
    pub fn encode_rows(
        set: InstructionSet,
        format: CodeFormat,
        rows: &[Vec<f32>],
        centroid: Centroid,
    ) -> (Vec<AtomicLine>, Vec<(f32, Vec<AtomicU32>)>) {
        let block_length = 1 + format.get_scanned_word_count();
        let blocks: Vec<AtomicLine> = bytemuck::zeroed_vec(rows.len() / LANE_COUNT * block_length);
        let mut entries = Vec::new();
        for (position, row) in rows.iter().enumerate() {
            let (residual, mut words) = (&mut Residual::default(), Vec::new());
            vectorize_for_width!(
                set,
                format.width,
                encode_list_entry(residual, format, row, centroid, &mut words)
            );
            let refinement = Vec::from_iter(words.drain(block_length..).map(Into::into));
            let block = &blocks[position / LANE_COUNT * block_length..];
            block[0].set_word(position % LANE_COUNT, words[0]);
            format.write_codes(&block[1..], position % LANE_COUNT, &words[1..]);
            entries.push((get_entry_norm(words[0]), refinement));
        }
        (blocks, entries)
    }

    /// Returns the mean squared error of estimated squared distances, over the stated one. The
    /// vectors have unit variance around `offset`.
    fn measure_variance(
        set: InstructionSet,
        format: CodeFormat,
        offset: f32,
        is_centered: bool,
    ) -> f32 {
        let mut rng = StdRng::seed_from_u64(1);
        let mut generate_vector = || -> Vec<f32> {
            let mut draw_value = || (0..12).map(|_| rng.random_range(-0.5..0.5)).sum::<f32>();
            (0..format.dimension)
                .map(|_| offset + draw_value())
                .collect()
        };
        let centroid_lines = bytemuck::zeroed_vec(Centroid::get_line_count(format.dimension));
        let centroid = Centroid::write(&vec![offset; format.dimension], &centroid_lines);
        let rows: Vec<_> = (0..ROW_COUNT).map(|_| generate_vector()).collect();
        let (blocks, entries) = encode_rows(set, format, &rows, centroid);
        blocks[0].set_word(0, VACANT_WORD);

        let (vector, query) = (generate_vector(), &mut ListQuery::default());
        query.set(&vector, true);
        let constant = centroid.compute_squared_l2(&vector);
        let list = ScannedList {
            blocks: &blocks,
            first_item: 100,
            formula: ScoreFormula {
                constant,
                linear: 0.0,
                quadratic: 1.0,
                dot_factor: -2.0,
            },
            centroid: is_centered.then_some(centroid),
        };
        let candidates = &mut Candidates::default();
        vectorize_for_width!(
            set,
            format.width,
            scan_lists(query, format, &[list], (ROW_COUNT, false), candidates)
        );
        let nearest = &mut Candidates::default();
        vectorize_for_width!(
            set,
            format.width,
            scan_lists(query, format, &[list], (8, true), nearest)
        );
        let get_rank = |item: &u32| {
            let index = candidates
                .get_items()
                .iter()
                .position(|other| other == item);
            candidates.count_below(candidates.get_scores()[index.unwrap()])
        };
        let ranks = Vec::from_iter(nearest.get_items().iter().map(get_rank));
        assert!(
            ranks.len() == 8 && ranks.contains(&0) && ranks.iter().all(|&rank| rank < 12),
            "{ranks:?}"
        );
        let (scores, items) = candidates.get_scores_mut();
        let positions = Vec::from_iter(items.iter().map(|&item| item as usize - 100));
        assert!(positions.len() == ROW_COUNT - 1 && !positions.contains(&0));
        if format.get_refinement_word_count() > 0 {
            let get_entry = |index: usize| {
                (
                    0,
                    entries[positions[index]].0,
                    &entries[positions[index]].1[..],
                )
            };
            vectorize!(
                set,
                refine_scores(query, format, &[list], &[0.0], scores, get_entry)
            );
        }
        let errors = positions.into_iter().zip(scores).map(|(position, score)| {
            let unit = 2.0 * constant.sqrt() * entries[position].0 * format.get_standard_error();
            ((*score - compute_squared_l2(&vector, &rows[position])) / unit).powi(2)
        });
        errors.sum::<f32>() / ROW_COUNT as f32
    }

    #[test]
    fn estimates_have_the_stated_error_on_every_instruction_set() {
        for format in [
            CodeFormat::new(32, CodeWidth::Four),
            CodeFormat::new(96, CodeWidth::Two),
            CodeFormat::new(384, CodeWidth::One),
            CodeFormat::split(640, 256, 640),
            CodeFormat::split(256, 256, 704).with_last_value(),
        ] {
            for set in InstructionSet::list_supported() {
                // Three planes resolve the rounding of a long query, so their vectors must be centered.
                let near_offset = if format.stores_last_value { 0.7 } else { 2.0 };
                for (offset, is_centered) in [(0.0, false), (near_offset, false), (1e5, true)] {
                    let variance = measure_variance(set, format, offset, is_centered);
                    assert!(
                        (0.6..1.6).contains(&variance),
                        "{set:?}, {format:?}, offset {offset}: {variance}"
                    );
                }
            }
        }
    }
}
