//! The interface between the engine and an approximate vector index.
//!
//! An index maps a query to candidate slots. It knows nothing of ids, timestamps or attributes:
//! the engine tests visibility, applies filters, scores in float32, scans the tail, guarantees the
//! hit count and decides when a search ends.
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

use std::borrow::Cow;
use std::io;

use rayon::ThreadPool;
use tidegate_store::Slot;

use crate::image::{ImageSink, ImageSource};
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;
use crate::stopping::StoppingRule;

/// The float32 vectors of one collection, by slot.
pub trait VectorSource: Sync {
    /// Returns the vector as it was written, so not normalized under `cosine`.
    ///
    /// `slot` must be in the index or in the batch being inserted.
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]>;

    /// Returns whether a read of `slot` has returned a substitute, because its vector is damaged.
    fn is_substituted(&self, _slot: Slot) -> bool {
        false
    }

    /// Passes the vectors of `slots` to `visit` in their order. Their loads overlap.
    fn read_vectors(&self, slots: &[Slot], visit: &mut dyn FnMut(&[f32])) {
        for &slot in slots {
            visit(&self.read_vector(slot));
        }
    }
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

impl<'a> UpdateContext<'a> {
    /// Creates a context without a thread pool.
    pub fn new(vectors: &'a dyn VectorSource) -> Self {
        Self {
            vectors,
            thread_pool: None,
        }
    }
}

/// One approximate search.
#[derive(Clone, Copy)]
pub struct IndexQuery<'a> {
    /// The query vector, of unit length under `cosine`.
    pub vector: &'a [f32],
    /// The number of hits that the caller needs, from 1 to 1,001.
    pub k: usize,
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
    fn rerank(&mut self, slots: &[Slot]);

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

    /// Returns whether the row in `slot` is visible and passes the filter, without scoring it.
    /// It must be `false` for each row that [`rerank`](Self::rerank) would ignore for such a reason.
    fn is_allowed(&self, _slot: Slot) -> bool {
        true
    }

    /// Returns the query as a row would store it, if that can differ. It has unit length under `cosine`.
    fn get_rounded_query(&self) -> Option<&[f32]> {
        None
    }

    /// Returns whether `slot`, which has been submitted, is among the best `k`.
    fn is_hit(&self, slot: Slot) -> bool {
        self.compute_distance(slot)
            .is_some_and(|distance| distance <= self.get_distance_bound())
    }

    /// Returns the vector of the worst hit so far, or `None` if it is unknown.
    fn get_last_hit_vector(&self) -> Option<Cow<'_, [f32]>> {
        None
    }

    /// Appends the precise distance of each hit so far, in any order.
    fn list_distances(&self, distances: &mut Vec<f64>);

    /// Returns the exact distance of `slot` without keeping it, or `None` if it is invisible.
    fn compute_distance(&self, slot: Slot) -> Option<f32>;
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
    fn insert(&self, slots: &[Slot], context: UpdateContext<'_>);

    /// Announces the rows that are about to be inserted, so that an empty index can train for all of them.
    /// Does one step of that, and returns whether another must precede their insertion.
    ///
    /// The engine calls it, with a thread pool, before each batch of those rows and once when none is
    /// left. `missing_slots` only shrinks between calls, and the vectors of its members are readable.
    fn prepare_build(&self, missing_slots: &SlotSet, context: UpdateContext<'_>) -> bool;

    /// Removes `slots`, all of which are in the index.
    ///
    /// Their vectors stay readable until this call returns. After that, the slots can be inserted
    /// again with other vectors.
    fn remove(&self, slots: &[Slot], context: UpdateContext<'_>);

    /// Does one step of deferred work, a few milliseconds at most, and returns whether more is due.
    ///
    /// The engine calls it after every batch, and until it returns `false` when there is no
    /// backlog. Work that search quality cannot do without belongs in `insert` and `remove`.
    fn maintain(&self, context: UpdateContext<'_>) -> bool;

    /// Does one step of training that only makes searches cheaper, and returns whether more is due.
    ///
    /// The engine runs these steps within the CPU share of maintenance.
    fn train(&self, _context: UpdateContext<'_>) -> bool {
        false
    }

    /// Submits the candidates for `query` to `reranker`, roughly nearest first.
    ///
    /// It works in rounds, until `rule` or `reranker` ends it or no candidate is left. If it then has
    /// fewer than `k` hits, the engine completes the result by an exact scan.
    fn search(
        &self,
        query: &IndexQuery<'_>,
        rule: &mut dyn StoppingRule,
        reranker: &mut dyn Reranker,
    );

    /// Returns the factor that converts the distances of `vector` to those that the index computes in float32.
    fn compute_distance_factor(&self, _vector: &[f32]) -> f64 {
        1.0
    }

    /// Writes the parts that its [image](crate::image) lacks, while updates continue. Returns the
    /// state that [`load`](Self::load) needs with them. After an error, the next save writes a base.
    fn save(&self, sink: &mut dyn ImageSink) -> io::Result<Vec<u8>>;

    /// Fills this empty index from an image, and returns the slots that it now holds. The engine
    /// inserts the other rows, or discards the index after an error. `context` has a thread pool.
    fn load(
        &self,
        state: &[u8],
        source: &dyn ImageSource,
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet>;

    /// Does the same for a file of releases 0.1 to 0.3. `slot_map[saved_slot]` is a row's current
    /// slot. A saved slot that maps to [`Slot::NONE`] or lies beyond the map is dropped.
    fn load_legacy_file(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[Slot],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet>;

    /// Returns the bytes of memory that the index holds.
    fn get_memory_bytes(&self) -> usize;
}
