//! Answers one subquery, at exactly the watermark that its coordinator chose.

use std::time::Duration;

use smallvec::SmallVec;
use tidegate_core::limits::MAX_OWN_ROWS;
use tidegate_core::{ClusterIdentity, Error, ErrorCode, Result, RowKey, Timestamp, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView, SearchQuery, ViewRefusal};
use tidegate_proto::{PartialQuery, PartialResult};
use tidegate_shard::coordinator::SubqueryTarget;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::executor::ReadSchedule;
use crate::gate::GateSource;
use crate::reader::Reader;
use crate::reads::{ResponseSize, collect_hits, parse_filter, select_target};

pub(crate) fn get_part_identity(query: &PartialQuery) -> ClusterIdentity {
    ClusterIdentity {
        cluster_id: query.cluster_id,
        epoch: query.epoch,
    }
}

pub(crate) fn get_part_target(target: SubqueryTarget, query: &PartialQuery) -> ReadTarget<'_> {
    let needs_no_index = query.exact || target == SubqueryTarget::OwnRows;
    select_target(&query.collection, needs_no_index, !query.filter.is_empty())
}

/// Returns the error of a node at `watermark` that cannot serve a part.
pub(crate) fn build_refusal(cause: impl Into<String>, watermark: Watermark) -> Error {
    Error::new(ErrorCode::NotReady, cause).with_watermark(watermark)
}

impl<S: GateSource> Reader<S> {
    /// Opens a view at the watermark of `query`, and waits for that as long as `query` allows.
    /// `get_watermark` and `subscribe` refer to the indexes that `open_view` uses.
    pub(crate) async fn open_part_view(
        &self,
        query: &PartialQuery,
        open_view: impl Fn(Timestamp) -> Result<ReadView, ViewRefusal>,
        get_watermark: impl FnOnce() -> Watermark,
        subscribe: impl FnOnce() -> watch::Receiver<()>,
    ) -> Result<ReadView> {
        let timestamp = Timestamp(query.watermark);
        let is_behind = |opened: &_| matches!(opened, Err(ViewRefusal::Behind { .. }));
        let mut opened = open_view(timestamp);
        if is_behind(&opened)
            && query.wait_ms > 0
            && let Some(_permit) = self.waiting_subqueries.try_acquire()
        {
            let deadline = Instant::now() + Duration::from_millis(query.wait_ms.into());
            let mut watermarks = subscribe();
            opened = open_view(timestamp);
            while is_behind(&opened)
                && let Ok(Ok(())) = timeout_at(deadline, watermarks.changed()).await
            {
                opened = open_view(timestamp);
            }
        }
        opened.map_err(|refusal| match refusal {
            // An index that is catching up serves nothing, whatever its watermark.
            ViewRefusal::Behind { watermark } if watermark.covers(timestamp) => {
                build_refusal("its index is catching up", Watermark::default())
            }
            ViewRefusal::Behind { watermark } => {
                build_refusal(format!("it is at watermark {watermark}"), watermark)
            }
            ViewRefusal::Expired => build_refusal("its history starts later", get_watermark()),
        })
    }

    /// Answers the result of `query` on `target` from `view`.
    pub(crate) async fn execute_part(
        &self,
        target: SubqueryTarget,
        query: PartialQuery,
        view: ReadView,
    ) -> Result<PartialResult> {
        assert_eq!(view.get_watermark().to_u64(), query.watermark);
        let filter = parse_filter(&query.filter)?;
        let is_expensive = view.is_expensive(&borrow_query(target, &query, filter.as_ref()));
        if query.is_throttled && !is_expensive {
            return search_part(target, &query, filter.as_ref(), &view);
        }
        let schedule = ReadSchedule {
            is_expensive,
            deadline: std::time::Instant::now() + Duration::from_millis(query.timeout_ms.into()),
            is_deadline_strict: query.is_deadline_strict,
            collection_hash: RowKey::from_id(&query.collection).0,
        };
        let search = move || search_part(target, &query, filter.as_ref(), &view);
        self.execute(schedule, search).await
    }
}

fn borrow_query<'a>(
    target: SubqueryTarget,
    query: &'a PartialQuery,
    filter: Option<&'a Filter>,
) -> SearchQuery<'a> {
    SearchQuery {
        vector: &query.vector,
        id: Some(query.id.as_str()).filter(|id| !id.is_empty()),
        k: query.k as usize,
        filter,
        is_exact: query.exact,
        score_threshold: query.score_threshold,
        has_score_bound: query.has_score_bound,
        is_secondary: query.is_secondary,
        is_own_rows_only: target == SubqueryTarget::OwnRows,
        ..SearchQuery::default()
    }
}

fn search_part(
    target: SubqueryTarget,
    query: &PartialQuery,
    filter: Option<&Filter>,
    view: &ReadView,
) -> Result<PartialResult> {
    let keys = query.own_rows.iter().take(MAX_OWN_ROWS);
    let own_rows: SmallVec<[RowKey; MAX_OWN_ROWS]> = keys.copied().map(RowKey).collect();
    let found = view.search(&SearchQuery {
        own_rows: &own_rows,
        ..borrow_query(target, query, filter)
    })?;
    let collection = view.get_collection()?;
    let mut result = PartialResult {
        hits: collect_hits(
            found,
            query.include_attributes,
            &mut ResponseSize::default(),
        )?,
        collection_id: collection.id.0.0,
        ..PartialResult::default()
    };
    if target == SubqueryTarget::OwnRows {
        result.metric = collection.settings.metric.as_str().to_owned();
    }
    if query.vector.is_empty()
        && let Some(row) = view.get_row(&query.id)?
    {
        result.vector = row.vector.read().to_vec();
    }
    Ok(result)
}
