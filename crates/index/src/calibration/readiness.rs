//! Tells whether the indexes of an engine have had their first calibration.

use std::sync::Arc;

use tidegate_store::TableView;

use super::is_calibrated_eagerly;
use super::model::MAX_SIZE_RATIO;
use super::trainer::{MIN_ROW_COUNT, is_precise, needs_several_fits};
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;
use crate::pipeline::tracked_index::DerivedIndex;

/// Returns whether no large collection awaits the model that makes its searches cheap.
pub(crate) fn is_calibrated(engine: &EngineState) -> bool {
    let collections = engine.pipeline.load().feed.collections.load_full();
    engine.store.pin_latest().list_tables().all(|table| {
        let is_pending = |indexes: &Arc<CollectionIndexes>| {
            let calibration = &indexes.vectors.structure.calibration;
            let row_count = (indexes.vectors.structure).count_modeled_rows(table.get_row_count());
            indexes.has_vectors
                && row_count >= MIN_ROW_COUNT * MAX_SIZE_RATIO
                && !calibration.is_calibrated(row_count)
        };
        !is_calibrated_eagerly(table, &engine.context.options)
            || !collections
                .get(&table.get_collection().id)
                .is_some_and(is_pending)
    })
}

/// Returns whether, besides that, no collection has training or samples due that would halve the cost of
/// its searches.
pub(crate) fn is_warm(engine: &EngineState) -> bool {
    let collections = engine.pipeline.load().feed.collections.load_full();
    let is_table_warm = |table: TableView<'_>| {
        let indexes = collections.get(&table.get_collection().id);
        indexes
            .filter(|indexes| indexes.has_vectors && needs_several_fits(table.get_row_count()))
            .is_none_or(|indexes| {
                let index = &indexes.vectors.structure;
                let row_count = index.count_modeled_rows(table.get_row_count());
                let model = index.calibration.get_model();
                !index.is_training()
                    && (!needs_several_fits(row_count)
                        || model.is_some_and(|model| is_precise(&model, row_count)))
            })
    };
    is_calibrated(engine) && engine.store.pin_latest().list_tables().all(is_table_warm)
}
