//! Each shard's share of the searches.

use std::time::Duration;

use super::Observation;
use crate::{LayoutId, LayoutSummary, ShardMap};

/// Gives a share within about 3%.
const MIN_SEARCHES_PER_SHARD: f64 = 1000.0;
/// A copy takes tens of seconds to build, so shorter changes of the load are not worth following.
const MIN_WINDOW: Duration = Duration::from_secs(60);
/// A cluster without searches for this long is idle.
const IDLE_WINDOW: Duration = Duration::from_secs(3);
/// A shard that needs longer for its searches is not hot.
const MAX_WINDOW: Duration = Duration::from_secs(120);
/// Nodes above this CPU load shed searches, so their counts show their capacity instead of the demand.
const SATURATED_BUSY_PERCENT: u32 = 85;

/// Keeps the last measurement while the cluster is idle, so a pause in the traffic moves nothing.
#[derive(Default)]
pub(super) struct LoadMeter {
    layout: LayoutId,
    shares: Option<Vec<f64>>,
    /// Whether the layout's copies cannot reflect a load that this leader has yet to measure.
    is_informed: bool,
    window_start: Duration,
    updated_at: Duration,
    search_counts: Vec<f64>,
}

impl LoadMeter {
    pub(super) fn update(&mut self, map: &ShardMap, observation: &Observation, now: Duration) {
        let Some(active) = &map.active else {
            self.is_informed = true;
            return;
        };
        if self.layout != active.id {
            *self = Self {
                layout: active.id,
                shares: None,
                is_informed: self.is_informed || self.layout != 0,
                window_start: now,
                updated_at: now,
                search_counts: vec![0.0; active.shard_count as usize],
            };
        }
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let live_nodes = observation.nodes.values().filter(|node| node.is_live());
        let saturated_nodes = live_nodes
            .clone()
            .filter(|node| node.report.busy_percent >= SATURATED_BUSY_PERCENT);
        if 3 * saturated_nodes.count() > 2 * live_nodes.count() && self.is_informed {
            self.window_start += elapsed;
            return;
        }
        let shards = observation.summarize_shards(active);
        for (count, shard) in self.search_counts.iter_mut().zip(shards) {
            *count += shard.searches_per_second * elapsed.as_secs_f64();
        }
        let total: f64 = self.search_counts.iter().sum();
        let window = now - self.window_start;
        let is_idle = window >= IDLE_WINDOW && total == 0.0;
        if window >= MIN_WINDOW && total >= MIN_SEARCHES_PER_SHARD * f64::from(active.shard_count) {
            self.shares = Some(
                self.search_counts
                    .iter()
                    .map(|count| count / total)
                    .collect(),
            );
        } else if window < MAX_WINDOW && !is_idle {
            return;
        }
        self.is_informed = true;
        self.search_counts.fill(0.0);
        self.window_start = now;
    }

    /// Returns false while a new leader would undo its predecessor's balancing.
    pub(super) fn is_informed(&self) -> bool {
        self.is_informed
    }

    /// Returns shares that sum to 1. They are equal until they have been measured.
    pub(super) fn get_shares(&self, layout: &LayoutSummary) -> Vec<f64> {
        match &self.shares {
            Some(shares) if self.layout == layout.id => shares.clone(),
            _ => vec![1.0 / f64::from(layout.shard_count); layout.shard_count as usize],
        }
    }
}
