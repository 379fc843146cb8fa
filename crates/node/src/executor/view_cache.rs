//! The views of one batch, so that it pins each collection once.

use std::sync::Arc;

use tidegate_core::{ClusterIdentity, Watermark};
use tidegate_index::{ReadTarget, ReadView};
use tidegate_shard::ShardKey;

/// The rows that a view shows.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct ViewOrigin {
    /// The history that was current before the view was opened.
    pub(crate) identity: Option<ClusterIdentity>,
    /// `None` stands for all rows of a log node.
    pub(crate) shard: Option<ShardKey>,
}

/// Views that were opened after every read of the batch had arrived.
#[derive(Default)]
pub(crate) struct ViewCache(Vec<(ViewOrigin, Arc<ReadView>)>);

impl ViewCache {
    /// Returns a view of `target` whose watermark `is_accepted`, from `open` if there is none yet.
    pub(crate) fn get_or_open<E>(
        &mut self,
        origin: ViewOrigin,
        target: ReadTarget<'_>,
        is_accepted: impl Fn(Watermark) -> bool,
        open: impl FnOnce() -> Result<ReadView, E>,
    ) -> Result<Arc<ReadView>, E> {
        let cached = self.0.iter().rfind(|(view_origin, view)| {
            *view_origin == origin && is_accepted(view.get_watermark()) && view.has_target(target)
        });
        if let Some((_, view)) = cached {
            return Ok(Arc::clone(view));
        }
        let view = Arc::new(open()?);
        self.0.push((origin, Arc::clone(&view)));
        Ok(view)
    }
}
