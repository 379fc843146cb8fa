//! Membership changes of a local cluster, through the admin interface.

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};

use super::{LocalCluster, Node};
use crate::transport::{Method, Reply};
use crate::wait::{PROGRESS_TIMEOUT, wait_until};

const MEMBERS_PATH: &str = "/v1/cluster/members";

impl LocalCluster {
    /// Starts a node with an unused replica number, in the zone of the node at `index`.
    pub fn start_spare_node(&self, index: usize) -> Result<Node> {
        let replicas = self.nodes.iter().map(|node| node.description.replica);
        let replica = (replicas.max().unwrap_or(0) + 1).max(self.next_replica);
        let port = self.find_spare_port(replica)?;
        self.nodes[index].start_successor(replica, port, &self.list_seed_urls())
    }

    pub(super) fn list_seed_urls(&self) -> Vec<&str> {
        let log_nodes = self.nodes[..self.replica_count].iter();
        log_nodes.map(|node| node.endpoint.get_url()).collect()
    }

    /// Returns an unused port. Rising values of `offset` delay the reuse of a removed node's port.
    pub(super) fn find_spare_port(&self, offset: u32) -> Result<u16> {
        let is_unused = |port: &u16| {
            let suffix = format!(":{port}");
            self.nodes
                .iter()
                .all(|node| !node.description.url.ends_with(&suffix))
        };
        let ports = &self.reservation.ports;
        let candidates = ports.clone().cycle().skip(offset as usize);
        candidates
            .take(ports.len())
            .find(is_unused)
            .context("the cluster's ports are all in use")
    }

    /// Puts `node` at `index`, and gives the index nodes the present log nodes as seeds.
    pub fn replace_node(&mut self, index: usize, node: Node) -> Result<()> {
        self.nodes[index] = node;
        let seeds = self.list_seed_urls().join(",");
        self.nodes[self.replica_count..]
            .iter_mut()
            .try_for_each(|node| node.description.set_flag("--seeds", seeds.clone()))
    }

    /// Appends `node`, which has become a voter, to the log nodes.
    pub fn insert_log_node(&mut self, node: Node) {
        self.nodes.insert(self.replica_count, node);
        self.replica_count += 1;
    }

    /// Stops the log node at `index`, which is no voter any more, and removes it from [`Self::nodes`].
    pub async fn retire_log_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].kill().await?;
        self.check_logs()?;
        let node = self.nodes.remove(index);
        self.next_replica = self.next_replica.max(node.description.replica + 1);
        self.replica_count -= 1;
        Ok(())
    }

    /// Restarts the node at `index` with the present log nodes as seeds.
    pub async fn update_seeds(&mut self, index: usize) -> Result<()> {
        let seeds = self.list_seed_urls().join(",");
        self.restart_with_seeds(index, seeds).await
    }

    /// Restarts the node at `index` with `seeds` as the value of `--seeds`.
    pub async fn restart_with_seeds(&mut self, index: usize, seeds: String) -> Result<()> {
        let node = &mut self.nodes[index];
        node.terminate().await?;
        node.description.set_flag("--seeds", seeds)?;
        node.restart()?;
        self.wait_until_healthy().await
    }

    /// Returns the indexes of the log nodes, from the earliest member to the latest.
    pub fn list_indexes_by_age(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.replica_count);
        indexes.sort_by_key(|&index| self.nodes[index].description.replica);
        indexes
    }

    /// Makes `node` a voter.
    pub async fn add_member(&self, node: &Node) -> Result<()> {
        self.change_membership(Method::POST, None, json!({"url": node.description.url}))
            .await
    }

    /// Removes the node at `index` from the membership. It stays in [`Self::nodes`].
    pub async fn remove_member(&self, index: usize) -> Result<()> {
        self.change_membership(Method::DELETE, Some(index), Value::Null)
            .await
    }

    /// Exchanges the node at `index` for `node` in one step.
    pub async fn replace_member(&self, index: usize, node: &Node) -> Result<()> {
        self.change_membership(
            Method::PUT,
            Some(index),
            json!({"url": node.description.url}),
        )
        .await
    }

    async fn change_membership(
        &self,
        method: Method,
        leaving: Option<usize>,
        body: Value,
    ) -> Result<()> {
        let path = match leaving {
            Some(index) => format!("{MEMBERS_PATH}/{}", self.nodes[index].description.id),
            None => MEMBERS_PATH.to_owned(),
        };
        self.send_admin_request(method, &path, body, leaving).await
    }

    /// Repeats a request, at one running node after another, until it succeeds.
    pub(crate) async fn send_admin_request(
        &self,
        method: Method,
        path: &str,
        body: Value,
        leaving: Option<usize>,
    ) -> Result<()> {
        let mut indexes = (0..self.nodes.len())
            .filter(|&index| Some(index) != leaving && self.nodes[index].is_running())
            .cycle();
        let mut attempt_count = 0;
        wait_until(&format!("{method} {path}"), async || {
            attempt_count += 1;
            // An attempt whose outcome was unknown may have removed the node.
            let may_be_removed = leaving.is_some() && attempt_count > 1;
            let endpoint = &self.nodes[indexes.next().context("no node remains")?].endpoint;
            match endpoint
                .send_json(method.clone(), path, body.clone(), PROGRESS_TIMEOUT)
                .await
            {
                Ok(Reply::Success(_)) => Ok(()),
                Ok(Reply::Error(error)) if may_be_removed && error["code"] == "NOT_FOUND" => Ok(()),
                other => bail!("{other:?}"),
            }
        })
        .await
    }
}
