//! Latency histograms and counters for each second of a run.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// The p99 that the workload must meet, and the latency up to which an answer is on time.
pub(crate) const LATENCY_TARGET: Duration = Duration::from_millis(50);

/// Latencies in microseconds, with a relative error below 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("2 significant digits are supported"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        for (microseconds, count) in counts {
            latencies.record_count(microseconds, count);
        }
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        latencies
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl Latencies {
    fn record_count(&mut self, microseconds: u64, count: u64) {
        self.0
            .record_n(microseconds.min(u32::MAX.into()), count)
            .expect("the histogram resizes itself");
    }

    pub fn record(&mut self, latency: Duration) {
        self.record_count(latency.as_micros() as u64, 1);
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn count_on_time(&self) -> u64 {
        self.0.count_between(0, LATENCY_TARGET.as_micros() as u64)
    }

    /// Returns zero if there are no latencies.
    pub fn get_quantile_ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }
}

/// The outcomes of the requests that were scheduled in one interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Interval {
    /// Successful searches.
    pub searches: Latencies,
    /// Acknowledged writes.
    pub writes: Latencies,
    /// Failed requests by kind and error code, such as "search NOT_READY".
    pub failures: BTreeMap<String, u64>,
    /// Failed and late requests by their cause.
    pub causes: BTreeMap<String, u64>,
    /// Successful searches by the node that served them.
    pub served_by: BTreeMap<String, u64>,
    /// The longest time from a request's scheduled send until its thread reached it.
    pub max_send_delay: Duration,
}

pub(crate) fn add_count(counts: &mut BTreeMap<String, u64>, key: &str, count: u64) {
    match counts.get_mut(key) {
        Some(total) => *total += count,
        None => drop(counts.insert(key.to_owned(), count)),
    }
}

/// Replaces each number that starts a word by `N`, so that messages of one cause are equal.
fn mask_numbers(message: &str) -> String {
    let words = message.split(' ').map(|word| {
        let text = word.trim_start_matches(['(', '"']);
        let is_number = text.starts_with(|character: char| character.is_ascii_digit());
        if is_number { "N" } else { word }
    });
    Vec::from_iter(words).join(" ")
}

impl Interval {
    /// Records a failed request. `kind` is "search" or "write".
    pub fn record_failure(&mut self, kind: &str, code: &str, message: &str) {
        let key = format!("{kind} {code}");
        add_count(&mut self.failures, &key, 1);
        add_count(
            &mut self.causes,
            &format!("{key}: {}", mask_numbers(message)),
            1,
        );
    }

    /// Records why a successful request was late, if it was. `response_time` counts from the actual
    /// send, and `latency` from the scheduled one.
    pub fn record_lateness(
        &mut self,
        kind: &str,
        latency: Duration,
        response_time: Duration,
        server: &str,
    ) {
        if response_time > LATENCY_TARGET {
            add_count(
                &mut self.causes,
                &format!("{kind} answered late by {server}"),
                1,
            );
        } else if latency > LATENCY_TARGET {
            add_count(&mut self.causes, &format!("{kind} sent late"), 1);
        }
    }

    pub fn merge_all<'a>(intervals: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        for interval in intervals {
            total.searches.merge(&interval.searches);
            total.writes.merge(&interval.writes);
            for (key, &count) in &interval.failures {
                add_count(&mut total.failures, key, count);
            }
            for (key, &count) in &interval.causes {
                add_count(&mut total.causes, key, count);
            }
            total.max_send_delay = total.max_send_delay.max(interval.max_send_delay);
            for (key, &count) in &interval.served_by {
                add_count(&mut total.served_by, key, count);
            }
        }
        total
    }

    pub fn count_failures(&self) -> u64 {
        self.failures.values().sum()
    }

    pub fn count_requests(&self) -> u64 {
        self.searches.get_count() + self.writes.get_count() + self.count_failures()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn causes_separate_refusals_slow_servers_and_late_sends() {
        let mut intervals = [Interval::default(), Interval::default()];
        let [fast, slow] = [5, 80].map(Duration::from_millis);
        intervals[0].record_failure("write", "OVERLOADED", "r1 is 120 ms behind");
        intervals[1].record_failure("write", "OVERLOADED", "r1 is 95 ms behind");
        intervals[0].record_lateness("search", fast, fast, "r0");
        intervals[0].record_lateness("search", slow, fast, "r0");
        intervals[1].record_lateness("search", slow, slow, "r2");
        let expected = [
            ("search answered late by r2", 1),
            ("search sent late", 1),
            ("write OVERLOADED: r1 is N ms behind", 2),
        ];
        let expected = expected.map(|(cause, count)| (cause.to_owned(), count));
        assert_eq!(Interval::merge_all(&intervals).causes, expected.into());
    }
}
