//! Bounds the cost of the commands that one node has in the log, so that a small write waits
//! behind little work.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use tidegate_core::command::cost::MAX_COMMAND_COST;
use tidegate_core::{Error, Result};
use tidegate_scheduler::WorkClass;
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

use super::{MIN_PROPOSAL_TIMEOUT, RETRY_INTERVAL};

/// A command up to this cost is limited only by the log's queue.
pub(super) const MAX_UNCOUNTED_COST: Duration = Duration::from_micros(125);

/// The size of the staged writes of one node, which every replica holds in memory.
const MAX_STAGED_BYTES: usize = 64 << 20;
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;
/// A lower rate in the report of an index node counts as this one.
const MIN_INGEST_CORES: f64 = 0.01;

/// One mutex for each collection, except that names with equal hashes share one.
pub(super) struct CollectionLocks {
    locks: Vec<Mutex<()>>,
    hasher: RandomState,
}

impl CollectionLocks {
    const LOCK_COUNT: usize = 1024;

    fn new() -> Self {
        Self {
            locks: (0..Self::LOCK_COUNT).map(|_| Mutex::default()).collect(),
            hasher: RandomState::new(),
        }
    }

    pub(super) async fn lock(&self, collection: &str) -> MutexGuard<'_, ()> {
        let index = self.hasher.hash_one(collection) as usize % Self::LOCK_COUNT;
        self.locks[index].lock().await
    }
}

/// A semaphore that serves the waiting collections round-robin.
struct FairSemaphore {
    permits: Semaphore,
    capacity: usize,
    /// Lets one request of each collection wait for `permits`.
    waiters: CollectionLocks,
}

impl FairSemaphore {
    fn new(capacity: usize) -> Self {
        Self {
            permits: Semaphore::new(capacity),
            capacity,
            waiters: CollectionLocks::new(),
        }
    }

    /// Takes `permit_count` permits, or all if that exceeds the capacity.
    async fn acquire(&self, collection: &str, permit_count: usize) -> SemaphorePermit<'_> {
        let _guard = self.waiters.lock(collection).await;
        self.acquire_unqueued(permit_count).await
    }

    /// Like [`Self::acquire`], but passes the waiting requests of the caller's collection.
    async fn acquire_unqueued(&self, permit_count: usize) -> SemaphorePermit<'_> {
        let permit = self
            .permits
            .acquire_many(permit_count.min(self.capacity) as u32);
        permit.await.expect("the semaphore is never closed")
    }
}

/// What the costly writes of one node wait for.
pub(crate) struct WriteAdmission {
    /// One permit for each microsecond of cost.
    cost: FairSemaphore,
    /// One permit for each byte.
    staged_bytes: FairSemaphore,
    /// The store prepares the updates of one staged write in a collection at a time.
    pub(super) staged_updates: CollectionLocks,
    /// Long scans of one collection run in turn, since each holds a list of its matches.
    pub(super) long_scans: CollectionLocks,
    /// Lets one write of each collection poll for the end of a backlog.
    pub(super) backlog_waiters: CollectionLocks,
    /// Lets one write of each collection wait for `paced_until`.
    paced_waiters: CollectionLocks,
    /// When the background work of the paced writes should be done.
    paced_until: Mutex<Option<tokio::time::Instant>>,
    /// The lowest rate of ingest work among the index nodes.
    index_node_cores: parking_lot::Mutex<Option<f64>>,
}

impl Default for WriteAdmission {
    fn default() -> Self {
        Self {
            cost: FairSemaphore::new(MAX_COMMAND_COST.as_micros() as usize),
            staged_bytes: FairSemaphore::new(MAX_STAGED_BYTES),
            staged_updates: CollectionLocks::new(),
            long_scans: CollectionLocks::new(),
            backlog_waiters: CollectionLocks::new(),
            paced_waiters: CollectionLocks::new(),
            paced_until: Mutex::default(),
            index_node_cores: Default::default(),
        }
    }
}

impl WriteAdmission {
    pub(crate) fn set_index_node_cores(&self, cores: Option<f64>) {
        *self.index_node_cores.lock() = cores.map(|cores| cores.max(MIN_INGEST_CORES));
    }

    /// Returns the cores that ingest work may use here and on every index node, if that is limited.
    pub(crate) fn find_ingest_cores(&self) -> Option<f64> {
        let rates = [WorkClass::Ingest.get_rate(), *self.index_node_cores.lock()];
        rates.into_iter().flatten().reduce(f64::min)
    }

    /// Waits until the earlier writes have had their durations, and adds `duration`. Collections are
    /// served round-robin.
    pub(super) async fn pace_write(&self, collection: &str, duration: Duration) {
        let _guard = self.paced_waiters.lock(collection).await;
        let mut paced_until = self.paced_until.lock().await;
        let now = tokio::time::Instant::now();
        if let Some(time) = paced_until.filter(|&time| time > now) {
            tokio::time::sleep_until(time).await;
        }
        *paced_until = Some(paced_until.unwrap_or(now).max(now) + duration);
    }

    /// Waits until a write of `size_bytes` may be staged.
    pub(super) async fn admit_staged_write(
        &self,
        collection: &str,
        size_bytes: usize,
    ) -> Option<SemaphorePermit<'_>> {
        if size_bytes <= MAX_UNCOUNTED_BYTES {
            return None;
        }
        Some(self.staged_bytes.acquire(collection, size_bytes).await)
    }

    /// Waits until a command of `cost` may enter the log. The permit is held until its result arrives.
    pub(super) async fn admit_command(
        &self,
        collection: &str,
        cost: Duration,
    ) -> Option<SemaphorePermit<'_>> {
        if cost <= MAX_UNCOUNTED_COST {
            return None;
        }
        Some(
            self.cost
                .acquire(collection, cost.as_micros() as usize)
                .await,
        )
    }

    /// Like [`Self::admit_command`], for a holder of [`Self::long_scans`]. If each of its steps waited
    /// for the first steps of all later scans, none of many concurrent ones would finish.
    pub(super) async fn admit_scan_step(&self, cost: Duration) -> SemaphorePermit<'_> {
        self.cost.acquire_unqueued(cost.as_micros() as usize).await
    }
}

/// Returns the output of `admission`, or `OVERLOADED` once no time would remain for a proposal.
pub(super) async fn wait_for_admission<T>(
    deadline: Instant,
    admission: impl Future<Output = T>,
) -> Result<T> {
    let timeout = deadline.saturating_duration_since(Instant::now() + MIN_PROPOSAL_TIMEOUT);
    tokio::time::timeout(timeout, admission).await.map_err(|_| {
        let message = "the write waited behind other costly writes for its whole timeout_ms";
        Error::overloaded(message, RETRY_INTERVAL.as_millis() as u32)
    })
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn paced_writes_of_all_collections_share_one_rate() {
        let (admission, start) = (WriteAdmission::default(), tokio::time::Instant::now());
        let duration = Duration::from_millis(50);
        for _ in 0..3 {
            admission.pace_write("bulk", duration).await;
        }
        assert_eq!(start.elapsed(), 2 * duration);
        for name in ["a", "b", "c"] {
            admission.pace_write(name, duration).await;
        }
        assert_eq!(start.elapsed(), 5 * duration);
    }

    #[tokio::test(start_paused = true)]
    async fn a_paced_write_passes_the_queue_of_another_collection() {
        let (admission, start) = (WriteAdmission::default(), tokio::time::Instant::now());
        let duration = Duration::from_millis(50);
        let mut queue = Box::pin(futures::future::join_all(
            (0..10).map(|_| admission.pace_write("bulk", duration)),
        ));
        assert!((&mut queue).now_or_never().is_none());
        let other_name = (0..)
            .map(|index: u32| index.to_string())
            .find(|name| admission.paced_waiters.lock(name).now_or_never().is_some())
            .unwrap();
        tokio::join!(queue, async {
            admission.pace_write(&other_name, duration).await;
            assert_eq!(start.elapsed(), 2 * duration);
        });
    }

    #[test]
    fn a_step_of_a_long_scan_waits_for_one_queued_command_of_its_collection() {
        let admission = WriteAdmission::default();
        let admit = || admission.admit_command("notes", MAX_COMMAND_COST).boxed();
        let running = admit().now_or_never().unwrap();
        let mut waiters = [(); 3].map(|()| admit());
        for waiter in &mut waiters {
            assert!(waiter.now_or_never().is_none());
        }
        let mut step = admission.admit_scan_step(MAX_COMMAND_COST).boxed();
        assert!((&mut step).now_or_never().is_none());
        drop(running);
        assert!((&mut waiters[0]).now_or_never().is_some());
        assert!((&mut waiters[1]).now_or_never().is_none());
        assert!(step.now_or_never().is_some());
    }

    #[test]
    fn costly_commands_wait_and_collections_alternate() {
        let admission = WriteAdmission::default();
        let locks = &admission.cost.waiters;
        let guard = locks.lock("bulk").now_or_never();
        let mut names = (0..).map(|index: u32| index.to_string());
        let other_name = names
            .find(|name| locks.lock(name).now_or_never().is_some())
            .unwrap();
        drop(guard);

        let admit = |collection, cost| admission.admit_command(collection, cost).boxed();
        let first = admit("bulk", 10 * MAX_COMMAND_COST).now_or_never().unwrap();
        let mut waiters = ["bulk", "bulk", &other_name].map(|name| admit(name, MAX_COMMAND_COST));
        assert!(
            waiters
                .iter_mut()
                .all(|waiter| waiter.now_or_never().is_none())
        );
        assert!(admit("bulk", MAX_UNCOUNTED_COST).now_or_never().is_some());
        drop(first);
        let [second, third, other] = &mut waiters;
        assert!(second.now_or_never().is_some());
        assert!(third.now_or_never().is_none());
        assert!(other.now_or_never().is_some());
        assert!(third.now_or_never().is_some());
    }
}
