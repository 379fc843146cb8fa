//! Standbys: members that follow the log and serve reads, but are in no quorum.
//!
//! Every learner of the membership is a standby, whether it has [asked to join](joining), has lost its
//! vote to a [replacement], or is left from an interrupted addition. A standby has the same
//! [fence](crate::rejoin) as a voter, so it can be promoted at any time. Its log bounds no other
//! node's fence.
//!
//! See `journal/decisions/log/standbys.md`.

mod absence;
mod joining;
mod replacement;

pub(crate) use self::absence::{Absences, is_lost, measure_absences};
pub(crate) use self::joining::{add_standby, request_membership};
pub(crate) use self::replacement::replace_absent_members;

/// Followed by a URL, it is the metadata key of a standby that the leader has removed for its absence.
/// Unlike a node that an operator has removed, it may return.
const EVICTED_KEY_PREFIX: &str = "evicted/";

fn format_evicted_key(url: &str) -> String {
    format!("{EVICTED_KEY_PREFIX}{url}")
}
