//! What nodes of both roles do in a sharded cluster: coordinate searches and answer their subqueries.

mod link;
mod log_node;
mod routed;
mod search;
mod subquery;

pub(crate) use self::link::{LinkSettings, RemoteLink, create_route_builder};
pub(crate) use self::log_node::{Sharding, follow_map};
pub(crate) use self::routed::execute_routed_search;
pub(crate) use self::search::CoordinatorSource;
pub(crate) use self::subquery::{Subquery, SubquerySource, build_refusal};
