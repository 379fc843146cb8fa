//! Weighs shards by their cells near a vector. A row goes to the heaviest shard, and a query asks
//! the heavy ones (journal/decisions/shards/shard-placement.md).
//!
//! Every floating-point operation here has a fixed order, so each CPU assigns a row alike.

use std::array::from_fn;
use std::cell::RefCell;
use std::fmt;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use tidegate_core::{Error, Metric, Result};
use tidegate_kernels::{
    CentroidCode, CentroidScan, CentroidTable, LANE_COUNT, compute_dot, normalize, run_vectorized,
};

use crate::distance::MAX_MISSED_SHARE;
use crate::{Histogram, HubDetector, RowShards, ShardDistance, hash_id};

/// Keeps every distance finite.
const MAX_PROJECTED_MAGNITUDE: f32 = 1e6;
/// A cell whose weight has halved more often is left out for a row.
const MAX_ROW_HALVINGS: f32 = 7.0;
/// With overlap, most misses are in a few searches. This keeps those with a recall under 0.5 to
/// about 0.25%; see `journal/decisions/shards/shard-overlap.md`.
const MAX_MISSED_SHARE_WITH_OVERLAP: f32 = 0.007;

thread_local! {
    static SEARCH: RefCell<CellSearch> = RefCell::default();
}

/// Maps vectors to the space of the cells, in which nearness is Euclidean and the rows have mean
/// zero and a root mean square length of one. That keeps a common offset out of the quantization.
#[derive(Clone, Serialize, Deserialize)]
pub struct Projection {
    /// Under dot, as under cosine, only the direction counts.
    pub metric: Metric,
    /// The mean of the sampled rows.
    pub center: Vec<f32>,
    /// The factor that is applied after subtracting `center`.
    pub scale: f32,
    /// The greatest length of a sampled row.
    pub max_norm: f32,
}

impl Projection {
    /// Maps `vector` in place.
    pub fn project(&self, vector: &mut [f32]) {
        if self.metric != Metric::L2 {
            normalize(vector);
        }
        for (value, center) in vector.iter_mut().zip(&self.center) {
            *value = ((*value - center) * self.scale)
                .clamp(-MAX_PROJECTED_MAGNITUDE, MAX_PROJECTED_MAGNITUDE);
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "CentroidCode")]
struct StoredCentroid {
    step: f32,
    bytes: Vec<u8>,
}

/// One k-means cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cell {
    /// In the projected space.
    #[serde(with = "StoredCentroid")]
    pub centroid: CentroidCode,
    /// The sampled rows that it gives to each of its shards.
    pub row_count: f32,
    /// A cell with too many rows for one shard, such as duplicates, is divided by hash of the id.
    pub shards: SmallVec<[u16; 4]>,
}

impl Cell {
    #[inline(always)]
    fn add_weight(&self, weight: f32, shard_weights: &mut [f32]) {
        for &shard in &self.shards {
            shard_weights[usize::from(shard)] += weight;
        }
    }
}

/// The buffers of a search for cells.
#[derive(Default)]
pub struct CellSearch {
    /// The distances of the last scanned vector.
    pub scan: CentroidScan,
    projected: Vec<f32>,
    cell_weights: Vec<f32>,
    shard_weights: Vec<f32>,
}

impl CellSearch {
    /// Returns the cell nearest to the scanned vector. Of equally near cells the first wins.
    pub fn find_nearest_cell(&mut self) -> usize {
        self.scan.select_centroids(self.scan.get_min_distance());
        self.scan.get_selection()[0] as usize
    }
}

/// What is derived from the cells on first use.
pub struct Tables {
    centroids: CentroidTable,
    row_counts: Vec<f32>,
    /// Runs of cells with the same shards: the first cell and the one after the last.
    runs: Vec<(usize, usize)>,
    has_divided_cell: bool,
}

/// How likely each shard is to hold the neighbors of a query.
pub struct ShardRanking {
    /// By shard.
    pub distances: SmallVec<[ShardDistance; 128]>,
    /// The squared distance at which the query's neighbors are expected.
    pub reference_distance: f32,
    /// The squared distance of the nearest cell. Outliers among the rows do not raise it.
    pub cell_distance: f32,
    /// Which of 256 ranges of consecutive cells holds that cell.
    pub region: u8,
    /// A row that equals the query is in the nearest shard or in one of these, however distant they are.
    pub required_shards: SmallVec<[u16; 4]>,
}

impl ShardRanking {
    /// Returns the first of the shards with the lowest distance.
    pub fn find_nearest_shard(&self) -> u32 {
        find_nearest_shard(&self.distances)
    }
}

fn find_nearest_shard(distances: &[ShardDistance]) -> u32 {
    let shards = 0..distances.len() as u32;
    shards
        .min_by_key(|&shard| distances[shard as usize])
        .expect("a layout has a shard")
}

/// K-means cells, packed into shards. The encoding is part of the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct Neighborhoods {
    /// The space of the cells.
    pub projection: Projection,
    /// Ordered by their shards.
    pub cells: Vec<Cell>,
    /// The mean squared distance to their cells of rows that were not trained on.
    pub mean_error: f32,
    /// For a row, a cell's weight halves with each such fraction of the reference distance.
    pub row_bandwidth: f32,
    /// The same for a query.
    pub query_bandwidth: f32,
    /// The distance of the shards that held the neighbors of such rows.
    pub prior: Histogram,
    /// A search whose hits are farther than this, in squared distance, is unlike those of the prior.
    pub max_prior_radius: f32,
    /// A row is also stored in the shards within this distance of its vector. The layout stores it.
    #[serde(skip)]
    pub overlap: Option<ShardDistance>,
    /// Selects the rows that every shard stores. The layout stores it.
    #[serde(skip)]
    pub hub_detector: Option<HubDetector>,
    /// Must be empty when `cells` is set.
    #[serde(skip)]
    pub tables: OnceLock<Arc<Tables>>,
}

impl Neighborhoods {
    /// Returns the representation that clients receive.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every sequence in a placement has a known length")
    }

    /// Parses the result of [`Self::encode`] for a layout of `shard_count` shards.
    pub fn decode(bytes: &[u8], shard_count: u32) -> Result<Self> {
        let decoded: Self = postcard::from_bytes(bytes)
            .map_err(|error| Error::invalid_argument(format!("placement is malformed: {error}")))?;
        let mut shards = decoded.cells.iter().flat_map(|cell| &cell.shards);
        match shards.find(|&&shard| u32::from(shard) >= shard_count) {
            None => Ok(decoded),
            Some(shard) => Err(Error::invalid_argument(format!(
                "placement has shard {shard}, but shard_count is {shard_count}"
            ))),
        }
    }

    /// Returns the shard that is likeliest to hold the neighbors of `vector`, or `None` if that
    /// cannot be a valid query.
    pub fn route_query(&self, vector: &[f32], shard_count: u32) -> Option<u32> {
        if vector.len() != self.projection.center.len() || !compute_norm(vector).is_finite() {
            return None;
        }
        let distances = self.scan_cells(vector, |search| self.weigh_shards(search, shard_count));
        Some(find_nearest_shard(&distances))
    }

    /// Returns the shards that store the row `id` with `vector`.
    pub fn assign_row(&self, id: &str, vector: &[f32], shard_count: u32) -> RowShards {
        self.scan_cells(vector, |search| {
            let shards = self.choose_shards(search, id, shard_count);
            match &self.hub_detector {
                Some(detector) if detector.is_hub(self.projection.metric, vector, search) => {
                    RowShards::new_hub(shards.get_home(), shard_count)
                }
                _ => shards,
            }
        })
    }

    /// Does the same as [`Self::assign_row`] for a vector that is already projected, but detects no hubs.
    pub fn assign_projected_row(&self, id: &str, vector: &[f32], shard_count: u32) -> RowShards {
        SEARCH.with_borrow_mut(|search| {
            self.get_tables().centroids.scan(vector, &mut search.scan);
            self.choose_shards(search, id, shard_count)
        })
    }

    /// Returns the share of hits that may lie in shards that are not asked.
    pub fn get_max_missed_share(&self) -> f32 {
        match self.overlap {
            None => MAX_MISSED_SHARE,
            Some(_) => MAX_MISSED_SHARE_WITH_OVERLAP,
        }
    }

    /// Returns the mean squared distance of the contiguous `vectors` to their nearest cells.
    pub fn measure_error(&self, vectors: &[f32]) -> f32 {
        let vectors = vectors.chunks_exact(self.projection.center.len());
        let count = vectors.len().max(1) as f32;
        let measure_distance =
            |vector| self.scan_cells(vector, |search| search.scan.get_min_distance());
        vectors
            .map(|vector| measure_distance(vector).max(0.0))
            .sum::<f32>()
            / count
    }

    /// Weighs every cell, because the limit of a search lies far out in the tail.
    pub fn rank_shards(&self, vector: &[f32], shard_count: u32) -> ShardRanking {
        self.scan_cells(vector, |search| {
            let distances = self.weigh_shards(search, shard_count);
            // A row in a divided cell has no overlap.
            let is_in_nearest_shard = distances.iter().min().copied() <= self.overlap
                && !self.get_tables().has_divided_cell;
            let required_shards = match is_in_nearest_shard {
                true => SmallVec::new(),
                false => self.list_homes(search, shard_count),
            };
            let cell_distance = search.scan.get_min_distance();
            ShardRanking {
                distances,
                reference_distance: self.compute_reference_distance(cell_distance),
                cell_distance,
                region: (256 * search.find_nearest_cell() / self.cells.len()) as u8,
                required_shards,
            }
        })
    }

    fn weigh_shards(
        &self,
        search: &mut CellSearch,
        shard_count: u32,
    ) -> SmallVec<[ShardDistance; 128]> {
        let Tables {
            row_counts, runs, ..
        } = self.get_tables();
        let CellSearch {
            scan,
            cell_weights,
            shard_weights,
            ..
        } = search;
        let min_distance = scan.get_min_distance();
        let reference_distance = self.compute_reference_distance(min_distance);
        let decay = (self.query_bandwidth * reference_distance).recip();
        cell_weights.resize(row_counts.len(), 0.0);
        shard_weights.clear();
        shard_weights.resize(shard_count as usize, 0.0);
        run_vectorized(
            #[inline(always)]
            || {
                let cells = scan.get_distances().iter().zip(row_counts);
                for (weight, (distance, row_count)) in cell_weights.iter_mut().zip(cells) {
                    *weight = row_count * estimate_exp2((min_distance - distance) * decay);
                }
                for &(start, end) in runs {
                    let weight = sum_values(&cell_weights[start..end]);
                    self.cells[start].add_weight(weight, shard_weights);
                }
            },
        );
        let inverse_total = shard_weights.iter().sum::<f32>().recip();
        shard_weights
            .iter()
            .map(|weight| ShardDistance::from_share(weight * inverse_total))
            .collect()
    }

    /// Returns the shards among which the id selects the home of the scanned row: those of its cell if
    /// that is divided, or else the heaviest. It weighs only the cells that can decide which that is.
    fn list_homes(&self, search: &mut CellSearch, shard_count: u32) -> SmallVec<[u16; 4]> {
        let CellSearch {
            scan,
            shard_weights,
            ..
        } = search;
        let min_distance = scan.get_min_distance();
        let halving_distance = self.row_bandwidth * self.compute_reference_distance(min_distance);
        let decay = halving_distance.recip();
        scan.select_centroids(min_distance + MAX_ROW_HALVINGS * halving_distance);
        shard_weights.clear();
        shard_weights.resize(shard_count as usize, 0.0);
        for &index in scan.get_selection() {
            let (cell, distance) = (
                &self.cells[index as usize],
                scan.get_distances()[index as usize],
            );
            if distance == min_distance && cell.shards.len() > 1 {
                return cell.shards.clone();
            }
            let weight = cell.row_count * estimate_exp2((min_distance - distance) * decay);
            cell.add_weight(weight, shard_weights);
        }
        let shards = shard_weights.iter().zip(0..);
        let (_, home) = shards.fold(
            (&0.0, 0),
            |best, next| if next.0 > best.0 { next } else { best },
        );
        smallvec![home]
    }

    fn choose_shards(&self, search: &mut CellSearch, id: &str, shard_count: u32) -> RowShards {
        let home = match self.list_homes(search, shard_count).as_slice() {
            &[home] => u32::from(home),
            homes => return RowShards::new(homes[hash_id(id, homes.len() as u32) as usize].into()),
        };
        let Some(max_distance) = self.overlap else {
            return RowShards::new(home);
        };
        let mut overlap: SmallVec<[_; 8]> = self
            .weigh_shards(search, shard_count)
            .into_iter()
            .zip(0..)
            .filter(|&(distance, shard)| distance <= max_distance && shard != home)
            .collect();
        overlap.sort_unstable();
        overlap
            .iter()
            .take(RowShards::MAX_OVERLAP_COUNT)
            .fold(RowShards::new(home), |shards, &(_, shard)| {
                shards.add_overlap_row(shard)
            })
    }

    fn compute_reference_distance(&self, min_distance: f32) -> f32 {
        (0.5 * (min_distance + self.mean_error)).max(1e-6)
    }

    /// Returns the squared distance, in the space of the cells, of a hit with `score`.
    pub fn convert_score(&self, score: f32, query_norm: f32) -> f32 {
        let squared_distance = match self.projection.metric {
            Metric::L2 => score * score,
            Metric::Cosine => 2.0 - 2.0 * score,
            Metric::Dot => 2.0 - 2.0 * score / (query_norm * self.projection.max_norm),
        };
        squared_distance * self.projection.scale * self.projection.scale
    }

    fn get_tables(&self) -> &Tables {
        self.tables.get_or_init(|| {
            let mut end = 0;
            let runs = self.cells.chunk_by(|a, b| a.shards == b.shards).map(|run| {
                end += run.len();
                (end - run.len(), end)
            });
            let centroids = self.cells.iter().map(|cell| &cell.centroid);
            Arc::new(Tables {
                centroids: CentroidTable::new(self.projection.center.len(), centroids),
                row_counts: self.cells.iter().map(|cell| cell.row_count).collect(),
                runs: runs.collect(),
                has_divided_cell: self.cells.iter().any(|cell| cell.shards.len() > 1),
            })
        })
    }

    pub(crate) fn scan_cells<T>(
        &self,
        vector: &[f32],
        read: impl FnOnce(&mut CellSearch) -> T,
    ) -> T {
        SEARCH.with_borrow_mut(|search| {
            vector.clone_into(&mut search.projected);
            self.projection.project(&mut search.projected);
            self.get_tables()
                .centroids
                .scan(&search.projected, &mut search.scan);
            read(search)
        })
    }
}

impl fmt::Debug for Neighborhoods {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "Neighborhoods({} cells, bandwidths {} and {})",
            self.cells.len(),
            self.row_bandwidth,
            self.query_bandwidth
        )
    }
}

/// Returns the length of `vector`.
pub fn compute_norm(vector: &[f32]) -> f32 {
    compute_dot(vector, vector).sqrt()
}

/// Returns 2 to the power of `exponent`, which must not be positive, within 6%.
#[inline(always)]
fn estimate_exp2(exponent: f32) -> f32 {
    // The mantissa of a number in 256..512 is a fixed-point number, which becomes the exponent.
    f32::from_bits((exponent.max(-100.0) + 383.0).to_bits() << 9 >> 1)
}

/// Sums in an order that vectorizes.
#[inline(always)]
fn sum_values(values: &[f32]) -> f32 {
    let (chunks, remainder) = values.as_chunks::<LANE_COUNT>();
    let mut lanes = [0.0; LANE_COUNT];
    lanes[..remainder.len()].copy_from_slice(remainder);
    for chunk in chunks {
        lanes = from_fn(|lane| lanes[lane] + chunk[lane]);
    }
    // The barrier stops LLVM from narrowing the loop's vectors to suit the reduction.
    let lanes = std::hint::black_box(lanes);
    let quarters: [f32; 4] =
        from_fn(|lane| (lanes[lane] + lanes[lane + 8]) + (lanes[lane + 4] + lanes[lane + 12]));
    (quarters[0] + quarters[2]) + (quarters[1] + quarters[3])
}
