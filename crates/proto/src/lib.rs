//! The gRPC messages and service of Tidegate, generated from `proto/tidegate/v1/tidegate.proto`.
//!
//! The node's operations take and return these messages, whichever protocol carried the request.

mod error;
mod operation;
mod tokens;
mod version;
pub mod wire;
mod write;

#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("tidegate.v1");
}

pub use error::{convert_error_to_status, convert_status_to_error};
pub use generated::*;
pub use operation::{Operation, ReadOperation, WriteOperation};

/// The metadata key with which a `Multiplex` call asks for [`ResponseFrame::received_bytes`].
pub const UPLOAD_REPORTS_METADATA_KEY: &str = "tidegate-upload-reports";

/// The metadata key that marks a `Multiplex` call in which a node passes on a caller's request.
pub const PROXY_METADATA_KEY: &str = "tidegate-proxy";

/// Largest request in such a call. A vector component takes 4 bytes, but as few as 2 in the caller's JSON.
pub const MAX_PROXIED_REQUEST_BYTES: usize = 2 * tidegate_core::limits::MAX_REQUEST_BYTES;

/// The size of each fingerprint in a [`VersionListing`].
pub const VERSION_FINGERPRINT_BYTES: usize = 5;

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
