//! The two search requests, as a validated list of searches.

use prost::Message;
use smallvec::SmallVec;
use tidegate_core::limits::{MAX_BATCH_SEARCHES, MAX_K};
use tidegate_core::validation::{
    validate_collection_name, validate_id, validate_range, validate_vector,
};
use tidegate_core::{Error, Result};
use tidegate_filter::{Filter, Scope};
use tidegate_index::{IndexSet, ReadTarget, SearchQuery, TextQuery};
use tidegate_proto::{
    BatchSearchRequest, BatchSearchResponse, Hit, ReadOperation, SearchRequest, SearchResponse,
    SearchResult,
};
use tidegate_shard::coordinator::Search;

use super::output::{OutputFields, SearchOutput};
use super::select_target;
use crate::filter_memory::FilterCharge;
use crate::reads::parse_filter;
use crate::tenant::validate_tenant_field;

/// A message that holds searches of one collection.
pub(crate) trait SearchOperation: ReadOperation + Message {
    fn get_collection(&self) -> &str;

    /// Returns the field `tenant`.
    fn get_tenant(&self) -> &str;

    fn count_searches(&self) -> usize;

    /// Returns the search at `index`, with its parsed `filter`.
    fn get_search<'a>(&'a self, index: usize, filter: Option<&'a Filter>) -> Search<'a>;

    /// Returns the field `text` of the search at `index`.
    fn get_text(&self, index: usize) -> Option<&tidegate_proto::TextQuery>;

    /// Returns the fields that select among the hits of the search at `index`.
    fn get_output_fields(&self, index: usize) -> OutputFields<'_>;

    /// Returns the error of the request whose search at `index` has failed with `error`.
    fn name_search(&self, index: usize, error: Error) -> Error;

    /// Returns a response without hits or a receipt.
    fn create_response(&self) -> Self::Response;

    /// Adds the `hits` of the next search to `response`.
    fn push_hits(response: &mut Self::Response, hits: Vec<Hit>);
}

/// The filter of each search.
type Filters = SmallVec<[Option<Filter>; 1]>;

/// A request that has passed every check that does not depend on stored state.
pub(super) struct ParsedRequest<R> {
    pub message: R,
    filters: Filters,
    _filter_charge: FilterCharge,
    scope: Option<Box<Scope>>,
    /// One for each search if any has `text`, and otherwise empty.
    text_parts: Vec<TextPart>,
    /// One for each search if any has output fields, and otherwise empty.
    outputs: Vec<SearchOutput>,
}

/// What a search has in addition if its request uses text.
struct TextPart {
    text: Option<TextQuery>,
    /// See [`SearchQuery::vector_hits`].
    vector_hits: Option<Vec<(String, f32)>>,
}

impl<R: SearchOperation> ParsedRequest<R> {
    /// Validates `message`.
    pub fn new(mut message: R) -> Result<Self> {
        validate_collection_name(message.get_collection())?;
        validate_tenant_field(message.get_tenant())?;
        let search_count = message.count_searches();
        validate_range("number of searches", search_count, 0, MAX_BATCH_SEARCHES)?;
        let texts = (0..search_count).map(|index| message.get_search(index, None).filter);
        let filter_charge = FilterCharge::admit(texts)?;
        let filters = parse_searches(&message)?;
        let text_parts = parse_text_parts(&message)?;
        Ok(Self {
            scope: Scope::parse_field(&message.get_options_mut().scope)?.map(Box::new),
            outputs: parse_outputs(&message, !text_parts.is_empty())?,
            message,
            filters,
            _filter_charge: filter_charge,
            text_parts,
        })
    }

    /// Returns whether any search has `text`.
    pub fn has_text(&self) -> bool {
        !self.text_parts.is_empty()
    }

    /// Returns the index and the vector part of each search that has one, without attributes.
    pub fn iter_vector_parts(&self) -> impl Iterator<Item = (usize, Search<'_>)> {
        self.iter_searches()
            .enumerate()
            .filter_map(|(index, search)| {
                let query = search.query.get_vector_part()?;
                Some((
                    index,
                    Search {
                        query,
                        include_attributes: false,
                        ..search
                    },
                ))
            })
    }

    /// Records the `hits` that the shards found for the vector part of the search at `index`.
    pub fn set_vector_hits(&mut self, index: usize, hits: Vec<Hit>) {
        let hits = hits.into_iter().map(|hit| (hit.id, hit.score));
        self.text_parts[index].vector_hits = Some(hits.collect());
    }

    pub fn iter_searches(&self) -> impl ExactSizeIterator<Item = Search<'_>> {
        let filters = self.filters.iter().enumerate();
        filters.map(|(index, filter)| {
            let mut search = self.message.get_search(index, filter.as_ref());
            search.tenant = self.message.get_tenant();
            search.query.scope = self.scope.as_deref();
            if let Some(part) = self.text_parts.get(index) {
                search.query.text = part.text.as_ref();
                search.query.vector_hits = part.vector_hits.as_deref();
            }
            if let Some(output) = self.outputs.get(index) {
                output.apply_to(&mut search);
            }
            search
        })
    }

    pub fn list_searches(&self) -> SmallVec<[Search<'_>; 1]> {
        self.iter_searches().collect()
    }

    pub fn has_filter(&self) -> bool {
        self.filters.iter().any(Option::is_some) || !self.message.get_tenant().is_empty()
    }

    /// Returns the indexes that any of the searches uses.
    pub fn get_target(&self) -> ReadTarget<'_> {
        let collection = self.message.get_collection();
        // The later rounds of a grouped search have filters.
        let has_filter = self.has_filter() || self.outputs.iter().any(SearchOutput::is_grouped);
        if !self.has_text() {
            let is_exact = self.iter_searches().all(|search| search.query.is_exact);
            return select_target(collection, is_exact, has_filter);
        }
        let mut indexes = IndexSet::for_text_search(has_filter);
        indexes.set(
            IndexSet::VECTORS,
            self.iter_vector_parts()
                .any(|(_, search)| !search.query.is_exact),
        );
        ReadTarget::Search {
            collection,
            indexes,
        }
    }
}

fn parse_text_parts(message: &impl SearchOperation) -> Result<Vec<TextPart>> {
    let indexes = 0..message.count_searches();
    if indexes
        .clone()
        .all(|index| message.get_text(index).is_none())
    {
        return Ok(Vec::new());
    }
    let parse_part = |index| {
        let text = message
            .get_text(index)
            .map(|text| TextQuery::parse(&text.query, text.weight));
        Ok(TextPart {
            text: text
                .transpose()
                .map_err(|error| message.name_search(index, error))?,
            vector_hits: None,
        })
    };
    indexes.map(parse_part).collect()
}

fn has_output_fields(message: &impl SearchOperation) -> bool {
    (0..message.count_searches()).any(|index| !message.get_output_fields(index).is_empty())
}

fn parse_outputs(message: &impl SearchOperation, has_text: bool) -> Result<Vec<SearchOutput>> {
    if !has_output_fields(message) {
        return Ok(Vec::new());
    }
    let parse_output = |index| {
        let (search, fields) = (
            message.get_search(index, None),
            message.get_output_fields(index),
        );
        SearchOutput::parse(
            fields,
            search.query.k,
            search.include_attributes && !has_text,
        )
        .map_err(|error| message.name_search(index, error))
    };
    (0..message.count_searches()).map(parse_output).collect()
}

fn parse_searches(message: &impl SearchOperation) -> Result<Filters> {
    let mut filters = Filters::with_capacity(message.count_searches());
    for index in 0..message.count_searches() {
        let has_text = message.get_text(index).is_some();
        let filter = parse_search(message.get_search(index, None), has_text);
        filters.push(filter.map_err(|error| message.name_search(index, error))?);
    }
    Ok(filters)
}

fn parse_search(search: Search<'_>, has_text: bool) -> Result<Option<Filter>> {
    let query = search.query;
    validate_range("k", query.k, 1, MAX_K)?;
    if let Some(threshold) = query.score_threshold.filter(|_| has_text) {
        return Err(Error::invalid_argument(format!(
            "a search with text takes no score_threshold, got {threshold}; with a vector or an id, \
             it takes min_vector_score"
        )));
    }
    if let Some(score) = query.min_vector_score {
        if !has_text || query.vector.is_empty() && query.id.is_none() {
            return Err(Error::invalid_argument(format!(
                "min_vector_score {score} needs both text and a vector or an id; a search without \
                 text takes score_threshold"
            )));
        }
        if !score.is_finite() {
            return Err(Error::invalid_argument(format!(
                "min_vector_score must be finite, got {score}"
            )));
        }
    }
    match query.id {
        None if has_text && query.vector.is_empty() => {}
        None if query.vector.is_empty() => {
            return Err(Error::invalid_argument(
                "a search needs a vector, an id or text, but all are missing or empty",
            ));
        }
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
                min_vector_score: $message.min_vector_score,
                ..SearchQuery::default()
            },
            filter: &$message.filter,
            include_attributes: $message.include_attributes.unwrap_or(true),
            ..Search::default()
        }
    };
}

macro_rules! borrow_output_fields {
    ($message:expr) => {
        OutputFields {
            group_by: &$message.group_by,
            group_size: $message.group_size,
            attribute_names: $message.attribute_names.as_ref(),
        }
    };
}

impl SearchOperation for SearchRequest {
    fn get_collection(&self) -> &str {
        &self.collection
    }

    fn get_tenant(&self) -> &str {
        &self.tenant
    }

    fn count_searches(&self) -> usize {
        1
    }

    fn get_search<'a>(&'a self, _: usize, filter: Option<&'a Filter>) -> Search<'a> {
        borrow_search!(self, filter)
    }

    fn get_text(&self, _: usize) -> Option<&tidegate_proto::TextQuery> {
        self.text.as_ref()
    }

    fn get_output_fields(&self, _: usize) -> OutputFields<'_> {
        borrow_output_fields!(self)
    }

    fn name_search(&self, _: usize, error: Error) -> Error {
        error
    }

    fn create_response(&self) -> SearchResponse {
        SearchResponse::default()
    }

    fn push_hits(response: &mut SearchResponse, hits: Vec<Hit>) {
        response.hits = hits;
    }
}

impl SearchOperation for BatchSearchRequest {
    fn get_collection(&self) -> &str {
        &self.collection
    }

    fn get_tenant(&self) -> &str {
        &self.tenant
    }

    fn count_searches(&self) -> usize {
        self.searches.len()
    }

    fn get_search<'a>(&'a self, index: usize, filter: Option<&'a Filter>) -> Search<'a> {
        let query = &self.searches[index];
        borrow_search!(query, filter)
    }

    fn get_text(&self, index: usize) -> Option<&tidegate_proto::TextQuery> {
        self.searches[index].text.as_ref()
    }

    fn get_output_fields(&self, index: usize) -> OutputFields<'_> {
        borrow_output_fields!(self.searches[index])
    }

    fn name_search(&self, index: usize, error: Error) -> Error {
        if error == Error::collection_not_found(&self.collection) {
            return error;
        }
        Error {
            message: format!("searches[{index}]: {}", error.message),
            ..error
        }
    }

    fn create_response(&self) -> BatchSearchResponse {
        BatchSearchResponse {
            results: Vec::with_capacity(self.searches.len()),
            receipt: None,
        }
    }

    fn push_hits(response: &mut BatchSearchResponse, hits: Vec<Hit>) {
        response.results.push(SearchResult { hits });
    }
}
