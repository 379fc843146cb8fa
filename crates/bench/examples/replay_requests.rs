//! Times sequential requests through HTTP, unary gRPC and the Rust client.
//!
//! `clients/python/benchmarks/time_operations.py` defines the requests and runs this program. It
//! reads one JSON [`Job`] from standard input and prints the median latency in milliseconds.

use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use prost::Message;
use serde::Deserialize;
use tidegate_client::{Client, ClientOptions, ConnectionOptions, Route, open_channel};
use tidegate_proto::RequestFrame;
use tidegate_proto::request::Body;
use tidegate_proto::tidegate_client::TidegateClient;

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum Interface {
    Http,
    Unary,
    Rust,
}

#[derive(Deserialize)]
struct Job {
    interface: Interface,
    url: String,
    /// The HTTP path of the operation.
    path: String,
    /// Files with JSON bodies for HTTP, and otherwise with encoded frames of one request.
    request_files: Vec<String>,
}

fn decode_request(bytes: &[u8]) -> Result<Body> {
    let request = RequestFrame::decode(bytes)?.requests.pop();
    request
        .and_then(|request| request.body)
        .context("the frame has no request")
}

/// Returns the median milliseconds of `send`.
async fn measure_median<T>(
    requests: Vec<T>,
    mut send: impl AsyncFnMut(T) -> Result<()>,
) -> Result<f64> {
    let mut latencies = Vec::new();
    for request in requests {
        let started_at = Instant::now();
        send(request).await?;
        latencies.push(started_at.elapsed().as_secs_f64() * 1000.0);
    }
    latencies.sort_by(f64::total_cmp);
    latencies
        .get(latencies.len() / 2)
        .copied()
        .context("request_files is empty")
}

/// Returns the median milliseconds of the requests of `job`.
async fn run_job(job: Job) -> Result<f64> {
    let files: Vec<_> = job
        .request_files
        .iter()
        .map(std::fs::read)
        .collect::<Result<_, _>>()?;
    let decode_requests = || {
        files
            .iter()
            .map(|bytes| decode_request(bytes))
            .collect::<Result<Vec<_>>>()
    };
    let median_ms = match job.interface {
        Interface::Http => {
            let client = ConnectionOptions::default()
                .create_http_builder(&job.url)?
                .build()?;
            measure_median(files, async |body| {
                let request = client.post(format!("{}{}", job.url, job.path)).body(body);
                let response = request
                    .header("content-type", "application/json")
                    .send()
                    .await?;
                let (status, body) = (response.status(), response.bytes().await?);
                ensure!(status.is_success(), "{}", String::from_utf8_lossy(&body));
                Ok(())
            })
            .await?
        }
        Interface::Unary => {
            let channel = open_channel(&job.url, &ConnectionOptions::default())?;
            let mut client = TidegateClient::new(channel).max_decoding_message_size(usize::MAX);
            measure_median(decode_requests()?, async |body| {
                match body {
                    Body::Search(request) => drop(client.search(request).await?),
                    Body::BatchSearch(request) => drop(client.batch_search(request).await?),
                    Body::Get(request) => drop(client.get(request).await?),
                    Body::Count(request) => drop(client.count(request).await?),
                    Body::Scan(request) => drop(client.scan(request).await?),
                    Body::Write(request) => drop(client.write(request).await?),
                    _ => bail!("the request is not an operation on rows"),
                }
                Ok(())
            })
            .await?
        }
        Interface::Rust => {
            let options = ClientOptions {
                discover_members: false,
                ..ClientOptions::default()
            };
            let (client, route) = (Client::connect([&job.url], options).await?, Route::Any);
            measure_median(decode_requests()?, async |body| {
                match body {
                    Body::Search(request) => drop(client.read(request, &route).await?),
                    Body::BatchSearch(request) => drop(client.read(request, &route).await?),
                    Body::Get(request) => drop(client.read(request, &route).await?),
                    Body::Count(request) => drop(client.read(request, &route).await?),
                    Body::Scan(request) => drop(client.read(request, &route).await?),
                    Body::Write(request) => drop(client.write(request, &route).await?),
                    _ => bail!("the request is not an operation on rows"),
                }
                Ok(())
            })
            .await?
        }
    };
    Ok(median_ms)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let job = serde_json::from_reader(std::io::stdin().lock())?;
    println!("{}", run_job(job).await?);
    Ok(())
}

#[tokio::test]
async fn http_job_creates_its_client_and_refuses_an_empty_request_list() {
    let job = Job {
        interface: Interface::Http,
        url: "http://127.0.0.1:7420".to_owned(),
        path: String::new(),
        request_files: Vec::new(),
    };
    let error = run_job(job).await.unwrap_err();
    assert_eq!(error.to_string(), "request_files is empty");
}
