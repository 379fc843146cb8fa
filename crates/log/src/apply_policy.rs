//! Decides whether entries are applied on the log's thread or on a thread of their own.
//!
//! The hand-off costs two wake-ups, which take longer than a small entry does on an idle or a busy
//! machine. But the log's thread also sends the heartbeats, so it gets only work of bounded size,
//! and none for a while after the store was slow. See `journal/decisions/log/write-latency.md`.

use std::time::Duration;

use openraft::EntryPayload;
use tidegate_core::Command;

use crate::raft_types::{Entry, Proposal, estimate_entry_size};

const MAX_INLINE_BYTES: usize = 128 << 10;
const SLOW_APPLY_TIME: Duration = Duration::from_millis(5);
const SUSPENSION: Duration = Duration::from_secs(1);

/// All times are on the boot clock.
#[derive(Default)]
pub(crate) struct ApplyPolicy {
    suspended_until: Duration,
}

impl ApplyPolicy {
    pub(crate) fn is_inline<'a>(
        &self,
        now: Duration,
        mut entries: impl Iterator<Item = &'a Entry> + Clone,
    ) -> bool {
        now >= self.suspended_until
            && entries.clone().map(estimate_entry_size).sum::<usize>() <= MAX_INLINE_BYTES
            && entries.all(|entry| match &entry.payload {
                EntryPayload::Normal(Proposal::Commands { batch, .. }) => {
                    // A filter scans its collection, an update copies a vector, and a drop frees all rows.
                    batch.iter().all(Command::is_plain_write)
                }
                _ => true,
            })
    }

    pub(crate) fn record_apply(&mut self, started_at: Duration, finished_at: Duration) {
        if finished_at > started_at + SLOW_APPLY_TIME {
            self.suspended_until = finished_at + SUSPENSION;
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Timestamp;
    use tidegate_core::command::{Operation, RowChanges, Upsert, Write};

    use super::*;
    use crate::batch::{BatchPart, join_parts};
    use crate::raft_types::make_log_id;

    fn create_entry(operation: Operation<'_>) -> Entry {
        let command = Command {
            request_id: None,
            collection: "notes",
            operation,
        };
        Entry {
            log_id: make_log_id(1, 1),
            payload: EntryPayload::Normal(Proposal::Commands {
                timestamp: Timestamp(1),
                batch: join_parts([BatchPart::Command(command.encode().into())].iter()),
            }),
        }
    }

    fn create_upsert_entry() -> Entry {
        create_entry(Operation::from_write(Write {
            upserts: [Upsert::new("a", &[1.0; 64], "{}")].into(),
            ..Write::default()
        }))
    }

    #[test]
    fn only_a_few_plain_writes_are_applied_inline() {
        let is_inline =
            |entries: &[Entry]| ApplyPolicy::default().is_inline(Duration::ZERO, entries.iter());
        let delete_by_filter = create_entry(Operation::ChangeRows(RowChanges {
            delete_filter: Some("{}"),
            ..RowChanges::default()
        }));
        assert!(is_inline(&vec![create_upsert_entry(); 10]));
        assert!(!is_inline(&vec![create_upsert_entry(); 1000]));
        assert!(!is_inline(&[create_upsert_entry(), delete_by_filter]));
        assert!(!is_inline(&[create_entry(Operation::DropCollection)]));
    }

    #[test]
    fn a_slow_apply_suspends_inline_applying() {
        let (mut policy, entries) = (ApplyPolicy::default(), [create_upsert_entry()]);
        let now = 2 * SLOW_APPLY_TIME;
        policy.record_apply(now - SLOW_APPLY_TIME, now);
        assert!(policy.is_inline(now, entries.iter()));
        policy.record_apply(Duration::ZERO, now);
        assert!(!policy.is_inline(now, entries.iter()));
        assert!(policy.is_inline(now + SUSPENSION, entries.iter()));
    }
}
