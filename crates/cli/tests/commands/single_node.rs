//! A one-replica database that grows, or loses its log.

use std::fs;

use rustix::process::Signal;

use crate::harness::*;

#[tokio::test]
async fn cluster_up_grows_with_the_future_members_as_seeds() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(2);
    let (url, address) = (
        format!("http://127.0.0.1:{port}"),
        format!("127.0.0.1:{}", port + 1),
    );
    let seeds = format!("--seeds {url},http://{address}");
    let arguments = format!("cluster up --replicas 1 --base-port {port} {seeds}");
    let serve = format!("serve --data-dir r1 --replica 1 --listen {address} {seeds}");
    let _added = Process::spawn(create_command(&serve).current_dir(&directory));
    let mut cluster = start_cluster(&mut create_command(&arguments), directory.path()).0;
    let token = save_note(&connect(&url, Default::default()).await).await;
    assert!(cluster.stop(Signal::INT).success());
    let _cluster = start_cluster(&mut create_command(&arguments), directory.path());
    expect_success(&mut create_command(&format!(
        "member add http://{address} --url {url}"
    )));
    assert_note_is_found(&url, "r1", &token).await;
}

#[tokio::test]
async fn a_single_node_does_not_start_without_its_log_directory() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(1);
    let url = format!("http://127.0.0.1:{port}");
    let mut serve = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir data"));
    let mut process = Process::spawn(serve.current_dir(&directory));
    wait_until_ready(&url);
    let token = save_note(&connect(&url, Default::default()).await).await;
    process.stop(Signal::KILL);
    let [log_path, moved_path] = ["data/log", "moved"].map(|name| directory.path().join(name));
    fs::rename(&log_path, &moved_path).unwrap();
    process = Process::spawn(&mut serve);
    wait_until(|| !process.is_running() || get_status(&url)["is_ready"] == true);
    assert!(!process.is_running(), "the node has founded a new database");
    expect_failure(&mut serve, "restore a backup");

    fs::rename(&moved_path, &log_path).unwrap();
    let _process = Process::spawn(&mut serve);
    wait_until_ready(&url);
    assert_note_is_found(&url, "r0", &token).await;
}

#[test]
fn cluster_up_names_the_seed_that_its_node_awaits() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(2);
    let arguments = format!("cluster up --replicas 1 --base-port {port}");
    drop(start_cluster(
        &mut create_command(&arguments),
        directory.path(),
    ));
    let seed_url = format!("http://127.0.0.1:{}", port + 1);
    let output = tempfile::NamedTempFile::new().unwrap();
    let mut command = create_command(&format!("{arguments} --seeds {seed_url} --data-dir"));
    let _cluster =
        Process::spawn_with_output(command.arg(directory.path()), output.reopen().unwrap());
    wait_until(|| fs::read_to_string(&output).unwrap().contains(&seed_url));
}
