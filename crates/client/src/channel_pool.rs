//! The connections of one node's cancellable calls, so that no call waits behind others.
//!
//! A node allows 1,024 HTTP/2 streams on a connection. A request that waits for its memory budget
//! also holds up to 4 MiB of the connection's window of 8 MiB, which the admitted ones need.

use std::sync::{Arc, Weak};

use tidegate_core::Result;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tonic::transport::Channel;

use crate::{ConnectionOptions, connect_channel};

const CHANNEL_CAPACITY_BYTES: usize = 7 << 20;
const MIN_CALL_BYTES: usize = CHANNEL_CAPACITY_BYTES / 1000;
const MAX_CALL_BYTES: usize = 4 << 20;

struct PooledChannel {
    channel: Channel,
    capacity: Arc<Semaphore>,
}

impl PooledChannel {
    fn new(channel: Channel) -> Arc<Self> {
        let capacity = Arc::new(Semaphore::new(CHANNEL_CAPACITY_BYTES));
        Arc::new(Self { channel, capacity })
    }

    fn try_lease(self: Arc<Self>, request_bytes: usize) -> Option<ChannelLease> {
        let byte_count = request_bytes.clamp(MIN_CALL_BYTES, MAX_CALL_BYTES) as u32;
        Some(ChannelLease {
            _permit: (Arc::clone(&self.capacity).try_acquire_many_owned(byte_count)).ok()?,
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
    /// That of the shared stream.
    first_channel: Arc<PooledChannel>,
    /// Each closes with its last call.
    extra_channels: Mutex<Vec<Weak<PooledChannel>>>,
}

impl ChannelPool {
    pub fn new(url: String, options: ConnectionOptions, first_channel: Channel) -> Self {
        Self {
            url,
            options,
            first_channel: PooledChannel::new(first_channel),
            extra_channels: Mutex::default(),
        }
    }

    /// Returns a channel that has room for a request of `request_bytes`, connecting if necessary.
    pub async fn lease_channel(&self, request_bytes: usize) -> Result<ChannelLease> {
        if let Some(lease) = Arc::clone(&self.first_channel).try_lease(request_bytes) {
            return Ok(lease);
        }
        let mut channels = self.extra_channels.lock().await;
        channels.retain(|channel| channel.strong_count() > 0);
        if let Some(lease) =
            (channels.iter()).find_map(|channel| channel.upgrade()?.try_lease(request_bytes))
        {
            return Ok(lease);
        }
        let channel = PooledChannel::new(connect_channel(&self.url, &self.options).await?);
        channels.push(Arc::downgrade(&channel));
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
}
