//! Standard streams and named pipes in place of files.

use std::io::Write;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::restore::count_indexed_collections;
use super::*;

/// Enough for several messages of a dump, and more than the buffer of a pipe holds.
const ROW_COUNT: u32 = 15_000;

/// Starts a node whose collection `notes` has `row_count` rows.
fn start_server_with_rows(directory: &Path, row_count: u32) -> Server<'_> {
    let server = Server::start(directory);
    let lines = Vec::from_iter((0..row_count).map(|id| format_line(id, row_count)));
    let input = lines.join("\n");
    assert_success(&run_with_input(
        &server,
        "import - --collection notes",
        input.as_bytes(),
    ));
    server
}

fn spawn_with_pipes(server: &Server<'_>, arguments: &str) -> Child {
    let mut command = server.create_command(arguments);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    command.stderr(Stdio::piped()).spawn().unwrap()
}

fn run_with_input(server: &Server<'_>, arguments: &str, input: &[u8]) -> Output {
    let mut child = spawn_with_pipes(server, arguments);
    // A command that refuses its input closes the pipe.
    child.stdin.take().unwrap().write_all(input).ok();
    child.wait_with_output().unwrap()
}

#[track_caller]
fn capture_stdout(server: &Server<'_>, arguments: &str) -> Vec<u8> {
    let output = run_with_input(server, arguments, b"");
    assert_success(&output);
    output.stdout
}

#[track_caller]
fn assert_success(output: &Output) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{message}");
}

#[track_caller]
fn assert_failure(output: &Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{message}");
    assert!(message.contains(expected), "{message}");
}

#[test]
fn backup_and_restore_use_the_standard_streams() {
    let directory = tempfile::tempdir().unwrap();
    let source = start_server_with_rows(directory.path(), ROW_COUNT);
    for (output_path, input_path) in [
        ("-", "-"),
        ("/dev/stdout", "/dev/stdin"),
        ("/dev/fd/1", "/dev/fd/0"),
    ] {
        let backup = capture_stdout(&source, &format!("backup {output_path}"));
        assert!(!directory.path().join("-").exists());
        let target = Server::start(directory.path());
        let listing = run_with_input(&target, &format!("restore {input_path} --dry-run"), &backup);
        assert!(String::from_utf8_lossy(&listing.stdout).contains("notes: 15000 rows"));
        assert_success(&run_with_input(
            &target,
            &format!("restore {input_path}"),
            &backup,
        ));
        assert!(target.export_lines("notes") == source.export_lines("notes"));
    }
}

#[test]
fn summary_is_not_appended_to_an_output_that_is_also_standard_error() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_server_with_rows(directory.path(), 3);
    let path = directory.path().join("redirected");
    for (writer, reader) in [
        ("backup -", "restore redirected --dry-run"),
        ("backup -", "restore - --replace"),
        ("export - --collection notes", "import - --dry-run"),
    ] {
        let file = fs::File::create(&path).unwrap();
        let mut command = server.create_command(writer);
        expect_success(command.stdout(file.try_clone().unwrap()).stderr(file));
        expect_success(
            server
                .create_command(reader)
                .stdin(fs::File::open(&path).unwrap()),
        );
    }
}

#[test]
fn named_pipe_connects_two_commands() {
    let directory = tempfile::tempdir().unwrap();
    let source = start_server_with_rows(directory.path(), ROW_COUNT);
    expect_success(Command::new("mkfifo").arg(directory.path().join("pipe")));
    for (writer, reader) in [
        ("backup pipe", "restore pipe"),
        (
            "export pipe --collection notes",
            "import pipe --collection notes",
        ),
    ] {
        let target = Server::start(directory.path());
        let mut reader = Process::spawn(&mut target.create_command(reader));
        source.run(writer);
        wait_until(|| !reader.is_running());
        assert!(target.export_lines("notes") == source.export_lines("notes"));
    }
    for format in ["parquet", "npy", "npz", "csv"] {
        let arguments = format!("import pipe --format {format} --dry-run");
        source.expect_failure(&arguments, "pipe must be a regular file");
    }
}

#[test]
fn export_streams_parquet_and_refuses_numpy() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_server_with_rows(directory.path(), 3);
    let bytes = capture_stdout(&server, "export - --format parquet --collection notes");
    fs::write(directory.path().join("rows.parquet"), bytes).unwrap();
    server.run("import rows.parquet --collection copy");
    assert_eq!(server.export_lines("copy"), server.export_lines("notes"));
    server.expect_failure(
        "export - --format npy --collection notes",
        "two regular files",
    );
}

#[test]
fn truncated_or_damaged_stream_restores_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let backup = capture_stdout(
        &start_server_with_rows(directory.path(), ROW_COUNT),
        "backup -",
    );
    let target = start_server_with_rows(directory.path(), 1);
    let mut damaged = backup.clone();
    *damaged.iter_mut().nth_back(100).unwrap() ^= 1;
    for (input, expected) in [
        (&backup[..0], "truncated"),
        (&backup[..backup.len() * 3 / 4], "truncated"),
        // All rows arrive, but the last frame does not.
        (&backup[..backup.len() - 8], "truncated"),
        (&damaged[..], "wrong checksum"),
        (&backup.repeat(2)[..], "more bytes follow"),
    ] {
        for arguments in ["restore - --replace", "restore - --dry-run"] {
            let output = run_with_input(&target, arguments, input);
            assert_failure(&output, "nothing was restored");
            assert_failure(&output, expected);
        }
        assert_eq!(target.export_lines("notes"), [format_line(0, 1)].into());
        wait_until(|| count_indexed_collections(&target.url) == 1);
    }
}

#[test]
fn restore_from_a_stalled_stream_sends_keepalives_and_handles_a_signal() {
    let directory = tempfile::tempdir().unwrap();
    let backup = capture_stdout(
        &start_server_with_rows(directory.path(), ROW_COUNT),
        "backup -",
    );
    let (first_half, second_half) = backup.split_at(backup.len() / 2);
    assert!(!first_half.is_empty());
    let target = Server::start(directory.path());
    for is_interrupted in [true, false] {
        let mut restore = spawn_with_pipes(&target, "restore -");
        let mut input = restore.stdin.take().unwrap();
        input.write_all(first_half).unwrap();
        // The keepalives have a staging collection of their own.
        wait_until(|| count_indexed_collections(&target.url) == 2);
        if is_interrupted {
            kill_process(Pid::from_child(&restore), Signal::TERM).unwrap();
            let output = restore.wait_with_output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(message.contains("interrupted"), "{message}");
            assert_eq!(output.status.signal(), Some(Signal::TERM.as_raw()));
            wait_until(|| count_indexed_collections(&target.url) == 0);
        } else {
            input.write_all(second_half).unwrap();
            drop(input);
            assert_success(&restore.wait_with_output().unwrap());
        }
    }
    assert_eq!(target.export_lines("notes").len(), ROW_COUNT as usize);
}

#[test]
fn closed_pipe_fails_a_command_only_if_it_is_the_output() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_server_with_rows(directory.path(), ROW_COUNT);
    let create_closed_pipe = || std::io::pipe().unwrap().1;
    for arguments in ["backup all.backup", "restore all.backup --replace"] {
        expect_success(
            server
                .create_command(arguments)
                .stderr(create_closed_pipe()),
        );
    }
    for arguments in ["backup -", "export - --collection notes"] {
        let mut command = server.create_command(arguments);
        let output = command.stdout(create_closed_pipe()).output().unwrap();
        assert_failure(&output, "standard output: Broken pipe");
        let status = command.stderr(create_closed_pipe()).status().unwrap();
        assert_eq!(status.code(), Some(1));
    }
}

#[test]
fn import_refuses_a_truncated_stream_even_with_skip_invalid() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_server_with_rows(directory.path(), 3);
    let lines = capture_stdout(&server, "export - --collection notes");
    for removed_bytes in [2, 100] {
        let input = &lines[..lines.len() - removed_bytes];
        let output = run_with_input(&server, "import - --collection copy --skip-invalid", input);
        assert_failure(&output, "standard input: it is truncated: line 3");
    }
}
