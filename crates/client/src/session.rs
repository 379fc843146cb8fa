//! Sessions: every request carries the token, and every returned token is merged into it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidegate_core::{Error, Metric, Result, SessionToken};
use tidegate_proto::{
    CreateCollectionRequest, DeleteCollectionRequest, GetRequest, GetResponse, ReadOperation,
    SearchRequest, SearchResponse, Upsert, WriteOperation, WriteRequest, WriteResponse,
};

use crate::{Client, Route};

/// Holds a session token that concurrent requests update. Its timestamp never decreases.
#[derive(Debug, Default)]
pub struct TokenCell(Mutex<Option<SessionToken>>);

impl From<SessionToken> for TokenCell {
    fn from(token: SessionToken) -> Self {
        Self(Mutex::new(Some(token)))
    }
}

impl TokenCell {
    /// Returns the encoded token, or an empty string if there is none yet.
    pub fn get(&self) -> String {
        (self.0.lock().as_ref()).map_or_else(String::new, SessionToken::encode)
    }

    /// Makes the token cover `token` as well. An empty string changes nothing.
    ///
    /// # Errors
    ///
    /// `INVALID_TOKEN` if `token` is corrupt or belongs to another cluster.
    pub fn merge(&self, token: &str) -> Result<()> {
        self.merge_response(token, None)
    }

    /// Like [`Self::merge`], for the `token` that a node returned after it validated `sent`.
    fn merge_response(&self, token: &str, sent: Option<&SessionToken>) -> Result<()> {
        if token.is_empty() {
            return Ok(());
        }
        let token: SessionToken = token.parse()?;
        match &mut *self.0.lock() {
            Some(current) => current.merge_response(&token, sent)?,
            empty => *empty = Some(token),
        }
        Ok(())
    }
}

/// A sequence of requests that reads its own writes and never observes an older state.
///
/// Sessions are cheap; create one per user. Clones share the token, and requests may overlap.
#[derive(Clone)]
pub struct Session {
    client: Client,
    token: Arc<TokenCell>,
    route: Route,
}

impl Session {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            token: Arc::default(),
            route: Route::Any,
        }
    }

    /// Returns a handle to the same session whose requests follow `route`.
    #[must_use]
    pub fn with_route(&self, route: Route) -> Self {
        Self {
            route,
            ..self.clone()
        }
    }

    /// Returns the token, for example to store it in a cookie. Empty before the first response.
    pub fn get_token(&self) -> String {
        self.token.get()
    }

    /// Makes this session cover `token`, which may come from another session or process.
    pub fn merge_token(&self, token: &str) -> Result<()> {
        self.token.merge(token)
    }

    /// Sends any read. A token in its options is merged into the session first.
    pub async fn read<O: ReadOperation>(&self, mut request: O) -> Result<O::Response> {
        let sent = self.attach_token(&mut request.get_options_mut().token)?;
        let result = self.client.read(request, &self.route).await;
        let mut response = result.map_err(|error| self.merge_error_token(error, sent.as_ref()))?;
        let token = &O::get_receipt_mut(&mut response).token;
        self.token.merge_response(token, sent.as_ref())?;
        Ok(response)
    }

    /// Sends any write. [`Client::write`] describes the errors.
    pub async fn write<O: WriteOperation>(&self, mut request: O) -> Result<WriteResponse> {
        let sent = self.attach_token(&mut request.get_options_mut().token)?;
        let result = self.client.write(request, &self.route).await;
        let response = result.map_err(|error| self.merge_error_token(error, sent.as_ref()))?;
        self.token.merge_response(&response.token, sent.as_ref())?;
        Ok(response)
    }

    /// Merges `token` into the session, replaces it with the session's token and returns that.
    fn attach_token(&self, token: &mut String) -> Result<Option<SessionToken>> {
        self.token.merge(token)?;
        let sent = self.token.0.lock().clone();
        *token = sent.as_ref().map_or_else(String::new, SessionToken::encode);
        Ok(sent)
    }

    /// An error such as `NOT_FOUND` is an answer at a watermark, which later reads must cover.
    fn merge_error_token(&self, error: Error, sent: Option<&SessionToken>) -> Error {
        let token = error.token.as_deref().unwrap_or_default();
        let merged = self.token.merge_response(token, sent);
        merged.err().unwrap_or(error)
    }

    /// Creates a collection. Repeating the call with the same settings succeeds.
    pub async fn create_collection(
        &self,
        collection: &str,
        dimension: u32,
        metric: Metric,
    ) -> Result<WriteResponse> {
        self.write(CreateCollectionRequest {
            collection: collection.to_owned(),
            dimension,
            metric: metric.to_string(),
            ..CreateCollectionRequest::default()
        })
        .await
    }

    /// Deletes a collection and its rows.
    pub async fn delete_collection(&self, collection: &str) -> Result<WriteResponse> {
        self.write(DeleteCollectionRequest {
            collection: collection.to_owned(),
            ..DeleteCollectionRequest::default()
        })
        .await
    }

    /// Inserts or replaces `upserts` atomically.
    pub async fn upsert(&self, collection: &str, upserts: Vec<Upsert>) -> Result<WriteResponse> {
        self.write(WriteRequest {
            collection: collection.to_owned(),
            upserts,
            ..WriteRequest::default()
        })
        .await
    }

    /// Deletes the rows `ids` atomically. Absent ids are ignored.
    pub async fn delete(&self, collection: &str, ids: Vec<String>) -> Result<WriteResponse> {
        self.write(WriteRequest {
            collection: collection.to_owned(),
            deletes: ids,
            ..WriteRequest::default()
        })
        .await
    }

    /// Returns the `k` rows nearest to `vector`. For filters and options use [`Self::read`].
    pub async fn search(
        &self,
        collection: &str,
        vector: Vec<f32>,
        k: u32,
    ) -> Result<SearchResponse> {
        self.read(SearchRequest {
            collection: collection.to_owned(),
            vector,
            k,
            ..SearchRequest::default()
        })
        .await
    }

    /// Returns the rows `ids`, leaving out absent ones.
    pub async fn get(&self, collection: &str, ids: Vec<String>) -> Result<GetResponse> {
        self.read(GetRequest {
            collection: collection.to_owned(),
            ids,
            ..GetRequest::default()
        })
        .await
    }
}
