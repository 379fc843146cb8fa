//! The connections of one node's cancellable calls, so that no call waits behind others.
//!
//! A node allows 1,024 HTTP/2 streams on a connection. A request that waits for its memory budget
//! also holds up to 4 MiB of the connection's window of 8 MiB, which the admitted ones need.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Weak};

use tidegate_core::Result;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tonic::transport::Channel;

use crate::{ConnectionOptions, connect_channel};

const CHANNEL_CAPACITY_BYTES: usize = 7 << 20;
const MIN_CALL_BYTES: usize = CHANNEL_CAPACITY_BYTES / 1000;
const MAX_CALL_BYTES: usize = 4 << 20;
/// A connection has 2^30 stream ids. After the last, its calls fail although its shared stream stays open.
const MAX_CALL_COUNT: u32 = 1 << 29;

struct PooledChannel {
    channel: Channel,
    capacity: Arc<Semaphore>,
    call_count: AtomicU32,
}

impl PooledChannel {
    fn new(channel: Channel) -> Arc<Self> {
        let capacity = Arc::new(Semaphore::new(CHANNEL_CAPACITY_BYTES));
        Arc::new(Self {
            channel,
            capacity,
            call_count: AtomicU32::new(0),
        })
    }

    fn is_exhausted(&self) -> bool {
        self.call_count.load(Ordering::Relaxed) >= MAX_CALL_COUNT
    }

    fn try_lease(self: Arc<Self>, request_bytes: usize) -> Option<ChannelLease> {
        if self.is_exhausted() {
            return None;
        }
        let byte_count = request_bytes.clamp(MIN_CALL_BYTES, MAX_CALL_BYTES) as u32;
        let permit = Arc::clone(&self.capacity)
            .try_acquire_many_owned(byte_count)
            .ok()?;
        self.call_count.fetch_add(1, Ordering::Relaxed);
        Some(ChannelLease {
            _permit: permit,
            pooled: self,
        })
    }
}

/// The capacity for one call on a channel.
pub(crate) struct ChannelLease {
    pooled: Arc<PooledChannel>,
    _permit: OwnedSemaphorePermit,
}

impl ChannelLease {
    pub fn get_channel(&self) -> Channel {
        self.pooled.channel.clone()
    }
}

pub(crate) struct ChannelPool {
    url: String,
    options: ConnectionOptions,
    /// That of the shared stream, until it is exhausted. It stays open between calls.
    first_channel: parking_lot::Mutex<Arc<PooledChannel>>,
    /// Each closes with its last call.
    extra_channels: Mutex<Vec<Weak<PooledChannel>>>,
}

impl ChannelPool {
    pub fn new(url: String, options: ConnectionOptions, first_channel: Channel) -> Self {
        Self {
            url,
            options,
            first_channel: PooledChannel::new(first_channel).into(),
            extra_channels: Mutex::default(),
        }
    }

    /// Returns a channel that has room for a request of `request_bytes`, connecting if necessary.
    pub async fn lease_channel(&self, request_bytes: usize) -> Result<ChannelLease> {
        let first_channel = Arc::clone(&self.first_channel.lock());
        if let Some(lease) = first_channel.try_lease(request_bytes) {
            return Ok(lease);
        }
        let mut channels = self.extra_channels.lock().await;
        channels.retain(|channel| channel.strong_count() > 0);
        if let Some(lease) = channels
            .iter()
            .find_map(|channel| channel.upgrade()?.try_lease(request_bytes))
        {
            return Ok(lease);
        }
        let channel = PooledChannel::new(connect_channel(&self.url, &self.options).await?);
        channels.push(Arc::downgrade(&channel));
        let mut first_channel = self.first_channel.lock();
        if first_channel.is_exhausted() {
            *first_channel = Arc::clone(&channel);
        }
        Ok(channel
            .try_lease(request_bytes)
            .expect("an unused channel has room for any call"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::open_channel;

    #[tokio::test]
    async fn two_large_requests_never_share_a_window() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let channel = PooledChannel::new(open_channel(&url, &Default::default()).unwrap());
        let try_lease = |request_bytes| Arc::clone(&channel).try_lease(request_bytes);
        let lease = try_lease(30 << 20).unwrap();
        assert!(try_lease(30 << 20).is_none() && try_lease(100).is_some());
        drop(lease);
        assert!(try_lease(30 << 20).is_some());
    }

    #[tokio::test]
    async fn channel_is_replaced_before_its_stream_ids_overflow() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let channel = open_channel(&url, &Default::default()).unwrap();
        let pool = ChannelPool::new(url, Default::default(), channel);
        pool.first_channel
            .lock()
            .call_count
            .store(MAX_CALL_COUNT - 1, Ordering::Relaxed);
        let lease_channel = async || Arc::downgrade(&pool.lease_channel(1).await.unwrap().pooled);
        let (original, replacement) = (lease_channel().await, lease_channel().await);
        assert!(!original.ptr_eq(&replacement));
        assert!(lease_channel().await.ptr_eq(&replacement));
    }
}
