//! The leader's exchange of an absent voter for a standby of its zone.
//!
//! The exchange is an ordinary [change of membership](crate::membership) with all of its checks, except
//! that the absent voter stays as a standby. If it returns, it therefore rejoins as after any
//! restart, and no membership knows its URL as removed, which would keep it from being a witness.
//!
//! A recovery after a reboot can do without only a few standbys, so the leader removes the absent ones
//! beyond that number.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidegate_core::{ClusterVersion, Error, Result};
use tokio::time::{Instant, sleep, timeout};

use super::absence::{CHECK_INTERVAL, list_absent_members};
use super::{EVICTED_KEY_PREFIX, format_evicted_key};
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::membership::{
    ReplacedVoter, change_membership, prepare_change, remove_nonvoting_member,
};
use crate::metadata::set_metadata;
use crate::rejoin::count_dispensable_standbys;
use crate::transport::MembershipChange;
use crate::view::ClusterView;

const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A standby that is ready needs no longer to show that it has the log.
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(15);
const METADATA_TIMEOUT: Duration = Duration::from_secs(5);

/// Replaces absent voters, one at a time, and removes absent standbys, while this node leads.
pub(crate) async fn replace_absent_members(context: &Arc<Context>, consensus: &Arc<Consensus>) {
    let is_leader = |view: &ClusterView| view.leader == Some(context.get_replica());
    let mut observed_membership = (None, Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        let view = context.wait_for_view(is_leader).await;
        if context.required_version.get() < ClusterVersion::V5 {
            continue;
        }
        if observed_membership.0 != *view.membership.log_id() {
            observed_membership = (*view.membership.log_id(), Instant::now());
        }
        let absent_members = list_absent_members(context);
        let mut has_failed = false;
        let membership_age = observed_membership.1.elapsed();
        for (voter, standby) in plan_replacements(context, &view, &absent_members, membership_age) {
            let result = replace_voter(context, consensus, voter, standby).await;
            let (voter, standby) = (format_node_id(voter), format_node_id(standby.replica));
            has_failed = result.is_err();
            match result {
                Ok(()) => tracing::warn!(voter, standby, "replaced a voter with a standby"),
                Err(error) => tracing::warn!(voter, standby, %error, "cannot replace a voter"),
            }
            if !has_failed || context.view.borrow().membership != view.membership {
                break;
            }
        }
        if has_failed && let Err(error) = undo_replacement(context, consensus).await {
            tracing::warn!(%error, "cannot undo an unfinished replacement");
        }
        if let Err(error) = evict_standby(context, consensus, &absent_members).await {
            tracing::warn!(%error, "cannot remove an absent standby");
            has_failed = true;
        }
        if has_failed {
            sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns each voter that is due, with the standby that should take its vote.
fn plan_replacements<'a>(
    context: &Context,
    view: &'a ClusterView,
    absent_members: &[ReplicaId],
    membership_age: Duration,
) -> Vec<(ReplicaId, &'a Member)> {
    match &view.membership.membership().get_joint_config()[..] {
        [voters] => {
            let ready_standbys = context.gossip.list_ready_standbys();
            let find_standby = |&voter: &ReplicaId| {
                let zone = &view.get_member(voter)?.zone;
                let mut standbys = ready_standbys.iter().filter_map(|&s| view.get_member(s));
                Some((voter, standbys.find(|standby| standby.zone == *zone)?))
            };
            let absent_voters = absent_members.iter().filter(|&r| voters.contains(r));
            absent_voters.filter_map(find_standby).collect()
        }
        // A leader was lost during a replacement. An operator has the member timeout to repeat one.
        [old, new] => {
            let is_due = |voter: &ReplicaId| {
                absent_members.contains(voter) || membership_age >= context.config.member_timeout
            };
            let voter = find_sole_difference(old, new).filter(is_due);
            let standby = find_sole_difference(new, old).and_then(|s| view.get_member(s));
            Vec::from_iter(voter.zip(standby))
        }
        _ => Vec::new(),
    }
}

fn find_sole_difference(
    first: &BTreeSet<ReplicaId>,
    second: &BTreeSet<ReplicaId>,
) -> Option<ReplicaId> {
    let mut difference = first.difference(second).copied();
    difference.next().filter(|_| difference.next().is_none())
}

async fn replace_voter(
    context: &Arc<Context>,
    consensus: &Arc<Consensus>,
    replica: ReplicaId,
    standby: &Member,
) -> Result<()> {
    let url = standby.url.clone();
    let change = MembershipChange::Replace { replica, url };
    let preparation = prepare_change(context, consensus, change.clone());
    let prepared = timeout(PREPARATION_TIMEOUT, preparation).await;
    prepared.map_err(|_| {
        Error::unavailable(format!(
            "the standby has not caught up within {PREPARATION_TIMEOUT:?}"
        ))
    })??;
    let (context, consensus) = (context.clone(), consensus.clone());
    change_membership(context, consensus, change, ReplacedVoter::BecomesStandby).await
}

/// Gives the vote of an unfinished replacement back, if its voter has returned. Another voter may have
/// stopped meanwhile, whom the final entry needs as a witness, and who cannot be replaced before that.
async fn undo_replacement(context: &Arc<Context>, consensus: &Arc<Consensus>) -> Result<()> {
    let membership = context.view.borrow().membership.clone();
    let has_returned =
        |voter: ReplicaId| voter == context.get_replica() || context.gossip.is_running_log(voter);
    if let [old, new] = &membership.membership().get_joint_config()[..]
        && find_sole_difference(old, new).is_some_and(has_returned)
        && let Some(replica) = find_sole_difference(new, old)
    {
        let (context, consensus) = (context.clone(), consensus.clone());
        let change = MembershipChange::Remove { replica };
        change_membership(context, consensus, change, ReplacedVoter::BecomesStandby).await?;
    }
    Ok(())
}

/// Removes the longest absent standby if a recovery would wait for it, and forgets the evictions of
/// standbys that have returned.
async fn evict_standby(
    context: &Arc<Context>,
    consensus: &Consensus,
    absent_members: &[ReplicaId],
) -> Result<()> {
    let view = context.view.borrow().clone();
    let deadline = std::time::Instant::now() + METADATA_TIMEOUT;
    let find_returned_key = || {
        let snapshot = context.store.pin_latest();
        let mut keys = snapshot.list_metadata().map(|(key, _)| key);
        let has_returned = |url| {
            (view.membership.nodes())
                .any(|(&r, member)| member.url == url && context.gossip.is_running_log(r))
        };
        keys.find(|key| {
            key.strip_prefix(EVICTED_KEY_PREFIX)
                .is_some_and(has_returned)
        })
        .map(str::to_owned)
    };
    if let Some(key) = find_returned_key() {
        set_metadata(context, &key, None, deadline).await?;
    }
    let voter_sets = view.membership.membership().get_joint_config();
    let absent_standbys = absent_members.iter().filter(|&&r| !view.is_voter(r));
    // A node that answers blocks no recovery, and its status must show why it takes no entries.
    let silent_standbys = absent_standbys.filter(|&&r| !context.gossip.is_reporting(r));
    let silent_standbys = Vec::from_iter(silent_standbys.filter_map(|&r| view.get_member(r)));
    if voter_sets.len() == 1 && silent_standbys.len() > count_dispensable_standbys(voter_sets) {
        let standby = silent_standbys[0];
        let key = format_evicted_key(&standby.url);
        set_metadata(context, &key, Some(&[]), deadline).await?;
        remove_nonvoting_member(context, consensus, standby.replica).await?;
        let standby = format_node_id(standby.replica);
        tracing::warn!(standby, "removed an absent standby, which may return");
    }
    Ok(())
}
