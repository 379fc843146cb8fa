//! What nodes of both roles do in a sharded cluster: coordinate searches and answer their subqueries.

mod link;
mod log_node;
mod search;
mod subquery;

pub(crate) use self::link::{LinkSettings, RemoteLink, SubqueryServer, create_route_builder};
pub(crate) use self::log_node::{Sharding, follow_map};
pub(crate) use self::search::CoordinatorSource;
pub(crate) use self::subquery::{build_refusal, get_part_identity, get_part_target};
