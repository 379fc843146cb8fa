//! Reads of rows by id.

use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::validation::{validate_collection_name, validate_id, validate_range};
use tidegate_core::{Result, RowKey};
use tidegate_index::{ReadTarget, ReadView};
use tidegate_proto::{GetRequest, GetResponse, Row};

use super::LocalRead;

/// The most rows that a read copies on an I/O thread.
const MAX_INLINE_ROWS: usize = 256;

fn build_row(row: tidegate_store::Row<'_>) -> Row {
    Row {
        id: row.id.to_owned(),
        vector: row.vector.to_vec(),
        attributes: row.attributes.to_owned(),
        commit_timestamp: row.commit_timestamp.0,
    }
}

impl LocalRead for GetRequest {
    type Parsed = ();

    fn parse(&self) -> Result<()> {
        validate_collection_name(&self.collection)?;
        validate_range("number of ids", self.ids.len(), 0, MAX_IDS_PER_REQUEST)?;
        self.ids
            .iter()
            .enumerate()
            .try_for_each(|(index, id)| validate_id(format_args!("ids[{index}]"), id))
    }

    fn get_target(&self, (): &()) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_expensive(&self, (): &(), _: &ReadView) -> bool {
        self.ids.len() > MAX_INLINE_ROWS
    }

    fn execute(&self, (): &(), view: &ReadView, _: &[RowKey]) -> Result<GetResponse> {
        view.get_collection()?;
        let mut rows = Vec::with_capacity(self.ids.len());
        for id in &self.ids {
            rows.extend(view.get_row(id)?.map(build_row));
        }
        Ok(GetResponse {
            rows,
            receipt: None,
        })
    }
}
