//! Finds the document of a key.

use std::sync::Arc;

use super::Segment;
use super::postings::Posting;

const ORDINAL_BITS: u32 = Posting::MAX_ORDINAL_COUNT.ilog2();

/// For each key, the tag of the segment that has it, followed by its ordinal there. The entry of a key
/// that is not in the index is arbitrary.
#[derive(Default)]
pub(super) struct Locations(Vec<u32>);

impl Locations {
    /// Gives `segment` the tag that the fewest of `others` have, and records its live documents.
    pub fn insert_segment(&mut self, segment: &mut Segment, others: &[Arc<Segment>]) {
        let counts = count_tags(others);
        let tag = (0..=u8::MAX).min_by_key(|&tag| counts[usize::from(tag)]);
        segment.tag = tag.expect("the range is not empty");
        for ordinal in 0..segment.get_document_count() as u32 {
            if let Some(key) = segment.get_live_key(ordinal) {
                self.0.resize(self.0.len().max(key as usize + 1), 0);
                self.0[key as usize] = u32::from(segment.tag) << ORDINAL_BITS | ordinal;
            }
        }
    }

    /// Appends the entries of `keys` to `output`.
    pub fn copy_entries(&self, keys: &[u32], output: &mut LocatedKeys) {
        let get_entry = |&key: &u32| {
            u64::from(self.0.get(key as usize).copied().unwrap_or(0)) << 32 | u64::from(key)
        };
        output.0.extend(keys.iter().map(get_entry));
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<u32>()
    }
}

/// Entries of [`Locations`] in the high halves, and their keys in the low halves.
#[derive(Default)]
pub(super) struct LocatedKeys(Vec<u64>);

impl LocatedKeys {
    /// Returns the ascending ordinals of the keys in each of `segments`, which must be those of the time
    /// of the copy. They can include removed documents that had one of the keys. Without `is_verified`, a
    /// key that is not in the index can yield any document, and each key costs one cache miss less.
    pub fn list_ordinals(mut self, segments: &[Arc<Segment>], is_verified: bool) -> Vec<Vec<u32>> {
        self.0.sort_unstable();
        let tag_counts = count_tags(segments);
        let get_tag = |entry: u64| (entry >> (32 + ORDINAL_BITS)) as u8;
        Vec::from_iter(segments.iter().map(|segment| {
            let entries = &self.0[self
                .0
                .partition_point(|&entry| get_tag(entry) < segment.tag)..];
            let entries =
                &entries[..entries.partition_point(|&entry| get_tag(entry) == segment.tag)];
            let is_trusted = !is_verified && tag_counts[usize::from(segment.tag)] == 1;
            let mut ordinals = Vec::with_capacity(entries.len());
            ordinals.extend(entries.iter().filter_map(|&entry| {
                let ordinal = (entry >> 32) as usize % Posting::MAX_ORDINAL_COUNT;
                let key = segment.keys.get(ordinal)?;
                (is_trusted || *key == entry as u32).then_some(ordinal as u32)
            }));
            ordinals.dedup();
            ordinals
        }))
    }
}

fn count_tags(segments: &[Arc<Segment>]) -> [u32; 1 << u8::BITS] {
    let mut counts = [0; _];
    for segment in segments {
        counts[usize::from(segment.tag)] += 1;
    }
    counts
}
