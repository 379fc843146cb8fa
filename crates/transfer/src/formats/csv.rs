//! CSV with a header line. The file is read twice, first for the types of its columns.
//!
//! Two stray quotes turn several rows into one valid cell. A cell may therefore span lines only if
//! the header is quoted, the user allows it, or it is a vector.

use std::cell::OnceCell;
use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, bail, ensure};
use csv::{ByteRecord, Reader, ReaderBuilder, StringRecord};
use rayon::prelude::*;
use tidegate_core::Error;
use tidegate_core::validation::quote;
use tidegate_proto::Upsert;

use super::csv_columns::{Alignment, ColumnProfile, is_absent};
use super::csv_quoting::{QUOTING_HINT, QuotingValidator};
use super::fields::Record;
use super::json_lines::open_text;
use super::text_values::TextType;
use super::{CHUNK_BYTES, InputArgs, InputRow, Position, RowSource, VectorValidator};

const DELIMITERS: &[u8] = b",;\t|";
const LINE_ENDS: [char; 2] = ['\r', '\n'];

/// The CSV files of one command. A column has one type in all of them.
#[derive(Default)]
pub(super) struct CsvTable {
    paths: Vec<PathBuf>,
    column_types: OnceCell<BTreeMap<String, TextType>>,
}

impl CsvTable {
    pub fn new(paths: Vec<PathBuf>) -> Self {
        Self {
            paths,
            column_types: OnceCell::new(),
        }
    }
}

pub(super) struct CsvSource {
    table: Rc<CsvTable>,
    path: PathBuf,
    reader: Reader<QuotingValidator>,
    file_bytes: Option<u64>,
    names: Vec<String>,
    /// The names with their padding.
    header: StringRecord,
    /// Empty until they are inferred.
    column_types: Vec<TextType>,
    next_index: u64,
    args: InputArgs,
}

impl CsvSource {
    /// Uses the delimiter with which the header names the vector column.
    pub fn open(path: &Path, table: &Rc<CsvTable>, args: &InputArgs) -> Result<Self> {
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
                ensure!(
                    args.allow_multiline_cells
                        || !names.iter().any(|name| name.contains(LINE_ENDS)),
                    "a quoted name in the header spans lines; if its quotes are intended, pass --allow-multiline-cells"
                );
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
                    header,
                    table: Rc::clone(table),
                    path: path.to_owned(),
                    reader,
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

    pub fn has_column(&self, name: &str) -> bool {
        self.names.iter().any(|other| other == name)
    }

    /// Trims the cells if the header has a space after each delimiter.
    fn remove_padding(&self, record: &mut ByteRecord) -> Result<()> {
        let Self {
            header,
            names,
            args,
            next_index,
            ..
        } = self;
        if header.iter().skip(1).all(|name| name.starts_with(' ')) {
            let is_quoted_late =
                |cell: &[u8]| cell.starts_with(b" ") && cell.trim_ascii().starts_with(b"\"");
            ensure!(
                !(self.reader.get_ref().has_padded_quote && record.iter().any(is_quoted_late)),
                "row index {next_index}: a space precedes the opening quote of a cell; remove the padding"
            );
            record.trim();
        } else if header != names && !args.text_fields.contains(&args.id_field) {
            let is_padded_id = |(name, cell): (&String, &[u8])| {
                *name == args.id_field && cell.trim_ascii() != cell
            };
            ensure!(
                !names.iter().zip(&*record).any(is_padded_id),
                "row index {next_index}: the id and the header have spaces that may be padding; remove them, or keep them with --text-field {}",
                quote(&args.id_field)
            );
        }
        Ok(())
    }

    /// Refuses a cell that may be several rows between two stray quotes.
    fn check_multiline_cells(&self, record: &ByteRecord) -> Result<()> {
        let Self { names, args, .. } = self;
        if args.allow_multiline_cells || self.reader.get_ref().has_quoted_header {
            return Ok(());
        }
        let is_multiline = |cell: &[u8]| cell.contains(&b'\n') || cell.contains(&b'\r');
        for (index, cell) in record
            .iter()
            .enumerate()
            .filter(|(_, cell)| is_multiline(cell))
        {
            let text = String::from_utf8_lossy(cell);
            // NumPy wraps the lines of a long vector.
            ensure!(
                names.get(index) == Some(&args.vector_field)
                    && parse_vector(&args.vector_field, &text).is_ok(),
                "row index {}: the quoted cell {} spans lines, which are separate rows if its quotes are stray; \
                 if a CSV library or a spreadsheet wrote the file, pass --allow-multiline-cells; otherwise {QUOTING_HINT}",
                self.next_index,
                quote(&text)
            );
        }
        Ok(())
    }

    /// Returns the next record that has a cell which is not blank.
    fn read_record(&mut self) -> Result<Option<ByteRecord>> {
        let mut record = ByteRecord::new();
        while self.reader.read_byte_record(&mut record)? {
            if !record.as_slice().trim_ascii().is_empty() {
                self.check_multiline_cells(&record)?;
                self.remove_padding(&mut record)?;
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

    /// Adds the cells of all valid rows to the profiles of their columns.
    fn profile_columns(
        mut self,
        profiles: &mut BTreeMap<String, ColumnProfile>,
        validator: &mut VectorValidator,
        id_type: TextType,
    ) -> Result<()> {
        let mut alignments: Vec<_> = self.header.iter().map(Alignment::new).collect();
        while let Some(records) = self.read_chunk()? {
            let Self { names, args, .. } = &self;
            let rows: Vec<_> = records
                .par_iter()
                .map(|(_, record)| convert_untyped_record(record, names, args, id_type))
                .collect();
            let mut valid_rows = Vec::new();
            for ((row_index, record), row) in records.iter().zip(rows) {
                if row.and_then(|row| validator.validate_row(row)).is_ok() {
                    valid_rows.push((*row_index, split_cells(record, names)?));
                }
            }
            for (index, name) in names.iter().enumerate() {
                if *name != args.vector_field && !args.text_fields.contains(name) {
                    let profile = profiles.entry(name.clone()).or_default();
                    for (row_index, cells) in &valid_rows {
                        profile.add_cell(&self.path, *row_index, cells[index]);
                        alignments[index].add_cell(cells[index]);
                    }
                }
            }
        }
        for (name, alignment) in self.names.iter().zip(alignments) {
            ensure!(
                !alignment.has_padded_text(),
                "all cells of column {0} are as wide as its name, and some end with spaces that may be padding; remove them, or keep them with --text-field {0}",
                quote(name)
            );
        }
        Ok(())
    }

    fn profile_table(
        &self,
        mut validator: VectorValidator,
        id_type: TextType,
    ) -> Result<BTreeMap<String, ColumnProfile>> {
        let mut profiles = BTreeMap::new();
        for path in &self.table.paths {
            let result = Self::open(path, &self.table, &self.args)
                .and_then(|source| source.profile_columns(&mut profiles, &mut validator, id_type));
            match *path == self.path {
                true => result?,
                false => result
                    .with_context(|| format!("its column types depend on {}", path.display()))?,
            }
        }
        Ok(profiles)
    }

    fn infer_table_types(&self, validator: VectorValidator) -> Result<BTreeMap<String, TextType>> {
        let mut id_type = TextType::String;
        let mut profiles = self.profile_table(validator, id_type)?;
        if let Some(ids) = profiles.get(&self.args.id_field) {
            id_type = ids.choose_id_type(&self.args.id_field)?;
            if ids.may_have_invalid_id(id_type) {
                profiles = self.profile_table(validator, id_type)?;
            }
        }
        let choose_type = |(name, profile): (String, ColumnProfile)| {
            let column_type = match name == self.args.id_field {
                true => id_type,
                false => profile.choose_type(&name)?,
            };
            Ok((name, column_type))
        };
        profiles.into_iter().map(choose_type).collect()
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

/// Returns whether `list` has no decimal point, and a comma between digits that separates no
/// components: other commas are followed by a space, or the digits after it start with a zero.
fn may_have_decimal_commas(list: &str) -> bool {
    let windows = || list.as_bytes().windows(3);
    !list.contains('.')
        && (windows().any(|bytes| matches!(bytes, [b',', b'0', b'0'..=b'9']))
            || (list.contains(", ")
                && windows().any(|bytes| matches!(bytes, [b'0'..=b'9', b',', b'0'..=b'9']))))
}

/// Reads a list as JSON, Python, NumPy or PostgreSQL prints it.
fn parse_vector(field: &str, cell: &str) -> tidegate_core::Result<Vec<f32>> {
    let list = cell
        .trim()
        .strip_prefix(['[', '{', '('])
        .and_then(|rest| rest.strip_suffix([']', '}', ')']));
    if list.is_some_and(may_have_decimal_commas) {
        return Err(Error::invalid_argument(format!(
            "{field} seems to have decimal commas; write numbers like [0.6, 0.8], got {}",
            quote(cell)
        )));
    }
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
        } else if *name == args.id_field
            && (column_type, TextType::from_value(cell)) == (TextType::Float, TextType::Float)
        {
            // It stays a float, so that one which may have been rounded is refused.
            fields.push((name, cell.trim_ascii().to_owned()));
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
    id_type: TextType,
) -> tidegate_core::Result<Upsert> {
    let get_text_type = |index: usize, _: &str| match names[index] == args.id_field {
        true => id_type,
        false => TextType::String,
    };
    let get_own_type = |index: usize, cell: &str| match &names[index] {
        name if *name == args.id_field => id_type,
        name if *name == args.attributes_field => TextType::Container,
        _ => TextType::from_value(cell),
    };
    convert_record(record, names, args, get_text_type)
        .or_else(|_| convert_record(record, names, args, get_own_type))
}

impl RowSource for CsvSource {
    fn infer_column_types(&mut self, validator: VectorValidator) -> Result<()> {
        let types = match self.table.column_types.get() {
            Some(types) => types,
            None => {
                let types = self.infer_table_types(validator)?;
                self.table.column_types.get_or_init(|| types)
            }
        };
        let get_type = |name| types.get(name).copied().unwrap_or(TextType::String);
        self.column_types = self.names.iter().map(get_type).collect();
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
