//! The congestion control of the connections between nodes and from the Rust client.

use std::os::fd::AsFd;

/// Selects CUBIC for `socket` on Linux. BBR paces a stream of bursts at about its mean rate, which
/// delays each burst and drains a backlog slowly. See `journal/decisions/log/striped-replication.md`.
pub fn select_cubic(socket: impl AsFd) {
    // The choice affects only speed, so a system that refuses it is no error.
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_congestion(socket, "cubic");
    #[cfg(not(target_os = "linux"))]
    drop(socket);
}
