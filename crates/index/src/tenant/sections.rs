//! Packs the parts of many tenants into few files.
//!
//! A *section* is a part of one tenant's structure. A packed part has the rows of its sections one after
//! another. Its first array describes the sections, and theirs follow.

use std::io;

use bytemuck::{Pod, Zeroable};
use tidegate_store::Slot;

use crate::image::{ImageSink, PART_BYTES, Part, decode_array};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SectionRecord {
    structure_id: u32,
    is_tree: u32,
    row_count: u32,
    array_count: u32,
}

pub(super) struct Section {
    /// A structure gets a new id whenever it is saved whole.
    pub structure_id: u32,
    pub is_tree: bool,
    pub part: Part,
}

/// Inverts [`pack_sections`].
pub(super) fn unpack_sections(part: Part) -> Option<Vec<Section>> {
    let (mut slots, mut arrays) = (&part.slots[..], part.arrays.into_iter());
    let records = decode_array::<SectionRecord>(arrays.next()?);
    let sections = records.into_iter().map(|record| {
        Some(Section {
            structure_id: record.structure_id,
            is_tree: record.is_tree != 0,
            part: Part {
                slots: slots.split_off(..record.row_count as usize)?.to_vec(),
                arrays: arrays.by_ref().take(record.array_count as usize).collect(),
            },
        })
    });
    sections.collect()
}

pub(super) fn pack_sections(sections: Vec<Section>) -> Part {
    let records = Vec::from_iter(sections.iter().map(|section| SectionRecord {
        structure_id: section.structure_id,
        is_tree: section.is_tree.into(),
        row_count: section.part.slots.len() as u32,
        array_count: section.part.arrays.len() as u32,
    }));
    let mut packed = Part {
        slots: Vec::new(),
        arrays: vec![bytemuck::cast_slice(&records).to_vec()],
    };
    for Section { part, .. } in sections {
        packed.slots.extend(part.slots);
        packed.arrays.extend(part.arrays);
    }
    packed
}

/// Collects sections until they fill a part. They name rows by slot until then, so it keeps the rows pinned.
pub(super) struct SectionWriter<'a> {
    sink: &'a mut dyn ImageSink,
    sections: Vec<Section>,
    size_bytes: usize,
}

impl<'a> SectionWriter<'a> {
    pub fn new(sink: &'a mut dyn ImageSink) -> Self {
        Self {
            sink,
            sections: Vec::new(),
            size_bytes: 0,
        }
    }

    pub fn is_live(&self, slot: Slot) -> bool {
        self.sink.is_live(slot)
    }

    pub fn add_section(&mut self, section: Section) {
        self.size_bytes += section.part.arrays.iter().map(Vec::len).sum::<usize>();
        self.sections.push(section);
    }

    /// Writes a part and pins the present rows, if the sections fill one. The caller must hold no data of rows.
    pub fn write_full_part(&mut self) -> io::Result<()> {
        if self.size_bytes >= PART_BYTES {
            self.write_part()?;
            self.sink.pin_rows()?;
        }
        Ok(())
    }

    /// Writes the collected sections, if there are any.
    pub fn write_part(&mut self) -> io::Result<()> {
        if self.sections.is_empty() {
            return Ok(());
        }
        self.size_bytes = 0;
        let part = pack_sections(std::mem::take(&mut self.sections));
        let arrays = Vec::from_iter(part.arrays.iter().map(Vec::as_slice));
        self.sink.write_part(&part.slots, &arrays)
    }
}
