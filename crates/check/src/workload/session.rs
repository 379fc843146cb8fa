//! A session's token, and an independent record of the rows that P8 requires it to name.

use std::cmp::Reverse;
use std::time::Duration;

use tidegate_core::{ClusterVersion, RowKey, SessionToken};

use crate::history::{RowChanges, Timestamp};
use crate::rows::{Key, format_id};

const MAX_OWN_ROWS: usize = 16;
/// Releases before 0.3.0 name the rows of 2 s. This is just less, so that rounding is not judged.
const OWN_ROW_WINDOW: Duration = Duration::from_millis(1998);
/// Release 0.2.0 also names this many rows from before the latest write, for [`EARLIER_ROW_WINDOW`].
const MIN_EARLIER_ROWS: usize = 8;
const EARLIER_ROW_WINDOW: Duration = Duration::from_millis(59_998);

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
    /// The positions that the write can take in a token.
    row_count: usize,
    /// The version of the oldest release that can have handled the token since.
    version: ClusterVersion,
}

impl SessionState {
    /// Replaces the token with one that a response returned for it.
    pub(super) fn with_token(&self, token: SessionToken) -> Self {
        Self {
            token: Some(token),
            upserts: self.upserts.clone(),
        }
    }

    /// Notes an acknowledged write, which was sent while the oldest release had `version`.
    pub(super) fn record_upsert(
        &mut self,
        commit: Timestamp,
        collection: u8,
        changes: &RowChanges,
        version: ClusterVersion,
    ) {
        let row_count = if version < ClusterVersion::V3 {
            changes.iterate_versions().count()
        } else {
            changes.upserts.len()
        };
        if row_count > 0 {
            self.upserts.push(OwnUpsert {
                commit,
                collection,
                keys: changes.upserts.iter().map(|&(key, _)| key).collect(),
                row_count,
                version,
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
            newer_row_count += upsert.row_count;
            has_room
        });
    }

    /// Returns the writes whose rows the token must name.
    ///
    /// P8 does not say which rows of a write are named if only some fit, so none of them is required.
    fn iterate_named_upserts(&self) -> impl Iterator<Item = &OwnUpsert> {
        let mut row_count = 0;
        self.upserts.iter().take_while(move |upsert| {
            row_count += upsert.row_count;
            let newest = &self.upserts[0];
            let age = tidegate_core::Timestamp(newest.commit)
                .saturating_duration_since(tidegate_core::Timestamp(upsert.commit));
            let is_earlier_row = row_count <= newest.row_count + MIN_EARLIER_ROWS
                && age <= EARLIER_ROW_WINDOW
                && upsert.version >= ClusterVersion::V2;
            row_count <= MAX_OWN_ROWS
                && (upsert.version >= ClusterVersion::V3 || age <= OWN_ROW_WINDOW || is_earlier_row)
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
    use tidegate_core::ClusterVersion::{V2, V3};

    use super::*;

    fn record_upsert(
        state: &mut SessionState,
        version: ClusterVersion,
        unix_millis: u64,
        collection: u8,
        keys: impl IntoIterator<Item = Key>,
    ) {
        let changes = RowChanges {
            upserts: keys.into_iter().map(|key| (key, 1)).collect(),
            ..RowChanges::default()
        };
        let commit = tidegate_core::Timestamp::from_unix_millis(unix_millis).0;
        state.record_upsert(commit, collection, &changes, version);
    }

    #[test]
    fn requires_only_whole_recent_writes_that_fit() {
        let state = &mut SessionState::default();
        record_upsert(state, V3, 1000, 0, [1]);
        record_upsert(state, V3, 2500, 0, [2]);
        record_upsert(state, V3, 2600, 1, [3]);
        assert_eq!(state.list_own_keys(0), [2, 1]);
        record_upsert(state, V3, 350_000, 0, [4]);
        assert_eq!(state.list_own_keys(0), [4, 2, 1]);
        record_upsert(state, V3, 3000, 0, 10..30);
        assert_eq!(state.list_own_keys(0), [4]);
    }

    #[test]
    fn version_2_requires_eight_rows_of_the_minute_before_the_latest_write() {
        let state = &mut SessionState::default();
        (0..12).for_each(|key| record_upsert(state, V2, 3000 * key, 0, [key]));
        assert_eq!(state.list_own_keys(0), [11, 10, 9, 8, 7, 6, 5, 4, 3]);
        record_upsert(state, V2, 89_000, 0, [12]);
        assert_eq!(state.list_own_keys(0), [12, 11, 10]);
    }
}
