//! Runs the HTTP/2 streams of a connection inside the connection's own task.
//!
//! A connection and its streams then form one future: it moves between I/O threads as a unit, and
//! closing the connection cancels its requests.

use std::future::{Future, poll_fn};
use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

/// The executor that hyper hands a connection's streams to.
#[derive(Clone, Default)]
pub(super) struct InlineExecutor {
    new_streams: Arc<Mutex<Vec<BoxFuture<'static, ()>>>>,
}

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for InlineExecutor {
    fn execute(&self, stream: F) {
        self.new_streams.lock().push(Box::pin(stream));
    }
}

impl InlineExecutor {
    /// Polls `connection`, and the streams that it starts, until `connection` completes.
    pub(super) async fn run<F: Future>(self, connection: F) -> F::Output {
        let mut connection = pin!(connection);
        let mut streams = FuturesUnordered::new();
        poll_fn(|context| {
            let result = connection.as_mut().poll(context);
            streams.extend(self.new_streams.lock().drain(..));
            while !streams.is_empty() && streams.poll_next_unpin(context).is_ready() {}
            result
        })
        .await
    }
}
