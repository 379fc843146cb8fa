//! Gives threads their class, and charges their CPU time at yield points.

use std::cell::Cell;
use std::io;
use std::panic::resume_unwind;
use std::sync::OnceLock;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::WorkClass;
use crate::disk::{DEADLINE, run_without_disk_pacing};
use crate::monitor::{find_pacer, request_sample};
use crate::system::{lower_thread_priority, read_thread_cpu_time};

/// A paced thread runs for this long between two charges.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// The work that a thread is doing.
#[derive(Clone, Copy)]
struct Account {
    class: WorkClass,
    may_sleep: bool,
    slice_end: Instant,
    /// The thread's CPU time up to which it has been charged.
    charged_cpu_time: Duration,
    /// The unused time of the class at the start of the slice.
    initial_unused_time: Duration,
    /// When the work changes to [`WorkClass::Ingest`].
    promotion_time: Option<Instant>,
}

thread_local! {
    static ACCOUNT: Cell<Option<Account>> = const { Cell::new(None) };
    /// For each class, the charges that must be granted before this thread's next step. Waiting for
    /// later ones too would let the sleeping threads of the class starve this one.
    static POSITIONS: [Cell<Duration>; 5] = const { [const { Cell::new(Duration::ZERO) }; _] };
}

impl Account {
    fn new(class: WorkClass, may_sleep: bool) -> Self {
        let now = Instant::now();
        let unused_time = find_pacer(class).map(|pacer| pacer.lock().measure_unused_time(now));
        Self {
            class,
            may_sleep,
            slice_end: now + TIME_SLICE,
            charged_cpu_time: read_thread_cpu_time(),
            initial_unused_time: unused_time.unwrap_or_default(),
            promotion_time: None,
        }
    }

    /// Charges the CPU time of the slice. If `may_sleep`, waits until the rate covers it. Returns the
    /// account of the next slice.
    #[cold]
    fn finish_slice(mut self, may_sleep: bool) -> Self {
        let Some(pacer) = find_pacer(self.class) else {
            return self;
        };
        request_sample();
        let cpu_time = read_thread_cpu_time().saturating_sub(self.charged_cpu_time);
        let (mut pacer, mut now) = (pacer.lock(), Instant::now());
        let mut debt = pacer.create_debt(cpu_time, self.initial_unused_time, now);
        if may_sleep {
            while let Some(delay) = debt.pay_part(&mut pacer, now) {
                MutexGuard::unlocked(&mut pacer, || thread::sleep(delay));
                now = Instant::now();
            }
        } else {
            POSITIONS
                .with(|positions| positions[self.class as usize].set(debt.charge_all(&mut pacer)));
        }
        self.charged_cpu_time += cpu_time;
        self.initial_unused_time = pacer.measure_unused_time(now);
        self.slice_end = now + TIME_SLICE;
        self
    }
}

/// Restores the account of the enclosing work when it is dropped.
struct AccountScope {
    outer: Option<Account>,
    start_cpu_time: Duration,
}

impl AccountScope {
    fn new(account: Account) -> Self {
        Self {
            outer: ACCOUNT.replace(Some(account)),
            start_cpu_time: account.charged_cpu_time,
        }
    }
}

impl Drop for AccountScope {
    fn drop(&mut self) {
        let inner = ACCOUNT
            .get()
            .expect("a scope has an account")
            .finish_slice(false);
        ACCOUNT.set(self.outer.map(|outer| Account {
            charged_cpu_time: outer.charged_cpu_time
                + (inner.charged_cpu_time - self.start_cpu_time),
            ..outer
        }));
    }
}

/// Sleeps if the calling thread's class has exceeded its rate. Call it at least about once a
/// millisecond, with no lock held that another class needs. Most calls only read the clock.
#[inline]
pub fn yield_cpu() {
    if let Some(account) = ACCOUNT.get()
        && account.may_sleep
        && Instant::now() >= account.slice_end
    {
        ACCOUNT.set(Some(account.finish_slice(true)));
        if (account.promotion_time).is_some_and(|time| time <= Instant::now()) {
            ACCOUNT.set(Some(Account::new(WorkClass::Ingest, true)));
        }
    }
}

/// Runs `work` that should end by `deadline`: as [`WorkClass::Maintenance`] for a third of the time, and
/// then as [`WorkClass::Ingest`]. It blocks. Unless the deadline has passed, `work` gets a thread with
/// `name`, because the caller's priority could not rise again.
pub fn run_with_deadline(
    name: &str,
    deadline: Instant,
    work: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let now = Instant::now();
    if deadline <= now {
        return run_without_disk_pacing(|| WorkClass::Ingest.run(work));
    }
    let promotion_time = now + (deadline - now) / 3;
    let thread = WorkClass::Maintenance.spawn_thread(name, move || {
        DEADLINE.set(Some(deadline));
        ACCOUNT.set(ACCOUNT.get().map(|account| Account {
            promotion_time: Some(promotion_time),
            ..account
        }));
        work()
    })?;
    thread.join().unwrap_or_else(|panic| resume_unwind(panic))
}

/// Runs `work`, which uses `pool`. Inside [`WorkClass::try_run`], the CPU time of the pool's threads
/// is charged to that class, so they must have no other work. It then waits for each of them.
pub fn run_with_pool<T>(pool: &ThreadPool, work: impl FnOnce() -> T) -> T {
    let is_step = |account: &Account| !account.may_sleep && find_pacer(account.class).is_some();
    let Some(Account { class, .. }) = ACCOUNT.get().filter(is_step) else {
        return work();
    };
    let scopes =
        pool.broadcast(|_| Mutex::new(Some(AccountScope::new(Account::new(class, false)))));
    let output = work();
    pool.broadcast(|thread| *scopes[thread.index()].lock() = None);
    output
}

impl WorkClass {
    /// Returns whether the calling thread's work has this class.
    pub fn is_current(self) -> bool {
        ACCOUNT.get().is_some_and(|account| account.class == self)
    }

    /// Puts the calling thread in this class until it exits. Its priority cannot rise again.
    pub fn assign_to_current_thread(self) {
        lower_thread_priority(self.get_nice_increment());
        ACCOUNT.set(Some(Account::new(self, Self::PACED.contains(&self))));
    }

    /// Starts a thread of this class.
    pub fn spawn_thread<T: Send + 'static>(
        self,
        name: &str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<JoinHandle<T>> {
        thread::Builder::new().name(name.to_owned()).spawn(move || {
            self.assign_to_current_thread();
            work()
        })
    }

    /// Starts a pool of `thread_count` threads of this class.
    pub fn build_thread_pool(
        self,
        name: &'static str,
        thread_count: usize,
    ) -> io::Result<ThreadPool> {
        ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |index| format!("{name}-{index}"))
            .start_handler(move |_| self.assign_to_current_thread())
            .build()
            .map_err(io::Error::other)
    }

    /// Returns the pool that all parallel work of this class shares. The first call starts it.
    pub fn get_thread_pool(self) -> &'static ThreadPool {
        static POOLS: [OnceLock<ThreadPool>; 5] = [const { OnceLock::new() }; _];
        POOLS[self as usize].get_or_init(|| {
            self.build_thread_pool(self.get_name(), 0)
                .expect("the process can start threads")
        })
    }

    /// Runs `work` in this class on the calling thread, as inside `spawn_blocking`. The thread keeps
    /// its priority.
    pub fn run<T>(self, work: impl FnOnce() -> T) -> T {
        let _scope = AccountScope::new(Account::new(self, Self::PACED.contains(&self)));
        work()
    }

    /// Runs one `step` of this class on a thread that must not sleep. If the class has exceeded its
    /// rate, returns the time after which to try again.
    pub fn try_run<T>(self, step: impl FnOnce() -> T) -> Result<T, Duration> {
        let position = POSITIONS.with(|positions| positions[self as usize].get());
        let delay =
            find_pacer(self).and_then(|pacer| pacer.lock().find_delay(position, Instant::now()));
        if let Some(delay) = delay {
            return Err(delay);
        }
        let _scope = AccountScope::new(Account::new(self, false));
        Ok(step())
    }

    /// Returns the cores that the class may use now, or `None` if there is no limit.
    pub fn get_rate(self) -> Option<f64> {
        find_pacer(self)?.lock().get_rate()
    }

    /// Returns the CPU time that has been charged to the class, if it is paced.
    pub fn get_cpu_time(self) -> Option<Duration> {
        Some(find_pacer(self)?.lock().get_used_time())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pacer of a class is global, and one test nearly stops this one.
    static MAINTENANCE_LOCK: Mutex<()> = Mutex::new(());

    fn use_cpu(duration: Duration) {
        let end = read_thread_cpu_time() + duration;
        while read_thread_cpu_time() < end {
            yield_cpu();
        }
    }

    fn set_rate(class: WorkClass, rate: Option<f64>) {
        find_pacer(class)
            .unwrap()
            .lock()
            .set_rate(rate, Instant::now());
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn only_the_new_thread_has_a_lower_priority() {
        let get_nice = || rustix::process::getpriority_process(None).unwrap();
        let initial_nice = get_nice();
        let thread = WorkClass::Interactive
            .spawn_thread("test", get_nice)
            .unwrap();
        assert_eq!(thread.join().unwrap(), (initial_nice + 4).min(19));
        assert_eq!(get_nice(), initial_nice);
    }

    #[test]
    fn work_is_maintenance_until_its_promotion_time() {
        let _guard = MAINTENANCE_LOCK.lock();
        let distant_time = Instant::now() + Duration::from_secs(3_600);
        let check_class = || {
            assert!(WorkClass::Maintenance.is_current());
            Ok(())
        };
        run_with_deadline("test", distant_time, check_class).unwrap();

        let promotion_time = Instant::now() + Duration::from_millis(20);
        let wait_for_promotion = move || {
            while !WorkClass::Ingest.is_current() {
                assert!(promotion_time.elapsed() < Duration::from_secs(120));
                thread::sleep(TIME_SLICE);
                yield_cpu();
            }
            assert!(promotion_time <= Instant::now());
            Ok(())
        };
        run_with_deadline(
            "test",
            promotion_time + Duration::from_millis(40),
            wait_for_promotion,
        )
        .unwrap();
    }

    #[test]
    fn a_yielding_thread_does_not_exceed_the_rate_of_its_class() {
        let started_at = Instant::now();
        set_rate(WorkClass::Bulk, Some(0.1));
        let work = || {
            use_cpu(Duration::from_millis(10));
            thread::sleep(TIME_SLICE);
            yield_cpu();
        };
        WorkClass::Bulk
            .spawn_thread("test", work)
            .unwrap()
            .join()
            .unwrap();
        assert!(started_at.elapsed() >= Duration::from_millis(99));
    }

    #[test]
    fn a_step_is_charged_for_the_threads_of_its_pool() {
        let (class, cpu_time) = (WorkClass::Ingest, Duration::from_millis(5));
        let pool = WorkClass::Replication.build_thread_pool("test", 3).unwrap();
        let step = || pool.broadcast(|_| use_cpu(cpu_time)).len();
        assert_eq!(class.try_run(|| run_with_pool(&pool, step)), Ok(3));
        assert!(class.get_cpu_time() >= Some(3 * cpu_time));
        assert_eq!(
            pool.broadcast(|_| WorkClass::Replication.is_current()),
            [true; 3]
        );
    }

    #[test]
    fn a_step_never_sleeps_and_the_next_is_refused_until_it_is_paid_for() {
        let _guard = MAINTENANCE_LOCK.lock();
        let (class, cpu_time) = (WorkClass::Maintenance, Duration::from_millis(5));
        set_rate(class, Some(1e-6));
        assert_eq!(class.try_run(|| use_cpu(cpu_time)), Ok(()));
        assert!(class.get_cpu_time() >= Some(cpu_time));
        assert!(class.try_run(|| ()).is_err());
        set_rate(class, None);
        assert_eq!(class.try_run(|| class.is_current()), Ok(true));
        assert!(!class.is_current());
    }
}
