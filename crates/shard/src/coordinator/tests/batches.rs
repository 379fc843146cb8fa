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

/// Has memory for `max_bytes`, of which a response may have half.
struct FakeMemory {
    max_bytes: usize,
    other_bytes: usize,
    used_bytes: parking_lot::Mutex<usize>,
}

impl crate::coordinator::HitMemory for FakeMemory {
    fn add_bytes(&self, byte_count: usize) -> tidegate_core::Result<()> {
        *self.used_bytes.lock() += byte_count;
        match *self.used_bytes.lock() {
            used if used > self.max_bytes => Err(tidegate_core::Error::response_too_large()),
            used if used + self.other_bytes > self.max_bytes => {
                Err(tidegate_core::Error::overloaded("", 200))
            }
            _ => Ok(()),
        }
    }

    fn remove_bytes(&self, byte_count: usize) {
        *self.used_bytes.lock() -= byte_count;
    }

    fn check_response_size(&self, byte_count: usize) -> tidegate_core::Result<()> {
        (byte_count <= self.max_bytes / 2)
            .then_some(())
            .ok_or_else(tidegate_core::Error::response_too_large)
    }
}

#[tokio::test(start_paused = true)]
async fn hits_are_charged_while_other_shards_and_searches_are_pending() {
    const HIT_BYTES: usize = size_of::<tidegate_proto::Hit>() + "row-000".len();
    let cluster = Cluster::start_hashed(4);
    let delay = Duration::from_millis(100);
    cluster.set_shard_behavior(0, Behavior::Slow(delay));
    for (search_count, max_hits, other_hits, expected_code) in [
        // The hits of the three fast shards do not fit.
        (1, 15, 0, Some(ErrorCode::InvalidArgument)),
        (1, 1000, 985, Some(ErrorCode::Overloaded)),
        // The results of the finished searches do not fit.
        (64, 10_000, 9_700, Some(ErrorCode::Overloaded)),
        // The hits of the shards do not fit even with one search at a time.
        (4, 15, 0, Some(ErrorCode::InvalidArgument)),
        // The results fit, and the hits of the shards do once the concurrency is lower.
        (64, 1_000, 0, None),
    ] {
        let memory = std::sync::Arc::new(FakeMemory {
            max_bytes: max_hits * HIT_BYTES,
            other_bytes: other_hits * HIT_BYTES,
            used_bytes: 0.into(),
        });
        let request = Request {
            search_count,
            is_exact: search_count == 1,
            timeout: Duration::from_secs(60),
            memory: Some(memory.clone()),
            ..Request::default()
        };
        let started_at = Instant::now();
        let code = match cluster.search(&request).await {
            Ok(answer) => answer.result.err().map(|failure| failure.error.code),
            Err(error) => Some(error.code),
        };
        assert_eq!(
            code, expected_code,
            "{search_count} searches, {max_hits} hits"
        );
        assert!(search_count > 1 || started_at.elapsed() < delay);
        assert_eq!(*memory.used_bytes.lock(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn only_hits_that_can_be_among_the_best_stay_charged() {
    const ID_BYTES: usize = 20_000;
    let cluster = Cluster::start_hashed(8);
    cluster.set_shard_behavior(0, Behavior::Slow(Duration::from_millis(100)));
    for index in 0..400 {
        // Equal scores are ordered by id.
        let id = format!("{index:0ID_BYTES$}");
        cluster.upsert_row(
            &id,
            -1000.0 - (index % 13) as f32,
            tidegate_core::Timestamp(2),
        );
    }
    // The shards return about 320 hits for each search.
    for (search_count, max_hits) in [(1, 120), (2, 200)] {
        let memory = std::sync::Arc::new(FakeMemory {
            max_bytes: max_hits * ID_BYTES,
            other_bytes: 0,
            used_bytes: 0.into(),
        });
        let request = Request {
            position: -1000.0,
            k: 40,
            search_count,
            is_exact: true,
            timeout: Duration::from_secs(60),
            memory: Some(memory.clone()),
            ..Request::default()
        };
        let answer = cluster.search(&request).await.unwrap();
        let expected = cluster.search_exactly(&request, answer.watermark.0);
        assert!(answer.result.unwrap() == vec![expected; search_count]);
        assert_eq!(*memory.used_bytes.lock(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_grouped_search_is_charged_for_its_selected_hits_between_rounds() {
    let (cluster, delay) = (Cluster::start_hashed(1), Duration::from_millis(100));
    cluster.set_shard_behavior(0, Behavior::Slow(delay));
    let memory = std::sync::Arc::new(FakeMemory {
        max_bytes: usize::MAX,
        other_bytes: 0,
        used_bytes: 0.into(),
    });
    let request = Request {
        k: 40,
        is_grouped: true,
        memory: Some(memory.clone()),
        ..Request::default()
    };
    // The first round has 80 rows of 4 groups, and the second is pending.
    let count_charged_hits = async {
        sleep(3 * delay / 2).await;
        *memory.used_bytes.lock() / fake::TEXT_BYTES
    };
    let (answer, charged_count) = join(cluster.search(&request), count_charged_hits).await;
    assert_eq!(charged_count, 4);
    let expected = Vec::from_iter((0..10).map(|group| format!("row-{}", 20 * group)));
    assert_eq!(list_ids(&answer.unwrap()), expected);
    assert_eq!(*memory.used_bytes.lock(), 0);
}
