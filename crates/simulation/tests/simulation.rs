//! A few seeds of the cluster simulation. `simulate --seed-count` runs more.

use std::process::Command;

/// Returns whether the run passed, and its output.
fn run_simulation(arguments: &str) -> (bool, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_simulate"));
    let output = command.args(arguments.split(' ')).output().unwrap();
    let text = [output.stdout, output.stderr].concat();
    (
        output.status.success(),
        String::from_utf8_lossy(&text).into_owned(),
    )
}

#[test]
fn promises_hold_under_faults() {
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
    }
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
    let (has_passed, output) = run_simulation("--replicas=3 --seconds=3 --lose-all-disks");
    assert!(
        !has_passed && output.contains("an acknowledged write was lost"),
        "{output}"
    );
}
