//! Lets the row store fetch its damaged rows from the log's peers.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tidegate_log::ReplicatedLog;
use tidegate_store::{Store, VersionSource};

/// The store's access to the peers. The indexes start before the log, and can meet a damaged row at once.
#[derive(Default)]
pub(crate) struct Repairs {
    source: OnceLock<VersionSource>,
    is_stopped: AtomicBool,
}

impl Repairs {
    /// Starts scrubbing `store`.
    pub(crate) fn start(store: &Arc<Store>) -> io::Result<Arc<Self>> {
        let repairs = Arc::new(Self::default());
        let shared = Arc::clone(&repairs);
        store.start_scrubbing(Box::new(move |collection, row| {
            let result = match shared.source.get() {
                Some(fetch_version) => fetch_version(collection, row),
                None => Err(io::Error::new(
                    io::ErrorKind::NotConnected,
                    "the log has not started",
                )),
            };
            result.map_err(|error| match shared.is_stopped.load(Ordering::Relaxed) {
                true => io::Error::new(io::ErrorKind::Interrupted, error),
                false => error,
            })
        }))?;
        Ok(repairs)
    }

    pub(crate) fn attach_log(&self, log: &ReplicatedLog) {
        self.source.get_or_init(|| log.create_version_source());
    }

    /// Ends the readers' waits for a peer, which would block a shutdown.
    pub(crate) fn stop(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}
