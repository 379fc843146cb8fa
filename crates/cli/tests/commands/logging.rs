//! The events that a node must log.

use std::fs::{self, File};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use tempfile::TempDir;
use tidegate_client::ConnectionOptions;
use tidegate_proto::{ConditionalDelete, Upsert, WriteRequest};

use crate::harness::*;

const ADMIN_KEY: &str = "admin-key-for-the-tests";

struct LoggedNode {
    process: Process,
    url: String,
    directory: TempDir,
}

impl LoggedNode {
    fn start(directory: TempDir, flags: &[&str]) -> Self {
        let address = format!("127.0.0.1:{}", find_free_ports(1));
        let process = Process::spawn(
            create_command(&format!("serve --listen {address} --data-dir data"))
                .args(flags)
                .current_dir(&directory)
                .env("TIDEGATE_ADMIN_KEY", ADMIN_KEY)
                .env_remove("TIDEGATE_LOG")
                .stderr(File::create(directory.path().join("log")).unwrap()),
        );
        let url = format!("http://{address}");
        let node = Self {
            process,
            url,
            directory,
        };
        node.wait_for_line(&["listening"]);
        node
    }

    fn read_log(&self) -> String {
        fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    #[track_caller]
    fn wait_for_line(&self, fragments: &[&str]) {
        let is_match = |line: &str| fragments.iter().all(|fragment| line.contains(fragment));
        wait_until(|| self.read_log().lines().any(is_match));
    }
}

#[test]
fn sighup_is_logged_and_the_node_keeps_serving() {
    let mut node = LoggedNode::start(TempDir::new().unwrap(), &[]);
    node.process.send_signal(Signal::HUP);
    node.wait_for_line(&["ignoring SIGHUP"]);
    let status = format!("status --url {} --api-key {ADMIN_KEY}", node.url);
    expect_success(&mut create_command(&status));
    assert!(node.process.stop(Signal::TERM).success());
}

#[test]
fn refused_keys_are_logged_at_a_bounded_rate_without_their_values() {
    const WRONG_KEY: &str = "wrong-key-for-the-tests";
    let node = LoggedNode::start(TempDir::new().unwrap(), &[]);
    let started_at = Instant::now();
    for (command, protocol) in [("status", "is_grpc=false"), ("rebuild a", "is_grpc=true")] {
        let arguments = format!("{command} --url {} --api-key {WRONG_KEY}", node.url);
        wait_until(|| {
            expect_failure(&mut create_command(&arguments), "not valid");
            node.read_log().contains(protocol)
        });
        node.wait_for_line(&["WARN", "API key", "address=127.0.0.1:", protocol]);
    }
    let log = node.read_log();
    let line_count = log.matches("refused a request").count() as u64;
    assert!(line_count <= 1 + started_at.elapsed().as_secs(), "{log}");
    assert!(!log.contains(WRONG_KEY), "{log}");
}

#[tokio::test]
async fn deleted_collection_is_logged() {
    let node = LoggedNode::start(TempDir::new().unwrap(), &[]);
    let options = ConnectionOptions {
        api_key: Some(ADMIN_KEY.to_owned()),
        ..Default::default()
    };
    let session = connect(&node.url, options).await;
    save_note(&session).await;
    session.delete_collection("absent").await.unwrap_err();
    session.delete_collection("notes").await.unwrap();
    node.wait_for_line(&["deleted a collection", "notes", "admin_key[0]"]);
    assert_eq!(node.read_log().matches("deleted a collection").count(), 1);
}

#[tokio::test]
async fn only_large_deletes_are_logged() {
    let node = LoggedNode::start(TempDir::new().unwrap(), &[]);
    let options = ConnectionOptions {
        api_key: Some(ADMIN_KEY.to_owned()),
        ..Default::default()
    };
    let session = connect(&node.url, options).await;
    save_note(&session).await;
    let filter = r#"{"status":"spam"}"#;
    let list_ids = |count: u64| Vec::from_iter((0..count).map(|id| id.to_string()));
    let create_row = |id| Upsert {
        id,
        vector: vec![1.0, 2.0],
        attributes: filter.to_owned(),
    };
    let mut requests: [WriteRequest; 4] = Default::default();
    requests[0].delete_filter = filter.to_owned();
    requests[1].delete_filter = filter.to_owned();
    requests[2].deletes = list_ids(1_001);
    requests[3].delete_if = Some(ConditionalDelete {
        ids: list_ids(1_002),
        filter: filter.to_owned(),
    });
    for (row_count, mut request) in (999..).zip(requests) {
        let rows = list_ids(row_count).into_iter().map(create_row);
        session.upsert("notes", rows.collect()).await.unwrap();
        request.collection = "notes".to_owned();
        let response = session.write(request).await.unwrap();
        assert_eq!(response.deleted_count, Some(row_count));
        if row_count >= 1_000 {
            let count = format!("deleted_count={row_count}");
            node.wait_for_line(&["deleted many rows", "notes", "admin_key[0]", &count]);
        }
    }
    assert!(!node.read_log().contains("deleted_count=999"));
}

#[test]
fn a_running_node_loads_a_new_certificate_once_its_key_matches() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().to_owned();
    let replace_file = |name: &str, text: String| {
        fs::write(path.join("new"), text).unwrap();
        fs::rename(path.join("new"), path.join(name)).unwrap();
    };
    let [old, new] = ["old.pem", "new.pem"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        replace_file(name, identity.cert.pem());
        identity
    });
    replace_file("cert.pem", old.cert.pem());
    replace_file("key.pem", old.signing_key.serialize_pem());
    let node = LoggedNode::start(
        directory,
        &["--tls-cert", "cert.pem", "--tls-key", "key.pem"],
    );
    let is_trusted = |authority: &str| {
        let url = node.url.replace("http:", "https:");
        let arguments =
            format!("status --json --url {url} --api-key {ADMIN_KEY} --tls-ca {authority}");
        create_command(&arguments)
            .current_dir(&path)
            .output()
            .unwrap()
            .status
            .success()
    };

    replace_file("cert.pem", new.cert.pem());
    node.wait_for_line(&["keeping the present TLS certificate"]);
    wait_until(|| is_trusted("old.pem"));
    replace_file("key.pem", new.signing_key.serialize_pem());
    wait_until(|| is_trusted("new.pem"));
    assert!(!is_trusted("old.pem"));
}

#[test]
fn certificate_validity_is_logged_at_the_start_and_at_expiry() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let now = SystemTime::now();
    for (not_before, not_after, expected) in [
        (now - DAY, now + Duration::from_secs(2), "has expired"),
        (now - 2 * DAY, now - DAY, "has expired"),
        (now - DAY, now + DAY, "expires soon"),
        (now + DAY, now + 90 * DAY, "is not yet valid"),
    ] {
        let mut parameters = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
        parameters.not_before = not_before.into();
        parameters.not_after = not_after.into();
        let key = rcgen::KeyPair::generate().unwrap();
        let certificate = parameters.self_signed(&key).unwrap();
        let directory = TempDir::new().unwrap();
        fs::write(directory.path().join("cert.pem"), certificate.pem()).unwrap();
        fs::write(directory.path().join("key.pem"), key.serialize_pem()).unwrap();
        let flags = ["--tls-cert", "cert.pem", "--tls-key", "key.pem"];
        LoggedNode::start(directory, &flags).wait_for_line(&[expected, "cert.pem"]);
    }
}
