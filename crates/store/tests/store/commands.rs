//! Timestamps, validation and deduplication.

use rand::prelude::*;
use tidegate_core::command::{
    AttributeUpdate, Condition, MetadataUpdate, Operation, RowChanges, Upsert, Write,
};
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::{ErrorCode, Timestamp};
use tidegate_store::Metadata;
use tidegate_store::{DEDUPLICATION_WINDOW, Store};

use crate::support::*;

const WINDOW_MS: u64 = DEDUPLICATION_WINDOW.as_millis() as u64;

#[test]
fn timestamps_rise_when_the_proposed_one_falls() {
    let (store, mut writer) = Store::open_in_memory();
    let commands = [encode_creation(2), encode_delete("a")];
    assert_eq!(
        writer.apply_batch(Timestamp(50), &commands),
        [Ok(Timestamp(50)), Ok(Timestamp(51))]
    );
    assert_eq!(
        writer.apply_batch(Timestamp(7), &commands),
        [Ok(Timestamp(52)), Ok(Timestamp(53))]
    );
    writer.apply_tick(Timestamp(9));
    assert_eq!(store.get_applied_timestamp(), Timestamp(53));
    writer.apply_batch(
        Timestamp::MAX,
        &[encode_upsert("a", 1, 2), encode_upsert("a", 2, 2)],
    );
    assert_eq!(find_value(&store.pin_latest(), "a"), Some(2));
}

#[test]
fn refused_write_names_the_field_and_changes_nothing() {
    let (store, mut writer) = Store::open_in_memory();
    writer.apply_batch(START, &[encode_creation(2), encode_upsert("old", 1, 2)]);
    let digest = store.pin_latest().compute_digest();
    let valid = Upsert::new("a", &[1.0, 2.0], "{}");
    let long_text = "x".repeat(MAX_ATTRIBUTES_BYTES + 1);
    for (upsert, expected) in [
        (
            Upsert::new("b", &[1.0], "{}"),
            "upserts[1].vector has dimension 1",
        ),
        (
            Upsert::new("b", &[1.0, f32::NAN], "{}"),
            "upserts[1].vector[1] must be finite",
        ),
        (
            Upsert {
                id: "b",
                vector: &[0; 9],
                ..valid
            },
            "upserts[1].vector size",
        ),
        (Upsert { id: "", ..valid }, "upserts[1].id length"),
        (
            Upsert {
                id: "b",
                attributes: &long_text,
                ..valid
            },
            "upserts[1].attributes size",
        ),
        (Upsert { id: "old", ..valid }, r#"id "old" is named twice"#),
    ] {
        let write = Write {
            upserts: [valid, upsert].into_iter().collect(),
            deletes: ["old"].into(),
        };
        let error = apply(&mut writer, &encode(Operation::from_write(write))).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.starts_with(expected), "{error}");
        assert_eq!(store.pin_latest().compute_digest(), digest);
    }
}

#[test]
fn retry_returns_the_first_result_and_does_not_undo_a_later_delete() {
    let (store, mut writer) = Store::open_in_memory();
    let upsert = add_request_id(&encode_upsert("a", 1, 2), create_request_id(START_MS, 1));
    let results = writer.apply_batch(
        START,
        &[&encode_creation(2), &upsert, &encode_delete("a"), &upsert],
    );
    assert_eq!(results[3], results[1]);
    let mut retry_at = |unix_millis| {
        writer
            .apply_batch(Timestamp::from_unix_millis(unix_millis), &[&upsert])
            .remove(0)
    };
    assert_eq!(retry_at(START_MS + WINDOW_MS), results[1]);
    assert_eq!(
        retry_at(START_MS + WINDOW_MS + 1).unwrap_err().code,
        ErrorCode::RequestExpired
    );
    assert_eq!(find_value(&store.pin_latest(), "a"), None);
}

#[test]
fn copy_of_a_refused_write_is_refused_after_the_cause_has_gone() {
    let (store, mut writer) = Store::open_in_memory();
    let before_creation = add_request_id(&encode_upsert("a", 1, 2), create_request_id(START_MS, 1));
    let too_early = add_request_id(
        &encode_upsert("a", 2, 2),
        create_request_id(START_MS + WINDOW_MS + 1, 2),
    );
    let commands = [before_creation, too_early];
    let first_results = writer.apply_batch(START, &commands);
    assert_eq!(writer.apply_batch(START, &commands), first_results);
    apply(&mut writer, &encode_creation(2)).unwrap();
    let results = writer.apply_batch(Timestamp::from_unix_millis(START_MS + 5000), &commands);
    let codes: Vec<_> = results
        .into_iter()
        .map(|result| result.unwrap_err().code)
        .collect();
    assert_eq!(codes, [ErrorCode::NotFound, ErrorCode::RequestExpired]);
    assert_eq!(find_value(&store.pin_latest(), "a"), None);
}

#[test]
fn update_keeps_exact_numbers_and_respects_the_size_limit() {
    let (store, mut writer) = Store::open_in_memory();
    writer.apply_batch(START, &[encode_creation(2), encode_upsert("a", 1, 2)]);
    let mut update = |attributes: &str| {
        let updates = vec![AttributeUpdate {
            id: "a",
            attributes,
        }];
        apply(
            &mut writer,
            &encode(Operation::ChangeRows(RowChanges {
                updates,
                has_version_1_semantics: true,
                ..RowChanges::default()
            })),
        )
    };
    let build_large =
        |key: &str| format!(r#"{{"{key}":"{}"}}"#, "x".repeat(MAX_ATTRIBUTES_BYTES / 2));
    update(&build_large("first")).unwrap();
    assert!(
        update(&build_large("second"))
            .unwrap_err()
            .message
            .contains("after the update")
    );
    assert_eq!(update("[1]").unwrap_err().code, ErrorCode::InvalidArgument);
    update(r#"{"first":null,"big":18446744073709551615}"#).unwrap();
    let snapshot = store.pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    let row = table.get_row(table.find_by_id("a").unwrap()).unwrap();
    assert_eq!(
        (&*row.vector.read(), &*row.attributes.read()),
        (&[1.0; 2][..], r#"{"big":18446744073709551615,"value":1}"#)
    );
}

#[test]
fn filter_deletes_from_a_large_table_at_one_timestamp() {
    let (store, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(2)).unwrap();
    upsert_rows(&mut writer, 0..80_000, 1, 2);
    upsert_rows(&mut writer, (0..80_000).step_by(4), 2, 2);
    let (subscription, _) = store.subscribe(std::sync::Arc::new(RecordingListener::default()));
    let write = RowChanges {
        delete_filter: Some(r#"{"value":{"$lt":2}}"#),
        has_version_1_semantics: true,
        ..RowChanges::default()
    };
    let timestamp = apply(&mut writer, &encode(Operation::ChangeRows(write))).unwrap();
    let count_rows = |timestamp| {
        subscription
            .pin(timestamp)
            .unwrap()
            .find_table(COLLECTION)
            .unwrap()
            .scan_slots()
            .count()
    };
    assert_eq!(
        (
            count_rows(Timestamp(timestamp.0 - 1)),
            count_rows(timestamp)
        ),
        (80_000, 20_000)
    );
}

#[test]
fn mutated_commands_are_applied_or_refused_without_a_panic() {
    let mut random = StdRng::seed_from_u64(1);
    let (store, mut writer) = Store::open_in_memory();
    let conditional_write = encode(Operation::ChangeRows(RowChanges {
        write: Write {
            deletes: ["b"].into(),
            ..Write::default()
        },
        updates: vec![AttributeUpdate {
            id: "a",
            attributes: r#"{"value":null}"#,
        }],
        conditions: vec![Condition {
            collection: None,
            id: "c",
            commit_timestamp: Timestamp::ZERO,
            has_foreign_tenant: false,
        }],
        delete_filter: Some(r#"{"value":{"$in":[3,"x"]}}"#),
        has_version_1_semantics: true,
        ..RowChanges::default()
    }));
    let templates = [
        encode_creation(2),
        encode_upsert("a", 1, 2),
        encode_delete("a"),
        conditional_write,
    ];
    let mut applied_count = 0;
    for sequence in 0..100_000 {
        let mut bytes = add_request_id(
            templates.choose(&mut random).unwrap(),
            create_request_id(START_MS, sequence),
        );
        for _ in 0..random.random_range(0..4) {
            let index = random.random_range(0..bytes.len());
            match random.random_range(0..4) {
                0 => drop(bytes.remove(index)),
                1 => bytes.insert(index, random.random()),
                2 => bytes[index] = random.random_range(0..6),
                _ => bytes[index] ^= 1 << random.random_range(0..8),
            }
        }
        applied_count += usize::from(apply(&mut writer, &bytes).is_ok());
    }
    assert!((10_000..90_000).contains(&applied_count), "{applied_count}");
    assert_eq!(store.get_applied_timestamp(), Timestamp(START.0 + 99_999));
}

#[test]
fn metadata_is_compared_before_it_is_set_and_survives_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = open_store(directory.path());
    let receiver = store.subscribe_metadata();
    let mut set_metadata = |key, expected_timestamp, value| {
        let update = MetadataUpdate {
            key,
            expected_timestamp,
            value,
        };
        apply(&mut writer, &encode(Operation::SetMetadata(update))).map_err(|error| error.code)
    };
    let first = set_metadata("map", Timestamp::ZERO, Some(b"1")).unwrap();
    assert!(receiver.has_changed().unwrap());
    let old_snapshot = store.pin_latest();
    assert_eq!(
        set_metadata("map", Timestamp::ZERO, Some(b"2")),
        Err(ErrorCode::FailedPrecondition)
    );
    let second = set_metadata("map", first, Some(b"3")).unwrap();
    let layout = set_metadata("layout", Timestamp::ZERO, Some(b"4")).unwrap();
    set_metadata("layout", layout, None).unwrap();
    assert_eq!(*old_snapshot.get_metadata("map").unwrap().value, *b"1");

    writer.write_checkpoint(Vec::new()).unwrap();
    drop(writer);
    let snapshot = open_store(directory.path()).0.pin_latest();
    let expected = Metadata {
        timestamp: second,
        value: b"3"[..].into(),
    };
    assert_eq!(
        Vec::from_iter(snapshot.list_metadata()),
        [("map", &expected)]
    );
}

#[test]
fn written_bytes_include_the_overhead_of_a_collection_and_of_its_first_row() {
    let (store, mut writer) = Store::open_in_memory();
    let commands = [
        encode_creation(2),
        encode_upsert("a", 1, 2),
        encode_upsert("b", 1, 2),
    ];
    let sizes = commands.map(|command| {
        let previous_bytes = store.get_total_written_bytes();
        apply(&mut writer, &command).unwrap();
        store.get_total_written_bytes() - previous_bytes
    });
    assert!(
        sizes[0] >= 5000 && sizes[1] >= 5000 && sizes[2] < 100,
        "{sizes:?}"
    );
}
