//! The incremental checksum.

use tidegate_core::command::{MetadataUpdate, Operation, Upsert, Write};
use tidegate_core::{IndexKind, Timestamp};
use tidegate_store::{Checksum, ChecksumSample, Store};

use crate::support::*;

/// Returns the checksum of a collection of dimension 2 after `commands`.
fn compute_checksum_after(commands: &[Vec<u8>]) -> Checksum {
    let (_, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_creation(2)).unwrap();
    for command in commands {
        apply(&mut writer, command).unwrap();
    }
    writer.compute_checksum()
}

fn encode_rows(rows: &[(&str, [f32; 2], &str)]) -> Vec<u8> {
    let upserts = rows
        .iter()
        .map(|(id, vector, attributes)| Upsert::new(id, vector, attributes));
    encode(Operation::from_write(Write {
        upserts: upserts.collect(),
        ..Write::default()
    }))
}

#[test]
fn every_part_of_the_content_changes_the_checksum() {
    let (first, second) = (("a", [1.0, 2.0], "{}"), ("b", [3.0, 4.0], "{}"));
    let rows = encode_rows(&[first, second]);
    let metadata = Operation::SetMetadata(MetadataUpdate {
        key: "key",
        expected_timestamp: Timestamp::ZERO,
        value: Some(b"value"),
    });
    let checksums = [
        vec![rows.clone()],
        vec![rows.clone(), encode_delete("b")],
        vec![encode_rows(&[first, ("c", second.1, "{}")])],
        vec![encode_rows(&[first, ("b", [4.0, 3.0], "{}")])],
        vec![encode_rows(&[first, ("b", second.1, r#"{"k":1}"#)])],
        vec![encode_rows(&[("a", second.1, "{}"), ("b", first.1, "{}")])],
        // Only the commit timestamps differ.
        vec![rows.clone(), rows.clone()],
        vec![
            rows.clone(),
            encode(Operation::SetIndexKind(Some(IndexKind::Graph))),
        ],
        vec![rows, encode(metadata)],
    ]
    .map(|commands| compute_checksum_after(&commands));
    for (index, checksum) in checksums.iter().enumerate() {
        assert!(!checksums[..index].contains(checksum), "case {index}");
    }
    let reordered = [
        encode_rows(&[second, ("c", [5.0, 6.0], "{}"), first]),
        encode_delete("c"),
    ];
    assert_eq!(compute_checksum_after(&reordered), checksums[0]);
}

#[test]
fn a_loaded_checkpoint_has_the_checksum_of_the_store_that_wrote_it() {
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let (mut reference, mut writer) =
            (Store::open_in_memory().1, open_store(directory.path()).1);
        for round in 0..4 {
            for writer in [&mut reference, &mut writer] {
                apply(writer, &encode_creation(dimension)).unwrap();
                upsert_rows(writer, 100 * round..100 * round + 150, round, dimension);
                apply(writer, &encode_delete(&round.to_string())).unwrap();
            }
            assert_eq!(writer.compute_checksum(), reference.compute_checksum());
            writer.write_checkpoint(Vec::new()).unwrap();
            drop(writer);
            writer = open_store(directory.path()).1;
            assert_eq!(writer.compute_checksum(), reference.compute_checksum());
        }
    }
}

#[test]
fn an_agreed_timestamp_lies_between_the_applied_and_the_next_change() {
    let last = Timestamp(START.0 - 1);
    let find = ChecksumSample::find_timestamp;
    assert_eq!(find(last, START), Some(last));
    assert_eq!(find(Timestamp::ZERO, START.next()), Some(last));
    assert_eq!(find(Timestamp(last.0 - 1), last), None);
    assert_eq!(find(START, START.next()), None);
    assert_eq!(find(Timestamp::ZERO, Timestamp(5)), None);
}
