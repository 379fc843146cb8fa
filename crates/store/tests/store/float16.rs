//! Rows of collections with `vector_type` float16.

use tidegate_core::command::Operation;
use tidegate_core::{CollectionSettings, Command, Error, ErrorCode, Metric, VectorType};
use tidegate_store::Store;

use crate::support::*;

/// The smallest positive integer that float16 lacks.
const VALUE: u32 = 2049;

fn encode_float16_creation(dimension: usize) -> Vec<u8> {
    encode(Operation::from_settings(CollectionSettings {
        vector_type: VectorType::Float16,
        ..CollectionSettings::new(dimension, Metric::L2)
    }))
}

/// Returns the vector of the row "a", and its stored size.
fn read_vector(store: &Store) -> (Vec<f32>, usize) {
    let snapshot = store.pin_latest();
    let row = snapshot
        .find_table(COLLECTION)
        .unwrap()
        .find_rows(&["a"])
        .next()
        .unwrap();
    (row.vector.read().into_owned(), row.vector.get_size_bytes())
}

#[test]
fn rounding_before_and_after_the_log_stores_the_same_row() {
    for dimension in [3, 257] {
        let command = encode_upsert("a", VALUE, dimension);
        let rounded_command = Command::round_to_float16(&command).unwrap();
        assert_eq!(rounded_command.len(), command.len() - 2 * dimension + 2);
        let checksums = [command, rounded_command].map(|command| {
            let directory = tempfile::tempdir().unwrap();
            let (_, mut writer) = open_store(directory.path());
            apply(&mut writer, &encode_float16_creation(dimension)).unwrap();
            apply(&mut writer, &encode_upsert("b", 1, dimension)).unwrap();
            apply(&mut writer, &command).unwrap();
            writer.write_checkpoint(Vec::new()).unwrap();
            let checksum = writer.compute_checksum();
            drop(writer);
            let (store, writer) = open_store(directory.path());
            assert_eq!(
                read_vector(&store),
                (vec![2048.0; dimension], 2 * dimension)
            );
            assert_eq!(writer.compute_checksum(), checksum);
            checksum
        });
        assert_eq!(checksums[0], checksums[1]);
    }
}

#[test]
fn a_rounded_write_never_enters_a_recreated_float32_collection() {
    let (store, mut writer) = Store::open_in_memory();
    let command = add_request_id(
        &encode_upsert("a", VALUE, 4),
        create_request_id(START_MS, 1),
    );
    let rounded_command = Command::round_to_float16(&command).unwrap();
    // Two float32 components have the size of the rounded vector.
    for dimension in [2, 4] {
        let _ = apply(&mut writer, &encode(Operation::DropCollection));
        apply(&mut writer, &encode_creation(dimension)).unwrap();
        assert_eq!(
            apply(&mut writer, &rounded_command),
            Err(Error::vector_type_changed())
        );
    }
    apply(&mut writer, &command).unwrap();
    assert_eq!(read_vector(&store), (vec![VALUE as f32; 4], 16));
}

#[test]
fn a_float32_vector_of_the_stored_size_has_the_wrong_dimension() {
    let (_, mut writer) = Store::open_in_memory();
    apply(&mut writer, &encode_float16_creation(4)).unwrap();
    let error = apply(&mut writer, &encode_upsert("a", 1, 2)).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument);
    assert!(error.message.contains("has dimension 2"), "{error}");
}
