//! The answer of a node without a log, which a log node may have among its seeds.

use std::io;

use tokio::io::AsyncWriteExt;

use super::link::{HANDSHAKE_TIMEOUT, read_greeting_frame};
use super::server::accept_socket;
use super::tls::PeerTls;
use crate::config::ClusterSecret;
use crate::host::Socket;

/// The peer has sent an empty greeting. Like an empty node, it knows of no membership.
#[derive(Debug, thiserror::Error)]
#[error("the node is an index node, and has no log")]
pub(super) struct NoLogError;

pub(super) fn is_no_log_error(error: &io::Error) -> bool {
    error
        .get_ref()
        .is_some_and(|error| error.is::<NoLogError>())
}

/// Tells peers that this node has no log, so that they do not take it for a silent member.
pub struct NoLogResponder {
    tls: Option<PeerTls>,
}

impl NoLogResponder {
    /// Returns a responder whose answers are authenticated with `cluster_secret`.
    pub fn new(cluster_secret: Option<&ClusterSecret>) -> io::Result<Self> {
        let tls = cluster_secret.map(PeerTls::new).transpose();
        Ok(Self {
            tls: tls.map_err(io::Error::other)?,
        })
    }

    /// Answers `stream`, whose first byte, still unread, is [`crate::PEER_PREAMBLE`].
    pub async fn answer_connection(&self, stream: Box<dyn Socket>) -> io::Result<()> {
        let answer = async {
            let mut socket = accept_socket(self.tls.as_ref(), stream).await?;
            // Closing with an unread greeting would reset the connection.
            read_greeting_frame(&mut socket).await?;
            socket.write_u32(0).await?;
            socket.shutdown().await
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, answer).await?
    }
}
