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

#[tokio::test(start_paused = true)]
async fn a_coordinator_leaves_a_slow_log_node_and_returns_later() {
    let cluster = Cluster::start_hashed(1);
    let request = Request {
        id: Some("row-7"),
        ..Request::default()
    };
    cluster.set_behavior("r0", Behavior::Slow(Duration::from_millis(40)));
    // A node counts as slow for 100 ms. A search takes two round trips, and a hedge adds 18 ms.
    for (expected_ms, expected_count) in [(20, 1), (2, 1), (2, 1), (2, 1), (20, 2), (2, 2)] {
        let started_at = Instant::now();
        cluster.search(&request).await.unwrap().result.unwrap();
        assert!(started_at.elapsed() <= Duration::from_millis(expected_ms));
        assert_eq!(cluster.count_calls("r0"), expected_count);
        sleep(Duration::from_millis(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_uses_a_third_copy_only_if_neither_of_the_others_answers() {
    let behaviors = [
        Behavior::At(at_ms(NEWEST_MS - 300)),
        Behavior::Slow(Duration::from_millis(200)),
        Behavior::At(at_ms(NEWEST_MS - 3000)),
        Behavior::Dead,
        Behavior::Paused,
    ];
    let request = Request {
        minimum: at_ms(NEWEST_MS),
        ..Request::default()
    };
    for behavior in behaviors {
        for impaired_count in 0..=2 {
            let cluster = Cluster::start_hashed(1);
            cluster.activate_copies(crate::Layout::new(1, 1), 8, 1);
            let routes = cluster.coordinator.routes.load_full().unwrap();
            let copies = &routes.shards[0].copies;
            for copy in &copies[..impaired_count] {
                cluster.set_behavior(&copy.node_id, behavior);
            }
            search_and_check(&cluster, &request).await;
            let call_counts = copies.iter().map(|copy| cluster.count_calls(&copy.node_id));
            let expected = (0..8).map(|index| usize::from(index <= impaired_count));
            assert_eq!(
                Vec::from_iter(call_counts),
                Vec::from_iter(expected),
                "{impaired_count} copies are {behavior:?}"
            );
        }
    }
}
