//! One correct history, and for each promise a corruption of it that the checker must reject.

mod aliases;
mod groups;
mod operations;
mod promises;
mod tenants;
mod text;

use std::time::Duration;

use super::{Promise, Report, check_history};
use crate::history::*;
use crate::rows::*;

const DIMENSION: usize = 8;
const ROW_COUNT: u64 = 20;
/// Rows `0..ROW_COUNT` are loaded with version = key at this timestamp.
const LOADED: Timestamp = 20;
/// Row 0 gets version 100 at this timestamp.
const OVERWRITTEN: Timestamp = 30;
/// Row 1 is deleted at this timestamp.
const DELETED: Timestamp = 40;

/// Builds a history in which operations run one after another, 1 ms apart.
struct Scenario(History);

impl Scenario {
    fn new() -> Self {
        let mut scenario = Self(History {
            dimension: DIMENSION,
            ..History::default()
        });
        scenario.add_write(1, Mutation::Create(Metric::L2), Ok(10));
        let rows: Vec<_> = (0..ROW_COUNT).map(|key| (key, key)).collect();
        scenario.add_write(2, upsert_rows(&rows), Ok(LOADED));
        scenario.add_write(3, upsert_rows(&[(0, 100)]), Ok(OVERWRITTEN));
        scenario.add_write(4, delete_row(1), Ok(DELETED));
        scenario
    }

    fn add_exchange(&mut self, returned_token: Option<u64>, exchange: Exchange) -> &mut Operation {
        let start_us = self
            .0
            .operations
            .last()
            .map_or(1_000_000, |last| last.start_us + 1000);
        self.0.operations.push(Operation {
            recorder: 0,
            session: 0,
            node_id: Some("r0".into()),
            start_us,
            end_us: start_us + 500,
            collection: 0,
            sent_token: None,
            returned_token,
            unnamed_own_keys: Vec::new(),
            deleted_count: None,
            exchange,
        });
        self.0.operations.last_mut().unwrap()
    }

    fn add_write(
        &mut self,
        request_id: u128,
        mutation: Mutation,
        result: Result<Timestamp, Failure>,
    ) -> &mut Operation {
        self.add_exchange(
            result.clone().ok(),
            Exchange::Write {
                request_id,
                mutation,
                result,
            },
        )
    }

    fn add_read(&mut self, query: Query, watermark: Timestamp, body: AnswerBody) -> &mut Operation {
        let answer = Answer {
            watermark: Some(watermark),
            served_by: Some("r0".into()),
            body,
        };
        let exchange = Exchange::Read {
            options: ReadOptions::default(),
            query,
            result: Ok(answer),
        };
        self.add_exchange(Some(watermark), exchange)
    }

    /// Adds a get of `key` that returns the given version and commit timestamp, or nothing.
    fn add_get(
        &mut self,
        key: Key,
        watermark: Timestamp,
        returned: Option<(Version, Timestamp)>,
    ) -> &mut Operation {
        let rows = returned.map(|(version, commit)| build_row(key, version, commit));
        self.add_read(
            Query::Get(vec![key]),
            watermark,
            AnswerBody::Rows(Vec::from_iter(rows)),
        )
    }

    fn add_search(&mut self, search: Search, watermark: u64, hits: &[Hit]) -> &mut Operation {
        self.add_read(
            Query::Search(search),
            watermark,
            AnswerBody::Hits(vec![hits.to_vec()]),
        )
    }

    fn check(&self) -> Report {
        check_history(&self.0, Duration::from_millis(10))
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let report = self.check();
        assert_eq!(
            Vec::from_iter(report.violation_counts.keys().copied()),
            expected,
            "{report}"
        );
    }
}

fn upsert_rows(upserts: &[(Key, Version)]) -> Mutation {
    Mutation::Rows(RowChanges {
        upserts: upserts.to_vec(),
        ..RowChanges::default()
    })
}

fn delete_row(key: Key) -> Mutation {
    Mutation::Rows(RowChanges {
        deletes: vec![key],
        ..RowChanges::default()
    })
}

fn build_row(key: Key, version: Version, commit_timestamp: Timestamp) -> Row {
    let vector_checksum = compute_vector_checksum(&generate_workload_vector(version, DIMENSION));
    Row {
        key,
        commit_timestamp,
        attributes: version,
        vector_checksum,
    }
}

fn build_search(version: Version, k: u32) -> Search {
    Search {
        target: SearchTarget::Vector(QueryVector::EqualTo(version)),
        score_threshold: None,
        grouping: None,
        k,
        filter: None,
        is_exact: false,
        includes_attributes: true,
        own_keys: Vec::new(),
        named_rows: None,
    }
}

/// Ranks the rows of [`Scenario::new`] that are live at `watermark` by distance to `version`.
fn rank_rows(version: Version, watermark: Timestamp) -> Vec<Hit> {
    let query = generate_workload_vector(version, DIMENSION);
    let mut hits: Vec<_> = (0..ROW_COUNT)
        .filter(|&key| key != 1 || watermark < DELETED)
        .map(|key| {
            let is_overwritten = key == 0 && watermark >= OVERWRITTEN;
            let (version, commit_timestamp) = if is_overwritten {
                (100, OVERWRITTEN)
            } else {
                (key, LOADED)
            };
            let score =
                Metric::L2.compute_score(&query, &generate_workload_vector(version, DIMENSION));
            Hit {
                key,
                commit_timestamp,
                attributes: Some(version),
                score,
            }
        })
        .collect();
    hits.sort_by(|left, right| left.score.total_cmp(&right.score));
    hits
}

fn get_read_parts(operation: &mut Operation) -> (&mut ReadOptions, &mut Answer) {
    match &mut operation.exchange {
        Exchange::Read {
            options,
            result: Ok(answer),
            ..
        } => (options, answer),
        other => panic!("expected an answered read, got {other:?}"),
    }
}

/// Asserts that adding `corrupt`'s operations to the correct history breaks exactly `promise`.
#[track_caller]
fn assert_rejected(promise: Promise, corrupt: impl FnOnce(&mut Scenario)) {
    let mut scenario = Scenario::new();
    corrupt(&mut scenario);
    scenario.assert_violations(&[promise]);
}
