//! Small bounds of the model of silent voters. `check_partial_rejoin` runs larger ones,
//! such as the third restart that the counterexample of `ignore-runs` needs.

use tidegate_simulation::partial_model::{PartialModel, PartialRule};

const THREAD_COUNT: usize = 2;

const FIVE_REPLICAS: PartialModel = PartialModel {
    rule: PartialRule::Production,
    replica_count: 5,
    max_term: 3,
    max_campaigns: 2,
    max_restarts: 1,
    has_aged_reports: false,
    has_first_leader: false,
};

/// Half of the replicas suffice, and so do all but one after a reboot.
const FOUR_REPLICAS: PartialModel = PartialModel {
    replica_count: 4,
    max_restarts: 2,
    has_first_leader: true,
    ..FIVE_REPLICAS
};

/// A reporter loses its disk during the recovery of another replica.
const AGED_REPORTS: PartialModel = PartialModel {
    replica_count: 6,
    max_term: 2,
    max_campaigns: 1,
    max_restarts: 2,
    has_aged_reports: true,
    has_first_leader: true,
    ..FIVE_REPLICAS
};

#[test]
fn the_rule_is_safe_with_silent_leaders_and_candidates() {
    for model in [FOUR_REPLICAS, FIVE_REPLICAS, AGED_REPORTS] {
        println!("{} states", model.check(THREAD_COUNT).unwrap());
    }
}

#[test]
fn each_weaker_rule_loses_a_write_or_elects_two_leaders() {
    for (rule, bounds) in [
        (PartialRule::FewerDisks, FIVE_REPLICAS),
        (PartialRule::SmallerMinority, FOUR_REPLICAS),
        (PartialRule::SingleBound, FIVE_REPLICAS),
        (PartialRule::SameTerm, FIVE_REPLICAS),
        (PartialRule::UnconfirmedVotes, FIVE_REPLICAS),
    ] {
        let result = PartialModel { rule, ..bounds }.check(THREAD_COUNT);
        assert!(result.is_err(), "{rule:?}");
    }
}
