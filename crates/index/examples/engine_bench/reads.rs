//! The cost and the recall of reads, on one thread and without concurrent writes.

use std::hint::black_box;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rayon::prelude::*;
use tidegate_filter::Filter;
use tidegate_index::{ScanCursor, SearchQuery};

use crate::database::{CREATED_RANGE, Database, FIRST_COLLECTION, get_region};

/// Recall is measured on this many of the searches of a figure.
const RECALL_QUERY_COUNT: usize = 200;

/// A vector and the text of a filter, which may be empty.
type Search<'a> = (&'a [f32], String);

/// Does what a node does for a search, and returns the scores.
fn run_search(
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
    black_box(view.is_expensive(&query));
    view.search(&query)
        .unwrap()
        .map(|hit| black_box(hit).score)
        .collect()
}

/// Returns the mean microseconds and the recall of `searches`.
fn measure_searches(database: &Database, k: usize, searches: &[Search<'_>]) -> (f64, f64) {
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

fn measure_unfiltered(database: &Database, series: u64, k: usize) -> (f64, f64) {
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
    for series in 2_000..2_030 {
        let queries = database.generate_queries(series, 250);
        for vector in queries.values.chunks_exact(queries.dimension) {
            run_search(database, 10, &(vector, String::new()), false);
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub fn measure_hit_counts(database: &Database) {
    println!("| k | µs | Recall |\n|---|---|---|");
    for k in [1, 10, 100, 1_000] {
        let (microseconds, recall) = measure_unfiltered(database, k as u64, k);
        println!("| {k} | {microseconds:.0} | {recall:.3} |");
    }
    println!();
}

/// Measures filters that are new in each search, and filters that have been repeated for a while.
/// Those on `created` are independent of the vectors. Those on `region` are correlated with them,
/// and the queries are either inside or outside the matching region.
pub fn measure_filters(database: &Database) {
    let (microseconds, recall) = measure_unfiltered(database, 0, 10);
    println!("Unfiltered: {microseconds:.0} µs ({recall:.3}). Each cell is µs (recall).\n");
    println!(
        "| Matching | New | New, outside | Repeated | Repeated, outside | Repeated, inside |\n|---|---|---|---|---|---|"
    );
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    let sample = database.generate_queries(1, 300_000);
    let mut sample: Vec<_> = sample.values.chunks_exact(sample.dimension).collect();
    sample.sort_by_key(|vector| get_region(vector));
    for fraction in [0.000_01, 0.000_1, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 0.9] {
        let width = (CREATED_RANGE as f64 * fraction) as u64;
        let filter_created = |start| {
            format!(
                r#"{{"created": {{"$gte": {start}, "$lt": {}}}}}"#,
                start + width
            )
        };
        let (inside, outside) = sample.split_at((sample.len() as f64 * fraction) as usize);
        let filter_region = |offset: u64| {
            format!(
                r#"{{"region": {{"$lt": {}}}}}"#,
                get_region(outside[0]) + offset as i64
            )
        };
        print!("| {}% |", (fraction * 100.0) as f32);
        for column in 0..5 {
            let mut build_search = |number| match column {
                0 => (
                    *sample.choose(rng).unwrap(),
                    filter_created(rng.random_range(0..CREATED_RANGE - width)),
                ),
                1 => (*outside.choose(rng).unwrap(), filter_region(number)),
                2 => (*sample.choose(rng).unwrap(), filter_created(0)),
                3 => (*outside.choose(rng).unwrap(), filter_region(0)),
                _ => (*inside.choose(rng).unwrap(), filter_region(0)),
            };
            if matches!(column, 2 | 3) {
                warm_up_filter(
                    database,
                    (fraction * database.arguments.rows as f64) as u64,
                    || build_search(0),
                );
            }
            let searches: Vec<_> = (0..database.arguments.queries).map(build_search).collect();
            let (microseconds, recall) = measure_searches(database, 10, &searches);
            print!(" {microseconds:.0} ({recall:.3}) |");
        }
        println!();
    }
    println!();
}

/// Repeats a filter until it has a calibrated partial index, if it is going to get one.
fn warm_up_filter<'a>(
    database: &Database,
    match_count: u64,
    mut build_search: impl FnMut() -> Search<'a>,
) {
    let count_indexes = || database.engine.get_status().indexes[0].partial_index_count;
    let (previous_count, start_time) = (count_indexes(), Instant::now());
    let mut run_searches =
        |count| (0..count).for_each(|_| drop(run_search(database, 10, &build_search(), false)));
    if !(2_000..database.arguments.rows / 3).contains(&match_count) {
        return;
    }
    run_searches(100 + match_count / 400);
    while count_indexes() == previous_count && start_time.elapsed() < Duration::from_secs(20) {
        std::thread::sleep(Duration::from_millis(10));
    }
    run_searches(300);
    std::thread::sleep(Duration::from_millis(500 + match_count / 1_000));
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
    let operations: [(&str, &dyn Fn()); 8] = [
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
        let (start_time, mut count) = (Instant::now(), 0);
        while start_time.elapsed() < Duration::from_millis(500) {
            operation();
            count += 1;
        }
        println!("| {name} | {:.1?} |", start_time.elapsed() / count);
    }
    println!();
}
