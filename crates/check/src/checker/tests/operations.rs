//! Updates, conditions, deletes by filter, counts, scans, dumps, lists and the variants of search.

use super::*;

fn require_commit(key: Key, commit: Timestamp) -> Mutation {
    Mutation::Rows(RowChanges {
        deletes: vec![key],
        conditions: vec![(key, commit)],
        ..RowChanges::default()
    })
}

fn update_row(key: Key, version: Version) -> Mutation {
    Mutation::Rows(RowChanges {
        updates: vec![(key, version)],
        ..RowChanges::default()
    })
}

fn delete_version(version: Version) -> Mutation {
    Mutation::Rows(RowChanges {
        delete_filter: Some(Filter::Version(version)),
        ..RowChanges::default()
    })
}

fn build_search_by_row(key: Key) -> Search {
    Search {
        target: SearchTarget::Row(key),
        ..build_search(0, 2)
    }
}

/// Adds a scan that returns the given unchanged rows, after a page with row 0.
fn add_scan(scenario: &mut Scenario, keys: impl Iterator<Item = Key>) {
    let page = ScanPage {
        scan_id: 1,
        filter: None,
        limit: 100,
        cursor: None,
    };
    let body = AnswerBody::Page(vec![build_row(0, 100, OVERWRITTEN)], Some("next".into()));
    scenario.add_read(Query::Scan(page.clone()), OVERWRITTEN, body);
    let rows = keys.map(|key| build_row(key, key, LOADED)).collect();
    let page = ScanPage {
        cursor: Some("next".into()),
        ..page
    };
    scenario.add_read(Query::Scan(page), DELETED, AnswerBody::Page(rows, None));
}

#[test]
fn accepts_correct_results() {
    let mut scenario = Scenario::new();
    add_scan(&mut scenario, 2..ROW_COUNT);
    let ranked = rank_rows(5, DELETED);
    let limited = Search {
        score_threshold: Some(ranked[1].score),
        is_exact: true,
        ..build_search(5, 10)
    };
    let results = AnswerBody::Hits(vec![ranked[1..3].to_vec(), ranked[..2].to_vec()]);
    scenario.add_read(
        Query::BatchSearch(vec![build_search_by_row(5), limited]),
        DELETED,
        results,
    );
    scenario.add_read(
        Query::Search(build_search_by_row(1)),
        DELETED,
        AnswerBody::NotFound,
    );

    scenario
        .add_write(
            5,
            require_commit(0, LOADED),
            Err(Failure::FailedPrecondition),
        )
        .sent_token = Some(DELETED);
    scenario.add_write(6, require_commit(0, OVERWRITTEN), Ok(50));
    scenario.add_write(7, update_row(2, 101), Ok(60));
    let updated = Row {
        attributes: 101,
        ..build_row(2, 2, 60)
    };
    scenario.add_read(Query::Get(vec![2]), 60, AnswerBody::Rows(vec![updated]));
    scenario.add_write(8, delete_version(101), Ok(70));
    scenario.add_read(Query::Count(None), 70, AnswerBody::Count(ROW_COUNT - 3));
    scenario.assert_violations(&[]);
}

#[test]
fn rejects_ignored_and_invented_preconditions() {
    for mutation in [
        require_commit(0, LOADED),
        require_commit(0, 0),
        update_row(1, 101),
    ] {
        assert_rejected(Promise::Precondition, |scenario| {
            scenario.add_write(5, mutation, Ok(50));
        });
    }
    for mutation in [
        require_commit(0, OVERWRITTEN),
        require_commit(1, 0),
        update_row(2, 101),
    ] {
        assert_rejected(Promise::Precondition, |scenario| {
            scenario
                .add_write(5, mutation, Err(Failure::FailedPrecondition))
                .sent_token = Some(DELETED);
        });
    }
}

#[test]
fn rejects_update_that_changes_the_vector() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_write(5, update_row(2, 101), Ok(50));
        scenario.add_get(2, 50, Some((101, 50)));
    });
}

#[test]
fn rejects_row_that_survives_delete_by_filter() {
    assert_rejected(Promise::NoStaleRow, |scenario| {
        scenario.add_write(5, delete_version(2), Ok(50));
        scenario.add_get(2, 50, Some((2, LOADED))).sent_token = Some(50);
    });
}

#[test]
fn accepts_either_outcome_of_unknown_delete_by_filter() {
    for count in [ROW_COUNT - 1, ROW_COUNT - 2] {
        let mut scenario = Scenario::new();
        scenario.add_write(5, delete_version(2), Err(Failure::NoResponse));
        scenario.add_read(Query::Count(None), 60, AnswerBody::Count(count));
        scenario.assert_violations(&[]);
    }
}

#[test]
fn rejects_wrong_count() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_read(Query::Count(None), DELETED, AnswerBody::Count(ROW_COUNT));
    });
}

#[test]
fn rejects_scan_that_skips_or_repeats_a_row() {
    assert_rejected(Promise::CompleteScan, |scenario| {
        add_scan(scenario, 3..ROW_COUNT)
    });
    assert_rejected(Promise::CompleteScan, |scenario| {
        add_scan(scenario, (2..ROW_COUNT).chain([2]))
    });
}

#[test]
fn rejects_query_row_among_hits_and_hit_beyond_threshold() {
    let ranked = rank_rows(5, DELETED);
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_search(build_search_by_row(5), DELETED, &ranked[..2]);
    });
    assert_rejected(Promise::Contract, |scenario| {
        let search = Search {
            score_threshold: Some(0.0),
            ..build_search(5, 2)
        };
        scenario.add_search(search, DELETED, &ranked[..2]);
    });
}

#[test]
fn rejects_missing_hits_that_score_threshold_cannot_have_dropped() {
    let ranked = rank_rows(5, DELETED);
    let search = Search {
        score_threshold: Some(ranked[ranked.len() - 2].score + 0.001),
        ..build_search(5, 10)
    };
    // An index may find the one row beyond the threshold in place of a true neighbor.
    let mut scenario = Scenario::new();
    scenario.add_search(search.clone(), DELETED, &ranked[..9]);
    scenario.assert_violations(&[]);
    assert_rejected(Promise::Eligibility, |scenario| {
        scenario.add_search(search, DELETED, &ranked[..8]);
    });
}

#[test]
fn rejects_low_recall_within_score_threshold() {
    let ranked = rank_rows(5, DELETED);
    let search = Search {
        score_threshold: Some(ranked[3].score + 0.001),
        ..build_search(5, 10)
    };
    for (hit_count, expected) in [(4, &[][..]), (1, &[Promise::Recall])] {
        let mut scenario = Scenario::new();
        for _ in 0..100 {
            scenario.add_search(search.clone(), DELETED, &ranked[..hit_count]);
        }
        scenario.assert_violations(expected);
    }
}

/// Adds a dump at [`DELETED`] that returns row 0 and the given rows as they were loaded.
fn add_dump(scenario: &mut Scenario, keys: impl Iterator<Item = Key>) {
    let rows = keys.map(|key| build_row(key, key, LOADED));
    let body = AnswerBody::Rows(rows.chain([build_row(0, 100, OVERWRITTEN)]).collect());
    scenario.add_read(Query::Dump, DELETED, body).returned_token = None;
}

#[test]
fn requires_a_dump_to_hold_each_live_row_once() {
    let mut scenario = Scenario::new();
    add_dump(&mut scenario, 2..ROW_COUNT);
    scenario.assert_violations(&[]);
    for keys in [1..ROW_COUNT, 3..ROW_COUNT] {
        assert_rejected(Promise::Snapshot, |scenario| add_dump(scenario, keys));
    }
    assert_rejected(Promise::Contract, |scenario| {
        add_dump(scenario, (2..ROW_COUNT).chain([2]))
    });
}

#[test]
fn rejects_list_that_omits_the_collection_or_has_other_settings() {
    for body in [AnswerBody::NotFound, AnswerBody::Settings(Metric::Dot)] {
        assert_rejected(Promise::Snapshot, |scenario| {
            scenario.add_read(Query::List("check-0".into()), DELETED, body);
        });
    }
}

#[test]
fn deleted_count_must_match_the_rows_and_the_other_copies() {
    let mutation = Mutation::Rows(RowChanges {
        // Row 1 is absent, row 2 passes both filters, and row 3 passes none.
        deletes: vec![1, 2, 3],
        delete_if: Some(Filter::Version(2)),
        delete_filter: Some(Filter::Version(2)),
        ..RowChanges::default()
    });
    for (counts, expected) in [
        ([1, 1], &[][..]),
        ([2, 2], &[Promise::Snapshot]),
        ([1, 0], &[Promise::AtMostOnce]),
    ] {
        let mut scenario = Scenario::new();
        for count in counts {
            scenario
                .add_write(5, mutation.clone(), Ok(50))
                .deleted_count = Some(count);
        }
        scenario.assert_violations(expected);
    }
}

#[test]
fn rejects_an_update_of_a_row_that_the_same_write_deletes() {
    let mut scenario = Scenario::new();
    let changes = RowChanges {
        updates: vec![(2, 101)],
        delete_filter: Some(Filter::Version(2)),
        ..RowChanges::default()
    };
    scenario.add_write(5, Mutation::Rows(changes), Ok(50));
    scenario.assert_violations(&[Promise::Precondition]);
}
