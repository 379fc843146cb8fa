//! Request payloads: bounded in size, in arrival time and in total memory.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidegate_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A larger payload counts against the [`MemoryBudget`], and is parsed on the compute pool.
pub(crate) const LARGE_PAYLOAD_BYTES: usize = 64 << 10;
/// The time within which a payload must arrive.
pub(crate) const PAYLOAD_TIMEOUT: Duration = Duration::from_secs(30);
/// A larger payload has a separate budget and thread pool, so that it crowds out no frame of
/// ordinary requests.
pub(crate) const BULK_PAYLOAD_BYTES: usize = 1 << 20;
/// The total size of the large payloads that a node holds at once, and that of the bulk ones.
const MEMORY_BUDGET_BYTES: usize = 256 << 20;
pub(crate) const BUDGET_RETRY_AFTER_MS: u32 = 200;

/// Limits the total size of large and of bulk payloads. Small ones are exempt.
#[derive(Clone)]
pub(crate) struct MemoryBudget {
    large: Arc<Semaphore>,
    bulk: Arc<Semaphore>,
}

impl Default for MemoryBudget {
    fn default() -> Self {
        Self::new(MEMORY_BUDGET_BYTES)
    }
}

impl MemoryBudget {
    pub(crate) fn new(size_bytes: usize) -> Self {
        let [large, bulk] = [size_bytes; 2].map(|size| Arc::new(Semaphore::new(size)));
        Self { large, bulk }
    }

    /// Returns the bytes that are currently reserved.
    pub(crate) fn get_reserved_bytes(&self) -> usize {
        2 * MEMORY_BUDGET_BYTES - self.large.available_permits() - self.bulk.available_permits()
    }

    fn get_semaphore(&self, length: usize) -> &Arc<Semaphore> {
        if length > BULK_PAYLOAD_BYTES {
            &self.bulk
        } else {
            &self.large
        }
    }

    /// Waits until a payload of `length` bytes fits, and returns it empty.
    pub(crate) async fn wait_for_payload(self, length: usize) -> Payload {
        let semaphore = self.get_semaphore(length).clone();
        Payload {
            reservation: semaphore.acquire_many_owned(length as u32).await.ok(),
            // Growing it would copy the bytes again.
            joined_chunks: Vec::with_capacity(length),
            ..Payload::default()
        }
    }
}

/// The bytes of one request. Memory is reserved as they arrive, unless it was waited for.
#[derive(Default)]
pub(crate) struct Payload {
    /// Holds a payload that arrived in one piece, which needs no copy.
    single_chunk: Bytes,
    joined_chunks: Vec<u8>,
    reservation: Option<OwnedSemaphorePermit>,
}

impl Payload {
    /// Appends `chunk`, or returns `OVERLOADED` if the budget is exhausted.
    pub(crate) fn append(&mut self, chunk: Bytes, budget: &MemoryBudget) -> Result<()> {
        let length = self.as_slice().len() + chunk.len();
        if length > LARGE_PAYLOAD_BYTES {
            self.reserve(length, budget)?;
        }
        if length == chunk.len() {
            self.single_chunk = chunk;
        } else {
            let first_chunk = std::mem::take(&mut self.single_chunk);
            self.joined_chunks.extend_from_slice(&first_chunk);
            self.joined_chunks.extend_from_slice(&chunk);
        }
        Ok(())
    }

    fn reserve(&mut self, length: usize, budget: &MemoryBudget) -> Result<()> {
        let semaphore = budget.get_semaphore(length);
        self.reservation.take_if(|reservation| {
            reservation.num_permits() < length && !Arc::ptr_eq(reservation.semaphore(), semaphore)
        });
        let reserved = self.reservation.as_ref().map_or(0, |r| r.num_permits());
        if reserved >= length {
            return Ok(());
        }
        let permit = semaphore
            .clone()
            .try_acquire_many_owned((length - reserved) as u32)
            .map_err(|_| {
                Error::overloaded(
                    format!(
                        "large requests in progress have reached the node's limit of \
                         {MEMORY_BUDGET_BYTES} bytes"
                    ),
                    BUDGET_RETRY_AFTER_MS,
                )
            })?;
        match &mut self.reservation {
            Some(reservation) => reservation.merge(permit),
            None => self.reservation = Some(permit),
        }
        Ok(())
    }

    pub(crate) fn as_slice(&self) -> &[u8] {
        if self.joined_chunks.is_empty() {
            &self.single_chunk
        } else {
            &self.joined_chunks
        }
    }

    pub(crate) fn is_large(&self) -> bool {
        self.reservation.is_some()
    }

    /// Returns the bytes, and the reservation that accounts for them.
    pub(crate) fn into_parts(self) -> (Bytes, Option<OwnedSemaphorePermit>) {
        if self.joined_chunks.is_empty() {
            (self.single_chunk, self.reservation)
        } else {
            (self.joined_chunks.into(), self.reservation)
        }
    }

    /// Frees the bytes. The reservation then accounts for the parsed request.
    pub(crate) fn into_reservation(self) -> Option<OwnedSemaphorePermit> {
        self.reservation
    }
}

/// Returns the error for a request of at least `length` bytes.
pub(crate) fn create_size_error(length: usize, limit: usize) -> Error {
    Error::invalid_argument(format!(
        "request body size must be at most the limit of {limit} bytes ({} MiB), got {length} or more",
        limit >> 20
    ))
}

/// Returns the error for a payload that exceeded [`PAYLOAD_TIMEOUT`].
pub(crate) fn create_timeout_error() -> Error {
    Error::invalid_argument(format!(
        "request body did not arrive within the limit of {} s",
        PAYLOAD_TIMEOUT.as_secs()
    ))
}

#[cfg(test)]
mod tests {
    use tidegate_core::ErrorCode;

    use super::*;

    #[test]
    fn exhausted_budget_refuses_only_large_payloads() {
        let budget = MemoryBudget::new(3 * LARGE_PAYLOAD_BYTES);
        let chunk = Bytes::from(vec![7; LARGE_PAYLOAD_BYTES]);
        let mut first = Payload::default();
        for _ in 0..3 {
            first.append(chunk.clone(), &budget).unwrap();
        }
        assert_eq!(first.as_slice(), vec![7; 3 * LARGE_PAYLOAD_BYTES]);

        let mut second = Payload::default();
        second.append(chunk.clone(), &budget).unwrap();
        let error = second.append(chunk.clone(), &budget).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);

        drop(first);
        second.append(chunk, &budget).unwrap();
    }
}
