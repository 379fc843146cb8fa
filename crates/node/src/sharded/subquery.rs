//! Answers one subquery of a search, at exactly the watermark that its coordinator chose.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use smallvec::SmallVec;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::{
    ClusterIdentity, Error, ErrorCode, Result, RowKey, SessionToken, Timestamp, Watermark,
};
use tidegate_filter::{Filter, Projection, Scope};
use tidegate_index::grouping::add_group_filter;
use tidegate_index::{ReadTarget, ReadView, SearchQuery, ViewRefusal};
use tidegate_proto::wire::ResponseWriter;
use tidegate_proto::{PartialQuery, PartialResult, ScoreRowsRequest, ShardSearchRequest};
use tidegate_shard::ShardKey;
use tidegate_shard::coordinator::{Search, SubqueryTarget};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::Node;
use crate::executor::{Executor, Flow, ReadSchedule, ViewCache, ViewOrigin};
use crate::filter_memory::FilterCharge;
use crate::gate::GateOutcome;
use crate::node::refuse_role;
use crate::reads::{
    FramedSearch, Hits, Read, ResponseSize, copy_hits, find_hits, is_bulk_search, parse_filter,
    select_target,
};
use crate::tenant::TenantQuery;

/// Returns the error of a node at `watermark` that cannot serve a subquery.
pub(crate) fn build_refusal(cause: impl Into<String>, watermark: Watermark) -> Error {
    Error::new(ErrorCode::NotReady, cause).with_watermark(watermark)
}

/// The rows that a subquery reads: a copy of a shard, or all rows of a log node.
pub(crate) trait SubquerySource: Send + Sync {
    /// Opens a view of `target` at `timestamp` in the history of `identity`.
    fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        identity: ClusterIdentity,
        timestamp: Timestamp,
    ) -> Result<Result<ReadView, ViewRefusal>>;

    /// Returns the term for the token of a view that is open, unless the rows have left the history `identity`.
    fn find_term(&self, identity: ClusterIdentity) -> Option<u32>;

    /// Returns `NOT_READY` if a checksum dispute concerns the collection of `view`.
    fn check_undisputed(&self, view: &ReadView) -> Result<()>;

    /// Returns the membership version of the log that the rows follow.
    fn get_membership_version(&self) -> u64;

    /// Keeps `timestamp` for the subqueries that may follow.
    fn retain_history(&self, timestamp: Timestamp);

    fn get_watermark(&self) -> Watermark;

    fn subscribe_watermarks(&self) -> watch::Receiver<()>;

    /// Counts a subquery that is executed.
    fn record_search(&self) {}
}

/// A subquery on the node that answers it.
pub(crate) struct Subquery {
    node: Node,
    source: Arc<dyn SubquerySource>,
    /// `None` stands for the own rows of `query`.
    shard: Option<ShardKey>,
    query: PartialQuery,
    filter: Option<Filter>,
    _filter_charge: FilterCharge,
    scope: Option<Box<Scope>>,
    projection: Option<Projection>,
}

impl Subquery {
    /// Refuses a `target` that `node` does not have.
    pub(crate) fn new(node: &Node, target: SubqueryTarget, query: PartialQuery) -> Result<Self> {
        let (source, shard): (Arc<dyn SubquerySource>, _) = match (node, target) {
            (Node::Log(node), SubqueryTarget::OwnRows) => (Arc::clone(node) as _, None),
            (Node::Index(node), SubqueryTarget::Shard(key)) => (node.find_shard(key)?, Some(key)),
            (Node::Log(node), _) => return Err(refuse_role(&node.reader.node_id, "an index node")),
            (Node::Index(node), _) => return Err(refuse_role(&node.reader.node_id, "a log node")),
        };
        source.retain_history(Timestamp(query.watermark));
        let filter_charge = FilterCharge::admit([&*query.filter, &*query.group_filter])?;
        let mut filter = parse_filter(&query.filter)?;
        if !query.group_filter.is_empty() {
            filter = add_group_filter(filter.as_ref(), &query.group_filter)?;
        }
        let names = query.attribute_names.as_ref();
        Ok(Self {
            node: node.clone(),
            source,
            shard,
            scope: Scope::parse_field(&query.scope)?.map(Box::new),
            filter,
            _filter_charge: filter_charge,
            projection: names.map(|list| Projection::new(list.names.clone())),
            query,
        })
    }

    fn get_identity(&self) -> ClusterIdentity {
        ClusterIdentity {
            cluster_id: self.query.cluster_id,
            epoch: self.query.epoch,
        }
    }

    /// Scoring own rows is never bulk work, because a coordinator hedges it by the usual latency.
    fn is_batch_subquery(&self) -> bool {
        self.query.is_bulk && self.shard.is_some()
    }

    fn get_target(&self) -> ReadTarget<'_> {
        let query = &self.query;
        let needs_no_index = query.exact || self.shard.is_none();
        select_target(
            &query.collection,
            needs_no_index,
            self.borrow_search().has_filter(),
        )
    }

    /// Returns whether the rows lag behind the coordinator's membership, or are those of a fork.
    fn lacks_membership(&self) -> bool {
        self.source.get_membership_version() < self.query.min_membership_version
    }

    /// The flag of an error tells whether waiting may help.
    fn open_view(&self) -> Result<ReadView, (Error, bool)> {
        let timestamp = Timestamp(self.query.watermark);
        let opened = self
            .source
            .open_view_at(self.get_target(), self.get_identity(), timestamp);
        let opened = opened.map_err(|error| (error, false))?;
        if opened.is_ok() && self.lacks_membership() {
            let error = build_refusal("it lacks a change of the members", Watermark::default());
            // A copy learns of the change with its next pull.
            return Err((error, self.shard.is_some() && self.query.wait_ms > 0));
        }
        opened.map_err(|refusal| {
            let error = match refusal {
                // An index that is catching up serves nothing, whatever its watermark.
                ViewRefusal::Behind { watermark } if watermark.covers(timestamp) => {
                    build_refusal("its index is catching up", Watermark::default())
                }
                ViewRefusal::Behind { watermark } => {
                    build_refusal(format!("it is at watermark {watermark}"), watermark)
                }
                ViewRefusal::Expired => {
                    build_refusal("its history starts later", self.source.get_watermark())
                }
            };
            (
                error,
                refusal != ViewRefusal::Expired && self.query.wait_ms > 0,
            )
        })
    }

    async fn wait_for_watermark(&self) -> Result<GateOutcome<ReadView, PartialResult>> {
        let permit = self.node.get_waiting_subqueries().try_acquire();
        let deadline = Instant::now() + Duration::from_millis(self.query.wait_ms.into());
        let mut watermarks = self.source.subscribe_watermarks();
        let mut opened = self.open_view();
        while permit.is_some()
            && matches!(opened, Err((_, true)))
            && let Ok(Ok(())) = timeout_at(deadline, watermarks.changed()).await
        {
            opened = self.open_view();
        }
        let view = opened.map_err(|(error, _)| error)?;
        let watermark = view.get_watermark();
        Ok(GateOutcome::Local(view, watermark))
    }

    fn borrow_search(&self) -> Search<'_> {
        let query = &self.query;
        Search {
            query: SearchQuery {
                vector: &query.vector,
                id: Some(query.id.as_str()).filter(|id| !id.is_empty()),
                k: query.k as usize,
                filter: self.filter.as_ref(),
                scope: self.scope.as_deref(),
                is_exact: query.exact,
                score_threshold: query.score_threshold,
                has_score_bound: query.has_score_bound,
                is_secondary: query.is_secondary,
                is_own_rows_only: self.shard.is_none(),
                ..SearchQuery::default()
            },
            filter: &query.filter,
            tenant: &query.tenant,
            include_attributes: query.include_attributes,
            projection: self.projection.as_ref(),
            ..Search::default()
        }
    }

    /// Returns the hits, and the other fields of the result. An error has the term in its token.
    fn search<'a>(
        &self,
        view: &'a ReadView,
        size: &mut ResponseSize,
    ) -> Result<(Hits<'a>, PartialResult)> {
        let (identity, watermark) = (self.get_identity(), view.get_watermark());
        let Some(term) = self.source.find_term(identity) else {
            return Err(build_refusal(
                "it is in another epoch, or has stopped serving",
                Watermark::default(),
            ));
        };
        // A coordinator retries at the watermark of the error.
        self.source
            .check_undisputed(view)
            .map_err(|error| error.with_watermark(self.source.get_watermark()))?;
        match self.search_view(view, size) {
            Ok((hits, result)) => Ok((hits, PartialResult { term, ..result })),
            Err(error) => {
                let token = SessionToken::extend(None, identity.with_term(term), watermark.0);
                Err(Error {
                    token: Some(token.encode()),
                    ..error
                })
            }
        }
    }

    fn search_view<'a>(
        &self,
        view: &'a ReadView,
        size: &mut ResponseSize,
    ) -> Result<(Hits<'a>, PartialResult)> {
        let query = &self.query;
        assert_eq!(view.get_watermark().to_u64(), query.watermark);
        self.source.record_search();
        let keys = query.own_rows.iter().take(MAX_OWN_ROWS);
        let own_rows: SmallVec<[RowKey; MAX_OWN_ROWS]> = keys.copied().map(RowKey).collect();
        let hits = find_hits(self.borrow_search(), view, &own_rows, size)?;
        let collection = view.get_collection()?;
        let mut result = PartialResult {
            collection_id: collection.id.0.0,
            ..PartialResult::default()
        };
        if self.shard.is_none() {
            result.metric = collection.settings.metric.as_str().to_owned();
        }
        let search = self.borrow_search();
        if query.vector.is_empty()
            && let translation = TenantQuery::new(view, search.tenant, &search.query)?
            && let Some(id) = translation.apply_to(search.query).id
            && let Some(row) = view.get_row(id)?
        {
            result.vector = row.vector.read().to_vec();
        }
        Ok((hits, result))
    }
}

impl Read for Subquery {
    type Response = PartialResult;

    fn get_executor(&self) -> &Arc<Executor> {
        self.node.get_executor()
    }

    fn get_flow(&self, _peer_key_hash: u64) -> Flow {
        Flow::new(self.query.key_hash, &self.query.collection).with_tenant(&self.query.tenant)
    }

    fn get_schedule(&self) -> ReadSchedule {
        let timeout = Duration::from_millis(self.query.timeout_ms.into());
        ReadSchedule {
            deadline: std::time::Instant::now() + timeout,
            is_deadline_strict: self.query.is_deadline_strict,
            request_bytes: self.query.filter.len(),
            is_batch_subquery: self.is_batch_subquery(),
        }
    }

    /// Its coordinator has admitted a throttled search, whose other subqueries would be wasted.
    fn is_sheddable(&self) -> bool {
        !self.query.is_throttled
    }

    fn try_open_view(&mut self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>> {
        let origin = ViewOrigin {
            identity: Some(self.get_identity()),
            shard: self.shard,
        };
        let is_accepted = |watermark: Watermark| {
            watermark.to_u64() == self.query.watermark && !self.lacks_membership()
        };
        match views.get_or_open(origin, self.get_target(), is_accepted, || self.open_view()) {
            Ok(view) => Ok(Some(view)),
            Err((_, true)) => Ok(None),
            Err((error, false)) => Err(error),
        }
    }

    fn wait_for_view(&mut self) -> BoxFuture<'_, Result<GateOutcome<ReadView, PartialResult>>> {
        Box::pin(self.wait_for_watermark())
    }

    fn is_bulk(&self, view: &ReadView) -> bool {
        self.is_batch_subquery() || is_bulk_search(self.borrow_search(), view)
    }

    fn build_response(&mut self, view: &ReadView) -> Result<Option<PartialResult>> {
        let size = &mut ResponseSize::default();
        let (hits, result) = self.search(view, size)?;
        let hits = copy_hits(&hits);
        Ok(Some(PartialResult { hits, ..result }))
    }
}

macro_rules! implement_framed_search {
    ($type:ident, |$request:pat_param| $target:expr) => {
        impl FramedSearch for $type {
            type Read = Subquery;

            fn take_read(&mut self, node: &Node) -> Result<Subquery> {
                let $request = &*self;
                Subquery::new(node, $target, self.query.take().unwrap_or_default())
            }

            fn recycle_read(&mut self, read: Subquery) {
                self.query = Some(read.query);
            }

            fn write_response(
                read: &mut Subquery,
                view: &ReadView,
                writer: ResponseWriter<'_>,
            ) -> Result<Option<()>> {
                let (hits, result) = read.search(view, &mut ResponseSize::default())?;
                writer.write_partial_result(&hits, &result);
                Ok(Some(()))
            }
        }
    };
}

implement_framed_search!(ScoreRowsRequest, |_| SubqueryTarget::OwnRows);
implement_framed_search!(ShardSearchRequest, |&Self { layout, shard, .. }| {
    SubqueryTarget::Shard(ShardKey { layout, shard })
});
