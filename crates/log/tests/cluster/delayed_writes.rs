//! Delayed writes without a `request_id` are refused if another write has overtaken them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidegate_core::{Command, ErrorCode};
use tidegate_log::host::read_boot_time;
use tidegate_log::{Arrival, CommandBatchBuilder, LogFaults, LogTime, MIN_STALL_DURATION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::harness::*;

/// Returns a sole voter, and the arrival of a write that a fault has delayed since its last change.
async fn start_with_delayed_arrival() -> (Cluster, Arrival) {
    let cluster = Cluster::start(1, |_| {}).await;
    cluster.nodes[0].upsert("row").await;
    let (log, now) = (cluster.nodes[0].get_log(), read_boot_time());
    let position = LogTime {
        is_fault_start: true,
        ..log.get_arrival_clock().locate_time(now, now)
    };
    tokio::time::sleep(MIN_STALL_DURATION + Duration::from_millis(50)).await;
    (cluster, Arrival::from_position(position, now))
}

fn encode_upsert(id: &str) -> Bytes {
    encode_write(&[id], &[])
}

fn encode_delete(id: &str) -> Bytes {
    encode_write(&[""; 0], &[id])
}

/// Submits `commands` as one batch, with `arrival` for all but the first, and returns their error codes.
async fn commit_batch(node: &Node, commands: &[Bytes], arrival: Arrival) -> Vec<Option<ErrorCode>> {
    let mut batch = CommandBatchBuilder::default();
    for command in commands {
        batch.push(|bytes| bytes.extend_from_slice(command));
    }
    let arrivals = (1..commands.len()).map(|index| (index, arrival)).collect();
    let deadline = Instant::now() + TIMEOUT;
    let results = node
        .get_log()
        .submit_batch(batch.finish(), arrivals, deadline);
    let results = results.await.unwrap().into_iter();
    results.map(|result| Some(result.err()?.code)).collect()
}

#[tokio::test]
async fn a_delayed_write_conflicts_with_an_earlier_command_of_its_batch() {
    let (cluster, arrival) = start_with_delayed_arrival().await;
    let commands = [
        encode_delete("row"),
        encode_upsert("row"),
        encode_upsert("other"),
    ];
    assert_eq!(
        commit_batch(&cluster.nodes[0], &commands, arrival).await,
        [None, Some(ErrorCode::Unavailable), None]
    );
    assert!(!cluster.nodes[0].has_row("row"));
}

#[tokio::test]
async fn a_delayed_copy_does_not_conflict_with_its_unapplied_first_copy() {
    let (cluster, arrival) = start_with_delayed_arrival().await;
    let upsert = encode_upsert("row");
    let command = Command {
        request_id: Some(uuid::Uuid::now_v7().into_bytes()),
        ..Command::decode(&upsert).unwrap()
    };
    let copies = [command.encode().into(), command.encode().into()];
    assert_eq!(
        commit_batch(&cluster.nodes[0], &copies, arrival).await,
        [None, None]
    );
}

#[tokio::test]
async fn a_delayed_write_conflicts_with_an_uncommitted_entry() {
    let (cluster, arrival) = start_with_delayed_arrival().await;
    let (log, deadline) = (cluster.nodes[0].get_log(), Instant::now() + TIMEOUT);
    log.set_faults(LogFaults {
        is_disk_stalled: true,
        ..LogFaults::default()
    });
    let delete = log.submit(encode_delete("row"), deadline);
    // These pauses only give each command an entry of its own. The result is the same without them.
    tokio::time::sleep(Duration::from_millis(100)).await;
    let upsert = log.submit_write(encode_upsert("row"), Some(arrival), deadline);
    tokio::time::sleep(Duration::from_millis(100)).await;
    log.set_faults(LogFaults::default());
    delete.await.unwrap();
    assert!(upsert.await.unwrap_err().is_overtaken_write());
    assert!(!cluster.nodes[0].has_row("row"));
}

/// Relays connections to `address`, and holds their requests while `is_blocked` is true.
/// With `should_close`, it closes their connections instead.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    is_blocked: watch::Sender<bool>,
    should_close: bool,
) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = TcpStream::connect(&address).await.unwrap();
        let mut is_blocked = is_blocked.subscribe();
        tokio::spawn(async move {
            client.set_nodelay(true)?;
            server.set_nodelay(true)?;
            let ((mut requests, mut client), (mut responses, mut server)) =
                (client.split(), server.split());
            let relay_requests = async {
                let mut buffer = [0; 4096];
                while let length @ 1.. = requests.read(&mut buffer).await? {
                    if should_close && *is_blocked.borrow() {
                        break;
                    }
                    drop(is_blocked.wait_for(|is_blocked| !is_blocked).await);
                    server.write_all(&buffer[..length]).await?;
                }
                Ok(0)
            };
            tokio::select! {
                result = relay_requests => result,
                result = tokio::io::copy(&mut responses, &mut client) => result,
            }
        });
    }
}

/// How an upsert waits for a blocked forwarding connection.
#[derive(Clone, Copy, PartialEq)]
enum WaitKind {
    Queue,
    /// For the result of an earlier command, as the commit of a staged write does.
    Step,
    /// For the leader's answer to a query.
    Query,
    /// For a query whose attempts fail at once.
    FailingQuery,
}

async fn assert_row_stays_deleted(kind: WaitKind) {
    // With two voters, no election can replace a leader whose requests are the only ones that arrive.
    let mut cluster = Cluster::create(2, |_| {}).await;
    let is_blocked: [watch::Sender<bool>; 2] = Default::default();
    for (node, is_blocked) in cluster.nodes.iter_mut().zip(&is_blocked) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        let should_close = kind == WaitKind::FailingQuery;
        tokio::spawn(run_proxy(
            listener,
            address,
            is_blocked.clone(),
            should_close,
        ));
    }
    let urls = cluster.list_urls();
    for node in &mut cluster.nodes {
        node.config.seed_urls = urls.clone();
        node.start();
    }
    let founder = &cluster.nodes[0];
    founder.get_log().found_cluster(urls).await.unwrap();
    founder.commit(encode_create_collection()).await;
    cluster.wait_until_converged().await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower] = [0, 1].map(|index| &cluster.nodes[order[index]]);
    follower.upsert("other").await;

    // The leader's heartbeats still arrive, on the connections that it has opened.
    is_blocked[order[0]].send_replace(true);
    let (log, deadline) = (follower.get_log(), Instant::now() + TIMEOUT);
    let command_count = match kind {
        // 16 of these take all permits for batches in flight.
        WaitKind::Queue => 20,
        WaitKind::Step => 1,
        WaitKind::Query | WaitKind::FailingQuery => {
            let log = log.clone();
            tokio::spawn(async move { log.count_collections(deadline).await });
            0
        }
    };
    for _ in 0..command_count {
        tokio::spawn(log.submit(encode_upsert("other"), deadline));
        tokio::time::sleep(Duration::from_millis(12)).await;
    }
    let arrival = log.get_arrival_clock().create_arrival(read_boot_time());
    let submit_upsert = || log.submit_write(encode_upsert("row"), Some(arrival), deadline);
    let queued_upsert = (kind == WaitKind::Queue).then(submit_upsert);
    tokio::time::sleep(3 * MIN_STALL_DURATION).await;
    leader.commit(encode_delete("row")).await;
    is_blocked[order[0]].send_replace(false);
    let mut error = (queued_upsert.unwrap_or_else(submit_upsert).await).unwrap_err();
    // An election can fail the upsert first. A copy with the same arrival is then refused.
    while !error.is_overtaken_write() {
        assert!(
            error.code.is_retryable() && Instant::now() < deadline,
            "{error}"
        );
        tokio::time::sleep(Duration::from_millis(10)).await;
        error = submit_upsert().await.unwrap_err();
    }
    leader.upsert("other").await;
    cluster.wait_until_converged().await;
    assert!(!leader.has_row("row"));
}

#[tokio::test]
async fn a_write_that_waits_for_a_blocked_forwarding_connection_restores_no_row() {
    assert_row_stays_deleted(WaitKind::Queue).await;
}

#[tokio::test]
async fn a_write_that_waits_for_a_blocked_step_restores_no_row() {
    assert_row_stays_deleted(WaitKind::Step).await;
}

#[tokio::test]
async fn a_write_that_waits_for_a_blocked_query_restores_no_row() {
    assert_row_stays_deleted(WaitKind::Query).await;
}

#[tokio::test]
async fn a_write_that_waits_for_a_failing_query_restores_no_row() {
    assert_row_stays_deleted(WaitKind::FailingQuery).await;
}
