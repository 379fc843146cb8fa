//! One server process of a local cluster.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::Deserialize;
use serde_json::{Map, Value};
use tidegate_client::CredentialArgs;

use crate::transport::{Endpoint, Method};
use crate::wait::{PROGRESS_TIMEOUT, wait_until};

const LOG_TAIL_LINES: usize = 15;
const INDEX_NODE_FLAG: &str = "--index-node";

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct NodeDescription {
    /// The node id.
    pub id: String,
    /// The replica that the node belongs to.
    pub replica: u32,
    /// The zone.
    pub zone: String,
    /// The base URL.
    pub url: String,
    /// The process that `cluster up` started.
    pub pid: i32,
    /// The data directory.
    pub data_dir: PathBuf,
    /// The command line that restarts the node.
    pub command: Vec<String>,
}

impl NodeDescription {
    /// Returns whether the node hosts shards instead of the log.
    pub fn is_index_node(&self) -> bool {
        self.command
            .iter()
            .any(|argument| argument == INDEX_NODE_FLAG)
    }

    /// Replaces the value of `flag` in the command.
    pub fn set_flag(&mut self, flag: &str, value: String) -> Result<()> {
        let position = self.command.iter().position(|argument| argument == flag);
        self.command[position.with_context(|| format!("the command lacks {flag}"))? + 1] = value;
        Ok(())
    }
}

enum Process {
    /// A child of `cluster up`.
    Original(Pid),
    Restarted(Child),
    Stopped,
}

/// A node that can be killed, paused, restarted and given faults.
pub struct Node {
    /// How the node was started.
    pub description: NodeDescription,
    /// The connections to it.
    pub endpoint: Arc<Endpoint>,
    process: Process,
    is_paused: bool,
    injected_faults: Map<String, Value>,
    log_path: PathBuf,
    /// The lines at the start of the log in which a checksum mismatch is expected.
    pub(super) accepted_line_count: usize,
    environment: Vec<(String, PathBuf)>,
    credentials: CredentialArgs,
}

impl Node {
    pub(super) fn adopt(
        description: NodeDescription,
        directory: &Path,
        environment: Vec<(String, PathBuf)>,
        credentials: CredentialArgs,
    ) -> Result<Self> {
        Ok(Self {
            endpoint: Arc::new(Endpoint::new(&description.url, &credentials)?),
            process: Process::Original(Pid::from_raw(description.pid)),
            is_paused: false,
            injected_faults: Map::new(),
            log_path: directory.join(format!("{}.log", description.id)),
            accepted_line_count: 0,
            description,
            environment,
            credentials,
        })
    }

    pub(super) fn from_stopped(description: NodeDescription, directory: &Path) -> Result<Self> {
        let mut node = Self::adopt(description, directory, Vec::new(), Default::default())?;
        node.process = Process::Stopped;
        Ok(node)
    }

    /// Starts a node that belongs to no cluster yet, with this node's role, settings and zone.
    /// `number` is its replica or its index node number.
    pub(super) fn start_successor(
        &self,
        number: u32,
        port: u16,
        seed_urls: &[&str],
    ) -> Result<Self> {
        let mut description = self.description.clone();
        let (id_prefix, number_flag) = if description.is_index_node() {
            ("i", INDEX_NODE_FLAG)
        } else {
            description.replica = number;
            ("r", "--replica")
        };
        description.id = format!("{id_prefix}{number}");
        let (scheme_and_host, _) = self
            .description
            .url
            .rsplit_once(':')
            .with_context(|| format!("url {} has no port", self.description.url))?;
        description.url = format!("{scheme_and_host}:{port}");
        description.data_dir.set_file_name(&description.id);
        for (flag, value) in [
            ("--data-dir", description.data_dir.display().to_string()),
            ("--listen", format!("127.0.0.1:{port}")),
            ("--advertise-url", description.url.clone()),
            (number_flag, number.to_string()),
            ("--seeds", seed_urls.join(",")),
        ] {
            description.set_flag(flag, value)?;
        }
        let directory = self.log_path.parent().context("the log has no directory")?;
        let mut node = Self::adopt(
            description,
            directory,
            self.environment.clone(),
            self.credentials.clone(),
        )?;
        node.process = Process::Stopped;
        node.restart()?;
        Ok(node)
    }

    /// Returns the id of the process, or `None` if it has exited.
    pub fn get_live_pid(&mut self) -> Option<Pid> {
        match &mut self.process {
            Process::Original(pid) => kill(*pid, None).is_ok().then_some(*pid),
            Process::Restarted(child) => {
                matches!(child.try_wait(), Ok(None)).then(|| Pid::from_raw(child.id() as i32))
            }
            Process::Stopped => None,
        }
    }

    /// Returns whether the node has been neither stopped nor paused.
    pub fn is_running(&self) -> bool {
        !self.is_paused && !self.is_stopped()
    }

    /// Returns whether the node has been stopped and not restarted.
    pub fn is_stopped(&self) -> bool {
        matches!(self.process, Process::Stopped)
    }

    /// Fails if the process has exited without being stopped.
    pub fn check_process(&mut self) -> Result<()> {
        if !self.is_stopped() && self.get_live_pid().is_none() {
            self.process = Process::Stopped;
            bail!(
                "node {} exited by itself:\n{}",
                self.description.id,
                self.read_log_tail()
            );
        }
        Ok(())
    }

    /// Returns everything that the node has logged, across restarts.
    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log_path).unwrap_or_default()).into_owned()
    }

    /// Makes the checksum mismatches that the node has logged so far no failure.
    pub(crate) fn accept_logged_mismatches(&mut self) {
        self.accepted_line_count = self.read_log().lines().count();
    }

    /// Returns the files in shared memory that name this node's log directory.
    pub fn list_flush_records(&self) -> Result<Vec<PathBuf>> {
        Self::find_flush_records(&self.description.data_dir)
    }

    /// Like [`Self::list_flush_records`], for any node with `data_directory`.
    pub fn find_flush_records(data_directory: &Path) -> Result<Vec<PathBuf>> {
        let data_directory = data_directory.canonicalize()?;
        let record_directory = format!("/dev/shm/tidegate-{}", data_directory.metadata()?.uid());
        if !fs::exists(&record_directory)? {
            return Ok(Vec::new());
        }
        let log_directory = data_directory.join("log").display().to_string();
        let mut paths = Vec::new();
        for entry in fs::read_dir(record_directory)? {
            let path = entry?.path();
            // The record of another cluster can be removed at any time.
            let content = fs::read(&path).unwrap_or_default();
            if String::from_utf8_lossy(&content).contains(&log_directory) {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    fn read_log_tail(&self) -> String {
        let log = self.read_log();
        let lines = Vec::from_iter(log.lines());
        lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
    }

    pub(super) fn send_signal(&mut self, signal: Signal) {
        if let Some(pid) = self.get_live_pid() {
            // The process may exit between the two calls, which `check_process` reports.
            let _ = kill(pid, signal);
        }
    }

    pub(super) async fn wait_for_exit(&mut self) -> Result<()> {
        wait_until(
            &format!("node {} to exit", self.description.id),
            async || {
                ensure!(self.get_live_pid().is_none(), "it is still running");
                Ok(())
            },
        )
        .await?;
        (self.process, self.is_paused) = (Process::Stopped, false);
        self.injected_faults.clear();
        Ok(())
    }

    /// Sends SIGKILL and waits for the process to exit.
    pub async fn kill(&mut self) -> Result<()> {
        self.check_process()?;
        self.send_signal(Signal::SIGKILL);
        self.wait_for_exit().await
    }

    /// Sends SIGTERM and waits for the process to exit.
    pub async fn terminate(&mut self) -> Result<()> {
        self.check_process()?;
        self.resume();
        self.send_signal(Signal::SIGTERM);
        self.wait_for_exit().await
    }

    /// Sends SIGSTOP, and blocks until every thread has stopped, which the signal does not wait for.
    ///
    /// # Panics
    ///
    /// If a thread still runs after [`PROGRESS_TIMEOUT`].
    pub fn pause(&mut self) {
        self.send_signal(Signal::SIGSTOP);
        let deadline = Instant::now() + PROGRESS_TIMEOUT;
        while let Some(pid) = self.get_live_pid()
            && has_running_thread(pid)
        {
            assert!(Instant::now() < deadline, "process {pid} has not stopped");
            std::thread::sleep(Duration::from_millis(1));
        }
        self.is_paused = !self.is_stopped();
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) {
        self.send_signal(Signal::SIGCONT);
        self.is_paused = false;
    }

    /// Runs the node's command if the node is stopped. It does not wait for the node to listen.
    pub fn restart(&mut self) -> Result<()> {
        if !self.is_stopped() {
            return Ok(());
        }
        let (program, arguments) = self
            .description
            .command
            .split_first()
            .context("the node's command is empty")?;
        let log = File::options()
            .create(true)
            .append(true)
            .open(&self.log_path)?;
        let child = Command::new(program)
            .args(arguments)
            .envs(self.environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot run {program}"))?;
        self.process = Process::Restarted(child);
        Ok(())
    }

    /// Adds the fields of `faults` to the node's injected faults. A stopped or paused node is skipped.
    pub async fn inject_faults(&mut self, faults: Value) -> Result<()> {
        let Value::Object(faults) = faults else {
            bail!("faults {faults} is not an object")
        };
        if !self.is_running() {
            return Ok(());
        }
        self.injected_faults.extend(faults);
        self.upload_faults().await
    }

    /// Ends every injected fault of a running node.
    pub async fn clear_faults(&mut self) -> Result<()> {
        if self.injected_faults.is_empty() {
            return Ok(());
        }
        self.injected_faults.clear();
        self.upload_faults().await
    }

    async fn upload_faults(&mut self) -> Result<()> {
        wait_until(
            &format!("node {} to accept faults", self.description.id),
            async || {
                if self.get_live_pid().is_some() {
                    let faults = Value::Object(self.injected_faults.clone());
                    self.endpoint
                        .send_control(Method::PUT, "/v1/faults", faults)
                        .await?;
                }
                Ok(())
            },
        )
        .await?;
        self.check_process()
    }
}

/// Returns whether a thread of the process `pid` has neither stopped nor exited.
fn has_running_thread(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task"))
        .into_iter()
        .flatten();
    // A thread can exit after it was listed.
    threads
        .flat_map(|thread| fs::read_to_string(thread?.path().join("status")))
        .any(|status| !status.contains("State:\tT") && !status.contains("State:\tZ"))
}

impl Drop for Node {
    fn drop(&mut self) {
        self.send_signal(Signal::SIGKILL);
        if let Process::Restarted(child) = &mut self.process {
            let _ = child.wait();
        }
    }
}
