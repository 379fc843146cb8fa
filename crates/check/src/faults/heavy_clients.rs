//! What the clients that send heavy reads and heavy writes have in common.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidegate_client::{Client, ClientOptions, Session};
use tidegate_core::ErrorCode;
use tidegate_proto::{Consistency, CountRequest, ReadOptions};
use tokio::time::{sleep, timeout};

use super::runner::Runner;

pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// Covers three heavy writers in sequence, each with three writes of up to 30 s.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(270);

/// Counts the starts and ends of the clock jumps of a majority, so it is odd during one.
#[derive(Clone, Default)]
pub(super) struct ClockJumps(Arc<AtomicU64>);

impl ClockJumps {
    /// Records that a jump starts or ends.
    pub(super) fn record_transition(&self) {
        self.0.fetch_add(1, Ordering::SeqCst);
    }

    /// Awaits one `write`. Returns `None` after an outage, or if the write overlapped a jump and expired.
    pub(super) async fn send_write<T>(
        &self,
        write: impl Future<Output = tidegate_core::Result<T>>,
    ) -> Result<Option<T>> {
        let initial_count = self.0.load(Ordering::SeqCst);
        let result = write
            .await
            .inspect_err(|error| eprintln!("a heavy write failed: {error}"));
        let has_overlap = initial_count % 2 == 1 || self.0.load(Ordering::SeqCst) != initial_count;
        match result {
            Err(error) if has_overlap && error.code == ErrorCode::RequestExpired => Ok(None),
            result => allow_outage(result),
        }
    }
}

impl Runner {
    /// Returns a session whose seeds are the nodes at `indexes`.
    pub(super) fn create_session(
        &self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Session> {
        let urls = indexes
            .into_iter()
            .map(|index| self.cluster.nodes[index].endpoint.get_url());
        let options = ClientOptions {
            connection: self.cluster.nodes[0].endpoint.get_options().clone(),
            ..ClientOptions::default()
        };
        Ok(Client::new(urls, options)?.create_session())
    }

    /// The clients repeat their requests until one succeeds, so the cluster must be healthy.
    pub(super) async fn wait_for_heavy_clients(&mut self) -> Result<()> {
        while let Some(result) = timeout(COMPLETION_TIMEOUT, self.heavy_clients.join_next())
            .await
            .context("heavy requests still fail in the healed cluster")?
        {
            self.note_event(result?.context("a heavy request failed its check")?);
        }
        Ok(())
    }
}

/// The rows that one heavy write changes.
pub(super) struct RowGroup {
    pub collection: &'static str,
    /// Matches all of the rows on one side of the write, and none on the other.
    pub filter: Value,
    pub row_count: u64,
}

impl RowGroup {
    /// Returns the number of matching rows, or `None` in an outage. Fails if it is neither 0 nor `row_count`.
    pub(super) async fn count_rows(
        &self,
        session: &Session,
        consistency: Consistency,
    ) -> Result<Option<u64>> {
        let request = CountRequest {
            tenant: String::new(),
            collection: self.collection.into(),
            filter: self.filter.to_string(),
            options: Some(ReadOptions {
                consistency: consistency.into(),
                ..ReadOptions::default()
            }),
        };
        let count = allow_outage(session.read(request).await)?.map(|response| response.count);
        ensure!(
            count.is_none_or(|count| [0, self.row_count].contains(&count)),
            "{count:?} rows match {}, expected 0 or {}",
            self.filter,
            self.row_count
        );
        Ok(count)
    }

    /// Repeats [`Self::count_rows`] until it has an answer.
    pub(super) async fn wait_for_count(
        &self,
        session: &Session,
        consistency: Consistency,
    ) -> Result<u64> {
        loop {
            match self.count_rows(session, consistency).await? {
                Some(count) => return Ok(count),
                None => sleep(RETRY_INTERVAL).await,
            }
        }
    }
}

/// Returns `None` for an error that another fault can cause.
pub(super) fn allow_outage<T>(result: tidegate_core::Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code.is_retryable() => Ok(None),
        result => Ok(Some(result?)),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Error;

    use super::*;

    /// Returns whether `code` is accepted from a write with the given numbers of transitions before and during it.
    async fn is_accepted(code: ErrorCode, earlier_count: u32, concurrent_count: u32) -> bool {
        let jumps = ClockJumps::default();
        (0..earlier_count).for_each(|_| jumps.record_transition());
        let write = async {
            (0..concurrent_count).for_each(|_| jumps.record_transition());
            Err::<(), _>(Error::new(code, "refused"))
        };
        jumps.send_write(write).await.is_ok()
    }

    #[tokio::test]
    async fn only_a_write_that_overlaps_a_jump_may_expire() {
        for (earlier_count, concurrent_count, expected) in [
            (0, 0, false),
            (2, 0, false),
            (0, 1, true),
            (0, 2, true),
            (1, 0, true),
            (1, 1, true),
        ] {
            let actual = is_accepted(ErrorCode::RequestExpired, earlier_count, concurrent_count);
            assert_eq!(
                actual.await,
                expected,
                "{earlier_count}, {concurrent_count}"
            );
        }
        assert!(!is_accepted(ErrorCode::InvalidArgument, 1, 0).await);
    }
}
