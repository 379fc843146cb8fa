//! An in-memory inverted index that one thread updates while others search it.
//!
//! It is log-structured. Each batch of documents becomes an immutable [`Segment`], and compaction
//! merges segments of similar size. A removal sets a bit, and a segment is rewritten once a quarter
//! of its documents are removed. Readers hold a lock only while they are opened.
//!
//! The caller names each document by a small integer, its *key*, which it may reuse after a removal.
//! Within a segment, documents have consecutive *ordinals*.

mod bm25;
mod document;
mod max_score;
mod postings;
mod reader;
mod segment;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use parking_lot::RwLock;

pub use self::bm25::{Bm25Query, HitSink};
pub use self::document::Document;
pub use self::reader::TextReader;
pub use self::segment::Segment;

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
/// The keys that [`TextIndex::find_segments`] looks up without letting an update in.
const KEYS_PER_LOCK: usize = 1_024;

/// The inverted index of one collection.
///
/// One thread inserts and removes documents, and one other thread may compact meanwhile.
pub struct TextIndex {
    /// Largest first, so that a search has a high threshold early.
    segments: ArcSwap<Vec<Arc<Segment>>>,
    /// For each key, its ordinal in the segment that has it. Held exclusively during every change.
    ordinals: RwLock<Vec<u32>>,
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
            ordinals: RwLock::default(),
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
        let mut found = Vec::new();
        for keys in keys.chunks(KEYS_PER_LOCK) {
            let (ordinals, segments) = (self.ordinals.read(), self.segments.load());
            for &key in keys {
                let has_key = |segment: &&Arc<Segment>| {
                    segment.get_live_key(ordinals[key as usize]) == Some(key)
                };
                if let Some(segment) = segments.iter().rfind(has_key)
                    && !found.iter().any(|other| Arc::ptr_eq(other, segment))
                {
                    found.push(Arc::clone(segment));
                }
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
        }
    }

    /// Like [`open_reader`](Self::open_reader), but the statistics count neither the removed
    /// documents nor those with `expired_keys`, which need not be in the index.
    pub fn open_live_reader(
        &self,
        tail: Vec<(u32, Arc<Document>)>,
        expired_keys: &[u32],
    ) -> TextReader {
        let ordinals = self.ordinals.read();
        let mut reader = self.open_reader(tail);
        let segments = &reader.segments;
        reader.subsets = Vec::from_iter(segments.iter().map(|segment| {
            let has_removals = segment.get_live_count() < segment.get_document_count();
            has_removals.then(|| segment.copy_live_documents())
        }));
        for &key in expired_keys {
            if let Some(&ordinal) = ordinals.get(key as usize)
                && let Some(index) =
                    (segments.iter()).position(|segment| segment.get_live_key(ordinal) == Some(key))
            {
                reader.subsets[index]
                    .get_or_insert_with(|| segments[index].copy_live_documents())
                    .exclude_document(&segments[index], ordinal);
            }
        }
        reader
    }

    /// Adds the documents of `segment`, whose keys must not be in the index.
    pub fn insert(&self, segment: Segment) {
        self.replace_segments(&mut self.ordinals.write(), &[], segment);
    }

    /// Removes documents, whose keys must be in the index.
    pub fn remove(&self, keys: impl IntoIterator<Item = u32>) {
        let ordinals = self.ordinals.write();
        let segments = self.segments.load();
        for key in keys {
            let ordinal = ordinals[key as usize];
            segments
                .iter()
                .find(|segment| segment.get_live_key(ordinal) == Some(key))
                .expect("a removed key is in the index")
                .remove_document(ordinal);
        }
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
        let mut ordinals = self.ordinals.write();
        self.replace_segments(&mut ordinals, &inputs, merge.apply_later_removals());
        true
    }

    /// Returns the size of the index.
    pub fn get_memory_bytes(&self) -> usize {
        let ordinal_bytes = self.ordinals.read().capacity() * size_of::<u32>();
        ordinal_bytes + sum_memory_bytes(&self.segments.load())
    }

    fn replace_segments(&self, ordinals: &mut Vec<u32>, inputs: &[Arc<Segment>], output: Segment) {
        for ordinal in 0..output.get_document_count() as u32 {
            if let Some(key) = output.get_live_key(ordinal) {
                ordinals.resize(ordinals.len().max(key as usize + 1), 0);
                ordinals[key as usize] = ordinal;
            }
        }
        let mut segments = Vec::clone(&self.segments.load());
        segments.retain(|segment| !inputs.iter().any(|input| Arc::ptr_eq(input, segment)));
        if output.get_live_count() > 0 {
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
