//! An immutable inverted index of some documents, with a bitmap of the removed ones.

use std::borrow::Borrow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use bytemuck::{Pod, Zeroable, cast_slice, pod_collect_to_vec};

use super::Document;
use super::bm25::ImpactFunction;
use super::postings::{BLOCK_LENGTH, Block, Cursor, END_ORDINAL, Posting, PostingList};
use super::reader::DocumentSubset;

/// The mean number of terms between two entries of [`Segment::bucket_starts`].
const TERMS_PER_BUCKET: usize = 2;

/// A term's postings end where those of the next entry start.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct TermEntry {
    hash: u64,
    first_block: u32,
    first_posting: u32,
    max_impact: f32,
}

/// Documents that are ready to be inserted into a [`TextIndex`](super::TextIndex).
#[derive(Default)]
pub struct Segment {
    /// By ordinal.
    pub(super) keys: Vec<u32>,
    pub(super) lengths: Vec<u16>,
    pub(super) total_length: u64,
    /// The number of documents that have a term.
    pub(super) nonempty_count: usize,
    /// When the newest document was written, or zero if every reader is at a later time.
    pub(super) max_timestamp: u64,
    removed_bits: Vec<AtomicU64>,
    removed_count: AtomicUsize,
    /// The shares of the removed documents in `total_length` and in `nonempty_count`.
    removed_length: AtomicU64,
    removed_nonempty_count: AtomicUsize,
    /// Ascending by hash, and followed by a sentinel.
    terms: Vec<TermEntry>,
    /// For equal ranges of hashes, the index of the first term that is not below the range.
    bucket_starts: Vec<u32>,
    blocks: Vec<Block>,
    packed_postings: Vec<u8>,
    remainders: Vec<Posting>,
}

/// The result of a merge, which lacks the removals from its inputs since it began.
pub(super) struct Merge<'a> {
    inputs: &'a [Arc<Segment>],
    /// For each input, the new ordinal of each document, or [`END_ORDINAL`] if it was dropped.
    ordinal_maps: Vec<Vec<u32>>,
    output: Segment,
}

impl Merge<'_> {
    /// No removal may run during this call.
    pub fn apply_later_removals(self) -> Segment {
        for (input, ordinal_map) in self.inputs.iter().zip(self.ordinal_maps) {
            for (ordinal, new_ordinal) in (0..).zip(ordinal_map) {
                if new_ordinal != END_ORDINAL && input.is_removed(ordinal) {
                    self.output.remove_document(new_ordinal);
                }
            }
        }
        self.output
    }
}

/// Returns which of `bucket_count` equal ranges has `hash`.
#[inline]
fn find_bucket(hash: u64, bucket_count: usize) -> usize {
    ((u128::from(hash) * bucket_count as u128) >> 64) as usize
}

/// Returns the index at which each of `bucket_count` buckets starts in the sorted `hashes`, and their number.
fn compute_bucket_starts(hashes: impl Iterator<Item = u64>, bucket_count: usize) -> Vec<u32> {
    let mut starts = vec![0; bucket_count + 1];
    hashes.for_each(|hash| starts[find_bucket(hash, bucket_count)] += 1);
    let mut total = 0;
    for start in &mut starts {
        total += std::mem::replace(start, total);
    }
    starts
}

impl Segment {
    /// Inverts `documents`, each with its key. There must be fewer than 2^24.
    pub fn build(documents: &[(u32, impl Borrow<Document>)]) -> Self {
        let keys = documents.iter().map(|(key, _)| *key).collect();
        let documents = documents.iter().map(|(_, document)| document.borrow());
        let lengths = documents.clone().map(|document| document.length);
        let mut segment = Self::from_documents(keys, lengths.collect());

        // Hashes are uniform, so after a counting sort few buckets have more than one term.
        let hashes = documents.clone().flat_map(|document| &document.hashes);
        let posting_count = hashes.clone().count();
        let mut positions = compute_bucket_starts(hashes.copied(), posting_count);
        let mut entries = vec![(0, Posting::default()); posting_count];
        for (ordinal, document) in (0..).zip(documents) {
            for (&hash, &frequency) in document.hashes.iter().zip(&document.frequencies) {
                let position = &mut positions[find_bucket(hash, posting_count)];
                entries[*position as usize] = (hash, Posting::new(ordinal, frequency.into()));
                *position += 1;
            }
        }
        let (mut start, mut postings) = (0, Vec::new());
        let impacts = segment.get_impact_function();
        while let Some(&(hash, _)) = entries.get(start) {
            let end = positions[find_bucket(hash, posting_count)] as usize;
            let bucket = &mut entries[start..end];
            bucket.sort_by_key(|&(hash, _)| hash);
            for entries in bucket.chunk_by(|left, right| left.0 == right.0) {
                postings.extend(entries.iter().map(|&(_, posting)| posting));
                segment.append_term(entries[0].0, &mut postings, impacts);
            }
            start = end;
        }
        segment.finish_terms()
    }

    /// Records when the newest document was written, for
    /// [`TextReader::restrict_recent_segments`](super::TextReader::restrict_recent_segments).
    pub fn with_max_timestamp(self, max_timestamp: u64) -> Self {
        Self {
            max_timestamp,
            ..self
        }
    }

    /// Copies the documents of `inputs` that are not removed and whose keys pass `is_included`. It
    /// calls `on_term` after each term.
    pub fn extract(
        inputs: &[Arc<Self>],
        is_included: impl Fn(u32) -> bool,
        on_term: impl Fn(),
    ) -> Self {
        Self::merge(inputs, is_included, on_term).output
    }

    /// Returns the key of each document.
    pub fn get_keys(&self) -> &[u32] {
        &self.keys
    }

    /// Returns all but the keys and the removals, in the byte order of the machine.
    pub fn get_arrays(&self) -> [&[u8]; 5] {
        [
            cast_slice(&self.lengths),
            cast_slice(&self.terms[..self.terms.len() - 1]),
            cast_slice(&self.blocks),
            &self.packed_postings,
            cast_slice(&self.remainders),
        ]
    }

    /// Creates a segment from the output of [`get_arrays`](Self::get_arrays) and a key for each document.
    pub fn from_arrays(keys: Vec<u32>, arrays: Vec<Vec<u8>>) -> Option<Self> {
        let [lengths, terms, blocks, packed_postings, remainders] = arrays.try_into().ok()?;
        let segment = Self {
            terms: pod_collect_to_vec::<u8, _>(&terms),
            blocks: pod_collect_to_vec::<u8, _>(&blocks),
            packed_postings,
            remainders: pod_collect_to_vec::<u8, _>(&remainders),
            ..Self::from_documents(keys, pod_collect_to_vec::<u8, _>(&lengths))
        };
        Some(segment.finish_terms())
    }

    /// Removes the documents whose keys fail `is_retained`.
    pub fn retain_keys(&mut self, mut is_retained: impl FnMut(u32) -> bool) {
        for ordinal in 0..self.keys.len() as u32 {
            if self
                .get_live_key(ordinal)
                .is_some_and(|key| !is_retained(key))
            {
                self.remove_document(ordinal);
            }
        }
    }

    /// Returns the segment without its removed documents.
    pub fn discard_removed_documents(self) -> Self {
        if self.get_live_count() == self.get_document_count() {
            return self;
        }
        Self::extract(&[Arc::new(self)], |_| true, || {})
    }

    /// Does the work of [`extract`](Self::extract).
    pub(super) fn merge(
        inputs: &[Arc<Self>],
        is_included: impl Fn(u32) -> bool,
        on_term: impl Fn(),
    ) -> Merge<'_> {
        let (mut keys, mut lengths) = (Vec::new(), Vec::new());
        let ordinal_maps = Vec::from_iter(inputs.iter().map(|input| {
            Vec::from_iter((0..).zip(&input.lengths).map(|(ordinal, &length)| {
                let key = input.get_live_key(ordinal).filter(|&key| is_included(key));
                key.map_or(END_ORDINAL, |key| {
                    keys.push(key);
                    lengths.push(length);
                    keys.len() as u32 - 1
                })
            }))
        }));
        let max_timestamp = inputs.iter().map(|input| input.max_timestamp).max();
        let mut output =
            Self::from_documents(keys, lengths).with_max_timestamp(max_timestamp.unwrap_or(0));
        let impacts = output.get_impact_function();

        // For each input that has terms left: its next hash, its index and the index of that term.
        let mut heads = Vec::from_iter(
            (0..inputs.len()).filter_map(|index| Some((inputs[index].get_hash(0)?, index, 0))),
        );
        let mut postings = Vec::new();
        while let Some(min_hash) = heads.iter().map(|&(hash, ..)| hash).min() {
            heads.retain_mut(|(hash, input_index, term_index)| {
                if *hash != min_hash {
                    return true;
                }
                let (input, ordinal_map) = (&inputs[*input_index], &ordinal_maps[*input_index]);
                copy_postings(input.get_list(*term_index), ordinal_map, &mut postings);
                *term_index += 1;
                let next_hash = input.get_hash(*term_index);
                next_hash.inspect(|&next_hash| *hash = next_hash).is_some()
            });
            if !postings.is_empty() {
                output.append_term(min_hash, &mut postings, impacts);
            }
            on_term();
        }
        Merge {
            inputs,
            ordinal_maps,
            output: output.finish_terms(),
        }
    }

    /// Returns a segment that has no terms yet.
    fn from_documents(mut keys: Vec<u32>, mut lengths: Vec<u16>) -> Self {
        assert!(keys.len() <= Posting::MAX_ORDINAL_COUNT);
        keys.shrink_to_fit();
        lengths.shrink_to_fit();
        Self {
            total_length: lengths.iter().copied().map(u64::from).sum(),
            nonempty_count: lengths.iter().filter(|&&length| length > 0).count(),
            removed_bits: keys.chunks(64).map(|_| AtomicU64::new(0)).collect(),
            keys,
            lengths,
            ..Self::default()
        }
    }

    /// Adds a term whose `hash` is above all earlier ones, and clears `postings`.
    fn append_term(&mut self, hash: u64, postings: &mut Vec<Posting>, impacts: ImpactFunction) {
        let find_max_impact = |postings: &[Posting]| {
            let compute_bits = |posting: &Posting| {
                let length = self.lengths[posting.get_ordinal() as usize];
                impacts.compute(posting.get_frequency(), length).to_bits()
            };
            // Positive floats order like their bits, whose maximum is cheaper to find.
            f32::from_bits(postings.iter().map(compute_bits).fold(0, u32::max))
        };
        let (chunks, remainder) = postings.as_chunks::<BLOCK_LENGTH>();
        let mut entry = TermEntry {
            hash,
            first_block: self.blocks.len() as u32,
            first_posting: self.remainders.len() as u32,
            max_impact: find_max_impact(remainder),
        };
        let mut previous = None;
        for chunk in chunks {
            let max_impact = find_max_impact(chunk);
            entry.max_impact = max_impact.max(entry.max_impact);
            let block = Block::encode(chunk, previous, max_impact, &mut self.packed_postings);
            self.blocks.push(block);
            previous = Some(block);
        }
        self.remainders.extend_from_slice(remainder);
        self.terms.push(entry);
        postings.clear();
    }

    fn finish_terms(mut self) -> Self {
        let hashes = self.terms.iter().map(|term| term.hash);
        self.bucket_starts = compute_bucket_starts(hashes, self.terms.len() / TERMS_PER_BUCKET + 1);
        self.append_term(u64::MAX, &mut Vec::new(), self.get_impact_function());
        self.terms.shrink_to_fit();
        self.blocks.shrink_to_fit();
        self.packed_postings.shrink_to_fit();
        self.remainders.shrink_to_fit();
        self
    }

    /// Returns the function from which the `max_impact` of lists and blocks was computed.
    pub(super) fn get_impact_function(&self) -> ImpactFunction {
        ImpactFunction::new(self.total_length, self.nonempty_count)
    }

    #[inline]
    fn get_hash(&self, term_index: usize) -> Option<u64> {
        (term_index + 1 < self.terms.len()).then(|| self.terms[term_index].hash)
    }

    #[inline]
    fn get_list(&self, term_index: usize) -> PostingList<'_> {
        let (term, next) = (self.terms[term_index], self.terms[term_index + 1]);
        PostingList {
            blocks: &self.blocks[term.first_block as usize..next.first_block as usize],
            bytes: &self.packed_postings,
            remainder: &self.remainders[term.first_posting as usize..next.first_posting as usize],
            max_impact: term.max_impact,
        }
    }

    #[inline]
    pub(super) fn find_list(&self, hash: u64) -> Option<PostingList<'_>> {
        let bucket = find_bucket(hash, self.bucket_starts.len() - 1);
        (self.bucket_starts[bucket] as usize..self.bucket_starts[bucket + 1] as usize)
            .find(|&index| { self.terms[index].hash } == hash)
            .map(|index| self.get_list(index))
    }

    /// Returns the number of documents, removed ones included.
    pub(super) fn get_document_count(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn get_live_count(&self) -> usize {
        self.keys.len() - self.removed_count.load(Ordering::Relaxed)
    }

    #[inline]
    fn is_removed(&self, ordinal: u32) -> bool {
        self.removed_bits[ordinal as usize / 64].load(Ordering::Acquire) >> (ordinal % 64) & 1 != 0
    }

    /// Returns the key of the document `ordinal`, if it exists and is not removed.
    #[inline]
    pub(super) fn get_live_key(&self, ordinal: u32) -> Option<u32> {
        let key = *self.keys.get(ordinal as usize)?;
        (!self.is_removed(ordinal)).then_some(key)
    }

    pub(super) fn remove_document(&self, ordinal: u32) {
        self.removed_bits[ordinal as usize / 64].fetch_or(1 << (ordinal % 64), Ordering::Release);
        self.removed_count.fetch_add(1, Ordering::Relaxed);
        let length = self.lengths[ordinal as usize];
        self.removed_length
            .fetch_add(length.into(), Ordering::Relaxed);
        self.removed_nonempty_count
            .fetch_add(usize::from(length > 0), Ordering::Relaxed);
    }

    /// Returns the documents that are not removed. No removal may run during this call.
    pub(super) fn copy_live_documents(&self) -> DocumentSubset {
        let removed_bits = self.removed_bits.iter();
        DocumentSubset {
            excluded_bits: removed_bits
                .map(|word| word.load(Ordering::Relaxed))
                .collect(),
            nonempty_count: self.nonempty_count
                - self.removed_nonempty_count.load(Ordering::Relaxed),
            total_length: self.total_length - self.removed_length.load(Ordering::Relaxed),
        }
    }

    /// Returns the size of the segment.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.keys)
            + size_of_val(&*self.lengths)
            + size_of_val(&*self.removed_bits)
            + size_of_val(&*self.terms)
            + size_of_val(&*self.bucket_starts)
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.packed_postings)
            + size_of_val(&*self.remainders)
    }
}

/// Appends the postings of `list` to `output`, with their ordinals replaced through `ordinal_map`.
#[inline]
fn copy_postings(list: PostingList<'_>, ordinal_map: &[u32], output: &mut Vec<Posting>) {
    let mut copy_posting = |ordinal: u32, frequency| match ordinal_map[ordinal as usize] {
        END_ORDINAL => {}
        new_ordinal => output.push(Posting::new(new_ordinal, frequency)),
    };
    if list.blocks.is_empty() {
        for posting in list.remainder {
            copy_posting(posting.get_ordinal(), posting.get_frequency());
        }
    } else {
        Cursor::new(list).visit_range(0, END_ORDINAL, copy_posting);
    }
}
