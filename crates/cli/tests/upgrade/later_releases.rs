//! A node stops with a clear message if a later release has written to its directory.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use tidegate_core::Timestamp;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_store::{Store, StoreOptions};

use crate::get_current_binary;

fn assert_node_exits(directory: &Path, expected: &str) -> Result<()> {
    let output = Command::new(get_current_binary())
        .args(["serve", "--listen", "127.0.0.1:0", "--data-dir"])
        .arg(directory)
        .output()?;
    let message = String::from_utf8(output.stderr)?;
    assert_eq!(output.status.code(), Some(1), "{message}");
    assert!(message.contains(expected), "{message}");
    Ok(())
}

#[test]
fn a_directory_of_a_later_version_is_refused_untouched() -> Result<()> {
    let directory = tempfile::tempdir()?;
    fs::create_dir(directory.path().join("LOCK"))?;
    fs::write(directory.path().join("LOCK/cluster-version-99"), "")?;
    assert_node_exits(directory.path(), "cluster version 99 is above")?;
    assert_eq!(fs::read_dir(&directory)?.count(), 1);
    Ok(())
}

#[test]
fn an_unreadable_shard_map_stops_the_node() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (_, mut writer) = Store::open(&directory.path().join("rows"), StoreOptions::default())?;
    let operation = Operation::SetMetadata(MetadataUpdate {
        key: "shard-map",
        expected_timestamp: Timestamp::ZERO,
        value: Some(b"unknown"),
    });
    let command = tidegate_core::Command {
        request_id: None,
        collection: "",
        operation,
    };
    writer.apply_batch(Timestamp(1), &[command.encode()]);
    writer.write_checkpoint(Vec::new())?;
    drop(writer);
    assert_node_exits(directory.path(), "shard map is malformed")
}
