//! Reads that need no vector index: get, count and scan.

use std::borrow::Cow;

use tidegate_core::limits::{DEFAULT_SCAN_LIMIT, MAX_IDS_PER_REQUEST};
use tidegate_core::preemption::yield_thread;
use tidegate_core::tenant::decode_id;
use tidegate_core::validation::{validate_collection_name, validate_id, validate_range};
use tidegate_core::{Error, Result};
use tidegate_filter::{Filter, Projection, Scope, parse_tenant};
use tidegate_index::{ReadTarget, ReadView, ScanCursor};
use tidegate_proto::{
    AttributeNames, CountRequest, CountResponse, GetRequest, GetResponse, ReadOptions, Row,
    ScanRequest, ScanResponse,
};

use super::{LocalRead, ResponseSize, parse_filter};
use crate::tenant::{Tenant, require_tenant, validate_tenant_field};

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

    fn copy_row(&self, row: tidegate_store::Row<'_>, has_tenants: bool) -> Row {
        let decoded = has_tenants.then(|| decode_id(row.id)).flatten();
        let (tenant, id) = decoded.unwrap_or(("", row.id));
        let mut copy = Row {
            id: id.to_owned(),
            tenant: tenant.to_owned(),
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

    fn build_row(
        &self,
        row: tidegate_store::Row<'_>,
        has_tenants: bool,
        size: &mut ResponseSize,
    ) -> Result<Row> {
        if self.projection.is_some() {
            // The response may stay too small to yield for its size.
            yield_thread()?;
        }
        let row = self.copy_row(row, has_tenants);
        size.add(
            row.id.len() + row.tenant.len() + size_of_val(&row.vector[..]) + row.attributes.len(),
        )?;
        Ok(row)
    }
}

/// The parsed fields of a get.
pub struct ParsedGet {
    scope: Option<Scope>,
    format: RowFormat,
}

fn list_stored_ids<'a>(
    request: &'a GetRequest,
    scope: Option<&Scope>,
    view: &ReadView,
) -> Result<Cow<'a, [String]>> {
    let Some(attribute) = view.get_collection()?.tenant_attribute else {
        let tenant = request.id_tenants.first().unwrap_or(&request.tenant);
        return Tenant::select_in_view(view, tenant, scope)
            .map(|_| Cow::Borrowed(&request.ids[..]));
    };
    let encode_id = |(index, id): (usize, &String)| {
        let tenant = request.id_tenants.get(index).unwrap_or(&request.tenant);
        let tenant = Tenant::select(attribute, tenant, scope)?;
        Ok(tenant
            .ok_or_else(|| require_tenant("ids", attribute))?
            .encode_id(id))
    };
    request.ids.iter().enumerate().map(encode_id).collect()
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
        validate_tenant_field(&self.tenant)?;
        if !self.id_tenants.is_empty()
            && (self.id_tenants.len() != self.ids.len() || !self.tenant.is_empty())
        {
            return Err(Error::invalid_argument(format!(
                "id_tenants excludes tenant and needs one element for each of the {} ids, got {}",
                self.ids.len(),
                self.id_tenants.len()
            )));
        }
        for (index, tenant) in self.id_tenants.iter().enumerate() {
            parse_tenant(format_args!("id_tenants[{index}]"), tenant)?;
        }
        Ok(ParsedGet {
            scope: parse_scope(self.options.as_ref())?,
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
        let (ids, has_tenants) = (
            list_stored_ids(self, scope.as_ref(), view)?,
            view.has_tenants(),
        );
        for row in view.get_rows(&ids)? {
            if scope
                .iter()
                .all(|scope| row.attributes.matches(scope.get_filter()))
            {
                rows.push(format.build_row(row, has_tenants, &mut size)?);
            }
        }
        Ok(GetResponse {
            rows,
            receipt: None,
        })
    }
}

fn parse_scope(options: Option<&ReadOptions>) -> Result<Option<Scope>> {
    Scope::parse_field(options.map_or("", |options| &options.scope))
}

/// The fields that select the rows of a count or a scan.
pub struct RowSelection {
    filter: Option<Filter>,
    scope: Option<Scope>,
}

impl RowSelection {
    fn parse(filter: &str, tenant: &str, options: Option<&ReadOptions>) -> Result<Self> {
        validate_tenant_field(tenant)?;
        Ok(Self {
            filter: parse_filter(filter)?,
            scope: parse_scope(options)?,
        })
    }

    /// Returns the filter on `view` of a request with the field `tenant`.
    fn resolve_filter(&self, tenant: &str, view: &ReadView) -> Result<Option<Filter>> {
        Ok(
            match Tenant::select_in_view(view, tenant, self.scope.as_ref())? {
                Some(tenant) => Some(tenant.restrict_filter(self.filter.as_ref())),
                None => self.filter.clone(),
            },
        )
    }
}

impl LocalRead for CountRequest {
    type Parsed = RowSelection;

    fn parse(&self) -> Result<RowSelection> {
        validate_collection_name(&self.collection)?;
        RowSelection::parse(&self.filter, &self.tenant, self.options.as_ref())
    }

    fn get_filter_text(&self) -> &str {
        &self.filter
    }

    fn get_target(&self, _: &RowSelection) -> ReadTarget<'_> {
        ReadTarget::Rows(&self.collection)
    }

    fn is_bulk(&self, _: &RowSelection, _: &ReadView) -> bool {
        true
    }

    fn execute(&self, selection: &RowSelection, view: &ReadView) -> Result<CountResponse> {
        let filter = selection.resolve_filter(&self.tenant, view)?;
        Ok(CountResponse {
            count: view.count_rows(filter.as_ref())? as u64,
            receipt: None,
        })
    }
}

/// The parsed fields of a scan.
pub struct ParsedScan {
    selection: RowSelection,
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
            selection: RowSelection::parse(&self.filter, &self.tenant, self.options.as_ref())?,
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
        let filter = scan.selection.resolve_filter(&self.tenant, view)?;
        let page = view.scan_rows(filter.as_ref(), scan.cursor, scan.limit)?;
        let format = &scan.format;
        for row in page.rows.iter().filter(|_| format.include_attributes) {
            if row
                .attributes
                .is_read_by_projection(format.projection.as_ref())
            {
                row.attributes.prefetch();
            }
        }
        let (mut size, has_tenants) = (ResponseSize::default(), view.has_tenants());
        let rows = page
            .rows
            .into_iter()
            .map(|row| format.build_row(row, has_tenants, &mut size));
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
