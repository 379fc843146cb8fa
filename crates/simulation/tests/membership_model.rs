//! Membership changes from one node, followed by a reboot with old and empty disks.

use tidegate_simulation::membership_model::{MembershipModel, MembershipRule, Standbys};

const FOUR_NODES: MembershipModel = MembershipModel {
    rule: MembershipRule::Production,
    node_count: 4,
    founder_count: 1,
    max_changes: 5,
    initial_addition_count: 0,
    has_lagging_voters: true,
    standbys: Standbys::None,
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

/// Three voters and three standbys, which all have each other as seeds.
const REPLACEMENTS: MembershipModel = MembershipModel {
    node_count: 6,
    founder_count: 3,
    max_changes: 3,
    standbys: Standbys::Replacements { seed_count: 3 },
    ..FOUR_NODES
};

#[test]
fn no_earlier_membership_recovers_after_replacements() {
    for (node_count, founder_count, max_changes, seed_count) in [
        (6, 3, 3, 3),
        (6, 3, 3, 1),
        (6, 3, 3, 0),
        (6, 4, 2, 2),
        (7, 6, 1, 1),
    ] {
        let model = MembershipModel {
            node_count,
            founder_count,
            max_changes,
            standbys: Standbys::Replacements { seed_count },
            ..REPLACEMENTS
        };
        println!("{model:?}: {} states", model.check().unwrap());
    }
}

#[test]
fn no_earlier_membership_recovers_after_an_operator_promotes_its_standby() {
    let model = MembershipModel {
        max_changes: 4,
        standbys: Standbys::NextVoter,
        ..FOUR_NODES
    };
    println!("{} states", model.check().unwrap());
}

#[test]
fn each_weaker_rule_for_standbys_revives_an_earlier_membership() {
    for (rule, seed_count) in [
        (MembershipRule::IgnoreAllStandbys, 3),
        (MembershipRule::IgnoreSilentStandbys, 1),
        (MembershipRule::SkipCheck, 0),
    ] {
        let model = MembershipModel {
            rule,
            standbys: Standbys::Replacements { seed_count },
            ..REPLACEMENTS
        };
        assert!(model.check().is_err(), "{rule:?}");
    }
}

#[test]
fn replacements_need_no_change_of_seeds_that_name_the_standbys() {
    for founder_count in 3..=6 {
        let model = MembershipModel {
            node_count: 7,
            founder_count,
            max_changes: 4,
            standbys: Standbys::Replacements {
                seed_count: 7 - founder_count,
            },
            ..REPLACEMENTS
        };
        println!("{} sequences", model.check_replacements_are_accepted());
    }
}
