//! A session's token, and an independent record of the rows that P8 requires it to name.

use std::cmp::Reverse;

use tidegate_core::SessionToken;

use crate::history::{RowChanges, Timestamp};
use crate::rows::Key;
use crate::tenants::hash_row_id;

const MAX_OWN_ROWS: usize = 16;

/// What a session knows. Cloning it hands the token to another session or request.
#[derive(Clone, Default)]
pub(super) struct SessionState {
    pub token: Option<SessionToken>,
    /// The upserting writes that may still be named, newest first.
    upserts: Vec<OwnUpsert>,
}

#[derive(Clone)]
struct OwnUpsert {
    commit: Timestamp,
    collection: u8,
    keys: Vec<Key>,
}

impl SessionState {
    /// Replaces the token with one that a response returned for it.
    pub(super) fn with_token(&self, token: SessionToken) -> Self {
        Self {
            token: Some(token),
            upserts: self.upserts.clone(),
        }
    }

    /// Notes an acknowledged write.
    pub(super) fn record_upsert(
        &mut self,
        commit: Timestamp,
        collection: u8,
        changes: &RowChanges,
    ) {
        if !changes.upserts.is_empty() {
            self.upserts.push(OwnUpsert {
                commit,
                collection,
                keys: changes.upserts.iter().map(|&(key, _)| key).collect(),
            });
            self.trim_upserts();
        }
    }

    /// Makes this state cover `other`, the response to `sent`, as a client does for overlapping requests.
    pub(super) fn merge(&mut self, other: &Self, sent: &Self) -> tidegate_core::Result<()> {
        match (&mut self.token, &other.token) {
            (Some(token), Some(other)) => token.merge_response(other, sent.token.as_ref())?,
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
            row_count <= MAX_OWN_ROWS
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
        let unnamed_keys = self.iterate_named_upserts().flat_map(|upsert| {
            let is_unnamed = |&key: &Key| !named.contains(&hash_row_id(upsert.collection, key));
            upsert.keys.iter().copied().filter(is_unnamed)
        });
        unnamed_keys.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_upsert(
        state: &mut SessionState,
        unix_millis: u64,
        collection: u8,
        keys: impl IntoIterator<Item = Key>,
    ) {
        let changes = RowChanges {
            upserts: keys.into_iter().map(|key| (key, 1)).collect(),
            ..RowChanges::default()
        };
        let commit = tidegate_core::Timestamp::from_unix_millis(unix_millis).0;
        state.record_upsert(commit, collection, &changes);
    }

    #[test]
    fn requires_only_whole_recent_writes_that_fit() {
        let state = &mut SessionState::default();
        record_upsert(state, 1000, 0, [1]);
        record_upsert(state, 2500, 0, [2]);
        record_upsert(state, 2600, 1, [3]);
        assert_eq!(state.list_own_keys(0), [2, 1]);
        record_upsert(state, 350_000, 0, [4]);
        assert_eq!(state.list_own_keys(0), [4, 2, 1]);
        record_upsert(state, 3000, 0, 10..30);
        assert_eq!(state.list_own_keys(0), [4]);
    }
}
