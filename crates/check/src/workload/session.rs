//! A session's token, and an independent record of the rows that P8 requires it to name.

use std::cmp::Reverse;
use std::time::Duration;

use tidegate_core::{RowKey, SessionToken};

use crate::history::Timestamp;
use crate::rows::{Key, format_id};

const MAX_OWN_ROWS: usize = 16;
/// Just inside the promised 2 s, so that rounding at the boundary is not judged.
const OWN_ROW_WINDOW: Duration = Duration::from_millis(1998);
/// This many rows from before the latest write are named for [`EARLIER_ROW_WINDOW`].
const MIN_EARLIER_ROWS: usize = 8;
const EARLIER_ROW_WINDOW: Duration = Duration::from_millis(59_998);

/// What a session knows. Cloning it hands the token to another session or request.
#[derive(Clone, Default)]
pub(super) struct SessionState {
    pub token: Option<SessionToken>,
    /// The upserting writes that may still be named, newest first.
    upserts: Vec<OwnUpsert>,
    /// Whether a node of release 0.1.0, which names no earlier rows, may handle the token.
    has_version_1_nodes: bool,
}

#[derive(Clone)]
struct OwnUpsert {
    commit: Timestamp,
    collection: u8,
    keys: Vec<Key>,
}

impl SessionState {
    pub(super) fn new(has_version_1_nodes: bool) -> Self {
        Self {
            has_version_1_nodes,
            ..Self::default()
        }
    }

    /// Replaces the token with one that a response returned for it.
    pub(super) fn with_token(&self, token: SessionToken) -> Self {
        Self {
            token: Some(token),
            upserts: self.upserts.clone(),
            ..*self
        }
    }

    /// Notes an acknowledged write that upserted or updated `keys`.
    pub(super) fn record_upsert(&mut self, commit: Timestamp, collection: u8, keys: Vec<Key>) {
        if !keys.is_empty() {
            self.upserts.push(OwnUpsert {
                commit,
                collection,
                keys,
            });
            self.trim_upserts();
        }
    }

    /// Makes this state cover `other`, as a client does for overlapping requests.
    pub(super) fn merge(&mut self, other: &Self) -> tidegate_core::Result<()> {
        match (&mut self.token, &other.token) {
            (Some(token), Some(other)) => token.merge(other)?,
            (None, other) => self.token.clone_from(other),
            (Some(_), None) => {}
        }
        self.upserts.extend_from_slice(&other.upserts);
        self.trim_upserts();
        Ok(())
    }

    /// Keeps the newest writes, through the first that does not fit in the token.
    fn trim_upserts(&mut self) {
        self.upserts
            .sort_unstable_by_key(|upsert| Reverse(upsert.commit));
        self.upserts.dedup_by_key(|upsert| upsert.commit);
        let mut newer_row_count = 0;
        self.upserts.retain(|upsert| {
            let has_room = newer_row_count <= MAX_OWN_ROWS;
            newer_row_count += upsert.keys.len();
            has_room
        });
    }

    /// Returns the writes whose rows the token must name.
    ///
    /// P8 does not say which rows of a write are named if only some fit, so none of them is required.
    fn iterate_named_upserts(&self) -> impl Iterator<Item = &OwnUpsert> {
        let mut row_count = 0;
        self.upserts.iter().take_while(move |upsert| {
            row_count += upsert.keys.len();
            let newest = &self.upserts[0];
            let age = tidegate_core::Timestamp(newest.commit)
                .saturating_duration_since(tidegate_core::Timestamp(upsert.commit));
            let is_earlier_row = row_count <= newest.keys.len() + MIN_EARLIER_ROWS
                && age <= EARLIER_ROW_WINDOW
                && !self.has_version_1_nodes;
            row_count <= MAX_OWN_ROWS && (age <= OWN_ROW_WINDOW || is_earlier_row)
        })
    }

    /// Returns the keys in `collection` that the token must name.
    pub(super) fn list_own_keys(&self, collection: u8) -> Vec<Key> {
        let upserts = self
            .iterate_named_upserts()
            .filter(|upsert| upsert.collection == collection);
        upserts
            .flat_map(|upsert| upsert.keys.iter().copied())
            .collect()
    }

    /// Returns the keys that the token must name and does not.
    pub(super) fn list_unnamed_keys(&self) -> Vec<Key> {
        let named = Vec::from_iter(self.token.iter().flat_map(SessionToken::iter_own_rows));
        let required = self
            .iterate_named_upserts()
            .flat_map(|upsert| upsert.keys.iter().copied());
        required
            .filter(|&key| !named.contains(&RowKey::from_id(&format_id(key))))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_millis(unix_millis: u64) -> Timestamp {
        tidegate_core::Timestamp::from_unix_millis(unix_millis).0
    }

    #[test]
    fn requires_only_whole_recent_writes_that_fit() {
        let mut state = SessionState::default();
        state.record_upsert(at_millis(1000), 0, vec![1]);
        state.record_upsert(at_millis(2500), 0, vec![2]);
        state.record_upsert(at_millis(2600), 1, vec![3]);
        assert_eq!(state.list_own_keys(0), [2, 1]);
        state.record_upsert(at_millis(3500), 0, vec![4]);
        assert_eq!(state.list_own_keys(0), [4, 2, 1]);
        state.record_upsert(at_millis(3000), 0, (10..30).collect());
        assert_eq!(state.list_own_keys(0), [4]);
    }

    #[test]
    fn requires_eight_rows_of_the_minute_before_the_latest_write() {
        let mut state = SessionState::default();
        (0..12).for_each(|key| state.record_upsert(at_millis(3000 * key), 0, vec![key]));
        assert_eq!(state.list_own_keys(0), [11, 10, 9, 8, 7, 6, 5, 4, 3]);
        state.record_upsert(at_millis(89_000), 0, vec![12]);
        assert_eq!(state.list_own_keys(0), [12, 11, 10]);
    }
}
