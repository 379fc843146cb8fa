//! Membership changes from one node, followed by a reboot with old and empty disks.

use tidegate_simulation::membership_model::{MembershipModel, MembershipRule};

const FOUR_NODES: MembershipModel = MembershipModel {
    rule: MembershipRule::Production,
    node_count: 4,
    founder_count: 1,
    max_changes: 5,
    initial_addition_count: 0,
    has_lagging_voters: true,
};

/// Two of five voters can have old disks at once.
const FIVE_NODES: MembershipModel = MembershipModel {
    node_count: 5,
    max_changes: 4,
    ..FOUR_NODES
};

/// Six voters can recover without one of them.
const SIX_FOUNDERS: MembershipModel = MembershipModel {
    node_count: 7,
    founder_count: 6,
    max_changes: 1,
    ..FOUR_NODES
};

#[test]
fn six_voters_do_not_recover_without_one_after_a_change() {
    println!("{} states", SIX_FOUNDERS.check().unwrap());
}

#[test]
fn six_voters_do_not_recover_without_one_after_several_changes() {
    let model = MembershipModel {
        max_changes: 2,
        has_lagging_voters: false,
        ..SIX_FOUNDERS
    };
    println!("{} states", model.check().unwrap());
}

#[test]
fn each_weaker_rule_revives_six_voters_without_one() {
    for rule in [
        MembershipRule::SkipJointRemoval,
        MembershipRule::IgnoreSilentVoter,
        MembershipRule::IgnoreSeedsWithSilentVoter,
    ] {
        let result = MembershipModel {
            rule,
            ..SIX_FOUNDERS
        }
        .check();
        assert!(result.is_err(), "{rule:?}");
    }
}

#[test]
fn no_earlier_membership_of_four_nodes_recovers() {
    println!("{} states", FOUR_NODES.check().unwrap());
}

#[test]
fn no_earlier_membership_of_five_nodes_recovers() {
    println!("{} states", FIVE_NODES.check().unwrap());
}

#[test]
fn no_earlier_membership_recovers_after_a_removal_from_five_voters() {
    let model = MembershipModel {
        max_changes: 5,
        initial_addition_count: 4,
        ..FIVE_NODES
    };
    println!("{} states", model.check().unwrap());
}

#[test]
fn no_earlier_membership_recovers_after_growth_to_six_voters() {
    let model = MembershipModel {
        node_count: 6,
        max_changes: 6,
        initial_addition_count: 5,
        has_lagging_voters: false,
        ..FOUR_NODES
    };
    println!("{} states", model.check().unwrap());
}

#[test]
fn each_weaker_rule_revives_an_earlier_membership() {
    for rule in [
        MembershipRule::IgnoreSeeds,
        MembershipRule::IgnorePeerSeeds,
        MembershipRule::SkipCheck,
        MembershipRule::CheckLastMembership,
        MembershipRule::SkipJointWait,
        MembershipRule::SkipJointEntry,
    ] {
        let result = MembershipModel { rule, ..FOUR_NODES }.check();
        assert!(result.is_err(), "{rule:?}");
    }
}

#[test]
fn a_stopped_minority_can_be_removed_without_a_restart() {
    let six_founders = MembershipModel {
        max_changes: 0,
        ..SIX_FOUNDERS
    };
    for model in [FOUR_NODES, FIVE_NODES, six_founders] {
        let model = MembershipModel {
            max_changes: model.max_changes + 2,
            ..model
        };
        println!("{} sequences", model.check_minority_removal());
    }
}
