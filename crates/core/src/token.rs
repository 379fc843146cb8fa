//! Session tokens.
//!
//! A token is the unpadded URL-safe base64 form of these little-endian fields:
//!
//! | Bytes | Field |
//! |---|---|
//! | 1 | format version, 1 |
//! | 8 | cluster id |
//! | 4 | epoch |
//! | 8 | timestamp |
//! | 16 each | up to 16 own rows, newest first: commit timestamp (8), row key (8) |
//! | 4 | CRC-32 of the preceding bytes |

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
const HEADER_BYTES: usize = 21;
const OWN_ROW_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 4;
const MAX_BINARY_BYTES: usize = HEADER_BYTES + MAX_OWN_ROWS * OWN_ROW_BYTES + CHECKSUM_BYTES;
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

/// What a session has written and observed. Parse it with [`FromStr`]; encode it with
/// [`SessionToken::encode`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SessionToken {
    identity: ClusterIdentity,
    timestamp: Timestamp,
    /// Newest first, with distinct keys.
    own_rows: SmallVec<[OwnRow; MAX_OWN_ROWS]>,
}

impl SessionToken {
    /// Creates a token that names no rows.
    pub fn new(identity: ClusterIdentity, timestamp: Timestamp) -> Self {
        Self {
            identity,
            timestamp,
            own_rows: SmallVec::new(),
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

    /// Raises the token's timestamp to at least `timestamp`, and marks it as issued by `identity`.
    pub fn advance(&mut self, identity: ClusterIdentity, timestamp: Timestamp) {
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
    ///
    /// # Errors
    ///
    /// `INVALID_TOKEN` if the tokens belong to different clusters.
    pub fn merge(&mut self, other: &Self) -> Result<()> {
        other.validate_cluster(self.identity.cluster_id)?;
        if (other.timestamp, other.identity.epoch) > (self.timestamp, self.identity.epoch) {
            self.advance(other.identity, other.timestamp);
        }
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
        let payload_length = HEADER_BYTES + self.own_rows.len() * OWN_ROW_BYTES;
        let mut cursor = &mut buffer[..payload_length];
        cursor.put_u8(FORMAT_VERSION);
        cursor.put_u64_le(self.identity.cluster_id);
        cursor.put_u32_le(self.identity.epoch);
        cursor.put_u64_le(self.timestamp.0);
        for row in &self.own_rows {
            cursor.put_u64_le(row.commit_timestamp.0);
            cursor.put_u64_le(row.key.0);
        }
        let checksum = crc32fast::hash(&buffer[..payload_length]);
        (&mut buffer[payload_length..]).put_u32_le(checksum);
        let length = URL_SAFE_NO_PAD.encode_slice(&buffer[..payload_length + CHECKSUM_BYTES], text);
        str::from_utf8(&text[..length.expect("the longest token fits")]).expect("base64 is ASCII")
    }

    fn decode(text: &str) -> Option<Self> {
        let mut buffer = [0; MAX_BINARY_BYTES];
        let length = URL_SAFE_NO_PAD.decode_slice(text, &mut buffer).ok()?;
        let (mut payload, checksum) = buffer[..length].split_last_chunk::<CHECKSUM_BYTES>()?;
        if payload.len().checked_sub(HEADER_BYTES)? % OWN_ROW_BYTES != 0
            || crc32fast::hash(payload) != u32::from_le_bytes(*checksum)
            || payload.get_u8() != FORMAT_VERSION
        {
            return None;
        }
        let identity = ClusterIdentity {
            cluster_id: payload.get_u64_le(),
            epoch: payload.get_u32_le(),
        };
        let mut token = Self::new(identity, Timestamp(payload.get_u64_le()));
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
