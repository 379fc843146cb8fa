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
        let replica = replicas.max().unwrap_or(0) + 1;
        let seed_urls = Vec::from_iter(self.nodes.iter().map(|node| node.endpoint.get_url()));
        let mut ports = self
            .ports
            .clone()
            .cycle()
            .skip(replica as usize)
            .take(self.ports.len());
        let port = ports
            .find(|port| {
                seed_urls
                    .iter()
                    .all(|url| !url.ends_with(&format!(":{port}")))
            })
            .context("the cluster's ports are all in use")?;
        self.nodes[index].start_successor(replica, port, &seed_urls)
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

    /// Repeats a request, at one remaining node after another, until it succeeds.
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
        let mut indexes = (0..self.nodes.len())
            .filter(|&index| Some(index) != leaving)
            .cycle();
        wait_until(&format!("{method} {path}"), async || {
            let endpoint = &self.nodes[indexes.next().context("no node remains")?].endpoint;
            match endpoint
                .send_json(method.clone(), &path, body.clone(), PROGRESS_TIMEOUT)
                .await
            {
                Ok(Reply::Success(_)) => Ok(()),
                other => bail!("{other:?}"),
            }
        })
        .await
    }
}
