//! Refuses seeds with which a member could found or revive a separate cluster.
//!
//! A node with an empty directory and no seeds founds a cluster. Nodes with disks from before a
//! growth learn of it only from a seed, so each needs a seed outside any minority that contains it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use tidegate_core::Result;

use crate::admin::make_precondition_error;
use crate::config::Member;
use crate::context::Context;
use crate::state_machine::get_checkpoint_state;
use crate::status::format_node_ids;
use crate::transport::{NodeDescription, NodeDetails, Peer};

/// Fails if this node has no seeds, although its checkpoint names other voters.
pub(crate) fn check_own_seeds(context: &Context) -> io::Result<()> {
    let membership = get_checkpoint_state(&context.store)?
        .into_snapshot(None)
        .meta
        .last_membership;
    if context.config.seed_urls.is_empty()
        && let Some(voters) = membership.membership().get_joint_config().last()
        && voters.len() > 1
        && !crate::is_sole_copy(&context.config.directory)?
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

    // A seed counts if it will know of this change, or if its silence keeps an old disk waiting.
    let resolve_seed = |url: &String| match running_voters.get(url).or(other_nodes.get(url)) {
        Some((node, _)) => (voter_urls.contains(&node.member.url)
            || node.cluster_id == context.identity.get_cluster_id())
        .then(|| node.member.url.clone()),
        None => (!voter_urls.contains(url)).then(|| url.clone()),
    };
    let required_count = ((voter_urls.len() - 1) / 2).max(1);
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
