//! The thread that turns the store's batches into segments, so that apply does not wait for it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tidegate_store::{ChangeBatch, ChangeListener, Snapshot, Store, Subscription};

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
/// The store retains the rows of queued batches. Beyond this many, they are skipped and the copies
/// take snapshots.
const MAX_QUEUED_ROWS: usize = 2_000_000;
const SNAPSHOT_EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum Message {
    Batch(ChangeBatch),
    /// The store replaced its state.
    Reset,
    Layouts(Vec<Arc<Layout>>),
    Stop,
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
    /// The end of the encoded batches, if they are not published.
    unpublished: Option<Snapshot>,
}

impl Worker {
    pub fn new(shared: Arc<Shared>, store: Arc<Store>, subscription: Subscription) -> Self {
        Self {
            shared,
            store,
            subscription,
            encoders: BTreeMap::new(),
            unpublished: None,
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
            let is_overloaded = messages.iter().map(count_rows).sum::<usize>() > MAX_QUEUED_ROWS;
            for message in messages {
                match message {
                    Message::Batch(batch) => self.encode_batch(&batch, is_overloaded),
                    Message::Reset => self.resubscribe(),
                    Message::Layouts(layouts) => self.set_layouts(layouts),
                    Message::Stop => return,
                }
            }
            self.publish();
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

    /// Does nothing if the subscription has ended, in which case a reset follows.
    fn encode_batch(&mut self, batch: &ChangeBatch, is_overloaded: bool) {
        self.unpublished = self
            .subscription
            .pin_retained_at(batch.timestamp)
            .filter(|snapshot| {
                self.encoders.values_mut().all(|encoder| {
                    if is_overloaded {
                        encoder.abandon_segment();
                    }
                    encoder
                        .add_batch(batch, snapshot, &self.subscription)
                        .is_some()
                })
            });
        let segment_bytes = self.shared.options.response_bytes * 4;
        if self
            .encoders
            .values()
            .any(|encoder| encoder.get_size_bytes() >= segment_bytes)
        {
            self.publish();
        }
    }

    fn publish(&mut self) {
        let timestamp = self
            .unpublished
            .take()
            .map(|snapshot| snapshot.get_timestamp());
        let Some(snapshot) = timestamp.and_then(|timestamp| self.subscription.pin(timestamp))
        else {
            return;
        };
        let timestamp = snapshot.get_timestamp();
        let encoders = self.encoders.values_mut();
        let segments: Vec<_> = encoders
            .map(|encoder| encoder.finish_segment(timestamp))
            .collect();
        let capacity_bytes = self.shared.options.ring_bytes;
        let mut published = self.shared.published.write();
        for (stream, segment) in published.streams.values_mut().zip(segments) {
            match segment {
                Some(segment) => stream.ring.push(segment, capacity_bytes),
                None => {
                    tracing::info!(%timestamp, "changes exceed the ring; copies will take snapshots");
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
        self.unpublished = None;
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
        self.publish();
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
    let Message::Batch(batch) = message else {
        return 0;
    };
    let tables = batch.tables.iter();
    tables
        .map(|changes| changes.inserted.len() + changes.expired.len())
        .sum()
}
