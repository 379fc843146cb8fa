//! Keeps a large response counted against the node's limit until its bytes have been written, and
//! detects a client that does not read them.
//!
//! An HTTP/2 client can withhold flow-control window while its TCP connection stays healthy. Only
//! closing the connection frees what h2 has buffered. See `journal/decisions/verification/interface-review.md`.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use http_body::{Body as _, Frame, SizeHint};
use parking_lot::Mutex;
use tidegate_node::{ResponseAccount, ResponseCharge};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A larger frame is split, so that a slow client can be told from one that has stopped.
const MAX_CHUNK_BYTES: usize = 256 << 10;
/// The time within which a client must read each chunk.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);
/// Replaces [`SEND_TIMEOUT`] while unsent responses take more than half of their limit.
const LOW_MEMORY_SEND_TIMEOUT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The frames of one connection that wait for its client.
#[derive(Default)]
pub(super) struct UnsentFrames {
    /// When each began to wait, by a number that rises with that time.
    start_times: Mutex<BTreeMap<u64, Instant>>,
    frame_added: Notify,
    /// The responses whose bodies the connection has taken.
    pub(super) response_count: Arc<AtomicUsize>,
}

/// Removes a frame from [`UnsentFrames`] when it is dropped.
struct FrameGuard {
    frames: Arc<UnsentFrames>,
    number: u64,
}

impl Drop for FrameGuard {
    fn drop(&mut self) {
        self.frames.start_times.lock().remove(&self.number);
    }
}

impl UnsentFrames {
    fn add_frame(self: &Arc<Self>) -> FrameGuard {
        let mut start_times = self.start_times.lock();
        let number = start_times.last_key_value().map_or(0, |last| last.0 + 1);
        start_times.insert(number, Instant::now());
        self.frame_added.notify_one();
        FrameGuard {
            frames: self.clone(),
            number,
        }
    }

    /// Returns the timeout once a frame has exceeded it. An idle connection sets no timer.
    pub(super) async fn wait_for_stall(&self, is_memory_low: impl Fn() -> bool) -> Duration {
        loop {
            let oldest_time = self.start_times.lock().values().next().copied();
            let timeout = if is_memory_low() {
                LOW_MEMORY_SEND_TIMEOUT
            } else {
                SEND_TIMEOUT
            };
            match oldest_time {
                Some(time) if time.elapsed() >= timeout => return timeout,
                Some(_) => {}
                None => self.frame_added.notified().await,
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

struct ChargedChunk {
    bytes: Bytes,
    _charge: Arc<ResponseCharge>,
    _guard: FrameGuard,
}

impl AsRef<[u8]> for ChargedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A response body whose frames carry their charge into the connection's buffers.
pub(super) struct ChargedBody {
    body: Body,
    /// The account of the request, which the requests in a `Multiplex` stream share.
    account: ResponseAccount,
    frames: Arc<UnsentFrames>,
    /// Covers a complete body until the connection takes its first frame.
    initial_charge: Option<ResponseCharge>,
    /// The rest of a large frame. Its chunks share one allocation, and therefore one charge.
    remainder: Option<(Bytes, Arc<ResponseCharge>)>,
    /// Set until the next poll while the body can hold responses, as a `Multiplex` stream does.
    guard: Option<FrameGuard>,
}

impl ChargedBody {
    pub(super) fn new(body: Body, frames: Arc<UnsentFrames>) -> Self {
        let initial_charge = ResponseCharge::record(body.size_hint().lower() as usize);
        Self {
            guard: initial_charge.is_some().then(|| frames.add_frame()),
            body,
            account: ResponseAccount::get_current(),
            frames,
            initial_charge,
            remainder: None,
        }
    }

    fn poll_charged_frame(
        &mut self,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.guard = None;
        let frame = match self.remainder.take() {
            Some((bytes, charge)) => Frame::data(self.take_chunk(bytes, charge)),
            None => match ready!(Pin::new(&mut self.body).poll_frame(context)?) {
                Some(frame) => frame.map_data(|bytes| self.attach_charge(bytes)),
                None => return Poll::Ready(None),
            },
        };
        self.initial_charge = None;
        self.guard = (!self.is_end_stream()).then(|| self.frames.add_frame());
        Poll::Ready(Some(Ok(frame)))
    }

    fn take_chunk(&mut self, mut bytes: Bytes, charge: Arc<ResponseCharge>) -> Bytes {
        let chunk = bytes.split_to(bytes.len().min(MAX_CHUNK_BYTES));
        self.remainder = (!bytes.is_empty()).then(|| (bytes, charge.clone()));
        Bytes::from_owner(ChargedChunk {
            bytes: chunk,
            _charge: charge,
            _guard: self.frames.add_frame(),
        })
    }

    fn attach_charge(&mut self, bytes: Bytes) -> Bytes {
        match ResponseCharge::record(bytes.len()) {
            Some(charge) => self.take_chunk(bytes, Arc::new(charge)),
            None => bytes,
        }
    }
}

impl Drop for ChargedBody {
    fn drop(&mut self) {
        self.frames.response_count.fetch_add(1, Ordering::Relaxed);
    }
}

impl http_body::Body for ChargedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.account
            .run_function(|| self.poll_charged_frame(context))
    }

    fn is_end_stream(&self) -> bool {
        self.remainder.is_none() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let remainder_length = self.remainder.as_ref().map_or(0, |(bytes, _)| bytes.len());
        self.body.size_hint() + SizeHint::with_exact(remainder_length as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{StreamExt, stream};
    use http_body_util::BodyExt;

    use super::*;

    async fn measure_stall(frames: &UnsentFrames, is_memory_low: bool) -> Option<Duration> {
        let stall = frames.wait_for_stall(|| is_memory_low);
        let started_at = Instant::now();
        let result = tokio::time::timeout(2 * SEND_TIMEOUT, stall).await;
        result.ok().map(|_| started_at.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn unread_last_frame_stalls_until_it_is_dropped() {
        for (is_memory_low, expected) in [(false, SEND_TIMEOUT), (true, LOW_MEMORY_SEND_TIMEOUT)] {
            let frames = Arc::<UnsentFrames>::default();
            let mut body = ChargedBody::new(vec![0; MAX_CHUNK_BYTES].into(), frames.clone());
            let frame = body.frame().await;
            drop(body);
            assert_eq!(measure_stall(&frames, is_memory_low).await, Some(expected));
            drop(frame);
            assert_eq!(measure_stall(&frames, is_memory_low).await, None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stream_stalls_when_it_is_not_polled_but_not_when_it_is_idle() {
        let frames = Arc::<UnsentFrames>::default();
        let chunks = stream::iter([Ok::<_, Infallible>("small")]).chain(stream::pending());
        let mut body = ChargedBody::new(Body::from_stream(chunks), frames.clone());
        body.frame().await;
        assert_eq!(measure_stall(&frames, false).await, Some(SEND_TIMEOUT));
        assert!(futures::poll!(body.frame()).is_pending());
        assert_eq!(measure_stall(&frames, false).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_client_receives_the_whole_body() {
        let expected =
            Vec::from_iter((0..20 * MAX_CHUNK_BYTES + 1).map(|index| (index % 251) as u8));
        let frames = Arc::<UnsentFrames>::default();
        let mut body = ChargedBody::new(expected.clone().into(), frames.clone());
        let mut received = Vec::new();
        let receive = async {
            while let Some(frame) = body.frame().await {
                tokio::time::sleep(LOW_MEMORY_SEND_TIMEOUT / 2).await;
                received.extend(frame.unwrap().into_data().unwrap());
                let remaining_length = (expected.len() - received.len()) as u64;
                assert_eq!(body.size_hint().exact(), Some(remaining_length));
            }
        };
        tokio::select! {
            () = receive => {}
            _ = frames.wait_for_stall(|| true) => panic!("a client that reads was reported as stalled"),
        }
        assert!(received == expected);
    }
}
