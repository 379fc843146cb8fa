//! Keeps the id and the members of the node's cluster across restarts, because another cluster can
//! reuse a seed's address.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidegate_client::KnownCluster;
use tidegate_store::file::{FileFormat, read_file, write_file};

use super::cluster::ClusterView;

/// It holds the id, and then one line with the URL of each member.
const FILE_NAME: &str = "cluster-id";
const FORMAT: FileFormat = FileFormat {
    magic: *b"TGCLUSID",
    version: 1,
};

/// Returns the cluster in `data_directory`. Without an intact file, the node is like a new one.
pub(super) fn load_cluster(data_directory: &Path) -> Option<KnownCluster> {
    let content = read_file(&data_directory.join(FILE_NAME), FORMAT).ok()?;
    let (id, urls) = content.split_first_chunk()?;
    Some(KnownCluster {
        id: u64::from_le_bytes(*id),
        member_urls: Vec::from_iter(str::from_utf8(urls).ok()?.lines().map(str::to_owned)),
    })
}

/// Keeps the file in `data_directory` current once the node has joined a cluster.
pub(super) async fn save_cluster(cluster: Arc<ClusterView>, data_directory: PathBuf) {
    let mut memberships = cluster.membership.subscribe();
    memberships.mark_changed();
    while memberships.changed().await.is_ok() {
        let member_urls = Vec::from_iter(
            memberships
                .borrow()
                .log_nodes
                .iter()
                .map(|node| node.url.clone()),
        );
        if let Some(identity) = cluster.identity.get()
            && !member_urls.is_empty()
        {
            let (id, directory) = (identity.cluster_id, data_directory.clone());
            let save = move || update_file(&directory, &KnownCluster { id, member_urls });
            // An error means that the runtime is stopping.
            let _ = tokio::task::spawn_blocking(save).await;
        }
    }
}

fn update_file(data_directory: &Path, cluster: &KnownCluster) {
    let (path, urls) = (
        data_directory.join(FILE_NAME),
        cluster.member_urls.join("\n"),
    );
    let content = [&cluster.id.to_le_bytes(), urls.as_bytes()].concat();
    if load_cluster(data_directory).as_ref() != Some(cluster)
        && let Err(error) = write_file(&path, FORMAT, &content)
    {
        tracing::warn!(%error, ?path, "cannot save the cluster id");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_follows_the_members() {
        let directory = tempfile::tempdir().unwrap();
        for member_urls in [vec![], vec!["http://a".to_owned(), "http://b".to_owned()]] {
            let cluster = KnownCluster { id: 7, member_urls };
            update_file(directory.path(), &cluster);
            assert_eq!(load_cluster(directory.path()), Some(cluster));
        }
    }
}
