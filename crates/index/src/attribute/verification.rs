//! Compares an attribute index with the rows. Debug builds do so whenever they load or save one.

use tidegate_store::{Slot, TableView};
use xxhash_rust::xxh3::xxh3_64;

use super::AttributeIndex;
use super::run::Run;
use crate::slot_set::SlotSet;

/// A table with more slots is not compared, because tests measure how fast its image loads.
const MAX_VERIFIED_SLOT_COUNT: u32 = 1 << 16;

impl AttributeIndex {
    /// In debug builds, panics unless each indexed row that is visible in `table` has exactly the
    /// terms and the column buckets of its attributes. `table` must be pinned before the call.
    pub(super) fn debug_assert_matches_rows(&self, table: TableView<'_>) {
        if !cfg!(debug_assertions) || table.get_slot_count() > MAX_VERIFIED_SLOT_COUNT {
            return;
        }
        let (run_states, snapshot) = (self.run_states.lock(), self.get_snapshot());
        let removed_slots = Vec::from_iter(
            (run_states.iter()).map(|state| SlotSet::from_iter(state.removed_slots.clone())),
        );
        drop(run_states);
        let mut hash_sums = vec![0; table.get_slot_count() as usize];
        for (run, removed_slots) in snapshot.runs.iter().zip(&removed_slots) {
            add_term_hashes(&run.run, removed_slots, &mut hash_sums);
        }
        for (slot, row) in table.read_rows(table.scan_slots()) {
            let Some(&actual_sum @ 1..) = hash_sums.get(slot.to_index()) else {
                continue;
            };
            let (mut expected_sum, mut buckets) = (0_u64, vec![0; snapshot.columns.len()]);
            let attributes = row.attributes.get_elided();
            let has_all_fields = snapshot.dictionary.extract_terms(attributes, |term| {
                expected_sum = expected_sum.wrapping_add(xxh3_64(term));
                for (column, bucket) in snapshot.columns.iter().zip(&mut buckets) {
                    *bucket = column.find_term_bucket(term).max(*bucket);
                }
            });
            assert!(
                has_all_fields && actual_sum == expected_sum,
                "the terms of {slot:?} differ from its attributes {attributes}"
            );
            for (column, expected) in snapshot.columns.iter().zip(buckets) {
                assert!(
                    column
                        .get_bucket(slot)
                        .is_none_or(|actual| actual == expected),
                    "a column bucket of {slot:?} differs from its attributes {attributes}"
                );
            }
        }
    }
}

/// Adds the hash of each term of `run` to the sums of its slots, other than `removed_slots`.
fn add_term_hashes(run: &Run, removed_slots: &SlotSet, hash_sums: &mut [u64]) {
    for index in 0..run.get_term_count() {
        let hash = xxh3_64(run.get_term(index));
        let slots: &[Slot] = &run.get_all_slots()[run.get_postings(index..index + 1)];
        for slot in slots.iter().filter(|&&slot| !removed_slots.contains(slot)) {
            if let Some(sum) = hash_sums.get_mut(slot.to_index()) {
                *sum = sum.wrapping_add(hash);
            }
        }
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_filter::Filter;
    use tidegate_store::Store;

    use super::*;

    const ROWS: [&str; 2] = [r#"{"group":1}"#, r#"{"group":2}"#];

    /// Compares a table of [`ROWS`] with an index of them that has a column, after `damage`.
    fn verify_index(damage: impl FnOnce(&AttributeIndex)) {
        let upserts = ROWS.map(|attributes| Upsert::new(attributes, &[1.0], attributes));
        let commands = [
            Operation::from_settings(CollectionSettings::new(1, Metric::L2)),
            Operation::from_write(Write {
                upserts: upserts.into_iter().collect(),
                ..Write::default()
            }),
        ]
        .map(|operation| {
            let command = Command {
                request_id: None,
                collection: "rows",
                operation,
            };
            command.encode()
        });
        let (store, mut writer) = Store::open_in_memory();
        writer.apply_batch(Timestamp(1), &commands);
        let snapshot = store.pin_latest();
        let table = snapshot.find_table("rows").unwrap();
        let index = AttributeIndex::default();
        let rows = ROWS.map(|attributes| (table.find_by_id(attributes).unwrap(), attributes));
        index.insert(index.build_batch(rows.into_iter()), (Timestamp(1), 0));
        let (runs, filter) = (index.get_snapshot(), Filter::parse(ROWS[0]).unwrap());
        assert!((0..100).any(|_| index.record_column_use(&[runs.select(&filter)])));
        assert!(index.update_columns());
        damage(&index);
        index.debug_assert_matches_rows(table);
    }

    fn build_stale_batch(index: &AttributeIndex) -> crate::attribute::Batch {
        index.build_batch([(Slot(0), ROWS[0]), (Slot(1), ROWS[0])].into_iter())
    }

    #[test]
    fn an_intact_index_passes() {
        verify_index(|_| {});
    }

    #[test]
    #[should_panic = "the terms of"]
    fn a_stale_posting_fails() {
        verify_index(|index| index.insert(build_stale_batch(index), (Timestamp(2), 0)));
    }

    #[test]
    #[should_panic = "a column bucket of"]
    fn a_stale_column_bucket_fails() {
        verify_index(|index| {
            index.get_snapshot().columns[0].insert(&build_stale_batch(index).run.run)
        });
    }

    #[test]
    #[should_panic = "removed from a run that lacks it"]
    fn a_removal_from_the_wrong_run_fails_its_compaction() {
        verify_index(|index| {
            index.remove([(Slot(7), (Timestamp(1), 0))].into_iter());
            index.compact();
        });
    }
}
