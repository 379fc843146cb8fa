//! Saves vector indexes to local files, so that a restart indexes only the rows that changed.
//!
//! A file holds a header, the identity of the row version in each slot, and the index's own data.
//! Loading matches those identities against the row store, so a file is usable with any older or
//! newer state of the rows, also one that came from another replica. Losing a file costs only time.
//!
//! The attribute index is not saved: rebuilding it takes about as long as reading it would.

pub(crate) mod checkpointer;
pub(crate) mod rebuilds;

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tidegate_core::{CollectionId, CollectionSettings, IndexKind, RowKey, Timestamp};
use tidegate_store::TableView;
use tidegate_store::file::{FileFormat, FileReader, FileWriter, create_corruption_error};

use crate::calibration::{
    CalibrationResult, CalibrationResults, Coverage, SearchClass, StratumEfforts,
};
use crate::managed_vector_index::{ManagedVectorIndex, create_index};
use crate::slot_set::SlotSet;
use crate::vector_index::{REMOVED_SLOT, UpdateContext, VectorIndex};

const FORMAT: FileFormat = FileFormat {
    magic: *b"TGVECIDX",
    version: 2,
};
const EXTENSION: &str = "index";
/// Fewer changes than this are redone faster than a file is written.
const MIN_CHANGE_COUNT: u64 = 1_024;
/// The time between saves of an index that keeps changing, in units of the time that a save takes.
const BUSY_IDLE_RATIO: u32 = 50;
/// The same for an index that has stopped changing.
const QUIET_IDLE_RATIO: u32 = 4;
/// The same for an index whose file is outdated.
const OUTDATED_IDLE_RATIO: u32 = 10;
/// A file that lacks this many changes would add about a second to a restart on 4 cores. See
/// `journal/restart.md`.
const OUTDATED_CHANGE_COUNT: u64 = 400_000;
const MIN_SAVE_DURATION: Duration = Duration::from_millis(200);
/// Identities are read and matched in chunks of this many slots.
const CHUNK_SLOTS: usize = 1 << 16;
const PREFETCH_GROUP_SIZE: usize = 32;

#[derive(Serialize, Deserialize)]
struct Header {
    /// The applied timestamp when the save began. While a `rebuild` is pending, it does not advance.
    timestamp: Timestamp,
    kind: IndexKind,
    settings: CollectionSettings,
    /// The result of release 0.1.0, whose effort has another scale. It is ignored, and written empty.
    unused_calibration: CalibrationResult,
    slot_count: u32,
    /// The files of release 0.1.0 end before this field.
    #[serde(skip_deserializing)]
    calibration: CalibrationResults,
    /// Those of release 0.2.0 end before this one.
    #[serde(skip_deserializing)]
    stratum_efforts: [StratumEfforts; SearchClass::ALL.len()],
}

/// The coverage of each of `Header::stratum_efforts`, which follows the header. A file can end before it.
type Coverages = [Option<Coverage>; SearchClass::ALL.len()];

/// The key and commit timestamp of the row in a slot, little-endian. Zero marks an empty slot.
type RowIdentity = [[u8; 8]; 2];

/// When an index was last saved.
#[derive(Default)]
pub(crate) struct CheckpointSchedule {
    saved_change_count: u64,
    polled_change_count: u64,
    /// The classes of searches that have a calibration result in the file.
    saved_class_count: usize,
    /// The change count when a purge last replaced the file.
    purged_change_count: Option<u64>,
    /// The end and the duration of the last attempt.
    last_save: Option<(Instant, Duration)>,
}

impl CheckpointSchedule {
    fn is_save_due(
        &mut self,
        change_count: u64,
        row_count: usize,
        class_count: usize,
        is_final: bool,
    ) -> bool {
        let is_quiet =
            std::mem::replace(&mut self.polled_change_count, change_count) == change_count;
        let unsaved_count = change_count - self.saved_change_count;
        let idle_ratio = if is_quiet {
            QUIET_IDLE_RATIO
        } else if unsaved_count >= OUTDATED_CHANGE_COUNT {
            OUTDATED_IDLE_RATIO
        } else {
            BUSY_IDLE_RATIO
        };
        (unsaved_count >= MIN_CHANGE_COUNT.max(row_count as u64 / 100)
            || class_count > self.saved_class_count)
            && (is_final
                || self.last_save.is_none_or(|(time, duration)| {
                    time.elapsed() >= duration.max(MIN_SAVE_DURATION) * idle_ratio
                }))
    }
}

pub(crate) fn get_path(directory: &Path, id: CollectionId) -> PathBuf {
    directory.join(format!("{id}.{EXTENSION}"))
}

fn parse_collection_id(path: &Path) -> Option<CollectionId> {
    let stem = path.file_stem().filter(|_| {
        [EXTENSION, rebuilds::EXTENSION]
            .map(|name| Some(name.as_ref()))
            .contains(&path.extension())
    })?;
    Some(CollectionId(Timestamp(stem.to_str()?.parse().ok()?)))
}

fn open_file(path: &Path) -> io::Result<(FileReader, Header)> {
    let mut reader = FileReader::open(path, FORMAT)?;
    let header = reader.read_frame()?.and_then(|(_, payload)| {
        let (header, remainder) = postcard::take_from_bytes::<Header>(payload).ok()?;
        let (mut calibration, remainder) =
            postcard::take_from_bytes::<CalibrationResults>(remainder).unwrap_or_default();
        let (mut stratum_efforts, coverages): ([StratumEfforts; _], Coverages) =
            postcard::from_bytes(remainder).unwrap_or_else(|_| {
                // No margin makes a graph's effort suffice for off-topic queries.
                if header.kind == IndexKind::Graph {
                    calibration = CalibrationResults::default();
                }
                // Any other result keeps a margin, and is sampled again at once.
                calibration
                    .iter_mut()
                    .for_each(|result| result.has_real_queries = false);
                Default::default()
            });
        for (efforts, coverage) in stratum_efforts.iter_mut().zip(coverages) {
            efforts.coverage = coverage;
        }
        Some(Header {
            calibration,
            stratum_efforts,
            ..header
        })
    });
    let header = header.ok_or_else(|| create_corruption_error(path, "the header is malformed"))?;
    Ok((reader, header))
}

/// Returns when each readable file in `directory` was saved.
pub(crate) fn read_timestamps(directory: &Path) -> io::Result<FxHashMap<CollectionId, Timestamp>> {
    let read_timestamp = |path: PathBuf| {
        Some((
            parse_collection_id(&path)?,
            open_file(&path).ok()?.1.timestamp,
        ))
    };
    Ok(std::fs::read_dir(directory)?
        .filter_map(|entry| read_timestamp(entry.ok()?.path()))
        .collect())
}

/// Writes the index. `table` must stay pinned meanwhile, which keeps its slots from being reused.
fn save(
    managed: &ManagedVectorIndex,
    table: TableView<'_>,
    timestamp: Timestamp,
) -> io::Result<()> {
    let header = Header {
        timestamp,
        kind: managed.kind,
        settings: table.get_collection().settings,
        unused_calibration: CalibrationResult::default(),
        calibration: managed.calibration.get_results(),
        stratum_efforts: SearchClass::ALL
            .map(|class| StratumEfforts::clone(&managed.calibration.get_stratum_efforts(class))),
        slot_count: table.get_slot_count(),
    };
    let mut writer = FileWriter::create(&managed.checkpoint_path, FORMAT)?;
    let coverages: Coverages =
        (header.stratum_efforts.each_ref()).map(|efforts| efforts.coverage.clone());
    writer.write_frame(&postcard::to_stdvec(&(&header, coverages)).map_err(io::Error::other)?)?;
    let get_identity = |slot| -> RowIdentity {
        let row = table.get_row(slot);
        row.map_or([0; 2], |row| {
            [RowKey::from_id(row.id).0, row.commit_timestamp.0]
        })
        .map(u64::to_le_bytes)
    };
    let mut identities = Vec::new();
    for start in (0..header.slot_count).step_by(CHUNK_SLOTS) {
        identities.clear();
        identities.extend(
            (start..header.slot_count)
                .take(CHUNK_SLOTS)
                .map(get_identity),
        );
        writer.write_all(bytemuck::cast_slice(&identities))?;
    }
    managed.get_index().save(&mut writer)?;
    writer.commit().map(drop)
}

/// Reads the saved index, keeping the rows that are visible in `table` and were committed through
/// `start_timestamp`. Returns the index and its slots.
pub(crate) fn load(
    managed: &ManagedVectorIndex,
    table: TableView<'_>,
    start_timestamp: Timestamp,
    thread_pool: &ThreadPool,
) -> io::Result<(Box<dyn VectorIndex>, SlotSet)> {
    let path = &managed.checkpoint_path;
    let (mut reader, header) = open_file(path)?;
    if (header.kind, header.settings) != (managed.kind, table.get_collection().settings) {
        return Err(io::Error::other(format!(
            "{} holds another kind of index",
            path.display()
        )));
    }

    let find_slots = |identities: &[RowIdentity]| -> [u32; PREFETCH_GROUP_SIZE] {
        let keys = identities
            .iter()
            .map(|[key, _]| RowKey(u64::from_le_bytes(*key)));
        table.prefetch_ids(&keys.collect::<SmallVec<[_; PREFETCH_GROUP_SIZE]>>());
        std::array::from_fn(|index| {
            let [key, commit] = identities
                .get(index)
                .map_or([0; 2], |identity| identity.map(u64::from_le_bytes));
            let is_same_version = |&slot: &u32| {
                table
                    .get_lifetime(slot)
                    .is_some_and(|lifetime| lifetime.commit_timestamp.0 == commit)
            };
            let slot = (1..=start_timestamp.0)
                .contains(&commit)
                .then(|| table.find_by_key(RowKey(key)));
            slot.flatten()
                .filter(is_same_version)
                .unwrap_or(REMOVED_SLOT)
        })
    };
    let mut slot_map = Vec::new();
    let mut identities = Vec::new();
    for start in (0..header.slot_count).step_by(CHUNK_SLOTS) {
        identities.resize(
            CHUNK_SLOTS.min((header.slot_count - start) as usize),
            RowIdentity::default(),
        );
        reader.read_exact(bytemuck::cast_slice_mut(&mut identities))?;
        thread_pool.install(|| {
            slot_map.par_extend(
                identities
                    .par_chunks(PREFETCH_GROUP_SIZE)
                    .flat_map_iter(find_slots),
            )
        });
    }
    // Ids that share a key map to one slot. Which of them it holds is unknown, so it is indexed again.
    let (mut mapped_slots, mut ambiguous_slots) = (SlotSet::default(), HashSet::new());
    for &slot in slot_map.iter().filter(|&&slot| slot != REMOVED_SLOT) {
        if !mapped_slots.insert(slot) {
            ambiguous_slots.insert(slot);
        }
    }
    for slot in slot_map
        .iter_mut()
        .filter(|slot| ambiguous_slots.contains(slot))
    {
        *slot = REMOVED_SLOT;
    }

    let index = create_index(header.kind, header.settings);
    let context = UpdateContext {
        vectors: &table,
        thread_pool: Some(thread_pool),
    };
    let slots = index.load(&mut reader, &slot_map, context)?;
    if reader.read(&mut [0])? != 0 {
        return Err(create_corruption_error(path, "data follows the index"));
    }
    managed
        .calibration
        .restore_results(header.calibration, header.stratum_efforts);
    managed.checkpoint_schedule.lock().saved_class_count =
        managed.calibration.count_sampled_classes();
    Ok((index, slots))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outdated_file_is_replaced_sooner_but_not_continuously() {
        let is_due = |change_count, idle_ratio| {
            let duration = Duration::from_secs(2);
            let mut schedule = CheckpointSchedule {
                last_save: Some((Instant::now() - duration * idle_ratio, duration)),
                ..CheckpointSchedule::default()
            };
            schedule.is_save_due(change_count, 3_000_000, 0, false)
        };
        assert!(is_due(OUTDATED_CHANGE_COUNT, OUTDATED_IDLE_RATIO));
        assert!(!is_due(OUTDATED_CHANGE_COUNT - 1, OUTDATED_IDLE_RATIO));
        assert!(!is_due(10 * OUTDATED_CHANGE_COUNT, 1));
    }

    #[test]
    fn a_graph_file_without_stratum_efforts_is_uncalibrated() {
        let directory = tempfile::tempdir().unwrap();
        for (kind, expected) in [(IndexKind::Partitioned, 1_000), (IndexKind::Graph, 0)] {
            let result = CalibrationResult {
                effort: 1.0,
                recall: 0.96,
                row_count: 1_000,
                has_real_queries: true,
            };
            let settings = CollectionSettings {
                dimension: 8,
                metric: tidegate_core::Metric::Dot,
            };
            // The header of release 0.2.0.
            let header = (Timestamp::ZERO, kind, settings, result, 0_u32, [result; 3]);
            let path = directory.path().join(kind.as_str());
            let mut writer = FileWriter::create(&path, FORMAT).unwrap();
            writer
                .write_frame(&postcard::to_stdvec(&header).unwrap())
                .unwrap();
            writer.commit().unwrap();
            assert_eq!(
                open_file(&path).unwrap().1.calibration[0].row_count,
                expected
            );
        }
    }
}
