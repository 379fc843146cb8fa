//! Vectors for benchmarks and tests: synthetic generators, `.npy` files and recall.

mod generator;
mod npy;
mod recall;
mod text_like;

pub use generator::Generator;
pub use npy::read_npy;
pub use recall::compute_recall;
pub use text_like::TextLikeGenerator;
pub use tidegate_kernels::{GroundTruth, Matrix, Neighbor};
