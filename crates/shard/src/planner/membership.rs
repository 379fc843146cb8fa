//! Brings the map's nodes and copy states up to date with the reports.
//!
//! A node that names no replica joins the smallest one in its zone. While its zone has none it
//! joins one elsewhere. It returns with its copies once its zone has a replica, provided that the
//! other replica's own zone can hold that replica's required copies.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use tidegate_proto::IndexNodeReport;

use super::{DOWN_TIMEOUT, Round};
use crate::{CopyState, IndexNode};

/// A node that is down for this long leaves the map, if its replica has replaced its copies.
/// For a replica that was removed, copies in any other replica count.
const FORGET_TIMEOUT: Duration = Duration::from_secs(3600);

impl Round<'_> {
    pub(super) fn update_membership(&mut self) {
        let mut replica_sizes: BTreeMap<u32, usize> = BTreeMap::new();
        for node in self.map.nodes.iter().filter(|node| !node.is_leaving) {
            *replica_sizes.entry(node.replica).or_default() += usize::from(!node.is_down);
        }
        let live_nodes = self
            .observation
            .nodes
            .values()
            .filter(|node| node.is_live());
        let mut reports: Vec<_> = live_nodes.map(|node| &*node.report).collect();
        for report in reports.extract_if(.., |report| report.has_left) {
            let has_left = |node: &IndexNode| node.id == report.node_id && node.is_drained();
            self.map.nodes.retain(|node| !has_left(node));
        }
        // The nodes that name their replica are counted before the others are distributed.
        reports.sort_by_key(|report| report.replica.is_none());
        for report in reports {
            self.admit_node(report, &mut replica_sizes);
        }
        for node_index in 0..self.map.nodes.len() {
            self.update_node(node_index);
        }
        self.forget_nodes();
    }

    /// Returns for how long `node` has been silent. A new leader has not listened for long, so it
    /// counts only its own term.
    pub(super) fn measure_silence(&self, node: &IndexNode) -> Duration {
        let age = self.observation.nodes.get(&node.id).map(|node| node.age);
        age.unwrap_or(Duration::MAX).min(self.timers.get_now())
    }

    fn admit_node(&mut self, report: &IndexNodeReport, replica_sizes: &mut BTreeMap<u32, usize>) {
        let log_nodes = &self.observation.log_nodes;
        let is_member = |replica: &u32| log_nodes.iter().any(|node| node.replica == *replica);
        let position = self.map.search_node(&report.node_id);
        let previous = position.ok().map(|index| &self.map.nodes[index]);
        // A node stays in a replica of another zone while its own zone has none, or that replica needs it.
        let zone_members = || log_nodes.iter().filter(|node| node.zone == report.zone);
        let kept_replica = previous.filter(|node| {
            node.zone == report.zone
                && (zone_members().any(|member| member.replica == node.replica)
                    || zone_members().next().is_none()
                    || !self.can_zone_hold_replica(node.replica))
        });
        let smallest_replica = || {
            let key = |replica| replica_sizes.get(&replica).copied().unwrap_or(0);
            log_nodes
                .iter()
                .min_by_key(|node| (node.zone != report.zone, key(node.replica)))
                .map(|node| node.replica)
        };
        let Some(replica) = report
            .replica
            .filter(is_member)
            .or(kept_replica.map(|node| node.replica).filter(is_member))
            .or_else(smallest_replica)
        else {
            return;
        };
        if previous.is_none_or(|node| node.replica != replica) {
            *replica_sizes.entry(replica).or_default() += 1;
        }
        let index = position.unwrap_or_else(|index| {
            let id = report.node_id.clone();
            let node = IndexNode {
                id,
                is_leaving: report.is_leaving,
                ..IndexNode::default()
            };
            self.map.nodes.insert(index, node);
            index
        });
        let node = &mut self.map.nodes[index];
        node.url.clone_from(&report.url);
        node.zone.clone_from(&report.zone);
        node.replica = replica;
    }

    fn update_node(&mut self, node_index: usize) {
        let silence = self.measure_silence(&self.map.nodes[node_index]);
        let node = &mut self.map.nodes[node_index];
        let observed = self.observation.find_live_node(&node.id);
        node.is_down = observed.is_none() && (node.is_down || silence >= DOWN_TIMEOUT);
        for copy in &mut node.copies {
            copy.is_outgoing |= node.is_leaving;
            if let Some(observed) = observed
                && copy.state != CopyState::Draining
            {
                copy.state = match observed.find_copy(copy.key) {
                    Some(report) if report.is_ready => CopyState::Serving,
                    _ => CopyState::Building,
                };
            }
        }
    }

    /// A removed node stays in the map while it runs. If it was only paused, it returns as leaving.
    fn forget_nodes(&mut self) {
        let live_nodes = self.map.nodes.iter().filter(|node| !node.is_down);
        let live_copies: HashSet<_> = live_nodes
            .flat_map(|node| node.copies.iter().map(|copy| (node.replica, copy.key)))
            .collect();
        let replicas = || self.observation.log_nodes.iter().map(|node| node.replica);
        let is_obsolete = |node: &IndexNode| {
            let is_replaced = |key| match replicas().any(|replica| replica == node.replica) {
                true => live_copies.contains(&(node.replica, key)),
                false => replicas().any(|replica| live_copies.contains(&(replica, key))),
            };
            node.is_leaving
                || self.measure_silence(node) >= FORGET_TIMEOUT
                    && node.copies.iter().all(|copy| is_replaced(copy.key))
        };
        let obsolete: Vec<_> = self
            .map
            .nodes
            .iter()
            .map(|node| node.is_down && is_obsolete(node))
            .collect();
        let mut obsolete = obsolete.into_iter();
        self.map.nodes.retain(|_| obsolete.next() == Some(false));
    }
}
