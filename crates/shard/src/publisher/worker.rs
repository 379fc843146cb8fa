//! The thread that turns the store's batches into segments, so that apply does not wait for it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use tidegate_store::{ChangeBatch, ChangeListener, Snapshot, Store, Subscription, TableView};

use super::assignment::LayoutAssignment;
use super::encoder::Encoder;
use super::ring::Ring;
use super::{LayoutStream, Published, Shared};
use crate::{Layout, LayoutId};

/// Each publication answers every waiting pull, and a response costs far more than the rows in it.
/// So the next one waits this long for each pull, which caps them at 8,000 a second.
const PAUSE_PER_PULL: Duration = Duration::from_micros(125);
const MAX_PAUSE: Duration = Duration::from_millis(20);
/// Bounds the rate of publications while nothing pulls.
const MIN_PAUSE: Duration = Duration::from_micros(500);
/// A backlog is published in groups of about this many rows, so that watermarks keep moving.
const MAX_GROUP_ROWS: usize = 16_384;
/// A segment ends at this multiple of the response size.
const RESPONSES_PER_SEGMENT: usize = 4;
const SNAPSHOT_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Message {
    Batch(ChangeBatch),
    /// The store replaced its state.
    Reset,
    Layouts(Vec<Arc<Layout>>),
    Stop,
}

impl Message {
    fn get_batch(&self) -> Option<&ChangeBatch> {
        match self {
            Self::Batch(batch) => Some(batch),
            _ => None,
        }
    }
}

struct Listener(mpsc::Sender<Message>);

impl ChangeListener for Listener {
    fn on_changes(&self, batch: &ChangeBatch) {
        // The receiver is gone only after the publisher has stopped.
        let _ = self.0.send(Message::Batch(batch.clone()));
    }

    fn on_reset(&self) {
        let _ = self.0.send(Message::Reset);
    }
}

pub(super) fn subscribe(store: &Store, sender: &mpsc::Sender<Message>) -> (Subscription, Snapshot) {
    store.subscribe(Arc::new(Listener(sender.clone())))
}

pub(super) struct Worker {
    shared: Arc<Shared>,
    store: Arc<Store>,
    subscription: Subscription,
    encoders: BTreeMap<LayoutId, Encoder>,
    /// Assigns rows to shards, unless one thread is all that may.
    thread_pool: Option<ThreadPool>,
}

impl Worker {
    pub fn new(
        shared: Arc<Shared>,
        store: Arc<Store>,
        subscription: Subscription,
        thread_pool: Option<ThreadPool>,
    ) -> Self {
        Self {
            shared,
            store,
            subscription,
            encoders: BTreeMap::new(),
            thread_pool,
        }
    }

    /// Runs until it receives [`Message::Stop`].
    pub fn run(mut self, receiver: &mpsc::Receiver<Message>) {
        let mut expiry_time = Instant::now();
        loop {
            let first_message = receiver.recv_timeout(SNAPSHOT_EXPIRY_INTERVAL).ok();
            let start_time = Instant::now();
            let pull_count = self.shared.pull_count.swap(0, Ordering::Relaxed);
            let messages: Vec<_> = first_message
                .into_iter()
                .chain(receiver.try_iter())
                .collect();
            // One large write is no backlog, and the encoders bound what it costs.
            let row_counts = messages.iter().map(count_rows);
            let backlog_count = row_counts.clone().sum::<usize>() - row_counts.max().unwrap_or(0);
            let is_overloaded = backlog_count > self.shared.options.max_queued_rows;
            let mut row_count = 0;
            let is_same_group = |first: &Message, second: &Message| {
                row_count += count_rows(first);
                let is_same = matches!((first, second), (Message::Batch(_), Message::Batch(_)))
                    && row_count < MAX_GROUP_ROWS;
                row_count *= usize::from(is_same);
                is_same
            };
            for group in messages.chunk_by(is_same_group) {
                match &group[0] {
                    Message::Batch(_) => _ = self.publish_batches(group, is_overloaded),
                    Message::Reset => self.resubscribe(),
                    Message::Layouts(layouts) => self.set_layouts(layouts.clone()),
                    Message::Stop => return,
                }
            }
            if start_time >= expiry_time {
                self.shared.snapshots.remove_idle_readers();
                expiry_time = start_time + SNAPSHOT_EXPIRY_INTERVAL;
            }
            let pause = PAUSE_PER_PULL
                .saturating_mul(pull_count)
                .clamp(MIN_PAUSE, MAX_PAUSE);
            std::thread::sleep(pause.saturating_sub(start_time.elapsed()));
        }
    }

    /// Returns `None` if the subscription has ended or a state transfer has begun.
    fn publish_batches(&mut self, messages: &[Message], is_overloaded: bool) -> Option<()> {
        let pin_batch = |batch: &ChangeBatch| self.subscription.pin_retained_at(batch.timestamp);
        let mut batches = messages.iter().filter_map(Message::get_batch);
        if !self.shared.published.read().snapshot.is_complete() {
            // The batches of a state transfer omit versions, so the rings start after them.
            let timestamp = batches.next_back()?.timestamp;
            self.subscription.release_through(timestamp);
            self.restart_streams(self.subscription.pin_retained_at(timestamp)?);
            return Some(());
        }
        let batches: Vec<_> = batches
            .map(|batch| Some((batch, pin_batch(batch)?)))
            .collect::<Option<_>>()?;
        let thread_pool = self.thread_pool.as_ref().filter(|_| !is_overloaded);
        for encoder in self.encoders.values() {
            encoder.assignment.prepare_batches(&batches, thread_pool);
        }
        let segment_bytes = RESPONSES_PER_SEGMENT * self.shared.options.response_bytes;
        let mut batches = batches.into_iter().peekable();
        while let Some((batch, snapshot)) = batches.next() {
            let mut is_segment_due = batches.peek().is_none();
            for encoder in self.encoders.values_mut() {
                if is_overloaded {
                    encoder.abandon_segment();
                }
                encoder.add_batch(batch, &snapshot, &self.subscription)?;
                is_segment_due |= encoder.get_size_bytes() >= segment_bytes;
            }
            if is_segment_due {
                self.publish_segments(self.subscription.pin(batch.timestamp)?);
            }
        }
        Some(())
    }

    /// `snapshot` is at the end of the encoded batches.
    fn publish_segments(&mut self, snapshot: Snapshot) {
        let timestamp = snapshot.get_timestamp();
        let encoders = self.encoders.values_mut();
        let segments: Vec<_> = encoders
            .map(|encoder| encoder.finish_segment(timestamp))
            .collect();
        let capacity_bytes = self.shared.options.ring_bytes;
        let catch_up = self
            .shared
            .catch_up_positions
            .find_oldest_position()
            .map(|position| {
                let row_count: usize = snapshot.list_tables().map(TableView::get_row_count).sum();
                (
                    position,
                    row_count * self.shared.options.catch_up_bytes_per_row,
                )
            });
        let mut published = self.shared.published.write();
        for (stream, segment) in published.streams.values_mut().zip(segments) {
            match segment {
                Some(segment) => stream.ring.push(segment, capacity_bytes, catch_up),
                None => {
                    tracing::info!(%timestamp, "changes exceed the ring or include a damaged row; copies will take snapshots");
                    stream.ring = Ring::new(timestamp);
                }
            }
        }
        let old_snapshot = std::mem::replace(&mut published.snapshot, snapshot);
        drop(published);
        drop(old_snapshot);
        self.subscription.release_through(timestamp);
        self.shared.publication_sender.send_replace(());
    }

    fn resubscribe(&mut self) {
        let snapshot;
        (self.subscription, snapshot) = subscribe(&self.store, &self.shared.message_sender);
        self.restart_streams(snapshot);
    }

    /// Publishes `snapshot` with empty rings.
    fn restart_streams(&mut self, snapshot: Snapshot) {
        let encoders = std::mem::take(&mut self.encoders).into_values();
        let layouts = encoders
            .map(|encoder| Arc::clone(&encoder.assignment.layout))
            .collect();
        let streams = BTreeMap::new();
        *self.shared.published.write() = Published { snapshot, streams };
        self.set_layouts(layouts);
    }

    /// Keeps `encoders` and the published streams at the same keys.
    fn set_layouts(&mut self, layouts: Vec<Arc<Layout>>) {
        let mut published = self.shared.published.write();
        let timestamp = published.snapshot.get_timestamp();
        let is_listed = |id: &LayoutId| layouts.iter().any(|layout| layout.get_id() == *id);
        self.encoders.retain(|id, _| is_listed(id));
        published.streams.retain(|id, _| is_listed(id));
        for layout in layouts {
            let id = layout.get_id();
            published.streams.entry(id).or_insert_with(|| {
                let assignment = Arc::new(LayoutAssignment::new(layout));
                let max_size_bytes = self.shared.options.ring_bytes / 2;
                self.encoders
                    .insert(id, Encoder::new(Arc::clone(&assignment), max_size_bytes));
                LayoutStream {
                    assignment,
                    ring: Ring::new(timestamp),
                }
            });
        }
        drop(published);
        self.shared.publication_sender.send_replace(());
    }
}

fn count_rows(message: &Message) -> usize {
    let tables = message
        .get_batch()
        .into_iter()
        .flat_map(|batch| &batch.tables);
    tables
        .map(|changes| changes.inserted.len() + changes.expired.len())
        .sum()
}
