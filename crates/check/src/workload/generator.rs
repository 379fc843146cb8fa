//! Draws the contents of random writes and reads.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::WorkloadOptions;
use crate::history::{OnLag, Query, ReadOptions, RowChanges, Search, SearchTarget};
use crate::rows::{Filter, Key, Metric, QueryVector, RANK_COUNT, Version};

/// Collection `n` below this number is never dropped.
pub(super) const STABLE_COLLECTION_COUNT: u8 = Metric::ALL.len() as u8;
/// The collection that is dropped and re-created.
pub(super) const VOLATILE_COLLECTION: u8 = STABLE_COLLECTION_COUNT;

/// A third of all keys drawn are among this many, so sessions contend for them.
const HOT_KEY_COUNT: u64 = 12;
const VOLATILE_KEY_COUNT: u64 = 40;
/// Deletes by filter take only ranks below this, and receipts only ranks from this on.
const FIRST_RECEIPT_RANK: u64 = 900;
/// Each recorder draws versions from its own range of this many bits.
const VERSION_BITS: u32 = 40;

pub(super) struct Generator {
    rows_per_collection: u64,
    options: WorkloadOptions,
    next_version: AtomicU64,
    /// The version last sent for each key of each stable collection.
    latest_versions: Vec<Vec<AtomicU64>>,
    /// The receipts of each stable collection.
    receipt_keys: Vec<Mutex<Vec<Key>>>,
    /// Shifts the keys of the volatile collection after each drop, so that a write with an unknown
    /// outcome leaves no later row undetermined.
    pub volatile_generation: AtomicU64,
}

impl Generator {
    pub(super) fn new(options: &WorkloadOptions) -> Self {
        let collections = 0..STABLE_COLLECTION_COUNT;
        let create_row = |_| (0..options.rows).map(|_| AtomicU64::new(0)).collect();
        Self {
            rows_per_collection: options.rows,
            options: options.clone(),
            next_version: AtomicU64::new((u64::from(options.recorder) + 1) << VERSION_BITS),
            latest_versions: collections.clone().map(create_row).collect(),
            receipt_keys: collections.map(|_| Mutex::default()).collect(),
            volatile_generation: AtomicU64::new(0),
        }
    }

    fn allocate_version(&self) -> Version {
        self.next_version.fetch_add(1, Ordering::Relaxed)
    }

    fn get_version_slot(&self, collection: u8, key: Key) -> Option<&AtomicU64> {
        self.latest_versions
            .get(usize::from(collection))?
            .get(key as usize)
    }

    /// Returns the version last sent for the row, which may since have been deleted.
    pub(super) fn get_latest_version(&self, collection: u8, key: Key) -> Version {
        self.get_version_slot(collection, key)
            .map_or(0, |slot| slot.load(Ordering::Relaxed))
    }

    pub(super) fn create_upsert(&self, collection: u8, key: Key) -> (Key, Version) {
        let version = self.allocate_version();
        if let Some(slot) = self.get_version_slot(collection, key) {
            slot.store(version, Ordering::Relaxed);
        }
        (key, version)
    }

    /// Returns the upsert of a row that nothing else writes. Reading it back later shows whether
    /// the write that held it committed, so that write need not be retried.
    pub(super) fn create_receipt(&self, collection: u8) -> (Key, Version) {
        let deletable = Filter::RankRange {
            start: 0,
            end: FIRST_RECEIPT_RANK,
        };
        let mut version = self.allocate_version();
        while deletable.matches(version) {
            version = self.allocate_version();
        }
        self.receipt_keys[usize::from(collection)]
            .lock()
            .push(version);
        (version, version)
    }

    /// Returns every key that this recorder can have written in `collection`.
    pub(super) fn list_keys(&self, collection: u8) -> Vec<Key> {
        match self.receipt_keys.get(usize::from(collection)) {
            Some(receipts) => (0..self.rows_per_collection)
                .chain(receipts.lock().clone())
                .collect(),
            None => {
                let generation = self.volatile_generation.load(Ordering::Relaxed);
                (0..(generation + 1) * VOLATILE_KEY_COUNT).collect()
            }
        }
    }

    pub(super) fn draw_collection(rng: &mut impl Rng) -> u8 {
        match rng.random_bool(0.1) {
            true => VOLATILE_COLLECTION,
            false => rng.random_range(0..STABLE_COLLECTION_COUNT),
        }
    }

    fn draw_key(&self, collection: u8, rng: &mut impl Rng) -> Key {
        if collection == VOLATILE_COLLECTION {
            let generation = self.volatile_generation.load(Ordering::Relaxed);
            generation * VOLATILE_KEY_COUNT + rng.random_range(0..VOLATILE_KEY_COUNT)
        } else if rng.random_ratio(1, 3) {
            rng.random_range(0..HOT_KEY_COUNT.min(self.rows_per_collection))
        } else {
            rng.random_range(0..self.rows_per_collection)
        }
    }

    /// Draws distinct keys in random order: mostly one, sometimes a few, rarely many.
    pub(super) fn draw_keys(&self, collection: u8, rng: &mut impl Rng) -> Vec<Key> {
        let count = match rng.random_range(0..100) {
            0..60 => 1,
            60..96 => rng.random_range(2..8),
            _ => rng.random_range(17..150),
        };
        let distinct: BTreeSet<_> = (0..count).map(|_| self.draw_key(collection, rng)).collect();
        let mut keys = Vec::from_iter(distinct);
        keys.shuffle(rng);
        keys
    }

    /// Draws a write that upserts, updates or deletes each of `keys`.
    pub(super) fn draw_changes(
        &self,
        collection: u8,
        keys: &[Key],
        rng: &mut impl Rng,
    ) -> RowChanges {
        let mut changes = RowChanges::default();
        for &key in keys {
            match rng.random_range(0..100) {
                0..25 => changes.deletes.push(key),
                // An update of an absent row refuses the whole write, so large writes have none.
                25..35 if keys.len() < 8 => changes.updates.push((key, self.allocate_version())),
                _ => changes.upserts.push(self.create_upsert(collection, key)),
            }
        }
        if rng.random_bool(0.02) {
            let start = rng.random_range(0..FIRST_RECEIPT_RANK - 100);
            let width = if collection == VOLATILE_COLLECTION {
                100
            } else {
                1
            };
            changes.delete_filter = Some(Filter::RankRange {
                start,
                end: start + width,
            });
        }
        if !changes.deletes.is_empty() && rng.random_bool(0.1) {
            changes.delete_if = Some(Filter::RankRange {
                start: 0,
                end: FIRST_RECEIPT_RANK / 2,
            });
        }
        changes.is_invalid = !changes.upserts.is_empty() && rng.random_bool(0.01);
        changes
    }

    pub(super) fn draw_query(&self, collection: u8, rng: &mut impl Rng) -> Query {
        match rng.random_range(0..100) {
            0..3 => Query::Describe,
            3..8 => Query::Count(rng.random_bool(0.7).then(|| Self::draw_filter(0, rng))),
            8..12 => {
                let search_count = rng.random_range(1..6);
                Query::BatchSearch(
                    (0..search_count)
                        .map(|_| self.draw_any_search(collection, rng))
                        .collect(),
                )
            }
            12..30 => Query::Get(self.draw_keys(collection, rng)),
            _ => Query::Search(self.draw_any_search(collection, rng)),
        }
    }

    /// Draws a search by a new vector, by the latest vector of a row, or by the id of a row.
    fn draw_any_search(&self, collection: u8, rng: &mut impl Rng) -> Search {
        let key = self.draw_key(collection, rng);
        let version = match rng.random_ratio(1, 3) {
            true => rng.random::<u32>().into(),
            false => self.get_latest_version(collection, key),
        };
        let mut search = Self::draw_search(version, rng);
        if rng.random_bool(0.1) {
            search.target = SearchTarget::Row(key);
        }
        if rng.random_bool(0.1) {
            // Each range holds the score at which a threshold cuts the top 10 under one metric.
            let dimension = self.options.dimension as f32;
            let threshold = match self.options.get_metric(collection) {
                Metric::Cosine => rng.random_range(0.75..1.0),
                Metric::Dot => rng.random_range(0.3..0.6) * dimension,
                Metric::L2 => rng.random_range(0.15..0.55) * dimension.sqrt(),
            };
            search.score_threshold = Some(threshold);
        }
        search
    }

    /// Draws the filter of a scan, which passes a few hundred rows at most.
    pub(super) fn draw_scan_filter(&self, collection: u8, rng: &mut impl Rng) -> Option<Filter> {
        let start = rng.random_range(0..1000);
        let end = start + 1 + 200_000 / self.rows_per_collection;
        (collection != VOLATILE_COLLECTION).then_some(Filter::RankRange { start, end })
    }

    /// Draws a search at or near the vector of `version`.
    pub(super) fn draw_search(version: Version, rng: &mut impl Rng) -> Search {
        let vector = if rng.random() {
            QueryVector::EqualTo(version)
        } else {
            QueryVector::Near(version)
        };
        Search {
            target: SearchTarget::Vector(vector),
            score_threshold: None,
            grouping: None,
            k: *[1, 3, 10, 10, 10, 10, 10, 10, 10, 50]
                .choose(rng)
                .expect("the list is not empty"),
            filter: rng
                .random_bool(0.35)
                .then(|| Self::draw_filter(version, rng)),
            is_exact: rng.random_bool(0.25),
            includes_attributes: rng.random_bool(0.9),
            own_keys: Vec::new(),
            named_rows: None,
        }
    }

    fn draw_filter(version: Version, rng: &mut impl Rng) -> Filter {
        let value = rng.random_range(0..1000);
        match rng.random_range(0..7) {
            0 => Filter::Version(version),
            1 => Filter::Group(value),
            2 => Filter::RankRange {
                start: value,
                end: value + (1 << rng.random_range(0..10)),
            },
            3 => Filter::TagOrUrgent(value),
            4 => Filter::OutsideGroups(value),
            // A frequent filter whose bound moves, as a time bound does, gets a partial index.
            _ => Filter::RankRange {
                start: 680 + value / 10,
                end: RANK_COUNT,
            },
        }
    }

    pub(super) fn draw_read_options(rng: &mut impl Rng) -> ReadOptions {
        ReadOptions {
            on_lag: match rng.random_range(0..4) {
                0 => OnLag::Wait,
                1 => OnLag::Fail,
                _ => OnLag::Auto,
            },
            is_strong: rng.random_bool(0.15),
            max_staleness_ms: rng.random_bool(0.25).then(|| 1 << rng.random_range(0..11)),
            timeout_ms: rng.random_bool(0.7).then(|| rng.random_range(1..400)),
            is_read_back: false,
        }
    }
}
