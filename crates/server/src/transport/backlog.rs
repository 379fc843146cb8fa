//! Dates the requests that have waited behind others of their connection or stream.
//!
//! A write without a `request_id` is refused if a stall has delayed it. The node reads such a request
//! only after the stall has ended, so it gets the time at which the node began to read the first one.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_log::host::read_boot_time;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop::has_budget_remaining;

/// The input that has been read since there last was none.
#[derive(Default)]
pub(crate) struct Backlog {
    /// On the boot clock.
    started_at: Option<Duration>,
    has_request: bool,
}

/// The start of the [`Backlog`] of an HTTP/1.1 request that was pipelined, on the boot clock.
#[derive(Clone, Copy)]
pub(crate) struct BacklogStart(pub Duration);

impl Backlog {
    /// Records that the input has no more data, unless the task only had to yield.
    pub(crate) fn record_pending_read(&mut self) {
        if has_budget_remaining() {
            *self = Self::default();
        }
    }

    /// Records data whose reading began at `time`, and returns the start of the backlog.
    pub(crate) fn record_data(&mut self, time: impl FnOnce() -> Duration) -> Duration {
        *self.started_at.get_or_insert_with(time)
    }

    /// Records a request. Returns the start of the backlog if that has an earlier request.
    pub(super) fn record_request(&mut self) -> Option<BacklogStart> {
        let is_pipelined = std::mem::replace(&mut self.has_request, true);
        self.started_at.filter(|_| is_pipelined).map(BacklogStart)
    }
}

/// Keeps the [`Backlog`] of a connection. Hyper reads only when it has no complete request left.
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
        let poll = Pin::new(&mut self.stream).poll_read(context, buffer);
        if poll.is_pending() {
            self.backlog.lock().record_pending_read();
        } else {
            self.backlog.lock().record_data(read_boot_time);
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
