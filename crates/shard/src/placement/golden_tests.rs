//! Pins the function from rows to shards. If a test here fails, stored shards no longer hold the
//! rows that the log nodes assign to them: keep the function, and add a new assignment version.

use std::process::Command;

use smallvec::smallvec;
use tidegate_core::Metric;
use tidegate_kernels::{CentroidCode, INSTRUCTION_SET_VARIABLE, InstructionSet};
use tidegate_placement::{Cell, Neighborhoods, Projection, ShardDistance};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::Placement;
use crate::Layout;

const SHARD_COUNT: u16 = 7;
const CELL_COUNT: u16 = 50;
const ROW_COUNT: u64 = 400;

/// Returns values from -1 to 1.
fn generate_vector(seed: u64, dimension: usize) -> Vec<f32> {
    let hashes = (0..dimension as u64).map(|index| xxh3_64_with_seed(&index.to_le_bytes(), seed));
    hashes
        .map(|hash| hash as i32 as f32 / i32::MAX as f32)
        .collect()
}

fn build_placement(metric: Metric, dimension: usize) -> Placement {
    let length = (dimension as f32 / 3.0).sqrt();
    let build_cell = |index: u16| Cell {
        centroid: CentroidCode {
            step: (7.5 * length).recip(),
            bytes: generate_vector(u64::from(index) << 32, dimension.div_ceil(2))
                .iter()
                .map(|value| (value * 128.0 + 128.0) as u8)
                .collect(),
        },
        row_count: f32::from(10 + index),
        shards: match index % 10 {
            0 => smallvec![1, 4, 5],
            _ => smallvec![index % SHARD_COUNT],
        },
    };
    Placement::Neighborhood(Box::new(Neighborhoods {
        projection: Projection {
            metric,
            center: vec![0.001; dimension],
            scale: if metric == Metric::L2 {
                length.recip()
            } else {
                1.0
            },
            max_norm: length,
        },
        cells: (0..CELL_COUNT).map(build_cell).collect(),
        mean_error: 0.8,
        row_bandwidth: 0.03,
        query_bandwidth: 0.05,
        prior: Default::default(),
        max_prior_radius: 1.0,
        overlap: None,
        hub_detector: None,
        tables: Default::default(),
    }))
}

/// Hashes the shards of random rows, of extreme ones, and of each step of a bisection toward the
/// boundary between two shards, where the last bit of any intermediate value decides.
fn hash_assignments(placement: &Placement, dimension: usize) -> u64 {
    let mut shards = Vec::new();
    for row in 0..ROW_COUNT {
        let [start, end] = [row, row + ROW_COUNT].map(|seed| generate_vector(seed, dimension));
        let mut assign_sum = |start_weight: f32, end_weight: f32| {
            let values = start
                .iter()
                .zip(&end)
                .map(|(a, b)| a * start_weight + b * end_weight);
            let vector = Vec::from_iter(values);
            let shard = placement.assign_row(SHARD_COUNT.into(), &row.to_string(), || &vector);
            shards.extend(shard.iter().map(|shard| shard as u8));
            shard
        };
        let [.., start_shard] = [0.0, 1e-30, 1e30, 1.0].map(|scale| assign_sum(scale, 0.0));
        let (mut low, mut high) = (0.0, 1.0);
        for _ in 0..f32::MANTISSA_DIGITS {
            let middle = (low + high) / 2.0;
            match assign_sum(1.0 - middle, middle) == start_shard {
                true => low = middle,
                false => high = middle,
            }
        }
    }
    xxh3_64(&shards)
}

#[test]
fn version_1_assigns_the_shards_of_the_first_release() {
    let mut hashes = vec![hash_assignments(&Placement::Hash, 1)];
    for (metric, dimension) in [
        (Metric::L2, 5),
        (Metric::L2, 64),
        (Metric::Dot, 100),
        (Metric::Cosine, 768),
    ] {
        hashes.push(hash_assignments(
            &build_placement(metric, dimension),
            dimension,
        ));
    }
    let expected: [u64; 5] = [
        4599914077445086429,
        16338867119716941708,
        2659952750846715465,
        18373790070620265002,
        13112157004772018006,
    ];
    assert_eq!(hashes, expected);
}

#[test]
fn version_1_assigns_the_same_overlap_rows_in_every_release() {
    let hashes =
        [(Metric::L2, 5), (Metric::Dot, 100), (Metric::Cosine, 768)].map(|(metric, dimension)| {
            let mut placement = build_placement(metric, dimension);
            if let Placement::Neighborhood(neighborhoods) = &mut placement {
                neighborhoods.overlap = Some(ShardDistance::from_share(0.125));
            }
            hash_assignments(&placement, dimension)
        });
    assert_eq!(
        hashes,
        [
            3872031885663696964,
            4715619788825094102,
            2337223427531660243
        ]
    );
}

#[test]
fn version_1_assigns_the_same_hubs_in_every_release() {
    let hashes =
        [(Metric::L2, 5), (Metric::Dot, 100), (Metric::Cosine, 768)].map(|(metric, dimension)| {
            let mut placement = build_placement(metric, dimension);
            let hash_without_hubs = hash_assignments(&placement, dimension);
            // The stored form of a detector, so that a change of the training does not change the hashes.
            let (offset, quantile) = match metric {
                Metric::Dot => (2.0_f32, -0.5_f32),
                Metric::Cosine => (0.0, 2.05),
                Metric::L2 => (0.0, 1.2),
            };
            let [offsets, quantiles] =
                [offset, quantile].map(|value| vec![value; CELL_COUNT.into()]);
            let stored =
                postcard::to_stdvec(&(offsets, 6.0_f32, vec![(quantiles, 10_u32)])).unwrap();
            if let Placement::Neighborhood(neighborhoods) = &mut placement {
                neighborhoods.hub_detector = Some(postcard::from_bytes(&stored).unwrap());
            }
            let hash = hash_assignments(&placement, dimension);
            assert_ne!(hash, hash_without_hubs);
            (xxh3_64(&postcard::to_stdvec(&placement).unwrap()), hash)
        });
    assert_eq!(
        hashes,
        [
            (1572295512451023533, 6362559352780685947),
            (16683050495970482959, 8978436718100500239),
            (16979966267773773734, 11758094410488022651)
        ]
    );
}

/// A process selects its instruction set once, so each set needs a process of its own.
#[test]
fn every_instruction_set_assigns_the_same_shards() {
    for set in InstructionSet::list_supported() {
        let output = Command::new(std::env::current_exe().unwrap())
            .arg("version_1_assigns_")
            .env(INSTRUCTION_SET_VARIABLE, set.get_name())
            .output();
        let report = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(report.contains("ok. 3 passed"), "{set:?}: {report}");
    }
}

#[test]
fn a_layout_names_its_assignment_version() {
    assert_eq!(Layout::new(9, 4).encode(), [9, 4, 0, 1]);
    assert_eq!(Layout::decode(&[9, 4, 0]).unwrap().encode(), [9, 4, 0, 1]);
    let error = Layout::decode(&[9, 4, 0, 2]).unwrap_err();
    assert_eq!(
        error.message,
        "layout 9 has assignment version 2, expected 1"
    );
}
