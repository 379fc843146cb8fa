//! Runs one search on one view, for a client or for a coordinator.

use std::borrow::Cow;

use smallvec::SmallVec;
use tidegate_core::preemption::yield_thread;
use tidegate_core::tenant::{SEPARATOR, decode_id};
use tidegate_core::{Result, RowKey};
use tidegate_index::{IndexSet, ReadTarget, ReadView, SearchQuery};
use tidegate_proto::Hit;
use tidegate_proto::wire::HitRef;
use tidegate_shard::coordinator::Search;

use crate::reads::ResponseSize;
use crate::tenant::TenantQuery;

/// The hits of one search, borrowed from its view.
pub(crate) type Hits<'a> = SmallVec<[HitRef<'a>; 10]>;

/// Runs `search` on `view`. Every search ends here, whatever carried it. The hits have stored ids.
pub(crate) fn find_hits<'a>(
    search: Search<'_>,
    view: &'a ReadView,
    own_rows: &[RowKey],
    size: &mut ResponseSize,
) -> Result<Hits<'a>> {
    let translation = TenantQuery::new(view, search.tenant, &search.query)?;
    let found = view.search(&SearchQuery {
        own_rows,
        ..translation.apply_to(search.query)
    })?;
    let has_tenants = view.has_tenants();
    let mut hits = Hits::with_capacity(found.len());
    let mut long_attributes = Vec::new();
    for hit in found {
        let stored = search.include_attributes.then_some(hit.attributes);
        let mut attributes = Cow::Borrowed("");
        match stored {
            Some(stored) if stored.is_read_by_projection(search.projection) => {
                size.add(stored.get_size_bytes())?;
                // The loop below then reads all of them together.
                stored.prefetch();
                long_attributes.push((hits.len(), stored));
            }
            Some(stored) => attributes = stored.project(search.projection),
            None => {}
        }
        size.add(hit.id.len() + attributes.len())?;
        hits.push(HitRef {
            id: hit.id,
            score: hit.score,
            commit_timestamp: hit.commit_timestamp.0,
            attributes,
            tiny_score: hit.tiny_score,
            vector_score: hit.vector_score,
            text_score: hit.text_score,
            tenant: (has_tenants.then(|| decode_id(hit.id)).flatten())
                .map_or("", |(tenant, _)| tenant),
        });
    }
    for (index, stored) in long_attributes {
        hits[index].attributes = stored.project(search.projection);
    }
    Ok(hits)
}

/// Returns whether `search` would take too long on `view` for a thread that also serves other requests.
pub(crate) fn is_bulk_search(search: Search<'_>, view: &ReadView) -> bool {
    TenantQuery::new(view, search.tenant, &search.query)
        .is_ok_and(|translation| view.is_bulk(&translation.apply_to(search.query)))
}

/// Returns the number of bytes that precede the caller's id in the stored id of a hit with `tenant`.
#[inline]
pub(super) fn measure_id_prefix(tenant: &str) -> usize {
    match tenant {
        "" => 0,
        _ => tenant.len() + SEPARATOR.len_utf8(),
    }
}

/// Stops early if the read is cancelled, whose output is then discarded.
pub(crate) fn copy_hits(hits: &[HitRef<'_>]) -> Vec<Hit> {
    let may_copy = |hit: &&HitRef| hit.attributes.len() < 4096 || yield_thread().is_ok();
    let mut copies = Vec::with_capacity(hits.len());
    copies.extend(hits.iter().take_while(may_copy).map(Hit::from));
    copies
}

pub(crate) fn select_target(collection: &str, is_exact: bool, has_filter: bool) -> ReadTarget<'_> {
    if is_exact {
        ReadTarget::Rows(collection)
    } else {
        ReadTarget::Search {
            collection,
            indexes: IndexSet::for_vector_search(has_filter),
        }
    }
}
