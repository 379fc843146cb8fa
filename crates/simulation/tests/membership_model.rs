//! Membership changes from one node, followed by a reboot with old and empty disks.

use tidegate_simulation::membership_model::{MembershipModel, MembershipRule};

const FOUR_NODES: MembershipModel = MembershipModel {
    rule: MembershipRule::Production,
    node_count: 4,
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
    for model in [FOUR_NODES, FIVE_NODES] {
        let model = MembershipModel {
            max_changes: model.max_changes + 2,
            ..model
        };
        println!("{} sequences", model.check_minority_removal());
    }
}
