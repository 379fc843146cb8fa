//! Batches that are large or slow.

use super::*;

#[tokio::test(start_paused = true)]
async fn all_bulk_batches_of_a_coordinator_share_one_limit() {
    let (cluster, delay) = (Cluster::start_hashed(2), Duration::from_millis(100));
    cluster.set_shard_behavior(0, Behavior::Slow(delay));
    let request = Request {
        search_count: 256,
        timeout: Duration::from_secs(60),
        ..Request::default()
    };
    let started_at = Instant::now();
    futures::future::join_all((0..8).map(|_| search_and_check(&cluster, &request))).await;
    let round_count = started_at.elapsed().div_duration_f64(delay) as usize;
    assert_eq!(
        round_count,
        8 * 256 / crate::coordinator::batch::MAX_BULK_SEARCHES
    );
}

#[tokio::test(start_paused = true)]
async fn a_batch_slows_down_for_nodes_that_shed_it() {
    let cluster = Cluster::start_hashed(2);
    let request = Request {
        search_count: 256,
        ..Request::default()
    };
    cluster.set_shard_behavior(0, Behavior::Limited(8));
    let answer = search_and_check(&cluster, &request).await;
    let expected = cluster.search_exactly(&request, answer.watermark.0);
    assert_eq!(answer.result.unwrap(), vec![expected; 256]);

    cluster.set_shard_behavior(0, Behavior::Overloaded);
    let started_at = Instant::now();
    let error = cluster.search(&request).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
    assert!(started_at.elapsed() < request.timeout);
}

#[tokio::test(start_paused = true)]
async fn a_batch_renews_its_watermark_on_the_nodes_that_wait_for_a_slow_shard() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_secs(10)));
    let request = Request {
        search_count: 24,
        id: Some("row-7"),
        is_exact: true,
        timeout: Duration::from_secs(60),
        ..Request::default()
    };
    let answer = cluster.search(&request).await.unwrap();
    assert_eq!(answer.result.unwrap().len(), 24);
    for node_id in ["replica0-shard1", "r0"] {
        let interval = cluster.get_max_call_interval(node_id);
        assert!(interval < Duration::from_secs(2), "{node_id}: {interval:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_single_search_renews_its_watermark_while_it_waits_for_a_slow_shard() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_secs(10)));
    let request = Request {
        is_exact: true,
        timeout: Duration::from_secs(60),
        ..Request::default()
    };
    cluster.search(&request).await.unwrap().result.unwrap();
    let interval = cluster.get_max_call_interval("replica0-shard1");
    // The interval is zero if the node got only one call.
    assert!(
        !interval.is_zero() && interval < Duration::from_secs(2),
        "the watermark was not renewed"
    );
}

#[tokio::test(start_paused = true)]
async fn slow_searches_share_the_renewals_of_the_oldest_watermark() {
    const SEARCH_COUNT: usize = 100;
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_millis(10_500)));
    let request = Request {
        is_exact: true,
        timeout: Duration::from_secs(60),
        ..Request::default()
    };
    let searches = (0..SEARCH_COUNT).map(|_| search_and_check(&cluster, &request));
    futures::future::join_all(searches).await;
    assert_eq!(cluster.count_calls("replica0-shard1"), SEARCH_COUNT + 10);
}
