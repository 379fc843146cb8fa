//! Finds the checksum that each shard's copies must have.
//!
//! Each row counts in its home shard alone, so the shards' checksums add up to the log's. If the
//! values that most copies of each shard report do add up, they are proven. Otherwise the log node
//! computes them from its own rows. See `journal/decisions/rows/checksums.md`.
//!
//! This covers a shard with one or two copies, a wrong majority of copies, and a delete that was sent
//! to the wrong shard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_log::{ChecksumState, DisputeScope};
use tidegate_proto::{
    ChecksumDispute, CopyReport, ExpectedChecksum, IndexNodeReport, ShardChecksum,
};
use tidegate_scheduler::WorkClass;
use tidegate_store::{ChangeBatch, ChangeListener, ChecksumSample, Snapshot};

use super::{Shared, Topology};
use crate::{Layout, LayoutId};

const AUDIT_INTERVAL: Duration = Duration::from_millis(500);
/// Some copies have not reported the newest sample yet, so older ones are examined too.
const AUDITED_SAMPLE_COUNT: usize = 3;
/// A copy that is more seconds behind than this is not verified.
const MAX_PROOF_COUNT: usize = 16;
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_SCAN_PAUSE: Duration = Duration::from_secs(10);
/// A mismatch that persists costs a fifth of one core.
const SCAN_PAUSE_FACTOR: u32 = 4;

/// The checksums of a layout's shards at one timestamp.
struct Proof {
    epoch: u32,
    sample: ChecksumSample,
    shard_sums: Vec<u64>,
}

#[derive(Default)]
pub(super) struct ShardChecksums {
    /// Newest first.
    proofs: BTreeMap<LayoutId, VecDeque<Proof>>,
    is_disputed: bool,
}

impl ShardChecksums {
    /// Returns the newest proven checksum that each copy of `report` has reached.
    pub(super) fn list_expected(&self, report: &IndexNodeReport) -> Vec<ExpectedChecksum> {
        let find_expected = |copy: &CopyReport| {
            let newest_timestamp = copy.checksums.first()?.timestamp;
            let proof = self.proofs.get(&copy.layout)?.iter().find(|proof| {
                proof.epoch == copy.epoch && proof.sample.timestamp.0 <= newest_timestamp
            })?;
            Some(ExpectedChecksum {
                layout: copy.layout,
                shard: copy.shard,
                checksum: Some(ShardChecksum {
                    timestamp: proof.sample.timestamp.0,
                    rows: *proof.shard_sums.get(copy.shard as usize)?,
                    collections: proof.sample.checksum.collections,
                }),
            })
        };
        report.copies.iter().filter_map(find_expected).collect()
    }

    fn record_proof(&mut self, layout: LayoutId, proof: Proof) {
        let proofs = self.proofs.entry(layout).or_default();
        let get_position = |proof: &Proof| (proof.epoch, proof.sample.timestamp);
        if proofs.front().map(get_position) < Some(get_position(&proof)) {
            proofs.push_front(proof);
            proofs.truncate(MAX_PROOF_COUNT);
        }
    }
}

impl Topology {
    /// Returns [`ChecksumState::Disputed`] while the copies do not add up to the log's rows.
    pub fn get_checksum_state(&self) -> ChecksumState {
        match self.shared.checksums.lock().is_disputed {
            true => ChecksumState::Disputed,
            false => ChecksumState::Consistent,
        }
    }
}

/// Returns what the answer to a heartbeat says about `scope`.
pub(super) fn encode_dispute(scope: &DisputeScope) -> Option<ChecksumDispute> {
    (!scope.is_empty()).then(|| ChecksumDispute {
        collections: match scope {
            DisputeScope::Collections(ids) => ids.iter().map(|id| id.0.0).collect(),
            DisputeScope::AllRows | DisputeScope::Catalog => Vec::new(),
        },
        includes_catalog: *scope == DisputeScope::Catalog,
    })
}

#[derive(Debug, PartialEq)]
enum Audit {
    /// The checksum of each shard.
    Proven(Vec<u64>),
    Mismatch,
    /// No copies differ, but some shard has no report.
    Incomplete,
}

/// `shards` holds the row checksums that the copies of each shard report.
fn audit_shards(shards: &[Vec<u64>], expected_sum: u64) -> Audit {
    let find_majority = |sums: &Vec<u64>| {
        let count_copies = |sum| sums.iter().filter(|&&other| other == sum).count();
        sums.iter()
            .copied()
            .find(|&sum| 2 * count_copies(sum) > sums.len())
    };
    let is_unanimous = |sums: &Vec<u64>| sums.iter().all(|&sum| sum == sums[0]);
    match shards.iter().map(find_majority).collect::<Option<Vec<_>>>() {
        Some(sums) if sums.iter().copied().fold(0, u64::wrapping_add) == expected_sum => {
            Audit::Proven(sums)
        }
        None if shards.iter().all(is_unanimous) => Audit::Incomplete,
        _ => Audit::Mismatch,
    }
}

/// Audits every layout until the task is dropped.
pub(super) async fn run_audits(shared: Arc<Shared>) {
    let mut scan_time = Instant::now();
    loop {
        shared.wait_for_round().await;
        tokio::time::sleep(AUDIT_INTERVAL).await;
        let state = shared.get_state();
        let mut disputed_layouts = state.layouts.clone();
        disputed_layouts.retain(|layout| audit_layout(&shared, layout));
        {
            let mut checksums = shared.checksums.lock();
            checksums
                .proofs
                .retain(|&id, _| state.find_layout(id).is_some());
            checksums.is_disputed = !disputed_layouts.is_empty();
        }
        let start_time = Instant::now();
        if disputed_layouts.is_empty() || start_time < scan_time {
            continue;
        }
        for layout in disputed_layouts {
            let id = layout.get_id();
            tracing::error!(
                layout = id,
                "checksum mismatch between the shards and the log; scanning the rows"
            );
            if let Some(proof) = scan_layout(&shared, layout).await {
                shared.checksums.lock().record_proof(id, proof);
            }
        }
        scan_time = Instant::now() + MIN_SCAN_PAUSE.max(start_time.elapsed() * SCAN_PAUSE_FACTOR);
    }
}

/// Records the newest proof that the reports give. Returns whether they give only mismatches.
fn audit_layout(shared: &Shared, layout: &Layout) -> bool {
    let verified = shared.log.get_verified_checksums();
    let nodes: Vec<_> = shared.reports.lock().list(Instant::now()).collect();
    let copies = nodes
        .iter()
        .flat_map(|node| &node.report.copies)
        .filter(|copy| copy.layout == layout.get_id() && copy.epoch == verified.epoch);
    let mut has_mismatch = false;
    for &sample in verified.samples.iter().take(AUDITED_SAMPLE_COUNT) {
        let mut shards = vec![Vec::new(); layout.get_shard_count() as usize];
        for copy in copies.clone() {
            let mut checksums = copy.checksums.iter();
            if let Some(checksum) = checksums.find(|other| other.timestamp == sample.timestamp.0)
                && let Some(sums) = shards.get_mut(copy.shard as usize)
            {
                sums.push(checksum.rows);
            }
        }
        match audit_shards(&shards, sample.checksum.rows) {
            Audit::Proven(shard_sums) => {
                let proof = Proof {
                    epoch: verified.epoch,
                    sample,
                    shard_sums,
                };
                shared.checksums.lock().record_proof(layout.get_id(), proof);
                return false;
            }
            Audit::Mismatch => has_mismatch = true,
            Audit::Incomplete => {}
        }
    }
    has_mismatch
}

/// Subscribes only to be able to pin a past timestamp.
struct IdleListener;

impl ChangeListener for IdleListener {
    fn on_changes(&self, _batch: &ChangeBatch) {}
    fn on_reset(&self) {}
}

/// Computes the shards' checksums at the next timestamp at which a majority shares this node's rows.
async fn scan_layout(shared: &Shared, layout: Arc<Layout>) -> Option<Proof> {
    let subscription = shared.store.subscribe(Arc::new(IdleListener)).0;
    let pin_verified = async move {
        loop {
            tokio::time::sleep(AUDIT_INTERVAL).await;
            let verified = shared.log.get_verified_checksums();
            if let Some(&sample) = verified.samples.first()
                && let Some(snapshot) = subscription.pin(sample.timestamp)
            {
                return (verified.epoch, sample, snapshot);
            }
        }
    };
    let pinned = tokio::time::timeout(VERIFICATION_TIMEOUT, pin_verified).await;
    let (epoch, sample, snapshot) = pinned.ok()?;
    let scan = tokio::task::spawn_blocking(move || {
        WorkClass::Maintenance.run(|| compute_shard_sums(&snapshot, &layout))
    });
    Some(Proof {
        epoch,
        sample,
        shard_sums: scan.await.ok()?,
    })
}

/// Assigns every row again, so an error in what the publisher remembers does not repeat here.
fn compute_shard_sums(snapshot: &Snapshot, layout: &Layout) -> Vec<u64> {
    let mut sums = vec![0_u64; layout.get_shard_count() as usize];
    for table in snapshot.list_tables() {
        let collection = table.get_collection().id;
        for (_, row) in table.read_rows(table.scan_slots()) {
            let shard = layout
                .assign_row(collection, row.id, || row.vector.read())
                .get_home() as usize;
            sums[shard] = sums[shard].wrapping_add(row.compute_checksum_term(collection));
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_majority_of_copies_counts_only_if_the_shards_add_up_to_the_log() {
        for (shards, expected) in [
            ([vec![3], vec![4]], Audit::Proven(vec![3, 4])),
            ([vec![9, 3, 3], vec![4, 4]], Audit::Proven(vec![3, 4])),
            ([vec![u64::MAX], vec![8]], Audit::Proven(vec![u64::MAX, 8])),
            ([vec![9], vec![4]], Audit::Mismatch),
            ([vec![9, 3], vec![4, 4]], Audit::Mismatch),
            ([vec![9, 9, 3], vec![4, 4, 4]], Audit::Mismatch),
            ([vec![9, 3, 3], vec![]], Audit::Mismatch),
            ([vec![3, 3], vec![]], Audit::Incomplete),
        ] {
            assert_eq!(audit_shards(&shards, 7), expected, "{shards:?}");
        }
    }
}
