//! gRPC's length-prefixed messages.
//!
//! tonic's codec buffers and decodes a message before the service sees it. Reading the prefix here
//! lets gRPC share the HTTP interface's memory budget and timeout, and keeps the decoding of large
//! messages off the I/O threads.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use http_body::Body as _;
use prost::Message;
use tidegate_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::unconstrained;
use tokio::time::Sleep;

use crate::payload::{
    BUDGET_RETRY_AFTER_MS, BULK_PAYLOAD_BYTES, LARGE_PAYLOAD_BYTES, MemoryBudget, PAYLOAD_TIMEOUT,
    Payload, create_size_error, create_timeout_error,
};
use crate::transport::set_bulk_connection;

/// A compression flag and a big-endian 32-bit length.
pub(super) const PREFIX_BYTES: usize = 5;

/// Returns the prefix of an uncompressed message of `length` bytes.
pub(super) fn create_prefix(length: usize) -> [u8; PREFIX_BYTES] {
    let mut prefix = [0; PREFIX_BYTES];
    prefix[1..].copy_from_slice(&(length as u32).to_be_bytes());
    prefix
}

/// Returns `message` with its prefix.
pub(crate) fn encode_message(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut buffer = Vec::with_capacity(PREFIX_BYTES + length);
    buffer.extend(create_prefix(length));
    message.encode_raw(&mut buffer);
    buffer.into()
}

/// Counts the streams of one connection that wait for the [`MemoryBudget`]. Their unread bytes
/// take connection window, which the streams that hold the budget need.
#[derive(Clone)]
pub(crate) struct WaitingStreams(Arc<Semaphore>);

impl WaitingStreams {
    pub(crate) const MAX_COUNT: u32 = 15;

    fn acquire_permit(&self) -> Result<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_owned().map_err(|_| {
            let message = format!(
                "the connection's streams that wait for request memory have reached the limit of {}",
                Self::MAX_COUNT
            );
            Error::overloaded(message, BUDGET_RETRY_AFTER_MS)
        })
    }
}

impl Default for WaitingStreams {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(Self::MAX_COUNT as usize)))
    }
}

/// Splits a request body into messages.
pub(super) struct MessageReader {
    body: Body,
    budget: MemoryBudget,
    max_message_bytes: usize,
    unread_chunk: Bytes,
    /// The length of the body so far.
    pub received_bytes: u64,
    prefix: Vec<u8>,
    payload: Payload,
    /// Absent if a message that exceeds the budget is refused.
    waiting_streams: Option<WaitingStreams>,
    waiting_permit: Option<OwnedSemaphorePermit>,
    /// Whether a bulk message moves the connection off its I/O thread while it arrives.
    pub may_move_connection: bool,
    reserving: Option<BoxFuture<'static, Payload>>,
    /// Runs while a message has arrived in part.
    timeout: Option<Pin<Box<Sleep>>>,
}

impl MessageReader {
    pub(super) fn new(body: Body, budget: MemoryBudget, max_message_bytes: usize) -> Self {
        Self {
            body,
            budget,
            max_message_bytes,
            unread_chunk: Bytes::new(),
            received_bytes: 0,
            prefix: Vec::with_capacity(PREFIX_BYTES),
            payload: Payload::default(),
            waiting_streams: None,
            waiting_permit: None,
            may_move_connection: true,
            reserving: None,
            timeout: None,
        }
    }

    /// Makes messages wait for the budget, on a stream that a refusal would end.
    pub(super) fn with_backpressure(self, waiting_streams: WaitingStreams) -> Self {
        Self {
            waiting_streams: Some(waiting_streams),
            ..self
        }
    }

    pub(super) fn has_partial_message(&self) -> bool {
        !self.prefix.is_empty()
    }

    /// Polls for the next message. `None` marks the end of the body.
    pub(super) fn poll_message(&mut self, context: &mut Context) -> Poll<Result<Option<Payload>>> {
        self.poll_body(context).map_err(|error| {
            // The call may continue, but must hold neither connection window nor budget.
            (self.body, self.payload, self.reserving) = Default::default();
            error
        })
    }

    fn poll_body(&mut self, context: &mut Context) -> Poll<Result<Option<Payload>>> {
        loop {
            if let Some(reserving) = &mut self.reserving {
                let Poll::Ready(payload) = reserving.poll_unpin(context) else {
                    if let (Some(streams), None) = (&self.waiting_streams, &self.waiting_permit) {
                        self.waiting_permit = Some(streams.acquire_permit()?);
                    }
                    return Poll::Pending;
                };
                (self.payload, self.reserving, self.waiting_permit) = (payload, None, None);
            }
            if let Some(payload) = self.consume_chunk()? {
                self.timeout = None;
                return Poll::Ready(Ok(Some(payload)));
            }
            if self.reserving.is_some() {
                continue;
            }
            let is_between_messages = self.prefix.is_empty();
            match Pin::new(&mut self.body).poll_frame(context) {
                Poll::Ready(Some(Ok(frame))) => {
                    self.unread_chunk = frame.into_data().unwrap_or_default();
                    self.received_bytes += self.unread_chunk.len() as u64;
                }
                Poll::Ready(None) if is_between_messages => return Poll::Ready(Ok(None)),
                Poll::Ready(_) => {
                    return Poll::Ready(Err(Error::invalid_argument(
                        "request body ended before its gRPC message was complete",
                    )));
                }
                Poll::Pending if is_between_messages => return Poll::Pending,
                Poll::Pending => {
                    let start_timeout = || Box::pin(tokio::time::sleep(PAYLOAD_TIMEOUT));
                    let timeout = self.timeout.get_or_insert_with(start_timeout);
                    ready!(timeout.as_mut().poll(context));
                    return Poll::Ready(Err(create_timeout_error()));
                }
            }
        }
    }

    /// Moves bytes from `unread_chunk` to the current message, and returns it once complete.
    fn consume_chunk(&mut self) -> Result<Option<Payload>> {
        let prefix_bytes = self.take_bytes(PREFIX_BYTES - self.prefix.len());
        self.prefix.extend_from_slice(&prefix_bytes);
        let Ok([compression_flag, length @ ..]) = <[u8; PREFIX_BYTES]>::try_from(&*self.prefix)
        else {
            return Ok(None);
        };
        if compression_flag != 0 {
            return Err(Error::invalid_argument(format!(
                "gRPC compression is not supported, got compression flag {compression_flag}"
            )));
        }
        let length = u32::from_be_bytes(length) as usize;
        if length > self.max_message_bytes {
            return Err(create_size_error(length, self.max_message_bytes));
        }
        if length > BULK_PAYLOAD_BYTES {
            let is_incomplete = self.payload.as_slice().len() + self.unread_chunk.len() < length;
            set_bulk_connection(self.may_move_connection && is_incomplete);
        }
        // Streams that waited while each held a part of the budget would deadlock.
        if self.waiting_streams.is_some()
            && length > LARGE_PAYLOAD_BYTES
            && !self.payload.is_large()
        {
            // A cooperative yield would count as waiting.
            let reserve = unconstrained(self.budget.clone().wait_for_payload(length));
            self.reserving = Some(reserve.boxed());
            return Ok(None);
        }
        let chunk = self.take_bytes(length - self.payload.as_slice().len());
        if !chunk.is_empty() {
            self.payload.append(chunk, &self.budget)?;
        }
        if self.payload.as_slice().len() < length {
            return Ok(None);
        }
        self.prefix.clear();
        Ok(Some(std::mem::take(&mut self.payload)))
    }

    fn take_bytes(&mut self, max_length: usize) -> Bytes {
        let length = max_length.min(self.unread_chunk.len());
        self.unread_chunk.split_to(length)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::future::poll_fn;

    use super::*;

    async fn read_messages(bytes: &[u8], chunk_size: usize) -> Result<Vec<String>> {
        let chunks: Vec<Result<_, Infallible>> = bytes
            .chunks(chunk_size)
            .map(|chunk| Ok(chunk.to_vec()))
            .collect();
        let body = Body::from_stream(futures::stream::iter(chunks));
        let mut reader = MessageReader::new(body, MemoryBudget::default(), 100);
        let mut messages = Vec::new();
        while let Some(payload) = poll_fn(|context| reader.poll_message(context)).await? {
            messages.push(String::decode(payload.as_slice()).unwrap());
        }
        Ok(messages)
    }

    #[tokio::test]
    async fn messages_are_independent_of_chunk_boundaries() {
        let expected = ["first", "", "third message", ""].map(String::from);
        let bytes: Vec<u8> = expected.iter().flat_map(encode_message).collect();
        for chunk_size in 1..=bytes.len() {
            assert_eq!(read_messages(&bytes, chunk_size).await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn truncated_compressed_and_oversized_messages_are_refused() {
        for (bytes, expected) in [
            (&[0, 0, 0][..], "ended"),
            (&[0, 0, 0, 0, 2, 10], "ended"),
            (&[1, 0, 0, 0, 0], "compression"),
            (&[0, 0, 0, 0, 101], "limit of 100 bytes"),
        ] {
            let error = read_messages(bytes, 2).await.unwrap_err();
            assert!(error.message.contains(expected), "{error}");
        }
    }

    #[tokio::test]
    async fn a_stream_waits_for_the_budget_that_its_message_needs() {
        use crate::payload::BULK_PAYLOAD_BYTES;
        let budget = MemoryBudget::new(2 * BULK_PAYLOAD_BYTES);
        let upload = budget
            .clone()
            .wait_for_payload(2 * BULK_PAYLOAD_BYTES)
            .await;
        let messages = [LARGE_PAYLOAD_BYTES, BULK_PAYLOAD_BYTES].map(|length| "x".repeat(length));
        let body = Body::from(Vec::from_iter(messages.iter().flat_map(encode_message)));
        let mut reader = MessageReader::new(body, budget, usize::MAX)
            .with_backpressure(WaitingStreams::default());
        let mut poll_message = || {
            let payload = poll_fn(|context| reader.poll_message(context)).now_or_never()?;
            Some(String::decode(payload.unwrap().unwrap().as_slice()).unwrap())
        };
        assert_eq!(poll_message().as_ref(), Some(&messages[0]));
        assert_eq!(poll_message(), None);
        drop(upload);
        assert_eq!(poll_message().as_ref(), Some(&messages[1]));
    }

    #[tokio::test(start_paused = true)]
    async fn failed_reader_releases_its_body_and_its_budget() {
        let (sender, receiver) = futures::channel::mpsc::unbounded::<Result<_, Infallible>>();
        let prefix = create_prefix(2 * LARGE_PAYLOAD_BYTES);
        sender.unbounded_send(Ok(prefix.to_vec())).unwrap();
        let budget = MemoryBudget::default();
        let mut reader =
            MessageReader::new(Body::from_stream(receiver), budget.clone(), usize::MAX)
                .with_backpressure(WaitingStreams::default());
        assert!(
            poll_fn(|context| reader.poll_message(context))
                .await
                .is_err()
        );
        assert_eq!((sender.is_closed(), budget.get_reserved_bytes()), (true, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_message_times_out() {
        use futures::stream::{StreamExt, iter, pending};
        let chunks = iter([Ok::<_, Infallible>(vec![0, 0, 0, 0, 2])]).chain(pending());
        let mut reader = MessageReader::new(Body::from_stream(chunks), MemoryBudget::default(), 9);
        let result = poll_fn(|context| reader.poll_message(context)).await;
        assert_eq!(result.err(), Some(create_timeout_error()));
    }
}
