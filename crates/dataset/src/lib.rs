//! Vectors for benchmarks and tests: a synthetic generator, `.npy` files and recall.

mod generator;
mod npy;
mod recall;

pub use generator::Generator;
pub use npy::read_npy;
pub use recall::compute_recall;
pub use tidegate_kernels::{GroundTruth, Matrix, Neighbor};
