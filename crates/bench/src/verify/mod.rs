//! Checks every response against the promises, and computes recall.
//!
//! Each row has one writer, so that load machine knows the row's whole history. [`Monitor`] runs
//! during the load. It accepts a hit at once if it is the row's latest acknowledged version and no
//! write to the row is pending, and records every other hit. [`History`] judges those afterwards,
//! when the outcomes of all writes are known. A write with an unknown outcome may have applied at
//! any time or never, and neither case is a violation.

mod history;
mod monitor;
mod recall;
mod score_bound;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

pub(crate) use history::History;
pub(crate) use monitor::{Monitor, OwnRow, SearchContext, has_vector_of_version};
pub(crate) use recall::compute_recalls;
use serde::{Deserialize, Serialize};

use crate::initial_rows::{CommittedVersion, InitialRows};
use crate::rows::Version;
use crate::statistics::add_count;

/// Hits per search.
pub(crate) const K: usize = 10;
/// Bounds the difference between two float32 computations of one cosine.
const SCORE_TOLERANCE: f32 = 1e-4;
const MAX_VIOLATION_EXAMPLES: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Committed(u64),
    Unknown,
    Refused,
}

/// A write, or a version that existed before the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WriteRecord {
    pub row: u32,
    pub outcome: Outcome,
    /// `None` for a delete.
    pub revision: Option<u32>,
}

impl WriteRecord {
    pub fn create_committed((version, commit_timestamp): CommittedVersion) -> Self {
        Self {
            row: version.row,
            outcome: Outcome::Committed(commit_timestamp),
            revision: Some(version.revision),
        }
    }

    pub fn get_version(self) -> Option<Version> {
        let row = self.row;
        self.revision.map(|revision| Version { row, revision })
    }
}

/// A row version that a read returned.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Sighting {
    pub row: u32,
    pub revision: u32,
    pub commit_timestamp: u64,
    /// The timestamp that the session had reached before the read.
    pub token_timestamp: u64,
    pub watermark: u64,
}

impl Sighting {
    pub fn get_version(self) -> Version {
        Version {
            row: self.row,
            revision: self.revision,
        }
    }
}

/// A row that a read had to return if the row was live at the watermark.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Absence {
    pub row: u32,
    /// Present if only the session's own version with this commit timestamp was due (P8).
    pub own_commit_timestamp: Option<u64>,
    pub watermark: u64,
}

/// A search whose recall is computed after the run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The second of the measurement in which the search was scheduled.
    pub second: u32,
    pub query: Vec<f32>,
    pub tenant: Option<u32>,
    pub watermark: u64,
    /// Each hit with its reported score.
    pub hits: Vec<(Sighting, f32)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub count_by_promise: BTreeMap<String, u64>,
    pub examples: Vec<String>,
}

impl Violations {
    pub fn add(&mut self, promise: &str, description: std::fmt::Arguments<'_>) {
        add_count(&mut self.count_by_promise, promise, 1);
        if self.examples.len() < MAX_VIOLATION_EXAMPLES {
            self.examples.push(format!("{promise}: {description}"));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (promise, &count) in &other.count_by_promise {
            add_count(&mut self.count_by_promise, promise, count);
        }
        self.examples.extend_from_slice(&other.examples);
        self.examples.truncate(MAX_VIOLATION_EXAMPLES);
    }
}

/// What a [`Monitor`] collected.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Observations {
    pub initial_rows: InitialRows,
    pub writes: Vec<WriteRecord>,
    pub sightings: Vec<Sighting>,
    /// Hits that were left unchecked because `sightings` was full.
    pub unchecked_hit_count: u64,
    pub absences: Vec<Absence>,
    pub samples: Vec<Sample>,
    pub violations: Violations,
}

impl Observations {
    /// Returns the rows that the run wrote or tried to write, in ascending order.
    pub fn list_written_rows(&self) -> Vec<u32> {
        let mut rows = Vec::from_iter(self.writes.iter().map(|write| write.row));
        rows.sort_unstable();
        rows.dedup();
        rows
    }
}
