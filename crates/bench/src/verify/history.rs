//! The complete write history of each row, which decides the deferred checks.

use std::borrow::Cow;

use rayon::prelude::*;

use super::{
    Absence, Observations, Outcome, SCORE_TOLERANCE, Sample, Sighting, Violations, WriteRecord,
};
use crate::initial_rows::InitialRows;
use crate::rows::Version;
use crate::vectors::{Vectors, compute_cosine};

/// The watermarks at which a version is certainly live.
#[derive(Clone, Copy, Debug)]
pub(super) struct Lifetime {
    pub version: Version,
    pub commit_timestamp: u64,
    /// Exclusive.
    pub expiry_timestamp: u64,
}

impl Lifetime {
    pub fn contains(&self, watermark: u64) -> bool {
        (self.commit_timestamp..self.expiry_timestamp).contains(&watermark)
    }
}

/// The writes to one row: committed ones in timestamp order, then the others.
#[derive(Clone, Copy)]
struct RowHistory<'a>(&'a [WriteRecord]);

impl<'a> RowHistory<'a> {
    /// Returns the last acknowledged write at or before `timestamp`.
    fn find_write_at(self, timestamp: u64) -> Option<&'a WriteRecord> {
        let end = self
            .0
            .partition_point(|write| write.outcome <= Outcome::Committed(timestamp));
        self.0[..end].last()
    }

    fn get_unknown_writes(self) -> &'a [WriteRecord] {
        let start = self
            .0
            .partition_point(|write| write.outcome < Outcome::Unknown);
        let end = self
            .0
            .partition_point(|write| write.outcome <= Outcome::Unknown);
        &self.0[start..end]
    }
}

pub(crate) struct History<'a> {
    initial_rows: Vec<&'a InitialRows>,
    /// The writes and the initial versions of their rows, sorted by row and outcome.
    writes: Vec<WriteRecord>,
}

impl<'a> History<'a> {
    pub fn new(parts: &[&'a Observations]) -> Self {
        let mut writes = Vec::with_capacity(parts.iter().map(|part| 2 * part.writes.len()).sum());
        for part in parts {
            let rows = part.list_written_rows().into_iter();
            let versions = rows.filter_map(|row| part.initial_rows.find_version(row));
            writes.extend(versions.map(WriteRecord::create_committed));
            writes.extend(&part.writes);
        }
        writes.par_sort_unstable();
        let initial_rows = parts.iter().map(|part| &part.initial_rows).collect();
        Self {
            initial_rows,
            writes,
        }
    }

    /// Returns the content of a [`RowHistory`].
    fn get_writes(&self, row: u32) -> Cow<'_, [WriteRecord]> {
        let rest = &self.writes[self.writes.partition_point(|write| write.row < row)..];
        match &rest[..rest.partition_point(|write| write.row == row)] {
            [] => (self.initial_rows.iter())
                .filter_map(|rows| rows.find_version(row).map(WriteRecord::create_committed))
                .collect(),
            writes => writes.into(),
        }
    }

    /// Returns the lifetimes of the rows that the run has not written.
    pub(super) fn iter_unwritten_lifetimes(&self) -> impl Iterator<Item = Lifetime> + Send {
        let iter_written_rows = || self.writes.iter().map(|write| write.row);
        (self.initial_rows.iter())
            .flat_map(move |rows| rows.iter_other_versions(iter_written_rows()))
            .map(|(version, commit_timestamp)| Lifetime {
                version,
                commit_timestamp,
                expiry_timestamp: u64::MAX,
            })
    }

    /// Returns the lifetimes of all versions of the other rows, unless they have a write of unknown outcome.
    pub(super) fn list_written_lifetimes(&self) -> Vec<Lifetime> {
        let get_timestamp = |write: &WriteRecord| match write.outcome {
            Outcome::Committed(timestamp) => Some(timestamp),
            Outcome::Unknown | Outcome::Refused => None,
        };
        let rows = self.writes.chunk_by(|a, b| a.row == b.row);
        rows.filter(|writes| RowHistory(writes).get_unknown_writes().is_empty())
            .flat_map(|writes| {
                writes.iter().enumerate().filter_map(move |(index, write)| {
                    let next = writes.get(index + 1);
                    Some(Lifetime {
                        version: write.get_version()?,
                        commit_timestamp: get_timestamp(write)?,
                        expiry_timestamp: next.and_then(get_timestamp).unwrap_or(u64::MAX),
                    })
                })
            })
            .collect()
    }

    /// Returns all violations in `parts`, from which this history was built. Samples include rows
    /// of every part, so they are checked only if `vectors` is given, for a complete run.
    pub fn find_violations(
        &self,
        parts: &[&Observations],
        vectors: Option<&Vectors>,
    ) -> Violations {
        let mut violations = Violations::default();
        for part in parts {
            violations.merge(&part.violations);
            for sighting in &part.sightings {
                self.check_sighting(sighting, &mut violations);
            }
            for absence in &part.absences {
                self.check_absence(absence, &mut violations);
            }
            if let Some(vectors) = vectors {
                for sample in &part.samples {
                    self.check_sample(sample, vectors, &mut violations);
                }
            }
        }
        let mut outcomes: Vec<_> = parts
            .iter()
            .flat_map(|part| &part.writes)
            .map(|write| write.outcome)
            .collect();
        outcomes.par_sort_unstable();
        for pair in outcomes.windows(2).filter(|pair| pair[0] == pair[1]) {
            if let Outcome::Committed(timestamp) = pair[0] {
                violations.add("P10", format_args!("two writes committed at {timestamp}"));
            }
        }
        violations
    }

    fn check_sighting(&self, sighting: &Sighting, violations: &mut Violations) {
        let writes = self.get_writes(sighting.row);
        let row = RowHistory(&writes);
        let committed = Outcome::Committed(sighting.commit_timestamp);
        let has_revision = |write: &WriteRecord| write.revision == Some(sighting.revision);
        let is_superseded_at = |timestamp| {
            row.find_write_at(timestamp)
                .is_some_and(|write| write.outcome > committed)
        };
        let was_written = row
            .find_write_at(sighting.commit_timestamp)
            .is_some_and(|write| write.outcome == committed && has_revision(write))
            || row.get_unknown_writes().iter().any(has_revision);
        let (promise, problem) = if !was_written {
            match row.0.iter().find(|write| has_revision(write)) {
                Some(write) if write.outcome == Outcome::Refused => ("P9", "was refused"),
                Some(_) => ("P9", "was acknowledged with another timestamp"),
                None => ("P7", "was never written"),
            }
        } else if is_superseded_at(sighting.token_timestamp) {
            ("P2", "was deleted or overwritten at the token")
        } else if is_superseded_at(sighting.watermark) {
            ("P7", "was deleted or overwritten at the watermark")
        } else {
            return;
        };
        violations.add(promise, format_args!("{sighting:?} {problem}"));
    }

    fn check_absence(&self, absence: &Absence, violations: &mut Violations) {
        let writes = self.get_writes(absence.row);
        let row = RowHistory(&writes);
        let Some(latest) = row.find_write_at(absence.watermark) else {
            return;
        };
        let unknown_writes = row.get_unknown_writes();
        match absence.own_commit_timestamp {
            Some(own) if latest.outcome == Outcome::Committed(own) && unknown_writes.is_empty() => {
                violations.add("P8", format_args!("{absence:?} beats the last hit"));
            }
            None if latest.revision.is_some()
                && unknown_writes.iter().all(|write| write.revision.is_some()) =>
            {
                violations.add(
                    "P1",
                    format_args!("{latest:?} is missing at {}", absence.watermark),
                );
            }
            _ => {}
        }
    }

    fn check_sample(&self, sample: &Sample, vectors: &Vectors, violations: &mut Violations) {
        for (sighting, score) in &sample.hits {
            self.check_sighting(sighting, violations);
            let vector = vectors.create_row_vector(sighting.get_version());
            let expected = compute_cosine(&sample.query, &vector);
            if score.is_nan() || (score - expected).abs() > SCORE_TOLERANCE {
                violations.add(
                    "P7",
                    format_args!("{sighting:?} scored {score}, expected {expected}"),
                );
            }
        }
    }
}
