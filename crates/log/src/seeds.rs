//! Refuses seeds with which a member could found or revive a separate cluster, and applies new ones.
//!
//! A node with an empty directory and no seeds founds a cluster. Nodes with disks from before a
//! growth learn of it only from a seed. [`crate::witnesses`] checks the seeds at a membership change.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use tidegate_core::Result;

use crate::admin::make_precondition_error;
use crate::context::Context;
use crate::markers::Marker;
use crate::member_history::remove_dispensable_standbys;
use crate::raft_types::StoredMembership;
use crate::state_machine::get_checkpoint_state;
use crate::transport::{NodeDescription, NodeDetails, Peer};
use crate::wal::Wal;

/// Returns the last membership in the checkpoint and `wal`. It reads all entries after the checkpoint.
pub(crate) fn read_newest_membership(
    context: &Context,
    wal: Option<&Wal>,
) -> io::Result<StoredMembership> {
    let checkpoint = get_checkpoint_state(&context.store)?;
    let logged = wal.map(|wal| wal.list_memberships(checkpoint.last_applied.next_index()));
    let newest = logged
        .transpose()?
        .and_then(|mut memberships| memberships.pop());
    Ok(newest.unwrap_or(checkpoint.membership))
}

/// Fails if the seeds name no other node, although the checkpoint and `wal` end with several voters.
pub(crate) fn check_own_seeds(context: &Context, wal: Option<&Wal>) -> io::Result<()> {
    if !context.list_peer_seeds().is_empty()
        || Marker::SoleVoter.is_present(&context.config.directory)?
    {
        return Ok(());
    }
    let membership = read_newest_membership(context, wal)?;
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

/// Makes the requested seeds current, and returns whether that has changed them.
pub(crate) fn apply_requested_seeds(context: &Context) -> bool {
    let requested = context.requested_seed_urls.borrow().clone();
    context
        .seed_urls
        .send_if_modified(|urls| std::mem::replace(urls, requested) != *urls)
}

/// Applies new seeds, and returns if that happens before the node is admitted. The caller must then
/// restart the admission without polling it again, so that no admission mixes two lists.
pub(crate) async fn follow_requested_seeds(context: &Context) {
    let mut requests = context.requested_seed_urls.subscribe();
    while !(apply_requested_seeds(context) && context.get_recovery_cause().is_some()) {
        requests
            .changed()
            .await
            .expect("the context has the sender");
    }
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
    for (_, details) in nodes.into_values() {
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
    let find_silent_seed = async |url: String| {
        let error = Peer::at_url(context, &url).describe().await.err()?;
        (!error.is_index_node()).then_some(url)
    };
    let silent_seeds = join_all(seed_urls.into_iter().map(find_silent_seed)).await;
    let mut silent_seeds = BTreeSet::from_iter(silent_seeds.into_iter().flatten());
    remove_dispensable_standbys(context, membership, &mut silent_seeds);
    if silent_seeds.is_empty() {
        return Ok(());
    }
    Err(make_precondition_error(format!(
        "the seeds {} do not answer, and may be members that were added later; start them, or \
         if they have never been voters or have been removed, remove them from the seeds of every node",
        Vec::from_iter(silent_seeds).join(", ")
    )))
}

/// Returns the nodes that answer, by the URL at which they were asked.
pub(crate) async fn describe_nodes(
    context: &Arc<Context>,
    urls: &BTreeSet<String>,
) -> BTreeMap<String, (NodeDescription, NodeDetails)> {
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
