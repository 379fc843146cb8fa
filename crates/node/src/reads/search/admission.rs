//! The gate of a sharded search. It yields no view, only what the shards' answer must satisfy.

use tidegate_core::{
    ClusterIdentity, ClusterTerm, ErrorCode, Result, RowKey, Timestamp, Watermark,
};
use tidegate_index::ReadTarget;
use tidegate_proto::OnLag;
use tidegate_shard::SketchTable;
use tidegate_shard::coordinator::{Search, SearchBatch};

use super::MAX_INLINE_SEARCHES;
use super::request::{ParsedRequest, SearchOperation};
use crate::gate::{GateOutcome, GateSource, ReadRequirements};
use crate::node::dispatch;
use crate::reads::{build_no_cluster_error, build_not_ready_error};
use crate::{Node, ResponseAccount};

/// What the answer to an admitted search must satisfy.
#[derive(Clone, Copy)]
pub(super) struct Admission {
    pub identity: ClusterIdentity,
    /// The term of the local view, or 0 without one.
    pub local_term: u32,
    minimum: Timestamp,
    newest: Timestamp,
}

impl Admission {
    /// Returns the term for the token of an answer whose subqueries have reported `subquery_term`.
    pub fn get_term(self, subquery_term: u32) -> ClusterTerm {
        self.identity.with_term(subquery_term.max(self.local_term))
    }

    /// Admits `request`, or returns another node's answer.
    pub async fn wait_for_gate<R: SearchOperation>(
        node: &Node,
        requirements: &ReadRequirements,
        request: &ParsedRequest<R>,
    ) -> Result<GateOutcome<Self, R::Response>> {
        let forwarder = dispatch!(node, node => &node.reader.forwarder);
        let forward = |timeout| forwarder.forward(request.message.clone(), timeout);
        let outcome = match node {
            Node::Log(node) => match node
                .reader
                .gate
                .admit(requirements, ReadTarget::Catalog, forward)
                .await?
            {
                GateOutcome::Local(_, admitted) => GateOutcome::Local((), admitted),
                GateOutcome::Forwarded(response) => GateOutcome::Forwarded(response),
            },
            Node::Index(node) => node.reader.gate.admit(requirements, (), forward).await?,
        };
        let admitted = match outcome {
            GateOutcome::Local((), admitted) => admitted,
            GateOutcome::Forwarded(response) => return Ok(GateOutcome::Forwarded(response)),
        };
        let admission = Self::new(node, requirements, admitted)?;
        Ok(GateOutcome::Local(admission, admitted))
    }

    /// `admitted` is a watermark that satisfies `requirements`.
    pub fn new(node: &Node, requirements: &ReadRequirements, admitted: Watermark) -> Result<Self> {
        let identity = match node {
            Node::Log(node) => node.replica.log.get_cluster_identity(),
            Node::Index(node) => node.get_cluster_identity(),
        };
        let identity = identity.ok_or_else(|| build_no_cluster_error(admitted))?;
        let (minimum, Watermark(newest)) = dispatch!(node, node => {
            let source = node.reader.gate.get_source();
            // Every subquery is answered in this epoch, so the token must be valid in it.
            if let Some(token) = &requirements.token {
                source.check_token(token).map_err(|error| match error.code {
                    ErrorCode::NotReady => build_not_ready_error(&error.message, admitted),
                    _ => error,
                })?;
            }
            (find_minimum(source, requirements, admitted), source.get_watermark())
        });
        Ok(Self {
            identity,
            local_term: 0,
            minimum,
            newest,
        })
    }

    /// Also requires the answer to be at `timestamp` or later.
    pub fn raise_minimum(&mut self, timestamp: Timestamp) {
        self.minimum = self.minimum.max(timestamp);
    }

    /// Panics unless an answer at `watermark` satisfies the requirements.
    pub fn assert_covered(self, watermark: Watermark) {
        let minimum = self.minimum;
        assert!(
            watermark.covers(minimum),
            "answer at {watermark} was requested for {minimum}"
        );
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
            key_hash: ResponseAccount::get_current().key_hash,
            searches,
            own_rows,
            sketches,
            memory: None,
            identity: self.identity,
            minimum: self.minimum,
            newest: self.newest,
            may_wait: requirements.on_lag != OnLag::Fail,
            deadline: requirements.get_deadline(),
            is_deadline_strict: requirements.is_deadline_strict,
            is_bulk: searches.len() > MAX_INLINE_SEARCHES,
        }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidegate_core::SessionToken;
    use tidegate_proto::ReadOptions;
    use tokio::time::Instant;

    use super::*;
    use crate::reads::tests::{assert_complete_refusal, start_node};

    #[tokio::test]
    async fn a_token_of_an_unknown_epoch_gets_a_watermark_and_a_retry_delay() {
        let directory = tempfile::tempdir().unwrap();
        let node = start_node(directory.path()).await;
        let deadline = Instant::now() + Duration::from_secs(120);
        let mut identity = loop {
            if let Some(identity) = node.replica.log.get_cluster_identity() {
                break identity;
            }
            assert!(Instant::now() < deadline, "the node has no cluster");
            tokio::time::sleep(Duration::from_millis(5)).await;
        };
        // A confirmation of the commit timestamp would make the token invalid.
        node.shutdown().await;
        identity.epoch += 1;
        let options = ReadOptions {
            token: SessionToken::new(identity, Timestamp(1)).encode(),
            ..ReadOptions::default()
        };
        let requirements = ReadRequirements::parse(&options).unwrap();
        let admission = Admission::new(&Node::Log(node), &requirements, Watermark(Timestamp(1)));
        assert_complete_refusal(&admission.err().unwrap());
    }
}
