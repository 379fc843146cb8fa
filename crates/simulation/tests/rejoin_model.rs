//! Small bounds of the rejoin model. `check_rejoin` runs larger ones.

use tidegate_simulation::model::{RejoinModel, Rule};

const THREAD_COUNT: usize = 2;

const THREE_REPLICAS: RejoinModel = RejoinModel {
    rule: Rule::Production,
    replica_count: 3,
    max_term: 2,
    max_log_length: 1,
    max_restarts: 2,
    max_full_restarts: 0,
    max_rounds: 2,
};

/// Two of five replicas can have old disks at once.
const FIVE_REPLICAS: RejoinModel = RejoinModel {
    replica_count: 5,
    max_term: 1,
    ..THREE_REPLICAS
};

/// One replica after another loses its disk.
const THREE_RESTARTS: RejoinModel = RejoinModel {
    max_term: 1,
    max_restarts: 3,
    ..THREE_REPLICAS
};

#[track_caller]
fn assert_safe(model: RejoinModel) {
    let outcome = model.check(THREAD_COUNT);
    assert_eq!(outcome.counterexample, None);
    assert!(outcome.can_recover);
}

#[track_caller]
fn assert_unsafe(rule: Rule, bounds: RejoinModel) {
    let outcome = RejoinModel { rule, ..bounds }.check(THREAD_COUNT);
    assert!(
        outcome.counterexample.is_some(),
        "{rule:?} is safe in {} states",
        outcome.state_count
    );
}

#[test]
fn the_rule_is_safe_across_a_change_of_leader() {
    assert_safe(THREE_REPLICAS);
    assert_unsafe(Rule::TrustDisk, THREE_REPLICAS);
}

#[test]
fn the_rule_is_safe_across_a_full_restart() {
    assert_safe(RejoinModel {
        max_restarts: 1,
        max_full_restarts: 1,
        ..THREE_REPLICAS
    });
}

#[test]
fn two_old_disks_at_once_need_two_rounds_of_reports_from_all_members() {
    assert_safe(FIVE_REPLICAS);
    assert_unsafe(Rule::SingleRound, FIVE_REPLICAS);
    assert_unsafe(Rule::IntersectingPeers, FIVE_REPLICAS);
}

#[test]
fn old_disks_in_sequence_need_the_fence_term_on_disk() {
    assert_safe(THREE_RESTARTS);
    assert_unsafe(Rule::VolatileTerm, THREE_RESTARTS);
}

#[test]
fn the_flush_record_needs_a_term_a_fence_and_storage_outside_the_disk() {
    assert_unsafe(Rule::RecordOnDisk, THREE_RESTARTS);
    assert_unsafe(Rule::RecordWithoutFence, THREE_RESTARTS);
    assert_unsafe(Rule::RecordWithoutTerm, THREE_RESTARTS);
}
