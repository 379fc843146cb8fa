//! `tidegate serve`: one node.

mod logging;
mod restart;
mod seeds;
mod settings;

use std::fs::{self, Permissions};
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::num::{NonZeroU32, NonZeroUsize};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::Args;
use tidegate_client::ConnectionOptions;
use tidegate_log::Member;
use tidegate_node::{NodeConfig, NodeRole, quarantine_divergent_files};
use tidegate_server::{Server, ServerConfig};

use self::logging::start_logging;
use self::restart::Restarter;
use self::seeds::SeedFollower;
pub use self::settings::{MemberSettings, Settings, SharedSettings};
use crate::process::{StopSignals, ignore_hangup_signals, lock_directory};

const DEFAULT_LISTEN_ADDRESS: &str = "127.0.0.1:7420";
const LISTEN_BACKLOG: i32 = 4096;
const DEFAULT_ZONE: &str = "a";

/// The help text about the settings that have no flag.
pub const SECRETS_HELP: &str = "Secrets have no flags. Set TIDEGATE_READ_KEY, TIDEGATE_WRITE_KEY, \
    TIDEGATE_ADMIN_KEY and TIDEGATE_CLUSTER_SECRET, or read_key, write_key, admin_key and \
    cluster_secret in the --config file. TIDEGATE_LOG sets the log level.";

#[derive(Args)]
#[command(after_help = SECRETS_HELP)]
pub struct ServeArgs {
    #[command(flatten)]
    member: MemberSettings,
    #[command(flatten)]
    shared: SharedSettings,
}

/// Runs a node until SIGINT or SIGTERM. A second SIGINT skips the graceful shutdown.
pub async fn run(args: ServeArgs) -> anyhow::Result<()> {
    let seed_follower = SeedFollower::new(&args);
    let settings = Settings::load(args.member, args.shared)?;
    let _log_flusher = start_logging(settings.shared.log_format)?;
    ignore_hangup_signals()?;
    let restarter = Restarter::start()?;
    let data_directory = settings.member.data_dir.as_ref();
    let data_directory = data_directory.context("--data-dir is required")?.clone();
    let is_new = !data_directory.exists();
    let _lock = lock_directory(&data_directory).await?;
    if is_new {
        // The files would give other users the rows without an API key.
        fs::set_permissions(&data_directory, Permissions::from_mode(0o700))
            .with_context(|| format!("cannot restrict access to {data_directory:?}"))?;
    }

    let listener = bind_listener(&settings)?;
    let address = listener.local_addr()?;
    let member = Member {
        replica: settings.member.replica.unwrap_or(0),
        url: get_advertised_url(&settings, address)?,
        zone: settings
            .member
            .zone
            .as_deref()
            .unwrap_or(DEFAULT_ZONE)
            .to_owned(),
    };
    let thread_count = settings
        .shared
        .threads
        .or(std::thread::available_parallelism().ok());
    let log_retention_bytes = settings
        .shared
        .log_retention_mib
        .map(|size| u64::from(size) << 20);
    let convert_seconds = |seconds: NonZeroU32| Duration::from_secs(seconds.get().into());
    let index_node = settings.member.index_node;
    let mut config = ServerConfig {
        tls: settings.get_tls_files()?,
        node: NodeConfig {
            role: index_node.map_or(NodeRole::Log, |number| NodeRole::Index {
                number,
                has_fixed_replica: settings.member.replica.is_some(),
            }),
            shard_api_key: None,
            data_directory,
            member: member.clone(),
            thread_count: thread_count.map_or(1, NonZeroUsize::get),
            log_retention_bytes,
            deleted_data_retention: settings
                .shared
                .deleted_data_retention_s
                .map_or(NodeConfig::DEFAULT_DELETED_DATA_RETENTION, convert_seconds),
            is_standby: settings.member.standby == Some(true),
            member_timeout: (settings.shared.member_timeout_s)
                .map_or(NodeConfig::DEFAULT_MEMBER_TIMEOUT, convert_seconds),
            cluster_secret: None,
            forwarding: ConnectionOptions {
                api_key: None,
                requires_tls: Some(settings.requires_tls()),
                ..settings.get_admin_credentials().load_options()?
            },
            seed_urls: settings.member.seeds.unwrap_or_default(),
        },
        credentials: settings.credentials,
        is_plaintext_allowed: settings.shared.is_plaintext_allowed(),
        is_fault_injection_enabled: settings.shared.enable_fault_injection,
    };

    tidegate_scheduler::start_scheduler(config.node.thread_count)?;
    let node_id = config.node.format_node_id();
    ensure!(
        member.replica == 0 || !config.node.will_found_cluster(),
        "--replica {} needs --seeds, because its data directory has no log; without them it would \
         start a separate database",
        member.replica
    );
    if let Some(path) = config.node.find_other_role_path()? {
        anyhow::bail!(
            "{path:?} belongs to a node of the other role, and no purge would remove its rows; \
             correct --index-node, use another --data-dir, or remove that node's files"
        );
    }
    let mut signals = StopSignals::install()?;
    loop {
        let server = tokio::select! {
            server = Server::start(listener.try_clone()?, config.clone()) => server?,
            () = signals.receive() => {
                restarter.disable();
                return Ok(());
            }
        };
        tracing::info!(node_id, url = member.url, zone = member.zone, "listening");
        let is_rebuilding = tokio::select! {
            () = server.get_node().wait_until_rebuild_is_due() => true,
            () = signals.receive() => false,
            never = seed_follower.follow_file(server.get_node(), &mut config, address) => match never {},
        };
        if !is_rebuilding {
            restarter.disable();
        }
        tracing::info!("shutting down");
        tokio::select! {
            () = server.shutdown() => {}
            () = signals.receive_repeated_interrupt() => bail!("a signal interrupted the shutdown"),
        }
        if !is_rebuilding {
            return Ok(());
        }
        quarantine_divergent_files(&config.node).context("cannot move the divergent files")?;
    }
}

fn bind_listener(settings: &Settings) -> anyhow::Result<TcpListener> {
    let listen = settings
        .member
        .listen
        .as_deref()
        .unwrap_or(DEFAULT_LISTEN_ADDRESS);
    let addresses = listen.to_socket_addrs();
    let addresses: Vec<_> = addresses
        .with_context(|| format!("--listen {listen:?} is not HOST:PORT"))?
        .collect();
    // `Server::start` repeats this check, but a refused address should not be bound at all.
    let is_encrypted = settings.shared.tls_cert.is_some() || settings.shared.is_plaintext_allowed();
    for address in &addresses {
        settings
            .credentials
            .check_listen_address(*address, is_encrypted)?;
    }
    let listener =
        TcpListener::bind(&*addresses).with_context(|| format!("cannot listen on {listen}"))?;
    // The standard library's backlog of 128 is too short for a pool of clients that reconnect.
    rustix::net::listen(&listener, LISTEN_BACKLOG)?;
    Ok(listener)
}

fn get_advertised_url(settings: &Settings, address: SocketAddr) -> anyhow::Result<String> {
    let scheme = settings.get_scheme();
    if let Some(url) = &settings.member.advertise_url {
        ensure!(
            url.starts_with(&format!("{scheme}://")),
            "--advertise-url must start with {scheme}:// (https:// needs --tls-cert), got {url:?}"
        );
        return Ok(url.trim_end_matches('/').to_owned());
    }
    if !address.ip().is_unspecified() {
        return Ok(format!("{scheme}://{address}"));
    }
    ensure!(
        settings.member.seeds.is_none(),
        "--advertise-url is required, because peers cannot connect to --listen {address}"
    );
    Ok(format!("{scheme}://localhost:{}", address.port()))
}
