//! The bounded queue of commands that have not been sent to Raft or to the leader.
//!
//! A command that expires here was certainly not applied.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidegate_core::command::CommandOutcome;
use tidegate_core::{Error, Result, WriteLimit};
use tokio::sync::{Notify, oneshot};

use crate::batch::{BatchPart, CommandBatch};
use crate::host::read_boot_time;
use crate::raft_types::CommandResults;
use crate::transport::RequestError;

/// A 32 MiB JSON request of one-digit components encodes to twice its size.
pub(crate) const MAX_COMMAND_BYTES: usize = 96 << 20;
/// A batch of this size is sent without waiting for more commands.
const FULL_BATCH_BYTES: usize = 1 << 20;
/// A paced batch takes this many commands, or the queue's divided by `PACED_QUEUE_DIVISOR`.
const MIN_PACED_COMMANDS: usize = 192;
const PACED_QUEUE_DIVISOR: usize = 64;
/// A queue of this size refuses further commands.
const MAX_QUEUE_BYTES: usize = 64 << 20;
/// The memory that a pending write takes besides its command.
const PENDING_OVERHEAD_BYTES: usize = 256;
const RETRY_AFTER_MS: u32 = 50;

pub(crate) type BatchOutcome = std::result::Result<CommandResults, RequestError>;

/// Who waits for a pending part.
pub(crate) enum Waiter {
    /// A caller on this node, with one command.
    Local(oneshot::Sender<Result<CommandOutcome>>),
    /// Another node, which retries by itself.
    Remote(oneshot::Sender<BatchOutcome>),
}

/// Commands that wait for their results.
pub(crate) struct Pending {
    pub(crate) part: BatchPart,
    pub(crate) deadline: Instant,
    /// `None` once the waiter has been answered.
    pub(crate) waiter: Option<Waiter>,
    /// Present for a caller on this node.
    admission: Option<Admission>,
}

/// Counts a command as outstanding until it is dropped.
struct Admission {
    admitted_at: Duration,
    _reference: Arc<()>,
}

impl Pending {
    /// Returns when a caller on this node queued the part, on the boot clock.
    pub(crate) fn get_admission_time(&self) -> Option<Duration> {
        Some(self.admission.as_ref()?.admitted_at)
    }

    /// Answers with the next results of the batch that held this part.
    pub(crate) fn complete(self, results: &mut impl Iterator<Item = Result<CommandOutcome>>) {
        let mut own_results = results.take(self.part.get_command_count());
        // A send fails only if the waiter has stopped waiting.
        match self.waiter {
            Some(Waiter::Local(sender)) => drop(own_results.next().map(|r| sender.send(r))),
            Some(Waiter::Remote(sender)) => drop(sender.send(Ok(own_results.collect()))),
            None => own_results.for_each(drop),
        }
    }

    pub(crate) fn fail(&mut self, error: Error) {
        match self.waiter.take() {
            Some(Waiter::Local(sender)) => drop(sender.send(Err(error))),
            Some(Waiter::Remote(sender)) => drop(sender.send(Err(error.into()))),
            None => {}
        }
    }

    /// Tells a remote waiter that this node is not the leader. Returns whether the part is still
    /// pending.
    fn refuse_if_remote(&mut self) -> bool {
        let remote = self.waiter.take_if(|w| matches!(w, Waiter::Remote(_)));
        if let Some(Waiter::Remote(sender)) = remote {
            drop(sender.send(Err(RequestError::NotLeader)));
        }
        self.waiter.is_some()
    }

    /// Fails the part if its deadline has passed. Returns whether it is still pending.
    fn expire_unsent(&mut self, now: Instant) -> bool {
        if self.deadline <= now {
            let message = "no leader accepted the write within the timeout";
            self.fail(Error::unavailable(message).with_retry_after_ms(RETRY_AFTER_MS));
        }
        self.waiter.is_some()
    }
}

#[derive(Default)]
struct State {
    items: VecDeque<Pending>,
    part_bytes: usize,
    /// The proposer is woken when `part_bytes` reaches this.
    wakeup_bytes: Option<usize>,
    is_closed: bool,
    write_limit: WriteLimit,
    /// Each [`Admission`] holds a reference.
    outstanding: Arc<()>,
}

impl State {
    fn retain(&mut self, is_retained: impl FnMut(&mut Pending) -> bool) {
        self.items.retain_mut(is_retained);
        self.part_bytes = self.items.iter().map(|item| item.part.get_size()).sum();
    }

    fn count_outstanding(&self) -> usize {
        Arc::strong_count(&self.outstanding) - 1
    }

    fn admit_command(&mut self) -> Result<Admission> {
        let (now, outstanding_count) = (read_boot_time(), self.count_outstanding());
        if !self.write_limit.admit(now, outstanding_count) {
            let message = "writes arrive faster than the log commits them";
            return Err(Error::overloaded(message, RETRY_AFTER_MS));
        }
        Ok(Admission {
            admitted_at: now,
            _reference: self.outstanding.clone(),
        })
    }

    fn get_size(&self) -> usize {
        self.part_bytes + self.items.len() * PENDING_OVERHEAD_BYTES
    }
}

/// Any thread adds commands; only the proposer takes them.
#[derive(Default)]
pub(crate) struct CommandQueue {
    state: Mutex<State>,
    wakeup: Notify,
}

impl CommandQueue {
    pub(crate) fn push_command(
        &self,
        command: Bytes,
        deadline: Instant,
    ) -> Result<oneshot::Receiver<Result<CommandOutcome>>> {
        if command.len() > MAX_COMMAND_BYTES {
            return Err(Error::invalid_argument(format!(
                "the write encodes to {} bytes; the limit is {MAX_COMMAND_BYTES}",
                command.len()
            )));
        }
        let (sender, receiver) = oneshot::channel();
        self.push(BatchPart::Command(command), deadline, Waiter::Local(sender))?;
        Ok(receiver)
    }

    pub(crate) fn push_batch(
        &self,
        batch: CommandBatch,
        deadline: Instant,
    ) -> Result<oneshot::Receiver<BatchOutcome>> {
        let (sender, receiver) = oneshot::channel();
        self.push(BatchPart::Batch(batch), deadline, Waiter::Remote(sender))?;
        Ok(receiver)
    }

    fn push(&self, part: BatchPart, deadline: Instant, waiter: Waiter) -> Result<()> {
        let mut state = self.state.lock();
        if state.is_closed {
            return Err(make_stopping_error());
        }
        if state.get_size() >= MAX_QUEUE_BYTES {
            let message = format!("the write queue is full ({MAX_QUEUE_BYTES} bytes)");
            return Err(Error::overloaded(message, RETRY_AFTER_MS));
        }
        let admission = match waiter {
            Waiter::Local(_) => Some(state.admit_command()?),
            Waiter::Remote(_) => None,
        };
        state.part_bytes += part.get_size();
        state.items.push_back(Pending {
            admission,
            part,
            deadline,
            waiter: Some(waiter),
        });
        self.wake_proposer_if_due(state);
        Ok(())
    }

    /// Returns `items`, which were certainly not applied, to the front of the queue. Other nodes'
    /// batches go back to those nodes instead.
    pub(crate) fn requeue(&self, mut items: Vec<Pending>) {
        items.retain_mut(Pending::refuse_if_remote);
        let mut state = self.state.lock();
        for item in items.into_iter().rev() {
            state.part_bytes += item.part.get_size();
            state.items.push_front(item);
        }
        self.wake_proposer_if_due(state);
    }

    /// Waits until the queue holds a command.
    pub(crate) async fn wait_for_command(&self) {
        self.wait_for_bytes(1).await;
    }

    /// Waits until the queue holds a full batch.
    pub(crate) async fn wait_for_full_batch(&self) {
        self.wait_for_bytes(FULL_BATCH_BYTES).await;
    }

    /// Takes the oldest commands, up to a full batch. Other nodes' batches are never forwarded
    /// again, so they are taken only if `is_leader`.
    ///
    /// With `is_paced`, a batch takes only a small part of a long queue: the newest commands, which
    /// can still be on time. That queue is no sign of overload, so the write limit starts anew.
    pub(crate) fn take_batch(&self, now: Instant, is_leader: bool, is_paced: bool) -> Vec<Pending> {
        let mut state = self.state.lock();
        let mut max_command_count = usize::MAX;
        if is_paced {
            let counts = state.items.iter().map(|item| item.part.get_command_count());
            max_command_count = MIN_PACED_COMMANDS.max(counts.sum::<usize>() / PACED_QUEUE_DIVISOR);
            state.write_limit = WriteLimit::default();
        }
        let (mut batch_bytes, mut command_count) = (0, 0);
        let has_room = |item: &&Pending| {
            let has_room = batch_bytes < FULL_BATCH_BYTES && command_count < max_command_count;
            command_count += item.part.get_command_count();
            batch_bytes += if has_room { item.part.get_size() } else { 0 };
            has_room
        };
        let range = if is_paced {
            let item_count = state.items.iter().rev().take_while(has_room).count();
            state.items.len() - item_count..state.items.len()
        } else {
            0..state.items.iter().take_while(has_room).count()
        };
        state.part_bytes -= batch_bytes;
        let mut items: Vec<_> = state.items.drain(range).collect();
        drop(state);
        items.retain_mut(|item| item.expire_unsent(now) && (is_leader || item.refuse_if_remote()));
        items
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.state.lock().items.is_empty()
    }

    /// Tells the write limit that `items` have just been applied.
    pub(crate) fn record_applied(&self, items: &[Pending]) {
        let admissions = items.iter().filter_map(Pending::get_admission_time);
        if let Some(newest) = admissions.clone().max() {
            let (now, command_count) = (read_boot_time(), admissions.count());
            let mut state = self.state.lock();
            let outstanding_count = state.count_outstanding();
            let latency = now.saturating_sub(newest);
            (state.write_limit).record_results(now, command_count, latency, outstanding_count);
        }
    }

    /// Fails the commands whose deadline has passed.
    pub(crate) fn expire(&self, now: Instant) {
        self.state.lock().retain(|item| item.expire_unsent(now));
    }

    /// Fails all queued and future commands.
    pub(crate) fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.retain(|item| {
            item.fail(make_stopping_error());
            false
        });
    }

    pub(crate) fn get_size(&self) -> usize {
        self.state.lock().get_size()
    }

    async fn wait_for_bytes(&self, byte_count: usize) {
        loop {
            {
                let mut state = self.state.lock();
                if state.part_bytes >= byte_count {
                    return;
                }
                state.wakeup_bytes = Some(byte_count);
            }
            self.wakeup.notified().await;
        }
    }

    fn wake_proposer_if_due(&self, mut state: parking_lot::MutexGuard<'_, State>) {
        let part_bytes = state.part_bytes;
        let is_due = state.wakeup_bytes.take_if(|b| *b <= part_bytes).is_some();
        drop(state);
        if is_due {
            self.wakeup.notify_one();
        }
    }
}

fn make_stopping_error() -> Error {
    Error::unavailable("the node is stopping")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paced_batches_take_the_newest_part_of_the_queue() {
        let (queue, now) = (CommandQueue::default(), Instant::now());
        let get_deadline = |number: usize| now + Duration::from_secs(number as u64);
        let push_command = |number| queue.push_command("x".into(), get_deadline(number));
        let command_count = PACED_QUEUE_DIVISOR * 200;
        let _receivers: Vec<_> = (1..=command_count).map(push_command).collect();
        let batch = queue.take_batch(now, true, true);
        let expected_deadlines = (command_count - 199..=command_count).map(get_deadline);
        assert!(
            batch
                .iter()
                .map(|item| item.deadline)
                .eq(expected_deadlines)
        );
        while queue.take_batch(now, true, true).len() > MIN_PACED_COMMANDS {}
        assert_eq!(queue.take_batch(now, true, true).len(), MIN_PACED_COMMANDS);
        assert!(queue.take_batch(now, true, false).len() > 10_000);
        assert!(queue.is_empty());
    }
}
