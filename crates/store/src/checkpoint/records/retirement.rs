//! The extents that no row of the current checkpoint has, but that a reader may still use.

use std::collections::HashMap;
use std::sync::Weak;

use smallvec::SmallVec;
use tidegate_core::{CollectionId, Timestamp};

use super::Extent;
use crate::Lifetime;
use crate::pins::{Holder, PinId, Protection};

/// The readers of retired extents.
pub(crate) enum Readers {
    /// Those whose pins cover a version of this collection with this lifetime.
    OfVersion(CollectionId, Lifetime),
    /// Those that had the address of a record before it was moved by the checkpoint at this timestamp.
    /// The table drops the referent after them.
    OfAddress(Timestamp, Weak<()>),
}

pub(crate) struct Retirement {
    pub extents: SmallVec<[Extent; 2]>,
    pub readers: Readers,
}

impl Retirement {
    fn measure_bytes(&self) -> u64 {
        let classes = self.extents.iter().map(|extent| extent.get_class());
        classes.map(|class| class.get_size_bytes()).sum()
    }
}

#[derive(Default)]
pub(crate) struct Retirements {
    /// Those that the current checkpoint still has.
    uncommitted: Vec<Retirement>,
    committed: Vec<Retirement>,
    /// Those that wait for one pin, and cost nothing meanwhile.
    held: HashMap<PinId, Vec<Retirement>>,
    size_bytes: u64,
}

impl Retirements {
    /// Adds extents that the next checkpoint does not have.
    pub fn push(&mut self, retirement: Retirement) {
        if !retirement.extents.is_empty() {
            self.size_bytes += retirement.measure_bytes();
            self.uncommitted.push(retirement);
        }
    }

    pub(super) fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub(super) fn record_commit(&mut self) {
        self.committed.extend(std::mem::take(&mut self.uncommitted));
    }

    /// Passes the committed extents that have no reader to `free_extent`.
    pub(super) fn release(&mut self, protection: &Protection, mut free_extent: impl FnMut(Extent)) {
        let mut lists = vec![std::mem::take(&mut self.committed)];
        let unheld = self
            .held
            .extract_if(|&pin, _| !protection.contains_pin(pin));
        lists.extend(unheld.map(|(_, list)| list));
        for retirement in lists.into_iter().flatten() {
            let holder = match &retirement.readers {
                Readers::OfVersion(id, lifetime) => protection.find_holder_in(*id, *lifetime),
                Readers::OfAddress(_, guard) => guard.upgrade().map(|_| Holder::OpenRange),
            };
            match holder {
                Some(Holder::OpenRange) => self.committed.push(retirement),
                Some(Holder::Pin(pin)) => self.held.entry(pin).or_default().push(retirement),
                None => {
                    self.size_bytes -= retirement.measure_bytes();
                    retirement.extents.into_iter().for_each(&mut free_extent);
                }
            }
        }
    }

    pub(super) fn has_moved_records(&self) -> bool {
        let mut retirements = self.committed.iter();
        retirements.any(|retirement| matches!(retirement.readers, Readers::OfAddress(..)))
    }

    /// Returns whether a committed extent may hold a version that expired at or before `timestamp`.
    pub fn has_versions_expired_by(&self, timestamp: Timestamp) -> bool {
        let mut retirements = self.held.values().flatten().chain(&self.committed);
        retirements.any(|retirement| match retirement.readers {
            Readers::OfVersion(_, lifetime) => lifetime.expiry_timestamp <= timestamp,
            Readers::OfAddress(moved_at, _) => moved_at < timestamp,
        })
    }
}
