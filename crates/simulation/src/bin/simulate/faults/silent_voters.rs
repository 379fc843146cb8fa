//! Reboots from which the cluster must recover while some voters stay down.

use rand::seq::SliceRandom;
use tidegate_log::rejoin::is_half_sufficient;

use super::{Fault, FaultInjector};
use crate::RECOVERY_TIMEOUT;
use crate::cluster::{Cluster, Nodes, get_host_name};

impl FaultInjector {
    /// Powers off all machines and leaves one down, or powers off all but the fewest that can admit
    /// the others and starts only one or two. Up to a minority start from old or empty disks.
    pub(super) fn recover_with_silent_voters(&mut self, cluster: &mut Cluster) -> turmoil::Result {
        self.remove_faults(cluster)?;
        cluster.run_until("the readmission", RECOVERY_TIMEOUT, Nodes::are_all_voting)?;
        self.damaged.clear();
        let mut replicas = Vec::from_iter(0..cluster.nodes.get_count());
        replicas.shuffle(&mut rand::rng());
        let count = replicas.len();
        let (stopped_count, silent_count) = match is_half_sufficient(count) {
            true if rand::random() => (count, 1),
            true => (count / 2, count / 2 - rand::random_range(1..=2)),
            false if count >= 5 => (count / 2, count / 2 - 1),
            false => return Ok(()),
        };
        for &replica in &replicas[..stopped_count] {
            self.apply_fault(cluster, Fault::PowerOff, replica)?;
        }
        for &replica in &replicas[silent_count..stopped_count] {
            let faults = [Fault::RestartFromOldDisk, Fault::RestartFromEmptyDisk];
            if let Some(&fault) = faults.get(rand::random_range(0..3)) {
                self.apply_fault(cluster, fault, replica)?;
            }
            cluster.simulation.bounce(get_host_name(replica));
        }
        self.counts.partial_recovery_count += 1;
        cluster.run_until(
            "the recovery without some voters",
            RECOVERY_TIMEOUT,
            |nodes| {
                replicas[silent_count..].iter().all(|&replica| {
                    let node = nodes.get_node(replica);
                    nodes.is_voting(replica)
                        && node.is_some_and(|node| node.log.get_leader().is_some())
                })
            },
        )
    }
}
