//! The rows nearest to the mean of all rows, which every search scores.
//!
//! Such a row, for example a zero vector under `l2`, can be a hit for queries of every topic. The
//! vector index stores it with one or two arbitrary topics, where the other queries do not look.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rand::prelude::*;
use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_kernels::{ExactQuery, compute_dot, normalize};
use tidegate_store::{Slot, TableView};

use crate::read::top_hits::{Criteria, TopHits};
use crate::slot_set::SlotSet;
use crate::stopping::{FixedWork, StoppingRule};
use crate::vector_index::{IndexQuery, Reranker, VectorIndex};

/// Bounds the cost for a search. Calibration notices central rows that are much more common.
const MAX_ROW_COUNT: usize = 32;
/// A central row has at most this share of the median row's distance from the mean.
const MAX_DISTANCE_SHARE: f64 = 0.5;
/// A search scans most lists of a smaller index.
const MIN_INDEXED_ROW_COUNT: usize = 2_048;
/// The rows from which the mean is estimated.
const SAMPLE_LENGTH: usize = 256;
/// Most slots of a table can be unused after many deletes.
const MAX_DRAW_COUNT: usize = 1 << 18;
/// The new rows that one thread of a pool tests at a time.
const CHUNK_LENGTH: usize = 256;
/// A search scans every list if it does one unit of work for this many rows.
const ROWS_PER_WORK_UNIT: f32 = 256.0;

/// An index and its rows, each of which has a position.
pub(crate) trait SearchedRows {
    fn count_rows(&self) -> usize;

    /// Returns a number above every position.
    fn find_position_count(&self) -> usize;

    fn get_slot(&self, position: usize) -> Option<Slot>;

    fn search(&self, query: &IndexQuery<'_>, rule: &mut dyn StoppingRule, hits: &mut dyn Reranker);
}

impl SearchedRows for (&dyn VectorIndex, &SlotSet) {
    fn count_rows(&self) -> usize {
        self.1.count_slots()
    }

    fn find_position_count(&self) -> usize {
        self.1.find_end()
    }

    fn get_slot(&self, position: usize) -> Option<Slot> {
        Some(Slot::from_index(position)).filter(|&slot| self.1.contains(slot))
    }

    fn search(&self, query: &IndexQuery<'_>, rule: &mut dyn StoppingRule, hits: &mut dyn Reranker) {
        self.0.search(query, rule, hits);
    }
}

#[derive(Default)]
pub(crate) struct CentralRows {
    slots: ArcSwap<Vec<Slot>>,
    /// Only the indexer thread uses it.
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    center: Option<Center>,
    /// The insertions and removals after which the mean is estimated again.
    remaining_change_count: usize,
    /// Whether the index may have central rows beyond [`MAX_ROW_COUNT`].
    is_truncated: bool,
}

/// The mean of the rows, and the distance within which a row is central.
struct Center {
    query: ExactQuery,
    max_distance: f64,
}

impl Center {
    fn estimate(table: TableView<'_>, index: &impl SearchedRows) -> Option<Self> {
        let (settings, end) = (table.get_collection().settings, index.find_position_count());
        let mut rng = SmallRng::seed_from_u64(end as u64);
        let slots = (0..MAX_DRAW_COUNT).filter_map(|_| index.get_slot(rng.random_range(0..end)));
        let slots = Vec::from_iter(slots.take(SAMPLE_LENGTH));
        let mut vectors = Vec::from_iter(table.read_vectors(&slots).flatten().map(Vec::from));
        let mut mean = vec![0.0; settings.dimension];
        for vector in &mut vectors {
            if settings.metric == Metric::Cosine {
                normalize(vector);
            }
            for (sum, value) in mean.iter_mut().zip(&*vector) {
                *sum += value / slots.len() as f32;
            }
        }
        let query = ExactQuery::new(settings.metric, &mean);
        let find_median = |measure: &dyn Fn(&[f32]) -> f64| {
            let mut values = Vec::from_iter(vectors.iter().map(|vector| measure(vector)));
            values.sort_unstable_by(f64::total_cmp);
            values.get(values.len() / 2).copied()
        };
        let compute_norm = |vector: &[f32]| f64::from(compute_dot(vector, vector)).sqrt();
        // The least distance that a row of the median norm can have.
        let min_distance = match settings.metric {
            Metric::L2 => 0.0,
            Metric::Cosine | Metric::Dot => {
                -compute_norm(query.get_vector()) * find_median(&compute_norm)?
            }
        };
        let median_distance = find_median(&|vector| query.compute_precise_distance(vector))?;
        Some(Self {
            max_distance: min_distance + MAX_DISTANCE_SHARE * (median_distance - min_distance),
            query,
        })
    }

    /// Returns the most central of the rows that `submit_rows` submits.
    fn select_rows(
        &self,
        table: TableView<'_>,
        submit_rows: impl FnOnce(&mut TopHits<'_>),
    ) -> Vec<Slot> {
        let mut hits = TopHits::new(Criteria {
            table,
            query: &self.query,
            k: MAX_ROW_COUNT,
            filter: None,
            excluded_slot: None,
        });
        hits.set_distance_bound(self.max_distance);
        submit_rows(&mut hits);
        hits.into_hits().iter().map(|hit| hit.item).collect()
    }
}

impl CentralRows {
    /// Submits the central rows to `reranker`.
    #[inline]
    pub fn submit_rows(&self, reranker: &mut dyn Reranker) {
        reranker.rerank(&self.slots.load());
    }

    /// Adds the central rows among `slots`, which the index has just inserted.
    pub fn insert_rows(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        let state = &mut *self.state.lock();
        state.remaining_change_count = state.remaining_change_count.saturating_sub(slots.len());
        if let Some(center) = &state.center {
            let select_rows = |slots| center.select_rows(table, |hits| hits.rerank(slots));
            let candidates: Option<Vec<_>> = pool.map(|pool| {
                let chunks = slots.par_chunks(CHUNK_LENGTH);
                pool.install(|| chunks.flat_map_iter(select_rows).collect())
            });
            let slots = center.select_rows(table, |hits| {
                self.submit_rows(hits);
                hits.rerank(candidates.as_deref().unwrap_or(slots));
            });
            state.is_truncated |= slots.len() == MAX_ROW_COUNT;
            self.slots.store(Arc::new(slots));
        }
    }

    /// Forgets `slots`, which the index removes.
    pub fn remove_rows(&self, slots: &[Slot]) {
        let state = &mut *self.state.lock();
        state.remaining_change_count = state.remaining_change_count.saturating_sub(slots.len());
        let mut remaining_slots = self.slots.load().to_vec();
        remaining_slots.retain(|slot| !slots.contains(slot));
        if state.is_truncated && remaining_slots.len() < MAX_ROW_COUNT / 2 {
            state.remaining_change_count = 0;
        }
        self.slots.store(Arc::new(remaining_slots));
    }

    /// Estimates the mean and searches `index` for it, if that is due.
    pub fn refresh_rows(&self, index: &impl SearchedRows, table: TableView<'_>) {
        let state = &mut *self.state.lock();
        if state.remaining_change_count > 0 {
            return;
        }
        let row_count = index.count_rows();
        let center = (row_count >= MIN_INDEXED_ROW_COUNT)
            .then(|| Center::estimate(table, index))
            .flatten();
        let slots = center.as_ref().map_or_else(Vec::new, |center| {
            let query = IndexQuery {
                vector: center.query.get_vector(),
                k: MAX_ROW_COUNT,
                allowed_slots: None,
                match_fraction: 1.0,
            };
            let rule = &mut FixedWork(row_count as f32 / ROWS_PER_WORK_UNIT);
            center.select_rows(table, |hits| index.search(&query, rule, hits))
        });
        *state = State {
            center,
            remaining_change_count: row_count / 2,
            is_truncated: slots.len() == MAX_ROW_COUNT,
        };
        self.slots.store(Arc::new(slots));
    }
}
