//! Refuses seeds with which a member could found or revive a separate cluster.
//!
//! A node with an empty directory and no seeds founds a cluster. Nodes with disks from before a
//! growth learn of it only from a seed, so each needs a seed outside any minority that contains it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use tidegate_core::Result;

use crate::admin::make_precondition_error;
use crate::config::Member;
use crate::context::Context;
use crate::markers::Marker;
use crate::raft_types::StoredMembership;
use crate::state_machine::get_checkpoint_state;
use crate::status::format_node_ids;
use crate::transport::{NodeDescription, NodeDetails, Peer};
use crate::wal::Wal;

/// Fails if the seeds name no other node, although the checkpoint and `wal` end with several voters.
pub(crate) fn check_own_seeds(context: &Context, wal: Option<&Wal>) -> io::Result<()> {
    if context.iter_peer_seeds().next().is_some()
        || Marker::SoleVoter.is_present(&context.config.directory)?
    {
        return Ok(());
    }
    let checkpoint = get_checkpoint_state(&context.store)?
        .into_snapshot(None)
        .meta;
    let logged = wal.map(|wal| wal.list_memberships(checkpoint.last_log_id.next_index()));
    let membership = logged
        .transpose()?
        .and_then(|mut memberships| memberships.pop())
        .unwrap_or(checkpoint.last_membership);
    if let Some(voters) = membership.membership().get_joint_config().last()
        && voters.len() > 1
    {
        let urls = Vec::from_iter(membership.nodes().map(|(_, member)| member.url.as_str()));
        let message = format!(
            "the node has peers, so it needs --seeds, such as {}; without them it would start a \
             separate database after the loss of its disk",
            urls.join(",")
        );
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    Ok(())
}

/// Fails if the seeds of a running voter are too few for a cluster that also has `added`.
pub(crate) async fn check_seeds_for_growth(context: &Arc<Context>, added: &Member) -> Result<()> {
    let view = context.view.borrow().clone();
    let voters = view
        .list_members()
        .into_iter()
        .filter(|member| view.is_voter(member.replica));
    let voters = voters.chain([context.config.member.clone(), added.clone()]);
    let urls_by_replica = BTreeMap::from_iter(voters.map(|member| (member.replica, member.url)));
    let voter_urls = BTreeSet::from_iter(urls_by_replica.into_values());
    let running_voters = describe_nodes(context, &voter_urls).await;
    let seed_lists = Vec::from_iter(
        (running_voters.values())
            .filter_map(|(node, details)| Some((&node.member, &details.as_ref()?.seed_urls))),
    );
    let seed_urls =
        BTreeSet::from_iter(seed_lists.iter().flat_map(|(_, urls)| urls.iter().cloned()));
    let other_nodes = describe_nodes(context, &(&seed_urls - &voter_urls)).await;
    let minority_size = ((voter_urls.len() - 1) / 2).max(1);
    let min_voter_count = context.member_history.borrow().min_voter_count;
    // Unless an earlier set of voters becomes a minority, any seed suffices: it prevents founding.
    let has_old_minority = min_voter_count <= Some(minority_size);
    let required_count = if has_old_minority { minority_size } else { 1 };
    let resolve_seed = |url: &String| {
        let node = running_voters.get(url).or(other_nodes.get(url));
        let advertised_url = node.map(|(node, _)| node.member.url.clone());
        match has_old_minority {
            // Only a voter is certain to learn of this change.
            true => advertised_url.filter(|url| voter_urls.contains(url)),
            false => advertised_url.or_else(|| Some(url.clone())),
        }
    };
    let has_too_few = |(member, urls): &&(&Member, &Vec<String>)| {
        let peers = urls
            .iter()
            .filter_map(resolve_seed)
            .filter(|url| *url != member.url);
        BTreeSet::from_iter(peers).len() < required_count
    };
    let replicas = BTreeSet::from_iter(
        seed_lists
            .iter()
            .filter(has_too_few)
            .map(|(member, _)| member.replica),
    );
    if replicas.is_empty() {
        return Ok(());
    }
    Err(make_precondition_error(format!(
        "with {} voters, the seeds of each must name at least {required_count} of the running \
         others, or an old or empty disk could start a separate database; first restart {} with --seeds {}",
        voter_urls.len(),
        format_node_ids(&replicas),
        Vec::from_iter(voter_urls.iter().map(String::as_str)).join(",")
    )))
}

/// Fails if a seed of `participants` is silent, and may belong to a successor of `membership`.
pub(crate) async fn check_seeds_for_recovery(
    context: &Arc<Context>,
    participants: &[&NodeDescription],
    membership: &StoredMembership,
) -> Result<()> {
    let urls = BTreeSet::from_iter(participants.iter().map(|node| node.member.url.clone()));
    let nodes = describe_nodes(context, &urls).await;
    let mut seed_urls = BTreeSet::new();
    for details in nodes.into_values().filter_map(|(_, details)| details) {
        seed_urls.extend(details.seed_urls);
    }
    for voter in membership
        .voter_ids()
        .filter_map(|replica| membership.get_node(&replica))
    {
        seed_urls.remove(&voter.url);
    }
    seed_urls.retain(|url| {
        !context
            .member_history
            .borrow()
            .is_redundant_seed(url, membership)
    });
    let running_seeds = describe_nodes(context, &seed_urls).await;
    seed_urls.retain(|url| !running_seeds.contains_key(url));
    if seed_urls.is_empty() {
        return Ok(());
    }
    Err(make_precondition_error(format!(
        "the seeds {} do not answer, and may be members that were added later; start them, or \
         if they are not members, remove them from --seeds of every node and restart it",
        Vec::from_iter(seed_urls).join(", ")
    )))
}

/// Returns the nodes that answer, by the URL at which they were asked.
async fn describe_nodes(
    context: &Arc<Context>,
    urls: &BTreeSet<String>,
) -> BTreeMap<String, (NodeDescription, Option<NodeDetails>)> {
    let describe = async |url: &String| {
        let node = Peer::at_url(context, url).describe_with_details().await;
        Some((url.clone(), node.ok()?))
    };
    join_all(urls.iter().map(describe))
        .await
        .into_iter()
        .flatten()
        .collect()
}
