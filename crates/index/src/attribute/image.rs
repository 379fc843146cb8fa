//! The [image](crate::image) of an attribute index. Each [part](super::image_part) is a run with its
//! codes. The header has the fields that the parts use, and then the [`FilterState`].
//!
//! Columns are built again from the loaded runs, which needs no row. Their boundaries are values of
//! rows, which a purge would have to erase.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};

use rayon::ThreadPool;
use serde::{Deserialize, Serialize};
use tidegate_store::{Slot, TableView};

use super::demand::FieldDemand;
use super::dictionary::{FieldDictionary, FieldSet};
use super::image_part::{DecodedPart, EncodedPart};
use super::quantizer::{Quantizer, QuantizerState};
use super::run::Run;
use super::term::{FieldId, get_field_number, get_scalar_field};
use super::{AttributeIndex, Batch, ListedRun, RowPosition};
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::image::{ImageSink, ImageSource, Part, group_by_size, load_parts};
use crate::slot_set::SlotSet;

/// For each slot, the number of the loaded run that took its row, from 1. Zero stands for none.
pub(super) type RunNumbers = Vec<AtomicU16>;

/// The structures that searches have demanded. An image of release 0.4 has the default.
#[derive(Default, Serialize, Deserialize)]
struct FilterState {
    code_fields: Vec<FieldId>,
    column_fields: Vec<FieldId>,
    /// Every part has the codes of these fields, from `quantizer`. A load ignores all other codes.
    saved_code_fields: Vec<FieldId>,
    quantizer: Option<QuantizerState>,
}

impl FilterState {
    fn has_codes(&self, fields: &[FieldId]) -> bool {
        (fields.iter()).all(|field| self.saved_code_fields.contains(field))
    }

    fn create_quantizer(&self, table: TableView<'_>) -> Option<Quantizer> {
        Quantizer::from_settings(table.get_collection().settings)
            .restore_state(self.quantizer.as_ref()?)
    }
}

fn decode_state(bytes: &[u8]) -> io::Result<(FieldDictionary, FilterState)> {
    let (dictionary, filters) = match FieldDictionary::decode(bytes)? {
        (dictionary, []) => (dictionary, Ok(FilterState::default())),
        (dictionary, rest) => (dictionary, postcard::from_bytes(rest)),
    };
    Ok((dictionary, filters.map_err(io::Error::other)?))
}

impl AttributeIndex {
    /// Writes the rows that `image` lacks, none of which lies before `min_position`, and updates its
    /// header. If its parts lack codes that all runs have, it writes a base instead.
    pub(super) fn save_image(
        &self,
        image: &mut ImageWriter<'_>,
        min_position: RowPosition,
    ) -> io::Result<()> {
        let (snapshot, inputs) = self.list_runs(min_position);
        if snapshot.dictionary.is_full() {
            // Without the names of removed rows, the names that were refused would count as unused.
            return Err(io::ErrorKind::Unsupported.into());
        }
        let (old_dictionary, old) = match image.get_unsaved_slots() {
            Some(_) => decode_state(&image.header.index_state)?,
            None => Default::default(),
        };
        let mut code_fields = self.list_code_fields();
        let mut column_fields = Vec::from_iter(self.column_demand.lock().iter_fields());
        let mut saved_code_fields = code_fields.clone();
        saved_code_fields.retain(|&field| snapshot.find_uncoded_run(&[field]).is_none());
        let quantizer = (snapshot.quantizer.as_deref()).filter(|_| !saved_code_fields.is_empty());
        let is_quantizer_saved = quantizer.map(Quantizer::get_state) == old.quantizer;
        // See `has_outdated_centroid`.
        let quantizer = quantizer
            .filter(|quantizer| is_quantizer_saved || !quantizer.is_outdated(image.get_table()));
        if quantizer.is_none() {
            saved_code_fields.clear();
        } else if image.get_unsaved_slots().is_some()
            && !(is_quantizer_saved && old.has_codes(&saved_code_fields))
        {
            image.start_base();
            return self.save_image(image, RowPosition::default());
        }

        let mut used_fields = old_dictionary.get_field_ids().clone();
        let word_count = quantizer.map_or(0, Quantizer::get_entry_word_count);
        let get_bytes = |(run, _): &ListedRun| run.run.get_memory_bytes() + run.get_code_bytes();
        for group in group_by_size(&inputs, get_bytes) {
            let (runs, removed_slots): (Vec<&Run>, Vec<SlotSet>) = (group.iter())
                .map(|(run, slots)| (&*run.run, slots.iter().copied().collect::<SlotSet>()))
                .unzip();
            let rows = list_unsaved_rows(image, &runs, &removed_slots);
            if rows.is_empty() {
                continue;
            }
            let slots = SlotSet::from_iter(rows.iter().copied());
            let find_rank = slots.build_rank_finder();
            let map_slot = |input: usize, slot| {
                let rank = find_rank(slot).filter(|_| !removed_slots[input].contains(slot));
                rank.map(Slot)
            };
            let part = EncodedPart::merge(&runs, map_slot, &saved_code_fields, |posting, words| {
                let (run, _) = &group[posting.run_index];
                let codes = run.get_codes(saved_code_fields[posting.field_index]);
                codes.read_entry(posting.index, word_count, words);
            });
            used_fields.extend(part.run.iter_shapes().flat_map(|(fields, _)| fields));
            image.write_part(&rows, &part.list_arrays())?;
        }

        // After a load, another name can get the id of a field that no part uses.
        for fields in [&mut code_fields, &mut column_fields] {
            fields.retain(|&field| used_fields.contains(get_field_number(get_scalar_field(field))));
        }
        let filters = FilterState {
            code_fields,
            column_fields,
            saved_code_fields,
            quantizer: quantizer.map(Quantizer::get_state),
        };
        image.header.index_state =
            postcard::to_extend(&filters, snapshot.dictionary.encode(&used_fields))
                .expect("the state is serializable");
        Ok(())
    }

    /// Returns whether the rows of `table` have left the centroid in the header's `state`. It can then
    /// be that of a deleted outlier, so a purge must not keep it, and no save may write it again.
    pub(super) fn has_outdated_centroid(state: &[u8], table: TableView<'_>) -> bool {
        let filters = decode_state(state).ok().map(|(_, filters)| filters);
        let quantizer = filters.and_then(|filters| filters.create_quantizer(table));
        quantizer.is_some_and(|quantizer| quantizer.is_outdated(table))
    }

    /// Returns `part` without the terms and the codes of the rows that have no slot. Returns `None` if
    /// those were its last rows with some field, whose name the header may then have to lose.
    pub(super) fn erase_rows(Part { slots, arrays }: Part) -> Option<Part> {
        let old = DecodedPart::from_arrays(arrays)?;
        let new = old.retain_rows(|position| slots[position.to_index()] != Slot::NONE);
        let [old_count, new_count] = [&old.run, &new.run].map(|run| {
            FieldSet::from_iter(run.iter_shapes().flat_map(|(fields, _)| fields)).count_slots()
        });
        drop(old);
        let arrays = new.list_arrays().into_iter().map(<[u8]>::to_vec).collect();
        (old_count == new_count).then_some(Part { slots, arrays })
    }

    /// Fills the empty index from `image`. The run with number `n` ends at the position
    /// `get_position(n)`.
    ///
    /// It loads no row without the demanded codes. The pipeline inserts such rows, and so encodes them,
    /// before the index serves. For that, the demand is restored even if the load fails.
    pub(super) fn load_image(
        &self,
        image: &ImageReader<'_>,
        thread_pool: &ThreadPool,
        get_position: impl Fn(u16) -> RowPosition,
    ) -> io::Result<RunNumbers> {
        let (dictionary, filters) = decode_state(&image.header.index_state)?;
        *self.dictionary.lock() = Arc::new(dictionary);
        let fields = &filters.code_fields;
        let saved_quantizer =
            (filters.create_quantizer(image.table)).filter(|_| filters.has_codes(fields));
        let has_codes = fields.is_empty() || saved_quantizer.is_some();
        let quantizer = (!fields.is_empty())
            .then(|| Arc::new(saved_quantizer.unwrap_or_else(|| Quantizer::new(image.table))));
        self.publish_change(|snapshot| snapshot.quantizer = quantizer.clone());
        *self.code_demand.lock() = FieldDemand::from_fields(fields);
        if !has_codes {
            self.restore_columns(&filters.column_fields, thread_pool);
            return Err(io::Error::other(
                "it lacks the codes of a filtered attribute",
            ));
        }

        let run_numbers = Vec::from_iter((0..image.get_slot_count()).map(|_| AtomicU16::new(0)));
        let decode = |index: usize, Part { mut slots, arrays }| {
            let number = u16::try_from(index + 1).ok()?;
            let part =
                DecodedPart::from_arrays(arrays)?.select_codes(fields, quantizer.as_deref())?;
            let mut row_count = 0;
            for slot in slots.iter_mut().filter(|slot| **slot != Slot::NONE) {
                let owner = &run_numbers[slot.to_index()];
                match owner.compare_exchange(0, number, Ordering::Relaxed, Ordering::Relaxed) {
                    Ok(_) => row_count += 1,
                    Err(_) => *slot = Slot::NONE,
                }
            }
            let create_batch = || Batch {
                run: part.to_coded_run(&slots, quantizer.as_deref()),
                quantizer: quantizer.clone(),
                row_count,
            };
            (row_count > 0).then(|| (create_batch(), number))
        };
        let mut batches = Vec::new();
        load_parts(image, thread_pool, decode, |group| batches.extend(group));
        for (batch, number) in batches.into_iter().rev() {
            self.insert(batch, get_position(number));
        }
        self.restore_columns(&filters.column_fields, thread_pool);
        Ok(run_numbers)
    }
}

/// Returns the live rows of `runs` that `image` lacks, in ascending order.
fn list_unsaved_rows(image: &dyn ImageSink, runs: &[&Run], removed_slots: &[SlotSet]) -> Vec<Slot> {
    let mut slots = SlotSet::default();
    for (run, removed) in runs.iter().zip(removed_slots) {
        let rows = run
            .iter_shapes()
            .flat_map(|(_, slots)| slots.iter().copied());
        slots.extend(rows.filter(|&slot| !removed.contains(slot)));
    }
    image
        .get_unsaved_slots()
        .inspect(|unsaved| slots.intersect_with(unsaved));
    slots.iter().filter(|&slot| image.is_live(slot)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_state_of_release_0_4_has_only_the_dictionary() {
        let mut dictionary = FieldDictionary::default();
        dictionary.add_fields(r#"{"tenant":1}"#);
        let state = dictionary.encode(dictionary.get_field_ids());
        let (dictionary, filters) = decode_state(&state).unwrap();
        assert!(dictionary.get_field("tenant").is_some());
        assert!(filters.code_fields.is_empty() && filters.column_fields.is_empty());
    }
}
