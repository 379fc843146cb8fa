//! The budget that retries and hedges share, which keeps them from multiplying an overload.

use std::time::Instant;

/// Extra attempts earned by each request.
const CREDIT_PER_REQUEST: f64 = 0.1;
/// Extra attempts earned per second, so that a lightly used client can retry.
const CREDIT_PER_SECOND: f64 = 20.0;
const INITIAL_CREDIT: f64 = 100.0;
/// Covers the requests in flight to a zone when it fails at 150,000 requests per second.
const MAX_CREDIT: f64 = 10_000.0;

/// Allows extra attempts for a tenth of the requests.
#[derive(Debug)]
pub struct RetryBudget {
    credit: f64,
    refilled_at: Instant,
}

impl RetryBudget {
    /// Creates a budget with some initial credit.
    pub fn new(now: Instant) -> Self {
        Self {
            credit: INITIAL_CREDIT,
            refilled_at: now,
        }
    }

    /// Earns the credit of one request.
    pub fn record_request(&mut self) {
        self.credit = (self.credit + CREDIT_PER_REQUEST).min(MAX_CREDIT);
    }

    /// Pays for one extra attempt. Returns false if less than `reserved_credit` would remain.
    pub fn try_withdraw(&mut self, now: Instant, reserved_credit: f64) -> bool {
        let refill = (now - self.refilled_at).as_secs_f64() * CREDIT_PER_SECOND;
        self.refilled_at = self.refilled_at.max(now);
        self.credit = self.credit.max((self.credit + refill).min(INITIAL_CREDIT));
        let has_credit = self.credit >= reserved_credit + 1.0;
        if has_credit {
            self.credit -= 1.0;
        }
        has_credit
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn extra_attempts_are_limited_to_a_tenth_of_the_requests() {
        let now = Instant::now();
        let mut budget = RetryBudget::new(now);
        let retry_count = (0..100_000)
            .filter(|_| {
                budget.record_request();
                budget.try_withdraw(now, 0.0)
            })
            .count();
        assert!((10_000..=10_100).contains(&retry_count), "{retry_count}");
    }

    #[test]
    fn exhausted_budget_refills_with_time() {
        let now = Instant::now();
        let mut budget = RetryBudget::new(now);
        while budget.try_withdraw(now, 0.0) {}
        assert!(budget.try_withdraw(now + Duration::from_millis(100), 0.0));
    }
}
