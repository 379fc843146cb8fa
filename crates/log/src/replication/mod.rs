//! Spreads large entries over many links, and sends each into a zone once.
//!
//! The leader cuts an entry into fragments and pushes each to one follower of a zone, its relay,
//! which pushes it on to the others. The append carries only the entry's id and layout. A follower
//! hands it to Raft once it has every fragment, so it acknowledges only whole, flushed entries. It
//! fetches a late fragment from the leader. A follower that is behind pulls entries from its
//! zone's other followers instead. See `journal/decisions/log/striped-replication.md`.

mod assembly;
mod fragment;
mod pull;
mod router;

pub(crate) use assembly::{FragmentStore, assemble_append, receive_fragment};
pub(crate) use fragment::{Fragment, FragmentRequest, StripedAppend, read_fragment};
pub(crate) use pull::{RelayFetcher, RelayedAppend, read_entries};
pub(crate) use router::ReplicationRouter;
