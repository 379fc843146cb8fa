//! Finds the rows of a vector index's tail that can be hits.
//!
//! Scoring a long vector takes about 250 ns, and a tail has hundreds of them. So the first search that
//! meets a row stores its [sketch](sketcher), and later ones score it only if the sketch cannot exclude it.

mod sketcher;

use std::sync::OnceLock;

use parking_lot::{Mutex, RwLock};
use tidegate_kernels::run_vectorized;
use tidegate_store::disk::has_read_ended;
use tidegate_store::{Slot, TableView, has_external_vectors};

use self::sketcher::{Sketch, Sketcher};
use crate::pipeline::backlog::TailRow;
use crate::read::top_hits::Criteria;

/// Scoring fewer rows costs less than the sketch of the query.
const MIN_SKETCHED_ROW_COUNT: usize = 8;

/// The sketches of the rows that were in the tail most recently.
#[derive(Default)]
pub(crate) struct TailSketches {
    sketcher: OnceLock<Sketcher>,
    /// Indexed by a row's position, modulo the length, which is a power of two or zero.
    entries: RwLock<Vec<Option<(TailRow, Sketch)>>>,
    /// Held while a search creates sketches. The others score those rows meanwhile.
    creation_lock: Mutex<()>,
}

impl TailSketches {
    /// Returns the slots of `tail`, without most of those that are not nearer than `distance_bound`.
    pub fn select_slots(
        &self,
        tail: &[TailRow],
        criteria: Criteria<'_>,
        distance_bound: f64,
    ) -> Vec<Slot> {
        let settings = criteria.table.get_collection().settings;
        let is_worthwhile = has_external_vectors(settings.dimension)
            && tail.len() >= MIN_SKETCHED_ROW_COUNT
            && distance_bound.is_finite();
        let sketched_query = is_worthwhile.then(|| {
            let sketcher =
                (self.sketcher).get_or_init(|| Sketcher::new(settings.dimension, settings.metric));
            Some((
                sketcher,
                sketcher.create_sketch(criteria.query.get_vector())?,
            ))
        });
        let Some((sketcher, query)) = sketched_query.flatten() else {
            return Vec::from_iter(tail.iter().map(|row| row.slot));
        };
        let (mut slots, mut new_rows) = (Vec::new(), Vec::new());
        let entries = self.entries.read();
        run_vectorized(
            #[inline(always)]
            || {
                for &row in tail {
                    match entries.get(get_entry_index(row, entries.len())) {
                        Some(Some((key, sketch))) if *key == row => {
                            if sketcher.compute_min_distance(&query, sketch) < distance_bound {
                                slots.push(row.slot);
                            }
                        }
                        _ => new_rows.push(row),
                    }
                }
            },
        );
        drop(entries);
        self.add_rows(sketcher, &new_rows, tail.len(), criteria.table);
        slots.extend(new_rows.iter().map(|row| row.slot));
        slots
    }

    /// Stores the sketches of `rows`, which belong to a tail of `tail_length` rows.
    fn add_rows(
        &self,
        sketcher: &Sketcher,
        rows: &[TailRow],
        tail_length: usize,
        table: TableView<'_>,
    ) {
        let Some(_guard) = (!rows.is_empty())
            .then(|| self.creation_lock.try_lock())
            .flatten()
        else {
            return;
        };
        let create_entry =
            |&row: &TailRow| Some((row, sketcher.create_sketch(&table.read_vector(row.slot)?)?));
        let new_entries = Vec::from_iter(rows.iter().filter_map(create_entry));
        // A read that has ended gets substitutes for the vectors.
        if new_entries.is_empty() || has_read_ended() {
            return;
        }
        let mut entries = self.entries.write();
        // Views at different watermarks have different tails.
        let min_length = (2 * tail_length).next_power_of_two();
        if entries.len() < min_length {
            *entries = vec![None; min_length];
        }
        for (row, sketch) in new_entries {
            let index = get_entry_index(row, entries.len());
            entries[index] = Some((row, sketch));
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.entries.read().as_slice())
    }
}

#[inline(always)]
fn get_entry_index(row: TailRow, entry_count: usize) -> usize {
    row.position as usize & entry_count.wrapping_sub(1)
}
