//! `cluster`, `member` and `status`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::Signal;
use serde_json::json;
use tidegate_client::proto::{ReadOptions, SearchRequest};
use tidegate_client::{Connection, ConnectionOptions};

use crate::harness::*;

#[tokio::test]
async fn cluster_survives_a_node_and_restarts_from_its_directory() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(3);
    let create_up_command = |replicas| {
        create_command(&format!(
            "cluster up --replicas {replicas} --base-port {port}"
        ))
    };
    let (mut process, nodes) = start_cluster(&mut create_up_command(3), directory.path());
    let url = format!("http://127.0.0.1:{}", port + 2);
    let fields = ["id", "replica", "zone", "url"].map(|name| &nodes[2][name]);
    assert_eq!(json!(fields), json!(["r2", 2, "c", url]));
    let token = save_note(&connect(&url, Default::default()).await).await;

    process.send_signal(Signal::HUP);
    let mut restart = kill_node(&nodes[0]);
    let stopped_url = nodes[0]["url"].as_str().unwrap();
    expect_failure(
        &mut create_command(&format!("status --url {stopped_url},{stopped_url}")),
        &format!("cannot reach {stopped_url}:"),
    );
    let table = expect_success(&mut create_command(&format!(
        "status --url {stopped_url},{url}"
    )));
    assert!(
        table
            .lines()
            .any(|line| line.starts_with("r0") && line.contains("unreachable")),
        "{table}"
    );
    fs::remove_dir_all(nodes[0]["data_dir"].as_str().unwrap()).unwrap();
    let restarted = Process::spawn(&mut restart);
    wait_until_ready(nodes[0]["url"].as_str().unwrap());
    assert_note_is_found(&url, "r0", &token).await;
    drop(restarted);

    assert!(process.stop(Signal::INT).success());
    assert!(!nodes.iter().any(is_alive));
    expect_failure(
        create_up_command(2).arg("--data-dir").arg(directory.path()),
        "--replicas 3",
    );
    let _cluster = start_cluster(&mut create_up_command(3), directory.path());
    assert_note_is_found(&url, "r1", &token).await;
}

#[tokio::test]
async fn members_are_founded_added_replaced_and_removed() {
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(4);
    let urls: Vec<_> = (port..port + 4)
        .map(|port| format!("http://127.0.0.1:{port}"))
        .collect();
    let seeds = urls[..3].join(",");
    let start_node = |replica| {
        let flags = format!(
            "--replica {replica} --listen 127.0.0.1:{} --seeds {seeds} --enable-fault-injection",
            port + replica
        );
        Process::spawn(
            create_command(&format!("serve --data-dir r{replica} {flags}")).current_dir(&directory),
        )
    };
    let mut processes: Vec<_> = (0..4).map(start_node).collect();
    let run = |arguments: String| {
        expect_success(create_command(&arguments).env("TIDEGATE_URL", &urls[0]))
    };
    let wait_for_members = |expected: &[&str]| {
        wait_until(|| {
            let status = get_status(&urls[0]);
            status["members"]
                .as_array()
                .unwrap()
                .iter()
                .map(|member| &member["node_id"])
                .eq(expected)
        });
    };

    // The founding is refused while a seed is silent.
    wait_until(|| {
        let cause = &get_status(&urls[2])["recovery_cause"];
        cause
            .as_str()
            .is_some_and(|cause| cause.starts_with("waiting for a seed"))
    });
    run(format!("cluster init --url {}", urls[..2].join(",")));
    let token = save_note(&connect(&urls[0], Default::default()).await).await;
    // With this delay a new node votes before its indexes are ready.
    for url in &urls[2..] {
        let builder = ConnectionOptions::default().create_http_builder(url);
        let request = builder
            .unwrap()
            .build()
            .unwrap()
            .put(format!("{url}/v1/faults"));
        let response = request.json(&json!({"index_delay_ms": 800})).send().await;
        response.unwrap().error_for_status().unwrap();
    }
    run(format!("member add {}", urls[2]));
    assert_eq!(get_status(&urls[2])["is_ready"], true);
    wait_for_members(&["r0", "r1", "r2"]);
    processes[1].stop(Signal::KILL);
    run(format!("member replace r1 {}", urls[3]));
    assert_eq!(get_status(&urls[3])["is_ready"], true);
    wait_for_members(&["r0", "r2", "r3"]);
    run("member remove r2".to_owned());
    wait_for_members(&["r0", "r3"]);
    wait_until_ready(&urls[3]);
    assert_note_is_found(&urls[3], "r3", &token).await;
}

/// Asserts that no file under `directory` contains `secret`.
fn assert_secret_is_absent(directory: &Path, secret: &str) {
    for path in directory
        .read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
    {
        if path.is_dir() {
            assert_secret_is_absent(&path, secret);
        } else {
            assert!(
                !String::from_utf8_lossy(&fs::read(&path).unwrap()).contains(secret),
                "{path:?}"
            );
        }
    }
}

#[tokio::test]
async fn secured_cluster_forwards_reads_and_stores_no_secret() {
    const ADMIN_KEY: &str = "admin-key-for-the-tests";
    const CLUSTER_SECRET: &str = "cluster-secret-for-the-tests";
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    fs::write(directory.path().join("cert.pem"), identity.cert.pem()).unwrap();
    fs::write(
        directory.path().join("key.pem"),
        identity.signing_key.serialize_pem(),
    )
    .unwrap();
    let port = find_free_ports(3);
    let mut up = create_command(&format!(
        "cluster up --base-port {port} --tls-cert cert.pem --tls-key key.pem --tls-ca cert.pem"
    ));
    up.current_dir(&directory)
        .args(["--enable-fault-injection", "--log-format", "json"])
        .envs([
            ("TIDEGATE_ADMIN_KEY", ADMIN_KEY),
            ("TIDEGATE_CLUSTER_SECRET", CLUSTER_SECRET),
        ])
        .env("TIDEGATE_LOG", "debug");
    let (mut process, nodes) = start_cluster(&mut up, &data_directory);
    let url = nodes[1]["url"].as_str().unwrap();

    let mut status = create_command(&format!("status --url {url} --tls-ca cert.pem"));
    expect_failure(status.current_dir(&directory), "UNAUTHENTICATED");
    assert!(expect_success(status.env("TIDEGATE_API_KEY", ADMIN_KEY)).contains("follower"));
    expect_success(status.env("TIDEGATE_API_KEY", format!("{ADMIN_KEY}\r\n")));
    expect_failure(status.env("TIDEGATE_API_KEY", "a\nb"), "printable ASCII");

    #[expect(deprecated, reason = "the server uses the same provider")]
    rustls::crypto::ring::default_provider()
        .install_default()
        .ok();
    let certificate = reqwest::Certificate::from_der(identity.cert.der()).unwrap();
    let http = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([certificate])
        .build()
        .unwrap();
    let faults = http
        .put(format!("{url}/v1/faults"))
        .json(&json!({"index_delay_ms": 600_000}));
    faults
        .bearer_auth(ADMIN_KEY)
        .send()
        .await
        .unwrap()
        .error_for_status()
        .unwrap();

    let options = ConnectionOptions {
        api_key: Some(ADMIN_KEY.to_owned()),
        ca_certificate_pem: Some(identity.cert.pem().into()),
        ..Default::default()
    };
    let token = save_note(&connect(url, options.clone()).await).await;
    let search = SearchRequest {
        collection: "notes".to_owned(),
        vector: vec![1.0, 2.0],
        k: 1,
        options: Some(ReadOptions {
            token,
            timeout_ms: Some(30_000),
            ..Default::default()
        }),
        ..Default::default()
    };
    let response = Connection::new(url, &options)
        .unwrap()
        .call(search)
        .await
        .unwrap();
    assert_eq!(response.hits[0].id, "note");
    assert_ne!(response.receipt.unwrap().served_by, "r1");

    let mut rebuild = create_command(&format!("rebuild notes --url {url} --tls-ca cert.pem"));
    rebuild.env("TIDEGATE_API_KEY", format!("{ADMIN_KEY}\n"));
    expect_success(rebuild.current_dir(&directory));

    expect_failure(&mut kill_node(&nodes[2]), "there is no API key");
    assert!(process.stop(Signal::TERM).success());
    up.env_remove("TIDEGATE_ADMIN_KEY")
        .env_remove("TIDEGATE_CLUSTER_SECRET");
    expect_failure(&mut up, "holds a cluster with API keys");
    let permissions = fs::metadata(data_directory.join("r0"))
        .unwrap()
        .permissions();
    assert_eq!(permissions.mode() & 0o777, 0o700);
    assert_secret_is_absent(&data_directory, ADMIN_KEY);
    assert_secret_is_absent(&data_directory, CLUSTER_SECRET);
}
