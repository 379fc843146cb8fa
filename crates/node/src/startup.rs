//! A node that is still loading its data directory.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use tidegate_client::{ClusterBinding, ConnectionOptions};
use tidegate_core::ClusterVersion;
use tidegate_log::RequiredVersion;
use tidegate_proto::{BuildVersion, StatusResponse};
use tidegate_store::LoadProgress;

use crate::cluster_file::load_cluster_id;
use crate::status::build_progress;
use crate::{IndexNode, LogNode, Node, NodeConfig, NodeRole};

/// Starts a [`Node`], and reports its status meanwhile.
pub struct StartingNode {
    config: NodeConfig,
    cluster_version: ClusterVersion,
    progress: Arc<LoadProgress>,
    started_at: Instant,
}

impl StartingNode {
    /// The `catch_up.phase` of a starting node's status.
    pub const PHASE: &str = "loading";

    /// Fails if this build does not support the cluster version of the data directory.
    pub fn new(config: NodeConfig) -> io::Result<Self> {
        Ok(Self {
            cluster_version: RequiredVersion::open(&config.data_directory)?.get(),
            config,
            progress: Arc::default(),
            started_at: Instant::now(),
        })
    }

    /// Loads the data directory and starts the node, which then catches up in the background.
    pub async fn load_node(&self) -> io::Result<Node> {
        let config = self.config.clone();
        Ok(match config.role {
            NodeRole::Log => Node::Log(LogNode::start(config, self.progress.clone()).await?),
            NodeRole::Index { .. } => Node::Index(IndexNode::start(config)?),
        })
    }

    /// Returns the URLs of the other seeds, and options that connect only to the node's own cluster.
    /// A node that has never been ready has none.
    pub fn find_peers(&self) -> Option<(Vec<String>, ConnectionOptions)> {
        let config = &self.config;
        let cluster_id = load_cluster_id(&config.data_directory)?;
        let (mut urls, mut options) = (config.seed_urls.clone(), config.forwarding.clone());
        urls.retain(|url| *url != config.member.url);
        options.cluster =
            Some(ClusterBinding::from_node(move || Some(cluster_id)).require_cluster());
        (!urls.is_empty()).then_some((urls, options))
    }

    /// Returns a status without the cluster and its members, which are not known yet.
    pub fn get_status(&self) -> StatusResponse {
        let (loaded_bytes, total_bytes) = self.progress.get_loaded_and_total_bytes();
        let remaining_time = (loaded_bytes > 0).then(|| {
            let remaining_ratio = (total_bytes - loaded_bytes) as f64 / loaded_bytes as f64;
            self.started_at.elapsed().mul_f64(remaining_ratio)
        });
        let progress = build_progress(Self::PHASE, loaded_bytes, total_bytes, remaining_time);
        let role = match self.config.role {
            NodeRole::Log => tidegate_proto::NodeRole::Combined,
            NodeRole::Index { .. } => tidegate_proto::NodeRole::Index,
        };
        StatusResponse {
            node_id: self.config.format_node_id(),
            zone: self.config.member.zone.clone(),
            role: role.into(),
            recovery_cause: Some("reading the data directory".into()),
            catch_up: Some(progress),
            build: Some(BuildVersion::get_current()),
            cluster_version: self.cluster_version.to_number(),
            ..StatusResponse::default()
        }
    }
}
