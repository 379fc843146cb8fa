//! The vector index of a collection with a `tenant_attribute`: one index for each tenant, and no other.
//!
//! | Rows of the tenant | Structure | A search |
//! |---|---|---|
//! | Up to 64 | A list of slots | Scores them all |
//! | Up to 1 MiB of codes | A [flat index](flat) with the tenant's own centroid | Scans all codes, and scores the rows that they cannot rule out |
//! | More | A [partitioned index](tree) | Ends by a stopping rule that all tenants share |
//!
//! All take each batch together, so they share one tail and one watermark. A tenant that outgrows its
//! structure, or shrinks to half of the next smaller one's limit, is [converted](conversion) in the background.
//! A tenant has the [normalized](tidegate_filter::normalize_tenant) name.
//!
//! `journal/decisions/indexes/tenant-vectors.md` has the measurements.

mod conversion;
mod directory;
mod flat;
mod image;
mod maintenance;
mod sections;
mod structure;
mod tree;

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use smallvec::SmallVec;
use tidegate_core::tenant::decode_id;
use tidegate_filter::normalize_tenant;
use tidegate_store::{Collection, Slot, TableView};

use self::conversion::Conversion;
use self::directory::Directory;
pub(crate) use self::flat::FlatIndex;
use self::maintenance::Schedule;
use self::structure::Kind;
pub(crate) use self::structure::{Codes, Structure, TenantRows};
pub(crate) use self::tree::TenantTree;
use crate::attribute::quantizer::Quantizer;

/// A scan of this multiple of [`exact_scan_bytes`](crate::EngineOptions::exact_scan_bytes) in codes is as
/// fast as a search of a tree.
const FLAT_BYTES_FACTOR: usize = 4;
/// The range of the most rows in a flat index. Its upper end bounds a search whose codes rule out no row.
const FLAT_ROW_LIMITS: [usize; 2] = [2_048, 32_768];
/// A tenant with this many rows of a batch uses the whole thread pool. Those with fewer use one thread each.
const MIN_PARALLEL_ROW_COUNT: usize = 768;

/// The indexes of all tenants of one collection.
pub(crate) struct TenantIndex {
    directory: Directory,
    /// Has the rotations that the quantizers of all flat indexes share.
    origin: Quantizer,
    max_flat_row_count: usize,
    /// Only the indexer uses it.
    schedule: Mutex<Schedule>,
}

/// The rows of a batch that belong to one tenant.
type TenantBatch<'a> = (Cow<'a, str>, SmallVec<[Slot; 4]>);

/// Returns the name of the tenant of the row with `stored_id`.
pub(crate) fn get_row_tenant(stored_id: &str) -> Cow<'_, str> {
    let (tenant, _) = decode_id(stored_id).expect("the id has a tenant");
    normalize_tenant(tenant)
}

/// Drops the `slots` that are unreadable or belong to another tenant than `name`.
pub(crate) fn retain_tenant_rows(slots: &mut Vec<Slot>, name: &str, table: TableView<'_>) {
    let rows = table.read_rows(std::mem::take(slots).into_iter());
    slots.extend(rows.filter_map(|(slot, row)| (get_row_tenant(row.id) == name).then_some(slot)));
}

/// Groups the readable `slots` by tenant.
fn group_by_tenant<'a>(
    slots: impl Iterator<Item = Slot> + 'a,
    table: TableView<'a>,
) -> HashMap<Cow<'a, str>, SmallVec<[Slot; 4]>> {
    let mut groups = HashMap::<_, SmallVec<_>>::new();
    for (slot, row) in table.read_rows(slots) {
        groups.entry(get_row_tenant(row.id)).or_default().push(slot);
    }
    groups
}

/// Estimates the memory of a hash table with `length` elements of type `T`.
fn estimate_map_bytes<T>(length: usize) -> usize {
    length * (size_of::<T>() + 1) * 5 / 3
}

/// Runs `tasks`, on `pool` if there is one, and returns their results. A large task gets the pool itself.
fn run_tasks<T: Send, R: Send>(
    tasks: Vec<T>,
    pool: Option<&ThreadPool>,
    is_large: impl Fn(&T) -> bool,
    run: impl Fn(T, Option<&ThreadPool>) -> R + Sync,
) -> Vec<R> {
    let Some(pool) = pool else {
        return Vec::from_iter(tasks.into_iter().map(|task| run(task, None)));
    };
    let (large_tasks, small_tasks): (Vec<_>, Vec<_>) = tasks.into_iter().partition(is_large);
    let small_results = small_tasks.into_par_iter().map(|task| run(task, None));
    let mut results: Vec<R> = pool.install(|| small_results.collect());
    results.extend(large_tasks.into_iter().map(|task| run(task, Some(pool))));
    results
}

impl TenantIndex {
    pub fn new(collection: &Collection, exact_scan_bytes: usize) -> Self {
        let origin = Quantizer::from_settings(collection.settings);
        let row_count = FLAT_BYTES_FACTOR * exact_scan_bytes / origin.get_entry_bytes();
        Self {
            directory: Directory::default(),
            origin,
            max_flat_row_count: row_count.clamp(FLAT_ROW_LIMITS[0], FLAT_ROW_LIMITS[1]),
            schedule: Mutex::default(),
        }
    }

    /// Returns the index of the tenant `name`. It holds every row that left the tail before this call, so
    /// a search must copy the tail first.
    pub fn find_rows(&self, name: &str) -> Option<TenantRows> {
        self.directory.find_rows(name)
    }

    /// Like [`find_rows`](Self::find_rows), for a tenant that has codes.
    pub fn find_structure(&self, name: &str) -> Option<Arc<Structure>> {
        self.directory.find_structure(name)
    }

    /// Like [`find_rows`](Self::find_rows), for the tenants in `names` or else all: their structures, and the
    /// rows without codes.
    pub fn list_rows(&self, names: Option<&[Cow<'_, str>]>) -> (Vec<Arc<Structure>>, Vec<Slot>) {
        let (mut structures, mut uncoded_slots) = (Vec::new(), Vec::new());
        let mut add_rows = |rows: &TenantRows| match rows {
            TenantRows::List(slots) => uncoded_slots.extend(slots),
            TenantRows::Coded(structure) => structures.push(Arc::clone(structure)),
        };
        match names {
            Some(names) => (names.iter().filter_map(|name| self.find_rows(name)))
                .for_each(|rows| add_rows(&rows)),
            None => self.directory.visit_tenants(|_, rows| add_rows(rows)),
        }
        (structures, uncoded_slots)
    }

    /// Returns the structures that are trees.
    pub fn list_trees(&self) -> Vec<Arc<Structure>> {
        self.directory.list_trees()
    }

    pub fn get_tree_row_count(&self) -> usize {
        self.directory.get_tree_row_count()
    }

    /// Returns a number that rises whenever a tenant gains, loses or replaces its codes.
    pub fn get_revision(&self) -> usize {
        self.directory.get_revision()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.directory.get_memory_bytes()
    }

    pub fn insert(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        self.apply_batch(Change::Insertion, slots, table, pool);
    }

    pub fn remove(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        self.apply_batch(Change::Removal, slots, table, pool);
    }

    fn apply_batch(
        &self,
        change: Change,
        slots: &[Slot],
        table: TableView<'_>,
        pool: Option<&ThreadPool>,
    ) {
        let schedule = &mut *self.schedule.lock();
        let batches = Vec::from_iter(group_by_tenant(slots.iter().copied(), table));
        let grouped_count: usize = batches.iter().map(|(_, slots)| slots.len()).sum();
        assert_eq!(grouped_count, slots.len(), "an indexed slot is retained");
        for (name, slots) in &batches {
            match (schedule.find_conversion(name), change) {
                (Some(conversion), Change::Insertion) => conversion.add_rows(slots),
                (Some(conversion), Change::Removal) => conversion.remove_rows(slots, table),
                (None, _) => {}
            }
        }
        let is_large = |batch: &TenantBatch<'_>| batch.1.len() >= MIN_PARALLEL_ROW_COUNT;
        let outcomes = run_tasks(batches, pool, is_large, |(name, slots), pool| {
            let is_outdated = self.update_tenant(&name, change, &slots, table, pool);
            if !schedule.is_converting(&name) {
                self.convert_small_tenant(&name, table, pool);
            }
            (name, is_outdated)
        });
        for (name, is_outdated) in outcomes {
            self.schedule_work(schedule, &name, is_outdated);
        }
    }

    /// Changes the index that serves the tenant `name`, and returns whether it has an outdated centroid.
    fn update_tenant(
        &self,
        name: &str,
        change: Change,
        slots: &[Slot],
        table: TableView<'_>,
        pool: Option<&ThreadPool>,
    ) -> bool {
        let structure = self.directory.update_list(name, |list| match change {
            Change::Insertion => list.extend(slots),
            Change::Removal => {
                for slot in slots {
                    list.remove(slot);
                }
                list.shrink_to(2 * list.len());
            }
        });
        let Some(structure) = structure else {
            return false;
        };
        (self.directory).update_structure(&structure, || match change {
            Change::Insertion => structure.insert(slots, table, pool),
            Change::Removal => structure.remove(slots, table, pool),
        });
        matches!(&structure.codes, Codes::Flat(flat) if flat.review_centroid(slots.len(), table))
    }

    /// Returns the present kind of the tenant `name`, the kind that it should have, and its row count.
    fn plan_kind(&self, name: &str) -> (Kind, Kind, usize) {
        let (kind, row_count) = self.directory.describe_tenant(name);
        let planned_kind = kind.adapt_to_size(row_count, self.max_flat_row_count);
        (kind, planned_kind, row_count)
    }

    fn list_members(&self, name: &str) -> Vec<Slot> {
        let rows = self.directory.find_rows(name);
        rows.map_or_else(Vec::new, |rows| rows.list_members())
    }

    /// Does a due conversion to or from a list at once. It costs about as much as the batch that caused it.
    fn convert_small_tenant(&self, name: &str, table: TableView<'_>, pool: Option<&ThreadPool>) {
        let rows = match self.plan_kind(name) {
            (Kind::Flat | Kind::Tree, Kind::List, _) => {
                TenantRows::List(self.list_members(name).into_iter().collect())
            }
            (Kind::List, Kind::Flat | Kind::Tree, row_count) => {
                let mut conversion = Conversion::new(self.list_members(name), false, table);
                let structure = conversion.insert_rows(row_count, &self.origin, table, pool);
                TenantRows::Coded(structure.expect("one step inserts all rows"))
            }
            _ => return,
        };
        self.directory.replace_rows(name, rows);
    }
}

#[derive(Clone, Copy)]
enum Change {
    Insertion,
    Removal,
}
