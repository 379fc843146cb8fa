//! Runs the searches of a batch a few at a time, all at the watermark of its attempt.

use std::time::Duration;

use futures::{StreamExt, stream};
use tidegate_core::limits::MAX_RESPONSE_BYTES;
use tidegate_core::{Error, ErrorCode};
use tidegate_proto::Hit;
use tokio::time::{Instant, sleep, sleep_until};

use super::attempt::Attempt;
use super::{RETRY_AFTER_MS, SearchError};

/// The searches of a batch that run at once request at most about this many hits from each shard.
const MAX_CONCURRENT_HITS: usize = 16_384;
/// Each uses all cores of its copies.
const MAX_CONCURRENT_EXACT_SEARCHES: usize = 8;
/// A node gets one subquery of a search for each shard that it hosts.
const MAX_SUBQUERIES_PER_NODE: usize = 256;
/// The searches that all bulk batches of a coordinator run at once. Shards pace them, and each one that
/// waits there costs the coordinator timers and pings.
pub(super) const MAX_BULK_SEARCHES: usize = 2 * MAX_SUBQUERIES_PER_NODE;

impl Attempt<'_> {
    /// The batch itself may be the load that a node sheds, so it continues with half the concurrency.
    pub async fn run_batch(&self) -> Result<Vec<Vec<Hit>>, SearchError> {
        let searches = self.batch.searches;
        let max_k = searches.iter().map(|search| search.query.k).max();
        let limit = if searches.iter().any(|search| search.query.is_exact) {
            MAX_CONCURRENT_EXACT_SEARCHES
        } else {
            MAX_CONCURRENT_HITS / max_k.unwrap_or(1)
        };
        let node_limit = MAX_SUBQUERIES_PER_NODE.div_ceil(self.routes.max_shards_per_node);
        let mut concurrency = limit.min(node_limit).min(searches.len());
        let mut results = Vec::with_capacity(searches.len());
        while let Err(failure) = self.append_results(&mut results, concurrency).await {
            let delay = Duration::from_millis(failure.error.retry_after_ms.unwrap_or(0).into());
            let is_expired =
                self.batch.is_deadline_strict && Instant::now() + delay >= self.batch.deadline;
            concurrency /= 2;
            if failure.error.code != ErrorCode::Overloaded || concurrency == 0 || is_expired {
                return Err(failure);
            }
            sleep(delay).await;
        }
        Ok(results)
    }

    async fn run_admitted_search(&self, search_index: usize) -> Result<Vec<Hit>, SearchError> {
        let _permit = tokio::select! {
            biased;
            permit = self.coordinator.bulk_permits.acquire_many(self.batch.is_bulk.into()) => permit,
            () = sleep_until(self.batch.deadline), if self.batch.is_deadline_strict => {
                let message = "the batch waited behind other batches for its whole timeout_ms";
                let error = Error::overloaded(message, rand::random_range(RETRY_AFTER_MS));
                return Err(SearchError { search_index, error });
            }
        };
        self.run_search_at(search_index, None).await
    }

    /// Runs the searches that `results` lacks, until one fails.
    async fn append_results(
        &self,
        results: &mut Vec<Vec<Hit>>,
        concurrency: usize,
    ) -> Result<(), SearchError> {
        let count_bytes = |hit: &Hit| hit.id.len() + hit.attributes.len();
        let mut byte_count: usize = results.iter().flatten().map(count_bytes).sum();
        let indexes = results.len()..self.batch.searches.len();
        let mut pending = stream::iter(indexes.map(|index| self.run_admitted_search(index)))
            .buffered(concurrency);
        while let Some(hits) = pending.next().await {
            let hits = hits?;
            byte_count += hits.iter().map(count_bytes).sum::<usize>();
            if byte_count > MAX_RESPONSE_BYTES {
                return Err(SearchError {
                    search_index: results.len(),
                    error: Error::response_too_large(),
                });
            }
            results.push(hits);
        }
        Ok(())
    }
}
