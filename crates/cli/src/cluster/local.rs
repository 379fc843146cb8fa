//! A cluster of child processes on this machine.

use std::ffi::OsString;
use std::fs::File;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tidegate_client::CredentialArgs;
use tokio::process::{Child, Command};
use tokio::time::Instant;

use super::{NodeSpec, POLL_INTERVAL, found_cluster};
use crate::admin_client::{AdminClient, Unreachable};
use crate::shards::wait_until_settled;

/// A node saves its indexes when it stops. After this time it is killed, which loses no write.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a cluster whose majority is ready waits for the other nodes.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(15);
const SHARD_TIMEOUT: Duration = Duration::from_secs(60);

/// The processes of a cluster. Dropping it kills them.
#[derive(Default)]
pub struct LocalCluster {
    pub nodes: Vec<NodeSpec>,
    children: Vec<Child>,
}

impl LocalCluster {
    /// Starts `nodes`, without the environment variables `removed_variables`.
    pub fn spawn_nodes(
        &mut self,
        nodes: Vec<NodeSpec>,
        removed_variables: &[OsString],
    ) -> anyhow::Result<()> {
        for mut node in nodes {
            let log = File::options()
                .create(true)
                .append(true)
                .open(&node.log_file);
            let log = log.with_context(|| format!("cannot open {:?}", node.log_file))?;
            let mut command = Command::new(&node.command[0]);
            for variable in removed_variables {
                command.env_remove(variable);
            }
            let child = command
                .args(&node.command[1..])
                .stdin(Stdio::null())
                .stdout(log.try_clone()?)
                .stderr(log)
                .kill_on_drop(true)
                .spawn()
                .with_context(|| format!("cannot start {}", node.id))?;
            node.pid = child.id().context("a running child has a process id")?;
            self.nodes.push(node);
            self.children.push(child);
        }
        Ok(())
    }

    pub fn get_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Founds the cluster if `is_new`, and waits until it accepts writes. Fails if a node stops.
    pub async fn start(
        &mut self,
        is_new: bool,
        credentials: &CredentialArgs,
    ) -> anyhow::Result<()> {
        let urls = self.get_urls();
        let start = async {
            if is_new {
                found_cluster(&urls, credentials).await?;
            }
            wait_until_ready(&urls, credentials).await
        };
        self.fail_on_exit(start).await
    }

    /// Starts the index `nodes`, and waits until their shards serve. Fails if a node stops.
    pub async fn start_index_nodes(
        &mut self,
        nodes: Vec<NodeSpec>,
        credentials: &CredentialArgs,
    ) -> anyhow::Result<()> {
        let (client, node_count) = (
            AdminClient::new(&self.nodes[0].url, credentials)?,
            nodes.len(),
        );
        self.spawn_nodes(nodes, &[])?;
        let wait = wait_until_settled(&client, node_count);
        // Shards that take long to rebuild must not keep `cluster.json` from a restarted cluster.
        let wait = async {
            tokio::time::timeout(SHARD_TIMEOUT, wait)
                .await
                .unwrap_or(Ok(()))
        };
        self.fail_on_exit(wait).await
    }

    async fn fail_on_exit(
        &mut self,
        task: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<()> {
        tokio::select! {
            result = task => result,
            exit = self.wait_for_exit() => {
                let (node, status) = exit?;
                Err(node.describe_exit(status))
            }
        }
    }

    /// Reaps the next node that stops. Never returns once all have stopped.
    pub async fn wait_for_exit(&mut self) -> anyhow::Result<(&NodeSpec, ExitStatus)> {
        let exits: Vec<_> = (self.nodes.iter().zip(&mut self.children))
            .filter(|(_, child)| child.id().is_some())
            .map(|(node, child)| Box::pin(async move { Ok((node, child.wait().await?)) }))
            .collect();
        if exits.is_empty() {
            return std::future::pending().await;
        }
        select_all(exits).await.0
    }

    /// Sends `signal` to the node at `index`, unless it has been reaped.
    pub fn send_signal(&self, index: usize, signal: Signal) -> anyhow::Result<()> {
        if let Some(pid) = self.children[index]
            .id()
            .and_then(|id| Pid::from_raw(id as i32))
        {
            kill_process(pid, signal)?;
        }
        Ok(())
    }

    /// Stops all nodes, paused ones too, and waits for them.
    pub async fn stop(&mut self) -> anyhow::Result<()> {
        for index in 0..self.children.len() {
            self.send_signal(index, Signal::TERM)?;
            self.send_signal(index, Signal::CONT)?;
        }
        let exits = join_all(self.children.iter_mut().map(Child::wait));
        if tokio::time::timeout(STOP_TIMEOUT, exits).await.is_err() {
            for child in self
                .children
                .iter_mut()
                .filter(|child| child.id().is_some())
            {
                child.kill().await?;
            }
        }
        Ok(())
    }
}

async fn wait_until_ready(urls: &[String], credentials: &CredentialArgs) -> anyhow::Result<()> {
    let create_client = |url: &String| AdminClient::new(url, credentials);
    let clients: Vec<_> = urls.iter().map(create_client).collect::<Result<_, _>>()?;
    let mut deadline = None;
    loop {
        let mut ready_count = 0;
        for status in join_all(clients.iter().map(AdminClient::get_status)).await {
            match status {
                Ok(status) => {
                    let is_ready = status.is_ready && status.is_voter && status.leader_id.is_some();
                    ready_count += usize::from(is_ready);
                }
                Err(error) if error.is::<Unreachable>() => {}
                Err(error) => return Err(error),
            }
        }
        if ready_count > urls.len() / 2 {
            let deadline = *deadline.get_or_insert(Instant::now() + MINORITY_TIMEOUT);
            if ready_count == urls.len() || Instant::now() > deadline {
                return Ok(());
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
