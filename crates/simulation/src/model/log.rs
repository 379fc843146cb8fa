//! An abstract Raft log.

use tidegate_log::rejoin::LogPosition;

const MAX_LOG_LENGTH: usize = 3;

/// The terms of a log's entries, padded with zeros. A term and an index identify an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Log([u8; MAX_LOG_LENGTH]);

impl Log {
    pub(super) fn get_length(self) -> u8 {
        self.0.iter().take_while(|&&term| term != 0).count() as u8
    }

    /// Returns 0 for an empty log.
    pub(super) fn get_last_term(self) -> u8 {
        self.0.into_iter().fold(0, u8::max)
    }

    /// Every log begins with the cluster's founding entry, which has term 0 and index 0.
    pub(super) fn get_end(self) -> LogPosition {
        LogPosition {
            term: self.get_last_term().into(),
            index: self.get_length().into(),
        }
    }

    pub(super) fn get_prefix(mut self, length: u8) -> Self {
        self.0[usize::from(length)..].fill(0);
        self
    }

    pub(super) fn push(&mut self, term: u8) {
        self.0[usize::from(self.get_length())] = term;
    }

    pub(super) fn starts_with(self, prefix: Self) -> bool {
        self.get_prefix(prefix.get_length()) == prefix
    }
}
