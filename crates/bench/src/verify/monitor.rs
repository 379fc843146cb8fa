//! The checks that run during the load.

use std::sync::atomic::{AtomicU64, Ordering};

use dashmap::DashMap;
use dashmap::mapref::one::RefMut;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tidegate_core::SessionToken;
use tidegate_proto::{GetResponse, ReadReceipt, SearchResponse, WriteResponse};

use super::{Absence, K, Observations, Outcome, SCORE_TOLERANCE, Sample, Sighting, WriteRecord};
use crate::initial_rows::InitialRows;
use crate::rows::Version;
use crate::schedule::Write;
use crate::vectors::{DataSettings, Vectors, compute_cosine};

/// At this mean, the smallest tenant still has the rows for a full response.
const MIN_ROWS_PER_TENANT: u32 = 500;
/// Bounds the memory of the deferred hits at 512 MiB.
const MAX_SIGHTINGS: usize = 1 << 24;
/// With this many, the growth of one stalls no worker for long.
const SHARD_COUNT: usize = 4096;

#[derive(Clone, Copy, Default)]
struct RowState {
    /// The latest acknowledged write.
    commit_timestamp: u64,
    revision: Option<u32>,
    /// Writes that are in flight or whose outcome is unknown.
    unresolved_write_count: u32,
}

/// A version that the session's token names.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnRow {
    pub row: u32,
    pub commit_timestamp: u64,
    /// Its cosine with the query.
    pub score: f32,
}

/// What was known about a search before its response.
pub(crate) struct SearchContext<'a> {
    pub query: &'a [f32],
    /// The tenant in the search's filter.
    pub tenant: Option<u32>,
    /// The largest commit timestamp or watermark that the session had received.
    pub token_timestamp: u64,
    pub own_row: Option<OwnRow>,
    /// If present, the response is sampled for this second.
    pub sample_second: Option<u32>,
}

pub(crate) struct Monitor {
    data: DataSettings,
    initial_rows: InitialRows,
    /// The rows to which a write has begun.
    written_rows: DashMap<u32, RowState, FxBuildHasher>,
    newest_commit_timestamp: AtomicU64,
    observations: Mutex<Observations>,
}

impl Monitor {
    pub fn new(data: DataSettings, initial_rows: InitialRows) -> Self {
        Self {
            data,
            initial_rows,
            written_rows: DashMap::with_hasher_and_shard_amount(FxBuildHasher, SHARD_COUNT),
            newest_commit_timestamp: AtomicU64::new(0),
            observations: Mutex::default(),
        }
    }

    fn get_initial_state(&self, row: u32) -> RowState {
        let create_state = |(version, commit_timestamp): (Version, u64)| RowState {
            commit_timestamp,
            revision: Some(version.revision),
            unresolved_write_count: 0,
        };
        self.initial_rows
            .find_version(row)
            .map(create_state)
            .unwrap_or_default()
    }

    fn lock_row(&self, row: u32) -> RefMut<'_, u32, RowState> {
        self.written_rows
            .entry(row)
            .or_insert_with(|| self.get_initial_state(row))
    }

    /// Allocates for `write_count` writes in advance. Growing a large list during the run would
    /// stall every worker, and the stall would be reported as latency.
    pub fn reserve_capacity(&self, write_count: usize) {
        let mut observations = self.observations.lock();
        // Without the reservation the lists still grow on demand.
        let _ = observations.writes.try_reserve(write_count);
        let _ = observations
            .sightings
            .try_reserve(write_count.min(MAX_SIGHTINGS));
    }

    pub fn take_observations(&self) -> Observations {
        Observations {
            initial_rows: self.initial_rows.clone(),
            ..std::mem::take(&mut self.observations.lock())
        }
    }

    pub fn list_written_rows(&self) -> Vec<u32> {
        self.observations.lock().list_written_rows()
    }

    pub fn report_violation(&self, promise: &str, description: std::fmt::Arguments<'_>) {
        self.observations
            .lock()
            .violations
            .add(promise, description);
    }

    /// Must precede the sending of `write`. Returns the largest acknowledged commit timestamp.
    pub fn begin_write(&self, write: Write) -> u64 {
        self.lock_row(write.version.row).unresolved_write_count += 1;
        self.get_newest_commit_timestamp()
    }

    pub fn get_newest_commit_timestamp(&self) -> u64 {
        self.newest_commit_timestamp.load(Ordering::Acquire)
    }

    pub fn finish_write(&self, write: Write, outcome: Outcome) {
        let row = write.version.row;
        let revision = (!write.is_delete).then_some(write.version.revision);
        let mut state = self.lock_row(row);
        state.unresolved_write_count -= u32::from(outcome != Outcome::Unknown);
        if let Outcome::Committed(timestamp) = outcome {
            if timestamp > state.commit_timestamp {
                (state.commit_timestamp, state.revision) = (timestamp, revision);
            }
            self.newest_commit_timestamp
                .fetch_max(timestamp, Ordering::AcqRel);
        }
        drop(state);
        self.observations.lock().writes.push(WriteRecord {
            row,
            outcome,
            revision,
        });
    }

    /// `preceding_timestamp` is the largest timestamp that was known when the write started.
    pub fn check_write(&self, preceding_timestamp: u64, response: &WriteResponse) {
        let timestamp = response.commit_timestamp;
        if timestamp <= preceding_timestamp {
            self.report_violation(
                "P10",
                format_args!("a write after {preceding_timestamp} committed at {timestamp}"),
            );
        }
        self.check_token(&response.token, timestamp);
    }

    fn check_token(&self, token: &str, timestamp: u64) {
        let parsed = token.parse::<SessionToken>();
        if !parsed.is_ok_and(|token| token.get_timestamp().0 >= timestamp) {
            self.report_violation(
                "P6",
                format_args!("token {token:?} does not cover {timestamp}"),
            );
        }
    }

    /// Returns the watermark.
    fn check_receipt(&self, receipt: Option<&ReadReceipt>, token_timestamp: u64) -> u64 {
        let Some(receipt) = receipt else {
            self.report_violation("P4", format_args!("a response has no watermark"));
            return 0;
        };
        let (watermark, node) = (receipt.watermark, &receipt.served_by);
        if watermark < token_timestamp {
            self.report_violation(
                "P4",
                format_args!("{node} answered at {watermark}, below the token {token_timestamp}"),
            );
        }
        self.check_token(&receipt.token, watermark.max(token_timestamp));
        watermark
    }

    /// Checks one returned row, unless another load machine writes it.
    fn check_row(
        &self,
        (id, attributes, commit_timestamp): (&str, &str, u64),
        token_timestamp: u64,
        watermark: u64,
    ) -> Option<Sighting> {
        let Some(Version { row, revision }) = self
            .data
            .schema
            .parse_version(id, attributes)
            .filter(|version| {
                version.row < self.data.get_row_limit() && commit_timestamp <= watermark
            })
        else {
            self.report_violation(
                "P7",
                format_args!(
                    "{id} {attributes} from {commit_timestamp} did not exist at {watermark}"
                ),
            );
            return None;
        };
        let sighting = Sighting {
            row,
            revision,
            commit_timestamp,
            token_timestamp,
            watermark,
        };
        if self.initial_rows.part.owns(row) {
            // A write that begins after this point commits above the watermark.
            let state = self.written_rows.get(&row).map(|state| *state);
            let state = state.unwrap_or_else(|| self.get_initial_state(row));
            let is_latest = state.unresolved_write_count == 0
                && (state.commit_timestamp, state.revision) == (commit_timestamp, Some(revision));
            if !is_latest {
                let mut observations = self.observations.lock();
                if observations.sightings.len() < MAX_SIGHTINGS {
                    observations.sightings.push(sighting);
                } else {
                    observations.unchecked_hit_count += 1;
                }
            }
        }
        Some(sighting)
    }

    pub fn check_search(&self, context: &SearchContext<'_>, response: &SearchResponse) {
        let watermark = self.check_receipt(response.receipt.as_ref(), context.token_timestamp);
        let mut hits = Vec::<(Sighting, f32)>::with_capacity(K);
        for hit in &response.hits {
            let row = (&*hit.id, &*hit.attributes, hit.commit_timestamp);
            let Some(sighting) = self.check_row(row, context.token_timestamp, watermark) else {
                continue;
            };
            if self.data.schema.get_tenant(sighting.row) != context.tenant {
                self.report_violation("P3", format_args!("{} does not match the filter", hit.id));
            }
            if hits.iter().any(|(other, _)| other.row == sighting.row) {
                self.report_violation("P7", format_args!("{} is twice in one response", hit.id));
            } else {
                hits.push((sighting, hit.score));
            }
        }
        let is_ordered = response.hits.is_sorted_by(|a, b| a.score >= b.score);
        // The recall shows whether a short response of a small tenant lacks rows.
        let tenant_count = self.data.schema.tenant_count;
        let min_count = match tenant_count.map(|count| self.data.row_count / count) {
            Some(..MIN_ROWS_PER_TENANT) => 0,
            _ => K,
        };
        if !(min_count..=K).contains(&response.hits.len()) || !is_ordered {
            let scores: Vec<_> = response.hits.iter().map(|hit| hit.score).collect();
            self.report_violation(
                "P3",
                format_args!("expected {K} hits, best first, at {watermark}; got {scores:?}"),
            );
        }
        if let Some(own_row) = context.own_row {
            self.check_own_row(own_row, &hits, watermark);
        }
        if let Some(second) = context.sample_second {
            self.observations.lock().samples.push(Sample {
                second,
                query: context.query.to_vec(),
                tenant: context.tenant,
                watermark,
                hits,
            });
        }
    }

    fn check_own_row(&self, own_row: OwnRow, hits: &[(Sighting, f32)], watermark: u64) {
        let OwnRow { row, score, .. } = own_row;
        let is_own =
            |hit: &Sighting| (hit.row, hit.commit_timestamp) == (row, own_row.commit_timestamp);
        if let Some(&(_, actual)) = hits.iter().find(|(hit, _)| is_own(hit)) {
            if (actual - score).abs() > SCORE_TOLERANCE {
                self.report_violation(
                    "P7",
                    format_args!("row {row} scored {actual}, expected {score}"),
                );
            }
        } else if hits
            .last()
            .is_none_or(|&(_, last)| score > last + SCORE_TOLERANCE)
        {
            self.observations.lock().absences.push(Absence {
                row,
                own_commit_timestamp: Some(own_row.commit_timestamp),
                watermark,
            });
        }
    }

    /// Checks the answer to a `get` of the owned rows `requested`, which are in ascending order.
    pub fn check_get(
        &self,
        vectors: &Vectors,
        requested: &[u32],
        token_timestamp: u64,
        response: &GetResponse,
    ) {
        let watermark = self.check_receipt(response.receipt.as_ref(), token_timestamp);
        let mut is_found = vec![false; requested.len()];
        for row in &response.rows {
            let fields = (&*row.id, &*row.attributes, row.commit_timestamp);
            let Some(sighting) = self.check_row(fields, token_timestamp, watermark) else {
                continue;
            };
            if let Ok(position) = requested.binary_search(&sighting.row) {
                is_found[position] = true;
            }
            if !has_vector_of_version(vectors, sighting.get_version(), &row.vector) {
                self.report_violation(
                    "P7",
                    format_args!("{} has another version's vector", row.id),
                );
            }
        }
        let absent = requested.iter().zip(is_found).filter(|(_, found)| !found);
        let absences = absent.map(|(&row, _)| Absence {
            row,
            own_commit_timestamp: None,
            watermark,
        });
        self.observations.lock().absences.extend(absences);
    }
}

/// Allows for rounding, because another machine may have derived the stored vector.
pub(crate) fn has_vector_of_version(vectors: &Vectors, version: Version, vector: &[f32]) -> bool {
    vector.len() == vectors.get_dimension()
        && compute_cosine(vector, &vectors.create_row_vector(version)) > 1.0 - SCORE_TOLERANCE
}
