//! Keeps connections to the nodes of one cluster, although another cluster can reuse an address.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;

/// How long the first answer of a seed waits for those of the other seeds.
const SEED_TIMEOUT: Duration = Duration::from_millis(300);

/// The cluster to whose nodes some connections send requests. Clones share it.
#[derive(Clone)]
pub struct ClusterBinding {
    source: Source,
    is_cluster_required: bool,
}

#[derive(Clone)]
enum Source {
    Seeds(Arc<watch::Sender<SeedState>>),
    Node(Arc<dyn Fn() -> Option<u64> + Send + Sync>),
}

struct SeedState {
    cluster_id: Option<u64>,
    /// Whether `cluster_id` is from an earlier process, and no node has reported it since.
    is_provisional: bool,
    seed_count: usize,
    /// The last cluster that was found at each URL that has been tried.
    reports: Vec<(String, Option<u64>)>,
}

impl SeedState {
    fn is_bound(&self) -> bool {
        self.cluster_id.is_some() && !self.is_provisional
    }

    fn record_report(&mut self, url: &str, reported_id: Option<u64>) {
        match self.reports.iter_mut().find(|(other, _)| other == url) {
            Some((_, id)) => *id = reported_id.or(*id),
            None => self.reports.push((url.to_owned(), reported_id)),
        }
        let is_unanimous = self
            .find_most_frequent_id()
            .is_some_and(|(_, count)| count == self.seed_count);
        if self.is_provisional
            && reported_id.is_some()
            && (reported_id == self.cluster_id || is_unanimous)
        {
            (self.cluster_id, self.is_provisional) = (reported_id, false);
        }
    }

    /// Returns the most frequently reported id and its count, unless another is as frequent.
    fn find_most_frequent_id(&self) -> Option<(u64, usize)> {
        let ids = self.reports.iter().filter_map(|(_, id)| *id);
        let counts = ids
            .clone()
            .map(|id| (id, ids.clone().filter(|other| *other == id).count()));
        let (id, count) = counts.clone().max_by_key(|&(_, count)| count)?;
        counts
            .filter(|other| other.1 == count)
            .all(|other| other.0 == id)
            .then_some((id, count))
    }

    fn is_decided(&self) -> bool {
        self.cluster_id.is_some()
            || self.reports.len() >= self.seed_count
            || self
                .find_most_frequent_id()
                .is_some_and(|(_, count)| 2 * count > self.seed_count)
    }
}

impl ClusterBinding {
    /// Binds to the cluster of most of the nodes at `seed_urls` that answer. Given `previous_id`,
    /// it binds to another cluster only if that answers at all of them.
    pub fn from_seeds(seed_urls: &[String], previous_id: Option<u64>) -> Self {
        let state = SeedState {
            cluster_id: previous_id,
            is_provisional: previous_id.is_some(),
            seed_count: BTreeSet::from_iter(seed_urls.iter().map(|url| url.trim_end_matches('/')))
                .len(),
            reports: Vec::new(),
        };
        Self {
            source: Source::Seeds(Arc::new(watch::Sender::new(state))),
            is_cluster_required: false,
        }
    }

    /// Binds to the cluster of a node. While `get_cluster_id` returns `None`, any node is accepted.
    pub fn from_node(get_cluster_id: impl Fn() -> Option<u64> + Send + Sync + 'static) -> Self {
        Self {
            source: Source::Node(Arc::new(get_cluster_id)),
            is_cluster_required: false,
        }
    }

    /// Accepts no node while the cluster is unknown, and never moves on to one that replaces it.
    pub fn require_cluster(mut self) -> Self {
        self.is_cluster_required = true;
        self
    }

    /// Returns the id of the cluster, once it is known.
    pub fn get_cluster_id(&self) -> Option<u64> {
        match &self.source {
            Source::Seeds(state) => state.borrow().cluster_id,
            Source::Node(get_cluster_id) => get_cluster_id(),
        }
    }

    /// Records the cluster of the node at `url`, or `None` if it has none or is unreachable. Given
    /// an id, it returns once the seeds have selected a cluster or are tied.
    pub(crate) async fn record_report(&self, url: &str, reported_id: Option<u64>) {
        let state = match &self.source {
            Source::Seeds(state) if !state.borrow().is_bound() => state,
            _ => return,
        };
        state.send_modify(|state| state.record_report(url.trim_end_matches('/'), reported_id));
        if reported_id.is_some() {
            let mut receiver = state.subscribe();
            // After the timeout, the seeds that have answered decide.
            drop(
                tokio::time::timeout(SEED_TIMEOUT, receiver.wait_for(SeedState::is_decided)).await,
            );
            state.send_modify(|state| {
                let most_frequent_id = state.find_most_frequent_id().map(|(id, _)| id);
                state.cluster_id = state.cluster_id.or(most_frequent_id);
            });
        }
    }

    /// Moves an application's client to the cluster `cluster_id`. That of a node stays.
    pub(crate) fn replace_cluster(&self, cluster_id: u64) {
        if let Source::Seeds(state) = &self.source
            && !self.is_cluster_required
        {
            state.send_modify(|state| state.cluster_id = Some(cluster_id));
        }
    }

    /// Returns why a node that reports `reported_id` must get no request.
    pub(crate) fn check_node(&self, reported_id: Option<u64>) -> Result<(), String> {
        let is_provisional =
            || matches!(&self.source, Source::Seeds(state) if state.borrow().is_provisional);
        match (self.get_cluster_id(), reported_id) {
            (None, Some(reported)) if matches!(self.source, Source::Seeds(_)) => Err(format!(
                "it belongs to cluster {reported:016x}, and as many of the given URLs belong to another cluster"
            )),
            (Some(expected), Some(reported)) if expected != reported && is_provisional() => {
                Err(format!(
                    "it belongs to cluster {reported:016x}, but this node's data directory to cluster \
                 {expected:016x}; to join without an answer from every seed, restart with an empty directory"
                ))
            }
            (None, _) if self.is_cluster_required => {
                Err("this node has not joined a cluster yet".to_owned())
            }
            (Some(expected), None) => Err(format!("it has not joined cluster {expected:016x}")),
            (Some(expected), Some(reported)) if expected != reported => Err(format!(
                "it belongs to cluster {reported:016x}, not to cluster {expected:016x}"
            )),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn most_of_the_answering_seeds_decide_the_cluster() {
        let urls = ["a", "b", "c"].map(str::to_owned);
        for (reports, expected) in [
            (&[Some(8), Some(7), Some(7)][..], 7),
            (&[Some(8), None, None], 8),
            (&[Some(8)], 8),
        ] {
            let binding = ClusterBinding::from_seeds(&urls, None);
            let reports = urls.iter().zip(reports);
            join_all(reports.map(|(url, &id)| binding.record_report(url, id))).await;
            assert_eq!(binding.get_cluster_id(), Some(expected));
        }
    }

    #[tokio::test]
    async fn only_all_seeds_together_replace_the_previous_cluster() {
        let urls = ["a", "b"].map(str::to_owned);
        for (reports, expected) in [
            ([Some(8), None], 7),
            ([Some(8), Some(7)], 7),
            ([Some(8), Some(8)], 8),
        ] {
            let binding = ClusterBinding::from_seeds(&urls, Some(7));
            for (url, id) in urls.iter().zip(reports).cycle().take(4) {
                binding.record_report(url, id).await;
            }
            assert_eq!(binding.get_cluster_id(), Some(expected));
        }
    }

    #[tokio::test]
    async fn tied_seeds_select_no_cluster() {
        let binding = ClusterBinding::from_seeds(&["a", "b"].map(str::to_owned), None);
        let reports = [("a", Some(8)), ("b", Some(7)), ("b", None), ("a", Some(8))];
        join_all(reports.map(|(url, id)| binding.record_report(url, id))).await;
        assert!(binding.check_node(Some(7)).is_err() && binding.check_node(Some(8)).is_err());
    }
}
