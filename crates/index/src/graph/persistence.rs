//! The saved form of a graph: its nodes, edges and duplicates. Codes are recomputed on loading.
//!
//! All values are little-endian `u32`. [`FORMAT_VERSION`] comes first and [`END_MARKER`] last.
//! Between them, each node in ascending order has its slot, one list of neighbors for each of its
//! layers, and lists of duplicates ending with an empty one. A list is a length and that many slots.
//!
//! An edge is saved only with its higher end, so the loaded graph is undirected even if updates
//! ran during the save.

use std::io::{self, Read, Write};

use super::insert::DuplicatePolicy;
use super::layer::{self, MAX_DEGREE, MIN_DEGREE};
use super::{GraphIndex, for_each_slot};
use crate::slot_set::SlotSet;
use crate::vector_index::{REMOVED_SLOT, UpdateContext};

const FORMAT_VERSION: u32 = 1;
const END_MARKER: u32 = u32::MAX;
const BUFFER_BYTES: usize = 1 << 16;

/// A loaded node is linked again if at least one in this many of its edges led to removed rows.
const LOST_EDGE_DIVISOR: usize = 4;

impl GraphIndex {
    pub(super) fn write_graph(&self, writer: &mut dyn Write) -> io::Result<()> {
        let mut writer = io::BufWriter::with_capacity(BUFFER_BYTES, writer);
        write_value(&mut writer, FORMAT_VERSION)?;
        let node_slots = self.node_slots.lock().clone();
        for node in node_slots.iter() {
            write_value(&mut writer, node)?;
            for layer in self.get_node_layers(node) {
                let mut neighbors = layer.get_neighbors(node);
                neighbors.retain(|neighbor| *neighbor < node);
                write_list(&mut writer, &neighbors)?;
            }
            let mut last_slot = None;
            loop {
                let duplicates = self.duplicates.list_duplicates(node, last_slot, MAX_DEGREE);
                write_list(&mut writer, &duplicates)?;
                last_slot = duplicates.last().copied();
                if last_slot.is_none() {
                    break;
                }
            }
        }
        write_value(&mut writer, END_MARKER)?;
        writer.flush()
    }

    pub(super) fn read_graph(
        &self,
        reader: &mut dyn Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        let mut reader = io::BufReader::with_capacity(BUFFER_BYTES, reader);
        let version = read_value(&mut reader)?;
        if version != FORMAT_VERSION {
            return Err(create_format_error(format!(
                "graph format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        let live_slots: Vec<u32> = slot_map
            .iter()
            .copied()
            .filter(|&slot| slot != REMOVED_SLOT)
            .collect();
        self.prepare_slots(&live_slots, context);
        let map_slot = |saved: u32| {
            slot_map
                .get(saved as usize)
                .copied()
                .filter(|&slot| slot != REMOVED_SLOT)
        };

        let mut node_slots = SlotSet::default();
        let mut duplicates = Vec::new();
        let mut list = Vec::new();
        let slot_count = live_slots.iter().max().map_or(0, |&slot| slot as usize + 1);
        let mut lost_edge_counts = vec![0_u8; slot_count];
        loop {
            let saved_node = read_value(&mut reader)?;
            if saved_node == END_MARKER {
                break;
            }
            let node = map_slot(saved_node).filter(|&slot| node_slots.insert(slot));
            for layer in &self.layers[..=layer::get_level(saved_node)] {
                read_list(&mut reader, &mut list)?;
                if layer.get_level() == 0 {
                    for slot in list.iter().filter_map(|&saved| map_slot(saved).xor(node)) {
                        let count = &mut lost_edge_counts[slot as usize];
                        *count = count.saturating_add(1);
                    }
                }
                let is_in_layer = |slot: &u32| {
                    node_slots.contains(*slot) && layer::get_level(*slot) >= layer.get_level()
                };
                let Some(node) = node.filter(is_in_layer) else {
                    continue;
                };
                let neighbors = list
                    .iter()
                    .filter_map(|&saved| map_slot(saved))
                    .filter(is_in_layer);
                let neighbors: layer::Neighbors = neighbors
                    .inspect(|&slot| layer.prefetch_neighbors(slot))
                    .collect();
                for neighbor in neighbors {
                    layer.add_edge_exclusively(node, neighbor);
                }
            }
            while read_list(&mut reader, &mut list)? > 0 {
                let slots = list.iter().filter_map(|&saved| map_slot(saved));
                duplicates.extend(slots.filter_map(|slot| Some((node?, slot))));
            }
        }

        let mut loaded_slots = node_slots.clone();
        for (node, slot) in duplicates {
            // A duplicate that became a node during the save appears as both.
            if loaded_slots.insert(slot) {
                self.duplicates.add_duplicate(node, slot);
            }
        }
        let nodes: Vec<u32> = node_slots.iter().collect();
        *self.node_slots.lock() = node_slots;
        self.restore_nodes(&nodes, &lost_edge_counts, context);
        Ok(loaded_slots)
    }

    /// Encodes the loaded `nodes`, and links those that have few edges or have lost many.
    ///
    /// `lost_edge_counts` has, by slot, the number of saved edges in layer 0 that led to removed rows.
    fn restore_nodes(&self, nodes: &[u32], lost_edge_counts: &[u8], context: UpdateContext<'_>) {
        for_each_slot(nodes, context.thread_pool, |slot, scratch| {
            let vector = context.vectors.get_vector(slot);
            self.codes.store_vector(slot, vector, &mut scratch.target);
            self.fingerprints.add_node(
                self.codes.compute_fingerprint(vector, &mut scratch.target),
                slot,
            );
        });
        self.replace_entry_point(&[]);
        let is_underlinked = |slot: &u32| {
            let lost_count = usize::from(lost_edge_counts[*slot as usize]);
            LOST_EDGE_DIVISOR * lost_count >= lost_count + self.layers[0].get_degree(*slot)
                || self
                    .get_node_layers(*slot)
                    .iter()
                    .any(|layer| layer.get_degree(*slot) < MIN_DEGREE)
        };
        let underlinked: Vec<u32> = nodes.iter().copied().filter(is_underlinked).collect();
        for_each_slot(&underlinked, context.thread_pool, |slot, scratch| {
            self.link_node(slot, DuplicatePolicy::Link, context.vectors, scratch);
        });
    }
}

fn write_value(writer: &mut impl Write, value: u32) -> io::Result<()> {
    writer.write_all(&value.to_le_bytes())
}

fn write_list(writer: &mut impl Write, slots: &[u32]) -> io::Result<()> {
    write_value(writer, slots.len() as u32)?;
    slots.iter().try_for_each(|&slot| write_value(writer, slot))
}

fn read_value(reader: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    reader.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

/// Replaces the contents of `slots` with the next list, and returns its length.
fn read_list(reader: &mut impl Read, slots: &mut Vec<u32>) -> io::Result<usize> {
    let length = read_value(reader)? as usize;
    if length > MAX_DEGREE {
        return Err(create_format_error(format!(
            "graph has a list of {length} slots, expected at most {MAX_DEGREE}"
        )));
    }
    slots.clear();
    for _ in 0..length {
        slots.push(read_value(reader)?);
    }
    Ok(length)
}

fn create_format_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
