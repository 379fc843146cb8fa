//! What the engine reports about itself.

use std::sync::atomic::Ordering;

use tidegate_core::Watermark;

use crate::IndexSet;
use crate::calibration::queries::SearchKind;
use crate::catch_up::CatchUpProgress;
use crate::engine_state::EngineState;
use crate::pipeline::tracked_index::TrackedIndex;

/// The state of all indexes of a node.
#[derive(Clone, Debug)]
pub struct EngineStatus {
    /// Whether every index can serve searches.
    pub is_ready: bool,
    /// The indexes, ordered by collection name.
    pub indexes: Vec<IndexStatus>,
    /// The rows that the serving indexes have yet to take into their main structures.
    pub backlog_rows: u64,
    /// The rows inserted into vector indexes since the start. Rows loaded from a file do not count.
    pub inserted_rows: u64,
    /// The expired rows removed from vector indexes since the start.
    pub removed_rows: u64,
    /// Present while an index is catching up.
    pub catch_up: Option<CatchUpProgress>,
}

/// The state of one index.
#[derive(Clone, Debug)]
pub struct IndexStatus {
    /// The name of the collection.
    pub collection: String,
    /// `attributes`, or the kind of vector index. A vector index that is being built to replace
    /// another has the suffix `-rebuild`.
    pub name: String,
    /// The timestamp through which the index covers every row. It is zero during a build.
    pub watermark: Watermark,
    /// The rows that are not in the main structure, the tail included.
    pub backlog_rows: u64,
    /// The size of the main structure and its partial indexes.
    pub memory_bytes: u64,
    /// How many frequently used filters have a partial index that serves searches.
    pub partial_index_count: usize,
    /// The lowest mean recall that calibration measured for a kind of search, on its samples or on
    /// recent searches. The kinds differ in `k` and in whether they are filtered.
    pub sampled_recall: Option<f32>,
    /// The recall of unfiltered searches with `k` above 10.
    pub sampled_large_k_recall: Option<f32>,
    /// The recall of filtered searches: the lowest of the index, its partial indexes and the scans of codes.
    pub sampled_filtered_recall: Option<f32>,
    /// The cost of a search for 10 hits, where 1 is that among typical embeddings. Infinity means exact searches.
    pub search_effort: Option<f32>,
}

pub(crate) fn get_status(engine: &EngineState) -> EngineStatus {
    let pipeline = engine.pipeline.load_full();
    let available = pipeline.feed.get_available_timestamp();
    let mut indexes = Vec::new();
    let mut backlog_rows = 0;
    for collection in pipeline.feed.collections.load().values() {
        let describe = |index: &TrackedIndex, suffix: &str| IndexStatus {
            collection: collection.name.to_string(),
            name: format!("{}{suffix}", index.structure.get_name()),
            watermark: Watermark(index.backlog.get_watermark(available)),
            backlog_rows: index.get_backlog_row_count() as u64,
            memory_bytes: index.structure.get_memory_bytes() as u64,
            partial_index_count: 0,
            sampled_recall: None,
            sampled_large_k_recall: None,
            sampled_filtered_recall: None,
            search_effort: None,
        };
        let calibration = &collection.vectors.structure.calibration;
        let partial_indexes = collection.vectors.structure.partial_indexes.list_indexes();
        let sampled_filtered_recall = partial_indexes
            .iter()
            .flat_map(|index| SearchKind::ALL.map(|kind| index.calibration.get_recall(kind)))
            .flatten()
            .chain(calibration.get_recall(SearchKind::Filtered))
            .chain(collection.vectors.structure.code_scans.get_recall())
            .reduce(f32::min);
        let vectors = IndexStatus {
            partial_index_count: partial_indexes
                .iter()
                .filter(|index| index.is_serving())
                .count(),
            sampled_recall: SearchKind::ALL
                .into_iter()
                .filter_map(|kind| calibration.get_recall(kind))
                .chain(sampled_filtered_recall)
                .reduce(f32::min),
            sampled_large_k_recall: calibration.get_recall(SearchKind::LargeK),
            sampled_filtered_recall,
            search_effort: calibration.get_model().map(|model| model.estimate_effort()),
            ..describe(&*collection.vectors, "")
        };
        backlog_rows += collection.get_backlog_row_count() as u64;
        indexes.extend(
            collection
                .list_indexes()
                .map(|(member, index)| match member {
                    IndexSet::VECTORS => vectors.clone(),
                    IndexSet::NEW_VECTORS | IndexSet::NEW_ATTRIBUTES => describe(index, "-rebuild"),
                    _ => describe(index, ""),
                }),
        );
    }
    indexes.sort_by(|left, right| left.collection.cmp(&right.collection));
    let is_ready = pipeline.is_ready();
    EngineStatus {
        is_ready,
        indexes,
        backlog_rows,
        removed_rows: engine.context.removed_row_count.load(Ordering::Relaxed),
        inserted_rows: engine.context.inserted_row_count.load(Ordering::Relaxed),
        catch_up: (!is_ready).then(|| engine.catch_up.get_progress(backlog_rows)),
    }
}
