//! Detects from the heartbeats that no log node has a way to a leader.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::sharded::RemoteLink;

/// A node with a newer confirmation is not cut off. A strong read waits as long for a connection.
pub(super) const CUTOFF_DELAY: Duration = Duration::from_secs(2);

pub(super) struct CutoffDetector {
    /// The time of the newest confirmation, or else of the start.
    confirmed_at: Instant,
    /// The log nodes that were tried since one last had a way to a leader, and whether each answered.
    failures: Vec<(Arc<RemoteLink>, bool)>,
    /// When the first of them failed.
    failed_at: Option<Instant>,
}

impl CutoffDetector {
    pub fn new() -> Self {
        Self {
            confirmed_at: Instant::now(),
            failures: Vec::new(),
            failed_at: None,
        }
    }

    pub fn record_confirmation(&mut self, age: Duration) {
        if let Some(time) = Instant::now().checked_sub(age) {
            self.confirmed_at = self.confirmed_at.max(time);
        }
    }

    /// Records that a log node has a leader, or can elect one.
    pub fn record_success(&mut self) {
        self.failures.clear();
        self.failed_at = None;
    }

    /// Records that `log_node` is cut off, or has not answered.
    pub fn record_failure(&mut self, log_node: &Arc<RemoteLink>, has_answered: bool) {
        self.failed_at.get_or_insert_with(Instant::now);
        self.failures.retain(|(link, _)| link.url != log_node.url);
        self.failures.push((Arc::clone(log_node), has_answered));
    }

    pub fn is_cut_off(&self, log_nodes: &[Arc<RemoteLink>]) -> bool {
        let has_failed = |url| self.failures.iter().any(|(link, _)| link.url == url);
        // One late heartbeat may show only that a node is busy.
        let is_certain = self.failures.iter().any(|(_, has_answered)| *has_answered)
            || self
                .failed_at
                .is_some_and(|time| time.elapsed() >= CUTOFF_DELAY);
        is_certain
            && self.confirmed_at.elapsed() >= CUTOFF_DELAY
            && log_nodes.iter().all(|link| has_failed(link.url.as_str()))
    }

    /// Returns a log node that answers although it is cut off. It can serve reads that allow staleness.
    pub fn find_answering_log_node(&self) -> Option<Arc<RemoteLink>> {
        let (link, _) = self
            .failures
            .iter()
            .rfind(|(_, has_answered)| *has_answered)?;
        Some(Arc::clone(link))
    }
}
