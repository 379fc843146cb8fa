//! Commands and index nodes while another cluster answers at a member's URL, name lookups are slow, or a
//! proxy has TLS.

use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

use crate::harness::*;

fn start_other_cluster(port: u16, directory: &Path) -> Process {
    let mut command = create_command(&format!("serve --listen 127.0.0.1:{port} --data-dir"));
    let process = Process::spawn(command.arg(directory.join("other")));
    wait_until_ready(&format!("http://127.0.0.1:{port}"));
    process
}

#[test]
fn another_clusters_node_is_not_shown_as_a_member() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let mut command = create_command(&format!("cluster up --replicas 3 --base-port {port}"));
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let [reused_url, url] = [0, 1].map(|index| nodes[index]["url"].as_str().unwrap());
    kill_node(&nodes[0]);
    let _other_node = start_other_cluster(port, directory.path());

    let table = expect_success(&mut create_command(&format!("status --url {url}")));
    let row = table.lines().find(|line| line.starts_with("r0")).unwrap();
    let cluster_id = get_status(reused_url)["cluster_id"].take();
    assert!(
        row.contains(cluster_id.as_str().unwrap()) && !row.contains("ready"),
        "{table}"
    );
    let mut command = create_command(&format!("shards set --shards 1 --url {reused_url},{url}"));
    expect_failure(&mut command, "different clusters");
}

#[test]
fn status_waits_for_a_name_lookup_that_exceeds_its_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let library = directory.path().join("slow_dns.so");
    let source = "../../tests/known_bugs/support/slow_dns_shim.c";
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", source, "-o"]);
    expect_success(compiler.arg(&library));
    let port = find_free_ports(1);
    let _node = start_other_cluster(port, directory.path());

    let mut command = create_command(&format!("status --url http://localhost:{port}"));
    let delay_ms = tidegate_transfer::STATUS_TIMEOUT.as_millis() + 500;
    command
        .env("LD_PRELOAD", library)
        .env("DNS_TRIGGER_PATH", directory.path())
        .env("DNS_DELAY_MS", delay_ms.to_string());
    // On a busy machine, the node itself can exceed the timeout.
    wait_until(|| String::from_utf8_lossy(&command.output().unwrap().stdout).contains("leader r0"));
}

#[test]
fn restarted_index_node_does_not_join_another_cluster_at_a_seed() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(9);
    let mut command = create_command(&format!(
        "cluster up --replicas 3 --shards 2 --base-port {port}"
    ));
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let index_url = nodes[3]["url"].as_str().unwrap();
    let expected = get_status(index_url)["cluster_id"].take();
    let mut commands = Vec::from_iter(nodes[..4].iter().map(kill_node));
    let _other_node = start_other_cluster(port, directory.path());

    let _index_node = Process::spawn(&mut commands[3]);
    wait_until(|| {
        assert!(get_status(index_url)["cluster_id"].is_null());
        let output = create_command(&format!("shards status --url {index_url}")).output();
        String::from_utf8_lossy(&output.unwrap().stderr).contains("belongs to cluster")
    });
    let _log_nodes = Vec::from_iter(commands[1..3].iter_mut().map(Process::spawn));
    wait_until(|| get_status(index_url)["cluster_id"] == expected);
}

#[test]
fn restarted_index_node_waits_for_a_silent_seed_that_was_no_member() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(4);
    let mut command = create_command(&format!(
        "cluster up --replicas 1 --shards 2 --base-port {port}"
    ));
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let index_url = nodes[1]["url"].as_str().unwrap();
    let expected = get_status(index_url)["cluster_id"].take();
    let mut commands = Vec::from_iter(nodes.iter().map(kill_node));
    let other_node = start_other_cluster(port, directory.path());

    // The cluster may have moved to this URL while the index node was stopped.
    let silent_url = format!("http://127.0.0.1:{}", port + 3);
    let _index_node = Process::spawn(commands[1].args(["--seeds", &silent_url]));
    // The first refusal can precede the attempt to reach `silent_url`.
    for _ in 0..2 {
        wait_until(|| {
            assert!(get_status(index_url)["cluster_id"].is_null());
            let output = create_command(&format!("shards status --url {index_url}")).output();
            String::from_utf8_lossy(&output.unwrap().stderr).contains("belongs to cluster")
        });
    }
    drop(other_node);
    let _log_node = Process::spawn(&mut commands[0]);
    wait_until(|| get_status(index_url)["cluster_id"] == expected);
}

#[tokio::test]
async fn data_commands_refuse_urls_of_two_clusters() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let mut command = create_command(&format!("cluster up --replicas 2 --base-port {port}"));
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let [url, second_url] = [0, 1].map(|index| nodes[index]["url"].as_str().unwrap());
    let urls = format!("http://127.0.0.1:{},{url},{second_url}", port + 2);
    let create_data_command = |arguments: &str| {
        let mut command = create_command(&format!("{arguments} --url {urls}"));
        command.current_dir(&directory);
        command
    };
    save_note(&connect(url, Default::default()).await).await;
    // A URL at which no node answers is no reason for a refusal.
    expect_success(&mut create_data_command("backup first.backup"));
    expect_success(&mut create_data_command(
        "export first.jsonl --collection notes",
    ));

    let _other_node = start_other_cluster(port + 2, directory.path());
    for arguments in [
        "restore first.backup --replace",
        "import first.jsonl --collection notes",
        "backup second.backup",
        "export second.jsonl --collection notes",
        "rebuild notes",
    ] {
        expect_failure(&mut create_data_command(arguments), "different clusters");
    }
}

/// Returns the URL of a TLS proxy for the local `port`, and writes its certificate to `path`.
async fn start_tls_proxy(port: u16, path: &Path) -> String {
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    std::fs::write(path, identity.cert.pem()).unwrap();
    #[expect(deprecated, reason = "the server uses the same provider")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(
            vec![identity.cert.der().clone()],
            identity.signing_key.into(),
        );
    let acceptor = TlsAcceptor::from(Arc::new(config.unwrap()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let handshake = acceptor.accept(client);
            tokio::spawn(async move {
                let mut node = TcpStream::connect(("127.0.0.1", port)).await?;
                tokio::io::copy_bidirectional(&mut handshake.await?, &mut node).await
            });
        }
    });
    url
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn status_behind_a_tls_proxy_shows_the_reports_of_plaintext_members() {
    const ADMIN_KEY: &str = "admin-key-for-the-tests";
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let mut command = create_command(&format!("cluster up --replicas 3 --base-port {port}"));
    command.envs([
        ("TIDEGATE_ADMIN_KEY", ADMIN_KEY),
        ("TIDEGATE_CLUSTER_SECRET", "cluster-secret-for-the-tests"),
    ]);
    let (_cluster, nodes) = start_cluster(&mut command, &directory.path().join("cluster"));
    let url = start_tls_proxy(port, &directory.path().join("cert.pem")).await;
    let mut status = create_command(&format!("status --url {url} --tls-ca cert.pem"));
    status
        .current_dir(&directory)
        .env("TIDEGATE_API_KEY", ADMIN_KEY);
    let mut read_row = || {
        let table = String::from_utf8(status.output().unwrap().stdout).unwrap();
        table
            .lines()
            .find(|line| line.starts_with("r2"))
            .map(str::to_owned)
    };
    wait_until(|| read_row().is_some_and(|row| row.ends_with("  ready (reported by r0)")));
    kill_node(&nodes[2]);
    // On a busy machine, r0 can exceed the timeout of the command.
    wait_until(|| {
        let row = read_row().unwrap_or_default();
        assert!(!row.contains("ready"), "{row}");
        row.ends_with("unreachable (r0 has no recent report)")
    });
}
