//! The interface between the engine and an approximate vector index.
//!
//! An index maps a query to candidate slots. It knows nothing of ids, timestamps or attributes:
//! the engine tests visibility, applies filters, scores in float32, scans the tail, guarantees the
//! hit count and calibrates the search effort.
//!
//! # Distances
//!
//! A *distance* is lower for a better row: the negated cosine similarity under `cosine`, the
//! negated dot product under `dot`, and the squared Euclidean distance under `l2`.
//!
//! # Concurrency
//!
//! The engine makes one call to [`insert`](VectorIndex::insert), [`remove`](VectorIndex::remove),
//! [`maintain`](VectorIndex::maintain) or [`train`](VectorIndex::train) at a time.
//! Every other method runs concurrently with those,
//! on any number of threads, and must not wait for a lock that they hold for long.

use std::io;

use rayon::ThreadPool;

use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

/// The float32 vectors of one collection, by slot.
pub trait VectorSource: Sync {
    /// Returns the vector as it was written, so not normalized under `cosine`.
    ///
    /// `slot` must be in the index or in the batch being inserted.
    fn get_vector(&self, slot: u32) -> &[f32];

    /// Hints that the vector in `slot` is about to be read.
    fn prefetch_vector(&self, _slot: u32) {}

    /// Hints at the same earlier, by touching one line of each page of some vectors. Only this
    /// starts reading a vector that is in a file.
    fn prefetch_vector_pages(&self, _slots: &[u32]) {}
}

/// Returns `slots`, and prefetches the vectors of `dimension` values in those that follow.
#[inline]
pub fn prefetch_ahead<'a>(
    source: &'a (impl VectorSource + ?Sized),
    dimension: usize,
    slots: &'a [u32],
) -> impl Iterator<Item = u32> + 'a {
    /// Each row misses the TLB, so this many must overlap their page walks.
    const BATCH_LENGTH: usize = 32;
    /// More values than this ahead of the arithmetic would only keep it waiting.
    const MAX_PREFETCHED_VALUES: usize = 2_048;
    let distance = (MAX_PREFETCHED_VALUES / dimension).clamp(2, BATCH_LENGTH);
    let prefetch = move |index: usize| {
        let upcoming = slots.get(index..).unwrap_or_default();
        if distance < BATCH_LENGTH && index.is_multiple_of(BATCH_LENGTH) {
            source.prefetch_vector_pages(&upcoming[..upcoming.len().min(BATCH_LENGTH)]);
        }
        upcoming
            .first()
            .inspect(|&&slot| source.prefetch_vector(slot));
    };
    (0..distance.min(slots.len())).for_each(prefetch);
    slots.iter().enumerate().map(move |(index, &slot)| {
        prefetch(index + distance);
        slot
    })
}

/// What an index may use while it is being modified or loaded.
#[derive(Clone, Copy)]
pub struct UpdateContext<'a> {
    /// The vectors of the indexed slots.
    pub vectors: &'a dyn VectorSource,
    /// Present when the engine has a backlog and wants throughput. When it is absent, the index
    /// must work on the calling thread, which costs the least CPU.
    pub thread_pool: Option<&'a ThreadPool>,
}

/// One approximate search.
#[derive(Clone, Copy)]
pub struct IndexQuery<'a> {
    /// The query vector, of unit length under `cosine`.
    pub vector: &'a [f32],
    /// The number of hits that the caller needs, from 1 to 1,001.
    pub k: usize,
    /// Scales the work, from 1/8 to 64. At 1.0 an index should reach a recall near 0.96 on typical
    /// embeddings for any `k`, row count and `match_fraction`. Work should grow about linearly
    /// with it, and recall should tend to 1 on any data.
    pub effort: f32,
    /// When present, slots that fail it should not be submitted.
    pub allowed_slots: Option<&'a dyn SlotFilter>,
    /// The estimated share of rows that pass the filter, or 1.0 without a filter. When it is below
    /// 1.0 and `allowed_slots` is absent, only the [`Reranker`] knows which rows pass.
    pub match_fraction: f32,
}

/// Receives the candidates of a search and keeps the best `k` by exact distance.
pub trait Reranker {
    /// Scores `slots` from their float32 vectors, prefetching within the batch.
    ///
    /// Slots that are invisible to the reader, fail the filter or are already among the best `k`
    /// are ignored, so any slot that was ever inserted may be submitted, also twice. A slot costs
    /// a few cache misses, which overlap best in batches of 8 or more.
    fn rerank(&mut self, slots: &[u32]);

    /// Returns the exact distance of the `k`-th best hit, or infinity while there are fewer.
    ///
    /// It can be finite before the first call to [`rerank`](Self::rerank), from rows in the tail.
    /// A row that is not nearer than this cannot change the result.
    fn get_distance_bound(&self) -> f32;

    /// Returns that bound without rounding it to zero where float32 underflows.
    fn get_precise_distance_bound(&self) -> f64 {
        self.get_distance_bound().into()
    }

    /// Announces that the search expects its last hit at `rank` among all rows. If
    /// this returns `false`, the caller has a cheaper method and the search should end.
    fn accept_rank(&mut self, _rank: f32) -> bool {
        true
    }

    /// Returns whether `slot`, which has been submitted, is among the best `k`.
    fn is_hit(&self, slot: u32) -> bool {
        (self.compute_distance(slot)).is_some_and(|distance| distance <= self.get_distance_bound())
    }

    /// Returns the vector of the worst hit so far, or `None` if it is unknown.
    fn get_last_hit_vector(&self) -> Option<&[f32]> {
        None
    }

    /// Returns the precise distance of the tenth hit, which does not depend on `k`.
    fn find_tenth_distance(&self) -> f64 {
        self.get_precise_distance_bound()
    }

    /// Reports how many times farther than the tenth hit the surrounding rows are. The lower that is,
    /// the less the hits stand out, and the likelier the search has missed some.
    fn record_contrast(&mut self, _contrast: f64) {}

    /// Returns the stored row that stands in for a new query. The index must not use it to find
    /// its neighbors, because a new query would lack that shortcut.
    fn get_held_out_slot(&self) -> Option<u32> {
        None
    }

    /// Returns the exact distance of `slot` without keeping it, or `None` if it is invisible.
    fn compute_distance(&self, slot: u32) -> Option<f32>;
}

/// An approximate nearest-neighbor index over the slots of one collection.
///
/// An empty index must be small, because a node can hold thousands of collections.
pub trait VectorIndex: Send + Sync {
    /// Adds `slots`, none of which is in the index.
    ///
    /// A search that starts after this call returns can find each of them until it is removed,
    /// even while concurrent maintenance moves it. Batches hold 50 to 250 slots under a steady
    /// load, and up to 65,536 with a thread pool.
    fn insert(&self, slots: &[u32], context: UpdateContext<'_>);

    /// Removes `slots`, all of which are in the index.
    ///
    /// Their vectors stay readable until this call returns. After that, the slots can be inserted
    /// again with other vectors.
    fn remove(&self, slots: &[u32], context: UpdateContext<'_>);

    /// Does one step of deferred work, a few milliseconds at most, and returns whether more is due.
    ///
    /// The engine calls it after every batch, and until it returns `false` when there is no
    /// backlog. Work that search quality cannot do without belongs in `insert` and `remove`.
    fn maintain(&self, context: UpdateContext<'_>) -> bool;

    /// Does one step of a rebuild that only makes searches cheaper, and returns whether more is due.
    ///
    /// The engine gives these steps a small share of a core.
    fn train(&self, _context: UpdateContext<'_>) -> bool {
        false
    }

    /// Submits the candidates for `query` to `reranker`, roughly nearest first.
    ///
    /// Candidates can be rejected, so the search should continue while the distance bound is
    /// infinite or unsubmitted rows are likely to beat it. It may give up once it has done about
    /// the work of scanning all rows; the engine then completes the result by an exact scan.
    fn search(&self, query: &IndexQuery<'_>, reranker: &mut dyn Reranker);

    /// Returns the factor that converts the distances of `vector` to those that the index computes in float32.
    fn compute_distance_factor(&self, _vector: &[f32]) -> f64 {
        1.0
    }

    /// Serializes the index while updates continue.
    ///
    /// Rows that are inserted, removed or moved meanwhile may be left out or written twice. The
    /// engine adds the file header and checksums.
    fn save(&self, writer: &mut dyn io::Write) -> io::Result<()>;

    /// Fills this empty index from the output of [`save`](Self::save), and returns the slots that
    /// it now holds. The engine inserts the other rows.
    ///
    /// Slot numbers do not survive a restart: `slot_map[saved_slot]` is the row's current slot.
    /// A saved slot that maps to [`REMOVED_SLOT`] or lies beyond the map must be dropped.
    ///
    /// # Errors
    ///
    /// Any malformed or outdated input gives an error, after which the engine discards the index.
    fn load(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet>;

    /// Returns the bytes of memory that the index holds.
    fn get_memory_bytes(&self) -> usize;
}

/// Marks a saved row that no longer exists, in the slot map of [`VectorIndex::load`].
pub const REMOVED_SLOT: u32 = u32::MAX;
