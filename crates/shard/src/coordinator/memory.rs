//! Charges the hits that a request holds, from the time that a subquery returns them.

use std::sync::atomic::{AtomicUsize, Ordering};

use tidegate_core::Result;
use tidegate_proto::Hit;

/// The node's account of the memory of one request.
pub trait HitMemory: Sync {
    /// Counts `byte_count` bytes, also if it fails. Returns `INVALID_ARGUMENT` if the request's own
    /// bytes exceed the node's limit, and `OVERLOADED` if they do together with those of others.
    fn add_bytes(&self, byte_count: usize) -> Result<()>;

    /// Reverses [`add_bytes`](Self::add_bytes).
    fn remove_bytes(&self, byte_count: usize);

    /// Returns `INVALID_ARGUMENT` if the node never sends hits of `byte_count` bytes.
    fn check_response_size(&self, byte_count: usize) -> Result<()>;
}

/// Returns the size of the ids and attributes of `hits`.
pub(super) fn measure_hits(hits: &[Hit]) -> usize {
    let sizes = hits.iter().map(|hit| hit.id.len() + hit.attributes.len());
    sizes.sum()
}

/// Returns the bytes that are charged for `hits`.
pub(super) fn measure_charged_bytes(hits: &[Hit]) -> usize {
    size_of_val(hits) + measure_hits(hits)
}

/// Keeps hits counted until it is dropped.
pub(super) struct HitCharge<'a> {
    memory: Option<&'a dyn HitMemory>,
    byte_count: AtomicUsize,
}

impl<'a> HitCharge<'a> {
    pub fn new(memory: Option<&'a dyn HitMemory>) -> Self {
        let byte_count = AtomicUsize::new(0);
        Self { memory, byte_count }
    }

    /// Counts `byte_count` bytes of hits whose earlier charge has just ended. The request's next
    /// [`add_hits`](Self::add_hits) enforces the limit.
    pub fn record(memory: Option<&'a dyn HitMemory>, byte_count: usize) -> Self {
        if let Some(memory) = memory {
            let _ = memory.add_bytes(byte_count);
        }
        let byte_count = AtomicUsize::new(byte_count);
        Self { memory, byte_count }
    }

    /// Fails like [`HitMemory::add_bytes`].
    pub fn add_hits(&self, hits: &[Hit]) -> Result<()> {
        let byte_count = measure_charged_bytes(hits);
        self.byte_count.fetch_add(byte_count, Ordering::Relaxed);
        (self.memory).map_or(Ok(()), |memory| memory.add_bytes(byte_count))
    }

    /// Releases `byte_count` bytes of the hits that were added.
    pub fn remove_bytes(&self, byte_count: usize) {
        self.byte_count.fetch_sub(byte_count, Ordering::Relaxed);
        if let Some(memory) = self.memory {
            memory.remove_bytes(byte_count);
        }
    }
}

impl Drop for HitCharge<'_> {
    fn drop(&mut self) {
        if let Some(memory) = self.memory {
            memory.remove_bytes(*self.byte_count.get_mut());
        }
    }
}
