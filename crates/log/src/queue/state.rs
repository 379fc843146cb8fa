//! The write admission rule. It performs no I/O; times are arguments, on the boot clock.
//!
//! The cost of the commands in flight is bounded, so any bottleneck behind the queue shows as time
//! in the queue. The leader refuses small writes while that queue is both persistent and slow.
//! Replication latency and stalls refuse nothing. See `journal/decisions/log/write-admission.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tidegate_core::{Error, Result};

use super::{Pending, RETRY_AFTER_MS};
use crate::batch::BatchPart;

/// A batch of this size is sent without waiting for more commands.
pub(super) const FULL_BATCH_BYTES: usize = 1 << 20;
/// The cost of a command is its size in bytes plus this.
const COMMAND_COST: usize = 512;
/// A class sends nothing while it has this cost in flight.
const MAX_IN_FLIGHT_COST: usize = 6 << 20;
/// A class with this cost queued refuses further commands on any node.
const MAX_QUEUED_COST: usize = 64 << 20;
/// Commands of this mean size are bulk commands, which wait behind the small ones.
const MIN_BULK_COMMAND_BYTES: usize = 128 << 10;
/// The leader is overloaded once its batches have not emptied the queue for this long, and until it
/// has refused nothing for this long.
const OVERLOAD_INTERVAL: Duration = Duration::from_millis(500);
/// An overloaded leader refuses small commands while the oldest has been queued for longer.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(10);

const SMALL: usize = 0;
const BULK: usize = 1;

/// The cost of a batch in each class.
pub(crate) type BatchCost = [usize; 2];

#[derive(Default)]
struct Class {
    items: VecDeque<Pending>,
    queued_bytes: usize,
    queued_command_count: usize,
    in_flight_cost: usize,
}

impl Class {
    fn get_queued_cost(&self) -> usize {
        self.queued_bytes + self.queued_command_count * COMMAND_COST
    }

    fn can_send(&self) -> bool {
        self.in_flight_cost < MAX_IN_FLIGHT_COST
    }

    fn insert(&mut self, index: usize, item: Pending) {
        self.queued_bytes += item.part.get_size();
        self.queued_command_count += item.part.get_command_count();
        self.items.insert(index, item);
    }

    fn pop_oldest(&mut self) -> Option<Pending> {
        let item = self.items.pop_front()?;
        self.queued_bytes -= item.part.get_size();
        self.queued_command_count -= item.part.get_command_count();
        Some(item)
    }
}

#[derive(Default)]
pub(super) struct QueueState {
    classes: [Class; 2],
    /// Since when each of the leader's batches has left small commands in the queue.
    backlogged_since: Option<Duration>,
    overloaded_until: Duration,
}

impl QueueState {
    /// Queues `item`, or returns `OVERLOADED`.
    pub(super) fn admit(&mut self, item: Pending) -> Result<()> {
        let (now, class_index) = (item.queued_at, classify_part(&item.part));
        let class = &mut self.classes[class_index];
        if class.get_queued_cost() >= MAX_QUEUED_COST {
            let message = format!("the write queue is full ({MAX_QUEUED_COST} bytes)");
            return Err(Error::overloaded(message, RETRY_AFTER_MS));
        }
        if class_index == SMALL
            && now < self.overloaded_until
            && class
                .items
                .front()
                .is_some_and(|oldest| now > oldest.queued_at + MAX_QUEUE_TIME)
        {
            self.overloaded_until = now + OVERLOAD_INTERVAL;
            let message = "writes arrive faster than the log commits them";
            return Err(Error::overloaded(message, RETRY_AFTER_MS));
        }
        class.insert(class.items.len(), item);
        Ok(())
    }

    pub(super) fn push_front(&mut self, item: Pending) {
        self.classes[classify_part(&item.part)].insert(0, item);
    }

    /// Takes up to a full batch from each class that may send. Its cost is in flight until
    /// [`Self::release_cost`].
    pub(super) fn take_batch(
        &mut self,
        now: Duration,
        is_leader: bool,
    ) -> (Vec<Pending>, BatchCost) {
        let mut items = Vec::with_capacity(self.classes[SMALL].items.len().min(1024));
        let cost = self.classes.each_mut().map(|class| {
            let (initial_bytes, initial_cost) = (class.queued_bytes, class.get_queued_cost());
            while class.can_send()
                && initial_bytes - class.queued_bytes < FULL_BATCH_BYTES
                && let Some(item) = class.pop_oldest()
            {
                items.push(item);
            }
            let cost = initial_cost - class.get_queued_cost();
            class.in_flight_cost += cost;
            cost
        });
        if !is_leader {
            (self.backlogged_since, self.overloaded_until) = (None, Duration::ZERO);
        } else if self.classes[SMALL].items.is_empty() {
            self.backlogged_since = None;
        } else if now >= *self.backlogged_since.get_or_insert(now) + OVERLOAD_INTERVAL {
            self.overloaded_until = now + OVERLOAD_INTERVAL;
        }
        (items, cost)
    }

    pub(super) fn release_cost(&mut self, cost: BatchCost) {
        for (class, cost) in self.classes.iter_mut().zip(cost) {
            class.in_flight_cost -= cost;
        }
    }

    pub(super) fn retain(&mut self, mut is_retained: impl FnMut(&mut Pending) -> bool) {
        for class in &mut self.classes {
            class.items.retain_mut(|item| {
                let is_retained = is_retained(item);
                if !is_retained {
                    class.queued_bytes -= item.part.get_size();
                    class.queued_command_count -= item.part.get_command_count();
                }
                is_retained
            });
        }
    }

    pub(super) fn count_queued_bytes(&self) -> usize {
        self.classes.iter().map(|class| class.queued_bytes).sum()
    }

    pub(super) fn count_sendable_bytes(&self) -> usize {
        let classes = self.classes.iter().filter(|class| class.can_send());
        classes.map(|class| class.queued_bytes).sum()
    }
}

fn classify_part(part: &BatchPart) -> usize {
    match part.get_size() >= part.get_command_count() * MIN_BULK_COMMAND_BYTES {
        true => BULK,
        false => SMALL,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use bytes::Bytes;

    use super::*;

    fn create_item(size_bytes: usize, queued_at: Duration) -> Pending {
        static ZEROS: [u8; FULL_BATCH_BYTES] = [0; FULL_BATCH_BYTES];
        Pending {
            part: BatchPart::Command(Bytes::from_static(&ZEROS[..size_bytes])),
            deadline: Instant::now(),
            waiter: None,
            queued_at,
        }
    }

    #[derive(Debug, Default)]
    struct Outcome {
        committed_count: usize,
        refused_count: usize,
        max_latency: Duration,
    }

    /// Simulates 10 s of 3 KB writes with a batch every 4 ms, and returns the outcome of the last 7 s.
    /// The log commits 50 writes a millisecond, each after `latency_ms`, except in `stall_ms`.
    fn simulate(offered_per_ms: usize, latency_ms: u64, stall_ms: std::ops::Range<u64>) -> Outcome {
        let (mut state, mut outcome) = (QueueState::default(), Outcome::default());
        let mut in_flight = VecDeque::<(Duration, Vec<Pending>, BatchCost)>::new();
        let mut busy_until = Duration::ZERO;
        for now_ms in 0..10_000 {
            if now_ms == 3_000 {
                outcome = Outcome::default();
            }
            let now = Duration::from_millis(now_ms);
            for _ in 0..offered_per_ms {
                outcome.refused_count += usize::from(state.admit(create_item(3000, now)).is_err());
            }
            while !stall_ms.contains(&now_ms)
                && let Some((_, items, cost)) = in_flight.pop_front_if(|batch| batch.0 <= now)
            {
                state.release_cost(cost);
                outcome.committed_count += items.len();
                outcome.max_latency = outcome.max_latency.max(now - items[0].queued_at);
            }
            if now_ms % 4 == 0 && state.count_sendable_bytes() > 0 {
                let (items, cost) = state.take_batch(now, true);
                busy_until = busy_until.max(now) + Duration::from_micros(20) * items.len() as u32;
                in_flight.push_back((busy_until + Duration::from_millis(latency_ms), items, cost));
            }
        }
        outcome
    }

    #[test]
    fn overload_keeps_the_whole_capacity_at_a_bounded_latency() {
        for offered_per_ms in [60, 100, 200] {
            let outcome = simulate(offered_per_ms, 10, 0..0);
            assert!(outcome.committed_count > 7_000 * 49, "{outcome:?}");
            assert!(outcome.max_latency.as_millis() < 100, "{outcome:?}");
        }
    }

    #[test]
    fn replication_latency_and_a_stall_refuse_nothing() {
        assert_eq!(simulate(30, 45, 0..0).refused_count, 0);
        assert_eq!(simulate(15, 10, 4_000..4_900).refused_count, 0);
    }

    #[test]
    fn small_commands_pass_queued_bulk_commands() {
        let (mut state, now) = (QueueState::default(), Duration::ZERO);
        for _ in 0..20 {
            state.admit(create_item(FULL_BATCH_BYTES, now)).unwrap();
        }
        while state.count_sendable_bytes() > 0 {
            state.take_batch(now, true);
        }
        assert_eq!(state.classes[BULK].items.len(), 14);
        let later = now + 10 * OVERLOAD_INTERVAL;
        state.admit(create_item(100, later)).unwrap();
        let (items, _) = state.take_batch(later, true);
        assert!(items.iter().map(|item| item.queued_at).eq([later]));
    }
}
