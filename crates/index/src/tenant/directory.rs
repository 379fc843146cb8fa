//! Finds the index of a tenant by its name, and sums the sizes of all.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dashmap::DashMap;
use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use tidegate_store::Slot;

use super::estimate_map_bytes;
use super::structure::{Kind, Structure, TenantRows};

/// Several threads may change it, if each has its own tenants. No lock is held while rows are encoded.
#[derive(Default)]
pub(super) struct Directory {
    /// Has no tenant without rows.
    tenants: DashMap<Box<str>, TenantRows>,
    trees: RwLock<Vec<Arc<Structure>>>,
    tree_row_count: AtomicUsize,
    memory_bytes: AtomicUsize,
    /// How many times a tenant has gained, lost or replaced its codes.
    revision: AtomicUsize,
}

/// What one tenant adds to the sums.
#[derive(Clone, Copy, Default)]
struct Size {
    tree_row_count: usize,
    memory_bytes: usize,
}

impl Size {
    fn from_structure(structure: &Structure) -> Self {
        Self {
            tree_row_count: structure.get_tree().map_or(0, |tree| tree.get_row_count()),
            memory_bytes: structure.get_memory_bytes(),
        }
    }

    fn from_list(slots: &FxHashSet<Slot>) -> Self {
        Self {
            tree_row_count: 0,
            memory_bytes: estimate_map_bytes::<Slot>(slots.len()),
        }
    }

    fn from_tenant(name: &str, rows: &TenantRows) -> Self {
        let mut size = match rows {
            TenantRows::List(slots) => Self::from_list(slots),
            TenantRows::Coded(structure) => Self::from_structure(structure),
        };
        size.memory_bytes += name.len() + estimate_map_bytes::<(Box<str>, TenantRows)>(1);
        size
    }
}

impl Directory {
    pub fn find_rows(&self, name: &str) -> Option<TenantRows> {
        self.tenants.get(name).map(|rows| rows.clone())
    }

    pub fn find_structure(&self, name: &str) -> Option<Arc<Structure>> {
        self.tenants.get(name)?.get_structure().cloned()
    }

    /// Returns the kind and the row count of a tenant.
    pub fn describe_tenant(&self, name: &str) -> (Kind, usize) {
        let rows = self.tenants.get(name);
        rows.map_or((Kind::List, 0), |rows| {
            (rows.get_kind(), rows.get_row_count())
        })
    }

    /// Passes each tenant to `visit`, which must be short.
    pub fn visit_tenants(&self, mut visit: impl FnMut(&str, &TenantRows)) {
        (self.tenants.iter()).for_each(|tenant| visit(tenant.key(), tenant.value()));
    }

    pub fn list_trees(&self) -> Vec<Arc<Structure>> {
        self.trees.read().clone()
    }

    pub fn get_tree_row_count(&self) -> usize {
        self.tree_row_count.load(Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }

    pub fn get_revision(&self) -> usize {
        self.revision.load(Ordering::Acquire)
    }

    fn record_resize(&self, old: Size, new: Size) {
        let add_difference = |sum: &AtomicUsize, old: usize, new: usize| {
            sum.fetch_add(new.wrapping_sub(old), Ordering::Relaxed);
        };
        add_difference(&self.tree_row_count, old.tree_row_count, new.tree_row_count);
        add_difference(&self.memory_bytes, old.memory_bytes, new.memory_bytes);
    }

    /// Runs `update`, which changes the `structure` of a tenant.
    pub fn update_structure<R>(&self, structure: &Structure, update: impl FnOnce() -> R) -> R {
        let old_size = Size::from_structure(structure);
        let result = update();
        self.record_resize(old_size, Size::from_structure(structure));
        result
    }

    /// Runs `update` on the slots of a tenant without codes, or else returns its structure.
    pub fn update_list(
        &self,
        name: &str,
        update: impl FnOnce(&mut FxHashSet<Slot>),
    ) -> Option<Arc<Structure>> {
        let Some(mut rows) = self.tenants.get_mut(name) else {
            let mut slots = FxHashSet::default();
            update(&mut slots);
            self.replace_rows(name, TenantRows::List(slots));
            return None;
        };
        let slots = match &mut *rows {
            TenantRows::List(slots) => slots,
            TenantRows::Coded(structure) => return Some(Arc::clone(structure)),
        };
        let old_size = Size::from_list(slots);
        update(slots);
        self.record_resize(old_size, Size::from_list(slots));
        if slots.is_empty() {
            drop(rows);
            self.replace_rows(name, TenantRows::List(FxHashSet::default()));
        }
        None
    }

    /// Makes `rows` the index of a tenant. A search that has the old one has copied the tail before, so it
    /// misses no later row.
    pub fn replace_rows(&self, name: &str, rows: TenantRows) {
        let new_structure = rows.get_structure().cloned();
        let (new_size, old) = match rows.get_row_count() {
            0 => (Size::default(), self.tenants.remove(name).map(|old| old.1)),
            _ => (
                Size::from_tenant(name, &rows),
                self.tenants.insert(name.into(), rows),
            ),
        };
        let old_size = old.as_ref().map(|old| Size::from_tenant(name, old));
        self.record_resize(old_size.unwrap_or_default(), new_size);
        let old_structure = old.as_ref().and_then(TenantRows::get_structure);
        if let Some(old) = old_structure {
            old.retire();
            if old.get_tree().is_some() {
                self.trees.write().retain(|tree| !Arc::ptr_eq(tree, old));
            }
        }
        if old_structure.is_some() || new_structure.is_some() {
            self.revision.fetch_add(1, Ordering::Release);
        }
        if let Some(new) = new_structure.filter(|_| new_size.tree_row_count > 0) {
            self.trees.write().push(new);
        }
    }
}
