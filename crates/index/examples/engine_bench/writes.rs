//! The cost of a steady stream of writes, and of catching up with a backlog.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use tidegate_core::RowKey;
use tidegate_index::{IndexStatus, SearchQuery};

use crate::database::Database;

/// Returns single-row commands that overwrite random rows with new vectors.
fn generate_overwrites(database: &Database, series: u64, count: u64) -> Vec<Vec<u8>> {
    let rng = &mut StdRng::seed_from_u64(series);
    let arguments = &database.arguments;
    let batch_length = 1_000.min(arguments.rows / arguments.collections);
    let vectors = database.generate_queries(series, count);
    let encode = |vector| {
        let number = rng.random_range(0..arguments.rows);
        database.encode_upserts(number / batch_length, number..number + 1, vector)
    };
    vectors
        .values
        .chunks_exact(vectors.dimension)
        .map(encode)
        .collect()
}

/// Returns the CPU seconds of the threads of this process by name, without a numeric suffix.
pub fn read_thread_seconds() -> BTreeMap<String, f64> {
    let mut seconds = BTreeMap::new();
    for task in std::fs::read_dir("/proc/self/task")
        .expect("thread times need Linux")
        .flatten()
    {
        let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let nanoseconds: f64 = read("schedstat")
            .split(' ')
            .next()
            .unwrap()
            .parse()
            .unwrap_or(0.0);
        let name = read("comm")
            .trim_end_matches(|c: char| !c.is_alphabetic())
            .to_owned();
        *seconds.entry(name).or_default() += nanoseconds / 1e9;
    }
    seconds
}

/// Applies 22 overwrites and runs 12 searches each millisecond, about one replica's share.
pub fn measure_churn(database: &mut Database) {
    const MILLISECONDS: u64 = 20_000;
    let commands = generate_overwrites(database, 100, 22 * MILLISECONDS);
    let queries = database.generate_queries(101, 12 * MILLISECONDS);
    let mut queries = queries.values.chunks_exact(queries.dimension).zip(0..);
    let own_rows = [RowKey::from_id("note-0")];
    let (start_seconds, start_time) = (read_thread_seconds(), Instant::now());
    let (mut apply_time, mut search_time) = (Duration::ZERO, Duration::ZERO);
    for (batch, millisecond) in commands.chunks(22).zip(0..) {
        std::thread::sleep(Duration::from_millis(millisecond).saturating_sub(start_time.elapsed()));
        let apply_start = Instant::now();
        database.apply(batch);
        let search_start = Instant::now();
        for (vector, number) in queries.by_ref().take(12) {
            let view = database.open_view(
                &(number % database.arguments.collections).to_string(),
                false,
            );
            assert_eq!(
                view.search(&SearchQuery {
                    vector,
                    k: 10,
                    own_rows: &own_rows,
                    ..SearchQuery::default()
                })
                .unwrap()
                .count(),
                10
            );
        }
        apply_time += search_start - apply_start;
        search_time += search_start.elapsed();
    }
    let seconds = start_time.elapsed().as_secs_f64();
    println!("| Work | Cores |\n|---|---|");
    println!(
        "| searches | {:.3} |\n| apply | {:.3} |",
        search_time.as_secs_f64() / seconds,
        apply_time.as_secs_f64() / seconds
    );
    for (name, total) in read_thread_seconds()
        .iter()
        .filter(|(name, _)| name.starts_with("index"))
    {
        println!(
            "| {name} thread | {:.3} |",
            (total - start_seconds[name]) / seconds
        );
    }
    let IndexStatus {
        search_effort,
        sampled_recall,
        ..
    } = database.engine.get_status().indexes[0];
    println!(
        "\n{seconds:.1} s at effort {search_effort:.2?} and sampled recall {sampled_recall:.3?}.\n"
    );
}

/// Restarts, replays a backlog as fast as the store applies it, and waits until it is searchable.
pub fn measure_catch_up(mut database: Database) -> Database {
    /// Longer backlogs repeat these commands, which still replaces the rows that they name.
    const MAX_DISTINCT_COMMANDS: u64 = 6_000_000;
    println!(
        "| Backlog | Rows loaded | Log applied | Searchable | Rows inserted |\n|---|---|---|---|---|"
    );
    for backlog in [100_000, database.arguments.backlog] {
        let commands = generate_overwrites(
            &database,
            200 + backlog % 7,
            backlog.min(MAX_DISTINCT_COMMANDS),
        );
        database.writer.write_checkpoint(Vec::new()).unwrap();
        let Database {
            arguments,
            directory,
            engine,
            writer,
            store,
            ..
        } = database;
        drop((engine, writer, store));

        let start_time = Instant::now();
        database = Database::open(&arguments, directory);
        let load_time = start_time.elapsed();
        for batch in commands
            .chunks(1_000)
            .cycle()
            .take(backlog as usize / 1_000)
        {
            database.apply(batch);
        }
        let apply_time = start_time.elapsed();
        database.wait_until_searchable();
        let inserted_rows = database.engine.get_status().inserted_rows;
        println!(
            "| {backlog} | {load_time:.1?} | {apply_time:.1?} | {:.1?} | {inserted_rows} |",
            start_time.elapsed()
        );
    }
    println!();
    database
}
