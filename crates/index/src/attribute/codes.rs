//! Quantized vectors in the order of a run's postings.
//!
//! The rows of an equality or a range are adjacent in a run, so their codes are read sequentially,
//! about a hundred times faster than their scattered float32 vectors.

use std::ops::Range;
use std::sync::Arc;

use tidegate_kernels::{AlignedBuffer, AtomicLine, EntryLayout, LANE_COUNT};
use tidegate_store::TableView;

use super::quantizer::{EncodingScratch, Quantizer};
use super::run::Run;
use super::term::{self, FieldId};
use crate::slot_set::SlotSet;

/// A scan starts at a multiple of this many entries.
pub(super) const SCAN_ALIGNMENT: usize = 2 * LANE_COUNT;

/// A run, and the codes of those fields that have them.
#[derive(Clone)]
pub(super) struct CodedRun {
    pub run: Arc<Run>,
    pub codes: Vec<Arc<FieldCodes>>,
}

/// One entry for each posting of one field in one run. That of a released slot is vacant.
pub(super) struct FieldCodes {
    pub field: FieldId,
    /// The index, among the run's postings, of the first entry.
    pub first_posting: usize,
    entry_count: usize,
    layout: EntryLayout,
    /// It can have room for more entries, which is never touched.
    lines: AlignedBuffer<AtomicLine>,
}

impl FieldCodes {
    /// Returns the lines of `entries`, which start at a multiple of [`SCAN_ALIGNMENT`].
    #[inline]
    pub fn get_lines(&self, entries: Range<usize>) -> &[AtomicLine] {
        &self.lines
            [self.layout.get_line_count(entries.start)..self.layout.get_line_count(entries.end)]
    }
}

impl CodedRun {
    pub fn new(run: Run) -> Self {
        Self {
            run: Arc::new(run),
            codes: Vec::new(),
        }
    }

    pub fn find_codes(&self, field: FieldId) -> Option<&FieldCodes> {
        self.codes
            .iter()
            .find(|codes| codes.field == field)
            .map(|codes| &**codes)
    }

    /// Returns the indexes of the postings of `field`.
    pub fn find_postings(&self, field: FieldId) -> Range<usize> {
        self.run.find_postings(&term::get_terms_with_prefix(&field))
    }

    pub fn get_code_bytes(&self) -> usize {
        let get_bytes =
            |codes: &Arc<FieldCodes>| size_of_val(codes.get_lines(0..codes.entry_count));
        self.codes.iter().map(get_bytes).sum()
    }

    /// Returns a copy that also has the codes of `field`.
    pub fn add_codes(&self, field: FieldId, source: CodeSource<'_>) -> Self {
        let postings = self.find_postings(field);
        let slots = &self.run.get_all_slots()[postings.clone()];
        let mut writer = CodeWriter::new(field, slots.len(), source);
        for vector in source.table.read_vectors(slots) {
            writer.encode_entry(vector.as_deref());
        }
        let mut coded_run = self.clone();
        coded_run.codes.push(writer.finish(postings.start));
        coded_run
    }

    /// Merges runs as [`Run::merge`] does. The result has the codes of every field that any input has
    /// codes for. They are copied where they exist, because vectors can be on disk.
    pub fn merge(inputs: &[(&Self, SlotSet)], source: Option<CodeSource<'_>>) -> Self {
        let mut fields: Vec<FieldId> = inputs
            .iter()
            .flat_map(|(input, _)| input.codes.iter().map(|codes| codes.field))
            .collect();
        fields.sort_unstable();
        fields.dedup();
        let create_writer = |field: FieldId| {
            let lengths = inputs
                .iter()
                .map(|(input, _)| input.find_postings(field).len());
            Some(CodeWriter::new(field, lengths.sum(), source?))
        };
        let mut writers: Vec<_> = fields.into_iter().filter_map(create_writer).collect();
        let runs: Vec<_> = inputs
            .iter()
            .map(|(input, removed_slots)| (&*input.run, removed_slots))
            .collect();
        let mut merged = Self::new(Run::merge(&runs, |term, input_index, postings| {
            let Some(writer) = writers
                .iter_mut()
                .find(|writer| term.starts_with(&writer.field))
            else {
                return;
            };
            let (input, removed_slots) = &inputs[input_index];
            let codes = input.find_codes(writer.field);
            for (posting, &slot) in postings.clone().zip(&input.run.get_all_slots()[postings]) {
                match codes {
                    _ if removed_slots.contains(slot) => {}
                    Some(codes) => writer.copy_entry(codes, posting),
                    None => writer.encode_entry(writer.source.table.read_vector(slot).as_deref()),
                }
            }
        }));
        for writer in writers {
            let first_posting = merged.find_postings(writer.field).start;
            merged.codes.push(writer.finish(first_posting));
        }
        merged
    }
}

/// What encodes a slot.
#[derive(Clone, Copy)]
pub(super) struct CodeSource<'a> {
    pub quantizer: &'a Quantizer,
    /// Holds every slot that is not released.
    pub table: TableView<'a>,
}

struct CodeWriter<'a> {
    field: FieldId,
    source: CodeSource<'a>,
    lines: AlignedBuffer<AtomicLine>,
    entry_count: usize,
    scratch: EncodingScratch,
    words: Vec<u32>,
}

impl<'a> CodeWriter<'a> {
    fn new(field: FieldId, max_entry_count: usize, source: CodeSource<'a>) -> Self {
        Self {
            field,
            source,
            lines: AlignedBuffer::new(source.quantizer.layout.get_line_count(max_entry_count)),
            entry_count: 0,
            scratch: EncodingScratch::default(),
            words: Vec::new(),
        }
    }

    fn encode_entry(&mut self, vector: Option<&[f32]>) {
        if let Some(vector) = vector {
            self.source
                .quantizer
                .encode(vector, &mut self.scratch, &mut self.words);
        }
        self.push_entry();
    }

    #[inline]
    fn copy_entry(&mut self, codes: &FieldCodes, posting: usize) {
        codes
            .layout
            .read(&codes.lines, posting - codes.first_posting, &mut self.words);
        self.push_entry();
    }

    /// Appends the entry in `words`, or a vacancy if there is none.
    #[inline]
    fn push_entry(&mut self) {
        let (layout, position) = (self.source.quantizer.layout, self.entry_count);
        self.entry_count += 1;
        if self.words.is_empty() {
            layout.clear(&self.lines, position);
        } else {
            layout.write(&self.lines, position, &self.words);
            self.words.clear();
        }
    }

    fn finish(self, first_posting: usize) -> Arc<FieldCodes> {
        Arc::new(FieldCodes {
            field: self.field,
            first_posting,
            entry_count: self.entry_count,
            layout: self.source.quantizer.layout,
            lines: self.lines,
        })
    }
}
