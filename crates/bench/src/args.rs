//! Command-line flags. Results of different commits are compared, so flags are only ever added.

use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tidegate_client::CredentialArgs;
use tidegate_core::VectorType;

/// How the timed requests reach the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    /// The Rust client: multiplexed streams, routing by watermark, retries.
    Grpc,
    /// Plain HTTP/JSON in round-robin order, as behind a load balancer.
    Http,
}

/// How the requests of a run with `--tenants` select their tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TenantMode {
    /// The field `tenant`, in a collection with a `tenant_attribute`.
    Attribute,
    /// A filter in a plain collection, which release 0.4 supports too.
    Filter,
}

/// The distribution of synthetic rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Distribution {
    /// Well-separated topics of uneven size.
    Topics,
    /// Overlapping neighborhoods. At --dimension 768, as hard to search as text embeddings.
    TextLike,
}

/// One of several load machines. It writes the rows whose number is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// The number of load machines.
    pub count: u32,
}

impl Default for Part {
    fn default() -> Self {
        Self::WHOLE_RUN
    }
}

impl Part {
    pub(crate) const WHOLE_RUN: Self = Self { index: 0, count: 1 };

    pub(crate) fn owns(self, row: u32) -> bool {
        row % self.count == self.index
    }

    /// Returns the owned rows below `end`.
    pub(crate) fn iter_rows(self, end: u32) -> impl Iterator<Item = u32> {
        (self.index..end).step_by(self.count as usize)
    }

    /// Returns the position of an owned row in [`Self::iter_rows`].
    pub(crate) fn get_position(self, row: u32) -> usize {
        (row / self.count) as usize
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.split_once('/')
            .and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)))
            .filter(|(index, count)| index < count)
            .map(|(index, count)| Self { index, count })
            .ok_or_else(|| "expected INDEX/COUNT with INDEX below COUNT, such as 0/4".to_owned())
    }
}

/// An interval of the measurement in which both rates are multiplied.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    /// Seconds since the start of the measurement.
    pub start_seconds: f64,
    /// Length of the interval.
    pub duration_seconds: f64,
    /// Positive multiplier of the rates.
    pub factor: f64,
}

impl FromStr for Burst {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let values: Result<Vec<_>, _> = text.split(',').map(parse_non_negative).collect();
        match values?[..] {
            [start_seconds, duration_seconds, factor] if factor > 0.0 => Ok(Self {
                start_seconds,
                duration_seconds,
                factor,
            }),
            _ => Err(
                "expected START,SECONDS,FACTOR with a positive FACTOR, such as 10,20,2".to_owned(),
            ),
        }
    }
}

pub(crate) fn parse_non_negative(text: &str) -> Result<f64, String> {
    text.parse()
        .ok()
        .filter(|value| (0.0..=1e10).contains(value))
        .ok_or_else(|| "expected a number from 0 to 1e10".to_owned())
}

/// Loads rows, runs the reference workload open loop, and checks the answers.
///
/// Exits with status 1 if a promise was violated.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    /// URLs of one or more nodes. The other members are discovered.
    #[arg(
        long,
        env = "TIDEGATE_URL",
        value_delimiter = ',',
        default_value = "http://127.0.0.1:7420"
    )]
    pub url: Vec<String>,
    /// Rows to load (.npy, float32 or float64) [default: synthetic rows].
    #[arg(long, value_name = "FILE")]
    pub base: Option<PathBuf>,
    /// Queries (.npy). Each is perturbed, so none repeats [default: drawn like new rows].
    #[arg(long, value_name = "FILE", requires = "base")]
    pub queries: Option<PathBuf>,
    /// Searches per second, over all load machines.
    #[arg(long, default_value_t = 150_000.0, value_parser = parse_non_negative)]
    pub search_rate: f64,
    /// Single-row writes per second, over all load machines.
    #[arg(long, default_value_t = 30_000.0, value_parser = parse_non_negative)]
    pub write_rate: f64,
    /// Seconds of measurement.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=86_400))]
    pub duration: u32,
    /// Print the report as one line of JSON.
    #[arg(long)]
    pub json: bool,

    /// Seconds of load before the measurement.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(..=86_400))]
    pub warmup: u32,
    /// Searches in each 10 s window whose recall is computed, which takes time in proportion to the
    /// rows. A window passes only with at least 1,000.
    #[arg(long, default_value_t = 1150, value_parser = clap::value_parser!(u32).range(1..))]
    pub recall_samples: u32,
    /// Multiply both rates by FACTOR for SECONDS, from second START of the measurement.
    #[arg(long, value_name = "START,SECONDS,FACTOR")]
    pub burst: Option<Burst>,
    /// Number of rows [default: all of --base, or 3,000,000].
    #[arg(long, value_parser = clap::value_parser!(u32).range(1000..=1_000_000_000))]
    pub rows: Option<u32>,
    /// Distribution of synthetic rows.
    #[arg(long, value_enum, default_value_t = Distribution::Topics, conflicts_with = "base")]
    pub data: Distribution,
    /// Dimension of synthetic rows.
    #[arg(long, default_value_t = 64, conflicts_with = "base",
          value_parser = clap::value_parser!(u32).range(2..=4096))]
    pub dimension: u32,
    /// Type of the stored components: float32 or float16.
    #[arg(long, default_value_t)]
    pub vector_type: VectorType,
    /// Add the attribute `text` with this many bytes of words to each row.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=60_000))]
    pub text_bytes: Option<u32>,
    /// Divide the rows among this many tenants of uneven size, and limit each search to one.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub tenants: Option<u32>,
    /// How a request selects its tenant.
    #[arg(long, value_enum, default_value_t = TenantMode::Attribute, requires = "tenants")]
    pub tenant_mode: TenantMode,
    /// Seed of the synthetic rows and of new vectors.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Number of sessions, over all load machines.
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..=100_000_000))]
    pub sessions: u32,
    /// Collection to create. An existing one is replaced only if its name starts with the default.
    #[arg(long, default_value = DEFAULT_COLLECTION)]
    pub collection: String,
    /// Continue from the collection that an earlier run with the same data left, if it exists.
    #[arg(long)]
    pub reuse: bool,
    /// Keep the known row versions in this file, so that the next --reuse or --part reads back only
    /// the rows that this run writes. No other run may write to the collection in between.
    #[arg(long, value_name = "FILE")]
    pub state: Option<PathBuf>,
    /// Stop once every replica has indexed the rows.
    #[arg(long)]
    pub load_only: bool,

    /// How the timed requests reach the cluster.
    #[arg(long, value_enum, default_value_t = Protocol::Grpc)]
    pub protocol: Protocol,
    /// Zone of this load machine, whose replicas the client prefers.
    #[arg(long)]
    pub zone: Option<String>,
    /// Send requests only to the nodes in --url.
    #[arg(long)]
    pub no_discovery: bool,
    /// Let each thread find its index nodes like a default client, instead of dividing them evenly.
    #[arg(long)]
    pub no_fleet_position: bool,
    /// Microseconds between the frames of one thread to a busy node.
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(..=20_000))]
    pub linger_us: u32,
    /// Threads that send and check requests, each with its own connections [default: by rate].
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub threads: Option<u16>,
    /// cluster.json of a cluster on this machine. Adds its CPU and memory use to the report.
    #[arg(long, value_name = "FILE")]
    pub cluster_file: Option<PathBuf>,
    /// API key and certificate authority.
    #[command(flatten)]
    pub credentials: CredentialArgs,

    /// This machine's share of a run on several machines, after a run with --load-only.
    #[arg(long, value_name = "INDEX/COUNT", requires_all = ["start", "record"])]
    pub part: Option<Part>,
    /// Unix time in seconds at which the warmup starts.
    #[arg(long, group = "start", value_name = "SECONDS", value_parser = parse_non_negative)]
    pub start_at: Option<f64>,
    /// Once the rows are ready, say so on standard error and read --start-at from standard input.
    #[arg(long, group = "start")]
    pub start_from_stdin: bool,
    /// Save the histograms, writes and sampled responses for --merge.
    #[arg(long, value_name = "FILE")]
    pub record: Option<PathBuf>,
    /// Report on the records of all parts instead of running. Needs the same --base, if any.
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["part", "record"])]
    pub merge: Vec<PathBuf>,
}

pub(crate) const DEFAULT_COLLECTION: &str = "tidegate-bench";
