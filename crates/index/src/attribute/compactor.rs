//! The thread that compacts the attribute indexes and the text indexes.

use super::PinnedTable;
use crate::engine_state::EngineState;

/// Compacts and encodes attribute indexes until the engine stops. A large merge takes too long for the indexer
/// thread, whose pauses fill the tails.
pub(crate) fn run_compactor(engine: &EngineState) {
    let context = &engine.context;
    while !context.is_stopping() {
        let due_collections = std::mem::take(&mut *context.due_compactions.lock());
        if due_collections.is_empty() {
            context.compactor_signal.wait_idle();
        }
        for id in due_collections {
            let pipeline = engine.pipeline.load_full();
            let Some(indexes) = pipeline.feed.collections.load().get(&id).cloned() else {
                continue;
            };
            indexes.attributes.structure.review_fields();
            let index = &indexes.attributes.structure.index;
            let pin_table = || {
                Some(PinnedTable {
                    snapshot: pipeline.subscription.pin_retained()?,
                    collection: id,
                })
            };
            // Each takes a step, so that none starves the others.
            let text = indexes.text.as_ref();
            let is_text_compacted = text.is_some_and(|text| text.structure.index.compact());
            // A merge would drop the codes that only some of its runs have. New runs come with theirs.
            if is_text_compacted
                | index.update_columns()
                | (index.update_codes(pin_table, context.options.thread_count) || index.compact())
            {
                context.due_compactions.lock().insert(id);
            }
        }
    }
}
