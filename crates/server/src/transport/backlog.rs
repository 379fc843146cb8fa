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

use super::socket::MigratingSocket;

/// The input that has been read since there last was none.
#[derive(Default)]
pub(crate) struct Backlog {
    /// On the boot clock.
    started_at: Option<Duration>,
    /// The time of a read, and how much of the input that waited then is still unread. All later
    /// input is newer, so the backlog of a connection that is never idle starts at that time.
    next_start: Option<(Duration, u64)>,
}

/// The start of the [`Backlog`] of an HTTP/1.1 request, on the boot clock.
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

    /// Records a read of `byte_count` bytes from a socket, which began at `time`.
    fn record_read(&mut self, time: Duration, byte_count: u64, count_unread: impl FnOnce() -> u64) {
        if let Some((start, _)) = self.next_start.take_if(|(_, unread)| *unread == 0) {
            self.started_at = Some(start);
        }
        self.record_data(|| time);
        match &mut self.next_start {
            Some((_, unread)) => *unread = unread.saturating_sub(byte_count),
            None => self.next_start = Some((time, count_unread())),
        }
    }

    pub(super) fn get_start(&self) -> Option<BacklogStart> {
        self.started_at.map(BacklogStart)
    }
}

/// Keeps the [`Backlog`] of a connection. Hyper and rustls read only when they have no complete
/// request or record left.
pub(super) struct BacklogStream {
    pub stream: MigratingSocket,
    pub backlog: Arc<Mutex<Backlog>>,
}

impl AsyncRead for BacklogStream {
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
            let count_unread = || match buffer.remaining() {
                0 => self.stream.count_unread_bytes(),
                _ => 0,
            };
            backlog.record_read(time, (capacity - buffer.remaining()) as u64, count_unread);
        }
        poll
    }
}

impl AsyncWrite for BacklogStream {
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

    #[test]
    fn the_start_advances_once_the_waiting_bytes_have_been_read() {
        let mut backlog = Backlog::default();
        // Each read has 100 bytes, and leaves 150 in the socket.
        let starts = [1, 2, 3, 4, 5, 6, 7].map(|seconds| {
            backlog.record_read(Duration::from_secs(seconds), 100, || 150);
            backlog.get_start().unwrap().0.as_secs()
        });
        assert_eq!(starts, [1, 1, 1, 1, 1, 1, 4]);
    }
}
