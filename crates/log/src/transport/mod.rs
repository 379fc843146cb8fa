//! The peer protocol: requests and responses multiplexed over TCP, optionally inside TLS.
//!
//! A connection starts with [`PEER_PREAMBLE`], then the TLS handshake if the cluster has a secret,
//! then a greeting each way. Every later frame is a length and a postcard-encoded envelope, which
//! also carries the sender's cluster id and clock. Requests on one connection start in order.

mod client;
mod link;
mod message;
mod no_log;
mod server;
mod threads;
mod tls;

pub(crate) use client::{CONTROL_TIMEOUT, Connection, Peer, PeerError, PeerPool};
pub(crate) use message::{
    Confirmation, Lane, MembershipChange, NodeDescription, NodeDetails, Request, RequestError,
    Response,
};
pub use no_log::NoLogResponder;
pub(crate) use server::serve;
pub(crate) use threads::{MovableStream, Runtimes};
pub(crate) use tls::PeerTls;

/// The first byte of a peer connection. No HTTP request or TLS record starts with it, so peers
/// and clients can share a port.
pub const PEER_PREAMBLE: u8 = 0x00;
