//! Dates the requests that have waited behind others of their connection or stream.
//!
//! A write without a `request_id` is refused if a stall has delayed it. The node reads such a request
//! only after the stall has ended, so it gets the time at which the node began to read the first one.
//! Input that the sender held during the stall cannot be dated, so its HTTP/1.1 connection is closed.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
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
}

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
pub(super) struct BacklogStream<S> {
    pub stream: S,
    pub backlog: Arc<Mutex<Backlog>>,
}

impl<S: AsyncRead + Unpin> AsyncRead for BacklogStream<S> {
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
            backlog.record_data(time);
            backlog.read_byte_count += (capacity - buffer.remaining()) as u64;
        }
        poll
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for BacklogStream<S> {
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
