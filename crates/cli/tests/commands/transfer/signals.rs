//! How a command ends after a signal.

use std::io::Write;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

use super::*;

const ROW_COUNT: u32 = 2000;

/// Starts `arguments` through the command `wrapper`, in a process group of its own.
fn spawn_wrapped(server: &Server<'_>, wrapper: &str, arguments: &str) -> Child {
    let (inner, mut words) = (server.create_command(arguments), wrapper.split(' '));
    let mut command = Command::new(words.next().unwrap());
    command
        .args(words)
        .arg(inner.get_program())
        .args(inner.get_args());
    command.current_dir(server.directory).process_group(0);
    command.stdin(Stdio::piped()).stdout(Stdio::null());
    command.stderr(Stdio::piped()).spawn().unwrap()
}

/// Sends `signal` to an import that is reading its input, and returns it.
fn interrupt_import(server: &Server<'_>, wrapper: &str, signal: Signal) -> Child {
    let mut import = spawn_wrapped(server, wrapper, "import - --collection notes");
    // The rows exceed the buffer of the pipe, and an import handles signals before it reads.
    let lines = String::from_iter((0..ROW_COUNT).map(|id| format_line(id, 7) + "\n"));
    let input = import.stdin.as_mut().unwrap();
    input.write_all(lines.as_bytes()).unwrap();
    kill_process_group(Pid::from_child(&import), signal).unwrap();
    import
}

#[test]
fn sighup_is_handled_like_sigterm_unless_it_is_ignored() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let mut import = interrupt_import(&server, "env --default-signal=HUP", Signal::HUP);
    let _input = import.stdin.take();
    let output = import.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("interrupted by a signal"), "{message}");
    assert_eq!(output.status.signal(), Some(Signal::HUP.as_raw()));

    let import = interrupt_import(&server, "nohup", Signal::HUP);
    assert!(import.wait_with_output().unwrap().status.success());
    assert_eq!(server.export_lines("notes").len(), ROW_COUNT as usize);
}
