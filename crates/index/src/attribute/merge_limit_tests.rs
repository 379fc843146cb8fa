use tidegate_core::Timestamp;
use tidegate_store::Slot;

use super::AttributeIndex;

#[test]
fn merges_stay_within_their_limit_and_emptied_runs_do_not_accumulate() {
    const MAX_MERGE_BYTES: usize = 1000;
    const LIVE_ROW_COUNT: u32 = 500;
    let index = AttributeIndex {
        max_merge_bytes: Some(MAX_MERGE_BYTES),
        ..AttributeIndex::default()
    };
    for slot in 0..40 * LIVE_ROW_COUNT {
        let batch = index.build_batch([(Slot(slot), r#"{"a":1}"#)].into_iter());
        index.insert(batch, (Timestamp::ZERO, slot));
        let removed_slots = slot.checked_sub(LIVE_ROW_COUNT).into_iter();
        index.remove(removed_slots.map(|slot| (Slot(slot), (Timestamp::ZERO, slot))));
        while index.compact() {}
        let states = index.run_states.lock();
        assert!(
            states
                .iter()
                .all(|state| state.memory_bytes <= MAX_MERGE_BYTES)
        );
        assert!(states.len() <= 50, "{} runs at slot {slot}", states.len());
        let live_row_count: usize = states.iter().map(|state| state.get_live_row_count()).sum();
        assert_eq!(live_row_count as u32, LIVE_ROW_COUNT.min(slot + 1));
    }
}
