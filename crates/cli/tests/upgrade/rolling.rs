//! Rolling upgrades under the recording workload and faults, checked against every promise.

use std::time::Duration;

use anyhow::Result;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::{Fault, Schedule, run_upgrade};
use tidegate_check::history::{Exchange, Mutation};
use tidegate_check::workload::WorkloadOptions;

use crate::{get_current_binary, get_released_binary};

const BASIC_FAULTS: [Fault; 3] = [Fault::Kill, Fault::Partition, Fault::EmptyDirectory];

async fn check_upgrade(cluster: ClusterOptions, seed: u64, faults: &[Fault]) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = WorkloadOptions {
        seed,
        rate: 300,
        sessions: 30,
        rows: 5000,
        dimension: 64,
        collection_prefix: "upgrade".into(),
        recorder: 0,
        tenants: false,
    };
    let schedule = Schedule {
        faults: faults.to_vec(),
        minimum_duration: Duration::ZERO,
        is_verbose: true,
    };
    let (cluster, binary) = (cluster.with_small_log(), Some(get_current_binary()));
    let outcome = run_upgrade(cluster, binary, workload, schedule, directory.path()).await?;
    assert!(outcome.has_passed(), "{outcome}");
    for statistic in ["writes_acknowledged", "reads_checked", "rows_read_back"] {
        assert!(outcome.report.get_statistic(statistic) > 0, "{outcome}");
    }
    // The workload sends no `delete_if` while it makes exemptions for release 0.1.0.
    let has_conditional_delete = outcome.history.operations.iter().any(|operation| {
        matches!(
            &operation.exchange,
            Exchange::Write { mutation: Mutation::Rows(changes), result: Ok(_), .. }
                if changes.delete_if.is_some()
        )
    });
    assert!(has_conditional_delete, "no delete_if was acknowledged");
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_keeps_every_promise() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3),
        21,
        &BASIC_FAULTS,
    )
    .await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_of_a_sharded_cluster_keeps_every_promise() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3).with_shards(2, 1),
        22,
        &BASIC_FAULTS,
    )
    .await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_keeps_every_promise_through_space_limits() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3),
        23,
        &[Fault::DiskLimit, Fault::MemoryLimit],
    )
    .await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_keeps_every_promise_through_restarts_with_a_zone_down() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3),
        24,
        &[Fault::RestartWithZoneDown],
    )
    .await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_keeps_every_promise_through_large_clock_jumps() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3),
        25,
        &[Fault::LargeClockJump],
    )
    .await
}
