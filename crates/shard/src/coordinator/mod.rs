//! Answers a search from several shards at one watermark.
//!
//! The content of a shard at a watermark is a function of the log, so any copy can answer for it.
//! An attempt fixes one layout and one watermark, which makes its result a snapshot. If any shard
//! has no copy that answers, the whole attempt is discarded: there are no partial results.
//!
//! | File | Job |
//! |---|---|
//! | `mod.rs` | Repeats failed attempts |
//! | `watermark.rs` | Chooses the watermark of an attempt |
//! | `plan.rs` | Decides which shards to ask, and whether a log node must score the own rows |
//! | `local.rs` | Starts a search on this node's copy |
//! | `attempt.rs` | Asks other nodes |
//! | `groups.rs` | Runs the rounds of a search with `group_by` |
//! | `batch.rs` | Limits the concurrent searches of a batch |
//! | `memory.rs` | Charges the hits that a request holds |
//! | `renewal.rs` | Keeps the watermark of a long attempt available |
//! | `call.rs` | Gets one subquery from some node, with hedges and failover |
//! | `routes.rs`, `peer.rs` | The order in which copies are tried, and their health |
//! | `balance.rs` | Leaves a saturated copy |
//!
//! See `journal/decisions/shards/shard-search.md`.

mod attempt;
mod balance;
mod batch;
mod call;
mod groups;
mod local;
mod memory;
mod merge;
mod peer;
mod plan;
mod renewal;
mod routes;
#[cfg(test)]
mod tests;
mod watermark;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use parking_lot::{Mutex, RwLock};
use tidegate_core::retry::RetryPolicy;
use tidegate_core::validation::validate_vector_for_collection;
use tidegate_core::{
    ClusterIdentity, CollectionId, Error, ErrorCode, Result, RowKey, Timestamp, Watermark,
};
use tidegate_filter::Projection;
use tidegate_index::SearchQuery;
use tidegate_proto::Hit;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::attempt::Attempt;
pub use self::local::LocalSearch;
pub use self::memory::HitMemory;
pub use self::peer::{Link, Report, SubqueryTarget};
use self::plan::Collection;
use self::renewal::Renewal;
pub use self::routes::{Location, RouteBuilder, Routes};
use self::watermark::WatermarkChooser;
use crate::{LayoutId, ProbeQuery, SketchTable};

/// How long a copy may wait for the watermark before the next copy is asked. It doubles with each
/// attempt, so a stalled cluster is not polled.
const INITIAL_WAIT: Duration = Duration::from_millis(13);
const MAX_WAIT: Duration = Duration::from_millis(240);
/// Attempts that may follow each other without a delay if each has a new watermark or new routes.
const MAX_IMMEDIATE_ATTEMPTS: u32 = 3;
/// An attempt that fails after this long may have outlasted the history that copies keep.
const LONG_ATTEMPT: Duration = Duration::from_millis(500);
const MAX_INTERACTIVE_K: usize = 100;
const RETRY_AFTER_MS: std::ops::Range<u32> = 50..200;

/// One search of a request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Search<'a> {
    /// The validated query. Its `own_rows` are ignored.
    pub query: SearchQuery<'a>,
    /// The JSON text of the query's filter, or empty.
    pub filter: &'a str,
    /// The request's field `tenant`, for which `query` and `filter` have not been translated.
    pub tenant: &'a str,
    /// Whether hits carry their attributes.
    pub include_attributes: bool,
    /// Those attributes, unless they are all.
    pub projection: Option<&'a Projection>,
    /// The attributes that the rounds of a grouped search need, unless they are all.
    pub round_projection: Option<&'a Projection>,
    /// In such a round, the JSON text of the part of the query's filter that `filter` lacks.
    pub group_filter: &'a str,
}

impl<'a> Search<'a> {
    /// Returns whether the search has a filter once it is translated.
    pub fn has_filter(&self) -> bool {
        self.query.filter.is_some() || !self.tenant.is_empty()
    }

    /// Returns the first round of a grouped search, and any other search unchanged.
    #[inline]
    pub fn get_first_round(self) -> Self {
        match self.query.grouping {
            None => self,
            Some(_) => Self {
                query: self.query.get_first_round(),
                include_attributes: true,
                projection: self.round_projection,
                ..self
            },
        }
    }

    fn create_probe_query(&self, collection: CollectionId) -> ProbeQuery<'a> {
        ProbeQuery {
            collection,
            vector: self.query.vector,
            k: self.query.k,
            filter: self.query.filter,
            tenant: self.tenant,
            is_exact: self.query.is_exact,
        }
    }
}

/// Searches that are answered at one watermark, and what that must satisfy.
#[derive(Clone, Copy)]
pub struct SearchBatch<'a> {
    /// The name of the collection.
    pub collection: &'a str,
    /// Identifies the caller's API key.
    pub key_hash: u64,
    /// At least one.
    pub searches: &'a [Search<'a>],
    /// The rows that the session's token names.
    pub own_rows: &'a [RowKey],
    /// The history that the answer must come from.
    pub identity: ClusterIdentity,
    /// The lowest watermark that the caller accepts.
    pub minimum: Timestamp,
    /// The newest commit that this node knows of.
    pub newest: Timestamp,
    /// Whether copies that are behind `minimum` may be waited for.
    pub may_wait: bool,
    /// What this node knows about the rows of all shards.
    pub sketches: Option<&'a SketchTable>,
    /// Counts the hits that subqueries have returned. The caller charges those of a [`LocalSearch`].
    pub memory: Option<&'a dyn HitMemory>,
    /// No wait lasts beyond this time. A copy that is executing the search may.
    pub deadline: Instant,
    /// Whether `deadline` also ends the subqueries that are running.
    pub is_deadline_strict: bool,
    /// Whether the shards run its subqueries behind other reads.
    pub is_bulk: bool,
}

/// Returns whether `searches` is a single search of the usual cost. The caller throttles such
/// requests, and they are hedged by their usual latency.
pub fn is_single_unfiltered_search(searches: &[Search<'_>]) -> bool {
    matches!(searches, [Search { query, tenant: "", .. }]
        if !query.is_exact && query.filter.is_none() && query.k <= MAX_INTERACTIVE_K)
}

/// An error of one search of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SearchError {
    /// The index of the search.
    pub search_index: usize,
    /// Why it has no hits.
    pub error: Error,
}

/// What holds at one watermark.
#[derive(Debug)]
pub struct Answer {
    /// At least the batch's `minimum`.
    pub watermark: Watermark,
    /// The term for the token. It does not cover the round of a [`LocalSearch`].
    pub term: u32,
    /// The hits of each search, or an error such as `NOT_FOUND`.
    pub result: Result<Vec<Vec<Hit>>, SearchError>,
}

/// Counts since the coordinator was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CoordinatorMetrics {
    /// Shards that searches asked, apart from the first round of a [`LocalSearch`].
    pub shard_requests: u64,
    /// Requests to a log node for own rows, a stored vector or a collection's settings.
    pub row_requests: u64,
    /// Requests repeated on another node while the first was pending.
    pub hedges: u64,
    /// Requests repeated on another node after the first had failed.
    pub failovers: u64,
    /// Searches repeated from the start.
    pub restarts: u64,
}

struct State {
    retry_policy: RetryPolicy,
    watermarks: WatermarkChooser,
    last_renewal: Option<Renewal>,
    metrics: CoordinatorMetrics,
}

/// Coordinates the searches that one node receives.
pub struct Coordinator {
    routes: ArcSwapOption<Routes>,
    /// Each answer names its collection, so an outdated entry costs only an attempt.
    collections: RwLock<HashMap<String, Collection>>,
    state: Mutex<State>,
    /// One for each running search of a bulk batch.
    bulk_permits: Semaphore,
}

impl Default for Coordinator {
    fn default() -> Self {
        Self {
            routes: ArcSwapOption::empty(),
            collections: RwLock::default(),
            bulk_permits: Semaphore::new(batch::MAX_BULK_SEARCHES),
            state: Mutex::new(State {
                retry_policy: RetryPolicy::new(Instant::now().into_std()),
                watermarks: WatermarkChooser::new(Instant::now()),
                last_renewal: None,
                metrics: CoordinatorMetrics::default(),
            }),
        }
    }
}

impl Coordinator {
    /// Replaces the routes of later attempts.
    pub fn set_routes(&self, routes: Option<Routes>) {
        self.routes.store(routes.map(Arc::new));
    }

    /// Returns whether there is a layout to search.
    pub fn has_routes(&self) -> bool {
        self.routes.load().is_some()
    }

    /// Returns the layout that is searched, or 0 if there is none.
    pub fn get_layout_id(&self) -> LayoutId {
        self.routes
            .load()
            .as_ref()
            .map_or(0, |routes| routes.prober.get_layout().get_id())
    }

    /// Returns the request counts.
    pub fn get_metrics(&self) -> CoordinatorMetrics {
        self.state.lock().metrics
    }

    /// Returns the collection `name` if it is cached and `search` has a vector that is valid for it.
    fn find_cached_collection(&self, name: &str, search: &Search<'_>) -> Option<Collection> {
        let collection = *self.collections.read().get(name)?;
        let components = search.query.vector.iter().copied();
        let is_valid = search.query.id.is_none()
            && validate_vector_for_collection("vector", components, collection.settings).is_ok();
        is_valid.then_some(collection)
    }

    /// Returns the watermark of the first attempt at `batch`, and that of a node which does not lag.
    fn choose_watermarks(&self, batch: &SearchBatch<'_>) -> (Timestamp, Timestamp) {
        let (watermarks, now) = (&mut self.state.lock().watermarks, Instant::now());
        let watermark = watermarks.choose(batch.newest, now);
        (
            watermark.max(batch.minimum),
            watermarks.get_usual_watermark(now),
        )
    }

    /// Answers all searches of `batch` at one watermark. The first attempt continues `local`.
    ///
    /// `permit` is dropped after the first attempt, so a search that waits for a lagging shard does
    /// not hold up the others.
    ///
    /// # Errors
    ///
    /// `NOT_READY` if some shard has no copy that answers in time, and `OVERLOADED` if its copies
    /// shed the search.
    pub async fn search(
        &self,
        batch: &SearchBatch<'_>,
        local: Option<Box<LocalSearch>>,
        mut permit: Option<impl Sized>,
    ) -> Result<Answer> {
        let mut started_at = Instant::now();
        let (mut watermark, usual_watermark) = match &local {
            Some(local) => (local.watermark, local.usual_watermark),
            None => self.choose_watermarks(batch),
        };
        let mut local = local.map(|local| (local.routes, local.plan));
        let mut wait = INITIAL_WAIT;
        let mut is_single_round = false;
        let mut attempt_count = 0;
        loop {
            let (local_routes, plan) = local.take().unzip();
            let routes = local_routes
                .or_else(|| self.routes.load_full())
                .ok_or_else(|| {
                    build_refusal(
                        Error::unavailable("the cluster has no active layout"),
                        batch,
                    )
                })?;
            let attempt = Attempt {
                coordinator: self,
                batch,
                routes: &routes,
                watermark,
                usual_watermark,
                wait: if batch.may_wait { wait } else { Duration::ZERO },
                is_repeated: attempt_count > 0,
                is_single_round,
                term: 0.into(),
                is_concurrent: false.into(),
            };
            let error = match attempt.run(plan).await {
                Err(failure) if failure.error.code.is_retryable() => failure.error,
                result => {
                    let watermark = Watermark(watermark);
                    let term = attempt.term.into_inner();
                    return Ok(Answer {
                        watermark,
                        term,
                        result,
                    });
                }
            };
            if error.code == ErrorCode::Overloaded {
                return Err(error);
            }

            drop(permit.take());
            attempt_count += 1;
            let now = Instant::now();
            is_single_round |= now - started_at >= LONG_ATTEMPT;
            let next_watermark = match error.watermark {
                Some(reported)
                    if reported > Watermark::default() && reported.covers(batch.minimum) =>
                {
                    self.state
                        .lock()
                        .watermarks
                        .adjust(watermark, reported, now)
                }
                _ => watermark,
            };
            let has_new_routes = self
                .routes
                .load()
                .as_ref()
                .is_some_and(|current| !Arc::ptr_eq(current, &routes));
            // A first attempt may have failed only for an outdated entry of `collections`.
            let has_changed = next_watermark != watermark || has_new_routes || attempt_count == 1;
            let needs_delay = !has_changed || attempt_count >= MAX_IMMEDIATE_ATTEMPTS;
            // A timeout too short for one round trip still allows the immediate attempts.
            let has_expired = now >= batch.deadline && (needs_delay || now >= started_at + wait);
            if has_expired || (needs_delay && !batch.may_wait) {
                return Err(build_refusal(error, batch));
            }
            if needs_delay {
                tokio::time::sleep_until((started_at + wait).min(batch.deadline)).await;
                wait = MAX_WAIT.min(wait * 2);
            }
            self.state.lock().metrics.restarts += 1;
            (watermark, started_at) = (next_watermark, Instant::now());
        }
    }
}

fn build_refusal(cause: Error, batch: &SearchBatch<'_>) -> Error {
    Error::new(ErrorCode::NotReady, cause.message)
        .with_watermark(cause.watermark.unwrap_or(Watermark(batch.newest)))
        .with_retry_after_ms(rand::random_range(RETRY_AFTER_MS))
}
