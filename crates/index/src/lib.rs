//! Indexes derived from the row store, each with its own watermark.

pub mod graph;
pub mod slot_set;
pub mod vector_index;
