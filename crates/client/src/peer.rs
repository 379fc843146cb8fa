//! The cluster and the release of the node at the other end of a stream.

use tidegate_core::{ClusterVersion, Error, Result};
use tidegate_filter::check_delete_filters;
use tidegate_proto::{ResponseFrame, request, response};

const LOCAL_REFUSAL_SUFFIX: &str = "; the request was not sent";

/// Returns whether `error` is from [`Peer::check_request`], which knows nothing of other copies.
pub(crate) fn is_local_refusal(error: &Error) -> bool {
    error.message.ends_with(LOCAL_REFUSAL_SUFFIX)
}

/// What the frames of one stream have shown.
#[derive(Clone, Copy, Default)]
pub(crate) struct Peer {
    /// `None` until the node has joined a cluster.
    pub cluster_id: Option<u64>,
    /// Before release 0.3 a node does not protect older ones, so this is its cluster's version.
    max_cluster_version: Option<u32>,
}

impl Peer {
    /// Returns whether a frame has described the node. Before release 0.3, only a status does.
    pub fn is_identified(&self) -> bool {
        self.max_cluster_version.is_some()
    }

    pub fn can_cancel_reads(&self) -> bool {
        self.max_cluster_version >= Some(ClusterVersion::V3.to_number())
    }

    pub fn record_frame(&mut self, frame: &ResponseFrame) {
        if let Some(state) = &frame.state
            && state.max_cluster_version != 0
        {
            self.cluster_id = state.cluster_id;
            self.max_cluster_version = Some(state.max_cluster_version);
            return;
        }
        for response in &frame.responses {
            if let Some(response::Body::Status(status)) = &response.body {
                self.cluster_id = status.parse_cluster_id();
                self.max_cluster_version = Some(status.cluster_version);
            }
        }
    }

    /// Refuses a write that the node would apply in part or with another meaning.
    pub fn check_request(&self, body: &request::Body) -> Result<()> {
        match (
            body,
            self.max_cluster_version.map(ClusterVersion::from_number),
        ) {
            (request::Body::Write(write), Some(Ok(version))) => {
                let delete_filter = Some(&*write.delete_filter).filter(|json| !json.is_empty());
                check_delete_filters(version, delete_filter, write.delete_if.is_some())
                    .map_err(|error| Error::new(error.code, error.message + LOCAL_REFUSAL_SUFFIX))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_proto::{BuildVersion, Response, StatusResponse, WriteRequest};

    use super::*;

    #[test]
    fn an_older_release_is_judged_by_its_clusters_version() {
        let mut peer = Peer::default();
        let write = request::Body::Write(WriteRequest {
            delete_if: Some(Default::default()),
            ..WriteRequest::default()
        });
        for cluster_version in [1, 2] {
            let body = Some(response::Body::Status(StatusResponse {
                build: Some(BuildVersion {
                    release: "0.2.0".into(),
                    max_cluster_version: 2,
                }),
                cluster_version,
                ..StatusResponse::default()
            }));
            peer.record_frame(&ResponseFrame {
                responses: vec![Response { id: 0, body }],
                state: None,
            });
            assert_eq!(peer.check_request(&write).is_ok(), cluster_version == 2);
        }
    }
}
