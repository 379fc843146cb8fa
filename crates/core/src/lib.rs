//! Types shared by all Tidegate crates: timestamps, session tokens, log commands, limits and errors.
//!
//! It performs no I/O. Only [`coalescing`] reads a clock.

mod collection;
pub mod command;
pub mod congestion;
mod error;
pub mod limits;
pub mod preemption;
pub mod resolver;
pub mod retry;
pub mod tagged;
pub mod tenant;
mod timestamp;
mod token;
pub mod validation;
mod vector_type;
mod version;

pub use collection::{CollectionId, CollectionSettings, IndexKind, Metric};
pub use command::Command;
pub use error::{Error, ErrorCode, Result};
pub use timestamp::{Timestamp, Watermark};
pub use token::{ClusterIdentity, ClusterTerm, RowKey, SessionToken};
pub use vector_type::{VectorType, append_as_float16};
pub use version::{BuildVersion, ClusterVersion, RELEASE_VERSION, UnsupportedVersion};
