//! The entries that the [id index](super::id_index) keeps outside its buckets.
//!
//! Ids are hashed without a secret, so a caller can choose many with equal or adjacent hashes. Those
//! are kept in a tree, whose cost does not depend on the hash. Other ids practically never get here.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::RwLock;

use super::Tag;

/// The top bits of a row's key, and its id.
type EntryKey = (u32, Arc<str>);

#[derive(Default)]
struct Entries {
    slots: BTreeMap<EntryKey, u32>,
    keys: HashMap<u32, EntryKey>,
}

#[derive(Default)]
pub(super) struct IdOverflow {
    /// Lets ordinary lookups skip the lock.
    has_entries: AtomicBool,
    entries: RwLock<Entries>,
}

impl IdOverflow {
    #[inline]
    fn get_entries(&self) -> Option<&RwLock<Entries>> {
        self.has_entries
            .load(Ordering::Acquire)
            .then_some(&self.entries)
    }

    pub fn insert(&self, tag: Tag, id: &str, slot: u32) {
        let key = (tag.get_key_prefix(), Arc::from(id));
        let mut entries = self.entries.write();
        entries.keys.insert(slot, key.clone());
        entries.slots.insert(key, slot);
        self.has_entries.store(true, Ordering::Release);
    }

    /// Changes or removes the entry of `old_slot`. Returns whether there was one.
    #[inline]
    pub fn replace(&self, old_slot: u32, new_slot: Option<u32>) -> bool {
        let Some(mut entries) = self.get_entries().map(RwLock::write) else {
            return false;
        };
        let Some(key) = entries.keys.remove(&old_slot) else {
            return false;
        };
        if let Some(slot) = new_slot {
            entries.keys.insert(slot, key.clone());
            entries.slots.insert(key, slot);
        } else {
            entries.slots.remove(&key);
            self.has_entries
                .store(!entries.slots.is_empty(), Ordering::Release);
        }
        true
    }

    #[inline]
    pub fn find_slot(&self, tag: Tag, id: &str) -> Option<u32> {
        let entries = self.get_entries()?.read();
        entries
            .slots
            .get(&(tag.get_key_prefix(), id.into()))
            .copied()
    }

    /// Returns the tags and slots of the entries whose keys start with one of `key_prefixes`.
    #[inline]
    pub fn list_range(&self, key_prefixes: RangeInclusive<u32>) -> Vec<(Tag, u32)> {
        let Some(entries) = self.get_entries().map(RwLock::read) else {
            return Vec::new();
        };
        entries
            .slots
            .range((*key_prefixes.start(), Arc::default())..)
            .take_while(|((prefix, _), _)| key_prefixes.contains(prefix))
            .map(|((prefix, _), &slot)| (Tag::from_key_prefix(*prefix), slot))
            .collect()
    }
}
