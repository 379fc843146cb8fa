//! Which threads serve a connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};

use super::Lane;

/// The runtimes of a log. In a simulation they are the same.
pub(crate) struct Runtimes {
    /// Runs Raft, and the lanes of small messages, for which a hand-off would cost more than it saves.
    pub(crate) raft: Handle,
    /// Runs all handshakes and the lanes of large payloads.
    pub(crate) network: Handle,
}

impl Runtimes {
    pub(super) fn get_for_lane(&self, lane: Lane) -> &Handle {
        match lane {
            Lane::Control | Lane::Replication => &self.raft,
            Lane::Forwarding | Lane::CatchUp | Lane::Fragments => &self.network,
        }
    }
}

/// A TCP stream that registers with the runtime that polls it, so that no other thread has to wake.
pub(crate) struct MovableStream {
    /// `None` after a failed move.
    stream: Option<TcpStream>,
    runtime_id: Id,
}

impl MovableStream {
    pub(crate) fn new(stream: TcpStream) -> Self {
        Self {
            stream: Some(stream),
            runtime_id: Handle::current().id(),
        }
    }

    fn get_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let runtime_id = Handle::current().id();
        if let Some(stream) = self.stream.take_if(|_| runtime_id != self.runtime_id) {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.runtime_id = runtime_id;
        }
        Ok(Pin::new(
            self.stream.as_mut().ok_or(io::ErrorKind::NotConnected)?,
        ))
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream()?.poll_shutdown(context)
    }
}
