//! Gives each tenant a range of ordinals in a segment.
//!
//! The tenants share the dictionary and the posting lists, so a small one costs 12 bytes in each
//! segment that has one of its documents. A search for one tenant decodes only the blocks of its range.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Segment;
use super::dense_list::{has_bit, iter_bits};
use super::postings::Cursor;
use super::removals::Totals;
use super::term_list::TermList;

/// The tenant hash of a document without a tenant.
pub(super) const NO_TENANT: u64 = 0;

/// Returns what stands for `tenant` in the index with `seed`.
pub(super) fn hash_tenant(seed: u64, tenant: &str) -> u64 {
    xxh3_64_with_seed(tenant.as_bytes(), seed).max(NO_TENANT + 1)
}

/// A tenant's documents end where those of the next entry start.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct TenantEntry {
    pub hash: u64,
    pub first_ordinal: u32,
}

/// The tenants of a segment, ascending by hash. The documents before the first entry have no tenant.
#[derive(Default)]
pub(super) struct TenantTable(pub Vec<TenantEntry>);

impl TenantTable {
    /// Records the tenant of the last document, whose `hash` must not be below that of an earlier one.
    pub fn append_document(&mut self, hash: u64, ordinal: u32) {
        if hash != self.0.last().map_or(NO_TENANT, |entry| entry.hash) {
            self.0.push(TenantEntry {
                hash,
                first_ordinal: ordinal,
            });
        }
    }

    /// Returns the ordinals of the tenant `hash` among `document_count` documents, unless it has none.
    pub fn find_range(&self, hash: u64, document_count: usize) -> Option<Range<u32>> {
        let index = (self.0.binary_search_by_key(&hash, |entry| entry.hash)).ok()?;
        Some(self.0[index].first_ordinal..self.get_start(index + 1, document_count))
    }

    /// Returns each tenant's hash and ordinals, starting with [`NO_TENANT`].
    pub fn iter_ranges(&self, document_count: usize) -> impl Iterator<Item = (u64, Range<u32>)> {
        let first_entry = TenantEntry {
            hash: NO_TENANT,
            first_ordinal: 0,
        };
        let entries = [first_entry].into_iter().chain(self.0.iter().copied());
        entries.enumerate().map(move |(next_index, entry)| {
            let end = self.get_start(next_index, document_count);
            (entry.hash, entry.first_ordinal..end)
        })
    }

    fn get_start(&self, index: usize, document_count: usize) -> u32 {
        (self.0.get(index)).map_or(document_count as u32, |entry| entry.first_ordinal)
    }
}

/// Those documents of one range that count toward the statistics.
pub(super) struct RangeMembers {
    range: Range<u32>,
    /// The words of a bitmap of the segment, from the one that has the start of `range`.
    words: Vec<u64>,
    pub totals: Totals,
}

impl RangeMembers {
    /// Returns the documents of `range` that are not removed.
    pub fn new(segment: &Segment, range: Range<u32>) -> Self {
        let lengths = &segment.lengths[range.start as usize..range.end as usize];
        let mut totals = Totals::from_lengths(lengths.iter().copied());
        let words = (range.start / 64..range.end.div_ceil(64)).map(|index| {
            let start = index * 64;
            let mask = u64::MAX << range.start.saturating_sub(start)
                & u64::MAX >> (start + 64).saturating_sub(range.end);
            let removed_bits = segment.removals.get_word(index) & mask;
            let removed_lengths =
                iter_bits(start, removed_bits).map(|ordinal| segment.lengths[ordinal as usize]);
            totals.subtract(Totals::from_lengths(removed_lengths));
            mask & !removed_bits
        });
        Self {
            words: words.collect(),
            range,
            totals,
        }
    }

    fn get_first_bit(&self) -> u32 {
        self.range.start / 64 * 64
    }

    pub fn iter_ordinals(&self) -> impl Iterator<Item = u32> {
        let starts = (self.get_first_bit()..).step_by(64);
        (starts.zip(&self.words)).flat_map(|(start, &bits)| iter_bits(start, bits))
    }

    /// Removes those of `ordinals` that are members.
    pub fn exclude_documents(&mut self, segment: &Segment, ordinals: &[u32]) {
        for &ordinal in ordinals {
            let offset = ordinal.wrapping_sub(self.get_first_bit());
            if has_bit(&self.words, offset) {
                self.words[offset as usize / 64] &= !(1 << (offset % 64));
                self.totals.subtract(segment.compute_totals(&[ordinal]));
            }
        }
    }

    /// Returns how many members `list` has.
    pub fn count_matches(&self, list: TermList<'_>) -> usize {
        let first_bit = self.get_first_bit();
        if let Some(dense_list) = list.load_dense_list_for(self.range.len()) {
            let pairs = dense_list.words[first_bit as usize / 64..]
                .iter()
                .zip(&self.words);
            return pairs
                .map(|(left, right)| (left & right).count_ones() as usize)
                .sum();
        }
        let mut count = 0;
        Cursor::new(list.postings).visit_ordinals(self.range.clone(), |ordinals| {
            let is_member = |&&ordinal: &&u32| has_bit(&self.words, ordinal - first_bit);
            count += ordinals.iter().filter(is_member).count();
        });
        count
    }
}
