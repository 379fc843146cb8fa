//! Replicas whose log node lags or is slow.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_coordinator_in_a_lagging_replica_finds_the_current_replica() {
    let lagging = at_ms(NEWEST_MS - 500);
    for (replica_count, copy_count) in [(2, 3), (3, 9), (5, 1), (6, 3)] {
        for (current_replica, may_wait) in
            (1..replica_count).flat_map(|replica| [(replica, true), (replica, false)])
        {
            let cluster = Cluster::start_hashed(1);
            cluster.activate_copies(crate::Layout::new(1, 1), replica_count, copy_count);
            for replica in (0..replica_count).filter(|&replica| replica != current_replica) {
                for copy in 0..copy_count as usize {
                    let node_id = format!("replica{replica}-shard0{}", "+".repeat(copy));
                    cluster.set_behavior(&node_id, Behavior::At(lagging));
                }
            }
            let request = Request {
                minimum: at_ms(NEWEST_MS),
                newest: lagging,
                may_wait,
                ..Request::default()
            };
            let started_at = Instant::now();
            search_and_check(&cluster, &request).await;
            assert!(replica_count > 3 || started_at.elapsed() < LATENCY_TARGET);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_log_node_delays_a_search_only_until_its_hedge() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_behavior("r0", Behavior::Slow(Duration::from_millis(100)));
    let request = Request {
        id: Some("row-7"),
        ..Request::default()
    };
    for _ in 0..1000 {
        let started_at = Instant::now();
        cluster.search(&request).await.unwrap().result.unwrap();
        assert!(started_at.elapsed() <= Duration::from_millis(20));
    }
    let call_count = cluster.count_calls("r0");
    assert!(call_count < 50, "{call_count} calls");
}
