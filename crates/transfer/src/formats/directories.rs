//! Lists the files of a Parquet data set.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use walkdir::{DirEntry, WalkDir};

/// The digits of the largest 64-bit number.
const NUMBER_WIDTH: usize = 20;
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
    let identifier_widths = (entries.iter())
        .flat_map(|entry| split_words(entry.file_name().as_encoded_bytes()))
        .filter(|word| may_be_identifier(word) && has_letter_after_digit(word))
        .map(<[u8]>::len)
        .collect();
    entries.sort_by_cached_key(|entry| {
        create_sort_key(entry.file_name().as_encoded_bytes(), &identifier_widths)
    });
    let list_files = |entry: DirEntry| match entry.file_type().is_dir() {
        true => list_files_in_order(entry.path(), children),
        false => vec![entry.into_path()],
    };
    entries.into_iter().flat_map(list_files).collect()
}

/// Returns the alphanumeric runs of `name`, and the separators between them.
fn split_words(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    name.chunk_by(|left, right| left.is_ascii_alphanumeric() == right.is_ascii_alphanumeric())
}

/// Returns whether `word` is hexadecimal, like a part of a UUID, or long, like a ULID.
fn may_be_identifier(word: &[u8]) -> bool {
    word.len() >= NUMBER_WIDTH || word.iter().all(u8::is_ascii_hexdigit)
}

fn has_letter_after_digit(word: &[u8]) -> bool {
    !word.is_sorted_by_key(u8::is_ascii_digit)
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

/// Gives all integers one width, so that `part-2` sorts before `part-10`. Fractions of a second and
/// identifiers with one of `identifier_widths` keep their byte order.
fn create_sort_key(name: &[u8], identifier_widths: &HashSet<usize>) -> Vec<u8> {
    let (mut key, mut offset) = (Vec::new(), 0);
    for word in split_words(name) {
        let is_identifier = may_be_identifier(word) && identifier_widths.contains(&word.len());
        for run in word.chunk_by(|left, right| {
            is_identifier || left.is_ascii_digit() == right.is_ascii_digit()
        }) {
            if run[0].is_ascii_digit() && !precedes_fraction(&name[..offset]) {
                key.resize(key.len() + NUMBER_WIDTH.saturating_sub(run.len()), b'0');
            }
            key.extend(run);
            offset += run.len();
        }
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
