//! Lists the files of a Parquet data set.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use walkdir::{DirEntry, WalkDir};

/// The digits of the largest 64-bit number.
const NUMBER_WIDTH: usize = 20;

/// Leaves out the markers and checksums that writers name with a leading `_` or `.`.
pub(super) fn list_directory(directory: &Path) -> Result<Vec<PathBuf>> {
    let is_data = |entry: &DirEntry| {
        let name = entry.file_name().to_string_lossy();
        !name.starts_with(['_', '.']) || (entry.file_type().is_dir() && name.contains('='))
    };
    let walker = WalkDir::new(directory).follow_links(true).min_depth(1);
    let mut children = HashMap::<_, Vec<_>>::new();
    for entry in walker.into_iter().filter_entry(is_data) {
        let entry = entry?;
        let parent = entry.path().parent().unwrap_or(directory).to_owned();
        children.entry(parent).or_default().push(entry);
    }
    let paths = list_files_in_order(directory, &mut children);
    ensure!(
        !paths.is_empty(),
        "{} has no Parquet file",
        directory.display()
    );
    Ok(paths)
}

/// Names of one length keep their byte order, which is also that of hexadecimal identifiers.
fn list_files_in_order(
    directory: &Path,
    children: &mut HashMap<PathBuf, Vec<DirEntry>>,
) -> Vec<PathBuf> {
    let mut entries = children.remove(directory).unwrap_or_default();
    entries.sort_by(|left, right| left.file_name().cmp(right.file_name()));
    if (entries.iter()).any(|entry| entry.file_name().len() != entries[0].file_name().len()) {
        entries.sort_by_cached_key(|entry| pad_numbers(entry.file_name().as_encoded_bytes()));
    }
    let list_files = |entry: DirEntry| match entry.file_type().is_dir() {
        true => list_files_in_order(entry.path(), children),
        false => vec![entry.into_path()],
    };
    entries.into_iter().flat_map(list_files).collect()
}

/// Gives all runs of digits one width, so that `part-2` sorts before `part-10`.
fn pad_numbers(name: &[u8]) -> Vec<u8> {
    let mut key = Vec::new();
    for run in name.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
        if run[0].is_ascii_digit() {
            key.resize(key.len() + NUMBER_WIDTH.saturating_sub(run.len()), b'0');
        }
        key.extend(run);
    }
    key
}

/// Returns the format of the table whose data files are in `directory`.
fn find_table_format(directory: &Path) -> Option<&'static str> {
    let has_snapshot_list = || {
        let entries = directory.with_file_name("metadata").read_dir();
        entries.into_iter().flatten().flatten().any(|entry| {
            let name = entry.file_name().into_string().unwrap_or_default();
            name.starts_with("snap-") && name.ends_with(".avro")
        })
    };
    if directory.join("_delta_log").exists() {
        Some("a Delta")
    } else if directory.join(".hoodie").exists() {
        Some("a Hudi")
    } else {
        (directory.ends_with("data") && has_snapshot_list()).then_some("an Iceberg")
    }
}

/// Refuses the files of a table whose transaction log says which of their rows are current.
pub(super) fn check_table_formats<'a>(paths: impl Iterator<Item = &'a Path>) -> Result<()> {
    let mut checked_directories = HashSet::new();
    // A missing file is reported when it is opened.
    for path in paths.flat_map(Path::canonicalize) {
        for directory in path.ancestors().skip(1) {
            if checked_directories.insert(directory.to_owned())
                && let Some(format) = find_table_format(directory)
            {
                bail!(
                    "{} is {format} table, whose files also hold deleted rows; write its rows as plain Parquet first",
                    directory.display()
                );
            }
        }
    }
    Ok(())
}
