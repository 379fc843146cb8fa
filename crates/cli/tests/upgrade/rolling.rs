//! Rolling upgrades under the recording workload and faults, checked against every promise.

use std::time::Duration;

use anyhow::Result;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::{Fault, Schedule, run_upgrade};
use tidegate_check::workload::WorkloadOptions;

use crate::{get_current_binary, get_released_binary};

async fn check_upgrade(cluster: ClusterOptions, seed: u64) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = WorkloadOptions {
        seed,
        has_version_1_nodes: false,
        rate: 300,
        sessions: 30,
        rows: 5000,
        dimension: 64,
        collection_prefix: "upgrade".into(),
        recorder: 0,
    };
    let schedule = Schedule {
        faults: vec![Fault::Kill, Fault::Partition, Fault::EmptyDirectory],
        minimum_duration: Duration::ZERO,
        is_verbose: true,
    };
    let (cluster, binary) = (cluster.with_small_log(), Some(get_current_binary()));
    let outcome = run_upgrade(cluster, binary, workload, schedule, directory.path()).await?;
    assert!(outcome.has_passed(), "{outcome}");
    for statistic in ["writes_acknowledged", "reads_checked", "rows_read_back"] {
        assert!(outcome.report.get_statistic(statistic) > 0, "{outcome}");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_keeps_every_promise() -> Result<()> {
    check_upgrade(ClusterOptions::new(get_released_binary(), 3), 21).await
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_upgrade_of_a_sharded_cluster_keeps_every_promise() -> Result<()> {
    check_upgrade(
        ClusterOptions::new(get_released_binary(), 3).with_shards(2, 1),
        22,
    )
    .await
}
