//! Measures recall and cost for each metric, kind of search, `k` and time since the load, at default settings.
//!
//! `cargo run --release -p tidegate-index --example recall_matrix -- clustered --rows 300000`
//!
//! A cell shows the mean recall, the share of searches with a recall under 0.5, and the cost of a
//! search on the calling thread: scanned entries, scored rows and CPU time. The exit status is 1 if a mean is below 0.95.

mod data;
mod database;
mod kinds;

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::ThreadTime;
use rand::prelude::*;
use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::{GroundTruth, Matrix, Neighbor, compute_recall};
use tidegate_filter::Filter;
use tidegate_index::{SearchCost, SearchQuery};
use tidegate_kernels::ExactQuery;

use crate::data::{Attribute, Data, RangeFilter};
use crate::database::Database;
use crate::kinds::{QueryKind, SearchKind};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// `synthetic`, `text-like`, `clustered` (25 rows a cluster), `gaussian`, or a directory that holds `base.npy`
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
    /// The queries of unfiltered searches.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "on-topic,near-row,two-topics,four-topics,off-topic")]
    kinds: Vec<QueryKind>,
    /// The selectivities of filters that are independent of the vectors.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "0.9,0.5,0.15,0.05,0.01")]
    random: Vec<f64>,
    /// The selectivities of filters that select a slice of the vector space.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "0.15")]
    correlated: Vec<f64>,
    /// The selectivities of filters that select whole topics.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "0.6,0.1")]
    topics: Vec<f64>,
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
    /// The unfiltered kinds come first.
    kinds: Vec<SearchKind>,
    /// The queries of each unfiltered kind.
    queries: Vec<Matrix>,
}

impl<'a> Workload<'a> {
    fn new(arguments: &'a Arguments, data: &'a Data, metric: Metric) -> Self {
        let rng = &mut StdRng::seed_from_u64(!arguments.seed);
        let query_kinds = arguments.kinds.iter().copied();
        let mut kinds = Vec::from_iter(query_kinds.clone().map(SearchKind::Unfiltered));
        for (attribute, shares) in [
            (Attribute::Random, &arguments.random),
            (Attribute::Correlated, &arguments.correlated),
            (Attribute::Topic, &arguments.topics),
        ] {
            kinds.extend(
                shares
                    .iter()
                    .map(|&share| SearchKind::Filtered(attribute, share)),
            );
        }
        let queries = query_kinds
            .map(|kind| kind.generate_queries(data, rng))
            .collect();
        Self {
            arguments,
            data,
            metric,
            kinds,
            queries,
        }
    }

    fn draw_filter(&self, kind: SearchKind, query_index: usize) -> Option<RangeFilter> {
        match kind {
            SearchKind::Unfiltered(_) => None,
            SearchKind::Filtered(attribute, share) => {
                Some(self.data.draw_filter(attribute, share, query_index))
            }
        }
    }

    fn get_vector(&self, cell: usize, query_index: usize) -> &[f32] {
        let queries = self.queries.get(cell / self.arguments.k.len());
        queries.unwrap_or(&self.data.queries).get_row(query_index)
    }

    /// Returns the exact answers by kind and query.
    fn find_neighbors(&self) -> Vec<Vec<Vec<Neighbor>>> {
        let (max_k, query_count) = (
            *self.arguments.k.iter().max().unwrap(),
            self.arguments.queries,
        );
        let mut answers = Vec::from_iter(self.queries.iter().map(|queries| {
            let mut queries = queries.clone();
            queries.values.truncate(query_count * queries.dimension);
            let mut truth = GroundTruth::new(self.metric, &queries, max_k);
            truth.add_rows(0, &self.data.rows.values);
            Vec::from_iter((0..query_count).map(|index| truth.get_neighbors(index).to_vec()))
        }));
        answers.resize(self.kinds.len(), Vec::new());
        let filtered_kinds = &self.kinds[self.queries.len()..];
        if filtered_kinds.is_empty() {
            return answers;
        }
        let filtered_answers = (0..query_count).into_par_iter().map(|index| {
            let filters = filtered_kinds
                .iter()
                .filter_map(|&kind| self.draw_filter(kind, index));
            let vector = self.data.queries.get_row(index);
            self.data
                .find_neighbors(self.metric, vector, max_k, &Vec::from_iter(filters))
        });
        for query_answers in filtered_answers.collect::<Vec<_>>() {
            for (answers, neighbors) in answers[self.queries.len()..].iter_mut().zip(query_answers)
            {
                answers.push(neighbors);
            }
        }
        answers
    }

    /// Runs the search of one query in one cell, and returns the hits, the cost and the CPU time.
    fn run_search(
        &self,
        database: &Database,
        cell: usize,
        query_index: usize,
    ) -> (Vec<usize>, SearchCost, Duration) {
        let k_values = &self.arguments.k;
        let filter = self
            .draw_filter(self.kinds[cell / k_values.len()], query_index)
            .map(|filter| Filter::parse(&filter.to_json()).unwrap());
        let start_time = ThreadTime::now();
        let rows = database.search_rows(&SearchQuery {
            vector: self.get_vector(cell, query_index),
            k: k_values[cell % k_values.len()],
            filter: filter.as_ref(),
            ..SearchQuery::default()
        });
        (rows, SearchCost::take_from_thread(), start_time.elapsed())
    }

    fn count_cells(&self) -> usize {
        self.kinds.len() * self.arguments.k.len()
    }

    fn run_warmup(&self, database: &Database) {
        let deadline = Instant::now() + Duration::from_secs(self.arguments.warmup_seconds);
        let query_indexes = (self.arguments.queries..self.data.queries.get_row_count()).cycle();
        let searches = (0..self.count_cells()).cycle().zip(query_indexes);
        for (cell, query_index) in searches.take_while(|_| Instant::now() < deadline) {
            self.run_search(database, cell, query_index);
        }
    }

    /// Prints one table row for each kind, and returns the lowest mean recall.
    fn measure_phase(
        &self,
        database: &Database,
        phase: &str,
        expected: &[Vec<Vec<Neighbor>>],
    ) -> f64 {
        let (k_values, query_count) = (&self.arguments.k, self.arguments.queries);
        let mut means = vec![[0.0; 5]; self.count_cells()];
        // Cells alternate, so each sees the same time since the load. Consecutive searches have
        // different queries, so none finds its rows in the CPU cache.
        for iteration in 0..query_count {
            for (cell, means) in means.iter_mut().enumerate() {
                let query_index =
                    (iteration + cell * query_count / self.count_cells()) % query_count;
                let (rows, cost, cpu_time) = self.run_search(database, cell, query_index);
                let query = ExactQuery::new(self.metric, self.get_vector(cell, query_index));
                let neighbors = &expected[cell / k_values.len()][query_index];
                let recall = compute_recall(
                    &neighbors[..neighbors.len().min(k_values[cell % k_values.len()])],
                    rows.iter()
                        .map(|&row| query.compute_distance(self.data.rows.get_row(row))),
                );
                let values = [
                    recall,
                    100.0 * f64::from(recall < 0.5),
                    cost.entry_count as f64,
                    cost.row_count as f64,
                    cpu_time.as_secs_f64() * 1e6,
                ];
                for (mean, value) in means.iter_mut().zip(values) {
                    *mean += value / query_count as f64;
                }
            }
        }
        for (kind, means) in self.kinds.iter().zip(means.chunks(k_values.len())) {
            print!("| {} | {phase} | {kind} |", self.metric);
            for [recall, tail_percent, entries, rows, micros] in means {
                print!(
                    " {recall:.3}; {tail_percent:.2}%; {entries:.0}; {rows:.0}; {micros:.0} µs |"
                );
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
    println!("| Metric | Phase | Kind |{columns}");
    println!("|{}", "---|".repeat(3 + arguments.k.len()));
    let mut min_recall = 1.0f64;
    for &metric in &arguments.metrics {
        let workload = Workload::new(arguments, data, metric);
        let expected = workload.find_neighbors();
        let mut measure_phase = |database: &Database, phase: &str| {
            min_recall = min_recall.min(workload.measure_phase(database, phase, &expected));
        };
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open(directory.path());
        database.load_rows(data, metric);
        measure_phase(&database, "Loaded");
        workload.run_warmup(&database);
        measure_phase(&database, "Steady");
        database.close();
        measure_phase(&Database::open(directory.path()), "Restarted");
    }
    println!("\nLowest mean recall: {min_recall:.3}");
    ExitCode::from(u8::from(min_recall < 0.95))
}
