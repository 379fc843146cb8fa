//! Distance kernels, quantization and aligned memory.
//!
//! This crate holds the workspace's `unsafe` code. Every kernel has AVX-512, AVX2, NEON and scalar
//! versions, and [`InstructionSet::get_active`] picks one at run time. Exact distances are
//! identical in all of them, so replicas on different hardware report the same scores.
//!
//! A *distance* is lower for a better match: the negated cosine, the negated dot product, or the
//! squared Euclidean distance.

#![allow(unsafe_code)]

mod arch;
mod block_stream;
mod candidates;
mod centroid;
mod centroid_table;
mod code_format;
mod code_layout;
mod entry_layout;
mod float;
mod float16;
mod ground_truth;
mod int8;
mod int8_matrix;
mod list_scan;
mod matrix;
mod memory;
mod panel;
mod projection;
mod refinement;
mod residual;
mod rotation;
mod score_sink;

pub use arch::lanes::LANE_COUNT;
pub use arch::{INSTRUCTION_SET_VARIABLE, InstructionSet, run_vectorized};
pub use candidates::Candidates;
pub use centroid::Centroid;
pub use centroid_table::{CentroidCode, CentroidScan, CentroidTable, TableQuery};
pub use code_format::{CodeFormat, CodeWidth};
pub use entry_layout::EntryLayout;
pub use float::{
    ExactQuery, MIN_ACCURATE_SQUARED_NORM, compute_dot, compute_dot_matrix, compute_squared_l2,
    normalize,
};
pub use ground_truth::{GroundTruth, Neighbor};
pub use int8::{QuantizedQuery, QuantizedRows, round_to_int8};
pub use int8_matrix::{Int8Matrix, Int8Row, Int8RowsMut};
pub use list_scan::{ListQuery, MAX_LIST_BLOCK_COUNT, ScannedList, VACANT_WORD, get_entry_norm};
pub use matrix::Matrix;
pub use memory::{
    AlignedBuffer, AtomicLine, CACHE_LINE_BYTES, CachedMiMalloc, HybridAllocator, SegmentedArray,
    get_segment_end, prefetch, prefetch_address, prefetch_ahead, prefetch_pages,
    release_free_memory, use_small_arenas,
};
pub use panel::{MAX_PANEL_COUNT, MAX_PANEL_LENGTH, NearVector, NearestVectors, Panel, PanelVisit};
pub use projection::Projection;
pub use refinement::get_last_value;
pub use residual::{Residual, ScoreFormula};
pub use rotation::Rotation;
