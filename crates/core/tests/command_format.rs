//! Pins what cluster version 1 can hold in its log. Anything else needs a later version.

use serde::de::DeserializeOwned;
use tidegate_core::command::{
    AttributeUpdate, Condition, ConditionalWrite, MetadataUpdate, Operation, Upsert, Write,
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
            id: "b",
            commit_timestamp: Timestamp(9),
        }],
        delete_filter: Some("f"),
    };
    let settings = CollectionSettings {
        dimension: 3,
        metric: Metric::L2,
    };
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
