//! Rows that are not nodes because a node has the same vector.

use std::collections::{BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;

/// The approximate memory of one duplicate's entries in both maps.
const BYTES_PER_DUPLICATE: usize = 56;

/// Names a node's duplicates, so that they can pass to another node without being touched.
type GroupId = u64;

#[derive(Default)]
struct Groups {
    by_node: HashMap<u32, GroupId>,
    by_duplicate: HashMap<u32, GroupId>,
    members: BTreeSet<(GroupId, u32)>,
    next_id: GroupId,
}

impl Groups {
    fn iter_members(&self, group: GroupId, after: Option<u32>) -> impl Iterator<Item = u32> {
        let start = after.map_or(Bound::Included((group, 0)), |slot| {
            Bound::Excluded((group, slot))
        });
        self.members
            .range((start, Bound::Included((group, u32::MAX))))
            .map(|&(_, slot)| slot)
    }
}

/// The duplicates of each node. Searches take no lock until the first duplicate arrives.
#[derive(Default)]
pub(super) struct DuplicateGroups {
    groups: RwLock<Groups>,
    is_used: AtomicBool,
}

impl DuplicateGroups {
    /// Records `slot` as a duplicate of `node`.
    pub(super) fn add_duplicate(&self, node: u32, slot: u32) {
        let groups = &mut *self.groups.write();
        groups.next_id += 1;
        let group = *groups.by_node.entry(node).or_insert(groups.next_id);
        groups.by_duplicate.insert(slot, group);
        groups.members.insert((group, slot));
        self.is_used.store(true, Ordering::Release);
    }

    /// Forgets the duplicate in `slot`.
    pub(super) fn remove_duplicate(&self, slot: u32) {
        let mut groups = self.groups.write();
        if let Some(group) = groups.by_duplicate.remove(&slot) {
            groups.members.remove(&(group, slot));
        }
    }

    /// Gives the duplicates of `node` to `successor`, which stops being one of them.
    ///
    /// `node` keeps them too until [`remove_node`](Self::remove_node), for searches in progress.
    pub(super) fn promote_duplicate(&self, node: u32, successor: u32) {
        {
            let mut groups = self.groups.write();
            let group = groups.by_node[&node];
            groups.by_node.insert(successor, group);
        }
        self.remove_duplicate(successor);
    }

    /// Forgets `node`, whose duplicates are gone or have another node.
    pub(super) fn remove_node(&self, node: u32) {
        if self.is_used() {
            self.groups.write().by_node.remove(&node);
        }
    }

    /// Returns up to `limit` duplicates of `node` in ascending order, beginning after `after`.
    pub(super) fn list_duplicates(&self, node: u32, after: Option<u32>, limit: usize) -> Vec<u32> {
        if !self.is_used() {
            return Vec::new();
        }
        let groups = self.groups.read();
        let group = groups.by_node.get(&node);
        group.map_or_else(Vec::new, |&id| {
            groups.iter_members(id, after).take(limit).collect()
        })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.groups.read().members.len() * BYTES_PER_DUPLICATE
    }

    fn is_used(&self) -> bool {
        self.is_used.load(Ordering::Acquire)
    }
}
