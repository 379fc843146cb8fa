//! What nodes of both roles do in a sharded cluster: reach other nodes, and answer the subqueries of searches.

mod link;
mod log_node;
mod subquery;

pub(crate) use self::link::{LinkSettings, RemoteLink, create_route_builder};
pub(crate) use self::log_node::{Sharding, follow_map};
pub(crate) use self::subquery::{Subquery, SubquerySource, build_refusal};
