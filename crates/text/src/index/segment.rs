//! An immutable inverted index of some documents, with a bitmap of the removed ones.

use std::borrow::Borrow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytemuck::{Pod, Zeroable, cast_slice, pod_collect_to_vec};

use super::Document;
use super::bm25::ImpactFunction;
use super::posting_sorter::PostingSorter;
use super::postings::{BLOCK_LENGTH, Block, Cursor, END_ORDINAL, Posting, PostingList};
use super::removals::{Removals, Totals};
use super::tenants::TenantTable;
use super::term_list::{ListCache, MIN_CACHED_BLOCKS, TermList};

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
    tenants: TenantTable,
    /// Of all documents, removed ones included.
    pub(super) totals: Totals,
    /// When the newest document was written, or zero if every reader is at a later time.
    pub(super) max_timestamp: u64,
    pub(super) removals: Removals,
    /// Stands for the segment in the [locations](super::locations) of keys. Others rarely share it.
    pub(super) tag: u8,
    /// Ascending by hash, and followed by a sentinel.
    terms: Vec<TermEntry>,
    /// For equal ranges of hashes, the index of the first term that is not below the range.
    bucket_starts: Vec<u32>,
    blocks: Vec<Block>,
    packed_postings: Vec<u8>,
    remainders: Vec<Posting>,
    /// That of a list is at the index of its first block, divided by [`MIN_CACHED_BLOCKS`].
    list_caches: Vec<ListCache>,
    /// The size of the bitmaps in `list_caches`.
    pub(super) bitmap_bytes: AtomicUsize,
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
        let mut ordinals = Vec::new();
        for (input, ordinal_map) in self.inputs.iter().zip(&self.ordinal_maps) {
            let removed_ordinals = input.removals.copy_log(0..input.removals.get_count());
            let new_ordinals = removed_ordinals
                .iter()
                .map(|&old| ordinal_map[old as usize]);
            ordinals.extend(new_ordinals.filter(|&ordinal| ordinal != END_ORDINAL));
        }
        self.output.remove_documents(&ordinals);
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
        let mut documents =
            Vec::from_iter((documents.iter()).map(|(key, document)| (*key, document.borrow())));
        documents.sort_by_key(|(_, document)| document.tenant_hash);
        let keys = documents.iter().map(|(key, _)| *key).collect();
        let documents = documents.iter().map(|&(_, document)| document);
        let mut tenants = TenantTable::default();
        for (ordinal, document) in (0..).zip(documents.clone()) {
            tenants.append_document(document.tenant_hash, ordinal);
        }
        let lengths = documents.clone().map(|document| document.length);
        let mut segment = Self::from_documents(keys, lengths.collect(), tenants);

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

    /// Returns all but the keys and the removals, in the byte order of the machine. The last array is
    /// absent without tenants.
    pub fn get_arrays(&self) -> Vec<&[u8]> {
        let mut arrays = vec![
            cast_slice(&self.lengths),
            cast_slice(&self.terms[..self.terms.len() - 1]),
            cast_slice(&self.blocks),
            &self.packed_postings,
            cast_slice(&self.remainders),
        ];
        arrays.extend((!self.tenants.0.is_empty()).then(|| cast_slice(&self.tenants.0)));
        arrays
    }

    /// Creates a segment from the output of [`get_arrays`](Self::get_arrays) and a key for each document.
    pub fn from_arrays(keys: Vec<u32>, arrays: Vec<Vec<u8>>) -> Option<Self> {
        let mut arrays = arrays.into_iter();
        let [lengths, terms, blocks, packed_postings, remainders] =
            Vec::from_iter(arrays.by_ref().take(5)).try_into().ok()?;
        let tenants = TenantTable(pod_collect_to_vec::<u8, _>(
            &arrays.next().unwrap_or_default(),
        ));
        let segment = Self {
            terms: pod_collect_to_vec::<u8, _>(&terms),
            blocks: pod_collect_to_vec::<u8, _>(&blocks),
            packed_postings,
            remainders: pod_collect_to_vec::<u8, _>(&remainders),
            ..Self::from_documents(keys, pod_collect_to_vec::<u8, _>(&lengths), tenants)
        };
        Some(segment.finish_terms())
    }

    /// Removes the documents whose keys fail `is_retained`.
    pub fn retain_keys(&mut self, mut is_retained: impl FnMut(u32) -> bool) {
        let is_dropped = |&ordinal: &u32| {
            self.get_live_key(ordinal)
                .is_some_and(|key| !is_retained(key))
        };
        self.remove_documents(&Vec::from_iter(
            (0..self.keys.len() as u32).filter(is_dropped),
        ));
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
        let mut ranges = Vec::from_iter(inputs.iter().enumerate().flat_map(|(index, input)| {
            let ranges = input.tenants.iter_ranges(input.keys.len());
            ranges.map(move |(tenant_hash, range)| (tenant_hash, index, range))
        }));
        ranges.sort_by_key(|&(tenant_hash, ..)| tenant_hash);
        let (mut keys, mut lengths, mut tenants) = (Vec::new(), Vec::new(), TenantTable::default());
        let mut ordinal_maps =
            Vec::from_iter((inputs.iter()).map(|input| vec![END_ORDINAL; input.keys.len()]));
        for (tenant_hash, index, range) in ranges {
            let input = &inputs[index];
            for ordinal in range {
                if let Some(key) = input.get_live_key(ordinal).filter(|&key| is_included(key)) {
                    ordinal_maps[index][ordinal as usize] = keys.len() as u32;
                    tenants.append_document(tenant_hash, keys.len() as u32);
                    keys.push(key);
                    lengths.push(input.lengths[ordinal as usize]);
                }
            }
        }
        let max_timestamp = inputs.iter().map(|input| input.max_timestamp).max();
        let mut output = Self::from_documents(keys, lengths, tenants)
            .with_max_timestamp(max_timestamp.unwrap_or(0));
        let impacts = output.get_impact_function();

        // For each input that has terms left: its next hash, its index and the index of that term.
        let mut heads = Vec::from_iter(
            (0..inputs.len()).filter_map(|index| Some((inputs[index].get_hash(0)?, index, 0))),
        );
        let is_interleaved = inputs.len() > 1 && !output.tenants.0.is_empty();
        let (mut postings, mut sorter) = (Vec::new(), PostingSorter::new(output.keys.len()));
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
                if is_interleaved {
                    sorter.sort_postings(&mut postings);
                }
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
    fn from_documents(mut keys: Vec<u32>, mut lengths: Vec<u16>, mut tenants: TenantTable) -> Self {
        assert!(keys.len() <= Posting::MAX_ORDINAL_COUNT);
        keys.shrink_to_fit();
        lengths.shrink_to_fit();
        tenants.0.shrink_to_fit();
        Self {
            totals: Totals::from_lengths(lengths.iter().copied()),
            removals: Removals::new(keys.len()),
            keys,
            lengths,
            tenants,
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
        let cache_count = self.blocks.len() / MIN_CACHED_BLOCKS;
        self.list_caches = Vec::from_iter((0..cache_count).map(|_| ListCache::default()));
        self
    }

    /// Returns the function from which the `max_impact` of lists and blocks was computed.
    pub(super) fn get_impact_function(&self) -> ImpactFunction {
        ImpactFunction::new(self.totals)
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
    pub(super) fn find_list(&self, hash: u64) -> Option<TermList<'_>> {
        let bucket = find_bucket(hash, self.bucket_starts.len() - 1);
        let index = (self.bucket_starts[bucket] as usize..self.bucket_starts[bucket + 1] as usize)
            .find(|&index| { self.terms[index].hash } == hash)?;
        let postings = self.get_list(index);
        let cache_index = self.terms[index].first_block as usize / MIN_CACHED_BLOCKS;
        Some(TermList {
            postings,
            segment: self,
            cache: (postings.blocks.len() >= MIN_CACHED_BLOCKS)
                .then(|| &self.list_caches[cache_index]),
        })
    }

    /// Returns the ordinals of the tenant `hash`, unless the segment has none of its documents.
    pub(super) fn find_tenant_range(&self, hash: u64) -> Option<Range<u32>> {
        self.tenants.find_range(hash, self.keys.len())
    }

    /// Returns the number of documents, removed ones included.
    pub(super) fn get_document_count(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn get_live_count(&self) -> usize {
        self.keys.len() - self.removals.get_count()
    }

    /// Returns the key of the document `ordinal`, if it exists and is not removed.
    #[inline]
    pub(super) fn get_live_key(&self, ordinal: u32) -> Option<u32> {
        let key = *self.keys.get(ordinal as usize)?;
        (!self.removals.contains(ordinal)).then_some(key)
    }

    pub(super) fn remove_documents(&self, ordinals: &[u32]) {
        self.removals.insert_all(ordinals, &self.lengths);
    }

    pub(super) fn compute_totals(&self, ordinals: &[u32]) -> Totals {
        Totals::from_lengths(
            ordinals
                .iter()
                .map(|&ordinal| self.lengths[ordinal as usize]),
        )
    }

    /// Returns the size of the segment.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.keys)
            + size_of_val(&*self.lengths)
            + size_of_val(&*self.tenants.0)
            + self.removals.get_memory_bytes()
            + size_of_val(&*self.terms)
            + size_of_val(&*self.bucket_starts)
            + size_of_val(&*self.blocks)
            + size_of_val(&*self.packed_postings)
            + size_of_val(&*self.remainders)
            + size_of_val(&*self.list_caches)
            + self.bitmap_bytes.load(Ordering::Relaxed)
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
