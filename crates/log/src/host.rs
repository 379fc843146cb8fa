//! The log's use of sockets, threads and the boot clock, which a simulator can replace.
//!
//! Once [`install_simulator`] has been called on a thread, a log that is started there runs
//! entirely on the caller's tokio runtime. Its schedule then depends on no other thread, so a
//! simulation of a whole cluster can be deterministic.

use std::cell::Cell;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::BoxFuture;
use rustix::time::{ClockId, clock_gettime};
use tidegate_core::resolver::{connect_to_any, resolve_address};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::JoinError;

use crate::transport::MovableStream;

/// A connection to a peer.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A simulated network, disk latency and clock.
pub trait Simulator: Sync {
    /// Connects the current node to `address`, which is `host:port`.
    fn connect(&self, address: String) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;

    /// Returns how long the next flush of the log takes. A crash in that time loses its data.
    fn draw_flush_delay(&self) -> Duration;

    /// Returns the current node's time since boot.
    fn read_boot_time(&self) -> Duration;
}

thread_local! {
    static SIMULATOR: Cell<Option<&'static dyn Simulator>> = const { Cell::new(None) };
}

/// Makes every log that this thread starts use `simulator`.
pub fn install_simulator(simulator: &'static dyn Simulator) {
    SIMULATOR.set(Some(simulator));
}

pub(crate) fn get_simulator() -> Option<&'static dyn Simulator> {
    SIMULATOR.get()
}

/// Returns the time since boot. Unlike [`std::time::Instant`], it advances during a suspend.
pub fn read_boot_time() -> Duration {
    #[cfg(target_os = "linux")]
    const CLOCK: ClockId = ClockId::Boottime;
    #[cfg(not(target_os = "linux"))]
    const CLOCK: ClockId = ClockId::Monotonic;
    if let Some(simulator) = get_simulator() {
        return simulator.read_boot_time();
    }
    let time = clock_gettime(CLOCK);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Sleeps until the boot clock reaches the next multiple of `period`. The periodic tasks of a thread
/// then share their wake-ups, which are most of an idle node's CPU time.
pub async fn sleep_until_next_period(period: Duration) {
    let elapsed_nanos = read_boot_time().as_nanos() % period.as_nanos();
    tokio::time::sleep(period - Duration::from_nanos(elapsed_nanos as u64)).await;
}

/// Returns this user's directory in shared memory, if the machine has such a file system.
pub(crate) fn find_memory_directory() -> Option<PathBuf> {
    const TMPFS_MAGIC: i128 = 0x0102_1994;
    let root = Path::new("/dev/shm");
    let is_in_memory = i128::from(rustix::fs::statfs(root).ok()?.f_type) == TMPFS_MAGIC;
    is_in_memory.then(|| root.join(format!("tidegate-{}", rustix::process::geteuid().as_raw())))
}

/// Runs `operation` on the blocking pool, or in a simulation after the other ready tasks.
pub(crate) async fn spawn_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    match get_simulator() {
        Some(_) => tokio::spawn(async { operation() }).await,
        None => tokio::task::spawn_blocking(operation).await,
    }
}

pub(crate) async fn connect(address: &str) -> io::Result<Box<dyn Socket>> {
    match get_simulator() {
        Some(simulator) => simulator.connect(address.into()).await,
        None => configure_socket(connect_to_any(resolve_address(address).await?).await?),
    }
}

/// Moves an accepted `stream` to the current runtime.
pub(crate) fn adopt_stream(stream: std::net::TcpStream) -> io::Result<Box<dyn Socket>> {
    stream.set_nonblocking(true)?;
    configure_socket(TcpStream::from_std(stream)?)
}

fn configure_socket(stream: TcpStream) -> io::Result<Box<dyn Socket>> {
    stream.set_nodelay(true)?;
    tidegate_core::congestion::select_cubic(&stream);
    rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
    #[cfg(target_os = "linux")]
    {
        /// Closes a connection that delivers nothing. A slow link keeps acknowledging bytes.
        const UNACKNOWLEDGED_DATA_TIMEOUT_MS: u32 = 8000;
        rustix::net::sockopt::set_tcp_user_timeout(&stream, UNACKNOWLEDGED_DATA_TIMEOUT_MS)?;
    }
    Ok(Box::new(MovableStream::new(stream)))
}
