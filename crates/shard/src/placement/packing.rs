//! Packs cells into shards of equal size, so that cells with shared neighbors stay together.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

const SWEEP_COUNT: usize = 300;
/// Relative to a cell's total affinity, at the first and the last sweep.
const TEMPERATURES: (f32, f32) = (0.12, 0.004);
/// What a cell pays, relative to its total affinity, for a shard that is twice the mean size.
const BALANCE_PRICES: (f32, f32) = (0.5, 6.0);

/// What is packed: a cell, or an equal part of a large one.
#[derive(Clone, Default)]
pub(super) struct Item {
    pub row_count: f32,
    /// Other items, and how often the two are near the same row.
    pub affinities: Vec<(u32, f32)>,
}

/// Returns the shard of each item, by simulated annealing.
pub(super) fn pack_items(items: &[Item], shard_count: usize) -> Vec<u16> {
    let mut rng = SmallRng::seed_from_u64(0);
    let mean_size = items.iter().map(|item| item.row_count).sum::<f32>() / shard_count as f32;
    // Nearby cells are mostly consecutive, which gives a useful start.
    let mut shards =
        Vec::from_iter((0..items.len()).map(|index| index * shard_count / items.len()));
    let mut sizes = vec![0.0; shard_count];
    for (item, &shard) in items.iter().zip(&shards) {
        sizes[shard] += item.row_count / mean_size;
    }
    let mut order = Vec::from_iter(0..items.len());
    let (mut gains, mut candidates) = (vec![0.0; shard_count], Vec::new());
    for sweep in 0..SWEEP_COUNT {
        let progress = sweep as f32 / (SWEEP_COUNT - 1) as f32;
        let interpolate = |(first, last): (f32, f32)| first * (last / first).powf(progress);
        let (temperature, price) = (interpolate(TEMPERATURES), interpolate(BALANCE_PRICES));
        order.shuffle(&mut rng);
        for &index in &order {
            let item = &items[index];
            sizes[shards[index]] -= item.row_count / mean_size;
            // A random shard lets an empty one fill.
            candidates.extend([shards[index], rng.random_range(0..shard_count)]);
            let mut total_gain = f32::MIN_POSITIVE;
            for &(other, affinity) in &item.affinities {
                let shard = shards[other as usize];
                if gains[shard] == 0.0 && !candidates[..2].contains(&shard) {
                    candidates.push(shard);
                }
                gains[shard] += affinity;
                total_gain += affinity;
            }
            let mut best = (f32::NEG_INFINITY, shards[index]);
            for shard in candidates.drain(..) {
                let gain = std::mem::take(&mut gains[shard]) / total_gain - price * sizes[shard];
                // Gumbel noise draws a shard with the Boltzmann probability of its gain.
                if gain + 8.0 * temperature > best.0 {
                    let score = gain - temperature * (-rng.random::<f32>().ln()).ln();
                    best = if score > best.0 { (score, shard) } else { best };
                }
            }
            shards[index] = best.1;
            sizes[best.1] += item.row_count / mean_size;
        }
    }
    shards.into_iter().map(|shard| shard as u16).collect()
}
