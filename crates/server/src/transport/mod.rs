//! Sockets and threads: one port for HTTP/1.1, HTTP/2, TLS and the peer protocol.

mod connection;
mod connection_table;
mod executor;
mod linger;
mod pool;
mod shedding;
mod socket;
mod unsent;

pub(crate) use connection::Acceptor;
pub(crate) use connection_table::check_file_limit;
pub(crate) use pool::set_bulk_connection;
pub(crate) use pool::{ThreadPool, ThreadPoolGuard};
