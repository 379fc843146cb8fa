//! Pins the encodings of each cluster version.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tidegate_core::command::restore::{RestoreCommit, RestoredAlias};
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{
    AttributeUpdate, CollectionDefinition, Condition, MetadataUpdate, Operation, RowChanges,
    Upsert, Write,
};
use tidegate_core::{
    ClusterVersion, CollectionSettings, Command, ErrorCode, IndexKind, Metric, Timestamp,
};

/// No `request_id`, and the collection `c`.
const HEADER: &[u8] = b"\0\x01c";

fn assert_encoding(operation: Operation<'_>, version: ClusterVersion, expected: &[u8]) {
    let bytes = [HEADER, expected].concat();
    let command = Command {
        request_id: None,
        collection: "c",
        operation,
    };
    assert_eq!(command.encode_at_version(version), bytes);
    let decoded = Command::decode(&bytes).unwrap();
    assert_eq!(format!("{decoded:?}"), format!("{command:?}"));
    assert_eq!(Command::decode_required_version(&bytes), Ok(version));
}

#[test]
fn version_1_commands_keep_their_encoding() {
    let write = Write {
        upserts: [Upsert::new("u", &[1.0], "{}")].into(),
        deletes: ["d"].into(),
    };
    let conditional_write = RowChanges {
        write: Write::default(),
        updates: vec![AttributeUpdate {
            id: "a",
            attributes: "{}",
        }],
        conditions: vec![Condition {
            collection: None,
            id: "b",
            commit_timestamp: Timestamp(9),
            has_foreign_tenant: false,
        }],
        delete_filter: Some("f"),
        has_version_1_semantics: true,
        ..RowChanges::default()
    };
    let settings = CollectionSettings::new(3, Metric::L2);
    let update = MetadataUpdate {
        key: "k",
        expected_timestamp: Timestamp(9),
        value: Some(b"v"),
    };
    let cases: [(Operation<'_>, &[u8]); _] = [
        (Operation::from_settings(settings), b"\x00\x03\x02"),
        (Operation::DropCollection, b"\x01"),
        (
            Operation::from_write(write),
            b"\x02\x01\x01u\x04\x00\x00\x80\x3f\x02{}\x01\x01d",
        ),
        (
            Operation::SetIndexKind(Some(IndexKind::Graph)),
            b"\x03\x01\x00",
        ),
        (
            Operation::ChangeRows(conditional_write),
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
    let changes = RowChanges {
        conditions: vec![
            Condition {
                collection: Some("c"),
                ..Condition::new("a", Timestamp(9))
            },
            Condition::new("b", Timestamp(8)),
        ],
        ..RowChanges::default()
    };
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
            Operation::DefineCollection(CollectionDefinition {
                settings: Some(settings),
                text_attributes: Some(names.clone()),
                ..CollectionDefinition::default()
            }),
            b"\x0b\x03\x02\x01\x01t",
        ),
        (Operation::from_text_attributes(names), b"\x0c\x01\x01t"),
        (Operation::SetAlias("a"), b"\x0d\x01a"),
        (Operation::DeleteAlias, b"\x0e"),
        (
            Operation::CommitRestore(commit, vec![alias]),
            b"\x0f\x00\x01\x01\x01a\x02",
        ),
        (
            Operation::ChangeRows(changes),
            b"\x07\x00\x00\x00\x02\x00\x01c\x01a\x09\x01b\x08\x00\x00\x00\x00\x00",
        ),
    ];
    for (operation, expected) in cases {
        assert_eq!(operation.get_required_version(), ClusterVersion::V4);
        assert_encoding(operation, ClusterVersion::V4, expected);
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
            Operation::ChangeRows(changes),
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

fn create_all_changes() -> RowChanges<'static> {
    RowChanges {
        write: Write {
            upserts: [Upsert::new("u", &[1.0], "{}")].into(),
            deletes: ["d"].into(),
        },
        cost: Duration::new(3, 4),
        max_row_bytes: Some(5),
        updates: vec![AttributeUpdate {
            id: "a",
            attributes: "{}",
        }],
        conditions: vec![Condition::new("b", Timestamp(9))],
        delete_filter: Some("f"),
        conditional_deletes: vec!["e"],
        delete_if: Some("g"),
        scope: Some("s"),
        ..RowChanges::default()
    }
}

#[test]
fn the_same_changes_have_a_positional_and_a_tagged_encoding() {
    let write = b"\x01\x01u\x04\x00\x00\x80\x3f\x02{}\x01\x01d";
    let positional =
        b"\x01\x01a\x02{}\x01\x01b\x09\x01\x01f\x01\x01e\x01\x01g\x03\x04\x05\x01\x01s";
    let tagged = b"\x02\x03\x04\x03\x01\x05\x04\x01\x01a\x02{}\x05\x01\x01b\x09\x06\x01\x01f\
        \x07\x01\x01e\x08\x01\x01g\x09\x01\x01s\x00";
    for (version, expected) in [
        (ClusterVersion::V4, [&b"\x09"[..], write, positional]),
        (ClusterVersion::V5, [b"\x11\x01", write, tagged]),
    ] {
        let operation = Operation::ChangeRows(create_all_changes());
        assert_encoding(operation, version, &expected.concat());
    }
}

#[test]
fn commands_with_a_tenant_attribute_require_version_5() {
    let definition = CollectionDefinition {
        settings: Some(CollectionSettings::new(3, Metric::L2)),
        tenant_attribute: Some("t".to_owned()),
        ..CollectionDefinition::default()
    };
    let cases: [(_, &[u8]); _] = [
        (
            Operation::DefineCollection(definition),
            b"\x12\x01\x01\x03\x02\x03\x01\x01t\x00",
        ),
        (
            Operation::from_tenant_write(Some("t"), Write::default()),
            b"\x13\x01t\0\0",
        ),
    ];
    for (operation, expected) in cases {
        assert_eq!(operation.get_required_version(), ClusterVersion::V5);
        assert_encoding(operation, ClusterVersion::V5, expected);
    }
}

#[test]
fn tagged_definitions_and_staged_commands_keep_their_encoding() {
    let definition = CollectionDefinition {
        settings: Some(CollectionSettings::new(3, Metric::L2)),
        text_attributes: Some(vec!["t".to_owned()]),
        ..CollectionDefinition::default()
    };
    let expected = b"\x12\x01\x01\x03\x02\x02\x01\x01\x01t\x00";
    assert_encoding(
        Operation::DefineCollection(definition),
        ClusterVersion::V5,
        expected,
    );

    let changes = RowChanges {
        delete_filter: Some("f"),
        ..RowChanges::default()
    };
    let cases: [(_, _, &[u8]); _] = [
        (
            ClusterVersion::V2,
            None,
            b"\x08\x07\0\x02\x09\0\0\0\0\x01\x01f\0\0",
        ),
        (
            ClusterVersion::V3,
            Some(5),
            b"\x0a\x07\0\x02\x09\0\0\0\0\x01\x01f\0\0\x05",
        ),
        (
            ClusterVersion::V5,
            None,
            b"\x08\x07\0\x02\x0a\xff\xff\xff\xff\x0f\x06\x01\x01f\0",
        ),
    ];
    for (version, max_row_bytes, expected) in cases {
        let part = &changes.encode_part(version);
        let staged = StagedCommand {
            write_id: 7,
            action: StagedAction::AddPart { index: 2, part },
            max_row_bytes,
        };
        assert_encoding(Operation::Staged(staged), version, expected);
    }
}

#[test]
fn a_plain_write_has_the_same_encoding_at_every_version() {
    let command = Command {
        request_id: None,
        collection: "c",
        operation: Operation::from_write(create_all_changes().write),
    };
    let bytes = command.encode_at_version(ClusterVersion::CURRENT);
    assert!(Command::is_plain_write(&bytes));
    assert_eq!(bytes, command.encode());
}

#[test]
fn an_unknown_or_repeated_tag_fails_the_decoding() {
    let operations: [(&[u8], _); _] = [
        (b"\x11\x3f\x01\0", "tag 63"),
        (b"\x12\x3f\x01\0", "tag 63"),
        (b"\x11\x06\x01\x01f\x06\0\0", "tag 6"),
        (b"\x11\0\x3f", "1 unknown bytes"),
        (b"\x7f", "variant 127"),
    ];
    for (operation, expected) in operations {
        let error = Command::decode(&[HEADER, operation].concat()).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
    }
    let parts: [&[u8]; _] = [b"\xff\xff\xff\xff\x0f\x3f\x01\0", b"\0\0\0\0\0\0\0\x3f\x01"];
    for part in parts {
        RowChanges::decode_part(part).unwrap_err();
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
