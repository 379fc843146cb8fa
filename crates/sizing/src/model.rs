//! Extrapolates the costs of a sample to a cluster.
//!
//! The memory and files of a row, and the CPU time and disk reads of a search, are measured on the
//! sample. The growth of a search's cost is that of text-like vectors from 300,000 to 30M rows, and
//! the number of shards that it asks is that of sentence embeddings.

use anyhow::{Context, Result};
use clap::value_parser;
use serde::Serialize;

use crate::measurement::Measurement;

pub const GIB: f64 = (1u64 << 30) as f64;

/// The CPU time of a search grows with this power of the rows.
const SEARCH_COST_EXPONENT: f64 = 0.2;
/// A search asks this power of the shards.
const ASKED_SHARD_EXPONENT: f64 = 0.75;
/// The CPU time of a search outside the index, and of each of its disk reads.
const REQUEST_US: f64 = 50.0;
const DISK_READ_US: f64 = 30.0;
/// The CPU time of a write, indexing included: a fixed part, and one for each byte of the row.
const WRITE_US: f64 = 25.0;
const WRITE_US_PER_BYTE: f64 = 0.04;
/// The bytes that the log, checkpoints, purges and index files write for each byte of a row.
const WRITE_AMPLIFICATION: f64 = 3.2;

/// The memory of a node that does not depend on its rows.
const FIXED_MEMORY_BYTES: f64 = GIB;
/// Training raises the memory of the vector index by at most this factor.
const TRAINING_MEMORY_FACTOR: f64 = 1.1;
/// The space alarm starts at this share of the memory. Cores and disk reads get the same margin.
const MAX_UTILIZATION: f64 = 0.8;
/// The planner of shards reserves at most this share of an index node's memory.
const MAX_RESERVED_SHARE: f64 = 0.75;
/// Dead rows and the retained log take as much disk space again as the live rows.
const FILE_SPACE_FACTOR: f64 = 2.0;

const MAX_SHARD_COUNT: u32 = 64;
const MAX_COPY_COUNT: u32 = 64;

/// The load, and the kind of machine that carries it.
#[derive(Clone, Copy, Debug, Serialize, clap::Args)]
pub struct Target {
    /// The rows that the cluster will hold
    #[arg(long, value_parser = value_parser!(u64).range(1..=1_000_000_000_000))]
    pub rows: u64,
    /// Searches per second, over all replicas
    #[arg(long)]
    pub search_rate: u32,
    /// Rows written per second
    #[arg(long)]
    pub write_rate: u32,
    /// The replicas of the cluster
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=64))]
    pub replicas: u32,
    /// The zones. With several, the replicas outside any one of them must carry all searches
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u32).range(1..=64))]
    pub zones: u32,
    /// The cores of a machine, each as fast as one of this machine
    #[arg(long, value_name = "CORES", default_value_t = 32, value_parser = value_parser!(u32).range(1..))]
    pub machine_cores: u32,
    /// The memory of a machine
    #[arg(long, value_name = "GIB", default_value_t = 128, value_parser = value_parser!(u32).range(1..))]
    pub machine_memory_gib: u32,
    /// The random 4 KiB reads per second of a machine's disk
    #[arg(long, value_name = "RATE", default_value_t = 800_000, value_parser = value_parser!(u32).range(1..))]
    pub machine_disk_reads: u32,
}

/// What one machine uses while a zone is down.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct MachineUse {
    pub search_cores: f64,
    pub write_cores: f64,
    /// Without the page cache.
    pub memory_bytes: f64,
    pub disk_bytes: f64,
    pub disk_reads_per_second: f64,
    pub written_bytes_per_second: f64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Cluster {
    /// The shards of a replica, and the index nodes of each. With one of each, a replica is one machine.
    pub shards: u32,
    pub copies: u32,
    pub machines: u32,
    /// A whole replica, or else an index node.
    pub search_machine: MachineUse,
    pub log_node: Option<MachineUse>,
}

impl MachineUse {
    fn estimate_search_machine(
        sample: &Measurement,
        target: &Target,
        shards: u32,
        copies: u32,
    ) -> Self {
        let (shards, row_count) = (f64::from(shards), target.rows as f64 / f64::from(shards));
        let index_bytes =
            sample.vector_index_bytes * TRAINING_MEMORY_FACTOR + sample.attribute_index_bytes;
        let text_bytes = if shards * f64::from(copies) > 1.0 {
            0.0
        } else {
            sample.text_index_bytes
        };
        let storage = Self::estimate_storage(sample, target, shards, index_bytes + text_bytes);

        let failed_count = if target.zones > 1 {
            target.replicas.div_ceil(target.zones)
        } else {
            0
        };
        let search_rate = f64::from(target.search_rate) / f64::from(target.replicas - failed_count)
            * shards.powf(ASKED_SHARD_EXPONENT)
            / (shards * f64::from(copies));
        let cache_bytes = f64::from(target.machine_memory_gib) * GIB - storage.memory_bytes;
        let uncached_share = 1.0 - (cache_bytes / (row_count * sample.file_bytes)).clamp(0.0, 1.0);
        let reads_per_search = sample.reads_per_search * uncached_share;
        let growth = (row_count / sample.indexed_rows as f64).powf(SEARCH_COST_EXPONENT);
        let search_us = sample.search_us * growth + REQUEST_US + reads_per_search * DISK_READ_US;
        Self {
            search_cores: search_rate * search_us / 1e6,
            disk_reads_per_second: search_rate * reads_per_search,
            ..storage
        }
    }

    /// Returns the use of a machine that stores one of `shards` parts of the rows, and serves no search.
    fn estimate_storage(
        sample: &Measurement,
        target: &Target,
        shards: f64,
        index_bytes: f64,
    ) -> Self {
        let (row_count, write_rate) = (
            target.rows as f64 / shards,
            f64::from(target.write_rate) / shards,
        );
        Self {
            search_cores: 0.0,
            write_cores: write_rate * (WRITE_US + WRITE_US_PER_BYTE * sample.row_bytes) / 1e6,
            memory_bytes: FIXED_MEMORY_BYTES
                + row_count * (sample.store_memory_bytes + index_bytes),
            disk_bytes: FILE_SPACE_FACTOR * row_count * (sample.file_bytes + index_bytes),
            disk_reads_per_second: 0.0,
            written_bytes_per_second: write_rate * sample.row_bytes * WRITE_AMPLIFICATION,
        }
    }

    /// Returns the first resource of which it needs more than a machine of `target` can spare.
    pub fn find_shortage(&self, target: &Target) -> Option<&'static str> {
        let resources = [
            ("memory", self.memory_bytes / GIB, target.machine_memory_gib),
            (
                "cores",
                self.search_cores + self.write_cores,
                target.machine_cores,
            ),
            (
                "disk reads",
                self.disk_reads_per_second,
                target.machine_disk_reads,
            ),
        ];
        let mut shortages = resources
            .into_iter()
            .filter(|&(_, used, limit)| used > MAX_UTILIZATION * f64::from(limit));
        shortages.next().map(|resource| resource.0)
    }
}

/// Returns the cluster with the fewest machines, and among those with the fewest shards.
pub fn estimate_cluster(sample: &Measurement, target: &Target) -> Result<Cluster> {
    let estimate = |(shards, copies)| {
        let index_node_count = Some(shards * copies).filter(|&count| count > 1);
        let log_index_bytes = sample.attribute_index_bytes + sample.text_index_bytes;
        Cluster {
            shards,
            copies,
            machines: target.replicas * (1 + index_node_count.unwrap_or(0)),
            search_machine: MachineUse::estimate_search_machine(sample, target, shards, copies),
            log_node: index_node_count
                .map(|_| MachineUse::estimate_storage(sample, target, 1.0, log_index_bytes)),
        }
    };
    let layouts = (1..=MAX_SHARD_COUNT)
        .flat_map(|shards| (1..=MAX_COPY_COUNT).map(move |copies| (shards, copies)));
    let reserved_machine_count = target.rows as f64 * sample.reserved_bytes
        / (MAX_RESERVED_SHARE * f64::from(target.machine_memory_gib) * GIB);
    layouts
        .filter(|&layout| layout == (1, 1) || f64::from(layout.0) >= reserved_machine_count)
        .map(estimate)
        .filter(|cluster| cluster.search_machine.find_shortage(target).is_none())
        .min_by_key(|cluster| cluster.machines)
        .with_context(|| {
            let largest = estimate((MAX_SHARD_COUNT, MAX_COPY_COUNT)).search_machine;
            let resource = largest.find_shortage(target).unwrap_or("memory");
            format!("{MAX_SHARD_COUNT} shards with {MAX_COPY_COUNT} copies each lack {resource}; choose larger machines")
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Target = Target {
        rows: 200_000_000,
        search_rate: 80_000,
        write_rate: 10_000,
        replicas: 12,
        zones: 3,
        machine_cores: 32,
        machine_memory_gib: 128,
        machine_disk_reads: 800_000,
    };

    fn create_sample() -> Measurement {
        Measurement {
            indexed_rows: 200_000,
            row_bytes: 3_000.0,
            file_bytes: 4_000.0,
            store_memory_bytes: 150.0,
            vector_index_bytes: 270.0,
            search_us: 200.0,
            reads_per_search: 20.0,
            ..Measurement::default()
        }
    }

    #[test]
    fn one_machine_carries_a_replica_and_its_share_of_a_failed_zone() {
        let cluster = estimate_cluster(&create_sample(), &TARGET).unwrap();
        assert_eq!((cluster.machines, cluster.log_node.is_some()), (12, false));
        // Eight replicas take 10,000 searches/s each, and cache 47 of 800 GB.
        let reads_per_second = cluster.search_machine.disk_reads_per_second;
        assert!(
            (reads_per_second - 200_000.0 * (1.0 - 46.97 / 800.0)).abs() < 100.0,
            "{cluster:?}"
        );
    }

    #[test]
    fn a_lack_of_memory_adds_shards_and_a_lack_of_cores_adds_copies() {
        let get_layout = |target| {
            let cluster = estimate_cluster(&create_sample(), &target).unwrap();
            (cluster.shards, cluster.copies, cluster.machines)
        };
        assert_eq!(
            get_layout(Target {
                machine_memory_gib: 64,
                ..TARGET
            }),
            (2, 1, 36)
        );
        assert_eq!(
            get_layout(Target {
                search_rate: 240_000,
                ..TARGET
            }),
            (1, 2, 36)
        );
    }

    #[test]
    fn only_index_nodes_need_the_memory_that_the_planner_reserves() {
        let sample = Measurement {
            reserved_bytes: 850.0,
            ..create_sample()
        };
        let count_shards = |target| estimate_cluster(&sample, &target).unwrap().shards;
        assert_eq!(count_shards(TARGET), 1);
        assert_eq!(
            count_shards(Target {
                search_rate: 160_000,
                ..TARGET
            }),
            2
        );
    }

    #[test]
    fn an_impossible_target_names_the_resource() {
        let error = estimate_cluster(
            &create_sample(),
            &Target {
                machine_memory_gib: 1,
                ..TARGET
            },
        )
        .unwrap_err();
        assert!(error.to_string().contains("lack memory"), "{error}");
    }
}
