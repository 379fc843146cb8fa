//! The three forms of a tenant's index, and the sizes at which one replaces another.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use rayon::ThreadPool;
use tidegate_store::{Slot, TableView};

use super::flat::FlatIndex;
use super::tree::TenantTree;

/// Scoring this many rows costs little more than a scan of their codes, whose centroid would reveal them.
pub(super) const MAX_LIST_ROW_COUNT: usize = 64;
/// A tenant returns to a smaller structure at this fraction of that structure's limit.
pub(super) const SHRINK_DIVISOR: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Kind {
    List,
    Flat,
    Tree,
}

impl Kind {
    /// Returns the kind for a tenant of this kind that now has `row_count` rows.
    pub fn adapt_to_size(self, row_count: usize, max_flat_row_count: usize) -> Self {
        let choose_kind = |row_count| match row_count {
            _ if row_count <= MAX_LIST_ROW_COUNT => Self::List,
            _ if row_count <= max_flat_row_count => Self::Flat,
            _ => Self::Tree,
        };
        self.clamp(
            choose_kind(row_count),
            choose_kind(SHRINK_DIVISOR * row_count),
        )
    }
}

/// The codes of one tenant's rows.
pub(crate) enum Codes {
    Flat(FlatIndex),
    Tree(Box<TenantTree>),
}

/// [`Codes`] and their relation to the image.
pub(crate) struct Structure {
    pub codes: Codes,
    /// The id of its sections in the image, or zero if it has none.
    pub(super) image_id: AtomicU32,
    /// Whether another structure has replaced it. It then keeps the slots of removed rows.
    is_retired: AtomicBool,
}

impl Structure {
    pub(super) fn new(codes: Codes) -> Arc<Self> {
        Arc::new(Self {
            codes,
            image_id: AtomicU32::new(0),
            is_retired: AtomicBool::new(false),
        })
    }

    pub fn get_tree(&self) -> Option<&TenantTree> {
        match &self.codes {
            Codes::Flat(_) => None,
            Codes::Tree(tree) => Some(tree),
        }
    }

    pub fn get_row_count(&self) -> usize {
        match &self.codes {
            Codes::Flat(flat) => flat.get_row_count(),
            Codes::Tree(tree) => tree.get_row_count(),
        }
    }

    /// Returns a superset of the slots of the rows.
    pub fn list_slots(&self) -> Vec<Slot> {
        match &self.codes {
            Codes::Flat(flat) => flat.list_slots(),
            Codes::Tree(tree) => tree.list_slots(),
        }
    }

    /// Returns exactly the slots of the rows. No thread may change them meanwhile.
    pub(super) fn list_members(&self) -> Vec<Slot> {
        match &self.codes {
            Codes::Flat(flat) => flat.list_slots(),
            Codes::Tree(tree) => tree.subset.list_members(),
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        match &self.codes {
            Codes::Flat(flat) => flat.get_memory_bytes(),
            Codes::Tree(tree) => tree.subset.get_memory_bytes(),
        }
    }

    pub(super) fn insert(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        match &self.codes {
            Codes::Flat(flat) => flat.insert(slots, table, pool),
            Codes::Tree(tree) => tree.insert(slots, table, pool),
        }
    }

    /// Removes those of `slots` that it holds.
    pub(super) fn remove(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        match &self.codes {
            Codes::Flat(flat) => flat.remove(slots),
            Codes::Tree(tree) => tree.remove(slots, table, pool),
        }
    }

    pub(super) fn retire(&self) {
        self.is_retired.store(true, Ordering::SeqCst);
    }

    pub(super) fn is_retired(&self) -> bool {
        self.is_retired.load(Ordering::SeqCst)
    }
}

/// The index of one tenant. A search works on a clone.
#[derive(Clone)]
pub(crate) enum TenantRows {
    List(rustc_hash::FxHashSet<Slot>),
    Coded(Arc<Structure>),
}

impl TenantRows {
    pub(super) fn get_kind(&self) -> Kind {
        match self {
            Self::List(_) => Kind::List,
            Self::Coded(structure) if structure.get_tree().is_some() => Kind::Tree,
            Self::Coded(_) => Kind::Flat,
        }
    }

    pub fn get_structure(&self) -> Option<&Arc<Structure>> {
        match self {
            Self::List(_) => None,
            Self::Coded(structure) => Some(structure),
        }
    }

    pub fn get_row_count(&self) -> usize {
        match self {
            Self::List(slots) => slots.len(),
            Self::Coded(structure) => structure.get_row_count(),
        }
    }

    /// See [`Structure::list_members`].
    pub(super) fn list_members(&self) -> Vec<Slot> {
        match self {
            Self::List(slots) => Vec::from_iter(slots.iter().copied()),
            Self::Coded(structure) => structure.list_members(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_grows_at_a_limit_and_shrinks_at_half_of_it() {
        for (kind, row_count, expected) in [
            (Kind::List, 64, Kind::List),
            (Kind::List, 65, Kind::Flat),
            (Kind::List, 2_001, Kind::Tree),
            (Kind::Flat, 33, Kind::Flat),
            (Kind::Flat, 32, Kind::List),
            (Kind::Flat, 2_000, Kind::Flat),
            (Kind::Flat, 2_001, Kind::Tree),
            (Kind::Tree, 1_001, Kind::Tree),
            (Kind::Tree, 1_000, Kind::Flat),
            (Kind::Tree, 0, Kind::List),
        ] {
            let actual = kind.adapt_to_size(row_count, 2_000);
            assert_eq!(actual, expected, "{kind:?} with {row_count} rows");
        }
    }
}
