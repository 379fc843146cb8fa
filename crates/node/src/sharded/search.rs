//! The path of a search in a sharded cluster: the gate, the coordinator and the receipt.

use std::sync::Arc;

use tidegate_core::{ClusterIdentity, ClusterVersion, Result, RowKey, Timestamp, Watermark};
use tidegate_shard::SketchTable;
use tidegate_shard::coordinator::{LocalSearch, Search, SearchBatch, is_single_unfiltered_search};

use crate::gate::{GateOutcome, GateSource, ReadRequirements};
use crate::reader::Reader;
use crate::reads::{
    MAX_INLINE_SEARCHES, SearchRead, admit_response, build_no_cluster_error, collect_own_rows,
};

/// A node whose gate admits coordinated searches. Its watermark is the newest commit it knows of.
pub(crate) trait CoordinatorSource: GateSource {
    /// The target of a search that reads none of this node's indexes.
    const NO_INDEXES: Self::Target<'static>;

    /// Returns the cluster and its epoch, or `None` outside a cluster.
    fn get_cluster_identity(&self) -> Option<ClusterIdentity>;

    fn get_cluster_version(&self) -> ClusterVersion;

    /// Returns the sketches of the active layout's rows, if the node receives them.
    fn get_sketches(&self) -> Option<Arc<SketchTable>> {
        None
    }
}

/// What the answer to an admitted search must satisfy.
#[derive(Clone, Copy)]
pub(super) struct Admission {
    pub identity: ClusterIdentity,
    minimum: Timestamp,
    newest: Timestamp,
    cluster_version: ClusterVersion,
}

impl Admission {
    /// `admitted` is a watermark that satisfies `requirements`.
    pub fn new(
        source: &impl CoordinatorSource,
        requirements: &ReadRequirements,
        admitted: Watermark,
    ) -> Result<Self> {
        // Every subquery is answered in this epoch, so the token must be valid in it.
        let identity = source
            .get_cluster_identity()
            .ok_or_else(|| build_no_cluster_error(admitted))?;
        if let Some(token) = &requirements.token {
            source.check_token(token)?;
        }
        Ok(Self {
            identity,
            minimum: find_minimum(source, requirements, admitted),
            newest: source.get_watermark().0,
            cluster_version: source.get_cluster_version(),
        })
    }

    pub fn create_batch<'a>(
        self,
        requirements: &ReadRequirements,
        (collection, searches): (&'a str, &'a [Search<'a>]),
        own_rows: &'a [RowKey],
        sketches: Option<&'a SketchTable>,
    ) -> SearchBatch<'a> {
        SearchBatch {
            collection,
            searches,
            own_rows,
            sketches,
            identity: self.identity,
            minimum: self.minimum,
            newest: self.newest,
            may_wait: requirements.on_lag != tidegate_proto::OnLag::Fail,
            deadline: requirements.get_deadline(),
            is_deadline_strict: requirements.is_deadline_strict,
            is_bulk: searches.len() > MAX_INLINE_SEARCHES
                && self.cluster_version >= ClusterVersion::V3,
        }
    }
}

impl<S: CoordinatorSource> Reader<S> {
    /// Answers a request with at least one search from the shards, or through another node.
    pub(crate) async fn coordinate<R: SearchRead>(&self, mut request: R) -> Result<R::Response> {
        let requirements = ReadRequirements::parse(request.get_options_mut())?;
        let parsed = request.parse()?;
        let forward = |timeout| self.forwarder.forward(request.clone(), timeout);
        let admitted = match self
            .gate
            .admit(&requirements, S::NO_INDEXES, forward)
            .await?
        {
            GateOutcome::Local(_, watermark) => watermark,
            GateOutcome::Forwarded(response) => return admit_response(response),
        };
        let admission = Admission::new(self.gate.get_source(), &requirements, admitted)?;
        self.search_shards(request, parsed, requirements, admission, None)
            .await
    }

    /// Answers an admitted request, whose first round may have been `local`.
    pub(super) async fn search_shards<R: SearchRead>(
        &self,
        request: R,
        parsed: R::Parsed,
        requirements: ReadRequirements,
        admission: Admission,
        local: Option<Box<LocalSearch>>,
    ) -> Result<R::Response> {
        let _permit =
            (self.coordinated_searches.try_acquire()).ok_or_else(|| self.executor.shed_read())?;

        let searches = request.list_searches(&parsed);
        let throttle_permit = if is_single_unfiltered_search(&searches) {
            let acquired = self.throttle.acquire(requirements.get_deadline()).await;
            Some(acquired.map_err(|_| self.executor.shed_read())?)
        } else {
            None
        };

        let Admission {
            identity, minimum, ..
        } = admission;
        let (own_rows, sketches) = (
            collect_own_rows(&requirements),
            self.gate.get_source().get_sketches(),
        );
        let batch = admission.create_batch(
            &requirements,
            (request.get_collection(), &searches),
            &own_rows,
            sketches.as_deref(),
        );
        let answer = self
            .coordinator
            .search(&batch, local, throttle_permit)
            .await?;
        assert!(
            answer.watermark.covers(minimum),
            "answer at {} was requested for {minimum}",
            answer.watermark
        );
        let result = request
            .build_response(answer.result)
            .and_then(admit_response);
        self.attach_receipt::<R>(result, requirements.token, identity, answer.watermark)
    }
}

/// Returns the lowest watermark that satisfies `requirements`, given that `admitted` does.
fn find_minimum(
    source: &impl GateSource,
    requirements: &ReadRequirements,
    admitted: Watermark,
) -> Timestamp {
    let floor = source.get_freshness_floor(requirements.max_staleness);
    let floor = floor
        .filter(|_| !requirements.is_strong)
        .unwrap_or(admitted.0);
    let token = requirements
        .token
        .as_ref()
        .map(|token| token.get_timestamp());
    floor.min(admitted.0).max(token.unwrap_or_default())
}
