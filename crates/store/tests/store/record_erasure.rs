//! Seeded histories of writes, readers, failed checkpoints, restarts and installations. After each
//! purge, the files may hold no version that had expired by its timestamp.

use std::collections::BTreeSet;
use std::fs;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::ClusterVersion;
use tidegate_core::command::Operation;
use tidegate_store::file::{TEMPORARY_SUFFIX, simulate_full_disk};
use tidegate_store::{Snapshot, StoreWriter, Subscription};

use crate::records::{LAYOUTS, create_notes, upsert_notes};
use crate::support::*;

const ROW_COUNT: u32 = 40;
const STEP_COUNT: usize = 60;

/// How long the readers outlast the start of a purge. A correct purge passes with any value.
const READER_DURATION: Duration = Duration::from_millis(30);

/// Returns the version and id of each note in `content`.
fn find_notes(content: &[u8]) -> impl Iterator<Item = (u32, u32)> {
    memchr::memchr_iter(b'<', content).filter_map(|offset| {
        let text = str::from_utf8(content.get(offset + 1..offset + 10)?).ok()?;
        let (version, id) = text.strip_suffix('>')?.split_once('-')?;
        Some((version.parse().ok()?, id.parse().ok()?))
    })
}

struct History {
    random: StdRng,
    layout: (usize, usize),
    writer: StoreWriter,
    directory: TempDir,
    last_version: u32,
    subscription: Option<Subscription>,
    snapshot: Option<Snapshot>,
}

impl History {
    fn new(seed: u64, layout: (usize, usize)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        Self {
            random: StdRng::seed_from_u64(seed),
            layout,
            writer: create_notes(directory.path(), ClusterVersion::V4, ROW_COUNT, layout).1,
            directory,
            last_version: 1,
            subscription: None,
            snapshot: None,
        }
    }

    fn run_step(mut self) -> Self {
        let store = Arc::clone(self.writer.get_store());
        match self.random.random_range(0..20) {
            0..5 => self.upsert_range(),
            5..7 => {
                let id = self.random.random_range(0..ROW_COUNT).to_string();
                apply(&mut self.writer, &encode_delete(&id)).unwrap();
            }
            7 => {
                apply(&mut self.writer, &encode(Operation::DropCollection)).unwrap();
                apply(&mut self.writer, &encode_creation(self.layout.0)).unwrap();
            }
            8 => self.snapshot = Some(store.pin_latest()),
            9 => self.subscribe(),
            10..12 => drop(self.writer.write_checkpoint(Vec::new()).unwrap()),
            12 => self.fail_record_writes(),
            13 => self.fail_commit(),
            14 => return self.restart_before_commit(),
            15 => {
                let staging = tempfile::tempdir().unwrap();
                let checkpoint = self.writer.write_checkpoint(Vec::new()).unwrap();
                copy_checkpoint(&checkpoint, staging.path());
                self.writer.install_checkpoint(staging.path()).unwrap();
            }
            _ => {
                let write_count = self.random.random_range(0..6);
                self.check_purge(write_count);
            }
        }
        self
    }

    fn upsert_range(&mut self) {
        let first_id = self.random.random_range(0..ROW_COUNT);
        let ids = first_id..ROW_COUNT.min(first_id + self.random.random_range(1..15));
        self.last_version += 1;
        upsert_notes(&mut self.writer, ids, self.last_version, self.layout);
    }

    fn subscribe(&mut self) {
        let listener = Arc::new(RecordingListener::default());
        self.subscription = Some(self.writer.get_store().subscribe(listener).0);
    }

    fn fail_record_writes(&mut self) {
        self.upsert_range();
        simulate_full_disk(self.directory.path(), true);
        self.writer.write_checkpoint(Vec::new()).unwrap_err();
        simulate_full_disk(self.directory.path(), false);
    }

    /// Fails a checkpoint after it has written its records.
    fn fail_commit(&mut self) {
        self.upsert_range();
        let name = format!("current{TEMPORARY_SUFFIX}");
        let path = self.directory.path().join(name);
        fs::create_dir(&path).unwrap();
        self.writer.write_checkpoint(Vec::new()).unwrap_err();
        fs::remove_dir(path).unwrap();
    }

    /// Leaves records to which no manifest refers, like a crash during a checkpoint.
    fn restart_before_commit(mut self) -> Self {
        self.fail_commit();
        (self.subscription, self.snapshot) = (None, None);
        drop(self.writer);
        self.writer = open_store(self.directory.path()).1;
        self
    }

    fn list_live_notes(&self) -> BTreeSet<(u32, u32)> {
        let (snapshot, mut notes) = (self.writer.get_store().pin_latest(), BTreeSet::new());
        let table = snapshot.find_table(COLLECTION).unwrap();
        for (_, row) in table.read_rows(table.scan_slots()) {
            notes.extend(find_notes(row.attributes.read().as_bytes()));
        }
        notes
    }

    fn list_stored_notes(&self) -> BTreeSet<(u32, u32)> {
        let mut notes = BTreeSet::new();
        for entry in fs::read_dir(self.directory.path()).unwrap() {
            notes.extend(find_notes(&fs::read(entry.unwrap().path()).unwrap()));
        }
        notes
    }

    /// As on a busy node, `write_count` writes lie between the purge's timestamp and its checkpoint.
    fn check_purge(&mut self, write_count: usize) {
        let store = Arc::clone(self.writer.get_store());
        let timestamp = store.get_applied_timestamp();
        let (live_notes, purged_version) = (self.list_live_notes(), self.last_version);
        if self.random.random() {
            self.subscribe();
        }
        for _ in 0..write_count {
            self.upsert_range();
        }
        self.writer.write_checkpoint(Vec::new()).unwrap();

        let (sender, receiver) = mpsc::channel();
        let purge = std::thread::spawn(move || sender.send(store.purge_expired_rows(timestamp)));
        while let Err(mpsc::RecvTimeoutError::Timeout) =
            receiver.recv_timeout(READER_DURATION).map(Result::unwrap)
        {
            (self.subscription, self.snapshot) = (None, None);
            self.writer.apply_tick(START);
        }
        purge.join().unwrap().unwrap();

        let stored_notes = self.list_stored_notes();
        assert!(stored_notes.is_superset(&self.list_live_notes()));
        let expired_notes = stored_notes.difference(&live_notes);
        let expired_notes = Vec::from_iter(expired_notes.filter(|note| note.0 <= purged_version));
        assert!(expired_notes.is_empty(), "files hold {expired_notes:?}");
    }
}

fn check_history(seed: u64, layout: (usize, usize)) {
    // No free space exists yet, so these records extend the file beyond its size in the manifest.
    let mut history = History::new(seed, layout).restart_before_commit();
    history.check_purge(0);
    for _ in 0..STEP_COUNT {
        history = history.run_step();
    }
    history.check_purge(0);
}

#[test]
fn a_purge_leaves_no_expired_record_after_readers_failures_restarts_and_installations() {
    std::thread::scope(|scope| {
        for (seed, &layout) in (0..).zip(&LAYOUTS[1..]) {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            thread
                .spawn_scoped(scope, move || check_history(seed, layout))
                .unwrap();
        }
    });
}
