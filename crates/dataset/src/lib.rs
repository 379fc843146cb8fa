//! Vectors for benchmarks and tests: a synthetic generator, `.npy` files and exact ground truth.

mod generator;
mod ground_truth;
mod matrix;

pub use generator::Generator;
pub use ground_truth::{GroundTruth, Neighbor, compute_recall};
pub use matrix::{Matrix, read_npy};
