//! The public contract, tested through real HTTP and gRPC connections to a one-replica node.

mod aliases;
mod batches;
mod deletes;
mod float16;
mod forwarding;
mod groups;
mod grpc;
mod harness;
mod http2;
mod http_errors;
mod http_operations;
mod key_limits;
mod keys;
mod limits;
mod overload;
mod own_rows;
mod proxy;
mod readiness;
mod request_ids;
mod security;
mod sharding;
mod standard_services;
mod tenants;
mod text;
mod token_lists;
