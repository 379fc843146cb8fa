//! The quick set of fault runs: real processes under the recording workload, checked against every
//! promise. `tidegate check faults` runs the same code for longer and with other seeds.

use std::time::Duration;

use anyhow::Result;
use tidegate_check::Outcome;
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::faults::{Fault, Schedule, run_faults};
use tidegate_check::workload::{Workload, WorkloadOptions};

const BINARY: &str = env!("CARGO_BIN_EXE_tidegate");
const MEMBERSHIP_HISTORY_FAULTS: [Fault; 4] = [
    Fault::Grow,
    Fault::Shrink,
    Fault::EarlierMembership,
    Fault::InterruptedRefill,
];
const RECOVERY_FAULTS: [Fault; 3] = [
    Fault::DiskStall,
    Fault::ProceedWithout,
    Fault::ChecksumDispute,
];

fn create_workload_options(seed: u64) -> WorkloadOptions {
    WorkloadOptions {
        seed,
        rate: 300,
        sessions: 30,
        // More than 1 MiB of vectors, below which a collection is always scanned exactly.
        rows: 5000,
        dimension: 64,
        collection_prefix: "check".into(),
        recorder: 0,
        tenants: false,
    }
}

/// Requires a clean outcome from a history that exercised the promises.
fn assert_passed(outcome: &Outcome) {
    println!("{}\n{outcome}", outcome.events.join("\n"));
    assert!(outcome.has_passed(), "the run failed");
    for statistic in [
        "writes_acknowledged",
        "reads_checked",
        "own_rows_checked",
        "rows_read_back",
    ] {
        assert!(
            outcome.report.get_statistic(statistic) > 0,
            "{statistic} is 0:\n{outcome}"
        );
    }
}

async fn check_faults(replica_count: usize, seed: u64, faults: &[Fault]) -> Result<()> {
    check_cluster(ClusterOptions::new(BINARY, replica_count), seed, faults).await
}

/// Runs 3 replicas of 2 shards. About every third round starts during a change of the shard map.
async fn check_sharded_faults(seed: u64, faults: &[Fault]) -> Result<()> {
    check_cluster(
        ClusterOptions::new(BINARY, 3).with_shards(2, 1),
        seed,
        faults,
    )
    .await
}

async fn check_cluster(cluster: ClusterOptions, seed: u64, faults: &[Fault]) -> Result<()> {
    check_workload(cluster, create_workload_options(seed), faults).await
}

/// Runs at 768 dimensions, where vectors are read from checkpoint files.
async fn check_long_vectors(cluster: ClusterOptions, seed: u64, faults: &[Fault]) -> Result<()> {
    let workload = WorkloadOptions {
        dimension: 768,
        rows: 1500,
        ..create_workload_options(seed)
    };
    check_workload(cluster, workload, faults).await
}

/// Runs every third kind of fault that needs no shards, growth or operator, starting with `first_index`.
async fn check_long_vector_faults(first_index: usize) -> Result<()> {
    let mut faults = Vec::from(<Fault as clap::ValueEnum>::value_variants());
    faults.retain(|fault| !matches!(fault, Fault::Reshard | Fault::IndexNodeChange));
    // With three replicas, no voter would stay down.
    faults.retain(|&fault| fault != Fault::RebootWithVotersDown && fault.allows_standby_count(0));
    faults.retain(|fault| {
        !MEMBERSHIP_HISTORY_FAULTS.contains(fault) && !RECOVERY_FAULTS.contains(fault)
    });
    faults.retain(|&fault| {
        cfg!(target_os = "linux") || !matches!(fault, Fault::PowerLoss | Fault::RestartWithZoneDown)
    });
    let faults = Vec::from_iter(faults.into_iter().skip(first_index).step_by(3));
    check_long_vectors(
        ClusterOptions::new(BINARY, 3),
        20 + first_index as u64,
        &faults,
    )
    .await
}

/// Runs three tenants with equal ids, half of whose requests have a scoped key.
async fn check_tenants(mut cluster: ClusterOptions, seed: u64, faults: &[Fault]) -> Result<()> {
    const ADMIN_KEY: &str = "admin-key-of-the-test";
    cluster.credentials.api_key = Some(ADMIN_KEY.into());
    cluster.environment.extend([
        ("TIDEGATE_ADMIN_KEY".into(), ADMIN_KEY.into()),
        (
            "TIDEGATE_CLUSTER_SECRET".into(),
            "cluster-secret-of-the-test".into(),
        ),
    ]);
    let workload = WorkloadOptions {
        tenants: true,
        ..create_workload_options(seed)
    };
    check_workload(cluster, workload, faults).await
}

async fn check_workload(
    cluster: ClusterOptions,
    workload: WorkloadOptions,
    faults: &[Fault],
) -> Result<()> {
    check_schedule(cluster.with_small_log(), workload, faults).await
}

async fn check_schedule(
    cluster: ClusterOptions,
    workload: WorkloadOptions,
    faults: &[Fault],
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let schedule = Schedule {
        faults: faults.to_vec(),
        minimum_duration: Duration::ZERO,
        is_verbose: false,
    };
    let outcome = run_faults(cluster, workload, schedule, directory.path()).await?;
    if !outcome.has_passed() {
        let directory = directory.keep();
        outcome.history.save(&directory.join("history"))?;
        println!("the nodes' logs and the history are in {directory:?}");
    }
    assert_passed(&outcome);
    Ok(())
}

#[tokio::test]
async fn keeps_promises_with_leader_killed_and_follower_paused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster =
        LocalCluster::start(&ClusterOptions::new(BINARY, 5), directory.path()).await?;
    let workload = Workload::start(create_workload_options(1), cluster.list_endpoints()).await?;
    workload.wait_for_progress(200).await?;

    let leader = cluster.wait_for_leader().await?;
    cluster.nodes[(leader + 1) % 5].pause();
    cluster.nodes[leader].kill().await?;
    workload.wait_for_progress(300).await?;

    cluster.heal().await?;
    cluster.wait_until_healthy().await?;
    workload.wait_for_progress(200).await?;
    let (history, result) = workload.finish().await;
    assert_passed(&Outcome::check(
        history,
        result.and(cluster.check_processes()),
        Duration::ZERO,
    ));
    Ok(())
}

#[tokio::test]
async fn keeps_promises_through_crashes_and_pauses() -> Result<()> {
    check_faults(
        3,
        2,
        &[
            Fault::Kill,
            Fault::Terminate,
            Fault::Pause,
            Fault::FullRestart,
        ],
    )
    .await
}

#[tokio::test]
async fn isolates_tenants_through_crashes_and_pauses() -> Result<()> {
    let faults = [Fault::Kill, Fault::Pause, Fault::FullRestart];
    check_tenants(ClusterOptions::new(BINARY, 3), 40, &faults).await
}

#[tokio::test]
async fn keeps_promises_through_heavy_writes() -> Result<()> {
    check_faults(
        3,
        30,
        &[Fault::HeavyWrites, Fault::HeavyWrites, Fault::Kill],
    )
    .await
}

#[tokio::test]
async fn keeps_promises_through_heavy_writes_over_shards() -> Result<()> {
    check_sharded_faults(31, &[Fault::HeavyWrites]).await
}

#[tokio::test]
async fn keeps_promises_through_heavy_reads_and_silent_sockets() -> Result<()> {
    check_faults(
        3,
        33,
        &[Fault::HeavyReads, Fault::SilentSockets, Fault::Kill],
    )
    .await
}

#[tokio::test]
async fn sharded_cluster_keeps_promises_through_heavy_reads_and_space_limits() -> Result<()> {
    check_sharded_faults(
        34,
        &[Fault::HeavyReads, Fault::MemoryLimit, Fault::DiskFull],
    )
    .await
}

/// With 6 replicas, the large entries pass through the relays of a zone.
#[tokio::test]
async fn keeps_promises_while_relays_and_leaders_fail_under_heavy_writes() -> Result<()> {
    let faults = [Fault::Pause, Fault::RandomPartition, Fault::PeerDelay]
        .map(|fault| [Fault::HeavyWrites, fault]);
    check_faults(6, 32, faults.as_flattened()).await
}

#[tokio::test]
async fn keeps_promises_through_partitions() -> Result<()> {
    let faults = [
        Fault::Partition,
        Fault::OneWayPartition,
        Fault::RandomPartition,
        Fault::PeerDelay,
    ];
    check_faults(5, 3, &faults).await
}

#[tokio::test]
async fn keeps_promises_through_lag_and_clock_jumps() -> Result<()> {
    check_faults(
        3,
        4,
        &[Fault::LogDelay, Fault::SlowIndexing, Fault::ClockJump],
    )
    .await
}

#[tokio::test]
async fn serves_again_after_large_clock_jumps() -> Result<()> {
    check_faults(1, 14, &[Fault::LargeClockJump]).await?;
    check_sharded_faults(15, &[Fault::LargeClockJump, Fault::FullRestart]).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn serves_again_after_restarts_with_a_zone_down() -> Result<()> {
    check_faults(3, 16, &[Fault::RestartWithZoneDown, Fault::PowerLoss]).await?;
    check_faults(6, 17, &[Fault::RestartWithZoneDown]).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn serves_again_after_reboots_with_voters_down() -> Result<()> {
    check_faults(6, 18, &[Fault::RebootWithVotersDown]).await
}

#[tokio::test]
async fn keeps_promises_while_standbys_replace_voters() -> Result<()> {
    let mut cluster = ClusterOptions::new(BINARY, 3);
    cluster.standby_count = 3;
    let faults = [
        Fault::LostVoter,
        Fault::LostVoter,
        Fault::Partition,
        Fault::FullRestart,
    ];
    check_cluster(cluster, 19, &faults).await
}

#[tokio::test]
async fn keeps_promises_through_lost_and_old_disks() -> Result<()> {
    check_faults(
        5,
        5,
        &[
            Fault::EmptyDirectory,
            Fault::RollBackDirectory,
            Fault::DiskFull,
        ],
    )
    .await
}

#[tokio::test]
async fn keeps_promises_through_space_limits_and_purges() -> Result<()> {
    let mut cluster = ClusterOptions::new(BINARY, 3);
    cluster
        .arguments
        .push("--deleted-data-retention-s=3".to_owned());
    let faults = [Fault::MemoryLimit, Fault::DiskLimit, Fault::FullRestart];
    check_cluster(cluster, 31, &faults.repeat(2)).await
}

#[tokio::test]
async fn keeps_promises_through_corrupt_files() -> Result<()> {
    check_faults(3, 6, &[Fault::TornFile, Fault::BitFlip, Fault::MissingFile]).await
}

#[tokio::test]
async fn elects_no_leader_from_a_stale_quorum() -> Result<()> {
    check_faults(3, 7, &[Fault::StaleQuorum; 2]).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn loses_no_acknowledged_write_in_power_loss() -> Result<()> {
    check_faults(1, 10, &[Fault::PowerLoss; 3]).await?;
    check_faults(3, 8, &[Fault::PowerLoss; 6]).await
}

#[tokio::test]
async fn keeps_promises_through_membership_changes() -> Result<()> {
    check_faults(3, 9, &[Fault::MembershipChange; 3]).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn keeps_promises_through_interrupted_transfers() -> Result<()> {
    let mut faults = vec![Fault::InterruptedTransfer; 4];
    faults.push(Fault::PowerLoss);
    check_long_vectors(ClusterOptions::new(BINARY, 3), 50, &faults).await
}

/// The node first grows to three. With the default retention, its refill replays the one-voter membership.
#[tokio::test]
async fn a_founder_with_an_old_or_empty_disk_does_not_lead_alone() -> Result<()> {
    let faults = [Fault::InterruptedRefill, Fault::EarlierMembership];
    check_schedule(
        ClusterOptions::new(BINARY, 1),
        create_workload_options(40),
        &faults,
    )
    .await
}

#[tokio::test]
async fn keeps_promises_while_a_single_node_grows_shrinks_and_is_replaced() -> Result<()> {
    // The seed keeps this order.
    let faults = [
        Fault::Grow,
        Fault::Shrink,
        Fault::MembershipChange,
        Fault::EarlierMembership,
    ];
    check_faults(1, 55, &faults).await
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_reboot_removes_only_the_flush_record_of_its_node() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster =
        LocalCluster::start(&ClusterOptions::new(BINARY, 2), directory.path()).await?;
    let count_records = |cluster: &LocalCluster| {
        [0, 1].map(|index| cluster.nodes[index].list_flush_records().unwrap().len())
    };
    assert_eq!(count_records(&cluster), [1, 1]);
    cluster.reboot_nodes(&[0]).await?;
    assert_eq!(count_records(&cluster), [0, 1]);
    Ok(())
}

#[tokio::test]
async fn heavy_writes_stay_atomic_through_large_clock_jumps() -> Result<()> {
    check_faults(3, 42, &[Fault::HeavyWrites, Fault::LargeClockJump]).await
}

#[tokio::test]
async fn sharded_cluster_keeps_promises_through_crashes_and_partitions() -> Result<()> {
    let faults = [
        Fault::Kill,
        Fault::Pause,
        Fault::Partition,
        Fault::SlowIndexing,
        Fault::FullRestart,
    ];
    check_sharded_faults(11, &faults).await
}

#[tokio::test]
async fn sharded_cluster_keeps_promises_through_damaged_disks() -> Result<()> {
    let faults = [
        Fault::EmptyDirectory,
        Fault::RollBackDirectory,
        Fault::BitFlip,
    ];
    check_sharded_faults(12, &faults).await
}

#[tokio::test]
async fn sharded_cluster_keeps_promises_through_map_changes() -> Result<()> {
    check_sharded_faults(
        13,
        &[Fault::Reshard, Fault::Reshard, Fault::IndexNodeChange],
    )
    .await
}

#[tokio::test]
async fn keeps_promises_at_768_dimensions_through_the_first_third_of_the_faults() -> Result<()> {
    check_long_vector_faults(0).await
}

#[tokio::test]
async fn keeps_promises_at_768_dimensions_through_the_second_third_of_the_faults() -> Result<()> {
    check_long_vector_faults(1).await
}

#[tokio::test]
async fn keeps_promises_at_768_dimensions_through_the_last_third_of_the_faults() -> Result<()> {
    check_long_vector_faults(2).await
}

#[tokio::test]
async fn sharded_cluster_keeps_promises_at_768_dimensions() -> Result<()> {
    let cluster = ClusterOptions::new(BINARY, 3).with_shards(2, 1);
    let faults = [Fault::Reshard, Fault::IndexNodeChange, Fault::BitFlip];
    check_long_vectors(cluster, 23, &faults).await
}

#[tokio::test]
async fn keeps_promises_through_a_stalled_disk_a_forced_recovery_and_a_dispute() -> Result<()> {
    check_faults(3, 51, &RECOVERY_FAULTS).await
}
