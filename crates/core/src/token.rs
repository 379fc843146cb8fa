//! Session tokens.
//!
//! A token is the unpadded URL-safe base64 form of these little-endian fields:
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | format version: 1, or 2 for a merge across epochs |
//! | 8 | cluster id |
//! | 4 | epoch |
//! | 8 | timestamp |
//! | 1 | version 2 only: the number of other epochs, 1 to 8 |
//! | 12 each | version 2 only: the other epochs, ascending: epoch (4), timestamp (8) |
//! | 16 each | up to 16 own rows, newest first: commit timestamp (8), row key (8) |
//! | 4 | CRC-32 of the preceding bytes |
//!
//! Nodes issue only version 1.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::{MAX_OWN_ROWS, MAX_TOKEN_BYTES};
use crate::validation::quote;
use crate::{Error, ErrorCode, Result, Timestamp};

const FORMAT_VERSION: u8 = 1;
const MERGED_FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 21;
const POSITION_BYTES: usize = 12;
const MAX_MERGED_POSITIONS: usize = 8;
const OWN_ROW_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
const MAX_BINARY_BYTES: usize = HEADER_BYTES
    + (1 + MAX_MERGED_POSITIONS * POSITION_BYTES)
    + MAX_OWN_ROWS * OWN_ROW_BYTES
    + CHECKSUM_BYTES;
const _: () = assert!(MAX_BINARY_BYTES.div_ceil(3) * 4 <= MAX_TOKEN_BYTES);

/// Identifies the history to which a timestamp belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Drawn at random when the cluster is founded.
    pub cluster_id: u64,
    /// Increases when an operator recovers the cluster without some of its members.
    pub epoch: u32,
}

/// The 64-bit hash of a row id. Tokens name rows by it because ids are too long.
///
/// The hash has no secret, so ids with one key are easy to construct. A key stands for all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey(pub u64);

impl RowKey {
    /// Returns the key of the row `id`.
    pub fn from_id(id: &str) -> Self {
        Self(xxhash_rust::xxh3::xxh3_64(id.as_bytes()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct OwnRow {
    commit_timestamp: Timestamp,
    key: RowKey,
}

/// A timestamp in the history of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct EpochPosition {
    epoch: u32,
    timestamp: Timestamp,
}

/// What a session has written and observed. Parse it with [`FromStr`]; encode it with
/// [`SessionToken::encode`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionToken {
    identity: ClusterIdentity,
    timestamp: Timestamp,
    /// Newest first, with distinct keys.
    own_rows: SmallVec<[OwnRow; MAX_OWN_ROWS]>,
    /// The latest position in each other epoch of merged tokens, until a node has validated them.
    merged_positions: Vec<EpochPosition>,
}

impl SessionToken {
    /// Creates a token that names no rows.
    pub fn new(identity: ClusterIdentity, timestamp: Timestamp) -> Self {
        Self {
            identity,
            timestamp,
            own_rows: SmallVec::new(),
            merged_positions: Vec::new(),
        }
    }

    /// Returns a token from `identity` that covers `timestamp`, and `sent` if there is one.
    pub fn extend(sent: Option<Self>, identity: ClusterIdentity, timestamp: Timestamp) -> Self {
        let mut token = sent.unwrap_or_else(|| Self::new(identity, timestamp));
        token.advance(identity, timestamp);
        token
    }

    /// Returns the cluster and epoch that issued the token.
    pub fn get_identity(&self) -> ClusterIdentity {
        self.identity
    }

    /// Returns the timestamp that a read with this token must cover.
    pub fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Returns the keys of the session's newest rows, newest first.
    pub fn iter_own_rows(&self) -> impl ExactSizeIterator<Item = RowKey> + '_ {
        self.own_rows.iter().map(|row| row.key)
    }

    /// Calls `validate` with each identity and timestamp that a node's history must contain.
    pub fn validate_positions(
        &self,
        mut validate: impl FnMut(ClusterIdentity, Timestamp) -> Result<()>,
    ) -> Result<()> {
        let cluster_id = self.identity.cluster_id;
        for EpochPosition { epoch, timestamp } in self.iter_positions() {
            validate(ClusterIdentity { cluster_id, epoch }, timestamp)?;
        }
        Ok(())
    }

    fn iter_positions(&self) -> impl Iterator<Item = EpochPosition> {
        let latest = EpochPosition {
            epoch: self.identity.epoch,
            timestamp: self.timestamp,
        };
        std::iter::once(latest).chain(self.merged_positions.iter().copied())
    }

    fn covers_position(&self, position: EpochPosition) -> bool {
        self.iter_positions()
            .any(|own| own.epoch == position.epoch && own.timestamp >= position.timestamp)
    }

    /// Raises the token's timestamp to at least `timestamp`, and marks it as issued by `identity`.
    ///
    /// The token must have passed [`Self::validate_positions`] in that epoch.
    pub fn advance(&mut self, identity: ClusterIdentity, timestamp: Timestamp) {
        self.merged_positions.clear();
        self.identity = identity;
        self.timestamp = self.timestamp.max(timestamp);
    }

    /// Records a write that upserted the rows `keys`. Of a longer list, the first 16 are kept.
    pub fn record_write(
        &mut self,
        commit_timestamp: Timestamp,
        keys: impl IntoIterator<Item = RowKey>,
    ) {
        self.timestamp = self.timestamp.max(commit_timestamp);
        let rows = keys.into_iter().take(MAX_OWN_ROWS);
        self.own_rows.extend(rows.map(|key| OwnRow {
            commit_timestamp,
            key,
        }));
        self.trim_own_rows();
    }

    /// Makes this token cover `other` as well. The operation is commutative and idempotent.
    ///
    /// The later timestamp keeps its epoch, by which a node decides whether a forced recovery lost
    /// it. A token of a newer epoch can have the earlier timestamp, if a lagging index issued it.
    /// The timestamps of the other epochs are kept too, so that a node validates all of them.
    ///
    /// # Errors
    ///
    /// `INVALID_TOKEN` if the tokens belong to different clusters, or to more than nine epochs.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        self.merge_response(other, None)
    }

    /// Like [`Self::merge`], for the token `other` that a node returned after it validated `sent`.
    pub fn merge_response(&mut self, other: &Self, sent: Option<&Self>) -> Result<()> {
        other.validate_cluster(self.identity.cluster_id)?;
        let (timestamp, epoch) =
            (self.timestamp, self.identity.epoch).max((other.timestamp, other.identity.epoch));
        let mut positions: Vec<_> = (self.iter_positions())
            .filter(|&position| !sent.is_some_and(|sent| sent.covers_position(position)))
            .chain(other.iter_positions())
            .filter(|position| position.epoch != epoch)
            .collect();
        positions.sort_unstable_by_key(|position| (position.epoch, Reverse(position.timestamp)));
        positions.dedup_by_key(|position| position.epoch);
        if positions.len() > MAX_MERGED_POSITIONS {
            return Err(Error::new(
                ErrorCode::InvalidToken,
                format!(
                    "a merge can span at most {} epochs; use the tokens in a request first",
                    MAX_MERGED_POSITIONS + 1
                ),
            ));
        }
        (self.timestamp, self.identity.epoch) = (timestamp, epoch);
        self.merged_positions = positions;
        if self.own_rows != other.own_rows {
            self.own_rows.extend_from_slice(&other.own_rows);
            self.trim_own_rows();
        }
        Ok(())
    }

    /// Checks that the cluster `cluster_id` issued the token.
    pub fn validate_cluster(&self, cluster_id: u64) -> Result<()> {
        if self.identity.cluster_id == cluster_id {
            return Ok(());
        }
        Err(Error::new(
            ErrorCode::InvalidToken,
            format!(
                "token belongs to cluster {:016x}, not to cluster {cluster_id:016x}",
                self.identity.cluster_id
            ),
        ))
    }

    /// Returns the URL-safe text form.
    pub fn encode(&self) -> String {
        self.encode_into(&mut [0; MAX_TOKEN_BYTES]).to_owned()
    }

    /// Like [`Self::encode`], without an allocation.
    pub fn encode_into<'a>(&self, text: &'a mut [u8; MAX_TOKEN_BYTES]) -> &'a str {
        let mut buffer = [0; MAX_BINARY_BYTES];
        let mut cursor = &mut buffer[..];
        let is_merged = !self.merged_positions.is_empty();
        cursor.put_u8(if is_merged {
            MERGED_FORMAT_VERSION
        } else {
            FORMAT_VERSION
        });
        cursor.put_u64_le(self.identity.cluster_id);
        cursor.put_u32_le(self.identity.epoch);
        cursor.put_u64_le(self.timestamp.0);
        if is_merged {
            cursor.put_u8(self.merged_positions.len() as u8);
            for position in &self.merged_positions {
                cursor.put_u32_le(position.epoch);
                cursor.put_u64_le(position.timestamp.0);
            }
        }
        for row in &self.own_rows {
            cursor.put_u64_le(row.commit_timestamp.0);
            cursor.put_u64_le(row.key.0);
        }
        let payload_length = MAX_BINARY_BYTES - cursor.len();
        let checksum = crc32fast::hash(&buffer[..payload_length]);
        (&mut buffer[payload_length..]).put_u32_le(checksum);
        let length = URL_SAFE_NO_PAD.encode_slice(&buffer[..payload_length + CHECKSUM_BYTES], text);
        str::from_utf8(&text[..length.expect("the longest token fits")]).expect("base64 is ASCII")
    }

    fn decode(text: &str) -> Option<Self> {
        let mut buffer = [0; MAX_BINARY_BYTES];
        let length = URL_SAFE_NO_PAD.decode_slice(text, &mut buffer).ok()?;
        let (mut payload, checksum) = buffer[..length].split_last_chunk::<CHECKSUM_BYTES>()?;
        if payload.len() < HEADER_BYTES || crc32fast::hash(payload) != u32::from_le_bytes(*checksum)
        {
            return None;
        }
        let version = payload.get_u8();
        let identity = ClusterIdentity {
            cluster_id: payload.get_u64_le(),
            epoch: payload.get_u32_le(),
        };
        let mut token = Self::new(identity, Timestamp(payload.get_u64_le()));
        let position_count = match version {
            FORMAT_VERSION => 0,
            MERGED_FORMAT_VERSION => usize::from(payload.try_get_u8().ok()?),
            _ => return None,
        };
        let row_bytes = payload.len().checked_sub(position_count * POSITION_BYTES)?;
        if position_count > MAX_MERGED_POSITIONS
            || row_bytes % OWN_ROW_BYTES != 0
            || row_bytes > MAX_OWN_ROWS * OWN_ROW_BYTES
        {
            return None;
        }
        for _ in 0..position_count {
            token.merged_positions.push(EpochPosition {
                epoch: payload.get_u32_le(),
                timestamp: Timestamp(payload.get_u64_le()),
            });
        }
        while payload.has_remaining() {
            token.own_rows.push(OwnRow {
                commit_timestamp: Timestamp(payload.get_u64_le()),
                key: RowKey(payload.get_u64_le()),
            });
        }
        Some(token)
    }

    /// Keeps the newest rows. Their age does not count, because timestamps include clock jumps.
    fn trim_own_rows(&mut self) {
        let rows = &mut self.own_rows;
        rows.sort_unstable_by_key(|row| (row.key, Reverse(row.commit_timestamp)));
        rows.dedup_by_key(|row| row.key);
        rows.sort_unstable_by_key(|row| (Reverse(row.commit_timestamp), row.key));
        rows.truncate(MAX_OWN_ROWS);
    }
}

impl fmt::Display for SessionToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.encode())
    }
}

impl FromStr for SessionToken {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        Self::decode(text).ok_or_else(|| {
            Error::new(
                ErrorCode::InvalidToken,
                format!("token {} is corrupt", quote(text)),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const IDENTITY: ClusterIdentity = ClusterIdentity {
        cluster_id: 7,
        epoch: 0,
    };

    fn generate_token(rng: &mut StdRng) -> SessionToken {
        let mut token = SessionToken::new(IDENTITY, Timestamp(rng.random_range(0..1 << 33)));
        for _ in 0..rng.random_range(0..6) {
            let timestamp = Timestamp::from_unix_millis(rng.random_range(0..5000));
            let keys: Vec<_> = (0..rng.random_range(0..20))
                .map(|_| RowKey(rng.random_range(0..40)))
                .collect();
            token.record_write(timestamp, keys);
        }
        token
    }

    fn merge(left: &SessionToken, right: &SessionToken) -> SessionToken {
        let mut merged = left.clone();
        merged.merge(right).unwrap();
        merged
    }

    #[test]
    fn encoding_round_trips_within_the_size_limit() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..1000 {
            let token = generate_token(&mut rng);
            let text = token.encode();
            assert!(text.len() <= MAX_TOKEN_BYTES);
            assert_eq!(text.parse(), Ok(token));
        }
    }

    #[test]
    fn mutated_and_truncated_tokens_are_refused() {
        let mut rng = StdRng::seed_from_u64(2);
        for _ in 0..20_000 {
            let original = generate_token(&mut rng).encode();
            let mut bytes = original.clone().into_bytes();
            let index = rng.random_range(0..bytes.len());
            match rng.random_range(0..3) {
                0 => bytes[index] = rng.random(),
                1 => bytes.truncate(index),
                _ => bytes.extend((0..rng.random_range(1..600)).map(|_| b'A')),
            }
            let text = String::from_utf8_lossy(&bytes);
            if text != original {
                assert_eq!(
                    text.parse::<SessionToken>().unwrap_err().code,
                    ErrorCode::InvalidToken
                );
            }
        }
    }

    #[test]
    fn merge_is_commutative_idempotent_and_covers_both() {
        let mut rng = StdRng::seed_from_u64(3);
        for _ in 0..1000 {
            let (left, right) = (generate_token(&mut rng), generate_token(&mut rng));
            let merged = merge(&left, &right);
            assert_eq!(merged, merge(&right, &left));
            assert_eq!(merged, merge(&merged, &left));
            assert_eq!(
                merged.get_timestamp(),
                left.get_timestamp().max(right.get_timestamp())
            );
        }
    }

    #[test]
    fn merge_refuses_another_cluster() {
        let other = ClusterIdentity {
            cluster_id: 8,
            epoch: 0,
        };
        let mut token = SessionToken::new(IDENTITY, Timestamp(1));
        let error = token
            .merge(&SessionToken::new(other, Timestamp(2)))
            .unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidToken);
    }

    #[test]
    fn merge_across_epochs_keeps_the_later_timestamp_with_its_epoch_and_all_rows() {
        let create_token = |epoch, timestamp| {
            let identity = ClusterIdentity { epoch, ..IDENTITY };
            let mut token = SessionToken::new(identity, Timestamp::ZERO);
            token.record_write(Timestamp(timestamp), [RowKey(epoch.into())]);
            token
        };
        for (new_timestamp, expected) in [(5, (0, 10)), (10, (1, 10)), (15, (1, 15))] {
            let (old, new) = (create_token(0, 10), create_token(1, new_timestamp));
            let merged = merge(&old, &new);
            assert_eq!(merged, merge(&new, &old));
            assert_eq!((merged.identity.epoch, merged.timestamp.0), expected);
            assert_eq!(merged.iter_own_rows().len(), 2);
        }
    }

    fn create_epoch_token(epoch: u32, timestamp: u64) -> SessionToken {
        SessionToken::new(ClusterIdentity { epoch, ..IDENTITY }, Timestamp(timestamp))
    }

    fn list_positions(token: &SessionToken) -> Vec<(u32, u64)> {
        let decoded: SessionToken = token.encode().parse().unwrap();
        let mut positions = Vec::new();
        let record_position = |identity: ClusterIdentity, timestamp: Timestamp| {
            positions.push((identity.epoch, timestamp.0));
            Ok(())
        };
        decoded.validate_positions(record_position).unwrap();
        positions
    }

    #[test]
    fn a_merge_of_two_epochs_encodes_both_positions_and_all_rows_in_order() {
        let mut rng = StdRng::seed_from_u64(4);
        for _ in 0..1000 {
            let mut old = generate_token(&mut rng);
            old.identity.epoch = rng.random();
            let merged = merge(&old, &create_epoch_token(1, u64::MAX));
            let expected = [(1, u64::MAX), (old.identity.epoch, old.timestamp.0)];
            assert_eq!(list_positions(&merged), expected);
            let decoded: SessionToken = merged.encode().parse().unwrap();
            assert_eq!(decoded.own_rows, old.own_rows);
            assert_eq!(decoded, merged);
        }
    }

    #[test]
    fn a_response_removes_only_a_position_that_its_request_covered() {
        let new = create_epoch_token(1, 20);
        let merged = merge(&create_epoch_token(0, 10), &new);
        for (sent, response, expected) in [
            (&merged, &new, &[(1, 20)][..]),
            (&create_epoch_token(0, 9), &new, &[(1, 20), (0, 10)]),
            // A released node returns the position without validating it.
            (&merged, &merged, &[(1, 20), (0, 10)]),
        ] {
            let mut token = merged.clone();
            token.merge_response(response, Some(sent)).unwrap();
            assert_eq!(list_positions(&token), expected);
        }
    }

    /// `clients/python/tests/test_token.py` expects the same checksum.
    #[test]
    fn a_merge_of_two_epochs_has_the_same_encoding_as_in_python() {
        let mut old = create_epoch_token(3, 0);
        old.record_write(Timestamp(1 << 60 | 77), (0..5).map(RowKey));
        let text = merge(&old, &create_epoch_token(4, 1 << 61)).encode();
        assert_eq!(crc32fast::hash(text.as_bytes()), 4_275_551_666);
    }

    #[test]
    fn a_merge_keeps_the_positions_of_nine_epochs_and_refuses_a_tenth() {
        let mut merged = create_epoch_token(0, 0);
        merged.record_write(Timestamp(1), (0..16).map(RowKey));
        let mut expected = vec![(0, 1)];
        for (epoch, timestamp) in (1..9).zip(10..) {
            merged = merge(&merged, &create_epoch_token(epoch, timestamp));
            expected.push((epoch, timestamp));
        }
        expected.rotate_right(1);
        merged = merge(&merged, &create_epoch_token(3, 5));
        assert_eq!(list_positions(&merged), expected);
        let error = merged.merge(&create_epoch_token(9, 99)).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidToken);
        assert_eq!(list_positions(&merged), expected);
        merged.advance(merged.identity, Timestamp::ZERO);
        assert_eq!(list_positions(&merged), expected[..1]);
    }

    #[test]
    fn a_repeated_merge_across_epochs_keeps_the_newest_row() {
        let mut old = create_epoch_token(0, 0);
        old.record_write(Timestamp(1 << 60 | 1), (0..16).map(RowKey));
        let mut new = old.clone();
        new.advance(
            ClusterIdentity {
                epoch: 1,
                ..IDENTITY
            },
            Timestamp(1 << 61),
        );
        old.record_write(Timestamp(1 << 60 | 2), [RowKey(99)]);
        let decoded: SessionToken = merge(&old, &new).encode().parse().unwrap();
        assert_eq!(
            merge(&decoded, &new).iter_own_rows().next(),
            Some(RowKey(99))
        );
    }

    #[test]
    fn the_newest_rows_are_kept_whatever_the_time_between_writes() {
        for interval_ms in [1, 3000, 90_000] {
            let mut token = SessionToken::new(IDENTITY, Timestamp::ZERO);
            let get_timestamp = |index| Timestamp::from_unix_millis(interval_ms * index);
            for index in 0..20 {
                token.record_write(get_timestamp(index), [RowKey(index)]);
            }
            token.advance(IDENTITY, get_timestamp(100_000));
            token.record_write(get_timestamp(100_001), []);
            assert!(token.iter_own_rows().eq((4..20).rev().map(RowKey)));
            token.record_write(get_timestamp(100_002), (20..23).map(RowKey));
            let expected = (20..23).chain((7..20).rev());
            assert!(token.iter_own_rows().eq(expected.map(RowKey)));
        }
    }
}
