//! Indexes derived from the row store, each with its own watermark.
//!
//! Every collection has a vector index and an attribute index, and may have a text index.
//! [`IndexEngine`] builds them from the store's change stream and opens a [`ReadView`] for each read.
//!
//! # Guarantees
//!
//! - A view shows exactly the rows that were live at its watermark. An index only proposes
//!   candidates; visibility, filters and scores are decided from the rows.
//! - A watermark means searchable: each row through it is in an index's main structure or in its
//!   tail, which every search scans. When the tail is full, the watermark stops.
//! - A search returns min(k, matching rows) hits, and continues until few misses are predicted, so the mean recall
//!   is at least 0.95 for `k` up to 100, with or without a filter.
//! - Indexing never blocks the store, and an index that falls far behind skips superseded versions
//!   instead of retaining them.
//! - Index files are only a cache. A missing or corrupt one is rebuilt from the rows.

mod attribute;
mod calibration;
mod catch_up;
mod central_rows;
mod checkpoint;
mod collection;
pub mod collector;
#[cfg(test)]
mod conformance;
mod context;
mod engine;
mod engine_state;
pub mod grouping;
pub mod image;
mod index_set;
mod legacy;
mod managed_vector_index;
mod partial;
pub mod partition;
mod pipeline;
mod read;
mod search_cost;
mod signal;
pub mod slot_filter;
pub mod slot_set;
mod status;
pub mod stopping;
mod subset_index;
mod tail;
mod tenant;
mod text;
pub mod vector_index;

pub use catch_up::CatchUpProgress;
pub use context::EngineOptions;
pub use engine::IndexEngine;
pub use index_set::IndexSet;
pub use pipeline::history::SHARDED_HISTORY_DURATION;
pub use read::{
    CollectionInfo, Hit, Lag, ReadTarget, ReadView, ScanCursor, ScanPage, SearchQuery, TextQuery,
    ViewRefusal,
};
pub use search_cost::SearchCost;
pub use status::{EngineStatus, IndexStatus};
