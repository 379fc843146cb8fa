//! Runs the searches of a batch a few at a time, all at the watermark of its attempt.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::{StreamExt, stream};
use tidegate_core::{Error, ErrorCode};
use tidegate_proto::Hit;
use tokio::time::{Instant, sleep, sleep_until};

use super::attempt::Attempt;
use super::memory::{HitCharge, measure_hits};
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

/// The hits of one search.
type ChargedHits<'a> = (Vec<Hit>, HitCharge<'a>);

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
            // Waiting would keep the results, whose memory other requests need.
            let lacks_memory =
                (self.batch.memory).is_some_and(|memory| memory.add_bytes(0).is_err());
            if failure.error.code != ErrorCode::Overloaded
                || concurrency == 0
                || is_expired
                || lacks_memory
            {
                return Err(failure);
            }
            sleep(delay).await;
        }
        Ok(results.into_iter().map(|(hits, _)| hits).collect())
    }

    async fn run_admitted_search(
        &self,
        search_index: usize,
    ) -> Result<ChargedHits<'_>, SearchError> {
        let _permit = tokio::select! {
            biased;
            permit = self.coordinator.bulk_permits.acquire_many(self.batch.is_bulk.into()) => permit,
            () = sleep_until(self.batch.deadline), if self.batch.is_deadline_strict => {
                let message = "the batch waited behind other batches for its whole timeout_ms";
                let error = Error::overloaded(message, rand::random_range(RETRY_AFTER_MS));
                return Err(SearchError { search_index, error });
            }
        };
        let hits = self.run_search_at(search_index, None).await?;
        let charge = HitCharge::new(self.batch.memory);
        match self.charge_hits(&charge, &hits) {
            Ok(()) => Ok((hits, charge)),
            Err(error) => Err(SearchError {
                search_index,
                error,
            }),
        }
    }

    /// Runs the searches that `results` lacks, until one fails.
    async fn append_results<'a>(
        &'a self,
        results: &mut Vec<ChargedHits<'a>>,
        concurrency: usize,
    ) -> Result<(), SearchError> {
        self.is_concurrent.store(concurrency > 1, Ordering::Relaxed);
        let mut byte_count: usize = results.iter().map(|(hits, _)| measure_hits(hits)).sum();
        let indexes = results.len()..self.batch.searches.len();
        let mut pending = stream::iter(indexes.map(|index| self.run_admitted_search(index)))
            .buffered(concurrency);
        while let Some(hits) = pending.next().await {
            let hits = hits?;
            byte_count += measure_hits(&hits.0);
            if let Some(memory) = self.batch.memory
                && let Err(error) = memory.check_response_size(byte_count)
            {
                return Err(SearchError {
                    search_index: results.len(),
                    error,
                });
            }
            results.push(hits);
        }
        Ok(())
    }
}
