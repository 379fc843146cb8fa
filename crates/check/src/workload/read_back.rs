//! After the faults have ended, reads every row from every node, for P1 and for replica divergence.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::behavior::Context;
use super::generator::{Generator, VOLATILE_COLLECTION};
use super::recorder::{Caller, Route};
use crate::history::{OnLag, Query, ReadOptions, Search, SearchTarget};
use crate::rows::{Filter, QueryVector, RANK_COUNT};
use crate::transport::Protocol;

const KEYS_PER_GET: usize = 1000;
const MAX_K: u32 = 1000;
const SEARCHES_PER_COLLECTION: u64 = 10;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns once every node has itself answered a strong get of every key, searches that return
/// every row, and a few other searches.
pub(super) async fn read_back_rows(context: &Context) {
    let readers = context
        .recorder
        .list_targets()
        .into_iter()
        .map(|target| async move {
            let route = Route {
                target,
                protocol: Protocol::Grpc,
                cancel_after: None,
                prefers_scoped_key: false,
            };
            for collection in 0..=VOLATILE_COLLECTION {
                read_back_collection(context, &route, collection).await;
            }
        });
    futures::future::join_all(readers).await;
}

async fn read_back_collection(context: &Context, route: &Route, collection: u8) {
    let caller = Caller {
        session: 0,
        collection,
        sends_token: true,
        uses_alias: false,
    };
    let options = ReadOptions {
        on_lag: OnLag::Wait,
        is_strong: true,
        max_staleness_ms: None,
        timeout_ms: Some(5000),
        is_read_back: true,
    };
    let mut rng = StdRng::seed_from_u64(collection.into());
    let keys = context.generator.list_keys(collection);
    let gets = keys
        .chunks(KEYS_PER_GET)
        .map(|keys| Query::Get(keys.to_vec()));
    let searches = (0..SEARCHES_PER_COLLECTION).map(|version| {
        Query::Search(Search {
            k: MAX_K,
            ..Generator::draw_search(version, &mut rng)
        })
    });
    let queries = gets
        .chain(searches)
        .chain(list_covering_searches(keys.len()));
    for query in Vec::from_iter(queries) {
        while context
            .recorder
            .send_read(caller, route, options, query.clone())
            .await
            .is_err()
        {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns searches whose filters divide `row_count` rows into sets of about `MAX_K / 2`, so that each
/// must return all its matches. A get reads neither the attribute index nor a copy of a shard.
fn list_covering_searches(row_count: usize) -> impl Iterator<Item = Query> {
    let width = (RANK_COUNT * u64::from(MAX_K / 2) / row_count as u64).max(1);
    (0..RANK_COUNT).step_by(width as usize).map(move |start| {
        Query::Search(Search {
            target: SearchTarget::Vector(QueryVector::EqualTo(start)),
            score_threshold: None,
            grouping: None,
            k: MAX_K,
            filter: Some(Filter::RankRange {
                start,
                end: start + width,
            }),
            is_exact: false,
            includes_attributes: true,
            own_keys: Vec::new(),
            named_rows: None,
        })
    })
}
