//! State transfer: gives a replica that is behind the log the state of a peer.
//!
//! The receiver fetches a [difference](tidegate_store::difference). One
//! [`source`] leases its state at one entry, and lists its rows. The [`receiver`] spools the missing
//! ones in `log/download`, from that source and from other followers ([`fetcher`]). Raft then
//! treats the complete spool as a snapshot ([`installation`]).
//!
//! See `journal/decisions/rows/state-transfer.md`.

mod base;
mod fetcher;
mod installation;
mod receiver;
mod repair;
mod source;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use tidegate_scheduler::WorkClass;
use tokio::time::sleep;

pub(crate) use self::base::install_snapshot;
pub(crate) use self::installation::{encode_incomplete_state, strip_incomplete_tag};
pub(crate) use self::receiver::Receiver;
pub(crate) use self::repair::{LoggedMembership, is_only_voter};
pub(crate) use self::source::{
    DifferenceRequest, DifferenceResponse, Leases, serve_live_version, serve_request,
};
use crate::context::Context;
use crate::host::spawn_blocking;

/// How long a source keeps its state for a receiver after the last request.
const LEASE_DURATION: Duration = Duration::from_secs(30);
const DOWNLOAD_DIRECTORY_NAME: &str = "download";

impl Context {
    pub(crate) fn get_download_directory(&self) -> PathBuf {
        self.config.directory.join(DOWNLOAD_DIRECTORY_NAME)
    }
}

/// Removes the download, if there is one. Fails while incomplete rows need it.
pub(crate) async fn remove_download(context: &Arc<Context>) -> io::Result<()> {
    let context = context.clone();
    spawn_blocking(move || {
        let _download_guard = context.download_lock.lock();
        check_rows_complete(&context)?;
        match fs::remove_dir_all(context.get_download_directory()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
    .await?
}

/// Fails while a difference is partly applied.
pub(crate) fn check_rows_complete(context: &Context) -> io::Result<()> {
    if !context.store.is_complete() {
        return Err(io::Error::other("the node is applying a state transfer"));
    }
    Ok(())
}

/// Runs `operation` on the blocking pool, in a class that yields the CPU to searches.
async fn run_ingest<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    spawn_blocking(|| WorkClass::Ingest.run(operation)).await?
}

/// Calls `renew_lease` periodically until `task` ends, which may wait for the disk for longer than
/// a lease lasts. The task's own requests report a failure.
async fn run_with_lease<T, R: Future>(
    renew_lease: impl Fn() -> R,
    task: impl Future<Output = T>,
) -> T {
    let renew_periodically = async {
        loop {
            sleep(LEASE_DURATION / 6).await;
            renew_lease().await;
        }
    };
    tokio::select! {
        biased;
        output = task => output,
        output = renew_periodically => output,
    }
}
