//! Keeps the id of the node's cluster across restarts, because another cluster can reuse a seed's address.

use std::path::{Path, PathBuf};

use tidegate_store::file::{FileFormat, read_file, write_file};

const FILE_NAME: &str = "cluster-id";
const FORMAT: FileFormat = FileFormat {
    magic: *b"TGCLUSID",
    version: 1,
};

/// Returns the id in `data_directory`. Without an intact one, the node is like a new one.
pub(crate) fn load_cluster_id(data_directory: &Path) -> Option<u64> {
    let content = read_file(&data_directory.join(FILE_NAME), FORMAT).ok()?;
    Some(u64::from_le_bytes(content.try_into().ok()?))
}

/// Stores `cluster_id` in `data_directory`, in the background.
pub(crate) fn save_cluster_id(cluster_id: u64, data_directory: PathBuf) {
    tokio::task::spawn_blocking(move || {
        let path = data_directory.join(FILE_NAME);
        if load_cluster_id(&data_directory) != Some(cluster_id)
            && let Err(error) = write_file(&path, FORMAT, &cluster_id.to_le_bytes())
        {
            tracing::warn!(%error, ?path, "cannot save the cluster id");
        }
    });
}
