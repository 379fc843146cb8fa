//! Rounds the vectors of a write to a float16 collection before they enter the log.
//!
//! This node's catalog can be outdated, so rounding is only a guess that saves bytes. The store decides.

use tidegate_core::command::CommandOutcome;
use tidegate_core::{Command, Error, Result, VectorType};
use tidegate_store::Snapshot;

use super::PreparedWrite;

impl PreparedWrite {
    /// Rounds the vectors if `snapshot` shows the write's collection with `vector_type` float16.
    pub(super) fn round_vectors(&mut self, snapshot: &Snapshot) {
        let table =
            Command::decode_collection(&self.command).and_then(|name| snapshot.find_table(name));
        if table
            .is_some_and(|table| table.get_collection().settings.vector_type == VectorType::Float16)
            && let Some(command) = Command::round_to_float16(&self.command)
        {
            self.unrounded_command = Some(std::mem::replace(&mut self.command, command.into()));
        }
    }

    /// Undoes the rounding if `outcome` refuses it, and returns whether the write must be proposed again.
    pub(super) fn undo_refused_rounding(&mut self, outcome: &Result<CommandOutcome>) -> bool {
        let is_refusal = |error: &Error| error.message == Error::vector_type_changed().message;
        let command = self
            .unrounded_command
            .take_if(|_| outcome.as_ref().is_err_and(is_refusal));
        command.map(|command| self.command = command).is_some()
    }
}
