//! Compares the store with a plain model under random commands, snapshots, restarts and installs.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use rand::prelude::*;
use tidegate_core::command::{AttributeUpdate, Condition, Operation, RowChanges, Upsert, Write};
use tidegate_core::{
    CollectionId, CollectionSettings, Command, ErrorCode, IndexKind, Metric, RowKey, Timestamp,
};
use tidegate_store::{
    Collection, DEDUPLICATION_WINDOW, Slot, Snapshot, Store, StoreWriter, Subscription,
};

use crate::difference::{
    INCOMPLETE, apply_until_disk_is_full, fetch_batches, fetch_difference, list_difference,
};
use crate::support::*;

const NAMES: [&str; 3] = ["a", "b", "c"];
const ID_COUNT: usize = 40;

type Outcome = Result<Timestamp, ErrorCode>;

#[derive(Clone, Debug, PartialEq)]
struct ModelRow {
    vector: Vec<f32>,
    attributes: serde_json::Map<String, serde_json::Value>,
    commit_timestamp: Timestamp,
}

type Tables = BTreeMap<String, (Collection, BTreeMap<String, ModelRow>)>;

#[derive(Default)]
struct Model {
    timestamp: Timestamp,
    tables: Tables,
    outcomes: HashMap<[u8; 16], Outcome>,
}

impl Model {
    fn apply_batch(&mut self, proposed: Timestamp, commands: &[Vec<u8>]) -> Vec<Outcome> {
        let outcomes = commands
            .iter()
            .map(|bytes| self.apply_once(proposed, bytes))
            .collect();
        self.timestamp = self.timestamp.max(proposed);
        outcomes
    }

    fn apply_once(&mut self, proposed: Timestamp, bytes: &[u8]) -> Outcome {
        self.timestamp = proposed.max(self.timestamp.next());
        let command = Command::decode(bytes).unwrap();
        let Some(id) = command.request_id else {
            return self.apply(command);
        };
        let (id_ms, now_ms) = (
            (u128::from_be_bytes(id) >> 80) as u64,
            self.timestamp.to_unix_millis(),
        );
        let window_ms = DEDUPLICATION_WINDOW.as_millis() as u64;
        if id_ms + window_ms < now_ms {
            return Err(ErrorCode::RequestExpired);
        }
        if !self.outcomes.contains_key(&id) {
            let outcome = if id_ms > now_ms + window_ms {
                Err(ErrorCode::RequestExpired)
            } else {
                self.apply(command)
            };
            self.outcomes.insert(id, outcome);
        }
        self.outcomes[&id]
    }

    fn apply(&mut self, command: Command<'_>) -> Outcome {
        let (name, timestamp) = (command.collection.to_owned(), self.timestamp);
        if let Operation::DefineCollection(definition) = &command.operation {
            let settings = definition.settings.unwrap();
            let collection = Collection {
                id: CollectionId(timestamp),
                name: name.clone(),
                settings,
                ..Collection::default()
            };
            let (existing, _) = self
                .tables
                .entry(name)
                .or_insert((collection, BTreeMap::new()));
            return (existing.settings == settings)
                .then_some(timestamp)
                .ok_or(ErrorCode::AlreadyExists);
        }
        let (collection, rows) = self.tables.get_mut(&name).ok_or(ErrorCode::NotFound)?;
        let dimension = collection.settings.dimension;
        match command.operation {
            Operation::DropCollection => drop(self.tables.remove(&name)),
            Operation::SetIndexKind(kind) => collection.index_kind = kind,
            Operation::ChangeRows(write) => apply_write(rows, &write, dimension, timestamp)?,
            operation => unreachable!("the generator has no {operation:?}"),
        }
        Ok(timestamp)
    }
}

fn apply_write(
    rows: &mut BTreeMap<String, ModelRow>,
    write: &RowChanges<'_>,
    dimension: usize,
    commit_timestamp: Timestamp,
) -> Result<(), ErrorCode> {
    let Write { upserts, deletes } = &write.write;
    let ids = upserts
        .iter()
        .map(|row| row.id)
        .chain(deletes.iter().copied());
    let ids: Vec<_> = ids
        .chain(write.updates.iter().map(|update| update.id))
        .collect();
    if upserts.iter().any(|row| row.vector.len() != 4 * dimension)
        || BTreeSet::from_iter(&ids).len() != ids.len()
    {
        return Err(ErrorCode::InvalidArgument);
    }
    let get_timestamp = |id| {
        rows.get(id)
            .map_or(Timestamp::ZERO, |row: &ModelRow| row.commit_timestamp)
    };
    if write
        .conditions
        .iter()
        .any(|condition| get_timestamp(condition.id) != condition.commit_timestamp)
    {
        return Err(ErrorCode::FailedPrecondition);
    }
    let mut new_rows = Vec::new();
    for update in &write.updates {
        let mut row = rows
            .get(update.id)
            .ok_or(ErrorCode::FailedPrecondition)?
            .clone();
        row.attributes
            .append(&mut serde_json::from_str(update.attributes).unwrap());
        row.attributes.retain(|_, value| !value.is_null());
        new_rows.push((
            update.id.to_owned(),
            ModelRow {
                commit_timestamp,
                ..row
            },
        ));
    }
    for row in upserts {
        let (vector, attributes) = (
            row.decode_vector().into_owned(),
            serde_json::from_str(row.attributes).unwrap(),
        );
        new_rows.push((
            row.id.to_owned(),
            ModelRow {
                vector,
                attributes,
                commit_timestamp,
            },
        ));
    }
    if let Some(filter) = write.delete_filter {
        let filter: serde_json::Value = serde_json::from_str(filter).unwrap();
        rows.retain(|_, row| row.attributes.get("team") != Some(&filter["team"]));
    }
    rows.retain(|id, _| !deletes.contains(&id.as_str()));
    rows.extend(new_rows);
    Ok(())
}

fn generate_command(random: &mut StdRng, model: &Model) -> Vec<u8> {
    let name = *NAMES.choose(random).unwrap();
    let table = model.tables.get(name);
    let mut dimension = *DIMENSIONS.choose(random).unwrap();
    if let Some((collection, _)) = table.filter(|_| random.random_bool(0.97)) {
        dimension = collection.settings.dimension;
    }
    // Squaring makes the low ids hot.
    let ids: [String; 8] = std::array::from_fn(|_| {
        ((random.random::<f64>().powi(2) * ID_COUNT as f64) as usize).to_string()
    });
    let vector: Vec<f32> = (0..dimension).map(|_| random.random()).collect();
    let team = match random.random_range(0..8) {
        number @ ..5 => format!(r#"{{"team":{number}}}"#),
        number => format!(r#"{{"team":"{}"}}"#, "x".repeat(300 << (2 * (number - 5)))),
    };
    let changes = [r#"{"team":null}"#, r#"{"open":true}"#, &team]
        .choose(random)
        .copied()
        .unwrap();
    let write = Write {
        upserts: ids[..random.random_range(0..3)]
            .iter()
            .map(|id| Upsert::new(id, &vector, &team))
            .collect(),
        deletes: ids[3..random.random_range(3..5)]
            .iter()
            .map(String::as_str)
            .collect(),
    };
    let operation = match random.random_range(0..400) {
        0 => Operation::DropCollection,
        1..4 => Operation::SetIndexKind(random.random_bool(0.5).then_some(IndexKind::Partitioned)),
        4..24 => Operation::from_settings(CollectionSettings::new(dimension, Metric::Dot)),
        24..100 => {
            let row = table
                .and_then(|(_, rows)| rows.get(&ids[6]))
                .filter(|_| random.random_bool(0.8));
            let commit_timestamp = row.map_or(Timestamp::ZERO, |row| row.commit_timestamp);
            Operation::ChangeRows(RowChanges {
                write,
                updates: random
                    .random_bool(0.5)
                    .then_some(AttributeUpdate {
                        id: &ids[5],
                        attributes: changes,
                    })
                    .into_iter()
                    .collect(),
                conditions: vec![Condition {
                    collection: None,
                    id: &ids[6],
                    commit_timestamp,
                    has_foreign_tenant: false,
                }],
                delete_filter: random.random_bool(0.2).then_some(team.as_str()),
                has_version_1_semantics: true,
                ..RowChanges::default()
            })
        }
        _ => Operation::from_write(write),
    };
    let skew_ms = if random.random_bool(0.1) {
        200_000
    } else {
        100
    };
    let id_ms =
        model.timestamp.max(START).to_unix_millis() - skew_ms + random.random_range(0..2 * skew_ms);
    let request_id = random
        .random_bool(0.8)
        .then(|| create_request_id(id_ms, random.random()));
    Command {
        request_id,
        collection: name,
        operation,
    }
    .encode()
}

fn check_snapshot(snapshot: &Snapshot, expected: &Tables) {
    let mut actual = Tables::new();
    for table in snapshot.list_tables() {
        let (mut rows, mut slots) = (BTreeMap::new(), BTreeMap::new());
        for (slot, row) in table.read_rows(table.scan_slots()) {
            let (vector, attributes) = (
                row.vector.read().to_vec(),
                serde_json::from_str(&row.attributes.read()).unwrap(),
            );
            rows.insert(
                row.id.to_owned(),
                ModelRow {
                    vector,
                    attributes,
                    commit_timestamp: row.commit_timestamp,
                },
            );
            assert_eq!(slots.insert(row.id, slot), None);
        }
        for id in (0..ID_COUNT).map(|id| id.to_string()) {
            assert_eq!(table.find_by_id(&id), slots.get(id.as_str()).copied());
            assert_eq!(
                table.find_by_key(RowKey::from_id(&id)),
                table.find_by_id(&id)
            );
        }
        let keys = BTreeSet::from_iter(slots.iter().map(|(id, &slot)| (RowKey::from_id(id), slot)));
        for first_key in [RowKey(0), RowKey::from_id("3"), RowKey(u64::MAX)] {
            assert!(
                table
                    .scan_by_key(first_key)
                    .eq(keys.range((first_key, Slot(0))..).copied())
            );
        }
        let collection = Collection::clone(table.get_collection());
        actual.insert(collection.name.clone(), (collection, rows));
    }
    assert_eq!(&actual, expected);
}

/// Rebuilds the catalog and the visible slots from the change stream alone.
struct Subscriber {
    listener: Arc<RecordingListener>,
    subscription: Subscription,
    tables: BTreeMap<CollectionId, (Collection, BTreeSet<Slot>)>,
}

fn list_slots(snapshot: &Snapshot) -> BTreeMap<CollectionId, (Collection, BTreeSet<Slot>)> {
    let tables = snapshot.list_tables().map(|table| {
        let slots: BTreeSet<_> = table.scan_slots().collect();
        let row_count = table.find_visible_row_count();
        assert!(row_count.is_none_or(|row_count| row_count == slots.len()));
        (Collection::clone(table.get_collection()), slots)
    });
    tables.map(|table| (table.0.id, table)).collect()
}

impl Subscriber {
    fn new(store: &Store) -> Self {
        let listener = Arc::new(RecordingListener::default());
        let (subscription, snapshot) = store.subscribe(listener.clone());
        Self {
            listener,
            subscription,
            tables: list_slots(&snapshot),
        }
    }

    fn catch_up(&mut self) {
        for batch in self.listener.0.lock().drain(..).map(Option::unwrap) {
            for id in &batch.dropped {
                self.tables.remove(id).unwrap();
            }
            for collection in &batch.created {
                assert!(
                    self.tables
                        .insert(
                            collection.id,
                            (Collection::clone(collection), BTreeSet::new())
                        )
                        .is_none()
                );
            }
            for collection in &batch.updated {
                self.tables.get_mut(&collection.id).unwrap().0 = Collection::clone(collection);
            }
            for changes in &batch.tables {
                let (_, slots) = self.tables.get_mut(&changes.collection).unwrap();
                assert!(changes.inserted.iter().all(|&slot| slots.insert(slot)));
                assert!(changes.expired.iter().all(|slot| slots.remove(slot)));
            }
            assert_eq!(
                list_slots(&self.subscription.pin(batch.timestamp).unwrap()),
                self.tables
            );
            self.subscription.release_through(batch.timestamp);
        }
    }
}

fn apply_batch(
    writer: &mut StoreWriter,
    proposed: Timestamp,
    commands: &[Vec<u8>],
) -> Vec<Outcome> {
    let results = writer.apply_batch(proposed, commands).into_iter();
    results
        .map(|result| result.map_err(|error| error.code))
        .collect()
}

fn run_history(seed: u64, seen_outcomes: &mut std::collections::HashSet<Option<ErrorCode>>) {
    let mut random = StdRng::seed_from_u64(seed);
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut writer) = open_store(&directory.path().join("0"));
    let (mut store_path, mut subscriber) = (directory.path().join("0"), Subscriber::new(&store));
    // This replica never restarts and has no readers, so its slots differ.
    let (other_store, mut other_writer) = Store::open_in_memory();
    let (mut model, mut now_ms) = (Model::default(), START_MS);
    let mut log: Vec<(Timestamp, Vec<Vec<u8>>, Vec<Outcome>)> = Vec::new();
    let mut snapshots: Vec<(Snapshot, Tables)> = Vec::new();
    for step in 1..600 {
        now_ms = now_ms + random.random_range(0..2000) - 300;
        let mut commands: Vec<_> = (0..random.random_range(0..12))
            .map(|_| generate_command(&mut random, &model))
            .collect();
        commands.extend(
            log.choose(&mut random)
                .and_then(|(_, commands, _)| commands.first().cloned()),
        );
        let proposed = Timestamp::from_unix_millis(now_ms);
        let expected = model.apply_batch(proposed, &commands);
        assert_eq!(
            apply_batch(&mut writer, proposed, &commands),
            expected,
            "seed {seed}"
        );
        assert_eq!(
            apply_batch(&mut other_writer, proposed, &commands),
            expected,
            "seed {seed}"
        );
        seen_outcomes.extend(expected.iter().map(|outcome| outcome.err()));
        log.push((proposed, commands, expected));

        let log_state = log.len().to_string().into_bytes();
        match random.random_range(0..100) {
            0..10 => snapshots.push((store.pin_latest(), model.tables.clone())),
            10..20 if !snapshots.is_empty() => {
                let (snapshot, expected) =
                    snapshots.swap_remove(random.random_range(0..snapshots.len()));
                check_snapshot(&snapshot, &expected);
            }
            20..50 => subscriber.catch_up(),
            50..53 => writer.start_checkpoint(log_state, drop),
            53..56 => drop(writer.write_checkpoint(log_state).unwrap()),
            56 => {
                drop(writer);
                for (snapshot, expected) in snapshots.drain(..) {
                    check_snapshot(&snapshot, &expected);
                }
                (store, writer) = open_store(&store_path);
                let log_state = store
                    .get_checkpoint()
                    .map_or(b"0".to_vec(), |checkpoint| checkpoint.log_state.clone());
                for (proposed, commands, expected) in
                    &log[str::from_utf8(&log_state).unwrap().parse().unwrap()..]
                {
                    assert_eq!(
                        &apply_batch(&mut writer, *proposed, commands),
                        expected,
                        "seed {seed}"
                    );
                }
                subscriber = Subscriber::new(&store);
            }
            57 => {
                let staging_directory = tempfile::tempdir_in(directory.path()).unwrap();
                copy_checkpoint(
                    &writer.write_checkpoint(log_state).unwrap(),
                    staging_directory.path(),
                );
                if random.random_bool(0.5) {
                    store_path = directory.path().join(step.to_string());
                    (store, writer) = open_store(&store_path);
                }
                writer.install_checkpoint(staging_directory.path()).unwrap();
                subscriber = Subscriber::new(&store);
            }
            _ => {}
        }
        let snapshot = store.pin_latest();
        assert_eq!(snapshot.get_timestamp(), model.timestamp);
        assert_eq!(writer.compute_checksum(), other_writer.compute_checksum());
        assert_eq!(
            snapshot.compute_digest(),
            other_store.pin_latest().compute_digest()
        );
        assert!(
            snapshot
                .list_tables()
                .all(|table| table.get_row_count() == table.scan_slots().count())
        );
        if step % 8 == 0 {
            check_snapshot(&snapshot, &model.tables);
        }
    }
}

#[test]
fn store_matches_the_model() {
    let mut seen_outcomes = Default::default();
    for seed in 0..8 {
        run_history(seed, &mut seen_outcomes);
    }
    // Success and the five codes that the state machine can return.
    assert_eq!(seen_outcomes.len(), 6, "{seen_outcomes:?}");
}

/// Applies random batches, each with a repeat from `log`, to `model` and to all `writers`.
fn apply_random_batches(
    random: &mut StdRng,
    model: &mut Model,
    log: &mut Vec<Vec<u8>>,
    writers: &mut [&mut StoreWriter],
) {
    for _ in 0..random.random_range(0..60) {
        let mut commands = Vec::from_iter((0..8).map(|_| generate_command(random, model)));
        commands.extend(log.iter().nth_back(random.random_range(0..150)).cloned());
        let now_ms = model.timestamp.max(START).to_unix_millis() + random.random_range(0..2000);
        let proposed = Timestamp::from_unix_millis(now_ms);
        let expected = model.apply_batch(proposed, &commands);
        for writer in &mut *writers {
            assert_eq!(apply_batch(writer, proposed, &commands), expected);
        }
        log.push(commands.swap_remove(0));
    }
}

#[test]
fn a_store_matches_the_model_after_interrupted_differences() {
    let mut incomplete_start_count = 0;
    for seed in 0..4 {
        let mut random = StdRng::seed_from_u64(seed);
        let root = tempfile::tempdir().unwrap();
        let (store_path, spool_path) = (root.path().join("rows"), root.path().join("spool"));
        let ((mut store, mut writer), (_, mut source)) =
            (open_store(&store_path), Store::open_in_memory());
        let (mut model, mut log) = (Model::default(), Vec::new());
        for _ in 0..5 {
            let base = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
            apply_random_batches(&mut random, &mut model, &mut log, &mut [&mut source]);
            let abandoned = source.pin_source_state(base, Vec::new());
            let mut spool = list_difference(&abandoned, &store, &spool_path).unwrap();
            fetch_batches(
                &mut spool,
                &abandoned,
                &spool_path,
                random.random_range(0..16),
            );
            apply_random_batches(&mut random, &mut model, &mut log, &mut [&mut source]);
            fetch_difference(
                &source.pin_source_state(base, Vec::new()),
                &store,
                &spool_path,
            );

            let faults = [(); 2].map(|()| (random.random_range(1..16), random.random_bool(0.7)));
            for (batch_count, is_restarted) in faults.into_iter().chain([(usize::MAX, false)]) {
                let is_applied = apply_until_disk_is_full(&mut writer, &spool_path, batch_count);
                if is_restarted || (is_applied && seed % 2 == 0) {
                    drop(writer);
                    (store, writer) = open_store(&store_path);
                    if store.get_checkpoint().unwrap().log_state == INCOMPLETE {
                        writer.mark_incomplete();
                        incomplete_start_count += 1;
                    }
                }
                if is_applied {
                    break;
                }
            }
            assert_eq!(
                store.get_applied_timestamp(),
                model.timestamp,
                "seed {seed}"
            );
            check_snapshot(&store.pin_latest(), &model.tables);
            // The repeats test the deduplication window.
            apply_random_batches(
                &mut random,
                &mut model,
                &mut log,
                &mut [&mut source, &mut writer],
            );
        }
    }
    assert!(incomplete_start_count > 0);
}
