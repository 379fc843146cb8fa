//! The public contract, tested through real HTTP and gRPC connections to a one-replica node.

mod grpc;
mod harness;
mod http_errors;
mod http_operations;
mod limits;
mod security;
mod sharding;
