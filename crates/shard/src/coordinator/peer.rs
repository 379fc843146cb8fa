//! A node that answers subqueries, and what the coordinator's own traffic shows of its health.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidegate_core::retry::TargetLatency;
use tidegate_core::{Result, Timestamp, Watermark};
use tidegate_proto::{PartialQuery, PartialResult};
use tokio::time::Instant;

use crate::ShardKey;

/// A suspected node is pinged at most this often, and only while searches would prefer it.
const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A node that has ignored pings for this long is down rather than slow.
const PING_RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

/// What a node is asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubqueryTarget {
    /// The hits of one shard, from an index node.
    Shard(ShardKey),
    /// The hits among the query's `own_rows`, from a log node.
    OwnRows,
}

/// What a node has said about itself.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    /// The lowest watermark of what it serves.
    pub watermark: Watermark,
    /// The load of its CPUs, or 0 if it does not measure that.
    pub busy_percent: u32,
    /// When the message arrived.
    pub received_at: Instant,
}

/// The way to one node, which may be this one.
pub trait Link: Send + Sync {
    /// Makes one attempt at a subquery. The future has no timeout.
    fn call(
        &self,
        target: SubqueryTarget,
        query: PartialQuery,
    ) -> BoxFuture<'static, Result<PartialResult>>;

    /// Asks the node for a new report.
    fn send_ping(&self);

    /// Returns the state in the node's last message.
    fn get_report(&self) -> Option<Report>;
}

#[derive(Clone, Copy)]
struct Ping {
    sent_at: Instant,
    /// When the first of the pings since the node's last message was sent.
    first_sent_at: Instant,
    /// A node that answers with this watermark is healthy. `None` if it has failed since.
    expected: Option<Timestamp>,
}

pub(super) struct Peer {
    pub node_id: String,
    pub link: Arc<dyn Link>,
    latency: TargetLatency,
    is_suspected: AtomicBool,
    /// Whether it has failed, in a way that load does not explain, since it was last healthy.
    has_failed: AtomicBool,
    last_ping: Mutex<Option<Ping>>,
}

impl AsRef<TargetLatency> for Peer {
    fn as_ref(&self) -> &TargetLatency {
        &self.latency
    }
}

impl Peer {
    pub fn new(node_id: String, link: Arc<dyn Link>) -> Self {
        Self {
            node_id,
            link,
            latency: TargetLatency::default(),
            is_suspected: AtomicBool::new(false),
            has_failed: AtomicBool::new(false),
            last_ping: Mutex::default(),
        }
    }

    /// Makes searches avoid the node until it has answered a later ping and is not slow.
    pub fn suspect(&self) {
        if !self.is_suspected.swap(true, Ordering::Relaxed)
            && let Some(ping) = &mut *self.last_ping.lock()
        {
            ping.expected = None;
        }
    }

    /// Suspects the node, and counts it as down until it has recovered.
    pub fn mark_failed(&self) {
        self.has_failed.store(true, Ordering::Relaxed);
        self.suspect();
    }

    /// Returns whether the node has failed or stayed silent, rather than only been slow.
    pub fn is_down(&self, now: Instant) -> bool {
        let is_ignored = |ping: Ping| {
            now >= ping.first_sent_at + PING_RESPONSE_TIMEOUT
                && !self.has_answered_since(ping.first_sent_at)
        };
        self.is_suspected.load(Ordering::Relaxed)
            && (self.has_failed.load(Ordering::Relaxed)
                || self.last_ping.lock().is_some_and(is_ignored))
    }

    /// Returns whether the node is free of suspicion. If not, tests whether it has reached
    /// `usual_watermark`, for later calls.
    pub fn check_health(&self, usual_watermark: Timestamp, now: Instant) -> bool {
        if !self.is_suspected.load(Ordering::Relaxed) {
            return true;
        }
        let mut last_ping = self.last_ping.lock();
        if let Some(ping) = *last_ping {
            let has_recovered = self.link.get_report().is_some_and(|report| {
                report.received_at >= ping.sent_at
                    && ping
                        .expected
                        .is_some_and(|value| report.watermark.covers(value))
            });
            if has_recovered && self.latency.is_slow(now.into_std()) {
                return false;
            }
            if has_recovered || now < ping.sent_at + PING_INTERVAL {
                self.is_suspected.store(!has_recovered, Ordering::Relaxed);
                self.has_failed.fetch_and(!has_recovered, Ordering::Relaxed);
                return has_recovered;
            }
        }
        let unanswered = last_ping.filter(|ping| !self.has_answered_since(ping.first_sent_at));
        *last_ping = Some(Ping {
            sent_at: now,
            first_sent_at: unanswered.map_or(now, |ping| ping.first_sent_at),
            expected: Some(usual_watermark),
        });
        self.link.send_ping();
        false
    }

    /// Returns whether a message from the node has arrived at or after `time`.
    pub fn has_answered_since(&self, time: Instant) -> bool {
        self.link
            .get_report()
            .is_some_and(|report| report.received_at >= time)
    }
}
