//! CSV with a header line. The file is read twice, first for the types of its columns.

use std::collections::HashSet;
use std::io::BufRead;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder};
use rayon::prelude::*;
use tidegate_core::Error;
use tidegate_core::validation::quote;
use tidegate_proto::Upsert;

use super::csv_columns::{ColumnProfile, is_absent};
use super::fields::Record;
use super::json_lines::open_text;
use super::text_values::TextType;
use super::{CHUNK_BYTES, InputArgs, InputRow, Position, RowSource};

const DELIMITERS: &[u8] = b",;\t|";

type CsvReader = Reader<Box<dyn BufRead>>;

pub(super) struct CsvSource {
    path: PathBuf,
    reader: CsvReader,
    file_bytes: Option<u64>,
    names: Vec<String>,
    /// Whether a space follows each delimiter of the header, in which case cells are trimmed.
    is_padded: bool,
    /// Empty until the first rows are read.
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
        let mut first_line = None;
        for &delimiter in DELIMITERS {
            let (text, file_bytes) = open_text(path)?;
            let mut reader = ReaderBuilder::new()
                .delimiter(delimiter)
                .flexible(true)
                .from_reader(text);
            let header = reader
                .headers()
                .context("its first line is not UTF-8 text")?;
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
                    file_bytes,
                    names,
                    column_types: Vec::new(),
                    next_index: 0,
                    args: args.clone(),
                });
            }
            first_line.get_or_insert(names.join(","));
        }
        bail!(
            "its first line must be a header with the column {}, got {}; name another column with --vector-field",
            quote(&args.vector_field),
            quote(&first_line.unwrap_or_default())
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

    fn infer_column_types(mut self) -> Result<Vec<TextType>> {
        let args = &self.args;
        let is_text = |name| {
            [&args.id_field, &args.vector_field].contains(&name) || args.text_fields.contains(name)
        };
        let names = self.names.iter();
        let mut profiles: Vec<_> = names
            .map(|name| (!is_text(name)).then(ColumnProfile::default))
            .collect();
        while let Some(record) = self.read_record()? {
            // An invalid record must not change the types of the valid ones.
            let cells = split_cells(&record, &self.names).unwrap_or_default();
            for (profile, cell) in profiles.iter_mut().zip(cells) {
                if let Some(profile) = profile {
                    profile.add_cell(self.next_index, cell);
                }
            }
            self.next_index += 1;
        }
        (profiles.into_iter().zip(&self.names))
            .map(|(profile, name)| {
                profile.map_or(Ok(TextType::String), |profile| profile.choose_type(name))
            })
            .collect()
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

fn convert_record(
    record: &ByteRecord,
    names: &[String],
    types: &[TextType],
    args: &InputArgs,
) -> tidegate_core::Result<Upsert> {
    let (mut vector, mut fields) = (None, Vec::new());
    for ((cell, name), column_type) in split_cells(record, names)?
        .into_iter()
        .zip(names)
        .zip(types)
    {
        // pandas writes an unnamed index as a column without a name.
        if is_absent(cell, *column_type) || (name.is_empty() && *name != args.id_field) {
            continue;
        }
        if *name == args.vector_field {
            vector = Some(parse_vector(name, cell)?);
        } else {
            fields.push((name, column_type.encode_value(cell)));
        }
    }
    let fields = fields
        .iter()
        .map(|(name, json)| (name.as_str().into(), json.as_str()))
        .collect();
    Record { vector, fields }.into_row(args)
}

impl RowSource for CsvSource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        if self.column_types.is_empty() {
            self.column_types = Self::open(&self.path, &self.args)?.infer_column_types()?;
        }
        let (mut records, end) = (Vec::new(), self.get_position() + CHUNK_BYTES as u64);
        while self.get_position() < end
            && let Some(record) = self.read_record()?
        {
            records.push(record);
        }
        let first_index = self.next_index;
        self.next_index += records.len() as u64;
        let Self {
            names,
            column_types,
            args,
            ..
        } = &*self;
        let create_row = |(index, record)| {
            (
                Position::RowIndex(first_index + index as u64),
                convert_record(record, names, column_types, args),
            )
        };
        Ok((!records.is_empty()).then(|| records.par_iter().enumerate().map(create_row).collect()))
    }

    fn get_length(&self) -> Option<u64> {
        self.file_bytes
    }

    fn get_position(&self) -> u64 {
        self.reader.position().byte()
    }
}
