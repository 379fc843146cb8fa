//! Connections that never make a request.

use std::io::Write;
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, prlimit};

use crate::harness::*;

#[tokio::test]
async fn idle_sockets_keep_out_neither_storage_nor_clients() {
    const FILE_LIMIT: u64 = 800;
    let directory = tempfile::tempdir().unwrap();
    let port = find_free_ports(1);
    let arguments = format!("cluster up --replicas 1 --base-port {port}");
    let (_cluster, nodes) = start_cluster(&mut create_command(&arguments), directory.path());
    let limit = Rlimit {
        current: Some(FILE_LIMIT),
        maximum: Some(FILE_LIMIT),
    };
    prlimit(Some(get_pid(&nodes[0])), Resource::Nofile, limit).unwrap();

    for first_bytes in [&[][..], b"G", &[tidegate_log::PEER_PREAMBLE]] {
        let _sockets = Vec::from_iter((0..FILE_LIMIT).map(|_| {
            let mut socket = TcpStream::connect(("127.0.0.1", port)).unwrap();
            socket.write_all(first_bytes).unwrap();
            socket
        }));
        // This connection is accepted after all others.
        save_note(&connect(&format!("http://127.0.0.1:{port}"), Default::default()).await).await;
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", nodes[0]["pid"])).unwrap();
        let descriptor_count = descriptors.count() as u64;
        assert!(descriptor_count < FILE_LIMIT - 8, "{descriptor_count}");
    }
}

#[tokio::test]
async fn a_node_refuses_to_start_with_too_few_open_files() {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"ulimit -n 256 && exec "$0" serve --threads 2 --listen "$1" --data-dir "$2""#;
    let output = tokio::process::Command::new("sh")
        .args(["-c", script, env!("CARGO_BIN_EXE_tidegate")])
        .arg(format!("127.0.0.1:{}", find_free_ports(1)))
        .arg(directory.path())
        .kill_on_drop(true)
        .output();
    let output = tokio::time::timeout(std::time::Duration::from_secs(60), output).await;
    let output = output.expect("the node has started").unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success());
    assert!(message.contains("limit on open files is 256"), "{message}");
}
