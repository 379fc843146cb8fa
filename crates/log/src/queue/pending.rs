//! Commands that wait for their results, and the callers to answer.

use std::time::{Duration, Instant};

use tidegate_core::command::CommandOutcome;
use tidegate_core::{Error, Result};
use tokio::sync::oneshot;

use super::RETRY_AFTER_MS;
use crate::batch::BatchPart;
use crate::raft_types::CommandResults;
use crate::transport::RequestError;

/// Who waits for a pending part.
pub(crate) enum Waiter {
    /// A caller on this node, with one command and perhaps its preconditions.
    Local(oneshot::Sender<Result<CommandOutcome>>),
    /// A caller on this node, with several commands.
    LocalBatch(oneshot::Sender<Result<CommandResults>>),
    /// Another node, which retries by itself.
    Remote(oneshot::Sender<Result<CommandResults, RequestError>>),
}

/// Commands that wait for their results.
pub(crate) struct Pending {
    pub(crate) part: BatchPart,
    pub(crate) deadline: Instant,
    /// `None` once the waiter has been answered.
    pub(crate) waiter: Option<Waiter>,
    /// On the boot clock.
    pub(crate) queued_at: Duration,
}

impl Pending {
    /// Answers with the next results of the batch that held this part.
    pub(crate) fn complete(self, results: &mut impl Iterator<Item = Result<CommandOutcome>>) {
        let mut own_results = results.take(self.part.get_command_count());
        // A send fails only if the waiter has stopped waiting.
        match self.waiter {
            Some(Waiter::Local(sender)) => {
                drop(own_results.next().map(|result| sender.send(result)));
                own_results.for_each(drop);
            }
            Some(Waiter::LocalBatch(sender)) => drop(sender.send(Ok(own_results.collect()))),
            Some(Waiter::Remote(sender)) => drop(sender.send(Ok(own_results.collect()))),
            None => own_results.for_each(drop),
        }
    }

    pub(crate) fn fail(&mut self, error: Error) {
        match self.waiter.take() {
            Some(Waiter::Local(sender)) => drop(sender.send(Err(error))),
            Some(Waiter::LocalBatch(sender)) => drop(sender.send(Err(error))),
            Some(Waiter::Remote(sender)) => drop(sender.send(Err(error.into()))),
            None => {}
        }
    }

    /// Tells a remote waiter that this node is not the leader. Returns whether the part is still
    /// pending.
    pub(super) fn refuse_if_remote(&mut self) -> bool {
        let remote = self.waiter.take_if(|w| matches!(w, Waiter::Remote(_)));
        if let Some(Waiter::Remote(sender)) = remote {
            drop(sender.send(Err(RequestError::NotLeader)));
        }
        self.waiter.is_some()
    }

    /// Fails the part if its deadline has passed. Returns whether it is still pending.
    pub(super) fn expire_unsent(&mut self, now: Instant) -> bool {
        if self.deadline <= now {
            let message = "no leader accepted the write within the timeout";
            self.fail(Error::unavailable(message).with_retry_after_ms(RETRY_AFTER_MS));
        }
        self.waiter.is_some()
    }
}
