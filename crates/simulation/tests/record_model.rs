//! The confirmation of flush records, for replicas that move between machines.

use tidegate_simulation::record_model::{RecordModel, RecordRule};

const THREE_REPLICAS: RecordModel = RecordModel {
    rule: RecordRule::Production,
    replica_count: 3,
    restarting_count: 2,
    max_restarts: 4,
};

/// Two of five replicas can return to an earlier machine at once.
const FIVE_REPLICAS: RecordModel = RecordModel {
    replica_count: 5,
    ..THREE_REPLICAS
};

#[test]
fn a_superseded_record_is_never_admitted() {
    assert_eq!(THREE_REPLICAS.check().err(), None);
}

#[test]
fn a_superseded_record_is_never_admitted_among_five_replicas() {
    assert_eq!(FIVE_REPLICAS.check().err(), None);
}

#[test]
fn a_superseded_record_is_never_admitted_within_larger_bounds() {
    let many_restarts = RecordModel {
        restarting_count: 3,
        max_restarts: 6,
        ..THREE_REPLICAS
    };
    assert_eq!(many_restarts.check().err(), None);
}

#[test]
fn each_weaker_rule_admits_a_superseded_record() {
    for (rule, bounds) in [
        (RecordRule::Unconfirmed, THREE_REPLICAS),
        (RecordRule::KeepConfirmations, THREE_REPLICAS),
        (RecordRule::KeepIfConfirmed, THREE_REPLICAS),
        (RecordRule::TrustAllReports, FIVE_REPLICAS),
    ] {
        assert!(RecordModel { rule, ..bounds }.check().is_err(), "{rule:?}");
    }
}
