//! NumPy archives: one array of vectors, and one-dimensional arrays that are columns.

use std::fs::File;
use std::io::{self, Seek};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use npyz::NpyHeader;
use tidegate_core::Error;
use tidegate_core::validation::quote;
use tidegate_proto::Upsert;
use zip::ZipArchive;

use super::fields::{Record, encode_string};
use super::npy::{MetadataFile, NpySource, check_header};
use super::npz_columns::{ColumnReader, open_column};
use super::{InputArgs, InputRow, RowSource};
use crate::progress::print_message;

struct ArrayEntry {
    /// The position in the archive.
    index: usize,
    name: String,
    shape: Vec<u64>,
}

pub(super) struct NpzSource {
    vectors: NpySource,
    columns: Vec<(String, ColumnReader)>,
    /// Name the arrays that are not columns. The first read prints them.
    notices: Vec<String>,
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

/// `NAME.metadata.jsonl` describes rows by position, and may belong to an export `NAME.npy`.
/// If the archive has ids, each row's id is compared with that of its line.
fn open_metadata(path: &Path, entries: &[ArrayEntry], args: &InputArgs) -> Result<MetadataFile> {
    let has_ids = entries.iter().any(|entry| entry.name == args.id_field);
    let (metadata, array_path) = (MetadataFile::open(path, args)?, path.with_extension("npy"));
    ensure!(
        has_ids || args.metadata.is_some() || metadata.file.is_none() || !array_path.exists(),
        "{} may describe the rows of {} instead; name it with --metadata, or rename the archive",
        metadata.path.display(),
        array_path.display()
    );
    Ok(metadata)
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
        let vector_entry = entries
            .iter()
            .find(|entry| entry.name == args.vector_field)
            .or_else(|| (matrices.len() == 1).then(|| matrices[0]))
            .with_context(|| describe_absence(&args.vector_field, "--vector-field"))?;
        let vector_file = extract_array(&mut archive, vector_entry)?;
        let metadata = open_metadata(path, &entries, args)?;
        let mut source = Self {
            vectors: NpySource::from_pair(vector_file, metadata, args, first_row_number)?,
            columns: Vec::new(),
            notices: Vec::new(),
            args: args.clone(),
        };
        let row_count = vector_entry.shape[0];
        for entry in entries
            .iter()
            .filter(|entry| entry.index != vector_entry.index)
        {
            let is_id = entry.name == args.id_field;
            let value_count = entry.shape.iter().copied().fold(1, u64::saturating_mul);
            if value_count == row_count && entry.shape.contains(&row_count) {
                match open_column(extract_array(&mut archive, entry)?, &entry.name, is_id) {
                    Ok(reader) => source.columns.push((entry.name.clone(), reader)),
                    Err(error) if is_id || entry.shape.len() == 1 => return Err(error),
                    Err(error) => source
                        .notices
                        .push(format!("{}: {error}, so it is left out", path.display())),
                }
            } else if is_id {
                bail!(
                    "array {} must have the shape ({row_count},), got {:?}",
                    quote(&entry.name),
                    entry.shape
                );
            } else {
                source.notices.push(format!(
                    "{}: array {} is left out, because its shape {:?} is not one value for each of the {row_count} rows",
                    path.display(),
                    quote(&entry.name),
                    entry.shape
                ));
            }
        }
        ensure!(
            source.columns.is_empty() || !source.has_generated_ids() || args.first_id.is_some(),
            "{}, or number the rows with --first-id 0",
            describe_absence(&args.id_field, "--id-field")
        );
        Ok(source)
    }

    /// `values` has one element for each column.
    fn add_columns(
        &self,
        row: Upsert,
        values: &[tidegate_core::Result<String>],
    ) -> tidegate_core::Result<Upsert> {
        let (args, id) = (&self.args, encode_string(&row.id));
        let mut record = Record {
            vector: Some(row.vector),
            fields: [((&args.id_field).into(), &*id)].into(),
        };
        // A column with the name of the id replaces the row number.
        for ((name, _), value) in self.columns.iter().zip(values) {
            let json = value.as_ref().map_err(Error::clone)?;
            record.fields.insert(name.into(), json);
        }
        if row.attributes != "{}"
            && record
                .fields
                .insert((&args.attributes_field).into(), &row.attributes)
                .is_some()
        {
            return Err(Error::invalid_argument(format!(
                "both array {} and the metadata file have attributes",
                quote(&args.attributes_field)
            )));
        }
        let merged_row = record.into_row(args)?;
        if !self.vectors.has_generated_ids() && merged_row.id != row.id {
            return Err(Error::invalid_argument(format!(
                "the id is {} in the archive, but {} in the metadata file; rename the archive if that file describes other rows",
                quote(&merged_row.id),
                quote(&row.id)
            )));
        }
        Ok(merged_row)
    }
}

impl RowSource for NpzSource {
    fn read_rows(&mut self) -> Result<Option<Vec<InputRow>>> {
        for notice in self.notices.drain(..) {
            print_message(format_args!("{notice}"));
        }
        let Some(rows) = self.vectors.read_rows()? else {
            return Ok(None);
        };
        let complete_row = |(position, row): InputRow| {
            let values = self
                .columns
                .iter_mut()
                .flat_map(|(_, reader)| reader.next());
            let values = values.collect::<io::Result<Vec<_>>>()?;
            Ok((position, row.and_then(|row| self.add_columns(row, &values))))
        };
        rows.into_iter()
            .map(complete_row)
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
