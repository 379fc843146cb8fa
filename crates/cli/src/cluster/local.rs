//! A cluster of child processes on this machine.

use std::ffi::OsString;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures::future::{join_all, select_all};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use tidegate_client::CredentialArgs;
use tidegate_log::format_node_id;
use tokio::process::{Child, Command};
use tokio::time::Instant;

use super::{POLL_INTERVAL, found_cluster};
use crate::admin_client::{AdminClient, Unreachable};

const ZONES: [&str; 3] = ["a", "b", "c"];
/// A node saves its indexes when it stops. After this time it is killed, which loses no write.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a cluster whose majority is ready waits for the other nodes.
const MINORITY_TIMEOUT: Duration = Duration::from_secs(15);
const LOG_TAIL_LINE_COUNT: usize = 5;

/// A node as `cluster.json` describes it.
#[derive(Serialize)]
pub struct NodeSpec {
    pub id: String,
    replica: u32,
    zone: &'static str,
    pub url: String,
    pub pid: u32,
    data_dir: PathBuf,
    command: Vec<String>,
    log_file: PathBuf,
}

impl NodeSpec {
    /// Describes one node for each of `ports`. Each has seeds, so none founds a cluster itself.
    pub fn plan_nodes(
        directory: &Path,
        scheme: &str,
        ports: &[u16],
        extra_arguments: &[OsString],
    ) -> anyhow::Result<Vec<Self>> {
        let executable = std::env::current_exe()?;
        let get_url = |port: &u16| format!("{scheme}://127.0.0.1:{port}");
        let seeds = ports.iter().map(get_url).collect::<Vec<_>>().join(",");
        let plan_node = |(replica, port): (u32, &u16)| {
            TcpListener::bind((Ipv4Addr::LOCALHOST, *port))
                .with_context(|| format!("cannot listen on 127.0.0.1:{port}"))?;
            let (id, url) = (format_node_id(replica), get_url(port));
            let zone = ZONES[replica as usize % ZONES.len()];
            let data_dir = directory.join(&id);
            let flags: [(&str, OsString); 6] = [
                ("--data-dir", data_dir.clone().into()),
                ("--listen", format!("127.0.0.1:{port}").into()),
                ("--advertise-url", url.clone().into()),
                ("--replica", replica.to_string().into()),
                ("--zone", zone.into()),
                ("--seeds", seeds.clone().into()),
            ];
            let command = [executable.clone().into(), "serve".into()]
                .into_iter()
                .chain(
                    flags
                        .into_iter()
                        .flat_map(|(flag, value)| [flag.into(), value]),
                )
                .chain(extra_arguments.iter().cloned())
                .map(OsString::into_string)
                .collect::<Result<_, _>>()
                .map_err(|argument| anyhow!("path {argument:?} is not valid UTF-8"))?;
            Ok(Self {
                log_file: directory.join(format!("{id}.log")),
                id,
                replica,
                zone,
                url,
                pid: 0,
                data_dir,
                command,
            })
        };
        (0..).zip(ports).map(plan_node).collect()
    }

    /// Describes how the node ended, with the last lines of its log.
    fn describe_exit(&self, status: ExitStatus) -> anyhow::Error {
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n");
        anyhow!(
            "{} stopped ({status}); {:?} ends with:\n{tail}",
            self.id,
            self.log_file
        )
    }
}

/// The processes of a cluster. Dropping it kills them.
pub struct LocalCluster {
    pub nodes: Vec<NodeSpec>,
    children: Vec<Child>,
}

impl LocalCluster {
    /// Starts `nodes`, without the environment variables `removed_variables`.
    pub fn spawn(mut nodes: Vec<NodeSpec>, removed_variables: &[OsString]) -> anyhow::Result<Self> {
        let mut children = Vec::new();
        for node in &mut nodes {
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
            children.push(child);
        }
        Ok(Self { nodes, children })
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
        tokio::select! {
            result = start => result,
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
