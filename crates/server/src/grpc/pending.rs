//! The unfinished requests of a `Multiplex` stream.
//!
//! hyper does not poll a response body while a frame waits for HTTP/2 flow control. An unfinished
//! request holds permits of the node's queues, so a client that stops reading would block all other
//! clients. A background task therefore finishes the requests of a stream that is not polled.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tidegate_node::{ResponseAccount, ResponseCharge};
use tokio::sync::Notify;
use tokio::task::coop::unconstrained;
use tokio_util::task::AbortOnDropHandle;

use super::cancellation::RunningReads;
use super::dispatch::StartedGroup;

/// The background task takes over within this time of a stream's last frame.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The responses to some requests of one group.
pub(super) struct Completion {
    /// An encoded `ResponseFrame`.
    pub responses: Bytes,
    pub response_count: usize,
    pub charges: Vec<ResponseCharge>,
    /// The requests that have left their batch.
    pub deferred: Vec<BoxFuture<'static, Completion>>,
    /// Whether the deferred requests are searches, which the node now reports as pending.
    pub has_pending_searches: bool,
    /// Whether another node needs the response to keep up, so that it must not be paced.
    pub is_replication: bool,
    pub group: Arc<StartedGroup>,
}

type Futures = FuturesUnordered<BoxFuture<'static, Completion>>;

#[derive(Default)]
struct State {
    futures: Futures,
    /// What the background task has finished.
    completions: Vec<Completion>,
    /// Whether the stream has returned a frame and has not collected since.
    is_sending: bool,
    /// Set while the background task polls `futures`.
    task_waker: Option<Waker>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    frame_sent: Notify,
}

/// Requests that make progress even if their stream does not. Dropping it cancels them.
pub(super) struct PendingRequests {
    pub reads: Arc<RunningReads>,
    shared: Arc<Shared>,
    _task: AbortOnDropHandle<()>,
}

impl PendingRequests {
    pub(super) fn new() -> Self {
        let shared = Arc::<Shared>::default();
        let account = ResponseAccount::get_current();
        let task = tokio::spawn(account.wrap_future(drive_stalled_requests(shared.clone())));
        Self {
            reads: Arc::default(),
            shared,
            _task: AbortOnDropHandle::new(task),
        }
    }

    pub(super) fn push(&self, future: BoxFuture<'static, Completion>) {
        self.shared.state.lock().futures.push(future);
    }

    /// Passes each finished request to `accept`. The next one to finish wakes `context`.
    pub(super) fn collect(&self, context: &mut Context, mut accept: impl FnMut(Completion)) {
        let state = &mut *self.shared.state.lock();
        state.is_sending = false;
        if let Some(waker) = state.task_waker.take() {
            waker.wake();
        }
        state.completions.drain(..).for_each(&mut accept);
        poll_futures(&mut state.futures, context, accept);
    }

    /// Records that the stream returns a frame, after which it may not be polled for any time.
    pub(super) fn record_frame(&self) {
        let mut state = self.shared.state.lock();
        if !state.futures.is_empty() {
            state.is_sending = true;
            self.shared.frame_sent.notify_one();
        }
    }
}

fn poll_futures(futures: &mut Futures, context: &mut Context, mut accept: impl FnMut(Completion)) {
    // Under tokio's cooperative budget, one poll would collect at most 128 responses while it
    // starts any number of requests. The in-flight limit bounds this loop instead.
    while let Poll::Ready(Some(mut completion)) = unconstrained(futures.next()).poll_unpin(context)
    {
        futures.extend(completion.deferred.drain(..));
        accept(completion);
    }
}

async fn drive_stalled_requests(shared: Arc<Shared>) {
    loop {
        shared.frame_sent.notified().await;
        tokio::time::sleep(CHECK_INTERVAL).await;
        poll_fn(|context| {
            let state = &mut *shared.state.lock();
            if !state.is_sending {
                return Poll::Ready(());
            }
            poll_futures(&mut state.futures, context, |completion| {
                state.completions.push(completion);
            });
            state.task_waker = Some(context.waker().clone());
            Poll::Pending
        })
        .await;
    }
}
