//! The replay of a log over a row whose only copy is damaged.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};
use tidegate_core::ClusterVersion;
use tidegate_core::command::{AttributeUpdate, Operation, RowChanges, Upsert, Write};
use tidegate_store::{Store, StoreWriter};

use crate::records::{LAYOUTS, create_notes, damage_text};
use crate::support::*;

fn create_attributes() -> Value {
    json!({"status": "active", "text": "lost ".repeat(90), "title": "intact ".repeat(90)})
}

/// Returns a divergent store whose row `damaged` has lost its attribute `text`.
fn open_damaged_store(directory: &Path) -> StoreWriter {
    let (_, mut writer) = create_notes(directory, ClusterVersion::V4, 3, LAYOUTS[1]);
    let attributes = create_attributes().to_string();
    let write = Write {
        upserts: [Upsert::new("damaged", &[1.0; 4], &attributes)].into(),
        ..Write::default()
    };
    apply(&mut writer, &encode(Operation::from_write(write))).unwrap();
    writer.write_checkpoint(Vec::new()).unwrap();
    drop(writer);
    damage_text(directory, "lost ");
    fs::write(directory.join("damaged"), []).unwrap();
    let (options, progress) = Default::default();
    let (_, mut writer) =
        Store::open_with_placeholders(directory, options, &progress, |_, _| Ok(())).unwrap();
    writer.set_divergent(true);
    writer
}

/// Applies `changes`, and returns what the store has logged meanwhile.
fn replay_changes(writer: &mut StoreWriter, changes: RowChanges<'_>) -> String {
    let file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(file.reopen().unwrap());
    let command = encode(Operation::ChangeRows(changes));
    let _ = tracing::subscriber::with_default(subscriber.finish(), || apply(writer, &command));
    fs::read_to_string(file.path()).unwrap()
}

fn create_filter_delete(filter: &str) -> RowChanges<'_> {
    RowChanges {
        delete_filter: Some(filter),
        ..RowChanges::default()
    }
}

/// Returns a write that updates the row `id` and deletes the row `2`.
fn create_update(id: &str) -> RowChanges<'_> {
    let attributes = r#"{"seen":true}"#;
    let mut changes = RowChanges::default();
    changes.updates.push(AttributeUpdate { id, attributes });
    changes.write.deletes.push("2");
    changes
}

#[test]
fn a_placeholder_replaces_only_the_damaged_string() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = open_damaged_store(directory.path());
    let filter = r#"{"status":{"$ne":"active"},"version":{"$ne":1}}"#;
    assert_eq!(
        replay_changes(&mut writer, create_filter_delete(filter)),
        ""
    );
    assert_eq!(replay_changes(&mut writer, create_update("0")), "");
    let snapshot = writer.get_store().pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    let row = table.get_row(table.find_by_id("damaged").unwrap()).unwrap();
    let attributes: Value = serde_json::from_str(&row.attributes.read()).unwrap();
    for (name, is_intact) in [("status", true), ("title", true), ("text", false)] {
        assert_eq!(attributes[name] == create_attributes()[name], is_intact);
    }
}

#[test]
fn writes_that_can_depend_on_a_lost_string_are_logged_with_their_rows() {
    let filter = r#"{"text":{"$ne":"x"},"status":"active"}"#;
    let conditional_delete = RowChanges {
        conditional_deletes: vec!["damaged"],
        delete_if: Some(filter),
        ..RowChanges::default()
    };
    let mut scoped_delete = RowChanges {
        scope: Some(r#"{"text":"x"}"#),
        ..RowChanges::default()
    };
    scoped_delete.write.deletes.push("damaged");
    for changes in [
        create_filter_delete(filter),
        conditional_delete,
        scoped_delete,
        create_update("damaged"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        // A restart during the replay must not end the reports.
        write_due_checkpoints(&mut open_damaged_store(directory.path()));
        let (_, mut writer) = open_store(directory.path());
        writer.set_divergent(true);
        let log = replay_changes(&mut writer, changes);
        assert!(log.contains(r#"row "damaged""#), "{log}");
        let log = replay_changes(&mut writer, create_update("absent"));
        assert!(log.contains(r#"["2", "absent"]"#), "{log}");
        assert!(log.contains("is refused"), "{log}");
    }
}
