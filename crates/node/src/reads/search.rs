//! Similarity searches, single and in batches.

use smallvec::{SmallVec, smallvec};
use tidegate_core::limits::{MAX_BATCH_SEARCHES, MAX_K, MAX_TOKEN_BYTES};
use tidegate_core::preemption::yield_thread;
use tidegate_core::validation::{
    validate_collection_name, validate_id, validate_range, validate_vector,
};
use tidegate_core::{ClusterIdentity, Error, Result, RowKey, SessionToken, Watermark};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView, SearchQuery};
use tidegate_proto::wire::{HitRef, ResponseWriter};
use tidegate_proto::{
    BatchSearchRequest, BatchSearchResponse, Hit, SearchRequest, SearchResponse, SearchResult,
};
use tidegate_shard::coordinator::{Search, SearchError};

use super::{
    ClientRead, FramedSearch, LocalRead, ResponseSize, attach_token, collect_own_rows, parse_filter,
};
use crate::Node;
use crate::gate::ReadRequirements;

/// The largest batch of cheap searches that runs on an I/O thread.
pub(crate) const MAX_INLINE_SEARCHES: usize = 16;

/// A read that shards can answer.
pub(crate) trait SearchRead: LocalRead {
    fn get_collection(&self) -> &str;

    fn list_searches<'a>(&'a self, parsed: &'a Self::Parsed) -> SmallVec<[Search<'a>; 1]>;

    /// Builds the response, without its receipt, from the hits of each search.
    fn build_response(&self, hits: Result<Vec<Vec<Hit>>, SearchError>) -> Result<Self::Response>;
}

/// Borrows the fields that a `SearchRequest` and a `Query` have in common.
macro_rules! borrow_search {
    ($message:expr, $filter:expr) => {
        Search {
            query: SearchQuery {
                vector: &$message.vector,
                id: Some($message.id.as_str()).filter(|id| !id.is_empty()),
                k: $message.k as usize,
                filter: $filter,
                is_exact: $message.exact,
                score_threshold: $message.score_threshold,
                ..SearchQuery::default()
            },
            filter: &$message.filter,
            include_attributes: $message.include_attributes.unwrap_or(true),
        }
    };
}

fn parse_search(search: Search<'_>) -> Result<Option<Filter>> {
    let query = search.query;
    validate_range("k", query.k, 1, MAX_K)?;
    match query.id {
        None => validate_vector("vector", query.vector)?,
        Some(id) if query.vector.is_empty() => validate_id("id", id)?,
        Some(_) => {
            return Err(Error::invalid_argument(
                "vector and id are both set; a search takes one of them",
            ));
        }
    }
    parse_filter(search.filter)
}

/// The hits of one search, borrowed from its view.
pub(crate) type Hits<'a> = SmallVec<[HitRef<'a>; 10]>;

/// Runs `search` on `view`. Every search ends here, whatever carried it.
pub(crate) fn find_hits<'a>(
    search: Search<'_>,
    view: &'a ReadView,
    own_rows: &[RowKey],
    size: &mut ResponseSize,
) -> Result<Hits<'a>> {
    let found = view.search(&SearchQuery {
        own_rows,
        ..search.query
    })?;
    let mut hits = Hits::with_capacity(found.len());
    for hit in found {
        let attributes = if search.include_attributes {
            hit.attributes
        } else {
            ""
        };
        size.add(hit.id.len() + attributes.len())?;
        hits.push(HitRef {
            id: hit.id,
            score: hit.score,
            commit_timestamp: hit.commit_timestamp.0,
            attributes,
        });
    }
    Ok(hits)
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
            has_filter,
        }
    }
}

fn name_search(index: usize, error: Error) -> Error {
    Error {
        message: format!("searches[{index}]: {}", error.message),
        ..error
    }
}

impl LocalRead for SearchRequest {
    type Parsed = Option<Filter>;

    fn parse(&self) -> Result<Option<Filter>> {
        validate_collection_name(&self.collection)?;
        parse_search(borrow_search!(self, None))
    }

    fn get_target(&self, filter: &Option<Filter>) -> ReadTarget<'_> {
        select_target(&self.collection, self.exact, filter.is_some())
    }

    fn is_expensive(&self, filter: &Option<Filter>, view: &ReadView) -> bool {
        view.is_expensive(&borrow_search!(self, filter.as_ref()).query)
    }

    fn execute(
        &self,
        filter: &Option<Filter>,
        view: &ReadView,
        own_rows: &[RowKey],
    ) -> Result<SearchResponse> {
        let (search, size) = (
            borrow_search!(self, filter.as_ref()),
            &mut ResponseSize::default(),
        );
        Ok(SearchResponse {
            hits: copy_hits(&find_hits(search, view, own_rows, size)?),
            receipt: None,
        })
    }
}

impl FramedSearch for SearchRequest {
    type Read = ClientRead<Self>;

    fn take_read(&mut self, node: &Node) -> Result<Self::Read> {
        ClientRead::new(node.get_log_node()?, std::mem::take(self))
    }

    fn recycle_read(&mut self, read: Self::Read) {
        *self = read.request;
    }

    fn write_response(
        read: &Self::Read,
        view: &ReadView,
        writer: ResponseWriter<'_>,
    ) -> Result<()> {
        let search = borrow_search!(read.request, read.parsed.as_ref());
        let (own_rows, size) = (
            collect_own_rows(&read.requirements),
            &mut ResponseSize::default(),
        );
        let hits = find_hits(search, view, &own_rows, size);
        let position = (read.get_identity(view)?, view.get_watermark());
        write_hits(
            hits,
            &read.requirements,
            position,
            &read.node.reader.node_id,
            writer,
        )
    }
}

/// Writes the response with `hits`, which hold at `watermark` of the history `identity`.
pub(crate) fn write_hits(
    hits: Result<Hits<'_>>,
    requirements: &ReadRequirements,
    (identity, watermark): (ClusterIdentity, Watermark),
    node_id: &str,
    writer: ResponseWriter<'_>,
) -> Result<()> {
    let token = SessionToken::extend(requirements.token.clone(), identity, watermark.0);
    let text = &mut [0; MAX_TOKEN_BYTES];
    let token = token.encode_into(text);
    let hits = hits.map_err(|error| attach_token(error, token.to_owned(), watermark))?;
    writer.write_search(&hits, watermark.to_u64(), token, node_id);
    Ok(())
}

impl LocalRead for BatchSearchRequest {
    type Parsed = Vec<Option<Filter>>;

    fn parse(&self) -> Result<Self::Parsed> {
        validate_collection_name(&self.collection)?;
        validate_range(
            "number of searches",
            self.searches.len(),
            0,
            MAX_BATCH_SEARCHES,
        )?;
        let searches = self.searches.iter().enumerate();
        searches
            .map(|(index, search)| {
                parse_search(borrow_search!(search, None))
                    .map_err(|error| name_search(index, error))
            })
            .collect()
    }

    fn get_target(&self, filters: &Self::Parsed) -> ReadTarget<'_> {
        let is_exact = self.searches.iter().all(|search| search.exact);
        select_target(
            &self.collection,
            is_exact,
            filters.iter().any(Option::is_some),
        )
    }

    fn is_expensive(&self, filters: &Self::Parsed, view: &ReadView) -> bool {
        let mut searches = self.searches.iter().zip(filters);
        searches.len() > MAX_INLINE_SEARCHES
            || searches.any(|(search, filter)| {
                view.is_expensive(&borrow_search!(search, filter.as_ref()).query)
            })
    }

    fn execute(
        &self,
        filters: &Self::Parsed,
        view: &ReadView,
        own_rows: &[RowKey],
    ) -> Result<BatchSearchResponse> {
        view.get_collection()?;
        let mut size = ResponseSize::default();
        let results =
            self.searches
                .iter()
                .zip(filters)
                .enumerate()
                .map(|(index, (search, filter))| {
                    yield_thread()?;
                    let hits = find_hits(
                        borrow_search!(search, filter.as_ref()),
                        view,
                        own_rows,
                        &mut size,
                    );
                    hits.map(|hits| SearchResult {
                        hits: copy_hits(&hits),
                    })
                    .map_err(|error| name_search(index, error))
                });
        Ok(BatchSearchResponse {
            results: results.collect::<Result<_>>()?,
            receipt: None,
        })
    }
}

impl SearchRead for SearchRequest {
    fn get_collection(&self) -> &str {
        &self.collection
    }

    fn list_searches<'a>(&'a self, filter: &'a Option<Filter>) -> SmallVec<[Search<'a>; 1]> {
        smallvec![borrow_search!(self, filter.as_ref())]
    }

    fn build_response(&self, hits: Result<Vec<Vec<Hit>>, SearchError>) -> Result<SearchResponse> {
        Ok(SearchResponse {
            hits: hits.map_err(|failure| failure.error)?.swap_remove(0),
            receipt: None,
        })
    }
}

impl SearchRead for BatchSearchRequest {
    fn get_collection(&self) -> &str {
        &self.collection
    }

    fn list_searches<'a>(&'a self, filters: &'a Self::Parsed) -> SmallVec<[Search<'a>; 1]> {
        (self.searches.iter().zip(filters))
            .map(|(search, filter)| borrow_search!(search, filter.as_ref()))
            .collect()
    }

    fn build_response(
        &self,
        hits: Result<Vec<Vec<Hit>>, SearchError>,
    ) -> Result<BatchSearchResponse> {
        let hits = hits.map_err(
            |SearchError {
                 search_index,
                 error,
             }| {
                if error == Error::collection_not_found(&self.collection) {
                    error
                } else {
                    name_search(search_index, error)
                }
            },
        )?;
        Ok(BatchSearchResponse {
            results: hits.into_iter().map(|hits| SearchResult { hits }).collect(),
            receipt: None,
        })
    }
}
