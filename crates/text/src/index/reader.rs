//! Reads one state of the index.

use std::sync::Arc;

use super::document::hash_term;
use super::postings::{Cursor, END_ORDINAL, PostingList};
use super::{Document, Segment};
use crate::TermSet;

/// The segments of an index at one time, and a *tail* of documents that they may lack.
pub struct TextReader {
    pub(super) segments: Arc<Vec<Arc<Segment>>>,
    pub(super) hash_seed: u64,
    pub(super) tail: Vec<(u32, Arc<Document>)>,
    /// By segment. All documents of a segment without a subset count toward the statistics.
    pub(super) subsets: Vec<Option<DocumentSubset>>,
}

/// The documents of a segment that count toward the statistics.
pub(super) struct DocumentSubset {
    /// By ordinal.
    pub excluded_bits: Vec<u64>,
    pub nonempty_count: usize,
    pub total_length: u64,
}

impl DocumentSubset {
    fn new(segment: &Segment, mut is_included: impl FnMut(u32) -> bool) -> Self {
        let mut subset = Self {
            excluded_bits: vec![0; segment.get_document_count().div_ceil(64)],
            nonempty_count: segment.nonempty_count,
            total_length: segment.total_length,
        };
        for ordinal in 0..segment.get_document_count() as u32 {
            if !segment.get_live_key(ordinal).is_some_and(&mut is_included) {
                subset.exclude_document(segment, ordinal);
            }
        }
        subset
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        self.excluded_bits[ordinal as usize / 64] >> (ordinal % 64) & 1 == 0
    }

    pub fn exclude_document(&mut self, segment: &Segment, ordinal: u32) {
        if self.contains(ordinal) {
            let length = segment.lengths[ordinal as usize];
            self.excluded_bits[ordinal as usize / 64] |= 1 << (ordinal % 64);
            self.nonempty_count -= usize::from(length > 0);
            self.total_length -= u64::from(length);
        }
    }
}

impl TextReader {
    /// Makes the reader have only `documents`, each with its key.
    pub fn replace_documents(&mut self, documents: Vec<(u32, Arc<Document>)>) {
        (self.segments, self.tail) = (Arc::default(), documents);
    }

    /// Makes scores depend only on the documents whose key `take_key` accepts. It must accept no key
    /// twice. A search may then omit the other documents. This visits every document.
    pub fn restrict_statistics(&mut self, mut take_key: impl FnMut(u32) -> bool) {
        self.tail.retain(|(key, _)| take_key(*key));
        let create_subset =
            |segment: &Arc<Segment>| Some(DocumentSubset::new(segment, &mut take_key));
        self.subsets = self.segments.iter().map(create_subset).collect();
    }

    /// In each segment that has a document from `min_timestamp` or later, makes the statistics count
    /// only the documents that pass `is_visible` and are not in the tail. This visits every document
    /// of those segments.
    pub fn restrict_recent_segments(
        &mut self,
        min_timestamp: u64,
        is_visible: impl Fn(u32) -> bool,
    ) {
        let is_recent = |segment: &Arc<Segment>| segment.max_timestamp >= min_timestamp;
        if !self.segments.iter().any(is_recent) {
            return;
        }
        let mut tail_keys = Vec::from_iter(self.tail.iter().map(|(key, _)| *key));
        tail_keys.sort_unstable();
        let is_included = |key| is_visible(key) && tail_keys.binary_search(&key).is_err();
        self.subsets.resize_with(self.segments.len(), || None);
        for (segment, subset) in self.segments.iter().zip(&mut self.subsets) {
            if is_recent(segment) {
                *subset = Some(DocumentSubset::new(segment, is_included));
            }
        }
    }

    /// Returns an upper bound of the length of [`find_matches`](Self::find_matches), without
    /// reading postings.
    pub fn get_max_match_count(&self, terms: &TermSet) -> usize {
        let hashes = hash_terms(self.hash_seed, terms);
        let lists = self.iter_lists(&hashes);
        let indexed_count: usize = lists.map(|(_, lists)| lists[0].len()).sum();
        indexed_count + self.iter_tail_matches(&hashes).count()
    }

    /// Returns the keys of the documents that have all `terms`, some perhaps twice. `terms` must
    /// not be empty.
    pub fn find_matches(&self, terms: &TermSet) -> Vec<u32> {
        let hashes = hash_terms(self.hash_seed, terms);
        let mut keys = Vec::from_iter(self.iter_tail_matches(&hashes));
        for (segment, lists) in self.iter_lists(&hashes) {
            let mut ordinals = Vec::with_capacity(lists[0].len());
            Cursor::new(lists[0]).visit_range(0, END_ORDINAL, |ordinal, _| ordinals.push(ordinal));
            for &list in &lists[1..] {
                let mut cursor = Cursor::new(list);
                ordinals.retain(|&ordinal| cursor.seek(ordinal) == ordinal);
            }
            let get_key = |ordinal| segment.get_live_key(ordinal);
            keys.extend(ordinals.into_iter().filter_map(get_key));
        }
        keys
    }

    fn iter_tail_matches(&self, hashes: &[u64]) -> impl Iterator<Item = u32> {
        self.tail.iter().filter_map(|(key, document)| {
            let has_term = |&hash: &u64| document.find_frequency(hash).is_some();
            hashes.iter().all(has_term).then_some(*key)
        })
    }

    /// Returns each segment that has all `hashes`, with their lists, shortest first.
    fn iter_lists(&self, hashes: &[u64]) -> impl Iterator<Item = (&Segment, Vec<PostingList<'_>>)> {
        self.segments.iter().filter_map(|segment| {
            let lists = hashes.iter().map(|&hash| segment.find_list(hash));
            let mut lists: Vec<_> = lists.collect::<Option<_>>()?;
            lists.sort_unstable_by_key(PostingList::len);
            Some((&**segment, lists))
        })
    }
}

fn hash_terms(seed: u64, terms: &TermSet) -> Vec<u64> {
    // The longest term is the likeliest to be absent, which ends the lookups in a segment.
    let mut hashes = Vec::from_iter(terms.iter().map(|term| hash_term(seed, term)));
    hashes.reverse();
    hashes
}
