//! A copy that gets its rows and changes from another copy.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tidegate_core::Result;
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_shard::{ChangeSource, HostedShard, PublisherOptions};

use crate::cluster::{Cluster, History, wait_until};
use crate::commands::*;

/// Has no log node to fall back to.
struct Sibling(Arc<HostedShard>);

impl ChangeSource for Sibling {
    fn pull_changes(
        &self,
        _source_index: usize,
        request: PullChangesRequest,
    ) -> BoxFuture<'_, Result<PullChangesResponse>> {
        self.0.relay_changes(request).boxed()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_copy_gets_the_rows_and_the_checksum_of_its_shard_from_a_sibling() {
    const DIMENSION: usize = DIMENSIONS[0];
    let mut cluster = Cluster::new(1, PublisherOptions::default(), History::default());
    cluster.commit(encode_creation(DIMENSION));
    cluster.commit(encode_upserts(0..500, DIMENSION, 0));
    let key = cluster.add_layout(cluster.train_overlapping_layout(NOTES))[1];
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    // These need several pages, and leave expired versions in the sibling.
    for start in (0..20_000).step_by(2000) {
        cluster.commit(encode_upserts(start..start + 2500, DIMENSION, 1));
    }
    cluster.check_all_copies(NOTES).await;

    let sibling = Arc::new(cluster.copies.remove(&key).unwrap());
    let directory = cluster.get_copy_directory(key).with_extension("new");
    cluster.start_copy_in(
        key,
        directory.clone(),
        Arc::new(Sibling(Arc::clone(&sibling))),
    );
    cluster.check_all_copies(NOTES).await;

    cluster.stop_copy(key).await;
    cluster.start_copy_in(key, directory, cluster.network.clone());
    cluster.skip_time(std::time::Duration::from_secs(60));
    cluster.commit(encode_upserts(0..10, DIMENSION, 2));
    cluster.check_all_copies(NOTES).await;
    let timestamp = cluster.get_timestamp();
    wait_until("the sibling has the write", || {
        sibling.get_watermark().covers(timestamp).then_some(())
    })
    .await;
    let [expected, actual] =
        [&sibling, &cluster.copies[&key]].map(|copy| copy.list_checksums().1[0]);
    assert_eq!(actual, expected);
    sibling.remove().await;
    cluster.remove_copies().await;
}
