//! One layer's undirected edges, and the assignment of slots to layers.
//!
//! Of each 32 consecutive rows in a layer, one at a hashed offset is also in the next layer. A
//! slot's row in layer `level` is thus `slot / 32^level`, and no table maps slots to rows.

use std::sync::atomic::{AtomicU32, Ordering};

use arrayvec::ArrayVec;
use parking_lot::{Mutex, MutexGuard};
use tidegate_kernels::SegmentedArray;

/// The most neighbors of a node in one layer: two cache lines.
pub(super) const MAX_DEGREE: usize = 32;

/// An insert takes no edge from a node that has this many or fewer.
pub(super) const MIN_DEGREE: usize = 8;

/// The top layer has one node for each million slots.
pub(super) const LAYER_COUNT: usize = 5;

const LAYER_RATIO_BITS: usize = 5;

/// Cells hold `neighbor + 1`, so that zeroed memory is an empty list.
const EMPTY_CELL: u32 = 0;

const LOCK_COUNT: usize = 1 << 14;

/// Locks for writers, shared by all graphs so that an empty graph stays small.
static ROW_LOCKS: [Mutex<()>; LOCK_COUNT] = [const { Mutex::new(()) }; LOCK_COUNT];

/// The neighbors of one node, in no particular order.
pub(super) type Neighbors = ArrayVec<u32, MAX_DEGREE>;

/// Returns the highest layer that a node in `slot` belongs to.
pub(super) fn get_level(slot: u32) -> usize {
    let is_promoted = |level: &usize| {
        let row = slot >> (level * LAYER_RATIO_BITS);
        let block = u64::from(row >> LAYER_RATIO_BITS) + 1;
        let hash = block
            .wrapping_mul(block)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15);
        u64::from(row % (1 << LAYER_RATIO_BITS)) == hash >> (64 - LAYER_RATIO_BITS)
    };
    (0..LAYER_COUNT - 1).take_while(is_promoted).count()
}

/// The edges among the nodes of one layer.
///
/// Writers lock both ends of an edge, so `a` lists `b` exactly when `b` lists `a`. An edge never
/// moves within a list, so a reader sees every edge that exists throughout its read.
pub(super) struct Layer {
    level: usize,
    cells: SegmentedArray<AtomicU32>,
}

impl Layer {
    pub(super) fn new(level: usize) -> Self {
        Self {
            level,
            cells: SegmentedArray::new(MAX_DEGREE),
        }
    }

    pub(super) fn get_level(&self) -> usize {
        self.level
    }

    pub(super) fn reserve_through(&self, max_slot: u32) {
        self.cells.reserve_rows(self.get_row_index(max_slot) + 1);
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.cells.get_memory_bytes()
    }

    #[inline]
    pub(super) fn prefetch_neighbors(&self, slot: u32) {
        tidegate_kernels::prefetch(self.get_cells(slot));
    }

    #[inline]
    pub(super) fn iter_neighbors(&self, slot: u32) -> impl Iterator<Item = u32> {
        self.get_cells(slot)
            .iter()
            .filter_map(|cell| cell.load(Ordering::Acquire).checked_sub(1))
    }

    pub(super) fn get_neighbors(&self, slot: u32) -> Neighbors {
        self.iter_neighbors(slot).collect()
    }

    pub(super) fn get_degree(&self, slot: u32) -> usize {
        self.iter_neighbors(slot).count()
    }

    pub(super) fn has_edge(&self, a: u32, b: u32) -> bool {
        self.find_cell(a, b + 1).is_some()
    }

    /// Joins `a` and `b`, and returns false if they were joined already or either list is full.
    pub(super) fn add_edge(&self, a: u32, b: u32) -> bool {
        let _guards = lock_pair(a, b);
        self.add_edge_exclusively(a, b)
    }

    /// Does the same as [`add_edge`](Self::add_edge), for a caller that is the only writer.
    pub(super) fn add_edge_exclusively(&self, a: u32, b: u32) -> bool {
        if a == b || self.has_edge(a, b) {
            return false;
        }
        let (Some(a_cell), Some(b_cell)) =
            (self.find_cell(a, EMPTY_CELL), self.find_cell(b, EMPTY_CELL))
        else {
            return false;
        };
        a_cell.store(b + 1, Ordering::Release);
        b_cell.store(a + 1, Ordering::Release);
        true
    }

    /// Deletes the edge between `a` and `b`, if there is one.
    pub(super) fn remove_edge(&self, a: u32, b: u32) {
        let _guards = lock_pair(a, b);
        for cell in [self.find_cell(a, b + 1), self.find_cell(b, a + 1)]
            .into_iter()
            .flatten()
        {
            cell.store(EMPTY_CELL, Ordering::Relaxed);
        }
    }

    /// Deletes the edges that lead to `slot`, for a caller that is the only writer.
    ///
    /// The slot keeps its own list until [`clear_neighbors`](Self::clear_neighbors), so that a
    /// search that has already reached it can continue.
    pub(super) fn detach_node(&self, slot: u32) {
        for neighbor in self.iter_neighbors(slot) {
            if let Some(cell) = self.find_cell(neighbor, slot + 1) {
                cell.store(EMPTY_CELL, Ordering::Relaxed);
            }
        }
    }

    /// Empties the list of a detached `slot`.
    pub(super) fn clear_neighbors(&self, slot: u32) {
        for cell in self.get_cells(slot) {
            cell.store(EMPTY_CELL, Ordering::Relaxed);
        }
    }

    #[inline]
    fn find_cell(&self, slot: u32, value: u32) -> Option<&AtomicU32> {
        self.get_cells(slot)
            .iter()
            .find(|cell| cell.load(Ordering::Relaxed) == value)
    }

    #[inline]
    fn get_cells(&self, slot: u32) -> &[AtomicU32; MAX_DEGREE] {
        let cells = self.cells.get_row(self.get_row_index(slot));
        cells.try_into().expect("a row has MAX_DEGREE cells")
    }

    #[inline]
    fn get_row_index(&self, slot: u32) -> usize {
        slot as usize >> (self.level * LAYER_RATIO_BITS)
    }
}

/// Locks the rows of `a` and `b`, in a fixed order to prevent deadlock.
fn lock_pair(a: u32, b: u32) -> (MutexGuard<'static, ()>, Option<MutexGuard<'static, ()>>) {
    let (a, b) = (a as usize % LOCK_COUNT, b as usize % LOCK_COUNT);
    (
        ROW_LOCKS[a.min(b)].lock(),
        (a != b).then(|| ROW_LOCKS[a.max(b)].lock()),
    )
}
