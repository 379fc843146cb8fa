//! Keeps a large response counted against the node's limit until its bytes have been written.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Body as _, Frame, SizeHint};
use tidegate_node::ResponseCharge;

struct ChargedBytes {
    bytes: Bytes,
    _charge: ResponseCharge,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// A response body whose frames carry their charge into the connection's buffers.
pub(super) struct ChargedBody {
    body: Body,
    /// Covers a complete body until the connection takes its first frame.
    charge: Option<ResponseCharge>,
}

impl ChargedBody {
    pub(super) fn new(body: Body) -> Self {
        let charge = ResponseCharge::record(body.size_hint().lower() as usize);
        Self { body, charge }
    }
}

impl http_body::Body for ChargedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        let attach_charge = |bytes: Bytes| match ResponseCharge::record(bytes.len()) {
            Some(_charge) => Bytes::from_owner(ChargedBytes { bytes, _charge }),
            None => bytes,
        };
        let frame = frame.map(|frame| frame.map(|frame| frame.map_data(attach_charge)));
        self.charge = None;
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
