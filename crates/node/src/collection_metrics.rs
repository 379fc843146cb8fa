//! The rows and the requests of each collection.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tidegate_core::limits::MAX_COLLECTIONS;

use crate::Node;
use crate::node::dispatch;

/// Callers choose the names, so their number is bounded. There is room for aliases.
const MAX_NAME_COUNT: usize = 2 * MAX_COLLECTIONS;
/// An index node has no catalog, so it forgets a name that has had no request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

/// The requests that are counted together.
#[derive(Clone, Copy, Debug)]
pub enum RequestKind {
    /// A search or a batch of them.
    Search,
    /// Any other read.
    Read,
    /// A write of rows.
    Write,
}

impl RequestKind {
    /// The names of the kinds, in the order of [`CollectionMetrics::request_counts`].
    pub const NAMES: [&str; 3] = ["search", "read", "write"];
}

type Counts = [u64; RequestKind::NAMES.len()];

/// What a node knows about one name.
#[derive(Debug, Default)]
pub struct CollectionMetrics {
    /// Absent for an alias, and on an index node.
    pub row_count: Option<usize>,
    /// The requests with this name that the node has executed or forwarded.
    pub request_counts: Counts,
}

#[derive(Default)]
pub(crate) struct RequestCounter {
    /// The counts since the last report. Only a report contends for a thread's lock.
    recent: ThreadLocal<Mutex<HashMap<String, Counts>>>,
    /// With the time of the last increase.
    totals: Mutex<BTreeMap<String, (Counts, Instant)>>,
}

impl RequestCounter {
    /// `name` must be a valid name. The empty one stands for no collection.
    #[inline]
    pub fn record_request(&self, name: &str, kind: RequestKind) {
        let recent = &mut *self.recent.get_or_default().lock();
        if let Some(counts) = recent.get_mut(name) {
            counts[kind as usize] += 1;
        } else if !name.is_empty() && recent.len() < MAX_NAME_COUNT {
            recent.entry(name.to_owned()).or_default()[kind as usize] = 1;
        }
    }

    /// Returns the totals, and forgets the names that `is_retained` refuses, given their idle time.
    fn sum_counts(&self, is_retained: impl Fn(&str, Duration) -> bool) -> Vec<(String, Counts)> {
        let (mut totals, now) = (self.totals.lock(), Instant::now());
        for recent in &self.recent {
            let recent = std::mem::take(&mut *recent.lock());
            for (name, counts) in recent {
                let (total, increased_at) = totals.entry(name).or_insert((Counts::default(), now));
                *total = std::array::from_fn(|index| total[index] + counts[index]);
                *increased_at = now;
            }
        }
        totals.retain(|name, (_, increased_at)| is_retained(name, now - *increased_at));
        while totals.len() > MAX_NAME_COUNT {
            totals.pop_last();
        }
        Vec::from_iter(
            totals
                .iter()
                .map(|(name, (counts, _))| (name.clone(), *counts)),
        )
    }
}

impl Node {
    pub(crate) fn get_request_counter(&self) -> &RequestCounter {
        dispatch!(self, node => &node.reader.request_counter)
    }

    /// Returns the metrics of each collection, and of each alias that requests have named.
    pub fn list_collection_metrics(&self) -> BTreeMap<String, CollectionMetrics> {
        let snapshot = self
            .get_log_node()
            .ok()
            .map(|node| node.replica.store.pin_latest());
        let totals = self
            .get_request_counter()
            .sum_counts(|name, idle_time| match &snapshot {
                Some(snapshot) => snapshot.find_table(name).is_some(),
                None => idle_time < IDLE_TIMEOUT,
            });
        let describe = |(name, request_counts)| {
            (
                name,
                CollectionMetrics {
                    row_count: None,
                    request_counts,
                },
            )
        };
        let mut metrics = BTreeMap::from_iter(totals.into_iter().map(describe));
        for table in snapshot.iter().flat_map(|snapshot| snapshot.list_tables()) {
            metrics
                .entry(table.get_collection().name.clone())
                .or_default()
                .row_count = Some(table.get_row_count());
        }
        metrics
    }
}
