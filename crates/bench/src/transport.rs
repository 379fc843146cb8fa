//! Sends the timed requests through the Rust client or as plain HTTP.

use tidegate_client::{Client, ClientOptions, Route};
use tidegate_core::Result;
use tidegate_proto::{SearchRequest, SearchResponse, WriteRequest, WriteResponse};

use crate::args::{BenchArgs, Protocol};
use crate::http::HttpBalancer;

/// The node that received a write, which the follow-up search avoids.
#[derive(Clone, Debug)]
pub(crate) enum WriteTarget {
    NodeId(String),
    UrlIndex(usize),
}

pub(crate) enum Transport {
    Grpc(Client),
    Http(HttpBalancer),
}

impl Transport {
    /// Connects on the current runtime. Returns the client too, whose statistics are reported.
    pub async fn connect(
        args: &BenchArgs,
        options: &ClientOptions,
    ) -> anyhow::Result<(Self, Client)> {
        let client = Client::connect(&args.url, options.clone()).await?;
        let transport = match args.protocol {
            Protocol::Grpc => Self::Grpc(client.clone()),
            Protocol::Http => {
                let (members, status) =
                    (client.list_members(), client.get_status(&Route::Any).await?);
                let index_nodes = status
                    .index_nodes
                    .iter()
                    .filter(|node| node.is_ready && options.discover_members);
                let mut urls: Vec<_> = index_nodes.map(|node| node.url.as_str()).collect();
                if urls.is_empty() {
                    urls.extend(members.iter().map(|(_, node)| node.get_url()));
                }
                Self::Http(HttpBalancer::new(
                    &urls,
                    &args.collection,
                    &options.connection,
                )?)
            }
        };
        Ok((transport, client))
    }

    pub async fn write(&self, request: WriteRequest) -> Result<(WriteResponse, WriteTarget)> {
        match self {
            Self::Grpc(client) => {
                let response = client.write(request, &Route::Any).await?;
                let leader_id = client.get_leader_id().unwrap_or_default();
                Ok((response, WriteTarget::NodeId(leader_id)))
            }
            Self::Http(balancer) => {
                let (response, index) = Box::pin(balancer.write(&request)).await?;
                Ok((response, WriteTarget::UrlIndex(index)))
            }
        }
    }

    pub async fn search(
        &self,
        request: SearchRequest,
        avoided: Option<WriteTarget>,
    ) -> Result<SearchResponse> {
        let (route, avoided_index) = match avoided {
            Some(WriteTarget::NodeId(node_id)) => (Route::Avoid(node_id), None),
            Some(WriteTarget::UrlIndex(index)) => (Route::Any, Some(index)),
            None => (Route::Any, None),
        };
        match self {
            Self::Grpc(client) => client.read(request, &route).await,
            Self::Http(balancer) => Box::pin(balancer.search(&request, avoided_index)).await,
        }
    }
}
