//! How the search effort converges, and how soon it follows queries that become harder.

use std::time::{Duration, Instant};

use rand::prelude::*;

use crate::database::Database;
use crate::reads::{measure_searches, run_search};
use crate::writes::read_thread_seconds;

const SEARCH_RATE: u32 = 2_000;
const REPORTED_SECONDS: [u32; 7] = [1, 2, 3, 5, 10, 20, 30];
const CHECK_COUNT: usize = 15;

pub fn measure_calibration(database: &Database) {
    println!("| Query noise | Second | Effort | Sampled recall | Calibrator cores |");
    println!("|---|---|---|---|---|");
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    for (series, noise) in [(300, 0.0), (301, 0.5), (302, 1.5)] {
        let mut queries = database.generate_queries(series, 30 * u64::from(SEARCH_RATE));
        let amplitude = noise * (3.0 / queries.dimension as f32).sqrt();
        for value in &mut queries.values {
            *value += amplitude * rng.random_range(-1.0..1.0);
        }
        let vectors = queries.values.chunks_exact(queries.dimension);
        let searches: Vec<_> = vectors.map(|vector| (vector, String::new())).collect();
        let start_time = Instant::now();
        let get_cpu_seconds = || read_thread_seconds()["index-calibrate"];
        let mut previous = (0, get_cpu_seconds());
        for (search, count) in searches.iter().zip(1..) {
            let due_time = start_time + Duration::from_secs(1) * count / SEARCH_RATE;
            std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
            run_search(database, 10, search, false);
            let second = count / SEARCH_RATE;
            if count % SEARCH_RATE == 0 && REPORTED_SECONDS.contains(&second) {
                let status = &database.engine.get_status().indexes[0];
                let cpu_seconds = get_cpu_seconds();
                println!(
                    "| {noise} | {second} | {:.2} | {:.4} | {:.3} |",
                    status.search_effort.unwrap_or(f32::NAN),
                    status.sampled_recall.unwrap_or(f32::NAN),
                    (cpu_seconds - previous.1) / f64::from(second - previous.0)
                );
                previous = (second, cpu_seconds);
            }
        }
        let checks = searches.chunks(200).take(CHECK_COUNT);
        let recalls = checks.map(|searches| measure_searches(database, 10, searches).1);
        let recall = recalls.sum::<f64>() / CHECK_COUNT as f64;
        println!("| {noise} | Against exact searches | | {recall:.4} | |");
    }
    println!();
}
