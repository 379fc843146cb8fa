//! Naive lag policies, for comparison with the default. See `journal/lag-handling.md`.

use std::sync::LazyLock;

/// What a node does with a read that its indexes do not cover.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LagPolicy {
    /// The policy of [`super::decision::decide`].
    Adaptive,
    /// Wait until the timeout, in an unbounded queue.
    Wait,
    /// Forward at once to the replica with the highest reported watermark, without credits.
    Reroute,
}

/// The policy that `TIDEGATE_LAG_POLICY` selects.
pub(crate) static LAG_POLICY: LazyLock<LagPolicy> =
    LazyLock::new(|| match std::env::var("TIDEGATE_LAG_POLICY").as_deref() {
        Ok("wait") => LagPolicy::Wait,
        Ok("reroute") => LagPolicy::Reroute,
        _ => LagPolicy::Adaptive,
    });
