//! The newest report of each index node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use smallvec::{SmallVec, smallvec};
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{AgedReport, CopyReport, IndexNodeReport};

use crate::planner::DOWN_TIMEOUT;
use crate::{LayoutId, MAX_SHARD_COUNT, NodeObservation, ShardMap};

const MAX_NODE_ID_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 1024;
/// Every shard of the active, the next and the retired layout.
const MAX_REPORTED_COPIES: usize = 3 * MAX_SHARD_COUNT as usize;
/// Search rates are measured over at least this time.
const RATE_WINDOW: Duration = Duration::from_secs(1);

/// Refuses a report that must not enter the map.
pub(super) fn validate_report(report: &IndexNodeReport, map: &ShardMap) -> Result<()> {
    let id = &report.node_id;
    let is_id_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_.-".contains(&byte);
    let problem = if !(1..=MAX_NODE_ID_BYTES).contains(&id.len()) || !id.bytes().all(is_id_byte) {
        format!("node_id must be 1 to {MAX_NODE_ID_BYTES} letters, digits, '_', '.' or '-'")
    } else if report.url.is_empty() || report.url.len().max(report.zone.len()) > MAX_ADDRESS_BYTES {
        format!("url must not be empty, and url and zone have at most {MAX_ADDRESS_BYTES} bytes")
    } else if report.copies.len() > MAX_REPORTED_COPIES {
        format!("a node has at most {MAX_REPORTED_COPIES} copies")
    } else {
        return match map.find_node(id) {
            Some(node) if node.url != report.url && !node.is_down => Err(Error::new(
                ErrorCode::AlreadyExists,
                format!("index node {id} is running at {}", node.url),
            )),
            _ => Ok(()),
        };
    };
    let message = format!(
        "the report of index node {} is invalid: {problem}",
        quote(id)
    );
    Err(Error::invalid_argument(message))
}

struct Entry {
    report: Arc<IndexNodeReport>,
    sent_at: Instant,
    /// When the node last polled this log node.
    polled_at: Option<Instant>,
    /// The report from which the next rates are measured, and when it was sent.
    baseline: (Arc<IndexNodeReport>, Instant),
    search_rates: SmallVec<[f32; 4]>,
}

#[derive(Default)]
pub(super) struct Reports {
    entries: BTreeMap<String, Entry>,
}

impl Reports {
    pub(super) fn count_nodes(&self) -> usize {
        self.entries.len()
    }

    /// Records a report that an index node sent to this log node.
    pub(super) fn record_own(&mut self, report: IndexNodeReport, now: Instant) {
        if let Some(entry) = self.record(report, now) {
            entry.polled_at = Some(now);
        }
    }

    /// Records reports from another log node, whose ages count from `now`.
    pub(super) fn merge(&mut self, reports: Vec<AgedReport>, now: Instant) {
        for AgedReport { report, age_ms } in reports {
            let sent_at = now.checked_sub(Duration::from_millis(age_ms.into()));
            if let Some((report, sent_at)) = report.zip(sent_at) {
                self.record(report, sent_at);
            }
        }
    }

    /// Returns the reports of the live nodes that poll this log node.
    pub(super) fn export_own(&self, now: Instant) -> Vec<AgedReport> {
        let is_own = |entry: &&Entry| {
            entry
                .polled_at
                .is_some_and(|time| now - time < DOWN_TIMEOUT)
        };
        let entries = self.entries.values().filter(is_own);
        entries.map(|entry| entry.export(now)).collect()
    }

    pub(super) fn export_all(&self, now: Instant) -> Vec<AgedReport> {
        self.entries
            .values()
            .map(|entry| entry.export(now))
            .collect()
    }

    pub(super) fn list(&self, now: Instant) -> impl Iterator<Item = NodeObservation> {
        self.entries.values().map(move |entry| NodeObservation {
            report: Arc::clone(&entry.report),
            age: now - entry.sent_at,
            search_rates: entry.search_rates.clone(),
        })
    }

    /// Returns [`HeartbeatResponse::has_shared_backlog`](tidegate_proto::HeartbeatResponse) for
    /// `report`, or false if none of its copies of `layout` is behind.
    pub(super) fn is_backlog_shared(
        &self,
        report: &IndexNodeReport,
        layout: LayoutId,
        now: Instant,
    ) -> bool {
        let is_shared = |copy: &CopyReport| {
            let peers = self
                .entries
                .values()
                .filter(|entry| {
                    now - entry.sent_at < DOWN_TIMEOUT && entry.report.node_id != report.node_id
                })
                .flat_map(|entry| &entry.report.copies)
                .filter(|peer| (peer.layout, peer.shard) == (layout, copy.shard) && peer.is_ready);
            2 * peers.clone().filter(|peer| peer.is_behind).count() >= peers.count()
        };
        let mut lagging = report
            .copies
            .iter()
            .filter(|copy| copy.layout == layout && copy.is_behind)
            .peekable();
        lagging.peek().is_some() && lagging.all(is_shared)
    }

    /// Forgets the silent nodes that `map` does not list.
    pub(super) fn remove_unlisted(&mut self, map: &ShardMap, now: Instant) {
        self.entries
            .retain(|id, entry| now - entry.sent_at < DOWN_TIMEOUT || map.find_node(id).is_some());
    }

    /// Returns the entry unless it has a newer report, or a live one from another URL.
    fn record(&mut self, report: IndexNodeReport, sent_at: Instant) -> Option<&mut Entry> {
        let report = Arc::new(report);
        let entry = self
            .entries
            .entry(report.node_id.clone())
            .or_insert_with(|| Entry {
                report: Arc::clone(&report),
                sent_at,
                polled_at: None,
                baseline: (Arc::clone(&report), sent_at),
                search_rates: smallvec![0.0; report.copies.len()],
            });
        let elapsed = sent_at.checked_duration_since(entry.sent_at)?;
        if entry.report.url != report.url && elapsed < DOWN_TIMEOUT {
            return None;
        }
        entry.update(report, sent_at);
        Some(entry)
    }
}

impl Entry {
    fn update(&mut self, report: Arc<IndexNodeReport>, sent_at: Instant) {
        let find_copy = |report: &IndexNodeReport, copy: &CopyReport| {
            report
                .copies
                .iter()
                .position(|other| (other.layout, other.shard) == (copy.layout, copy.shard))
        };
        let (baseline, window) = (&self.baseline.0, sent_at - self.baseline.1);
        let compute_rate = |copy: &CopyReport| {
            if window < RATE_WINDOW {
                return Some(self.search_rates[find_copy(&self.report, copy)?]);
            }
            let previous_count = baseline.copies[find_copy(baseline, copy)?].search_count;
            Some(copy.search_count.checked_sub(previous_count)? as f32 / window.as_secs_f32())
        };
        let rates = report
            .copies
            .iter()
            .map(|copy| compute_rate(copy).unwrap_or(0.0));
        self.search_rates = rates.collect();
        if window >= RATE_WINDOW {
            self.baseline = (Arc::clone(&report), sent_at);
        }
        (self.report, self.sent_at) = (report, sent_at);
    }

    fn export(&self, now: Instant) -> AgedReport {
        let age_ms = (now - self.sent_at).as_micros().div_ceil(1000);
        AgedReport {
            report: Some(IndexNodeReport::clone(&self.report)),
            age_ms: age_ms.try_into().unwrap_or(u32::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::IndexNode;

    fn create_report(url: &str, search_count: u64) -> IndexNodeReport {
        IndexNodeReport {
            node_id: "i1".into(),
            url: url.into(),
            copies: vec![CopyReport {
                search_count,
                ..CopyReport::default()
            }],
            ..IndexNodeReport::default()
        }
    }

    #[test]
    fn forwarded_reports_keep_their_age_and_give_search_rates() {
        let start = Instant::now();
        let add_millis = |milliseconds| start + Duration::from_millis(milliseconds);
        let (mut follower, mut leader) = (Reports::default(), Reports::default());
        for (milliseconds, search_count) in [(0, 100), (2000, 700), (2100, 705)] {
            follower.record_own(create_report("a", search_count), add_millis(milliseconds));
            let exchange_time = add_millis(milliseconds + 50);
            leader.merge(follower.export_own(exchange_time), exchange_time);
        }
        let node = leader.list(add_millis(3000)).next().unwrap();
        assert_eq!(node.age, Duration::from_millis(900));
        assert_eq!(node.search_rates[..], [300.0]);
        assert!(leader.export_own(add_millis(3000)).is_empty());
    }

    #[test]
    fn a_second_node_cannot_take_the_id_of_a_live_one() {
        let start = Instant::now();
        let mut reports = Reports::default();
        for (elapsed, url, expected) in [(0, "a", "a"), (1, "b", "a"), (6, "b", "b")] {
            let now = start + Duration::from_secs(elapsed);
            reports.record_own(create_report(url, 0), now);
            assert_eq!(reports.list(now).next().unwrap().report.url, expected);
        }
        let mut map = ShardMap::default();
        map.nodes.push(IndexNode {
            id: "i1".into(),
            url: "a".into(),
            ..IndexNode::default()
        });
        let validate = |url, map: &_| validate_report(&create_report(url, 0), map);
        assert_eq!(
            validate("b", &map).unwrap_err().code,
            ErrorCode::AlreadyExists
        );
        assert_eq!(
            validate("", &map).unwrap_err().code,
            ErrorCode::InvalidArgument
        );
        map.nodes[0].is_down = true;
        assert_eq!(validate("b", &map), Ok(()));
    }
}
