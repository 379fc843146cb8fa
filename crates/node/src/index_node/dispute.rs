//! Keeps a copy from serving the collections of a checksum dispute between log nodes.
//!
//! The copy may have its rows from the wrong side, also after the dispute. It therefore serves them
//! again only once its checksum has been verified at a later timestamp.

use std::sync::Arc;

use arc_swap::ArcSwap;
use tidegate_core::{CollectionId, Result, Timestamp, Watermark};
use tidegate_log::{DisputeScope, DisputedRows};
use tidegate_proto::{ChecksumDispute, HeartbeatResponse};

#[derive(Clone, Default)]
struct DisputeReport {
    rows: DisputedRows,
    /// The applied timestamp of the last log node that reported a dispute.
    timestamp: Timestamp,
}

/// The last dispute that a log node has reported.
#[derive(Default)]
pub(super) struct LastDispute(ArcSwap<DisputeReport>);

impl LastDispute {
    pub fn record_answer(&self, answer: &HeartbeatResponse) {
        let min_watermark = Timestamp(answer.undisputed_watermark);
        if answer.dispute.is_none() && min_watermark <= self.0.load().rows.min_watermark {
            return;
        }
        self.0.rcu(|known| {
            let mut report = DisputeReport::clone(known);
            report.rows.min_watermark = report.rows.min_watermark.max(min_watermark);
            if let Some(dispute) = &answer.dispute {
                report.rows.scope = decode_scope(dispute);
                report.timestamp = report.timestamp.max(Timestamp(answer.applied_timestamp));
            }
            Arc::new(report)
        });
    }

    /// Like [`DisputedRows::check_read`], for a copy with the result of `get_verified_timestamp`.
    pub fn check_read(
        &self,
        watermark: Watermark,
        find_collection: impl FnOnce() -> Option<CollectionId>,
        get_verified_timestamp: impl FnOnce() -> Timestamp,
    ) -> Result<()> {
        let report = self.0.load();
        match report.rows.check_read(watermark, find_collection) {
            Err(_)
                if watermark.covers(report.rows.min_watermark)
                    && get_verified_timestamp() >= report.timestamp =>
            {
                Ok(())
            }
            result => result,
        }
    }
}

fn decode_scope(dispute: &ChecksumDispute) -> DisputeScope {
    let ids = dispute.collections.iter();
    if dispute.includes_catalog {
        DisputeScope::Catalog
    } else if dispute.collections.is_empty() {
        DisputeScope::AllRows
    } else {
        DisputeScope::Collections(ids.map(|&id| CollectionId(Timestamp(id))).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_serves_a_disputed_collection_only_after_a_later_verification() {
        let dispute = LastDispute::default();
        let is_served = |collection, watermark, verified| {
            let find_collection = || Some(CollectionId(Timestamp(collection)));
            let watermark = Watermark(Timestamp(watermark));
            let result = dispute.check_read(watermark, find_collection, || Timestamp(verified));
            result.is_ok()
        };
        assert!(is_served(1, 5, 0));
        dispute.record_answer(&HeartbeatResponse {
            applied_timestamp: 10,
            dispute: Some(ChecksumDispute {
                collections: vec![1],
                includes_catalog: false,
            }),
            ..HeartbeatResponse::default()
        });
        assert!(!is_served(1, 10, 9) && is_served(2, 10, 9));
        dispute.record_answer(&HeartbeatResponse {
            applied_timestamp: 20,
            undisputed_watermark: 15,
            ..HeartbeatResponse::default()
        });
        assert!(!is_served(1, 20, 9) && !is_served(1, 14, 15) && is_served(1, 15, 15));
    }
}
