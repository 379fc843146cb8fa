//! One correct history, and for each promise a corruption of it that the checker must reject.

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
        let rows = returned.map(|(version, commit_timestamp)| Row {
            key,
            commit_timestamp,
            attributes: version,
            vector_checksum: compute_vector_checksum(&generate_vector(version, DIMENSION)),
        });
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
            AnswerBody::Hits(hits.to_vec()),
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

fn build_search(version: Version, k: u32) -> Search {
    Search {
        vector: QueryVector::EqualTo(version),
        k,
        filter: None,
        is_exact: false,
        includes_attributes: true,
        own_keys: Vec::new(),
    }
}

/// Ranks the rows of [`Scenario::new`] that are live at `watermark` by distance to `version`.
fn rank_rows(version: Version, watermark: Timestamp) -> Vec<Hit> {
    let query = generate_vector(version, DIMENSION);
    let mut hits: Vec<_> = (0..ROW_COUNT)
        .filter(|&key| key != 1 || watermark < DELETED)
        .map(|key| {
            let is_overwritten = key == 0 && watermark >= OVERWRITTEN;
            let (version, commit_timestamp) = if is_overwritten {
                (100, OVERWRITTEN)
            } else {
                (key, LOADED)
            };
            let score = Metric::L2.compute_score(&query, &generate_vector(version, DIMENSION));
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

#[test]
fn accepts_correct_history() {
    let mut scenario = Scenario::new();
    scenario.add_get(1, OVERWRITTEN, Some((1, LOADED)));
    scenario.add_get(1, DELETED, None).sent_token = Some(DELETED);
    scenario.add_write(3, upsert_rows(&[(0, 100)]), Ok(OVERWRITTEN));
    let exact = Search {
        is_exact: true,
        own_keys: vec![0],
        ..build_search(100, 3)
    };
    scenario.add_search(exact, DELETED, &rank_rows(100, DELETED)[..3]);
    scenario.add_search(build_search(5, 3), DELETED, &rank_rows(5, DELETED)[2..5]);
    scenario.add_search(build_search(5, 50), DELETED, &rank_rows(5, DELETED));
    scenario.add_write(5, Mutation::Drop, Ok(50));
    scenario
        .add_write(6, delete_row(2), Err(Failure::NotFound))
        .sent_token = Some(50);
    scenario.add_read(Query::Describe, 55, AnswerBody::NotFound);
    scenario.add_write(7, Mutation::Create(Metric::Dot), Ok(60));
    scenario.add_search(build_search(5, 3), 60, &[]);
    scenario.assert_violations(&[]);
    assert_eq!(scenario.check().get_statistic("reads_checked"), 7);
}

#[test]
fn rejects_p1_lost_upsert_and_lost_delete() {
    for (key, returned) in [(2, None), (1, Some((1, LOADED)))] {
        assert_rejected(Promise::Durability, |scenario| {
            get_read_parts(scenario.add_get(key, 50, returned))
                .0
                .is_read_back = true;
        });
    }
}

#[test]
fn rejects_p2_overwritten_and_deleted_hits() {
    for version in [0, 1] {
        assert_rejected(Promise::NoStaleRow, |scenario| {
            let hits = &rank_rows(version, LOADED)[..1];
            scenario
                .add_search(build_search(version, 1), 50, hits)
                .sent_token = Some(DELETED);
        });
    }
}

#[test]
fn rejects_p2_row_of_dropped_collection() {
    assert_rejected(Promise::NoStaleRow, |scenario| {
        scenario.add_write(5, Mutation::Drop, Ok(50));
        scenario.add_write(6, Mutation::Create(Metric::L2), Ok(60));
        scenario.add_get(2, 60, Some((2, LOADED))).sent_token = Some(60);
    });
}

#[test]
fn rejects_p3_inexact_and_short_results() {
    let ranked = rank_rows(5, DELETED);
    assert_rejected(Promise::Eligibility, |scenario| {
        scenario.add_search(
            Search {
                is_exact: true,
                ..build_search(5, 3)
            },
            50,
            &ranked[1..4],
        );
    });
    assert_rejected(Promise::Eligibility, |scenario| {
        scenario.add_search(build_search(5, 3), 50, &ranked[..2]);
    });
    assert_rejected(Promise::Eligibility, |scenario| {
        let search = Search {
            filter: Some(Filter::Version(7)),
            ..build_search(5, 3)
        };
        scenario.add_search(search, 50, &[]);
    });
}

#[test]
fn rejects_p4_low_and_missing_watermarks() {
    assert_rejected(Promise::Watermark, |scenario| {
        let read = scenario.add_get(2, OVERWRITTEN, Some((2, LOADED)));
        (read.sent_token, read.returned_token) = (Some(DELETED), Some(DELETED));
    });
    assert_rejected(Promise::Watermark, |scenario| {
        let read = scenario.add_read(Query::Describe, 5, AnswerBody::NotFound);
        get_read_parts(read).1.watermark = None;
    });
}

#[test]
fn rejects_p5_old_state_under_a_current_watermark() {
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario.add_get(0, OVERWRITTEN, None).sent_token = Some(OVERWRITTEN);
    });
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario
            .add_read(Query::Describe, 20, AnswerBody::NotFound)
            .sent_token = Some(10);
    });
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario
            .add_write(5, delete_row(2), Err(Failure::NotFound))
            .sent_token = Some(10);
    });
}

#[test]
fn rejects_p5_forwarding_against_on_lag() {
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        let (options, answer) = get_read_parts(scenario.add_get(1, DELETED, None));
        options.on_lag = OnLag::Wait;
        answer.served_by = Some("r1".into());
    });
}

#[test]
fn rejects_p6_regressing_tokens_and_watermarks() {
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario.add_get(1, 50, None).returned_token = Some(DELETED);
    });
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario
            .add_write(3, upsert_rows(&[(0, 100)]), Ok(OVERWRITTEN))
            .sent_token = Some(DELETED);
    });
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario.add_get(1, 60, None).sent_token = Some(DELETED);
        scenario.add_get(1, 50, None).sent_token = Some(DELETED);
    });
}

#[test]
fn rejects_p7_torn_hits() {
    let hit = rank_rows(100, DELETED)[0];
    for torn in [
        Hit { score: 0.5, ..hit },
        Hit {
            commit_timestamp: 35,
            attributes: None,
            ..hit
        },
    ] {
        assert_rejected(Promise::Snapshot, |scenario| {
            let includes_attributes = torn.attributes.is_some();
            scenario.add_search(
                Search {
                    includes_attributes,
                    ..build_search(100, 1)
                },
                50,
                &[torn],
            );
        });
    }
    assert_rejected(Promise::Snapshot, |scenario| {
        let ranked = rank_rows(5, DELETED);
        let torn = Hit {
            attributes: Some(6),
            ..ranked[0]
        };
        scenario.add_search(build_search(5, 1), 50, &[torn]);
    });
}

#[test]
fn rejects_p7_rows_from_another_timestamp_or_outside_the_filter() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_get(0, LOADED, Some((100, OVERWRITTEN)));
    });
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_get(1, DELETED, Some((1, LOADED)));
    });
    assert_rejected(Promise::Snapshot, |scenario| {
        let search = Search {
            filter: Some(Filter::Version(7)),
            ..build_search(5, 1)
        };
        scenario.add_search(search, 50, &rank_rows(5, DELETED)[..1]);
    });
}

#[test]
fn rejects_p7_partly_applied_write_of_unknown_outcome() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_write(
            5,
            upsert_rows(&[(50, 101), (51, 102)]),
            Err(Failure::NoResponse),
        );
        scenario.add_get(50, 60, Some((101, 55)));
        scenario.add_get(51, 60, None);
    });
}

#[test]
fn rejects_p8_missed_own_row() {
    assert_rejected(Promise::OwnWrite, |scenario| {
        let search = Search {
            own_keys: vec![0],
            ..build_search(100, 3)
        };
        scenario.add_search(search, 50, &rank_rows(100, DELETED)[1..4]);
    });
}

#[test]
fn rejects_p9_second_application() {
    for result in [Ok(50), Err(Failure::NotFound)] {
        assert_rejected(Promise::AtMostOnce, |scenario| {
            scenario.add_write(3, upsert_rows(&[(0, 100)]), result);
        });
    }
    let mut scenario = Scenario::new();
    scenario.add_write(3, upsert_rows(&[(0, 100)]), Err(Failure::NoResponse));
    scenario.add_get(0, 60, Some((100, 55)));
    scenario.assert_violations(&[Promise::Snapshot, Promise::AtMostOnce]);
}

#[test]
fn rejects_p10_decreasing_and_shared_timestamps() {
    assert_rejected(Promise::CommitOrder, |scenario| {
        scenario.add_write(5, delete_row(2), Ok(35));
    });
    assert_rejected(Promise::CommitOrder, |scenario| {
        scenario.add_write(5, delete_row(2), Ok(50)).end_us += 5000;
        scenario.add_write(6, delete_row(3), Ok(50));
    });
}

#[test]
fn rejects_stale_strong_read() {
    assert_rejected(Promise::StrongRead, |scenario| {
        get_read_parts(scenario.add_get(2, OVERWRITTEN, Some((2, LOADED))))
            .0
            .is_strong = true;
    });
}

#[test]
fn rejects_read_beyond_staleness_bound() {
    assert_rejected(Promise::StalenessBound, |scenario| {
        scenario.add_get(2, OVERWRITTEN, Some((2, LOADED))).start_us += 5_000_000;
    });
    assert_rejected(Promise::StalenessBound, |scenario| {
        let read = scenario.add_get(2, LOADED, Some((2, LOADED)));
        get_read_parts(read).0.max_staleness_ms = Some(1);
    });
}

#[test]
fn rejects_effect_of_refused_write() {
    for failure in [Failure::Unavailable, Failure::Overloaded] {
        assert_rejected(Promise::RefusedWrite, |scenario| {
            scenario.add_write(5, upsert_rows(&[(50, 101)]), Err(failure));
            scenario.add_get(50, 60, Some((101, 55)));
        });
    }
}

#[test]
fn rejects_low_recall() {
    assert_rejected(Promise::Recall, |scenario| {
        let ranked = rank_rows(999, DELETED);
        for _ in 0..1000 {
            scenario.add_search(build_search(999, 10), 50, &ranked[1..11]);
        }
    });
    assert_rejected(Promise::Recall, |scenario| {
        for _ in 0..10 {
            scenario.add_search(build_search(5, 1), 50, &rank_rows(5, DELETED)[1..2]);
        }
    });
}

#[test]
fn rejects_undocumented_responses() {
    assert_rejected(Promise::Contract, |scenario| {
        scenario.add_write(5, delete_row(2), Err(Failure::NotReady));
    });
    assert_rejected(Promise::Contract, |scenario| {
        let ranked = rank_rows(5, DELETED);
        scenario.add_search(build_search(5, 2), 50, &[ranked[1], ranked[0]]);
    });
}

#[test]
fn accepts_either_outcome_of_unknown_write() {
    for returned in [None, Some((2, LOADED))] {
        let mut scenario = Scenario::new();
        scenario.add_write(5, delete_row(2), Err(Failure::OutcomeUnknown));
        scenario.add_get(2, 60, returned);
        scenario.assert_violations(&[]);
    }
}

#[test]
fn rejects_loss_once_unknown_write_is_shown_absent() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_write(
            5,
            upsert_rows(&[(2, 101), (50, 102)]),
            Err(Failure::OutcomeUnknown),
        );
        scenario.add_get(2, 60, None);
        scenario.add_get(50, 70, None);
    });
}

#[test]
fn compares_recorders_within_clock_error() {
    for (delay_us, expected) in [(0, &[][..]), (20_000, &[Promise::CommitOrder])] {
        let mut scenario = Scenario::new();
        let write = scenario.add_write(5, delete_row(2), Ok(35));
        (write.recorder, write.start_us) = (1, write.start_us + delay_us);
        let operations = scenario.0.operations.split_off(4);
        let other = History {
            operations,
            dimension: DIMENSION,
            ..History::default()
        };
        scenario.0.merge(other.clone()).unwrap();
        scenario.assert_violations(expected);
        assert!(scenario.0.merge(other).is_err());
    }
}

#[test]
fn loads_saved_history_and_refuses_corrupt_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let history = Scenario::new().0;
    history.save(&path).unwrap();
    assert_eq!(History::load(&path).unwrap(), history);

    let mut bytes = std::fs::read(&path).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(
        History::load(&path)
            .unwrap_err()
            .to_string()
            .contains("checksum")
    );
}
