use std::fs;
use std::path::Path;

use openraft::storage::{IOFlushed, RaftLogStorage};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidegate_core::Timestamp;

use super::*;
use crate::batch::{BatchPart, join_parts};
use crate::raft_types::{Proposal, make_log_id};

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
        wal.append(entries, IOFlushed::noop()).await.unwrap();
        wal.flush().await.unwrap();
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
    append_flushed(&mut wal, 1, 0..20).await;
    drop(guard);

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
