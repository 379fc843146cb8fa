//! A TCP socket that follows its connection from one I/O thread to another.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::pool::get_current_thread_index;

/// Registers itself with the reactor of the I/O thread that polls it, so that readiness never
/// has to cross threads.
pub(super) struct MigratingSocket {
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    thread_index: Option<usize>,
}

impl MigratingSocket {
    /// Wraps a stream that is registered with the calling thread's runtime.
    pub(super) fn new(stream: TcpStream) -> Self {
        Self {
            stream: Some(stream),
            thread_index: get_current_thread_index(),
        }
    }

    fn get_local_stream(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        let thread_index = get_current_thread_index();
        if self.thread_index != thread_index
            && let Some(stream) = self.stream.take()
        {
            self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
            self.thread_index = thread_index;
        }
        match &mut self.stream {
            Some(stream) => Ok(Pin::new(stream)),
            None => Err(io::ErrorKind::NotConnected.into()),
        }
    }
}

impl AsyncRead for MigratingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_local_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MigratingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_local_stream()?.poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_local_stream()?
            .poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_local_stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_local_stream()?.poll_shutdown(context)
    }
}
