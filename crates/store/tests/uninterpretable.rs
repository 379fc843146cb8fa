//! A command that this build cannot interpret ends the process, so each case runs in a child.

use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{MetadataUpdate, Operation, RowChanges};
use tidegate_core::{ClusterVersion, CollectionSettings, Command, ErrorCode, Metric, Timestamp};
use tidegate_store::Store;

const CHILD_VARIABLE: &str = "TIDEGATE_TEST_IS_CHILD";
/// No `request_id`, an empty collection name, and operation 127.
const UNKNOWN_COMMAND: [u8; 3] = [0, 0, 127];

fn encode_operation(operation: Operation<'_>) -> Vec<u8> {
    let command = Command {
        request_id: None,
        collection: "notes",
        operation,
    };
    command.encode()
}

fn encode_version(number: u32, expected_timestamp: Timestamp) -> Vec<u8> {
    encode_operation(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp,
        value: Some(&number.to_le_bytes()),
    }))
}

/// Applies `commands` at version 2 in a copy of the current test, which must exit with `expected`.
fn assert_exits(commands: &[Vec<u8>], expected: &str) {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        let (_store, mut writer) = Store::open_in_memory();
        writer.apply_batch(Timestamp(1), &[encode_version(2, Timestamp::ZERO)]);
        let settings = CollectionSettings::new(2, Metric::L2);
        writer.apply_batch(
            Timestamp(2),
            &[encode_operation(Operation::from_settings(settings))],
        );
        writer.apply_batch(Timestamp(3), commands);
        return;
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", std::thread::current().name().unwrap()])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(
        message.contains("cannot interpret") && message.contains(expected),
        "{message}"
    );
}

#[test]
fn an_unknown_command_stops_the_node() {
    assert_exits(&[UNKNOWN_COMMAND.into()], "command is malformed");
}

#[test]
fn an_unknown_field_of_a_command_stops_the_node() {
    let command = [encode_operation(Operation::DropCollection), vec![1]].concat();
    assert_exits(&[command], "1 unknown bytes");
}

#[test]
fn an_unknown_filter_operator_stops_the_node() {
    let changes = RowChanges {
        delete_filter: Some(r#"{"team":{"$any":["a"]}}"#),
        ..RowChanges::default()
    };
    assert_exits(&[encode_operation(Operation::ChangeRows(changes))], "$any");
}

#[test]
fn an_unknown_part_of_a_staged_write_stops_the_node() {
    let actions = [
        StagedAction::AddPart {
            index: 0,
            part: b"unknown",
        },
        StagedAction::Commit {
            part_count: 1,
            id_count: 0,
        },
    ];
    let commands = actions.map(|action| {
        encode_operation(Operation::Staged(StagedCommand {
            write_id: 1,
            action,
            max_row_bytes: None,
        }))
    });
    assert_exits(&commands, "staged write is malformed");
}

#[test]
fn a_higher_cluster_version_stops_the_node() {
    assert_exits(&[encode_version(99, Timestamp(1))], "cluster version 99");
}

#[test]
fn version_1_refuses_an_unknown_command_as_the_first_release_does() {
    let (store, mut writer) = Store::open_in_memory();
    let results = writer.apply_batch(Timestamp(5), &[UNKNOWN_COMMAND]);
    assert_eq!(
        results[0].as_ref().unwrap_err().code,
        ErrorCode::InvalidArgument
    );
    assert_eq!(store.get_applied_timestamp(), Timestamp(5));
}
