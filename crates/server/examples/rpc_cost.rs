//! Measures a node's CPU time per search through each protocol.
//!
//! The collection has only 10 rows, so nearly all of the time is the cost of the request itself.
//! Start a one-replica node, and pass its URL and process id.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::{Parser, ValueEnum};
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tidegate_client::{
    Client, ClientOptions, Connection, ConnectionOptions, CredentialArgs, Metric, open_channel,
};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{ReadOptions, SearchRequest, Upsert};
use tokio::runtime::Handle;
use tonic::transport::Channel;

const COLLECTION: &str = "rpc-cost";
const DIMENSION: u32 = 64;
const ROW_COUNT: u32 = 10;
const WARMUP: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Protocol {
    Stream,
    Unary,
    Http,
}

#[derive(Parser)]
struct Args {
    #[arg(long, default_value = "http://127.0.0.1:7420")]
    url: String,
    /// Process id of the node.
    #[arg(long)]
    pid: u32,
    #[arg(long, value_delimiter = ',', default_value = "stream,unary,http")]
    protocol: Vec<Protocol>,
    /// Searches per second, with Poisson arrivals. With 0, each connection sends a search when its
    /// previous one returns.
    #[arg(long, default_value_t = 12_500.0)]
    rate: f64,
    #[arg(long, default_value_t = 64)]
    connections: usize,
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    #[command(flatten)]
    credentials: CredentialArgs,
}

enum Transport {
    Stream(Connection),
    Unary(TidegateClient<Channel>),
    Http(reqwest::RequestBuilder),
}

/// One connection, and the search that it repeats.
struct Searcher {
    transport: Transport,
    search: SearchRequest,
    options: ConnectionOptions,
}

impl Searcher {
    fn connect(
        url: &str,
        protocol: Protocol,
        search: &SearchRequest,
        options: &ConnectionOptions,
    ) -> anyhow::Result<Arc<Self>> {
        let transport = match protocol {
            Protocol::Stream => Transport::Stream(Connection::new(url, options)?),
            Protocol::Unary => Transport::Unary(TidegateClient::new(open_channel(url, options)?)),
            Protocol::Http => {
                let authority = options.ca_certificate_pem.as_deref().unwrap_or_default();
                let authority = reqwest::Certificate::from_pem_bundle(authority)?;
                let client = reqwest::Client::builder()
                    .no_proxy()
                    .http1_only()
                    .tls_certs_only(authority);
                let token = search.options.as_ref().map(|options| &options.token);
                let body = json!({"vector": search.vector, "k": search.k, "token": token});
                let request = client
                    .build()?
                    .post(format!("{url}/v1/collections/{COLLECTION}/search"));
                // `Value` prints each float32 with the digits of a float64, as Python does.
                let request = request.json(&body);
                Transport::Http(match &options.api_key {
                    Some(api_key) => request.bearer_auth(api_key),
                    None => request,
                })
            }
        };
        Ok(Arc::new(Self {
            transport,
            search: search.clone(),
            options: options.clone(),
        }))
    }

    /// Returns the latency.
    async fn search(self: Arc<Self>) -> anyhow::Result<Duration> {
        let started_at = Instant::now();
        match &self.transport {
            Transport::Stream(connection) => drop(connection.call(self.search.clone()).await?),
            Transport::Unary(client) => {
                let mut request = tonic::Request::new(self.search.clone());
                if let Some(authorization) = self.options.get_authorization()? {
                    request
                        .metadata_mut()
                        .insert("authorization", authorization);
                }
                client.clone().search(request).await?;
            }
            Transport::Http(request) => {
                let request = request.try_clone().context("the body is in memory")?;
                request.send().await?.error_for_status()?.bytes().await?;
            }
        }
        Ok(started_at.elapsed())
    }
}

/// Returns the latency of each search.
async fn run_load(
    searchers: &[Arc<Searcher>],
    rate: f64,
    duration: Duration,
) -> anyhow::Result<Vec<Duration>> {
    let deadline = Instant::now() + duration;
    if rate == 0.0 {
        let tasks = searchers.iter().cloned().map(|searcher| {
            tokio::spawn(async move {
                let mut latencies = Vec::new();
                while Instant::now() < deadline {
                    latencies.push(searcher.clone().search().await?);
                }
                anyhow::Ok(latencies)
            })
        });
        let latencies: anyhow::Result<Vec<_>> = try_join_all(tasks).await?.into_iter().collect();
        return Ok(latencies?.concat());
    }
    // Timers and sleeps would round the arrivals into bursts, so this thread spins.
    let (runtime, mut random) = (Handle::current(), StdRng::seed_from_u64(1));
    let (mut tasks, mut arrival) = (Vec::new(), Instant::now());
    while arrival < deadline {
        arrival += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
        while Instant::now() < arrival {
            std::hint::spin_loop();
        }
        let searcher = searchers[random.random_range(0..searchers.len())].clone();
        tasks.push(runtime.spawn(searcher.search()));
    }
    try_join_all(tasks).await?.into_iter().collect()
}

fn read_cpu_time(pid: u32) -> anyhow::Result<Duration> {
    let mut nanoseconds = 0;
    for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
        let statistics = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanoseconds += statistics
            .split(' ')
            .next()
            .unwrap_or_default()
            .parse::<u64>()?;
    }
    Ok(Duration::from_nanos(nanoseconds))
}

/// Loads the rows, and returns a search that carries a token.
async fn prepare_search(url: &str, connection: ConnectionOptions) -> anyhow::Result<SearchRequest> {
    let mut random = StdRng::seed_from_u64(0);
    let mut create_vector = || (0..DIMENSION).map(|_| random.random()).collect();
    let options = ClientOptions {
        connection,
        ..Default::default()
    };
    let session = Client::connect([url], options).await?.create_session();
    session
        .create_collection(COLLECTION, DIMENSION, Metric::Cosine)
        .await?;
    let create_upsert = |row| Upsert {
        id: format!("ticket-{row}"),
        vector: create_vector(),
        attributes: json!({"team": "billing", "created": 1_700_000 + row, "open": true})
            .to_string(),
    };
    let upserts = (0..ROW_COUNT).map(create_upsert).collect();
    let token = session.upsert(COLLECTION, upserts).await?.token;
    Ok(SearchRequest {
        collection: COLLECTION.to_owned(),
        vector: create_vector(),
        k: ROW_COUNT,
        options: Some(ReadOptions {
            token,
            ..Default::default()
        }),
        ..Default::default()
    })
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    #[expect(deprecated, reason = "the server uses the same provider")]
    rustls::crypto::ring::default_provider()
        .install_default()
        .ok();
    let args = Args::parse();
    let options = args.credentials.load_options()?;
    let search = prepare_search(&args.url, options.clone()).await?;
    for protocol in args.protocol {
        let connect = |_| Searcher::connect(&args.url, protocol, &search, &options);
        let searchers: Vec<_> = (0..args.connections)
            .map(connect)
            .collect::<Result<_, _>>()?;
        run_load(&searchers, args.rate, WARMUP).await?;
        let cpu_time_before = read_cpu_time(args.pid)?;
        let mut latencies =
            run_load(&searchers, args.rate, Duration::from_secs(args.seconds)).await?;
        let cpu_time = read_cpu_time(args.pid)?.saturating_sub(cpu_time_before);
        latencies.sort();
        let count = latencies.len();
        println!(
            "{protocol:?}: {} searches/s, {:.1?} CPU each, p50 {:.0?}, p99 {:.0?}",
            count as u64 / args.seconds,
            cpu_time / count as u32,
            latencies[count / 2],
            latencies[count * 99 / 100],
        );
    }
    Ok(())
}
