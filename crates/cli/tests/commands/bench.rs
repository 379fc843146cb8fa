//! `tidegate bench` against a real cluster. Latency depends on the machine and is not asserted.

use std::process::Command;
use std::time::UNIX_EPOCH;

use serde_json::Value;

use crate::harness::{
    create_command, expect_failure, expect_success, find_free_ports, start_cluster,
};

const WORKLOAD: &str = "--rows 2000 --dimension 16 --search-rate 400 --write-rate 200 --sessions 50 \
                        --warmup 1 --duration 2 --threads 2 --json";
/// Covers the start of the parts on a loaded machine.
const PART_START_DELAY_SECONDS: u64 = 8;

#[track_caller]
fn check_report(command: &mut Command) {
    let report: Value = serde_json::from_str(&expect_success(command)).unwrap();
    assert_eq!(report["promise_violations"], 0, "{report}");
    assert!(report["recall_at_10"].as_f64().unwrap() > 0.9, "{report}");
    let get_figure = |name: &str| report[name].as_f64().unwrap();
    let request_rate = get_figure("searches_per_second")
        + get_figure("writes_per_second")
        + get_figure("failed_requests") / 2.0;
    assert!((480.0..720.0).contains(&request_rate), "{report}");
}

#[test]
fn bench_checks_new_reused_and_split_runs() {
    let directory = tempfile::tempdir().unwrap();
    let command = format!("cluster up --replicas 3 --base-port {}", find_free_ports(3));
    let (_cluster, nodes) = start_cluster(&mut create_command(&command), directory.path());
    let create_bench = |flags: &str| {
        let url = nodes[0]["url"].as_str().unwrap();
        let mut command = create_command(&format!("bench --url {url} {WORKLOAD} {flags}"));
        command.current_dir(directory.path());
        command
    };

    check_report(&mut create_bench(
        "--tenants 4 --text-bytes 1000 --vector-type float16 --protocol http",
    ));
    check_report(&mut create_bench("--tenants 300"));
    check_report(&mut create_bench("--tenants 4 --tenant-mode filter"));
    check_report(&mut create_bench("--protocol grpc --state state"));
    check_report(&mut create_bench("--reuse --state state"));
    check_report(&mut create_bench("--reuse --protocol http"));
    expect_failure(
        &mut create_bench("--reuse --state state"),
        "another run has changed",
    );
    expect_failure(&mut create_bench("--reuse --seed 2"), "--seed");

    let start_time = UNIX_EPOCH.elapsed().unwrap().as_secs() + PART_START_DELAY_SECONDS;
    let create_part = |index| {
        create_bench(&format!(
            "--part {index}/2 --start-at {start_time} --record part{index}"
        ))
    };
    std::thread::scope(|scope| {
        for index in 0..2 {
            scope.spawn(move || expect_success(&mut create_part(index)));
        }
    });
    check_report(&mut create_bench("--merge part0 part1"));
    expect_failure(&mut create_bench("--merge part1"), "each part once");
}
