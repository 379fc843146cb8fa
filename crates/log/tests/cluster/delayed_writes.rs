//! Delayed writes without a `request_id` are refused if another write has overtaken them.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidegate_core::{Command, ErrorCode};
use tidegate_log::host::read_boot_time;
use tidegate_log::{
    Arrival, ArrivalClock, CommandBatchBuilder, LogFaults, LogTime, MIN_STALL_DURATION,
};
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
/// With `should_close`, it closes their connections instead. Each full chunk of 4 KiB takes `chunk_delay`.
async fn run_proxy(
    listener: TcpListener,
    address: String,
    is_blocked: watch::Sender<bool>,
    should_close: bool,
    chunk_delay: Duration,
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
                    if length == buffer.len() && !chunk_delay.is_zero() {
                        tokio::time::sleep(chunk_delay).await;
                    }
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

/// Starts two nodes, each behind [`run_proxy`].
async fn start_with_proxies(
    is_blocked: &[watch::Sender<bool>; 2],
    should_close: bool,
    chunk_delay: Duration,
) -> Cluster {
    // With two voters, no election can replace a leader whose requests are the only ones that arrive.
    let mut cluster = Cluster::create(2, |_| {}).await;
    for (node, is_blocked) in cluster.nodes.iter_mut().zip(is_blocked) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = node.get_url().replace("http://", "");
        node.config.member.url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(run_proxy(
            listener,
            address,
            is_blocked.clone(),
            should_close,
            chunk_delay,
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
    cluster
}

/// Returns a write of about 500 kB that upserts `id`.
fn encode_bulk_upsert(id: &str) -> Bytes {
    let ids = Vec::from_iter((0..2_000).map(|index| format!("{index:0250}")));
    encode_write(&[id], &Vec::from_iter(ids.iter().map(String::as_str)))
}

/// How an upsert waits for a blocked forwarding connection.
#[derive(Clone, Copy, PartialEq)]
enum WaitKind {
    Queue,
    /// In transit, as a bulk write.
    BulkTransit,
    /// For the result of an earlier bulk command.
    BulkStep,
    /// For the result of an earlier command, as the commit of a staged write does.
    Step,
    /// For the leader's answer to a query.
    Query,
    /// For a query whose attempts fail at once.
    FailingQuery,
}

async fn assert_row_stays_deleted(kind: WaitKind) {
    let is_blocked: [watch::Sender<bool>; 2] = Default::default();
    let should_close = kind == WaitKind::FailingQuery;
    let cluster = start_with_proxies(&is_blocked, should_close, Duration::ZERO).await;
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
        WaitKind::BulkTransit => 0,
        WaitKind::BulkStep => {
            tokio::spawn(log.submit(encode_bulk_upsert("other"), deadline));
            0
        }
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
    let upsert = match kind {
        WaitKind::BulkTransit => encode_bulk_upsert("row"),
        _ => encode_upsert("row"),
    };
    let submit_upsert = || log.submit_write(upsert.clone(), Some(arrival), deadline);
    let queued_upsert = matches!(kind, WaitKind::Queue | WaitKind::BulkTransit).then(submit_upsert);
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

#[tokio::test]
async fn a_bulk_write_on_a_blocked_forwarding_connection_restores_no_row() {
    assert_row_stays_deleted(WaitKind::BulkTransit).await;
}

#[tokio::test]
async fn a_write_that_waits_for_a_blocked_bulk_step_restores_no_row() {
    assert_row_stays_deleted(WaitKind::BulkStep).await;
}

/// Returns the output of `future`, and the longest time for which this thread's timer was overdue meanwhile.
async fn measure_max_stall<T>(future: impl Future<Output = T>) -> (T, Duration) {
    const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
    let (mut future, mut max_stall) = (std::pin::pin!(future), Duration::ZERO);
    loop {
        let due_time = Instant::now() + SAMPLE_INTERVAL;
        let result = tokio::time::timeout(SAMPLE_INTERVAL, &mut future).await;
        max_stall = max_stall.max(due_time.elapsed());
        if let Ok(output) = result {
            return (output, max_stall);
        }
    }
}

/// Returns whether `clock` has read a leader's clock, and counts no stall or outage as ongoing.
fn is_free_of_faults(clock: &ArrivalClock) -> bool {
    let now = read_boot_time();
    let position = clock.receive_position(clock.locate_time(now, now), now, now);
    position.is_anchored() && !position.is_fault_start
}

/// Each write is sent once. Only a measured stall of the machine may make one count as delayed.
#[tokio::test]
async fn a_slow_link_delays_neither_a_bulk_write_nor_the_next_step() {
    // A bulk write takes over 0.6 s.
    let cluster = start_with_proxies(&Default::default(), false, Duration::from_millis(5)).await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower] = [0, 1].map(|index| cluster.nodes[order[index]].get_log());
    let clocks = [&leader, &follower].map(|log| log.get_arrival_clock());
    let bulk_upsert = encode_bulk_upsert("row");
    // A node counts its start as an outage until it samples its first contact, up to 50 ms after it.
    wait_until("the end of the startup outage", || {
        clocks.into_iter().all(is_free_of_faults)
    })
    .await;
    let deadline = Instant::now() + TIMEOUT;
    let (results, max_stall) = measure_max_stall(async {
        let arrival = follower
            .get_arrival_clock()
            .create_arrival(read_boot_time());
        let submit_write = |command| follower.submit_write(command, Some(arrival), deadline);
        let change_row = async {
            tokio::time::sleep(2 * MIN_STALL_DURATION).await;
            leader.submit(encode_delete("row"), deadline).await
        };
        let (result, change) = tokio::join!(submit_write(bulk_upsert), change_row);
        change.unwrap();
        [result, submit_write(encode_upsert("row")).await]
    })
    .await;
    // A message passes several threads, so shorter stalls can add up to `MIN_STALL_DURATION`.
    let has_stalled = max_stall >= MIN_STALL_DURATION / 2;
    for error in results.into_iter().filter_map(Result::err) {
        assert!(
            error.is_overtaken_write() && has_stalled,
            "{error}; max_stall is {max_stall:?}"
        );
    }
}
