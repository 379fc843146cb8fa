//! The copies of a client that knows nothing about other clients.
//!
//! Its share of all searches decides how many copies it uses. At each list of the nodes it compares every
//! one of them with the better of two random others, and moves with a probability that grows with the difference. All
//! clients act on the same reports, and the randomness keeps them from choosing the same idle node.
//! See `journal/decisions/clients/adaptive-subsets.md`.

use rand::Rng;
use rand::seq::SliceRandom;
use tidegate_proto::IndexNodeStatus;

/// More clients on a node even out its load, and each adds frames.
const CLIENTS_PER_COPY: f64 = 2.75;
/// A further copy must get this many searches a second from the client.
const MIN_RATE_PER_COPY: f64 = 100.0;
/// A client gives up copies once it has this multiple of what it needs.
const MAX_EXCESS_RATIO: f64 = 1.25;
/// A move needs a difference of this multiple of the searches that it moves, or another would undo it.
const MIN_DIFFERENCE_RATIO: f64 = 1.5;
/// Smaller differences, as a fraction of the higher load and in searches a second, may be noise.
const MIN_DIFFERENCES: (f64, f64) = (0.15, 100.0);
/// The probability of a move to an idle copy.
const MAX_MOVE_PROBABILITY: f64 = 0.7;
/// From this CPU load, clients send a node less. Its low rate then shows a slow machine.
const THROTTLED_BUSY_PERCENT: u32 = 60;

/// What a client needs from the copies of one shard.
pub(super) struct Demand {
    /// Its searches of the shard.
    pub searches_per_second: f64,
    /// Its share of the searches of all clients.
    pub fleet_share: f64,
    pub min_copy_count: usize,
}

impl Demand {
    /// Returns the next selection among `copies`, each with its fraction of the searches.
    pub fn select_copies<'a>(
        &self,
        mut copies: Vec<&'a IndexNodeStatus>,
        is_used: impl Fn(&IndexNodeStatus) -> bool,
        rng: &mut impl Rng,
    ) -> Vec<(&'a IndexNodeStatus, f64)> {
        let count = (CLIENTS_PER_COPY * self.fleet_share * copies.len() as f64)
            .min(self.searches_per_second / MIN_RATE_PER_COPY);
        let count = (count.round() as usize)
            .max(self.min_copy_count)
            .min(copies.len());
        copies.shuffle(rng);
        let (mut used, mut unused): (Vec<_>, Vec<_>) =
            copies.into_iter().partition(|node| is_used(node));
        // A new copy has no traffic from this client in the reports yet, so it takes no part in this round.
        if used.len() >= count {
            self.move_copies(&mut used, &mut unused, rng);
        }
        if used.len() as f64 > MAX_EXCESS_RATIO * count as f64 {
            while used.len() > count {
                let index = (0..used.len()).max_by_key(|&index| count_in_zone(&used, used[index]));
                used.swap_remove(index.expect("used is not empty"));
            }
        }
        while used.len() < count {
            let index = (0..unused.len()).min_by_key(|&index| count_in_zone(&used, unused[index]));
            used.push(unused.swap_remove(index.expect("count is at most the number of copies")));
        }
        // A zone that has come back replaces a copy in the most used zone.
        for node in unused {
            if count_in_zone(&used, node) == 0
                && let Some(index) =
                    (0..count).max_by_key(|&index| count_in_zone(&used, used[index]))
                && count_in_zone(&used, used[index]) > 1
            {
                used[index] = node;
            }
        }
        let fraction = (used.len() as f64).recip();
        used.into_iter().map(|node| (node, fraction)).collect()
    }

    /// Exchanges some of `used` for the better of a pair from `unused`. Every zone keeps a copy.
    fn move_copies<'a>(
        &self,
        used: &mut [&'a IndexNodeStatus],
        unused: &mut [&'a IndexNodeStatus],
        rng: &mut impl Rng,
    ) {
        let moved_rate = self.searches_per_second / used.len() as f64;
        for (index, pair) in unused.chunks_mut(2).enumerate().take(used.len()) {
            pair.sort_by_key(|node| node.reads_per_second);
            let target = &mut pair[0];
            let source = used[index];
            let load = f64::from(source.reads_per_second);
            let difference = load - f64::from(target.reads_per_second);
            let min_difference = (MIN_DIFFERENCE_RATIO * moved_rate)
                .max(MIN_DIFFERENCES.0 * load)
                .max(MIN_DIFFERENCES.1);
            if difference > min_difference
                && target.busy_percent <= source.busy_percent.max(THROTTLED_BUSY_PERCENT)
                && (target.zone == source.zone || count_in_zone(used, source) > 1)
                && rng.random_bool(MAX_MOVE_PROBABILITY * difference / load)
            {
                std::mem::swap(&mut used[index], target);
            }
        }
    }
}

fn count_in_zone(nodes: &[&IndexNodeStatus], node: &IndexNodeStatus) -> usize {
    nodes.iter().filter(|other| other.zone == node.zone).count()
}
