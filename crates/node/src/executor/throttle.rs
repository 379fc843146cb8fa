//! Sheds searches over shards before they start.
//!
//! A search fails if any of its shards sheds it, and the work of its other shards is then lost. So
//! shards execute every interactive search that they get, and each coordinator keeps only a few in
//! flight. When any shard is overloaded they take longer, and a queue forms here.

use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Shed;
use super::codel::Codel;

/// Bounds the searches in flight, and sheds those that wait under sustained delay.
pub(crate) struct Throttle {
    permits: Semaphore,
    codel: Mutex<Codel>,
}

impl Throttle {
    pub(crate) fn new(permit_count: usize) -> Self {
        Self {
            permits: Semaphore::new(permit_count),
            codel: Mutex::default(),
        }
    }

    /// Waits for a permit, in arrival order and at most until `deadline`.
    pub(crate) async fn acquire(
        &self,
        deadline: tokio::time::Instant,
    ) -> Result<SemaphorePermit<'_>, Shed> {
        tidegate_scheduler::record_interactive_requests(1);
        let enqueued_at = Instant::now();
        let acquired = tokio::time::timeout_at(deadline, self.permits.acquire()).await;
        let permit = acquired.ok().and_then(Result::ok).ok_or(Shed::Overloaded)?;
        let now = Instant::now();
        let should_shed = self.codel.lock().should_shed(now, now - enqueued_at);
        if should_shed {
            Err(Shed::Overloaded)
        } else {
            Ok(permit)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn a_standing_queue_is_shed_and_a_later_search_is_not() {
        let throttle = Throttle::new(1);
        let deadline = tokio::time::Instant::now() + Duration::from_secs(600);
        let search = || async {
            let _permit = throttle.acquire(deadline).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
            Ok(())
        };
        let results = join_all((0..100).map(|_| search())).await;
        assert_eq!((results[0], results[1]), (Ok(()), Ok(())));
        assert_eq!(results[99], Err(Shed::Overloaded));
        assert_eq!(search().await, Ok(()));
    }
}
