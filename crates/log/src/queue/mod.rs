//! The bounded queue of commands that have not been sent to Raft or to the leader.
//!
//! A command that expires here was certainly not applied.

mod pending;
mod state;

use std::sync::Arc;
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tidegate_core::{Error, Result};
use tokio::sync::{Notify, oneshot};

pub(crate) use self::pending::{Pending, Waiter};
use self::state::{BatchCost, FULL_BATCH_BYTES, QueueState};
use crate::batch::BatchPart;
use crate::host::read_boot_time;

/// A 32 MiB JSON request of one-digit components encodes to twice its size.
pub(crate) const MAX_COMMAND_BYTES: usize = 96 << 20;
pub(crate) const RETRY_AFTER_MS: u32 = 50;

type Condition = fn(&QueueState) -> bool;

#[derive(Default)]
struct Inner {
    state: QueueState,
    /// What the proposer waits for.
    wakeup_condition: Option<Condition>,
    is_closed: bool,
}

/// Any thread adds commands; only the proposer takes them.
#[derive(Clone, Default)]
pub(crate) struct CommandQueue {
    inner: Arc<Mutex<Inner>>,
    wakeup: Arc<Notify>,
}

/// The cost of a batch in flight, released on drop.
pub(crate) struct CostGuard {
    queue: CommandQueue,
    cost: BatchCost,
}

impl Drop for CostGuard {
    fn drop(&mut self) {
        let mut inner = self.queue.inner.lock();
        inner.state.release_cost(self.cost);
        self.queue.wake_proposer_if_due(inner);
    }
}

impl CommandQueue {
    /// Queues `part`, and returns the receiver of the waiter that `create_waiter` makes.
    pub(crate) fn push<T>(
        &self,
        part: BatchPart,
        deadline: Instant,
        create_waiter: fn(oneshot::Sender<T>) -> Waiter,
    ) -> Result<oneshot::Receiver<T>> {
        let (sender, receiver) = oneshot::channel();
        let item = Pending {
            part,
            deadline,
            waiter: Some(create_waiter(sender)),
            queued_at: read_boot_time(),
        };
        let mut inner = self.inner.lock();
        if inner.is_closed {
            return Err(make_stopping_error());
        }
        inner.state.admit(item)?;
        self.wake_proposer_if_due(inner);
        Ok(receiver)
    }

    /// Returns `items`, which were certainly not applied, to the front of the queue. Other nodes'
    /// batches go back to those nodes instead.
    pub(crate) fn requeue(&self, mut items: Vec<Pending>) {
        items.retain_mut(Pending::refuse_if_remote);
        let mut inner = self.inner.lock();
        for item in items.into_iter().rev() {
            inner.state.push_front(item);
        }
        self.wake_proposer_if_due(inner);
    }

    /// Waits until the queue holds a command.
    pub(crate) async fn wait_for_command(&self) {
        self.wait_until(|state| state.count_queued_bytes() > 0)
            .await;
    }

    /// Waits while the cost in flight holds back every queued command.
    pub(crate) async fn wait_for_capacity(&self) {
        self.wait_until(|state| {
            state.count_sendable_bytes() > 0 || state.count_queued_bytes() == 0
        })
        .await;
    }

    /// Waits until a full batch can be sent.
    pub(crate) async fn wait_for_full_batch(&self) {
        self.wait_until(|state| state.count_sendable_bytes() >= FULL_BATCH_BYTES)
            .await;
    }

    /// Takes the oldest commands. The caller keeps the guard until their outcome. Other nodes'
    /// batches are never forwarded again, so they are taken only if `is_leader`.
    pub(crate) fn take_batch(&self, now: Instant, is_leader: bool) -> (Vec<Pending>, CostGuard) {
        let (mut items, cost) = self
            .inner
            .lock()
            .state
            .take_batch(read_boot_time(), is_leader);
        items.retain_mut(|item| item.expire_unsent(now) && (is_leader || item.refuse_if_remote()));
        let queue = self.clone();
        (items, CostGuard { queue, cost })
    }

    /// Fails the commands whose deadline has passed.
    pub(crate) fn expire(&self, now: Instant) {
        self.inner
            .lock()
            .state
            .retain(|item| item.expire_unsent(now));
    }

    /// Fails all queued commands with `error`.
    pub(crate) fn fail_all(&self, error: &Error) {
        self.inner.lock().state.retain(|item| {
            item.fail(error.clone());
            false
        });
    }

    /// Fails all queued and future commands.
    pub(crate) fn close(&self) {
        self.inner.lock().is_closed = true;
        self.fail_all(&make_stopping_error());
    }

    pub(crate) fn get_size(&self) -> usize {
        self.inner.lock().state.count_queued_bytes()
    }

    async fn wait_until(&self, is_met: Condition) {
        loop {
            {
                let mut inner = self.inner.lock();
                if is_met(&inner.state) {
                    return;
                }
                inner.wakeup_condition = Some(is_met);
            }
            self.wakeup.notified().await;
        }
    }

    fn wake_proposer_if_due(&self, mut inner: MutexGuard<'_, Inner>) {
        if inner
            .wakeup_condition
            .is_some_and(|is_met| is_met(&inner.state))
        {
            inner.wakeup_condition = None;
            drop(inner);
            self.wakeup.notify_one();
        }
    }
}

fn make_stopping_error() -> Error {
    Error::unavailable("the node is stopping")
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Takes batches of which no command is sent, with more cost in total than may be in flight.
    fn check_unsent_batches<T>(timeout: Duration, create_waiter: fn(oneshot::Sender<T>) -> Waiter) {
        let (queue, now) = (CommandQueue::default(), Instant::now());
        for batch_index in 0..10 {
            let part = BatchPart::Command(vec![0; FULL_BATCH_BYTES].into());
            let mut receiver = queue.push(part, now + timeout, create_waiter).unwrap();
            assert!(queue.take_batch(now, false).0.is_empty());
            assert!(receiver.try_recv().is_ok(), "batch {batch_index} is stuck");
        }
    }

    #[test]
    fn expired_commands_release_their_cost() {
        check_unsent_batches(Duration::ZERO, Waiter::Local);
    }

    #[test]
    fn forwarded_batches_that_a_deposed_leader_refuses_release_their_cost() {
        check_unsent_batches(Duration::from_secs(1), Waiter::Remote);
    }
}
