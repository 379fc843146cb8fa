//! The threads that serve client connections.
//!
//! Waking a thread costs about as much as a search, so connections are packed onto as few I/O
//! threads as the load needs. Each I/O thread runs a single-threaded runtime. Connections are spread
//! evenly over the active threads, and move when that assignment changes. Large payloads
//! would occupy an I/O thread for long, so they are handled on a work-stealing runtime, the compute pool.
//! Bulk payloads, which take up to a second, have another, which the scheduler paces. A
//! connection moves to a paced thread while it carries one.
//!
//! TLS handshakes have one thread of their own. Clients open connections when answers are slow, so
//! handshakes on the I/O threads would slow the answers further.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::{Future, poll_fn};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidegate_scheduler::{WorkClass, watch_current_thread, yield_cpu};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

/// The period over which thread utilization is measured.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// Above this utilization a thread is saturated, and more threads become active.
const SATURATED_UTILIZATION: f64 = 0.85;
/// A thread is deactivated if the others would then stay below this mean utilization.
const PACKED_UTILIZATION: f64 = 0.7;
const BULK_THREAD_INDEX: usize = usize::MAX;

thread_local! {
    /// Whether the connection that is being polled carries a bulk payload.
    static IS_BULK_CONNECTION: Cell<bool> = const { Cell::new(false) };
    static CURRENT_THREAD_INDEX: Cell<Option<usize>> = const { Cell::new(None) };
}

/// Returns the index of the calling I/O or handshake thread, or `None` on any other thread.
pub(super) fn get_current_thread_index() -> Option<usize> {
    CURRENT_THREAD_INDEX.get()
}

/// Moves the connection that is being polled to the thread for bulk payloads, or back.
pub(crate) fn set_bulk_connection(is_bulk: bool) {
    IS_BULK_CONNECTION.set(is_bulk);
}

/// The time that an I/O thread has spent parked since the last sample. Tokio publishes its own busy
/// time only when a thread parks, so by that measure a saturated thread is idle.
#[derive(Default)]
struct IdleTime {
    total: Duration,
    parked_at: Option<Instant>,
}

impl IdleTime {
    fn set_parked(&mut self, is_parked: bool, now: Instant) {
        self.total += self.parked_at.map_or(Duration::ZERO, |time| now - time);
        self.parked_at = is_parked.then_some(now);
    }

    fn take_sample(&mut self, now: Instant) -> Duration {
        self.set_parked(self.parked_at.is_some(), now);
        std::mem::take(&mut self.total)
    }
}

/// The I/O threads and the compute pool.
pub(crate) struct ThreadPool {
    io_threads: Vec<Handle>,
    compute_handles: Vec<(WorkClass, Handle)>,
    bulk_io_handle: Handle,
    handshake_handle: Handle,
    active_count: AtomicUsize,
    /// Changes when the active threads are unevenly loaded.
    assignment_seed: AtomicUsize,
    connection_count: AtomicUsize,
    idle_times: Vec<Arc<Mutex<IdleTime>>>,
    sampled_at: Mutex<Instant>,
}

/// Stops the threads of a [`ThreadPool`], and cancels their tasks, when dropped.
pub(crate) struct ThreadPoolGuard {
    _stop_senders: Vec<oneshot::Sender<()>>,
}

impl ThreadPool {
    /// Starts `thread_count` I/O threads, as many compute and bulk threads, and the handshake thread.
    pub(crate) fn start(thread_count: usize) -> io::Result<(Arc<Self>, ThreadPoolGuard)> {
        let mut stop_senders = Vec::new();
        // A future keeps its timers when it moves to another runtime, and a timer panics if it is
        // polled after its own has shut down. So the last thread to stop drops all runtimes,
        // starting with the compute pools, whose workers poll until then.
        let stopped_runtimes = Arc::<Mutex<VecDeque<Runtime>>>::default();
        let mut start_runtime = |builder: &mut Builder, name: String, index: Option<usize>| {
            let runtime = builder.enable_all().build()?;
            let handle = runtime.handle().clone();
            let (stop_sender, stop_receiver) = oneshot::channel::<()>();
            stop_senders.push(stop_sender);
            let class = match index {
                Some(BULK_THREAD_INDEX) => WorkClass::Bulk,
                _ => WorkClass::Interactive,
            };
            let stopped_runtimes = Arc::clone(&stopped_runtimes);
            class.spawn_thread(&name, move || {
                if index.is_some_and(|index| index < thread_count) {
                    watch_current_thread();
                }
                CURRENT_THREAD_INDEX.set(index);
                runtime.block_on(stop_receiver).ok();
                match index {
                    None => stopped_runtimes.lock().push_front(runtime),
                    Some(_) => stopped_runtimes.lock().push_back(runtime),
                }
            })?;
            io::Result::Ok(handle)
        };

        let (mut io_threads, mut idle_times) = (Vec::new(), Vec::new());
        for index in 0..thread_count {
            let mut builder = Builder::new_current_thread();
            let idle_time = Arc::<Mutex<IdleTime>>::default();
            let create_hook = |is_parked| {
                let idle_time = Arc::clone(&idle_time);
                move || idle_time.lock().set_parked(is_parked, Instant::now())
            };
            builder.on_thread_park(create_hook(true));
            builder.on_thread_unpark(create_hook(false));
            idle_times.push(idle_time);
            // Commits and pooled reads wake their tasks from other threads. By default such a task
            // gets one turn in 31, so on a busy thread they queue behind newer requests.
            builder.global_queue_interval(1);
            io_threads.push(start_runtime(
                &mut builder,
                format!("io-{index}"),
                Some(index),
            )?);
        }
        let mut compute_handles = Vec::new();
        for (name, class) in [
            ("compute", WorkClass::Interactive),
            ("payload", WorkClass::Bulk),
        ] {
            let mut builder = Builder::new_multi_thread();
            builder.worker_threads(thread_count).thread_name(name);
            builder.on_thread_start(move || class.assign_to_current_thread());
            let handle = start_runtime(&mut builder, format!("{name}-owner"), None)?;
            compute_handles.push((class, handle));
        }
        let handshake_handle = start_runtime(
            &mut Builder::new_current_thread(),
            "handshake".to_owned(),
            Some(thread_count),
        )?;
        let bulk_io_handle = start_runtime(
            &mut Builder::new_current_thread(),
            "io-bulk".to_owned(),
            Some(BULK_THREAD_INDEX),
        )?;
        let pool = Self {
            io_threads,
            compute_handles,
            bulk_io_handle,
            handshake_handle,
            active_count: AtomicUsize::new(1),
            assignment_seed: AtomicUsize::new(0),
            connection_count: AtomicUsize::new(0),
            idle_times,
            sampled_at: Mutex::new(Instant::now()),
        };
        let guard = ThreadPoolGuard {
            _stop_senders: stop_senders,
        };
        Ok((Arc::new(pool), guard))
    }

    /// Runs `connection` to completion on the I/O threads.
    pub(crate) fn spawn_connection(self: &Arc<Self>, connection: BoxFuture<'static, ()>) {
        let connection_number = self.connection_count.fetch_add(1, Ordering::Relaxed);
        self.clone()
            .assign_connection(connection_number, false, connection);
    }

    /// Starts `future` on the compute pool of `class`. Dropping the result cancels it.
    pub(crate) fn spawn_compute<F>(
        &self,
        class: WorkClass,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let pool = self.compute_handles.iter().find(|pool| pool.0 == class);
        spawn_cancellable(&pool.expect("the class has a pool").1, future)
    }

    /// Runs `handshake` on the handshake thread.
    pub(super) async fn run_handshake<F>(&self, handshake: F) -> F::Output
    where
        F: Future<Output: Send> + Send + 'static,
    {
        spawn_cancellable(&self.handshake_handle, handshake).await
    }

    /// Returns the number of I/O threads that connections are assigned to.
    pub(crate) fn get_active_count(&self) -> usize {
        self.active_count.load(Ordering::Relaxed)
    }

    /// Each block of `active_count` consecutive connections covers all active threads, in a rotation
    /// that depends on the seed.
    fn select_thread(&self, connection_number: usize, is_bulk: bool) -> usize {
        if is_bulk {
            return BULK_THREAD_INDEX;
        }
        let active_count = self.get_active_count();
        let seed = self.assignment_seed.load(Ordering::Relaxed);
        let rotation = BuildHasherDefault::<DefaultHasher>::new()
            .hash_one((seed, connection_number / active_count));
        (connection_number + rotation as u32 as usize) % active_count
    }

    fn assign_connection(
        self: Arc<Self>,
        connection_number: usize,
        mut is_bulk: bool,
        mut connection: BoxFuture<'static, ()>,
    ) {
        let thread_index = self.select_thread(connection_number, is_bulk);
        let handle = self
            .io_threads
            .get(thread_index)
            .unwrap_or(&self.bulk_io_handle)
            .clone();
        handle.spawn(async move {
            let is_finished = poll_fn(|context| {
                self.update_active_count();
                if self.select_thread(connection_number, is_bulk) != thread_index {
                    return Poll::Ready(false);
                }
                IS_BULK_CONNECTION.set(is_bulk);
                let progress = connection.as_mut().poll(context);
                is_bulk = IS_BULK_CONNECTION.get();
                yield_cpu();
                progress.map(|()| true)
            })
            .await;
            if !is_finished {
                self.assign_connection(connection_number, is_bulk, connection);
            }
        });
    }

    /// Runs as part of serving connections, so that an idle node needs no timer.
    fn update_active_count(&self) {
        let Some(mut sampled_at) = self.sampled_at.try_lock() else {
            return;
        };
        let elapsed = sampled_at.elapsed();
        if elapsed < SAMPLE_INTERVAL {
            return;
        }
        *sampled_at += elapsed;
        let utilizations = Vec::from_iter(self.idle_times.iter().map(|idle_time| {
            let idle_duration = idle_time.lock().take_sample(*sampled_at);
            elapsed
                .saturating_sub(idle_duration)
                .div_duration_f64(elapsed)
        }));
        // A client reuses the connection that answered last, so its load drifts to one thread.
        if is_unbalanced(&utilizations[..self.get_active_count()]) {
            self.assignment_seed.fetch_add(1, Ordering::Relaxed);
        }
        let active_count = choose_active_count(self.get_active_count(), &utilizations);
        self.active_count.store(active_count, Ordering::Relaxed);
    }
}

fn spawn_cancellable<F>(runtime: &Handle, future: F) -> impl Future<Output = F::Output> + use<F>
where
    F: Future<Output: Send> + Send + 'static,
{
    let task = AbortOnDropHandle::new(runtime.spawn(future));
    async move {
        match task.await {
            Ok(output) => output,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The pool is stopping, which also cancels the caller.
            Err(_) => std::future::pending().await,
        }
    }
}

/// Returns whether one thread is saturated while another has room.
fn is_unbalanced(utilizations: &[f64]) -> bool {
    utilizations
        .iter()
        .any(|&value| value > SATURATED_UTILIZATION)
        && utilizations.iter().any(|&value| value < PACKED_UTILIZATION)
}

/// Doubles the active threads when one is saturated, and releases one when the rest have room.
fn choose_active_count(active_count: usize, utilizations: &[f64]) -> usize {
    let maximum = utilizations.iter().copied().fold(0.0, f64::max);
    let total: f64 = utilizations.iter().sum();
    if maximum > SATURATED_UTILIZATION {
        (active_count * 2).min(utilizations.len())
    } else if total < PACKED_UTILIZATION * (active_count - 1) as f64 {
        active_count - 1
    } else {
        active_count
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::transport::socket::MigratingSocket;

    #[test]
    fn active_count_follows_utilization() {
        assert_eq!(choose_active_count(1, &[0.0, 0.0, 0.0]), 1);
        assert_eq!(choose_active_count(1, &[0.8, 0.0, 0.0]), 1);
        assert_eq!(choose_active_count(1, &[1.0, 0.0, 0.0]), 2);
        assert_eq!(choose_active_count(2, &[1.0, 0.1, 0.0]), 3);
        assert_eq!(choose_active_count(2, &[0.5, 0.5, 0.0]), 2);
        assert_eq!(choose_active_count(3, &[0.3, 0.3, 0.3]), 2);
    }

    #[test]
    fn a_new_seed_spreads_the_connections_of_one_thread() {
        assert!(is_unbalanced(&[1.0, 0.1]));
        assert!(!is_unbalanced(&[1.0, 0.9]) && !is_unbalanced(&[0.8, 0.1]));
        let (pool, _guard) = ThreadPool::start(2).unwrap();
        pool.active_count.store(2, Ordering::Relaxed);
        let is_on_first_thread = |number: &usize| pool.select_thread(*number, false) == 0;
        let mut connections = Vec::from_iter((0..400).filter(is_on_first_thread));
        assert_eq!(connections.len(), 200);
        pool.assignment_seed.fetch_add(1, Ordering::Relaxed);
        connections.retain(is_on_first_thread);
        assert!((70..130).contains(&connections.len()));
    }

    #[tokio::test]
    async fn a_thread_that_never_parks_is_saturated() {
        let (pool, _guard) = ThreadPool::start(2).unwrap();
        let (sender, receiver) = oneshot::channel();
        let connection_pool = pool.clone();
        pool.spawn_connection(Box::pin(async move {
            for _ in 0..2 {
                std::thread::sleep(SAMPLE_INTERVAL);
                connection_pool.update_active_count();
            }
            sender.send(connection_pool.get_active_count()).unwrap();
        }));
        assert_eq!(receiver.await, Ok(2));
    }

    #[tokio::test]
    async fn a_timer_of_another_thread_can_be_polled_while_the_pool_stops() {
        let (pool, guard) = ThreadPool::start(1).unwrap();
        let create_timer = async { [Box::pin(tokio::time::sleep(Duration::from_secs(3600)))] };
        let [timer] = pool.io_threads[0].spawn(create_timer).await.unwrap();
        let poll_timer = pool.bulk_io_handle.spawn(async move {
            drop(guard);
            // This thread is still in a poll when the other one stops.
            std::thread::sleep(Duration::from_millis(200));
            futures::FutureExt::now_or_never(timer)
        });
        assert_eq!(poll_timer.await.unwrap(), None);
    }

    #[tokio::test]
    async fn connection_keeps_its_byte_stream_across_migrations() {
        let (pool, _guard) = ThreadPool::start(2).unwrap();
        // Holding the sample disables automatic changes of `active_count`.
        std::mem::forget(pool.sampled_at.lock());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let mut socket = MigratingSocket::new(listener.accept().await.unwrap().0);
        let echo = async move {
            while let Ok(byte) = socket.read_u8().await {
                // A connection moves only between polls, and a read whose data is ready ends none.
                tokio::task::yield_now().await;
                let thread_index = get_current_thread_index().unwrap() as u8;
                socket.write_all(&[byte, thread_index]).await.unwrap();
            }
        };
        pool.clone().assign_connection(1, false, Box::pin(echo));

        for byte in 0..200 {
            let active_count = 1 + usize::from(byte / 4 % 2);
            pool.active_count.store(active_count, Ordering::Relaxed);
            pool.assignment_seed
                .store((byte / 8).into(), Ordering::Relaxed);
            client.write_u8(byte).await.unwrap();
            assert_eq!(client.read_u8().await.unwrap(), byte);
            let thread_index = usize::from(client.read_u8().await.unwrap());
            assert_eq!(thread_index, pool.select_thread(1, false));
        }
    }
}
