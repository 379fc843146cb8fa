//! What a watermark promises, also while indexing lags.

use std::time::Duration;

use tidegate_core::command::restore::{RestoreCommit, RestoredCollection, format_staging_name};
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, IndexKind, Metric, Timestamp, Watermark};
use tidegate_index::{EngineOptions, Lag, ReadTarget, ViewRefusal};

use crate::fixture::*;

#[test]
fn a_covered_row_is_found_throughout_its_handover() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    let rows = generate_rows(0..10_000);
    let timestamps: Vec<_> = rows
        .chunks(100)
        .map(|chunk| fixture.write(chunk, &[]))
        .collect();
    fixture.engine.set_indexing_delay(Duration::ZERO);
    let mut previous_watermark = Watermark::default();
    wait_until("all rows are indexed", || {
        let is_indexed = fixture.engine.get_status().backlog_rows == 0;
        let view = fixture.engine.open_view(SEARCH, Timestamp::ZERO).unwrap();
        assert!(view.get_watermark() >= previous_watermark);
        previous_watermark = view.get_watermark();
        let covered_count =
            100 * timestamps.partition_point(|&timestamp| previous_watermark.covers(timestamp));
        for row in rows.iter().step_by(211) {
            let is_found = search_numbers(&view, &build_query(&row.vector, 1)) == [row.number];
            assert_eq!(
                is_found,
                row.number < covered_count as u64,
                "row {} of {covered_count}",
                row.number
            );
        }
        is_indexed.then_some(())
    });
}

#[test]
fn a_write_is_searchable_when_apply_returns_and_ticks_advance_idle_collections() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let mut receiver = fixture.engine.subscribe_watermarks();
    let rows = generate_rows(0..1);
    let timestamp = fixture.write(&rows, &[]);
    let view = fixture.engine.open_view(SEARCH, timestamp).unwrap();
    assert_eq!(search_numbers(&view, &build_query(&rows[0].vector, 1)), [0]);

    receiver.mark_unchanged();
    let tick = Timestamp::from_unix_millis(5_000);
    fixture.writer.apply_tick(tick);
    assert!(receiver.has_changed().unwrap());
    assert_eq!(fixture.engine.get_watermark(), Watermark(tick));
    assert!(
        fixture
            .engine
            .get_status()
            .indexes
            .iter()
            .all(|index| index.watermark == Watermark(tick))
    );
}

#[test]
fn a_lagging_index_serves_only_older_tokens_while_rows_stay_readable() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..2);
    let old_timestamp = fixture.write(&rows, &[]);
    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    let new_timestamp = fixture.write(&[], &[0]);

    let lag = Lag {
        watermark: Watermark(old_timestamp),
    };
    assert_eq!(
        fixture.engine.open_view(SEARCH, new_timestamp).err(),
        Some(lag)
    );
    assert_eq!(fixture.engine.get_watermark(), lag.watermark);
    let query = build_query(&rows[0].vector, 1);
    assert_eq!(
        search_numbers(
            &fixture.engine.open_view(SEARCH, old_timestamp).unwrap(),
            &query
        ),
        [0]
    );
    let row_view = fixture
        .engine
        .open_view(ReadTarget::Rows(COLLECTION), new_timestamp)
        .unwrap();
    assert!(row_view.get_row("0").unwrap().is_none());

    fixture.engine.set_indexing_delay(Duration::ZERO);
    assert_eq!(search_numbers(&fixture.open_view(), &query), [1]);
}

#[test]
fn a_long_backlog_indexes_only_the_last_version_of_each_row() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    let mut rows = generate_rows(0..3_000);
    for round in 0..20 {
        rows.iter_mut()
            .for_each(|row| row.vector = generate_vector(round * 3_000 + row.number));
        fixture.write(&rows, &[]);
    }
    fixture.engine.set_indexing_delay(Duration::ZERO);
    fixture.wait_until_indexed();
    let inserted_rows = fixture.engine.get_status().inserted_rows;
    assert!(
        inserted_rows < 2 * 3_000,
        "{inserted_rows} rows were inserted"
    );
    fixture.assert_rows_are_found(&rows);
}

#[test]
fn expired_slots_are_reused_under_churn() {
    // A descheduled calibrator holds a view, which retains later expiries meanwhile. By
    // default, a collection of this size is not calibrated before it is searched.
    let options = EngineOptions {
        exact_scan_bytes: EngineOptions::default().exact_scan_bytes,
        ..get_test_options()
    };
    let mut fixture = Fixture::open_with_options(tempfile::tempdir().unwrap(), options);
    fixture.create_collection(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..500);
    for _ in 0..40 {
        fixture.write(&rows, &[]);
        fixture.wait_until_indexed();
    }
    let slot_count = fixture
        .store
        .pin_latest()
        .find_table(COLLECTION)
        .unwrap()
        .get_slot_count();
    assert!(slot_count < 5_000, "{slot_count} slots hold 500 rows");
}

#[test]
fn slot_reuse_resumes_after_calibration() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    let rows = generate_rows(0..500);
    fixture.load(&rows);
    wait_until("the effort is calibrated", || {
        let indexes = fixture.engine.get_status().indexes;
        indexes.iter().find_map(|index| index.sampled_recall)
    });
    let mut previous_slot_count = 0;
    wait_until("40 overwrites of all rows need no new slot", || {
        for _ in 0..40 {
            fixture.write(&rows, &[]);
            fixture.wait_until_indexed();
        }
        let snapshot = fixture.store.pin_latest();
        let slot_count = snapshot.find_table(COLLECTION).unwrap().get_slot_count();
        assert!(slot_count < 200_000, "{slot_count} slots hold 500 rows");
        (std::mem::replace(&mut previous_slot_count, slot_count) == slot_count).then_some(())
    });
}

#[test]
fn a_replacement_takes_over_without_an_outage() {
    let mut fixture = Fixture::new(IndexKind::Graph, Metric::Cosine);
    let mut rows = generate_rows(0..6_000);
    fixture.load(&rows);
    fixture.wait_until_indexed();
    let old_view = fixture.open_view();
    let old_vector = rows[0].vector.clone();
    fixture.apply(Operation::SetIndexKind(Some(IndexKind::default())));
    let mut overwritten_rows = rows.iter_mut().take(1_000);
    wait_until("the replacement serves", || {
        if let Some(row) = overwritten_rows.next() {
            row.vector = generate_vector(100_000 + row.number);
            let timestamp = fixture.write(std::slice::from_ref(row), &[]);
            let view = fixture.engine.open_view(SEARCH, timestamp).unwrap();
            assert_eq!(
                search_numbers(&view, &build_query(&row.vector, 1)),
                [row.number]
            );
        }
        let status = fixture.engine.get_status();
        assert!(status.is_ready);
        (status.indexes.len() == 2).then_some(())
    });
    let status = fixture.engine.get_status();
    assert!(
        status.indexes[0].name == IndexKind::default().as_str() && status.inserted_rows > 11_000,
        "{status:?}"
    );
    fixture.assert_rows_are_found(&rows);
    assert_eq!(search_numbers(&old_view, &build_query(&old_vector, 1)), [0]);
}

#[test]
fn a_paused_engine_inserts_nothing_until_it_resumes() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    let rows = generate_rows(0..3_000);
    for _ in 0..5 {
        fixture.write(&rows, &[]);
    }
    assert_eq!(fixture.engine.get_status().inserted_rows, 0);

    fixture.engine.set_paused(false);
    fixture.wait_until_indexed();
    let query = build_query(&rows[7].vector, 1);
    assert_eq!(search_numbers(&fixture.open_view(), &query), [7]);
}

#[test]
fn a_sharded_engine_drops_its_vector_index_and_retains_history() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    fixture.write(&generate_rows(0..1_000), &[]);
    let wait_for_index_count = |fixture: &Fixture, count| {
        wait_until("the set of indexes has changed", || {
            let status = fixture.engine.get_status();
            (status.is_ready && status.indexes.len() == count).then_some(())
        });
    };
    let query_vector = generate_vector(7);
    let find_nearest = |fixture: &Fixture, timestamp| {
        let view = wait_until("the indexes cover the timestamp", || {
            fixture.engine.open_view_at(SEARCH, timestamp).ok()
        });
        search_numbers(&view, &build_query(&query_vector, 1))[0]
    };
    fixture.engine.set_sharded(true);
    wait_for_index_count(&fixture, 1);
    let before_delete = fixture.write(&generate_rows(1_000..1_001), &[]);
    assert_eq!(find_nearest(&fixture, before_delete), 7);
    let after_delete = fixture.write(&[], &[7]);
    assert_ne!(find_nearest(&fixture, after_delete), 7);
    let open_view = |timestamp| fixture.engine.open_view_at(SEARCH, timestamp).err();
    assert!(matches!(
        open_view(after_delete.next()),
        Some(ViewRefusal::Behind { .. })
    ));
    let refusal = wait_until("the history has expired", || open_view(before_delete));
    assert_eq!(refusal, ViewRefusal::Expired);

    fixture.engine.set_sharded(false);
    wait_for_index_count(&fixture, 2);
    let after_insert = fixture.write(&generate_rows(7..8), &[]);
    assert_eq!(find_nearest(&fixture, after_insert), 7);
}

#[test]
fn a_view_inside_a_batch_does_not_release_slots_that_the_indexes_hold() {
    let mut fixture = Fixture::new(IndexKind::Partitioned, Metric::L2);
    fixture.write(&generate_rows(0..1_000), &[]);
    fixture.wait_until_indexed();
    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    let commands = ["7", "8"].map(|id| {
        let operation = Operation::from_write(Write {
            deletes: [id].into(),
            ..Write::default()
        });
        Command {
            request_id: None,
            collection: COLLECTION,
            operation,
        }
        .encode()
    });
    let old_slot = fixture
        .store
        .pin_latest()
        .find_table(COLLECTION)
        .unwrap()
        .find_by_id("7");
    let first_delete = fixture
        .writer
        .apply_batch(Timestamp::ZERO, &commands)
        .remove(0)
        .unwrap();
    let open_view = |fixture: &Fixture| {
        fixture
            .engine
            .open_view_at(ReadTarget::Rows(COLLECTION), first_delete)
    };
    let view = open_view(&fixture).unwrap();
    fixture.engine.set_indexing_delay(Duration::ZERO);
    wait_until("the floor has passed the view", || {
        open_view(&fixture).err()
    });
    // The second wait ends after the step in which the floor rose.
    for numbers in [1_000..1_300, 1_300..1_600] {
        fixture.write(&generate_rows(numbers), &[]);
        fixture.wait_until_indexed();
    }
    let snapshot = fixture.store.pin_latest();
    assert!(
        !snapshot
            .find_table(COLLECTION)
            .unwrap()
            .is_visible(old_slot.unwrap())
    );
    drop(view);
}

#[test]
fn a_lagging_index_of_a_restored_collection_is_not_paired_with_the_replaced_rows() {
    let mut fixture = Fixture::new(IndexKind::default(), Metric::Cosine);
    fixture.write(&generate_rows(0..3), &[]);
    let staging_name = &format_staging_name(Default::default(), 0);
    let vector = generate_vector(7);
    let commands = [
        Operation::from_settings(CollectionSettings::new(DIMENSION, Metric::Cosine)),
        Operation::from_write(Write {
            upserts: [Upsert::new("7", &vector, "{}")].into(),
            ..Write::default()
        }),
    ]
    .map(|operation| {
        Command {
            request_id: None,
            collection: staging_name,
            operation,
        }
        .encode()
    });
    fixture.writer.apply_batch(Timestamp::ZERO, &commands);
    let watermark = Watermark(fixture.store.get_applied_timestamp());

    fixture.engine.set_indexing_delay(ENDLESS_DELAY);
    fixture.apply(Operation::CommitRestore(
        RestoreCommit {
            collections: vec![RestoredCollection {
                staging_name,
                name: COLLECTION,
                row_count: 1,
            }],
            is_replacing: true,
        },
        Vec::new(),
    ));
    let refusal = fixture.engine.open_view(SEARCH, Timestamp::ZERO).err();
    assert_eq!(refusal, Some(Lag { watermark }));

    fixture.engine.set_indexing_delay(Duration::ZERO);
    assert_eq!(
        search_numbers(&fixture.open_view(), &build_query(&vector, 10)),
        [7]
    );
    let status = fixture.engine.get_status();
    let names: Vec<_> = status
        .indexes
        .iter()
        .map(|index| &index.collection)
        .collect();
    assert_eq!(names, [COLLECTION; 2]);
}

#[test]
fn a_lagging_index_skips_ahead_when_few_expired_rows_take_much_memory() {
    let options = EngineOptions {
        max_retained_bytes: 128 << 10,
        ..get_test_options()
    };
    let mut fixture = Fixture::open_with_options(tempfile::tempdir().unwrap(), options);
    fixture.create_collection(IndexKind::default(), Metric::L2);
    let rows = generate_rows(0..100);
    fixture.load(&rows);
    fixture.wait_until_indexed();
    fixture.engine.set_paused(true);
    // They expire fewer rows than `min_retained_rows`.
    for _ in 0..40 {
        fixture.load(&rows);
    }
    wait_until("the paused indexes discard the expired rows", || {
        (fixture.engine.get_status().backlog_rows < 3_000).then_some(())
    });

    fixture.engine.set_paused(false);
    let hits = search_numbers(&fixture.open_view(), &build_query(&rows[7].vector, 1));
    assert_eq!(hits, [7]);
}
