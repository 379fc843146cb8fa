//! The watermark gate: a read is served only from a view that covers its requirement.
//!
//! The requirement is the higher of the token's timestamp and a commit timestamp that a quorum has
//! confirmed: within `max_staleness_ms` for a session read, and after the read's arrival for a
//! strong one. A read that the local indexes do not cover waits, is forwarded or is refused, as
//! [`decision`] says. Waiting holds an entry of a bounded queue, but no thread.
//!
//! The gate reaches the replica through [`GateSource`] and time through tokio's clock, so it runs
//! unchanged in simulations.

pub mod decision;
mod requirements;
#[cfg(test)]
mod tests;

use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tidegate_core::{Error, ErrorCode, Result, SessionToken, Timestamp, Watermark};
use tidegate_proto::OnLag;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use self::decision::{Decision, LaggingRead, SHORT_WAIT, decide};
pub use self::requirements::ReadRequirements;
use crate::counters::{Counter, Limiter, NodeMetrics};

/// The most reads that wait for the watermark at once.
pub const WAIT_QUEUE_CAPACITY: usize = 4096;
/// After a short wait has expired, the node counts as lagging for this long.
const LAG_STATE_TTL: Duration = Duration::from_millis(500);
/// How often a long wait tests the watermark. Waking a full queue at every commit would cost more
/// CPU than indexing does.
const LONG_WAIT_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// With at most this many waiting reads, all of them wake at every watermark change.
const MAX_NOTIFIED_WAITERS: usize = 256;
/// A node with a confirmation this recent is likely to get another one promptly.
const RECENT_CONFIRMATION: Duration = Duration::from_secs(1);
/// How long a read that may be forwarded waits for the leader's confirmation first.
const CONFIRMATION_WAIT: Duration = Duration::from_millis(100);
const MIN_RETRY_AFTER: Duration = Duration::from_millis(20);
const MAX_RETRY_AFTER: Duration = Duration::from_secs(1);

/// The state of a replica, as the gate needs it.
pub trait GateSource: Sync {
    /// Names the indexes that a read uses.
    type Target<'a>: Copy + Send + Sync;
    /// A snapshot at one watermark.
    type View: Send;

    /// Returns a view of `target` and its watermark, which is at least `minimum`, or else the
    /// watermark of `target`.
    fn open_view(
        &self,
        target: Self::Target<'_>,
        minimum: Timestamp,
    ) -> Result<(Self::View, Watermark), Watermark>;

    /// Returns the lowest watermark of the replica's indexes.
    fn get_watermark(&self) -> Watermark;

    /// Returns a channel that changes whenever a watermark does.
    fn subscribe_watermarks(&self) -> watch::Receiver<()>;

    /// Checks that `token` belongs to the replica's history. `NOT_READY` means that the replica
    /// cannot tell yet.
    fn check_token(&self, token: &SessionToken) -> Result<()>;

    /// Returns the lowest timestamp that is proven to be at most `max_staleness` old.
    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp>;

    /// Returns a timestamp that covers every write acknowledged before the call, or an error by
    /// `deadline`.
    fn confirm_commit_timestamp(
        &self,
        deadline: Instant,
    ) -> impl Future<Output = Result<Timestamp>> + Send;

    /// Returns whether the replica knows that neither waiting nor forwarding can help a read.
    fn is_cut_off(&self) -> bool {
        false
    }

    /// Returns a random number from 0 to 1, for jitter.
    fn draw_jitter(&self) -> f64;
}

/// A read's way through the gate.
#[derive(Debug, PartialEq, Eq)]
pub enum GateOutcome<View, Response> {
    /// Answer from this view, which is at this watermark.
    Local(View, Watermark),
    /// Another replica has answered.
    Forwarded(Response),
}

/// Why the local indexes cannot answer a read now.
#[derive(Clone, Copy, Debug)]
enum NotReadyReason {
    /// The replica has not reached the token's cluster or epoch.
    UnknownToken,
    /// No quorum has confirmed a commit timestamp recently enough.
    Unconfirmed,
    /// The indexes are behind, or are being rebuilt.
    Behind {
        watermark: Watermark,
        required: Timestamp,
    },
}

/// Admits the reads of one replica.
pub struct Gate<S> {
    source: S,
    wait_queue: Limiter,
    short_wait_expired_at: Mutex<Option<Instant>>,
    served: Counter,
    waited: Counter,
    forwarded: Counter,
    refused: Counter,
}

impl<S: GateSource> Gate<S> {
    /// Creates the gate in front of `source`.
    pub fn new(source: S) -> Self {
        Self {
            source,
            wait_queue: Limiter::new(WAIT_QUEUE_CAPACITY),
            short_wait_expired_at: Mutex::default(),
            served: Counter::default(),
            waited: Counter::default(),
            forwarded: Counter::default(),
            refused: Counter::default(),
        }
    }

    /// Returns a view that satisfies `requirements`, or another replica's answer.
    ///
    /// `forward` is called at most once, with the time that the attempt may take. If it fails with
    /// a retryable error, the read waits here.
    ///
    /// # Errors
    ///
    /// `NOT_READY`, `INVALID_TOKEN`, or the final error of the forwarded read.
    pub async fn admit<Response, Forwarded: Future<Output = Result<Response>>>(
        &self,
        requirements: &ReadRequirements,
        target: S::Target<'_>,
        forward: impl FnOnce(Duration) -> Forwarded,
    ) -> Result<GateOutcome<S::View, Response>> {
        let open_view = |minimum| self.source.open_view(target, minimum);
        if let Some((view, watermark)) = self.try_admit(requirements, open_view)? {
            return Ok(GateOutcome::Local(view, watermark));
        }
        // Boxed, so that the future of a read that does not lag stays small.
        Box::pin(self.admit_lagging(requirements, target, forward)).await
    }

    /// Admits a read that need not wait. `open_view` stands for [`GateSource::open_view`].
    pub(crate) fn try_admit<View>(
        &self,
        requirements: &ReadRequirements,
        open_view: impl FnOnce(Timestamp) -> Result<(View, Watermark), Watermark>,
    ) -> Result<Option<(View, Watermark)>> {
        let opened = self.try_open_view(requirements, open_view, None)?;
        Ok(opened.ok().inspect(|_| self.served.increment()))
    }

    pub(crate) fn get_source(&self) -> &S {
        &self.source
    }

    /// Returns the gate's counts and queue length.
    pub fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            reads_served: self.served.get(),
            reads_waited: self.waited.get(),
            reads_forwarded: self.forwarded.get(),
            reads_refused: self.refused.get(),
            wait_queue_length: self.wait_queue.get_count(),
            ..NodeMetrics::default()
        }
    }

    /// Opens a view if `requirements` are met. `confirmed` is a commit timestamp that a quorum confirmed
    /// after the read arrived.
    fn try_open_view<View>(
        &self,
        requirements: &ReadRequirements,
        open_view: impl FnOnce(Timestamp) -> Result<(View, Watermark), Watermark>,
        confirmed: Option<Timestamp>,
    ) -> Result<Result<(View, Watermark), NotReadyReason>> {
        let token = requirements.token.as_ref();
        let is_token_known = || match token.map(|token| self.source.check_token(token)) {
            Some(Err(error)) if error.code == ErrorCode::NotReady => Ok(false),
            Some(Err(error)) => Err(error),
            Some(Ok(())) | None => Ok(true),
        };
        if !is_token_known()? {
            return Ok(Err(NotReadyReason::UnknownToken));
        }
        let mut required = token.map_or(Timestamp::ZERO, SessionToken::get_timestamp);
        let floor = match confirmed {
            None if !requirements.is_strong => {
                self.source.get_freshness_floor(requirements.max_staleness)
            }
            _ => confirmed,
        };
        let Some(floor) = floor else {
            return Ok(Err(NotReadyReason::Unconfirmed));
        };
        required = required.max(floor);
        let (view, watermark) = match open_view(required) {
            Ok(opened) => opened,
            Err(watermark) => {
                return Ok(Err(NotReadyReason::Behind {
                    watermark,
                    required,
                }));
            }
        };
        assert!(
            watermark.covers(required),
            "view at {watermark} was opened for {required}"
        );
        // An epoch that invalidates the token may have begun since the first check.
        if !is_token_known()? {
            return Ok(Err(NotReadyReason::UnknownToken));
        }
        Ok(Ok((view, watermark)))
    }

    async fn admit_lagging<Response, Forwarded: Future<Output = Result<Response>>>(
        &self,
        requirements: &ReadRequirements,
        target: S::Target<'_>,
        forward: impl FnOnce(Duration) -> Forwarded,
    ) -> Result<GateOutcome<S::View, Response>> {
        let mut forward = Some(forward);
        let mut watermarks = self.source.subscribe_watermarks();
        let mut permit = None;
        let mut confirmed = None;
        // One request outlasts the steps below, since a slow link may need longer than any of them.
        let confirmation = async {
            let deadline = requirements.get_deadline();
            self.source.confirm_commit_timestamp(deadline).await.ok()
        }
        .shared();
        let mut has_tried_confirming = false;
        let mut started_at = requirements.arrived_at;
        loop {
            watermarks.mark_unchanged();
            let open_view = |minimum| self.source.open_view(target, minimum);
            let reason = match self.try_open_view(requirements, open_view, confirmed)? {
                Ok((view, watermark)) => {
                    self.waited.increment();
                    return Ok(GateOutcome::Local(view, watermark));
                }
                Err(reason) => reason,
            };
            if self.source.is_cut_off() {
                self.refused.increment();
                return Err(self.build_refusal(requirements, reason));
            }
            permit = permit.or_else(|| self.wait_queue.try_acquire());
            let is_unconfirmed = matches!(reason, NotReadyReason::Unconfirmed);
            if is_unconfirmed && permit.is_some() && !has_tried_confirming {
                has_tried_confirming = true;
                if let Some(deadline) = self.get_first_confirmation_deadline(requirements) {
                    confirmed = timeout_at(deadline, confirmation.clone())
                        .await
                        .ok()
                        .flatten();
                    // The round trip to the leader is not lag, so the short wait starts after it.
                    started_at = Instant::now().min(requirements.get_deadline());
                    continue;
                }
            }

            let now = Instant::now();
            let read = LaggingRead {
                on_lag: requirements.on_lag,
                is_forwarded: requirements.is_forwarded,
                has_tried_forwarding: forward.is_none(),
                elapsed: now - started_at,
                timeout: requirements.get_deadline() - started_at,
                expected_wait: self.estimate_wait(reason, now - started_at, now),
                can_queue: permit.is_some(),
            };
            match decide(&read) {
                Decision::Wait(duration) if is_unconfirmed && confirmation.peek().is_none() => {
                    confirmed = timeout_at(now + duration, confirmation.clone())
                        .await
                        .ok()
                        .flatten();
                }
                Decision::Wait(duration) if is_unconfirmed => {
                    confirmed = self
                        .source
                        .confirm_commit_timestamp(now + duration)
                        .await
                        .ok();
                    if confirmed.is_none() {
                        sleep_until(now + duration.min(LONG_WAIT_POLL_INTERVAL)).await;
                    }
                }
                Decision::Wait(duration) => {
                    self.wait_for_progress(&mut watermarks, now, duration).await
                }
                Decision::Forward => {
                    permit = None;
                    let forward = forward.take().expect("a read is forwarded at most once");
                    let local_coverage = async {
                        confirmed = confirmation.clone().await;
                        while self
                            .try_open_view(requirements, open_view, Some(confirmed?))
                            .ok()?
                            .is_err()
                        {
                            sleep(LONG_WAIT_POLL_INTERVAL).await;
                        }
                        Some(())
                    };
                    let answer = tokio::select! {
                        biased;
                        // Half of the time is kept for a local wait, in case no replica answers.
                        answer = forward((requirements.get_deadline() - now) / 2) => answer,
                        // The other replicas need a confirmation too, which may be no faster.
                        Some(()) = local_coverage, if is_unconfirmed && requirements.is_strong => continue,
                    };
                    match answer {
                        Err(error) if error.code.is_retryable() => {}
                        answer => {
                            self.forwarded.increment();
                            return answer.map(GateOutcome::Forwarded);
                        }
                    }
                }
                Decision::Refuse => {
                    self.refused.increment();
                    return Err(self.build_refusal(requirements, reason));
                }
            }
        }
    }

    /// Returns until when an unconfirmed read asks the leader before it is treated as lagging.
    fn get_first_confirmation_deadline(&self, requirements: &ReadRequirements) -> Option<Instant> {
        if requirements.on_lag == OnLag::Fail {
            // The confirmation is part of a strong read; for a session read it would be a wait.
            return requirements.is_strong.then(|| requirements.get_deadline());
        }
        if requirements.is_forwarded && requirements.is_strong {
            // Every replica needs a confirmation, and the forwarding node hedges a late one.
            return Some(requirements.get_deadline());
        }
        self.source.get_freshness_floor(RECENT_CONFIRMATION)?;
        Some(requirements.arrived_at + CONFIRMATION_WAIT.min(requirements.timeout / 2))
    }

    /// Estimates the time until `reason` is gone, for a read that has waited for `elapsed`.
    ///
    /// The distance between two timestamps predicts the wait only on a lagging node. On an idle
    /// one, the watermark is as old as the last tick although the next entry is about to arrive.
    fn estimate_wait(&self, reason: NotReadyReason, elapsed: Duration, now: Instant) -> Duration {
        let NotReadyReason::Behind {
            watermark,
            required,
        } = reason
        else {
            return Duration::MAX;
        };
        if watermark.covers(required) {
            // The index is catching up and serves nothing, whatever its watermark.
            return Duration::MAX;
        }
        let mut expired_at = self.short_wait_expired_at.lock();
        if elapsed >= SHORT_WAIT {
            *expired_at = Some(now);
        }
        match *expired_at {
            Some(expired_at) if now - expired_at < LAG_STATE_TTL => {
                required.saturating_duration_since(watermark.0)
            }
            _ => Duration::ZERO,
        }
    }

    /// Returns after a watermark may have changed, and at the latest after `duration`.
    async fn wait_for_progress(
        &self,
        watermarks: &mut watch::Receiver<()>,
        now: Instant,
        duration: Duration,
    ) {
        let deadline = now + duration.min(LONG_WAIT_POLL_INTERVAL);
        let is_notified =
            duration <= SHORT_WAIT || self.wait_queue.get_count() <= MAX_NOTIFIED_WAITERS;
        // The channel closes when the indexes shut down.
        if !is_notified || matches!(timeout_at(deadline, watermarks.changed()).await, Ok(Err(_))) {
            sleep_until(deadline).await;
        }
    }

    fn build_refusal(&self, requirements: &ReadRequirements, reason: NotReadyReason) -> Error {
        let mut watermark = self.source.get_watermark();
        let mut retry_after = MAX_RETRY_AFTER / 4;
        let cause = match reason {
            NotReadyReason::UnknownToken => {
                "this node has not reached the token's cluster or epoch".to_owned()
            }
            NotReadyReason::Unconfirmed if requirements.is_strong => {
                "no quorum confirmed the commit position for a strong read".to_owned()
            }
            NotReadyReason::Unconfirmed => format!(
                "no quorum has confirmed this node's state within max_staleness_ms {}",
                requirements.max_staleness.as_millis()
            ),
            NotReadyReason::Behind {
                watermark: target_watermark,
                required,
            } => {
                watermark = target_watermark;
                retry_after = required.saturating_duration_since(watermark.0);
                format!(
                    "the indexes at watermark {watermark} do not serve timestamp {required} yet"
                )
            }
        };
        let retry_after = retry_after
            .clamp(MIN_RETRY_AFTER, MAX_RETRY_AFTER)
            .mul_f64(0.5 + self.source.draw_jitter());
        Error::new(
            ErrorCode::NotReady,
            format!("{cause} (timeout_ms {})", requirements.timeout.as_millis()),
        )
        .with_watermark(watermark)
        .with_retry_after_ms(retry_after.as_millis() as u32)
    }
}
