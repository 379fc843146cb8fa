//! Detects rows that two stray quotes have merged. A cell that starts with a quote and a later one
//! that ends with a quote are valid CSV for one long cell.

use csv::ByteRecord;

use super::InputArgs;
use super::csv::parse_vector;
use super::csv_columns::is_missing_marker;

/// A line of a record that would be a row without the quotes, although perhaps an invalid one.
struct CandidateRow<'a> {
    id: &'a str,
    /// Absent if the vector is missing or malformed.
    dimension: Option<usize>,
    has_extra_cells: bool,
}

impl<'a> CandidateRow<'a> {
    fn parse(line: &'a str, delimiter: u8, names: &[String], args: &InputArgs) -> Option<Self> {
        let cells: Vec<_> = line.split(char::from(delimiter)).collect();
        let extra_count = cells.len().checked_sub(names.len())?;
        let find_index = |field: &String| names.iter().position(|name| name == field);
        let vector_index = find_index(&args.vector_field)?;
        let vector_cell = cells[vector_index];
        let dimension = [vector_cell, cells[vector_index + extra_count]]
            .into_iter()
            .find_map(|cell| Some(parse_vector(&args.vector_field, cell).ok()?.len()));
        let is_row =
            dimension.is_some() || is_missing_marker(vector_cell) || vector_cell.starts_with('[');
        is_row.then(|| Self {
            id: find_index(&args.id_field).map_or("", |index| cells[index]),
            dimension,
            has_extra_cells: extra_count > 0,
        })
    }

    /// Returns what numbered ids like `doc-7`, or UUIDs, have in common.
    fn get_id_pattern(&self) -> Option<String> {
        (self
            .id
            .contains(|character: char| character.is_ascii_digit()))
        .then(|| {
            self.id
                .replace(|character: char| character.is_ascii_hexdigit(), "")
        })
    }

    /// The cell count alone would also match a line of text like `Hi Ann,`.
    fn resembles_row(&self, other: &Self) -> bool {
        match self.dimension {
            Some(_) => !self.has_extra_cells || self.dimension == other.dimension,
            None => self
                .get_id_pattern()
                .is_some_and(|pattern| Some(pattern) == other.get_id_pattern()),
        }
    }
}

/// Returns whether several lines of `record` are rows if its quotes are ignored.
pub(super) fn has_merged_rows(
    record: &ByteRecord,
    delimiter: u8,
    names: &[String],
    args: &InputArgs,
) -> bool {
    if !record
        .as_slice()
        .iter()
        .any(|byte| matches!(byte, b'\r' | b'\n'))
    {
        return false;
    }
    let bytes = Vec::from_iter(record).join(&delimiter);
    let text = String::from_utf8_lossy(&bytes);
    let mut rows: Vec<_> = (text.split(['\r', '\n']))
        .filter_map(|line| CandidateRow::parse(line, delimiter, names, args))
        .collect();
    rows.sort_by_key(|row| (row.dimension.is_none(), row.has_extra_cells));
    rows.split_first().is_some_and(|(first, others)| {
        first.dimension.is_some() && others.iter().any(|row| row.resembles_row(first))
    })
}
