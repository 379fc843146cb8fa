//! Keeps rows whose ids are row numbers from overwriting the rows of another file.

use std::collections::HashMap;

use anyhow::{Result, bail};
use tidegate_core::validation::quote;
use tidegate_proto::{CountRequest, GetRequest, Row, Upsert};

use crate::cluster::{Cluster, create_strong_read_options};

/// This many rows of the largest size fit in one response.
const IDS_PER_REQUEST: usize = 3000;

/// Fails if `collection` has a different row with the id of one of `rows`. An equal row is accepted,
/// so an interrupted import can be repeated.
pub(crate) fn check_generated_ids(
    cluster: &Cluster,
    collection: &str,
    rows: &[&Upsert],
) -> Result<()> {
    for rows in rows.chunks(IDS_PER_REQUEST) {
        let response = cluster.read(GetRequest {
            collection: collection.to_owned(),
            ids: rows.iter().map(|row| row.id.clone()).collect(),
            options: Some(create_strong_read_options()),
        })?;
        let rows: HashMap<_, _> = rows
            .iter()
            .map(|row| (&row.id, (&row.vector, &row.attributes)))
            .collect();
        let is_different = |row: &&Row| rows.get(&row.id) != Some(&(&row.vector, &row.attributes));
        if let Some(row) = response.rows.iter().find(is_different) {
            let row_count = cluster
                .read(CountRequest {
                    collection: collection.to_owned(),
                    options: Some(create_strong_read_options()),
                    ..CountRequest::default()
                })?
                .count;
            bail!(
                "its ids are row numbers, and collection {} has a different row with the id {}; pass --first-id {row_count} to continue after its {row_count} rows, or --overwrite to replace them",
                quote(collection),
                quote(&row.id)
            );
        }
    }
    Ok(())
}
