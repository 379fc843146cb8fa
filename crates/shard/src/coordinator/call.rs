//! Gets one subquery from some node that has it.
//!
//! | Event | Next step | Uses the budget |
//! |---|---|---|
//! | Connection lost or refused | The next node | No |
//! | `NOT_READY` | The next node, in another replica if possible, up to a limit | No |
//! | `OVERLOADED` | The next node, up to a limit | Yes |
//! | No answer to an interactive search | Hedge on the next node, unless that is slow too | Yes |
//! | No answer to a costly search | Ping, and hedge if that is unanswered too | Yes |

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use smallvec::SmallVec;
use tidegate_core::retry::{self, Attempts};
use tidegate_core::{Error, ErrorCode, Result, SessionToken};
use tidegate_proto::{PartialQuery, PartialResult};
use tokio::time::{Instant, sleep_until};

use super::attempt::Attempt;
use super::peer::{Peer, SubqueryTarget};

/// After this many nodes have refused, the cause is more likely the watermark than the nodes.
/// Only a repeated attempt goes on to the remaining replicas.
const MAX_REFUSALS: usize = 3;
/// A subquery considers this many nodes, apart from those that are down. Under overload each further
/// one would add a stream, whose packets make still more nodes slow.
const MAX_CANDIDATES: usize = 8;
/// A node that is this far behind counts as down.
const MAX_LAG: Duration = Duration::from_secs(1);
/// A node that waits in vain is expected to have refused this much later.
const REFUSAL_TRANSIT_TIME: Duration = Duration::from_millis(5);
/// A timer that fires later than this shows that the coordinator itself was stalled.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(3);
/// After such a stall, the coordinator reads its sockets for this long before it suspects a node.
const STALL_RECOVERY_TIME: Duration = Duration::from_millis(5);
/// After the deadline, a call ends when its nodes have been silent for this long.
const FINAL_RESPONSE_TIMEOUT: Duration = Duration::from_millis(100);

struct Call<'a> {
    attempt: &'a Attempt<'a>,
    target: SubqueryTarget,
    query: &'a PartialQuery,
    candidates: &'a [Arc<Peer>],
    /// The replicas of the first `candidates`, or empty if those are log nodes.
    replicas: &'a [u32],
    /// The copies of a replica follow one log node, so they often lag together.
    refusing_replicas: SmallVec<[u32; 4]>,
    /// This candidate is tried first, and the others in their order.
    first_index: usize,
    /// Indexes into `candidates`.
    tried: SmallVec<[usize; 4]>,
    pending: Attempts<&'a Peer, BoxFuture<'static, Result<PartialResult>>>,
    refusal_count: usize,
    /// The most informative failure so far.
    failure: Option<(&'a Peer, Error)>,
}

impl Attempt<'_> {
    /// Returns the result of `query` on `target`. If no node serves it, a retryable error carries the highest
    /// watermark that a refusing node reported.
    pub async fn call(
        &self,
        target: SubqueryTarget,
        query: &PartialQuery,
    ) -> Result<PartialResult> {
        self.routes.connect_fallbacks();
        let (candidates, replicas, first_index) = match target {
            SubqueryTarget::Shard(key) => {
                let route = &self.routes.shards[key.shard as usize];
                (
                    &route.copies,
                    &route.serving_replicas[..],
                    route.select_first_copy(Instant::now()),
                )
            }
            SubqueryTarget::OwnRows => (&self.routes.log_nodes, &[][..], 0),
        };
        let call = Call {
            attempt: self,
            target,
            query,
            candidates,
            replicas,
            refusing_replicas: SmallVec::new(),
            first_index,
            tried: SmallVec::new(),
            pending: Attempts::default(),
            refusal_count: 0,
            failure: None,
        };
        let mut answer = call.run().await;
        self.term
            .fetch_max(take_answer_term(&mut answer), Ordering::Relaxed);
        answer
    }
}

/// Returns the term of `answer`. Removes the token of an error, which only carries that term.
fn take_answer_term(answer: &mut Result<PartialResult>) -> u32 {
    match answer {
        Ok(result) => result.term,
        Err(error) => {
            let token = error.token.take().and_then(|text| text.parse().ok());
            token.map_or(0, |token: SessionToken| token.get_term().term)
        }
    }
}

impl<'a> Call<'a> {
    async fn run(mut self) -> Result<PartialResult> {
        let started_at = Instant::now();
        let hedge_delay = self.record_call();
        self.send_request(started_at);
        let (mut pinged_at, mut has_extended) = (None, false);
        let mut timer = pin!(sleep_until(started_at + hedge_delay));
        while !self.pending.is_empty() {
            let event = self.pending.wait_for_response(timer.as_mut()).await;
            let now = Instant::now();
            match event {
                Some((answered, Ok(result))) => {
                    self.record_answer(&answered, hedge_delay, started_at, now);
                    return Ok(result);
                }
                Some((_, Err(error))) if is_answer(&error) => return Err(error),
                Some((failed, Err(error))) => {
                    if !self.handle_failure(failed.target, error, now) {
                        continue;
                    }
                    pinged_at = None;
                }
                // Answers that arrived while this node was stalled are still in its socket buffers.
                None if now > timer.deadline() + MAX_TIMER_DELAY
                    && !std::mem::replace(&mut has_extended, true) =>
                {
                    timer.as_mut().reset(now + STALL_RECOVERY_TIME);
                    continue;
                }
                None if self.has_expired(started_at, now)
                    || self.are_peers_unresponsive(pinged_at, now) =>
                {
                    break;
                }
                None => self.handle_delay(pinged_at.replace(now), hedge_delay, now),
            }
            timer.as_mut().reset(now + hedge_delay);
        }
        Err(self.into_error())
    }

    fn is_interactive(&self) -> bool {
        self.target == SubqueryTarget::OwnRows || self.query.is_throttled
    }

    /// Counts the call, and returns the interval at which to check on its nodes.
    fn record_call(&self) -> Duration {
        let mut state = self.attempt.coordinator.state.lock();
        state.retry_policy.record_request();
        match self.target {
            SubqueryTarget::Shard(_) => state.metrics.shard_requests += 1,
            SubqueryTarget::OwnRows => state.metrics.row_requests += 1,
        }
        state
            .retry_policy
            .get_hedge_delay()
            .max(self.attempt.wait + REFUSAL_TRANSIT_TIME)
    }

    fn send_hedge(&mut self, hedge_delay: Duration, now: Instant) {
        let (state, index) = (&self.attempt.coordinator.state, self.select_candidate(now));
        let candidate = index.map(|index| &*self.candidates[index]);
        let try_admit = || state.lock().retry_policy.try_admit_attempt(now.into_std());
        let target =
            self.pending
                .select_hedge_target(candidate, hedge_delay, now.into_std(), try_admit);
        if let Some(index) = target.and(index) {
            state.lock().metrics.hedges += 1;
            self.send_to(index, now);
        }
    }

    /// Learns from the node that has `answered`, and from the nodes that it has overtaken.
    fn record_answer(
        &self,
        answered: &retry::Attempt<&'a Peer>,
        hedge_delay: Duration,
        started_at: Instant,
        now: Instant,
    ) {
        self.pending
            .record_latencies(Some(answered), hedge_delay, now.into_std());
        let (peer, first_peer) = (answered.target, &*self.candidates[self.tried[0]]);
        let is_first = std::ptr::eq(peer, first_peer);
        if self.is_interactive() && (is_first || !self.pending.is_empty()) {
            let mut state = self.attempt.coordinator.state.lock();
            state.retry_policy.record_latency(now - started_at);
        }
    }

    /// After a refusal, returns the index of the best healthy copy in a replica that has not refused.
    fn select_other_replica(&self, now: Instant) -> Option<usize> {
        if self.refusing_replicas.is_empty() {
            return None;
        }
        (0..self.replicas.len()).find(|index| {
            !self.refusing_replicas.contains(&self.replicas[*index])
                && !self.tried.contains(index)
                && self.candidates[*index].check_health(self.attempt.usual_watermark, now)
        })
    }

    /// Returns the index of the best healthy node that has not had the query, or else of any such node.
    fn select_candidate(&self, now: Instant) -> Option<usize> {
        if let Some(index) = self.select_other_replica(now) {
            return Some(index);
        }
        let mut remaining_count = MAX_CANDIDATES;
        let indexes = 0..self.candidates.len();
        let first = indexes.clone().skip(self.first_index).take(1);
        let mut suspected_indexes = [None; 2];
        for index in first.chain(indexes.filter(|&index| index != self.first_index)) {
            let (peer, is_untried) = (&self.candidates[index], !self.tried.contains(&index));
            if peer.check_health(self.attempt.usual_watermark, now) && is_untried {
                return Some(index);
            }
            let is_down = peer.is_down(now);
            if is_untried {
                suspected_indexes[usize::from(is_down)].get_or_insert(index);
            }
            remaining_count -= usize::from(!is_down);
            if remaining_count == 0 {
                break;
            }
        }
        let [slow_index, down_index] = suspected_indexes;
        slow_index.or(down_index)
    }

    /// Sends the query to the next candidate. Returns false if there is none.
    fn send_request(&mut self, now: Instant) -> bool {
        let index = self.select_candidate(now);
        index.map(|index| self.send_to(index, now)).is_some()
    }

    fn send_to(&mut self, index: usize, now: Instant) {
        let remaining = self.attempt.batch.deadline.saturating_duration_since(now);
        let query = PartialQuery {
            wait_ms: self.attempt.wait.min(remaining).as_millis() as u32,
            timeout_ms: remaining.as_millis() as u32,
            ..self.query.clone()
        };
        let peer = &*self.candidates[index];
        let response = peer.link.call(self.target, query);
        self.tried.push(index);
        self.pending.push(peer, response, now.into_std());
    }

    /// Returns whether another node was asked.
    fn handle_failure(&mut self, peer: &'a Peer, error: Error, now: Instant) -> bool {
        let is_overloaded = error.code == ErrorCode::Overloaded;
        // A node that is only behind a very recent token is healthy.
        let is_current = error.watermark.is_some_and(|watermark| {
            (self.attempt.usual_watermark..self.attempt.watermark).contains(&watermark.0)
        });
        let oldest = self.attempt.usual_watermark.saturating_sub(MAX_LAG);
        if !is_overloaded
            && error
                .watermark
                .is_none_or(|watermark| !watermark.covers(oldest))
        {
            peer.mark_failed();
        } else if !is_overloaded && !is_current {
            peer.suspect();
        }
        self.refusal_count += usize::from(is_overloaded || error.code == ErrorCode::NotReady);
        if error.code == ErrorCode::NotReady {
            let mut copies = self.candidates.iter().zip(self.replicas);
            let copy = copies.find(|(candidate, _)| std::ptr::eq(candidate.as_ref(), peer));
            self.refusing_replicas
                .extend(copy.map(|(_, &replica)| replica));
        }
        let rank = |error: &Error| (error.code == ErrorCode::Overloaded, error.watermark);
        if self
            .failure
            .as_ref()
            .is_none_or(|(_, earlier)| rank(&error) > rank(earlier))
        {
            self.failure = Some((peer, error));
        }
        let state = &self.attempt.coordinator.state;
        let may_continue = self.refusal_count < MAX_REFUSALS
            || self.attempt.is_repeated
                && !is_overloaded
                && (self.target == SubqueryTarget::OwnRows
                    || self.select_other_replica(now).is_some());
        let has_sent = may_continue
            && (!is_overloaded || state.lock().retry_policy.try_admit_attempt(now.into_std()))
            && self.send_request(now);
        state.lock().metrics.failovers += u64::from(has_sent);
        has_sent
    }

    /// Pings the nodes that have not answered, and hedges if that is justified.
    fn handle_delay(&mut self, pinged_at: Option<Instant>, hedge_delay: Duration, now: Instant) {
        let should_hedge =
            self.is_interactive() || pinged_at.is_some_and(|time| self.are_unanswered_since(time));
        for peer in self.pending.iter_targets() {
            peer.link.send_ping();
            if should_hedge {
                peer.suspect();
            }
        }
        if should_hedge {
            self.send_hedge(hedge_delay, now);
        }
    }

    /// Returns whether the call depends on nodes that have ignored a ping. A new attempt avoids
    /// them, and asks again those that refused.
    fn are_peers_unresponsive(&self, pinged_at: Option<Instant>, now: Instant) -> bool {
        let is_exhausted = self.failure.is_some() && self.select_candidate(now).is_none();
        (is_exhausted || self.pending.is_full())
            && pinged_at.is_some_and(|time| self.are_unanswered_since(time))
    }

    fn are_unanswered_since(&self, time: Instant) -> bool {
        self.pending
            .iter_targets()
            .all(|peer| !peer.has_answered_since(time))
    }

    /// A node enforces the timeouts of waiting itself. So one that still answers pings after the
    /// deadline is executing the search, which a single node would finish too.
    fn has_expired(&self, started_at: Instant, now: Instant) -> bool {
        let interval = self
            .attempt
            .coordinator
            .state
            .lock()
            .retry_policy
            .get_hedge_delay();
        let response_timeout = FINAL_RESPONSE_TIMEOUT.max(2 * interval.max(self.attempt.wait));
        now >= self
            .attempt
            .batch
            .deadline
            .max(started_at + response_timeout)
            && self.are_unanswered_since(now - response_timeout)
    }

    fn into_error(self) -> Error {
        let (cause, error) = match (self.failure, self.pending.iter_targets().next()) {
            (Some((peer, error)), _) => (format!("{}: {}", peer.node_id, error.message), error),
            (None, Some(peer)) => (
                format!("{} did not answer", peer.node_id),
                Error::unavailable(""),
            ),
            (None, None) => ("the map lists none".to_owned(), Error::unavailable("")),
        };
        let nodes = match self.target {
            SubqueryTarget::Shard(key) => format!("copy of shard {}", key.shard),
            SubqueryTarget::OwnRows => "log node".to_owned(),
        };
        let watermark = self.attempt.watermark;
        Error {
            // The refused credentials are this node's, not the caller's.
            code: Some(error.code)
                .filter(|code| code.is_retryable())
                .unwrap_or(ErrorCode::Unavailable),
            message: format!("no {nodes} served watermark {watermark} ({cause})"),
            ..error
        }
    }
}

/// Returns whether every node would return `error` for the query at its watermark.
fn is_answer(error: &Error) -> bool {
    // A refusal of the search's `tenant` has a token, and one of this node's credentials has none.
    matches!(error.code, ErrorCode::InvalidArgument | ErrorCode::NotFound)
        || error.code == ErrorCode::PermissionDenied && error.token.is_some()
}
