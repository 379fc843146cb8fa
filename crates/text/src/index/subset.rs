//! The documents of a segment that count toward the statistics.

use std::sync::Arc;

use super::Segment;
use super::removals::{Checkpoint, Totals};
use super::tenants::RangeMembers;
use super::term_list::TermList;

pub(super) enum DocumentSubset {
    /// The ascending `ordinals`.
    Members { ordinals: Vec<u32>, totals: Totals },
    /// All documents but those in `checkpoint` and the ascending `ordinals`, which are not in it.
    Exclusions {
        checkpoint: Arc<Checkpoint>,
        ordinals: Vec<u32>,
        totals: Totals,
    },
    /// Some documents of one tenant.
    Range(RangeMembers),
}

impl DocumentSubset {
    pub fn from_members(segment: &Segment, ordinals: Vec<u32>) -> Self {
        let totals = segment.compute_totals(&ordinals);
        Self::Members { ordinals, totals }
    }

    /// Returns the documents that are neither removed nor among `excluded_ordinals`.
    pub fn from_exclusions(segment: &Segment, excluded_ordinals: Vec<u32>) -> Self {
        let (checkpoint, removed_totals, mut ordinals) = segment.removals.read_checkpoint();
        ordinals.extend(
            (excluded_ordinals.into_iter()).filter(|&ordinal| !checkpoint.contains(ordinal)),
        );
        ordinals.sort_unstable();
        ordinals.dedup();
        let mut totals = segment.totals;
        totals.subtract(removed_totals);
        totals.subtract(segment.compute_totals(&ordinals));
        Self::Exclusions {
            checkpoint,
            ordinals,
            totals,
        }
    }

    /// Drops the documents whose keys fail `is_included`.
    pub fn retain_keys(&mut self, segment: &Segment, is_included: impl Fn(u32) -> bool) {
        let is_excluded = |&ordinal: &u32| !is_included(segment.keys[ordinal as usize]);
        match self {
            Self::Members { .. } => unreachable!("only a live reader is restricted"),
            Self::Exclusions { ordinals, .. } => {
                let mut ordinals = std::mem::take(ordinals);
                let live_ordinals = (0..segment.get_document_count() as u32)
                    .filter(|&ordinal| !segment.removals.contains(ordinal));
                ordinals.extend(live_ordinals.filter(is_excluded));
                *self = Self::from_exclusions(segment, ordinals);
            }
            Self::Range(members) => {
                let ordinals = Vec::from_iter(members.iter_ordinals().filter(is_excluded));
                members.exclude_documents(segment, &ordinals);
            }
        }
    }

    pub fn get_totals(&self) -> Totals {
        match self {
            Self::Members { totals, .. } | Self::Exclusions { totals, .. } => *totals,
            Self::Range(members) => members.totals,
        }
    }

    /// Returns the documents, if the subset lists them.
    pub fn get_members(&self) -> Option<&[u32]> {
        match self {
            Self::Members { ordinals, .. } => Some(ordinals),
            _ => None,
        }
    }

    /// Returns how many documents of `list` the subset has.
    pub fn count_matches(&self, list: TermList<'_>) -> usize {
        match self {
            Self::Members { ordinals, .. } => list.count_members(ordinals),
            Self::Exclusions {
                checkpoint,
                ordinals,
                ..
            } => {
                list.postings.len() - list.count_removed(checkpoint) - list.count_members(ordinals)
            }
            Self::Range(members) => members.count_matches(list),
        }
    }
}
