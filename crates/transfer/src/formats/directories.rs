//! Lists the files of a Parquet data set.
//!
//! The order decides which row with a repeated id wins. It is the text order of the names, except
//! that counters after the same prefix compare by value. Integers are counters unless they are
//! fractions of a second, all have 8 or more digits like dates, or start words with letters that
//! have one width or 8 or more characters. Short plain integers of different widths are always
//! counters.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Result, bail, ensure};
use regex::bytes::Regex;
use walkdir::{DirEntry, WalkDir};

/// The digits of a date like `20260301`.
const DATE_WIDTH: usize = 8;
/// Matches a Unix time or a time of day, up to its decimal point.
static SECONDS_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?-u)(:\d\d|\d{10}|\d{8}\D\d{6})\.$").expect("the pattern is valid")
});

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

/// Returns the positions of the integers in `name`.
fn find_integers(name: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut end = 0;
    name.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit())
        .filter_map(move |run| {
            let start = end;
            end += run.len();
            (run[0].is_ascii_digit() && !SECONDS_PATTERN.is_match(&name[..start]))
                .then_some(start..end)
        })
}

/// Maps each prefix that counters follow to the width of its longest counter.
fn find_counter_widths(entries: &[DirEntry]) -> HashMap<Vec<u8>, usize> {
    // The width of each integer, and that of the word of letters and digits which it starts.
    let mut widths = HashMap::<_, (Vec<_>, Vec<_>)>::new();
    for entry in entries {
        let name = entry.file_name().as_encoded_bytes();
        for range in find_integers(name) {
            let (prefix, rest) = name.split_at(range.start);
            let word = rest.iter().take_while(|byte| byte.is_ascii_alphanumeric());
            let (integer_widths, word_widths) = widths.entry(prefix).or_default();
            integer_widths.push(range.len());
            word_widths.push(word.count());
        }
    }
    widths
        .into_iter()
        .filter(|(_, (integer_widths, word_widths))| are_counters(integer_widths, word_widths))
        .filter_map(|(prefix, (widths, _))| Some((prefix.to_vec(), widths.into_iter().max()?)))
        .collect()
}

/// Tells counters from dates and from identifiers with letters, which are long or have one width.
fn are_counters(integer_widths: &[usize], word_widths: &[usize]) -> bool {
    let is_short = |&width: &usize| width < DATE_WIDTH;
    if integer_widths == word_widths {
        return word_widths.iter().any(is_short);
    }
    let plain_widths: HashSet<_> = integer_widths
        .iter()
        .zip(word_widths)
        .filter(|(integer_width, word_width)| integer_width == word_width && is_short(word_width))
        .collect();
    plain_widths.len() > 1
        || (word_widths.iter().all(is_short)
            && word_widths.iter().any(|&width| width != word_widths[0]))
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
