//! Similarity searches.

use tidegate_core::limits::MAX_K;
use tidegate_core::validation::{validate_collection_name, validate_range, validate_vector};
use tidegate_core::{Result, RowKey};
use tidegate_filter::Filter;
use tidegate_index::{ReadTarget, ReadView, SearchQuery};
use tidegate_proto::{Hit, SearchRequest, SearchResponse};

use super::LocalRead;

fn build_query<'a>(
    request: &'a SearchRequest,
    filter: Option<&'a Filter>,
    own_rows: &'a [RowKey],
) -> SearchQuery<'a> {
    SearchQuery {
        vector: &request.vector,
        k: request.k as usize,
        filter,
        is_exact: request.exact,
        own_rows,
        ..SearchQuery::default()
    }
}

impl LocalRead for SearchRequest {
    type Parsed = Option<Filter>;

    fn parse(&self) -> Result<Option<Filter>> {
        validate_collection_name(&self.collection)?;
        validate_range("k", self.k as usize, 1, MAX_K)?;
        validate_vector("vector", &self.vector)?;
        (!self.filter.is_empty())
            .then(|| Filter::parse(&self.filter))
            .transpose()
    }

    fn get_target(&self, filter: &Option<Filter>) -> ReadTarget<'_> {
        if self.exact {
            ReadTarget::Rows(&self.collection)
        } else {
            ReadTarget::Search {
                collection: &self.collection,
                has_filter: filter.is_some(),
            }
        }
    }

    fn is_expensive(&self, filter: &Option<Filter>, view: &ReadView) -> bool {
        view.is_expensive(&build_query(self, filter.as_ref(), &[]))
    }

    fn execute(
        &self,
        filter: &Option<Filter>,
        view: &ReadView,
        own_rows: &[RowKey],
    ) -> Result<SearchResponse> {
        let include_attributes = self.include_attributes.unwrap_or(true);
        let hits = view
            .search(&build_query(self, filter.as_ref(), own_rows))?
            .map(|hit| Hit {
                id: hit.id.to_owned(),
                score: hit.score,
                commit_timestamp: hit.commit_timestamp.0,
                attributes: if include_attributes {
                    hit.attributes.to_owned()
                } else {
                    String::new()
                },
            });
        Ok(SearchResponse {
            hits: hits.collect(),
            receipt: None,
        })
    }
}
