//! The cost and the recall of filtered searches.
//!
//! Filters on `created` are independent of the vectors. Those on `region` are correlated with them,
//! and the queries are either inside or outside the matching region.

use std::time::{Duration, Instant};

use rand::prelude::*;
use tidegate_core::command::{Operation, RowChanges};

use crate::database::{
    AGENT_COUNT, CREATED_RANGE, Database, FIRST_COLLECTION, TEAM_COUNT, encode_command, get_region,
};
use crate::reads::{Search, measure_searches, measure_unfiltered, run_search};

const FRACTIONS: [f64; 11] = [
    0.000_01, 0.000_1, 0.001, 0.01, 0.03, 0.05, 0.1, 0.2, 0.3, 0.6, 0.9,
];
/// Searches with other operands that precede a measurement, so that its attributes have codes.
const WARM_UP_SEARCH_COUNT: u64 = 16;
/// A filter with fewer matching rows gets no partial index at 64 dimensions.
const MIN_PARTIAL_INDEX_ROWS: u64 = 60_000;

type FormatFilter = fn(u64) -> String;

fn format_created_range(start: u64, fraction: f64) -> String {
    let end = start + (CREATED_RANGE as f64 * fraction) as u64;
    format!(r#""created": {{"$gte": {start}, "$lt": {end}}}"#)
}

fn format_random_range(rng: &mut StdRng, fraction: f64) -> String {
    let max_start = (CREATED_RANGE as f64 * (1.0 - fraction)) as u64;
    format_created_range(rng.random_range(0..max_start), fraction)
}

/// Prints the cost relative to unfiltered searches that run just before, and the recall.
fn print_cell<'a>(database: &Database, mut build_search: impl FnMut() -> Search<'a>) {
    let searches: Vec<_> = (0..database.arguments.queries)
        .map(|_| build_search())
        .collect();
    let unfiltered = time_unfiltered(database, rand::random_range(10_000..1 << 15));
    let (microseconds, recall) = measure_searches(database, 10, &searches);
    let ratio = microseconds / unfiltered;
    print!(" {microseconds:.0}, {ratio:.1}x, {recall:.3} |");
}

fn time_unfiltered(database: &Database, series: u64) -> f64 {
    let queries = database.generate_queries(series, database.arguments.queries);
    let start_time = Instant::now();
    for vector in queries.values.chunks_exact(queries.dimension) {
        run_search(database, 10, &(vector, String::new()), false);
    }
    start_time.elapsed().as_secs_f64() * 1e6 / database.arguments.queries as f64
}

fn print_new_filter_cell<'a>(database: &Database, mut build_search: impl FnMut() -> Search<'a>) {
    for _ in 0..WARM_UP_SEARCH_COUNT {
        run_search(database, 10, &build_search(), false);
    }
    wait_for_codes(database);
    print_cell(database, build_search);
}

/// Waits until the attribute index stops growing.
fn wait_for_codes(database: &Database) {
    let get_bytes = || database.engine.get_status().indexes[1].memory_bytes;
    let mut previous_bytes = 0;
    while std::mem::replace(&mut previous_bytes, get_bytes()) != previous_bytes {
        let value_count = database.arguments.rows * database.arguments.dimension as u64;
        std::thread::sleep(Duration::from_nanos(4 * value_count));
    }
}

fn print_header(database: &Database, columns: &[&str]) {
    let (microseconds, recall) = measure_unfiltered(database, 0, 10);
    println!(
        "Unfiltered: {microseconds:.0} µs, recall {recall:.3}. Cells have µs, cost ratio and recall.\n"
    );
    println!("| {} |", columns.join(" | "));
    println!("|{}", "---|".repeat(columns.len()));
}

/// Prints a row for each selectivity. `print_cells` receives the fraction, and the queries inside
/// and outside a region of that share, ordered by region.
fn print_selectivities(
    database: &Database,
    mut print_cells: impl FnMut(f64, &[&[f32]], &[&[f32]]),
) {
    print_header(database, &["Matching", "Independent", "Outside", "Inside"]);
    let sample = database.generate_queries(1, 300_000);
    let mut sample: Vec<_> = sample.values.chunks_exact(sample.dimension).collect();
    sample.sort_by_key(|vector| get_region(vector));
    for fraction in FRACTIONS {
        let (inside, outside) = sample.split_at((sample.len() as f64 * fraction) as usize);
        print!("| {}% |", (fraction * 100.0) as f32);
        print_cells(fraction, inside, outside);
        println!();
    }
    println!();
}

pub fn measure_new_filters(database: &Database) {
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    print_selectivities(database, |fraction, inside, outside| {
        print_new_filter_cell(database, || {
            let filter = format!("{{{}}}", format_random_range(rng, fraction));
            (*outside.choose(rng).unwrap(), filter)
        });
        let mut limits = get_region(outside[0])..;
        for queries in [outside, inside] {
            print_new_filter_cell(database, || {
                let limit = limits.next().unwrap();
                let filter = format!(r#"{{"region": {{"$lt": {limit}}}}}"#);
                (*queries.choose(rng).unwrap(), filter)
            });
        }
    });
}

/// With `step`, the bounds move by that much in each search.
pub fn measure_repeated_filters(database: &Database, step: u64) {
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    print_selectivities(database, |fraction, inside, outside| {
        let format_created = |offset| format!("{{{}}}", format_created_range(offset, fraction));
        let format_region = |offset| {
            let limit = get_region(outside[0]) + offset as i64 / 100;
            format!(r#"{{"region": {{"$lte": {limit}}}}}"#)
        };
        let columns: [(&dyn Fn(u64) -> String, _, _); 3] = [
            (&format_created, outside, true),
            (&format_region, outside, true),
            (&format_region, inside, false),
        ];
        let mut offset = 0;
        for (format_filter, queries, is_new) in columns {
            let mut build_search = || {
                offset += step;
                (*queries.choose(rng).unwrap(), format_filter(offset))
            };
            if is_new {
                let match_count = (fraction * database.arguments.rows as f64) as u64;
                warm_up_filter(database, match_count, &mut build_search);
            }
            print_cell(database, build_search);
        }
    });
}

/// Each search names a random agent, team or period.
pub fn measure_help_desk(database: &Database) {
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    let queries = database.generate_queries(2, 10_000);
    let queries: Vec<_> = queries.values.chunks_exact(queries.dimension).collect();
    let format_one_of = |rng: &mut StdRng, name: &str, count: usize| {
        let values = (0..count).map(|_| match name {
            "agent" => rng.random_range(0..AGENT_COUNT).to_string(),
            _ => format!(r#""team-{}""#, rng.random_range(0..TEAM_COUNT)),
        });
        let values = values.collect::<Vec<_>>().join(",");
        format!(r#""{name}": {{"$in": [{values}]}}"#)
    };
    print_header(
        database,
        &["Filter", "Any time", "30% of the time", "3% of the time"],
    );
    for (name, count) in [("agent", 1), ("agent", 20), ("team", 1), ("team", 5)] {
        print!("| {name}, {count} |");
        for fraction in [None, Some(0.3), Some(0.03)] {
            print_new_filter_cell(database, || {
                let mut conditions = vec![format_one_of(rng, name, count)];
                conditions.extend(fraction.map(|fraction| format_random_range(rng, fraction)));
                let filter = format!("{{{}}}", conditions.join(","));
                (*queries.choose(rng).unwrap(), filter)
            });
        }
        println!();
    }
    println!();
}

/// Prints the longest of three deletes by each kind of filter.
pub fn measure_deletes(database: &mut Database) {
    println!("| Delete by filter | ms |\n|---|---|");
    let formats: [(&str, FormatFilter); 3] = [
        ("one agent", |number| format!(r#"{{"agent": {number}}}"#)),
        ("0.1% of the time", |number| {
            format!("{{{}}}", format_created_range(number << 24, 0.001))
        }),
        ("one team", |number| {
            format!(r#"{{"team": "team-{number}"}}"#)
        }),
    ];
    for (name, format_filter) in formats {
        let durations = (0..3).map(|number| {
            let filter = format_filter(number);
            let write = RowChanges {
                delete_filter: Some(&filter),
                ..RowChanges::default()
            };
            let command = encode_command(FIRST_COLLECTION, Operation::ChangeRows(write));
            let start_time = Instant::now();
            database.apply(&[command]);
            start_time.elapsed().as_secs_f64()
        });
        println!("| {name} | {:.2} |", durations.fold(0.0, f64::max) * 1e3);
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
    let previous_count = count_indexes();
    let mut run_searches =
        |count| (0..count).for_each(|_| drop(run_search(database, 10, &build_search(), false)));
    run_searches(WARM_UP_SEARCH_COUNT);
    wait_for_codes(database);
    if !(MIN_PARTIAL_INDEX_ROWS..database.arguments.rows / 3).contains(&match_count) {
        return;
    }
    let timeout = Duration::from_secs(4) + Duration::from_micros(10 * match_count);
    let start_time = Instant::now();
    while count_indexes() == previous_count && start_time.elapsed() < timeout {
        run_searches(100);
    }
    run_searches(300);
    std::thread::sleep(Duration::from_millis(500 + match_count / 1_000));
}
