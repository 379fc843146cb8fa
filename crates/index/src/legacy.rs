//! The vector index files of releases 0.1 to 0.3.
//!
//! Such a file holds a header whose fields are encoded by position, the key and the commit timestamp
//! of the row in each slot, and the lists without their codes.

use std::io::{self, Read};

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::RowKey;
use tidegate_store::Slot;
use tidegate_store::file::{FileFormat, create_corruption_error};

use crate::checkpoint::header::{FORMAT, Header, open_file};
use crate::checkpoint::parts::ImageReader;
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, VectorIndex};

pub(crate) const FORMAT_V2: FileFormat = FileFormat {
    version: 2,
    ..FORMAT
};

/// The calibration result of release 0.1.
type UnusedCalibration = (f32, f32, usize, bool);

pub(crate) fn decode_header(payload: &[u8]) -> Option<Header> {
    let ((timestamp, kind, settings, _, slot_count), _) =
        postcard::take_from_bytes::<(_, _, _, UnusedCalibration, _)>(payload).ok()?;
    Some(Header {
        timestamp,
        kind,
        settings,
        legacy_slot_count: Some(slot_count),
        ..Header::default()
    })
}

/// Fills the empty `index` from the file of `image`, which has `slot_count` slots.
pub(crate) fn load_index(
    index: &dyn VectorIndex,
    image: &ImageReader<'_>,
    slot_count: u32,
    thread_pool: &ThreadPool,
) -> io::Result<SlotSet> {
    let (table, (mut file, _)) = (image.table, open_file(image.header_path)?);
    let mut identities = vec![[[0; 8]; 2]; slot_count as usize];
    file.read_exact(bytemuck::cast_slice_mut(&mut identities))?;
    let find_slot = |identity: [[u8; 8]; 2]| {
        let [key, commit] = identity.map(u64::from_le_bytes);
        let is_same_version = |&slot: &Slot| {
            let lifetime = table.get_lifetime(slot);
            commit <= image.start_timestamp.0
                && lifetime.is_some_and(|lifetime| lifetime.commit_timestamp.0 == commit)
        };
        let slot = table.find_by_key(RowKey(key)).filter(is_same_version);
        slot.unwrap_or(Slot::NONE)
    };
    let mut slot_map: Vec<Slot> =
        thread_pool.install(|| identities.into_par_iter().map(find_slot).collect());
    // Ids that share a key map to one slot. Which of them it holds is unknown, so it is indexed again.
    let mut mapped_slots = SlotSet::default();
    let is_repeated = |&slot: &Slot| slot != Slot::NONE && !mapped_slots.insert(slot);
    let ambiguous_slots: SlotSet = slot_map.iter().copied().filter(is_repeated).collect();
    for slot in slot_map
        .iter_mut()
        .filter(|slot| ambiguous_slots.contains(**slot))
    {
        *slot = Slot::NONE;
    }
    let context = UpdateContext {
        vectors: &table,
        thread_pool: Some(thread_pool),
    };
    let slots = index.load_legacy_file(&mut file, &slot_map, context)?;
    if file.read(&mut [0])? != 0 {
        return Err(create_corruption_error(
            image.header_path,
            "data follows the index",
        ));
    }
    Ok(slots)
}
