//! Enforces the `limits` of a key on the requests that this node receives.
//!
//! A request is admitted while the key is below its limit, and then counts in full. So no request is too
//! large for a limit, and a batch gains nothing over single requests.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tidegate_core::validation::quote;
use tidegate_core::{Error, Result};
use tidegate_log::host::read_boot_time;
use tidegate_proto::{RequestLimits, request};

/// An idle key may send the writes of this much time at once.
const WRITE_BURST_DURATION: Duration = Duration::from_secs(1);
const READ_RETRY_AFTER_MS: std::ops::Range<u32> = 10..50;

/// One limit of a key.
pub(crate) struct Limit {
    pub name: &'static str,
    value: u32,
    pub refusal_count: AtomicU64,
    /// The number of running reads, or the nanoseconds on the boot clock at which the rate has paid for
    /// the admitted writes.
    usage: AtomicU64,
}

impl Limit {
    fn new(name: &'static str, value: u32) -> Self {
        Self {
            name,
            value,
            refusal_count: AtomicU64::new(0),
            usage: AtomicU64::new(0),
        }
    }

    fn update_usage(&self, update: impl FnMut(u64) -> Option<u64>) -> Result<u64, u64> {
        (self.usage).fetch_update(Ordering::Relaxed, Ordering::Relaxed, update)
    }
}

/// The limits of one key, with their usage.
pub(crate) struct KeyQuota {
    key_name: String,
    reads: Option<Arc<Limit>>,
    writes: Option<Limit>,
}

/// Counts reads toward `concurrent_reads` until it is dropped.
pub(crate) struct ReadPermit {
    limit: Arc<Limit>,
    read_count: u64,
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        (self.limit.usage).fetch_sub(self.read_count, Ordering::Relaxed);
    }
}

impl KeyQuota {
    pub(super) fn new(key_name: &str, limits: RequestLimits) -> Self {
        Self {
            key_name: key_name.to_owned(),
            reads: (limits.concurrent_reads)
                .map(|value| Limit::new("concurrent_reads", value).into()),
            writes: (limits.writes_per_second).map(|value| Limit::new("writes_per_second", value)),
        }
    }

    pub(crate) fn iter_limits(&self) -> impl Iterator<Item = &Limit> {
        self.reads.as_deref().into_iter().chain(&self.writes)
    }

    /// Counts `request`, or returns `OVERLOADED`. The caller keeps the permit until the response.
    pub(super) fn admit_request(&self, request: &mut request::Body) -> Result<Option<ReadPermit>> {
        let write_count = match request {
            request::Body::BatchSearch(batch) => return self.admit_reads(batch.searches.len()),
            request::Body::Write(write) => {
                let conditional_count = write
                    .delete_if
                    .as_ref()
                    .map_or(0, |delete| delete.ids.len());
                write.upserts.len() + write.updates.len() + write.deletes.len() + conditional_count
            }
            _ if request.is_read() => return self.admit_reads(1),
            _ => match request.get_write_options_mut() {
                Some(_) => 1,
                None => return Ok(None),
            },
        };
        self.admit_writes(write_count, read_boot_time())
            .map(|()| None)
    }

    pub(crate) fn admit_reads(&self, read_count: usize) -> Result<Option<ReadPermit>> {
        let Some(limit) = &self.reads else {
            return Ok(None);
        };
        let read_count = read_count.max(1) as u64;
        limit
            .update_usage(|count| (count < limit.value.into()).then_some(count + read_count))
            .map_err(|_| self.refuse_request(limit, rand::random_range(READ_RETRY_AFTER_MS)))?;
        let limit = Arc::clone(limit);
        Ok(Some(ReadPermit { limit, read_count }))
    }

    /// This is the generic cell rate algorithm.
    fn admit_writes(&self, write_count: usize, now: Duration) -> Result<()> {
        let Some(limit) = &self.writes else {
            return Ok(());
        };
        let interval = Duration::from_secs(1) / limit.value;
        let latest_time = now + WRITE_BURST_DURATION - interval;
        let add_writes = |paid_nanos| {
            let paid_time = Duration::from_nanos(paid_nanos).max(now);
            let next_time = paid_time + interval * write_count.max(1) as u32;
            (paid_time <= latest_time).then_some(next_time.as_nanos() as u64)
        };
        limit
            .update_usage(add_writes)
            .map(drop)
            .map_err(|paid_nanos| {
                let delay = Duration::from_nanos(paid_nanos) - latest_time;
                self.refuse_request(
                    limit,
                    u32::try_from(delay.as_millis() + 1).unwrap_or(u32::MAX),
                )
            })
    }

    fn refuse_request(&self, limit: &Limit, retry_after_ms: u32) -> Error {
        limit.refusal_count.fetch_add(1, Ordering::Relaxed);
        let message = format!(
            "API key {} has reached its limits.{} of {} on this node",
            quote(&self.key_name),
            limit.name,
            limit.value
        );
        Error::overloaded(message, retry_after_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_quota(value: u32) -> KeyQuota {
        let limits = RequestLimits {
            concurrent_reads: Some(value),
            writes_per_second: Some(value),
        };
        KeyQuota::new("acme", limits)
    }

    #[test]
    fn a_read_counts_until_its_permit_is_dropped_and_a_batch_counts_in_full() {
        let quota = create_quota(3);
        let [single, batch] = [1, 5].map(|count| quota.admit_reads(count).unwrap());
        drop(single);
        assert!(quota.admit_reads(1).is_err());
        drop(batch);
        let permits = [(); 4].map(|()| quota.admit_reads(1));
        assert_eq!(
            permits.map(|permit| permit.is_ok()),
            [true, true, true, false]
        );
    }

    #[test]
    fn writes_get_the_rate_and_a_burst_of_one_second_whatever_their_size() {
        for row_count in [1, 4, 500] {
            let quota = create_quota(100);
            let times = (5_000..65_000).map(Duration::from_millis);
            let results = times.map(|now| quota.admit_writes(row_count, now));
            let admitted_count = row_count * results.filter(Result::is_ok).count();
            assert!(
                admitted_count.abs_diff(6_100) <= row_count,
                "{admitted_count}"
            );
        }
    }

    #[test]
    fn each_id_of_a_conditional_delete_counts_as_a_write() {
        let delete_if = tidegate_proto::ConditionalDelete {
            ids: vec![String::new(); 100_000],
            ..Default::default()
        };
        let request = &mut request::Body::Write(tidegate_proto::WriteRequest {
            delete_if: Some(delete_if),
            ..Default::default()
        });
        let quota = create_quota(10);
        assert!(quota.admit_request(request).is_ok() && quota.admit_request(request).is_err());
    }

    #[test]
    fn a_write_is_admitted_after_the_hint_of_its_refusal() {
        let (quota, now) = (create_quota(10), Duration::from_secs(100));
        quota.admit_writes(50, now).unwrap();
        let retry_after_ms = quota
            .admit_writes(1, now)
            .unwrap_err()
            .retry_after_ms
            .unwrap();
        let retry_time = now + Duration::from_millis(retry_after_ms.into());
        assert!(
            quota
                .admit_writes(1, retry_time - Duration::from_millis(2))
                .is_err()
        );
        quota.admit_writes(1, retry_time).unwrap();
    }
}
