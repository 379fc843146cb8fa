//! Reads of row data from mapped files, of which the page cache may hold only a part.
//!
//! Cached bytes are read through the mapping. For the others, it depends on the calling thread:
//!
//! | The thread | Uncached bytes | Damaged bytes |
//! |---|---|---|
//! | is in [`run_cached_read`], as a socket thread is | cancel the read | fail the read |
//! | is in [`run_disk_read`] | are read in batches into its buffer | fail the read |
//! | serves no request | are read ahead into the page cache, or [in batches](run_in_batches) | are [repaired](crate::damage), or else see [`DamageHandling`] |
//!
//! A reader announces the bytes that it will need by prefetching them. Its first access then reads
//! all announced pages with one system call. See `journal/decisions/rows/cold-reads.md`.

#![allow(unsafe_code)]

mod background;
mod batch;
mod bus_error;
#[cfg(feature = "generated-records")]
pub mod generated;
mod mapped_file;
mod pages;
mod read_ahead;
mod scope;
mod stored_bytes;
mod substitution;
#[cfg(test)]
mod tests;
mod transfer;
mod warm_up;

pub use background::run_in_batches;
pub(crate) use background::{BACKGROUND_BATCH_LENGTH, read_in_batch, should_read_in_batches};
pub(crate) use batch::get_cache_bytes;
pub use batch::set_cache_bytes;
pub use mapped_file::get_mapped_bytes;
pub(crate) use mapped_file::{MappedFile, is_mapped};
pub(crate) use scope::request_bytes;
pub use scope::{
    DamagedRow, DiskStatistics, count_as_own_rows, fail_read, get_disk_statistics, has_read_ended,
    run_cached_read, run_disk_read,
};
pub(crate) use stored_bytes::{StoredBytes, compute_checksum};
pub use substitution::{DamageHandling, set_damage_handling, try_background_read};
pub(crate) use substitution::{
    PLACEHOLDER_BYTE, create_substitute, get_damage_handling, get_substitute_count,
    try_optional_read,
};
pub use transfer::{WaitHandler, run_with_wait_handler};
pub use warm_up::FileRegion;
pub(crate) use warm_up::list_uncached_regions;
