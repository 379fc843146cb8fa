//! Files that let a replay give a write its first result without the long strings that decided it.
//!
//! A single node has no other copy of a damaged string, and replays its log over a
//! [placeholder](crate::verification). So it stores the result of a write before it publishes it, if a
//! filter has matched a long string, or an updated row was too large. A write without a stored result had
//! neither, if the [`Coverage`] includes it. The results of a batch share the file `TIMESTAMP.result`, which
//! is named after the last of them. Checkpoints remove the files.
//!
//! A replay precedes the indexes, so a delete by filter can read a damaged string that it did not need
//! at first. Up to the timestamp in `results-end`, the files spare it the placeholder too.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs, io, mem};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidegate_core::{ErrorCode, Timestamp};

use crate::Store;
use crate::file::{FileFormat, read_file, sync_directory, write_file};
use crate::write::LongMatches;

const FORMAT: FileFormat = FileFormat {
    magic: *b"TGRESULT",
    version: 1,
};
/// A result file of [`FORMAT`] holds one result, without its timestamp.
const BATCH_FORMAT: FileFormat = FileFormat {
    version: 2,
    ..FORMAT
};
const RESULT_SUFFIX: &str = ".result";
/// A build that records no results takes this for an obsolete checkpoint file, and removes it at its
/// start. So its writes are never covered.
pub(crate) const COVERAGE_FILE_NAME: &str = "ffffffffffffffffffffffffffffffff.inventory";
/// Holds the timestamp of an applied command, twice. It is not flushed, so it can be old or invalid.
const END_FILE_NAME: &str = "results-end";

/// The variant order is part of the stored format.
#[derive(Serialize, Deserialize)]
pub(crate) enum FirstResult {
    Applied(LongMatches),
    Refused(ErrorCode),
    RowsTooLarge,
}

/// The commands that have a file if they need one.
#[derive(Serialize, Deserialize)]
struct Coverage {
    /// They are later than this.
    start_timestamp: Timestamp,
    /// Those that name a file, so that a start detects its loss.
    result_timestamps: BTreeSet<Timestamp>,
}

#[derive(Default)]
pub(crate) struct FirstResults {
    coverage: Option<Coverage>,
    is_replay_over: bool,
    /// An earlier process has applied the commands up to this timestamp, and stored their results.
    end_timestamp: Timestamp,
    /// The last delete by filter of the current batch that is later than `end_timestamp`.
    unsaved_end_timestamp: Option<Timestamp>,
    /// The loaded results that the replay has not reached.
    loaded: BTreeMap<Timestamp, FirstResult>,
    unsaved: Vec<(Timestamp, FirstResult)>,
}

/// Returns the timestamp of the last command whose result is in the file `name`.
pub(crate) fn parse_result_name(name: &str) -> Option<Timestamp> {
    Some(Timestamp(name.strip_suffix(RESULT_SUFFIX)?.parse().ok()?))
}

fn read_value<T: DeserializeOwned>(path: &Path, format: FileFormat) -> io::Result<T> {
    postcard::from_bytes(&read_file(path, format)?).map_err(io::Error::other)
}

fn write_value(path: &Path, format: FileFormat, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    write_file(path, format, &bytes).map(drop)
}

fn read_end_timestamp(directory: &Path) -> Option<Timestamp> {
    let bytes = fs::read(directory.join(END_FILE_NAME)).ok()?;
    let [timestamp, copy]: [Timestamp; 2] = postcard::from_bytes(&bytes).ok()?;
    (timestamp == copy).then_some(timestamp)
}

fn write_end_timestamp(directory: &Path, timestamp: Timestamp) -> io::Result<()> {
    let bytes = postcard::to_stdvec(&[timestamp; 2]).map_err(io::Error::other)?;
    // Truncating the file would make some file systems flush it.
    let mut options = fs::File::options();
    options.write(true).create(true).truncate(false);
    (options.open(directory.join(END_FILE_NAME))?).write_all(&bytes)
}

fn remove_coverage(directory: &Path) -> io::Result<()> {
    let path = directory.join(COVERAGE_FILE_NAME);
    if fs::exists(&path)? {
        fs::remove_file(path)?;
    }
    sync_directory(directory)
}

fn get_result_path(directory: &Path, timestamp: Timestamp) -> PathBuf {
    directory.join(format!("{}{RESULT_SUFFIX}", timestamp.0))
}

/// Returns the results in the file that is named after `timestamp`.
fn read_results(
    directory: &Path,
    timestamp: Timestamp,
) -> io::Result<Vec<(Timestamp, FirstResult)>> {
    let path = get_result_path(directory, timestamp);
    match BATCH_FORMAT.detect_version(&path, FORMAT)? {
        FORMAT => Ok(vec![(timestamp, read_value(&path, FORMAT)?)]),
        format => read_value(&path, format),
    }
}

impl FirstResults {
    /// Loads the results after `checkpoint_timestamp`. After a failure, the files cover no earlier command.
    pub fn load(directory: &Path, checkpoint_timestamp: Timestamp) -> io::Result<Self> {
        Self::read_files(directory, checkpoint_timestamp)
            .or_else(|error| remove_coverage(directory).and(Err(error)))
    }

    fn read_files(directory: &Path, checkpoint_timestamp: Timestamp) -> io::Result<Self> {
        let (mut results, path) = (Self::default(), directory.join(COVERAGE_FILE_NAME));
        if !fs::exists(&path)? {
            return Ok(results);
        }
        let coverage: Coverage = read_value(&path, FORMAT)?;
        for &timestamp in &coverage.result_timestamps {
            if timestamp > checkpoint_timestamp {
                results.loaded.extend(read_results(directory, timestamp)?);
            }
        }
        results.coverage = Some(coverage);
        results.end_timestamp = read_end_timestamp(directory).unwrap_or_default();
        Ok(results)
    }

    /// Declares that no earlier process has applied a command after `timestamp`.
    pub fn start_recording(&mut self, directory: &Path, timestamp: Timestamp) -> io::Result<()> {
        (self.is_replay_over, self.end_timestamp) = (true, Timestamp::ZERO);
        self.loaded.clear();
        if self.coverage.is_none() {
            let coverage = Coverage {
                start_timestamp: timestamp,
                result_timestamps: BTreeSet::new(),
            };
            write_value(&directory.join(COVERAGE_FILE_NAME), FORMAT, &coverage)?;
            self.coverage = Some(coverage);
        }
        Ok(())
    }

    /// Returns whether [`Self::start_recording`] has been called.
    pub fn is_replay_over(&self) -> bool {
        self.is_replay_over
    }

    /// Returns whether the command at `timestamp` has a file if it needs one.
    pub fn covers_timestamp(&self, timestamp: Timestamp) -> bool {
        (self.coverage.as_ref()).is_some_and(|coverage| coverage.start_timestamp < timestamp)
    }

    /// Returns whether the command at `timestamp` is covered, and is known to have had a first result.
    pub fn is_replayed(&self, timestamp: Timestamp) -> bool {
        timestamp <= self.end_timestamp && self.covers_timestamp(timestamp)
    }

    pub fn take_result(&mut self, timestamp: Timestamp) -> Option<FirstResult> {
        self.loaded.remove(&timestamp)
    }

    /// Returns whether `result` is the first of its batch, and so causes a file.
    pub fn add_result(&mut self, timestamp: Timestamp, result: FirstResult) -> bool {
        self.unsaved.push((timestamp, result));
        self.unsaved.len() == 1
    }

    pub fn record_filter_delete(&mut self, timestamp: Timestamp) {
        self.unsaved_end_timestamp = (timestamp > self.end_timestamp).then_some(timestamp);
    }

    /// Stores the added results durably. After a failure, the files cover no earlier command.
    pub fn save_results(&mut self, directory: &Path, store: &Store) -> io::Result<()> {
        let (results, end_timestamp) = (
            mem::take(&mut self.unsaved),
            self.unsaved_end_timestamp.take(),
        );
        let Some(coverage) = &mut self.coverage else {
            // A failed `start_recording` or `remove_coverage` can have left a file that covers `results`.
            return match results.is_empty() {
                true => Ok(()),
                false => remove_coverage(directory),
            };
        };
        if let Err(error) = coverage.write_results(directory, &results, store) {
            self.coverage = None;
            return remove_coverage(directory).and(Err(error));
        }
        if let Some(timestamp) = end_timestamp {
            // Without the file, a replay that reads a damaged string needs a placeholder.
            let _ = write_end_timestamp(directory, timestamp);
        }
        Ok(())
    }
}

impl Coverage {
    /// Writes the file of `results`, if there are any, and then lists it in place of those that `store` has checkpointed.
    fn write_results(
        &mut self,
        directory: &Path,
        results: &[(Timestamp, FirstResult)],
        store: &Store,
    ) -> io::Result<()> {
        let Some(&(last_timestamp, _)) = results.last() else {
            return Ok(());
        };
        let checkpoint_timestamp = store.get_checkpoint().map(|current| current.timestamp);
        (self.result_timestamps).retain(|&timestamp| Some(timestamp) > checkpoint_timestamp);
        write_value(
            &get_result_path(directory, last_timestamp),
            BATCH_FORMAT,
            &results,
        )?;
        self.result_timestamps.insert(last_timestamp);
        write_value(&directory.join(COVERAGE_FILE_NAME), FORMAT, self)
    }
}
