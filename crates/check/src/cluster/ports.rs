//! Finds ports for the nodes of a temporary cluster.
//!
//! They lie outside the kernel's ephemeral range, so that no outgoing connection takes the port of a
//! node that is stopped or has not started yet.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::{Range, RangeInclusive};

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

const EPHEMERAL_RANGE_PATH: &str = "/proc/sys/net/ipv4/ip_local_port_range";
/// Covers the defaults of Linux and of IANA.
const DEFAULT_EPHEMERAL_RANGE: RangeInclusive<u16> = 32_768..=u16::MAX;
/// Services mostly listen on lower ports, so those are tried last.
const FIRST_PREFERRED_PORT: u16 = 20_000;
const FIRST_PORT: u16 = 2_000;
/// A cluster takes whole blocks, with at least half a block to spare for new nodes.
const PORTS_PER_BLOCK: u16 = 100;

/// Consecutive free ports, which other reservations avoid until this one is dropped.
///
/// It holds the first port of a block. Other clusters probe their whole block, so they also avoid
/// the further blocks of a large cluster while it runs.
pub struct PortReservation {
    /// The ports, without the one that is held.
    pub ports: Range<u16>,
    _listener: TcpListener,
}

impl PortReservation {
    /// Reserves ports for at least `node_count` nodes.
    pub fn new(node_count: usize) -> Result<Self> {
        let port_count = u16::try_from(node_count)?.saturating_add(PORTS_PER_BLOCK / 2);
        let port_count = port_count
            .div_ceil(PORTS_PER_BLOCK)
            .saturating_mul(PORTS_PER_BLOCK);
        let ephemeral_range = read_ephemeral_range().unwrap_or(DEFAULT_EPHEMERAL_RANGE);
        list_candidates(port_count, &ephemeral_range)
            .into_iter()
            .find_map(Self::try_reserve)
            .with_context(|| format!("no {port_count} consecutive ports are free"))
    }

    /// Waits to reserve the block whose [`ports`](Self::ports) start at `first_port`.
    pub(super) async fn wait_for_block(first_port: u16) -> Result<Self> {
        let block = first_port - 1..first_port - 1 + PORTS_PER_BLOCK;
        crate::wait::wait_until("free ports", async || {
            Self::try_reserve(block.clone()).with_context(|| format!("{block:?} is in use"))
        })
        .await
    }

    fn try_reserve(candidate: Range<u16>) -> Option<Self> {
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, candidate.start)).ok()?;
        let ports = candidate.start + 1..candidate.end;
        let is_free = ports.clone().all(|port| probe_port(port).is_ok());
        is_free.then_some(Self { ports, _listener })
    }
}

/// Fails if a process listens on `port`. The probe does not listen, because a child that another
/// thread starts keeps a copy of it until `exec`, and would make a node's start fail.
fn probe_port(port: u16) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv4Addr::LOCALHOST, port).into())?;
    Ok(socket)
}

fn read_ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE_PATH).ok()?;
    let mut bounds = text.split_whitespace().map(|bound| bound.parse().ok());
    Some(bounds.next()??..=bounds.next()??)
}

/// Returns ranges of `port_count` ports, best first. Those that overlap `ephemeral_range` are last,
/// for a machine on which it covers every unprivileged port.
fn list_candidates(port_count: u16, ephemeral_range: &RangeInclusive<u16>) -> Vec<Range<u16>> {
    let first_ports = (FIRST_PORT..=u16::MAX - port_count).step_by(PORTS_PER_BLOCK.into());
    let mut candidates = Vec::from_iter(first_ports.map(|port| port..port + port_count));
    candidates.sort_by_key(|ports| {
        let is_ephemeral =
            ports.start <= *ephemeral_range.end() && ports.end > *ephemeral_range.start();
        (is_ephemeral, ports.start < FIRST_PREFERRED_PORT)
    });
    candidates
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_outside_the_ephemeral_range_come_first() {
        for (ephemeral_range, expected) in [
            (32_768..=60_999, 20_000..20_200),
            (20_199..=60_999, 61_000..61_200),
            (16_000..=65_535, 2_000..2_200),
            (1_024..=65_535, 20_000..20_200),
        ] {
            assert_eq!(list_candidates(200, &ephemeral_range)[0], expected);
        }
    }

    #[test]
    fn a_probe_detects_a_listener_and_keeps_none_out() {
        let reservation = PortReservation::new(1).unwrap();
        let port = reservation.ports.start;
        let _probe = probe_port(port).unwrap();
        let _listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).unwrap();
        assert!(probe_port(port).is_err());
    }

    #[test]
    fn reservations_do_not_overlap() {
        let [first, second] = [3, 3].map(|count| PortReservation::new(count).unwrap());
        assert!(first.ports.len() >= 3);
        assert!(!first.ports.clone().any(|port| second.ports.contains(&port)));
    }
}
