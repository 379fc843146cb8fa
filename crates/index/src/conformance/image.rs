//! An image in memory.

use std::io;

use tidegate_store::Slot;

use crate::image::{ImageSink, ImageSource, Part};
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex, VectorSource};

#[derive(Default)]
pub struct MemoryImage {
    pub parts: Vec<Part>,
    /// The rows that the index still holds for its readers.
    pub expired_slots: SlotSet,
    state: Vec<u8>,
    unsaved_slots: Option<SlotSet>,
}

impl MemoryImage {
    pub fn from_index(index: &impl VectorIndex) -> Self {
        let mut image = Self::default();
        image.state = index.save(&mut image).unwrap();
        image
    }

    /// Appends the changes of `index`, which has inserted `slots` since the last save.
    pub fn save_changes(&mut self, index: &impl VectorIndex, slots: &[Slot]) {
        self.unsaved_slots = Some(slots.iter().copied().collect());
        self.state = index.save(self).unwrap();
    }

    /// `slot_map` has the current slot of each saved one.
    pub fn load_index(
        &self,
        index: &impl VectorIndex,
        slot_map: &[Slot],
        vectors: &dyn VectorSource,
    ) -> io::Result<SlotSet> {
        let pool = rayon::ThreadPoolBuilder::new()
            .num_threads(2)
            .build()
            .unwrap();
        let context = UpdateContext {
            vectors,
            thread_pool: Some(&pool),
        };
        index.load(&self.state, &(self, slot_map), context)
    }
}

impl ImageSink for MemoryImage {
    fn get_unsaved_slots(&self) -> Option<&SlotSet> {
        self.unsaved_slots.as_ref()
    }

    fn start_base(&mut self) {
        (self.parts, self.unsaved_slots) = Default::default();
    }

    fn pin_rows(&mut self) -> io::Result<()> {
        Ok(())
    }

    fn is_live(&self, slot: Slot) -> bool {
        !self.expired_slots.contains(slot)
    }

    fn write_part(&mut self, slots: &[Slot], arrays: &[&[u8]]) -> io::Result<()> {
        self.parts.push(Part {
            slots: slots.to_vec(),
            arrays: arrays.iter().map(|array| array.to_vec()).collect(),
        });
        Ok(())
    }
}

impl ImageSource for (&MemoryImage, &[Slot]) {
    fn get_slot_count(&self) -> usize {
        self.1.len()
    }

    fn get_part_count(&self) -> usize {
        self.0.parts.len()
    }

    fn read_part(&self, index: usize) -> Option<Part> {
        let mut part = self.0.parts[index].clone();
        part.slots
            .iter_mut()
            .for_each(|slot| *slot = self.1[slot.to_index()]);
        Some(part)
    }
}
