//! An in-memory inverted index that one thread updates while others search it.
//!
//! It is log-structured. Each batch of documents becomes an immutable [`Segment`], and compaction
//! merges segments of similar size. A removal sets a bit, and a segment is rewritten once a quarter
//! of its documents are removed. Readers hold a lock only while they are opened.
//!
//! The caller names each document by a small integer, its *key*, which it may reuse after a removal.
//! Within a segment, documents have consecutive *ordinals*, and those of one [tenant](tenants) are adjacent.

mod bm25;
mod dense_list;
mod document;
mod locations;
mod max_score;
mod posting_sorter;
mod postings;
mod reader;
mod removals;
mod segment;
mod subset;
mod tenants;
mod term_list;

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use parking_lot::RwLock;

pub use self::bm25::{Bm25Query, HitSink};
pub use self::document::Document;
use self::locations::{LocatedKeys, Locations};
pub use self::reader::TextReader;
pub use self::segment::Segment;
use self::subset::DocumentSubset;
use self::tenants::RangeMembers;

/// A segment is merged with the smaller ones once they hold this many times its documents.
const MERGE_RATIO: usize = 4;
/// The cost of a merge for each term grows with the number of segments.
const MAX_MERGED_SEGMENTS: usize = 12;
/// A segment is rewritten once one in this many of its documents is removed.
const REMOVED_DOCUMENT_RATIO: usize = 4;
/// Bounds the time for which publishing a merge blocks updates.
const MAX_MERGED_DOCUMENTS: usize = 1 << 22;
/// Keeps the offsets within a segment below 2^32.
const MAX_MERGED_BYTES: usize = 1 << 30;
/// The keys that [`TextIndex::locate_keys`] looks up without letting an update in.
const KEYS_PER_LOCK: usize = 4_096;

/// The inverted index of one collection.
///
/// One thread inserts and removes documents, and one other thread may compact meanwhile.
pub struct TextIndex {
    /// Largest first, so that a search has a high threshold early.
    segments: ArcSwap<Vec<Arc<Segment>>>,
    /// Held exclusively during every change.
    locations: RwLock<Locations>,
    max_merge_bytes: usize,
    /// Random, so that no pair of terms collides on every replica.
    hash_seed: AtomicU64,
}

impl TextIndex {
    /// Creates an empty index. `max_merge_bytes` limits the input of one merge, which allocates as
    /// much again.
    pub fn new(max_merge_bytes: Option<usize>) -> Self {
        Self {
            segments: ArcSwap::default(),
            locations: RwLock::default(),
            max_merge_bytes: max_merge_bytes.unwrap_or(usize::MAX).min(MAX_MERGED_BYTES),
            hash_seed: AtomicU64::new(rand::random()),
        }
    }

    /// Returns the seed that the documents of this index must have.
    pub fn get_hash_seed(&self) -> u64 {
        self.hash_seed.load(Ordering::Relaxed)
    }

    /// Lets an empty index take the segments of one with `hash_seed`.
    pub fn set_hash_seed(&self, hash_seed: u64) {
        self.hash_seed.store(hash_seed, Ordering::Relaxed);
    }

    /// Returns all segments.
    pub fn list_segments(&self) -> Vec<Arc<Segment>> {
        self.segments.load().to_vec()
    }

    /// Returns segments that have all of `keys` that are in the index. A concurrent merge can put a
    /// document in several of them.
    pub fn find_segments(&self, keys: &[u32]) -> Vec<Arc<Segment>> {
        let mut segments = Vec::from_iter(self.locate_keys(keys).into_iter().map(|found| found.0));
        let mut addresses = HashSet::new();
        segments.retain(|segment| addresses.insert(Arc::as_ptr(segment)));
        segments
    }

    /// Returns the ascending ordinals of `keys`, by segment. A key that is not in the index can yield any
    /// live document. After a concurrent change, a segment can have several entries.
    fn locate_keys(&self, keys: &[u32]) -> Vec<(Arc<Segment>, Vec<u32>)> {
        let mut copies = Vec::<(Arc<Vec<Arc<Segment>>>, LocatedKeys)>::new();
        for keys in keys.chunks(KEYS_PER_LOCK) {
            let (locations, segments) = (self.locations.read(), self.segments.load_full());
            if (copies.last()).is_none_or(|(last, _)| !Arc::ptr_eq(last, &segments)) {
                copies.push((segments, LocatedKeys::default()));
            }
            let (_, located_keys) = copies.last_mut().expect("the segments have an entry");
            locations.copy_entries(keys, located_keys);
        }
        let mut found = Vec::new();
        for (segments, located_keys) in copies {
            for (segment, mut ordinals) in segments
                .iter()
                .zip(located_keys.list_ordinals(&segments, false))
            {
                ordinals.retain(|&ordinal| !segment.removals.contains(ordinal));
                found.extend((!ordinals.is_empty()).then(|| (Arc::clone(segment), ordinals)));
            }
        }
        found
    }

    /// Returns a reader of the documents that are in the index now, and of those in `tail`.
    pub fn open_reader(&self, tail: Vec<(u32, Arc<Document>)>) -> TextReader {
        TextReader {
            segments: self.segments.load_full(),
            hash_seed: self.get_hash_seed(),
            tail,
            subsets: Vec::new(),
            tenant_ranges: Vec::new(),
        }
    }

    /// Like [`open_reader`](Self::open_reader) with [`TextReader::select_tenant`], but the statistics count
    /// only the reader's documents, and neither the removed ones nor those with `expired_keys`, which need
    /// not be in the index.
    pub fn open_live_reader(
        &self,
        tenant: Option<&str>,
        tail: Vec<(u32, Arc<Document>)>,
        expired_keys: &[u32],
    ) -> TextReader {
        let (locations, mut located_keys) = (self.locations.read(), LocatedKeys::default());
        let reader = self.open_reader(tail);
        locations.copy_entries(expired_keys, &mut located_keys);
        drop(locations);
        let mut reader = reader.select_tenant(tenant);
        // The subsets may include later removals. Those documents have expired, so they do not count anyway.
        let expired_ordinals = located_keys.list_ordinals(&reader.segments, true);
        let segments = reader.segments.iter().zip(expired_ordinals).enumerate();
        reader.subsets = Vec::from_iter(segments.map(|(index, (segment, ordinals))| {
            let Some(range) = reader.tenant_ranges.get(index) else {
                return DocumentSubset::from_exclusions(segment, ordinals);
            };
            let mut members = RangeMembers::new(segment, range.clone());
            members.exclude_documents(segment, &ordinals);
            DocumentSubset::Range(members)
        }));
        reader
    }

    /// Returns a reader of `tail` and of the documents with the distinct `keys`, which must be in the index
    /// and not in `tail`. Its statistics and its searches take time in proportion to their number.
    pub fn open_subset_reader(&self, tail: Vec<(u32, Arc<Document>)>, keys: &[u32]) -> TextReader {
        let create_subset = |(segment, ordinals): (Arc<Segment>, _)| {
            let subset = DocumentSubset::from_members(&segment, ordinals);
            (segment, subset)
        };
        let (segments, subsets) = self
            .locate_keys(keys)
            .into_iter()
            .map(create_subset)
            .unzip();
        TextReader {
            segments: Arc::new(segments),
            subsets,
            ..self.open_reader(tail)
        }
    }

    /// Adds the documents of `segment`, whose keys must not be in the index.
    pub fn insert(&self, segment: Segment) {
        self.replace_segments(&mut self.locations.write(), &[], segment);
    }

    /// Removes documents, whose keys must be in the index.
    pub fn remove(&self, keys: &[u32]) {
        let (locations, mut located_keys) = (self.locations.write(), LocatedKeys::default());
        let (segments, mut removed_count) = (self.segments.load(), 0);
        locations.copy_entries(keys, &mut located_keys);
        for (segment, mut ordinals) in segments
            .iter()
            .zip(located_keys.list_ordinals(&segments, true))
        {
            ordinals.retain(|&ordinal| !segment.removals.contains(ordinal));
            segment.remove_documents(&ordinals);
            removed_count += ordinals.len();
        }
        assert_eq!(removed_count, keys.len(), "a removed key is in the index");
    }

    /// Returns whether [`compact`](Self::compact) has work.
    pub fn is_compaction_due(&self) -> bool {
        !self.choose_segments().is_empty()
    }

    /// Merges or rewrites one group of segments, and returns whether there was one.
    pub fn compact(&self) -> bool {
        let inputs = self.choose_segments();
        if inputs.is_empty() {
            return false;
        }
        let merge = Segment::merge(&inputs, |_| true, || {});
        let mut locations = self.locations.write();
        self.replace_segments(&mut locations, &inputs, merge.apply_later_removals());
        true
    }

    /// Returns the size of the index.
    pub fn get_memory_bytes(&self) -> usize {
        let location_bytes = self.locations.read().get_memory_bytes();
        location_bytes + sum_memory_bytes(&self.segments.load())
    }

    fn replace_segments(
        &self,
        locations: &mut Locations,
        inputs: &[Arc<Segment>],
        mut output: Segment,
    ) {
        let mut segments = Vec::clone(&self.segments.load());
        segments.retain(|segment| !inputs.iter().any(|input| Arc::ptr_eq(input, segment)));
        if output.get_live_count() > 0 {
            locations.insert_segment(&mut output, &segments);
            segments.push(Arc::new(output));
        }
        segments.sort_by_key(|segment| Reverse(segment.get_document_count()));
        self.segments.store(Arc::new(segments));
    }

    /// Chooses one segment to rewrite, or else the group of the smallest ones that is due for a merge.
    fn choose_segments(&self) -> Vec<Arc<Segment>> {
        let segments = self.segments.load();
        let find_group = |end: usize| {
            (end.saturating_sub(MAX_MERGED_SEGMENTS)..end - 1)
                .map(|start| &segments[start..end])
                .find(|group| self.is_merge_due(group))
        };
        let is_rewrite_due = |segment: &&Arc<Segment>| {
            let document_count = segment.get_document_count();
            (document_count - segment.get_live_count()) * REMOVED_DOCUMENT_RATIO > document_count
        };
        // Small merges are due all the time under load, so they must not postpone a rewrite.
        let rewritten = segments.iter().rfind(is_rewrite_due);
        rewritten
            .map(std::slice::from_ref)
            .or_else(|| (2..=segments.len()).rev().find_map(find_group))
            .unwrap_or_default()
            .to_vec()
    }

    fn is_merge_due(&self, group: &[Arc<Segment>]) -> bool {
        let counts = group.iter().map(|segment| segment.get_document_count());
        let min_count = group[0].get_document_count() * (1 + MERGE_RATIO);
        (min_count..=MAX_MERGED_DOCUMENTS).contains(&counts.sum())
            && sum_memory_bytes(group) <= self.max_merge_bytes
    }
}

fn sum_memory_bytes(segments: &[Arc<Segment>]) -> usize {
    let sizes = segments.iter().map(|segment| segment.get_memory_bytes());
    sizes.sum()
}
