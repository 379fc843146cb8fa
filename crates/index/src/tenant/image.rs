//! The [image](crate::image) of the tenants' indexes, in [sections](super::sections).
//!
//! A structure is saved whole once, and later saves append its new rows. The header lists the structures
//! that still serve. A load takes a tenant's name from its rows, so no file has one. Lists are not saved,
//! because inserting their rows reads no vector.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use rayon::ThreadPool;
use serde::{Deserialize, Serialize};
use tidegate_scheduler::yield_cpu;
use tidegate_store::disk::{DamageHandling, set_damage_handling};
use tidegate_store::{Slot, TableView};

use super::flat::FlatIndex;
use super::sections::{Section, SectionWriter, pack_sections, unpack_sections};
use super::structure::{Codes, MAX_LIST_ROW_COUNT, SHRINK_DIVISOR, Structure, TenantRows};
use super::tree::{TenantTree, create_context};
use super::{TenantIndex, get_row_tenant, group_by_tenant};
use crate::checkpoint::parts::{ImageReader, ImageWriter};
use crate::image::{ImageSink, Part, decode_array, load_parts};
use crate::partition::PartitionIndex;
use crate::slot_set::SlotSet;

/// A centroid is saved only beside this many live rows, so it does not outlive its tenant.
const MIN_CENTROID_ROW_COUNT: usize = MAX_LIST_ROW_COUNT / SHRINK_DIVISOR;

/// What the header of an image holds.
#[derive(Default, Serialize, Deserialize)]
struct SavedTenants {
    last_id: u32,
    /// By id, the state of each tree, and `None` for each flat index.
    structures: BTreeMap<u32, Option<Vec<u8>>>,
}

/// Saves one structure.
struct StructureSink<'a, 'b> {
    writer: &'a mut SectionWriter<'b>,
    structure: &'a Structure,
    last_id: &'a mut u32,
    has_live_rows: bool,
}

impl ImageSink for StructureSink<'_, '_> {
    fn get_unsaved_slots(&self) -> Option<&SlotSet> {
        unreachable!("each structure is given its own unsaved slots")
    }

    fn start_base(&mut self) {
        *self.last_id += 1;
        (self.structure.image_id).store(*self.last_id, Ordering::Relaxed);
    }

    fn pin_rows(&mut self) -> io::Result<()> {
        self.writer.write_full_part()
    }

    fn is_live(&self, slot: Slot) -> bool {
        self.writer.is_live(slot)
    }

    fn write_part(&mut self, slots: &[Slot], arrays: &[&[u8]]) -> io::Result<()> {
        // Other rows reuse the slots of a retired structure, and no purge visits a section without live rows.
        let has_live_rows = slots.iter().any(|&slot| self.is_live(slot));
        self.has_live_rows |= has_live_rows;
        if !self.structure.is_retired() && (has_live_rows || slots.is_empty()) {
            self.writer.add_section(Section {
                structure_id: self.structure.image_id.load(Ordering::Relaxed),
                is_tree: self.structure.get_tree().is_some(),
                part: Part {
                    slots: slots.to_vec(),
                    arrays: arrays.iter().map(|array| array.to_vec()).collect(),
                },
            });
        }
        Ok(())
    }
}

/// Writes the live ones of `unsaved_slots`, or else the whole index. Returns whether the image has it.
fn save_flat_index(
    flat: &FlatIndex,
    unsaved_slots: Option<&[Slot]>,
    sink: &mut dyn ImageSink,
) -> io::Result<bool> {
    let mut slots = unsaved_slots.map_or_else(|| flat.list_slots(), <[_]>::to_vec);
    slots.retain(|&slot| sink.is_live(slot));
    let words = flat.read_entries(&mut slots);
    let mut centroid = Vec::new();
    if unsaved_slots.is_none() {
        if slots.len() < MIN_CENTROID_ROW_COUNT {
            return Ok(false);
        }
        sink.start_base();
        let state = flat.quantizer.get_state();
        centroid = postcard::to_extend(&state, centroid).map_err(io::Error::other)?;
    }
    if !slots.is_empty() {
        sink.write_part(&slots, &[&centroid, bytemuck::cast_slice(&words)])?;
    }
    Ok(true)
}

/// Returns a section of a flat index without its removed rows, or `None` if its centroid must go too.
fn erase_flat_rows(Part { slots, arrays }: Part) -> Option<Part> {
    let [centroid, words] = arrays.try_into().ok()?;
    let entries = words.chunks_exact(words.len() / slots.len());
    let live_rows = slots.iter().zip(entries).filter(|row| *row.0 != Slot::NONE);
    let (slots, entries): (Vec<Slot>, Vec<_>) = live_rows.unzip();
    (centroid.is_empty() || slots.len() >= MIN_CENTROID_ROW_COUNT).then(|| Part {
        slots,
        arrays: vec![centroid, entries.concat()],
    })
}

impl TenantIndex {
    /// Writes what `image` lacks, and returns the state for its header.
    pub fn save_image(&self, image: &mut ImageWriter<'_>) -> io::Result<Vec<u8>> {
        let old: SavedTenants = match image.get_unsaved_slots() {
            Some(_) => postcard::from_bytes(&image.header.index_state).map_err(io::Error::other)?,
            None => SavedTenants::default(),
        };
        let mut structures = Vec::new();
        self.directory.visit_tenants(|name, rows| {
            let structure = rows.get_structure().cloned();
            structures.extend(structure.map(|structure| (Box::<str>::from(name), structure)));
        });
        let new_slots = image
            .get_unsaved_slots()
            .into_iter()
            .flat_map(SlotSet::iter);
        let mut new_rows = group_by_tenant(new_slots, image.get_table());
        let tasks = Vec::from_iter(structures.into_iter().map(|(name, structure)| {
            let is_saved =
                (old.structures).contains_key(&structure.image_id.load(Ordering::Relaxed));
            let unsaved_slots = is_saved.then(|| new_rows.remove(&*name).unwrap_or_default());
            (structure, unsaved_slots)
        }));
        drop(new_rows);

        image.pin_rows()?;
        let mut writer = SectionWriter::new(image);
        let mut saved = SavedTenants {
            last_id: old.last_id,
            structures: BTreeMap::new(),
        };
        for (structure, unsaved_slots) in tasks {
            let sink = &mut StructureSink {
                writer: &mut writer,
                structure: &structure,
                last_id: &mut saved.last_id,
                has_live_rows: false,
            };
            let state = match &structure.codes {
                Codes::Flat(flat) => {
                    save_flat_index(flat, unsaved_slots.as_deref(), sink)?.then_some(None)
                }
                Codes::Tree(tree) => {
                    if unsaved_slots.is_none() {
                        sink.start_base();
                    }
                    let state = tree.subset.save(sink, unsaved_slots.as_deref())?;
                    (sink.has_live_rows || unsaved_slots.is_some()).then_some(Some(state))
                }
            };
            match state.filter(|_| !structure.is_retired()) {
                Some(state) => {
                    (saved.structures).insert(structure.image_id.load(Ordering::Relaxed), state);
                }
                None => structure.image_id.store(0, Ordering::Relaxed),
            }
            writer.write_full_part()?;
            yield_cpu();
        }
        writer.write_part()?;
        postcard::to_extend(&saved, Vec::new()).map_err(io::Error::other)
    }

    /// See [`DerivedIndex::erase_rows`](crate::pipeline::tracked_index::DerivedIndex::erase_rows).
    pub fn erase_rows(part: Part) -> Option<Part> {
        let mut sections = Vec::new();
        for mut section in unpack_sections(part)? {
            let slots = &section.part.slots;
            let removed_count = slots.iter().filter(|&&slot| slot == Slot::NONE).count();
            if removed_count > 0 && removed_count == slots.len() {
                // The tenant may be gone, and the header has what its tree has learned.
                if section.is_tree && removed_count >= MIN_CENTROID_ROW_COUNT {
                    return None;
                }
                // A load treats it like a lost file.
                continue;
            }
            section.part = match section.is_tree {
                true => PartitionIndex::erase_rows(section.part)?,
                false if removed_count == 0 => section.part,
                false => erase_flat_rows(section.part)?,
            };
            sections.push(section);
        }
        Some(pack_sections(sections))
    }

    /// Fills this empty index from `image`, and returns the slots that it now holds.
    pub fn load_image(&self, image: &ImageReader<'_>, pool: &ThreadPool) -> io::Result<SlotSet> {
        let saved: SavedTenants =
            postcard::from_bytes(&image.header.index_state).map_err(io::Error::other)?;
        let mut parts_by_id = BTreeMap::<u32, Vec<Part>>::new();
        load_parts(
            image,
            pool,
            |_, part| unpack_sections(part),
            |parts| {
                let sections = parts.into_iter().flat_map(|part| part.into_iter().rev());
                for section in sections {
                    if saved.structures.contains_key(&section.structure_id) {
                        let parts = parts_by_id.entry(section.structure_id).or_default();
                        parts.push(section.part);
                    }
                }
            },
        );
        let (tasks, table) = (Mutex::new(parts_by_id), image.table);
        let loaded_slots = Mutex::new(SlotSet::default());
        let load_structures = || {
            while let Some((id, mut parts)) = { tasks.lock().pop_first() } {
                parts.reverse();
                let codes = match &saved.structures[&id] {
                    Some(state) => load_tree(state, parts, table, pool),
                    None => self.load_flat_index(parts),
                };
                if let Some(structure) = codes.map(Structure::new) {
                    structure.image_id.store(id, Ordering::Relaxed);
                    let slots = self.add_loaded_structure(structure, table);
                    loaded_slots.lock().insert_all(&slots);
                }
            }
        };
        // A thread of the pool that waits for a tree's tasks would start further loads on its stack.
        std::thread::scope(|scope| {
            for _ in 1..pool.current_num_threads() {
                // If it cannot start, the other threads take longer.
                let builder = std::thread::Builder::new().name("index-load".into());
                let _ = builder.spawn_scoped(scope, || {
                    set_damage_handling(DamageHandling::RecordedSubstitute);
                    load_structures();
                });
            }
            load_structures();
        });
        Ok(loaded_slots.into_inner())
    }

    /// Returns `None` if the section with the centroid is lost.
    fn load_flat_index(&self, parts: Vec<Part>) -> Option<Codes> {
        let state = postcard::from_bytes(parts.first()?.arrays.first()?).ok()?;
        let slots = parts.iter().flat_map(|part| &part.slots);
        let row_count = slots.filter(|&&slot| slot != Slot::NONE).count();
        let flat = FlatIndex::new(self.origin.restore_state(&state)?, row_count);
        for Part { slots, mut arrays } in parts {
            let words = decode_array::<u32>(arrays.pop()?);
            if words.len() != slots.len() * flat.quantizer.get_entry_word_count() {
                return None;
            }
            flat.insert_entries(&slots, &words);
        }
        Some(Codes::Flat(flat))
    }

    /// Makes `structure` serve the tenant of its rows, and returns their slots.
    fn add_loaded_structure(&self, structure: Arc<Structure>, table: TableView<'_>) -> Vec<Slot> {
        let slots = structure.list_members();
        if let Some(row) = slots.first().and_then(|&slot| table.get_row(slot)) {
            let name = get_row_tenant(row.id);
            assert!(
                self.find_structure(&name).is_none(),
                "an image has one structure for each tenant"
            );
            (self.directory).replace_rows(&name, TenantRows::Coded(structure));
            self.schedule_work(&mut self.schedule.lock(), &name, false);
        }
        slots
    }
}

fn load_tree(
    state: &[u8],
    parts: Vec<Part>,
    table: TableView<'_>,
    pool: &ThreadPool,
) -> Option<Codes> {
    let (collection, context) = (table.get_collection(), create_context(&table, Some(pool)));
    let tree = TenantTree::new(collection.settings);
    if let Err(error) = tree.subset.load(state, parts, context) {
        tracing::warn!(collection = %collection.name, %error, "rebuilding the index of a tenant");
        return None;
    }
    tree.refresh_central_rows(table);
    Some(Codes::Tree(tree.into()))
}
