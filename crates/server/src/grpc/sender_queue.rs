//! Ends a `Multiplex` stream at a write that flow control may have kept in its sender during a stall.
//!
//! Such a write can arrive after the stream has been idle, so the node cannot date it. That matters
//! only without a `request_id`. Streams that have no such write continue.

use std::time::Duration;

use prost::Message;
use tidegate_core::{Error, Result};
use tidegate_log::ArrivalClock;
use tidegate_log::host::read_boot_time;
use tidegate_proto::Request;
use tidegate_proto::wire::{BatchKind, EncodedRequest};

use super::decode::decode_message;
use crate::transport::{BlockingStall, MIN_RECEIVE_WINDOW_BYTES};

/// The fields of a `WriteRequest` that show whether it depends on its time of receipt.
#[derive(Message)]
struct WriteOutline {
    #[prost(message, tag = 15)]
    options: Option<OptionsOutline>,
}

#[derive(Message)]
struct OptionsOutline {
    #[prost(string, tag = 2)]
    request_id: String,
    #[prost(bytes = "vec", optional, tag = 14)]
    arrival: Option<Vec<u8>>,
}

/// Tracks whether the sender of one stream may have been blocked during a stall.
#[derive(Default)]
pub(super) struct SenderQueue {
    /// The start of the stream's latest backlog, on the boot clock.
    backlog_start: Duration,
    backlog_bytes: u64,
    /// The start of the first backlog that a stall has delayed and that may have filled a window.
    blocked_since: Option<Duration>,
    connection_stall: BlockingStall,
}

impl SenderQueue {
    pub(super) fn new(connection_stall: BlockingStall) -> Self {
        Self {
            connection_stall,
            ..Self::default()
        }
    }

    /// Records a frame of `size_bytes` in the backlog that began at `backlog_start`, and returns
    /// whether it may be older than that backlog.
    pub(super) fn record_frame(
        &mut self,
        clock: &ArrivalClock,
        backlog_start: Duration,
        size_bytes: usize,
    ) -> bool {
        // A backlog that began before the end of that stall is dated by it, or by an earlier one.
        if let Some(&blocked_at) = self.connection_stall.0.get()
            && clock
                .find_stall_start(backlog_start, read_boot_time())
                .is_none_or(|stall_start| stall_start > blocked_at)
        {
            return true;
        }
        if let Some(start) = self.blocked_since {
            return start != backlog_start;
        }
        if std::mem::replace(&mut self.backlog_start, backlog_start) != backlog_start {
            self.backlog_bytes = 0;
        }
        self.backlog_bytes += size_bytes as u64;
        if self.backlog_bytes >= MIN_RECEIVE_WINDOW_BYTES
            && clock
                .find_stall_start(backlog_start, read_boot_time())
                .is_some()
        {
            self.blocked_since = Some(backlog_start);
        }
        false
    }
}

/// Returns whether `request` is a write with neither a `request_id` nor another node's `arrival`.
fn needs_receipt_time(request: &EncodedRequest) -> Option<bool> {
    Some(match request.kind {
        Some(BatchKind::Write) => {
            let options = WriteOutline::decode(request.get_body()).ok()?.options;
            options.is_none_or(|options| options.request_id.is_empty() && options.arrival.is_none())
        }
        Some(_) => false,
        None => {
            let mut body = decode_message::<Request>("Request", &request.message)
                .ok()?
                .body?;
            let options = body.get_write_options_mut()?;
            options.request_id.is_empty() && options.arrival.is_none()
        }
    })
}

/// Fails if `request`, whose age is unknown, could undo a later write. An invalid one cannot.
pub(super) fn check_undated_request(request: &EncodedRequest) -> Result<()> {
    if needs_receipt_time(request) != Some(true) {
        return Ok(());
    }
    Err(Error::unavailable(format!(
        "request {} has no request_id and may have waited in its sender while the node was stalled, \
         so the unanswered requests were not applied; open a new stream, and set request_id on writes",
        request.id
    )))
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{
        DeleteCollectionRequest, Operation, RequestFrame, WriteOptions, WriteRequest, request, wire,
    };

    use super::*;

    #[test]
    fn frames_are_undated_only_after_a_large_backlog_of_a_stall() {
        let clock = ArrivalClock::default();
        let [stalled, later] = [1, 1 << 40].map(Duration::from_secs);
        let (mut small, mut large, mut unstalled) =
            <(SenderQueue, SenderQueue, SenderQueue)>::default();
        for start in [stalled, later] {
            assert!(!unstalled.record_frame(&clock, start, 1 << 20));
        }
        clock.record_poll(Duration::ZERO);
        for _ in 0..3 {
            assert!(!small.record_frame(&clock, stalled, 100));
            assert!(!large.record_frame(&clock, stalled, MIN_RECEIVE_WINDOW_BYTES as usize / 2));
        }
        assert!(!small.record_frame(&clock, later, 100));
        assert!(large.record_frame(&clock, later, 100));
    }

    #[test]
    fn a_small_frame_is_undated_after_a_stall_that_filled_its_connection() {
        let (clock, stall) = (ArrivalClock::default(), BlockingStall::default());
        let mut queue = SenderQueue::new(stall.clone());
        // The stalls last from 0 s to 10 s, and from 10.1 s to 20 s.
        for time_ms in [0, 10_000, 10_100, 20_000] {
            clock.record_poll(Duration::from_millis(time_ms));
        }
        let mut list_undated = || {
            [5_000, 10_050, 15_000, 25_000]
                .map(|time_ms| queue.record_frame(&clock, Duration::from_millis(time_ms), 100))
        };
        assert_eq!(list_undated(), [false; 4]);
        stall.0.set(Duration::ZERO).unwrap();
        assert_eq!(list_undated(), [false, true, true, true]);
    }

    #[test]
    fn only_writes_without_a_request_id_or_an_arrival_are_refused() {
        let identified = WriteOptions {
            request_id: "id".into(),
            ..WriteOptions::default()
        };
        let proxied = WriteOptions {
            arrival: Some(Default::default()),
            ..WriteOptions::default()
        };
        let mut bodies = vec![request::Body::Get(Default::default())];
        for options in [None, Some(identified), Some(proxied)] {
            let write = WriteRequest {
                options: options.clone(),
                ..WriteRequest::default()
            };
            let collection = "notes".into();
            bodies.push(write.into_body());
            bodies.push(
                DeleteCollectionRequest {
                    collection,
                    options,
                }
                .into_body(),
            );
        }
        let requests = (0..).zip(bodies).map(|(id, body)| Request {
            id,
            body: Some(body),
        });
        let frame = RequestFrame {
            requests: requests.collect(),
        };
        let mut refused_ids = Vec::new();
        wire::split_frame(&frame.encode_to_vec().into(), |request| {
            refused_ids.extend(check_undated_request(&request).err().map(|_| request.id));
        })
        .unwrap();
        assert_eq!(refused_ids, [1, 2]);
    }
}
