//! `serve` and `demo`.

use rustix::process::Signal;

use crate::harness::*;

#[test]
fn demo_succeeds_and_deletes_its_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command("demo");
    command
        .env("TMPDIR", directory.path())
        .env("TIDEGATE_ADMIN_KEY", "ignored");
    assert!(expect_success(&mut command).contains("Every answer was correct"));
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn single_node_locks_its_directory_and_keeps_rows_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(1);
    let url = format!("http://127.0.0.1:{port}");
    let mut serve = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir data"));
    serve.current_dir(&directory);
    let mut process = Process::spawn(&mut serve);
    wait_until_ready(&url);
    let token = save_note(&connect(&url, Default::default()).await).await;

    expect_success(&mut create_command(&format!(
        "rebuild notes --index graph --url {url}"
    )));
    expect_failure(
        &mut create_command(&format!("rebuild absent --url {url}")),
        "NOT_FOUND",
    );

    let mut second = create_command("serve --listen 127.0.0.1:0 --data-dir data");
    expect_failure(second.current_dir(&directory), "in use by another process");
    let mut second = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir other"));
    expect_failure(
        second.current_dir(&directory),
        &format!("cannot listen on 127.0.0.1:{port}"),
    );

    for signal in [Signal::KILL, Signal::TERM] {
        assert_eq!(process.stop(signal).success(), signal == Signal::TERM);
        process = Process::spawn(&mut serve);
        wait_until_ready(&url);
        assert_note_is_found(&url, "r0", &token).await;
    }
}

#[test]
fn listening_beyond_loopback_needs_tls() {
    let directory = tempfile::tempdir().unwrap();
    let mut serve = create_command("serve --data-dir d --listen 0.0.0.0:0");
    serve
        .current_dir(&directory)
        .env("TIDEGATE_ADMIN_KEY", "0123456789abcdef");
    expect_failure(&mut serve, "without TLS");
}

#[test]
fn bad_settings_are_named() {
    let directory = tempfile::tempdir().unwrap();
    for path in [
        "mounted/log/lost+found",
        "replica/rows/current",
        "index/shards/1-0",
    ] {
        std::fs::create_dir_all(directory.path().join(path)).unwrap();
    }
    for (arguments, expected) in [
        ("serve", "--data-dir"),
        (
            "serve --data-dir d --listen 0.0.0.0:0",
            "without credentials",
        ),
        ("serve --data-dir d --listen 7420", "HOST:PORT"),
        (
            "serve --data-dir d --listen 127.0.0.1:0 --seeds nowhere",
            "nowhere",
        ),
        (
            "serve --data-dir d --listen 127.0.0.1:0 --tls-cert c.pem",
            "--tls-key",
        ),
        (
            "serve --data-dir d --listen 127.0.0.1:0 --tls-cert c.pem --tls-key k.pem",
            "c.pem",
        ),
        (
            "serve --data-dir new --listen 127.0.0.1:0 --replica 2",
            "--replica 2 needs --seeds",
        ),
        (
            "serve --data-dir mounted --listen 127.0.0.1:0 --replica 2",
            "--replica 2 needs --seeds",
        ),
        (
            "serve --data-dir replica --listen 127.0.0.1:0 --index-node 0 --seeds http://127.0.0.1:0",
            "other role",
        ),
        ("serve --data-dir index --listen 127.0.0.1:0", "other role"),
        (
            "shards remove-node ../members/r1 --url http://127.0.0.1:0",
            "node id",
        ),
        (
            "check record --url http://127.0.0.1:0 --history absent/file",
            "cannot write absent/file",
        ),
        ("serve --config absent.toml", "absent.toml"),
        ("cluster up --data-dir d --replicas 0", "--replicas"),
        ("cluster up --data-dir d --base-port 65535", "--base-port"),
        (
            "cluster proceed-without r2 --url http://127.0.0.1:0",
            "--accept-data-loss",
        ),
        ("member remove 2", "node id"),
        ("status --url localhost:1", "http://"),
    ] {
        expect_failure(create_command(arguments).current_dir(&directory), expected);
    }
}

#[test]
fn variable_turns_off_the_plain_text_that_the_file_allows() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("config"), "allow_plaintext = true").unwrap();
    // A key without a certificate ends a start that has passed the check.
    let mut serve =
        create_command("serve --listen 0.0.0.0:0 --data-dir data --config config --tls-key key");
    serve
        .current_dir(&directory)
        .env("TIDEGATE_ADMIN_KEY", "0123456789abcdef");
    expect_failure(&mut serve, "must be set together");
    expect_failure(
        serve.env("TIDEGATE_ALLOW_PLAINTEXT", "false"),
        "without TLS",
    );
}

/// A terminal signals the nodes of `cluster up` too, which then sends its own signal.
#[test]
fn signals_of_a_terminal_and_of_a_supervisor_give_one_graceful_shutdown() {
    let (directory, port) = (tempfile::tempdir().unwrap(), find_free_ports(1));
    let mut serve = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir data"));
    let mut process = Process::spawn(serve.current_dir(&directory));
    wait_until_ready(&format!("http://127.0.0.1:{port}"));
    for signal in [Signal::STOP, Signal::INT, Signal::TERM] {
        process.send_signal(signal);
    }
    assert!(process.stop(Signal::CONT).success());
}
