//! Files that let a replay give a write its first result without the long strings that decided it.
//!
//! A single node has no other copy of a damaged string, and replays its log over a
//! [placeholder](crate::verification). So it stores `TIMESTAMP.result` before it publishes a write for
//! which a filter has matched a long string, or an updated row was too large. A write without such a file
//! had neither, if it is later than the timestamp in `results-start`. Checkpoints remove the files.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io, mem};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidegate_core::{ErrorCode, Timestamp};

use crate::file::{FileFormat, read_file, sync_directory, write_file};
use crate::write::LongMatches;

const FORMAT: FileFormat = FileFormat {
    magic: *b"TGRESULT",
    version: 1,
};
const RESULT_SUFFIX: &str = ".result";
const START_FILE_NAME: &str = "results-start";

/// The variant order is part of the stored format.
#[derive(Serialize, Deserialize)]
pub(crate) enum FirstResult {
    Applied(LongMatches),
    Refused(ErrorCode),
    RowsTooLarge,
}

#[derive(Default)]
pub(crate) struct FirstResults {
    /// The files cover the commands after this timestamp.
    start_timestamp: Option<Timestamp>,
    /// The loaded results that the replay has not reached.
    loaded: BTreeMap<Timestamp, FirstResult>,
    unsaved: Vec<(Timestamp, FirstResult)>,
}

/// Returns the timestamp of the command whose result is in the file `name`.
pub(crate) fn parse_result_name(name: &str) -> Option<Timestamp> {
    Some(Timestamp(name.strip_suffix(RESULT_SUFFIX)?.parse().ok()?))
}

fn read_value<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    postcard::from_bytes(&read_file(path, FORMAT)?).map_err(io::Error::other)
}

fn write_value(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
    write_file(path, FORMAT, &bytes).map(drop)
}

impl FirstResults {
    pub fn load(directory: &Path) -> io::Result<Self> {
        let mut results = Self::default();
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let name = entry.file_name();
            if name == START_FILE_NAME {
                results.start_timestamp = Some(read_value(&entry.path())?);
            } else if let Some(timestamp) = name.to_str().and_then(parse_result_name) {
                results.loaded.insert(timestamp, read_value(&entry.path())?);
            }
        }
        Ok(results)
    }

    /// Declares that no earlier process has applied a command after `timestamp`.
    pub fn start_recording(&mut self, directory: &Path, timestamp: Timestamp) -> io::Result<()> {
        if self.start_timestamp.is_none() {
            write_value(&directory.join(START_FILE_NAME), &timestamp)?;
            self.start_timestamp = Some(timestamp);
        }
        Ok(())
    }

    /// Returns whether the command at `timestamp` has a file if it needs one.
    pub fn covers_timestamp(&self, timestamp: Timestamp) -> bool {
        self.start_timestamp.is_some_and(|start| start < timestamp)
    }

    pub fn take_result(&mut self, timestamp: Timestamp) -> Option<FirstResult> {
        self.loaded.remove(&timestamp)
    }

    pub fn add_result(&mut self, timestamp: Timestamp, result: FirstResult) {
        self.unsaved.push((timestamp, result));
    }

    /// Stores the added results durably. After a failure, the files cover no earlier command.
    pub fn save_results(&mut self, directory: &Path) -> io::Result<()> {
        let save_result = |(timestamp, result): &(Timestamp, FirstResult)| {
            let name = format!("{}{RESULT_SUFFIX}", timestamp.0);
            write_value(&directory.join(name), result)
        };
        let result = mem::take(&mut self.unsaved)
            .iter()
            .try_for_each(save_result);
        if result.is_err() && self.start_timestamp.take().is_some() {
            fs::remove_file(directory.join(START_FILE_NAME))?;
            sync_directory(directory)?;
        }
        result
    }
}
