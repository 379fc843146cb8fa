//! Measures recall for each metric, filter, `k` and time since the load, at default settings.
//!
//! `cargo run --release -p tidegate-index --example recall_matrix -- clustered --rows 300000`
//!
//! A cell shows the mean recall, the share of searches with a recall under 0.5, and the CPU time of
//! the calling thread for a search. The exit status is 1 if a mean is below 0.95.

mod data;
mod database;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::ThreadTime;
use rayon::prelude::*;
use tidegate_core::{IndexKind, Metric};
use tidegate_dataset::{Neighbor, compute_recall};
use tidegate_filter::Filter;
use tidegate_index::SearchQuery;
use tidegate_kernels::ExactQuery;

use crate::data::{Attribute, Data, RangeFilter};
use crate::database::Database;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// `synthetic`, `clustered` (25 rows a cluster), `gaussian`, or a directory that holds `base.npy`
    /// and `queries.npy`.
    data: String,
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    /// The dimension of generated data.
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    #[arg(long, value_delimiter = ',', default_value = "cosine,l2,dot")]
    metrics: Vec<Metric>,
    #[arg(long, value_delimiter = ',', default_value = "1,10,30,100")]
    k: Vec<usize>,
    /// The selectivities of filters that are independent of the vectors.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "0.9,0.5,0.15,0.05,0.01")]
    random: Vec<f64>,
    /// The selectivities of filters that select a slice of the vector space.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "0.15")]
    correlated: Vec<f64>,
    #[arg(long, default_value_t)]
    index: IndexKind,
    /// Searches for each cell.
    #[arg(long, default_value_t = 1_000)]
    queries: usize,
    /// Seconds of other searches before the steady state is measured.
    #[arg(long, default_value_t = 30)]
    warmup_seconds: u64,
    #[arg(long, default_value_t = 5)]
    seed: u64,
}

/// The searches of one metric.
struct Workload<'a> {
    arguments: &'a Arguments,
    data: &'a Data,
    metric: Metric,
    filters: Vec<Option<(Attribute, f64)>>,
}

impl Workload<'_> {
    fn draw_filters(&self, query_index: usize) -> Vec<Option<RangeFilter>> {
        let draw_filter =
            |(attribute, selectivity)| self.data.draw_filter(attribute, selectivity, query_index);
        (self.filters.iter())
            .map(|filter| filter.map(draw_filter))
            .collect()
    }

    /// Returns the exact answers by query and filter.
    fn find_neighbors(&self) -> Vec<Vec<Vec<Neighbor>>> {
        let max_k = *self.arguments.k.iter().max().unwrap();
        let answers = (0..self.arguments.queries).into_par_iter().map(|index| {
            let vector = self.data.queries.get_row(index);
            (self.data).find_neighbors(self.metric, vector, max_k, &self.draw_filters(index))
        });
        answers.collect()
    }

    /// Runs the search of one query in one cell, and returns the hits and the CPU time.
    fn run_search(
        &self,
        database: &Database,
        cell: usize,
        query_index: usize,
    ) -> (Vec<usize>, Duration) {
        let k_values = &self.arguments.k;
        let filter = (self.draw_filters(query_index)[cell / k_values.len()].as_ref())
            .map(|filter| Filter::parse(&filter.to_json()).unwrap());
        let start_time = ThreadTime::now();
        let rows = database.search_rows(&SearchQuery {
            vector: self.data.queries.get_row(query_index),
            k: k_values[cell % k_values.len()],
            filter: filter.as_ref(),
            ..SearchQuery::default()
        });
        (rows, start_time.elapsed())
    }

    fn count_cells(&self) -> usize {
        self.filters.len() * self.arguments.k.len()
    }

    fn run_warmup(&self, database: &Database) {
        let deadline = Instant::now() + Duration::from_secs(self.arguments.warmup_seconds);
        let query_indexes = (self.arguments.queries..self.data.queries.get_row_count()).cycle();
        let searches = (0..self.count_cells()).cycle().zip(query_indexes);
        for (cell, query_index) in searches.take_while(|_| Instant::now() < deadline) {
            self.run_search(database, cell, query_index);
        }
    }

    /// Prints one table row for each filter, and returns the lowest mean recall.
    fn measure_phase(
        &self,
        database: &Database,
        phase: &str,
        expected: &[Vec<Vec<Neighbor>>],
    ) -> f64 {
        let (k_values, query_count) = (&self.arguments.k, expected.len());
        let mut means = vec![[0.0; 3]; self.count_cells()];
        // Cells alternate, so each sees the same time since the load. Consecutive searches have
        // different queries, so none finds its rows in the CPU cache.
        for iteration in 0..query_count {
            for (cell, means) in means.iter_mut().enumerate() {
                let query_index =
                    (iteration + cell * query_count / self.count_cells()) % query_count;
                let (rows, cpu_time) = self.run_search(database, cell, query_index);
                let query = ExactQuery::new(self.metric, self.data.queries.get_row(query_index));
                let neighbors = &expected[query_index][cell / k_values.len()];
                let recall = compute_recall(
                    &neighbors[..neighbors.len().min(k_values[cell % k_values.len()])],
                    (rows.iter()).map(|&row| query.compute_distance(self.data.rows.get_row(row))),
                );
                let values = [
                    recall,
                    100.0 * f64::from(recall < 0.5),
                    cpu_time.as_secs_f64() * 1e6,
                ];
                for (mean, value) in means.iter_mut().zip(values) {
                    *mean += value / query_count as f64;
                }
            }
        }
        for (filter, means) in self.filters.iter().zip(means.chunks(k_values.len())) {
            let filter = filter.map_or("None".into(), |(attribute, selectivity)| {
                format!("{attribute:?} {selectivity}")
            });
            print!("| {} | {phase} | {filter} |", self.metric);
            for [recall, tail_percent, micros] in means {
                print!(" {recall:.3}; {tail_percent:.2}%; {micros:.0} µs |");
            }
            println!();
        }
        let status = &database.engine.get_status().indexes[0];
        eprintln!("{phase}: {status:?}");
        means.iter().map(|means| means[0]).fold(1.0, f64::min)
    }
}

fn main() -> ExitCode {
    let arguments = &Arguments::parse();
    let data = &Data::load(arguments);
    let columns = String::from_iter(arguments.k.iter().map(|k| format!(" k = {k} |")));
    println!("| Metric | Phase | Filter |{columns}");
    println!("|{}", "---|".repeat(3 + arguments.k.len()));
    let mut min_recall = 1.0f64;
    for &metric in &arguments.metrics {
        let random = (arguments.random.iter()).map(|&share| Some((Attribute::Random, share)));
        let correlated =
            (arguments.correlated.iter()).map(|&share| Some((Attribute::Correlated, share)));
        let workload = Workload {
            arguments,
            data,
            metric,
            filters: [None].into_iter().chain(random).chain(correlated).collect(),
        };
        let expected = workload.find_neighbors();
        let mut measure_phase = |database: &Database, phase: &str| {
            min_recall = min_recall.min(workload.measure_phase(database, phase, &expected));
        };
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open(directory.path());
        database.load_rows(data, metric, arguments.index);
        measure_phase(&database, "Loaded");
        workload.run_warmup(&database);
        measure_phase(&database, "Steady");
        database.close();
        measure_phase(&Database::open(directory.path()), "Restarted");
    }
    println!("\nLowest mean recall: {min_recall:.3}");
    ExitCode::from(u8::from(min_recall < 0.95))
}
