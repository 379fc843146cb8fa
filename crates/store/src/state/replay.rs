//! Records and replays the [first results](crate::first_results) of a sole member's writes.

use std::mem;

use tidegate_core::command::{CommandOutcome, RowChanges, StagingProgress};
use tidegate_core::{ClusterVersion, Command, Error, ErrorCode, Result};

use super::State;
use crate::first_results::FirstResult;
use crate::pins::PinRegistry;

/// A result file counts as this many bytes toward the next checkpoint, which bounds their number.
const RESULT_COST_BYTES: usize = 64 << 10;

impl State {
    /// Returns whether long strings can be in record files of which no peer has a copy.
    pub fn is_recording_results(&self) -> bool {
        self.is_sole_member && self.catalog.get_cluster_version() >= ClusterVersion::V4
    }

    /// Returns whether the first result of the current command is known, if it had one.
    pub(super) fn has_first_result(&self) -> bool {
        self.is_recording_results() && self.first_results.covers_timestamp(self.timestamp)
    }

    /// Returns whether a placeholder can be newer than the current command. An operator can accept the
    /// load mismatch before the replay has ended.
    pub(super) fn may_have_lost_strings(&self) -> bool {
        self.is_divergent || (!self.first_results.is_replay_over() && self.is_recording_results())
    }

    /// Applies `command`, whose operation has `changes`.
    pub(super) fn apply_with_first_result(
        &mut self,
        command: &Command<'_>,
        changes: &RowChanges<'_>,
        registry: &PinRegistry,
    ) -> Result<CommandOutcome> {
        let version = self.catalog.get_cluster_version();
        let stored = self.first_results.take_result(self.timestamp);
        let has_placeholders =
            self.has_first_result() && self.may_have_lost_strings() && self.has_placeholder_rows();
        let first_matches = match &stored {
            Some(FirstResult::Refused(code)) => {
                let message = format!("the write was refused at timestamp {}", self.timestamp);
                return Err(Error::new(*code, message));
            }
            Some(FirstResult::RowsTooLarge) => {
                return Ok(self.create_too_large_outcome());
            }
            Some(FirstResult::Applied(matches)) => Some(matches.clone()),
            None => (has_placeholders || self.first_results.is_replayed(self.timestamp))
                .then(Default::default),
        };
        // The steps of a staged write have tested the placeholders themselves.
        let staged_preparation = has_placeholders.then(|| mem::take(&mut self.preparation));
        let filters = self.preparation.get_or_parse_filters(changes, version)?;
        if let Some(matches) = first_matches {
            filters.set_first_matches(matches);
        }
        if changes.delete_filter.is_some() {
            self.first_results.record_filter_delete(self.timestamp);
        }
        let result = self.apply_command(command, registry);
        self.preparation.discard_filters();
        if let Some(preparation) = staged_preparation {
            self.preparation = preparation;
        }
        let matches = filters.take_long_matches();
        let has_matches = matches.iter().any(|keys| !keys.is_empty());
        let has_updates = !changes.updates.is_empty();
        let first_result = match &result {
            _ if stored.is_some() => return result,
            Ok(outcome) if outcome.progress == StagingProgress::RowsTooLarge => {
                FirstResult::RowsTooLarge
            }
            Ok(_) if has_matches => FirstResult::Applied(matches),
            // A placeholder is never longer than its string, so a replay exceeds no further limit.
            Err(error)
                if has_matches || (has_updates && error.code == ErrorCode::InvalidArgument) =>
            {
                FirstResult::Refused(error.code)
            }
            _ => return result,
        };
        if self.first_results.add_result(self.timestamp, first_result) {
            self.effects.scan_cost_bytes += RESULT_COST_BYTES;
        }
        result
    }
}
