//! Searches with `text` in a sharded cluster.
//!
//! The placement of vectors cannot tell which shards have a term, so a log node ranks by text, over
//! all rows. For a hybrid search it first asks the shards for the vector part, and then completes the
//! search on a view of its own at their watermark.

use tidegate_core::{Error, ErrorCode, Result, Timestamp, Watermark};
use tidegate_index::{ReadView, ViewRefusal};
use tidegate_proto::OnLag;
use tidegate_shard::coordinator::HitMemory;
use tokio::time::{Instant, timeout_at};

use super::admission::Admission;
use super::request::SearchOperation;
use super::{ClientSearch, RETRY_AFTER_MS};
use crate::gate::GateOutcome;
use crate::response_memory::CoordinatorCharge;
use crate::{LogNode, Node};

impl<R: SearchOperation> ClientSearch<R> {
    /// Stores the shards' hits in the request, and returns the view that completes it. Otherwise
    /// returns the answer of another node.
    pub(super) async fn prepare_text_round(
        &mut self,
    ) -> Result<GateOutcome<ReadView, R::Response>> {
        let node = match self.node.clone() {
            Node::Log(node) => node,
            Node::Index(node) => {
                let response = node
                    .read_from_log_node(self.request.message.clone())
                    .await?;
                return Ok(GateOutcome::Forwarded(response));
            }
        };
        let mut minimum = Timestamp::ZERO;
        loop {
            if let Some(outcome) = self.attempt_text_round(&node, &mut minimum).await? {
                return Ok(outcome);
            }
        }
    }

    /// Asks the shards at `minimum` or later. If the search cannot be completed at their watermark,
    /// but can at a later one, raises `minimum` and returns `None`.
    async fn attempt_text_round(
        &mut self,
        node: &LogNode,
        minimum: &mut Timestamp,
    ) -> Result<Option<GateOutcome<ReadView, R::Response>>> {
        let (request, requirements) = (&self.request, &self.requirements);
        let (floor, admitted) = match node
            .admit_read(requirements, request.get_target(), &request.message)
            .await?
        {
            GateOutcome::Local(view, admitted) => (view.get_index_floor(), admitted),
            forwarded => return Ok(Some(forwarded)),
        };
        let mut admission = Admission::new(&self.node, requirements, admitted)?;
        admission.raise_minimum(floor.max(*minimum));

        let (indexes, searches): (Vec<_>, Vec<_>) = request.iter_vector_parts().unzip();
        let answer = self.search_shards(admission, &searches, None).await?;
        let results = match answer.result {
            Ok(results) => results,
            Err(failure) => {
                let error = request
                    .message
                    .name_search(indexes[failure.search_index], failure.error);
                return self
                    .attach_receipt(
                        Err(error),
                        admission.get_term(answer.term),
                        answer.watermark,
                    )
                    .map(|response| Some(GateOutcome::Forwarded(response)));
            }
        };
        let hit_sizes =
            (results.iter().flatten()).map(|hit| size_of::<(String, f32)>() + hit.id.len());
        let charge = self
            .vector_hit_charge
            .insert(Box::<CoordinatorCharge>::default());
        charge.add_bytes(hit_sizes.sum())?;
        for (index, hits) in indexes.into_iter().zip(results) {
            self.request.set_vector_hits(index, hits);
        }
        let view = self.wait_for_view_at(node, answer.watermark).await;
        // A change of `text_attributes` replaces the text index with one that has no history, and the
        // deletion of a collection removes it.
        if matches!(view, Err(ViewRefusal::Expired))
            && Instant::now() < self.requirements.get_deadline()
        {
            *minimum = (answer.watermark.0.next()).max(node.replica.engine.get_watermark().0);
            return Ok(None);
        }
        node.replica.log.check_serving()?;
        // Rows of a later epoch must not be mixed with the shards' hits.
        let view = view
            .ok()
            .filter(|_| node.replica.log.get_cluster_identity() == Some(admission.identity));
        let view = view.ok_or_else(|| {
            let message = format!(
                "the text index does not cover watermark {}, at which the shards answered",
                answer.watermark
            );
            Error::new(ErrorCode::NotReady, message)
                .with_watermark(node.replica.engine.get_watermark())
                .with_retry_after_ms(RETRY_AFTER_MS)
        })?;
        admission.local_term = answer.term;
        (self.is_sharded, self.admission) = (false, Some(admission));
        Ok(Some(GateOutcome::Local(view, answer.watermark)))
    }

    /// Returns a view at exactly `watermark`, if `node` has one in time.
    async fn wait_for_view_at(
        &self,
        node: &LogNode,
        watermark: Watermark,
    ) -> Result<ReadView, ViewRefusal> {
        let (engine, deadline) = (&node.replica.engine, self.requirements.get_deadline());
        let mut watermarks = engine.subscribe_watermarks();
        loop {
            let opened = engine.open_view_at(self.request.get_target(), watermark.0);
            if !matches!(opened, Err(ViewRefusal::Behind { .. }))
                || self.requirements.on_lag == OnLag::Fail
                || !matches!(timeout_at(deadline, watermarks.changed()).await, Ok(Ok(())))
            {
                return opened;
            }
        }
    }
}
