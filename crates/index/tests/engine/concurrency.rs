//! Readers race with a writer, and check every response against a model of the row versions.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;
use rand::prelude::*;
use tidegate_core::command::Operation;
use tidegate_core::{IndexKind, Metric, Timestamp, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{IndexEngine, SearchQuery};

use crate::fixture::*;

const ROW_COUNT: u64 = 3_000;

/// For each row, when it changed and to which generated vector. `None` is a deletion.
type History = Vec<Vec<(Timestamp, Option<u64>)>>;

fn find_version(history: &History, number: u64, watermark: Watermark) -> Option<(Timestamp, u64)> {
    let versions = &history[number as usize];
    let &(timestamp, version) = versions
        .iter()
        .rfind(|(timestamp, _)| watermark.covers(*timestamp))?;
    Some((timestamp, version?))
}

fn build_attributes(version: u64) -> String {
    format!(r#"{{"group":{},"version":{version}}}"#, version % 4)
}

/// Checks one search, and returns whether it found the row whose vector it asked for.
fn check_search(
    engine: &IndexEngine,
    history: &RwLock<History>,
    rng: &mut StdRng,
    token: &mut Timestamp,
) -> Option<bool> {
    let view = engine.open_view(SEARCH, *token).ok()?;
    let watermark = view.get_watermark();
    assert!(watermark.covers(*token));
    *token = watermark.0;
    let number = rng.random_range(0..ROW_COUNT);
    let (_, version) = find_version(&history.read(), number, watermark)?;
    let vector = generate_vector(version);
    let filter = Filter::parse(&format!(r#"{{"group": {}}}"#, version % 4)).unwrap();
    let filter = rng.random_bool(0.3).then_some(&filter);
    let hits: Vec<_> = view
        .search(&SearchQuery {
            filter,
            ..build_query(&vector, 10)
        })
        .unwrap()
        .collect();

    let history = history.read();
    let live_versions =
        (0..ROW_COUNT).filter_map(|number| find_version(&history, number, watermark));
    let matches = live_versions.filter(|(_, other)| filter.is_none() || other % 4 == version % 4);
    let match_count = matches
        .take(if filter.is_some() { usize::MAX } else { 10 })
        .count();
    assert_eq!(
        hits.iter().map(|hit| hit.id).collect::<HashSet<_>>().len(),
        match_count.min(10)
    );
    if filter.is_some() {
        assert_eq!(view.count_rows(filter), Ok(match_count));
    }
    for hit in &hits {
        let (timestamp, version) =
            find_version(&history, hit.id.parse().unwrap(), watermark).expect("a hit is live");
        let score: f32 = generate_vector(version)
            .iter()
            .zip(&vector)
            .map(|(left, right)| left * right)
            .sum();
        assert_eq!(
            (hit.commit_timestamp, &*hit.attributes.read()),
            (timestamp, &*build_attributes(version))
        );
        assert!(
            (hit.score - score).abs() < 1e-4,
            "{hit:?} should score {score}"
        );
        assert!(filter.is_none_or(|filter| filter.matches(&hit.attributes.read())));
    }
    Some(hits[0].id == number.to_string())
}

#[test]
fn every_response_is_a_snapshot_at_its_watermark() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let engine = Arc::clone(&fixture.engine);
    let history = RwLock::new(vec![Vec::new(); ROW_COUNT as usize]);
    let is_finished = AtomicBool::new(false);
    let run_reader = |seed| {
        let (rng, mut token) = (&mut StdRng::seed_from_u64(seed), Timestamp::ZERO);
        let mut results = Vec::new();
        while !is_finished.load(Ordering::Relaxed) || results.len() < 200 {
            results.extend(check_search(&engine, &history, rng, &mut token));
            std::thread::yield_now();
        }
        results
    };
    std::thread::scope(|scope| {
        let readers = [1, 2].map(|seed| scope.spawn(move || run_reader(seed)));
        let rng = &mut StdRng::seed_from_u64(0);
        let mut versions = 0..;
        for round in 0..400 {
            // Bursts overflow the tail and make the indexes skip ahead. Row 0 changes in every write.
            let is_burst = round % 200 >= 194;
            let others = rand::seq::index::sample(
                rng,
                ROW_COUNT as usize - 1,
                if is_burst { 2_500 } else { 40 },
            );
            let numbers = others.iter().map(|index| index as u64 + 1).chain([0]);
            let changes: Vec<_> = numbers
                .map(|number| (number, versions.next().filter(|_| rng.random_bool(0.75))))
                .collect();
            let build_row = |&(number, version): &(u64, Option<u64>)| {
                version.map(|version| TestRow {
                    number,
                    vector: generate_vector(version),
                    attributes: build_attributes(version),
                })
            };
            let upserts: Vec<_> = changes.iter().filter_map(build_row).collect();
            let deletes: Vec<_> = changes
                .iter()
                .filter(|(_, version)| version.is_none())
                .map(|(number, _)| *number)
                .collect();
            let mut history = history.write();
            let timestamp = fixture.write(&upserts, &deletes);
            changes
                .iter()
                .for_each(|&(number, version)| history[number as usize].push((timestamp, version)));
            drop(history);
            if round == 300 {
                fixture.apply(Operation::SetIndexKind(Some(IndexKind::default())));
            }
            if !is_burst {
                wait_until("the backlog is short", || {
                    (engine.get_status().backlog_rows < 500).then_some(())
                });
            }
        }
        is_finished.store(true, Ordering::Relaxed);
        let results: Vec<bool> = readers
            .into_iter()
            .flat_map(|reader| reader.join().unwrap())
            .collect();
        let missed_count = results.iter().filter(|is_found| !**is_found).count();
        assert!(
            missed_count * 10_000 <= results.len(),
            "{missed_count} of {} rows were missed",
            results.len()
        );
    });
}
