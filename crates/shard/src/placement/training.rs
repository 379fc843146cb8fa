//! Finds cells in a sample of the rows, and packs them into shards.

use std::collections::{BTreeMap, HashSet};
use std::sync::OnceLock;

use rayon::prelude::*;
use smallvec::SmallVec;
use tidegate_core::{CollectionSettings, Metric};
use tidegate_index::partition::clustering::Vectors;
use tidegate_kernels::{CentroidCode, CentroidTable, GroundTruth, Matrix, compute_squared_l2};
use tidegate_placement::{
    Cell, CellSearch, Histogram, Neighborhoods, Projection, RowShards, ShardDistance, compute_norm,
};
use xxhash_rust::xxh3::xxh3_64;

use super::packing::{Item, pack_items};
use crate::LayoutChoices;

/// More cells route better, and cost time for every write and search.
const CELL_COUNT: usize = 4096;
/// Keeps the centroids of long vectors within a second-level cache.
const MAX_CENTROID_VALUES: usize = 2 << 20;
const MIN_CELLS_PER_SHARD: usize = 8;
const SAMPLE_ROWS_PER_CELL: usize = 256;
const MIN_ROWS_PER_CELL: usize = 16;
/// A layout outlives the deletion of its rows, and a mean of fewer distinct vectors would reveal them.
const MIN_AVERAGED_ROW_COUNT: usize = 3;
const ITERATION_COUNT: usize = 24;
/// A row links its cell to this many of the next nearest ones.
const LINKS_PER_ROW: usize = 16;
/// A cell with more than this share of a shard's rows is divided by hash.
const MAX_CELL_SHARE: f32 = 0.25;
/// Rows that are kept out of the training, and serve as queries.
const MAX_QUERY_COUNT: usize = 3000;
/// A search's first round finds a larger radius than all shards together.
const PRIOR_RADIUS_MARGIN: f32 = 1.1;
const QUERY_BANDWIDTHS: [f32; 6] = [0.03, 0.045, 0.07, 0.12, 0.25, 0.6];
/// A wider one keeps neighbors together better, but can favor some shards. With the last, a row
/// goes to the shard of its nearest cell, for which the packing is even.
const ROW_BANDWIDTHS: [f32; 4] = [0.045, 0.025, 0.01, 1e-5];
/// The largest shard may have this multiple of the mean rows.
const MAX_SHARD_RATIO: f32 = 1.15;
const BALANCE_ROWS_PER_SHARD: usize = 3000;
/// A row can be an overlap row in the shards that have one of these shares of the weight near it.
const OVERLAP_SHARES: [f32; 2] = [1.0 / 8.0, 1.0 / 64.0];
/// The most shards that may store a row, on average.
pub(crate) const MAX_OVERLAP_FACTOR: f32 = 1.35;

/// The cost of asking a shard on another node, relative to that of a local search. This and the next
/// constant are from `journal/decisions/shards/shard-overlap.md`.
const REMOTE_SEARCH_COST: f32 = 6.0;
/// A node's work for each search, indexing included, grows with the rows of its shard to this power.
const ROW_COUNT_EXPONENT: f32 = 0.5;
/// More overlap must lower the cost of a search by this factor.
const MIN_OVERLAP_GAIN: f32 = 1.05;

/// What training has measured for one placement.
#[derive(Clone, Copy, Debug)]
pub(super) struct SearchProfile {
    /// The mean number of shards that store a row.
    overlap_factor: f32,
    /// The mean number of shards that a search asks.
    pub probe_count: f32,
}

impl SearchProfile {
    fn estimate_search_cost(self) -> f32 {
        self.overlap_factor.powf(ROW_COUNT_EXPONENT)
            * (1.0 + REMOTE_SEARCH_COST * (self.probe_count - 1.0))
    }
}

/// Returns the most rows that training reads.
pub(crate) fn count_sample_rows(shard_count: u32) -> usize {
    SAMPLE_ROWS_PER_CELL * count_cells(shard_count as usize, 1)
}

fn count_cells(shard_count: usize, dimension: usize) -> usize {
    CELL_COUNT
        .min(MAX_CENTROID_VALUES / dimension)
        .max(MIN_CELLS_PER_SHARD * shard_count)
}

/// Trains on `sample`, at least eight vectors in random order out of `row_count`. Returns the best
/// of the `choices`, which must have more than one shard.
pub(super) fn train_neighborhoods(
    mut sample: Vec<f32>,
    row_count: u64,
    settings: CollectionSettings,
    choices: &LayoutChoices,
) -> (Neighborhoods, SearchProfile) {
    let (dimension, shard_count) = (settings.dimension, choices.shard_count);
    let query_count = MAX_QUERY_COUNT.min(sample.len() / dimension / 8);
    let queries = Matrix {
        dimension,
        values: sample.split_off(sample.len() - query_count * dimension),
    };
    // Their mean rank among all rows is that of the ten nearest, or higher, which is safe.
    let sampled_share = (sample.len() / dimension) as f32 / row_count as f32;
    let neighbor_count = (11.0 * sampled_share - 1.0).round().max(1.0);
    let mut truth = GroundTruth::new(settings.metric, &queries, neighbor_count as usize);
    truth.add_rows(0, &sample);

    let are_distinct = find_distinct_rows(&sample, dimension);
    let projection = project_sample(&mut sample, &are_distinct, settings);
    let rows = Vectors {
        values: &sample,
        dimension,
    };
    let centroids = find_centroids(rows, &are_distinct, shard_count as usize);
    let table = CentroidTable::new(dimension, centroids.iter());
    let row_cells = assign_cells(&table, rows);
    let items = measure_affinities(&table, centroids.len(), rows, &row_cells);
    let mut neighborhoods = Neighborhoods {
        projection,
        cells: build_cells(&centroids, &items, shard_count),
        overlap: None,
        hub_detector: None,
        mean_error: 0.0,
        row_bandwidth: 0.0,
        query_bandwidth: 0.0,
        prior: Histogram::default(),
        max_prior_radius: 0.0,
        tables: OnceLock::new(),
    };
    let mut radii = Vec::from_iter((0..query_count).filter_map(|query| {
        let distance = truth.get_neighbors(query).last()?.distance;
        let score = if settings.metric == Metric::L2 {
            distance.sqrt()
        } else {
            -distance
        };
        Some(neighborhoods.convert_score(score, compute_norm(queries.get_row(query))))
    }));
    radii.sort_unstable_by(f32::total_cmp);
    neighborhoods.max_prior_radius = PRIOR_RADIUS_MARGIN * radii[radii.len() * 99 / 100];
    neighborhoods.mean_error = neighborhoods.measure_error(&queries.values);
    let mut best: Option<(Neighborhoods, SearchProfile)> = None;
    choose_row_bandwidth(&mut neighborhoods, rows, shard_count);
    let overlaps = OVERLAP_SHARES.map(|share| Some(ShardDistance::from_share(share)));
    for overlap in [None]
        .into_iter()
        .chain(overlaps.into_iter().filter(|_| choices.allows_overlap))
    {
        neighborhoods.overlap = overlap;
        let list_neighbor_shards = |query| {
            truth
                .get_neighbors(query)
                .iter()
                .map(|neighbor| {
                    assign_sampled_row(&neighborhoods, rows, neighbor.row as usize, shard_count)
                })
                .collect()
        };
        let neighbor_shards: Vec<_> = (0..query_count)
            .into_par_iter()
            .map(list_neighbor_shards)
            .collect();
        let shares = measure_row_shares(&neighborhoods, rows, shard_count);
        // The training rows are nearer to their cells than others, and less often overlap rows.
        let query_copy_count: u32 = queries
            .values
            .par_chunks_exact(dimension)
            .map(|vector| {
                neighborhoods
                    .assign_row("", vector, shard_count)
                    .get_count()
            })
            .sum();
        let profile = SearchProfile {
            overlap_factor: query_copy_count as f32 / query_count as f32,
            probe_count: calibrate_probing(
                &mut neighborhoods,
                &queries,
                &neighbor_shards,
                shard_count,
            ),
        };
        let is_better = |(_, simpler): &(_, SearchProfile)| {
            profile.overlap_factor <= MAX_OVERLAP_FACTOR
                && are_shards_even(&shares)
                && MIN_OVERLAP_GAIN * profile.estimate_search_cost()
                    < simpler.estimate_search_cost()
        };
        if best.as_ref().is_none_or(is_better) {
            best = Some((neighborhoods.clone(), profile));
        }
    }
    best.expect("the placement without overlap is always tried")
}

/// Packs the cells with `centroids`, which `items` describe, into `shard_count` shards.
fn build_cells(centroids: &[CentroidCode], items: &[Item], shard_count: u32) -> Vec<Cell> {
    let cell_shards = pack_cells(items, shard_count as usize);
    let mut cells: Vec<_> = centroids
        .iter()
        .zip(cell_shards)
        .zip(items)
        .map(|((centroid, shards), item)| Cell {
            centroid: centroid.clone(),
            row_count: item.row_count.max(1.0) / shards.len() as f32,
            shards,
        })
        .collect();
    cells.sort_by(|a, b| a.shards.cmp(&b.shards));
    cells
}

fn assign_sampled_row(
    neighborhoods: &Neighborhoods,
    rows: Vectors<'_>,
    row: usize,
    shard_count: u32,
) -> RowShards {
    neighborhoods.assign_projected_row(&row.to_string(), rows.get_vector(row), shard_count)
}

/// Returns the share of the rows that each shard stores.
fn measure_row_shares(
    neighborhoods: &Neighborhoods,
    rows: Vectors<'_>,
    shard_count: u32,
) -> Vec<f32> {
    let row_count =
        (rows.values.len() / rows.dimension).min(BALANCE_ROWS_PER_SHARD * shard_count as usize);
    let row_shards: Vec<_> = (0..row_count)
        .into_par_iter()
        .map(|row| assign_sampled_row(neighborhoods, rows, row, shard_count))
        .collect();
    let mut sizes = vec![0; shard_count as usize];
    row_shards
        .into_iter()
        .flat_map(RowShards::iter)
        .for_each(|shard| sizes[shard as usize] += 1);
    sizes
        .into_iter()
        .map(|size: u32| size as f32 / row_count as f32)
        .collect()
}

fn are_shards_even(shares: &[f32]) -> bool {
    let max_share = MAX_SHARD_RATIO * shares.iter().sum::<f32>() / shares.len() as f32;
    shares.iter().all(|&share| share <= max_share)
}

/// Sets the widest bandwidth that leaves the shards even.
fn choose_row_bandwidth(neighborhoods: &mut Neighborhoods, rows: Vectors<'_>, shard_count: u32) {
    for bandwidth in ROW_BANDWIDTHS {
        neighborhoods.row_bandwidth = bandwidth;
        if are_shards_even(&measure_row_shares(neighborhoods, rows, shard_count)) {
            return;
        }
    }
}

/// Sets the query bandwidth and the prior with which `queries` ask the fewest shards, and returns
/// their mean number.
fn calibrate_probing(
    neighborhoods: &mut Neighborhoods,
    queries: &Matrix,
    neighbor_shards: &[Vec<RowShards>],
    shard_count: u32,
) -> f32 {
    // The bandwidth also decides the overlap rows, so with overlap it must stay that of `neighbor_shards`.
    let bandwidths = match neighborhoods.overlap {
        Some(_) => vec![neighborhoods.query_bandwidth],
        None => QUERY_BANDWIDTHS.to_vec(),
    };
    let trials = bandwidths.into_iter().map(|bandwidth| {
        neighborhoods.query_bandwidth = bandwidth;
        let rankings: Vec<_> = queries
            .values
            .par_chunks_exact(queries.dimension)
            .map(|query| neighborhoods.rank_shards(query, shard_count).distances)
            .collect();
        let mut prior = Histogram::default();
        for (ranking, shards) in rankings.iter().zip(neighbor_shards) {
            prior.add_search(shards.iter().map(|shards| {
                shards
                    .iter()
                    .map(|shard| ranking[shard as usize])
                    .fold(ShardDistance::MAX, Ord::min)
            }));
        }
        let limit = prior.find_limit(neighborhoods.get_max_missed_share());
        let probe_counts = rankings.iter().map(|ranking| {
            ranking
                .iter()
                .filter(|&&shard| shard <= limit)
                .count()
                .max(1)
        });
        (probe_counts.sum::<usize>(), bandwidth, prior)
    });
    let best = trials.min_by_key(|trial| trial.0);
    let probe_count;
    (
        probe_count,
        neighborhoods.query_bandwidth,
        neighborhoods.prior,
    ) = best.expect("there are bandwidths");
    probe_count as f32 / neighbor_shards.len() as f32
}

/// Returns for each row whether no earlier one equals it. The stored means count only those rows.
fn find_distinct_rows(sample: &[f32], dimension: usize) -> Vec<bool> {
    let vectors = sample.par_chunks_exact(dimension);
    let hashes: Vec<_> = (vectors.map(|vector| xxh3_64(bytemuck::cast_slice(vector)))).collect();
    let mut seen_hashes = HashSet::with_capacity(hashes.len());
    Vec::from_iter(hashes.into_iter().map(|hash| seen_hashes.insert(hash)))
}

fn project_sample(
    sample: &mut [f32],
    are_distinct: &[bool],
    settings: CollectionSettings,
) -> Projection {
    let CollectionSettings {
        dimension, metric, ..
    } = settings;
    let row_count = (sample.len() / dimension) as f64;
    let max_norm = sample
        .chunks_exact(dimension)
        .map(compute_norm)
        .fold(0.0, f32::max);
    let mut sums = vec![0.0; dimension];
    let distinct_count = are_distinct
        .iter()
        .filter(|&&is_distinct| is_distinct)
        .count();
    for (vector, &is_distinct) in sample.chunks_exact_mut(dimension).zip(are_distinct) {
        if metric != Metric::L2 {
            tidegate_kernels::normalize(vector);
        }
        if is_distinct && distinct_count >= MIN_AVERAGED_ROW_COUNT {
            sums.iter_mut()
                .zip(vector)
                .for_each(|(sum, value)| *sum += f64::from(*value));
        }
    }
    let center = Vec::from_iter(sums.iter().map(|sum| (sum / distinct_count as f64) as f32));
    let deviations = sample.iter().zip(center.iter().cycle());
    let square_sum: f64 = deviations
        .map(|(value, center)| f64::from(value - center).powi(2))
        .sum();
    let projection = Projection {
        metric,
        center,
        scale: (row_count / square_sum).sqrt().min(1e18) as f32,
        max_norm,
    };
    sample
        .chunks_exact_mut(dimension)
        .for_each(|vector| projection.project(vector));
    projection
}

/// Runs k-means from clusters of equal size.
fn find_centroids(
    rows: Vectors<'_>,
    are_distinct: &[bool],
    shard_count: usize,
) -> Vec<CentroidCode> {
    let row_count = rows.values.len() / rows.dimension;
    let cell_count = count_cells(shard_count, rows.dimension)
        .min((row_count / MIN_ROWS_PER_CELL).max(MIN_CELLS_PER_SHARD * shard_count));
    let take_rows = |count: usize| Vectors {
        values: &rows.values[..count.min(row_count) * rows.dimension],
        ..rows
    };
    let compute_centroids = |clusters: Vec<Vec<usize>>| -> Vec<_> {
        clusters
            .par_iter()
            .filter(|members| !members.is_empty())
            .map(|members| CentroidCode::quantize(&rows.compute_mean(members)))
            .collect()
    };
    let initial_count = row_count.min(cell_count * MIN_ROWS_PER_CELL);
    // Halving leaves clusters of about 0.7 of the limit.
    let size_limit = (initial_count * 10).div_ceil(cell_count * 7);
    let mut centroids = compute_centroids(take_rows(initial_count).divide(size_limit));
    for iteration in 1..=ITERATION_COUNT {
        // Early iterations move the centroids far, which fewer rows show as well.
        let rows =
            take_rows(initial_count.max(row_count * iteration.pow(2) / ITERATION_COUNT.pow(2)));
        let table = CentroidTable::new(rows.dimension, centroids.iter());
        let mut clusters = vec![Vec::new(); centroids.len()];
        for (row, cell) in assign_cells(&table, rows).into_iter().enumerate() {
            clusters[cell].push(row);
        }
        if iteration == ITERATION_COUNT {
            let candidates = take_rows(initial_count);
            (clusters.par_iter_mut())
                .for_each(|members| anonymize_cluster(members, rows, candidates, are_distinct));
        }
        centroids = compute_centroids(clusters);
    }
    if centroids.is_empty() {
        centroids.push(CentroidCode::quantize(&vec![0.0; rows.dimension]));
    }
    centroids
}

/// Leaves at least [`MIN_AVERAGED_ROW_COUNT`] distinct rows in `members`, or none. Too few are replaced by the
/// nearest other `candidates`, which are the first of `rows`.
fn anonymize_cluster(
    members: &mut Vec<usize>,
    rows: Vectors<'_>,
    candidates: Vectors<'_>,
    are_distinct: &[bool],
) {
    members.retain(|&row| are_distinct[row]);
    if (1..MIN_AVERAGED_ROW_COUNT).contains(&members.len()) {
        let mean = rows.compute_mean(members);
        let others = (0..candidates.values.len() / rows.dimension)
            .filter(|row| are_distinct[*row] && !members.contains(row));
        let mut others = Vec::from_iter(others);
        others.sort_by_cached_key(|&row| compute_squared_l2(rows.get_vector(row), &mean).to_bits());
        *members = others
            .get(..MIN_AVERAGED_ROW_COUNT)
            .unwrap_or_default()
            .to_vec();
    }
}

fn assign_cells(table: &CentroidTable, rows: Vectors<'_>) -> Vec<usize> {
    let vectors = rows
        .values
        .par_chunks_exact(rows.dimension)
        .with_min_len(256);
    let cells = vectors.map_init(CellSearch::default, |search, vector| {
        table.scan(vector, &mut search.scan);
        search.find_nearest_cell()
    });
    cells.collect()
}

/// Returns an item for each cell.
fn measure_affinities(
    table: &CentroidTable,
    cell_count: usize,
    rows: Vectors<'_>,
    row_cells: &[usize],
) -> Vec<Item> {
    let link_count = LINKS_PER_ROW.min(cell_count - 1);
    let row_count = row_cells.len().min(cell_count * 2 * MIN_ROWS_PER_CELL);
    let find_links = |search: &mut CellSearch, row| {
        table.scan(rows.get_vector(row), &mut search.scan);
        let distances = &search.scan.get_distances()[..cell_count];
        let mut ranked: Vec<_> = distances.iter().copied().zip(0u32..).collect();
        ranked.select_nth_unstable_by(link_count, |a, b| a.0.total_cmp(&b.0));
        ranked[..=link_count].sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        Vec::from_iter(ranked[..=link_count].iter().map(|pair| pair.1))
    };
    let row_indexes = (0..row_count).into_par_iter().with_min_len(256);
    let row_links: Vec<_> = row_indexes
        .map_init(CellSearch::default, find_links)
        .collect();
    let mut affinities = vec![BTreeMap::<u32, f32>::new(); cell_count];
    for (links, &cell) in row_links.iter().zip(row_cells) {
        let others = links.iter().filter(|&&other| other as usize != cell);
        for (&other, rank) in others.zip(1u16..) {
            let affinity = f32::from(rank).sqrt().recip();
            *affinities[cell].entry(other).or_default() += affinity;
            *affinities[other as usize].entry(cell as u32).or_default() += affinity;
        }
    }
    let mut items: Vec<_> = affinities
        .into_iter()
        .map(|affinities| Item {
            row_count: 0.0,
            affinities: affinities.into_iter().collect(),
        })
        .collect();
    row_cells
        .iter()
        .for_each(|&cell| items[cell].row_count += 1.0);
    items
}

/// Returns the shards of each cell.
fn pack_cells(cells: &[Item], shard_count: usize) -> Vec<SmallVec<[u16; 4]>> {
    let row_count: f32 = cells.iter().map(|cell| cell.row_count).sum();
    let max_size = (MAX_CELL_SHARE * row_count / shard_count as f32).max(1.0);
    let mut items = cells.to_vec();
    let mut item_cells = Vec::from_iter(0..cells.len());
    for (index, cell) in cells
        .iter()
        .enumerate()
        .filter(|pair| pair.1.row_count > max_size)
    {
        let part_count = (cell.row_count / max_size).ceil();
        items[index].row_count /= part_count;
        items.extend(vec![items[index].clone(); part_count as usize - 1]);
        item_cells.resize(items.len(), index);
    }
    let mut cell_shards = vec![SmallVec::new(); cells.len()];
    for (cell, shard) in item_cells.into_iter().zip(pack_items(&items, shard_count)) {
        cell_shards[cell].push(shard);
    }
    cell_shards
}
