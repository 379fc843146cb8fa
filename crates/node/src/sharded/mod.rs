//! What nodes of both roles do in a sharded cluster: coordinate searches and answer their parts.

mod link;
mod log_node;
mod parts;
mod search;

pub(crate) use self::link::{LinkSettings, PartServer, RemoteLink, create_route_builder};
pub(crate) use self::log_node::{Sharding, follow_map};
pub(crate) use self::parts::{build_refusal, get_part_identity, get_part_target};
pub(crate) use self::search::CoordinatorSource;
