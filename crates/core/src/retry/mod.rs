//! When a request is sent again, for the client and for the coordinator of a search over shards.
//!
//! The caller supplies the time, the timer, the choice of a target and the transport. Retries and
//! hedges share one budget. A hedge goes only to a target that is not slow itself, so none is sent
//! when every target is slow. See `journal/decisions/clients/hedging.md`.

mod budget;
mod hedge_delay;
#[cfg(test)]
mod tests;

use std::future::poll_fn;
use std::ops::Deref;
use std::pin::Pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use smallvec::SmallVec;

use self::budget::RetryBudget;
use self::hedge_delay::HedgeDelay;

const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// A target is slow for this long after an attempt became overdue, unless it answers one in time.
const SLOW_STATE_TTL: Duration = Duration::from_millis(100);
/// The credit that hedges leave for requests to targets that have failed.
const RESERVED_CREDIT: f64 = 50.0;

/// What all requests of one sender share.
#[derive(Debug)]
pub struct RetryPolicy {
    budget: RetryBudget,
    hedge_delay: HedgeDelay,
}

impl RetryPolicy {
    /// Creates a policy with some initial credit.
    pub fn new(now: Instant) -> Self {
        Self {
            budget: RetryBudget::new(now),
            hedge_delay: HedgeDelay::default(),
        }
    }

    /// Earns the credit of one request.
    pub fn record_request(&mut self) {
        self.budget.record_request();
    }

    /// Records the latency of an answered read.
    pub fn record_latency(&mut self, latency: Duration) {
        self.hedge_delay.record_latency(latency);
    }

    /// Returns how long a read may stay unanswered before it is hedged.
    pub fn get_hedge_delay(&self) -> Duration {
        self.hedge_delay.get_delay()
    }

    /// Pays for a retry. Returns false if the budget is exhausted.
    pub fn try_admit_attempt(&mut self, now: Instant) -> bool {
        self.budget.try_withdraw(now, 0.0)
    }

    /// Does the same for a hedge.
    pub fn try_admit_hedge(&mut self, now: Instant) -> bool {
        self.budget.try_withdraw(now, RESERVED_CREDIT)
    }
}

/// Whether one target answers reads within the hedge delay.
#[derive(Debug, Default)]
pub struct TargetLatency {
    slow_until: Mutex<Option<Instant>>,
}

impl TargetLatency {
    /// Returns whether a hedge to the target would most likely be late too.
    pub fn is_slow(&self, now: Instant) -> bool {
        *self.slow_until.lock() > Some(now)
    }

    /// Records the state at `now` of an attempt whose answer was expected by `due_at`.
    fn record_attempt(&self, due_at: Instant, is_answered: bool, now: Instant) {
        let slow_until = &mut *self.slow_until.lock();
        if now >= due_at {
            *slow_until = (*slow_until).max(Some(due_at + SLOW_STATE_TTL));
        } else if is_answered {
            *slow_until = None;
        }
    }
}

/// One copy of a request.
#[derive(Debug)]
pub struct Attempt<T> {
    /// The receiver.
    pub target: T,
    sent_at: Instant,
}

/// The unanswered copies of one request, each with the future `F` of its response.
pub struct Attempts<T, F>(SmallVec<[(Attempt<T>, F); 1]>);

impl<T, F> Default for Attempts<T, F> {
    fn default() -> Self {
        Self(SmallVec::new())
    }
}

impl<T: Deref<Target: AsRef<TargetLatency>>, F: Future + Unpin> Attempts<T, F> {
    /// Adds the copy that was sent to `target` at `sent_at`.
    pub fn push(&mut self, target: T, response: F, sent_at: Instant) {
        self.0.push((Attempt { target, sent_at }, response));
    }

    /// Returns the targets, oldest attempt first.
    pub fn iter_targets(&self) -> impl ExactSizeIterator<Item = &T> {
        self.0.iter().map(|(attempt, _)| &attempt.target)
    }

    /// Cancels the attempts whose target fails `is_retained`.
    pub fn retain_targets(&mut self, mut is_retained: impl FnMut(&T) -> bool) {
        self.0.retain(|(attempt, _)| is_retained(&attempt.target));
    }

    /// Returns whether no attempt is pending.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether no further attempt may be pending at once.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_CONCURRENT_ATTEMPTS
    }

    /// Removes the first attempt to complete. Returns `None` if `timer` completes before any.
    pub async fn wait_for_response(
        &mut self,
        mut timer: Pin<&mut impl Future<Output = ()>>,
    ) -> Option<(Attempt<T>, F::Output)> {
        poll_fn(|context| {
            for index in 0..self.0.len() {
                if let Poll::Ready(output) = Pin::new(&mut self.0[index].1).poll(context) {
                    return Poll::Ready(Some((self.0.remove(index).0, output)));
                }
            }
            timer.as_mut().poll(context).map(|()| None)
        })
        .await
    }

    /// Records which targets have exceeded `delay`: those that are pending, and that of `answered`.
    pub fn record_latencies(&self, answered: Option<&Attempt<T>>, delay: Duration, now: Instant) {
        let pending = self.0.iter().map(|(attempt, _)| (attempt, false));
        for (attempt, is_answered) in pending.chain(answered.zip(Some(true))) {
            let latency: &TargetLatency = (*attempt.target).as_ref();
            latency.record_attempt(attempt.sent_at + delay, is_answered, now);
        }
    }

    /// Returns `candidate` if a read that is unanswered after `delay` should also be sent to it.
    /// `try_admit` pays for that.
    pub fn select_hedge_target(
        &self,
        candidate: Option<T>,
        delay: Duration,
        now: Instant,
        try_admit: impl FnOnce() -> bool,
    ) -> Option<T> {
        self.record_latencies(None, delay, now);
        candidate
            .filter(|target| !self.is_full() && !(**target).as_ref().is_slow(now) && try_admit())
    }
}
