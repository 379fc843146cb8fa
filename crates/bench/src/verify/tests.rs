//! A model database produces correct responses, which must pass, and each is then corrupted in one
//! way, which must be reported under the right promise.

use tidegate_core::{ClusterIdentity, SessionToken, Timestamp};
use tidegate_proto::{GetResponse, Hit, ReadReceipt, Row, SearchResponse, WriteResponse};

use super::*;
use crate::args::Part;
use crate::rows::{Schema, format_id};
use crate::schedule::Write;
use crate::vectors::{Vectors, compute_cosine};

const ROW_COUNT: u32 = 1000;
const LOAD_TIMESTAMP: u64 = 10;

fn create_token(timestamp: u64) -> String {
    SessionToken::new(ClusterIdentity::default(), Timestamp(timestamp)).encode()
}

fn create_receipt(watermark: u64) -> Option<ReadReceipt> {
    Some(ReadReceipt {
        watermark,
        token: create_token(watermark),
        served_by: "r0".to_owned(),
    })
}

fn create_write(row: u32, revision: u32, is_delete: bool) -> Write {
    let version = Version { row, revision };
    Write { version, is_delete }
}

struct Fixture {
    vectors: Vectors,
    monitor: Monitor,
    /// The writes that the model applied, in timestamp order.
    applied: Vec<(u64, Write)>,
}

impl Fixture {
    fn new() -> Self {
        Self::with_schema(Schema::default())
    }

    fn with_schema(schema: Schema) -> Self {
        let mut vectors = Vectors::create_synthetic(Some(ROW_COUNT), 8, 1);
        vectors.settings.schema = schema;
        Self::with_vectors(vectors)
    }

    fn with_vectors(vectors: Vectors) -> Self {
        let applied: Vec<_> = (0..ROW_COUNT)
            .map(|row| (LOAD_TIMESTAMP, create_write(row, 0, false)))
            .collect();
        let versions = applied
            .iter()
            .map(|&(timestamp, write)| (write.version, timestamp));
        Self {
            monitor: Monitor::new(
                vectors.settings,
                InitialRows::new(Part::WHOLE_RUN, versions),
            ),
            vectors,
            applied,
        }
    }

    /// The model applies `write` at `timestamp`, if given, and the client learns `outcome`.
    fn send_write(&mut self, write: Write, timestamp: Option<u64>, outcome: Outcome) {
        self.monitor.begin_write(write);
        self.applied.extend(timestamp.map(|time| (time, write)));
        self.monitor.finish_write(write, outcome);
    }

    fn commit_write(&mut self, write: Write, timestamp: u64) {
        self.send_write(write, Some(timestamp), Outcome::Committed(timestamp));
    }

    fn get_vector(&self, row: u32, revision: u32) -> Vec<f32> {
        self.vectors.create_row_vector(Version { row, revision })
    }

    /// Returns all rows that are live at `timestamp`, best first.
    fn rank_rows(&self, query: &[f32], timestamp: u64) -> Vec<Hit> {
        let applied = self.applied.iter().filter(|(time, _)| *time <= timestamp);
        let latest: BTreeMap<_, _> = applied.map(|entry| (entry.1.version.row, entry)).collect();
        let mut hits: Vec<_> = latest
            .into_values()
            .filter(|(_, write)| !write.is_delete)
            .map(|&(commit_timestamp, Write { version, .. })| Hit {
                id: format_id(version.row),
                score: compute_cosine(query, &self.vectors.create_row_vector(version)),
                commit_timestamp,
                attributes: self.vectors.settings.schema.format_attributes(version),
                ..Hit::default()
            })
            .collect();
        hits.sort_by(|a, b| b.score.total_cmp(&a.score));
        hits
    }

    /// Answers from the state at `state_timestamp` and reports `watermark`.
    fn create_response(
        &self,
        query: &[f32],
        state_timestamp: u64,
        watermark: u64,
    ) -> SearchResponse {
        SearchResponse {
            hits: self.rank_rows(query, state_timestamp)[..K].to_vec(),
            receipt: create_receipt(watermark),
        }
    }

    fn check_search(&self, query: &[f32], token_timestamp: u64, response: &SearchResponse) {
        let context = create_context(query, token_timestamp);
        self.monitor.check_search(&context, response);
    }

    fn list_violated_promises(&self) -> Vec<String> {
        let observations = self.monitor.take_observations();
        let parts = [&observations];
        let violations = History::new(&parts).find_violations(&parts, Some(&self.vectors));
        violations.count_by_promise.into_keys().collect()
    }
}

fn create_context(query: &[f32], token_timestamp: u64) -> SearchContext<'_> {
    SearchContext {
        query,
        token_timestamp,
        tenant: None,
        own_row: None,
        sample_second: None,
    }
}

#[test]
fn snapshots_at_any_watermark_pass() {
    let mut fixture = Fixture::new();
    fixture.commit_write(create_write(5, 1, false), 20);
    fixture.commit_write(create_write(5, 1, true), 30);
    fixture.commit_write(create_write(5, 2, false), 40);
    for watermark in [10, 19, 20, 29, 30, 40] {
        for query in [0, 1, 2].map(|revision| fixture.get_vector(5, revision)) {
            let response = fixture.create_response(&query, watermark, watermark);
            fixture.check_search(&query, 10, &response);
        }
    }
    assert!(fixture.list_violated_promises().is_empty());
}

#[test]
fn expired_row_violates_p2_or_p7() {
    for (is_delete, token_timestamp, expected) in
        [(true, 20, "P2"), (false, 20, "P2"), (true, 15, "P7")]
    {
        let mut fixture = Fixture::new();
        fixture.commit_write(create_write(5, 1, is_delete), 20);
        let query = fixture.get_vector(5, 0);
        fixture.check_search(
            &query,
            token_timestamp,
            &fixture.create_response(&query, 19, 20),
        );
        assert_eq!(fixture.list_violated_promises(), [expected]);
    }
}

#[test]
fn stale_hit_is_found_although_the_delete_is_acknowledged_later() {
    let fixture = Fixture::new();
    let (delete, query) = (create_write(5, 0, true), fixture.get_vector(5, 0));
    fixture.monitor.begin_write(delete);
    fixture.check_search(&query, 10, &fixture.create_response(&query, 19, 25));
    fixture.monitor.finish_write(delete, Outcome::Committed(20));
    assert_eq!(fixture.list_violated_promises(), ["P7"]);
}

#[test]
fn unknown_write_may_apply_or_not() {
    for timestamp in [None, Some(20)] {
        let mut fixture = Fixture::new();
        fixture.send_write(create_write(5, 1, false), timestamp, Outcome::Unknown);
        for query in [0, 1].map(|revision| fixture.get_vector(5, revision)) {
            fixture.check_search(&query, 30, &fixture.create_response(&query, 30, 30));
        }
        assert!(fixture.list_violated_promises().is_empty());
    }
}

#[test]
fn refused_or_repeated_write_violates_p9() {
    for outcome in [Outcome::Refused, Outcome::Committed(15)] {
        let mut fixture = Fixture::new();
        fixture.send_write(create_write(5, 1, false), Some(20), outcome);
        let query = fixture.get_vector(5, 1);
        fixture.check_search(&query, 20, &fixture.create_response(&query, 20, 20));
        assert_eq!(fixture.list_violated_promises(), ["P9"]);
    }
}

#[test]
fn malformed_responses_are_reported() {
    type Corruption = fn(&mut SearchResponse);
    let cases: [(Corruption, &str); 8] = [
        (|response| response.hits.truncate(K - 1), "P3"),
        (|response| response.hits.swap(0, 1), "P3"),
        (
            |response| response.receipt.as_mut().unwrap().watermark = 19,
            "P4",
        ),
        (
            |response| response.receipt.as_mut().unwrap().token = create_token(24),
            "P6",
        ),
        (|response| response.hits[1] = response.hits[0].clone(), "P7"),
        (|response| response.hits[0].commit_timestamp = 26, "P7"),
        (
            |response| response.hits[0].attributes = "{}".to_owned(),
            "P7",
        ),
        (|response| response.hits[0].score += 0.001, "P7"),
    ];
    for (corrupt, expected) in cases {
        let fixture = Fixture::new();
        let query = fixture.get_vector(5, 0);
        let mut response = fixture.create_response(&query, 25, 25);
        corrupt(&mut response);
        let context = SearchContext {
            sample_second: Some(0),
            ..create_context(&query, 20)
        };
        fixture.monitor.check_search(&context, &response);
        assert_eq!(fixture.list_violated_promises(), [expected]);
    }
}

#[test]
fn missing_own_row_violates_p8_only_while_it_is_live() {
    for (watermark, expected) in [(25, vec!["P8"]), (30, vec![])] {
        let mut fixture = Fixture::new();
        fixture.commit_write(create_write(1500, 1, false), 20);
        fixture.commit_write(create_write(1500, 1, true), 30);
        let query = fixture.get_vector(1500, 1);
        let own_row = Some(OwnRow {
            row: 1500,
            commit_timestamp: 20,
            score: 1.0,
        });
        let context = SearchContext {
            own_row,
            ..create_context(&query, 20)
        };
        let response = fixture.create_response(&query, 19, watermark);
        fixture.monitor.check_search(&context, &response);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn lost_row_violates_p1_unless_a_delete_may_have_applied() {
    for (has_unknown_delete, expected) in [(false, vec!["P1"]), (true, vec![])] {
        let mut fixture = Fixture::new();
        fixture.commit_write(create_write(1500, 1, false), 20);
        if has_unknown_delete {
            fixture.send_write(create_write(1500, 1, true), None, Outcome::Unknown);
        }
        let rows = vec![Row {
            tenant: String::new(),
            id: format_id(5),
            vector: fixture.get_vector(5, 0),
            attributes: Schema::default().format_attributes(create_write(5, 0, false).version),
            commit_timestamp: LOAD_TIMESTAMP,
        }];
        let receipt = create_receipt(30);
        let response = GetResponse { rows, receipt };
        fixture
            .monitor
            .check_get(&fixture.vectors, &[5, 1500, 1501], 20, &response);
        assert_eq!(fixture.list_violated_promises(), expected);
    }
}

#[test]
fn reordered_or_shared_commit_timestamps_violate_p10() {
    let mut fixture = Fixture::new();
    fixture.commit_write(create_write(5, 1, false), 20);
    let preceding_timestamp = fixture.monitor.begin_write(create_write(6, 1, false));
    let response = WriteResponse {
        key: String::new(),
        deleted_count: None,
        commit_timestamp: 19,
        token: create_token(19),
    };
    fixture.monitor.check_write(preceding_timestamp, &response);
    assert_eq!(fixture.list_violated_promises(), ["P10"]);

    fixture.commit_write(create_write(7, 1, false), 30);
    fixture.commit_write(create_write(8, 1, false), 30);
    assert_eq!(fixture.list_violated_promises(), ["P10"]);
}

#[test]
fn recall_is_computed_at_each_watermark() {
    check_recalls(Fixture::new(), 1200);
}

#[test]
fn recall_is_exact_with_bounds_and_unwritten_rows() {
    let vectors = Vectors::create_text_like(Some(ROW_COUNT), 192, 1).unwrap();
    check_recalls(Fixture::with_vectors(vectors), 120);
}

fn check_recalls(mut fixture: Fixture, write_count: u32) {
    for index in 0..write_count {
        let write = create_write(index * 7 % 1300, 1 + index, index % 4 == 0);
        fixture.commit_write(write, 20 + u64::from(index));
    }
    let mut expected = Vec::new();
    for index in 0..u64::from(write_count) / 6 {
        let (query, watermark) = (fixture.vectors.create_query(index), 20 + 6 * index);
        let skipped_count = index as usize % 3;
        let response = SearchResponse {
            hits: fixture.rank_rows(&query, watermark)[skipped_count..][..K].to_vec(),
            receipt: create_receipt(watermark),
        };
        let context = SearchContext {
            sample_second: Some(0),
            ..create_context(&query, 0)
        };
        fixture.monitor.check_search(&context, &response);
        expected.push((K - skipped_count) as f64 / K as f64);
    }
    let observations = fixture.monitor.take_observations();
    let samples: Vec<_> = observations.samples.iter().collect();
    let history = History::new(&[&observations]);
    assert_eq!(
        compute_recalls(&history, &fixture.vectors, &samples),
        expected
    );
}

#[test]
fn filtered_search_is_compared_with_the_rows_of_its_tenant() {
    let schema = Schema {
        tenant_count: Some(2),
        ..Schema::default()
    };
    let fixture = Fixture::with_schema(schema);
    let query = fixture.vectors.create_query(1);
    let context = SearchContext {
        tenant: Some(2),
        sample_second: Some(0),
        ..create_context(&query, 0)
    };
    let mut response = fixture.create_response(&query, LOAD_TIMESTAMP, LOAD_TIMESTAMP);
    fixture.monitor.check_search(&context, &response);
    assert_eq!(fixture.list_violated_promises(), ["P3"]);

    let fixture = Fixture::with_schema(schema);
    let hits = fixture.rank_rows(&query, LOAD_TIMESTAMP).into_iter();
    let tenant_hits = hits.filter(|hit| hit.attributes.contains(r#""tenant":"2""#));
    response.hits = tenant_hits.skip(1).take(K).collect();
    fixture.monitor.check_search(&context, &response);
    let observations = fixture.monitor.take_observations();
    assert!(observations.violations.examples.is_empty());
    let history = History::new(&[&observations]);
    let samples = [&observations.samples[0]];
    assert_eq!(compute_recalls(&history, &fixture.vectors, &samples), [0.9]);
}

#[test]
fn a_short_response_is_compared_with_all_rows_of_a_small_tenant() {
    let schema = Schema {
        tenant_count: Some(10_000),
        ..Schema::default()
    };
    let fixture = Fixture::with_schema(schema);
    let query = fixture.vectors.create_query(1);
    let ranking = fixture.rank_rows(&query, LOAD_TIMESTAMP);
    let list_hits = |tenant: u32| {
        let member = format!(r#""tenant":"{tenant}""#);
        Vec::from_iter(
            (ranking.iter())
                .filter(|hit| hit.attributes.contains(&member))
                .cloned(),
        )
    };
    let tenant = (1..10_000)
        .find(|&tenant| list_hits(tenant).len() == 4)
        .unwrap();
    let context = SearchContext {
        tenant: Some(tenant),
        sample_second: Some(0),
        ..create_context(&query, 0)
    };
    let mut response = fixture.create_response(&query, LOAD_TIMESTAMP, LOAD_TIMESTAMP);
    for hit_count in [4, 3, 0] {
        response.hits = list_hits(tenant)[..hit_count].to_vec();
        fixture.monitor.check_search(&context, &response);
    }
    let observations = fixture.monitor.take_observations();
    assert!(observations.violations.examples.is_empty());
    let (history, samples) = (
        History::new(&[&observations]),
        Vec::from_iter(&observations.samples),
    );
    assert_eq!(
        compute_recalls(&history, &fixture.vectors, &samples),
        [1.0, 0.75, 0.0]
    );
}
