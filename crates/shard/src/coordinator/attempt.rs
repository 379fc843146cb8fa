//! One attempt at a batch of searches, with one layout and one watermark.

use std::time::Duration;

use futures::future::{try_join, try_join_all};
use futures::{StreamExt, stream};
use tidegate_core::limits::MAX_RESPONSE_BYTES;
use tidegate_core::validation::validate_vector_for_collection;
use tidegate_core::{CollectionId, CollectionSettings, Error, Result, Timestamp};
use tidegate_proto::{Hit, PartialQuery, PartialResult};

use super::merge::MergedHits;
use super::peer::SubqueryTarget;
use super::{Coordinator, Routes, Search, SearchBatch, SearchError, is_single_unfiltered_search};
use crate::{ProbeQuery, ShardKey};

/// The searches of a batch that run at once request at most about this many hits from each shard.
const MAX_CONCURRENT_HITS: usize = 16_384;
/// Each uses all cores of its copies, and continues there if its caller leaves.
const MAX_CONCURRENT_EXACT_SEARCHES: usize = 8;
const MAX_CACHED_COLLECTIONS: usize = 4096;

/// What probing must know about a collection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Collection {
    id: CollectionId,
    settings: CollectionSettings,
}

pub(super) struct Attempt<'a> {
    pub coordinator: &'a Coordinator,
    pub batch: &'a SearchBatch<'a>,
    pub routes: &'a Routes,
    pub watermark: Timestamp,
    /// A node that has not come this far is lagging.
    pub usual_watermark: Timestamp,
    /// How long each node may wait for `watermark`.
    pub wait: Duration,
    /// Whether an earlier attempt has failed.
    pub is_retry: bool,
    /// Asks all shards at once, so that none has dropped `watermark` by the time it is asked.
    pub is_single_round: bool,
}

impl Attempt<'_> {
    /// Returns the hits of each search. An error that is not retryable holds at the watermark.
    pub async fn run(&self) -> Result<Vec<Vec<Hit>>, SearchError> {
        let searches = self.batch.searches;
        let run_search = |search_index: usize| async move {
            let result = self.run_search(&searches[search_index]).await;
            result.map_err(|error| SearchError {
                search_index,
                error,
            })
        };
        if searches.len() == 1 {
            return Ok(vec![run_search(0).await?]);
        }
        let max_k = searches.iter().map(|search| search.query.k).max();
        let concurrency = if searches.iter().any(|search| search.query.is_exact) {
            MAX_CONCURRENT_EXACT_SEARCHES
        } else {
            MAX_CONCURRENT_HITS / max_k.unwrap_or(1)
        };
        let mut pending = stream::iter((0..searches.len()).map(run_search)).buffered(concurrency);
        let (mut results, mut byte_count) = (Vec::with_capacity(searches.len()), 0);
        while let Some(hits) = pending.next().await {
            let hits = hits?;
            let sizes = hits.iter().map(|hit| hit.id.len() + hit.attributes.len());
            byte_count += sizes.sum::<usize>();
            if byte_count > MAX_RESPONSE_BYTES {
                return Err(SearchError {
                    search_index: results.len(),
                    error: Error::response_too_large(),
                });
            }
            results.push(hits);
        }
        Ok(results)
    }

    async fn run_search(&self, search: &Search<'_>) -> Result<Vec<Hit>> {
        let mut query = self.build_query(search);
        let (collection, mut own_hits) = match self.find_cached_collection(search) {
            Some(collection) => (collection, None),
            None => {
                let (collection, hits) = self.resolve_query(&mut query).await?;
                (collection, Some(hits))
            }
        };
        let mut probe = self.routes.prober.start_probe(ProbeQuery {
            collection: collection.id,
            vector: &query.vector,
            k: search.query.k,
            filter: search.query.filter,
            is_exact: search.query.is_exact || self.is_single_round,
        });
        // Without a bound some shard is asked, which validates the search at the watermark.
        let mut shards = probe.take_next_round(None);
        if self.should_merge_rounds(&shards) {
            shards.extend(probe.take_expected_round());
        }

        // If every shard is asked, the one that holds an own row scores it.
        let is_exhaustive = shards.len() == self.routes.shards.len();
        let needs_log_node = own_hits.is_none() && !is_exhaustive && !query.own_rows.is_empty();
        let own_query = needs_log_node.then(|| query.clone());
        if needs_log_node || own_hits.is_some() {
            query.own_rows = Vec::new();
        }
        let score_own_rows = async {
            if let Some(own_query) = own_query {
                let result = self.fetch_subquery(SubqueryTarget::OwnRows, &own_query, collection);
                own_hits = Some(result.await?);
            }
            Ok::<_, Error>(())
        };

        let mut merged = MergedHits::new(collection.settings.metric, search.query.k);
        let search_shards = async {
            let layout = self.routes.prober.get_layout().get_id();
            let primary_shard = probe.find_primary_shard();
            let is_secondary = |&shard: &u32| primary_shard.is_some_and(|other| other != shard);
            while !shards.is_empty() {
                let secondary_query = shards.iter().any(is_secondary).then(|| PartialQuery {
                    is_secondary: true,
                    ..query.clone()
                });
                let parts = shards.iter().map(|&shard| {
                    let secondary_query = secondary_query.as_ref().filter(|_| is_secondary(&shard));
                    let target = SubqueryTarget::Shard(ShardKey { layout, shard });
                    self.fetch_subquery(target, secondary_query.unwrap_or(&query), collection)
                });
                let results = try_join_all(parts).await?;
                merged.add_shard_hits(shards.iter().copied().zip(results));
                if let Some(score) = merged.get_kth_score() {
                    (query.score_threshold, query.has_score_bound) = (Some(score), true);
                }
                shards = probe.take_next_round(query.score_threshold);
            }
            Ok(())
        };
        try_join(score_own_rows, search_shards).await?;
        probe.finish(merged.list_shards());
        Ok(merged.into_hits(own_hits.unwrap_or_default()))
    }

    /// Returns whether a second round would cost more time than its score bound saves: on a busy node
    /// each round that leaves the node waits for a tick.
    fn should_merge_rounds(&self, first_shards: &[u32]) -> bool {
        !self.batch.coalescing_interval.is_zero()
            && (first_shards.iter()).any(|&shard| !self.routes.shards[shard as usize].has_own_copy)
    }

    fn build_query(&self, search: &Search<'_>) -> PartialQuery {
        let (batch, query) = (self.batch, search.query);
        let own_rows = if query.is_exact { &[] } else { batch.own_rows };
        PartialQuery {
            cluster_id: batch.identity.cluster_id,
            epoch: batch.identity.epoch,
            watermark: self.watermark.0,
            collection: batch.collection.to_owned(),
            vector: query.vector.to_vec(),
            id: query.id.unwrap_or_default().to_owned(),
            k: query.k as u32,
            filter: search.filter.to_owned(),
            exact: query.is_exact,
            include_attributes: search.include_attributes,
            score_threshold: query.score_threshold,
            own_rows: own_rows.iter().map(|key| key.0).collect(),
            is_deadline_strict: batch.is_deadline_strict,
            is_throttled: is_single_unfiltered_search(batch.searches),
            ..PartialQuery::default()
        }
    }

    /// Returns the collection if it is cached and `search` has a vector that is valid for it.
    fn find_cached_collection(&self, search: &Search<'_>) -> Option<Collection> {
        let collection = *(self.coordinator.collections.read()).get(self.batch.collection)?;
        let components = search.query.vector.iter().copied();
        let is_valid = search.query.id.is_none()
            && validate_vector_for_collection("vector", components, collection.settings).is_ok();
        is_valid.then_some(collection)
    }

    /// Has a log node validate `query` and fill in its vector. Returns the collection and the hits
    /// among the own rows.
    async fn resolve_query(&self, query: &mut PartialQuery) -> Result<(Collection, Vec<Hit>)> {
        let result = self.call(SubqueryTarget::OwnRows, query).await?;
        if query.vector.is_empty() {
            query.vector = result.vector;
        }
        let collection = Collection {
            id: CollectionId(Timestamp(result.collection_id)),
            settings: CollectionSettings {
                dimension: query.vector.len(),
                metric: result.metric.parse()?,
            },
        };
        let mut collections = self.coordinator.collections.write();
        if collections.len() >= MAX_CACHED_COLLECTIONS {
            collections.clear();
        }
        collections.insert(query.collection.clone(), collection);
        Ok((collection, result.hits))
    }

    /// Returns the hits of `part`, if the name still denotes `collection` at the watermark.
    async fn fetch_subquery(
        &self,
        target: SubqueryTarget,
        query: &PartialQuery,
        collection: Collection,
    ) -> Result<Vec<Hit>> {
        let PartialResult {
            hits,
            collection_id,
            ..
        } = self.call(target, query).await?;
        if collection_id == collection.id.0.0 {
            return Ok(hits);
        }
        (self.coordinator.collections.write()).remove(&query.collection);
        Err(Error::unavailable(format!(
            "collection {} was replaced during the search",
            query.collection
        )))
    }
}
