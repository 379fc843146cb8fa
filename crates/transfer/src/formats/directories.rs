//! Lists the files of a Parquet data set.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use walkdir::{DirEntry, WalkDir};

/// The digits of a date like `20260301`.
const DATE_WIDTH: usize = 8;
const UNIX_TIME_WIDTH: usize = 10;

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

fn list_files_in_order(
    directory: &Path,
    children: &mut HashMap<PathBuf, Vec<DirEntry>>,
) -> Vec<PathBuf> {
    let mut entries = children.remove(directory).unwrap_or_default();
    entries.sort_by(|left, right| left.file_name().cmp(right.file_name()));
    let counter_widths = find_counter_widths(&entries);
    entries.sort_by_cached_key(|entry| {
        create_sort_key(entry.file_name().as_encoded_bytes(), &counter_widths)
    });
    let list_files = |entry: DirEntry| match entry.file_type().is_dir() {
        true => list_files_in_order(entry.path(), children),
        false => vec![entry.into_path()],
    };
    entries.into_iter().flat_map(list_files).collect()
}

/// Returns the positions of the integers in `name` that no letter follows.
fn find_integers(name: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    name.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
        .filter_map(move |run| {
            let start = end;
            end += run.len();
            let is_integer = run[0].is_ascii_digit()
                && !name.get(end).is_some_and(u8::is_ascii_alphabetic)
                && !precedes_fraction(&name[..start]);
            is_integer.then_some(start..end)
        })
}

/// Maps each prefix that an integer shorter than a date follows to the width of its longest integer.
fn find_counter_widths(entries: &[DirEntry]) -> HashMap<Vec<u8>, usize> {
    let mut widths = HashMap::new();
    for entry in entries {
        let name = entry.file_name().as_encoded_bytes();
        for range in find_integers(name) {
            let (min_width, max_width) = widths
                .entry(&name[..range.start])
                .or_insert((usize::MAX, 0));
            *min_width = range.len().min(*min_width);
            *max_width = range.len().max(*max_width);
        }
    }
    (widths.into_iter())
        .filter(|&(_, (min_width, _))| min_width < DATE_WIDTH)
        .map(|(prefix, (_, max_width))| (prefix.to_vec(), max_width))
        .collect()
}

/// Returns whether `prefix` ends with the decimal point of a Unix time or a time of day.
fn precedes_fraction(prefix: &[u8]) -> bool {
    match prefix {
        [.., b':', _, _, b'.'] => true,
        [seconds @ .., b'.'] => (seconds.last_chunk::<UNIX_TIME_WIDTH>())
            .is_some_and(|digits| digits.iter().all(u8::is_ascii_digit)),
        _ => false,
    }
}

/// Pads the counters in `name` with zeros, so that `part-2` sorts before `part-10`. Identifiers of a
/// fixed width, such as UUIDs, need no padding and keep their byte order.
fn create_sort_key(name: &[u8], counter_widths: &HashMap<Vec<u8>, usize>) -> Vec<u8> {
    let (mut key, mut offset) = (Vec::new(), 0);
    for range in find_integers(name) {
        if let Some(width) = counter_widths.get(&name[..range.start]) {
            key.extend(&name[offset..range.start]);
            key.resize(key.len() + width - range.len(), b'0');
            offset = range.start;
        }
    }
    key.extend(&name[offset..]);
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
