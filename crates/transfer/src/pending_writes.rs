//! Lets a command that stops early wait for the writes that it has sent, so that none commits later.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use tidegate_core::ErrorCode;
use tokio::runtime::Runtime;
use tokio::sync::RwLock;
use tokio::task::JoinHandle;

pub(crate) fn is_unknown_outcome(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<tidegate_core::Error>();
    error.is_some_and(|error| error.code == ErrorCode::OutcomeUnknown)
}

/// Clones share their state.
#[derive(Clone, Default)]
pub(crate) struct PendingWrites {
    /// Each running write holds a read lock.
    lock: Arc<RwLock<()>>,
    has_unknown_outcome: Arc<AtomicBool>,
}

impl PendingWrites {
    /// Starts `write` on `runtime`.
    pub fn spawn_write<T: Send + 'static>(
        &self,
        runtime: &Runtime,
        write: impl Future<Output = Result<T>> + Send + 'static,
    ) -> JoinHandle<Result<T>> {
        let guard = runtime.block_on(Arc::clone(&self.lock).read_owned());
        let has_unknown_outcome = Arc::clone(&self.has_unknown_outcome);
        runtime.spawn(async move {
            let result = write.await;
            if result.as_ref().is_err_and(is_unknown_outcome) {
                has_unknown_outcome.store(true, Ordering::Relaxed);
            }
            drop(guard);
            result
        })
    }

    /// Waits for the running writes. Returns a warning for a message if one may still commit.
    ///
    /// The first caller ends the process. Later calls of either method never return.
    pub async fn close(&self) -> &'static str {
        std::mem::forget(self.lock.write().await);
        match self.has_unknown_outcome.load(Ordering::Relaxed) {
            true => "; an unanswered batch may commit within the next 125 s",
            false => "",
        }
    }
}
