//! What to do with a read that the local indexes do not cover.
//!
//! The decision is a pure function, so tests and simulations supply time and state.

use std::time::Duration;

use tidegate_proto::OnLag;

/// Longest wait for catch-up before forwarding. It leaves most of the 50 ms latency target for the
/// forwarded attempt and one hedge.
pub const SHORT_WAIT: Duration = Duration::from_millis(10);

/// A lagging read and the state of its node.
#[derive(Clone, Copy, Debug)]
pub struct LaggingRead {
    /// The caller's choice.
    pub on_lag: OnLag,
    /// Whether another node forwarded the read here.
    pub is_forwarded: bool,
    /// Whether this node has already tried to forward the read.
    pub has_tried_forwarding: bool,
    /// Time since the read arrived.
    pub elapsed: Duration,
    /// The read's timeout, measured from its arrival.
    pub timeout: Duration,
    /// Estimated time until the local indexes cover the read.
    pub expected_wait: Duration,
    /// Whether the read has, or can get, an entry in the wait queue.
    pub can_queue: bool,
}

/// The next step for a lagging read. No step answers from the local indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// Wait for at most this long, then decide again.
    Wait(Duration),
    /// Send the read to another replica.
    Forward,
    /// Answer `NOT_READY`.
    Refuse,
}

/// Decides the next step: a short wait if that is likely to suffice, then one forward, then a wait
/// until the timeout.
pub fn decide(read: &LaggingRead) -> Decision {
    let remaining = read.timeout.saturating_sub(read.elapsed);
    if read.on_lag == OnLag::Fail || remaining.is_zero() {
        return Decision::Refuse;
    }
    if read.on_lag == OnLag::Auto || read.is_forwarded {
        let short_wait = SHORT_WAIT
            .min(read.timeout / 2)
            .saturating_sub(read.elapsed);
        if read.can_queue && read.expected_wait < short_wait {
            return Decision::Wait(short_wait);
        }
        // The forwarding node has other replicas to try, and a queue of its own.
        if read.is_forwarded {
            return Decision::Refuse;
        }
        if !read.has_tried_forwarding {
            return Decision::Forward;
        }
    }
    if read.can_queue {
        Decision::Wait(remaining)
    } else {
        Decision::Refuse
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const NEW_READ: LaggingRead = LaggingRead {
        on_lag: OnLag::Auto,
        is_forwarded: false,
        has_tried_forwarding: false,
        elapsed: Duration::ZERO,
        timeout: SECOND,
        expected_wait: Duration::ZERO,
        can_queue: true,
    };

    #[test]
    fn auto_waits_briefly_then_forwards_then_waits_until_the_timeout() {
        let mut read = NEW_READ;
        assert_eq!(decide(&read), Decision::Wait(SHORT_WAIT));
        read.elapsed = SHORT_WAIT;
        assert_eq!(decide(&read), Decision::Forward);
        read.has_tried_forwarding = true;
        assert_eq!(decide(&read), Decision::Wait(SECOND - SHORT_WAIT));
        read.elapsed = SECOND;
        assert_eq!(decide(&read), Decision::Refuse);
    }

    #[test]
    fn long_lag_or_a_full_queue_skips_the_short_wait() {
        assert_eq!(
            decide(&LaggingRead {
                expected_wait: 2 * SECOND,
                ..NEW_READ
            }),
            Decision::Forward
        );
        let full = LaggingRead {
            can_queue: false,
            ..NEW_READ
        };
        assert_eq!(decide(&full), Decision::Forward);
        assert_eq!(
            decide(&LaggingRead {
                has_tried_forwarding: true,
                ..full
            }),
            Decision::Refuse
        );
    }

    #[test]
    fn a_short_timeout_leaves_time_to_forward() {
        let read = LaggingRead {
            timeout: SHORT_WAIT,
            ..NEW_READ
        };
        assert_eq!(decide(&read), Decision::Wait(SHORT_WAIT / 2));
    }

    #[test]
    fn options_are_respected_in_every_state() {
        for state in 0..32 {
            let is_set = |bit: u32| state >> bit & 1 == 1;
            let read = LaggingRead {
                is_forwarded: is_set(0),
                has_tried_forwarding: is_set(1),
                can_queue: is_set(2),
                elapsed: if is_set(3) {
                    SHORT_WAIT
                } else {
                    Duration::ZERO
                },
                expected_wait: if is_set(4) { SECOND } else { Duration::ZERO },
                ..NEW_READ
            };
            assert_eq!(
                decide(&LaggingRead {
                    on_lag: OnLag::Fail,
                    ..read
                }),
                Decision::Refuse
            );
            assert_ne!(
                decide(&LaggingRead {
                    on_lag: OnLag::Wait,
                    ..read
                }),
                Decision::Forward
            );
            match decide(&read) {
                Decision::Forward => assert!(!read.is_forwarded && !read.has_tried_forwarding),
                Decision::Wait(duration) => {
                    assert!(read.can_queue && read.elapsed + duration <= SECOND)
                }
                Decision::Refuse => {}
            }
        }
    }
}
