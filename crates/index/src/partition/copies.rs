//! Rows with identical vectors share one pair of entries.
//!
//! Such rows form a *copy set*. Its first member, the *owner*, holds the locations and the hash, and
//! the entries name the set instead of a slot. So copies neither fill lists nor crowd out candidates.

use std::borrow::Cow;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tidegate_store::Slot;

use super::exact_matches::VectorHash;
use super::layer::Location;
use super::writer::Writer;
use crate::slot_filter::SlotFilter;
use crate::vector_index::{Reranker, VectorSource};

/// Marks an item that is the number of a copy set. Slots are below it.
pub(super) const COPY_SET_FLAG: u32 = 1 << 31;

/// The members that a search reads under one lock.
const MEMBER_BATCH_LENGTH: usize = 32;

/// The members of each copy set, as searches see them.
#[derive(Default)]
pub(super) struct CopySets(RwLock<Vec<Vec<u32>>>);

impl CopySets {
    /// Returns the slot that holds the locations of `item`, or `None` if its set has become empty.
    #[inline]
    pub fn get_owner(&self, item: u32) -> Option<u32> {
        match item.checked_sub(COPY_SET_FLAG) {
            None => Some(item),
            Some(set) => self.0.read()[set as usize].first().copied(),
        }
    }

    pub fn list_members(&self) -> Vec<u32> {
        self.0.read().concat()
    }

    /// Returns the vector of an intact member of the set of `owner`, whose own is damaged. A
    /// substitute would move the entries of all members.
    #[cold]
    pub fn read_intact_copy<'a>(
        &self,
        owner: u32,
        source: &'a dyn VectorSource,
    ) -> Option<Cow<'a, [f32]>> {
        let is_owned = |members: &&Vec<u32>| members.first() == Some(&owner);
        let members = self.0.read().iter().find(is_owned)?.clone();
        members[1..].iter().find_map(|&member| {
            let vector = source.read_vector(Slot(member));
            (!source.is_substituted(Slot(member))).then_some(vector)
        })
    }

    /// Submits the members of the set `item` that pass `filter`, until no other can enter the result.
    pub fn rerank_members(
        &self,
        item: u32,
        filter: Option<&dyn SlotFilter>,
        reranker: &mut dyn Reranker,
    ) {
        // A removal moves the last member to a lower index, so a descending pass misses no member.
        let (mut end, mut distance, mut slots) = (usize::MAX, None::<f32>, Vec::new());
        while end > 0
            && distance
                .is_none_or(|distance| f64::from(distance) < reranker.get_precise_distance_bound())
        {
            let sets = self.0.read();
            let members = &sets[(item - COPY_SET_FLAG) as usize];
            let members = &members[..end.min(members.len())];
            end = members.len().saturating_sub(MEMBER_BATCH_LENGTH);
            Slot::from_numbers(&members[end..]).clone_into(&mut slots);
            drop(sets);
            distance = distance.or_else(|| {
                slots
                    .iter()
                    .find_map(|&slot| reranker.compute_distance(slot))
            });
            filter.inspect(|filter| filter.retain_slots(&mut slots));
            reranker.rerank(&slots);
        }
    }
}

/// What only the writer knows of the copy sets.
#[derive(Default)]
pub(super) struct CopyState {
    /// The set of each member, and its index in that set.
    memberships: FxHashMap<u32, (u32, u32)>,
    unused_sets: Vec<u32>,
}

impl CopyState {
    /// Returns the item that the entries of `slot` hold.
    #[inline]
    pub fn get_item(&self, slot: u32) -> u32 {
        self.memberships
            .get(&slot)
            .map_or(slot, |&(set, _)| COPY_SET_FLAG + set)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memberships.capacity() * size_of::<[u32; 4]>()
    }
}

impl Writer<'_> {
    /// Records the hashes of new rows, and adds each row that equals an earlier one to its copy set.
    pub fn register_rows(&mut self, hashes: &[(u32, VectorHash)]) {
        let vectors = self.context.vectors;
        let is_equal =
            |left, right| vectors.read_vector(Slot(left)) == vectors.read_vector(Slot(right));
        let copies =
            self.state
                .slot_hashes
                .insert_distinct(&self.tree.exact_matches, hashes, is_equal);
        for (slot, owner) in copies {
            self.join_copy_set(slot, owner);
        }
    }

    /// Lets `slot` share the entries of `owner`, whose vector equals its own.
    pub fn join_copy_set(&mut self, slot: u32, owner: u32) {
        let (mut sets, state) = (self.tree.copy_sets.0.write(), &mut self.state.copies);
        let (set, _) = *state.memberships.entry(owner).or_insert_with(|| {
            let set = state.unused_sets.pop().unwrap_or_else(|| {
                sets.push(Vec::new());
                sets.len() as u32 - 1
            });
            sets[set as usize].push(owner);
            (set, 0)
        });
        let members = &mut sets[set as usize];
        state.memberships.insert(slot, (set, members.len() as u32));
        members.push(slot);
        drop(sets);
        self.link_copy_set(owner);
    }

    /// Makes the entries of `slot` name its copy set, if it has one.
    #[inline]
    pub fn link_copy_set(&self, slot: u32) {
        let item = self.state.copies.get_item(slot);
        if item != slot {
            self.state.layers[0]
                .iter_locations(slot)
                .for_each(|location| self.tree.layers[0].set_item(location, item));
        }
    }

    /// Returns whether another row holds the entries of `slot`.
    #[inline]
    pub fn is_copy(&self, slot: u32) -> bool {
        self.state
            .copies
            .memberships
            .get(&slot)
            .is_some_and(|&(_, index)| index > 0)
    }

    /// Removes `slot` from its copy set, if it has one. It then holds no entries that others need.
    pub fn leave_copy_set(&mut self, slot: u32) {
        let state = &mut self.state.copies;
        let Some((set, index)) = state.memberships.remove(&slot) else {
            return;
        };
        let mut sets = self.tree.copy_sets.0.write();
        let members = &mut sets[set as usize];
        members.swap_remove(index as usize);
        if members.is_empty() {
            members.shrink_to_fit();
            state.unused_sets.push(set);
        }
        let Some(&moved_slot) = members.get(index as usize) else {
            return;
        };
        drop(sets);
        state.memberships.insert(moved_slot, (set, index));
        if index == 0 {
            // An image may have it as a copy of the removed row, whose entries a load drops.
            self.state.image.record_move(moved_slot);
            for location in self.take_locations(0, slot) {
                self.state.layers[0].replace_location(moved_slot, Location::NONE, location);
            }
            self.state
                .slot_hashes
                .move_hash(&self.tree.exact_matches, slot, moved_slot);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Metric;

    use super::*;
    use crate::partition::PartitionIndex;
    use crate::vector_index::{UpdateContext, VectorIndex};

    /// Has equal vectors, except for a substitute in the given slot.
    struct EqualVectors(Option<Slot>);

    impl VectorSource for EqualVectors {
        fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
            vec![if self.is_substituted(slot) { 0.5 } else { 1.0 }; 64].into()
        }

        fn is_substituted(&self, slot: Slot) -> bool {
            self.0 == Some(slot)
        }
    }

    #[test]
    fn a_damaged_owner_is_placed_by_the_vector_of_its_copy() {
        let (index, intact) = (PartitionIndex::new(64, Metric::L2), EqualVectors(None));
        index.insert(&[Slot(0), Slot(1)], UpdateContext::new(&intact));
        let tree = index.tree.load();
        let owner = tree.copy_sets.get_owner(COPY_SET_FLAG).unwrap();
        assert_eq!(
            tree.load_vectors(&EqualVectors(Some(Slot(owner))), 0, &[owner]),
            tree.load_vectors(&intact, 0, &[owner])
        );
    }
}
