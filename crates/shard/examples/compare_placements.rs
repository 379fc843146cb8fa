//! Measures a placement on `base.npy` and `queries.npy`: the shards that searches ask, the share
//! of the true neighbors that those hold, the balance, and the time of each step.
//!
//! Each shard answers exactly here, so the recall is that of the routing alone.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::Parser;
use rayon::prelude::*;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
use tidegate_dataset::{GroundTruth, Matrix, Neighbor, read_npy};
use tidegate_filter::Filter;
use tidegate_kernels::compute_dot;
use tidegate_placement::RowShards;
use tidegate_shard::{Layout, LayoutChoices, PlacementPolicy, ProbeQuery, Prober};
use tidegate_store::{Snapshot, Store};

/// Neighbors beyond these count as absent from their shards, which only widens a search.
const KNOWN_NEIGHBOR_COUNT: usize = 300;
/// With `--two-topics`, one in this many queries is the sum of two.
const TWO_TOPIC_INTERVAL: usize = 50;

#[derive(Parser)]
struct Args {
    /// Holds base.npy and queries.npy
    data_directory: PathBuf,
    #[arg(long, value_delimiter = ',', default_value = "4,16,80")]
    shards: Vec<u32>,
    #[arg(long, default_value_t = 10_000)]
    queries: usize,
    /// Also measure k = 100 and filters
    #[arg(long)]
    wide: bool,
    /// Store each row in one shard only
    #[arg(long)]
    disjoint: bool,
    /// Make 2% of the queries the sum of two, and also report their recall
    #[arg(long)]
    two_topics: bool,
}

/// One kind of search, with the rows that it can return.
struct Workload {
    name: &'static str,
    k: usize,
    filter: Option<Filter>,
    rows: Vec<usize>,
    truth: GroundTruth,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let base = read_npy(args.data_directory.join("base.npy"))?;
    let mut queries = read_npy(args.data_directory.join("queries.npy"))?;
    queries.values.truncate(args.queries * base.dimension);
    if args.two_topics {
        for group in queries
            .values
            .chunks_exact_mut(TWO_TOPIC_INTERVAL * base.dimension)
        {
            let (first, others) = group.split_at_mut(base.dimension);
            first
                .iter_mut()
                .zip(others)
                .for_each(|(value, other)| *value += *other);
        }
    }
    let workloads = create_workloads(&base, &queries, args.wide)?;
    let snapshot = load_rows(&base)?;
    let collection = snapshot
        .find_table("rows")
        .context("no rows")?
        .get_collection()
        .id;
    for shard_count in args.shards {
        let start = Instant::now();
        let choices = LayoutChoices {
            allows_overlap: !args.disjoint,
            allows_hubs: !args.disjoint,
            ..LayoutChoices::new(shard_count, PlacementPolicy::Neighborhood)
        };
        let layout = Arc::new(Layout::train(&snapshot, choices).0);
        let training_time = start.elapsed();
        let assign_row =
            |row: usize| layout.assign_row(collection, &row.to_string(), || base.get_row(row));
        let start = Instant::now();
        (0..20_000).for_each(|row| _ = std::hint::black_box(assign_row(row)));
        let assignment_time = start.elapsed() / 20_000;
        let row_shards: Vec<_> = (0..base.get_row_count())
            .into_par_iter()
            .map(assign_row)
            .collect();
        let mut sizes = vec![0; shard_count as usize];
        row_shards
            .iter()
            .flat_map(|shards| shards.iter())
            .for_each(|shard| sizes[shard as usize] += 1);
        println!(
            "{shard_count} shards: {:?}, {} KiB, training {training_time:.1?}, assignment {assignment_time:.1?}, largest shard {:.2} of the mean, {:.2} shards a row",
            layout.get_placement(collection),
            layout.encode().len() >> 10,
            compute_peak_ratio(&sizes),
            sizes.iter().sum::<usize>() as f64 / row_shards.len() as f64,
        );
        let prober = Prober::new(layout);
        let query = ProbeQuery {
            tenant: "",
            collection,
            vector: &[],
            k: 0,
            filter: None,
            is_exact: false,
        };
        run_searches(
            &prober,
            query,
            &queries,
            &workloads,
            &row_shards,
            args.two_topics,
        );
    }
    Ok(())
}

fn create_workloads(
    base: &Matrix,
    queries: &Matrix,
    is_wide: bool,
) -> anyhow::Result<Vec<Workload>> {
    let all_rows = Vec::from_iter(0..base.get_row_count());
    let mut region = all_rows.clone();
    let compute_similarity = |&row: &usize| compute_dot(base.get_row(0), base.get_row(row));
    region.sort_by_cached_key(|row| (-1e6 * compute_similarity(row)) as i32);
    region.truncate(all_rows.len() / 30);
    let filter = Some(Filter::parse(r#"{"a": 1}"#)?);
    let take_every = |step| Vec::from_iter(all_rows.iter().copied().step_by(step));
    let definitions = [
        ("k = 10", 10, None, take_every(1)),
        ("k = 100", 100, None, take_every(1)),
        ("filter, 20%", 10, filter.clone(), take_every(5)),
        ("filter, 1%", 10, filter.clone(), take_every(100)),
        ("filter, one region", 10, filter, region),
    ];
    let definitions = definitions
        .into_iter()
        .take(if is_wide { usize::MAX } else { 1 });
    let workloads = definitions.map(|(name, k, filter, rows)| {
        let mut truth = GroundTruth::new(Metric::Cosine, queries, KNOWN_NEIGHBOR_COUNT);
        for (chunk, first_row) in rows.chunks(1 << 16).zip((0..).step_by(1 << 16)) {
            let values: Vec<_> = chunk
                .iter()
                .flat_map(|&row| base.get_row(row))
                .copied()
                .collect();
            truth.add_rows(first_row, &values);
        }
        Workload {
            name,
            k,
            filter,
            rows,
            truth,
        }
    });
    Ok(workloads.collect())
}

fn load_rows(base: &Matrix) -> anyhow::Result<Snapshot> {
    let (store, mut writer) = Store::open_in_memory();
    let mut apply = |operation: Operation<'_>| {
        let command = Command {
            request_id: None,
            collection: "rows",
            operation,
        };
        writer
            .apply_batch(Timestamp(1), &[command.encode()])
            .remove(0)
    };
    apply(Operation::from_settings(CollectionSettings::new(
        base.dimension,
        Metric::Cosine,
    )))?;
    for first_row in (0..base.get_row_count()).step_by(1000) {
        let ids = Vec::from_iter(
            (first_row..base.get_row_count())
                .take(1000)
                .map(|row| row.to_string()),
        );
        let upserts = ids
            .iter()
            .zip(first_row..)
            .map(|(id, row)| Upsert::new(id, base.get_row(row), "{}"));
        apply(Operation::from_write(Write {
            upserts: upserts.collect(),
            ..Write::default()
        }))?;
    }
    Ok(store.pin_latest())
}

/// Interleaves the workloads, so that they share calibrations as they would on a node.
fn run_searches(
    prober: &Arc<Prober>,
    template: ProbeQuery<'_>,
    queries: &Matrix,
    workloads: &[Workload],
    row_shards: &[RowShards],
    has_two_topics: bool,
) {
    let shard_count = prober.get_layout().get_shard_count() as usize;
    let query_count = queries.get_row_count();
    // The first half of the queries calibrates, and the second is measured.
    let mut totals = vec![(vec![0; shard_count], Vec::new(), Duration::ZERO); workloads.len()];
    for index in 0..query_count {
        if index == query_count / 2 {
            totals.fill((vec![0; shard_count], Vec::new(), Duration::ZERO));
        }
        for (workload, (loads, found_counts, time)) in workloads.iter().zip(&mut totals) {
            let get_shards = |neighbor: &Neighbor| row_shards[workload.rows[neighbor.row as usize]];
            let neighbors = workload.truth.get_neighbors(index);
            let start = Instant::now();
            let mut probe = prober.start_probe(ProbeQuery {
                vector: queries.get_row(index),
                k: workload.k,
                filter: workload.filter.as_ref(),
                ..template
            });
            let mut round = probe.take_next_round(None);
            *time += start.elapsed();
            let (mut asked, mut hits) = (Vec::new(), Vec::new());
            while !round.is_empty() {
                for shard in round {
                    asked.push(shard);
                    loads[shard as usize] += 1;
                }
                let found = neighbors.iter().filter_map(|neighbor| {
                    Some((
                        neighbor.distance,
                        *asked
                            .iter()
                            .find(|&&shard| get_shards(neighbor).contains(shard))?,
                    ))
                });
                hits = found.take(workload.k).collect();
                round = probe.take_next_round(hits.get(workload.k - 1).map(|hit| -hit.0));
            }
            let limit = neighbors[workload.k - 1].distance;
            found_counts.push(hits.iter().filter(|hit| hit.0 <= limit).count());
            probe.finish(hits.into_iter().map(|hit| hit.1));
        }
    }
    let measured_count = query_count - query_count / 2;
    for (workload, (loads, found_counts, time)) in workloads.iter().zip(totals) {
        println!(
            "  {:<18} {:5.2} shards, recall {:.4}, {:.2}% under 0.5, hottest shard {:.2} of the mean, ranking {:.1?}",
            workload.name,
            loads.iter().sum::<usize>() as f64 / measured_count as f64,
            found_counts.iter().sum::<usize>() as f64 / (measured_count * workload.k) as f64,
            100.0
                * found_counts
                    .iter()
                    .filter(|&&count| 2 * count < workload.k)
                    .count() as f64
                / measured_count as f64,
            compute_peak_ratio(&loads),
            time / measured_count as u32,
        );
        if has_two_topics {
            let counts = (query_count / 2..)
                .zip(found_counts)
                .filter(|(index, _)| index % TWO_TOPIC_INTERVAL == 0);
            let counts = Vec::from_iter(counts.map(|(_, count)| count));
            let recall = counts.iter().sum::<usize>() as f64 / (counts.len() * workload.k) as f64;
            println!("    between two topics: recall {recall:.4}");
        }
    }
}

fn compute_peak_ratio(counts: &[usize]) -> f64 {
    let peak = counts.iter().max().copied().unwrap_or(0);
    (peak * counts.len()) as f64 / counts.iter().sum::<usize>() as f64
}
