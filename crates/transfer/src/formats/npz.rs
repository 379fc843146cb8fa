//! NumPy archives: one array of vectors, and one-dimensional arrays that are columns.

use std::fs::File;
use std::io::{self, BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use npyz::{NpyFile, NpyHeader};
use serde::Serialize;
use tidegate_core::validation::quote;
use zip::ZipArchive;

use super::fields::{Record, encode_string};
use super::npy::{NpySource, check_header};
use super::{InputArgs, InputRow, RowSource};

/// Yields the JSON text of each value of a column.
type ColumnReader = Box<dyn Iterator<Item = io::Result<String>>>;

struct ArrayEntry {
    /// The position in the archive.
    index: usize,
    name: String,
    shape: Vec<u64>,
}

pub(super) struct NpzSource {
    vectors: NpySource,
    columns: Vec<(String, ColumnReader)>,
    args: InputArgs,
}

fn read_entry(archive: &mut ZipArchive<File>, index: usize) -> Result<ArrayEntry> {
    let name = archive
        .by_index(index)?
        .name()?
        .trim_end_matches(".npy")
        .to_owned();
    check_header(archive.by_index(index)?).with_context(|| format!("array {}", quote(&name)))?;
    let header = NpyHeader::from_reader(archive.by_index(index)?).with_context(|| {
        format!(
            "array {} must hold numbers, booleans or text; convert objects with astype(str)",
            quote(&name)
        )
    })?;
    Ok(ArrayEntry {
        index,
        name,
        shape: header.shape().to_vec(),
    })
}

/// An archive can be read only at one position, so each array is copied to a file without a name.
fn extract_array(archive: &mut ZipArchive<File>, entry: &ArrayEntry) -> Result<File> {
    let mut file = tempfile::tempfile()?;
    io::copy(&mut archive.by_index(entry.index)?, &mut file).with_context(|| {
        format!(
            "cannot extract array {} to {}",
            quote(&entry.name),
            std::env::temp_dir().display()
        )
    })?;
    file.rewind()?;
    Ok(file)
}

/// NaN becomes null, and an infinity a number that the validation of its row refuses.
fn encode_float(value: impl Into<f64> + Serialize + Copy) -> serde_json::Result<String> {
    if value.into().is_infinite() {
        return Ok("1e999".to_owned());
    }
    encode_value(value)
}

fn encode_value(value: impl Serialize) -> serde_json::Result<String> {
    serde_json::to_string(&value)
}

fn open_column(file: File, name: &str) -> Result<ColumnReader> {
    let mut array = NpyFile::new(BufReader::new(file))?;
    macro_rules! try_types {
        ($encode:ident: $($type:ty),*) => {$(
            array = match array.try_data::<$type>() {
                Ok(values) => return Ok(Box::new(values.map(|value| Ok($encode(value?)?)))),
                Err(array) => array,
            };
        )*};
    }
    try_types!(encode_value: String, bool, i8, i16, i32, i64, u8, u16, u32, u64);
    try_types!(encode_float: f32, f64);
    bail!(
        "array {} must hold integers, float32, float64, booleans or text, got {}",
        quote(name),
        array.dtype().descr()
    )
}

impl NpzSource {
    pub fn open(path: &Path, args: &InputArgs, first_row_number: u64) -> Result<Self> {
        let mut archive = ZipArchive::new(File::open(path)?)?;
        let entries = (0..archive.len()).map(|index| read_entry(&mut archive, index));
        let entries = entries.collect::<Result<Vec<_>>>()?;
        let names: Vec<_> = entries
            .iter()
            .take(20)
            .map(|entry| quote(&entry.name))
            .collect();
        let describe_absence = |name: &str, flag: &str| {
            format!(
                "it has no array {}; name one of {} with {flag}",
                quote(name),
                names.join(", ")
            )
        };
        let matrices: Vec<_> = entries
            .iter()
            .filter(|entry| entry.shape.len() == 2)
            .collect();
        let vector_entry = (entries.iter())
            .find(|entry| entry.name == args.vector_field)
            .or_else(|| (matrices.len() == 1).then(|| matrices[0]))
            .with_context(|| describe_absence(&args.vector_field, "--vector-field"))?;
        let vector_file = extract_array(&mut archive, vector_entry)?;
        let mut source = Self {
            vectors: NpySource::from_file(vector_file, path, args, first_row_number)?,
            columns: Vec::new(),
            args: args.clone(),
        };
        let row_count = vector_entry.shape[0];
        for entry in &entries {
            if entry.shape == [row_count] {
                let reader = open_column(extract_array(&mut archive, entry)?, &entry.name)?;
                source.columns.push((entry.name.clone(), reader));
            } else if entry.name == args.id_field {
                bail!(
                    "array {} must have the shape ({row_count},), got {:?}",
                    quote(&entry.name),
                    entry.shape
                );
            }
        }
        ensure!(
            source.columns.is_empty() || !source.has_generated_ids() || args.first_id.is_some(),
            "{}, or number the rows with --first-id 0",
            describe_absence(&args.id_field, "--id-field")
        );
        Ok(source)
    }
}

impl RowSource for NpzSource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        let Some(rows) = self.vectors.read_rows()? else {
            return Ok(None);
        };
        let Self { columns, args, .. } = self;
        let add_columns = |(position, row): InputRow| {
            let values = columns.iter_mut().flat_map(|(_, reader)| reader.next());
            let values = values.collect::<io::Result<Vec<_>>>()?;
            let row = row.and_then(|row| {
                let id = encode_string(&row.id);
                // A column with the name of the id replaces the row number.
                let fields = [
                    (&args.id_field, &id),
                    (&args.attributes_field, &row.attributes),
                ]
                .into_iter()
                .chain(columns.iter().map(|(name, _)| name).zip(&values))
                .map(|(name, json)| (name.into(), json.as_str()))
                .collect();
                Record {
                    vector: Some(row.vector),
                    fields,
                }
                .into_row(args)
            });
            Ok((position, row))
        };
        rows.into_iter()
            .map(add_columns)
            .collect::<Result<_>>()
            .map(Some)
    }

    fn get_length(&self) -> Option<u64> {
        self.vectors.get_length()
    }

    fn get_position(&self) -> u64 {
        self.vectors.get_position()
    }

    fn has_generated_ids(&self) -> bool {
        self.vectors.has_generated_ids()
            && self
                .columns
                .iter()
                .all(|(name, _)| *name != self.args.id_field)
    }
}
