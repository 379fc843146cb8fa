//! Maps the hash of a row id to the slot of its newest version.
//!
//! Readers take no lock, because entries never move. A bucket is one cache line: seven entries and a
//! count of the entries that were displaced past it, which replaces tombstones.
//!
//! The bucket index is the key's top bits in reverse. So rows can be listed in key order, and yet
//! neighboring keys lie far apart: inserting or deleting rows in that order forms no long runs.
//!
//! Growth has no pause. The writer copies a few buckets into a larger table at each insertion,
//! mirrors changes to the copied part, and publishes the new table when it is complete. A reader
//! that still uses the old table sees every version that existed when its snapshot was taken.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use tidegate_core::RowKey;
use tidegate_kernels::{AlignedBuffer, prefetch};

use super::PREFETCH_GROUP_SIZE;

const BUCKET_WORDS: usize = 8;
/// Also the index of the overflow count in a bucket.
const BUCKET_ENTRIES: usize = 7;
/// Mean entries per bucket at which growth starts.
const MAX_MEAN_ENTRIES: usize = 6;
const COPIED_BUCKETS_PER_INSERTION: usize = 16;
const VACANT: u64 = 0;

/// 32 bits of a row's key. It selects the bucket, so growth reads no rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tag(u32);

impl Tag {
    #[inline]
    pub fn from_key(key: RowKey) -> Self {
        Self(((key.0 >> 32) as u32).reverse_bits())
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

struct Buckets(AlignedBuffer<AtomicU64>);

impl Buckets {
    fn new(bucket_count: usize) -> Self {
        Self(AlignedBuffer::new(
            bucket_count.next_power_of_two() * BUCKET_WORDS,
        ))
    }

    #[inline]
    fn get_buckets(&self) -> &[[AtomicU64; BUCKET_WORDS]] {
        self.0.as_chunks().0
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

    /// Tests every entry that can have the home bucket of `tag`.
    #[inline]
    fn find_map_entry<T>(
        &self,
        tag: Tag,
        mut test_entry: impl FnMut(u64) -> Option<T>,
    ) -> Option<T> {
        for (_, bucket) in self.probe(tag) {
            for word in &bucket[..BUCKET_ENTRIES] {
                if let Some(result) = test_entry(word.load(Ordering::Acquire)) {
                    return Some(result);
                }
            }
            if bucket[BUCKET_ENTRIES].load(Ordering::Acquire) == 0 {
                break;
            }
        }
        None
    }

    #[inline]
    fn find_map<T>(&self, tag: Tag, mut test_slot: impl FnMut(u32) -> Option<T>) -> Option<T> {
        self.find_map_entry(tag, |entry| {
            (get_entry_tag(entry) == tag && entry != VACANT)
                .then(|| test_slot(get_entry_slot(entry)))?
        })
    }

    /// Replaces the word `old` by `new` and returns the index of its bucket. One of them may be
    /// [`VACANT`]; otherwise they have the same tag.
    #[inline]
    fn replace(&self, old: u64, new: u64) -> usize {
        let overflow_change = i64::from(old == VACANT) - i64::from(new == VACANT);
        for (index, bucket) in self.probe(get_entry_tag(old | new)) {
            let [entries @ .., overflow_count] = bucket;
            if let Some(word) = entries
                .iter()
                .find(|word| word.load(Ordering::Relaxed) == old)
            {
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
            buckets.find_map_entry(tag, |entry| {
                if entry != VACANT
                    && buckets.get_home_index(get_entry_tag(entry)) == buckets.get_home_index(tag)
                {
                    entries.push((get_entry_tag(entry), get_entry_slot(entry)));
                }
                None::<()>
            });
        }
        (entries, keys.next())
    }

    pub fn prefetch(&self, tag: Tag) {
        self.buckets.load().prefetch(tag);
    }

    /// Returns the first result of `test_slot` among the slots that have `tag`.
    pub fn find_map<T>(&self, tag: Tag, test_slot: impl FnMut(u32) -> Option<T>) -> Option<T> {
        self.buckets.load().find_map(tag, test_slot)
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

impl IdIndexWriter {
    pub fn with_capacity(entry_count: usize) -> Self {
        let buckets = Arc::new(Buckets::new(entry_count.div_ceil(MAX_MEAN_ENTRIES)));
        let shared = Arc::new(IdIndex {
            buckets: ArcSwap::new(Arc::clone(&buckets)),
        });
        Self {
            shared,
            buckets,
            entry_count: 0,
            growth: None,
        }
    }

    #[inline]
    pub fn get_shared(&self) -> &Arc<IdIndex> {
        &self.shared
    }

    #[inline]
    pub fn prefetch(&self, tag: Tag) {
        self.buckets.prefetch(tag);
    }

    /// Inserts rows with `keys` and distinct new ids, which are in the slots from `first_slot` on.
    pub fn insert_consecutive(&mut self, first_slot: u32, keys: &[RowKey]) {
        for (index, &key) in keys.iter().enumerate() {
            if let Some(&key) = keys.get(index + PREFETCH_GROUP_SIZE) {
                self.prefetch(Tag::from_key(key));
            }
            self.replace(Tag::from_key(key), None, Some(first_slot + index as u32));
        }
    }

    /// Returns the first slot that has `tag` and passes `is_match`.
    #[inline]
    pub fn find(&self, tag: Tag, mut is_match: impl FnMut(u32) -> bool) -> Option<u32> {
        self.buckets
            .find_map(tag, |slot| is_match(slot).then_some(slot))
    }

    /// Inserts (`old_slot` is `None`), removes (`new_slot` is `None`) or changes an entry.
    #[inline]
    pub fn replace(&mut self, tag: Tag, old_slot: Option<u32>, new_slot: Option<u32>) {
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
    fn entries_survive_growth_and_collisions() {
        // With 50 distinct tags, most entries are displaced.
        for (tag_count, operation_count) in [(50, 3_000), (u32::MAX, 100_000)] {
            let mut random = StdRng::seed_from_u64(1);
            let mut index = IdIndexWriter::with_capacity(0);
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
