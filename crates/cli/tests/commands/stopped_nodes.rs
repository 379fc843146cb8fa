//! `cluster up` and `shards --wait` with nodes that have stopped or were replaced.

use std::fs;
use std::path::Path;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::*;

#[tokio::test]
async fn sharded_cluster_restarts_after_its_index_nodes_were_marked_down() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(2);
    let arguments = format!("cluster up --replicas 1 --copies 1 --base-port {port}");
    let (process, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    let url = nodes[0]["url"].as_str().unwrap();
    let token = save_note(&connect(url, Default::default()).await).await;
    kill_node(&nodes[1]);
    wait_until(|| get_status(url)["unavailable_shards"] == json!([0]));
    drop(process);
    let _cluster = start_cluster(&mut create_command(&arguments), directory.path());
    assert_note_is_found(url, "r0", &token).await;
}

#[tokio::test]
async fn cluster_restarts_after_most_founders_were_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let arguments = format!("cluster up --replicas 2 --base-port {port}");
    let (process, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    let url = nodes[0]["url"].as_str().unwrap();
    let token = save_note(&connect(url, Default::default()).await).await;
    let address = format!("127.0.0.1:{}", port + 2);
    let serve = format!("serve --data-dir r2 --replica 2 --listen {address} --seeds {url}");
    let _successor = Process::spawn(create_command(&serve).current_dir(&directory));
    wait_until(|| !get_status(&format!("http://{address}")).is_null());
    let replace = format!("member replace r1 http://{address} --url {url}");
    expect_success(&mut create_command(&replace));
    drop(process);
    let _cluster = start_cluster(&mut create_command(&arguments), directory.path());
    assert_note_is_found(url, "r0", &token).await;
}

#[tokio::test]
async fn a_single_node_restarts_with_an_index_node_among_its_seeds() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(2);
    let [address, index_address] = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
    let url = format!("http://{address}");
    let spawn = |arguments: &str| Process::spawn(create_command(arguments).current_dir(&directory));
    let serve = format!("serve --data-dir r0 --listen {address}");
    let mut log_node = spawn(&serve);
    wait_until_ready(&url);
    let token = save_note(&connect(&url, Default::default()).await).await;
    log_node.stop(Signal::TERM);
    let _index_node = spawn(&format!(
        "serve --data-dir i0 --index-node 0 --listen {index_address} --seeds {url}"
    ));
    let _log_node = spawn(&format!("{serve} --seeds http://{index_address}"));
    wait_until_ready(&url);
    assert_note_is_found(&url, "r0", &token).await;
}

/// Leaves a learner at `address` in the cluster at `url`, which has `voter_count` members.
async fn add_stopped_learner(directory: &Path, url: &str, address: &str, voter_count: usize) {
    let serve = format!(
        "serve --data-dir r9 --replica 9 --listen {address} --seeds {url} --enable-fault-injection"
    );
    let mut learner = Process::spawn(create_command(&serve).current_dir(directory));
    // A node that is loading its directory answers only requests for its status.
    wait_until(|| {
        let status = get_status(&format!("http://{address}"));
        !status.is_null() && status["catch_up"]["phase"] != "loading"
    });
    let builder = tidegate_client::ConnectionOptions::default().create_http_builder(url);
    let request = builder
        .unwrap()
        .build()
        .unwrap()
        .put(format!("http://{address}/v1/faults"));
    let response = request.json(&json!({"log_delay_ms": 60_000})).send().await;
    response.unwrap().error_for_status().unwrap();
    let add = format!("member add http://{address} --url {url}");
    let mut addition = Process::spawn(&mut create_command(&add));
    wait_until(|| {
        // On a busy machine a voter can answer too late, and the leader then refuses the change.
        if !addition.is_running() {
            addition = Process::spawn(&mut create_command(&add));
        }
        get_status(url)["members"][voter_count]["is_voter"] == false
    });
    learner.stop(Signal::KILL);
}

#[tokio::test]
async fn a_restart_fails_if_only_a_learner_could_complete_the_majority() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let arguments = format!("cluster up --replicas 2 --base-port {port}");
    let (process, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    let url = nodes[0]["url"].as_str().unwrap();
    add_stopped_learner(directory.path(), url, &format!("127.0.0.1:{}", port + 2), 2).await;
    drop(process);
    let path = directory.path().join("r1");
    fs::remove_dir_all(&path).unwrap();
    fs::write(path, "").unwrap();
    let mut process = Process::spawn(
        create_command(&arguments)
            .arg("--data-dir")
            .arg(directory.path()),
    );
    wait_until(|| !process.is_running());
    assert!(!directory.path().join("cluster.json").exists());
}

#[tokio::test]
async fn cluster_restarts_without_a_member_that_does_not_vote() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(2);
    let address = format!("127.0.0.1:{}", port + 1);
    let arguments = format!("cluster up --replicas 1 --base-port {port}");
    // The founding waits for the answer of the seed.
    let serve =
        format!("serve --data-dir seed --replica 9 --listen {address} --seeds http://{address}");
    let seed = Process::spawn(create_command(&serve).current_dir(&directory));
    let mut command = create_command(&format!("{arguments} --seeds http://{address}"));
    let (process, nodes) = start_cluster(&mut command, directory.path());
    drop(seed);
    let url = nodes[0]["url"].as_str().unwrap();
    let token = save_note(&connect(url, Default::default()).await).await;
    add_stopped_learner(directory.path(), url, &address, 1).await;
    drop(process);
    let _cluster = start_cluster(&mut create_command(&arguments), directory.path());
    assert_note_is_found(url, "r0", &token).await;
}

#[tokio::test]
async fn an_emptied_directory_waits_for_its_seeds_and_rejoins_their_cluster() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let port = find_free_ports(3);
    let mut command = create_command(&format!("cluster up --base-port {port}"));
    let (process, nodes) = start_cluster(&mut command, directories[0].path());
    let urls = [0, 1, 2].map(|index| nodes[index]["url"].as_str().unwrap());
    let token = save_note(&connect(urls[0], Default::default()).await).await;
    drop(process);

    let seeds = urls[1..].join(",");
    let arguments = format!("cluster up --replicas 1 --base-port {port} --seeds {seeds}");
    let [output_path, cluster_path] =
        ["output", "cluster.json"].map(|name| directories[1].path().join(name));
    let _process = Process::spawn_with_output(
        create_command(&arguments)
            .arg("--data-dir")
            .arg(directories[1].path()),
        fs::File::create(&output_path).unwrap(),
    );
    wait_until(|| {
        assert!(!cluster_path.exists(), "the command has founded a cluster");
        fs::read_to_string(&output_path)
            .unwrap()
            .contains("waiting for the seeds")
    });
    let _peers = [1, 2].map(|index| {
        let command: Vec<String> = serde_json::from_value(nodes[index]["command"].clone()).unwrap();
        Process::spawn(std::process::Command::new(&command[0]).args(&command[1..]))
    });
    wait_until(|| cluster_path.exists());
    wait_until_ready(urls[0]);
    assert_note_is_found(urls[0], "r0", &token).await;
}

/// Returns the process that has `argument` in its command line.
fn find_process(argument: &Path) -> Option<Pid> {
    fs::read_dir("/proc").unwrap().find_map(|entry| {
        let path = entry.ok()?.path();
        let command_line = fs::read_to_string(path.join("cmdline")).ok()?;
        command_line.split('\0').find(|&other| argument == other)?;
        Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)
    })
}

#[test]
fn founder_that_is_killed_before_the_founding_starts_again() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let [url, seed_url] = [port, port + 2].map(|port| format!("http://127.0.0.1:{port}"));
    // The founding waits for the seed.
    let up = format!("cluster up --replicas 2 --base-port {port} --seeds {seed_url} --data-dir");
    let mut process = Process::spawn(create_command(&up).arg(directory.path()));
    wait_until(|| !get_status(&url).is_null());
    let founder_pid = find_process(&directory.path().join("r0")).unwrap();
    kill_process(founder_pid, Signal::KILL).unwrap();
    let address = format!("127.0.0.1:{}", port + 2);
    let serve = format!("serve --data-dir r2 --replica 2 --listen {address} --seeds {url}");
    let _seed = Process::spawn(create_command(&serve).current_dir(&directory));
    let cluster_path = directory.path().join("cluster.json");
    wait_until(|| {
        assert!(process.is_running(), "cluster up has stopped");
        cluster_path.exists()
    });
    let description: Value = serde_json::from_slice(&fs::read(cluster_path).unwrap()).unwrap();
    assert!(is_alive(&description["nodes"][0]));
    wait_until_ready(&url);
}

#[test]
fn a_restart_fails_only_if_no_majority_of_the_nodes_runs() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("cluster up --base-port {}", find_free_ports(3));
    drop(start_cluster(
        &mut create_command(&arguments),
        directory.path(),
    ));
    let replace_directory_by_file = |node_id| {
        let path = directory.path().join(node_id);
        fs::remove_dir_all(&path).unwrap();
        fs::write(path, "").unwrap();
    };
    replace_directory_by_file("r2");
    let (process, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    wait_until_ready(nodes[0]["url"].as_str().unwrap());
    drop(process);
    replace_directory_by_file("r1");
    expect_failure(
        create_command(&arguments)
            .arg("--data-dir")
            .arg(directory.path()),
        "stopped (",
    );
}

#[test]
fn waiting_for_a_change_continues_on_another_node() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = format!("cluster up --copies 1 --base-port {}", find_free_ports(6));
    let (_process, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    let [selected_url, url] = [2, 0].map(|index| nodes[index]["url"].as_str().unwrap());
    let change = format!("shards set --shards 2 --wait --url {selected_url},{url}");
    let mut change = Process::spawn(&mut create_command(&change));
    let get_shards = || {
        let mut command = create_command(&format!("shards status --json --url {url}"));
        serde_json::from_str::<Value>(&expect_success(&mut command)).unwrap()
    };
    wait_until(|| get_shards()["active"]["shard_count"] == 2);
    kill_node(&nodes[2]);
    wait_until(|| !change.is_running());
    assert!(change.stop(Signal::TERM).success());
}
