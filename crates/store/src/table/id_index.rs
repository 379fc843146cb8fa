//! Maps the hash of a row id to the slot of its newest version.
//!
//! Readers take no lock, because entries never move. A bucket is one cache line: seven entries and a
//! count of the entries that were displaced past it, which replaces tombstones.
//!
//! The bucket index is the key's top bits in reverse. So rows can be listed in key order, and yet
//! neighboring keys lie far apart: inserting or deleting rows in that order forms no long runs.
//!
//! An id that would lengthen a long probe goes to the [overflow](super::id_overflow) instead.
//!
//! Growth has no pause. The writer copies a few buckets into a larger table at each insertion,
//! mirrors changes to the copied part, and publishes the new table when it is complete. A reader
//! that still uses the old table sees every version that existed when its snapshot was taken.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use smallvec::SmallVec;
use tidegate_core::RowKey;
use tidegate_kernels::{AlignedBuffer, prefetch};

use super::PREFETCH_GROUP_SIZE;
use super::id_overflow::IdOverflow;

const BUCKET_WORDS: usize = 8;
/// Also the index of the overflow count in a bucket.
const BUCKET_ENTRIES: usize = 7;
/// Mean entries per bucket at which growth starts.
const MAX_MEAN_ENTRIES: usize = 6;
const COPIED_BUCKETS_PER_INSERTION: usize = 16;
const VACANT: u64 = 0;
/// An insertion passes at most this many buckets, and this many entries with its own tag.
const MAX_PROBED_BUCKETS: usize = 96;
const MAX_EQUAL_TAGS: usize = 8;

/// 32 bits of a row's key. It selects the bucket, so growth reads no rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tag(u32);

impl Tag {
    #[inline]
    pub fn from_key(key: RowKey) -> Self {
        Self::from_key_prefix((key.0 >> 32) as u32)
    }

    #[inline]
    pub(super) fn from_key_prefix(prefix: u32) -> Self {
        Self(prefix.reverse_bits())
    }

    #[inline]
    pub(super) fn get_key_prefix(self) -> u32 {
        self.0.reverse_bits()
    }

    #[inline]
    pub fn from_id(id: &str) -> Self {
        Self::from_key(RowKey::from_id(id))
    }
}

fn encode_entry(tag: Tag, slot: u32) -> u64 {
    u64::from(tag.0) << 32 | u64::from(slot + 1)
}

fn get_entry_tag(entry: u64) -> Tag {
    Tag((entry >> 32) as u32)
}

fn get_entry_slot(entry: u64) -> u32 {
    entry as u32 - 1
}

struct Buckets {
    words: AlignedBuffer<AtomicU64>,
    /// The most buckets that any entry has been displaced. It ends a lookup in a longer run of
    /// buckets with displaced entries.
    max_displacement: AtomicUsize,
}

impl Buckets {
    fn new(bucket_count: usize) -> Self {
        Self {
            words: AlignedBuffer::new(bucket_count.next_power_of_two() * BUCKET_WORDS),
            max_displacement: AtomicUsize::new(0),
        }
    }

    /// Returns whether a new entry with `tag` would be within the limits of a probe.
    #[inline]
    fn can_insert(&self, tag: Tag) -> bool {
        let mut equal_tag_count = 0;
        for (_, bucket) in self.probe(tag).take(MAX_PROBED_BUCKETS) {
            for word in &bucket[..BUCKET_ENTRIES] {
                match word.load(Ordering::Relaxed) {
                    VACANT => return equal_tag_count < MAX_EQUAL_TAGS,
                    entry => equal_tag_count += usize::from(get_entry_tag(entry) == tag),
                }
            }
        }
        false
    }

    #[inline]
    fn get_buckets(&self) -> &[[AtomicU64; BUCKET_WORDS]] {
        self.words.as_chunks().0
    }

    #[inline]
    fn get_home_index(&self, tag: Tag) -> usize {
        tag.0 as usize & (self.get_buckets().len() - 1)
    }

    #[inline]
    fn probe(&self, tag: Tag) -> impl Iterator<Item = (usize, &[AtomicU64; BUCKET_WORDS])> {
        let (buckets, home_index) = (self.get_buckets(), self.get_home_index(tag));
        (home_index..buckets.len())
            .chain(0..home_index)
            .map(|index| (index, &buckets[index]))
    }

    #[inline]
    fn prefetch(&self, tag: Tag) {
        prefetch(&self.get_buckets()[self.get_home_index(tag)]);
    }

    /// Tests the entries of every bucket that can hold one with the home bucket of `tag`.
    #[inline]
    fn find_map_bucket<T>(
        &self,
        tag: Tag,
        mut test_entries: impl FnMut([u64; BUCKET_ENTRIES]) -> Option<T>,
    ) -> Option<T> {
        for (displacement, (_, bucket)) in self.probe(tag).enumerate() {
            let entries = std::array::from_fn(|index| bucket[index].load(Ordering::Acquire));
            if let Some(result) = test_entries(entries) {
                return Some(result);
            }
            if bucket[BUCKET_ENTRIES].load(Ordering::Acquire) == 0
                || displacement >= self.max_displacement.load(Ordering::Acquire)
            {
                break;
            }
        }
        None
    }

    #[inline]
    fn find_map<T>(&self, tag: Tag, mut test_slot: impl FnMut(u32) -> Option<T>) -> Option<T> {
        self.find_map_bucket(tag, |entries| {
            // The position of a match is random, so a branch for each entry would be mispredicted.
            let mut matches = (0..BUCKET_ENTRIES).fold(0u32, |mask, index| {
                let is_match = (get_entry_tag(entries[index]) == tag) & (entries[index] != VACANT);
                mask | u32::from(is_match) << index
            });
            while matches != 0 {
                let entry = entries[matches.trailing_zeros() as usize];
                if let Some(result) = test_slot(get_entry_slot(entry)) {
                    return Some(result);
                }
                matches &= matches - 1;
            }
            None
        })
    }

    /// Adds an entry while other threads do the same.
    #[inline]
    fn insert_concurrently(&self, tag: Tag, slot: u32) {
        let (entry, ordering) = (encode_entry(tag, slot), Ordering::Relaxed);
        let claim_word = |word: &AtomicU64| {
            word.load(ordering) == VACANT
                && word
                    .compare_exchange(VACANT, entry, ordering, ordering)
                    .is_ok()
        };
        for (displacement, (_, [entries @ .., overflow_count])) in self.probe(tag).enumerate() {
            if entries.iter().any(claim_word) {
                if displacement > self.max_displacement.load(ordering) {
                    self.max_displacement.fetch_max(displacement, ordering);
                }
                return;
            }
            overflow_count.fetch_add(1, ordering);
        }
        unreachable!("the id index is full")
    }

    /// Replaces the word `old` by `new` and returns the index of its bucket. One of them may be
    /// [`VACANT`]; otherwise they have the same tag.
    #[inline]
    fn replace(&self, old: u64, new: u64) -> usize {
        let overflow_change = i64::from(old == VACANT) - i64::from(new == VACANT);
        for (displacement, (index, bucket)) in self.probe(get_entry_tag(old | new)).enumerate() {
            let [entries @ .., overflow_count] = bucket;
            if let Some(word) = entries
                .iter()
                .find(|word| word.load(Ordering::Relaxed) == old)
            {
                if displacement > self.max_displacement.load(Ordering::Relaxed) {
                    self.max_displacement.store(displacement, Ordering::Release);
                }
                word.store(new, Ordering::Release);
                return index;
            }
            let count = overflow_count.load(Ordering::Relaxed);
            overflow_count.store(
                count.wrapping_add_signed(overflow_change),
                Ordering::Release,
            );
        }
        unreachable!("the id index has no word {old:#x}")
    }
}

/// The readers' side.
pub(crate) struct IdIndex {
    buckets: ArcSwap<Buckets>,
    overflow: IdOverflow,
}

impl IdIndex {
    /// Returns the tags and slots of a short range of keys that contains `first_key`, and the first
    /// key after that range, if there is one.
    pub fn list_range(&self, first_key: RowKey) -> (Vec<(Tag, u32)>, Option<RowKey>) {
        const RANGE_BUCKET_COUNT: usize = 8;
        let buckets = self.buckets.load();
        let bucket_mask = u64::MAX >> buckets.get_buckets().len().ilog2();
        let mut keys = std::iter::successors(Some(first_key), |key| {
            (key.0 | bucket_mask).checked_add(1).map(RowKey)
        });
        let tags: Vec<Tag> = keys
            .by_ref()
            .take(RANGE_BUCKET_COUNT)
            .map(Tag::from_key)
            .collect();
        tags.iter().for_each(|&tag| buckets.prefetch(tag));
        let mut entries = Vec::new();
        for tag in tags {
            buckets.find_map_bucket(tag, |bucket| {
                for entry in bucket {
                    if entry != VACANT
                        && buckets.get_home_index(get_entry_tag(entry))
                            == buckets.get_home_index(tag)
                    {
                        entries.push((get_entry_tag(entry), get_entry_slot(entry)));
                    }
                }
                None::<()>
            });
        }
        let end_key = keys.next();
        let last_key = end_key.map_or(u64::MAX, |key| key.0 - 1);
        entries.extend(
            self.overflow
                .list_range((first_key.0 >> 32) as u32..=(last_key >> 32) as u32),
        );
        (entries, end_key)
    }

    pub fn prefetch(&self, tag: Tag) {
        self.buckets.load().prefetch(tag);
    }

    /// Returns the first slot with the tag of each of `keys`, without the overflow. The loads overlap.
    pub fn find_first_slots(&self, keys: &[RowKey]) -> SmallVec<[u32; PREFETCH_GROUP_SIZE]> {
        let (buckets, tags) = (
            self.buckets.load(),
            keys.iter().map(|&key| Tag::from_key(key)),
        );
        tags.clone().for_each(|tag| buckets.prefetch(tag));
        tags.filter_map(|tag| buckets.find_map(tag, Some)).collect()
    }

    /// Returns all slots with the tags of `keys`, the overflow included. The loads overlap.
    pub fn list_slots(&self, keys: &[RowKey]) -> SmallVec<[u32; PREFETCH_GROUP_SIZE]> {
        let (buckets, tags) = (
            self.buckets.load(),
            keys.iter().map(|&key| Tag::from_key(key)),
        );
        tags.clone().for_each(|tag| buckets.prefetch(tag));
        let mut slots = SmallVec::new();
        let mut push_slot = |slot| {
            slots.push(slot);
            None::<()>
        };
        for tag in tags {
            buckets.find_map(tag, &mut push_slot);
            self.find_map_overflow(tag, None, &mut push_slot);
        }
        slots
    }

    /// Returns the first result of `test_slot` among the slots that have `tag`, without the overflow.
    pub fn find_map<T>(&self, tag: Tag, test_slot: impl FnMut(u32) -> Option<T>) -> Option<T> {
        self.buckets.load().find_map(tag, test_slot)
    }

    /// Does the same in the overflow, and only for the row `id` if that is known.
    #[inline]
    pub fn find_map_overflow<T>(
        &self,
        tag: Tag,
        id: Option<&str>,
        mut test_slot: impl FnMut(u32) -> Option<T>,
    ) -> Option<T> {
        if let Some(id) = id {
            return test_slot(self.overflow.find_slot(tag, id)?);
        }
        let entries = self
            .overflow
            .list_range(tag.get_key_prefix()..=tag.get_key_prefix());
        entries.into_iter().find_map(|(_, slot)| test_slot(slot))
    }
}

struct Growth {
    buckets: Buckets,
    copied_bucket_count: usize,
}

/// The writer's side.
pub(crate) struct IdIndexWriter {
    shared: Arc<IdIndex>,
    buckets: Arc<Buckets>,
    entry_count: usize,
    growth: Option<Growth>,
}

/// Fills an index from several threads before any reader exists.
pub(crate) struct IdIndexLoader {
    buckets: Buckets,
    overflow: IdOverflow,
    entry_count: AtomicUsize,
}

impl IdIndexLoader {
    pub fn with_capacity(entry_count: usize) -> Self {
        Self {
            buckets: Buckets::new(entry_count.div_ceil(MAX_MEAN_ENTRIES)),
            overflow: IdOverflow::default(),
            entry_count: AtomicUsize::new(0),
        }
    }

    /// Inserts `rows` with distinct new ids, which are in the slots from `first_slot` on.
    pub fn insert_consecutive(&self, first_slot: u32, rows: &[(Tag, &str)]) {
        let mut entry_count = 0;
        for (index, &(tag, id)) in rows.iter().enumerate() {
            if let Some(&(tag, _)) = rows.get(index + PREFETCH_GROUP_SIZE) {
                self.buckets.prefetch(tag);
            }
            let slot = first_slot + index as u32;
            if self.buckets.can_insert(tag) {
                self.buckets.insert_concurrently(tag, slot);
                entry_count += 1;
            } else {
                self.overflow.insert(tag, id, slot);
            }
        }
        self.entry_count.fetch_add(entry_count, Ordering::Relaxed);
    }

    pub(super) fn finish(self) -> IdIndexWriter {
        let buckets = Arc::new(self.buckets);
        let shared = Arc::new(IdIndex {
            buckets: ArcSwap::new(Arc::clone(&buckets)),
            overflow: self.overflow,
        });
        IdIndexWriter {
            shared,
            buckets,
            entry_count: self.entry_count.into_inner(),
            growth: None,
        }
    }
}

impl IdIndexWriter {
    #[inline]
    pub fn get_shared(&self) -> &Arc<IdIndex> {
        &self.shared
    }

    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        self.buckets.prefetch(tag);
    }

    /// Adds an entry for the row `id`, which has none.
    #[inline]
    pub fn insert(&mut self, tag: Tag, id: &str, slot: u32) {
        if self.buckets.can_insert(tag) {
            self.replace(tag, None, Some(slot));
        } else {
            self.shared.overflow.insert(tag, id, slot);
        }
    }

    /// Returns a slot that is likely to hold the row with `tag`, for prefetching.
    #[inline]
    pub fn guess_slot(&self, tag: Tag) -> Option<u32> {
        self.buckets.find_map(tag, Some)
    }

    /// Returns the slot of the row `id`. `has_id` tests whether a slot holds that row.
    #[inline]
    pub fn find(&self, tag: Tag, id: &str, mut has_id: impl FnMut(u32) -> bool) -> Option<u32> {
        self.buckets
            .find_map(tag, |slot| has_id(slot).then_some(slot))
            .or_else(|| self.shared.overflow.find_slot(tag, id))
    }

    /// Inserts (`old_slot` is `None`), removes (`new_slot` is `None`) or changes an entry.
    #[inline]
    pub fn replace(&mut self, tag: Tag, old_slot: Option<u32>, new_slot: Option<u32>) {
        if old_slot.is_some_and(|slot| self.shared.overflow.replace(slot, new_slot)) {
            return;
        }
        let [old, new] =
            [old_slot, new_slot].map(|slot| slot.map_or(VACANT, |slot| encode_entry(tag, slot)));
        let bucket_index = self.buckets.replace(old, new);
        if let Some(growth) = &self.growth
            && bucket_index < growth.copied_bucket_count
        {
            growth.buckets.replace(old, new);
        }
        if new == VACANT {
            self.entry_count -= 1;
        } else if old == VACANT {
            self.entry_count += 1;
            let max_entry_count = self.buckets.get_buckets().len() * MAX_MEAN_ENTRIES;
            if self.growth.is_some() || self.entry_count > max_entry_count {
                self.advance_growth();
            }
        }
    }

    fn advance_growth(&mut self) {
        let buckets = self.buckets.get_buckets();
        let mut growth = self.growth.take().unwrap_or_else(|| Growth {
            buckets: Buckets::new(2 * buckets.len()),
            copied_bucket_count: 0,
        });
        let end = buckets
            .len()
            .min(growth.copied_bucket_count + COPIED_BUCKETS_PER_INSERTION);
        for bucket in &buckets[growth.copied_bucket_count..end] {
            let entries = bucket[..BUCKET_ENTRIES]
                .iter()
                .map(|word| word.load(Ordering::Relaxed));
            for entry in entries.filter(|&entry| entry != VACANT) {
                growth.buckets.replace(VACANT, entry);
            }
        }
        growth.copied_bucket_count = end;
        if end < buckets.len() {
            self.growth = Some(growth);
        } else {
            self.buckets = Arc::new(growth.buckets);
            self.shared.buckets.store(Arc::clone(&self.buckets));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn colliding_ids_are_found_with_bounded_probes() {
        const ROW_COUNT: u32 = 4000;
        // Equal tags, and different tags with one home bucket.
        for tag_step in [0, 1 << 12] {
            let mut index = IdIndexLoader::with_capacity(0).finish();
            let rows =
                (0..ROW_COUNT).map(|slot| (Tag(slot * tag_step + 5), slot.to_string(), slot));
            for (tag, id, slot) in rows.clone() {
                index.insert(tag, &id, slot);
            }
            assert!(index.buckets.max_displacement.load(Ordering::Relaxed) <= MAX_PROBED_BUCKETS);
            let mut expected_entries = Vec::new();
            for (tag, id, old_slot) in rows {
                let expected = (old_slot % 3 > 0).then_some(old_slot + ROW_COUNT);
                index.replace(tag, Some(old_slot), expected);
                let mut comparison_count = 0;
                let has_id = |slot| {
                    comparison_count += 1;
                    slot % ROW_COUNT == old_slot
                };
                assert_eq!(index.find(tag, &id, has_id), expected);
                assert!(comparison_count <= MAX_EQUAL_TAGS);
                for id in [Some(id.as_str()), None] {
                    let test_slot = |slot| (slot % ROW_COUNT == old_slot).then_some(slot);
                    let in_overflow = index.shared.find_map_overflow(tag, id, test_slot);
                    assert_eq!(
                        index.shared.find_map(tag, test_slot).xor(in_overflow),
                        expected
                    );
                }
                expected_entries.extend(expected.map(|slot| (tag, slot)));
            }
            let (mut entries, mut next_key) = (Vec::new(), Some(RowKey(0)));
            while let Some(key) = next_key {
                let range = index.shared.list_range(key);
                entries.extend(range.0);
                next_key = range.1;
            }
            entries.sort_unstable();
            assert_eq!(entries, expected_entries);
        }
    }

    #[test]
    fn entries_survive_growth_and_collisions() {
        // With 50 distinct tags, most entries are displaced.
        for (tag_count, operation_count) in [(50, 3_000), (u32::MAX, 100_000)] {
            let mut random = StdRng::seed_from_u64(1);
            let mut index = IdIndexLoader::with_capacity(0).finish();
            let (mut present, mut absent) = (Vec::<(Tag, u32)>::new(), Vec::new());
            for slot in 0..operation_count {
                if present.is_empty() || random.random_bool(0.6) {
                    let tag = Tag(random.random_range(0..tag_count) * (u32::MAX / tag_count));
                    index.replace(tag, None, Some(slot));
                    present.push((tag, slot));
                } else {
                    let (tag, old_slot) =
                        present.swap_remove(random.random_range(0..present.len()));
                    let new_slot = random.random_bool(0.5).then_some(slot);
                    index.replace(tag, Some(old_slot), new_slot);
                    absent.push((tag, old_slot));
                    present.extend(new_slot.map(|slot| (tag, slot)));
                }
            }
            let contains = |&(tag, slot): &(Tag, u32)| {
                index
                    .shared
                    .find_map(tag, |other| (other == slot).then_some(()))
                    .is_some()
            };
            assert!(present.iter().all(contains));
            assert!(!absent.iter().any(contains));
            assert_eq!(index.entry_count, present.len());
        }
    }
}
