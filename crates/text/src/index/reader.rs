//! Reads one state of the index.

use std::ops::Range;
use std::sync::Arc;

use super::document::hash_term;
use super::postings::{Cursor, PostingList};
use super::subset::DocumentSubset;
use super::tenants::hash_tenant;
use super::{Document, Segment};
use crate::TermSet;

/// The segments of an index at one time, and a *tail* of documents that they may lack.
pub struct TextReader {
    pub(super) segments: Arc<Vec<Arc<Segment>>>,
    pub(super) hash_seed: u64,
    pub(super) tail: Vec<(u32, Arc<Document>)>,
    /// By segment, or empty if all documents count toward the statistics.
    pub(super) subsets: Vec<DocumentSubset>,
    /// The documents of one tenant in each segment, or empty if the reader has those of all.
    pub(super) tenant_ranges: Vec<Range<u32>>,
}

impl TextReader {
    /// With a `tenant`, omits the documents of the others from the segments. The reader must come from
    /// [`open_reader`](super::TextIndex::open_reader), and only that of
    /// [`open_live_reader`](super::TextIndex::open_live_reader) has the tenant's statistics.
    pub fn select_tenant(self, tenant: Option<&str>) -> Self {
        assert!(self.subsets.is_empty(), "the subsets follow the segments");
        let Some(hash) = tenant.map(|tenant| hash_tenant(self.hash_seed, tenant)) else {
            return self;
        };
        let find_range = |segment: &Arc<Segment>| {
            let range = segment.find_tenant_range(hash)?;
            Some((Arc::clone(segment), range))
        };
        let (segments, tenant_ranges) = self.segments.iter().filter_map(find_range).unzip();
        Self {
            segments: Arc::new(segments),
            tenant_ranges,
            ..self
        }
    }

    /// Returns the documents that the reader has in the segment at `index`, removed ones included.
    pub(super) fn get_range(&self, index: usize) -> Range<u32> {
        let whole_range = || 0..self.segments[index].get_document_count() as u32;
        (self.tenant_ranges.get(index).cloned()).unwrap_or_else(whole_range)
    }

    /// Returns the number of the reader's documents in the segments, removed ones included.
    pub fn count_documents(&self) -> usize {
        let ranges = (0..self.segments.len()).map(|index| self.get_range(index));
        ranges.map(|range| range.len()).sum()
    }

    /// Returns how many of the `postings` of the segment at `index` the reader has, if they are spread evenly.
    pub(super) fn estimate_list_length(&self, index: usize, postings: PostingList<'_>) -> usize {
        (postings.len() * self.get_range(index).len())
            .div_ceil(self.segments[index].get_document_count())
    }

    /// For a [live reader](super::TextIndex::open_live_reader). In each segment that has a document from `min_timestamp` or later, makes the statistics count
    /// only the documents that pass `is_visible` and are not in the tail. This visits each of the reader's
    /// documents in those segments.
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
        for (segment, subset) in self.segments.iter().zip(&mut self.subsets) {
            if is_recent(segment) {
                subset.retain_keys(segment, is_included);
            }
        }
    }

    /// Estimates the number of postings of `terms` in the segments, which bounds the cost of a search.
    pub fn count_postings(&self, terms: &TermSet) -> usize {
        let hashes = hash_terms(self.hash_seed, terms);
        let lengths = self
            .segments
            .iter()
            .enumerate()
            .flat_map(|(index, segment)| {
                let lists = hashes.iter().filter_map(|&hash| segment.find_list(hash));
                lists.map(move |list| self.estimate_list_length(index, list.postings))
            });
        lengths.sum()
    }

    /// Returns an upper bound of the length of [`find_matches`](Self::find_matches), without
    /// reading postings.
    pub fn get_max_match_count(&self, terms: &TermSet) -> usize {
        let hashes = hash_terms(self.hash_seed, terms);
        let lists = self.iter_lists(&hashes);
        let indexed_count: usize = lists
            .map(|(index, lists)| lists[0].bound_length(self.get_range(index)))
            .sum();
        indexed_count + self.iter_tail_matches(&hashes).count()
    }

    /// Returns the keys of the documents that have all `terms`, some perhaps twice. `terms` must
    /// not be empty.
    pub fn find_matches(&self, terms: &TermSet) -> Vec<u32> {
        let hashes = hash_terms(self.hash_seed, terms);
        let mut keys = Vec::from_iter(self.iter_tail_matches(&hashes));
        for (index, lists) in self.iter_lists(&hashes) {
            let (segment, range) = (&self.segments[index], self.get_range(index));
            let mut ordinals = Vec::with_capacity(lists[0].len().min(range.len()));
            Cursor::new(lists[0]).visit_ordinals(range, |block| ordinals.extend_from_slice(block));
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

    /// Returns the index of each segment that has all `hashes`, with their lists, shortest first.
    fn iter_lists(&self, hashes: &[u64]) -> impl Iterator<Item = (usize, Vec<PostingList<'_>>)> {
        self.segments
            .iter()
            .enumerate()
            .filter_map(|(index, segment)| {
                let lists = hashes
                    .iter()
                    .map(|&hash| Some(segment.find_list(hash)?.postings));
                let mut lists: Vec<_> = lists.collect::<Option<_>>()?;
                lists.sort_unstable_by_key(PostingList::len);
                Some((index, lists))
            })
    }
}

fn hash_terms(seed: u64, terms: &TermSet) -> Vec<u64> {
    // The longest term is the likeliest to be absent, which ends the lookups in a segment.
    let mut hashes = Vec::from_iter(terms.iter().map(|term| hash_term(seed, term)));
    hashes.reverse();
    hashes
}
