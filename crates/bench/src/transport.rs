//! Sends the timed requests through the Rust client or as plain HTTP.

use tidegate_client::{Client, Route};
use tidegate_core::Result;
use tidegate_proto::{SearchRequest, SearchResponse, WriteRequest, WriteResponse};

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
