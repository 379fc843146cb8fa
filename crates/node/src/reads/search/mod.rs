//! The one path of a client's search: single or batch, framed or not, on a node of either role.
//!
//! 1. The gate admits the search, and its first round gets a view of a shard on this node.
//! 2. [`ClientSearch::search_view`] runs that round, within a batch of the executor.
//! 3. If other shards may have better hits, or the node has no suitable copy,
//!    [`ClientSearch::coordinate_search`] asks them at the same watermark.
//!
//! Without a shard map a log node's rows are the only shard, so the first round is the last. That
//! shard has no other copy to ask: a search that cannot run in the batch waits, is forwarded or moves
//! to a worker like any other [`Read`]. So does a search by [`text`] alone in any cluster.

mod admission;
mod hits;
mod output;
mod request;
mod text;

use std::sync::Arc;

use futures::future::{BoxFuture, Either};
use futures::{FutureExt, TryFutureExt};
use tidegate_core::limits::MAX_TOKEN_BYTES;
use tidegate_core::preemption::yield_thread;
use tidegate_core::{ClusterTerm, ClusterVersion, Result, SessionToken, Watermark};
use tidegate_index::ReadView;
use tidegate_proto::wire::ResponseWriter;
use tidegate_proto::{SearchRequest, response};
use tidegate_shard::coordinator::{
    Answer, HitMemory, LocalSearch, Search, SearchBatch, is_single_unfiltered_search,
};

use self::admission::Admission;
use self::hits::measure_id_prefix;
pub(crate) use self::hits::{Hits, copy_hits, find_hits, is_bulk_search, select_target};
use self::request::{ParsedRequest, SearchOperation};
use super::execution::Deferral;
use super::{
    FramedSearch, Read, ResponseSize, admit_response, attach_token, collect_own_rows,
    create_schedule,
};
use crate::executor::{Executor, Flow, ReadSchedule, ViewCache, ViewOrigin};
use crate::gate::{GateOutcome, ReadRequirements};
use crate::node::{answer_read, dispatch};
use crate::response_memory::CoordinatorCharge;
use crate::sharded::SubquerySource;
use crate::{BatchRestriction, IndexNode, LogNode, Node, RequestKind, wrap_result};

/// The largest batch of interactive searches that runs on an I/O thread.
const MAX_INLINE_SEARCHES: usize = 16;
/// The next attempt chooses a new watermark, so it need not wait long.
const RETRY_AFTER_MS: u32 = 20;

/// A client's request for one or more searches, and its progress.
pub(crate) struct ClientSearch<R> {
    node: Node,
    request: ParsedRequest<R>,
    requirements: ReadRequirements,
    /// Whether index nodes had the vector indexes when the request arrived, and have yet to answer it.
    is_sharded: bool,
    /// Present if the gate has admitted a sharded search for a local first round.
    admission: Option<Admission>,
    /// Present if the first round of a sharded search runs, or has run, on this node's copy.
    local: Option<LocalSearch>,
    /// Counts the shards' hits of a hybrid search, which `request` holds until the text round ends.
    vector_hit_charge: Option<Box<CoordinatorCharge>>,
}

/// Returns the future response to a `request` that arrived alone.
pub(crate) fn answer_search<R: SearchOperation>(
    node: &Node,
    request: R,
) -> impl Future<Output = response::Body> {
    match ClientSearch::new(node, request) {
        // Only clients that send frames route by shard, so the first round is rarely local. The
        // future is boxed to keep that of other requests small.
        Ok(mut search) if search.is_sharded && !search.request.has_text() => {
            Either::Left(Box::pin(async move {
                wrap_result::<R>(search.coordinate_search().await.and_then(admit_response))
            }))
        }
        search => Either::Right(answer_read::<R>(search)),
    }
}

impl<R: SearchOperation> ClientSearch<R> {
    fn new(node: &Node, mut request: R) -> Result<Self> {
        let requirements = ReadRequirements::parse(request.get_options_mut())?;
        let request = ParsedRequest::new(request)?;
        node.get_request_counter()
            .record_request(request.message.get_collection(), RequestKind::Search);
        Ok(Self {
            requirements,
            is_sharded: match node {
                // No shard would check that the collection of an empty batch exists.
                Node::Log(node) => {
                    node.reader.coordinator.has_routes()
                        && request.iter_vector_parts().next().is_some()
                }
                Node::Index(_) => true,
            },
            request,
            node: node.clone(),
            admission: None,
            local: None,
            vector_hit_charge: None,
        })
    }

    /// Returns the node if its rows are the only shard.
    fn get_unsharded_node(&self) -> Option<&LogNode> {
        match &self.node {
            Node::Log(node) if !self.is_sharded => Some(node),
            _ => None,
        }
    }

    /// Plans a search at `minimum` or later. Returns the view for its first round if that is on one of
    /// `node`'s copies and can run within a batch.
    fn open_local_copy(
        &self,
        node: &IndexNode,
        minimum: Watermark,
        views: &mut ViewCache,
    ) -> Option<(Admission, LocalSearch, Arc<ReadView>)> {
        let mut admission = Admission::new(&self.node, &self.requirements, minimum).ok()?;
        let (searches, target) = (self.request.list_searches(), self.request.get_target());
        let (own_rows, sketches) = (collect_own_rows(&self.requirements), node.get_sketches());
        let batch = admission.create_batch(
            &self.requirements,
            (self.request.message.get_collection(), &searches),
            &own_rows,
            sketches.as_deref(),
        );
        let local = node.reader.coordinator.start_local_search(&batch)?;
        let copy = node.find_shard(local.shard).ok()?;
        let origin = ViewOrigin {
            identity: Some(admission.identity),
            shard: Some(local.shard),
        };
        let is_accepted = |watermark| watermark == Watermark(local.watermark);
        let open = || {
            let opened = copy.open_view_at(target, admission.identity, local.watermark);
            opened.map_err(drop)?.map_err(drop)
        };
        let view = views.get_or_open(origin, target, is_accepted, open).ok()?;
        if view.get_collection().ok()?.id != local.get_collection_id()
            || is_bulk_search(searches[0], view.as_ref())
            || copy.check_undisputed(&view).is_err()
        {
            return None;
        }
        admission.local_term = copy.find_term(admission.identity)?;
        copy.record_search();
        Some((admission, local, view))
    }

    /// Returns the term of `view`.
    fn prepare_round(&self, view: &ReadView) -> Result<ClusterTerm> {
        if let Node::Log(node) = &self.node {
            node.check_undisputed(view)?;
        }
        if let Some(admission) = self.admission {
            return Ok(admission.get_term(0));
        }
        self.node.get_log_node()?.get_term(view)
    }

    /// Runs the first round on `view`. If that is the last one, passes the hits of each search to
    /// `emit_hits` and returns true.
    fn search_view<'a>(
        &mut self,
        view: &'a ReadView,
        size: &mut ResponseSize,
        mut emit_hits: impl FnMut(Hits<'a>),
    ) -> Result<bool> {
        let mut own_rows = collect_own_rows(&self.requirements);
        if let Some(local) = &self.local {
            own_rows = local.select_own_rows(&own_rows);
        }
        let message = &self.request.message;
        if message.count_searches() == 0 {
            view.get_collection()?;
        }
        for (index, search) in self.request.iter_searches().enumerate() {
            if index > 0 {
                yield_thread()?;
            }
            let search = self
                .local
                .as_ref()
                .map_or(search, |_| search.get_first_round());
            let mut hits = find_hits(search, view, &own_rows, size)
                .map_err(|error| message.name_search(index, error))?;
            if let Some(local) = &mut self.local {
                let kth_score = hits.get(search.query.k - 1).map(|hit| hit.score);
                let threshold = search.query.score_threshold;
                if !local.finish_round(kth_score, threshold, &own_rows, || copy_hits(&hits)) {
                    return Ok(false);
                }
            }
            for hit in &mut hits {
                hit.id = &hit.id[measure_id_prefix(hit.tenant)..];
            }
            emit_hits(hits);
        }
        Ok(true)
    }

    /// Runs the remaining rounds of a sharded search, or has another node answer it.
    async fn coordinate_search(&mut self) -> Result<R::Response> {
        let (node, requirements) = (&self.node, &self.requirements);
        let admission = match self.admission {
            Some(admission) => admission,
            None => match Admission::wait_for_gate(node, requirements, &self.request).await? {
                GateOutcome::Local(admission, _) => admission,
                GateOutcome::Forwarded(response) => return Ok(response),
            },
        };
        let local = self.local.take();
        let answer = self
            .search_shards(admission, &self.request.list_searches(), local)
            .await?;
        let message = &self.request.message;
        let result = match answer.result {
            Ok(results) => {
                let mut response = message.create_response();
                for mut hits in results {
                    for hit in &mut hits {
                        hit.id.drain(..measure_id_prefix(&hit.tenant));
                    }
                    R::push_hits(&mut response, hits);
                }
                Ok(response)
            }
            Err(failure) => Err(message.name_search(failure.search_index, failure.error)),
        };
        self.attach_receipt(result, admission.get_term(answer.term), answer.watermark)
    }

    /// Runs admitted `searches` on the shards. Their first round may have been `local`.
    async fn search_shards(
        &self,
        admission: Admission,
        searches: &[Search<'_>],
        local: Option<LocalSearch>,
    ) -> Result<Answer> {
        let (node, requirements) = (&self.node, &self.requirements);
        let (coordinator, limiter, throttle) = dispatch!(node, node => {
            let reader = &node.reader;
            (&reader.coordinator, &reader.coordinated_searches, &reader.throttle)
        });
        if searches.iter().any(|search| !search.tenant.is_empty()) {
            // A shard of an earlier release would ignore it.
            (node.get_cluster_version()).check_feature(ClusterVersion::V5, "tenant")?;
        }
        let shed_search = || node.get_executor().shed_read();
        let _permit = limiter.try_acquire().ok_or_else(shed_search)?;
        let charge = CoordinatorCharge::default();
        if let Some(local) = &local {
            charge.add_bytes(local.hit_bytes)?;
        }

        let throttle_permit = if is_single_unfiltered_search(searches) {
            let acquired = throttle.acquire(requirements.get_deadline()).await;
            Some(acquired.map_err(|_| shed_search())?)
        } else {
            None
        };

        let own_rows = collect_own_rows(requirements);
        let sketches = match node {
            Node::Log(_) => None,
            Node::Index(node) => node.get_sketches(),
        };
        let batch = admission.create_batch(
            requirements,
            (self.request.message.get_collection(), searches),
            &own_rows,
            sketches.as_deref(),
        );
        let batch = SearchBatch {
            memory: Some(&charge),
            ..batch
        };
        let local = local.map(Box::new);
        let answer = coordinator.search(&batch, local, throttle_permit).await?;
        admission.assert_covered(answer.watermark);
        Ok(answer)
    }

    fn attach_receipt(
        &self,
        result: Result<R::Response>,
        term: ClusterTerm,
        watermark: Watermark,
    ) -> Result<R::Response> {
        let sent = self.requirements.token.clone();
        dispatch!(&self.node, node => node.reader.attach_receipt::<R>(result, sent, term, watermark))
    }
}

impl<R: SearchOperation> Read for ClientSearch<R> {
    type Response = R::Response;

    fn get_executor(&self) -> &Arc<Executor> {
        self.node.get_executor()
    }

    fn get_flow(&self, key_hash: u64) -> Flow {
        let message = &self.request.message;
        Flow::new(key_hash, message.get_collection()).with_tenant(message.get_tenant())
    }

    fn get_schedule(&self) -> ReadSchedule {
        create_schedule(&self.requirements, &self.request.message)
    }

    fn try_open_view(&mut self, views: &mut ViewCache) -> Result<Option<Arc<ReadView>>> {
        if let Some(node) = self.get_unsharded_node() {
            return node.try_admit_read(&self.requirements, self.request.get_target(), views);
        }
        let (Node::Index(node), false) = (&self.node, self.request.has_text()) else {
            return Ok(None);
        };
        let open_view = |minimum| {
            let round = self.open_local_copy(node, Watermark(minimum), views);
            let (admission, local, view) = round.ok_or_else(Watermark::default)?;
            let watermark = view.get_watermark();
            Ok(((admission, local, view), watermark))
        };
        let admitted = node.reader.gate.try_admit(&self.requirements, open_view)?;
        Ok(admitted.map(|((admission, local, view), _)| {
            (self.admission, self.local) = (Some(admission), Some(local));
            view
        }))
    }

    fn wait_for_view(&mut self) -> BoxFuture<'_, Result<GateOutcome<ReadView, R::Response>>> {
        if self.is_sharded && self.request.has_text() {
            return self.prepare_text_round().boxed();
        }
        if self.is_sharded {
            return self
                .coordinate_search()
                .map_ok(GateOutcome::Forwarded)
                .boxed();
        }
        let node = self
            .get_unsharded_node()
            .expect("the search is not sharded");
        let request = &self.request;
        node.admit_read(&self.requirements, request.get_target(), &request.message)
    }

    fn is_bulk(&self, view: &ReadView) -> bool {
        let mut searches = self.request.iter_searches();
        // `open_local_copy` returns no view for a bulk search.
        !self.is_sharded
            && (searches.len() > MAX_INLINE_SEARCHES
                || searches.any(|search| is_bulk_search(search, view)))
    }

    /// The plan may hold the incomplete hits of a cancelled round, so the coordinator starts again.
    fn defer_bulk(&mut self, view: Arc<ReadView>) -> Deferral {
        match self.local.take() {
            Some(_) => Deferral::Pending,
            None => Deferral::Bulk(view),
        }
    }

    fn build_response(&mut self, view: &ReadView) -> Result<Option<R::Response>> {
        let term = self.prepare_round(view)?;
        let (mut response, size) = (
            self.request.message.create_response(),
            &mut ResponseSize::default(),
        );
        let push_hits = |hits: Hits<'_>| R::push_hits(&mut response, copy_hits(&hits));
        let result = match self.search_view(view, size, push_hits) {
            Ok(false) => return Ok(None),
            result => result.map(|_| response),
        };
        self.attach_receipt(result, term, view.get_watermark())
            .map(Some)
    }
}

impl FramedSearch for SearchRequest {
    type Read = ClientSearch<Self>;

    fn apply_restriction(&mut self, restriction: &dyn BatchRestriction) -> Result<()> {
        restriction.restrict_search(self)
    }

    fn take_read(&mut self, node: &Node) -> Result<Self::Read> {
        ClientSearch::new(node, std::mem::take(self))
    }

    fn recycle_read(&mut self, read: Self::Read) {
        *self = read.request.message;
    }

    fn write_response(
        read: &mut Self::Read,
        view: &ReadView,
        writer: ResponseWriter<'_>,
    ) -> Result<Option<()>> {
        let (term, watermark) = (read.prepare_round(view)?, view.get_watermark());
        let (mut hits, size) = (Hits::new(), &mut ResponseSize::default());
        let result = read.search_view(view, size, |found| hits = found);
        if matches!(result, Ok(false)) {
            return Ok(None);
        }
        let token = SessionToken::extend(read.requirements.token.clone(), term, watermark.0);
        let text = &mut [0; MAX_TOKEN_BYTES];
        let token = token.encode_into(text);
        result.map_err(|error| attach_token(error, token.to_owned(), watermark))?;
        let node_id = dispatch!(&read.node, node => &node.reader.node_id);
        writer.write_search(&hits, watermark.to_u64(), token, node_id);
        Ok(Some(()))
    }
}
