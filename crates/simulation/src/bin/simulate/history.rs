//! What the sessions sent and received, and its comparison with the final rows.

use std::collections::BTreeMap;
use std::time::Duration;

use tidegate_core::{ClusterTerm, Result, Timestamp, Watermark};
use tidegate_store::Snapshot;

pub const COLLECTION: &str = "notes";
pub const KEY_COUNT: usize = 4;

pub fn get_key_id(key: usize) -> String {
    format!("key{key}")
}

pub fn get_marker_id(write_number: usize) -> String {
    format!("write{write_number}")
}

fn find_commit_timestamp(snapshot: &Snapshot, id: &str) -> Option<Timestamp> {
    let table = snapshot.find_table(COLLECTION)?;
    Some(table.get_row(table.find_by_id(id)?)?.commit_timestamp)
}

/// The answer to a read.
#[derive(Debug)]
pub struct Observation {
    pub watermark: Timestamp,
    pub term: ClusterTerm,
    /// The commit timestamp of each key's row.
    versions: [Option<Timestamp>; KEY_COUNT],
}

impl Observation {
    pub fn new(snapshot: &Snapshot, watermark: Watermark, term: ClusterTerm) -> Self {
        let versions = std::array::from_fn(|key| find_commit_timestamp(snapshot, &get_key_id(key)));
        Self {
            watermark: watermark.0,
            term,
            versions,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum WriteOutcome {
    Acknowledged {
        timestamp: Timestamp,
        time: Duration,
    },
    /// Every attempt was certainly not applied.
    Refused,
    Unknown,
}

#[derive(Debug)]
pub struct WriteRecord {
    pub key: usize,
    pub is_delete: bool,
    pub started_at: Duration,
    pub outcome: WriteOutcome,
}

#[derive(Debug)]
pub struct ReadRecord {
    pub token_timestamp: Option<Timestamp>,
    /// Zero for a strong read.
    pub max_staleness: Duration,
    pub started_at: Duration,
    pub result: Result<Observation>,
}

#[derive(Debug, Default)]
pub struct History {
    writes: Vec<WriteRecord>,
    reads: Vec<ReadRecord>,
    /// For each acknowledgement, its time and the highest timestamp acknowledged so far.
    acknowledgements: Vec<(Duration, Timestamp)>,
}

impl History {
    /// Returns the write's number.
    pub fn begin_write(&mut self, record: WriteRecord) -> usize {
        self.writes.push(record);
        self.writes.len() - 1
    }

    pub fn end_write(&mut self, number: usize, outcome: WriteOutcome) {
        self.writes[number].outcome = outcome;
        if let WriteOutcome::Acknowledged { timestamp, time } = outcome {
            let highest = self
                .get_highest_acknowledged_before(Duration::MAX)
                .max(timestamp);
            self.acknowledgements.push((time, highest));
        }
    }

    pub fn add_read(&mut self, record: ReadRecord) {
        self.reads.push(record);
    }

    pub fn count_acknowledged_writes(&self) -> usize {
        self.acknowledgements.len()
    }

    /// Returns counts and a hash of the whole history, or the first broken promise.
    pub fn check_promises(&self, final_rows: &Snapshot) -> Result<String, String> {
        // Each key's changes by commit timestamp, and whether each is a delete.
        let mut changes: [BTreeMap<Timestamp, bool>; KEY_COUNT] = Default::default();
        for (number, write) in self.writes.iter().enumerate() {
            let applied = find_commit_timestamp(final_rows, &get_marker_id(number));
            self.check_write(write, applied)
                .map_err(|promise| format!("{promise}: {write:?} was applied at {applied:?}"))?;
            changes[write.key].extend(applied.map(|timestamp| (timestamp, write.is_delete)));
        }
        for read in &self.reads {
            self.check_read(read, &changes)
                .map_err(|promise| format!("{promise}: {read:?}"))?;
        }
        Ok(format!(
            "{} of {} writes acknowledged, {} of {} reads answered, history hash {:016x}",
            self.acknowledgements.len(),
            self.writes.len(),
            self.reads.iter().filter(|read| read.result.is_ok()).count(),
            self.reads.len(),
            xxhash_rust::xxh3::xxh3_64(format!("{self:?}").as_bytes()),
        ))
    }

    fn check_write(
        &self,
        write: &WriteRecord,
        applied: Option<Timestamp>,
    ) -> Result<(), &'static str> {
        match (write.outcome, applied) {
            (WriteOutcome::Acknowledged { .. }, None) => Err("an acknowledged write was lost"),
            (WriteOutcome::Acknowledged { timestamp, .. }, Some(applied))
                if applied != timestamp =>
            {
                Err("a write was applied again")
            }
            (WriteOutcome::Refused, Some(_)) => Err("a refused write was applied"),
            (_, Some(applied))
                if applied <= self.get_highest_acknowledged_before(write.started_at) =>
            {
                Err("a write was ordered before one that was acknowledged earlier")
            }
            _ => Ok(()),
        }
    }

    fn check_read(
        &self,
        read: &ReadRecord,
        changes: &[BTreeMap<Timestamp, bool>; KEY_COUNT],
    ) -> Result<(), &'static str> {
        let Observation {
            watermark,
            versions,
            ..
        } = match &read.result {
            Ok(observation) => observation,
            Err(error) if error.code.is_retryable() => return Ok(()),
            Err(_) => return Err("a valid read failed permanently"),
        };
        let expected = changes.each_ref().map(|changes| {
            let (&timestamp, &is_delete) = changes.range(..=watermark).next_back()?;
            (!is_delete).then_some(timestamp)
        });
        let cutoff = read.started_at.saturating_sub(read.max_staleness);
        if Some(*watermark) < read.token_timestamp {
            Err("the watermark is below the token")
        } else if *watermark < self.get_highest_acknowledged_before(cutoff) {
            Err("the watermark is older than the staleness bound")
        } else if *versions != expected {
            Err("the rows are not those at the watermark")
        } else {
            Ok(())
        }
    }

    fn get_highest_acknowledged_before(&self, time: Duration) -> Timestamp {
        let count = self
            .acknowledgements
            .partition_point(|&(acknowledged_at, _)| acknowledged_at < time);
        self.acknowledgements[..count]
            .last()
            .map_or(Timestamp::ZERO, |&(_, timestamp)| timestamp)
    }
}
