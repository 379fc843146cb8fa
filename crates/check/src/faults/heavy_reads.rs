//! Clients that occupy a node without writing: costly reads, and connections that send nothing.
//!
//! They continue through the other faults of their round. If no read is answered, a single reader
//! continues through any node.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::{join_all, try_join_all};
use serde_json::json;
use tidegate_client::{Route, Session};
use tidegate_core::Metric;
use tidegate_core::limits::MAX_K;
use tidegate_proto::{BatchSearchRequest, Consistency, Query, Upsert};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::heavy_clients::{ClockJumps, RETRY_INTERVAL, RowGroup, allow_outage};
use super::runner::Runner;
use crate::rows::generate_vector;

const COLLECTION: &str = "heavy-reads";
const DIMENSION: usize = 384;
const ROW_COUNT: u64 = 2000;
const READER_COUNT: u64 = 32;
const SEARCHES_PER_BATCH: usize = 16;
const FAULT_DURATION: Duration = Duration::from_secs(3);
/// Every second reader stops waiting for each response after this time.
const CANCELLATION_DELAY: Duration = Duration::from_millis(5);
const READ_INTERVAL: Duration = Duration::from_millis(100);
const SILENT_SOCKET_COUNT: usize = 200;
/// Nothing, or the start of an HTTP/1.1 request, of an HTTP/2 preface or of a TLS handshake.
const INCOMPLETE_PREFIXES: [&[u8]; 4] = [b"", b"POST /v1/", b"PRI * HTTP/2.0\r\n", b"\x16\x03"];

impl Runner {
    pub(super) fn start_heavy_reads(&mut self, victims: &[usize]) -> Result<()> {
        let session = self.create_session(0..self.cluster.nodes.len())?;
        let get_route =
            |&index: &usize| Route::Only(self.cluster.nodes[index].description.id.clone());
        let routes = Vec::from_iter(victims.iter().map(get_route));
        let jumps = self.clock_jumps.clone();
        self.heavy_clients.spawn(async move {
            let read =
                |route, reader_count| send_heavy_reads(&session, route, reader_count, &jumps);
            let reads = Vec::from_iter(routes.into_iter().map(|route| read(route, READER_COUNT)));
            let mut answer_counts = try_join_all(reads).await?;
            while answer_counts.iter().all(|&count| count == 0) {
                sleep(RETRY_INTERVAL).await;
                answer_counts.push(read(Route::Any, 1).await?);
            }
            Ok(format!("heavy reads that were answered: {answer_counts:?}"))
        });
        Ok(())
    }

    pub(super) fn open_silent_sockets(&mut self, victims: &[usize]) {
        let urls = victims
            .iter()
            .map(|&index| self.cluster.nodes[index].endpoint.get_url());
        let addresses =
            Vec::from_iter(urls.filter_map(|url| Some(url.split_once("://")?.1.to_owned())));
        self.heavy_clients.spawn(async move {
            let targets = addresses
                .iter()
                .flat_map(|address| INCOMPLETE_PREFIXES.map(|prefix| (address, prefix)));
            let sockets = targets
                .cycle()
                .take(SILENT_SOCKET_COUNT)
                .map(|(address, prefix)| hold_socket(address, prefix));
            let sockets = Vec::from_iter(sockets);
            let socket_count = join_all(sockets).await.iter().flatten().count();
            Ok(format!("{socket_count} silent sockets were open"))
        });
    }
}

/// Fails if another fault has stopped the node.
async fn hold_socket(address: &str, prefix: &[u8]) -> std::io::Result<()> {
    let mut socket = TcpStream::connect(address).await?;
    socket.write_all(prefix).await?;
    sleep(FAULT_DURATION).await;
    Ok(())
}

/// Loads the collection and reads it through `route`. Returns the number of answers.
async fn send_heavy_reads(
    session: &Session,
    route: Route,
    reader_count: u64,
    jumps: &ClockJumps,
) -> Result<usize> {
    let routed_session = session.with_route(route);
    let upserts = (0..ROW_COUNT).map(|row| Upsert {
        id: row.to_string(),
        vector: generate_vector(row, DIMENSION),
        ..Upsert::default()
    });
    let creation = routed_session.create_collection(COLLECTION, DIMENSION as u32, Metric::L2);
    if jumps.send_write(creation).await?.is_none() {
        return Ok(0);
    }
    let load = routed_session.upsert(COLLECTION, upserts.collect());
    if jumps.send_write(load).await?.is_none() {
        let rows = RowGroup {
            collection: COLLECTION,
            filter: json!({}),
            row_count: ROW_COUNT,
        };
        rows.wait_for_count(session, Consistency::Strong).await?;
        return Ok(0);
    }
    let readers = (0..reader_count).map(|row| repeat_heavy_read(&routed_session, row));
    Ok(try_join_all(readers).await?.iter().sum())
}

/// Searches for the vector of `row`, and returns the number of answers.
async fn repeat_heavy_read(session: &Session, row: u64) -> Result<usize> {
    let search = Query {
        vector: generate_vector(row, DIMENSION),
        k: MAX_K as u32,
        exact: true,
        ..Query::default()
    };
    let request = BatchSearchRequest {
        collection: COLLECTION.into(),
        searches: vec![search; SEARCHES_PER_BATCH],
        ..BatchSearchRequest::default()
    };
    let response_timeout = [Duration::MAX, CANCELLATION_DELAY][row as usize % 2];
    let (started_at, mut answer_count) = (std::time::Instant::now(), 0);
    while started_at.elapsed() < FAULT_DURATION {
        if let Ok(result) = timeout(response_timeout, session.read(request.clone())).await
            && let Some(response) = allow_outage(result)?
        {
            let correct_count = response
                .results
                .iter()
                .filter(|result| result.hits.len() == MAX_K && result.hits[0].id == row.to_string())
                .count();
            ensure!(
                correct_count == SEARCHES_PER_BATCH,
                "{correct_count} of {SEARCHES_PER_BATCH} searches have {MAX_K} hits, led by row {row}"
            );
            answer_count += 1;
        }
        sleep(READ_INTERVAL).await;
    }
    Ok(answer_count)
}
