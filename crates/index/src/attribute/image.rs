//! The [image](crate::image) of an attribute index. Each part is a run, whose slots are positions
//! among the part's rows. The header has the fields that the parts use.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use rayon::ThreadPool;
use tidegate_scheduler::yield_cpu;
use tidegate_store::Slot;

use super::dictionary::{FieldDictionary, FieldSet};
use super::run::Run;
use super::{AttributeIndex, Batch, RowPosition};
use crate::image::{ImageSink, ImageSource, Part, group_by_size, load_parts};
use crate::slot_set::SlotSet;

/// For each slot, the number of the loaded run that took its row, from 1. Zero stands for none.
pub(super) type RunNumbers = Vec<AtomicU16>;

impl AttributeIndex {
    /// Writes the rows that the image lacks to `sink`. None of them lies before `min_position`.
    /// Takes the state in the image's header, and returns the next one.
    pub(super) fn save_image(
        &self,
        sink: &mut dyn ImageSink,
        min_position: RowPosition,
        state: &[u8],
    ) -> io::Result<Vec<u8>> {
        let (dictionary, inputs) = self.list_runs(min_position);
        if dictionary.is_full() {
            // Without the names of removed rows, the names that were refused would count as unused.
            return Err(io::ErrorKind::Unsupported.into());
        }
        let mut used_fields = match sink.get_unsaved_slots() {
            Some(_) => FieldDictionary::decode(state)?.get_field_ids().clone(),
            None => FieldSet::default(),
        };
        for group in group_by_size(&inputs, |(run, _)| run.get_memory_bytes()) {
            let (runs, removed_slots): (Vec<&Run>, Vec<SlotSet>) = (group.iter())
                .map(|(run, slots)| (&**run, slots.iter().copied().collect::<SlotSet>()))
                .unzip();
            let mut slots = SlotSet::default();
            for (run, removed) in runs.iter().zip(&removed_slots) {
                let rows = run
                    .iter_shapes()
                    .flat_map(|(_, slots)| slots.iter().copied());
                slots.extend(rows.filter(|&slot| !removed.contains(slot)));
            }
            sink.get_unsaved_slots()
                .inspect(|unsaved| slots.intersect_with(unsaved));
            let rows = Vec::from_iter(slots.iter().filter(|&slot| sink.is_live(slot)));
            let slots = SlotSet::from_iter(rows.iter().copied());
            if rows.is_empty() {
                continue;
            }
            let find_rank = slots.build_rank_finder();
            let map_slot = |input: usize, slot| {
                let rank = find_rank(slot).filter(|_| !removed_slots[input].contains(slot));
                rank.map(Slot)
            };
            let run = Run::merge_mapped(&runs, map_slot, |_, _, _| yield_cpu());
            used_fields.extend(run.iter_shapes().flat_map(|(fields, _)| fields));
            sink.write_part(&rows, &run.get_arrays())?;
        }
        Ok(dictionary.encode(&used_fields))
    }

    /// Returns `part` without the terms of the rows that have no slot. Returns `None` if those were its
    /// last rows with some field, whose name the header may then have to lose.
    pub(super) fn erase_rows(Part { slots, arrays }: Part) -> Option<Part> {
        let old = Run::from_arrays(arrays)?;
        let map_slot = |_, rank: Slot| (slots[rank.to_index()] != Slot::NONE).then_some(rank);
        let new = Run::merge_mapped(&[&old], map_slot, |_, _, _| yield_cpu());
        let [old_count, new_count] = [&old, &new].map(|run| {
            FieldSet::from_iter(run.iter_shapes().flat_map(|(fields, _)| fields)).count_slots()
        });
        let arrays = new.get_arrays().map(<[u8]>::to_vec).into();
        (old_count == new_count).then_some(Part { slots, arrays })
    }

    /// Fills the empty index from the image with `state` in its header. The run with number `n` ends
    /// at the position `get_position(n)`.
    pub(super) fn load_image(
        &self,
        state: &[u8],
        source: &dyn ImageSource,
        thread_pool: &ThreadPool,
        get_position: impl Fn(u16) -> RowPosition,
    ) -> io::Result<RunNumbers> {
        *self.dictionary.lock() = Arc::new(FieldDictionary::decode(state)?);
        let run_numbers = Vec::from_iter((0..source.get_slot_count()).map(|_| AtomicU16::new(0)));
        let decode = |index: usize, Part { mut slots, arrays }| {
            let (number, run) = (u16::try_from(index + 1).ok()?, Run::from_arrays(arrays)?);
            let mut row_count = 0;
            for slot in slots.iter_mut().filter(|slot| **slot != Slot::NONE) {
                let owner = &run_numbers[slot.to_index()];
                match owner.compare_exchange(0, number, Ordering::Relaxed, Ordering::Relaxed) {
                    Ok(_) => row_count += 1,
                    Err(_) => *slot = Slot::NONE,
                }
            }
            let map_slot =
                |_, rank: Slot| Some(slots[rank.to_index()]).filter(|&slot| slot != Slot::NONE);
            let run = Run::merge_mapped(&[&run], map_slot, |_, _, _| {});
            (row_count > 0).then_some((Batch { run, row_count }, number))
        };
        let mut batches = Vec::new();
        load_parts(source, thread_pool, decode, |group| batches.extend(group));
        for (batch, number) in batches.into_iter().rev() {
            self.insert(batch, get_position(number));
        }
        Ok(run_numbers)
    }
}
