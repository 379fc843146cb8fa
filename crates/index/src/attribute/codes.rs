//! Quantized vectors in the order of a run's postings.
//!
//! The rows of an equality or a range are adjacent in a run, so their codes are read sequentially,
//! about a hundred times faster than their scattered float32 vectors.

use std::ops::Range;
use std::sync::Arc;

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_kernels::{AlignedBuffer, AtomicLine, EntryLayout, LANE_COUNT};
use tidegate_scheduler::yield_cpu;
use tidegate_store::{Slot, TableView};

use super::quantizer::{EncodingScratch, Quantizer};
use super::run::Run;
use super::term::{self, FieldId};

/// A scan starts at a multiple of this many entries.
pub(super) const SCAN_ALIGNMENT: usize = 2 * LANE_COUNT;

/// The entries that a thread encodes or writes between two yields. No two such groups share a line.
const TASK_ENTRY_COUNT: usize = 8 * SCAN_ALIGNMENT;
/// Fills the entry of a released slot. As a norm it is NaN, which marks a vacancy.
const VACANT_WORD: u32 = u32::MAX;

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
    /// Creates codes without entries, with room for `max_entry_count`.
    fn with_capacity(field: FieldId, quantizer: &Quantizer, max_entry_count: usize) -> Self {
        Self {
            field,
            first_posting: 0,
            entry_count: 0,
            layout: quantizer.layout,
            lines: AlignedBuffer::new(quantizer.layout.get_line_count(max_entry_count)),
        }
    }

    #[inline]
    fn push_entry(&mut self, entry: &[u32]) {
        self.layout.write(&self.lines, self.entry_count, entry);
        self.entry_count += 1;
    }

    /// Appends the `word_count` words of the entry of `posting` to `words`.
    #[inline]
    pub fn read_entry(&self, posting: usize, word_count: usize, words: &mut Vec<u32>) {
        let end = words.len() + word_count;
        (self.layout).read(&self.lines, posting - self.first_posting, words);
        words.resize(end, VACANT_WORD);
    }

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
        find_field_postings(&self.run, field)
    }

    pub fn get_code_bytes(&self) -> usize {
        let get_bytes =
            |codes: &Arc<FieldCodes>| size_of_val(codes.get_lines(0..codes.entry_count));
        self.codes.iter().map(get_bytes).sum()
    }

    /// Returns a copy that also has the codes of `fields`. It encodes each row once.
    pub fn add_codes(&self, fields: &[FieldId], source: CodeSource<'_>) -> Self {
        let missing_fields = Vec::from_iter(
            (fields.iter())
                .filter(|&&field| self.find_codes(field).is_none())
                .map(|&field| (field, self.find_postings(field))),
        );
        let slots = missing_fields
            .iter()
            .flat_map(|(_, postings)| &self.run.get_all_slots()[postings.clone()]);
        let (sorted_slots, ranks) = sort_by_address(slots.copied(), source.table);
        let entries = source.encode_rows(&sorted_slots);
        let word_count = source.quantizer.get_entry_word_count();
        let (mut coded_run, mut ranks) = (self.clone(), &ranks[..]);
        for (field, postings) in missing_fields {
            let codes = FieldCodes {
                first_posting: postings.start,
                entry_count: postings.len(),
                ..FieldCodes::with_capacity(field, source.quantizer, postings.len())
            };
            let tasks = ranks[..postings.len()].chunks(TASK_ENTRY_COUNT).enumerate();
            source.run_tasks(tasks, |(task_index, ranks)| {
                for (position, &rank) in (task_index * TASK_ENTRY_COUNT..).zip(ranks) {
                    let entry = &entries[rank as usize * word_count..][..word_count];
                    codes.layout.write(&codes.lines, position, entry);
                }
            });
            ranks = &ranks[postings.len()..];
            coded_run.codes.push(Arc::new(codes));
        }
        coded_run
    }

    /// Merges runs as [`merge_runs`] does, into a run with the codes of `fields`. `read_entry` appends
    /// the entry of a posting to its second argument.
    pub fn merge(
        runs: &[&Run],
        map_slot: impl Fn(usize, Slot) -> Option<Slot>,
        (fields, quantizer): (&[FieldId], Option<&Quantizer>),
        read_entry: impl Fn(CodedPosting, &mut Vec<u32>),
    ) -> Self {
        let mut all_codes = Vec::from_iter(fields.iter().map(|&field| {
            let counts = runs.iter().map(|run| find_field_postings(run, field).len());
            let quantizer = quantizer.expect("a field with codes has a quantizer");
            FieldCodes::with_capacity(field, quantizer, counts.sum())
        }));
        let mut entry = Vec::new();
        let mut merged = Self::new(merge_runs(runs, map_slot, fields, |posting| {
            entry.clear();
            read_entry(posting, &mut entry);
            all_codes[posting.field_index].push_entry(&entry);
        }));
        for mut codes in all_codes {
            codes.first_posting = merged.find_postings(codes.field).start;
            merged.codes.push(Arc::new(codes));
        }
        merged
    }

    /// Returns the codes of `field`, which the run must have.
    pub fn get_codes(&self, field: FieldId) -> &FieldCodes {
        self.find_codes(field).expect("the field has codes")
    }
}

/// Returns the indexes of the postings of `field` in `run`.
pub(super) fn find_field_postings(run: &Run, field: FieldId) -> Range<usize> {
    run.find_postings(&term::get_terms_with_prefix(&field))
}

/// A posting of an input of [`merge_runs`].
#[derive(Clone, Copy)]
pub(super) struct CodedPosting {
    pub run_index: usize,
    pub field_index: usize,
    /// Its index among all postings of that run.
    pub index: usize,
}

/// Merges `runs` as [`Run::merge_mapped`] does. In the order of the result, `on_posting` receives each
/// posting of one of `fields` that `map_slot` keeps.
pub(super) fn merge_runs(
    runs: &[&Run],
    map_slot: impl Fn(usize, Slot) -> Option<Slot>,
    fields: &[FieldId],
    mut on_posting: impl FnMut(CodedPosting),
) -> Run {
    Run::merge_mapped(runs, &map_slot, |term, run_index, postings| {
        yield_cpu();
        let Some(field_index) = fields.iter().position(|field| term.starts_with(field)) else {
            return;
        };
        let slots = runs[run_index].get_all_slots();
        for index in postings.filter(|&index| map_slot(run_index, slots[index]).is_some()) {
            if index.is_multiple_of(TASK_ENTRY_COUNT) {
                yield_cpu();
            }
            on_posting(CodedPosting {
                run_index,
                field_index,
                index,
            });
        }
    })
}

/// Returns the distinct `slots` in the order in which their vectors are stored, and the index of each
/// of `slots` among those.
fn sort_by_address(
    slots: impl Iterator<Item = Slot>,
    table: TableView<'_>,
) -> (Vec<Slot>, Vec<u32>) {
    let mut order = Vec::from_iter(slots.zip(0_u32..).map(|(slot, index)| {
        let address = table.get_vector_address(slot);
        (address.unwrap_or(0), slot, index)
    }));
    order.sort_unstable_by_key(|&(address, ..)| address);
    let (mut sorted_slots, mut ranks) = (Vec::new(), vec![0; order.len()]);
    for (_, slot, index) in order {
        if sorted_slots.last() != Some(&slot) {
            sorted_slots.push(slot);
        }
        ranks[index as usize] = sorted_slots.len() as u32 - 1;
    }
    (sorted_slots, ranks)
}

/// What encodes a slot.
#[derive(Clone, Copy)]
pub(super) struct CodeSource<'a> {
    pub quantizer: &'a Quantizer,
    /// Holds every slot that is not released.
    pub table: TableView<'a>,
    pub thread_pool: Option<&'a ThreadPool>,
}

impl CodeSource<'_> {
    /// Returns the entries of `slots`, one after another.
    fn encode_rows(self, slots: &[Slot]) -> Vec<u32> {
        let word_count = self.quantizer.get_entry_word_count();
        let mut entries = vec![0; slots.len() * word_count];
        let tasks =
            (slots.chunks(TASK_ENTRY_COUNT)).zip(entries.chunks_mut(TASK_ENTRY_COUNT * word_count));
        self.run_tasks(tasks, |(slots, entries)| {
            let (mut scratch, mut words) = (EncodingScratch::default(), Vec::new());
            for vector in self.table.read_vectors(slots) {
                match vector {
                    Some(vector) => self.quantizer.encode(&vector, &mut scratch, &mut words),
                    None => words.resize(words.len() + word_count, VACANT_WORD),
                }
            }
            entries.copy_from_slice(&words);
        });
        entries
    }

    fn run_tasks<T: Send>(self, tasks: impl Iterator<Item = T>, run: impl Fn(T) + Sync) {
        let run_task = |task| {
            run(task);
            yield_cpu();
        };
        match self.thread_pool {
            Some(thread_pool) => {
                let tasks = Vec::from_iter(tasks);
                thread_pool.install(|| tasks.into_par_iter().for_each(run_task));
            }
            None => tasks.for_each(run_task),
        }
    }
}
