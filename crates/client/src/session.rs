//! Sessions: every request carries the token, and every returned token is merged into it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidegate_core::tenant::validate_tenant;
use tidegate_core::{Error, Metric, Result, SessionToken, VectorType};
use tidegate_proto::{
    CreateCollectionRequest, CreateKeyRequest, DeleteAliasRequest, DeleteCollectionRequest,
    DeleteKeyRequest, GetRequest, GetResponse, KeyDefinition, ListKeysRequest, Operation,
    ReadOperation, SearchRequest, SearchResponse, SetAliasRequest, TextAttributes, TextQuery,
    UpdateCollectionRequest, Upsert, WriteOperation, WriteRequest, WriteResponse,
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
        self.0
            .lock()
            .as_ref()
            .map_or_else(String::new, SessionToken::encode)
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
    /// Empty for none.
    tenant: String,
}

impl Session {
    pub(crate) fn new(client: Client) -> Self {
        Self {
            client,
            token: Arc::default(),
            route: Route::Any,
            tenant: String::new(),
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

    /// Returns a handle to the same session whose reads and writes of rows select `tenant`, unless
    /// their request has one.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` for an empty `tenant`, which would cover all tenants.
    pub fn with_tenant(&self, tenant: &str) -> Result<Self> {
        validate_tenant("tenant", tenant)?;
        Ok(Self {
            tenant: tenant.to_owned(),
            ..self.clone()
        })
    }

    #[inline]
    fn attach_tenant(&self, request: &mut impl Operation) {
        if !self.tenant.is_empty()
            && let Some(tenant) = request.get_tenant_mut().filter(|tenant| tenant.is_empty())
        {
            tenant.clone_from(&self.tenant);
        }
    }

    /// Returns the token, with which another process can continue. Empty before the first response.
    pub fn get_token(&self) -> String {
        self.token.get()
    }

    /// Makes this session cover `token`, which may come from another session or process.
    pub fn merge_token(&self, token: &str) -> Result<()> {
        self.token.merge(token)
    }

    /// Makes this session cover all of `tokens`, such as those of overlapping requests. After an
    /// error the session is unchanged.
    pub fn merge_tokens(&self, tokens: impl IntoIterator<Item = impl AsRef<str>>) -> Result<()> {
        let merged = TokenCell::default();
        for token in tokens {
            merged.merge(token.as_ref())?;
        }
        self.merge_token(&merged.get())
    }

    /// Sends any read. The tokens in its options are merged into the session first.
    pub async fn read<O: ReadOperation>(&self, mut request: O) -> Result<O::Response> {
        request.merge_tokens()?;
        self.attach_tenant(&mut request);
        let sent = self.attach_token(&mut request.get_options_mut().token)?;
        let result = self.client.read(request, &self.route).await;
        let mut response = result.map_err(|error| self.merge_error_token(error, sent.as_ref()))?;
        let token = &O::get_receipt_mut(&mut response).token;
        self.token.merge_response(token, sent.as_ref())?;
        Ok(response)
    }

    /// Sends any write. [`Client::write`] describes the errors.
    pub async fn write<O: WriteOperation>(&self, request: O) -> Result<WriteResponse> {
        self.send_write(request, |request| self.client.write(request, &self.route))
            .await
    }

    /// Like [`Self::write`], through [`Client::write_bulk`].
    pub async fn write_bulk<O: WriteOperation>(&self, request: O) -> Result<WriteResponse> {
        self.send_write(request, |request| self.client.write_bulk(request))
            .await
    }

    async fn send_write<O: WriteOperation, F: Future<Output = Result<WriteResponse>>>(
        &self,
        mut request: O,
        send: impl FnOnce(O) -> F,
    ) -> Result<WriteResponse> {
        request.merge_tokens()?;
        self.attach_tenant(&mut request);
        let sent = self.attach_token(&mut request.get_options_mut().token)?;
        let result = send(request).await;
        let response = result.map_err(|error| self.merge_error_token(error, sent.as_ref()))?;
        let merged = self.token.merge_response(&response.token, sent.as_ref());
        merged.map_err(|error| {
            Error::outcome_unknown(format!(
                "the write applied, but the session cannot merge its token: {}",
                error.message
            ))
        })?;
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
        self.create_collection_with_type(collection, dimension, metric, VectorType::Float32)
            .await
    }

    /// Creates a collection that rounds the vectors of its rows to `vector_type`.
    pub async fn create_collection_with_type(
        &self,
        collection: &str,
        dimension: u32,
        metric: Metric,
        vector_type: VectorType,
    ) -> Result<WriteResponse> {
        self.write(CreateCollectionRequest {
            collection: collection.to_owned(),
            dimension,
            metric: metric.to_string(),
            vector_type: vector_type.to_string(),
            ..CreateCollectionRequest::default()
        })
        .await
    }

    /// Replaces the attributes that the collection's text index covers. No `names` drop the index.
    pub async fn set_text_attributes(
        &self,
        collection: &str,
        names: Vec<String>,
    ) -> Result<WriteResponse> {
        self.write(UpdateCollectionRequest {
            collection: collection.to_owned(),
            text_attributes: Some(TextAttributes { names }),
            ..UpdateCollectionRequest::default()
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

    /// Makes `name` another name of `collection`. An existing alias moves atomically.
    pub async fn set_alias(&self, name: &str, collection: &str) -> Result<WriteResponse> {
        self.write(SetAliasRequest {
            name: name.to_owned(),
            collection: collection.to_owned(),
            options: None,
        })
        .await
    }

    /// Deletes the alias `name`. Its collection stays.
    pub async fn delete_alias(&self, name: &str) -> Result<WriteResponse> {
        self.write(DeleteAliasRequest {
            name: name.to_owned(),
            options: None,
        })
        .await
    }

    /// Creates an API key and returns it. This revokes an earlier key with the same name.
    pub async fn create_key(&self, definition: KeyDefinition) -> Result<String> {
        let request = CreateKeyRequest {
            definition: Some(definition),
            ..CreateKeyRequest::default()
        };
        Ok(self.write(request).await?.key)
    }

    /// Revokes the API key called `name`.
    pub async fn delete_key(&self, name: &str) -> Result<WriteResponse> {
        self.write(DeleteKeyRequest {
            name: name.to_owned(),
            options: None,
        })
        .await
    }

    /// Returns the definitions of the API keys in the log.
    pub async fn list_keys(&self) -> Result<Vec<KeyDefinition>> {
        Ok(self.read(ListKeysRequest::default()).await?.keys)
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

    /// Returns the nearest row for each of the `k` values of the attribute `group_by` that are nearest to `vector`.
    pub async fn search_groups(
        &self,
        collection: &str,
        vector: Vec<f32>,
        k: u32,
        group_by: &str,
    ) -> Result<SearchResponse> {
        self.read(SearchRequest {
            collection: collection.to_owned(),
            vector,
            k,
            group_by: group_by.to_owned(),
            ..SearchRequest::default()
        })
        .await
    }

    /// Returns the `k` rows most relevant to `query` and `vector`, or by BM25 alone without `vector`.
    pub async fn search_text(
        &self,
        collection: &str,
        query: &str,
        vector: Option<Vec<f32>>,
        k: u32,
    ) -> Result<SearchResponse> {
        self.read(SearchRequest {
            collection: collection.to_owned(),
            vector: vector.unwrap_or_default(),
            k,
            text: Some(TextQuery {
                query: query.to_owned(),
                weight: None,
            }),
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
