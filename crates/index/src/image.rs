//! How an index writes and reads its *image*, the files from which it is loaded at a start.
//!
//! An image is a sequence of immutable *parts*. The first ones, the *base*, held the whole index.
//! Each later save appended parts with the rows that were new. A part names its rows by slot when it
//! is written, and by their present slots when it is read. No removal is saved: a row that no longer
//! exists has the slot [`Slot::NONE`]. So an image suits any older or newer state of the rows.

use std::io;

use bytemuck::Pod;
use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_store::Slot;

/// An index ends a part at about this size, unless the part is one run or segment.
pub(crate) const PART_BYTES: usize = 4 << 20;
/// A load decodes at most one part in this many at a time, which bounds its memory.
const DECODED_PART_DIVISOR: usize = 16;

/// Some rows of an index.
#[derive(Clone, Default)]
pub struct Part {
    /// The rows, to which `arrays` refer by position.
    pub slots: Vec<Slot>,
    /// The data of the index.
    pub arrays: Vec<Vec<u8>>,
}

/// Receives the parts of one save.
pub trait ImageSink {
    /// Returns the rows that were inserted since the last save, or `None` if this one writes a base.
    fn get_unsaved_slots(&self) -> Option<&crate::slot_set::SlotSet>;

    /// Drops all parts of the image, so that this save writes a base.
    fn start_base(&mut self);

    /// Lets later parts describe the rows that are live now.
    fn pin_rows(&mut self) -> io::Result<()>;

    /// Returns whether the row in `slot` was live at the last [`pin_rows`](Self::pin_rows), or else at
    /// the start of the save. A part must hold no data of any other row, or a purge would miss it.
    fn is_live(&self, slot: Slot) -> bool;

    /// Appends a part.
    fn write_part(&mut self, slots: &[Slot], arrays: &[&[u8]]) -> io::Result<()>;
}

/// The parts of a saved image. A row can be in several of them.
pub trait ImageSource: Sync {
    /// Returns a number above every slot.
    fn get_slot_count(&self) -> usize;

    /// Returns the number of parts.
    fn get_part_count(&self) -> usize;

    /// Returns the part at `index`, counted from the oldest, or `None` if it is lost or damaged.
    fn read_part(&self, index: usize) -> Option<Part>;
}

/// Calls `decode` for each readable part and its index on `thread_pool`. Meanwhile the calling
/// thread passes groups of the results to `consume`, newest first.
pub(crate) fn load_parts<T: Send>(
    source: &dyn ImageSource,
    thread_pool: &ThreadPool,
    decode: impl Fn(usize, Part) -> Option<T> + Sync,
    mut consume: impl FnMut(Vec<T>),
) {
    let indexes = Vec::from_iter(0..source.get_part_count());
    let group_length = (indexes.len() / DECODED_PART_DIVISOR)
        .min(thread_pool.current_num_threads())
        .max(4);
    let decode_part = |&index: &usize| decode(index, source.read_part(index)?);
    let mut decoded = Vec::new();
    for group in indexes.rchunks(group_length) {
        let previous = std::mem::take(&mut decoded);
        thread_pool.in_place_scope(|scope| {
            scope.spawn(|_| decoded = group.par_iter().rev().filter_map(decode_part).collect());
            consume(previous);
        });
    }
    consume(decoded);
}

/// Splits `inputs` into consecutive groups that each make one part.
pub(crate) fn group_by_size<T>(
    inputs: &[T],
    get_bytes: impl Fn(&T) -> usize,
) -> impl Iterator<Item = &[T]> {
    let mut group_bytes = 0;
    inputs.chunk_by(move |previous, next| {
        group_bytes += get_bytes(previous);
        let has_room = group_bytes + get_bytes(next) <= 8 * PART_BYTES;
        group_bytes *= usize::from(has_room);
        has_room
    })
}

/// Returns the values in an array of a [`Part`].
pub(crate) fn decode_array<T: Pod>(bytes: Vec<u8>) -> Vec<T> {
    bytemuck::pod_collect_to_vec(&bytes)
}
