//! Pins what cluster version 1 can hold in its log. Anything else needs a later version.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tidegate_core::command::restore::{RestoreCommit, RestoredAlias};
use tidegate_core::command::{
    AttributeUpdate, Condition, ConditionalWrite, MetadataUpdate, Operation, RowChanges, Upsert,
    Write,
};
use tidegate_core::{
    ClusterVersion, CollectionSettings, Command, ErrorCode, IndexKind, Metric, Timestamp,
};

#[test]
fn version_1_commands_keep_their_encoding() {
    let write = Write {
        upserts: [Upsert::new("u", &[1.0], "{}")].into(),
        deletes: ["d"].into(),
    };
    let conditional_write = ConditionalWrite {
        write: Write::default(),
        updates: vec![AttributeUpdate {
            id: "a",
            attributes: "{}",
        }],
        conditions: vec![Condition {
            collection: None,
            id: "b",
            commit_timestamp: Timestamp(9),
        }],
        delete_filter: Some("f"),
    };
    let settings = CollectionSettings::new(3, Metric::L2);
    let update = MetadataUpdate {
        key: "k",
        expected_timestamp: Timestamp(9),
        value: Some(b"v"),
    };
    let cases: [(Operation<'_>, &[u8]); _] = [
        (Operation::CreateCollection(settings), b"\x00\x03\x02"),
        (Operation::DropCollection, b"\x01"),
        (
            Operation::Write(write),
            b"\x02\x01\x01u\x04\x00\x00\x80\x3f\x02{}\x01\x01d",
        ),
        (
            Operation::SetIndexKind(Some(IndexKind::Graph)),
            b"\x03\x01\x00",
        ),
        (
            Operation::ConditionalWrite(conditional_write),
            b"\x04\x00\x00\x01\x01a\x02{}\x01\x01b\x09\x01\x01f",
        ),
        (Operation::SetMetadata(update), b"\x05\x01k\x09\x01\x01v"),
    ];
    for (operation, expected) in cases {
        assert_eq!(operation.get_required_version(), ClusterVersion::V1);
        let command = Command {
            request_id: Some(*b"0123456789abcdef"),
            collection: "c",
            operation,
        };
        assert_eq!(
            command.encode(),
            [b"\x010123456789abcdef\x01c", expected].concat()
        );
    }
}

#[test]
fn version_4_commands_keep_their_encoding() {
    let mut changes = RowChanges::default();
    changes.base.conditions = vec![
        Condition {
            collection: Some("c"),
            ..Condition::new("a", Timestamp(9))
        },
        Condition::new("b", Timestamp(8)),
    ];
    let commit = RestoreCommit {
        collections: Vec::new(),
        is_replacing: true,
    };
    let alias = RestoredAlias {
        name: "a",
        collection_index: 2,
    };
    let (settings, names) = (CollectionSettings::new(3, Metric::L2), vec!["t".to_owned()]);
    let cases: [(Operation<'_>, &[u8]); _] = [
        (
            Operation::CreateTextCollection(settings, names.clone()),
            b"\x0b\x03\x02\x01\x01t",
        ),
        (Operation::SetTextAttributes(names), b"\x0c\x01\x01t"),
        (Operation::SetAlias("a"), b"\x0d\x01a"),
        (Operation::DeleteAlias, b"\x0e"),
        (
            Operation::CommitRestoreWithAliases(commit, vec![alias]),
            b"\x0f\x00\x01\x01\x01a\x02",
        ),
        (
            Operation::from_changes(changes, Duration::ZERO, None),
            b"\x07\x00\x00\x00\x02\x00\x01c\x01a\x09\x01b\x08\x00\x00\x00\x00\x00",
        ),
    ];
    for (operation, expected) in cases {
        assert_eq!(operation.get_required_version(), ClusterVersion::V4);
        assert_eq!(postcard::to_stdvec(&operation).unwrap(), expected);
        assert_eq!(postcard::from_bytes(expected), Ok(operation));
    }
}

#[test]
fn keys_and_scopes_keep_their_encoding() {
    let changes = tidegate_core::command::RowChanges {
        scope: Some("{}"),
        ..Default::default()
    };
    let cases: [(Operation<'_>, &[u8]); _] = [
        (Operation::SetKey(Some(b"k")), b"\x10\x01\x01k"),
        (
            Operation::from_changes(changes, Default::default(), None),
            b"\x07\0\0\0\0\0\0\0\0\0\x01\x02{}",
        ),
    ];
    for (operation, expected) in cases {
        assert_eq!(operation.get_required_version(), ClusterVersion::V4);
        let command = Command {
            request_id: None,
            collection: "c",
            operation,
        };
        let bytes = [b"\0\x01c", expected].concat();
        assert_eq!(command.encode(), bytes);
        assert_eq!(Command::decode(&bytes).unwrap().encode(), bytes);
    }
}

fn count_variants<T: DeserializeOwned>() -> usize {
    (0..128)
        .filter(|&tag| postcard::from_bytes::<T>(&[tag]).is_ok())
        .count()
}

/// A command with a new variant must have a new version in `Operation::get_required_version`, and a
/// new error code may reach peers and checkpoints only at a new version.
#[test]
fn enums_in_commands_and_results_have_the_variants_of_version_1() {
    assert_eq!(count_variants::<Metric>(), 3);
    assert_eq!(count_variants::<IndexKind>(), 2);
    assert_eq!(count_variants::<ErrorCode>(), 12);
}
