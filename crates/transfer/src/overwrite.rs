//! Keeps a delayed batch of a killed import from overwriting newer rows, or inserting deleted ones.
//!
//! Each upsert requires the version that its row had just before it was sent, and that no later delete
//! covers it. A running import reads the versions again after a conflict, and a killed one cannot.

use std::collections::HashMap;

use anyhow::{Result, bail};
use tidegate_client::Session;
use tidegate_core::tenant::quote_stored_id;
use tidegate_core::{ErrorCode, SessionToken, VectorType};
use tidegate_proto::{Condition, Upsert, WriteRequest};
use tokio::time::Instant;

use crate::cluster::{RETRY_TIMEOUT, fetch_rows, write_with_retries};
use crate::generated_ids::find_stored_ids;
use crate::pending_writes::is_unknown_outcome;
use crate::tenants::Target;

/// After this many refusals without a visible change of the row, their cause is no conflict.
const MAX_UNEXPLAINED_REFUSALS: usize = 8;

/// Returns the conditions that hold until a row of `request` changes.
async fn fetch_conditions(
    session: &Session,
    target: &Target,
    request: &WriteRequest,
) -> Result<Vec<Condition>> {
    let ids = Vec::from_iter(request.upserts.iter().map(|row| row.id.clone()));
    let rows = match fetch_rows(session, target, &ids, false).await {
        // Below cluster version 4, a response cannot leave out the attributes.
        Err(error) if error.code == ErrorCode::FailedPrecondition => {
            fetch_rows(session, target, &ids, true).await?
        }
        rows => rows?,
    };
    let timestamps: HashMap<_, _> = rows
        .iter()
        .map(|row| (&row.id, row.commit_timestamp))
        .collect();
    let create_condition = |row: &Upsert| Condition {
        id: row.id.clone(),
        commit_timestamp: timestamps.get(&row.id).copied().unwrap_or(0),
        ..Condition::default()
    };
    Ok(request.upserts.iter().map(create_condition).collect())
}

fn require_absence(row: &Upsert) -> Condition {
    Condition {
        id: row.id.clone(),
        ..Condition::default()
    }
}

/// Writes the upserts of `request`, whose ids are distinct, over whatever rows are stored. With
/// `insert_only_type`, that of the collection, it replaces no row; see [`find_stored_ids`].
pub(crate) async fn write_rows(
    session: &Session,
    target: &Target,
    mut request: WriteRequest,
    insert_only_type: Option<VectorType>,
) -> Result<()> {
    let (deadline, mut unexplained_count) = (Instant::now() + RETRY_TIMEOUT, 0);
    while !request.upserts.is_empty() {
        let conditions = match insert_only_type {
            Some(_) => request.upserts.iter().map(require_absence).collect(),
            None => fetch_conditions(session, target, &request).await?,
        };
        let is_unchanged = conditions == request.conditions;
        unexplained_count = if is_unchanged {
            unexplained_count + 1
        } else {
            0
        };
        request.conditions = conditions;
        let token: SessionToken = session.get_token().parse()?;
        request.read_watermark = Some(token.get_timestamp().0);
        let error =
            match write_with_retries(session.clone(), target.decode_ids(request.clone())).await {
                Err(error) if error.code == ErrorCode::FailedPrecondition => error,
                result => return Ok(result.map(drop)?),
            };
        if let Some(vector_type) = insert_only_type {
            let rows = request.upserts.iter().collect();
            let ids = find_stored_ids(session, target, vector_type, rows).await?;
            request.upserts.retain(|row| !ids.contains(&row.id));
            if !ids.is_empty() {
                continue;
            }
        }
        if request.upserts.len() > 1 {
            let second_half = WriteRequest {
                upserts: request.upserts.split_off(request.upserts.len() / 2),
                collection: request.collection.clone(),
                ..WriteRequest::default()
            };
            // Both halves end before an error is returned, so that neither commits afterwards.
            let writes = [request, second_half]
                .map(|half| write_rows(session, target, half, insert_only_type));
            let results = Box::pin(futures::future::join_all(writes)).await;
            let errors = results.into_iter().filter_map(Result::err);
            return errors.max_by_key(is_unknown_outcome).map_or(Ok(()), Err);
        }
        if error.is_deleted_since_read() {
            unexplained_count = 0;
        } else if unexplained_count == MAX_UNEXPLAINED_REFUSALS {
            return Err(error.into());
        }
        if Instant::now() > deadline {
            bail!(
                "another client has changed or deleted row {} during every attempt for {RETRY_TIMEOUT:?}; \
                 pause that client, and repeat the import",
                quote_stored_id(&request.upserts[0].id, target.has_tenants)
            );
        }
    }
    Ok(())
}
