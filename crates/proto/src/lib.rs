//! The gRPC messages and service of Tidegate, generated from `proto/tidegate/v1/tidegate.proto`.
//!
//! The node's operations take and return these messages, whichever protocol carried the request.

mod error;
mod operation;
mod version;
pub mod wire;

#[allow(missing_docs, clippy::large_enum_variant)]
mod generated {
    tonic::include_proto!("tidegate.v1");
}

pub use error::{convert_error_to_status, convert_status_to_error};
pub use generated::*;
pub use operation::{Operation, ReadOperation, WriteOperation};

/// The encoded `FileDescriptorSet`, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));
