//! Makes all nodes keep the watermark of an attempt while it waits for some of them.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use tidegate_core::Timestamp;
use tidegate_proto::PartialQuery;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::attempt::Attempt;
use super::peer::SubqueryTarget;
use crate::{LayoutId, ShardKey};

/// A node keeps a requested watermark for several times as long.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);

/// A node that keeps `watermark` keeps all later ones, so their attempts share this renewal.
#[derive(Clone, Copy)]
pub(super) struct Renewal {
    layout: LayoutId,
    watermark: Timestamp,
    expires_at: Instant,
}

impl Attempt<'_> {
    pub async fn renew_watermark(&self) -> Infallible {
        let mut renewal = Renewal {
            layout: self.routes.prober.get_layout().get_id(),
            watermark: self.watermark,
            expires_at: Instant::now() + RENEWAL_INTERVAL,
        };
        loop {
            sleep_until(renewal.expires_at).await;
            renewal.expires_at = Instant::now() + RENEWAL_INTERVAL;
            if self.try_record_renewal(renewal) {
                // Boxed, so that the future of a search stays small.
                let calls = Box::pin(self.send_renewals(renewal.layout));
                let _ = timeout_at(renewal.expires_at, calls).await;
            }
        }
    }

    /// Returns false if the renewal of another attempt covers `renewal`.
    fn try_record_renewal(&self, renewal: Renewal) -> bool {
        let last_renewal = &mut self.coordinator.state.lock().last_renewal;
        let is_required = last_renewal.is_none_or(|last| {
            last.layout != renewal.layout
                || last.watermark > renewal.watermark
                || last.expires_at <= Instant::now()
        });
        if is_required {
            *last_renewal = Some(renewal);
        }
        is_required
    }

    /// Sends a cheap subquery to every shard and to a log node.
    async fn send_renewals(&self, layout: LayoutId) {
        let query = PartialQuery {
            k: 1,
            exact: false,
            filter: String::new(),
            include_attributes: false,
            own_rows: Vec::new(),
            is_secondary: true,
            is_throttled: false,
            is_bulk: false,
            ..self.build_query(&self.batch.searches[0])
        };
        let targets = (0..self.routes.shards.len() as u32)
            .map(|shard| SubqueryTarget::Shard(ShardKey { layout, shard }))
            .chain([SubqueryTarget::OwnRows]);
        // A failure matters only if a search needs that target, and that search reports it.
        join_all(targets.map(|target| self.call(target, &query))).await;
    }
}
