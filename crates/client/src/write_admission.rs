//! Refuses writes in the client while even its fastest ones are late.
//!
//! The leader limits the queue in its log, but cannot see the writes that wait in the network and in
//! its sockets. The client sees the whole delay, and its refusal costs the leader nothing. See
//! `journal/decisions/log/write-admission.md`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::write_limit::WriteLimit;

/// The leader counts as overloaded for this long after a refusal.
const OVERLOAD_PERIOD: Duration = Duration::from_secs(3);

/// Counts a write as outstanding until it is dropped.
pub(crate) struct WritePermit {
    pub admitted_at: Instant,
    _reference: Arc<()>,
}

pub(crate) struct WriteAdmission {
    limit: WriteLimit,
    created_at: Instant,
    /// When this client or a node last refused a write.
    pub refused_at: Option<Instant>,
    /// Each [`WritePermit`] holds a reference.
    outstanding: Arc<()>,
}

impl WriteAdmission {
    pub fn new(now: Instant) -> Self {
        Self {
            limit: WriteLimit::default(),
            created_at: now,
            refused_at: None,
            outstanding: Arc::default(),
        }
    }

    pub fn try_admit(&mut self, now: Instant) -> Option<WritePermit> {
        let is_admitted = self
            .limit
            .admit(now - self.created_at, self.count_outstanding());
        if !is_admitted {
            self.refused_at = Some(now);
        }
        is_admitted.then(|| WritePermit {
            admitted_at: now,
            _reference: Arc::clone(&self.outstanding),
        })
    }

    pub fn record_success(&mut self, permit: WritePermit, now: Instant) {
        let (time, latency) = (now - self.created_at, now - permit.admitted_at);
        self.limit
            .record_results(time, 1, latency, self.count_outstanding() - 1);
    }

    pub fn is_leader_overloaded(&self, now: Instant) -> bool {
        self.refused_at
            .is_some_and(|time| now - time < OVERLOAD_PERIOD)
    }

    fn count_outstanding(&self) -> usize {
        Arc::strong_count(&self.outstanding) - 1
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// The cluster completes 10 writes every millisecond, and 20 start.
    #[test]
    fn excess_writes_are_refused_until_the_overload_ends() {
        let start = Instant::now();
        let mut admission = WriteAdmission::new(start);
        let mut permits = VecDeque::new();
        let mut now = start;
        for millis in 0..3_000 {
            now = start + Duration::from_millis(millis);
            permits.extend((0..20).filter_map(|_| admission.try_admit(now)));
            for permit in permits.drain(..10) {
                admission.record_success(permit, now);
            }
        }
        assert!(permits.len() < 500, "{} are outstanding", permits.len());
        assert!(admission.is_leader_overloaded(now));

        permits.clear();
        now += OVERLOAD_PERIOD;
        permits.extend((0..1000).filter_map(|_| admission.try_admit(now)));
        assert_eq!(permits.len(), 1000);
        assert!(!admission.is_leader_overloaded(now));
    }
}
