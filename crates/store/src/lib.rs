//! The row store: a deterministic state machine over the log, with versioned rows and checkpoints.
//!
//! # Guarantees
//!
//! - Replicas that apply the same batches return the same results and hold the same rows. Slot
//!   numbers are local: they differ between replicas and change at a restart.
//! - No command panics, and a refused command changes no row.
//! - A [`Snapshot`] shows exactly the rows that were live at its timestamp, for as long as it
//!   exists. Reading through it takes no lock.
//! - A committed [`Checkpoint`] restores the rows, the catalog, the metadata and the deduplication window.
//!
//! # Structure
//!
//! One [`StoreWriter`] applies commands. Each row version occupies a *slot* of its collection's
//! table, with a commit and an expiry timestamp. An overwrite fills a new slot and sets the old
//! one's expiry. A slot is reused once no snapshot or [`Subscription`] can read it.

mod catalog;
mod changes;
mod checkpoint;
mod checksum;
mod cluster_version;
mod deduplication;
mod error;
pub mod file;
mod filter_matcher;
mod metadata;
mod parallel;
#[cfg(test)]
mod pin_model;
mod pins;
mod resolved;
mod schedule;
mod snapshot;
mod state;
mod store;
mod table;
mod write;
mod writer;

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;

pub use catalog::Collection;
pub use changes::{
    CatalogChange, CatalogEvent, ChangeBatch, ChangeListener, Subscription, TableChanges,
};
pub use checkpoint::{Checkpoint, CheckpointFile};
pub use checksum::{Checksum, ChecksumHistory, ChecksumSample};
pub use cluster_version::exit_on_uninterpretable_entry;
pub use deduplication::{DEDUPLICATION_WINDOW, is_request_id_in_window};
pub use error::StoreError;
pub use metadata::Metadata;
pub use resolved::{Effect, ResolvedChange};
pub use snapshot::{Snapshot, TableView};
pub use store::{Store, StoreOptions};
pub use table::{Lifetime, Row, StoredVector, has_external_vectors};
pub use writer::StoreWriter;
