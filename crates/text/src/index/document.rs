//! The terms of one row, as the index stores them.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::tenants::hash_tenant;
use crate::NormalizedText;

/// Returns what stands for `term` in the index. Among a billion distinct terms, a query term
/// collides with a probability below 1e-10.
#[inline]
pub(super) fn hash_term(seed: u64, term: &str) -> u64 {
    xxh3_64_with_seed(term.as_bytes(), seed)
}

/// The distinct terms of a row's text, with their frequencies.
#[derive(Debug, Default)]
pub struct Document {
    /// Ascending.
    pub(super) hashes: Vec<u64>,
    /// Saturating: BM25 hardly distinguishes higher frequencies.
    pub(super) frequencies: Vec<u8>,
    /// The number of words, saturating.
    pub(super) length: u16,
    /// By default [`NO_TENANT`](super::tenants::NO_TENANT).
    pub(super) tenant_hash: u64,
    /// Has the bit of the first byte of each hash, so that most lookups need not read `hashes`.
    signature: [u64; 4],
}

impl Document {
    /// Tokenizes `strings` as one text, for the index with `hash_seed`.
    pub fn new(hash_seed: u64, strings: impl IntoIterator<Item = impl AsRef<str>>) -> Self {
        let mut document = Self::default();
        for string in strings {
            let text = NormalizedText::new(string.as_ref());
            document.hashes.reserve(text.as_str().len() / 4);
            for term in text.iter_terms() {
                document.hashes.push(hash_term(hash_seed, term.text));
                document.length = document.length.saturating_add(u16::from(!term.is_pair));
            }
        }
        document.hashes.sort_unstable();
        document.frequencies.reserve(document.hashes.len());
        for occurrences in document.hashes.chunk_by(u64::eq) {
            let frequency = u8::try_from(occurrences.len()).unwrap_or(u8::MAX);
            document.frequencies.push(frequency);
            let (index, mask) = locate_signature_bit(occurrences[0]);
            document.signature[index] |= mask;
        }
        document.hashes.dedup();
        document
    }

    /// Assigns the document to `tenant`, for the index with `hash_seed`.
    pub fn with_tenant(self, hash_seed: u64, tenant: &str) -> Self {
        Self {
            tenant_hash: hash_tenant(hash_seed, tenant),
            ..self
        }
    }

    #[inline]
    pub(super) fn find_frequency(&self, hash: u64) -> Option<u32> {
        let (index, mask) = locate_signature_bit(hash);
        if self.signature[index] & mask == 0 {
            return None;
        }
        Some(self.frequencies[self.hashes.binary_search(&hash).ok()?].into())
    }
}

#[inline]
fn locate_signature_bit(hash: u64) -> (usize, u64) {
    ((hash >> 62) as usize, 1 << (hash >> 56 & 63))
}
