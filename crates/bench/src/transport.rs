//! Sends the timed requests through the Rust client or as plain HTTP.

use tidegate_client::{Client, ClientOptions, Route};
use tidegate_core::Result;
use tidegate_proto::{SearchRequest, SearchResponse, StatusResponse, WriteRequest, WriteResponse};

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

/// Returns the URLs of the ready index nodes to which `client` may send its key.
fn list_index_node_urls<'a>(client: &Client, status: &'a StatusResponse) -> Vec<&'a str> {
    let nodes = status.index_nodes.iter().filter(|node| node.is_ready);
    let urls = nodes.map(|node| node.url.as_str());
    urls.filter(|url| client.get_connection_options().check_scheme(url).is_ok())
        .collect()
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
                let mut urls = match options.discover_members {
                    true => list_index_node_urls(&client, &status),
                    false => Vec::new(),
                };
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

#[cfg(test)]
mod tests {
    use tidegate_proto::IndexNodeStatus;

    use super::*;

    /// The test never yields, so the client does not connect.
    #[tokio::test]
    async fn a_client_of_https_urls_uses_no_http_url_of_an_index_node() {
        let urls = ["https://127.0.0.1:1", "http://127.0.0.1:2"];
        let create_node = |url: &str| IndexNodeStatus {
            url: url.to_owned(),
            is_ready: true,
            ..Default::default()
        };
        let status = StatusResponse {
            index_nodes: urls.map(create_node).into(),
            ..Default::default()
        };
        for (url, expected) in [(urls[0], &urls[..1]), (urls[1], &urls[..])] {
            let client = Client::new([url], ClientOptions::default()).unwrap();
            assert_eq!(list_index_node_urls(&client, &status), expected);
        }
    }
}
