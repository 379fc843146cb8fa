//! A cluster of child processes on this machine.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use tidegate_client::CredentialArgs;
use tokio::process::{Child, Command};
use tokio::time::{Instant, timeout, timeout_at};

use super::readiness::ReadinessMonitor;
use super::up::print_line;
use super::{NodeSpec, found_cluster};
use crate::shards::wait_until_settled;

/// A node saves its indexes when it stops. After this time it is killed, which loses no write.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
const SHARD_TIMEOUT: Duration = Duration::from_secs(60);
/// A request to a killed node fails before its exit is reported.
const EXIT_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The processes of a cluster. Dropping it kills them.
#[derive(Default)]
pub struct LocalCluster {
    pub nodes: Vec<NodeSpec>,
    children: Vec<Child>,
    /// The command of each node that has been started only once, by its id.
    restart_commands: HashMap<String, Command>,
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
            self.restart_commands.insert(node.id.clone(), command);
            self.nodes.push(node);
            self.children.push(child);
        }
        Ok(())
    }

    pub fn get_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Founds the cluster if `is_new`, waits until it accepts writes, and returns the URLs of the
    /// ready members. A restart fails if no majority remains.
    pub async fn start(
        &mut self,
        is_new: bool,
        credentials: &CredentialArgs,
    ) -> anyhow::Result<Vec<String>> {
        let urls = self.get_urls();
        let standbys = self.nodes.iter().filter(|node| node.is_standby);
        let standby_urls = Vec::from_iter(standbys.map(|node| node.url.clone()));
        if is_new {
            let founders = self.nodes.iter().filter(|node| !node.is_standby);
            let founder_urls = Vec::from_iter(founders.map(|node| node.url.clone()));
            let start = async || {
                found_cluster(&founder_urls, credentials).await?;
                ReadinessMonitor::new(&urls, &standby_urls, credentials)
                    .wait_for_members()
                    .await
            };
            return self.run_founding_step(start).await;
        }
        let mut readiness = ReadinessMonitor::new(&urls, &standby_urls, credentials);
        loop {
            tokio::select! {
                result = readiness.wait_for_members() => return result,
                exit = self.report_exit() => {
                    let (node, status) = exit?;
                    readiness.record_exit(&node.url, node.describe_exit(status));
                }
            }
        }
    }

    /// Starts the index `nodes`, and waits until one of `log_urls` reports that their shards serve.
    pub async fn start_index_nodes(
        &mut self,
        nodes: Vec<NodeSpec>,
        is_new: bool,
        log_urls: &[String],
        credentials: &CredentialArgs,
    ) -> anyhow::Result<()> {
        let (first_index, deadline) = (self.nodes.len(), Instant::now() + SHARD_TIMEOUT);
        self.spawn_nodes(nodes, &[])?;
        loop {
            let running_count = self.children[first_index..]
                .iter()
                .filter_map(Child::id)
                .count();
            let wait = async || {
                let wait = wait_until_settled(log_urls, credentials, running_count);
                // Shards that take long to rebuild must not keep `cluster.json` from a restarted cluster.
                timeout_at(deadline, wait).await.unwrap_or(Ok(()))
            };
            if is_new {
                return self.run_founding_step(wait).await;
            }
            tokio::select! {
                result = wait() => return result,
                exit = self.report_exit() => exit?,
            };
        }
    }

    /// Reaps the next node that stops, and prints its id.
    pub async fn report_exit(&mut self) -> anyhow::Result<(&NodeSpec, ExitStatus)> {
        let (node, status) = self.wait_for_exit().await?;
        print_line(format!("{} stopped ({status})", node.id));
        Ok((node, status))
    }

    /// Runs the idempotent `step`, which needs all nodes. A node that gets SIGKILL is started once
    /// more, and `step` repeats. Any other exit fails it, because it would recur.
    pub async fn run_founding_step<T>(
        &mut self,
        step: impl AsyncFn() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        loop {
            let attempt = async {
                let result = step().await;
                if result.is_err() {
                    tokio::time::sleep(EXIT_REPORT_TIMEOUT).await;
                }
                result
            };
            let (id, status) = tokio::select! {
                result = attempt => return result,
                exit = self.wait_for_exit() => exit.map(|(node, status)| (node.id.clone(), status))?,
            };
            let mut processes = self.nodes.iter_mut().zip(&mut self.children);
            let process = processes.find(|(node, _)| node.id == id);
            let (node, child) = process.context("a stopped child has a node")?;
            let command = self.restart_commands.remove(&id);
            let is_killed = status.signal() == Some(Signal::KILL.as_raw());
            let Some(mut command) = command.filter(|_| is_killed) else {
                return Err(node.describe_exit(status));
            };
            print_line(format!("{id} stopped ({status}); starting it again"));
            *child = command
                .spawn()
                .with_context(|| format!("cannot start {id}"))?;
            node.pid = child.id().context("a running child has a process id")?;
        }
    }

    /// Reaps the next node that stops. Never returns once all have stopped.
    pub async fn wait_for_exit(&mut self) -> anyhow::Result<(&NodeSpec, ExitStatus)> {
        let exits: Vec<_> = self
            .nodes
            .iter()
            .zip(&mut self.children)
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
        if timeout(STOP_TIMEOUT, exits).await.is_err() {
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
