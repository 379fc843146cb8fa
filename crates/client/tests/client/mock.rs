//! A cluster of scripted nodes that speak the `Multiplex` protocol on loopback.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use tidegate_client::{Client, ClientOptions};
use tidegate_core::{ClusterIdentity, Error, SessionToken, Timestamp};
use tidegate_proto::{
    IndexNodeStatus, MemberStatus, NodeState, ReadReceipt, Request, RequestFrame, Response,
    ResponseFrame, SearchResponse, StatusRequest, StatusResponse, WriteResponse, request, response,
};
use tokio::net::TcpListener;
use tokio_stream::wrappers::TcpListenerStream;
use tonic::{Status, Streaming};

/// How a node treats reads and writes.
#[derive(Clone)]
pub enum Behavior {
    Answer,
    Fail(Error),
    /// Sends no frame at all, like a paused process.
    Ignore,
    /// Becomes `Ignore` at the next request, unless this many nodes already have.
    PauseUpTo(usize),
    /// Ends the stream after receiving the request.
    Disconnect,
}

pub struct NodeScript {
    pub behavior: Behavior,
    /// Used before `behavior`, last first.
    pub next_behaviors: Vec<Behavior>,
    pub state: NodeState,
    pub received: Vec<request::Body>,
    /// Each call holds a clone until the client resets it.
    pub open_calls: Arc<()>,
    /// Whether new calls get `UNAUTHENTICATED`.
    pub is_key_refused: bool,
}

pub struct MockCluster {
    pub urls: Vec<String>,
    pub nodes: Vec<Mutex<NodeScript>>,
    /// If set, each status has these members and is not ready, as while a node catches up.
    pub old_members: Mutex<Option<Vec<MemberStatus>>>,
    /// The nodes from this index on are listed as index nodes.
    member_count: usize,
    pause_count: AtomicUsize,
}

pub const WATERMARK: u64 = Timestamp::from_unix_millis(1_000_000).0;

pub fn create_token(timestamp: u64) -> String {
    SessionToken::new(ClusterIdentity::default(), Timestamp(timestamp)).encode()
}

impl MockCluster {
    /// Starts nodes r0, r1, ..., of which r0 is the leader.
    pub async fn start(node_count: usize) -> Arc<Self> {
        Self::start_sharded(node_count, 0).await
    }

    pub async fn start_sharded(member_count: usize, index_node_count: usize) -> Arc<Self> {
        let node_count = member_count + index_node_count;
        let mut listeners = Vec::new();
        for _ in 0..node_count {
            listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
        }
        let create_script = |index| NodeScript {
            behavior: Behavior::Answer,
            next_behaviors: Vec::new(),
            state: NodeState {
                node_id: format!("r{index}"),
                leader_id: Some("r0".to_owned()),
                is_ready: true,
                watermark: WATERMARK,
                forward_credit: 100,
                cluster_id: Some(7),
                max_cluster_version: 3,
                ..NodeState::default()
            },
            received: Vec::new(),
            open_calls: Arc::default(),
            is_key_refused: false,
        };
        let get_url = |listener: &TcpListener| format!("http://{}", listener.local_addr().unwrap());
        let cluster = Arc::new(Self {
            urls: listeners.iter().map(get_url).collect(),
            nodes: (0..node_count).map(create_script).map(Mutex::new).collect(),
            old_members: Mutex::default(),
            member_count,
            pause_count: AtomicUsize::new(0),
        });
        for (index, listener) in listeners.into_iter().enumerate() {
            tokio::spawn(Arc::clone(&cluster).serve_node(index, listener));
        }
        cluster
    }

    async fn serve_node(self: Arc<Self>, index: usize, listener: TcpListener) {
        let multiplex =
            tower::service_fn(move |request: tonic::Request<Streaming<RequestFrame>>| {
                let frames = Arc::clone(&self).answer_frames(index, request.into_inner());
                std::future::ready(match self.nodes[index].lock().is_key_refused {
                    true => Err(Status::unauthenticated("wrong key")),
                    false => Ok(tonic::Response::new(frames)),
                })
            });
        let service = tower::service_fn(move |request: http::Request<tonic::body::Body>| {
            let multiplex = multiplex.clone();
            async {
                let mut server = tonic::server::Grpc::new(tonic_prost::ProstCodec::default());
                Ok::<_, Infallible>(server.streaming(multiplex, request).await)
            }
        });
        let incoming = TcpListenerStream::new(listener);
        let incoming =
            incoming.inspect(|socket| socket.as_ref().unwrap().set_nodelay(true).unwrap());
        let server = tonic::transport::Server::builder();
        server.serve_with_incoming(service, incoming).await.unwrap();
    }

    fn answer_frames(
        self: Arc<Self>,
        index: usize,
        frames: Streaming<RequestFrame>,
    ) -> impl Stream<Item = Result<ResponseFrame, Status>> {
        let open_call = Arc::clone(&self.nodes[index].lock().open_calls);
        frames.chain(stream::pending()).flat_map(move |frame| {
            let _open_call = &open_call;
            stream::iter(
                frame
                    .and_then(|frame| self.answer_frame(index, frame))
                    .transpose(),
            )
        })
    }

    fn answer_frame(
        &self,
        index: usize,
        frame: RequestFrame,
    ) -> Result<Option<ResponseFrame>, Status> {
        let mut node = self.nodes[index].lock();
        let mut responses = Vec::new();
        for Request { id, body } in frame.requests {
            let body = body.unwrap();
            let answer = if matches!(body, request::Body::Status(_)) {
                response::Body::Status(self.create_status(node.state.cluster_id))
            } else {
                node.received.push(body.clone());
                match node.next_behaviors.pop().unwrap_or(node.behavior.clone()) {
                    Behavior::PauseUpTo(limit)
                        if self.pause_count.fetch_add(1, Ordering::Relaxed) < limit =>
                    {
                        node.behavior = Behavior::Ignore;
                        continue;
                    }
                    Behavior::Answer | Behavior::PauseUpTo(_) => create_answer(&node.state, &body),
                    Behavior::Fail(error) => response::Body::Error(error.into()),
                    Behavior::Ignore => continue,
                    Behavior::Disconnect => return Err(Status::internal("scripted")),
                }
            };
            responses.push(Response {
                id,
                body: Some(answer),
            });
        }
        let state = Some(node.state.clone());
        Ok(
            (!matches!(node.behavior, Behavior::Ignore)).then_some(ResponseFrame {
                responses,
                state,
                received_bytes: None,
            }),
        )
    }

    fn create_status(&self, cluster_id: Option<u64>) -> StatusResponse {
        let members = self
            .urls
            .iter()
            .enumerate()
            .map(|(index, url)| MemberStatus {
                node_id: format!("r{index}"),
                url: url.clone(),
                ..MemberStatus::default()
            });
        let index_nodes = members
            .clone()
            .skip(self.member_count)
            .map(|member| IndexNodeStatus {
                node_id: member.node_id,
                url: member.url,
                is_ready: true,
                ..IndexNodeStatus::default()
            });
        let old_members = self.old_members.lock().clone();
        StatusResponse {
            is_ready: old_members.is_none(),
            cluster_id: cluster_id.map(|id| format!("{id:016x}")),
            index_nodes: index_nodes.collect(),
            members: old_members.unwrap_or_else(|| members.take(self.member_count).collect()),
            ..StatusResponse::default()
        }
    }

    /// Connects through the last member and waits until every node has reported its state.
    pub async fn connect(&self) -> Client {
        let client = Client::connect(
            self.urls[..self.member_count].last(),
            ClientOptions::default(),
        );
        let client = client.await.unwrap();
        for (_, connection) in client.list_members() {
            connection.call(StatusRequest {}).await.unwrap();
        }
        client.set_blocked_nodes(Vec::new());
        client
    }

    pub fn set_behavior(&self, behavior: &Behavior) {
        for node in &self.nodes {
            node.lock().behavior = behavior.clone();
        }
    }

    pub fn count_received(&self) -> Vec<usize> {
        self.nodes
            .iter()
            .map(|node| node.lock().received.len())
            .collect()
    }

    /// Returns the `request_id` of each write that any node has received.
    pub fn list_request_ids(&self) -> Vec<String> {
        let bodies = self
            .nodes
            .iter()
            .flat_map(|node| node.lock().received.clone());
        let request_ids = bodies.filter_map(|body| match body {
            request::Body::Write(write) => Some(write.options?.request_id),
            _ => None,
        });
        request_ids.collect()
    }
}

fn create_answer(state: &NodeState, body: &request::Body) -> response::Body {
    let token = create_token(state.watermark);
    match body {
        request::Body::Write(_) => response::Body::Write(WriteResponse {
            key: String::new(),
            deleted_count: None,
            commit_timestamp: state.watermark,
            token,
        }),
        _ => response::Body::Search(SearchResponse {
            hits: Vec::new(),
            receipt: Some(ReadReceipt {
                watermark: state.watermark,
                token,
                served_by: state.node_id.clone(),
            }),
        }),
    }
}
