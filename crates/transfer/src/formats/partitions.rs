//! Parquet data sets, whose partition columns exist only as directory names like `tenant=a`.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use percent_encoding::percent_decode_str;
use walkdir::{DirEntry, WalkDir};

use super::Format;
use super::pandas::PandasMetadata;
use super::text_values::TextType;

const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";

/// A file to import.
pub(crate) struct InputFile {
    pub path: PathBuf,
    pub(super) format: Format,
    pub(super) partitions: Vec<Partition>,
}

/// The value that one column has in all rows of a file.
pub(super) struct Partition {
    pub name: String,
    text: String,
    /// Inferred from the column's values in all files of the command.
    text_type: TextType,
}

impl Partition {
    /// Returns the JSON text of the value.
    pub fn encode_value(&self, metadata: &PandasMetadata) -> String {
        const LITERAL_TYPES: [&str; 5] = ["int", "uint", "float", "decimal", "bool"];
        let text_type = match metadata.find_column_type(&self.name) {
            Some(name) if name.starts_with("datetime") => {
                return TextType::String.encode_value(&self.text.replacen(' ', "T", 1));
            }
            Some(name) if LITERAL_TYPES.iter().any(|prefix| name.starts_with(prefix)) => {
                TextType::from_value(&self.text)
            }
            // A name like `version=1.10` is rarely a float.
            None if matches!(self.text_type, TextType::Integer | TextType::Boolean) => {
                self.text_type
            }
            _ => TextType::String,
        };
        text_type.encode_value(&self.text)
    }
}

/// Replaces each directory among `paths` by its Parquet files, and finds the partitions of all.
pub(crate) fn list_input_files(
    paths: &[PathBuf],
    format: Option<Format>,
) -> Result<Vec<InputFile>> {
    let mut files = Vec::new();
    for path in paths {
        let (format, paths) =
            if path.is_dir() && format.is_none_or(|format| format == Format::Parquet) {
                (Format::Parquet, list_directory(path)?)
            } else {
                (Format::resolve(format, path)?, vec![path.clone()])
            };
        for path in paths {
            let partitions = match format {
                Format::Parquet => parse_partitions(&path)?,
                _ => Vec::new(),
            };
            files.push(InputFile {
                path,
                format,
                partitions,
            });
        }
    }
    let mut column_types = HashMap::new();
    for Partition { name, text, .. } in files.iter().flat_map(|file| &file.partitions) {
        let previous = column_types.get(name).copied();
        column_types.insert(name.clone(), TextType::widen_column(previous, text));
    }
    for partition in files.iter_mut().flat_map(|file| &mut file.partitions) {
        partition.text_type = column_types[&partition.name];
    }
    Ok(files)
}

/// Leaves out the markers and checksums that writers name with a leading `_` or `.`.
fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    ensure!(
        !directory.join("_delta_log").exists(),
        "{} is a Delta table, whose files also hold deleted rows; write its rows as plain Parquet first",
        directory.display()
    );
    let is_data = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        entry.depth() == 0
            || !name.starts_with(['_', '.'])
            || (entry.file_type().is_dir() && name.contains('='))
    };
    let walker = WalkDir::new(directory)
        .follow_links(true)
        .sort_by_file_name();
    let mut paths = Vec::new();
    for entry in walker.into_iter().filter_entry(is_data) {
        let entry = entry?;
        if !entry.file_type().is_dir() {
            paths.push(entry.into_path());
        }
    }
    ensure!(
        !paths.is_empty(),
        "{} has no Parquet file",
        directory.display()
    );
    Ok(paths)
}

/// Reads the directories above `path`, up to the first whose name has no `=`.
fn parse_partitions(path: &Path) -> Result<Vec<Partition>> {
    let path = std::path::absolute(path)?;
    let pairs = (path.ancestors().skip(1))
        .map_while(|directory| directory.file_name()?.to_str()?.split_once('='));
    let decode_pair = |(name, text)| {
        Ok(Partition {
            name: percent_decode_str(name).decode_utf8()?.into_owned(),
            text: percent_decode_str(text).decode_utf8()?.into_owned(),
            text_type: TextType::String,
        })
    };
    pairs
        .filter(|&(_, text)| text != NULL_VALUE)
        .map(decode_pair)
        .collect()
}
