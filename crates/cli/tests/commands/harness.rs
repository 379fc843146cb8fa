//! Runs the binary and talks to its nodes.

use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tidegate_check::cluster::{PortReservation, check_log_files};
use tidegate_client::proto::Upsert;
use tidegate_client::{Client, ClientOptions, ConnectionOptions, Metric, Route, Session};

const TIMEOUT: Duration = Duration::from_secs(90);

/// Returns the first of `count` free ports, which stay reserved until the tests end.
pub fn find_free_ports(count: u16) -> u16 {
    let reservation = Box::leak(Box::new(PortReservation::new(count.into()).unwrap()));
    reservation.ports.start
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns the binary's command with the space-separated `arguments`.
pub fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tidegate"));
    command
        .args(arguments.split(' '))
        .env("TIDEGATE_THREADS", "2");
    command
}

/// Returns the standard output of a command that must succeed.
#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

#[track_caller]
pub fn expect_failure(command: &mut Command, expected: &str) {
    let output = command.output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected) && !message.contains("panicked at"),
        "{message}"
    );
}

/// A background process. Dropping it sends SIGTERM, so that `cluster up` stops its nodes. It then
/// fails the test if the process or one of those nodes has panicked.
pub struct Process {
    child: Child,
    /// The value of `--data-dir`, where `cluster up` puts the logs of its nodes.
    data_directory: Option<PathBuf>,
}

impl Process {
    pub fn spawn(command: &mut Command) -> Self {
        Self::spawn_with_output(command, Stdio::null())
    }

    pub fn spawn_with_output(command: &mut Command, output: impl Into<Stdio>) -> Self {
        let mut arguments = command.get_args();
        let data_directory = (arguments.find(|&argument| argument == "--data-dir"))
            .and(arguments.next())
            .map(|path| {
                command
                    .get_current_dir()
                    .unwrap_or(Path::new(""))
                    .join(path)
            });
        Self {
            child: command.stdout(output).spawn().unwrap(),
            data_directory,
        }
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        if self.is_running() {
            self.send_signal(signal);
        }
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let status = self.stop(Signal::TERM);
        if !std::thread::panicking() {
            assert_ne!(status.signal(), Some(Signal::ABORT.as_raw()), "{status}");
            if let Some(directory) = self.data_directory.as_ref().filter(|path| path.is_dir()) {
                check_log_files(directory).unwrap();
            }
        }
    }
}

/// Runs `cluster up`, and returns the nodes of its new `cluster.json`.
pub fn start_cluster(command: &mut Command, directory: &Path) -> (Process, Vec<Value>) {
    let path = directory.join("cluster.json");
    let previous = fs::read(&path).ok();
    let mut process = Process::spawn(command.arg("--data-dir").arg(directory));
    wait_until(|| {
        assert!(process.is_running(), "cluster up has stopped");
        fs::read(&path).is_ok_and(|current| Some(current) != previous)
    });
    let description: Value = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
    (process, description["nodes"].as_array().unwrap().clone())
}

pub fn get_pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

/// Returns whether the process of `node` exists. Another process or thread may have reused its id.
pub fn is_alive(node: &Value) -> bool {
    // The command line is empty from the start of an exit until the process is reaped.
    fs::read_to_string(format!("/proc/{}/cmdline", node["pid"])).is_ok_and(|command_line| {
        command_line.is_empty() || command_line.contains(node["data_dir"].as_str().unwrap())
    })
}

/// Kills `node`, a child of `cluster up`, and returns the command that restarts it.
pub fn kill_node(node: &Value) -> Command {
    kill_process(get_pid(node), Signal::KILL).unwrap();
    wait_until(|| !is_alive(node));
    let arguments: Vec<String> = serde_json::from_value(node["command"].clone()).unwrap();
    let mut command = Command::new(&arguments[0]);
    command.args(&arguments[1..]);
    command
}

/// Returns the node's status, or null if it does not answer.
pub fn get_status(url: &str) -> Value {
    let output = create_command(&format!("status --json --url {url}"))
        .output()
        .unwrap();
    serde_json::from_slice(&output.stdout).unwrap_or_default()
}

#[track_caller]
pub fn wait_until_ready(url: &str) {
    wait_until(|| {
        let status = get_status(url);
        status["is_ready"] == true && status["is_voter"] == true
    });
}

pub async fn connect(url: &str, connection: ConnectionOptions) -> Session {
    let options = ClientOptions {
        connection,
        ..Default::default()
    };
    Client::connect([url], options)
        .await
        .unwrap()
        .create_session()
}

/// Saves the row `note`, and returns the session token.
pub async fn save_note(session: &Session) -> String {
    session
        .create_collection("notes", 2, Metric::L2)
        .await
        .unwrap();
    let note = Upsert {
        id: "note".to_owned(),
        vector: vec![1.0, 2.0],
        ..Default::default()
    };
    session.upsert("notes", vec![note]).await.unwrap().token
}

/// Asserts that a search on `node_id` with `token` finds the row of [`save_note`].
pub async fn assert_note_is_found(url: &str, node_id: &str, token: &str) {
    let session = connect(url, Default::default())
        .await
        .with_route(Route::Only(node_id.into()));
    session.merge_token(token).unwrap();
    let response = session.search("notes", vec![1.0, 2.0], 1).await.unwrap();
    assert_eq!(response.hits[0].id, "note");
}
