//! Chooses the segments whose live rows a checkpoint writes again.

use std::cmp::Reverse;

use slab::Slab;

use super::segment::{SEGMENT_BYTES, Segment};

/// Compaction keeps the size of all segments within this multiple of their live rows.
const MAX_SPACE_AMPLIFICATION: f64 = 1.7;

/// The same for rows whose vectors are in record files. They are cheap to copy, and a start reads
/// nothing else.
const ENTRY_SPACE_AMPLIFICATION: f64 = 1.25;

/// The same while disk space is scarce.
const SCARCE_SPACE_AMPLIFICATION: f64 = 1.05;

/// A segment with fewer live bytes is always rewritten.
const MIN_LIVE_BYTES: u64 = 1 << 20;

/// Segments are merged beyond this many plus two for each [`SEGMENT_BYTES`] of their total size. Each
/// can be a memory mapping, of which a process has 65,530 by default.
const BASE_SEGMENT_COUNT: u64 = 4;

/// Returns the bytes that a checkpoint with `new_bytes` may rewrite.
pub(super) fn get_rewrite_budget(new_bytes: u64) -> u64 {
    (64 << 20) + 2 * new_bytes
}

/// What a checkpoint writes in any case, and where.
#[derive(Clone, Copy)]
pub(super) struct CheckpointConditions {
    /// The size of the new rows in segments.
    pub new_bytes: u64,
    /// The size of their records.
    pub new_record_bytes: u64,
    /// The free space of the disk, if that is scarce.
    pub scarce_disk_bytes: Option<u64>,
    pub has_legacy_format: bool,
}

pub(super) struct Compaction {
    pub segment_keys: Vec<usize>,
    /// Whether it leaves work to the next checkpoint.
    pub is_incomplete: bool,
}

pub(super) fn plan_compaction(
    segments: &Slab<Segment>,
    conditions: CheckpointConditions,
) -> Compaction {
    let CheckpointConditions {
        new_bytes,
        new_record_bytes,
        scarce_disk_bytes,
        has_legacy_format,
    } = conditions;
    let is_unusable =
        |segment: &Segment| segment.is_damaged || (has_legacy_format && segment.layout.has_records);
    let is_outdated = |segment: &Segment| !has_legacy_format && segment.layout.has_inline_fields;
    let (mut compacted, mut candidates): (Vec<_>, Vec<_>) = segments
        .iter()
        .partition(|(_, segment)| is_unusable(segment));
    let get_live_share = |segment: &Segment| match segment.live_bytes {
        ..MIN_LIVE_BYTES => 0.0,
        live_bytes => live_bytes as f64 / segment.file.summary.size_bytes as f64,
    };
    candidates
        .sort_by(|first, second| get_live_share(second.1).total_cmp(&get_live_share(first.1)));

    let (mut total_bytes, mut max_total_bytes) = (new_bytes, 0);
    let mut add_live_bytes = |live_bytes, has_vector_records| {
        let amplification = match scarce_disk_bytes {
            Some(_) => SCARCE_SPACE_AMPLIFICATION,
            None if has_vector_records => ENTRY_SPACE_AMPLIFICATION,
            None => MAX_SPACE_AMPLIFICATION,
        };
        max_total_bytes += (live_bytes as f64 * amplification) as u64;
    };
    add_live_bytes(new_bytes, new_record_bytes > 8 * new_bytes);
    for (_, segment) in &candidates {
        total_bytes += segment.file.summary.size_bytes;
        add_live_bytes(segment.live_bytes, segment.has_mostly_entries);
    }
    // The old segments are removed only after the new ones have been written.
    let mut free_bytes = scarce_disk_bytes.map_or(u64::MAX, |bytes| {
        (bytes - bytes / 8).saturating_sub(new_bytes + new_record_bytes)
    });
    let mut budget_bytes = get_rewrite_budget(new_bytes + new_record_bytes);
    let (mut is_incomplete, mut has_released_bytes) = (false, false);
    while let Some(&(_, segment)) = candidates.last() {
        let live_bytes = segment.live_bytes;
        // An extent can have twice the size of its record.
        let needed_bytes = live_bytes * if is_outdated(segment) { 2 } else { 1 };
        let is_needed = live_bytes < MIN_LIVE_BYTES || total_bytes > max_total_bytes;
        if !is_needed || (budget_bytes == 0 && live_bytes > 0) || needed_bytes > free_bytes {
            let has_next_more_room = has_released_bytes
                || (needed_bytes > free_bytes && new_bytes + new_record_bytes >= MIN_LIVE_BYTES);
            is_incomplete = is_needed && has_next_more_room;
            break;
        }
        let dead_bytes = segment.file.summary.size_bytes - live_bytes;
        budget_bytes = budget_bytes.saturating_sub(live_bytes);
        total_bytes -= dead_bytes;
        free_bytes -= needed_bytes;
        has_released_bytes |= dead_bytes >= MIN_LIVE_BYTES;
        compacted.extend(candidates.pop());
    }
    // The migration to record files takes what is left of the budget.
    compacted.extend(candidates.extract_if(.., |(_, segment)| {
        let is_needed = is_outdated(segment) && scarce_disk_bytes.is_none();
        let is_migrated = is_needed && budget_bytes > 0;
        is_incomplete |= is_needed && !is_migrated;
        budget_bytes = budget_bytes.saturating_sub(u64::from(is_migrated) * segment.live_bytes);
        is_migrated
    }));
    if candidates.len() as u64 > BASE_SEGMENT_COUNT + 2 * total_bytes / SEGMENT_BYTES {
        compacted.extend(select_merged_segments(
            candidates,
            free_bytes.min(SEGMENT_BYTES),
        ));
    }
    Compaction {
        segment_keys: compacted.into_iter().map(|(key, _)| key).collect(),
        is_incomplete,
    }
}

/// Returns the smallest of `segments` that fit into `max_live_bytes`, unless only one does.
fn select_merged_segments(
    mut segments: Vec<(usize, &Segment)>,
    max_live_bytes: u64,
) -> Vec<(usize, &Segment)> {
    segments.sort_by_key(|(_, segment)| Reverse(segment.live_bytes));
    let mut merged_bytes = 0;
    let merged = segments.into_iter().rev().take_while(|(_, segment)| {
        merged_bytes += segment.live_bytes;
        merged_bytes <= max_live_bytes
    });
    Some(Vec::from_iter(merged))
        .filter(|merged| merged.len() > 1)
        .unwrap_or_default()
}
