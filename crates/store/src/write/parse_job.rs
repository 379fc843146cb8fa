//! Parses long filters outside the thread that applies the log.
//!
//! One thread parses them in turn, and skips those that no write needs any more. A replay does not
//! wait for it, so with more threads the memory would grow with the length of the log.

use std::sync::{Arc, OnceLock, Weak, mpsc};

use parking_lot::Mutex;
use tidegate_core::{ClusterVersion, Result};
use tidegate_scheduler::WorkClass;

use super::WriteFilters;
use crate::cluster_version::decode_part;

/// Absent until the thread has started.
static QUEUE: Mutex<Option<mpsc::Sender<Weak<ParseJob>>>> = Mutex::new(None);

/// The filters in the first part of a staged write. Dropping it removes it from the queue.
pub(super) struct ParseJob {
    part: Arc<[u8]>,
    version: ClusterVersion,
    result: OnceLock<Result<Arc<WriteFilters>>>,
}

impl ParseJob {
    /// Returns `None` if the thread cannot start.
    pub fn start(part: Arc<[u8]>, version: ClusterVersion) -> Option<Arc<Self>> {
        let mut queue = QUEUE.lock();
        if queue.is_none() {
            let (sender, receiver) = mpsc::channel::<Weak<Self>>();
            let run_jobs = move || {
                let jobs = receiver.into_iter().filter_map(|job| job.upgrade());
                jobs.for_each(|job| job.parse_filters());
            };
            WorkClass::Ingest
                .spawn_thread("filter-parse", run_jobs)
                .ok()?;
            *queue = Some(sender);
        }
        let result = OnceLock::new();
        let job = Arc::new(Self {
            part,
            version,
            result,
        });
        let sent = queue.as_ref()?.send(Arc::downgrade(&job));
        sent.expect("parsing does not panic");
        Some(job)
    }

    fn parse_filters(&self) {
        let parse = || WriteFilters::parse(&decode_part(&self.part), self.version).map(Arc::new);
        self.result.get_or_init(parse);
    }

    /// Returns `None` until the filters are parsed.
    pub fn get_result(&self) -> Option<Result<Arc<WriteFilters>>> {
        self.result.get().cloned()
    }
}
