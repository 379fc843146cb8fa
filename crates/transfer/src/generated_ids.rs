//! Keeps rows whose ids are row numbers from overwriting the rows of another file.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use tidegate_client::Session;
use tidegate_core::validation::quote;
use tidegate_core::{ErrorCode, VectorType};
use tidegate_proto::{Condition, ScanRequest, Upsert, WriteRequest};

use crate::cluster::{
    Cluster, IDS_PER_REQUEST, create_strong_read_options, fetch_rows, write_with_retries,
};

#[derive(Debug, thiserror::Error)]
#[error("its ids are row numbers, and collection {} has a different row with the id {}", quote(.collection), quote(.id))]
pub(crate) struct IdConflict {
    collection: String,
    id: String,
}

impl IdConflict {
    /// Returns the number after the largest that is an id in the collection.
    pub fn find_next_id(&self, cluster: &Cluster) -> Result<i64> {
        let (mut next_id, mut cursor) = (0, String::new());
        loop {
            let page = cluster.read(ScanRequest {
                collection: self.collection.clone(),
                limit: Some(IDS_PER_REQUEST as u32),
                cursor,
                include_vectors: Some(false),
                options: Some(create_strong_read_options()),
                ..ScanRequest::default()
            })?;
            next_id = page
                .rows
                .iter()
                .filter_map(|row| row.id.parse::<i64>().ok()?.checked_add(1))
                .fold(next_id, i64::max);
            cursor = page.next_cursor;
            if cursor.is_empty() {
                return Ok(next_id);
            }
        }
    }
}

/// Returns the ids of those `rows` that `collection` already has, so that an interrupted import can
/// be repeated. A different row with such an id gives an [`IdConflict`].
pub(crate) async fn find_stored_ids(
    session: &Session,
    collection: &str,
    vector_type: VectorType,
    rows: Vec<&Upsert>,
) -> Result<HashSet<String>> {
    let mut stored_ids = HashSet::new();
    for rows in rows.chunks(IDS_PER_REQUEST) {
        let ids = Vec::from_iter(rows.iter().map(|row| row.id.clone()));
        let stored_rows = fetch_rows(session, collection, &ids, true).await?;
        let rows: HashMap<_, _> = rows.iter().map(|row| (&row.id, row)).collect();
        for row in stored_rows {
            let is_equal = rows.get(&row.id).is_some_and(|input| {
                let rounded = vector_type.round_vector(&input.vector);
                *rounded.as_ref().unwrap_or(&input.vector) == row.vector
                    && input.attributes == row.attributes
            });
            if !is_equal {
                return Err(IdConflict {
                    collection: collection.to_owned(),
                    id: row.id,
                }
                .into());
            }
            stored_ids.insert(row.id);
        }
    }
    Ok(stored_ids)
}

/// Writes the upserts of `request` without replacing a row. See [`find_stored_ids`].
pub(crate) async fn insert_rows(
    session: Session,
    vector_type: VectorType,
    mut request: WriteRequest,
) -> Result<()> {
    while !request.upserts.is_empty() {
        let require_absence = |row: &Upsert| Condition {
            collection: String::new(),
            id: row.id.clone(),
            commit_timestamp: 0,
        };
        request.conditions = request.upserts.iter().map(require_absence).collect();
        let error = match write_with_retries(session.clone(), request.clone()).await {
            Err(error) if error.code == ErrorCode::FailedPrecondition => error,
            result => return Ok(result.map(drop)?),
        };
        let rows = request.upserts.iter().collect();
        let stored_ids = find_stored_ids(&session, &request.collection, vector_type, rows).await?;
        if stored_ids.is_empty() {
            return Err(error.into());
        }
        request.upserts.retain(|row| !stored_ids.contains(&row.id));
    }
    Ok(())
}
