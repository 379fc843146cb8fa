//! Measures for how long each member has been unable to take entries.
//!
//! Every node does so, so that a new leader does not start again. Time counts only while the node
//! has a leader, whose heartbeats carry all reports: an outage of the cluster makes nobody absent.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::config::ReplicaId;
use crate::context::Context;
use crate::host::sleep_until_next_period;

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Absences {
    /// Checks add to the times, so a pause of this process does not.
    times: Mutex<BTreeMap<ReplicaId, Duration>>,
}

/// Returns the members that have taken no entries for the member timeout, the longest absent first.
pub(super) fn list_absent_members(context: &Context) -> Vec<ReplicaId> {
    let mut times = Vec::from_iter(context.absences.times.lock().clone());
    times.retain(|&(_, time)| time >= context.config.member_timeout);
    times.sort_by_key(|&(_, time)| std::cmp::Reverse(time));
    times.into_iter().map(|(replica, _)| replica).collect()
}

/// See [`crate::ReplicatedLog::is_member_lost`].
pub(crate) fn is_lost(context: &Context, replica: ReplicaId) -> bool {
    list_absent_members(context).contains(&replica) && !context.gossip.is_reporting(replica)
}

/// Keeps `context.absences` current for as long as the log runs.
pub(crate) async fn measure_absences(context: Arc<Context>) {
    loop {
        sleep_until_next_period(CHECK_INTERVAL).await;
        let view = context.view.borrow().clone();
        let members = view.membership.nodes().map(|(&replica, _)| replica);
        let absent_members = Vec::from_iter(members.filter(|&replica| {
            replica != context.get_replica() && !context.gossip.is_running_log(replica)
        }));
        let mut times = context.absences.times.lock();
        times.retain(|replica, _| absent_members.contains(replica));
        if view.leader.is_some() {
            for replica in absent_members {
                *times.entry(replica).or_default() += CHECK_INTERVAL;
            }
        }
    }
}
