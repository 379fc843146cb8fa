//! Drives one request to its result through retries, hedges and failover.
//!
//! | Event | Read | Write | Uses the budget |
//! |---|---|---|---|
//! | Connection lost or refused | Another node | Another node | No |
//! | No answer | Hedge on a node that is not slow | Copy to a new leader, unless a slow upload will end in time | Reads only |
//! | `NOT_READY` | Another node | | Yes |
//! | `OVERLOADED` | Another node, then after the hint | Retry after the hint | Yes |
//! | `UNAVAILABLE`, `OUTCOME_UNKNOWN` | Another node | Retry after a backoff | Reads only |
//!
//! All copies of a write that may apply carry one `request_id`, so at most one does. Once a copy may have
//! applied, no error that implies "not applied" is returned.

use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tidegate_core::retry::Attempts;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::Operation;

use crate::cluster::{Cluster, Node, NodeList, RequestKind};
use crate::repeats::is_credential_refusal;
use crate::upload::MAX_REPORT_GAP;
use crate::write_admission::WritePermit;
use crate::{PendingResponse, Route};

/// Time after the deadline in which a node's own timeout error can still arrive.
const RESPONSE_GRACE: Duration = Duration::from_millis(100);
/// An unanswered write first checks for a new leader after this time.
const FIRST_FAILOVER_CHECK_DELAY: Duration = Duration::from_millis(30);
/// It then checks at a sixteenth of its age, within this range.
const FAILOVER_CHECK_INTERVALS: (Duration, Duration) =
    (Duration::from_millis(5), Duration::from_millis(100));
const RESUMPTION_CHECK_INTERVAL: Duration = Duration::from_millis(1);
const INITIAL_BACKOFF: Duration = Duration::from_millis(20);
const WRITE_ADMISSION_DELAY: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_millis(320);
/// One more than the usual limit, for a read whose other attempts are all on silent nodes. It is
/// exceeded only once those are unreachable.
const MAX_READ_ATTEMPTS: usize = 4;
const MAX_TRANSFER_STALL: Duration = Duration::from_secs(1);
/// A younger download's rate may be that of an initial burst, so it is not compared.
const MIN_RATE_SAMPLE_TIME: Duration = Duration::from_millis(50);

/// The node of an attempt, whose `reads_in_flight` counts it if it is routed like a read.
struct Target {
    node: Arc<Node>,
    is_counted: bool,
    /// The id of the attempt on the node's connection, once it is sent.
    attempt_id: Option<u64>,
}

impl Deref for Target {
    type Target = Node;

    fn deref(&self) -> &Node {
        &self.node
    }
}

impl Drop for Target {
    fn drop(&mut self) {
        if self.is_counted {
            self.node.reads_in_flight.fetch_sub(1, Ordering::Relaxed);
        }
    }
}

/// What to send, where, and for how long.
pub(crate) struct CallSettings<'a, O> {
    pub route: &'a Route,
    pub kind: RequestKind,
    pub timeout_ms: u32,
    /// Stores the remaining time in a copy of the request.
    pub set_timeout_ms: fn(&mut O, u32),
    /// Called before a retry if no earlier copy can apply.
    pub renew_request_id: Option<&'a (dyn Fn(&mut O) + Sync)>,
}

pub(crate) struct Call<'a, O> {
    cluster: &'a Mutex<Cluster>,
    request: O,
    settings: CallSettings<'a, O>,
    started_at: Instant,
    deadline: Instant,
    attempts: Attempts<Target, PendingResponse<O>>,
    /// Nodes that the next attempt avoids.
    tried_nodes: NodeList,
    /// From when a hedge may go to a node that has refused this read.
    repeat_time: Option<Instant>,
    /// From when a write that got `OVERLOADED` may send a copy beside its pending ones.
    overload_end_time: Option<Instant>,
    backoff: Duration,
    last_error: Option<Error>,
    has_uncertain_attempt: bool,
    is_deadline_strict: bool,
}

impl<'a, O: Operation> Call<'a, O> {
    pub fn new(cluster: &'a Mutex<Cluster>, request: O, settings: CallSettings<'a, O>) -> Self {
        let started_at = Instant::now();
        Self {
            cluster,
            request,
            started_at,
            deadline: started_at + Duration::from_millis(settings.timeout_ms.into()),
            settings,
            attempts: Attempts::default(),
            tried_nodes: NodeList::new(),
            repeat_time: None,
            overload_end_time: None,
            backoff: INITIAL_BACKOFF,
            last_error: None,
            is_deadline_strict: true,
            has_uncertain_attempt: false,
        }
    }

    /// Leaves the timeout of every copy as it is, and lets those that are running outlast the deadline.
    pub fn relax_deadline(&mut self) {
        self.is_deadline_strict = false;
        self.settings.set_timeout_ms = |_, _| {};
    }

    /// Returns the first final response to the pending attempts, unless their nodes stop answering.
    async fn finish_attempts(mut self) -> Result<O::Response> {
        while !self.attempts.is_empty() {
            let nodes: NodeList = self
                .attempts
                .iter_targets()
                .map(|target| Arc::clone(&target.node))
                .collect();
            let silences = Vec::from_iter(
                nodes
                    .iter()
                    .map(|node| node.connection.wait_for_silence(Duration::ZERO)),
            );
            let silence = pin!(join_all(silences).map(drop));
            match self.attempts.wait_for_response(silence).await {
                Some((_, Err(error))) if error.code.is_retryable() => {
                    self.has_uncertain_attempt |= error.code == ErrorCode::OutcomeUnknown;
                    self.last_error = Some(error);
                }
                Some((_, result)) => return result.map_err(|error| self.convert_refusal(error)),
                None => break,
            }
        }
        Err(self.into_error())
    }

    pub async fn run(mut self) -> Result<O::Response> {
        let write_permit = match self.is_read() {
            true => None,
            false => Some(self.admit_write().await?),
        };
        let start = write_permit
            .as_ref()
            .map_or(self.started_at, |permit| permit.admitted_at);
        let check_time = self.send_first_attempt(start).await?;
        let mut timer = pin!(tokio::time::sleep_until(self.limit_wait(check_time)));
        loop {
            let event = self.attempts.wait_for_response(timer.as_mut()).await;
            let now = Instant::now();
            let next_time = match event {
                Some((attempt, Ok(response))) => {
                    if let Some(permit) = write_permit {
                        self.cluster
                            .lock()
                            .write_admission
                            .record_success(permit, now);
                    }
                    if self.is_read() {
                        attempt.target.record_answer(now);
                        let policy = &mut self.cluster.lock().retry_policy;
                        self.attempts.record_latencies(
                            Some(&attempt),
                            policy.get_hedge_delay(),
                            now,
                        );
                        policy.record_latency(now - self.started_at);
                    }
                    return Ok(response);
                }
                Some((attempt, Err(error)))
                    if self.may_be_foreign_refusal(&attempt.target, &error) =>
                {
                    let url = attempt.target.connection.get_url();
                    let error = Error::unavailable(format!("cannot connect to {url}: {error}"));
                    self.handle_failure(&attempt.target, error, now)
                }
                Some((_, Err(error))) if !error.code.is_retryable() => {
                    return Err(self.convert_refusal(error));
                }
                Some((attempt, Err(error))) => self.handle_failure(&attempt.target, error, now),
                None if now >= self.deadline && !self.is_deadline_strict => {
                    // Boxed, so that the future of an ordinary call stays small.
                    return Box::pin(self.finish_attempts()).await;
                }
                None if now >= self.deadline => None,
                None => Some(self.send_next_attempt(now)).filter(|_| !self.attempts.is_empty()),
            };
            match next_time {
                Some(time) => timer.as_mut().reset(self.limit_wait(time)),
                None => return Err(self.into_error()),
            }
        }
    }

    fn is_read(&self) -> bool {
        self.settings.kind != RequestKind::Write
    }

    fn may_have_applied(&self) -> bool {
        self.has_uncertain_attempt || !self.attempts.is_empty()
    }

    /// Returns whether `node` refused the key before it showed its cluster, and another may accept it.
    fn may_be_foreign_refusal(&self, node: &Node, error: &Error) -> bool {
        !error.code.is_retryable()
            && node.connection.get_connect_error_code() == Some(error.code)
            && !matches!(self.settings.route, Route::Only(_))
            && !self.cluster.lock().is_key_refused()
    }

    fn limit_wait(&self, time: Instant) -> tokio::time::Instant {
        let is_before_deadline = time + Duration::from_millis(2) < self.deadline;
        let final_time = self.deadline + RESPONSE_GRACE;
        if is_before_deadline { time } else { final_time }.into()
    }

    fn select_node(&self, cluster: &mut Cluster, now: Instant) -> Option<Target> {
        self.select_node_except(&self.tried_nodes, cluster, now)
    }

    fn select_node_except(
        &self,
        excluded: &[Arc<Node>],
        cluster: &mut Cluster,
        now: Instant,
    ) -> Option<Target> {
        let node = cluster.select_node(self.settings.kind, self.settings.route, excluded, now)?;
        let is_counted = self.is_read() || *self.settings.route == Route::Balanced;
        node.reads_in_flight
            .fetch_add(is_counted.into(), Ordering::Relaxed);
        Some(Target {
            node,
            is_counted,
            attempt_id: None,
        })
    }

    /// If a node pauses during a transfer, the next attempt still has most of the timeout.
    fn get_stall_limit(&self) -> Duration {
        MAX_TRANSFER_STALL.min((self.deadline - self.started_at) / 4)
    }

    /// Returns whether a pending attempt is arriving slowly, but leaves a tenth of the timeout for
    /// the commit. A copy might share its link.
    fn has_timely_upload(&self, now: Instant) -> bool {
        let available_time =
            (self.deadline - now).saturating_sub((self.deadline - self.started_at) / 10);
        self.attempts.iter_targets().any(|target| {
            let estimate_time = |id| target.connection.estimate_upload_time(id);
            target.connection.is_uploading(self.get_stall_limit(), now)
                && target
                    .attempt_id
                    .and_then(estimate_time)
                    .is_some_and(|time| time < available_time)
        })
    }

    /// Returns whether `target` is as busy with a slow upload as a pending attempt's node is.
    fn is_equally_congested(&self, target: &Target, now: Instant) -> bool {
        let is_uploading = |target: &Target| target.connection.is_uploading(MAX_REPORT_GAP, now);
        is_uploading(target) && self.attempts.iter_targets().any(is_uploading)
    }

    /// Cancels duplicate downloads. Returns whether one will end before the deadline.
    fn keep_fastest_download(&mut self, now: Instant) -> bool {
        let stall_limit = self.get_stall_limit();
        let estimate_end = |target: &Target| {
            let download = target.connection.get_download()?;
            let is_active =
                Some(download.id) == target.attempt_id && now < download.received_at + stall_limit;
            let end_time = now + download.estimate_remaining_time(now);
            is_active.then(|| (end_time, download.started_at, Arc::clone(&target.node)))
        };
        let mut downloads = Vec::from_iter(self.attempts.iter_targets().filter_map(estimate_end));
        let meets_deadline = downloads
            .iter()
            .any(|&(end_time, ..)| end_time < self.deadline);
        downloads.retain(|&(_, started_at, _)| now >= started_at + MIN_RATE_SAMPLE_TIME);
        downloads.sort_by_key(|&(end_time, ..)| end_time);
        for (.., node) in downloads.iter().skip(1) {
            self.attempts
                .retain_targets(|target| !Arc::ptr_eq(&target.node, node));
            // If they shared a link, the remaining download needs this time to show its full rate.
            self.repeat_time = Some(now + stall_limit);
        }
        meets_deadline
    }

    fn select_hedge_target(&mut self, cluster: &mut Cluster, now: Instant) -> Option<Target> {
        if self.keep_fastest_download(now) {
            return None;
        }
        let delay = cluster.retry_policy.get_hedge_delay();
        // On a node that keeps answering, the read is long, is next in a queue, or waits for a write or
        // a shard. Another node would most likely answer later, so the hedge waits twice as long.
        let is_progressing = |target: &Target| target.has_answered_after(now - delay / 2);
        if now < self.started_at + 2 * delay && self.attempts.iter_targets().all(is_progressing) {
            return None;
        }
        let excluded = cluster.iter_slow_nodes(now).chain(&self.tried_nodes);
        let excluded: NodeList = excluded.cloned().collect();
        let candidate = self.select_node_except(&excluded, cluster, now);
        let is_full = self.attempts.is_full();
        let candidate = candidate.filter(|target| {
            let mut pending = self.attempts.iter_targets();
            let may_answer = match pending.len() < MAX_READ_ATTEMPTS {
                true => Cluster::is_serving,
                false => Cluster::is_reachable,
            };
            !is_full
                || (cluster.is_serving(&target.node)
                    && !pending.any(|target| may_answer(cluster, &target.node)))
        });
        if candidate.is_none() && self.repeat_time.take_if(|time| *time <= now).is_some() {
            // The pending attempts may be on paused nodes.
            self.forget_ended_attempts();
            self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        }
        let mut try_admit = || cluster.retry_policy.try_admit_hedge(now);
        if is_full {
            return candidate.filter(|_| try_admit());
        }
        self.attempts
            .select_hedge_target(candidate, delay, now, try_admit)
    }

    fn forget_ended_attempts(&mut self) {
        let pending = self.attempts.iter_targets().map(|target| &target.node);
        self.tried_nodes = pending.cloned().collect();
    }

    fn get_check_delay(&self, cluster: &Cluster) -> Duration {
        if self.is_read() {
            cluster.retry_policy.get_hedge_delay()
                * self.attempts.iter_targets().len().max(1) as u32
        } else if self.attempts.is_empty() {
            // A retry goes to a node that forwards it, so an early copy would only add load.
            match self.last_error {
                Some(_) => FAILOVER_CHECK_INTERVALS.1,
                None => FIRST_FAILOVER_CHECK_DELAY,
            }
        } else {
            let (shortest, longest) = FAILOVER_CHECK_INTERVALS;
            (self.started_at.elapsed() / 16).clamp(shortest, longest)
        }
    }

    fn send_to(&mut self, mut target: Target, request: O, now: Instant) {
        self.tried_nodes.push(Arc::clone(&target.node));
        let node_id = match self.settings.route {
            Route::Only(node_id) => Some(node_id.clone()),
            _ => None,
        };
        let response = target.connection.call_node(request, node_id);
        self.overload_end_time = None;
        target.attempt_id = Some(response.id);
        self.attempts.push(target, response, now);
    }

    /// Retries a refusal like one from a node: after a delay, and within the budget.
    async fn admit_write(&mut self) -> Result<WritePermit> {
        let mut now = self.started_at;
        loop {
            {
                let mut cluster = self.cluster.lock();
                if let Some(permit) = cluster.write_admission.try_admit(now) {
                    return Ok(permit);
                }
                if now + WRITE_ADMISSION_DELAY >= self.deadline
                    || !cluster.retry_policy.try_admit_attempt(now)
                {
                    return Err(Error::overloaded(
                        "this client's writes start faster than the cluster commits them",
                        WRITE_ADMISSION_DELAY.as_millis() as u32,
                    ));
                }
            }
            tokio::time::sleep(WRITE_ADMISSION_DELAY).await;
            now = Instant::now();
            let remaining_ms = (self.deadline - now).as_millis().max(1) as u32;
            (self.settings.set_timeout_ms)(&mut self.request, remaining_ms);
        }
    }

    /// Returns the time of the next check.
    async fn send_first_attempt(&mut self, start: Instant) -> Result<Instant> {
        let mut now = start;
        loop {
            let (node, check_delay, is_resuming) = {
                let mut cluster = self.cluster.lock();
                if now == start {
                    cluster.retry_policy.record_request();
                    cluster.statistics.requests += 1;
                }
                let node = self.select_node(&mut cluster, now);
                let is_resuming = node.is_none() && cluster.is_resuming(now);
                (node, self.get_check_delay(&cluster), is_resuming)
            };
            if let Some(node) = node {
                self.send_to(node, self.request.clone(), now);
                return Ok(now + check_delay);
            }
            if !is_resuming || now >= self.deadline {
                return Err(self.create_no_node_error());
            }
            tokio::time::sleep(RESUMPTION_CHECK_INTERVAL).await;
            now = Instant::now();
        }
    }

    fn create_no_node_error(&self) -> Error {
        match (self.settings.kind, self.settings.route) {
            (RequestKind::ForwardedRead(_), _) => Error::overloaded(
                "no node that covers the token has forwarding credit",
                INITIAL_BACKOFF.as_millis() as u32,
            ),
            (_, Route::Only(node_id)) => {
                Error::unavailable(format!("no member has node id {}", quote(node_id)))
            }
            _ => Error::unavailable("every member is blocked"),
        }
    }

    /// Sends a retry if nothing is pending, and otherwise a hedge or a failover copy if one is
    /// justified. Returns the time of the next check.
    fn send_next_attempt(&mut self, now: Instant) -> Instant {
        let mut cluster = self.cluster.lock();
        let is_retry = self.attempts.is_empty();
        if !self.is_read() {
            self.forget_ended_attempts();
        }
        let node = if is_retry {
            cluster.statistics.retries += 1;
            self.select_node(&mut cluster, now).or_else(|| {
                self.tried_nodes.clear();
                self.select_node(&mut cluster, now)
            })
        } else if self.is_read() {
            self.select_hedge_target(&mut cluster, now)
        } else if cluster.should_fail_over(self.settings.route, &self.tried_nodes, now)
            && !self.has_timely_upload(now)
            && self.overload_end_time.is_none_or(|time| time <= now)
        {
            let node = self.select_node(&mut cluster, now);
            let node = node.filter(|target| !self.is_equally_congested(target, now));
            // The limit on attempts must not leave the write on paused nodes.
            node.filter(|target| {
                !self.attempts.is_full()
                    || cluster.is_leader(&target.node)
                    || (cluster.is_serving(&target.node)
                        && !self
                            .tried_nodes
                            .iter()
                            .any(|node| cluster.is_reachable(node)))
            })
            .filter(|_| {
                self.overload_end_time.is_none() || cluster.retry_policy.try_admit_attempt(now)
            })
        } else {
            None
        };
        cluster.statistics.hedges += u64::from(!is_retry && node.is_some());
        let check_delay = self.get_check_delay(&cluster);
        drop(cluster);
        if let Some(renew_request_id) = self.settings.renew_request_id
            && !self.may_have_applied()
        {
            renew_request_id(&mut self.request);
        }
        if let Some(node) = node {
            let mut request = self.request.clone();
            let remaining_ms = (self.deadline - now).as_millis().max(1) as u32;
            (self.settings.set_timeout_ms)(&mut request, remaining_ms);
            self.send_to(node, request, now);
        }
        now + check_delay
    }

    /// Returns the time of the next attempt or check, or `None` if the call has failed.
    fn handle_failure(&mut self, node: &Node, error: Error, now: Instant) -> Option<Instant> {
        let (code, retry_after_ms) = (error.code, error.retry_after_ms);
        let is_disconnected = node.connection.get_health().report.is_none();
        self.has_uncertain_attempt |= code == ErrorCode::OutcomeUnknown;
        // A node's answer explains more than a later connection failure.
        if !is_disconnected || self.last_error.is_none() {
            self.last_error = Some(error);
        }
        let mut cluster = self.cluster.lock();
        if is_disconnected {
            cluster.invalidate_router();
        }
        if code == ErrorCode::Overloaded && !self.is_read() {
            cluster.write_admission.refused_at = Some(now);
        }
        let hint = Duration::from_millis(retry_after_ms.unwrap_or(0).into());
        let backoff = hint.max(self.backoff.mul_f32(rand::random_range(0.5..1.0)));
        if !is_disconnected {
            self.repeat_time = Some(now + backoff);
        }
        if !self.attempts.is_empty() {
            if code == ErrorCode::Overloaded && !self.is_read() {
                self.overload_end_time = Some(now + backoff);
                self.backoff = MAX_BACKOFF.min(self.backoff * 2);
            }
            return Some(now + self.get_check_delay(&cluster));
        }

        let is_first_failure = self.backoff == INITIAL_BACKOFF;
        let can_switch_node = !matches!(self.settings.route, Route::Only(_))
            && (self.is_read() || is_disconnected)
            && (code != ErrorCode::Overloaded || cluster.has_untried_node(&self.tried_nodes));
        let delay = if is_first_failure && can_switch_node {
            Duration::ZERO
        } else {
            backoff
        };
        self.backoff = MAX_BACKOFF.min(self.backoff * 2);
        // A write without a leader and a request to a dead node put no load on the cluster.
        let is_free = is_disconnected || (!self.is_read() && code != ErrorCode::Overloaded);
        (now + delay < self.deadline && (is_free || cluster.retry_policy.try_admit_attempt(now)))
            .then_some(now + delay)
    }

    /// A node that refuses the credentials or the token says nothing about other copies. Nor does an
    /// expired `request_id`: a clock can jump between two copies.
    fn convert_refusal(&self, error: Error) -> Error {
        if is_credential_refusal(&error) || error.code == ErrorCode::RequestExpired {
            self.account_for_other_copies(error)
        } else {
            error
        }
    }

    /// Replaces `error` with `OUTCOME_UNKNOWN` if another copy of the write may have applied.
    fn account_for_other_copies(&self, error: Error) -> Error {
        if self.is_read() || !self.may_have_applied() {
            return error;
        }
        convert_to_unknown_outcome(&error)
    }

    fn into_error(mut self) -> Error {
        let is_read = self.is_read();
        let error = match (self.attempts.iter_targets().next(), self.last_error.take()) {
            (None, Some(error)) => error,
            (Some(_), Some(error)) if is_read && error.code == ErrorCode::NotReady => error,
            (attempt, last_error) => Error::outcome_unknown(format!(
                "no response from {} within timeout_ms {}{}",
                attempt.map_or("any node", |target| target.connection.get_url()),
                self.settings.timeout_ms,
                last_error.map_or_else(String::new, |error| {
                    format!("; an earlier attempt got {error}")
                })
            )),
        };
        match error.code {
            ErrorCode::OutcomeUnknown if is_read => Error::unavailable(error.message),
            ErrorCode::OutcomeUnknown => error,
            _ => self.account_for_other_copies(error),
        }
    }
}

/// Returns the error of a write whose last copy got `error`, and whose earlier one may have applied.
pub(crate) fn convert_to_unknown_outcome(error: &Error) -> Error {
    let mut converted = Error::outcome_unknown(format!(
        "an earlier copy of the write may have applied; the last copy got {error}"
    ));
    converted.retry_after_ms = error.retry_after_ms;
    converted
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{WriteOperation, WriteRequest};

    use super::*;
    use crate::client::renew_old_request_id;

    /// The test never yields, so no node connects or answers.
    #[tokio::test]
    async fn write_is_copied_only_if_its_upload_is_late_and_another_link_is_free() {
        // At 500,000 bytes a second, the write takes 6 of its 10 s.
        for (bytes_per_second, report_age_ms, is_shared, expected_count) in [
            (500_000, 0, false, 1),
            (500_000, 1500, false, 2),
            (100_000, 0, false, 2),
            (100_000, 0, true, 1),
        ] {
            let urls = ["http://127.0.0.1:1", "http://127.0.0.1:2"].map(String::from);
            let cluster =
                Mutex::new(Cluster::new(&urls, Default::default(), Instant::now()).unwrap());
            let request = WriteRequest {
                collection: "x".repeat(3_000_000),
                ..WriteRequest::default()
            };
            let settings = CallSettings {
                route: &Route::Any,
                kind: RequestKind::Write,
                timeout_ms: 10_000,
                set_timeout_ms: |_, _| {},
                renew_request_id: None,
            };
            let mut call = Call::<WriteRequest>::new(&cluster, request, settings);
            let start = call.started_at;
            call.send_next_attempt(start);
            for node in cluster.lock().get_nodes() {
                if is_shared || Arc::ptr_eq(&node, &call.tried_nodes[0]) {
                    let mut upload = node.connection.lock_upload();
                    upload.record_report(0, start);
                    upload.record_report(bytes_per_second, start + Duration::from_secs(1));
                }
            }
            call.send_next_attempt(start + Duration::from_millis(1000 + report_age_ms));
            assert_eq!(call.attempts.iter_targets().len(), expected_count);
        }
    }

    /// The test never yields, so no node connects or answers.
    #[tokio::test]
    async fn copy_after_an_overload_waits_for_the_hint_and_needs_credit() {
        for (delay_ms, has_credit, expected_count) in
            [(500, true, 1), (1000, false, 1), (1000, true, 2)]
        {
            let urls = ["http://127.0.0.1:1", "http://127.0.0.1:2"].map(String::from);
            let cluster =
                Mutex::new(Cluster::new(&urls, Default::default(), Instant::now()).unwrap());
            let settings = CallSettings {
                route: &Route::Any,
                kind: RequestKind::Write,
                timeout_ms: 10_000,
                set_timeout_ms: |_, _| {},
                renew_request_id: None,
            };
            let mut call = Call::new(&cluster, WriteRequest::default(), settings);
            let start = call.started_at;
            call.send_next_attempt(start);
            let node = Arc::clone(&call.tried_nodes[0]);
            call.handle_failure(&node, Error::overloaded("full", 1000), start);
            let now = start + Duration::from_millis(delay_ms);
            while !has_credit && cluster.lock().retry_policy.try_admit_attempt(now) {}
            call.send_next_attempt(now);
            assert_eq!(call.attempts.iter_targets().len(), expected_count);
        }
    }

    #[tokio::test]
    async fn old_request_id_is_renewed_only_if_no_copy_can_apply() {
        let old_id = uuid::Builder::from_unix_timestamp_millis(1, &[0; 10]).into_uuid();
        for (id, has_uncertain_attempt, is_renewal_expected) in [
            (old_id, false, true),
            (old_id, true, false),
            (uuid::Uuid::now_v7(), false, false),
        ] {
            let cluster =
                Mutex::new(Cluster::new(&[], Default::default(), Instant::now()).unwrap());
            let mut request = WriteRequest::default();
            request.get_options_mut().request_id = id.to_string();
            let settings = CallSettings {
                route: &Route::Any,
                kind: RequestKind::Write,
                timeout_ms: 600_000,
                set_timeout_ms: |_, _| {},
                renew_request_id: Some(&|request| {
                    renew_old_request_id(request, uuid::Uuid::now_v7())
                }),
            };
            let mut call = Call::new(&cluster, request, settings);
            call.has_uncertain_attempt = has_uncertain_attempt;
            call.send_next_attempt(Instant::now());
            let is_renewed = call.request.get_options_mut().request_id != id.to_string();
            assert_eq!(is_renewed, is_renewal_expected);
        }
    }
}
