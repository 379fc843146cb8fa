//! The attribute index: finds a superset of the rows that pass a filter, without a schema.
//!
//! It is a log-structured inverted index. Each batch of rows becomes an immutable sorted run of
//! [terms](term), and compaction merges the runs. Removing a row only notes its slot; a run is
//! rewritten once a quarter of its rows are removed, so the size follows the live rows under churn.
//! Readers work on an immutable list of runs and take no lock.
//!
//! Fields that searches filter on also get [codes] of their rows' vectors, and a [column] of their values.

pub(crate) mod code_scan;
mod code_updates;
mod codes;
mod column;
mod column_filter;
mod column_updates;
pub(crate) mod compactor;
mod conjunction;
mod demand;
mod dictionary;
mod field_query;
mod field_review;
mod image;
mod image_part;
mod managed;
#[cfg(test)]
mod merge_limit_tests;
pub(crate) mod quantizer;
mod reader;
mod run;
mod selection;
mod selector;
mod term;
#[cfg(test)]
mod tests;
mod value_summary;
mod verification;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_core::Timestamp;
use tidegate_filter::Filter;
use tidegate_store::Slot;

use self::code_updates::PinnedTable;
use self::codes::{CodedPosting, CodedRun};
use self::column::Column;
pub(crate) use self::column_filter::ColumnFilter;
pub(crate) use self::conjunction::MIN_PASS_FRACTION;
use self::demand::FieldDemand;
use self::dictionary::FieldDictionary;
pub(crate) use self::managed::ManagedAttributeIndex;
use self::quantizer::Quantizer;
pub(crate) use self::reader::{AttributeReader, Candidates, SCORED_ROWS_PER_HIT};
use self::run::{Run, RunBuilder};
use self::selection::Postings;
pub(crate) use self::selection::Selection;
use self::selector::Selector;
use crate::slot_set::SlotSet;

/// A run is merged with the later ones once they hold this many times its rows.
const MERGE_RATIO: usize = 4;
/// The cost of a merge for each term grows with the number of runs.
const MAX_MERGED_RUNS: usize = 12;
/// A run is rewritten once one in this many of its rows is removed.
const REMOVED_ROW_RATIO: usize = 4;

/// Orders rows as they are inserted, which tells the run that holds a row.
type RowPosition = (Timestamp, u32);
/// A run and its removed slots.
type ListedRun = (Arc<CodedRun>, Vec<Slot>);

/// The attribute index of one collection.
///
/// One thread inserts and removes rows, and one other thread may compact meanwhile.
#[derive(Default)]
pub(crate) struct AttributeIndex {
    published: ArcSwap<AttributeSnapshot>,
    /// Also has the fields of batches that are not published yet.
    dictionary: Mutex<Arc<FieldDictionary>>,
    /// Describes the published runs, in the same order. Held while a snapshot is published.
    run_states: Mutex<Vec<RunState>>,
    code_demand: Mutex<FieldDemand>,
    column_demand: Mutex<FieldDemand>,
    /// Rises when the fields that have or need codes or a column change.
    revision: AtomicUsize,
    max_merge_bytes: Option<usize>,
}

/// One immutable state of the index.
#[derive(Clone, Default)]
pub(crate) struct AttributeSnapshot {
    dictionary: Arc<FieldDictionary>,
    /// Oldest first.
    runs: Vec<Arc<CodedRun>>,
    /// Encodes all codes of the runs.
    quantizer: Option<Arc<Quantizer>>,
    columns: Vec<Arc<Column>>,
    /// Rows in the runs, removed ones included.
    row_count: usize,
}

/// Rows that are ready to be inserted.
pub(crate) struct Batch {
    run: CodedRun,
    /// Has encoded the codes of `run`.
    quantizer: Option<Arc<Quantizer>>,
    row_count: usize,
}

struct RunState {
    /// The run holds the rows after those of the previous run, through this position.
    last_position: RowPosition,
    row_count: usize,
    removed_slots: Vec<Slot>,
    memory_bytes: usize,
}

impl RunState {
    fn get_live_row_count(&self) -> usize {
        self.row_count - self.removed_slots.len()
    }
}

impl AttributeSnapshot {
    pub fn select(&self, filter: &Filter) -> Selection<'_> {
        self.create_selector()
            .select(filter.get_expression(), false)
    }

    fn create_selector(&self) -> Selector<'_> {
        Selector::new(self)
    }

    /// Returns the number of rows that selections are drawn from.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }
}

impl AttributeIndex {
    pub fn get_snapshot(&self) -> Arc<AttributeSnapshot> {
        self.published.load_full()
    }

    /// Builds a batch from the slots and attributes of rows. Several threads may do so at once.
    pub fn build_batch<'a>(&self, rows: impl Iterator<Item = (Slot, &'a str)>) -> Batch {
        let mut dictionary = Arc::clone(&self.dictionary.lock());
        let mut builder = RunBuilder::default();
        let mut row_count = 0;
        for (slot, attributes) in rows {
            while !dictionary.extract_terms(attributes, |term| builder.add_term(term, slot)) {
                builder.remove_last_row(slot);
                drop(dictionary);
                let mut shared_dictionary = self.dictionary.lock();
                Arc::make_mut(&mut shared_dictionary).add_fields(attributes);
                dictionary = Arc::clone(&shared_dictionary);
            }
            builder.finish_row();
            row_count += 1;
        }
        Batch {
            run: CodedRun::new(builder.build()),
            quantizer: None,
            row_count,
        }
    }

    /// Adds a batch whose rows' positions lie after all earlier ones and through `last_position`.
    pub fn insert(&self, batch: Batch, last_position: RowPosition) {
        let (mut run, row_count) = (batch.run, batch.row_count);
        let mut run_states = self.run_states.lock();
        run_states.push(RunState {
            last_position,
            row_count,
            removed_slots: Vec::new(),
            memory_bytes: run.run.get_memory_bytes(),
        });
        let mut snapshot = AttributeSnapshot::clone(&self.published.load());
        snapshot.dictionary = Arc::clone(&self.dictionary.lock());
        // The compactor can have replaced the quantizer since the batch was encoded.
        if batch.quantizer.as_ref().map(Arc::as_ptr) != snapshot.quantizer.as_ref().map(Arc::as_ptr)
        {
            run.codes.clear();
        }
        snapshot
            .columns
            .iter()
            .for_each(|column| column.insert(&run.run));
        snapshot.runs.push(Arc::new(run));
        snapshot.row_count += row_count;
        self.published.store(Arc::new(snapshot));
    }

    /// Removes rows, given by slot and position.
    pub fn remove(&self, rows: impl Iterator<Item = (Slot, RowPosition)>) {
        let mut run_states = self.run_states.lock();
        for (slot, position) in rows {
            let index = run_states.partition_point(|state| state.last_position < position);
            run_states[index].removed_slots.push(slot);
        }
    }

    /// Returns whether [`compact`](Self::compact), [`update_codes`](Self::update_codes) or
    /// [`update_columns`](Self::update_columns) has work.
    pub fn is_compaction_due(&self) -> bool {
        choose_runs(&self.run_states.lock(), self.max_merge_bytes).is_some()
            || self.is_code_update_due()
            || self.is_column_update_due()
    }

    /// Merges or rewrites one group of runs, and returns whether there was one to compact.
    /// The result has the codes that all of them have.
    pub fn compact(&self) -> bool {
        let run_states = self.run_states.lock();
        let Some(indexes) = choose_runs(&run_states, self.max_merge_bytes) else {
            return false;
        };
        let snapshot = self.get_snapshot();
        let removed_slots: Vec<_> = run_states[indexes.clone()]
            .iter()
            .map(|state| state.removed_slots.clone())
            .collect();
        drop(run_states);

        let inputs = &snapshot.runs[indexes.clone()];
        let removed_sets = Vec::from_iter(
            (removed_slots.iter()).map(|slots| SlotSet::from_iter(slots.iter().copied())),
        );
        let mut fields = Vec::from_iter(inputs[0].codes.iter().map(|codes| codes.field));
        fields.retain(|&field| inputs.iter().all(|run| run.find_codes(field).is_some()));
        let quantizer = snapshot.quantizer.as_deref();
        let word_count = quantizer.map_or(0, Quantizer::get_entry_word_count);
        let run = CodedRun::merge(
            &Vec::from_iter(inputs.iter().map(|input| &*input.run)),
            |run_index, slot| (!removed_sets[run_index].contains(slot)).then_some(slot),
            (&fields, quantizer),
            |posting: CodedPosting, words| {
                let codes = inputs[posting.run_index].get_codes(fields[posting.field_index]);
                codes.read_entry(posting.index, word_count, words);
            },
        );

        // Meanwhile, runs can only have been appended, and more slots removed.
        let mut run_states = self.run_states.lock();
        let mut merged_state = RunState {
            last_position: run_states[indexes.end - 1].last_position,
            row_count: 0,
            removed_slots: Vec::new(),
            memory_bytes: run.run.get_memory_bytes(),
        };
        for (state, dropped_slots) in run_states[indexes.clone()].iter().zip(&removed_slots) {
            merged_state.row_count += state.row_count - dropped_slots.len();
            merged_state
                .removed_slots
                .extend(&state.removed_slots[dropped_slots.len()..]);
        }
        // A stale row beside the new one in its slot would give the columns a wrong bucket.
        assert_eq!(
            Postings::from_rows(&run.run).range.len(),
            merged_state.row_count,
            "a slot was removed from a run that lacks it"
        );
        run_states.splice(indexes.clone(), [merged_state]);
        let mut next_snapshot = AttributeSnapshot::clone(&self.published.load());
        next_snapshot.runs.splice(indexes, [Arc::new(run)]);
        next_snapshot.row_count = run_states.iter().map(|state| state.row_count).sum();
        self.published.store(Arc::new(next_snapshot));
        true
    }

    /// Returns the present state, and those of its runs that reach `min_position`.
    fn list_runs(&self, min_position: RowPosition) -> (Arc<AttributeSnapshot>, Vec<ListedRun>) {
        let (run_states, snapshot) = (self.run_states.lock(), self.get_snapshot());
        let runs = (snapshot.runs.iter().zip(&*run_states))
            .filter(|(_, state)| state.last_position >= min_position)
            .map(|(run, state)| (Arc::clone(run), state.removed_slots.clone()))
            .collect();
        (snapshot, runs)
    }

    /// Makes a save due, even if no row changes.
    fn advance_revision(&self) {
        self.revision.fetch_add(1, Ordering::Release);
    }

    fn publish_change(&self, change: impl FnOnce(&mut AttributeSnapshot)) {
        let _run_states = self.run_states.lock();
        let mut snapshot = AttributeSnapshot::clone(&self.published.load());
        change(&mut snapshot);
        self.published.store(Arc::new(snapshot));
    }

    pub fn get_memory_bytes(&self) -> usize {
        let get_bytes = |state: &RunState| {
            state.memory_bytes + state.removed_slots.capacity() * size_of::<Slot>()
        };
        let snapshot = self.get_snapshot();
        let code_bytes: usize = snapshot.runs.iter().map(|run| run.get_code_bytes()).sum();
        let column_bytes: usize = snapshot
            .columns
            .iter()
            .map(|column| column.get_memory_bytes())
            .sum();
        code_bytes + column_bytes + self.run_states.lock().iter().map(get_bytes).sum::<usize>()
    }
}

/// Chooses the longest suffix of runs that is due for a merge, or else one run to rewrite. Of a very
/// long suffix, it chooses the smallest group of adjacent runs. If no suffix within
/// `max_merge_bytes` is due, it searches the earlier runs, so that emptied ones do not accumulate.
fn choose_runs(states: &[RunState], max_merge_bytes: Option<usize>) -> Option<Range<usize>> {
    let max_bytes = max_merge_bytes.unwrap_or(usize::MAX).min(Run::MAX_BYTES);
    let mut end = states.len();
    let mut merge_start = None;
    let (mut later_row_count, mut total_bytes) = (0, 0);
    for (index, state) in states.iter().enumerate().rev() {
        total_bytes += state.memory_bytes;
        if total_bytes > max_bytes {
            if merge_start.is_some() {
                break;
            }
            (end, later_row_count, total_bytes) = (index + 1, 0, state.memory_bytes);
        }
        if index + 1 < end && state.get_live_row_count() * MERGE_RATIO <= later_row_count {
            merge_start = Some(index);
        }
        later_row_count += state.get_live_row_count();
    }
    if let Some(start) = merge_start {
        let length = MAX_MERGED_RUNS.min(end - start);
        let groups = (start..=end - length).map(|first| first..first + length);
        return groups.min_by_key(|group| {
            states[group.clone()]
                .iter()
                .map(|state| state.memory_bytes)
                .sum::<usize>()
        });
    }
    let is_due = |state: &RunState| state.removed_slots.len() * REMOVED_ROW_RATIO > state.row_count;
    states.iter().position(is_due).map(|index| index..index + 1)
}
