//! Paged scans, in the order of row keys.
//!
//! That order depends only on the ids, so a cursor is valid on every replica and at every
//! watermark. A row that exists throughout a scan is returned exactly once.

use std::fmt;
use std::str::FromStr;

use tidegate_core::limits::MAX_IDS_PER_REQUEST;
use tidegate_core::preemption::yield_thread;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, Result, RowKey};
use tidegate_filter::Filter;
use tidegate_store::{Row, Slot, TableView};

use super::ReadView;
use super::parallel::compute_chunk_length;

/// A page ends early once its rows exceed this size.
const MAX_PAGE_BYTES: usize = 16 << 20;

/// The position from which a scan continues. Its text form is 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScanCursor(u64);

impl fmt::Display for ScanCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for ScanCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let cursor = u64::from_str_radix(text, 16).ok().map(Self);
        cursor
            .filter(|cursor| cursor.to_string() == text)
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "cursor must be the next_cursor of a scan, got {}",
                    quote(text)
                ))
            })
    }
}

/// One page of a scan.
#[derive(Debug)]
pub struct ScanPage<'a> {
    /// The rows.
    pub rows: Vec<Row<'a>>,
    /// Absent on the last page.
    pub next_cursor: Option<ScanCursor>,
}

impl ReadView {
    /// Returns up to `limit` rows that pass `filter`, from `cursor` on. A scan starts at the
    /// default cursor.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `limit` is not from 1 to 10,000, and `NOT_FOUND`.
    pub fn scan_rows(
        &self,
        filter: Option<&Filter>,
        cursor: ScanCursor,
        limit: usize,
    ) -> Result<ScanPage<'_>> {
        validate_range("limit", limit, 1, MAX_IDS_PER_REQUEST)?;
        let table = self.get_table()?;
        let filter = filter.filter(|filter| !filter.is_empty());
        let candidates =
            filter.and_then(|filter| self.read_attributes()?.select(filter).to_distinct_slots());

        // Walking the keys passes rows / matches rows for each match. Sorting visits every match.
        let is_sorting_cheaper = |match_count: usize| {
            match_count.saturating_mul(match_count) <= limit * table.get_row_count()
        };
        if let Some(slots) = candidates
            .as_ref()
            .filter(|slots| is_sorting_cheaper(slots.count_slots()))
        {
            let later_rows = table
                .read_rows(stop_if_cancelled(
                    slots.iter().collect::<Vec<_>>().into_iter(),
                    filter,
                ))
                .filter(|(_, row)| RowKey::from_id(row.id).0 >= cursor.0);
            let mut rows = Vec::from_iter(read_keyed_rows(
                table,
                later_rows.map(|(slot, _)| slot),
                filter,
            ));
            rows.sort_unstable_by_key(|(key, _)| *key);
            return Ok(fill_page(rows.into_iter(), limit));
        }
        let slots = stop_if_cancelled(
            table.scan_by_key(RowKey(cursor.0)).map(|(_, slot)| slot),
            filter,
        );
        let slots =
            slots.filter(move |&slot| candidates.as_ref().is_none_or(|slots| slots.contains(slot)));
        Ok(fill_page(read_keyed_rows(table, slots, filter), limit))
    }
}

/// Ends `slots` early if the executor cancels the read, which also discards the page.
fn stop_if_cancelled(
    slots: impl Iterator<Item = Slot>,
    filter: Option<&Filter>,
) -> impl Iterator<Item = Slot> {
    let chunk_length = compute_chunk_length(filter);
    slots
        .zip(1_usize..)
        .take_while(move |(_, count)| !count.is_multiple_of(chunk_length) || yield_thread().is_ok())
        .map(|(slot, _)| slot)
}

fn read_keyed_rows<'a>(
    table: TableView<'a>,
    slots: impl Iterator<Item = Slot>,
    filter: Option<&Filter>,
) -> impl Iterator<Item = (u64, Row<'a>)> {
    table
        .read_matching_rows(slots, filter)
        .map(|(_, row)| (RowKey::from_id(row.id).0, row))
}

/// Takes a page from `rows`, which ascend by key.
fn fill_page<'a>(rows: impl Iterator<Item = (u64, Row<'a>)>, limit: usize) -> ScanPage<'a> {
    let mut page = ScanPage {
        rows: Vec::new(),
        next_cursor: None,
    };
    let (mut page_bytes, mut last_key) = (0, None);
    for (key, row) in rows {
        // A cursor cannot point between two ids whose keys collide, so those share a page.
        if (page.rows.len() >= limit || page_bytes >= MAX_PAGE_BYTES) && last_key != Some(key) {
            page.next_cursor = Some(ScanCursor(key));
            break;
        }
        page_bytes +=
            row.id.len() + row.attributes.get_size_bytes() + row.vector.get_float32_size_bytes();
        last_key = Some(key);
        page.rows.push(row);
    }
    page
}
