//! Tells whether the indexes of an engine have had their first calibration.

use std::sync::Arc;

use super::progress::MIN_ROW_COUNT;
use super::{MAX_GROWTH, SearchClass, is_calibrated_eagerly};
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;

/// Returns whether no large collection awaits samples that lower its effort severalfold.
pub(crate) fn is_calibrated(engine: &EngineState) -> bool {
    let collections = engine.pipeline.load().feed.collections.load_full();
    engine.store.pin_latest().list_tables().all(|table| {
        let is_pending = |indexes: &Arc<CollectionIndexes>| {
            let calibration = &indexes.vectors.structure.calibration;
            let result = calibration.get_class(SearchClass::Top10).get_result();
            let row_count = table.get_row_count();
            indexes.has_vectors
                && row_count >= MIN_ROW_COUNT * MAX_GROWTH
                && result.is_outgrown(row_count)
        };
        !is_calibrated_eagerly(table, &engine.context.options)
            || !collections
                .get(&table.get_collection().id)
                .is_some_and(is_pending)
    })
}
