//! Loads the lists in a file of releases 0.1 to 0.3.
//!
//! Such a file has only centroids and slots. Loading encodes the rows again and rebuilds the top layer.
//!
//! Format, in little-endian `u32` and `f32` words:
//!
//! 1. The version and the rotated dimension.
//! 2. For each list of rows its size, its centroid and its slots; then a size of zero.
//! 3. From version 3: the numbers of vectors at the last training, of rows in copy sets and of groups;
//!    the scale; the slots of those rows; and the band and the centroid of each group.

use std::sync::mpsc;
use std::{io, thread};

use tidegate_store::Slot;

use super::exact_matches::VectorHash;
use super::layer::{Band, Location};
use super::rebuild::ListImage;
use super::tree::Tree;
use super::writer::{Writer, WriterState};
use crate::slot_set::SlotSet;

const FORMAT_VERSION: u32 = 3;
/// The version of release 0.1.0, whose lists are not trained.
const UNTRAINED_FORMAT_VERSION: u32 = 2;
const LISTS_PER_BATCH: usize = 1024;
/// Encoded batches that may wait to be added.
const PIPELINE_DEPTH: usize = 2;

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

fn read_centroid(reader: &mut dyn io::Read, dimension: usize) -> io::Result<Vec<f32>> {
    let centroid = Vec::from_iter(
        read_words(reader, dimension)?
            .into_iter()
            .map(f32::from_bits),
    );
    if !tidegate_kernels::compute_dot(&centroid, &centroid).is_finite() {
        return Err(create_format_error(
            "a centroid's norm is not finite".into(),
        ));
    }
    Ok(centroid)
}

/// A list's centroid and slots.
type SavedList = (Vec<f32>, Vec<u32>);

#[derive(Default)]
struct SavedTree {
    lists: Vec<SavedList>,
    copies: Vec<u32>,
    /// Rows were placed through these groups, so searches find them best through the same ones.
    groups: Vec<ListImage>,
}

fn read_tree(tree: &Tree, reader: &mut dyn io::Read) -> io::Result<SavedTree> {
    let (dimension, capacity) = (tree.get_dimension(), tree.layers[0].max_length);
    let (header, expected) = (read_words(reader, 2)?, [FORMAT_VERSION, dimension as u32]);
    if header != expected && header != [UNTRAINED_FORMAT_VERSION, dimension as u32] {
        return Err(create_format_error(format!(
            "version and dimension are {header:?}, expected {expected:?}"
        )));
    }
    let mut lists = Vec::new();
    while let size @ 1.. = read_words(reader, 1)?[0] as usize {
        if size > capacity {
            return Err(create_format_error(format!(
                "list size is {size}, expected at most {capacity}"
            )));
        }
        let centroid = read_centroid(reader, dimension)?;
        lists.push((centroid, read_words(reader, size)?));
    }
    let mut saved = SavedTree {
        lists,
        ..SavedTree::default()
    };
    if header == expected {
        let counts = read_words(reader, 4)?;
        let scale = f32::from_bits(counts[3]);
        if !(1.0..f32::MAX).contains(&scale) {
            return Err(create_format_error(format!(
                "scale is {scale}, expected at least 1"
            )));
        }
        tree.set_scale(scale);
        // A damaged count must not decide the size of an allocation.
        while let remaining_count @ 1.. = counts[1] as usize - saved.copies.len() {
            saved
                .copies
                .extend(read_words(reader, remaining_count.min(capacity))?);
        }
        for _ in 0..counts[2] {
            let band = Band(read_words(reader, 1)?[0] as u8);
            saved
                .groups
                .push(ListImage::new(band, read_centroid(reader, dimension)?, 0));
        }
    }
    Ok(saved)
}

/// Returns the current slots of the rows that were saved in `saved_slots`, in ascending order.
fn map_slots(saved_slots: &[u32], slot_map: &[Slot]) -> Vec<u32> {
    let get_slot = |&slot: &u32| slot_map.get(slot as usize).copied().unwrap_or(Slot::NONE).0;
    let mut slots: Vec<u32> = saved_slots.iter().map(get_slot).collect();
    slots.sort_unstable();
    slots.dedup();
    slots.pop_if(|slot| *slot == Slot::NONE.0);
    slots
}

impl Writer<'_> {
    /// Fills an empty tree from a file, and returns the slots that it holds.
    pub fn load_lists(
        &mut self,
        reader: &mut dyn io::Read,
        slot_map: &[Slot],
    ) -> io::Result<SlotSet> {
        let SavedTree {
            mut lists,
            copies,
            groups,
        } = read_tree(self.tree, reader)?;
        let mapped = self.map_chunks(&lists, 64, |lists| {
            let mapped = lists.iter().map(|(_, slots)| map_slots(slots, slot_map));
            mapped.collect::<Vec<_>>()
        });
        let (mut loaded_slots, mut twice_loaded_slots) = (SlotSet::default(), SlotSet::default());
        for ((_, slots), mapped_slots) in lists.iter_mut().zip(mapped.into_iter().flatten()) {
            *slots = mapped_slots;
            // A row that moved during the save can appear more often than its two entries.
            slots.retain(|&slot| {
                loaded_slots.insert(Slot(slot)) || twice_loaded_slots.insert(Slot(slot))
            });
        }
        lists.retain(|(_, slots)| !slots.is_empty());
        self.reserve_slots(lists.iter().filter_map(|(_, slots)| slots.last().copied()));
        self.add_lists(1, &groups);

        // Adding lists and adding hashes are serial, so both overlap with encoding later lists.
        let mut slot_hashes = std::mem::take(&mut self.state.slot_hashes);
        let encoder = Writer {
            tree: self.tree,
            state: &mut WriterState::default(),
            context: self.context,
        };
        thread::scope(|scope| {
            let (image_sender, image_batches) = mpsc::sync_channel(PIPELINE_DEPTH);
            let (hash_sender, hash_batches) = mpsc::sync_channel(PIPELINE_DEPTH);
            let (encoder, lists, slot_hashes) = (&encoder, &lists, &mut slot_hashes);
            scope.spawn(move || {
                lists.chunks(LISTS_PER_BATCH).all(|lists| {
                    let encoded = encoder.map_chunks(lists, 8, |lists| encoder.encode_lists(lists));
                    let (images, hashes): (Vec<_>, Vec<_>) = encoded.into_iter().unzip();
                    hash_sender.send(hashes.concat()).is_ok() && image_sender.send(images).is_ok()
                })
            });
            scope.spawn(move || {
                for hashes in hash_batches {
                    slot_hashes.insert_distinct(&encoder.tree.exact_matches, &hashes, |_, _| false);
                }
            });
            for images in image_batches {
                let images: Vec<ListImage> = images.into_iter().flatten().collect();
                self.add_lists(0, &images);
            }
        });
        self.state.slot_hashes = slot_hashes;
        let mut copies = map_slots(&copies, slot_map);
        copies.retain(|&slot| !loaded_slots.contains(Slot(slot)));
        self.state.slots = loaded_slots;
        self.insert_rows(&copies);
        self.reset_maintenance();
        Ok(self.state.slots.clone())
    }

    /// Returns an image of each list, and the hash of each row's vector.
    fn encode_lists(&self, lists: &[SavedList]) -> (Vec<ListImage>, Vec<(u32, VectorHash)>) {
        let dimension = self.tree.get_dimension();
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
        (images.collect(), hashes)
    }
}
