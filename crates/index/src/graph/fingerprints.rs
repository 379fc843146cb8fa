//! Finds a node from its exact vector.
//!
//! A narrow beam misses a few nodes in a thousand, mostly outliers. Starting the lowest layer's
//! traversal from the node whose vector has the query's hash makes a stored vector find its row at
//! any effort, and makes an insert find the node that it duplicates.

use dashmap::DashMap;
use xxhash_rust::xxh3::xxh3_64;

/// More shards shorten the pause while one grows, and enlarge an empty graph.
const SHARD_COUNT: usize = 32;

/// A key, a value and a control byte.
const BYTES_PER_ENTRY: usize = 9;

/// A hash of a vector that has unit length under `cosine`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Fingerprint(u32);

impl Fingerprint {
    pub(super) fn new(vector: &[f32]) -> Self {
        Self(xxh3_64(bytemuck::cast_slice(vector)) as u32)
    }
}

/// The newest node of each fingerprint. A node that loses a collision is still in the graph.
pub(super) struct FingerprintTable(DashMap<Fingerprint, u32>);

impl FingerprintTable {
    pub(super) fn new() -> Self {
        Self(DashMap::with_shard_amount(SHARD_COUNT))
    }

    pub(super) fn find_node(&self, fingerprint: Fingerprint) -> Option<u32> {
        self.0.get(&fingerprint).map(|node| *node)
    }

    pub(super) fn add_node(&self, fingerprint: Fingerprint, node: u32) {
        self.0.insert(fingerprint, node);
    }

    pub(super) fn remove_node(&self, fingerprint: Fingerprint, node: u32) {
        self.0.remove_if(&fingerprint, |_, &entry| entry == node);
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.0.capacity() * BYTES_PER_ENTRY
    }
}
