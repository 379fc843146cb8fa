//! Distance kernels, quantization and aligned memory.
//!
//! This crate holds the workspace's `unsafe` code. Every kernel has AVX-512, AVX2, NEON and scalar
//! versions, and [`InstructionSet::get_active`] picks one at run time. All versions of a kernel
//! return identical results, so replicas on different hardware report the same scores.
//!
//! A *distance* is lower for a better match: the negated cosine, the negated dot product, or the
//! squared Euclidean distance.

#![allow(unsafe_code)]

mod arch;
mod float;
mod int8;
mod memory;

pub use arch::{INSTRUCTION_SET_VARIABLE, InstructionSet, run_vectorized};
pub use float::{ExactQuery, compute_dot, compute_dot_matrix, compute_squared_l2, normalize};
pub use int8::{QuantizedQuery, QuantizedRows};
pub use memory::{AlignedBuffer, CACHE_LINE_BYTES, SegmentedArray, prefetch};
