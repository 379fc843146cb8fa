//! Dates the requests that have waited behind others of their connection or stream.
//!
//! A write without a `request_id` is refused if a stall has delayed it. The node reads such a request
//! only after the stall has ended, so it gets the time at which the node began to read the first one.
//! Input that the sender held during the stall cannot be dated, so its HTTP/1.1 connection is closed,
//! and the streams of an HTTP/2 connection learn of it by a [`BlockingStall`].

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_log::host::read_boot_time;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::has_budget_remaining;

/// Input of this size may have closed the TCP receive window, which starts at about twice that.
pub(crate) const MIN_RECEIVE_WINDOW_BYTES: u64 = 32 << 10;

/// The input that has been read since there last was none.
#[derive(Default)]
pub(crate) struct Backlog {
    start: Option<BacklogStart>,
    /// The size of all input of a [`BacklogStream`].
    read_byte_count: u64,
    /// That of the streams that begin in the latest backlog.
    blocking_stall: BlockingStall,
}

/// The start of the first stall, since a stream began, that may have filled its connection's receive
/// window. The sender may then hold input of that stream, however little it has sent on it.
#[derive(Clone, Default)]
pub(crate) struct BlockingStall(pub Arc<OnceLock<Duration>>);

/// The start of the [`Backlog`] of an HTTP/1.1 request.
#[derive(Clone, Copy)]
pub(crate) struct BacklogStart {
    /// On the boot clock.
    pub time: Duration,
    byte_offset: u64,
}

impl Backlog {
    /// Records that the input has no more data, unless the task only had to yield.
    pub(crate) fn record_pending_read(&mut self) {
        if has_budget_remaining() {
            self.start = None;
        }
    }

    /// Records data whose reading began at `time`, and returns the start of the backlog.
    pub(crate) fn record_data(&mut self, time: Duration) -> Duration {
        let byte_offset = self.read_byte_count;
        let start = self.start.get_or_insert(BacklogStart { time, byte_offset });
        start.time
    }

    /// Records a read of `size_bytes` from a connection. It began at `time`.
    fn record_read(
        &mut self,
        time: Duration,
        size_bytes: usize,
        find_stall_start: impl FnOnce(Duration) -> Option<Duration>,
    ) {
        if self.start.is_none() && self.blocking_stall.0.get().is_some() {
            self.blocking_stall = BlockingStall::default();
        }
        self.record_data(time);
        self.read_byte_count += size_bytes as u64;
        if let Some(start) = self.start
            && self.may_have_filled_window(start)
            && let Some(stall_start) = find_stall_start(start.time)
        {
            self.blocking_stall.0.get_or_init(|| stall_start);
        }
    }

    pub(super) fn get_blocking_stall(&self) -> BlockingStall {
        self.blocking_stall.clone()
    }

    pub(super) fn get_start(&self) -> Option<BacklogStart> {
        self.start
    }

    /// Returns whether the input since `start` may have filled the receive window. The sender then
    /// holds more input of unknown age, which can arrive after a read has found none.
    pub(super) fn may_have_filled_window(&self, start: BacklogStart) -> bool {
        self.read_byte_count - start.byte_offset >= MIN_RECEIVE_WINDOW_BYTES
    }
}

/// Keeps the [`Backlog`] of a connection. Hyper reads only when it has no complete request left.
/// TLS reads ahead until the socket is empty, so `stream` must be the decrypted one.
pub(super) struct BacklogStream<S, F> {
    pub stream: S,
    pub backlog: Arc<Mutex<Backlog>>,
    /// Returns the start of the node's first stall that had not ended at the given time.
    pub find_stall_start: F,
}

impl<S, F> AsyncRead for BacklogStream<S, F>
where
    S: AsyncRead + Unpin,
    F: Fn(Duration) -> Option<Duration> + Unpin,
{
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (time, capacity) = (read_boot_time(), buffer.remaining());
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        let mut backlog = self.backlog.lock();
        if poll.is_pending() {
            backlog.record_pending_read();
        } else {
            backlog.record_read(time, capacity - buffer.remaining(), &self.find_stall_start);
        }
        poll
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for BacklogStream<S, F> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads one backlog of `size_bytes`, and returns the [`BlockingStall`] of a stream that begins in it.
    fn read_backlog(
        backlog: &mut Backlog,
        size_bytes: usize,
        stall_start_seconds: Option<u64>,
    ) -> BlockingStall {
        for _ in 0..2 {
            let find_stall_start = |_| stall_start_seconds.map(Duration::from_secs);
            backlog.record_read(Duration::ZERO, size_bytes / 2, find_stall_start);
        }
        backlog.record_pending_read();
        backlog.get_blocking_stall()
    }

    #[test]
    fn a_stream_gets_the_first_stall_since_its_start_that_filled_the_connection() {
        let (mut backlog, full_bytes) = (Backlog::default(), MIN_RECEIVE_WINDOW_BYTES as usize);
        let stalls = [
            (full_bytes, None),
            (full_bytes - 2, Some(1)),
            (full_bytes, Some(2)),
            (100, None),
            (full_bytes, Some(3)),
            (100, None),
        ]
        .map(|(size_bytes, stall_start)| read_backlog(&mut backlog, size_bytes, stall_start));
        assert_eq!(
            stalls.map(|stall| stall.0.get().map(Duration::as_secs)),
            [Some(2), Some(2), Some(2), Some(3), Some(3), None]
        );
    }
}
