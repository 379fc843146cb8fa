//! Searches over fake nodes, which answer from one list of row versions.

mod batches;
mod fake;
mod lag;

use std::time::Duration;

use futures::future::join;
use tidegate_core::{ErrorCode, RowKey, Timestamp};
use tokio::time::{Instant, sleep};

use self::fake::{Behavior, Cluster, NEWEST_MS, Request, list_ids};
use super::*;

const LATENCY_TARGET: Duration = Duration::from_millis(50);

fn at_ms(milliseconds: u64) -> Timestamp {
    Timestamp::from_unix_millis(milliseconds)
}

/// Returns the answer, after checking it against the exact one at its watermark.
async fn search_and_check(cluster: &Cluster, request: &Request) -> Answer {
    let answer = cluster.search(request).await.unwrap();
    assert!(answer.watermark.covers(request.minimum));
    let hits = &answer.result.as_ref().unwrap()[0];
    assert_eq!(*hits, cluster.search_exactly(request, answer.watermark.0));
    answer
}

#[tokio::test(start_paused = true)]
async fn hits_of_all_shards_are_merged_for_any_k() {
    let cluster = Cluster::start_hashed(4);
    for k in [1, 10, 199, 200, 1000] {
        let answer = search_and_check(
            &cluster,
            &Request {
                k,
                ..Request::default()
            },
        )
        .await;
        assert_eq!(answer.result.unwrap()[0].len(), k.min(200));
    }
    let metrics = cluster.coordinator.get_metrics();
    assert_eq!((metrics.shard_requests, metrics.row_requests), (20, 1));
}

#[tokio::test(start_paused = true)]
async fn a_hit_after_the_watermark_or_in_two_versions_fails_the_search() {
    for (timestamp, own_rows) in [
        (at_ms(NEWEST_MS + 1), Vec::new()),
        (Timestamp(1), vec![RowKey::from_id("row-1")]),
    ] {
        // Under this placement, a log node returns the own row too.
        let cluster = Cluster::start_by_neighborhood(2);
        let request = Request {
            own_rows,
            ..Request::default()
        };
        search_and_check(&cluster, &request).await;
        for shard in 0..2 {
            cluster.set_shard_behavior(shard, Behavior::WrongVersion(timestamp));
        }
        let error = cluster.search(&request).await.err().unwrap();
        assert!(error.code.is_retryable(), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn search_by_id_uses_the_stored_vector_and_leaves_the_row_out() {
    let cluster = Cluster::start_hashed(3);
    let request = Request {
        id: Some("row-7"),
        k: 2,
        ..Request::default()
    };
    let answer = cluster.search(&request).await.unwrap();
    assert_eq!(list_ids(&answer), ["row-6", "row-8"]);

    let request = Request {
        id: Some("absent"),
        ..Request::default()
    };
    let answer = cluster.search(&request).await.unwrap();
    assert_eq!(answer.result.unwrap_err().error.code, ErrorCode::NotFound);
}

#[tokio::test(start_paused = true)]
async fn a_failed_copy_is_replaced_within_the_latency_target_and_then_avoided() {
    let behaviors = [
        Behavior::Dead,
        Behavior::Paused,
        Behavior::At(at_ms(NEWEST_MS - 3000)),
        Behavior::Overloaded,
    ];
    for behavior in behaviors {
        for is_exact in [false, true] {
            let cluster = Cluster::start_hashed(2);
            let request = Request {
                minimum: at_ms(NEWEST_MS),
                is_exact,
                ..Request::default()
            };
            search_and_check(&cluster, &request).await;
            cluster.set_behavior("replica0-shard1", behavior);
            let started_at = Instant::now();
            search_and_check(&cluster, &request).await;
            assert!(started_at.elapsed() < LATENCY_TARGET, "{behavior:?}");

            let call_count = cluster.count_calls("replica0-shard1");
            for _ in 0..10 {
                sleep(Duration::from_millis(60)).await;
                search_and_check(&cluster, &request).await;
            }
            // Avoiding a node that sheds a few searches would move its whole load to another.
            let expected = call_count
                + if behavior == Behavior::Overloaded {
                    10
                } else {
                    0
                };
            assert_eq!(cluster.count_calls("replica0-shard1"), expected);

            cluster.set_behavior("replica0-shard1", Behavior::Healthy);
            for _ in 0..4 {
                sleep(Duration::from_millis(60)).await;
                search_and_check(&cluster, &request).await;
            }
            assert!(cluster.count_calls("replica0-shard1") > expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_log_node_is_replaced() {
    for behavior in [Behavior::Dead, Behavior::Paused] {
        let cluster = Cluster::start_hashed(2);
        cluster.set_behavior("r0", behavior);
        let started_at = Instant::now();
        search_and_check(&cluster, &Request::default()).await;
        assert!(started_at.elapsed() < LATENCY_TARGET);
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_without_any_copy_fails_the_search_by_its_deadline() {
    let behaviors = [
        (Behavior::Dead, ErrorCode::NotReady),
        (Behavior::Paused, ErrorCode::NotReady),
        (Behavior::At(at_ms(NEWEST_MS - 1)), ErrorCode::NotReady),
        (Behavior::Overloaded, ErrorCode::Overloaded),
    ];
    for (behavior, code) in behaviors {
        let cluster = Cluster::start_hashed(2);
        cluster.set_shard_behavior(1, behavior);
        let request = Request {
            minimum: at_ms(NEWEST_MS),
            ..Request::default()
        };
        let started_at = Instant::now();
        let error = cluster.search(&request).await.unwrap_err();
        assert_eq!(error.code, code);
        assert!(error.message.contains("shard 1"), "{error}");
        assert!(error.retry_after_ms.is_some());
        assert!(code != ErrorCode::NotReady || error.watermark.is_some());
        assert!(started_at.elapsed() < request.timeout + Duration::from_millis(600));
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_waits_for_a_lagging_shard_only_if_it_may() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(0, Behavior::At(at_ms(NEWEST_MS - 1)));
    let mut request = Request {
        minimum: at_ms(NEWEST_MS),
        may_wait: false,
        ..Request::default()
    };
    let started_at = Instant::now();
    let error = cluster.search(&request).await.unwrap_err();
    assert_eq!(error.watermark, Some(Watermark(at_ms(NEWEST_MS - 1))));
    assert!(started_at.elapsed() < INITIAL_WAIT);

    request.may_wait = true;
    let catch_up = async {
        sleep(Duration::from_millis(400)).await;
        cluster.set_shard_behavior(0, Behavior::Healthy);
    };
    join(search_and_check(&cluster, &request), catch_up).await;
}

#[tokio::test(start_paused = true)]
async fn the_watermark_follows_a_shard_whose_copies_all_lag() {
    let cluster = Cluster::start_hashed(2);
    let lagging = at_ms(NEWEST_MS - 400);
    cluster.set_shard_behavior(1, Behavior::At(lagging));
    cluster.upsert_row("row-0", 500.0, at_ms(NEWEST_MS - 300));
    let answer = search_and_check(&cluster, &Request::default()).await;
    assert_eq!(
        (answer.watermark.0, list_ids(&answer)[0]),
        (lagging, "row-0")
    );

    search_and_check(&cluster, &Request::default()).await;
    assert_eq!(cluster.coordinator.get_metrics().restarts, 1);
}

#[tokio::test(start_paused = true)]
async fn the_watermark_rises_when_a_shard_has_dropped_it() {
    let cluster = Cluster::start_hashed(2);
    cluster.upsert_row("row-0", 500.0, at_ms(NEWEST_MS - 100));
    let request = Request {
        newest: at_ms(NEWEST_MS - 4000),
        ..Request::default()
    };
    let answer = search_and_check(&cluster, &request).await;
    assert_eq!(list_ids(&answer)[0], "row-1");
}

#[tokio::test(start_paused = true)]
async fn a_layout_change_during_a_search_does_not_mix_layouts() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(1, Behavior::Paused);
    let change_layout = async {
        sleep(Duration::from_millis(100)).await;
        cluster.activate_layout(crate::Layout::new(2, 5));
        cluster.set_shard_behavior(1, Behavior::Healthy);
    };
    let request = Request {
        k: 200,
        ..Request::default()
    };
    join(search_and_check(&cluster, &request), change_layout).await;
}

#[tokio::test(start_paused = true)]
async fn a_slow_search_on_live_nodes_is_neither_hedged_nor_abandoned() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_secs(3)));
    search_and_check(
        &cluster,
        &Request {
            is_exact: true,
            ..Request::default()
        },
    )
    .await;
    assert_eq!(cluster.coordinator.get_metrics().hedges, 0);
}

/// Starts a search after each `interval`, and returns the number of hedges at the end of each.
async fn count_hedges(
    cluster: &Cluster,
    request: &Request,
    search_count: u32,
    interval: Duration,
) -> Vec<u64> {
    let searches = (0..search_count).map(async |index| {
        sleep(interval * index).await;
        search_and_check(cluster, request).await;
        cluster.coordinator.get_metrics().hedges
    });
    futures::future::join_all(searches).await
}

#[tokio::test(start_paused = true)]
async fn one_slow_copy_causes_no_further_hedges_after_its_first_answers() {
    let cluster = Cluster::start_hashed(2);
    cluster.set_behavior("replica0-shard0", Behavior::Slow(Duration::from_millis(40)));
    let hedge_counts =
        count_hedges(&cluster, &Request::default(), 20, Duration::from_millis(5)).await;
    assert_eq!(hedge_counts[8], hedge_counts[19]);
}

#[tokio::test(start_paused = true)]
async fn hedges_stop_once_every_copy_has_been_slow() {
    let request = Request::default();
    let cluster = Cluster::start_hashed(1);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_millis(40)));
    let hedge_counts = count_hedges(&cluster, &request, 3000, Duration::from_millis(1)).await;
    // Every copy is known to be slow from 80 ms until the first such state expires.
    assert_eq!(hedge_counts[40], hedge_counts[78]);
    // By then the hedge delay has followed the latency.
    assert_eq!(hedge_counts[200], hedge_counts[2999]);
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_hedges_around_one_slow_copy_but_seldom_if_all_are_slow() {
    let cluster = Cluster::start_hashed(1);
    let request = Request::default();
    let slow = Behavior::Slow(Duration::from_millis(40));
    search_and_check(&cluster, &request).await;
    cluster.set_behavior("replica0-shard0", slow);
    let started_at = Instant::now();
    search_and_check(&cluster, &request).await;
    assert!(started_at.elapsed() < Duration::from_millis(20));

    cluster.set_shard_behavior(0, slow);
    let hedge_count =
        count_hedges(&cluster, &request, 3000, Duration::from_micros(200)).await[2999];
    assert!(hedge_count < 100, "{hedge_count} hedges");
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_replaces_a_paused_or_lagging_copy() {
    let request = Request::default();
    let cluster = Cluster::start_hashed(2);
    cluster.set_behavior("replica0-shard0", Behavior::Paused);
    let started_at = Instant::now();
    search_and_check(&cluster, &request).await;
    assert!(started_at.elapsed() < LATENCY_TARGET);

    cluster.set_behavior("replica0-shard1", Behavior::At(at_ms(NEWEST_MS - 1)));
    search_and_check(
        &cluster,
        &Request {
            minimum: at_ms(NEWEST_MS),
            ..request
        },
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_coordinator_leaves_a_saturated_copy_only_for_a_less_busy_one() {
    let cluster = Cluster::start_hashed(1);
    let copies = ["replica0-shard0", "replica1-shard0", "replica2-shard0"];
    // Returns the calls of the first copy in the last of 5 s.
    let count_calls = async |loads: [u32; 3]| {
        copies
            .iter()
            .zip(loads)
            .for_each(|(copy, load)| cluster.set_load(copy, load));
        let mut call_counts = Vec::new();
        for _ in 0..100 {
            sleep(Duration::from_millis(50)).await;
            search_and_check(&cluster, &Request::default()).await;
            call_counts.push(cluster.count_calls(copies[0]));
        }
        call_counts[99] - call_counts[79]
    };
    assert_eq!(count_calls([70, 0, 0]).await, 20);
    assert_eq!(count_calls([100, 90, 90]).await, 20);
    assert_eq!(count_calls([100, 60, 60]).await, 0);
    cluster.activate_layout(crate::Layout::new(1, 1));
    assert_eq!(count_calls([10, 70, 70]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_collection_is_looked_up_again() {
    let cluster = Cluster::start_hashed(2);
    search_and_check(&cluster, &Request::default()).await;
    cluster.replace_collection();
    search_and_check(&cluster, &Request::default()).await;
    let metrics = cluster.coordinator.get_metrics();
    assert_eq!((metrics.restarts, metrics.row_requests), (1, 2));
}

#[tokio::test(start_paused = true)]
async fn an_own_row_that_the_index_misses_is_returned_once() {
    let cluster = Cluster::start_hashed(3);
    cluster.hide_row("row-2");
    let own_rows = ["row-1", "row-2", "row-150"].map(RowKey::from_id).to_vec();
    let request = Request {
        own_rows,
        ..Request::default()
    };
    // The first search goes through a log node, and the second does not.
    for _ in 0..2 {
        search_and_check(&cluster, &request).await;
    }
    assert_eq!(cluster.coordinator.get_metrics().row_requests, 1);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_moves_between_shards_is_returned_once_at_any_watermark() {
    let cluster = Cluster::start_by_neighborhood(4);
    assert_ne!(cluster.find_shard(0.0), cluster.find_shard(199.5));
    cluster.upsert_row("row-0", 199.5, at_ms(NEWEST_MS - 100));
    // The shard that loses the row has seen the overwrite, and the one that gains it has not.
    let new_shard = cluster.find_shard(199.5);
    cluster.set_shard_behavior(new_shard, Behavior::At(at_ms(NEWEST_MS - 200)));
    let mut request = Request {
        k: 1000,
        ..Request::default()
    };
    assert_eq!(
        list_ids(&search_and_check(&cluster, &request).await)[0],
        "row-0"
    );

    cluster.set_shard_behavior(new_shard, Behavior::Healthy);
    request.minimum = at_ms(NEWEST_MS - 100);
    assert_eq!(
        list_ids(&search_and_check(&cluster, &request).await)[199],
        "row-0"
    );
}

#[tokio::test(start_paused = true)]
async fn an_own_row_in_a_shard_that_is_not_asked_comes_from_a_log_node() {
    let cluster = Cluster::start_by_neighborhood(4);
    let mut request = Request {
        k: 2,
        ..Request::default()
    };
    // The first searches ask every shard, to calibrate the probing.
    for _ in 0..400 {
        search_and_check(&cluster, &request).await;
    }
    // The fake keeps this row in a distant shard, as if it lay just beyond a probed neighborhood.
    cluster.upsert_row("own", 0.25, Timestamp(3));
    cluster.misplace_row("own", 199.0);
    request.own_rows = vec![RowKey::from_id("own")];
    let distant_copy = format!("replica0-shard{}", cluster.find_shard(199.0));
    let call_count = cluster.count_calls(&distant_copy);
    for _ in 0..5 {
        assert_eq!(
            list_ids(&search_and_check(&cluster, &request).await),
            ["row-0", "own"]
        );
    }
    assert!(cluster.count_calls(&distant_copy) < call_count + 5);

    // With sketches, a log node is asked only for a row that may be a hit and is in no asked shard.
    request.sketches = Some(cluster.create_sketches(&[
        ("own", 0.25, 199.0),
        ("row-150", 150.0, 150.0),
        ("row-0", 0.0, 0.0),
    ]));
    cluster.hide_row("row-0");
    for (ids, k, needs_log_node) in [
        (["row-0", "own"], 2, true),
        (["row-0", "row-150"], 1, false),
        (["row-0", "row-151"], 1, true),
    ] {
        (request.own_rows, request.k) = (ids.map(RowKey::from_id).to_vec(), k);
        let request_count = cluster.coordinator.get_metrics().row_requests;
        for _ in 0..5 {
            search_and_check(&cluster, &request).await;
        }
        assert_eq!(
            cluster.coordinator.get_metrics().row_requests > request_count,
            needs_log_node,
            "{ids:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_score_threshold_excludes_no_shard_from_a_search_with_fewer_than_k_hits() {
    let cluster = Cluster::start_by_neighborhood(4);
    let request = Request {
        score_threshold: Some(2.5),
        ..Request::default()
    };
    // These samples show no hit outside the nearest shard.
    for _ in 0..400 {
        search_and_check(&cluster, &request).await;
    }
    cluster.upsert_row("remote", 0.25, Timestamp(3));
    cluster.misplace_row("remote", 199.0);
    for _ in 0..5 {
        assert_eq!(
            list_ids(&search_and_check(&cluster, &request).await).len(),
            4
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_search_is_secondary_for_all_but_the_nearest_shard_unless_rows_are_hashed() {
    let request = Request {
        k: 1000,
        ..Request::default()
    };
    for (cluster, is_hashed) in [
        (Cluster::start_by_neighborhood(4), false),
        (Cluster::start_hashed(4), true),
    ] {
        search_and_check(&cluster, &request).await;
        for shard in 0..4 {
            let node_id = format!("replica0-shard{shard}");
            let is_primary = is_hashed || shard == cluster.find_shard(request.position);
            assert_eq!(cluster.count_calls(&node_id), 1);
            assert_eq!(
                cluster.count_primary_calls(&node_id),
                usize::from(is_primary)
            );
        }
    }
}

#[test]
fn each_coordinator_prefers_its_own_copy_and_all_copies_get_equal_shares() {
    let layout = Arc::new(crate::Layout::new(1, 4));
    let map = fake::create_map(&layout, 2, 5);
    let cluster = Cluster::start_hashed(4);
    let mut coordinator_counts = HashMap::<String, usize>::new();
    for node in &map.nodes {
        let location = Location {
            node_id: node.id.clone(),
            replica: node.replica,
            zone: node.zone.clone(),
        };
        let mut builder = cluster.create_route_builder(location);
        let routes = builder
            .build_routes(&map, Arc::clone(&layout), &[], None)
            .unwrap();
        assert_eq!(
            routes.shards[node.copies[0].key.shard as usize].copies[0].node_id,
            node.id
        );
        for routes::ShardRoute { copies, .. } in &routes.shards {
            let is_in_replica = |peer: &Arc<peer::Peer>| {
                map.find_node(&peer.node_id).unwrap().replica == node.replica
            };
            assert!(copies.len() == 10 && copies[..5].iter().all(is_in_replica));
            *coordinator_counts
                .entry(copies[0].node_id.clone())
                .or_default() += 1;
        }
    }
    assert!(
        coordinator_counts.values().all(|&count| count == 4),
        "{coordinator_counts:?}"
    );
}

#[test]
fn followers_share_the_index_nodes_of_the_leader_only_in_a_large_zone_of_a_large_cluster() {
    let list_first_choices = |replica_count: u32, copy_count| {
        let map = fake::create_map(&crate::Layout::new(1, 4), replica_count, copy_count);
        let create_log_node = |replica| tidegate_proto::LogNode {
            replica,
            url: String::new(),
            zone: format!("zone{}", replica % 3),
        };
        let log_nodes: Vec<_> = (0..replica_count).map(create_log_node).collect();
        let nodes = map.nodes.iter().filter(|node| node.replica == 0);
        let first_choices = nodes.map(|node| {
            let location = Location {
                node_id: node.id.clone(),
                replica: 0,
                zone: "zone0".to_owned(),
            };
            location
                .sort_log_nodes(&map, &log_nodes, Some(0))
                .remove(0)
                .0
        });
        Vec::from_iter(first_choices.collect::<std::collections::BTreeSet<_>>())
    };
    assert_eq!(list_first_choices(12, 20), ["r3", "r6", "r9"]);
    assert_eq!(list_first_choices(12, 2), ["r0"]);
    assert_eq!(list_first_choices(6, 20), ["r0"]);
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_the_coordinator_causes_no_hedge() {
    let cluster = Cluster::start_hashed(2);
    let request = Request::default();
    search_and_check(&cluster, &request).await;
    // After the stall, the answers need two more milliseconds to reach the search.
    cluster.set_shard_behavior(1, Behavior::Slow(Duration::from_millis(2)));
    let stall = tokio::time::advance(Duration::from_millis(40));
    join(search_and_check(&cluster, &request), stall).await;
    assert_eq!(cluster.coordinator.get_metrics().hedges, 0);
}
