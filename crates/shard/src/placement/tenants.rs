//! Keeps the rows of each tenant on one shard, unless that would make the shards uneven.
//!
//! Training counts the tenants in a sample of the rows. It lists the large ones, and packs them onto the
//! least loaded shards. Any other tenant, also one that appears later, goes by the hash of its name.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use tidegate_core::tenant::decode_id;
use tidegate_placement::hash_id;

use crate::ShardList;

/// Gives the size of a shard within about 2%.
const SAMPLE_ROWS_PER_SHARD: usize = 2000;
/// A tenant with a smaller share of the mean shard is not listed.
const MIN_LISTED_SHARE: f64 = 0.01;
/// The shares of the mean shard above which a tenant is divided, in the order in which they are tried.
/// With the last, no shard exceeds 4/3 of the mean.
const MAX_PART_SHARES: [f64; 3] = [1.0, 1.0 / 2.0, 1.0 / 3.0];
/// Leaves the shards room to grow unevenly before the planner replaces the layout.
const MAX_TRAINED_IMBALANCE: f64 = 1.2;

/// The shards of each tenant of one collection. The encoding is part of the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub struct TenantShards {
    /// The collection's `tenant_attribute`.
    pub(crate) attribute: String,
    /// By [`hash_tenant`]. The rows of a tenant with several shards are divided by the hash of their ids.
    listed_shards: BTreeMap<u32, Vec<u32>>,
}

/// A layout outlives a purge, so it holds no name. Tenants with equal hashes only share their shards.
fn hash_tenant(tenant: &str) -> u32 {
    hash_id(tenant, u32::MAX)
}

fn get_tenant(stored_id: &str) -> &str {
    decode_id(stored_id).map_or("", |(tenant, _)| tenant)
}

impl TenantShards {
    /// `stored_ids` are in random order. It reads only a sample of them.
    pub(super) fn train<'a>(
        attribute: &str,
        stored_ids: impl Iterator<Item = &'a str>,
        shard_count: u32,
    ) -> Self {
        let mut row_counts = HashMap::<_, usize>::new();
        for stored_id in stored_ids.take(SAMPLE_ROWS_PER_SHARD * shard_count as usize) {
            *row_counts.entry(get_tenant(stored_id)).or_default() += 1;
        }
        let mean_count = row_counts.values().sum::<usize>() as f64 / f64::from(shard_count);
        let mut tenants = Vec::from_iter(row_counts);
        tenants.sort_unstable_by_key(|&(tenant, row_count)| (Reverse(row_count), tenant));
        let tenants = tenants
            .iter()
            .map(|&(tenant, count)| (tenant, count as f64 / mean_count));
        let (large, small): (Vec<_>, Vec<_>) =
            tenants.partition(|&(_, share)| share >= MIN_LISTED_SHARE);
        let mut hashed_loads = vec![0.0; shard_count as usize];
        for (tenant, share) in small {
            hashed_loads[hash_id(tenant, shard_count) as usize] += share;
        }
        let mut listed_shards = BTreeMap::new();
        for max_part_share in MAX_PART_SHARES {
            let mut loads = hashed_loads.clone();
            listed_shards = pack_tenants(&large, max_part_share, &mut loads);
            if loads.iter().all(|&load| load <= MAX_TRAINED_IMBALANCE) {
                break;
            }
        }
        Self {
            attribute: attribute.to_owned(),
            listed_shards,
        }
    }

    /// Returns the shards that can have rows of `tenant`, in the form that stored ids have it.
    pub(crate) fn list_shards(&self, tenant: &str, shard_count: u32) -> ShardList {
        match self.listed_shards.get(&hash_tenant(tenant)) {
            Some(shards) => ShardList::from_slice(shards),
            None => ShardList::from_slice(&[hash_id(tenant, shard_count)]),
        }
    }

    pub(super) fn assign_row(&self, stored_id: &str, shard_count: u32) -> u32 {
        let tenant = get_tenant(stored_id);
        match self.listed_shards.get(&hash_tenant(tenant)) {
            Some(shards) => shards[hash_id(stored_id, shards.len() as u32) as usize],
            None => hash_id(tenant, shard_count),
        }
    }
}

/// Adds `tenants`, the largest first, to the least `loads`. All sizes are shares of the mean shard.
fn pack_tenants(
    tenants: &[(&str, f64)],
    max_part_share: f64,
    loads: &mut [f64],
) -> BTreeMap<u32, Vec<u32>> {
    let mut order = Vec::from_iter(0..loads.len() as u32);
    let pack_tenant = |&(tenant, share): &(&str, f64)| {
        let part_count = ((share / max_part_share).ceil() as usize).min(loads.len());
        order.select_nth_unstable_by(part_count - 1, |&left, &right| {
            loads[left as usize].total_cmp(&loads[right as usize])
        });
        let shards = order[..part_count].to_vec();
        for &shard in &shards {
            loads[shard as usize] += share / part_count as f64;
        }
        (hash_tenant(tenant), shards)
    };
    tenants.iter().map(pack_tenant).collect()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tidegate_core::tenant::encode_id;

    use super::*;
    use crate::placement::MAX_IMBALANCE;

    #[test]
    fn shards_are_even_and_only_large_tenants_are_divided() {
        const ROW_COUNT: usize = 100_000;
        let rng = &mut StdRng::seed_from_u64(1);
        let distributions: [fn(f64, u32) -> u32; _] = [
            |_, _| 0,
            |draw, _| 1000_f64.powf(draw) as u32,
            |draw, _| (draw * 20_000.0) as u32,
            |draw, shard_count| (draw * f64::from(shard_count + 1)) as u32,
            |draw, shard_count| (draw * f64::from(2 * shard_count + 1)) as u32,
        ];
        for (index, draw_tenant) in distributions.into_iter().enumerate() {
            for shard_count in [2, 5, 32] {
                let tenants = Vec::from_iter(
                    (0..ROW_COUNT).map(|_| draw_tenant(rng.random(), shard_count).to_string()),
                );
                let ids = Vec::from_iter(
                    (0..)
                        .zip(&tenants)
                        .map(|(row, tenant): (u32, _)| encode_id(tenant, &row.to_string())),
                );
                let placement =
                    TenantShards::train("org", ids.iter().map(String::as_str), shard_count);
                let (mut sizes, mut row_counts) = (vec![0; shard_count as usize], HashMap::new());
                for (id, tenant) in ids.iter().zip(&tenants) {
                    let shard = placement.assign_row(id, shard_count);
                    assert!(placement.list_shards(tenant, shard_count).contains(&shard));
                    sizes[shard as usize] += 1;
                    *row_counts.entry(tenant).or_insert(0) += 1;
                }
                let mean_count = ROW_COUNT / shard_count as usize;
                let max_size = f64::from(*sizes.iter().max().unwrap());
                assert!(
                    max_size < MAX_IMBALANCE * mean_count as f64,
                    "{index}: {sizes:?}"
                );
                for (tenant, row_count) in row_counts {
                    let shards = placement.list_shards(tenant, shard_count);
                    assert!(
                        shards.len() == 1 || row_count > mean_count / 4,
                        "{index}: {tenant}"
                    );
                }
            }
        }
    }

    #[test]
    fn a_layout_does_not_hold_the_name_of_a_listed_tenant() {
        const NAME: &str = "jane.doe@example.com";
        let ids = Vec::from_iter((0..100).map(|row| encode_id(NAME, &row.to_string())));
        let placement = TenantShards::train("org", ids.iter().map(String::as_str), 2);
        assert_eq!(placement.list_shards(NAME, 2).len(), 2);
        let bytes = postcard::to_stdvec(&placement).unwrap();
        assert!(!String::from_utf8_lossy(&bytes).contains(NAME));
    }

    /// If it fails, stored shards no longer hold the rows that the log nodes assign to them.
    #[test]
    fn the_encoding_and_the_assignment_are_fixed() {
        let key = postcard::to_stdvec(&hash_id("a", u32::MAX)).unwrap();
        let bytes = [b"\x04\x03org\x01", &key[..], b"\x02\x05\x02"].concat();
        let placement: crate::Placement = postcard::from_bytes(&bytes).unwrap();
        let ids = ["a\0x", "a\0y", "a\0z", "a\0w", "b\0x", "b\0y", "c\0x"];
        let shards = ids.map(|id| placement.assign_row(7, id, || [0.0]).get_home());
        assert_eq!(shards, [5, 2, 2, 5, 0, 0, 0]);
    }
}
