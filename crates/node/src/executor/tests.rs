use std::sync::Barrier;
use std::thread;

use futures::future::try_join_all;
use tidegate_core::preemption::yield_thread;
use tidegate_scheduler::read_thread_cpu_time;
use tokio::sync::mpsc;

use super::*;

const LONG_TIMEOUT: Duration = Duration::from_secs(600);
const FLOW: Flow = Flow(0);
const OTHER_FLOW: Flow = Flow(1);

fn start_executor(thread_count: usize) -> Executor {
    Executor::start("node".to_owned(), thread_count).unwrap()
}

fn create_schedule(timeout: Duration) -> ReadSchedule {
    ReadSchedule {
        deadline: Instant::now() + timeout,
        is_deadline_strict: true,
        request_bytes: 0,
        is_batch_subquery: false,
    }
}

fn run_until_cancelled() {
    while yield_thread().is_ok() {}
}

/// Returns whether several time slices of computation passed without a cancellation.
fn run_for_several_slices() -> bool {
    let end = read_thread_cpu_time() + 4 * TIME_SLICE;
    std::iter::repeat_with(yield_thread)
        .take_while(|_| read_thread_cpu_time() < end)
        .all(|result| result.is_ok())
}

#[test]
fn time_without_a_core_does_not_end_a_time_slice() {
    let read = || {
        for _ in 0..3 {
            thread::sleep(TIME_SLICE);
            yield_thread().unwrap();
        }
    };
    assert_eq!(run_for_time_slice(Instant::now(), read), Some(()));
}

#[tokio::test]
async fn endless_reads_block_no_others_and_stop_when_their_callers_leave() {
    let executor = start_executor(1);
    let schedule = create_schedule(LONG_TIMEOUT);
    let (sender, mut receiver) = mpsc::channel::<()>(1);
    let endless_reads = Vec::from_iter(vec![sender; 8].into_iter().map(|sender| {
        executor.run_bulk(FLOW, schedule, move || {
            let _sender = &sender;
            run_until_cancelled();
        })
    }));
    for flow in [FLOW, OTHER_FLOW] {
        let output = executor.run_bulk(flow, schedule, run_for_several_slices);
        assert_eq!(output.await, Ok(true));
    }
    drop(endless_reads);
    assert_eq!(receiver.recv().await, None);
}

#[tokio::test]
async fn a_full_queue_of_batch_subqueries_sheds_no_other_read() {
    let (executor, schedule) = (start_executor(1), create_schedule(LONG_TIMEOUT));
    let batch_subquery_schedule = ReadSchedule {
        is_batch_subquery: true,
        ..schedule
    };
    let lock = Arc::new(tokio::sync::Mutex::new(()));
    let _guard = lock.lock().await;
    let _batch_subqueries = Vec::from_iter((0..=BATCH_SUBQUERY_QUEUE_CAPACITY).map(|_| {
        let lock = Arc::clone(&lock);
        executor.run_bulk(FLOW, batch_subquery_schedule, move || {
            drop(lock.blocking_lock())
        })
    }));
    let read = executor.run_bulk(FLOW, schedule, || ());
    let output = tokio::time::timeout(Duration::from_secs(30), read).await;
    assert_eq!(output, Ok(Ok(())));
}

#[tokio::test]
async fn long_reads_and_short_batch_subqueries_are_charged_to_the_bulk_class() {
    let executor = start_executor(1);
    let mut schedule = create_schedule(LONG_TIMEOUT);
    let reads: [fn() -> bool; 2] = [run_for_several_slices, || true];
    for (read, is_batch_subquery) in reads.into_iter().zip([false, true]) {
        schedule.is_batch_subquery = is_batch_subquery;
        let initial_cpu_time = Bulk.get_cpu_time();
        while Bulk.get_cpu_time() == initial_cpu_time {
            assert_eq!(executor.run_bulk(FLOW, schedule, read).await, Ok(true));
            assert!(Instant::now() < schedule.deadline);
        }
    }
}

#[tokio::test]
async fn a_running_read_stops_at_its_deadline() {
    let executor = start_executor(1);
    let schedule = create_schedule(Duration::from_secs(1));
    let (sender, receiver) = oneshot::channel();
    let read = executor.run_bulk(FLOW, schedule, move || {
        run_until_cancelled();
        sender.send(()).unwrap();
    });
    // The worker stops the read, although its caller has not seen the deadline.
    receiver.await.unwrap();
    assert!(read.await.unwrap_err().message.contains("timeout_ms"));
}

#[tokio::test]
async fn a_read_in_a_batch_is_cancelled_at_the_end_of_its_time_slice() {
    let executor = start_executor(1);
    let output = executor.run_interactive(FLOW, |context| {
        run_for_time_slice(context.now, run_until_cancelled)
    });
    assert_eq!(output.await, Ok(None));
}

#[tokio::test]
async fn queued_reads_run_on_all_workers() {
    let (executor, barrier) = (start_executor(4), Arc::new(Barrier::new(4)));
    let reads = (0..4).map(|index| {
        let barrier = Arc::clone(&barrier);
        executor.run_bulk(FLOW, create_schedule(LONG_TIMEOUT), move || {
            barrier.wait();
            index
        })
    });
    assert_eq!(try_join_all(reads).await.unwrap(), [0, 1, 2, 3]);
}

#[tokio::test]
async fn a_full_queue_and_an_expired_timeout_shed_the_read() {
    let (executor, barrier) = (start_executor(1), Arc::new(Barrier::new(2)));
    let worker_barrier = Arc::clone(&barrier);
    let blocking = executor.run_bulk(FLOW, create_schedule(LONG_TIMEOUT), move || {
        worker_barrier.wait();
        worker_barrier.wait();
    });
    barrier.wait();
    let submit = |timeout| executor.run_bulk(FLOW, create_schedule(timeout), || ());
    let expired = [Duration::ZERO; BULK_QUEUE_CAPACITY].map(submit);
    assert!(submit(LONG_TIMEOUT).await.is_err());
    thread::sleep(2 * MIN_TIMEOUT);
    barrier.wait();
    assert_eq!(blocking.await, Ok(()));
    for output in expired {
        assert!(output.await.is_err());
    }
}

/// Occupies the only bulk worker of `executor` until the result is dropped.
async fn block_bulk_worker(executor: &Executor) -> impl Sized {
    let (start_sender, start_receiver) = oneshot::channel();
    let (end_sender, end_receiver) = oneshot::channel::<()>();
    let read = executor.run_bulk(FLOW, create_schedule(LONG_TIMEOUT), move || {
        start_sender.send(()).unwrap();
        end_receiver.blocking_recv().unwrap_err();
    });
    start_receiver.await.unwrap();
    (read, end_sender)
}

#[tokio::test]
async fn a_queued_read_ends_at_its_deadline() {
    let executor = start_executor(1);
    let _blocking_read = block_bulk_worker(&executor).await;
    for is_deadline_strict in [true, false] {
        let schedule = ReadSchedule {
            is_deadline_strict,
            ..create_schedule(Duration::ZERO)
        };
        let read = executor.run_bulk(FLOW, schedule, || ());
        let output = tokio::time::timeout(Duration::from_secs(60), read).await;
        assert!(output.unwrap().is_err());
    }
}

#[tokio::test]
async fn a_full_queue_of_one_flow_neither_sheds_nor_delays_another() {
    let (executor, schedule) = (start_executor(1), create_schedule(LONG_TIMEOUT));
    let blocking_read = block_bulk_worker(&executor).await;
    let started_count = Arc::new(AtomicU32::new(0));
    let submit_read = |flow| {
        let started_count = Arc::clone(&started_count);
        let read = move || started_count.fetch_add(1, Ordering::Relaxed);
        executor.run_bulk(flow, schedule, read)
    };
    let _backlog = [FLOW; BULK_QUEUE_CAPACITY].map(submit_read);
    let other_read = submit_read(OTHER_FLOW);
    drop(blocking_read);
    assert_eq!(other_read.await, Ok(1));
}

#[tokio::test]
async fn a_flow_runs_on_the_workers_while_its_reads_are_expensive() {
    let executor = start_executor(1);
    let run_read = |flow, is_expensive| {
        executor.run_interactive(flow, move |context| {
            if is_expensive {
                run_for_several_slices();
            }
            context.thread_kind
        })
    };
    assert_eq!(run_read(FLOW, true).await, Ok(ThreadKind::Io));
    run_read(FLOW, true).await.unwrap();
    assert_eq!(run_read(FLOW, false).await, Ok(ThreadKind::Worker));
    assert_eq!(run_read(OTHER_FLOW, false).await, Ok(ThreadKind::Io));
    for _ in 0..1_000 {
        run_read(FLOW, false).await.unwrap();
    }
    assert_eq!(run_read(FLOW, false).await, Ok(ThreadKind::Io));
}

#[tokio::test]
async fn workers_take_the_reads_that_their_thread_does_not_reach_in_time() {
    let (executor, barrier) = (start_executor(3), Arc::new(Barrier::new(3)));
    let slow_read = executor.run_interactive(FLOW, |_| {
        thread::sleep(2 * MAX_LOCAL_DELAY);
        thread::current().id()
    });
    // They finish only if each worker takes one.
    let reads = Vec::from_iter(vec![barrier; 3].into_iter().map(|barrier| {
        executor.run_interactive(FLOW, move |_| {
            barrier.wait();
        })
    }));
    assert_eq!(slow_read.await, Ok(thread::current().id()));
    try_join_all(reads).await.unwrap();
}

#[test]
fn a_spare_worker_runs_tasks_only_while_another_waits_for_the_disk() {
    use std::sync::mpsc::channel;

    let pool = Pool::start("read", Bulk, 1, 3, FairQueue::new(100, || false)).unwrap();
    let push_task = |run: Box<dyn FnOnce() + Send>| {
        let demand = Demand {
            flow: FLOW,
            read_count: 1,
            cost: TIME_SLICE,
            arrived_at: Instant::now(),
        };
        let task = move |_| {
            run();
            ControlFlow::Continue(())
        };
        pool.0.push_task(Box::new(task), demand);
    };
    let (end_sender, end_receiver) = channel();
    // The first round starts the spare workers, and the second wakes them.
    for _ in 0..2 {
        // No wait ends before all four have begun.
        for barrier in std::iter::repeat_n(Arc::new(Barrier::new(4)), 4) {
            let (handle, end_sender) = (pool.0.clone(), end_sender.clone());
            push_task(Box::new(move || {
                handle.run_disk_wait(|| _ = barrier.wait());
                end_sender.send(true).unwrap();
            }));
        }
        (0..4).for_each(|_| assert_eq!(end_receiver.recv_timeout(LONG_TIMEOUT), Ok(true)));
        for core in std::iter::repeat_n(Arc::new(parking_lot::Mutex::new(())), 8) {
            let end_sender = end_sender.clone();
            push_task(Box::new(move || {
                let guard = core.try_lock();
                thread::sleep(TIME_SLICE);
                end_sender.send(guard.is_some()).unwrap();
            }));
        }
        (0..8).for_each(|_| assert_eq!(end_receiver.recv_timeout(LONG_TIMEOUT), Ok(true)));
    }
}

/// Reads that each take a time slice, and report how many remain.
struct SlowReads(usize, mpsc::UnboundedSender<usize>);

impl Job for SlowReads {
    fn get_remaining_count(&self) -> usize {
        self.0
    }

    fn execute_next(&mut self, _: &mut BatchContext) {
        thread::sleep(TIME_SLICE);
        self.0 -= 1;
        self.1.send(self.0).unwrap();
    }
}

#[test]
fn a_job_yields_its_thread_and_outlives_its_runtime() {
    let (executor, (sender, mut receiver)) = (start_executor(1), mpsc::unbounded_channel());
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    runtime.unwrap().block_on(async {
        executor.push_job(FLOW, Box::new(SlowReads(8, sender)));
        assert_eq!(receiver.recv().await, Some(7));
    });
    assert!(std::iter::from_fn(|| receiver.blocking_recv()).eq((0..7).rev()));
}

#[tokio::test]
async fn reads_are_refused_while_other_tasks_keep_the_thread_busy() {
    const TASK_DURATION: Duration = Duration::from_millis(20);
    let executor = start_executor(1);
    assert!(!executor.should_refuse_read(None, Arrival::Framed));
    let mut is_refused = false;
    for _ in 0..100 {
        let output = executor.run_interactive(FLOW, |_| ());
        thread::sleep(TASK_DURATION);
        is_refused = executor.should_refuse_read(None, Arrival::Framed);
        let _ = output.await;
        if is_refused {
            break;
        }
    }
    assert!(is_refused);
    // The queue is empty now.
    assert!(!executor.should_refuse_read(None, Arrival::Framed));
}
