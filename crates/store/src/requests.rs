//! Lookups of `request_id`s outside the transition function.

use tidegate_core::command::CommandOutcome;
use tidegate_core::{Command, Result};

use crate::deduplication::{RequestId, StoredOutcome};
use crate::{Store, StoreWriter};

/// What the applied commands show about a `request_id`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    /// A command with the id can be its first copy.
    New,
    /// The first copy had this result. No later one applies.
    Decided(StoredOutcome),
    /// A first result may have been dropped. Every later copy gets `REQUEST_EXPIRED`.
    Expired,
}

impl Store {
    /// Returns the state of `request_id`. It does not wait for the batch that is being applied.
    #[inline]
    pub fn get_request_state(&self, request_id: [u8; 16]) -> RequestState {
        let Ok(id) = RequestId::parse(request_id) else {
            return RequestState::New;
        };
        let requests = self.requests.lock();
        match requests.find(id) {
            Some(outcome) => RequestState::Decided(outcome),
            None if requests.is_dropped(id) => RequestState::Expired,
            None => RequestState::New,
        }
    }
}

impl StoreWriter {
    /// Returns the result of `command` as a repeat of `request_id`, whose first copy had `outcome`.
    pub fn build_repeat_result(
        &self,
        command: &Command<'_>,
        request_id: [u8; 16],
        outcome: StoredOutcome,
    ) -> Result<CommandOutcome> {
        let id = RequestId::parse(request_id)?;
        self.state.repeat_outcome(command, id, outcome)
    }
}
