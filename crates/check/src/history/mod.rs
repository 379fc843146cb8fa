//! The record of what clients sent and received.
//!
//! One [`Operation`] is one request on the wire, so a retried write appears once for each copy.
//! Histories from several processes can be merged. Times from one recorder compare exactly; times
//! from different recorders compare within the clock error given to the checker.

mod file;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::rows::{Filter, GroupBy, Key, Metric, QueryText, QueryVector, Version};

/// A commit timestamp or watermark.
pub type Timestamp = u64;

/// The number that stands for the alias in place of a collection. It is named like one.
pub const ALIAS: u8 = 200;

/// Everything that one or more recorders observed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    /// Collection `n` is named `<collection_prefix>-<n>`.
    pub collection_prefix: String,
    /// The dimension of every collection.
    pub dimension: usize,
    /// The requests, in any order.
    pub operations: Vec<Operation>,
}

impl History {
    /// Adds the operations of `other`, which must come from other recorders of the same run.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        ensure!(
            (&self.collection_prefix, self.dimension)
                == (&other.collection_prefix, other.dimension),
            "cannot merge collection_prefix {:?} and dimension {} with {:?} and {}",
            self.collection_prefix,
            self.dimension,
            other.collection_prefix,
            other.dimension
        );
        if let Some(first) = other.operations.first() {
            ensure!(
                self.operations
                    .iter()
                    .all(|operation| operation.recorder != first.recorder),
                "two histories have recorder {}",
                first.recorder
            );
        }
        self.operations.extend(other.operations);
        Ok(())
    }
}

/// One request and its response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    /// The process that sent the request.
    pub recorder: u8,
    /// The session, unique within the recorder.
    pub session: u32,
    /// The id of the node that received the request, if the recorder knows it.
    pub node_id: Option<String>,
    /// Unix time just before the request was sent.
    pub start_us: u64,
    /// Unix time just after the response arrived or the client timed out.
    pub end_us: u64,
    /// The number of the collection, [`ALIAS`], or one of [`TENANTS`](crate::tenants::TENANTS).
    pub collection: u8,
    /// The timestamp in the token that was sent: T.
    pub sent_token: Option<Timestamp>,
    /// The timestamp in the token that was returned.
    pub returned_token: Option<Timestamp>,
    /// The rows that P8 requires the returned token to name, and that it does not name.
    pub unnamed_own_keys: Vec<Key>,
    /// The `deleted_count` in the response to a write.
    pub deleted_count: Option<u64>,
    /// The request and the response.
    pub exchange: Exchange,
}

/// The two kinds of request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exchange {
    /// One copy of a write.
    Write {
        /// Shared by all copies of the write.
        request_id: u128,
        /// The change requested.
        mutation: Mutation,
        /// The commit timestamp.
        result: Result<Timestamp, Failure>,
    },
    /// A read.
    Read {
        /// The read options.
        options: ReadOptions,
        /// What was asked.
        query: Query,
        /// What was answered. `NOT_FOUND` is an answer, because it is served at a watermark.
        result: Result<Answer, Failure>,
    },
}

/// A change to a collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Mutation {
    /// Creates the collection.
    Create(Metric),
    /// Drops the collection.
    Drop,
    /// Rebuilds the vector index, which changes no answer. The flag selects the graph index.
    RebuildIndex(bool),
    /// Changes rows atomically.
    Rows(RowChanges),
    /// Sets `text_attributes`, which changes no answer. The flag selects their order.
    SetTextAttributes(bool),
    /// Points [`ALIAS`] to a collection that is never dropped, or deletes it.
    SetAlias(Option<u8>),
}

/// The body of a row write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowChanges {
    /// The rows to insert or replace.
    pub upserts: Vec<(Key, Version)>,
    /// The rows to delete.
    pub deletes: Vec<Key>,
    /// Limits `deletes` to the rows that match.
    pub delete_if: Option<Filter>,
    /// The rows whose attributes become those of the given version. Each must exist.
    pub updates: Vec<(Key, Version)>,
    /// Deletes the rows that matched before the write.
    pub delete_filter: Option<Filter>,
    /// The commit timestamp that each of these rows must have, or 0 if it must be absent.
    pub conditions: Vec<(Key, Timestamp)>,
    /// More conditions, on a collection that is never dropped.
    pub other_conditions: Option<(u8, Vec<(Key, Timestamp)>)>,
    /// Gives the last upsert a wrong dimension, so that the server must refuse the whole write.
    pub is_invalid: bool,
    /// Sends the write with `at_least_once` instead of its `request_id`. Such a write has only one copy.
    pub omits_request_id: bool,
}

impl RowChanges {
    /// Returns the keys for the request's field `deletes`.
    pub fn get_unconditional_deletes(&self) -> &[Key] {
        if self.delete_if.is_some() {
            &[]
        } else {
            &self.deletes
        }
    }

    /// Returns the collection of `other_conditions`, and a write to it that has only those.
    pub fn split_other_conditions(&self) -> Option<(u8, Self)> {
        let (collection, conditions) = self.other_conditions.clone()?;
        Some((
            collection,
            Self {
                conditions,
                ..Self::default()
            },
        ))
    }

    /// Returns all conditions, each with its collection unless that is the write's.
    pub fn iterate_conditions(&self) -> impl Iterator<Item = (Option<u8>, Key, Timestamp)> {
        let others = self
            .other_conditions
            .iter()
            .map(|(collection, conditions)| (Some(*collection), conditions));
        let lists = std::iter::once((None, &self.conditions)).chain(others);
        lists.flat_map(|(collection, list)| {
            list.iter()
                .map(move |&(key, commit)| (collection, key, commit))
        })
    }

    /// Returns the rows that get a new version, by upsert or by update.
    pub fn iterate_versions(&self) -> impl Iterator<Item = (Key, Version)> {
        self.upserts.iter().chain(&self.updates).copied()
    }
}

/// What a node may do when it is behind the token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OnLag {
    /// Wait or forward.
    #[default]
    Auto,
    /// Never forward.
    Wait,
    /// Never wait or forward.
    Fail,
}

/// The read options other than the token.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReadOptions {
    /// `on_lag`.
    pub on_lag: OnLag,
    /// Whether `consistency` is `strong`.
    pub is_strong: bool,
    /// `max_staleness_ms`, if sent.
    pub max_staleness_ms: Option<u32>,
    /// `timeout_ms`, if sent.
    pub timeout_ms: Option<u32>,
    /// Marks the reads that verify durability after all faults have ended.
    pub is_read_back: bool,
}

/// The question in a read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// Gets the settings of the collection.
    Describe,
    /// Lists all collections, and looks for the one with this name.
    List(String),
    /// Streams all rows of the collection, as `backup` and `export` do. It returns no token.
    Dump,
    /// Gets rows by id.
    Get(Vec<Key>),
    /// Searches.
    Search(Search),
    /// Runs several searches at one watermark.
    BatchSearch(Vec<Search>),
    /// Counts the rows that pass a filter.
    Count(Option<Filter>),
    /// Reads one page of a scan.
    Scan(ScanPage),
}

impl Query {
    /// Returns the searches that the query holds.
    pub fn list_searches(&self) -> &[Search] {
        match self {
            Self::Search(search) => std::slice::from_ref(search),
            Self::BatchSearch(searches) => searches,
            _ => &[],
        }
    }

    /// Returns the searches that the query holds, for modification.
    pub fn list_searches_mut(&mut self) -> &mut [Search] {
        match self {
            Self::Search(search) => std::slice::from_mut(search),
            Self::BatchSearch(searches) => searches,
            _ => &mut [],
        }
    }
}

/// The parameters of one page of a scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanPage {
    /// Shared by the pages of one scan.
    pub scan_id: u64,
    /// The filter.
    pub filter: Option<Filter>,
    /// The maximum number of rows.
    pub limit: u32,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// What the hits of a search must be similar to.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SearchTarget {
    /// A vector in the request.
    Vector(QueryVector),
    /// The vector of a stored row, which is itself excluded.
    Row(Key),
    /// A text, ranked by BM25.
    Text(QueryText),
    /// A vector and a text, with fused rankings.
    Hybrid(QueryVector, QueryText),
}

impl SearchTarget {
    /// Returns the fields `vector`, `id` and `text` of the request.
    pub fn to_fields(self) -> (Option<QueryVector>, Option<Key>, Option<QueryText>) {
        match self {
            Self::Vector(vector) => (Some(vector), None, None),
            Self::Row(key) => (None, Some(key), None),
            Self::Text(text) => (None, None, Some(text)),
            Self::Hybrid(vector, text) => (Some(vector), None, Some(text)),
        }
    }
}

/// The parameters of a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// The query.
    pub target: SearchTarget,
    /// The worst score that a hit may have.
    pub score_threshold: Option<f32>,
    /// The number of hits or groups requested.
    pub k: u32,
    /// `group_by` and `group_size`. A search with them has no `score_threshold`.
    pub grouping: Option<(GroupBy, u32)>,
    /// The filter.
    pub filter: Option<Filter>,
    /// Whether `exact` is set.
    pub is_exact: bool,
    /// Whether `include_attributes` is set.
    pub includes_attributes: bool,
    /// The rows that the token must name under P8, derived from the session's acknowledged writes.
    pub own_keys: Vec<Key>,
    /// The hashed ids of all rows that the token names, which alone may win a tie against an own row.
    /// `None` while a node may run a release that does not rank own rows first.
    pub named_rows: Option<Vec<u64>>,
}

impl Search {
    /// Returns the most hits that the search may have.
    pub fn get_max_hit_count(&self) -> usize {
        (self.k * self.grouping.map_or(1, |(_, size)| size)) as usize
    }
}

/// A response that was served at a watermark.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// W, or `None` if the response lacked it.
    pub watermark: Option<Timestamp>,
    /// The node whose gate admitted the read, if reported.
    pub served_by: Option<String>,
    /// The data.
    pub body: AnswerBody,
}

/// The data in an [`Answer`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AnswerBody {
    /// The collection does not exist, or the row that a search names.
    NotFound,
    /// The metric of the collection.
    Settings(Metric),
    /// The rows of a get or a dump.
    Rows(Vec<Row>),
    /// The hits of each search, in response order.
    Hits(Vec<Vec<Hit>>),
    /// The result of a count.
    Count(u64),
    /// The rows of a page of a scan, and its `next_cursor`.
    Page(Vec<Row>, Option<String>),
}

/// A row in a response.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The key in its id.
    pub key: Key,
    /// Its commit timestamp.
    pub commit_timestamp: Timestamp,
    /// The version that its attributes belong to.
    pub attributes: Version,
    /// The checksum of its vector.
    pub vector_checksum: u32,
}

/// A hit in a response.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// The key in its id.
    pub key: Key,
    /// Its commit timestamp.
    pub commit_timestamp: Timestamp,
    /// The version that its attributes belong to, if they were requested.
    pub attributes: Option<Version>,
    /// Its score.
    pub score: f32,
}

/// Why a request has no result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// No connection could be opened, so no node saw the request.
    NotSent,
    /// The connection broke or the client timed out.
    NoResponse,
    /// `OUTCOME_UNKNOWN`.
    OutcomeUnknown,
    /// `UNAVAILABLE`.
    Unavailable,
    /// `OVERLOADED`.
    Overloaded,
    /// `NOT_READY`.
    NotReady,
    /// `REQUEST_EXPIRED`.
    RequestExpired,
    /// `NOT_FOUND` for a write.
    NotFound,
    /// `ALREADY_EXISTS`.
    AlreadyExists,
    /// `FAILED_PRECONDITION`.
    FailedPrecondition,
    /// `INVALID_ARGUMENT`, with its message.
    InvalidArgument(String),
    /// A response that the API does not allow for any request of the workload.
    Malformed(String),
}

impl Failure {
    /// Returns whether the copy of a write that got this failure may have been applied.
    pub fn is_indefinite(&self) -> bool {
        matches!(
            self,
            Self::NoResponse | Self::OutcomeUnknown | Self::Malformed(_)
        )
    }

    /// Returns whether this is a write's result, which every other copy must get as well.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::NotFound
                | Self::AlreadyExists
                | Self::FailedPrecondition
                | Self::InvalidArgument(_)
        )
    }

    /// Returns whether another attempt could get a different result without any other write.
    pub fn is_transient(&self) -> bool {
        self.is_indefinite()
            || matches!(
                self,
                Self::NotSent | Self::Unavailable | Self::Overloaded | Self::NotReady
            )
    }
}
