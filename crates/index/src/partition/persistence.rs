//! Saving and loading the lists of rows.
//!
//! Only each list's centroid and slots are saved, since finding them is the costly part of a build.
//! Loading encodes the rows again and rebuilds the layers above.
//!
//! Format, little-endian: the version and the rotated dimension as `u32`; then for each list its
//! size as `u32`, its centroid as `f32` values and its slots as `u32`; then a size of zero.

use std::io;

use super::exact_matches::VectorHash;
use super::layer::{Band, Location};
use super::tree::Tree;
use super::writer::Writer;
use crate::slot_set::SlotSet;
use crate::vector_index::REMOVED_SLOT;

const FORMAT_VERSION: u32 = 2;

fn write_words(writer: &mut dyn io::Write, words: impl IntoIterator<Item = u32>) -> io::Result<()> {
    writer.write_all(
        &words
            .into_iter()
            .flat_map(u32::to_le_bytes)
            .collect::<Vec<_>>(),
    )
}

fn read_words(reader: &mut dyn io::Read, count: usize) -> io::Result<Vec<u32>> {
    let mut words = vec![[0; 4]; count];
    reader.read_exact(words.as_flattened_mut())?;
    Ok(words.into_iter().map(u32::from_le_bytes).collect())
}

fn create_format_error(message: String) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("partitioned index: {message}"),
    )
}

pub(super) fn save_tree(tree: &Tree, writer: &mut dyn io::Write) -> io::Result<()> {
    let layer = &tree.layers[0];
    let mut centroid = vec![0.0; tree.get_dimension()];
    write_words(writer, [FORMAT_VERSION, centroid.len() as u32])?;
    for list in 0..layer.get_list_count() {
        let epoch = tree.epochs.pin();
        let view = layer.get_list(list);
        let locations = (0..view.length).map(|position| Location::new(list, position));
        let occupied = locations.filter(|&location| !layer.get_residual_norm(location).is_nan());
        let slots: Vec<u32> = occupied.map(|location| layer.get_item(location)).collect();
        view.centroid.read(&mut centroid);
        drop(epoch);
        if !slots.is_empty() {
            let values = centroid.iter().map(|value| value.to_bits());
            write_words(
                writer,
                [slots.len() as u32].into_iter().chain(values).chain(slots),
            )?;
        }
    }
    write_words(writer, [0])
}

impl Writer<'_> {
    /// Fills an empty tree from the output of [`save_tree`], and returns the slots that it holds.
    pub fn load_lists(
        &mut self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
    ) -> io::Result<SlotSet> {
        let (dimension, layer) = (self.tree.get_dimension(), &self.tree.layers[0]);
        let (header, expected) = (read_words(reader, 2)?, [FORMAT_VERSION, dimension as u32]);
        if header != expected {
            return Err(create_format_error(format!(
                "version and dimension are {header:?}, expected {expected:?}"
            )));
        }
        let (mut loaded_slots, mut twice_loaded_slots) = (SlotSet::default(), SlotSet::default());
        let mut lists = Vec::new();
        while let size @ 1.. = read_words(reader, 1)?[0] as usize {
            if size > layer.capacity {
                return Err(create_format_error(format!(
                    "list size is {size}, expected at most {}",
                    layer.capacity
                )));
            }
            let centroid: Vec<f32> = read_words(reader, dimension)?
                .into_iter()
                .map(f32::from_bits)
                .collect();
            if !tidegate_kernels::compute_dot(&centroid, &centroid).is_finite() {
                return Err(create_format_error(
                    "a centroid's norm is not finite".into(),
                ));
            }
            let saved_slots = read_words(reader, size)?.into_iter();
            let slots = saved_slots.filter_map(|slot| slot_map.get(slot as usize).copied());
            let mut slots: Vec<u32> = slots.filter(|&slot| slot != REMOVED_SLOT).collect();
            // A row that moved during the save can appear more often than its two entries.
            slots.sort_unstable();
            slots.dedup();
            slots.retain(|&slot| loaded_slots.insert(slot) || twice_loaded_slots.insert(slot));
            if !slots.is_empty() {
                lists.push((centroid, slots));
            }
        }
        for lists in lists.chunks(1024) {
            let encoded = self.map_chunks(lists, 8, |lists| {
                let mut hashes = Vec::new();
                let images = lists.iter().map(|(centroid, slots)| {
                    let vectors = self.load_vectors(0, slots);
                    let rows = slots.iter().copied().zip(vectors.chunks_exact(dimension));
                    hashes.extend(
                        rows.clone()
                            .map(|(slot, vector)| (slot, VectorHash::new(vector))),
                    );
                    let band = Band::from_vector(self.tree.metric, &vectors[..dimension]);
                    let entries = rows.map(|(slot, vector)| ((slot, Location::NONE), vector));
                    self.encode_list(0, band, centroid.clone(), entries)
                });
                (images.collect::<Vec<_>>(), hashes)
            });
            let mut all_images = Vec::new();
            for (images, hashes) in encoded {
                all_images.extend(images);
                self.state
                    .slot_hashes
                    .update(&self.tree.exact_matches, &hashes);
            }
            let new_lists = self.add_lists(0, &all_images);
            for (list, (_, slots)) in new_lists.into_iter().zip(lists) {
                if slots.len() < layer.get_min_size() {
                    self.mark_due(0, list);
                }
            }
        }
        Ok(loaded_slots)
    }
}
