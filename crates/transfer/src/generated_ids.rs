//! Keeps rows whose ids are row numbers from overwriting the rows of another file.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use tidegate_client::Session;
use tidegate_core::VectorType;
use tidegate_core::tenant::quote_stored_id;
use tidegate_core::validation::quote;
use tidegate_proto::{ScanRequest, Upsert};

use crate::cluster::{Cluster, IDS_PER_REQUEST, create_strong_read_options, fetch_rows};
use crate::tenants::Target;

#[derive(Debug, thiserror::Error)]
#[error("its ids are row numbers, and collection {} has a different row with the id {}", quote(&.target.collection), quote_stored_id(.id, .target.has_tenants))]
pub(crate) struct IdConflict {
    target: Target,
    id: String,
}

impl IdConflict {
    /// Returns the number after the largest that is an id in the collection, or in the row's tenant.
    pub fn find_next_id(&self, cluster: &Cluster) -> Result<i64> {
        let (mut next_id, mut cursor) = (0, String::new());
        loop {
            let page = cluster.read(ScanRequest {
                collection: self.target.collection.clone(),
                tenant: self.target.split_id(&self.id).0.to_owned(),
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

/// Returns the ids of those `rows` that `target` already has, so that an interrupted import can
/// be repeated. A different row with such an id gives an [`IdConflict`].
pub(crate) async fn find_stored_ids(
    session: &Session,
    target: &Target,
    vector_type: VectorType,
    rows: Vec<&Upsert>,
) -> Result<HashSet<String>> {
    let mut stored_ids = HashSet::new();
    for rows in rows.chunks(IDS_PER_REQUEST) {
        let ids = Vec::from_iter(rows.iter().map(|row| row.id.clone()));
        let stored_rows = fetch_rows(session, target, &ids, true).await?;
        let rows: HashMap<_, _> = rows.iter().map(|row| (&row.id, row)).collect();
        for row in stored_rows {
            let is_equal = rows.get(&row.id).is_some_and(|input| {
                let rounded = vector_type.round_vector(&input.vector);
                *rounded.as_ref().unwrap_or(&input.vector) == row.vector
                    && input.attributes == row.attributes
            });
            if !is_equal {
                return Err(IdConflict {
                    target: target.clone(),
                    id: row.id,
                }
                .into());
            }
            stored_ids.insert(row.id);
        }
    }
    Ok(stored_ids)
}
