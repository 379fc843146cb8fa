//! Brings a store from its timestamp, the *base*, to that of a source by the rows that differ.
//!
//! 1. The source pins its [`SourceState`], and sends a header with everything but the rows.
//! 2. It lists its rows in [`Page`]s: a fingerprint of each row through the base, and the
//!    [`VersionId`] of each later one. The receiver deletes every own row that is not listed, so
//!    deletes need no tombstones. Its retained and the missing rows must have the header's checksum.
//! 3. Any store that has a missing version can serve it ([`read_versions`]). The receiver verifies
//!    it against its id and keeps it in a [`Spool`], where it stays valid for any later source.
//! 4. [`StoreWriter::apply_spool`](crate::StoreWriter::apply_spool) applies the spool in commit
//!    order, as ordinary batches with ordinary checkpoints. Subscribers follow them as usual.
//!
//! No timestamp between the base and the source's has its true rows, so during step 4 the store is
//! [incomplete](crate::Store::is_complete). The spool is its redo log: the applied timestamp tells
//! where to continue, and a spool file is removed only once a checkpoint covers it. From the first
//! changed row on, the receiver therefore needs no source.
//!
//! A store cannot insert a version at or below its applied timestamp. A receiver that lacks such a
//! version has diverged. It takes the base zero, at which step 4 first clears the store.
//!
//! The encodings here are part of the peer protocol. See `journal/decisions/rows/state-transfer.md`.

mod application;
mod catalog;
mod encoding;
mod header;
mod listing;
mod spool;
mod versions;

pub use self::catalog::list_catalog_changes;
pub use self::encoding::{append_record, read_records, take_record};
pub(crate) use self::header::Header;
pub use self::header::{HeaderId, SourceState};
pub use self::listing::{Cursor, ListedVersion, Page, PageDifference};
pub use self::spool::Spool;
pub use self::versions::{
    DAMAGED_VERSION_MESSAGE, VersionBatch, VersionId, compute_fingerprint, find_live_version,
    read_live_version, read_versions,
};
