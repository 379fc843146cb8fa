//! The placements with which a client finds the likeliest shard of a search.
//!
//! Any index node gives a right answer, so a missing or outdated placement costs only a hop.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_core::Result;
use tidegate_placement::Neighborhoods;
use tidegate_proto::GetPlacementResponse;

/// A placement is about as large as this many searches, so fewer do not fetch it.
const MIN_SEARCH_COUNT: u32 = 100;
const FETCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COLLECTION_COUNT: usize = 4096;

enum Entry {
    Missing {
        search_count: u32,
        next_fetch_time: Instant,
    },
    /// Every search asks all shards.
    Hash,
    /// With the number of shards.
    Neighborhood(Arc<Neighborhoods>, u32),
}

#[derive(Default)]
struct State {
    layout: u64,
    collections: HashMap<String, Entry>,
}

/// The placements of the searched collections in one layout.
#[derive(Default)]
pub(crate) struct Placements(Mutex<State>);

impl Placements {
    pub fn get_layout(&self) -> u64 {
        self.0.lock().layout
    }

    /// Forgets the placements unless they belong to `layout`.
    pub fn set_layout(&self, layout: u64) {
        let mut state = self.0.lock();
        if std::mem::replace(&mut state.layout, layout) != layout {
            state.collections.clear();
        }
    }

    /// Returns the likeliest shard for `vector`, if that is known. Calls `start_fetch` when the
    /// placement of `collection` should be requested.
    pub fn find_shard(
        &self,
        collection: &str,
        vector: &[f32],
        start_fetch: impl FnOnce(),
    ) -> Option<u32> {
        let mut state = Some(self.0.lock()).filter(|state| state.layout != 0)?;
        match state.collections.get_mut(collection) {
            Some(Entry::Neighborhood(neighborhoods, shard_count)) => {
                let (neighborhoods, shard_count) = (Arc::clone(neighborhoods), *shard_count);
                drop(state);
                return neighborhoods.route_query(vector, shard_count);
            }
            Some(Entry::Hash) => {}
            Some(Entry::Missing {
                search_count,
                next_fetch_time,
            }) => {
                *search_count = search_count.saturating_add(1);
                let now = Instant::now();
                if *search_count >= MIN_SEARCH_COUNT && now >= *next_fetch_time {
                    *next_fetch_time = now + FETCH_RETRY_INTERVAL;
                    start_fetch();
                }
            }
            None => {
                if state.collections.len() >= MAX_COLLECTION_COUNT {
                    state
                        .collections
                        .retain(|_, entry| matches!(entry, Entry::Neighborhood(..)));
                }
                let entry = Entry::Missing {
                    search_count: 1,
                    next_fetch_time: Instant::now(),
                };
                state.collections.insert(collection.to_owned(), entry);
            }
        }
        None
    }

    /// Stores the placement of `collection`, unless `response` is from another layout.
    pub fn record_response(
        &self,
        collection: String,
        response: &GetPlacementResponse,
    ) -> Result<()> {
        let entry = match &response.neighborhoods[..] {
            [] => Entry::Hash,
            bytes => {
                let neighborhoods = Neighborhoods::decode(bytes, response.shard_count)?;
                Entry::Neighborhood(Arc::new(neighborhoods), response.shard_count)
            }
        };
        let mut state = self.0.lock();
        if state.layout == response.layout {
            state.collections.insert(collection, entry);
        }
        Ok(())
    }
}
