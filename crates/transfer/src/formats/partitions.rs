//! Parquet data sets, whose partition columns exist only as directory names like `tenant=a`.
//!
//! The directories right above a file count, whether the command names the file or a directory. A
//! file from `export` has only those below a directory that the command names. A column gets the
//! type that pandas recorded, or else that of all its values in the command.
//!
//! CSV and JSON Lines files get no such column. They are refused if they lack one whose directories
//! differ within the command, since a single directory like `date=2024-01-01` may only hold them.

use std::collections::{HashMap, HashSet};
use std::path::{Component, Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use tidegate_core::validation::quote;

use super::Format;
use super::csv::CsvTable;
use super::directories::{check_table_formats, list_directory};
use super::pandas::PandasMetadata;
use super::parquet::{check_range_indexes, is_written_by_duckdb_before_1_5};
use super::text_values::TextType;
use crate::stream::is_sequential_input;

const NULL_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
/// From DuckDB 1.5 on, and for other writers, this name stands for the string.
const DUCKDB_NULL_VALUE: &str = "NULL";

/// A file to import.
pub(crate) struct InputFile {
    pub path: PathBuf,
    pub(super) format: Format,
    pub(super) partitions: Vec<Partition>,
    /// Whether a directory above the file is no partition, although it is below one that the command
    /// names or separates the command's Parquet files.
    pub(super) has_unnamed_directory: bool,
    pub(super) csv_table: Rc<CsvTable>,
}

impl InputFile {
    /// Refuses a CSV or JSON Lines file unless `has_column` accepts each of its partitions.
    pub(super) fn check_partition_columns(
        &self,
        has_column: impl Fn(&str) -> Result<bool>,
    ) -> Result<()> {
        for Partition { name, .. } in &self.partitions {
            ensure!(
                has_column(name)?,
                "it lacks the partition column {}, which is read from directory names only for Parquet; write it into the files, or import one directory at a time to go without it",
                quote(name)
            );
        }
        Ok(())
    }
}

/// The value that one column has in all rows of a file.
pub(super) struct Partition {
    pub name: String,
    /// Whether its directory is below one that the command names.
    pub is_inside_input: bool,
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
    for input_path in paths {
        let (format, paths) = if input_path.is_dir()
            && !super::is_stream(input_path)
            && format.is_none_or(|format| format == Format::Parquet)
        {
            (Format::Parquet, list_directory(input_path)?)
        } else {
            (
                Format::resolve(format, input_path)?,
                vec![input_path.clone()],
            )
        };
        for path in paths {
            if format != Format::Jsonl {
                super::check_seekable_input(&path)?;
            }
            let partitions = match format {
                Format::Parquet => parse_partitions(&path, input_path)
                    .with_context(|| format!("cannot read {}", path.display()))?,
                // A name that cannot be decoded is not from a writer of partitions.
                Format::Csv | Format::Jsonl if !is_sequential_input(&path) => {
                    parse_partitions(&path, input_path).unwrap_or_default()
                }
                _ => Vec::new(),
            };
            files.push(InputFile {
                has_unnamed_directory: has_unnamed_directory(path.strip_prefix(input_path)?),
                path,
                format,
                partitions,
                csv_table: Rc::default(),
            });
        }
    }
    mark_unnamed_directories(&mut files)?;
    remove_constant_text_partitions(&mut files);
    let parquet_files = files.iter().filter(|file| file.format == Format::Parquet);
    check_table_formats(parquet_files.clone().map(|file| &*file.path))?;
    check_range_indexes(parquet_files)?;
    let csv_files = files.iter().filter(|file| file.format == Format::Csv);
    let csv_table = Rc::new(CsvTable::new(
        csv_files.map(|file| file.path.clone()).collect(),
    ));
    for file in &mut files {
        file.csv_table = Rc::clone(&csv_table);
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

/// Keeps only those partitions of CSV and JSON Lines `files` that have several values.
fn remove_constant_text_partitions(files: &mut [InputFile]) {
    let mut values = HashMap::<_, HashSet<_>>::new();
    for Partition { name, text, .. } in files.iter().flat_map(|file| &file.partitions) {
        values.entry(name.clone()).or_default().insert(text.clone());
    }
    for file in files
        .iter_mut()
        .filter(|file| file.format != Format::Parquet)
    {
        file.partitions
            .retain(|partition| values[&partition.name].len() > 1);
    }
}

/// Returns whether a directory in the relative `path` of a file has no `=` in its name.
fn has_unnamed_directory(path: &Path) -> bool {
    let mut directories = path.iter().rev().skip(1);
    directories.any(|name| !name.as_encoded_bytes().contains(&b'='))
}

/// Counts the directories below the common ancestor of the Parquet `files`, because a shell expands
/// `data/*` to the partitions of `data`.
fn mark_unnamed_directories(files: &mut [InputFile]) -> Result<()> {
    let files = Vec::from_iter(
        files
            .iter_mut()
            .filter(|file| file.format == Format::Parquet),
    );
    let paths = files
        .iter()
        .map(|file| resolve_parent_components(&file.path));
    let paths = paths.collect::<Result<Vec<_>>>()?;
    let mut ancestors = paths.iter().take(1).flat_map(|path| path.ancestors());
    if let Some(root) = ancestors.find(|root| paths.iter().all(|path| path.starts_with(root))) {
        for (file, path) in files.into_iter().zip(&paths) {
            file.has_unnamed_directory |= has_unnamed_directory(path.strip_prefix(root)?);
        }
    }
    Ok(())
}

/// Returns an absolute path without `..`. Links after the last `..` keep their names.
fn resolve_parent_components(path: &Path) -> Result<PathBuf> {
    Ok(
        match path
            .ancestors()
            .find(|prefix| prefix.ends_with(Component::ParentDir))
        {
            Some(prefix) => prefix.canonicalize()?.join(path.strip_prefix(prefix)?),
            None => std::path::absolute(path)?,
        },
    )
}

/// Reads the directories above `path`, up to the first whose name has no `=`.
fn parse_partitions(path: &Path, input_path: &Path) -> Result<Vec<Partition>> {
    let depth = path.strip_prefix(input_path)?.components().count();
    let path = resolve_parent_components(path)?;
    let pairs = path
        .ancestors()
        .skip(1)
        .map_while(|directory| directory.file_name()?.to_str()?.split_once('='));
    let decode_pair = |((name, text), level): ((&str, &str), usize)| {
        Ok(Partition {
            name: percent_decode_str(name).decode_utf8()?.into_owned(),
            is_inside_input: level < depth,
            text: percent_decode_str(text).decode_utf8()?.into_owned(),
            text_type: TextType::String,
        })
    };
    pairs
        .zip(1..)
        .filter(|&((_, text), _)| text != NULL_VALUE)
        .filter(|&((_, text), _)| {
            text != DUCKDB_NULL_VALUE || !is_written_by_duckdb_before_1_5(&path)
        })
        .map(decode_pair)
        .collect()
}
