//! Similarity searches, single and in batches.

use tidegate_core::limits::{MAX_BATCH_SEARCHES, MAX_K};
use tidegate_core::validation::{
    validate_collection_name, validate_id, validate_range, validate_vector,
};
use tidegate_core::{Error, Result, RowKey};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView, SearchQuery};
use tidegate_proto::{
    BatchSearchRequest, BatchSearchResponse, Hit, SearchRequest, SearchResponse, SearchResult,
};

use super::{LocalRead, ResponseSize, parse_filter};

/// The largest batch of cheap searches that runs on an I/O thread.
const MAX_INLINE_SEARCHES: usize = 16;

/// The fields that a `SearchRequest` and a `Query` have in common.
#[derive(Clone, Copy)]
struct Search<'a> {
    /// Lacks the parsed filter and the own rows.
    query: SearchQuery<'a>,
    filter: &'a str,
    include_attributes: bool,
}

macro_rules! borrow_search {
    ($message:expr) => {
        Search {
            query: SearchQuery {
                vector: &$message.vector,
                id: Some($message.id.as_str()).filter(|id| !id.is_empty()),
                k: $message.k as usize,
                is_exact: $message.exact,
                score_threshold: $message.score_threshold,
                ..SearchQuery::default()
            },
            filter: &$message.filter,
            include_attributes: $message.include_attributes.unwrap_or(true),
        }
    };
}

impl Search<'_> {
    fn parse(self) -> Result<Option<Filter>> {
        validate_range("k", self.query.k, 1, MAX_K)?;
        match self.query.id {
            None => validate_vector("vector", self.query.vector)?,
            Some(id) if self.query.vector.is_empty() => validate_id("id", id)?,
            Some(_) => {
                return Err(Error::invalid_argument(
                    "vector and id are both set; a search takes one of them",
                ));
            }
        }
        parse_filter(self.filter)
    }

    fn is_expensive(self, filter: Option<&Filter>, view: &ReadView) -> bool {
        view.is_expensive(&SearchQuery {
            filter,
            ..self.query
        })
    }

    fn execute(
        self,
        filter: Option<&Filter>,
        view: &ReadView,
        own_rows: &[RowKey],
        size: &mut ResponseSize,
    ) -> Result<Vec<Hit>> {
        let found = view.search(&SearchQuery {
            filter,
            own_rows,
            ..self.query
        })?;
        let mut hits = Vec::with_capacity(found.len());
        for hit in found {
            let attributes = if self.include_attributes {
                hit.attributes
            } else {
                ""
            };
            size.add(hit.id.len() + attributes.len())?;
            hits.push(Hit {
                id: hit.id.to_owned(),
                score: hit.score,
                commit_timestamp: hit.commit_timestamp.0,
                attributes: attributes.to_owned(),
            });
        }
        Ok(hits)
    }
}

fn select_target(collection: &str, is_exact: bool, has_filter: bool) -> ReadTarget<'_> {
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
        borrow_search!(self).parse()
    }

    fn get_target(&self, filter: &Option<Filter>) -> ReadTarget<'_> {
        select_target(&self.collection, self.exact, filter.is_some())
    }

    fn is_expensive(&self, filter: &Option<Filter>, view: &ReadView) -> bool {
        borrow_search!(self).is_expensive(filter.as_ref(), view)
    }

    fn execute(
        &self,
        filter: &Option<Filter>,
        view: &ReadView,
        own_rows: &[RowKey],
    ) -> Result<SearchResponse> {
        let hits = borrow_search!(self).execute(
            filter.as_ref(),
            view,
            own_rows,
            &mut ResponseSize::default(),
        )?;
        Ok(SearchResponse {
            hits,
            receipt: None,
        })
    }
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
                borrow_search!(search)
                    .parse()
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
            || searches
                .any(|(search, filter)| borrow_search!(search).is_expensive(filter.as_ref(), view))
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
                    let hits =
                        borrow_search!(search).execute(filter.as_ref(), view, own_rows, &mut size);
                    hits.map(|hits| SearchResult { hits })
                        .map_err(|error| name_search(index, error))
                });
        Ok(BatchSearchResponse {
            results: results.collect::<Result<_>>()?,
            receipt: None,
        })
    }
}
