//! Lets the caller of a `Multiplex` stream stop single reads.

use std::collections::HashMap;

use futures::future::{AbortHandle, abortable};
use parking_lot::Mutex;
use tidegate_core::Error;
use tidegate_proto::{CancelReadsResponse, response};

/// The reads of one stream that are waiting or running, by request id.
#[derive(Default)]
pub(super) struct RunningReads(Mutex<HashMap<u64, AbortHandle>>);

impl RunningReads {
    /// Returns the output of `read`, or an error once `id` is cancelled.
    pub(super) async fn run_read(
        &self,
        id: u64,
        read: impl Future<Output = response::Body> + Unpin,
    ) -> response::Body {
        let (read, handle) = abortable(read);
        self.0.lock().insert(id, handle);
        let result = read.await;
        self.0.lock().remove(&id);
        result.unwrap_or_else(|_| {
            response::Body::Error(Error::unavailable("the caller cancelled the read").into())
        })
    }

    pub(super) fn cancel_reads(&self, ids: &[u64]) -> response::Body {
        for id in ids {
            if let Some(handle) = self.0.lock().get(id) {
                handle.abort();
            }
        }
        response::Body::CancelReads(CancelReadsResponse {})
    }
}
