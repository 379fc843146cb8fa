//! The cost and the recall of reads, on one thread and without concurrent writes.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rayon::prelude::*;
use tidegate_filter::Filter;
use tidegate_index::{ScanCursor, SearchQuery};

use crate::database::{CREATED_RANGE, Database, FIRST_COLLECTION};

/// Recall is measured on this many of the searches of a figure.
const RECALL_QUERY_COUNT: usize = 500;

/// A vector and the text of a filter, which may be empty.
pub type Search<'a> = (&'a [f32], String);

/// Does what a node does for a search, and returns the scores.
pub fn run_search(
    database: &Database,
    k: usize,
    (vector, filter): &Search<'_>,
    is_exact: bool,
) -> Vec<f32> {
    let filter = (!filter.is_empty()).then(|| Filter::parse(filter).unwrap());
    let view = database.open_view(FIRST_COLLECTION, filter.is_some());
    let query = SearchQuery {
        vector,
        k,
        filter: filter.as_ref(),
        is_exact,
        ..SearchQuery::default()
    };
    black_box(view.is_bulk(&query));
    view.search(&query)
        .unwrap()
        .map(|hit| black_box(hit).score)
        .collect()
}

/// Returns the mean microseconds and the recall of `searches`.
pub fn measure_searches(database: &Database, k: usize, searches: &[Search<'_>]) -> (f64, f64) {
    let search = |search, is_exact| run_search(database, k, search, is_exact);
    let start_time = Instant::now();
    let results: Vec<_> = searches.iter().map(|query| search(query, false)).collect();
    let microseconds = start_time.elapsed().as_secs_f64() * 1e6 / searches.len() as f64;
    let checked = searches
        .par_iter()
        .zip(&results)
        .rev()
        .take(RECALL_QUERY_COUNT);
    let recalls = checked.map(|(query, actual)| {
        let expected = search(query, true);
        assert_eq!(actual.len(), expected.len());
        let miss_count = actual
            .iter()
            .filter(|&score| Some(score) < expected.last())
            .count();
        1.0 - miss_count as f64 / expected.len().max(1) as f64
    });
    (
        microseconds,
        recalls.sum::<f64>() / RECALL_QUERY_COUNT.min(searches.len()) as f64,
    )
}

pub fn measure_unfiltered(database: &Database, series: u64, k: usize) -> (f64, f64) {
    let queries = database.generate_queries(series, database.arguments.queries);
    let searches: Vec<_> = queries
        .values
        .chunks_exact(queries.dimension)
        .map(|vector| (vector, String::new()))
        .collect();
    measure_searches(database, k, &searches)
}

/// Searches for a few seconds, so that the effort is calibrated on real queries.
pub fn warm_up(database: &Database) {
    print!("Search µs after the load, about once a second:");
    for series in 2_000..2_030 {
        let queries = database.generate_queries(series, 250);
        let start_time = Instant::now();
        for vector in queries.values.chunks_exact(queries.dimension) {
            run_search(database, 10, &(vector, String::new()), false);
        }
        if series % 5 == 0 {
            print!(" {}", start_time.elapsed().as_micros() / 250);
        }
        std::thread::sleep(Duration::from_millis(200));
    }
    println!("\n");
}

pub fn measure_hit_counts(database: &Database) {
    println!("| k | µs | Recall |\n|---|---|---|");
    for k in [1, 10, 100, 1_000] {
        let (microseconds, recall) = measure_unfiltered(database, k as u64, k);
        println!("| {k} | {microseconds:.0} | {recall:.3} |");
    }
    println!();
}

pub fn measure_row_reads(database: &Database) {
    let view = database.open_view(FIRST_COLLECTION, true);
    let queries = database.generate_queries(0, 1);
    let filter = Filter::parse(r#"{"team": "team-7"}"#).unwrap();
    let broad_filter = Filter::parse(r#"{"team": {"$ne": "team-7"}}"#).unwrap();
    let scan_all = |filter, limit| {
        let mut cursor = Some(ScanCursor::default());
        while let Some(position) = cursor {
            cursor = view.scan_rows(filter, position, limit).unwrap().next_cursor;
        }
    };
    let exact_query = SearchQuery {
        vector: &queries.values,
        k: 10,
        is_exact: true,
        ..SearchQuery::default()
    };
    let get_random_row = || {
        view.get_row(&format!(
            "note-{}",
            rand::random_range(0..database.arguments.rows)
        ))
        .unwrap()
    };
    let operations: [(&str, &dyn Fn()); 9] = [
        ("get, one row", &|| assert!(get_random_row().is_some())),
        ("exact search", &|| {
            assert_eq!(view.search(&exact_query).unwrap().len(), 10)
        }),
        ("count, all rows", &|| {
            assert_ne!(view.count_rows(None), Ok(0))
        }),
        ("count, 1%", &|| {
            assert_ne!(view.count_rows(Some(&filter)), Ok(0))
        }),
        ("count, a new range of 10%", &|| {
            let start = rand::random_range(0..CREATED_RANGE * 9 / 10);
            let end = start + CREATED_RANGE / 10;
            let text = format!(r#"{{"created": {{"$gte": {start}, "$lt": {end}}}}}"#);
            assert_ne!(view.count_rows(Some(&Filter::parse(&text).unwrap())), Ok(0))
        }),
        ("count, 99%", &|| {
            assert_ne!(view.count_rows(Some(&broad_filter)), Ok(0))
        }),
        ("scan of all rows, pages of 100", &|| scan_all(None, 100)),
        ("scan of all rows, pages of 10,000", &|| {
            scan_all(None, 10_000)
        }),
        ("scan of 1%, pages of 100", &|| scan_all(Some(&filter), 100)),
    ];
    println!("| Operation | Time |\n|---|---|");
    for (name, operation) in operations {
        let time_operation = || {
            let (start_time, mut count) = (Instant::now(), 0);
            while start_time.elapsed() < Duration::from_millis(500) {
                operation();
                count += 1;
            }
            start_time.elapsed() / count
        };
        // The first round gives the attributes their columns.
        time_operation();
        println!("| {name} | {:.1?} |", time_operation());
    }
    println!();
}
