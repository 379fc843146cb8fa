//! The task that opens a copy, pulls its changes, and replaces it when it is unusable.

use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use tidegate_core::{Error, ErrorCode};
use tidegate_proto::PullChangesResponse;
use tidegate_store::difference::read_records;
use tidegate_store::{Effect, ResolvedChange};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::checksums::quarantine_rows;
use super::sources::{Sources, count_change_bytes, iter_changes};
use super::writer::{ShardWriter, remove_directory};
use super::{ChangeSource, Directive, EvictionPolicy, Shared};

/// Smaller responses are applied on the task's thread, in less time than a hand-off would take on
/// a busy core.
const MAX_INLINE_BYTES: usize = 128 << 10;
/// A pull costs several packets, whatever it returns. Only a read that needs newer changes, or a
/// backlog, shortens this interval. Other reads are further behind than this.
const PULL_INTERVAL: Duration = Duration::from_millis(20);
/// The same for a copy that relays. Its descendants get each response as it arrives and cannot ask
/// for an earlier pull, so this is the longest that their reads wait for one.
const RELAY_PULL_INTERVAL: Duration = Duration::from_millis(10);
/// The delay between attempts when even an empty copy cannot be opened or filled.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// A fault that recurs must not keep a log node sending snapshots.
const MIN_REBUILD_INTERVAL: Duration = Duration::from_secs(600);

/// A copy is discarded once its node has lacked the memory for a change for this long.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(2);
/// The first delay before such a copy is rebuilt. It doubles up to [`MIN_REBUILD_INTERVAL`].
const MEMORY_RETRY_DELAY: Duration = Duration::from_secs(2);

/// Runs until `directives` says otherwise or closes.
pub(super) async fn run(
    shared: Arc<Shared>,
    source: Arc<dyn ChangeSource>,
    mut directives: watch::Receiver<Directive>,
) {
    let mut sources = Sources::new(source);
    let mut restart_delay = Duration::ZERO;
    let mut rebuild_time = Instant::now();
    let mut memory_delay = MEMORY_RETRY_DELAY;
    loop {
        shared.is_loaded.store(true, Ordering::Relaxed);
        let result = follow_log(&shared, &mut sources, &mut directives).await;
        shared.is_loaded.store(false, Ordering::Relaxed);
        if let Err(error) = &result {
            tracing::warn!(key = ?shared.config.key, %error, "discarding a copy of a shard");
        }
        if result
            .as_ref()
            .is_err_and(|error| error.code == ErrorCode::Overloaded)
        {
            restart_delay = memory_delay;
            memory_delay = MIN_REBUILD_INTERVAL.min(2 * memory_delay);
        }
        if shared.verification.lock().is_divergent {
            let config = shared.config.clone();
            let quarantine =
                move || quarantine_rows(&config.directory, &config.quarantine_directory);
            if let Err(error) = run_blocking(quarantine).await {
                tracing::error!(key = ?shared.config.key, %error, "could not keep the divergent rows");
            }
            sources.prefer_next_source();
            restart_delay = rebuild_time.saturating_duration_since(Instant::now());
            rebuild_time = Instant::now() + restart_delay + MIN_REBUILD_INTERVAL;
        }
        // Before the delay, for which a purge must not wait.
        if result.is_err() {
            remove_files(&shared).await;
        }
        let is_stopping = result.is_ok()
            || tokio::time::timeout(restart_delay, wait_for_stop(&mut directives))
                .await
                .is_ok();
        if result.is_err() || *directives.borrow() == Directive::Remove {
            remove_files(&shared).await;
        }
        if is_stopping {
            return;
        }
        restart_delay = RESTART_DELAY;
        shared.verification.lock().is_divergent = false;
        shared.is_directory_removed.store(false, Ordering::Release);
    }
}

/// Removes the directory of a closed copy, unless that has already succeeded.
async fn remove_files(shared: &Shared) {
    if shared.is_directory_removed.load(Ordering::Acquire) {
        return;
    }
    let directory = shared.config.directory.clone();
    match run_blocking(move || remove_directory(&directory)).await {
        Ok(()) => shared.is_directory_removed.store(true, Ordering::Release),
        Err(error) => {
            tracing::error!(directory = ?shared.config.directory, %error, "could not remove a shard");
        }
    }
}

/// Returns when the copy is told to stop, or else with the reason why it must be discarded.
async fn follow_log(
    shared: &Arc<Shared>,
    sources: &mut Sources,
    directives: &mut watch::Receiver<Directive>,
) -> Result<(), Error> {
    let config = shared.config.clone();
    let writer = run_blocking(move || ShardWriter::open(&config)).await;
    let mut writer = writer.map_err(|error| Error::unavailable(error.to_string()))?;
    shared.set_reader(Some(Arc::clone(&writer.reader)));
    let mut pull_time = Instant::now();
    let result: Result<(), Error> = loop {
        if Instant::now() < pull_time {
            let _ = timeout_at(pull_time, writer.reader.demand.notified()).await;
        }
        let start_time = Instant::now();
        let pull_result = tokio::select! {
            biased;
            () = wait_for_stop(directives) => break Ok(()),
            () = writer.reader.divergence.notified() => {
                shared.verification.lock().is_divergent = true;
                break Err(Error::unavailable("its checksum is wrong"));
            }
            () = writer.reader.damage.notified() => {
                break Err(Error::unavailable("one of its records is damaged"));
            }
            result = sources.pull_changes(writer.create_request()) => result,
        };
        pull_time = match &pull_result {
            Ok(response) if !response.has_more && response.relay_depth == 0 => {
                match writer.reader.relay.has_children() {
                    true => start_time + RELAY_PULL_INTERVAL,
                    false => start_time + PULL_INTERVAL,
                }
            }
            _ => start_time,
        };
        let is_memory_low = sources.source.is_memory_low();
        writer.reader.engine.set_memory_low(is_memory_low);
        // A snapshot for another copy pins old rows.
        match is_memory_low {
            true => writer.reader.snapshots.transfers.remove_all_readers(),
            false => writer.reader.snapshots.transfers.remove_idle_readers(),
        }
        if let Ok(response) = &pull_result {
            let has_memory = tokio::select! {
                biased;
                has_memory = wait_for_memory(shared, &*sources.source, response) => has_memory,
                () = wait_for_stop(directives) => break Ok(()),
            };
            if !has_memory {
                shared.is_evicted.store(true, Ordering::Relaxed);
                break Err(Error::new(
                    ErrorCode::Overloaded,
                    "the node is low on memory",
                ));
            }
        }
        let apply_result;
        (apply_result, writer) = match pull_result {
            Ok(response) if is_small(&response) => (writer.apply_response(response), writer),
            Ok(response) => run_blocking(move || (writer.apply_response(response), writer)).await,
            Err(error) if error.code == ErrorCode::InvalidToken => break Err(error),
            Err(_) => {
                writer.abandon_snapshot();
                continue;
            }
        };
        if apply_result.is_err() {
            break apply_result;
        }
        if shared.is_evicted.load(Ordering::Relaxed) && writer.reader.is_ready() {
            shared.is_evicted.store(false, Ordering::Relaxed);
        }
        while let Some(delay) = writer.store.take_throttle_delay() {
            tokio::time::sleep(delay).await;
            writer.start_due_checkpoint();
        }
    };
    shared.set_reader(None);
    let should_save = result.is_ok() && *directives.borrow() != Directive::Remove;
    run_blocking(move || {
        if should_save {
            writer.write_checkpoint();
        }
        writer.close();
    })
    .await;
    result
}

/// Returns true once `response` may be applied, or false if the copy must be discarded.
async fn wait_for_memory(
    shared: &Shared,
    source: &dyn ChangeSource,
    response: &PullChangesResponse,
) -> bool {
    let has_upsert = |bytes: &Bytes| {
        let mut has_upsert = false;
        // A malformed record is reported when it is applied.
        let _ = read_records(bytes, |change: ResolvedChange<'_>| {
            has_upsert |= matches!(change.effect, Effect::Upsert(_));
        });
        has_upsert
    };
    let needs_memory = LazyLock::new(|| iter_changes(response).any(has_upsert));
    let mut deadline = Instant::now() + MEMORY_TIMEOUT;
    while source.is_memory_exhausted() {
        let policy = *shared.eviction_policy.lock();
        match policy {
            EvictionPolicy::Immediate => return false,
            _ if !*needs_memory => break,
            EvictionPolicy::WhenCritical if !source.is_memory_critical() => break,
            EvictionPolicy::Never => deadline = Instant::now() + MEMORY_TIMEOUT,
            _ if Instant::now() >= deadline => return false,
            EvictionPolicy::AfterTimeout | EvictionPolicy::WhenCritical => {}
        }
        tokio::time::sleep(PULL_INTERVAL).await;
    }
    true
}

async fn wait_for_stop(directives: &mut watch::Receiver<Directive>) {
    // An error means that the handle was dropped, which stops the copy too.
    let _ = directives
        .wait_for(|directive| *directive != Directive::Run)
        .await;
}

fn is_small(response: &PullChangesResponse) -> bool {
    response.snapshot.is_none() && count_change_bytes(response) <= MAX_INLINE_BYTES
}

async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| error.try_into_panic())
    {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
