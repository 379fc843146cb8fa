//! The log's thread, and the loop that restarts Raft after a storage failure or for another lease.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_core::{Error, Result};
use tidegate_store::StoreWriter;
use tidegate_store::file::is_out_of_space;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::{oneshot, watch};

use crate::consensus::{Consensus, OpenLog};
use crate::context::Context;
use crate::raft_types::{LogId, Vote};
use crate::rejoin::Rejoin;
use crate::state_machine::Applier;
use crate::status::RecoveryCause;
use crate::transport::Runtimes;
use crate::wal::{Wal, fetch_peer_log, is_unreadable_log};
use crate::{
    admission, branch, catch_up, checksums, failover, fork_marker, freshness, health, leadership,
    member_history, proposer, record_exchange, report_delivery, retention, seeds, standby, view,
};

const RESTART_DELAY: Duration = Duration::from_secs(1);
const NETWORK_THREAD_COUNT: usize = 2;

/// The thread that runs the log. Dropping it stops the log and waits for that.
pub(crate) struct LogThread {
    runtime: Handle,
    stop_signal: watch::Sender<bool>,
    thread: Mutex<Option<std::thread::JoinHandle<()>>>,
    /// Closed when the thread has released the files and the store's writer.
    exit_signal: watch::Receiver<()>,
}

impl LogThread {
    /// Opens the log files on the calling thread, so that a permanent failure is reported to the
    /// caller, and starts the log's thread.
    pub(crate) fn start(context: Arc<Context>, store_writer: StoreWriter) -> io::Result<Self> {
        let applier = Arc::new(Applier::new(context.clone(), store_writer)?);
        let opened = match OpenLog::open(&context, &applier, false, None) {
            Err(error) if !is_out_of_space(&error) && !is_unreadable_log(&error) => {
                return Err(error);
            }
            opened => opened,
        };
        let wal = opened.as_ref().ok().map(|log| &log.wal);
        seeds::check_own_seeds(&context, wal)?;
        if let Some(wal) = wal {
            member_history::rebuild_missing_history(&context, wal);
            if wal.get_last_log_id().is_none() && context.store.get_checkpoint().is_none() {
                context.checksums.record_empty_start();
            }
        }
        checksums::mark_uncompared_rows(&context)?;

        let (stop_signal, stop) = watch::channel(false);
        let (exit_sender, exit_signal) = watch::channel(());
        if crate::host::get_simulator().is_some() {
            context.runtimes.get_or_init(|| Runtimes {
                raft: Handle::current(),
                network: Handle::current(),
            });
            tokio::spawn(async move {
                run_log(&context, applier, opened, stop).await;
                drop(exit_sender);
            });
            return Ok(Self {
                runtime: Handle::current(),
                stop_signal,
                thread: Mutex::new(None),
                exit_signal,
            });
        }
        let (runtime_sender, runtime_receiver) = std::sync::mpsc::channel();
        let run = move || {
            match build_runtimes() {
                Ok((runtime, network_runtime)) => {
                    context.runtimes.get_or_init(|| Runtimes {
                        raft: runtime.handle().clone(),
                        network: network_runtime.handle().clone(),
                    });
                    network_runtime.spawn(health::measure_cpu_use(context.clone()));
                    drop(runtime_sender.send(Ok(runtime.handle().clone())));
                    runtime.block_on(run_log(&context, applier, opened, stop));
                }
                Err(error) => drop(runtime_sender.send(Err(error))),
            }
            drop(exit_sender);
        };
        let thread = std::thread::Builder::new().name("log".into()).spawn(run)?;
        Ok(Self {
            runtime: runtime_receiver.recv().map_err(io::Error::other)??,
            stop_signal,
            thread: Mutex::new(Some(thread)),
            exit_signal,
        })
    }

    pub(crate) fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Runs `task` on the log's thread. It continues if the caller stops waiting.
    pub(crate) async fn run<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        self.spawn(async move { drop(sender.send(task.await)) });
        receiver
            .await
            .unwrap_or_else(|_| Err(Error::outcome_unknown("the node is stopping")))
    }

    pub(crate) async fn stop(&self) {
        self.stop_signal.send_replace(true);
        // Nothing is ever sent, so this returns when the channel closes.
        let _ = self.exit_signal.clone().changed().await;
    }
}

impl Drop for LogThread {
    fn drop(&mut self) {
        self.stop_signal.send_replace(true);
        if let Some(Err(_)) = self.thread.lock().take().map(|thread| thread.join()) {
            tracing::error!("the log's thread panicked");
        }
    }
}

/// Returns the runtime of the calling thread, and that of the network threads.
fn build_runtimes() -> io::Result<(Runtime, Runtime)> {
    let raft = Builder::new_current_thread()
        .enable_all()
        .thread_name("log-apply")
        .build()?;
    let mut network = Builder::new_multi_thread();
    network
        .worker_threads(NETWORK_THREAD_COUNT)
        .thread_name("log-network");
    Ok((raft, network.enable_all().build()?))
}

/// What an admitted instance of Raft leaves to the next one, if it has stopped only to change the lease.
struct Admission {
    rejoin: Rejoin,
    /// The vote and the end of the log, after a final flush.
    log_state: (Option<Vote>, Option<LogId>),
    was_leader: bool,
}

fn get_log_state(wal: &Wal) -> (Option<Vote>, Option<LogId>) {
    (wal.get_vote(), wal.get_last_log_id())
}

/// Runs Raft until `stop`. A failure of the disk stops only Raft, which then starts again as it
/// would in a new process: from the log files, and under the rejoin rule.
async fn run_log(
    context: &Arc<Context>,
    applier: Arc<Applier>,
    mut opened: io::Result<OpenLog>,
    mut stop: watch::Receiver<bool>,
) {
    tokio::spawn(proposer::run_proposer(context.clone()));
    tokio::spawn(health::monitor_peers(context.clone()));
    tokio::spawn(checksums::run_comparisons(context.clone()));
    tokio::spawn(freshness::renew_proofs(context.clone()));
    tokio::spawn(freshness::answer_waiters(context.clone()));
    tokio::spawn(standby::measure_absences(context.clone()));
    tokio::spawn(standby::request_membership(context.clone()));
    let mut stopped = std::pin::pin!(async move { drop(stop.wait_for(|&stop| stop).await) });
    let run_with_restarts = async {
        let (mut lease, mut admission) = (health::MIN_LEASE, None);
        loop {
            let mut peer_log = None;
            let result = run_consensus(context, &applier, opened, &mut lease, &mut admission).await;
            if let Err(error) = result {
                if error.kind() == io::ErrorKind::QuotaExceeded {
                    context.has_quota_error.store(true, Ordering::Relaxed);
                }
                context.set_recovery_cause(Some(RecoveryCause::StorageFailure(error.to_string())));
                tokio::time::sleep(RESTART_DELAY).await;
                seeds::apply_requested_seeds(context);
                if is_unreadable_log(&error) {
                    peer_log = Box::pin(fetch_peer_log(context)).await;
                }
            }
            opened = OpenLog::reopen(context, &applier, admission.is_none(), peer_log).await;
        }
    };
    tokio::select! {
        () = run_with_restarts => {}
        () = &mut stopped => {}
    }
    context.queue.close();
    stop_consensus(context).await;
}

/// Runs one instance of Raft until it fails, a restart is requested, or `lease` has to change. It uses
/// up `admission`, and sets it only in the last case.
async fn run_consensus(
    context: &Arc<Context>,
    applier: &Arc<Applier>,
    opened: io::Result<OpenLog>,
    lease: &mut Duration,
    admission: &mut Option<Admission>,
) -> io::Result<()> {
    let previous = admission.take();
    let OpenLog { wal, guard } = opened?;
    if let Err(error) = fork_marker::create_spare_file(&context.config.directory) {
        tracing::warn!(%error, "cannot reserve an inode for the marker of a fork");
    }
    crate::minority::prepare_log(context, &wal).await?;
    // A log that has reopened unchanged has every vote and entry that the node acknowledged.
    let previous = previous.filter(|previous| previous.log_state == get_log_state(&wal));
    let rejoin = previous.as_ref().map(|previous| previous.rejoin.clone());
    let consensus =
        Arc::new(Consensus::start(context, applier.clone(), wal, *lease, rejoin).await?);
    context
        .required_version
        .raise(context.store.get_cluster_version())?;
    context.consensus.store(Some(consensus.clone()));
    let (failure_sender, admission_failure) = oneshot::channel();
    let (lease_sender, new_lease) = oneshot::channel();
    let run_tasks = async {
        tokio::join!(
            async {
                if let Some(previous) = previous {
                    admission::start_voting(context, &consensus, previous.was_leader).await;
                } else if let Err(error) = admission::run_admission(context, &consensus).await {
                    return drop(failure_sender.send(error));
                }
                tokio::join!(
                    async {
                        lease_sender
                            .send(health::wait_for_new_lease(context, consensus.lease).await)
                            .ok()
                    },
                    member_history::record_unknown_removals(context),
                    report_delivery::maintain_reports(context, &consensus),
                    view::compare_memberships(context, &consensus),
                    crate::membership::finish_additions(context, &consensus),
                    standby::replace_absent_members(context, &consensus),
                    view::maintain_sole_voter_marker(context)
                );
            },
            member_history::maintain_member_history(context),
            record_exchange::confirm_peer_records(context, &consensus),
            branch::compare_branches(context, &consensus),
            crate::minority::announce_recovery(context, &consensus.wal),
            catch_up::run_catch_up(context, &consensus),
            retention::run_retention(context, &consensus),
            health::monitor_disk(context, &consensus),
            leadership::resign_when_stalled(context, &consensus),
            leadership::resign_when_slow(context, &consensus),
            failover::run_failure_detector(context, &consensus),
        )
    };
    let result = tokio::select! {
        cause = view::maintain_view(context, &consensus) => Err(io::Error::other(cause)),
        Ok(error) = admission_failure => Err(error),
        () = consensus.restart_requested.notified() => Ok(()),
        Ok(new_lease) = new_lease => {
            *lease = new_lease;
            Ok(())
        }
        () = seeds::follow_requested_seeds(context) => Ok(()),
        _ = run_tasks => Ok(()),
    };
    let keeps_admission = *lease != consensus.lease && context.get_recovery_cause().is_none();
    let was_leader = context.view.borrow().leader == Some(context.get_replica());
    stop_consensus(context).await;
    if keeps_admission && consensus.wal.flush().await.is_ok() {
        *admission = Some(Admission {
            rejoin: consensus.rejoin.lock().clone(),
            log_state: get_log_state(&consensus.wal),
            was_leader,
        });
    }
    crate::host::spawn_blocking(|| drop(guard)).await?;
    result
}

async fn stop_consensus(context: &Context) {
    context.set_recovery_cause(Some(RecoveryCause::Starting));
    health::set_is_disk_stalled(context, false);
    context.view.send_modify(|view| view.leader = None);
    *context.transfer_progress.lock() = None;
    context.gossip.set_next_index(None);
    if let Some(consensus) = context.consensus.swap(None) {
        // An error repeats the failure that has already stopped Raft.
        let _ = consensus.raft.try_shutdown().await;
        consensus.applier.invalidate_state_machines();
    }
}
