//! Refuses a membership change after which old or empty disks could start a separate database.
//!
//! [`MembershipRecords::find_revivable_membership`] decides. This module collects its input.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tidegate_core::{Error, Result};

use crate::admin::make_precondition_error;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::member_history::MemberHistory;
use crate::rejoin::{MembershipRecords, ProposedVoter, RevivalCause};
use crate::seeds::describe_nodes;
use crate::status::format_node_ids;

/// What the voters of a proposed membership have reported.
pub(crate) struct WitnessCheck {
    memberships: MembershipRecords<String>,
    current_voters: BTreeSet<ReplicaId>,
    voters: Vec<ProposedVoter<String>>,
    running_voters: BTreeSet<ReplicaId>,
}

impl WitnessCheck {
    /// Asks the proposed voters at `voter_urls` for their seeds and histories.
    pub(crate) async fn fetch_reports(
        context: &Arc<Context>,
        voter_urls: BTreeMap<ReplicaId, String>,
    ) -> Self {
        let urls = BTreeSet::from_iter(voter_urls.values().cloned());
        let mut nodes = describe_nodes(context, &urls).await;
        let cluster_id = context.identity.get_cluster_id();
        nodes.retain(|url, (node, _)| {
            voter_urls.get(&node.member.replica) == Some(url)
                && node.cluster_id.or(cluster_id) == cluster_id
        });
        let membership = context.view.borrow().membership.clone();
        let voter_sets = membership.membership().get_joint_config();
        let mut history = MemberHistory::from_membership(&membership, None);
        history.merge(&context.member_history.borrow());
        let mut alias_urls = BTreeSet::new();
        for details in nodes.values().filter_map(|(_, details)| details.as_ref()) {
            history.merge(&details.member_history);
            alias_urls.extend(details.seed_urls.iter().cloned());
        }
        let records = history.memberships.get_records().values();
        for url in records
            .flat_map(|record| record.member_urls.values())
            .chain(&urls)
        {
            alias_urls.remove(url);
        }
        let aliases = describe_nodes(context, &alias_urls).await;
        let resolve_seed = |seed: &String| {
            let url = aliases.get(seed).map_or(seed, |(node, _)| &node.member.url);
            (seed.clone(), url.clone())
        };
        let voters = voter_urls.into_iter().map(|(replica, url)| ProposedVoter {
            replica,
            seeds: nodes
                .get(&url)
                .map_or(Some(BTreeMap::new()), |(_, details)| {
                    Some(
                        details
                            .as_ref()?
                            .seed_urls
                            .iter()
                            .map(resolve_seed)
                            .collect(),
                    )
                }),
            url,
        });
        Self {
            memberships: history.memberships,
            current_voters: voter_sets.first().cloned().unwrap_or_default(),
            voters: voters.collect(),
            running_voters: nodes
                .values()
                .map(|(node, _)| node.member.replica)
                .collect(),
        }
    }

    /// Fails if a running voter has no seed but itself, so that it would found a cluster after the loss
    /// of its disk. Two voters must name each other.
    pub(crate) fn check_peer_seeds(&self) -> Result<()> {
        let is_counted = |url: &String| {
            self.voters.len() > 2 || self.voters.iter().any(|voter| voter.url == *url)
        };
        let lacks_seed = |voter: &&ProposedVoter<String>| {
            self.running_voters.contains(&voter.replica)
                && (voter.seeds.as_ref()).is_some_and(|seeds| {
                    !seeds
                        .values()
                        .any(|url| *url != voter.url && is_counted(url))
                })
        };
        let replicas = BTreeSet::from_iter(
            self.voters
                .iter()
                .filter(lacks_seed)
                .map(|voter| voter.replica),
        );
        match replicas.is_empty() {
            true => Ok(()),
            false => Err(make_refusal(
                &replicas,
                self.format_restart_advice(&replicas),
            )),
        }
    }

    /// Fails if the change is unsafe even though every voter that has answered stores it.
    pub(crate) fn check_running_voters(&self) -> Result<()> {
        self.check_witnesses(&self.running_voters)
    }

    /// Fails if the change is unsafe while only `informed_voters` have stored it.
    pub(crate) fn check_witnesses(&self, informed_voters: &BTreeSet<ReplicaId>) -> Result<()> {
        let Some(revivable) = (self.memberships).find_revivable_membership(
            &self.current_voters,
            &self.voters,
            informed_voters,
        ) else {
            return Ok(());
        };
        let advice = match revivable.cause {
            RevivalCause::StoppedVoters(replicas) => format!(
                "start, replace or remove {}; an empty node at the same URL counts as started",
                format_node_ids(&replicas)
            ),
            RevivalCause::MissingSeeds(replicas) => format!(
                "{}, or give a new node a URL that those seeds already name",
                self.format_restart_advice(&replicas)
            ),
            RevivalCause::ReusedUrls(replicas) => format!(
                "give {} a URL that the cluster has never had, such as with another port, and list \
                 that URL in --seeds of every node: those disks do not wait for a removed URL",
                format_node_ids(&replicas).replace(", ", " or ")
            ),
        };
        Err(make_refusal(&revivable.voters, advice))
    }

    fn format_restart_advice(&self, replicas: &BTreeSet<ReplicaId>) -> String {
        let urls = Vec::from_iter(self.voters.iter().map(|voter| voter.url.as_str()));
        format!(
            "restart {} (one at a time, or their `cluster up`) with --seeds {}",
            format_node_ids(replicas),
            urls.join(",")
        )
    }
}

fn make_refusal(replicas: &BTreeSet<ReplicaId>, advice: String) -> Error {
    make_precondition_error(format!(
        "after this change, {} could start a separate database from old or empty disks; first {advice}",
        format_node_ids(replicas)
    ))
}
