//! Builds log commands.

use std::ops::Range;

use rand::prelude::*;
use tidegate_core::command::{AttributeUpdate, Condition, Operation, RowChanges, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, IndexKind, Metric, Timestamp};
use tidegate_store::Snapshot;

use crate::cluster::START_MS;

/// Is never dropped, so that a layout can place it by neighborhood.
pub const NOTES: &str = "notes";
pub const NAMES: [&str; 3] = [NOTES, "drafts", "scratch"];
/// One dimension whose vectors stay in memory, and one whose vectors are served from files.
pub const DIMENSIONS: [usize; 2] = [8, 260];
const ID_COUNT: usize = 300;

pub fn encode<'a>(collection: &'a str, operation: Operation<'a>) -> Vec<u8> {
    Command {
        request_id: None,
        collection,
        operation,
    }
    .encode()
}

fn describe_creation<'a>(dimension: usize) -> Operation<'a> {
    Operation::from_settings(CollectionSettings::new(dimension, Metric::L2))
}

pub fn encode_creation(dimension: usize) -> Vec<u8> {
    encode(NOTES, describe_creation(dimension))
}

/// Encodes one write of random vectors to the rows `ids` of [`NOTES`].
pub fn encode_upserts(ids: Range<usize>, dimension: usize, team: u32) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(ids.start as u64 ^ u64::from(team) << 32);
    let rows: Vec<_> = ids
        .map(|id| (id.to_string(), generate_vector(&mut random, dimension)))
        .collect();
    let attributes = format_team(team);
    let upserts = rows
        .iter()
        .map(|(id, vector)| Upsert::new(id, vector, &attributes))
        .collect();
    encode(
        NOTES,
        Operation::from_write(Write {
            upserts,
            ..Write::default()
        }),
    )
}

pub fn encode_team_deletion(team: u32) -> Vec<u8> {
    let filter = format_team(team);
    let write = RowChanges {
        delete_filter: Some(&filter),
        has_version_1_semantics: true,
        ..RowChanges::default()
    };
    encode(NOTES, Operation::ChangeRows(write))
}

pub fn format_team(team: u32) -> String {
    format!(r#"{{"team":{team}}}"#)
}

pub fn generate_vector(random: &mut StdRng, dimension: usize) -> Vec<f32> {
    (0..dimension).map(|_| random.random()).collect()
}

/// Returns any kind of command. Most succeed on `snapshot`.
pub fn generate_command(random: &mut StdRng, snapshot: &Snapshot) -> Vec<u8> {
    let name = *NAMES.choose(random).unwrap();
    let table = snapshot.find_table(name);
    let dimension = match table.filter(|_| random.random_bool(0.97)) {
        Some(table) => table.get_collection().settings.dimension,
        None => *DIMENSIONS.choose(random).unwrap(),
    };
    // Squaring makes the low ids hot.
    let ids: [String; 8] = std::array::from_fn(|_| {
        ((random.random::<f64>().powi(2) * ID_COUNT as f64) as usize).to_string()
    });
    let vectors: [_; 3] = std::array::from_fn(|_| generate_vector(random, dimension));
    let team = format_team(random.random_range(0..8));
    let upserts = ids.iter().zip(&vectors).take(random.random_range(0..4));
    let write = Write {
        upserts: upserts
            .map(|(id, vector)| Upsert::new(id, vector, &team))
            .collect(),
        deletes: ids[3..random.random_range(3..5)]
            .iter()
            .map(String::as_str)
            .collect(),
    };
    let operation = match random.random_range(0..200) {
        0..3 if name != NOTES => Operation::DropCollection,
        3 => Operation::SetIndexKind(random.random_bool(0.5).then_some(IndexKind::Graph)),
        4..30 => describe_creation(dimension),
        30..70 => {
            let row = table.and_then(|table| table.get_row(table.find_by_id(&ids[6])?));
            let commit_timestamp = row.map_or(Timestamp::ZERO, |row| row.commit_timestamp);
            let update = AttributeUpdate {
                id: &ids[5],
                attributes: r#"{"open":true}"#,
            };
            Operation::ChangeRows(RowChanges {
                write,
                updates: Vec::from_iter(random.random_bool(0.5).then_some(update)),
                conditions: vec![Condition {
                    collection: None,
                    id: &ids[6],
                    commit_timestamp,
                    has_foreign_tenant: false,
                }],
                delete_filter: random.random_bool(0.1).then_some(&team),
                has_version_1_semantics: true,
                ..RowChanges::default()
            })
        }
        _ => Operation::from_write(write),
    };
    let request_id = uuid::Builder::from_unix_timestamp_millis(START_MS, &random.random());
    Command {
        request_id: Some(request_id.into_uuid().into_bytes()),
        collection: name,
        operation,
    }
    .encode()
}
