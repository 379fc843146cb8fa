//! How one collection's rows are divided among shards.
//!
//! For a neighborhood placement, the leader finds k-means cells in a sample of the rows, and packs
//! them into even shards so that adjacent cells stay together. The home of a row is the shard with
//! the most weight in the cells near it, so an overwrite can move the row. A cell with very many
//! rows, such as duplicates of one vector, is divided by hash. A collection whose shards would
//! still be uneven is placed by hash.
//!
//! Where training shows a gain and the memory allows it, a row near a boundary is also stored in up
//! to two adjacent shards, as an overlap row. A search returns it once.
//!
//! A collection with tenants is placed [by tenant](tenants) instead.

#[cfg(test)]
mod golden_tests;
mod packing;
mod tenants;
#[cfg(test)]
pub(crate) mod tests;
mod training;

use serde::{Deserialize, Serialize, Serializer};
use tidegate_core::RowKey;
use tidegate_placement::{HubDetector, Neighborhoods, RowShards, ShardDistance, hash_id};
use tidegate_store::disk::try_background_read;
use tidegate_store::{Slot, TableView};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::tenants::TenantShards;
pub(crate) use self::training::{MAX_OVERLAP_FACTOR, count_sample_rows};
use crate::{LayoutChoices, PlacementPolicy};

/// Limits the memory that training takes on the leader.
const MAX_SAMPLE_BYTES: usize = 384 << 20;
/// If searches would ask a greater share of the shards, hashing is simpler and as fast.
const MAX_PROBED_SHARE: f32 = 0.85;
/// The largest shard may have this multiple of the mean rows.
const MAX_IMBALANCE: f64 = 1.5;
/// Smaller shards are cheap however uneven they are.
const MIN_IMBALANCED_ROWS: f64 = 5000.0;
/// Gives the size of a shard within about 6%.
const IMBALANCE_SAMPLE_ROWS_PER_SHARD: usize = 250;
const DRIFT_SAMPLE_ROWS: usize = 3000;
/// Rows have drifted when their squared distance to their cells has grown by this factor.
const MAX_ERROR_GROWTH: f32 = 1.15;

/// The function from one collection's rows to shards.
#[derive(Debug, Deserialize)]
#[serde(from = "StoredPlacement<Box<Neighborhoods>, HubDetector, TenantShards>")]
pub enum Placement {
    /// By hash of the id. A row never moves, and a search asks every shard.
    Hash,
    /// By the cells near the vector. A search asks the shards near the query.
    Neighborhood(Box<Neighborhoods>),
    /// By the tenant in the id. A row never moves, and a tenant's search asks only its shards.
    Tenant(TenantShards),
}

/// The variant order is part of the stored format.
#[derive(Serialize, Deserialize)]
enum StoredPlacement<N, H, T> {
    Hash,
    Disjoint(N),
    /// Needs cluster version 2.
    Overlapping(N, ShardDistance),
    /// Needs cluster version 4.
    WithHubs(N, Option<ShardDistance>, H),
    /// Needs cluster version 5, as its collection does.
    Tenant(T),
}

impl From<StoredPlacement<Box<Neighborhoods>, HubDetector, TenantShards>> for Placement {
    fn from(stored: StoredPlacement<Box<Neighborhoods>, HubDetector, TenantShards>) -> Self {
        let (mut neighborhoods, overlap, hub_detector) = match stored {
            StoredPlacement::Hash => return Self::Hash,
            StoredPlacement::Tenant(tenants) => return Self::Tenant(tenants),
            StoredPlacement::Disjoint(neighborhoods) => (neighborhoods, None, None),
            StoredPlacement::Overlapping(neighborhoods, overlap) => {
                (neighborhoods, Some(overlap), None)
            }
            StoredPlacement::WithHubs(neighborhoods, overlap, detector) => {
                (neighborhoods, overlap, Some(detector))
            }
        };
        (neighborhoods.overlap, neighborhoods.hub_detector) = (overlap, hub_detector);
        Self::Neighborhood(neighborhoods)
    }
}

impl Serialize for Placement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let stored = match self {
            Self::Hash => StoredPlacement::Hash,
            Self::Tenant(tenants) => StoredPlacement::Tenant(tenants),
            Self::Neighborhood(neighborhoods) => {
                match (neighborhoods.overlap, &neighborhoods.hub_detector) {
                    (None, None) => StoredPlacement::Disjoint(neighborhoods),
                    (Some(overlap), None) => StoredPlacement::Overlapping(neighborhoods, overlap),
                    (overlap, Some(detector)) => {
                        StoredPlacement::WithHubs(neighborhoods, overlap, detector)
                    }
                }
            }
        };
        stored.serialize(serializer)
    }
}

impl Placement {
    /// Returns the best placement of `table` among `choices`, or `None` if it has too few rows.
    pub(crate) fn train(table: TableView<'_>, choices: &LayoutChoices) -> Option<Self> {
        let shard_count = choices.shard_count;
        let min_row_count = count_min_training_rows(choices.policy, shard_count)?;
        if let Some(attribute) = &table.get_collection().tenant_attribute {
            let stored_ids = table
                .read_rows(iterate_random_slots(table))
                .map(|(_, row)| row.id);
            return (table.get_row_count() as u64 >= min_row_count)
                .then(|| Self::Tenant(TenantShards::train(attribute, stored_ids, shard_count)));
        }
        let settings = table.get_collection().settings;
        let row_limit = count_sample_rows(shard_count)
            .min(MAX_SAMPLE_BYTES / size_of::<f32>() / settings.dimension);
        let sample = read_sample(table, row_limit);
        let sample_count = (sample.len() / settings.dimension) as u64;
        if sample_count < min_row_count.min(row_limit as u64) {
            return None;
        }
        let row_count = sample_count.max(table.get_row_count() as u64);
        let (mut neighborhoods, profile) =
            training::train_neighborhoods(sample, row_count, settings, choices);
        if choices.allows_hubs {
            let row_limit = row_limit.min(HubDetector::count_sample_rows(shard_count));
            let sample = read_sample(table, row_limit);
            let detector = HubDetector::train(&neighborhoods, &sample, shard_count);
            neighborhoods.hub_detector = Some(detector);
        }
        let collection = &table.get_collection().name;
        tracing::info!(collection, ?neighborhoods, ?profile, "trained a placement");
        let is_useful = profile.probe_count <= MAX_PROBED_SHARE * shard_count as f32;
        let placement = Self::Neighborhood(Box::new(neighborhoods));
        // The planner would replace an uneven layout, and training would give the same one again.
        let is_rejected = choices.policy == PlacementPolicy::Auto && !is_useful
            || placement.has_uneven_shards(table, shard_count, row_limit);
        Some(if is_rejected { Self::Hash } else { placement })
    }

    /// Estimates the sizes of the shards from at most `row_limit` rows of `table`. Small shards count
    /// too, because the planner applies [`MIN_IMBALANCED_ROWS`] to the sum of all collections.
    fn has_uneven_shards(&self, table: TableView<'_>, shard_count: u32, row_limit: usize) -> bool {
        let row_limit = row_limit.min(IMBALANCE_SAMPLE_ROWS_PER_SHARD * shard_count as usize);
        let sample = read_sample(table, row_limit);
        let vectors = sample.chunks_exact(table.get_collection().settings.dimension);
        let mut sizes = vec![0.0; shard_count as usize];
        for (index, vector) in vectors.enumerate() {
            let shards = self.assign_row(shard_count, &index.to_string(), || vector);
            shards.iter().for_each(|shard| sizes[shard as usize] += 1.0);
        }
        let mean_count = sizes.iter().sum::<f64>() / f64::from(shard_count);
        sizes.iter().any(|&size| size > MAX_IMBALANCE * mean_count)
    }

    /// Returns whether an overwrite can move a row to another shard.
    pub fn depends_on_vector(&self) -> bool {
        matches!(self, Self::Neighborhood(_))
    }

    /// Returns whether it was trained before cluster version 4, so that searches can miss hubs.
    pub(crate) fn lacks_hub_detector(&self) -> bool {
        matches!(self, Self::Neighborhood(neighborhoods) if neighborhoods.hub_detector.is_none())
    }

    /// Returns whether a row near a boundary is in several shards.
    pub fn has_overlap(&self) -> bool {
        matches!(self, Self::Neighborhood(neighborhoods) if neighborhoods.overlap.is_some())
    }

    pub(crate) fn assign_row<V: AsRef<[f32]>>(
        &self,
        shard_count: u32,
        id: &str,
        read_vector: impl FnOnce() -> V,
    ) -> RowShards {
        match self {
            Self::Hash => RowShards::new(hash_id(id, shard_count)),
            Self::Tenant(tenants) => RowShards::new(tenants.assign_row(id, shard_count)),
            Self::Neighborhood(neighborhoods) => {
                neighborhoods.assign_row(id, read_vector().as_ref(), shard_count)
            }
        }
    }

    /// Returns whether the rows of `table` are much farther from their cells than at training.
    pub(crate) fn has_drifted(&self, table: TableView<'_>) -> bool {
        let Self::Neighborhood(neighborhoods) = self else {
            return false;
        };
        // With fewer rows, then or now, the difference could be noise.
        table.get_row_count() >= 8 * DRIFT_SAMPLE_ROWS
            && neighborhoods.measure_error(&read_sample(table, DRIFT_SAMPLE_ROWS))
                > MAX_ERROR_GROWTH * neighborhoods.mean_error + 1e-3
    }
}

/// Returns whether shards with these row counts are so uneven that their layout must be replaced.
pub(crate) fn is_imbalanced(largest_count: f64, mean_count: f64) -> bool {
    largest_count >= MIN_IMBALANCED_ROWS && largest_count > MAX_IMBALANCE * mean_count
}

/// Returns the rows that a collection needs for training, or `None` if it is never trained.
pub(crate) fn count_min_training_rows(policy: PlacementPolicy, shard_count: u32) -> Option<u64> {
    let shard_count = u64::from(shard_count);
    match policy {
        _ if shard_count == 1 => None,
        PlacementPolicy::Hash => None,
        PlacementPolicy::Auto => Some((250 * shard_count).max(10_000)),
        PlacementPolicy::Neighborhood => Some(16 * shard_count),
    }
}

fn iterate_random_slots(table: TableView<'_>) -> impl Iterator<Item = Slot> {
    let start = RowKey(xxh3_64_with_seed(&[], table.get_timestamp().0));
    let wrapped_rows = table
        .scan_by_key(RowKey(0))
        .take_while(move |row| row.0 < start);
    (table.scan_by_key(start).chain(wrapped_rows)).map(|row| row.1)
}

/// Returns the vectors of up to `row_limit` random rows, in random order. It skips damaged vectors.
fn read_sample(table: TableView<'_>, row_limit: usize) -> Vec<f32> {
    let dimension = table.get_collection().settings.dimension;
    let mut sample = Vec::with_capacity(row_limit.min(table.get_row_count()) * dimension);
    let rows = table.read_rows_with_vectors(iterate_random_slots(table));
    let vectors = rows.filter_map(|(_, row)| try_background_read(|| row.vector.read()).ok());
    for vector in vectors.take(row_limit) {
        sample.extend_from_slice(&vector);
    }
    sample
}
