//! A consistent view of the rows and indexes at one watermark.

use std::sync::Arc;

use tidegate_core::limits::MAX_K;
use tidegate_core::validation::{
    quote, validate_range, validate_vector, validate_vector_for_collection,
};
use tidegate_core::{
    CollectionId, CollectionSettings, Error, ErrorCode, IndexKind, Metric, Result, RowKey,
    Timestamp, Watermark,
};
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::{Row, Snapshot, TableView};

use super::search::Planner;
use super::top_hits::{Criteria, Neighbor, TopHits};
use crate::attribute::{AttributeReader, SCORED_ROWS_PER_HIT};
use crate::calibration::{MIN_SAMPLED_K, SearchClass, TableSize};
use crate::collection::CollectionIndexes;

/// A read that touches more vector bytes than this takes over about 200 µs.
const MAX_CHEAP_READ_BYTES: usize = 3 << 20;
/// The largest product of `k`, effort and dimension for which an index search is as cheap.
const MAX_CHEAP_SEARCH_SIZE: f32 = 32_768.0;
const MAX_CHEAP_FILTER_OPERANDS: usize = 32;
/// With columns, a filter that matches this share of rows at most triples the cost of a typical search.
const MIN_CHEAP_MATCH_FRACTION: f32 = 0.08;

/// A collection's name and settings.
#[derive(Clone, Copy, Debug)]
pub struct CollectionInfo<'a> {
    /// Differs between collections that had the same name.
    pub id: CollectionId,
    /// The name.
    pub name: &'a str,
    /// The dimension and the metric.
    pub settings: CollectionSettings,
    /// The kind of vector index that is configured.
    pub index_kind: IndexKind,
    /// The number of rows, as of the newest write.
    pub row_count: usize,
}

/// A similarity search.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchQuery<'a> {
    /// The query vector. If it is empty, that of the row `id` is used.
    pub vector: &'a [f32],
    /// A row to leave out.
    pub id: Option<&'a str>,
    /// The number of hits.
    pub k: usize,
    /// The condition that hits must satisfy.
    pub filter: Option<&'a Filter>,
    /// Requires the true nearest rows.
    pub is_exact: bool,
    /// Leaves out hits that score worse: below it, or above it under `l2`.
    pub score_threshold: Option<f32>,
    /// Whether the caller has `k` hits within `score_threshold` from other shards. The search then
    /// does not look for worse rows to complete its own `k`.
    pub has_score_bound: bool,
    /// Whether another shard is nearer to the query. Most of the `k` nearest rows here may then be
    /// distant, hard to find and of no use to the caller. So the query does not calibrate the effort.
    pub is_secondary: bool,
    /// Rows to score exactly, whatever the approximate index finds.
    pub own_rows: &'a [RowKey],
    /// Considers no rows but `own_rows`.
    pub is_own_rows_only: bool,
}

/// One result of a search. All fields come from the same version of the row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit<'a> {
    /// The row's id.
    pub id: &'a str,
    /// The cosine similarity, the dot product or the Euclidean distance.
    pub score: f32,
    /// When this version was written.
    pub commit_timestamp: Timestamp,
    /// The row's attributes, as a JSON object.
    pub attributes: &'a str,
}

/// The state of the database at exactly one watermark.
///
/// An open view keeps expired rows from being reclaimed, so it should live for one batch.
pub struct ReadView {
    pub(super) snapshot: Snapshot,
    pub(super) collection_name: Box<str>,
    /// Whether the target needs the vector index, and the attribute index.
    pub(super) required_indexes: (bool, bool),
    /// Absent if the view was opened without the pipeline.
    pub(super) indexes: Option<Arc<CollectionIndexes>>,
    pub(super) has_vector_index: bool,
    pub(super) has_attribute_index: bool,
    pub(super) exact_scan_bytes: usize,
}

impl ReadView {
    /// Returns the timestamp of the view.
    pub fn get_watermark(&self) -> Watermark {
        Watermark(self.snapshot.get_timestamp())
    }

    /// Returns every collection, in no particular order.
    pub fn list_collections(&self) -> Vec<CollectionInfo<'_>> {
        self.snapshot
            .list_tables()
            .map(describe_collection)
            .collect()
    }

    /// Returns the collection that the view was opened for.
    ///
    /// # Errors
    ///
    /// `NOT_FOUND` if it does not exist at the watermark. All other reads of it fail likewise.
    pub fn get_collection(&self) -> Result<CollectionInfo<'_>> {
        self.get_table().map(describe_collection)
    }

    /// Returns the row called `id`, if there is one.
    pub fn get_row(&self, id: &str) -> Result<Option<Row<'_>>> {
        let table = self.get_table()?;
        Ok(table.find_by_id(id).and_then(|slot| table.get_row(slot)))
    }

    /// Returns those of the rows called `ids` that exist, in that order.
    pub fn get_rows<'a>(
        &'a self,
        ids: &[impl AsRef<str>],
    ) -> Result<impl Iterator<Item = Row<'a>>> {
        Ok(self.get_table()?.find_rows(ids))
    }

    /// Returns whether `query` would take too long for a thread that also serves other requests.
    pub fn is_expensive(&self, query: &SearchQuery<'_>) -> bool {
        let Ok(table) = self.get_table() else {
            return false;
        };
        if query
            .filter
            .is_some_and(|filter| filter.count_operands() > MAX_CHEAP_FILTER_OPERANDS)
        {
            return true;
        }
        let dimension = table.get_collection().settings.dimension;
        let is_long_scan = |row_count: usize| {
            row_count.saturating_mul(dimension.max(64) * size_of::<f32>()) > MAX_CHEAP_READ_BYTES
        };
        if query.is_own_rows_only || !is_long_scan(table.get_slot_count() as usize) {
            return false;
        }
        let vectors = self.create_planner(query, table).vectors;
        let is_cheap_search = vectors.is_some_and(|(_, effort)| {
            (query.k.max(MIN_SAMPLED_K) * dimension) as f32 * effort <= MAX_CHEAP_SEARCH_SIZE
        });
        let Some(filter) = query.filter.filter(|filter| !filter.is_empty()) else {
            return !is_cheap_search;
        };
        if vectors.is_some_and(|(indexes, _)| {
            indexes
                .vectors
                .structure
                .partial_indexes
                .find_index(filter)
                .is_some_and(|index| index.get_effort(SearchClass::new(query.k, false)).is_some())
        }) {
            return !is_cheap_search;
        }
        // Rows that are scattered cost about three times as much as consecutive ones.
        self.read_attributes().is_none_or(|reader| {
            let candidates = reader.select(filter);
            if is_cheap_search
                && candidates.estimate_fraction() >= MIN_CHEAP_MATCH_FRACTION
                && candidates.create_precise_column_filter().is_some()
            {
                return false;
            }
            match candidates.measure_code_scan().filter(|_| vectors.is_some()) {
                Some(size) => {
                    size.code_bytes > MAX_CHEAP_READ_BYTES
                        || is_long_scan(3 * size.uncoded_row_count + SCORED_ROWS_PER_HIT * query.k)
                }
                None => is_long_scan(candidates.get_max_count().saturating_mul(3)),
            }
        })
    }

    /// Returns the min(`k`, matching rows) hits of `query`, best first.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `k`, the vector or the threshold is invalid for the collection, and
    /// `NOT_FOUND` if the collection or the row called `query.id` does not exist.
    pub fn search<'a>(
        &'a self,
        query: &SearchQuery<'_>,
    ) -> Result<impl ExactSizeIterator<Item = Hit<'a>> + use<'a>> {
        let table = self.get_table()?;
        let metric = table.get_collection().settings.metric;
        let (vector, excluded_slot) = validate_query(query, table)?;
        let filter = query.filter.filter(|filter| !filter.is_empty());
        let exact_query = ExactQuery::new(metric, vector);
        let mut hits = TopHits::new(Criteria {
            table,
            query: &exact_query,
            k: query.k.max(MIN_SAMPLED_K),
            filter,
            excluded_slot,
        });
        // Like a small `k`, a user's threshold can leave only the first hits.
        hits.is_small_k =
            query.k < MIN_SAMPLED_K || query.score_threshold.is_some() && !query.has_score_bound;
        if let Some(score) = query.score_threshold.filter(|_| query.has_score_bound) {
            hits.set_distance_bound(get_distance_above(metric, score));
        } else if let Some(indexes) = self
            .indexes
            .as_ref()
            .filter(|_| self.has_vector_index && filter.is_none() && !query.is_secondary)
        {
            let class = SearchClass::new(query.k, false);
            let calibration = &indexes.vectors.structure.calibration;
            calibration.record_search(class);
            calibration.offer_search(class, &hits, 1.0);
        }
        hits.submit_rows(query.own_rows);
        if !query.is_own_rows_only {
            self.create_planner(query, table).search(&mut hits);
        }

        let mut neighbors = hits.into_neighbors();
        truncate_neighbors(&mut neighbors, query, table);
        if let Some(threshold) = query.score_threshold {
            neighbors.retain(
                |neighbor| match (metric, get_score(metric, neighbor.distance)) {
                    (Metric::L2, score) => score <= threshold,
                    (_, score) => score >= threshold,
                },
            );
        }
        neighbors
            .iter()
            .for_each(|neighbor| table.prefetch_row(neighbor.slot));
        let get_row =
            move |neighbor: &Neighbor| table.get_row(neighbor.slot).expect("a hit is visible");
        // Slot numbers differ between replicas, so ties are ordered by id.
        for ties in neighbors.chunk_by_mut(|left, right| left.distance == right.distance) {
            ties.sort_unstable_by_key(|neighbor| get_row(neighbor).id);
        }
        Ok(neighbors.into_iter().map(move |neighbor| {
            let row = get_row(&neighbor);
            Hit {
                id: row.id,
                score: get_score(metric, neighbor.distance),
                commit_timestamp: row.commit_timestamp,
                attributes: row.attributes,
            }
        }))
    }

    pub(crate) fn get_table(&self) -> Result<TableView<'_>> {
        let name = &self.collection_name;
        self.snapshot
            .find_table(name)
            .ok_or_else(|| Error::collection_not_found(name))
    }

    pub(crate) fn get_indexes(&self) -> Option<&CollectionIndexes> {
        self.indexes.as_deref()
    }

    pub(crate) fn read_attributes(&self) -> Option<AttributeReader> {
        let indexes = self.indexes.as_ref().filter(|_| self.has_attribute_index)?;
        Some(AttributeReader::new(
            &indexes.attributes,
            self.snapshot.get_timestamp(),
        ))
    }

    fn create_planner(&self, query: &SearchQuery<'_>, table: TableView<'_>) -> Planner<'_> {
        let Some(indexes) = self.indexes.as_deref() else {
            return Planner::default();
        };
        let size = TableSize::classify(table, self.exact_scan_bytes);
        let is_approximate = self.has_vector_index && !query.is_exact && size != TableSize::Small;
        let class = SearchClass::new(query.k, !query.filter.is_none_or(Filter::is_empty));
        let managed = &indexes.vectors.structure;
        // A graph can have rows that no effort reaches, which only its calibration shows.
        let can_scan = size == TableSize::Medium || managed.kind == IndexKind::Graph;
        let effort = managed
            .calibration
            .get_effort(class, table.get_row_count(), can_scan);
        Planner {
            attributes: self.has_attribute_index.then_some(indexes),
            vectors: effort
                .filter(|_| is_approximate)
                .map(|effort| (indexes, effort)),
        }
    }
}

/// Returns the vector to search for, and the slot to leave out.
fn validate_query<'a>(
    query: &SearchQuery<'a>,
    table: TableView<'a>,
) -> Result<(&'a [f32], Option<u32>)> {
    validate_range("k", query.k, 1, MAX_K)?;
    if let Some(threshold) = query
        .score_threshold
        .filter(|threshold| !threshold.is_finite())
    {
        return Err(Error::invalid_argument(format!(
            "score_threshold must be finite, got {threshold}"
        )));
    }
    let collection = table.get_collection();
    let slot = query.id.and_then(|id| table.find_by_id(id));
    let Some(id) = query.id.filter(|_| query.vector.is_empty()) else {
        validate_vector("vector", query.vector)?;
        validate_vector_for_collection(
            "vector",
            query.vector.iter().copied(),
            collection.settings,
        )?;
        return Ok((query.vector, slot));
    };
    let vector = slot
        .and_then(|slot| table.get_vector(slot))
        .ok_or_else(|| {
            let message = format!(
                "id {} does not exist in collection {}",
                quote(id),
                quote(&collection.name)
            );
            Error::new(ErrorCode::NotFound, message)
        })?;
    Ok((vector, slot))
}

/// Keeps the first `query.k` of the sorted `neighbors`. Of tied rows, `query.own_rows` are kept first.
fn truncate_neighbors(
    neighbors: &mut Vec<Neighbor>,
    query: &SearchQuery<'_>,
    table: TableView<'_>,
) {
    if neighbors.len() <= query.k {
        return;
    }
    let is_own_row = |row: Row<'_>| query.own_rows.contains(&RowKey::from_id(row.id));
    for ties in neighbors.chunk_by_mut(|left, right| left.distance == right.distance) {
        ties.sort_by_key(|neighbor| !table.get_row(neighbor.slot).is_some_and(is_own_row));
    }
    neighbors.truncate(query.k);
}

fn get_score(metric: Metric, distance: f64) -> f32 {
    match metric {
        // Subtracting from zero never gives negative zero.
        Metric::Cosine | Metric::Dot => 0.0 - distance as f32,
        Metric::L2 => distance.sqrt() as f32,
    }
}

/// Returns a distance just above that of every row with `score`.
fn get_distance_above(metric: Metric, score: f32) -> f64 {
    match metric {
        Metric::Cosine | Metric::Dot => (-score).next_up().into(),
        Metric::L2 => f64::from(score.next_up()).powi(2),
    }
}

fn describe_collection(table: TableView<'_>) -> CollectionInfo<'_> {
    let collection = table.get_collection();
    CollectionInfo {
        id: collection.id,
        name: &collection.name,
        settings: collection.settings,
        index_kind: collection.index_kind.unwrap_or_default(),
        row_count: table.get_row_count(),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Command;
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_store::Store;

    use super::*;
    use crate::{EngineOptions, IndexEngine, ReadTarget};

    #[test]
    fn a_graph_is_not_searched_before_it_is_calibrated() {
        for (kind, is_searched) in [(IndexKind::Partitioned, true), (IndexKind::Graph, false)] {
            let (store, mut writer) = Store::open_in_memory();
            let directory = tempfile::tempdir().unwrap();
            let options = EngineOptions {
                thread_count: 1,
                exact_scan_bytes: 0,
                ..EngineOptions::default()
            };
            let engine = IndexEngine::start(store, directory.path(), options).unwrap();
            let (collection, dimension, metric) = ("rows", 1, Metric::Dot);
            let commands = [
                Operation::CreateCollection(CollectionSettings { dimension, metric }),
                Operation::SetIndexKind(Some(kind)),
                Operation::Write(Write {
                    upserts: [Upsert::new("a", &[1.0], "{}")].into_iter().collect(),
                    ..Write::default()
                }),
            ]
            .map(|operation| {
                Command {
                    request_id: None,
                    collection,
                    operation,
                }
                .encode()
            });
            writer.apply_batch(Timestamp(1), &commands);
            let target = ReadTarget::Search {
                collection,
                has_filter: false,
            };
            let view = engine.open_view(target, Timestamp(1)).unwrap();
            let planner = view.create_planner(&SearchQuery::default(), view.get_table().unwrap());
            assert_eq!(planner.vectors.is_some(), is_searched, "{kind}");
        }
    }
}
