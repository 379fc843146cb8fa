//! Faults that have a recovery requirement of their own, which is checked before healing.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::json;
use tokio::time::sleep;

use super::runner::Runner;

/// From just beyond the deduplication window to a year.
const CLOCK_JUMP_MINUTES: [i64; 4] = [3, 60, 8 * 60, 365 * 24 * 60];
/// Long enough for the leader to append entries with the wrong time.
const CLOCK_JUMP_DURATION: Duration = Duration::from_millis(1500);

impl Runner {
    /// Kills the voters of one zone, a minority at most. Then some of the other voters restart, and
    /// then all of them. The cluster must serve again each time, with the zone still down.
    pub(super) async fn restart_with_zone_down(&mut self) -> Result<()> {
        let mut voters = Vec::from_iter(0..self.cluster.replica_count);
        voters.shuffle(&mut self.rng);
        let get_zone = |index: usize| &self.cluster.nodes[index].description.zone;
        let mut stopped = voters.clone();
        stopped.retain(|&index| get_zone(index) == get_zone(voters[0]));
        stopped.truncate((voters.len() - 1) / 2);
        voters.retain(|index| !stopped.contains(index));
        self.cluster.kill_nodes(&stopped).await?;
        self.workload.wait_for_progress(20).await?;

        for count in [self.rng.random_range(1..=voters.len()), voters.len()] {
            let restarted = &voters[..count];
            let event = format!("{restarted:?} restart while {stopped:?} are down");
            self.note_event(event.clone());
            match self.power_loss.is_some() && self.rng.random() {
                true => self.drop_unsynced_writes(restarted).await?,
                false => self.cluster.kill_nodes(restarted).await?,
            }
            restarted
                .iter()
                .try_for_each(|&index| self.cluster.nodes[index].restart())?;
            self.workload.wait_for_progress(30).await.context(event)?;
            self.note_event("the majority serves".into());
        }
        Ok(())
    }

    /// Reboots as many voters as the rejoin rule allows, and leaves some of them down. The cluster must
    /// serve again without those, although up to a minority of the others have old or empty disks.
    pub(super) async fn reboot_with_voters_down(&mut self) -> Result<()> {
        let voter_count = self.cluster.replica_count;
        let minority_size = (voter_count - 1) / 2;
        // From six voters on, half of an even number can admit the others, and so can all but one.
        let is_half_sufficient = voter_count >= 6 && voter_count.is_multiple_of(2);
        let partial_count = minority_size + usize::from(is_half_sufficient);
        let partial_down_count = partial_count.saturating_sub(self.rng.random_range(1..=2));
        for (rebooted_count, down_count) in [
            (partial_count, partial_down_count),
            (voter_count, usize::from(is_half_sufficient)),
        ] {
            self.cluster.heal().await?;
            self.wait_for_recovery().await?;
            let mut voters = Vec::from_iter(0..voter_count);
            voters.shuffle(&mut self.rng);
            let (down, started) = voters[..rebooted_count].split_at(down_count);
            let damaged = &started[..minority_size.min(started.len())];
            let is_rollback = self.rng.random();
            if is_rollback {
                self.save_copies(damaged)?;
                self.workload.wait_for_progress(20).await?;
            }
            let event = format!(
                "{started:?} reboot while {down:?} are down; damaged {damaged:?}, rollback: {is_rollback}"
            );
            self.note_event(event.clone());
            self.cluster.reboot_nodes(&voters[..rebooted_count]).await?;
            self.restore_directories(damaged, is_rollback).await?;
            started
                .iter()
                .try_for_each(|&index| self.cluster.nodes[index].restart())?;
            self.workload.wait_for_progress(30).await.context(event)?;
            self.note_event("the majority serves".into());
        }
        Ok(())
    }

    /// Moves the clocks of `victims`, and then those of all nodes, ahead and back. The cluster must
    /// serve again after each correction.
    pub(super) async fn jump_and_correct_clocks(&mut self, victims: &[usize]) -> Result<()> {
        let all_nodes = Vec::from_iter(0..self.cluster.nodes.len());
        let victim_sign = if self.rng.random() { 1 } else { -1 };
        for (nodes, sign) in [(victims, victim_sign), (&all_nodes, 1), (&all_nodes, -1)] {
            let minutes = CLOCK_JUMP_MINUTES.choose(&mut self.rng).expect("not empty");
            let jump = json!({"clock_offset_ms": sign * minutes * 60_000});
            let voter_count = self.cluster.replica_count;
            let jumping_count = nodes.iter().filter(|&&index| index < voter_count).count();
            // Half of an even number of voters also leaves no majority of correct clocks.
            let is_majority = 2 * jumping_count >= voter_count;
            if is_majority {
                self.clock_jumps.record_transition();
            }
            self.set_faults(nodes, jump).await?;
            sleep(CLOCK_JUMP_DURATION).await;
            self.set_faults(nodes, json!({"clock_offset_ms": 0}))
                .await?;
            let progress = self.workload.wait_for_progress(30).await;
            progress.context("the cluster does not serve although its clocks are correct")?;
            if is_majority {
                self.clock_jumps.record_transition();
            }
            self.note_event("the cluster serves".into());
        }
        Ok(())
    }
}
