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
mod damage;
mod deduplication;
pub mod difference;
pub mod disk;
mod error;
pub mod file;
mod filter_matcher;
mod first_results;
mod legacy;
mod metadata;
mod parallel;
#[cfg(test)]
mod pin_model;
mod pins;
mod requests;
mod resolved;
mod restart;
mod schedule;
mod scrubber;
mod slot;
mod snapshot;
mod state;
mod store;
mod table;
mod vectors;
mod verification;
mod write;
mod writer;

use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;

pub use catalog::Collection;
pub use changes::{
    CatalogChange, CatalogEvent, ChangeBatch, ChangeListener, Subscription, TableChanges,
};
pub use checkpoint::{Checkpoint, CheckpointFile, LoadProgress};
pub use checksum::{Checksum, ChecksumHistory, ChecksumSample};
pub use cluster_version::exit_on_uninterpretable_entry;
pub use damage::{VersionContent, VersionSource};
pub use deduplication::{DEDUPLICATION_WINDOW, StoredOutcome, is_request_id_in_window};
pub use error::StoreError;
pub use metadata::Metadata;
pub use requests::RequestState;
pub use resolved::{Effect, ResolvedChange};
pub use restart::{request_restart, subscribe_to_restart_requests};
pub use slot::Slot;
pub use snapshot::{Snapshot, TableView};
pub use store::{Store, StoreOptions};
pub use table::{
    Lifetime, Row, SPECULATIVE_BATCH_LENGTH, StoredAttributes, StoredVector, has_external_vectors,
};
pub use writer::StoreWriter;
