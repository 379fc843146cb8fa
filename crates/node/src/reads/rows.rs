//! Reads that need no vector index: get, count and scan.

use tidegate_core::limits::{DEFAULT_SCAN_LIMIT, MAX_IDS_PER_REQUEST};
use tidegate_core::validation::{validate_collection_name, validate_id, validate_range};
use tidegate_core::{Result, RowKey};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView, ScanCursor};
use tidegate_proto::{
    CountRequest, CountResponse, GetRequest, GetResponse, Row, ScanRequest, ScanResponse,
};

use super::{LocalRead, ResponseSize, parse_filter};

/// The most rows that a read copies on an I/O thread.
const MAX_INLINE_ROWS: usize = 256;

fn build_row(
    row: tidegate_store::Row<'_>,
    include_vector: bool,
    size: &mut ResponseSize,
) -> Result<Row> {
    let row = copy_row(row, include_vector);
    size.add(row.id.len() + size_of_val(&row.vector[..]) + row.attributes.len())?;
    Ok(row)
}

pub(crate) fn copy_row(row: tidegate_store::Row<'_>, include_vector: bool) -> Row {
    let vector = if include_vector {
        row.vector.read()
    } else {
        &[]
    };
    Row {
        id: row.id.to_owned(),
        vector: vector.to_vec(),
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
        let mut size = ResponseSize::default();
        let mut rows = Vec::with_capacity(self.ids.len());
        for row in view.get_rows(&self.ids)? {
            rows.push(build_row(row, true, &mut size)?);
        }
        Ok(GetResponse {
            rows,
            receipt: None,
        })
    }
}

impl LocalRead for CountRequest {
    type Parsed = Option<Filter>;

    fn parse(&self) -> Result<Option<Filter>> {
        validate_collection_name(&self.collection)?;
        parse_filter(&self.filter)
    }

    fn get_target(&self, _: &Option<Filter>) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_expensive(&self, _: &Option<Filter>, _: &ReadView) -> bool {
        true
    }

    fn execute(
        &self,
        filter: &Option<Filter>,
        view: &ReadView,
        _: &[RowKey],
    ) -> Result<CountResponse> {
        Ok(CountResponse {
            count: view.count_rows(filter.as_ref())? as u64,
            receipt: None,
        })
    }
}

/// The parsed fields of a scan.
pub struct ParsedScan {
    filter: Option<Filter>,
    cursor: ScanCursor,
    limit: usize,
}

impl LocalRead for ScanRequest {
    type Parsed = ParsedScan;

    fn parse(&self) -> Result<ParsedScan> {
        validate_collection_name(&self.collection)?;
        let limit = self.limit.unwrap_or(DEFAULT_SCAN_LIMIT) as usize;
        validate_range("limit", limit, 1, MAX_IDS_PER_REQUEST)?;
        let cursor = if self.cursor.is_empty() {
            ScanCursor::default()
        } else {
            self.cursor.parse()?
        };
        Ok(ParsedScan {
            filter: parse_filter(&self.filter)?,
            cursor,
            limit,
        })
    }

    fn get_target(&self, _: &ParsedScan) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_expensive(&self, _: &ParsedScan, _: &ReadView) -> bool {
        true
    }

    fn execute(&self, scan: &ParsedScan, view: &ReadView, _: &[RowKey]) -> Result<ScanResponse> {
        let page = view.scan_rows(scan.filter.as_ref(), scan.cursor, scan.limit)?;
        let include_vectors = self.include_vectors.unwrap_or(true);
        let mut size = ResponseSize::default();
        let rows = page
            .rows
            .into_iter()
            .map(|row| build_row(row, include_vectors, &mut size));
        Ok(ScanResponse {
            rows: rows.collect::<Result<_>>()?,
            next_cursor: page
                .next_cursor
                .map(|cursor| cursor.to_string())
                .unwrap_or_default(),
            receipt: None,
        })
    }
}
