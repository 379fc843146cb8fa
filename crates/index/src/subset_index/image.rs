//! Saves and loads a [`SubsetIndex`]. Its parts name rows by their table slots.

use std::io;

use tidegate_store::Slot;

use super::SubsetIndex;
use crate::image::{ImageSink, ImageSource, Part};
use crate::slot_set::SlotSet;
use crate::vector_index::UpdateContext;

impl SubsetIndex {
    /// Calls [`VectorIndex::save`](crate::vector_index::VectorIndex::save). `unsaved_slots` stands in for
    /// those of `sink`, which are a bitmap of the whole table.
    pub fn save(
        &self,
        sink: &mut dyn ImageSink,
        unsaved_slots: Option<&[Slot]>,
    ) -> io::Result<Vec<u8>> {
        let mut members = self.members.lock();
        members.retained_local_slots = Some(Vec::new());
        let unsaved_slots = unsaved_slots.map(|slots| {
            let local_slots = slots
                .iter()
                .filter_map(|slot| members.local_slots.get(slot));
            local_slots.copied().collect()
        });
        drop(members);
        let result = self.index.save(&mut RenumberedSink {
            subset: self,
            inner: sink,
            unsaved_slots,
        });
        let members = &mut *self.members.lock();
        let retained_slots = members.retained_local_slots.take().unwrap_or_default();
        self.free_local_slots(members, retained_slots);
        result
    }

    /// Fills this empty index from `parts`, oldest first. After an error, it must be discarded.
    pub fn load(
        &self,
        state: &[u8],
        mut parts: Vec<Part>,
        context: UpdateContext<'_>,
    ) -> io::Result<()> {
        let members = &mut *self.members.lock();
        let slots = parts.iter_mut().flat_map(|part| &mut part.slots);
        for slot in slots.filter(|slot| **slot != Slot::NONE) {
            *slot = (self.add_member(members, *slot)).unwrap_or_else(|| members.local_slots[slot]);
        }
        let source = DecodedParts {
            parts,
            slot_count: members.local_slots.len(),
        };
        let loaded = self.update(context, |context| self.index.load(state, &source, context))?;
        let missing = (members.local_slots).extract_if(|_, slot| !loaded.contains(*slot));
        let missing = Vec::from_iter(missing.map(|(_, local_slot)| local_slot));
        self.free_local_slots(members, missing);
        self.publish_row_count(members);
        Ok(())
    }
}

/// Presents `inner`, which takes table slots, as taking local slots.
struct RenumberedSink<'a> {
    subset: &'a SubsetIndex,
    inner: &'a mut dyn ImageSink,
    unsaved_slots: Option<SlotSet>,
}

impl ImageSink for RenumberedSink<'_> {
    fn get_unsaved_slots(&self) -> Option<&SlotSet> {
        self.unsaved_slots.as_ref()
    }

    fn start_base(&mut self) {
        self.unsaved_slots = None;
        self.inner.start_base();
    }

    fn pin_rows(&mut self) -> io::Result<()> {
        self.inner.pin_rows()
    }

    fn is_live(&self, slot: Slot) -> bool {
        self.inner.is_live(self.subset.get_table_slot(slot))
    }

    fn write_part(&mut self, slots: &[Slot], arrays: &[&[u8]]) -> io::Result<()> {
        let slots = Vec::from_iter(slots.iter().map(|&slot| self.subset.get_table_slot(slot)));
        self.inner.write_part(&slots, arrays)
    }
}

/// Parts in memory, with local slots.
struct DecodedParts {
    parts: Vec<Part>,
    slot_count: usize,
}

impl ImageSource for DecodedParts {
    fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    fn get_part_count(&self) -> usize {
        self.parts.len()
    }

    fn read_part(&self, index: usize) -> Option<Part> {
        Some(self.parts[index].clone())
    }
}
