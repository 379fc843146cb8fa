//! The requests that wait for a connection's next frame.
//!
//! A node sheds load only from queues that it can see. Searches that pile up in socket buffers
//! instead are all answered after their timeouts. So only a window of searches is sent ahead, and
//! when the window is the limit the newest go first. See `journal/decisions/clients/client-coalescing.md`.

use std::collections::VecDeque;

use tidegate_core::{Error, Result};
use tidegate_proto::{request, response};
use tokio::sync::oneshot;

/// Searches that may be in flight beyond those that the node reports as pending.
const SEARCH_WINDOW: usize = 256;
/// A frame is closed at this size. A larger request is sent in a frame of its own.
const MAX_FRAME_BYTES: usize = 256 << 10;
const MAX_QUEUE_LENGTH: usize = 1 << 16;
const QUEUE_FULL_RETRY_AFTER_MS: u32 = 50;

pub(crate) type Responder = oneshot::Sender<Result<response::Body>>;

pub(crate) struct QueuedRequest {
    pub id: u64,
    pub body: request::Body,
    pub byte_count: usize,
    pub responder: Responder,
    /// The only node to which the request may be sent.
    pub node_id: Option<String>,
}

impl QueuedRequest {
    pub fn is_search(&self) -> bool {
        matches!(self.body, request::Body::Search(_))
    }
}

#[derive(Default)]
pub(crate) struct Queue {
    searches: VecDeque<QueuedRequest>,
    /// Sent in order, before the searches.
    others: VecDeque<QueuedRequest>,
    searches_in_flight: usize,
    pending_on_node: usize,
    pub is_ping_requested: bool,
}

impl Queue {
    fn get_free_window(&self) -> usize {
        (SEARCH_WINDOW + self.pending_on_node).saturating_sub(self.searches_in_flight)
    }

    pub fn is_empty(&self) -> bool {
        self.searches.is_empty() && self.others.is_empty()
    }

    fn has_sendable_request(&self) -> bool {
        !self.others.is_empty() || (!self.searches.is_empty() && self.get_free_window() > 0)
    }

    pub fn has_work(&self) -> bool {
        self.is_ping_requested || self.has_sendable_request()
    }

    /// Adds `request`. If the queue is full, its oldest request fails with `OVERLOADED`.
    pub fn push_request(&mut self, request: QueuedRequest) {
        let requests = if request.is_search() {
            &mut self.searches
        } else {
            &mut self.others
        };
        // While the node accepts no data, expired requests collect at the front.
        while requests
            .pop_front_if(|oldest| oldest.responder.is_closed())
            .is_some()
        {}
        let is_full = requests.len() >= MAX_QUEUE_LENGTH;
        if let Some(oldest) = requests.pop_front_if(|_| is_full) {
            let message = format!("{MAX_QUEUE_LENGTH} newer requests are queued for the node");
            let _ = oldest
                .responder
                .send(Err(Error::overloaded(message, QUEUE_FULL_RETRY_AFTER_MS)));
        }
        requests.push_back(request);
    }

    /// Returns the bytes that are queued up to the request `id`, which is no search.
    pub fn count_bytes_through(&self, id: u64) -> usize {
        let earlier = self.others.iter().take_while(|request| request.id <= id);
        let awaited = earlier.filter(|request| !request.responder.is_closed());
        awaited.map(|request| request.byte_count).sum()
    }

    /// Removes the requests of the next frame.
    pub fn take_frame(&mut self) -> Vec<QueuedRequest> {
        let (mut frame, mut byte_count) = (Vec::new(), 0);
        loop {
            let fits = |next: &mut QueuedRequest| {
                byte_count == 0 || byte_count + next.byte_count <= MAX_FRAME_BYTES
            };
            let next = self
                .others
                .pop_front_if(fits)
                .or_else(|| match self.get_free_window() {
                    0 => None,
                    free if free < self.searches.len() => self.searches.pop_back_if(fits),
                    _ => self.searches.pop_front_if(fits),
                });
            let Some(request) = next else {
                break;
            };
            if !request.responder.is_closed() {
                byte_count += request.byte_count;
                self.searches_in_flight += usize::from(request.is_search());
                frame.push(request);
            }
        }
        // If these searches wait at the gate, only a new state can reopen the window.
        self.is_ping_requested = !frame.is_empty() && self.get_free_window() == 0;
        frame
    }

    /// Records a frame that answers `search_count` searches and reports `pending_reads`.
    pub fn record_responses(&mut self, search_count: usize, pending_reads: usize) {
        self.searches_in_flight -= search_count;
        self.pending_on_node = pending_reads;
    }

    /// Records that the stream has ended, with all requests in flight.
    pub fn reset_window(&mut self) {
        self.record_responses(self.searches_in_flight, 0);
    }

    /// Fails every queued request with `error`.
    pub fn fail_requests(&mut self, error: &Error) {
        self.is_ping_requested = false;
        for request in self.searches.drain(..).chain(self.others.drain(..)) {
            let _ = request.responder.send(Err(error.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{SearchRequest, WriteRequest};

    use super::*;

    type Receiver = oneshot::Receiver<Result<response::Body>>;

    fn push_body(queue: &mut Queue, body: request::Body) -> Receiver {
        let (responder, receiver) = oneshot::channel();
        queue.push_request(QueuedRequest {
            node_id: None,
            id: 1,
            body,
            byte_count: 300,
            responder,
        });
        receiver
    }

    /// Pushes searches whose `k` counts from 0.
    fn push_searches(queue: &mut Queue, count: usize) -> Vec<Receiver> {
        let create_search = |k| {
            request::Body::Search(SearchRequest {
                k,
                ..SearchRequest::default()
            })
        };
        (0..count as u32)
            .map(|k| push_body(queue, create_search(k)))
            .collect()
    }

    fn take_search_numbers(queue: &mut Queue) -> Vec<u32> {
        let numbers = queue
            .take_frame()
            .into_iter()
            .filter_map(|request| match request.body {
                request::Body::Search(search) => Some(search.k),
                _ => None,
            });
        numbers.collect()
    }

    #[test]
    fn full_window_holds_back_the_oldest_searches_but_no_write() {
        let mut queue = Queue::default();
        let _searches = push_searches(&mut queue, 300);
        assert!(
            take_search_numbers(&mut queue)
                .into_iter()
                .eq((44..300).rev())
        );
        assert!(queue.is_ping_requested && !queue.has_sendable_request());

        let _write = push_body(&mut queue, request::Body::Write(WriteRequest::default()));
        assert_eq!(queue.take_frame().len(), 1);
        queue.record_responses(2, 0);
        assert_eq!(take_search_numbers(&mut queue), [43, 42]);
        queue.record_responses(0, 100);
        assert!(take_search_numbers(&mut queue).into_iter().eq(0..42));
        assert!(!queue.has_work());
    }

    #[test]
    fn cancelled_search_is_not_sent() {
        let mut queue = Queue::default();
        let mut searches = push_searches(&mut queue, 3);
        drop(searches.remove(1));
        assert_eq!(take_search_numbers(&mut queue), [0, 2]);
    }

    #[test]
    fn full_queue_refuses_its_oldest_request() {
        let mut queue = Queue::default();
        let mut searches = push_searches(&mut queue, MAX_QUEUE_LENGTH + 1);
        assert!(searches[0].try_recv().unwrap().is_err());
        assert!(searches[1].try_recv().is_err());
    }
}
