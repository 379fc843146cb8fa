//! Keeps the rows at the base of a difference until Raft has installed it.
//!
//! Entries that the receiver already holds can commit after it has chosen the base. The store then
//! refuses the difference, and Raft treats any failed installation as a storage failure.

use std::io;
use std::sync::Arc;

use tidegate_core::Timestamp;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::Vote;
use crate::state_machine::Snapshot;

/// Installs `snapshot` under the leader `vote`. Fails without a change if `base` is neither zero nor
/// the timestamp of the last committed entry.
pub(crate) async fn install_snapshot(
    context: &Arc<Context>,
    consensus: &Consensus,
    vote: Vote,
    snapshot: Snapshot,
    base: Timestamp,
) -> io::Result<()> {
    let mut append_guard = None;
    if base != Timestamp::ZERO {
        append_guard = Some(consensus.append_lock.write().await);
        check_base(context, consensus, base).await?;
    }
    // The skipped entries may revoke any confirmation, and a crash can follow the installation.
    if let Some(record_file) = &context.record_file {
        record_file.revoke_all_records()?;
    }
    let response = consensus.raft.install_full_snapshot(vote, snapshot).await;
    drop(append_guard);
    if response.map_err(io::Error::other)?.vote != vote {
        return Err(io::Error::other("the leader changed during the download"));
    }
    Ok(())
}

/// Fails unless the rows are at `base`, and only an append can advance them.
async fn check_base(context: &Context, consensus: &Consensus, base: Timestamp) -> io::Result<()> {
    let raft_state = consensus.raft.with_raft_state(|state| {
        let committed = state.local_committed().copied();
        (committed, state.server_state.is_leader())
    });
    let (committed, is_leader) = raft_state.await.map_err(io::Error::other)?;
    let store = context.store.clone();
    let applied = consensus.applier.run_blocking(move |applier| {
        Ok((applier.get_last_applied(), store.get_applied_timestamp()))
    });
    let (last_applied, timestamp) = applied.await?;
    if is_leader || last_applied < committed || timestamp != base {
        let message = format!("the node has committed entries after base {base}");
        return Err(io::Error::other(message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::pin::pin;
    use std::task::Poll;

    use openraft::EntryPayload;
    use tempfile::TempDir;
    use tidegate_store::difference::{HeaderId, Spool};
    use tidegate_store::{Store, StoreOptions};

    use super::*;
    use crate::consensus::{OpenLog, make_heartbeat};
    use crate::health::MIN_LEASE;
    use crate::raft_types::{Entry, Proposal, make_log_id};
    use crate::rejoin::{LogPosition, Rejoin};
    use crate::state_machine::{AppliedState, Applier, SnapshotData};
    use crate::wal::WalGuard;
    use crate::{LogConfig, Member};

    const TERM: u64 = 1;

    /// An admitted follower without a network.
    struct Follower {
        context: Arc<Context>,
        consensus: Consensus,
        _wal_guard: WalGuard,
        _directory: TempDir,
    }

    fn create_leader_vote() -> Vote {
        Vote::new_committed(TERM, 1)
    }

    impl Follower {
        /// Returns a follower that holds the ticks through `last_index`, and has applied those through
        /// `committed_index`.
        async fn start(last_index: u64, committed_index: u64) -> Self {
            let directory = tempfile::tempdir().unwrap();
            let member = Member {
                replica: 0,
                url: "http://localhost:7420".into(),
                zone: "a".into(),
            };
            let config = LogConfig {
                flush_record_directory: Some(directory.path().join("records")),
                ..LogConfig::new(directory.path().join("log"), member)
            };
            let rows_directory = directory.path().join("rows");
            let (store, writer) = Store::open(&rows_directory, StoreOptions::default()).unwrap();
            let context = Arc::new(Context::new(config, store, Default::default()).unwrap());
            let applier = Arc::new(Applier::new(context.clone(), writer).unwrap());
            let OpenLog { wal, guard } = OpenLog::open(&context, &applier, false, None).unwrap();
            let mut rejoin = Rejoin::new(0);
            rejoin.record_rejoin_entry(LogPosition { term: 0, index: 0 });
            let consensus = Consensus::start(&context, applier, wal, MIN_LEASE, Some(rejoin));
            let consensus = consensus.await.unwrap();

            let create_tick = |index| Entry {
                log_id: make_log_id(TERM, index),
                payload: EntryPayload::Normal(Proposal::Commands {
                    timestamp: Timestamp(index + 1),
                    batch: Default::default(),
                }),
            };
            let mut request = make_heartbeat(create_leader_vote(), None);
            request.entries = (0..=last_index).map(create_tick).collect();
            request.leader_commit = Some(make_log_id(TERM, committed_index));
            consensus.handle_append(&context, request).await.unwrap();
            let wait = consensus.raft.wait(None);
            let applied = wait.applied_index(Some(committed_index), "apply the ticks");
            applied.await.unwrap();
            Self {
                context,
                consensus,
                _wal_guard: guard,
                _directory: directory,
            }
        }

        /// Spools the difference to the state of `source`, and returns its snapshot and its base.
        fn download_difference(&self, source: &Self) -> (Snapshot, Timestamp) {
            let context = &self.context;
            let base = context.store.get_applied_timestamp();
            let source_state = source.consensus.applier.pin_source_state(base).unwrap();
            let directory = context.get_download_directory();
            Spool::write_difference(&directory, &source_state, &context.store).unwrap();
            let header_id = HeaderId::from_header(&source_state.encode_header().unwrap());
            let spool = Spool::open(&directory, header_id).unwrap();
            let state = AppliedState::decode(spool.get_log_state()).unwrap();
            (state.into_snapshot(SnapshotData::Difference), base)
        }
    }

    #[tokio::test]
    async fn an_installation_revokes_all_confirmations() {
        let (source, receiver) = (Follower::start(2, 2).await, Follower::start(1, 0).await);
        let (context, consensus) = (&receiver.context, &receiver.consensus);
        let record_file = context.record_file.as_ref().unwrap();
        let revocation_count = record_file.get_revocation_count(2);
        record_file.confirm_record(2, 7, revocation_count).unwrap();
        assert!(record_file.has_confirmation(2));
        let (snapshot, base) = receiver.download_difference(&source);
        let installation =
            install_snapshot(context, consensus, create_leader_vote(), snapshot, base);
        installation.await.unwrap();
        // A report that was requested before the installation arrives after it.
        record_file.confirm_record(2, 7, revocation_count).unwrap();
        assert!(!record_file.has_confirmation(2));
    }

    #[tokio::test]
    async fn a_commit_at_any_step_of_an_installation_does_not_stop_raft() {
        let source = Follower::start(2, 2).await;
        for step_count in 0.. {
            let receiver = Follower::start(1, 0).await;
            let (context, consensus) = (&receiver.context, &receiver.consensus);
            let (snapshot, base) = receiver.download_difference(&source);

            let vote = create_leader_vote();
            let mut installation = pin!(install_snapshot(context, consensus, vote, snapshot, base));
            let mut steps = 0..step_count;
            let run_steps = poll_fn(|task| match steps.next() {
                Some(_) => installation.as_mut().poll(task).map(Some),
                None => Poll::Ready(None),
            });
            if let Some(result) = run_steps.await {
                result.unwrap();
                break;
            }
            let commit = make_heartbeat(vote, Some(make_log_id(TERM, 1)));
            let is_committed = consensus.handle_append(context, commit).await.is_ok();
            let result = installation.await;

            // The expected entry is never applied if Raft has stopped.
            assert_eq!(result.is_err(), is_committed, "step {step_count}");
            let expected_index = if result.is_ok() { 2 } else { 1 };
            let wait = consensus.raft.wait(None);
            let applied = wait.applied_index(Some(expected_index), "apply the last entry");
            applied.await.unwrap();
            consensus.raft.with_raft_state(|_| ()).await.unwrap();
        }
    }
}
