//! CSV with a header line. The file is read twice, first for the types of its columns.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, StringRecord};
use rayon::prelude::*;
use tidegate_core::Error;
use tidegate_core::validation::quote;
use tidegate_proto::Upsert;

use super::csv_columns::{ColumnProfile, is_absent};
use super::csv_quoting::{QUOTING_HINT, QuotingValidator};
use super::fields::Record;
use super::json_lines::open_text;
use super::text_values::TextType;
use super::{CHUNK_BYTES, InputArgs, InputRow, Position, RowSource, VectorValidator};

const DELIMITERS: &[u8] = b",;\t|";

pub(super) struct CsvSource {
    path: PathBuf,
    reader: Reader<QuotingValidator>,
    delimiter: u8,
    file_bytes: Option<u64>,
    names: Vec<String>,
    /// Whether a space follows each delimiter of the header, in which case cells are trimmed.
    is_padded: bool,
    /// Empty until they are inferred.
    column_types: Vec<TextType>,
    next_index: u64,
    args: InputArgs,
}

impl CsvSource {
    /// Uses the delimiter with which the header names the vector column.
    pub fn open(path: &Path, args: &InputArgs) -> Result<Self> {
        ensure!(
            path.metadata()?.is_file(),
            "CSV is read twice, so it must be a regular file"
        );
        let (mut most_names, mut header_error) = (Vec::new(), None);
        for &delimiter in DELIMITERS {
            let (text, file_bytes) = open_text(path)?;
            let mut reader = ReaderBuilder::new()
                .delimiter(delimiter)
                .flexible(true)
                .from_reader(QuotingValidator::new(text, delimiter));
            let header = match reader.byte_headers() {
                Ok(header) => StringRecord::from_byte_record(header.clone())
                    .context("its first line is not UTF-8 text")?,
                // Quoted names are valid only with the right delimiter.
                Err(error) => {
                    header_error = Some(error);
                    continue;
                }
            };
            let names: Vec<_> = header.iter().map(|name| name.trim().to_owned()).collect();
            if names.contains(&args.vector_field) {
                let mut seen_names = HashSet::new();
                if let Some(name) = names
                    .iter()
                    .find(|name| !name.is_empty() && !seen_names.insert(*name))
                {
                    bail!("column {} appears twice", quote(name));
                }
                if let Some(name) = args.text_fields.iter().find(|name| !names.contains(name)) {
                    bail!("it has no column {} for --text-field", quote(name));
                }
                return Ok(Self {
                    is_padded: header.iter().skip(1).all(|name| name.starts_with(' ')),
                    path: path.to_owned(),
                    reader,
                    delimiter,
                    file_bytes,
                    names,
                    column_types: Vec::new(),
                    next_index: 0,
                    args: args.clone(),
                });
            }
            if names.len() > most_names.len() {
                most_names = names;
            }
        }
        if let Some(error) = header_error.filter(|_| most_names.len() < 2) {
            return Err(error.into());
        }
        bail!(
            "its first line must be a header with the column {}, got {}; name another column with --vector-field",
            quote(&args.vector_field),
            quote(&most_names.join(","))
        )
    }

    /// Returns the next record that has a cell which is not blank.
    fn read_record(&mut self) -> Result<Option<ByteRecord>> {
        let mut record = ByteRecord::new();
        while self.reader.read_byte_record(&mut record)? {
            if self.is_padded {
                record.trim();
            }
            if !record.as_slice().trim_ascii().is_empty() {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Returns the next records with their row indexes, or none at the end.
    fn read_chunk(&mut self) -> Result<Option<Vec<(u64, ByteRecord)>>> {
        let (mut records, end) = (Vec::new(), self.get_position() + CHUNK_BYTES as u64);
        while self.get_position() < end
            && let Some(record) = self.read_record()?
        {
            records.push((self.next_index, record));
            self.next_index += 1;
        }
        Ok(Some(records).filter(|records| !records.is_empty()))
    }

    /// Returns whether several lines of `record` are rows if its quotes are ignored. A cell that
    /// starts with a quote and a later one that ends with a quote give such a record.
    fn has_merged_rows(&self, record: &ByteRecord) -> bool {
        let is_line_end = |byte: &u8| matches!(byte, b'\r' | b'\n');
        if !record.as_slice().iter().any(is_line_end) {
            return false;
        }
        let is_row = |line: &&[u8]| {
            let cells = line.split(|&byte| byte == self.delimiter);
            cells.clone().count() == self.names.len()
                && cells.zip(&self.names).any(|(cell, name)| {
                    *name == self.args.vector_field
                        && parse_vector(name, &String::from_utf8_lossy(cell)).is_ok()
                })
        };
        let text = Vec::from_iter(record).join(&self.delimiter);
        text.split(is_line_end).filter(is_row).count() > 1
    }
}

/// Returns one cell for each of `names`.
fn split_cells<'a>(
    record: &'a ByteRecord,
    names: &[String],
) -> tidegate_core::Result<Vec<&'a str>> {
    if record.len() != names.len() {
        return Err(Error::invalid_argument(format!(
            "the row has {} cells, but the header has {}; a cell that contains the delimiter must be quoted",
            record.len(),
            names.len()
        )));
    }
    let decode_cell = |(cell, name): (_, &String)| {
        str::from_utf8(cell).map_err(|_| {
            Error::invalid_argument(format!(
                "column {} is not valid UTF-8; convert the file to UTF-8",
                quote(name)
            ))
        })
    };
    record.iter().zip(names).map(decode_cell).collect()
}

/// Reads a list as JSON, Python, NumPy or PostgreSQL prints it.
fn parse_vector(field: &str, cell: &str) -> tidegate_core::Result<Vec<f32>> {
    let list = cell
        .trim()
        .strip_prefix(['[', '{', '('])
        .and_then(|rest| rest.strip_suffix([']', '}', ')']));
    let components = list.and_then(|list| {
        let parse_number = |text: &str| text.trim().parse().ok();
        if list.contains(',') {
            list.split(',').map(parse_number).collect()
        } else {
            list.split_whitespace().map(parse_number).collect()
        }
    });
    components.ok_or_else(|| {
        Error::invalid_argument(format!(
            "{field} must be a list of numbers like [0.6, 0.8], got {}",
            quote(cell)
        ))
    })
}

/// `get_type` receives the index and the text of a cell.
fn convert_record(
    record: &ByteRecord,
    names: &[String],
    args: &InputArgs,
    get_type: impl Fn(usize, &str) -> TextType,
) -> tidegate_core::Result<Upsert> {
    let (mut vector, mut fields) = (None, Vec::new());
    for (index, cell) in split_cells(record, names)?.into_iter().enumerate() {
        let (name, column_type) = (&names[index], get_type(index, cell));
        // pandas writes an unnamed index as a column without a name.
        if is_absent(cell, column_type) || (name.is_empty() && *name != args.id_field) {
            continue;
        }
        if *name == args.vector_field {
            vector = Some(parse_vector(name, cell)?);
        } else {
            // The cell of an invalid row may not have the type of its column.
            let cell_type = TextType::widen_column(Some(column_type), cell);
            fields.push((name, cell_type.encode_value(cell)));
        }
    }
    let fields = fields
        .iter()
        .map(|(name, json)| (name.as_str().into(), json.as_str()))
        .collect();
    Record { vector, fields }.into_row(args)
}

/// Converts a record before the column types are known. A cell like `1e999` is valid only as text,
/// and `null` in the attributes column only with a type.
fn convert_untyped_record(
    record: &ByteRecord,
    names: &[String],
    args: &InputArgs,
) -> tidegate_core::Result<Upsert> {
    let get_own_type = |index: usize, cell: &str| match &names[index] {
        name if *name == args.id_field => TextType::String,
        name if *name == args.attributes_field => TextType::Container,
        _ => TextType::from_value(cell),
    };
    convert_record(record, names, args, |_, _| TextType::String)
        .or_else(|_| convert_record(record, names, args, get_own_type))
}

impl RowSource for CsvSource {
    fn infer_column_types(&mut self, mut validator: VectorValidator) -> Result<()> {
        let Self { names, args, .. } = &*self;
        let is_text = |name: &String| *name == args.vector_field || args.text_fields.contains(name);
        let mut profiles: Vec<_> = (names.iter())
            .map(|name| (!is_text(name)).then(ColumnProfile::default))
            .collect();
        let mut source = Self::open(&self.path, args)?;
        while let Some(records) = source.read_chunk()? {
            let rows: Vec<_> = (records.par_iter())
                .map(|(_, record)| convert_untyped_record(record, names, args))
                .collect();
            for ((row_index, record), row) in records.iter().zip(rows) {
                ensure!(
                    !self.has_merged_rows(record),
                    "row index {row_index}: a cell starts with a quote and spans lines that look like complete rows; {QUOTING_HINT}, or use JSON Lines"
                );
                if row.and_then(|row| validator.validate_row(row)).is_err() {
                    continue;
                }
                for (profile, cell) in profiles.iter_mut().zip(split_cells(record, names)?) {
                    if let Some(profile) = profile {
                        profile.add_cell(*row_index, cell);
                    }
                }
            }
        }
        let choose_type = |(profile, name): (Option<ColumnProfile>, &String)| match profile {
            None => Ok(TextType::String),
            Some(profile) if *name == args.id_field => profile.choose_id_type(name),
            Some(profile) => profile.choose_type(name),
        };
        self.column_types = (profiles.into_iter().zip(names))
            .map(choose_type)
            .collect::<Result<_>>()?;
        Ok(())
    }

    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        let records = self.read_chunk()?;
        let Self {
            names,
            column_types,
            args,
            ..
        } = &*self;
        let create_row = |(row_index, record): &(u64, ByteRecord)| {
            (
                Position::RowIndex(*row_index),
                convert_record(record, names, args, |index, _| column_types[index]),
            )
        };
        Ok(records.map(|records| records.par_iter().map(create_row).collect()))
    }

    fn get_length(&self) -> Option<u64> {
        self.file_bytes
    }

    fn get_position(&self) -> u64 {
        self.reader.position().byte()
    }
}
