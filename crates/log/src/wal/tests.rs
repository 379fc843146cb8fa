use std::fs;
use std::path::Path;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidegate_core::Timestamp;

use super::*;
use crate::batch::{BatchPart, join_parts};
use crate::raft_types::{Proposal, Types, make_log_id};

fn open_wal(directory: &Path, checkpoint: Option<LogId>) -> io::Result<(Wal, WalGuard)> {
    Wal::open(make_options(directory, checkpoint))
}

fn make_options(directory: &Path, checkpoint: Option<LogId>) -> WalOptions {
    WalOptions {
        directory: directory.into(),
        segment_bytes: 32 << 10,
        checkpoint,
        is_verifying_all: true,
        can_discard_entries: true,
        is_sole_copy: false,
        peer_log: None,
        cluster_version: ClusterVersion::V1,
        record_file: None,
        faults: watch::channel(LogFaults::default()).1,
    }
}

fn make_entry(log_id: LogId) -> Entry {
    let command = format!("{log_id}").repeat(log_id.index as usize % 7 * 200);
    Entry {
        log_id,
        payload: openraft::EntryPayload::Normal(Proposal::Commands {
            timestamp: Timestamp(log_id.index),
            batch: join_parts([BatchPart::Command(command.into())].iter()),
        }),
    }
}

/// Appends each of `indexes` in a frame of its own.
async fn append_flushed(wal: &mut Wal, term: u64, indexes: Range<u64>) {
    for index in indexes {
        let entries = [make_entry(make_log_id(term, index))];
        // A separate `flush` would add an empty frame whenever the writer had already woken up.
        let (sender, receiver) = Types::oneshot();
        let callback = IOFlushed::signal(sender);
        wal.append(entries, callback).await.unwrap();
        receiver.await.unwrap().unwrap();
    }
}

/// Returns the ids of all entries, after checking their contents.
async fn read_log_ids(wal: &Wal) -> Vec<LogId> {
    let entries = wal.read(0..u64::MAX, usize::MAX).await.unwrap();
    let encode = |entry: &Entry| postcard::to_stdvec(entry).unwrap();
    for entry in &entries {
        assert_eq!(encode(entry), encode(&make_entry(entry.log_id)));
    }
    entries.iter().map(|entry| entry.log_id).collect()
}

fn list_segment_paths(directory: &Path) -> Vec<PathBuf> {
    let segments = segment::Segment::open_all(directory).unwrap();
    segments.into_iter().map(|segment| segment.path).collect()
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn random_operations_match_a_model_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut model: Vec<LogId> = Vec::new();
    let mut checkpoint: Option<LogId> = None;
    let mut term = 1;
    for _ in 0..20 {
        let (mut wal, _guard) = open_wal(directory.path(), checkpoint).unwrap();
        let log_ids = read_log_ids(&wal).await;
        assert!(model.ends_with(&log_ids));
        assert!(wal.contains(checkpoint));
        assert_eq!(wal.get_last_log_id(), model.last().copied());
        for _ in 0..40 {
            let first_index = checkpoint.map_or(0, |log_id| log_id.index as usize + 1);
            match random.random_range(0..10) {
                0 => {
                    model.truncate(random.random_range(first_index..=model.len()));
                    wal.truncate_after(model.last().copied()).await.unwrap();
                    term += 1;
                }
                1 => {
                    // A position beyond the log is that of an installed snapshot.
                    let index = random.random_range(first_index..model.len() + 3);
                    model.extend((model.len()..=index).map(|i| make_log_id(term, i as u64)));
                    checkpoint = Some(model[index]);
                    wal.purge(model[index]).await.unwrap();
                }
                2 => wal.flush().await.unwrap(),
                _ => {
                    let log_id = make_log_id(term, model.len() as u64);
                    model.push(log_id);
                    let entries = [make_entry(log_id)];
                    wal.append(entries, IOFlushed::noop()).await.unwrap();
                }
            }
        }
        wal.flush().await.unwrap();
    }
}

#[tokio::test]
async fn keeps_the_vote_and_bounds_the_disk_when_purging() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
    wal.save_vote(&Vote::new(7, 2)).await.unwrap();
    let mut checkpoint = None;
    for start in (0..200).step_by(10) {
        append_flushed(&mut wal, 1, start..start + 10).await;
        if let Some(log_id) = wal.find_last_excess_entry(64 << 10) {
            wal.purge(log_id).await.unwrap();
            checkpoint = Some(log_id);
        }
    }
    assert!((64 << 10..96 << 10).contains(&wal.count_bytes_after(None)));
    drop(guard);
    assert!(list_segment_paths(directory.path()).len() <= 8);
    let (wal, _guard) = open_wal(directory.path(), checkpoint).unwrap();
    assert_eq!(wal.get_vote(), Some(Vote::new(7, 2)));
    assert_eq!(wal.get_last_log_id(), Some(make_log_id(1, 199)));
}

#[tokio::test]
async fn a_flipped_bit_anywhere_leaves_a_prefix_of_an_earlier_log() {
    let mut random = StdRng::seed_from_u64(2);
    for _ in 0..20 {
        let directory = tempfile::tempdir().unwrap();
        let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
        append_flushed(&mut wal, 1, 0..8).await;
        let first_log = read_log_ids(&wal).await;
        wal.truncate_after(Some(first_log[3])).await.unwrap();
        append_flushed(&mut wal, 2, 4..12).await;
        let second_log = read_log_ids(&wal).await;
        drop(guard);

        let paths = list_segment_paths(directory.path());
        let path = &paths[random.random_range(0..paths.len())];
        let block_count = fs::metadata(path).unwrap().len() as usize / frame::BLOCK_BYTES;
        let block_offset = random.random_range(0..block_count) * frame::BLOCK_BYTES;
        flip_bit(path, block_offset + random.random_range(0..64));
        let (wal, _guard) = open_wal(directory.path(), None).unwrap();
        let log_ids = read_log_ids(&wal).await;
        assert!(first_log.starts_with(&log_ids) || second_log.starts_with(&log_ids));
    }
}

#[tokio::test]
async fn without_peers_a_torn_tail_is_dropped_but_earlier_damage_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let open_without_peers = |checkpoint| {
        Wal::open(WalOptions {
            can_discard_entries: false,
            ..make_options(directory.path(), checkpoint)
        })
    };
    let (mut wal, guard) = open_without_peers(None).unwrap();
    append_flushed(&mut wal, 1, 0..19).await;
    let end_path = directory.path().join(end_file::END_FILE_NAME);
    let end_before_torn_write = fs::read(&end_path).unwrap();
    append_flushed(&mut wal, 1, 19..20).await;
    drop(guard);
    fs::write(end_path, end_before_torn_write).unwrap();

    let paths = list_segment_paths(directory.path());
    let last_path = paths.last().unwrap();
    let bytes = fs::read(last_path).unwrap();
    let last_frame_start = bytes.chunks(frame::BLOCK_BYTES).rposition(|block| {
        block.starts_with(b"TGWL") && block[100..].iter().any(|&byte| byte != 0)
    });
    let torn_length = last_frame_start.unwrap() * frame::BLOCK_BYTES + 1000;
    fs::write(last_path, &bytes[..torn_length]).unwrap();
    let (wal, guard) = open_without_peers(None).unwrap();
    assert_eq!(wal.get_last_log_id(), Some(make_log_id(1, 18)));
    drop(guard);

    fs::remove_file(&paths[1]).unwrap();
    let error = open_without_peers(None).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    // The damage does not matter once a checkpoint covers it.
    let (wal, _guard) = open_without_peers(Some(make_log_id(1, 17))).unwrap();
    assert_eq!(wal.get_last_log_id(), Some(make_log_id(1, 18)));
}

#[tokio::test]
async fn a_failed_write_fails_every_later_flush() {
    let directory = tempfile::tempdir().unwrap();
    let (faults, receiver) = watch::channel(LogFaults::default());
    let (wal, _guard) = Wal::open(WalOptions {
        faults: receiver,
        ..make_options(directory.path(), None)
    })
    .unwrap();
    for is_disk_full in [true, false] {
        faults.send_modify(|faults| faults.is_disk_full = is_disk_full);
        let error = wal.flush().await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }
}

const FENCE: Fence = Fence {
    term: 1,
    last_log: None,
};

/// Opens the log `root/name`, with its flush record in `root/records`.
fn open_with_record(root: &Path, name: &str) -> (Wal, WalGuard) {
    let member = crate::Member {
        url: name.into(),
        ..Default::default()
    };
    let directory = root.join("records");
    let options = WalOptions {
        record_file: RecordFile::open(&directory, &member, &root.join(name))
            .ok()
            .map(Arc::new),
        ..make_options(&root.join(name), None)
    };
    Wal::open(options).unwrap()
}

/// Returns the fence that a log of three entries has after `change` was applied to its directory.
async fn find_fence_after(change: impl AsyncFnOnce(&Path)) -> Option<Fence> {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_with_record(root.path(), "log");
    assert_eq!(wal.get_fence(), None);
    wal.set_fence(FENCE);
    append_flushed(&mut wal, 1, 0..3).await;
    drop(guard);
    change(&root.path().join("log")).await;
    let reopen = || open_with_record(root.path(), "log").0.get_fence();
    let fence = reopen();
    assert_eq!(reopen(), fence, "a second restart changed the decision");
    fence
}

#[tokio::test]
async fn the_fence_survives_at_most_one_unrecorded_flush() {
    for (flush_count, expected) in [(0, Some(FENCE)), (1, Some(FENCE)), (2, None)] {
        let append_unrecorded = async |directory: &Path| {
            let (mut wal, _guard) = open_wal(directory, None).unwrap();
            append_flushed(&mut wal, 1, 3..3 + flush_count).await;
        };
        assert_eq!(find_fence_after(append_unrecorded).await, expected);
    }
}

#[tokio::test]
async fn the_fence_does_not_survive_the_loss_of_a_recorded_flush() {
    for block_count in 0..4 {
        let truncate = async |directory: &Path| {
            let segments = segment::Segment::open_all(directory).unwrap();
            let length = block_count * frame::BLOCK_BYTES as u64;
            segments[0].file.set_len(length).unwrap();
        };
        assert_eq!(find_fence_after(truncate).await, None);
    }
}

#[tokio::test]
async fn the_fence_does_not_survive_the_loss_of_the_checkpoint() {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_with_record(root.path(), "log");
    wal.set_fence(FENCE);
    append_flushed(&mut wal, 1, 0..90).await;
    wal.purge(make_log_id(1, 85)).await.unwrap();
    append_flushed(&mut wal, 1, 90..91).await;
    drop(guard);
    assert_eq!(open_with_record(root.path(), "log").0.get_fence(), None);
}

#[tokio::test]
async fn a_record_that_other_users_can_write_is_ignored() {
    let share_records = async |directory: &Path| {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o777);
        fs::set_permissions(directory.with_file_name("records"), permissions).unwrap();
    };
    assert_eq!(find_fence_after(share_records).await, None);
}

#[test]
fn opening_a_log_keeps_the_record_of_an_absent_log() {
    let root = tempfile::tempdir().unwrap();
    for name in ["absent", "present"] {
        open_with_record(root.path(), name);
    }
    fs::remove_dir_all(root.path().join("absent")).unwrap();
    open_with_record(root.path(), "new");
    assert_eq!(root.path().join("records").read_dir().unwrap().count(), 3);
}

#[tokio::test]
async fn only_a_revoked_confirmation_wakes_the_record_exchange() {
    let root = tempfile::tempdir().unwrap();
    let (wal, _guard) = open_with_record(root.path(), "log");
    let record_file = wal.shared.record_file.clone().unwrap();
    let revocation_count = record_file.get_revocation_count(1);
    record_file.confirm_record(1, 7, revocation_count).unwrap();
    for (record_id, expected) in [(Some(7), false), (Some(8), true), (None, false)] {
        let wakeup = record_file.wakeup.subscribe();
        record_file.revoke_other_records(1, record_id).unwrap();
        assert_eq!(wakeup.has_changed().unwrap(), expected, "{record_id:?}");
    }
}

#[tokio::test]
async fn a_rejoin_entry_revokes_the_confirmation_of_any_other_record() {
    let with_record = |record_id| Proposal::RejoinWithRecord {
        replica: 1,
        record_id,
    };
    let without_record = Proposal::Rejoin { replica: 1 };
    for (proposal, expected) in [
        (with_record(7), true),
        (with_record(8), false),
        (without_record, false),
    ] {
        let root = tempfile::tempdir().unwrap();
        let (mut wal, guard) = open_with_record(root.path(), "log");
        wal.set_fence(FENCE);
        let record_file = wal.shared.record_file.clone().unwrap();
        let revocation_count = record_file.get_revocation_count(1);
        record_file.confirm_record(1, 7, revocation_count).unwrap();
        let entry = Entry {
            log_id: make_log_id(1, 0),
            payload: openraft::EntryPayload::Normal(proposal),
        };
        wal.append([entry], IOFlushed::noop()).await.unwrap();
        // A report that was requested before the entry arrives after it.
        record_file.confirm_record(1, 7, revocation_count).unwrap();
        drop(guard);
        let (reopened, _guard) = open_with_record(root.path(), "log");
        assert_eq!(
            reopened
                .shared
                .record_file
                .as_ref()
                .unwrap()
                .has_confirmation(1),
            expected
        );
    }
}

/// Returns an entry with the membership of `voter_sets`.
fn make_membership_entry(index: u64, voter_sets: &[&[u32]]) -> Entry {
    let voter_sets = voter_sets.iter().map(|set| set.iter().copied().collect());
    let membership = openraft::Membership::new_with_defaults(voter_sets.collect(), 0..6);
    Entry {
        log_id: make_log_id(1, index),
        payload: openraft::EntryPayload::Membership(membership),
    }
}

/// Confirms a record of replica 1, appends `entry`, and returns whether the confirmation remains.
async fn append_after_confirmation(wal: &mut Wal, entry: Entry) -> bool {
    let record_file = wal.shared.record_file.clone().unwrap();
    let revocation_count = record_file.get_revocation_count(1);
    record_file.confirm_record(1, 7, revocation_count).unwrap();
    wal.append([entry], IOFlushed::noop()).await.unwrap();
    // A report that was requested before the entry arrives after it.
    record_file.confirm_record(1, 7, revocation_count).unwrap();
    record_file.has_confirmation(1)
}

#[tokio::test]
async fn a_promotion_or_a_lower_quorum_size_revokes_all_confirmations() {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, _guard) = open_with_record(root.path(), "log");
    let first_entry = make_membership_entry(0, &[&[1, 2, 3]]);
    append_after_confirmation(&mut wal, first_entry).await;
    // The log belongs to replica 0.
    let steps: [(&[&[u32]], bool); 10] = [
        (&[&[1, 2, 3], &[0, 1, 2]], true),
        (&[&[0, 1, 2]], false),
        (&[&[0, 1, 2], &[0, 1, 3]], true),
        (&[&[0, 1, 3]], true),
        (&[&[0, 1, 3], &[0, 1, 2, 3, 4, 5]], true),
        (&[&[0, 1, 2, 3, 4, 5]], true),
        (&[&[0, 1, 2, 3, 4, 5], &[0, 1, 2, 3, 4]], true),
        (&[&[0, 1, 2, 3, 4]], false),
        (&[&[1, 2, 3, 4]], true),
        (&[&[0, 1, 2, 3, 4]], false),
    ];
    for (index, (voter_sets, expected)) in (1..).zip(steps) {
        let entry = make_membership_entry(index, voter_sets);
        let is_confirmed = append_after_confirmation(&mut wal, entry).await;
        assert_eq!(is_confirmed, expected, "entry {index}: {voter_sets:?}");
    }
    // A promotion that replaces a truncated one revokes them again.
    wal.truncate_after(Some(make_log_id(1, 9))).await.unwrap();
    let entry = make_membership_entry(10, &[&[0, 1, 2, 3, 4]]);
    assert!(!append_after_confirmation(&mut wal, entry).await);
}

#[tokio::test]
async fn the_first_entry_of_an_epoch_revokes_all_confirmations() {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, _guard) = open_with_record(root.path(), "log");
    let epoch_term = crate::rejoin::get_first_term(1);
    let steps = [
        (1, true),
        (2, true),
        (epoch_term, false),
        (epoch_term + 1, true),
    ];
    for (index, (term, expected)) in (0..).zip(steps) {
        let entry = make_entry(make_log_id(term, index));
        let is_confirmed = append_after_confirmation(&mut wal, entry).await;
        assert_eq!(is_confirmed, expected, "term {term}");
    }
}

#[tokio::test]
async fn an_unreadable_last_block_is_a_loss_and_not_a_torn_write() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
    append_flushed(&mut wal, 1, 0..2).await;
    drop(guard);
    let end = end_file::EndFile::read_end(directory.path()).unwrap();
    fs::remove_file(directory.path().join(end_file::END_FILE_NAME)).unwrap();
    segment::UNREADABLE_LOCATION.set(Some(end.frame_location));
    let without_peers = WalOptions {
        can_discard_entries: false,
        ..make_options(directory.path(), None)
    };
    assert_eq!(
        Wal::open(without_peers).err().unwrap().kind(),
        io::ErrorKind::InvalidData
    );
    let (wal, _guard) = Wal::open(WalOptions {
        peer_log: make_peer_log(7, 1, 1),
        ..make_options(directory.path(), None)
    })
    .unwrap();
    assert_eq!(read_log_ids(&wal).await, [make_log_id(1, 0)]);
    assert!(
        crate::markers::Marker::MissingEntries
            .is_present(directory.path())
            .unwrap()
    );
}

fn make_peer_log(cluster_id: u64, term: u64, index: u64) -> Option<PeerLog> {
    Some(PeerLog {
        cluster_id,
        last_log: to_position(make_log_id(term, index)),
    })
}

#[tokio::test]
async fn a_read_error_discards_no_entry_that_the_peers_may_lack() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
    wal.set_cluster_id(7);
    append_flushed(&mut wal, 1, 0..30).await;
    drop(guard);
    let end = end_file::EndFile::read_end(directory.path()).unwrap();
    for location in [(0, frame::BLOCK_BYTES as u64), (2, 0), end.frame_location] {
        segment::UNREADABLE_LOCATION.set(Some(location));
        for peer_log in [
            None,
            make_peer_log(7, 1, 28),
            make_peer_log(8, 1, 29),
            make_peer_log(7, crate::rejoin::get_first_term(1), 29),
        ] {
            let opened = Wal::open(WalOptions {
                peer_log,
                ..make_options(directory.path(), None)
            });
            assert!(
                opened.is_err_and(|error| is_unreadable_log(&error)),
                "{location:?}, {peer_log:?}"
            );
        }
    }
    segment::UNREADABLE_LOCATION.set(None);
    let (wal, _guard) = open_wal(directory.path(), None).unwrap();
    assert_eq!(read_log_ids(&wal).await.len(), 30);
}

#[cfg(target_os = "linux")]
#[test]
fn the_log_opens_without_a_record_that_cannot_be_written() {
    let root = tempfile::tempdir().unwrap();
    let record_file = open_with_record(root.path(), "log")
        .0
        .shared
        .record_file
        .clone()
        .unwrap();
    fs::remove_file(&record_file.path).unwrap();
    // Like a file on a full file system, the target opens and then refuses the content.
    std::os::unix::fs::symlink("/proc/self/coredump_filter", &record_file.path).unwrap();
    assert!(
        open_with_record(root.path(), "log")
            .0
            .shared
            .record_file
            .is_none()
    );
}

#[tokio::test]
async fn a_run_of_a_release_without_an_end_file_revokes_all_confirmations() {
    let root = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_with_record(root.path(), "log");
    wal.set_fence(FENCE);
    append_flushed(&mut wal, 1, 0..1).await;
    let record_file = wal.shared.record_file.clone().unwrap();
    record_file
        .confirm_record(1, 7, record_file.get_revocation_count(1))
        .unwrap();
    drop(guard);
    let end_path = root.path().join("log").join(end_file::END_FILE_NAME);
    let end = fs::read(&end_path).unwrap();
    drop(open_wal(&root.path().join("log"), None).unwrap());
    fs::write(end_path, end).unwrap();
    let (wal, _guard) = open_with_record(root.path(), "log");
    assert_eq!(wal.get_fence(), Some(FENCE));
    assert!(!wal.shared.record_file.as_ref().unwrap().has_confirmation(1));
}

#[tokio::test]
async fn starts_whose_fsync_fails_share_one_segment() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
    append_flushed(&mut wal, 1, 0..2).await;
    drop(guard);
    for sequence in 1..5 {
        segment::UNSYNCABLE_SEQUENCE.set(Some(sequence));
        assert!(open_wal(directory.path(), None).is_err());
    }
    segment::UNSYNCABLE_SEQUENCE.set(None);
    assert_eq!(list_segment_paths(directory.path()).len(), 2);
    let (wal, _guard) = open_wal(directory.path(), None).unwrap();
    assert_eq!(read_log_ids(&wal).await.len(), 2);
}

#[tokio::test]
async fn the_sealed_segments_hold_all_entries_that_were_appended_before() {
    let directory = tempfile::tempdir().unwrap();
    let (mut wal, _guard) = open_wal(directory.path(), None).unwrap();
    for index in 0..20 {
        let entries = [make_entry(make_log_id(1, index))];
        wal.append(entries, IOFlushed::noop()).await.unwrap();
        let (_, end_index) = wal.seal_segment().await.unwrap().pop().unwrap();
        assert_eq!(end_index, index + 1);
    }
}

#[tokio::test]
async fn an_unreadable_block_is_unused_only_behind_zeros_at_the_recorded_end() {
    // Blocks 1 to 3 hold the entries, and the later ones hold zeros.
    for (recorded_block, zeroed_block, unreadable_block, expected) in [
        (3, None, 5, Ok(3)),
        (3, None, 4, Err(true)),
        (2, None, 3, Err(true)),
        (2, None, 5, Err(true)),
        (3, Some(2), 3, Err(true)),
        (0, Some(2), 3, Err(true)),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let end_path = directory.path().join(end_file::END_FILE_NAME);
        let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
        let mut end_contents = vec![fs::read(&end_path).unwrap()];
        for index in 0..3 {
            append_flushed(&mut wal, 1, index..index + 1).await;
            end_contents.push(fs::read(&end_path).unwrap());
        }
        drop(guard);
        fs::write(&end_path, &end_contents[recorded_block]).unwrap();
        if let Some(block) = zeroed_block {
            let path = &list_segment_paths(directory.path())[0];
            let mut bytes = fs::read(path).unwrap();
            bytes[block * frame::BLOCK_BYTES..][..frame::BLOCK_BYTES].fill(0);
            fs::write(path, bytes).unwrap();
        }
        segment::UNREADABLE_LOCATION.set(Some((0, unreadable_block * frame::BLOCK_BYTES as u64)));
        let entry_count = match open_wal(directory.path(), None) {
            Ok((wal, _guard)) => Ok(read_log_ids(&wal).await.len()),
            Err(error) => Err(is_unreadable_log(&error)),
        };
        assert_eq!(
            entry_count, expected,
            "{recorded_block}, {zeroed_block:?}, {unreadable_block}"
        );
    }
}

#[tokio::test]
async fn an_orderly_close_shows_the_later_blocks_of_only_its_segment_to_be_unused() {
    let directory = tempfile::tempdir().unwrap();
    let end_path = directory.path().join(end_file::END_FILE_NAME);
    let open_with_bad_block = |sequence, block| {
        segment::UNREADABLE_LOCATION.set(Some((sequence, block * frame::BLOCK_BYTES as u64)));
        open_wal(directory.path(), None)
    };
    let (mut wal, guard) = open_wal(directory.path(), None).unwrap();
    // Blocks 1 to 3 hold the entries.
    append_flushed(&mut wal, 1, 0..3).await;
    drop(guard);
    let end_content = fs::read(&end_path).unwrap();
    assert!(open_with_bad_block(0, 3).is_err_and(|error| is_unreadable_log(&error)));
    let (mut wal, guard) = open_with_bad_block(0, 4).unwrap();
    assert_eq!(read_log_ids(&wal).await.len(), 3);

    // A power loss undoes the later writes to the end file.
    append_flushed(&mut wal, 1, 3..4).await;
    drop(guard);
    fs::write(&end_path, end_content).unwrap();
    assert!(open_with_bad_block(1, 1).is_err_and(|error| is_unreadable_log(&error)));
}
