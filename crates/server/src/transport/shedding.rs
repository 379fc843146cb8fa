//! Refuses the excess searches of an HTTP/1.1 connection before hyper sees them.
//!
//! Plain HTTP clients send every request, so under overload most of a node's work is refusals. One
//! costs half as much here as in a handler. See `journal/decisions/serving/read-admission.md`.

use std::io::{self, IoSlice, Write};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll, ready};
use std::time::SystemTime;

use bytes::Bytes;
use httpdate::HttpDate;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::pool::set_bulk_connection;
use crate::http::is_search_path;

const MAX_HEADER_COUNT: usize = 48;
const MAX_PARTIAL_HEAD_BYTES: usize = 4096;

/// A stream that answers a search itself if `refuse_search` returns a body for its `Authorization`.
///
/// It does so only for a search that is the whole of one read, after all earlier responses have been
/// flushed. Anything else reaches hyper unchanged.
pub(super) struct SheddingStream<S, F> {
    stream: S,
    refuse_search: F,
    /// The rest of the current request. `None` once the start of the next one is unknown.
    remaining_bytes: Option<usize>,
    partial_head: Vec<u8>,
    /// The requests that hyper has received, the responses that it has taken, and those flushed.
    request_count: usize,
    response_count: Arc<AtomicUsize>,
    flushed_count: usize,
    unsent_refusal: Option<Vec<u8>>,
}

impl<S: AsyncWrite + Unpin, F: Fn(Option<&[u8]>) -> Option<Bytes>> SheddingStream<S, F> {
    pub(super) fn new(stream: S, response_count: Arc<AtomicUsize>, refuse_search: F) -> Self {
        Self {
            stream,
            refuse_search,
            remaining_bytes: Some(0),
            partial_head: Vec::new(),
            request_count: 0,
            response_count,
            flushed_count: 0,
            unsent_refusal: None,
        }
    }

    /// Follows the requests through `input`, and returns the new `remaining_bytes`.
    fn inspect_input(&mut self, input: &[u8]) -> Option<usize> {
        if self.remaining_bytes? > 0 {
            return self.remaining_bytes?.checked_sub(input.len());
        }
        let mut head = std::mem::take(&mut self.partial_head);
        let mut may_refuse = head.is_empty() && self.request_count == self.flushed_count;
        let input = if head.is_empty() {
            input
        } else {
            head.extend_from_slice(input);
            &head
        };
        let mut headers = [MaybeUninit::uninit(); MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut []);
        let status = request
            .parse_with_uninit_headers(input, &mut headers)
            .ok()?;
        let httparse::Status::Complete(head_bytes) = status else {
            self.partial_head = input.to_vec();
            return (input.len() <= MAX_PARTIAL_HEAD_BYTES).then_some(0);
        };
        let (mut body_bytes, mut authorization) = (None, None);
        for header in &*request.headers {
            let has_name = |name| header.name.eq_ignore_ascii_case(name);
            if has_name("content-length") && body_bytes.is_none() {
                body_bytes = Some(str::from_utf8(header.value).ok()?.parse::<usize>().ok()?);
            } else if has_name("content-length") || has_name("transfer-encoding") {
                return None;
            } else if has_name("connection") {
                may_refuse &= header.value.eq_ignore_ascii_case(b"keep-alive");
            } else if has_name("authorization") {
                authorization = authorization.or(Some(header.value));
            }
            may_refuse &= !has_name("origin");
        }
        let remaining_bytes = body_bytes
            .unwrap_or(0)
            .checked_sub(input.len() - head_bytes)?;
        if may_refuse
            && (remaining_bytes, request.method, request.version) == (0, Some("POST"), Some(1))
            && is_search_path(request.path?)
            && let Some(body) = (self.refuse_search)(authorization)
        {
            self.unsent_refusal = encode_refusal(&body).ok();
        }
        self.request_count += usize::from(self.unsent_refusal.is_none());
        Some(remaining_bytes)
    }

    fn poll_refusal(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        while let Some(bytes) = &mut self.unsent_refusal {
            let stream = Pin::new(&mut self.stream);
            if bytes.is_empty() {
                ready!(stream.poll_flush(context))?;
                self.unsent_refusal = None;
            } else if bytes
                .drain(..ready!(stream.poll_write(context, bytes))?)
                .len()
                == 0
            {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
        }
        Poll::Ready(Ok(()))
    }
}

fn encode_refusal(body: &[u8]) -> io::Result<Vec<u8>> {
    let mut response = Vec::with_capacity(384);
    write!(
        response,
        "HTTP/1.1 429 Too Many Requests\r\ncontent-type: application/json\r\nretry-after: 1\r\n\
         content-length: {}\r\ndate: {}\r\n\r\n",
        body.len(),
        HttpDate::from(SystemTime::now())
    )?;
    response.extend_from_slice(body);
    Ok(response)
}

impl<S, F> AsyncRead for SheddingStream<S, F>
where
    S: AsyncRead + AsyncWrite + Unpin,
    F: Fn(Option<&[u8]>) -> Option<Bytes> + Unpin,
{
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        loop {
            ready!(self.poll_refusal(context))?;
            ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
            self.remaining_bytes = self.inspect_input(&buffer.filled()[start..]);
            if self.unsent_refusal.is_none() {
                return Poll::Ready(Ok(()));
            }
            buffer.set_filled(start);
        }
    }
}

impl<S: AsyncWrite + Unpin, F: Unpin> AsyncWrite for SheddingStream<S, F> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        if self.flushed_count < self.request_count {
            self.flushed_count = self.response_count.load(Ordering::Relaxed);
        }
        // Until then, the connection may still discard the body of a refused upload.
        if (self.flushed_count, self.remaining_bytes) == (self.request_count, Some(0)) {
            set_bulk_connection(false);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    const SEARCH: &str = "POST /v1/collections/a/search HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
    /// Stands for a response that hyper takes and flushes.
    const RESPONSE: &str = "";

    /// Returns the indexes of the `chunks` that are refused. All others must pass unchanged.
    async fn list_refused_chunks(chunks: &[&str]) -> Vec<usize> {
        let ((mut client, server), count) = (tokio::io::duplex(1024), Arc::default());
        let mut server = SheddingStream::new(server, Arc::clone(&count), |_| Some("body".into()));
        let mut refused = Vec::new();
        for (index, &chunk) in chunks.iter().enumerate() {
            count.fetch_add(usize::from(chunk == RESPONSE), Ordering::Relaxed);
            server.flush().await.unwrap();
            client.write_all(chunk.as_bytes()).await.unwrap();
            let mut received = Vec::with_capacity(1024);
            tokio::task::unconstrained(server.read_buf(&mut received)).now_or_never();
            if received != chunk.as_bytes() {
                client.read_buf(&mut received).await.unwrap();
                assert!(
                    received.starts_with(b"HTTP/1.1 429") && received.ends_with(b"\r\n\r\nbody")
                );
                refused.push(index);
            }
        }
        refused
    }

    #[tokio::test]
    async fn only_a_whole_search_after_all_responses_is_refused() {
        for (start, end) in (1..SEARCH.len()).map(|length| SEARCH.split_at(length)) {
            let chunks = [
                SEARCH, start, end, SEARCH, RESPONSE, SEARCH, RESPONSE, RESPONSE, SEARCH,
            ];
            assert_eq!(list_refused_chunks(&chunks).await, [0, 8]);
        }
        for header in ["Connection: close", "Origin: null"] {
            let search = SEARCH.replace("Content", &format!("{header}\r\nContent"));
            assert_eq!(list_refused_chunks(&[&search, RESPONSE, SEARCH]).await, [2]);
        }
    }

    #[tokio::test]
    async fn a_body_is_not_taken_for_a_search() {
        let head = format!("PUT / HTTP/1.1\r\ncontent-length: {}\r\n\r\n", SEARCH.len());
        assert_eq!(
            list_refused_chunks(&[&head, RESPONSE, SEARCH, SEARCH]).await,
            [3]
        );
        let chunked = "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
        for start in [
            chunked,
            "PRI * HTTP/2.0\r\n\r\n",
            &(SEARCH.to_owned() + &head),
        ] {
            assert!(
                list_refused_chunks(&[start, RESPONSE, SEARCH])
                    .await
                    .is_empty()
            );
        }
    }
}
