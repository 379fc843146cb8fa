//! The alias, and conditions on another collection.

use super::*;

/// The alias points to collection 0 from this timestamp on.
const SET: Timestamp = 60;
/// It points to the empty collection 1 from this timestamp on.
const MOVED: Timestamp = 70;

fn add_alias(scenario: &mut Scenario) {
    scenario
        .add_write(5, Mutation::Create(Metric::L2), Ok(50))
        .collection = 1;
    scenario
        .add_write(6, Mutation::SetAlias(Some(0)), Ok(SET))
        .collection = ALIAS;
    scenario
        .add_write(7, Mutation::SetAlias(Some(1)), Ok(MOVED))
        .collection = ALIAS;
}

fn add_copy(
    scenario: &mut Scenario,
    condition: (Key, Timestamp),
    result: Result<Timestamp, Failure>,
) {
    let changes = RowChanges {
        upserts: vec![(condition.0, 200)],
        other_conditions: Some((0, vec![condition])),
        ..RowChanges::default()
    };
    let operation = scenario.add_write(8, Mutation::Rows(changes), result);
    (operation.collection, operation.sent_token) = (ALIAS, Some(MOVED));
}

#[test]
fn requests_that_follow_the_alias_are_accepted() {
    let mut scenario = Scenario::new();
    add_alias(&mut scenario);
    add_copy(&mut scenario, (2, LOADED), Ok(80));
    scenario
        .add_read(Query::Describe, SET - 1, AnswerBody::NotFound)
        .collection = ALIAS;
    for (watermark, row) in [
        (SET, Some((2, LOADED))),
        (MOVED, None),
        (80, Some((200, 80))),
    ] {
        scenario.add_get(2, watermark, row).collection = ALIAS;
    }
    scenario.add_get(2, 80, Some((200, 80))).collection = 1;
    scenario.add_get(2, 80, Some((2, LOADED)));
    scenario.assert_violations(&[]);
    assert_eq!(scenario.check().get_statistic("alias_reads_checked"), 4);
}

#[test]
fn a_read_of_the_wrong_collection_is_rejected() {
    for (watermark, row) in [(SET - 1, None), (SET, None), (MOVED, Some((2, LOADED)))] {
        assert_rejected(Promise::Snapshot, |scenario| {
            add_alias(scenario);
            scenario.add_get(2, watermark, row).collection = ALIAS;
        });
    }
}

#[test]
fn a_write_to_the_wrong_collection_is_rejected() {
    assert_rejected(Promise::Snapshot, |scenario| {
        add_alias(scenario);
        add_copy(scenario, (2, LOADED), Ok(80));
        scenario.add_get(2, 80, Some((200, 80)));
    });
    for mutation in [delete_row(2), Mutation::SetAlias(None)] {
        assert_rejected(Promise::Snapshot, |scenario| {
            scenario.add_write(5, mutation, Ok(50)).collection = ALIAS;
        });
    }
}

#[test]
fn a_wrong_result_of_a_condition_on_another_collection_is_rejected() {
    for (key, result) in [(1, Ok(80)), (2, Err(Failure::FailedPrecondition))] {
        assert_rejected(Promise::Precondition, |scenario| {
            add_alias(scenario);
            add_copy(scenario, (key, LOADED), result);
        });
    }
}

#[test]
fn an_unresolved_change_of_the_alias_makes_its_requests_uncertain() {
    let mut scenario = Scenario::new();
    add_alias(&mut scenario);
    scenario
        .add_write(9, Mutation::SetAlias(Some(0)), Err(Failure::OutcomeUnknown))
        .collection = ALIAS;
    scenario.add_write(10, delete_row(2), Ok(90)).collection = ALIAS;
    scenario.add_get(3, 90, Some((3, LOADED))).collection = ALIAS;
    scenario.add_get(2, 90, None);
    scenario.assert_violations(&[]);
}
