//! What a rejoining node may assume from the voter sets of the newest reported log.

use tidegate_simulation::founder_model::{FounderModel, FounderRule};
use tidegate_simulation::leaving_voter_model::{LeavingVoterModel, LeavingVoterRule};

#[test]
fn no_bound_after_a_change_lacks_a_committed_write() {
    for (old_voter_count, is_replacement) in [(5, true), (6, false), (6, true), (7, false)] {
        let model = LeavingVoterModel {
            rule: LeavingVoterRule::Production,
            old_voter_count,
            is_replacement,
        };
        println!("{model:?}: {} states", model.check().unwrap());
    }
}

#[test]
fn a_leaving_voter_that_reports_loses_a_write() {
    for (old_voter_count, is_replacement) in [(5, true), (6, false)] {
        let model = LeavingVoterModel {
            rule: LeavingVoterRule::CountLeavingVoter,
            old_voter_count,
            is_replacement,
        };
        assert!(model.check().is_err(), "{model:?}");
    }
}

#[test]
fn a_founder_needs_the_bound_of_its_lost_entry_unless_it_has_two_peers() {
    let check_rule = |rule| {
        let max_entry_count = 5;
        FounderModel {
            rule,
            max_entry_count,
        }
        .check()
    };
    println!("{} states", check_rule(FounderRule::Production).unwrap());
    assert!(check_rule(FounderRule::IgnoreBoundWithOnePeer).is_err());
}
