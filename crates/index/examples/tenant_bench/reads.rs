//! Times reads, each of a tenant that is drawn in proportion to its rows.

use std::hint::black_box;
use std::ops::Range;
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use rand::prelude::*;
use tidegate_filter::Filter;
use tidegate_index::{ReadView, ScanCursor, SearchCost, SearchQuery};

use crate::database::{CREATED_RANGE, Database, QUERY_COUNT};

const WARM_UP_DURATION: Duration = Duration::from_secs(10);
/// The ranges of the sizes of tenants.
const SIZE_RANGES: [Range<usize>; 8] = [
    0..usize::MAX,
    0..65,
    65..1_000,
    1_000..4_000,
    4_000..10_000,
    10_000..16_384,
    16_384..33_000,
    33_000..usize::MAX,
];

/// Returns filters for tenants with `sizes`, which keep `created_limit` thousandths of their rows.
fn draw_filters(
    database: &Database,
    sizes: &Range<usize>,
    created_limit: usize,
    count: usize,
) -> Vec<Option<Filter>> {
    let mut row_counts = vec![0; database.arguments.tenants as usize + 1];
    for &tenant in &database.tenants {
        row_counts[tenant as usize] += 1;
    }
    let mut tenants = database.tenants.clone();
    tenants.retain(|&tenant| sizes.contains(&row_counts[tenant as usize]));
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    let condition = match created_limit {
        CREATED_RANGE => String::new(),
        _ => format!(r#","created":{{"$lt":{created_limit}}}"#),
    };
    let tenants = (0..count).filter_map(|_| tenants.choose(rng));
    let texts = tenants.map(|tenant| format!(r#"{{"tenant":"{tenant}"{condition}}}"#));
    Vec::from_iter(texts.map(|text| Some(Filter::parse(&text).unwrap())))
}

fn search_scores(view: &ReadView, query: SearchQuery<'_>) -> Vec<f32> {
    Vec::from_iter(view.search(&query).unwrap().map(|hit| hit.score))
}

fn create_queries<'a>(
    database: &'a Database,
    filters: &'a [Option<Filter>],
    k: usize,
) -> impl Iterator<Item = SearchQuery<'a>> + Clone {
    filters
        .iter()
        .enumerate()
        .map(move |(index, filter)| SearchQuery {
            vector: database.get_query(index),
            k,
            filter: filter.as_ref(),
            ..SearchQuery::default()
        })
}

/// Searches until the structures that searches demand exist, and the calibration has seen real queries.
pub fn warm_up(database: &Database) {
    let filters = draw_filters(
        database,
        &SIZE_RANGES[0],
        CREATED_RANGE,
        5 * QUERY_COUNT + 1,
    );
    let start_time = Instant::now();
    for query in create_queries(database, &filters, 10).cycle() {
        search_scores(&database.open_view(), query);
        if start_time.elapsed() > WARM_UP_DURATION {
            return;
        }
    }
}

fn print_search_row(database: &Database, label: &str, filters: &[Option<Filter>], k: usize) {
    if filters.is_empty() {
        return;
    }
    let (view, count) = (database.open_view(), filters.len());
    let queries = create_queries(database, filters, k);
    SearchCost::take_from_thread();
    let start_time = Instant::now();
    let results = Vec::from_iter(queries.clone().map(|query| search_scores(&view, query)));
    let (duration, cost) = (start_time.elapsed(), SearchCost::take_from_thread());
    let recalls = Vec::from_iter(queries.zip(results).take(count / 4).map(|(query, actual)| {
        let expected = search_scores(
            &view,
            SearchQuery {
                is_exact: true,
                ..query
            },
        );
        assert_eq!(actual.len(), expected.len());
        let missed_count = actual
            .iter()
            .filter(|&score| Some(score) < expected.last())
            .count();
        1.0 - missed_count as f64 / expected.len().max(1) as f64
    }));
    println!(
        "| {label} | {} | {} | {} | {:.3} | {} of {} |",
        duration.as_micros() as usize / count,
        cost.entry_count / count,
        cost.row_count / count,
        recalls.iter().sum::<f64>() / recalls.len() as f64,
        recalls.iter().filter(|&&recall| recall < 0.5).count(),
        recalls.len()
    );
}

fn print_search_header() {
    println!(
        "| Search | µs | Entries | Rows scored | Recall | Under 0.5 |\n|---|--:|--:|--:|--:|--:|"
    );
}

pub fn measure_searches(database: &Database) {
    print_search_header();
    for sizes in &SIZE_RANGES {
        let filters = draw_filters(database, sizes, CREATED_RANGE, QUERY_COUNT);
        print_search_row(
            database,
            &format!("Tenants of {sizes:?} rows"),
            &filters,
            10,
        );
    }
    let filters = draw_filters(database, &SIZE_RANGES[7], CREATED_RANGE, QUERY_COUNT / 2);
    for k in [1, 100] {
        print_search_row(database, &format!("The same, k = {k}"), &filters, k);
    }
    println!();
}

/// Prints how many rows are not the first hit for their own vector. No row may have been edited.
pub fn count_missed_rows(database: &Database) {
    let view = database.open_view();
    let rows = (0..database.tenants.len()).step_by(database.tenants.len().div_ceil(50_000));
    let is_missed = |&row: &usize| {
        let filter = format!(r#"{{"tenant":"{}"}}"#, database.tenants[row]);
        let filter = Filter::parse(&filter).unwrap();
        let query = SearchQuery {
            vector: database.get_row(row),
            k: 1,
            filter: Some(&filter),
            ..SearchQuery::default()
        };
        search_scores(&view, query)[0] < 0.9999
    };
    let (row_count, missed_count) = (rows.len(), rows.filter(is_missed).count());
    println!("{missed_count} of {row_count} rows are not found by their own vector\n");
}

pub fn measure_other_reads(database: &Database) {
    let (all_sizes, count) = (&SIZE_RANGES[0], QUERY_COUNT / 2);
    print_search_header();
    let filters = draw_filters(database, all_sizes, CREATED_RANGE, count);
    print_search_row(database, "k = 1", &filters, 1);
    print_search_row(database, "k = 100", &filters, 100);
    for created_limit in [500, 500, 100, 20, 2] {
        for sizes in [all_sizes, &SIZE_RANGES[7]] {
            let label = format!("{created_limit} in 1,000 of {sizes:?} rows");
            print_search_row(
                database,
                &label,
                &draw_filters(database, sizes, created_limit, count),
                10,
            );
        }
    }
    print_search_row(database, "All tenants", &vec![None; 100], 10);
    let filter = Filter::parse(r#"{"created":{"$lt":100}}"#).unwrap();
    print_search_row(
        database,
        "100 in 1,000 of all tenants",
        &vec![Some(filter); 100],
        10,
    );

    println!(
        "\n| Rows of the tenant | CPU µs of a count | A page of 100 | An exact search |\n|---|--:|--:|--:|"
    );
    let view = database.open_view();
    for sizes in &SIZE_RANGES[1..] {
        let filters = draw_filters(database, sizes, CREATED_RANGE, 50);
        let measure_read = |read: &dyn Fn(SearchQuery<'_>)| {
            let start_time = ProcessTime::now();
            create_queries(database, &filters, 10).for_each(read);
            start_time.elapsed().as_micros() as usize / filters.len().max(1)
        };
        println!(
            "| {sizes:?} | {} | {} | {} |",
            measure_read(&|query| _ = black_box(view.count_rows(query.filter))),
            measure_read(
                &|query| _ = black_box(view.scan_rows(query.filter, ScanCursor::default(), 100))
            ),
            measure_read(&|query| _ = search_scores(
                &view,
                SearchQuery {
                    is_exact: true,
                    ..query
                }
            )),
        );
    }
    println!();
}
