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
    current_voter_urls: BTreeMap<ReplicaId, String>,
    stopped_voters: BTreeSet<ReplicaId>,
    voters: Vec<ProposedVoter<String>>,
    running_voters: BTreeSet<ReplicaId>,
}

impl WitnessCheck {
    /// Asks the proposed voters at `voter_urls` for their seeds and histories.
    pub(crate) async fn fetch_reports(
        context: &Arc<Context>,
        voter_urls: BTreeMap<ReplicaId, String>,
    ) -> Self {
        let membership = context.view.borrow().membership.clone();
        let voter_sets = membership.membership().get_joint_config();
        let current_voter_urls = BTreeMap::from_iter(
            voter_sets
                .first()
                .into_iter()
                .flatten()
                .filter_map(|replica| Some((*replica, membership.get_node(replica)?.url.clone()))),
        );
        let urls = BTreeSet::from_iter(
            voter_urls
                .values()
                .chain(current_voter_urls.values())
                .cloned(),
        );
        let mut nodes = describe_nodes(context, &urls).await;
        let stopped_voters = current_voter_urls
            .iter()
            .filter_map(|(&replica, url)| (!nodes.contains_key(url)).then_some(replica))
            .collect();
        let cluster_id = context.identity.get_cluster_id();
        nodes.retain(|_, (node, _)| node.cluster_id.or(cluster_id) == cluster_id);
        // A leaving voter may be the only one that has the last report of a stopped voter.
        for (_, details) in nodes.values() {
            context
                .member_history
                .send_modify(|own| own.merge_reports(&details.member_history));
        }
        nodes.retain(|url, (node, _)| voter_urls.get(&node.member.replica) == Some(url));
        let mut history = MemberHistory::from_membership(&membership);
        history.merge(&context.member_history.borrow());
        for (_, details) in nodes.values() {
            history.merge(&details.member_history);
        }
        let get_seed_urls = |url: &String| match nodes.get(url) {
            Some((_, details)) => &details.seed_urls[..],
            None => history
                .get_report(url)
                .map_or(&[][..], |report| &report.seed_urls),
        };
        let mut alias_urls = BTreeSet::from_iter(urls.iter().flat_map(get_seed_urls).cloned());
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
            seeds: get_seed_urls(&url).iter().map(resolve_seed).collect(),
            committed_membership: history
                .get_report(&url)
                .and_then(|report| report.committed_membership),
            url,
        });
        Self {
            memberships: history.memberships.clone(),
            current_voter_urls,
            stopped_voters,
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
                && !voter
                    .seeds
                    .values()
                    .any(|url| *url != voter.url && is_counted(url))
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
        let Some(revivable) = self.memberships.find_revivable_membership(
            &self.current_voter_urls,
            &self.voters,
            informed_voters,
        ) else {
            return Ok(());
        };
        let voter_count = self.current_voter_urls.len();
        let has_spare_voter = voter_count - self.stopped_voters.len() > voter_count / 2 + 1;
        // A refused removal cannot be its own remedy.
        let adds_voter = self.voters.len() >= voter_count;
        let advice = match revivable.cause {
            RevivalCause::MissingSeeds(_)
                if adds_voter && !has_spare_voter && !self.stopped_voters.is_empty() =>
            {
                format!(
                    "remove {} with `member remove`, or give the new node a URL that --seeds already \
                 name; a restart with other seeds would now lose the quorum",
                    format_node_ids(&self.stopped_voters)
                )
            }
            RevivalCause::MissingSeeds(replicas) if voter_count == 2 => format!(
                "replace {} with the new node and add it again with the seeds below, or, if writes \
                 may pause, {}",
                format_node_ids(&replicas),
                self.format_restart_advice(&replicas)
            ),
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
                 that URL in --seeds of every node, or remove such a voter: those disks do not wait \
                 for a URL that was removed, was a standby, or was a silent seed during the upgrade to 0.3",
                format_node_ids(&replicas).replace(", ", " or ")
            ),
        };
        Err(make_refusal(&revivable.voters, advice))
    }

    fn format_restart_advice(&self, replicas: &BTreeSet<ReplicaId>) -> String {
        let urls = Vec::from_iter(self.voters.iter().map(|voter| voter.url.as_str()));
        format!(
            "restart {} (one at a time, or their `cluster up`) with --seeds {}, or without a \
             restart set those as `seeds` in their --config files",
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
