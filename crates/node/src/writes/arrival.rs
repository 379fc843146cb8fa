//! The [`Arrival`] of a write whose caller set no `request_id`.

use std::time::Duration;

use tidegate_log::host::read_boot_time;
use tidegate_log::{Arrival, ArrivalClock, LogTime, MIN_STALL_DURATION};
use tidegate_proto::{self as proto, WriteOptions, request};

use crate::Node;

fn encode_position(position: LogTime) -> proto::LogTime {
    proto::LogTime {
        clock_id: position.clock_id,
        time_ms: position.time_ms,
        is_fault_start: position.is_fault_start,
    }
}

fn decode_position(position: proto::LogTime) -> LogTime {
    LogTime {
        clock_id: position.clock_id,
        time_ms: position.time_ms,
        is_fault_start: position.is_fault_start,
    }
}

/// Returns `None` if the caller's `request_id` makes late copies harmless.
pub(super) fn find_arrival(clock: &ArrivalClock, options: &WriteOptions) -> Option<Arrival> {
    match options.arrival.map(decode_position) {
        Some(position) => {
            let now = read_boot_time();
            let position = clock.receive_position(position, now, now);
            Some(Arrival::from_position(position, now))
        }
        None if options.request_id.is_empty() => Some(clock.create_arrival(read_boot_time())),
        None => None,
    }
}

/// Returns the `arrival` of the writes without a `request_id` that the node began to read at
/// `received_at`, if it has stalled since.
pub(super) fn find_stalled_arrival(
    clock: &ArrivalClock,
    received_at: Duration,
) -> Option<proto::LogTime> {
    clock
        .locate_stall(received_at, read_boot_time())
        .map(encode_position)
}

/// Returns whether `options` has an arrival that shows no delay on the way to the next node.
pub(crate) fn has_unanchored_arrival(options: &WriteOptions) -> bool {
    let position = options.arrival.map(decode_position);
    position.is_some_and(|position| !position.is_anchored())
}

impl Node {
    /// Returns the clock to which the server reports its polls.
    pub fn get_arrival_clock(&self) -> &ArrivalClock {
        match self {
            Self::Log(node) => node.replica.log.get_arrival_clock(),
            Self::Index(node) => node.get_arrival_clock(),
        }
    }

    /// Moves the `arrival` of a proxied write in `request` past the transfer that began at `transfer_start`.
    pub fn receive_write_arrival(&self, request: &mut request::Body, transfer_start: Duration) {
        let options = request.get_write_options_mut();
        if let Some(arrival) = options.and_then(|options| options.arrival.as_mut()) {
            let (clock, sent) = (self.get_arrival_clock(), decode_position(*arrival));
            *arrival =
                encode_position(clock.receive_position(sent, transfer_start, read_boot_time()));
        }
    }

    /// Sets the `arrival` of `request` if it is a write that this node will proxy, or if the node has
    /// stalled since it began to read it, at `received_at` on the boot clock. A long `key_wait`, for
    /// the verification of its key, counts as a stall.
    pub fn set_write_arrival(
        &self,
        request: &mut request::Body,
        received_at: Option<Duration>,
        key_wait: Duration,
    ) {
        let options = request.get_write_options_mut();
        let Some(options) = options.filter(|options| options.request_id.is_empty()) else {
            return;
        };
        let (clock, now) = (self.get_arrival_clock(), read_boot_time());
        let received_at = received_at.unwrap_or(now);
        let stall_start = clock.find_stall_start(received_at, now);
        let wait_start = (key_wait >= MIN_STALL_DURATION).then_some(received_at);
        let fault_start = stall_start.into_iter().chain(wait_start).min();
        options.arrival = fault_start
            .map(|time| LogTime {
                is_fault_start: true,
                ..clock.locate_time(time, now)
            })
            .or_else(|| {
                matches!(self, Self::Index(_))
                    .then(|| clock.locate_time(now + clock.get_round_trip(), now))
            })
            .map(encode_position);
    }
}
