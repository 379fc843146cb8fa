//! Reads one state of the index.

use std::sync::Arc;

use super::document::hash_term;
use super::postings::{Cursor, PostingList};
use super::removals::{Checkpoint, Totals};
use super::term_list::TermList;
use super::{Document, Segment};
use crate::TermSet;

/// The segments of an index at one time, and a *tail* of documents that they may lack.
pub struct TextReader {
    pub(super) segments: Arc<Vec<Arc<Segment>>>,
    pub(super) hash_seed: u64,
    pub(super) tail: Vec<(u32, Arc<Document>)>,
    /// By segment, or empty if all documents count toward the statistics.
    pub(super) subsets: Vec<DocumentSubset>,
}

/// The documents of a segment that count toward the statistics.
pub(super) struct DocumentSubset {
    /// If present, the subset has the documents that are neither in it nor in `ordinals`. Otherwise it
    /// has those in `ordinals`.
    checkpoint: Option<Arc<Checkpoint>>,
    /// Ascending, and not in `checkpoint`.
    ordinals: Vec<u32>,
    pub totals: Totals,
}

impl DocumentSubset {
    pub fn from_members(segment: &Segment, ordinals: Vec<u32>) -> Self {
        Self {
            checkpoint: None,
            totals: segment.compute_totals(&ordinals),
            ordinals,
        }
    }

    /// Returns the documents that are neither removed nor among `excluded_ordinals`.
    pub fn from_exclusions(segment: &Segment, excluded_ordinals: Vec<u32>) -> Self {
        let (checkpoint, removed_totals, mut ordinals) = segment.removals.read_checkpoint();
        ordinals.extend(
            (excluded_ordinals.into_iter()).filter(|&ordinal| !checkpoint.contains(ordinal)),
        );
        ordinals.sort_unstable();
        ordinals.dedup();
        let mut totals = segment.totals;
        totals.subtract(removed_totals);
        totals.subtract(segment.compute_totals(&ordinals));
        Self {
            checkpoint: Some(checkpoint),
            ordinals,
            totals,
        }
    }

    /// Returns the documents, if the subset lists them.
    pub fn get_members(&self) -> Option<&[u32]> {
        self.checkpoint.is_none().then_some(&self.ordinals)
    }

    /// Returns how many documents of `list` the subset has.
    pub fn count_matches(&self, list: TermList<'_>) -> usize {
        let listed_count = list.count_members(&self.ordinals);
        match &self.checkpoint {
            Some(checkpoint) => list.postings.len() - list.count_removed(checkpoint) - listed_count,
            None => listed_count,
        }
    }
}

impl TextReader {
    /// For a [live reader](super::TextIndex::open_live_reader). In each segment that has a document from `min_timestamp` or later, makes the statistics count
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
        for (segment, subset) in self.segments.iter().zip(&mut self.subsets) {
            if is_recent(segment) {
                let is_excluded = |&ordinal: &u32| {
                    segment
                        .get_live_key(ordinal)
                        .is_some_and(|key| !is_included(key))
                };
                let mut ordinals = std::mem::take(&mut subset.ordinals);
                ordinals.extend((0..segment.get_document_count() as u32).filter(is_excluded));
                *subset = DocumentSubset::from_exclusions(segment, ordinals);
            }
        }
    }

    /// Returns the number of postings of `terms` in the segments, which bounds the cost of a search.
    pub fn count_postings(&self, terms: &TermSet) -> usize {
        let hashes = hash_terms(self.hash_seed, terms);
        let lists = (self.segments.iter())
            .flat_map(|segment| hashes.iter().filter_map(|&hash| segment.find_list(hash)));
        lists.map(|list| list.postings.len()).sum()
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
            lists[0].visit_ordinals(|block| ordinals.extend_from_slice(block));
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
            let lists = hashes
                .iter()
                .map(|&hash| Some(segment.find_list(hash)?.postings));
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
