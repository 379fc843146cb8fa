//! Data for benchmarks and tests: synthetic vectors and rows, `.npy` files and recall.

mod generator;
mod notes;
mod npy;
mod recall;
pub mod rows;
mod text_like;

pub use generator::Generator;
pub use npy::read_npy;
pub use recall::compute_recall;
pub use text_like::TextLikeGenerator;
pub use tidegate_kernels::{GroundTruth, Matrix, Neighbor};
