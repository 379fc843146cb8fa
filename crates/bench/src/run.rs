//! The phases of a run, from the flags to the report.

use std::panic::resume_unwind;
use std::process::ExitCode;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, ensure};
use tidegate_client::{Client, ClientOptions, ConnectionOptions, FleetPosition};
use tidegate_core::SessionToken;
use tokio::runtime::Runtime;
use tokio::sync::mpsc;

use crate::args::{BenchArgs, Distribution, Part, Protocol, TenantMode, parse_non_negative};
use crate::collection::Collection;
use crate::dispatcher::dispatch_events;
use crate::initial_rows::InitialRows;
use crate::record::{Record, RunSettings};
use crate::report::{LoadFigures, Report};
use crate::resources::ResourceMeter;
use crate::rows::Schema;
use crate::schedule::Schedule;
use crate::state::State;
use crate::statistics::Interval;
use crate::transport::Transport;
use crate::vectors::Vectors;
use crate::verify::Monitor;
use crate::worker::{Run, execute_jobs};

/// Requests per second for which one thread is started.
const GRPC_RATE_PER_THREAD: f64 = 25_000.0;
const HTTP_RATE_PER_THREAD: f64 = 8_000.0;
/// Above this dimension, a thread's rate falls in proportion.
const BASE_DIMENSION: f64 = 300.0;

/// The collection before the timed part.
struct InitialState {
    rows: InitialRows,
    token: SessionToken,
    /// Absent if the collection was reused.
    load: Option<LoadFigures>,
}

/// Runs the command and prints its report. The exit code is 1 if a promise was violated.
pub fn run(args: BenchArgs) -> Result<ExitCode> {
    let report = if args.merge.is_empty() {
        run_against_cluster(&args)?
    } else {
        Some(merge_records(&args)?)
    };
    let Some(report) = report else {
        return Ok(ExitCode::SUCCESS);
    };
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
    } else {
        println!("{report}");
    }
    Ok(u8::from(report.promise_violations > 0).into())
}

fn create_vectors(
    args: &BenchArgs,
    rows: Option<u32>,
    dimension: u32,
    seed: u64,
    schema: Schema,
) -> Result<Vectors> {
    let mut vectors = match (&args.base, args.data) {
        (Some(base), _) => Vectors::read_files(base, args.queries.as_deref(), rows, seed),
        (None, Distribution::Topics) => Ok(Vectors::create_synthetic(rows, dimension, seed)),
        (None, Distribution::TextLike) => Vectors::create_text_like(rows, dimension, seed),
    }?;
    vectors.settings.schema = schema;
    Ok(vectors)
}

fn merge_records(args: &BenchArgs) -> Result<Report> {
    let records = Record::load_all(&args.merge)?;
    let data = records[0].settings.data;
    let vectors = create_vectors(
        args,
        Some(data.row_count),
        data.dimension,
        data.seed,
        data.schema,
    )?;
    ensure!(
        vectors.settings == data,
        "the records were made with another --base or --data"
    );
    Ok(Report::new(&records, &vectors))
}

/// Returns the share of `rate` that `part` sends, during the burst if there is one.
fn get_peak_rate(args: &BenchArgs, rate: f64, part: Part) -> f64 {
    rate * args.burst.map_or(1.0, |burst| burst.factor.max(1.0)) / f64::from(part.count)
}

fn select_worker_count(args: &BenchArgs, part: Part, dimension: u32) -> Result<usize> {
    let rate_per_thread = match args.protocol {
        Protocol::Grpc => GRPC_RATE_PER_THREAD,
        Protocol::Http => HTTP_RATE_PER_THREAD,
    };
    let rate = get_peak_rate(args, args.search_rate + args.write_rate, part);
    let rate = rate * (f64::from(dimension) / BASE_DIMENSION).max(1.0);
    let default_count =
        ((rate / rate_per_thread).ceil() as usize).clamp(1, thread::available_parallelism()?.get());
    Ok(args.threads.map_or(default_count, usize::from))
}

/// Returns `None` with `--load-only`.
fn run_against_cluster(args: &BenchArgs) -> Result<Option<Report>> {
    let part = args.part.unwrap_or_default();
    let meter = ResourceMeter::new(args.cluster_file.as_deref())?;
    let connection = ConnectionOptions {
        linger: Duration::from_micros(args.linger_us.into()),
        ..args.credentials.load_options()?
    };
    let options = ClientOptions {
        connection,
        zone: args.zone.clone(),
        discover_members: !args.no_discovery,
        fleet_position: None,
    };
    let schema = Schema {
        vector_type: args.vector_type,
        tenant_count: args.tenants,
        text_bytes: args.text_bytes,
    };
    let runtime = Runtime::new()?;
    let collection = Collection {
        client: runtime.block_on(Client::connect(&args.url, options.clone()))?,
        name: args.collection.clone(),
        has_tenants: args.tenants.is_some() && args.tenant_mode == TenantMode::Attribute,
        vectors: Arc::new(create_vectors(
            args,
            args.rows,
            args.dimension,
            args.seed,
            schema,
        )?),
    };
    let row_count = collection.vectors.settings.row_count;
    ensure!(
        row_count / part.count >= 100,
        "{row_count} rows are too few for {} parts",
        part.count
    );
    let state = runtime.block_on(prepare_collection(args, &collection, part))?;
    let save_state = |initial_rows: &InitialRows, written_rows| {
        let Some(path) = &args.state else {
            return Ok(());
        };
        let (data, initial_rows) = (collection.vectors.settings, initial_rows.clone());
        State {
            data,
            initial_rows,
            written_rows,
        }
        .save(path)
    };
    if args.load_only {
        save_state(&state.rows, Vec::new())?;
        if args.json {
            println!("{}", serde_json::to_string(&state.load)?);
        }
        return Ok(None);
    }

    // An interrupted run leaves no list of its writes.
    if let Some(path) = args.state.as_ref().filter(|path| path.exists()) {
        std::fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    let load = state.load;
    let record = run_workload(args, &runtime, &collection, &options, state, meter)?;
    let observations = &record.observations;
    save_state(&observations.initial_rows, observations.list_written_rows())?;
    if let Some(path) = &args.record {
        record.save(path)?;
    }
    let mut report = Report::new(&[record], &collection.vectors);
    report.load = load;
    Ok(Some(report))
}

async fn prepare_collection(
    args: &BenchArgs,
    collection: &Collection,
    part: Part,
) -> Result<InitialState> {
    let started_at = Instant::now();
    let is_reused = (args.reuse || args.part.is_some()) && collection.exists().await?;
    let (rows, max_write_latency) = if is_reused {
        let rows = match args.state.as_ref().filter(|path| path.exists()) {
            Some(path) => State::read_rows(path, collection, part).await?,
            None => collection.read_existing_rows(part).await?,
        };
        (rows, Duration::ZERO)
    } else {
        ensure!(
            args.part.is_none(),
            "collection {:?} does not exist; run with --load-only before --part",
            collection.name
        );
        collection.load_rows().await?
    };
    let token = collection.fetch_current_token().await?;
    collection.wait_for_indexes(token.get_timestamp().0).await;
    let load_seconds = started_at.elapsed().as_secs_f64();
    let load_rows_per_second = rows.get_row_count() as f64 / load_seconds;
    let action = if is_reused {
        "reused"
    } else {
        "loaded and indexed"
    };
    eprintln!(
        "{action} {} rows in {load_seconds:.1} s ({load_rows_per_second:.0} rows/s)",
        rows.get_row_count()
    );
    let load = (!is_reused).then_some(LoadFigures {
        load_seconds,
        load_rows_per_second,
        load_write_max_ms: max_write_latency.as_secs_f64() * 1000.0,
    });
    Ok(InitialState { rows, token, load })
}

fn read_start_time() -> Result<f64> {
    eprintln!("waiting for the start time on standard input");
    let mut line = String::new();
    std::io::stdin().read_line(&mut line)?;
    parse_non_negative(line.trim()).map_err(|error| anyhow!("invalid start time {line:?}: {error}"))
}

fn convert_start_time(unix_seconds: Option<f64>) -> Result<Instant> {
    let Some(unix_seconds) = unix_seconds else {
        return Ok(Instant::now());
    };
    let delay = (UNIX_EPOCH + Duration::from_secs_f64(unix_seconds))
        .duration_since(SystemTime::now())
        .with_context(|| format!("--start-at {unix_seconds} passed before the rows were ready"))?;
    Ok(Instant::now() + delay)
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let builder = thread::Builder::new().name(name.to_owned());
    builder.spawn(body).expect("cannot start a thread")
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn run_workload(
    args: &BenchArgs,
    runtime: &Runtime,
    collection: &Collection,
    options: &ClientOptions,
    state: InitialState,
    mut meter: ResourceMeter,
) -> Result<Record> {
    let part = args.part.unwrap_or_default();
    let mut settings = RunSettings {
        data: collection.vectors.settings,
        protocol: args.protocol,
        search_rate: args.search_rate,
        write_rate: args.write_rate,
        session_count: args.sessions,
        warmup_seconds: args.warmup,
        duration_seconds: args.duration,
        burst: args.burst,
        start_at: args.start_at,
    };
    let live_versions = state.rows.iter_versions().map(|(version, _)| version);
    // Every run has new traffic, also on a reused collection.
    let schedule = Schedule::new(&settings, part, live_versions, rand::random());
    let monitor = Arc::new(Monitor::new(settings.data, state.rows));
    let total_seconds = f64::from(args.warmup + args.duration);
    monitor.reserve_capacity(
        (1.1 * get_peak_rate(args, args.write_rate, part) * total_seconds) as usize,
    );
    let (mut connections, mut clients) = (Vec::new(), Vec::new());
    let (worker_count, mut options) = (
        select_worker_count(args, part, collection.vectors.settings.dimension)?,
        options.clone(),
    );
    for worker_index in 0..worker_count as u32 {
        options.fleet_position = (!args.no_fleet_position).then_some(FleetPosition {
            index: part.index * worker_count as u32 + worker_index,
            count: part.count * worker_count as u32,
        });
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (transport, client) = runtime.block_on(Transport::connect(args, &options))?;
        connections.push((runtime, transport));
        clients.push(client);
    }
    if args.start_from_stdin {
        settings.start_at = Some(read_start_time()?);
    }
    let run = Arc::new(Run {
        settings,
        collection: collection.clone(),
        monitor,
        initial_token: state.token,
        worker_count,
        samples_per_window: args.recall_samples,
        session_count: settings.get_session_count(part),
        started_at: convert_start_time(settings.start_at)?,
    });
    let (queues, workers): (Vec<_>, Vec<_>) = connections
        .into_iter()
        .map(|connection| {
            let ((queue, jobs), run) = (mpsc::unbounded_channel(), Arc::clone(&run));
            (
                queue,
                spawn_thread("worker", || execute_jobs(run, connection, jobs)),
            )
        })
        .unzip();
    let (started_at, warmup) = (run.started_at, Duration::from_secs(args.warmup.into()));
    let end = warmup + Duration::from_secs(args.duration.into());
    spawn_thread("dispatcher", move || {
        dispatch_events(schedule, (started_at, end), queues)
    });

    let count_extra_attempts = || {
        let statistics = clients.iter().map(Client::get_statistics);
        statistics.fold((0, 0), |sum, next| {
            (sum.0 + next.retries, sum.1 + next.hedges)
        })
    };
    sleep_until(started_at + warmup);
    meter.start();
    let before = count_extra_attempts();
    eprintln!("measurement started");
    sleep_until(started_at + end);
    eprintln!("measurement finished");
    let (resources, after) = (meter.measure_use(), count_extra_attempts());
    let outcomes: Vec<_> = workers
        .into_iter()
        .map(|worker| worker.join().unwrap_or_else(|panic| resume_unwind(panic)))
        .collect();
    let merge_second =
        |second| Interval::merge_all(outcomes.iter().map(|seconds| &seconds[second]));

    // The figures of a run that stopped the cluster are still worth reporting.
    if let Err(error) = runtime.block_on(collection.audit_written_rows(Arc::clone(&run.monitor))) {
        eprintln!("the check for lost writes is incomplete: {error:#}");
    }
    Ok(Record {
        settings,
        part,
        seconds: (0..args.duration as usize).map(merge_second).collect(),
        observations: run.monitor.take_observations(),
        resources,
        retry_count: after.0 - before.0,
        hedge_count: after.1 - before.1,
    })
}
