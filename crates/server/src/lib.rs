//! The network interfaces of a Tidegate node.
//!
//! One port carries HTTP/JSON, gRPC and the peer protocol. This crate authenticates callers, bounds
//! what they can make the node buffer, and translates requests. Every decision about data belongs
//! to [`tidegate_node::Node`].

mod endpoint;
mod grpc;
mod http;
mod log_queue;
mod metrics;
mod payload;
mod proxy;
mod router;
mod security;
mod server;
mod service;
mod startup;
mod transport;

pub use http::status::{BuildVersion, IndexStatus, MemberStatus, NodeStatus, Progress};
pub use log_queue::LogQueue;
pub use security::{ApiKeys, Credentials, InvalidSecret, Secret, TlsFiles};
pub use server::{Server, ServerConfig};
