//! Where the current checkpoint has the row of each slot.

use super::records::{EncodedExtent, Extent};
use super::segment::RowIndex;
use crate::Slot;

/// A [`RowPosition`]. All zeros stand for none.
pub(super) type EncodedPosition = [u8; 6];

/// A row of a segment.
#[derive(Clone, Copy)]
pub(super) struct RowPosition {
    pub segment_key: usize,
    pub row: RowIndex,
}

impl RowPosition {
    pub fn encode(self) -> EncodedPosition {
        let number = (self.segment_key as u64 + 1) << RowIndex::BITS | u64::from(self.row.0);
        let [bytes @ .., 0, 0] = number.to_le_bytes() else {
            panic!("segment_key {} exceeds 18 bits", self.segment_key);
        };
        bytes
    }

    fn decode(bytes: EncodedPosition) -> Option<Self> {
        let mut number = [0; 8];
        number[..bytes.len()].copy_from_slice(&bytes);
        let number = u64::from_le_bytes(number);
        Some(Self {
            segment_key: ((number >> RowIndex::BITS) as usize).checked_sub(1)?,
            row: RowIndex((number % (1 << RowIndex::BITS)) as u32),
        })
    }
}

/// One of the two records that a row can have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordKind {
    /// It also has the row's long attributes, unless those have their own record.
    Vector,
    Attributes,
}

impl RecordKind {
    pub const ALL: [Self; 2] = [Self::Vector, Self::Attributes];
}

/// The arrays are indexed by slot, and can end before slots that have no value.
#[derive(Default)]
pub(super) struct SavedTable {
    pub positions: Vec<EncodedPosition>,
    /// By [`RecordKind`].
    pub extents: [Vec<EncodedExtent>; 2],
    /// The size of those extents.
    pub record_bytes: u64,
    /// The slots whose rows the next checkpoint must write.
    pub unsaved_slots: Vec<Slot>,
}

fn set_element<T: Default + Clone>(array: &mut Vec<T>, slot: Slot, value: T) {
    if array.capacity() <= slot.to_index() {
        array.reserve_exact(slot.to_index() + slot.to_index() / 4 + 16 - array.len());
    }
    if array.len() <= slot.to_index() {
        array.resize(slot.to_index() + 1, T::default());
    }
    array[slot.to_index()] = value;
}

impl SavedTable {
    pub fn set_position(&mut self, slot: Slot, position: RowPosition) {
        set_element(&mut self.positions, slot, position.encode());
    }

    pub fn get_position(&self, slot: Slot) -> Option<RowPosition> {
        RowPosition::decode(*self.positions.get(slot.to_index())?)
    }

    pub fn take_position(&mut self, slot: Slot) -> Option<RowPosition> {
        RowPosition::decode(std::mem::take(self.positions.get_mut(slot.to_index())?))
    }

    pub fn get_extent(&self, slot: Slot, kind: RecordKind) -> Option<Extent> {
        Extent::decode(*self.extents[kind as usize].get(slot.to_index())?)
    }

    pub fn has_extent(&self, slot: Slot) -> bool {
        RecordKind::ALL
            .iter()
            .any(|&kind| self.get_extent(slot, kind).is_some())
    }

    pub fn take_extent(&mut self, slot: Slot, kind: RecordKind) -> Option<Extent> {
        let encoded = self.extents[kind as usize].get_mut(slot.to_index())?;
        let extent = Extent::decode(std::mem::take(encoded))?;
        self.record_bytes -= extent.get_class().get_size_bytes();
        Some(extent)
    }

    /// Returns the previous extent.
    pub fn replace_extent(
        &mut self,
        slot: Slot,
        kind: RecordKind,
        extent: Extent,
    ) -> Option<Extent> {
        let previous = self.take_extent(slot, kind);
        self.record_bytes += extent.get_class().get_size_bytes();
        set_element(
            &mut self.extents[kind as usize],
            slot,
            Extent::encode(Some(extent)),
        );
        previous
    }

    pub fn iter_extents(&self) -> impl Iterator<Item = (Slot, RecordKind, Extent)> {
        RecordKind::ALL.into_iter().flat_map(|kind| {
            let extents = self.extents[kind as usize].iter().zip(0..);
            extents
                .filter_map(move |(&bytes, slot)| Some((Slot(slot), kind, Extent::decode(bytes)?)))
        })
    }
}
