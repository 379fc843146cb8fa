//! Reads that need no vector index: get, count and scan.

use tidegate_core::Result;
use tidegate_core::limits::{DEFAULT_SCAN_LIMIT, MAX_IDS_PER_REQUEST};
use tidegate_core::preemption::yield_thread;
use tidegate_core::validation::{validate_collection_name, validate_id, validate_range};
use tidegate_filter::{Filter, Projection, Scope};
use tidegate_index::{ReadTarget, ReadView, ScanCursor};
use tidegate_proto::{
    AttributeNames, CountRequest, CountResponse, GetRequest, GetResponse, Row, ScanRequest,
    ScanResponse,
};

use super::{LocalRead, ResponseSize, parse_filter};

/// The most rows that a read copies on an I/O thread.
const MAX_INLINE_ROWS: usize = 256;

/// The parts of each row that a read returns.
pub struct RowFormat {
    include_vectors: bool,
    include_attributes: bool,
    projection: Option<Projection>,
}

impl RowFormat {
    fn parse(
        include_vectors: Option<bool>,
        include_attributes: Option<bool>,
        names: Option<&AttributeNames>,
    ) -> Result<Self> {
        Ok(Self {
            include_vectors: include_vectors.unwrap_or(true),
            include_attributes: include_attributes.unwrap_or(true),
            projection: names
                .map(|list| Projection::parse(&list.names))
                .transpose()?,
        })
    }

    fn copy_row(&self, row: tidegate_store::Row<'_>) -> Row {
        let mut copy = Row {
            id: row.id.to_owned(),
            commit_timestamp: row.commit_timestamp.0,
            ..Row::default()
        };
        if self.include_vectors {
            copy.vector = row.vector.read().into_owned();
        }
        if self.include_attributes {
            copy.attributes = row
                .attributes
                .project(self.projection.as_ref())
                .into_owned();
        }
        copy
    }

    fn build_row(&self, row: tidegate_store::Row<'_>, size: &mut ResponseSize) -> Result<Row> {
        if self.projection.is_some() {
            // The response may stay too small to yield for its size.
            yield_thread()?;
        }
        let row = self.copy_row(row);
        size.add(row.id.len() + size_of_val(&row.vector[..]) + row.attributes.len())?;
        Ok(row)
    }
}

/// The parsed fields of a get.
pub struct ParsedGet {
    scope: Option<Scope>,
    format: RowFormat,
}

impl LocalRead for GetRequest {
    type Parsed = ParsedGet;

    fn parse(&self) -> Result<ParsedGet> {
        validate_collection_name(&self.collection)?;
        validate_range("number of ids", self.ids.len(), 0, MAX_IDS_PER_REQUEST)?;
        self.ids
            .iter()
            .enumerate()
            .try_for_each(|(index, id)| validate_id(format_args!("ids[{index}]"), id))?;
        Ok(ParsedGet {
            scope: Scope::parse_field(self.options.as_ref().map_or("", |options| &options.scope))?,
            format: RowFormat::parse(
                self.include_vectors,
                self.include_attributes,
                self.attribute_names.as_ref(),
            )?,
        })
    }

    fn get_target(&self, _: &ParsedGet) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_bulk(&self, _: &ParsedGet, _: &ReadView) -> bool {
        self.ids.len() > MAX_INLINE_ROWS
    }

    fn execute(
        &self,
        ParsedGet { scope, format }: &ParsedGet,
        view: &ReadView,
    ) -> Result<GetResponse> {
        let mut size = ResponseSize::default();
        let mut rows = Vec::with_capacity(self.ids.len());
        for row in view.get_rows(&self.ids)? {
            if scope
                .iter()
                .all(|scope| row.attributes.matches(scope.get_filter()))
            {
                rows.push(format.build_row(row, &mut size)?);
            }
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

    fn get_filter_text(&self) -> &str {
        &self.filter
    }

    fn get_target(&self, _: &Option<Filter>) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_bulk(&self, _: &Option<Filter>, _: &ReadView) -> bool {
        true
    }

    fn execute(&self, filter: &Option<Filter>, view: &ReadView) -> Result<CountResponse> {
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
    format: RowFormat,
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
            format: RowFormat::parse(
                self.include_vectors,
                self.include_attributes,
                self.attribute_names.as_ref(),
            )?,
        })
    }

    fn get_filter_text(&self) -> &str {
        &self.filter
    }

    fn get_target(&self, _: &ParsedScan) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_bulk(&self, _: &ParsedScan, _: &ReadView) -> bool {
        true
    }

    fn execute(&self, scan: &ParsedScan, view: &ReadView) -> Result<ScanResponse> {
        let page = view.scan_rows(scan.filter.as_ref(), scan.cursor, scan.limit)?;
        let format = &scan.format;
        for row in page.rows.iter().filter(|_| format.include_attributes) {
            if row
                .attributes
                .is_read_by_projection(format.projection.as_ref())
            {
                row.attributes.prefetch();
            }
        }
        let mut size = ResponseSize::default();
        let rows = page
            .rows
            .into_iter()
            .map(|row| format.build_row(row, &mut size));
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
