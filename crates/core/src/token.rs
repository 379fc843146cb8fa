//! Session tokens.
//!
//! A token is the unpadded URL-safe base64 form of these little-endian fields:
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | format version: 1, or 2 with further positions |
//! | 8 | cluster id |
//! | 4 | epoch |
//! | 8 | timestamp |
//! | 1 | version 2 only: the number of further positions, 1 to 8 |
//! | 12 each | version 2 only: those positions, ascending: epoch (4), timestamp (8) |
//! | 16 each | up to 16 own rows, newest first: commit timestamp (8), row key (8) |
//! | 4 | CRC-32 of the preceding bytes |
//!
//! A further position is that of another epoch, after a merge, or the Raft term of an epoch. A term has
//! the complement of its epoch, and a timestamp whose upper 32 bits are set. A merge keeps the highest
//! timestamp for each epoch field, so clients of release 0.3 keep the highest term without knowing of it.

use std::cmp::Reverse;
use std::fmt;
use std::str::FromStr;

use base64::Engine;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::limits::{MAX_OWN_ROWS, MAX_TOKEN_BYTES};
use crate::validation::quote;
use crate::{Error, ErrorCode, Result, Timestamp};

const FORMAT_VERSION: u8 = 1;
const EXTENDED_FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 21;
const POSITION_BYTES: usize = 12;
const MAX_EXTRA_POSITIONS: usize = 8;
/// The upper bits of a position that holds a term. No commit has such a timestamp.
const TERM_PREFIX: u64 = (u32::MAX as u64) << 32;
const OWN_ROW_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
const MAX_BINARY_BYTES: usize = HEADER_BYTES
    + (1 + MAX_EXTRA_POSITIONS * POSITION_BYTES)
    + MAX_OWN_ROWS * OWN_ROW_BYTES
    + CHECKSUM_BYTES;
const _: () = assert!(MAX_BINARY_BYTES.div_ceil(3) * 4 <= MAX_TOKEN_BYTES);

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static URL_SAFE_NO_PAD: std::sync::LazyLock<base64::engine::Simd> =
    std::sync::LazyLock::new(|| {
        base64::engine::Simd::url_safe(base64::engine::general_purpose::NO_PAD)
    });
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
use base64::engine::general_purpose::URL_SAFE_NO_PAD;

/// Identifies the history to which a timestamp belongs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// Drawn at random when the cluster is founded.
    pub cluster_id: u64,
    /// Increases when an operator recovers the cluster without some of its members.
    pub epoch: u32,
}

/// A history, and an upper bound on the Raft term in which a timestamp was committed.
///
/// A deposed leader's uncommitted entries can have the same timestamps as its successor's writes.
/// If a forced recovery keeps the former and loses the latter, only the term tells them apart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClusterTerm {
    /// The cluster and the epoch.
    pub identity: ClusterIdentity,
    /// The term within that epoch, or 0 below cluster version 4.
    pub term: u32,
}

impl ClusterIdentity {
    /// Returns `term` of this epoch.
    pub fn with_term(self, term: u32) -> ClusterTerm {
        ClusterTerm {
            identity: self,
            term,
        }
    }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct OwnRow {
    commit_timestamp: Timestamp,
    key: RowKey,
}

/// A timestamp in the history of one epoch, or an encoded term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct EpochPosition {
    epoch: u32,
    timestamp: Timestamp,
}

impl EpochPosition {
    fn from_term(epoch: u32, term: u32) -> Self {
        Self {
            epoch: !epoch,
            timestamp: Timestamp(TERM_PREFIX | u64::from(term)),
        }
    }

    /// Returns the epoch and the term, if [`Self::from_term`] made this position.
    fn decode_term(self) -> Option<(u32, u32)> {
        (self.timestamp.0 >= TERM_PREFIX).then_some((!self.epoch, self.timestamp.0 as u32))
    }
}

/// What a session has written and observed. Parse it with [`FromStr`]; encode it with
/// [`SessionToken::encode`].
#[derive(Debug, PartialEq, Eq)]
pub struct SessionToken {
    identity: ClusterIdentity,
    timestamp: Timestamp,
    /// Newest first, with distinct keys.
    own_rows: SmallVec<[OwnRow; MAX_OWN_ROWS]>,
    /// The term, and the positions of merged tokens from other epochs until a node has validated them.
    extra_positions: SmallVec<[EpochPosition; 2]>,
}

/// The derived implementation would clone the rows one by one.
impl Clone for SessionToken {
    #[inline]
    fn clone(&self) -> Self {
        Self {
            own_rows: SmallVec::from_slice(&self.own_rows),
            extra_positions: SmallVec::from_slice(&self.extra_positions),
            ..*self
        }
    }
}

impl SessionToken {
    /// Creates a token that names no rows.
    pub fn new(identity: ClusterIdentity, timestamp: Timestamp) -> Self {
        Self {
            identity,
            timestamp,
            own_rows: SmallVec::new(),
            extra_positions: SmallVec::new(),
        }
    }

    /// Returns a token from `issuer` that covers `timestamp`, and `sent` if there is one.
    pub fn extend(sent: Option<Self>, issuer: ClusterTerm, timestamp: Timestamp) -> Self {
        let mut token = sent.unwrap_or_else(|| Self::new(issuer.identity, timestamp));
        token.advance(issuer, timestamp);
        token
    }

    /// Returns the cluster and epoch that issued the token.
    pub fn get_identity(&self) -> ClusterIdentity {
        self.identity
    }

    /// Returns the highest term that the token has seen in its own epoch.
    pub fn get_term(&self) -> ClusterTerm {
        let mut terms = self
            .extra_positions
            .iter()
            .filter_map(|position| position.decode_term());
        let own = terms.find(|&(epoch, _)| epoch == self.identity.epoch);
        self.identity.with_term(own.map_or(0, |(_, term)| term))
    }

    /// Returns the timestamp that a read with this token must cover.
    pub fn get_timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Returns the keys of the session's newest rows, newest first.
    pub fn iter_own_rows(&self) -> impl ExactSizeIterator<Item = RowKey> + '_ {
        self.own_rows.iter().map(|row| row.key)
    }

    /// Calls `validate` with each term and timestamp that a node's history must contain.
    pub fn validate_positions(
        &self,
        mut validate: impl FnMut(ClusterTerm, Timestamp) -> Result<()>,
    ) -> Result<()> {
        validate(self.get_term(), self.timestamp)?;
        let cluster_id = self.identity.cluster_id;
        for position in &self.extra_positions {
            let (epoch, term, timestamp) = match position.decode_term() {
                Some((epoch, _)) if epoch == self.identity.epoch => continue,
                Some((epoch, term)) => (epoch, term, Timestamp::ZERO),
                None => (position.epoch, 0, position.timestamp),
            };
            validate(
                ClusterIdentity { cluster_id, epoch }.with_term(term),
                timestamp,
            )?;
        }
        Ok(())
    }

    fn iter_positions(&self) -> impl Iterator<Item = EpochPosition> {
        let latest = EpochPosition {
            epoch: self.identity.epoch,
            timestamp: self.timestamp,
        };
        std::iter::once(latest).chain(self.extra_positions.iter().copied())
    }

    fn covers_position(&self, position: EpochPosition) -> bool {
        self.iter_positions()
            .any(|own| own.epoch == position.epoch && own.timestamp >= position.timestamp)
    }

    /// Raises the token's timestamp to at least `timestamp`, and marks it as issued by `issuer`.
    ///
    /// The token must have passed [`Self::validate_positions`] in that epoch.
    pub fn advance(&mut self, issuer: ClusterTerm, timestamp: Timestamp) {
        debug_assert_eq!(self.identity.cluster_id, issuer.identity.cluster_id);
        self.identity = issuer.identity;
        let term = issuer.term.max(self.get_term().term);
        self.extra_positions.clear();
        if term > 0 {
            self.extra_positions
                .push(EpochPosition::from_term(self.identity.epoch, term));
        }
        self.timestamp = self.timestamp.max(timestamp);
    }

    /// Records a write that upserted the rows `keys`, last row first. The first 16 keys are kept.
    pub fn record_write(
        &mut self,
        commit_timestamp: Timestamp,
        keys: impl IntoIterator<Item = RowKey>,
    ) {
        self.timestamp = self.timestamp.max(commit_timestamp);
        for key in keys.into_iter().take(MAX_OWN_ROWS) {
            self.insert_own_row(OwnRow {
                commit_timestamp,
                key,
            });
        }
    }

    /// Makes this token cover `other` as well. The operation is commutative and idempotent.
    ///
    /// The later timestamp keeps its epoch, by which a node decides whether a forced recovery lost
    /// it. A token of a newer epoch can have the earlier timestamp, if a lagging index issued it.
    /// The timestamps of the other epochs are kept too, so that a node validates all of them.
    ///
    /// # Errors
    ///
    /// `INVALID_TOKEN` if the tokens belong to different clusters, or to too many epochs.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        self.merge_response(other, None)
    }

    /// Like [`Self::merge`], for the token `other` that a node returned after it validated `sent`.
    pub fn merge_response(&mut self, other: &Self, sent: Option<&Self>) -> Result<()> {
        other.validate_cluster(self.identity.cluster_id)?;
        let (timestamp, epoch) =
            (self.timestamp, self.identity.epoch).max((other.timestamp, other.identity.epoch));
        let mut positions: SmallVec<[EpochPosition; 2]> = self
            .iter_positions()
            .filter(|&position| !sent.is_some_and(|sent| sent.covers_position(position)))
            .chain(other.iter_positions())
            .filter(|position| position.epoch != epoch)
            .collect();
        positions.sort_unstable_by_key(|position| (position.epoch, Reverse(position.timestamp)));
        positions.dedup_by_key(|position| position.epoch);
        if positions.len() > MAX_EXTRA_POSITIONS {
            return Err(Error::new(
                ErrorCode::InvalidToken,
                "a merge can span at most 9 epochs, or 4 from cluster version 4; use the tokens \
                 in a request first",
            ));
        }
        (self.timestamp, self.identity.epoch) = (timestamp, epoch);
        self.extra_positions = positions;
        if self.own_rows != other.own_rows {
            // Writes of two epochs can share a timestamp, so the greater list always goes first.
            let mut other_rows = other.own_rows.clone();
            if other_rows > self.own_rows {
                std::mem::swap(&mut self.own_rows, &mut other_rows);
            }
            for row in other_rows {
                self.insert_own_row(row);
            }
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
        let is_merged = !self.extra_positions.is_empty();
        cursor.put_u8(if is_merged {
            EXTENDED_FORMAT_VERSION
        } else {
            FORMAT_VERSION
        });
        cursor.put_u64_le(self.identity.cluster_id);
        cursor.put_u32_le(self.identity.epoch);
        cursor.put_u64_le(self.timestamp.0);
        if is_merged {
            cursor.put_u8(self.extra_positions.len() as u8);
            for position in &self.extra_positions {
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
            EXTENDED_FORMAT_VERSION => usize::from(payload.try_get_u8().ok()?),
            _ => return None,
        };
        let row_bytes = payload.len().checked_sub(position_count * POSITION_BYTES)?;
        if position_count > MAX_EXTRA_POSITIONS
            || row_bytes % OWN_ROW_BYTES != 0
            || row_bytes > MAX_OWN_ROWS * OWN_ROW_BYTES
        {
            return None;
        }
        for _ in 0..position_count {
            token.extra_positions.push(EpochPosition {
                epoch: payload.get_u32_le(),
                timestamp: Timestamp(payload.get_u64_le()),
            });
        }
        let rows = payload.chunks_exact(OWN_ROW_BYTES);
        token.own_rows.extend(rows.map(|mut row| OwnRow {
            commit_timestamp: Timestamp(row.get_u64_le()),
            key: RowKey(row.get_u64_le()),
        }));
        Some(token)
    }

    /// Keeps the newest rows. Their age does not count, because timestamps include clock jumps.
    ///
    /// The rows of one write share a timestamp, and stay in the order of their insertion.
    fn insert_own_row(&mut self, row: OwnRow) {
        let rows = &mut self.own_rows;
        let index = rows.partition_point(|own| own.commit_timestamp >= row.commit_timestamp);
        match rows.iter().position(|own| own.key == row.key) {
            Some(old_index) if old_index < index => return,
            Some(old_index) => _ = rows.remove(old_index),
            None if index == MAX_OWN_ROWS => return,
            None => rows.truncate(MAX_OWN_ROWS - 1),
        }
        rows.insert(index, row);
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
            // The range is wide, because two writes never share a timestamp.
            let timestamp = Timestamp(rng.random_range(0..1 << 32));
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
        let record_position = |term: ClusterTerm, timestamp: Timestamp| {
            positions.push((term.identity.epoch, timestamp.0));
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
    fn a_token_keeps_the_highest_term_of_each_epoch_until_a_node_has_validated_it() {
        let make_term = |epoch, term| ClusterIdentity { epoch, ..IDENTITY }.with_term(term);
        let mut old = SessionToken::extend(None, make_term(0, 5), Timestamp(10));
        old.advance(make_term(0, 4), Timestamp(9));
        assert_eq!(old.get_term(), make_term(0, 5));

        let new = SessionToken::extend(None, make_term(1, 2), Timestamp(20));
        let mut merged: SessionToken = merge(&old, &new).encode().parse().unwrap();
        let mut validated = Vec::new();
        let record_position = |term, timestamp: Timestamp| {
            validated.push((term, timestamp.0));
            Ok(())
        };
        merged.validate_positions(record_position).unwrap();
        let expected = [
            (make_term(1, 2), 20),
            (make_term(0, 0), 10),
            (make_term(0, 5), 0),
        ];
        assert_eq!(validated, expected);
        merged.advance(make_term(1, 1), Timestamp(20));
        assert_eq!(merged, new);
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
        merged.advance(merged.get_term(), Timestamp::ZERO);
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
            }
            .with_term(0),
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
    fn later_writes_displace_the_rows_of_one_write_in_upsert_order() {
        let keys = Vec::from_iter((0..16).map(|index| RowKey::from_id(&index.to_string())));
        let mut first = SessionToken::new(IDENTITY, Timestamp::ZERO);
        let mut overlapping = first.clone();
        first.record_write(Timestamp(1), keys.iter().copied());
        let later_keys = [RowKey(9), keys[2], RowKey(7), RowKey(8)];
        let mut sequential = first.clone();
        sequential.record_write(Timestamp(2), later_keys);
        overlapping.record_write(Timestamp(2), later_keys);
        let expected = [&later_keys, &keys[..2], &keys[3..13]].concat();
        for token in [
            merge(&first, &overlapping),
            merge(&overlapping, &first),
            merge(&sequential, &first),
            sequential,
        ] {
            assert_eq!(Vec::from_iter(token.iter_own_rows()), expected);
        }
    }

    #[test]
    fn the_newest_rows_are_kept_whatever_the_time_between_writes() {
        for interval_ms in [1, 3000, 90_000] {
            let mut token = SessionToken::new(IDENTITY, Timestamp::ZERO);
            let get_timestamp = |index| Timestamp::from_unix_millis(interval_ms * index);
            for index in 0..20 {
                token.record_write(get_timestamp(index), [RowKey(index)]);
            }
            token.advance(IDENTITY.with_term(0), get_timestamp(100_000));
            token.record_write(get_timestamp(100_001), []);
            assert!(token.iter_own_rows().eq((4..20).rev().map(RowKey)));
            token.record_write(get_timestamp(100_002), (20..23).map(RowKey));
            let expected = (20..23).chain((7..20).rev());
            assert!(token.iter_own_rows().eq(expected.map(RowKey)));
        }
    }
}
