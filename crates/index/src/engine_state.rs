//! What the threads of an engine and its views share.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_store::Store;

use crate::catch_up::CatchUpTracker;
use crate::context::EngineContext;
use crate::pipeline::Pipeline;

pub(crate) struct EngineState {
    pub store: Arc<Store>,
    pub context: Arc<EngineContext>,
    pub pipeline: ArcSwap<Pipeline>,
    pub catch_up: CatchUpTracker,
    /// Held while index files are written or removed.
    pub file_lock: Mutex<()>,
}
