//! A consistent view of the rows and indexes at one watermark.

use std::borrow::Cow;
use std::sync::Arc;

use tidegate_core::limits::MAX_K;
use tidegate_core::validation::{
    quote, validate_range, validate_vector, validate_vector_for_collection,
};
use tidegate_core::{
    CollectionId, CollectionSettings, Error, ErrorCode, IndexKind, Result, RowKey, Timestamp,
    Watermark,
};
use tidegate_filter::{Filter, Scope};
use tidegate_kernels::ExactQuery;
use tidegate_store::disk::count_as_own_rows;
use tidegate_store::{Row, Slot, Snapshot, StoredAttributes, TableView};

use super::TextQuery;
use super::fusion::{ComponentScores, resolve_shard_hits};
use super::groups::rank_groups;
use super::search::Planner;
use super::tenant::{TenantSearch, find_tenant};
use super::top_hits::{Criteria, TopHits};
use crate::IndexSet;
use crate::attribute::{AttributeReader, SCORED_ROWS_PER_HIT};
use crate::calibration::model::SearchRule;
use crate::calibration::{MAX_SAMPLED_K, MIN_SAMPLED_K, TableSize};
use crate::collection::CollectionIndexes;
use crate::collector::{Rank, Ranked, ScoreScale};
use crate::grouping::Grouping;
use crate::tenant::Codes;

/// A read that touches more vector bytes than this takes over about 200 µs.
const MAX_INTERACTIVE_READ_BYTES: usize = 3 << 20;
/// The largest product of `k`, effort and dimension for which an index search is as cheap.
const MAX_INTERACTIVE_SEARCH_SIZE: f32 = 32_768.0;
/// The same for a search of a cold table, or for at most 100 hits. Such ordinary searches of a large
/// table run on workers, which delay no socket, and must not need the paced bulk threads.
const MAX_ORDINARY_SEARCH_SIZE: f32 = 8.0 * MAX_INTERACTIVE_SEARCH_SIZE;
const MAX_INTERACTIVE_FILTER_OPERANDS: usize = 32;
/// Tokenizing this many rows of typical text is as cheap.
const MAX_INTERACTIVE_TOKENIZED_ROWS: usize = 400;
/// With columns, a filter that matches this share of rows at most triples the cost of a typical search.
const MIN_INTERACTIVE_MATCH_FRACTION: f32 = 0.08;

/// Visible rows, best first.
pub(super) type Ranking = Vec<Ranked<Slot, Slot>>;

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
    /// The attributes that the text index covers.
    pub text_attributes: &'a [String],
    /// The attribute that has each row's tenant.
    pub tenant_attribute: Option<&'a str>,
    /// The other names.
    pub aliases: &'a [String],
    /// The number of rows, as of the newest write.
    pub row_count: usize,
}

/// A search by similarity, by text, or by both.
#[derive(Clone, Copy, Debug, Default)]
pub struct SearchQuery<'a> {
    /// The query vector. If it is empty, that of the row `id` is used.
    pub vector: &'a [f32],
    /// A row to leave out.
    pub id: Option<&'a str>,
    /// The number of hits, or with `grouping` of groups.
    pub k: usize,
    /// The condition that hits must satisfy.
    pub filter: Option<&'a Filter>,
    /// The rows that `id` may name and that text statistics count. `filter` passes no others.
    pub scope: Option<&'a Scope>,
    /// Requires the true nearest rows.
    pub is_exact: bool,
    /// Leaves out hits that score worse: below it, or above it under `l2`.
    pub score_threshold: Option<f32>,
    /// Leaves out the rows of a hybrid search whose vector scores worse, before the best `k` are taken.
    pub min_vector_score: Option<f32>,
    /// Whether the caller has `k` hits within `score_threshold` from other shards. The search then
    /// does not look for worse rows to complete its own `k`.
    pub has_score_bound: bool,
    /// Whether another shard is nearer to the query. Most of the `k` nearest rows here may then be
    /// distant, hard to find and of no use to the caller. So it is sampled only with a score bound.
    pub is_secondary: bool,
    /// Rows to score exactly, whatever the approximate index finds. They win ties.
    pub own_rows: &'a [RowKey],
    /// Considers no rows but `own_rows`.
    pub is_own_rows_only: bool,
    /// Ranks by this text too, or by it alone if there is neither `vector` nor `id`.
    pub text: Option<&'a TextQuery>,
    /// Limits the hits that have one value of an attribute.
    pub grouping: Option<Grouping<'a>>,
    /// The ids and scores that shards found for the [vector part](Self::get_vector_part), at the
    /// view's watermark. The view then searches no vectors itself.
    pub vector_hits: Option<&'a [(String, f32)]>,
}

/// One result of a search. All fields come from the same version of the row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hit<'a> {
    /// The row's id.
    pub id: &'a str,
    /// The cosine similarity, the dot product or the Euclidean distance.
    pub score: f32,
    /// See [`ScoreScale::to_tiny_score`].
    pub tiny_score: f64,
    /// In a hybrid search, the `score` that the row has without the text.
    pub vector_score: Option<f32>,
    /// In a hybrid search, the BM25 score.
    pub text_score: Option<f32>,
    /// When this version was written.
    pub commit_timestamp: Timestamp,
    /// The row's attributes.
    pub attributes: StoredAttributes<'a>,
}

/// The state of the database at exactly one watermark.
///
/// An open view keeps expired rows from being reclaimed, so it should live for one batch.
pub struct ReadView {
    pub(super) snapshot: Snapshot,
    pub(super) collection_name: Box<str>,
    /// The indexes that the target needs.
    pub(super) required_indexes: IndexSet,
    /// Absent if the view was opened without the pipeline.
    pub(super) indexes: Option<Arc<CollectionIndexes>>,
    /// Those of `indexes` that reads may use. They cover the watermark.
    pub(super) usable_indexes: IndexSet,
    pub(super) exact_scan_bytes: usize,
}

impl ReadView {
    /// Returns the timestamp of the view.
    pub fn get_watermark(&self) -> Watermark {
        Watermark(self.snapshot.get_timestamp())
    }

    /// Returns the lowest watermark at which the indexes of this view's target can serve.
    pub fn get_index_floor(&self) -> Timestamp {
        let indexes = self
            .indexes
            .iter()
            .flat_map(|indexes| indexes.select_indexes(self.required_indexes));
        indexes
            .map(|index| index.backlog.get_floor())
            .max()
            .unwrap_or_default()
    }

    /// Returns the rows and the metadata at the watermark.
    pub fn get_snapshot(&self) -> &Snapshot {
        &self.snapshot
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

    /// Returns whether the collection exists and has a `tenant_attribute`.
    #[inline]
    pub fn has_tenants(&self) -> bool {
        (self.snapshot.find_table(&self.collection_name))
            .is_some_and(|table| table.get_collection().has_tenants())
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

    /// Returns whether a recent read of the collection has needed the disk.
    pub fn is_cold(&self) -> bool {
        self.snapshot
            .find_table(&self.collection_name)
            .is_some_and(TableView::is_cold)
    }

    /// Records whether a read of this view has needed the disk.
    pub fn record_disk_use(&self, needs_disk: bool) {
        if let Ok(table) = self.get_table() {
            table.record_disk_use(needs_disk);
        }
    }

    /// Returns whether `query` would take too long for a thread that also serves other requests.
    pub fn is_bulk(&self, query: &SearchQuery<'_>) -> bool {
        let Ok(table) = self.get_table() else {
            return false;
        };
        if query
            .filter
            .is_some_and(|filter| filter.count_operands() > MAX_INTERACTIVE_FILTER_OPERANDS)
        {
            return true;
        }
        if let Some(text) = query.text {
            return self.is_text_search_bulk(query, text);
        }
        if query.vector_hits.is_some() {
            return false;
        }
        if query.grouping.is_some() {
            return self.is_bulk(&query.get_first_round());
        }
        if let Some(filter) = query.filter.filter(|filter| filter.has_match())
            && !query.is_own_rows_only
        {
            return self.read_attributes().is_none_or(|reader| {
                let reader = reader.limit_text_lookups(MAX_INTERACTIVE_TOKENIZED_ROWS);
                reader.select(filter).get_max_count() > MAX_INTERACTIVE_TOKENIZED_ROWS
            });
        }
        let dimension = table.get_collection().settings.dimension;
        let is_long_scan = |row_count: usize| {
            row_count.saturating_mul(dimension.max(64) * size_of::<f32>())
                > MAX_INTERACTIVE_READ_BYTES
        };
        if query.is_own_rows_only || !is_long_scan(table.get_slot_count() as usize) {
            return false;
        }
        let Planner {
            vectors, tenants, ..
        } = self.create_planner(query, table);
        let max_size = match table.is_cold() || query.k <= MAX_SAMPLED_K {
            true => MAX_ORDINARY_SEARCH_SIZE,
            false => MAX_INTERACTIVE_SEARCH_SIZE,
        };
        let is_interactive = |rule: &SearchRule| {
            (query.k.max(MIN_SAMPLED_K) * dimension) as f32 * rule.estimate_effort() <= max_size
        };
        let is_interactive_search = vectors
            .as_ref()
            .is_some_and(|(_, rule)| is_interactive(rule));
        let Some(filter) = query.filter.filter(|filter| !filter.is_empty()) else {
            return !is_interactive_search;
        };
        if let Some(search) = tenants.filter(|search| search.is_approximate)
            && let Some(name) = find_tenant(Some(filter), table)
        {
            let structure = search.tenants.find_structure(&name);
            return match structure.as_ref().map(|structure| &structure.codes) {
                None => false,
                Some(Codes::Flat(flat)) => {
                    query.k > MAX_SAMPLED_K && is_long_scan(flat.get_row_count())
                        || flat.get_code_bytes() > MAX_INTERACTIVE_READ_BYTES
                }
                Some(Codes::Tree(_)) => !search.get_rule().as_ref().is_some_and(is_interactive),
            };
        }
        if vectors.as_ref().is_some_and(|(indexes, _)| {
            indexes
                .vectors
                .structure
                .partial_indexes
                .find_index(filter)
                .is_some_and(|index| index.is_serving())
        }) {
            return !is_interactive_search;
        }
        // Rows that are scattered cost about three times as much as consecutive ones.
        self.read_attributes().is_none_or(|reader| {
            let candidates = reader.select(filter);
            if is_interactive_search
                && candidates.estimate_fraction() >= MIN_INTERACTIVE_MATCH_FRACTION
                && candidates.create_precise_column_filter().is_some()
            {
                return false;
            }
            match candidates.measure_code_scan().filter(|_| vectors.is_some()) {
                Some(size) => {
                    size.code_bytes > MAX_INTERACTIVE_READ_BYTES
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
        let mut components = ComponentScores::default();
        let (mut hits, scale): (_, ScoreScale) = match query.text {
            Some(text) => (
                self.rank_by_text(query, text, table, &mut components)?,
                ScoreScale::Similarity,
            ),
            None => (
                self.rank_by_vector(query, table)?,
                table.get_collection().settings.metric.into(),
            ),
        };
        let get_score = move |rank: Rank| scale.to_score(rank.get_distance());
        hits.iter().for_each(|hit| table.prefetch_row(hit.item));
        let get_row = move |slot| table.get_row(slot).expect("a hit is visible");
        // Slot numbers differ between replicas, so ties are ordered by id.
        for ties in hits.chunk_by_mut(|left, right| left.rank == right.rank) {
            ties.sort_unstable_by_key(|hit| get_row(hit.item).id);
        }
        Ok(hits.into_iter().map(move |hit| {
            let row = get_row(hit.item);
            Hit {
                id: row.id,
                score: get_score(hit.rank),
                tiny_score: scale.to_tiny_score(hit.rank.get_distance()),
                vector_score: components.vector.get(&hit.item).copied(),
                text_score: components.text.get(&hit.item).copied(),
                commit_timestamp: row.commit_timestamp,
                attributes: row.attributes,
            }
        }))
    }

    /// Returns the `query.k` rows or groups nearest to the query's vector.
    pub(super) fn rank_by_vector(
        &self,
        query: &SearchQuery<'_>,
        table: TableView<'_>,
    ) -> Result<Ranking> {
        match query.vector_hits {
            Some(hits) => resolve_shard_hits(hits, query, table),
            None => rank_groups(query, table, None, |round| {
                self.find_nearest_rows(round, table)
            }),
        }
    }

    /// Answers `query`, which has no `grouping`, from this view's rows.
    pub(super) fn find_nearest_rows(
        &self,
        query: &SearchQuery<'_>,
        table: TableView<'_>,
    ) -> Result<Ranking> {
        let metric = table.get_collection().settings.metric;
        let scale = ScoreScale::from(metric);
        let (vector, excluded_slot) = validate_query(query, table)?;
        let filter = query.filter.filter(|filter| !filter.is_empty());
        let exact_query = ExactQuery::new(metric, &vector);
        let mut hits = TopHits::new(Criteria {
            table,
            query: &exact_query,
            k: query.k.max(MIN_SAMPLED_K),
            filter,
            excluded_slot,
        });
        hits.rounded_query = (table.get_collection().settings.vector_type)
            .round_vector(&vector)
            .map(|rounded| ExactQuery::new(metric, &rounded));
        // Like a small `k`, a user's threshold can leave only the first hits.
        hits.is_small_k =
            query.k < MIN_SAMPLED_K || query.score_threshold.is_some() && !query.has_score_bound;
        if let Some(score) = query.score_threshold.filter(|_| query.has_score_bound) {
            hits.set_distance_bound(scale.get_distance_above(score));
        }
        if let Some(indexes) = self.indexes.as_ref().filter(|_| {
            self.has_index(IndexSet::VECTORS)
                && filter.is_none()
                && !table.get_collection().has_tenants()
                && (!query.is_secondary || query.has_score_bound)
        }) {
            let calibration = &indexes.vectors.structure.calibration;
            calibration.record_search();
            calibration.offer_search(&hits, 1.0);
        }
        if !query.is_own_rows_only {
            self.create_planner(query, table).search(&mut hits);
        }
        count_as_own_rows(|| hits.submit_own_rows(query.own_rows));

        let mut hits = hits.into_hits();
        hits.truncate(query.k);
        if let Some(threshold) = query.score_threshold {
            hits.retain(|hit| scale.is_within(scale.to_score(hit.rank.get_distance()), threshold));
        }
        Ok(hits)
    }

    pub(crate) fn get_table(&self) -> Result<TableView<'_>> {
        let name = &self.collection_name;
        self.snapshot
            .find_table(name)
            .ok_or_else(|| Error::collection_not_found(name))
    }

    pub(super) fn has_index(&self, member: IndexSet) -> bool {
        self.usable_indexes.intersects(member)
    }

    pub(crate) fn get_indexes(&self) -> Option<&CollectionIndexes> {
        self.indexes.as_deref()
    }

    pub(crate) fn read_attributes(&self) -> Option<AttributeReader> {
        let indexes = self
            .indexes
            .as_ref()
            .filter(|_| self.has_index(IndexSet::ATTRIBUTES))?;
        Some(indexes.read_attributes(self.snapshot.get_timestamp()))
    }

    fn create_planner(&self, query: &SearchQuery<'_>, table: TableView<'_>) -> Planner<'_> {
        let Some(indexes) = self.indexes.as_deref() else {
            return Planner::default();
        };
        let size = TableSize::classify(table, self.exact_scan_bytes);
        let is_approximate =
            self.has_index(IndexSet::VECTORS) && !query.is_exact && size != TableSize::Small;
        let calibration = &indexes.vectors.structure.calibration;
        let rule = calibration.get_rule(table.get_row_count(), size == TableSize::Medium);
        let has_attributes = self.has_index(IndexSet::ATTRIBUTES);
        let tenants = indexes.vectors.structure.tenants.as_ref();
        let rule = rule.filter(|_| is_approximate && tenants.is_none());
        Planner {
            attributes: has_attributes.then_some(indexes),
            vectors: rule.map(|rule| (indexes, rule)),
            tenants: tenants.map(|tenants| TenantSearch {
                indexes,
                tenants,
                is_approximate,
                has_attributes,
            }),
        }
    }
}

/// Returns the vector to search for, and the slot to leave out.
fn validate_query<'a>(
    query: &SearchQuery<'a>,
    table: TableView<'a>,
) -> Result<(Cow<'a, [f32]>, Option<Slot>)> {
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
        return Ok((query.vector.into(), slot));
    };
    let is_in_scope = |&slot: &Slot| {
        let row = query.scope.zip(table.get_row(slot));
        row.is_none_or(|(scope, row)| row.attributes.matches(scope.get_filter()))
    };
    let vector = slot
        .filter(is_in_scope)
        .and_then(|slot| table.read_vector(slot))
        .ok_or_else(|| {
            let message = format!(
                "id {} does not exist in collection {}",
                collection.quote_id(id),
                quote(&collection.name)
            );
            Error::new(ErrorCode::NotFound, message)
        })?;
    Ok((vector, slot))
}

fn describe_collection(table: TableView<'_>) -> CollectionInfo<'_> {
    let collection = table.get_collection();
    CollectionInfo {
        id: collection.id,
        name: &collection.name,
        settings: collection.settings,
        index_kind: collection.index_kind.unwrap_or_default(),
        text_attributes: &collection.text_attributes,
        tenant_attribute: collection.tenant_attribute.as_deref(),
        aliases: &collection.aliases,
        row_count: table.get_row_count(),
    }
}
