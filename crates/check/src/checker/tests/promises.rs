//! P1 to P10, freshness, refusals, recall and unknown outcomes.

use super::*;

#[test]
fn accepts_correct_history() {
    let mut scenario = Scenario::new();
    scenario.add_get(1, OVERWRITTEN, Some((1, LOADED)));
    scenario.add_get(1, DELETED, None).sent_token = Some(DELETED);
    scenario.add_write(3, upsert_rows(&[(0, 100)]), Ok(OVERWRITTEN));
    let exact = Search {
        is_exact: true,
        own_keys: vec![0],
        ..build_search(100, 3)
    };
    scenario.add_search(exact, DELETED, &rank_rows(100, DELETED)[..3]);
    scenario.add_search(build_search(5, 3), DELETED, &rank_rows(5, DELETED)[2..5]);
    scenario.add_search(build_search(5, 50), DELETED, &rank_rows(5, DELETED));
    scenario.add_write(5, Mutation::Drop, Ok(50));
    scenario
        .add_write(6, delete_row(2), Err(Failure::NotFound))
        .sent_token = Some(50);
    scenario.add_read(Query::Describe, 55, AnswerBody::NotFound);
    scenario.add_write(7, Mutation::Create(Metric::Dot), Ok(60));
    scenario.add_search(build_search(5, 3), 60, &[]);
    scenario.assert_violations(&[]);
    assert_eq!(scenario.check().get_statistic("reads_checked"), 7);
}

#[test]
fn rejects_p1_lost_upsert_and_lost_delete() {
    for (key, returned) in [(2, None), (1, Some((1, LOADED)))] {
        assert_rejected(Promise::Durability, |scenario| {
            get_read_parts(scenario.add_get(key, 50, returned))
                .0
                .is_read_back = true;
        });
    }
}

#[test]
fn rejects_p2_overwritten_and_deleted_hits() {
    for version in [0, 1] {
        assert_rejected(Promise::NoStaleRow, |scenario| {
            let hits = &rank_rows(version, LOADED)[..1];
            scenario
                .add_search(build_search(version, 1), 50, hits)
                .sent_token = Some(DELETED);
        });
    }
}

#[test]
fn rejects_p2_row_of_dropped_collection() {
    assert_rejected(Promise::NoStaleRow, |scenario| {
        scenario.add_write(5, Mutation::Drop, Ok(50));
        scenario.add_write(6, Mutation::Create(Metric::L2), Ok(60));
        scenario.add_get(2, 60, Some((2, LOADED))).sent_token = Some(60);
    });
}

#[test]
fn rejects_p3_inexact_and_short_results() {
    let ranked = rank_rows(5, DELETED);
    assert_rejected(Promise::Eligibility, |scenario| {
        scenario.add_search(
            Search {
                is_exact: true,
                ..build_search(5, 3)
            },
            50,
            &ranked[1..4],
        );
    });
    assert_rejected(Promise::Eligibility, |scenario| {
        scenario.add_search(build_search(5, 3), 50, &ranked[..2]);
    });
    assert_rejected(Promise::Eligibility, |scenario| {
        let search = Search {
            filter: Some(Filter::Version(7)),
            ..build_search(5, 3)
        };
        scenario.add_search(search, 50, &[]);
    });
}

#[test]
fn rejects_p4_low_and_missing_watermarks() {
    assert_rejected(Promise::Watermark, |scenario| {
        let read = scenario.add_get(2, OVERWRITTEN, Some((2, LOADED)));
        (read.sent_token, read.returned_token) = (Some(DELETED), Some(DELETED));
    });
    assert_rejected(Promise::Watermark, |scenario| {
        let read = scenario.add_read(Query::Describe, 5, AnswerBody::NotFound);
        get_read_parts(read).1.watermark = None;
    });
}

#[test]
fn rejects_p5_old_state_under_a_current_watermark() {
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario.add_get(0, OVERWRITTEN, None).sent_token = Some(OVERWRITTEN);
    });
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario
            .add_read(Query::Describe, 20, AnswerBody::NotFound)
            .sent_token = Some(10);
    });
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        scenario
            .add_write(5, delete_row(2), Err(Failure::NotFound))
            .sent_token = Some(10);
    });
}

#[test]
fn rejects_p5_forwarding_against_on_lag() {
    assert_rejected(Promise::NeverSilentlyOld, |scenario| {
        let (options, answer) = get_read_parts(scenario.add_get(1, DELETED, None));
        options.on_lag = OnLag::Wait;
        answer.served_by = Some("r1".into());
    });
}

#[test]
fn rejects_p6_regressing_tokens_and_watermarks() {
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario.add_get(1, 50, None).returned_token = Some(DELETED);
    });
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario
            .add_write(3, upsert_rows(&[(0, 100)]), Ok(OVERWRITTEN))
            .sent_token = Some(DELETED);
    });
    assert_rejected(Promise::MonotonicSession, |scenario| {
        scenario.add_get(1, 60, None).sent_token = Some(DELETED);
        scenario.add_get(1, 50, None).sent_token = Some(DELETED);
    });
}

#[test]
fn rejects_p7_torn_hits() {
    let hit = rank_rows(100, DELETED)[0];
    for torn in [
        Hit { score: 0.5, ..hit },
        Hit {
            commit_timestamp: 35,
            attributes: None,
            ..hit
        },
    ] {
        assert_rejected(Promise::Snapshot, |scenario| {
            let includes_attributes = torn.attributes.is_some();
            scenario.add_search(
                Search {
                    includes_attributes,
                    ..build_search(100, 1)
                },
                50,
                &[torn],
            );
        });
    }
    assert_rejected(Promise::Snapshot, |scenario| {
        let ranked = rank_rows(5, DELETED);
        let torn = Hit {
            attributes: Some(6),
            ..ranked[0]
        };
        scenario.add_search(build_search(5, 1), 50, &[torn]);
    });
}

#[test]
fn rejects_p7_rows_from_another_timestamp_or_outside_the_filter() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_get(0, LOADED, Some((100, OVERWRITTEN)));
    });
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_get(1, DELETED, Some((1, LOADED)));
    });
    assert_rejected(Promise::Snapshot, |scenario| {
        let search = Search {
            filter: Some(Filter::Version(7)),
            ..build_search(5, 1)
        };
        scenario.add_search(search, 50, &rank_rows(5, DELETED)[..1]);
    });
}

#[test]
fn rejects_p7_partly_applied_write_of_unknown_outcome() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_write(
            5,
            upsert_rows(&[(50, 101), (51, 102)]),
            Err(Failure::NoResponse),
        );
        scenario.add_get(50, 60, Some((101, 55)));
        scenario.add_get(51, 60, None);
    });
}

#[test]
fn rejects_p8_missed_own_row() {
    assert_rejected(Promise::OwnWrite, |scenario| {
        scenario.add_get(1, DELETED, None).unnamed_own_keys = vec![0];
    });
    assert_rejected(Promise::OwnWrite, |scenario| {
        let search = Search {
            own_keys: vec![0],
            ..build_search(100, 3)
        };
        scenario.add_search(search, 50, &rank_rows(100, DELETED)[1..4]);
    });
}

#[test]
fn rejects_p8_own_row_that_loses_a_tie_to_an_unnamed_row() {
    let is_shared = |version: &Version| get_vector_seed(*version) != *version;
    let own_version = (200..).find(is_shared).unwrap();
    let is_tied = |version: &Version| get_vector_seed(*version) == get_vector_seed(own_version);
    let tied_version = (own_version + 1..).find(is_tied).unwrap();
    for (named_keys, expected) in [(&[50][..], &[Promise::OwnWrite][..]), (&[50, 51], &[])] {
        let mut scenario = Scenario::new();
        let rows = [(50, own_version), (51, tied_version)];
        scenario.add_write(5, upsert_rows(&rows), Ok(50));
        let hash_key = |&key| tidegate_core::RowKey::from_id(&format_id(key)).0;
        let search = Search {
            own_keys: vec![50],
            named_rows: Some(named_keys.iter().map(hash_key).collect()),
            ..build_search(own_version, 1)
        };
        let hit = Hit {
            key: 51,
            commit_timestamp: 50,
            attributes: Some(tied_version),
            score: 0.0,
        };
        scenario.add_search(search, 50, &[hit]);
        scenario.assert_violations(expected);
    }
}

#[test]
fn rejects_p9_second_application() {
    for result in [Ok(50), Err(Failure::NotFound)] {
        assert_rejected(Promise::AtMostOnce, |scenario| {
            scenario.add_write(3, upsert_rows(&[(0, 100)]), result);
        });
    }
    let mut scenario = Scenario::new();
    scenario.add_write(3, upsert_rows(&[(0, 100)]), Err(Failure::NoResponse));
    scenario.add_get(0, 60, Some((100, 55)));
    scenario.assert_violations(&[Promise::Snapshot, Promise::AtMostOnce]);
}

#[test]
fn rejects_p10_decreasing_and_shared_timestamps() {
    assert_rejected(Promise::CommitOrder, |scenario| {
        scenario.add_write(5, delete_row(2), Ok(35));
    });
    assert_rejected(Promise::CommitOrder, |scenario| {
        scenario.add_write(5, delete_row(2), Ok(50)).end_us += 5000;
        scenario.add_write(6, delete_row(3), Ok(50));
    });
}

#[test]
fn rejects_stale_strong_read() {
    assert_rejected(Promise::StrongRead, |scenario| {
        get_read_parts(scenario.add_get(2, OVERWRITTEN, Some((2, LOADED))))
            .0
            .is_strong = true;
    });
}

#[test]
fn rejects_read_beyond_staleness_bound() {
    assert_rejected(Promise::StalenessBound, |scenario| {
        scenario.add_get(2, OVERWRITTEN, Some((2, LOADED))).start_us += 5_000_000;
    });
    assert_rejected(Promise::StalenessBound, |scenario| {
        let read = scenario.add_get(2, LOADED, Some((2, LOADED)));
        get_read_parts(read).0.max_staleness_ms = Some(1);
    });
}

#[test]
fn rejects_effect_of_refused_write() {
    for failure in [Failure::Unavailable, Failure::Overloaded] {
        assert_rejected(Promise::RefusedWrite, |scenario| {
            scenario.add_write(5, upsert_rows(&[(50, 101)]), Err(failure));
            scenario.add_get(50, 60, Some((101, 55)));
        });
    }
}

#[test]
fn rejects_low_recall() {
    assert_rejected(Promise::Recall, |scenario| {
        let ranked = rank_rows(999, DELETED);
        for _ in 0..1000 {
            scenario.add_search(build_search(999, 10), 50, &ranked[1..11]);
        }
    });
    assert_rejected(Promise::Recall, |scenario| {
        for _ in 0..10 {
            scenario.add_search(build_search(5, 1), 50, &rank_rows(5, DELETED)[1..2]);
        }
    });
}

#[test]
fn rejects_undocumented_responses() {
    assert_rejected(Promise::Contract, |scenario| {
        scenario.add_write(5, delete_row(2), Err(Failure::NotReady));
    });
    assert_rejected(Promise::Contract, |scenario| {
        let ranked = rank_rows(5, DELETED);
        scenario.add_search(build_search(5, 2), 50, &[ranked[1], ranked[0]]);
    });
}

#[test]
fn accepts_either_outcome_of_unknown_write() {
    for returned in [None, Some((2, LOADED))] {
        let mut scenario = Scenario::new();
        scenario.add_write(5, delete_row(2), Err(Failure::OutcomeUnknown));
        scenario.add_get(2, 60, returned);
        scenario.assert_violations(&[]);
    }
}

#[test]
fn rejects_loss_once_unknown_write_is_shown_absent() {
    assert_rejected(Promise::Snapshot, |scenario| {
        scenario.add_write(
            5,
            upsert_rows(&[(2, 101), (50, 102)]),
            Err(Failure::OutcomeUnknown),
        );
        scenario.add_get(2, 60, None);
        scenario.add_get(50, 70, None);
    });
}

#[test]
fn compares_recorders_within_clock_error() {
    for (delay_us, expected) in [(0, &[][..]), (20_000, &[Promise::CommitOrder])] {
        let mut scenario = Scenario::new();
        let write = scenario.add_write(5, delete_row(2), Ok(35));
        (write.recorder, write.start_us) = (1, write.start_us + delay_us);
        let operations = scenario.0.operations.split_off(4);
        let other = History {
            operations,
            dimension: DIMENSION,
            ..History::default()
        };
        scenario.0.merge(other.clone()).unwrap();
        scenario.assert_violations(expected);
        assert!(scenario.0.merge(other).is_err());
    }
}

#[test]
fn loads_saved_history_and_refuses_corrupt_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let history = Scenario::new().0;
    history.save(&path).unwrap();
    assert_eq!(History::load(&path).unwrap(), history);

    let mut bytes = std::fs::read(&path).unwrap();
    bytes[40] ^= 1;
    std::fs::write(&path, bytes).unwrap();
    assert!(
        History::load(&path)
            .unwrap_err()
            .to_string()
            .contains("checksum")
    );
}
