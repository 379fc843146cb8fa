//! Large responses that take long to arrive.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tidegate_client::{Client, ClientOptions, Error, ErrorCode, Route};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::create_search;
use crate::mock::{Behavior, MockCluster};

/// A node's other frames are smaller.
const LARGE_FRAME_BYTES: u32 = 16 << 10;

#[derive(Default)]
struct Link {
    /// Whether only the first large response is throttled.
    has_one_slow_node: bool,
    started_count: AtomicUsize,
    closed_count: AtomicUsize,
    chunk_count: AtomicUsize,
}

/// Withholds a large response until another has started, and throttles both until one is aborted.
async fn relay_connection(mut client: TcpStream, node_url: String, link: Arc<Link>) {
    let node = TcpStream::connect(node_url.trim_start_matches("http://")).await;
    let (mut node_reader, mut node_writer) = node.unwrap().into_split();
    let (mut client_reader, mut client_writer) = client.split();
    let relay_responses = async {
        let (mut header, mut response_index) = ([0; 9], None);
        while node_reader.read_exact(&mut header).await.is_ok() {
            let length = u32::from_be_bytes([0, header[0], header[1], header[2]]);
            let mut payload = vec![0; length as usize];
            node_reader.read_exact(&mut payload).await?;
            if length < LARGE_FRAME_BYTES {
                client_writer
                    .write_all(&[&header, &payload[..]].concat())
                    .await?;
                continue;
            }
            let index = *response_index
                .get_or_insert_with(|| link.started_count.fetch_add(1, Ordering::Relaxed));
            while !link.has_one_slow_node && link.started_count.load(Ordering::Relaxed) < 2 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            let is_other_node = link.has_one_slow_node && index > 0;
            // The slow download starts first.
            while is_other_node && link.chunk_count.load(Ordering::Relaxed) < 3 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            for chunk in payload.chunks(if is_other_node { 8192 } else { 1024 }) {
                let is_slow = !is_other_node
                    && (link.has_one_slow_node || link.closed_count.load(Ordering::Relaxed) == 0);
                if is_slow {
                    // At this rate the response exceeds the read's timeout.
                    tokio::time::sleep(Duration::from_millis(50)).await;
                } else if link.has_one_slow_node {
                    // The faster download lasts long enough for the client to compare the two.
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                header[..3].copy_from_slice(&(chunk.len() as u32).to_be_bytes()[1..]);
                client_writer.write_all(&[&header, chunk].concat()).await?;
                link.chunk_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        std::io::Result::Ok(())
    };
    tokio::select! {
        _ = tokio::io::copy(&mut client_reader, &mut node_writer) => {}
        _ = relay_responses => {}
    }
    link.closed_count.fetch_add(1, Ordering::Relaxed);
}

async fn read_large_response(link: Link) -> Error {
    let (cluster, link) = (MockCluster::start(2).await, Arc::new(link));
    let response = Error::new(ErrorCode::NotFound, "x".repeat(2 << 20));
    cluster.set_behavior(&Behavior::Fail(response));
    let mut urls = Vec::new();
    for node_url in cluster.urls.clone() {
        let (listener, link) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            link.clone(),
        );
        urls.push(format!("http://{}", listener.local_addr().unwrap()));
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay_connection(client, node_url.clone(), link.clone()));
            }
        });
    }
    let options = ClientOptions {
        discover_members: false,
        ..ClientOptions::default()
    };
    let client = Client::connect(urls, options).await.unwrap();
    client.read(create_search(), &Route::Any).await.unwrap_err()
}

#[tokio::test]
async fn only_one_response_to_a_hedged_read_is_downloaded() {
    assert_eq!(
        read_large_response(Link::default()).await.code,
        ErrorCode::NotFound
    );
}

#[tokio::test]
async fn download_that_would_miss_the_deadline_is_hedged() {
    let link = Link {
        has_one_slow_node: true,
        ..Link::default()
    };
    assert_eq!(read_large_response(link).await.code, ErrorCode::NotFound);
}
