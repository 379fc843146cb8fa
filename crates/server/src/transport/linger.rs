//! Lets an HTTP client read a refusal that was sent before its request body ended.
//!
//! Unread input resets the HTTP/1.1 connection or the HTTP/2 stream, and many clients then report
//! that error in place of the response.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http_body::{Body, Frame, SizeHint};
use http_body_util::BodyExt;
use hyper::body::Incoming;

const LINGER_TIMEOUT: Duration = Duration::from_secs(5);

/// A request body whose unread part is discarded in the background when it is dropped.
pub(super) struct LingeringBody(Option<Incoming>);

impl LingeringBody {
    pub(super) fn new(body: Incoming) -> Self {
        Self(Some(body))
    }
}

impl Body for LingeringBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, hyper::Error>>> {
        let Some(body) = &mut self.0 else {
            return Poll::Ready(None);
        };
        let frame = ready!(Pin::new(body).poll_frame(context));
        if !matches!(frame, Some(Ok(_))) {
            self.0 = None;
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0
            .as_ref()
            .map_or(SizeHint::with_exact(0), Incoming::size_hint)
    }
}

impl Drop for LingeringBody {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let mut discard =
                Box::pin(async move { while let Some(Ok(_)) = body.frame().await {} });
            if (&mut discard).now_or_never().is_none() {
                runtime.spawn(tokio::time::timeout(LINGER_TIMEOUT, discard));
            }
        }
    }
}
