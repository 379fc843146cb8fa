//! A few seeds of the cluster simulation. `simulate --seed-count` runs more.

use std::process::Command;

/// Returns whether the run passed, and its output.
fn run_simulation(arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_simulate"));
    // The replicas flush real files, which takes most of the time on a disk.
    if std::path::Path::new("/dev/shm").is_dir() {
        command.env("TMPDIR", "/dev/shm");
    }
    let output = command.args(arguments.split(' ')).output().unwrap();
    let text = [output.stdout, output.stderr].concat();
    (
        output.status.success(),
        String::from_utf8_lossy(&text).into_owned(),
    )
}

#[test]
fn promises_hold_under_faults() {
    let mut has_interrupted_transfer = false;
    for arguments in [
        "--replicas=3 --seed-count=4 --seconds=10",
        "--replicas=5 --seed-count=2 --seconds=10",
        "--replicas=5 --seed-count=2 --seconds=10 --removable-replicas=2",
        "--replicas=3 --seed-count=16 --seconds=10 --founders=1",
        "--replicas=3 --seed-count=4 --seconds=15 --founders=1 --earlier-memberships",
        "--replicas=5 --seed-count=4 --seconds=15 --founders=1 --earlier-memberships --removable-replicas=2",
    ] {
        let (has_passed, output) = run_simulation(arguments);
        assert!(has_passed, "simulate {arguments}:\n{output}");
        has_interrupted_transfer |= output.matches(" interrupted transfers").count()
            > output.matches(" 0 interrupted transfers").count();
    }
    assert!(has_interrupted_transfer);
}

/// Requires that some run has reached each of the `states` that its summary counts.
fn assert_states_are_reached(arguments: &str, states: &[&str]) {
    let (has_passed, output) = run_simulation(arguments);
    assert!(has_passed, "simulate {arguments}:\n{output}");
    for state in states {
        let zero_count = output.matches(&format!(" 0 {state}")).count();
        assert!(
            output.matches(state).count() > zero_count,
            "no {state}:\n{output}"
        );
    }
}

#[test]
fn forced_recoveries_among_current_disks_lose_no_write_and_no_token() {
    let arguments = "--replicas=3 --seed-count=8 --seconds=10 --forced-recoveries";
    assert_states_are_reached(arguments, &["forced recoveries"]);
}

#[test]
fn recoveries_with_silent_voters_lose_no_write() {
    for replica_count in [5, 6] {
        let arguments =
            format!("--replicas={replica_count} --seed-count=4 --seconds=10 --silent-voters");
        assert_states_are_reached(&arguments, &["partial recoveries"]);
    }
}

#[test]
fn replacements_by_standbys_lose_no_write() {
    for arguments in [
        "--replicas=6 --standbys=3 --seed-count=3 --seconds=15",
        "--replicas=9 --standbys=3 --seed-count=2 --seconds=10 --silent-voters",
    ] {
        assert_states_are_reached(arguments, &["replacements"]);
    }
}

#[test]
fn a_damaged_row_never_outvotes_the_intact_one() {
    let arguments = "--replicas=3 --seed-count=8 --seconds=10 --damaged-rows";
    assert_states_are_reached(arguments, &["disputes"]);
}

fn assert_scenario_passes(scenario: &str, replica_count: u32) {
    for seed in 1..=6 {
        let arguments = format!("--scenario={scenario} --replicas={replica_count} --seed={seed}");
        let (has_passed, output) = run_simulation(&arguments);
        assert!(has_passed, "simulate {arguments}:\n{output}");
    }
}

#[test]
fn a_minority_that_does_not_hear_the_leader_cannot_depose_it() {
    assert_scenario_passes("partitioned-minority", 5);
}

#[test]
fn a_leader_on_a_slow_link_hands_over() {
    assert_scenario_passes("slow-leader", 3);
}

#[test]
fn the_leader_stays_when_all_links_are_slow() {
    assert_scenario_passes("slow-links", 3);
}

#[test]
fn repeated_pauses_of_leaders_cause_failovers() {
    assert_scenario_passes("paused-leaders", 3);
}

#[test]
fn the_leader_stays_when_all_replicas_stall_briefly() {
    assert_scenario_passes("frequent-stalls", 3);
}

#[test]
fn writes_commit_within_10_s_at_round_trips_of_1_s() {
    assert_scenario_passes("very-slow-links", 3);
}

#[test]
fn a_returning_follower_pulls_from_its_zone() {
    assert_scenario_passes("returning-follower", 5);
}

#[test]
fn only_one_group_serves_after_the_recovery_of_a_minority() {
    assert_scenario_passes("lost-majority", 6);
}

#[test]
fn the_seed_determines_the_history() {
    let [first, second, other] = [7, 7, 8].map(|seed| {
        let (has_passed, output) =
            run_simulation(&format!("--replicas=3 --seconds=10 --seed={seed}"));
        assert!(has_passed, "{output}");
        output.split_once("history hash").unwrap().1.to_owned()
    });
    assert_eq!(first, second);
    assert_ne!(first, other);
}

#[test]
fn a_lost_write_is_reported() {
    for seed in 1..=3 {
        let arguments = format!("--replicas=3 --seconds=3 --lose-all-disks --seed={seed}");
        let (has_passed, output) = run_simulation(&arguments);
        assert!(
            !has_passed && output.contains("an acknowledged write was lost"),
            "{output}"
        );
    }
}
