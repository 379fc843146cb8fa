//! `shards --wait` against a mock node that reports a sequence of shard maps.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::*;

/// Returns the request line, after reading the whole request. Every body is a flat JSON object.
fn read_request(stream: &TcpStream) -> Option<String> {
    let mut reader = BufReader::new(stream);
    let mut lines = (&mut reader).lines().map_while(Result::ok);
    let request_line = lines.next()?;
    lines.find(String::is_empty)?;
    if !request_line.starts_with("GET") {
        reader.skip_until(b'}').ok()?;
    }
    Some(request_line)
}

/// Asserts that `shards ARGUMENTS --wait` succeeds at the last of `statuses`, and no earlier. Each is
/// reported once, except that a node which is not leaving is reported until it is removed.
fn assert_wait_ends_at_last_status(arguments: &str, statuses: Vec<Value>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let is_last_reported = Arc::new(AtomicBool::new(false));
    let server_flag = Arc::clone(&is_last_reported);
    std::thread::spawn(move || {
        let mut index = 0;
        for mut stream in listener.incoming().map_while(Result::ok) {
            let request = read_request(&stream).unwrap_or_default();
            let (status, is_last) = (&statuses[index], index + 1 == statuses.len());
            let needs_removal = status["nodes"][0]["is_leaving"] == false;
            let body = if request.starts_with("GET /v1/cluster/shards ") {
                server_flag.store(is_last, Ordering::SeqCst);
                index += usize::from(!needs_removal && !is_last);
                status
            } else {
                let is_removal = request.starts_with("DELETE /v1/cluster/index-nodes/i1 ");
                index += usize::from(needs_removal && is_removal);
                &json!({})
            };
            let _ = write!(stream, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{body}");
        }
    });
    let arguments = format!("shards {arguments} --wait --url http://{address}");
    let mut process = Process::spawn(&mut create_command(&arguments));
    wait_until(|| !process.is_running());
    assert!(process.stop(Signal::TERM).success());
    assert!(is_last_reported.load(Ordering::SeqCst), "{arguments}");
}

fn create_status(is_settled: bool, is_change_complete: bool, nodes: &[Value]) -> Value {
    json!({"is_settled": is_settled, "is_change_complete": is_change_complete, "nodes": nodes})
}

fn create_node(is_leaving: bool, copy_count: usize) -> Value {
    let copies = vec![json!({}); copy_count];
    json!({"node_id": "i1", "is_ready": true, "is_leaving": is_leaving, "copies": copies})
}

#[test]
fn a_wait_removes_a_node_again_that_has_rejoined() {
    let statuses = vec![
        create_status(false, false, &[create_node(true, 1)]),
        create_status(false, false, &[]),
        create_status(true, true, &[create_node(false, 1)]),
        create_status(false, true, &[create_node(true, 1)]),
        create_status(true, true, &[create_node(true, 0)]),
    ];
    assert_wait_ends_at_last_status("remove-node i1", statuses);
}

#[test]
fn a_wait_ignores_the_changes_that_follow_its_own() {
    let release_0_3_status = json!({"is_settled": true, "nodes": []});
    let drained_status = create_status(false, false, &[create_node(true, 0)]);
    for (arguments, last_status) in [
        ("remove-node i1", drained_status),
        ("remove-node i1", create_status(false, true, &[])),
        ("set --shards 2", create_status(false, true, &[])),
        ("rebalance", create_status(false, true, &[])),
        ("rebalance", release_0_3_status),
    ] {
        let statuses = vec![create_status(false, false, &[]), last_status];
        assert_wait_ends_at_last_status(arguments, statuses);
    }
}
