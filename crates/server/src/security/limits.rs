//! Keeps the requests of a key within its `collections` and its `scope`.
//!
//! The node that receives a request checks the names in it, adds the scope to each of its filters and
//! puts the scope into its options, all of which travel with it to other nodes. The options restrict
//! what no filter covers: `get`, the row of a search by id, text statistics, dumps and writes. They
//! also select the tenant in a collection that has tenants.

use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_filter::Scope;
use tidegate_node::BatchRestriction;
use tidegate_proto::{
    KeyDefinition, ReadOperation, SearchRequest, StatusResponse, WriteOperation, WriteRequest,
    request, response,
};

/// The limits of a key that has at least one.
pub(crate) struct KeyLimits {
    collections: Option<Vec<String>>,
    scope: Option<Scope>,
}

impl KeyLimits {
    pub(super) fn parse(definition: &KeyDefinition) -> Result<Option<Self>> {
        let collections = definition.collections.clone().map(|list| list.names);
        let scope = definition.scope.as_deref().map(Scope::parse).transpose()?;
        Ok((collections.is_some() || scope.is_some()).then_some(Self { collections, scope }))
    }

    pub(super) fn refuse(subject: &str) -> Error {
        let message =
            format!("{subject} requires an API key without collections and without a scope");
        Error::new(ErrorCode::PermissionDenied, message)
    }

    pub(crate) fn get_collections(&self) -> Option<&[String]> {
        self.collections.as_deref()
    }

    /// Returns whether the key may use the collection or alias called `name`.
    pub(crate) fn allows_name(&self, name: &str) -> bool {
        let names = self.collections.as_ref();
        names.is_none_or(|names| names.iter().any(|other| other == name))
    }

    pub(crate) fn check_name(&self, name: &str) -> Result<()> {
        if self.allows_name(name) {
            return Ok(());
        }
        let message = format!(
            "{} is not among the collections of the API key",
            quote(name)
        );
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }

    /// Returns the value for the `scope` of a request's options.
    pub(crate) fn format_scope(&self) -> String {
        self.scope.as_ref().map_or("", Scope::as_str).to_owned()
    }

    /// Checks a change of the collection or alias `name` itself, which affects all of its rows.
    fn check_definition_change(&self, name: &str) -> Result<()> {
        if self.scope.is_some() {
            let message = format!(
                "an API key with a scope cannot create, change or delete {}",
                quote(name)
            );
            return Err(Error::new(ErrorCode::PermissionDenied, message));
        }
        self.check_name(name)
    }

    fn restrict_filter(&self, filter: &mut String) -> Result<()> {
        if let Some(scope) = &self.scope {
            *filter = scope.restrict_filter(filter)?;
        }
        Ok(())
    }

    /// Refuses `request`, or changes it so that it stays within the limits.
    pub(super) fn restrict_request(&self, request: &mut request::Body) -> Result<()> {
        use request::Body;
        match request {
            Body::Search(request) => self.restrict_search(request),
            Body::BatchSearch(request) => {
                request.get_options_mut().scope = self.format_scope();
                for search in &mut request.searches {
                    self.restrict_filter(&mut search.filter)?;
                }
                self.check_name(&request.collection)
            }
            Body::Count(request) => {
                request.get_options_mut().scope = self.format_scope();
                self.restrict_filter(&mut request.filter)?;
                self.check_name(&request.collection)
            }
            Body::Scan(request) => {
                request.get_options_mut().scope = self.format_scope();
                self.restrict_filter(&mut request.filter)?;
                self.check_name(&request.collection)
            }
            Body::Get(request) => {
                request.get_options_mut().scope = self.format_scope();
                self.check_name(&request.collection)
            }
            Body::Write(request) => self.restrict_write(request),
            Body::GetCollection(request) => self.check_name(&request.collection),
            Body::GetPlacement(request) => self.check_name(&request.collection),
            Body::CreateCollection(request) => self.check_definition_change(&request.collection),
            Body::UpdateCollection(request) => self.check_definition_change(&request.collection),
            Body::DeleteCollection(request) => self.check_definition_change(&request.collection),
            Body::SetAlias(request) => {
                self.check_definition_change(&request.name)?;
                self.check_name(&request.collection)
            }
            Body::DeleteAlias(request) => self.check_definition_change(&request.name),
            Body::ListCollections(_) | Body::Status(_) => Ok(()),
            _ => Err(Self::refuse("the operation")),
        }
    }

    /// Removes what `response` says about other collections and about rows outside of the scope.
    pub(super) fn restrict_response(&self, response: &mut response::Body) {
        match response {
            response::Body::ListCollections(response) => {
                response.collections.retain_mut(|collection| {
                    collection.aliases.retain(|alias| self.allows_name(alias));
                    self.allows_name(&collection.name) || !collection.aliases.is_empty()
                });
            }
            response::Body::GetCollection(response) => {
                if let Some(collection) = &mut response.collection {
                    collection.aliases.retain(|alias| self.allows_name(alias));
                }
            }
            response::Body::Status(status) => self.restrict_status(status),
            // Its cells are means of all rows. Without them, a client sends a search to any index node.
            response::Body::GetPlacement(placement) if self.scope.is_some() => {
                placement.neighborhoods.clear();
            }
            _ => {}
        }
    }

    fn restrict_status(&self, status: &mut StatusResponse) {
        status
            .indexes
            .retain(|index| self.allows_name(&index.collection));
        for index in status.indexes.iter_mut().filter(|_| self.scope.is_some()) {
            (index.backlog_rows, index.memory_bytes, index.sampled_recall) = (0, 0, None);
        }
        status.shards.iter_mut().for_each(|copy| copy.row_count = 0);
        status.index_inserted_rows = 0;
        (status.catch_up, status.checksum, status.space_alarm) = (None, None, None);
    }
}

impl BatchRestriction for KeyLimits {
    fn restrict_search(&self, request: &mut SearchRequest) -> Result<()> {
        request.get_options_mut().scope = self.format_scope();
        self.restrict_filter(&mut request.filter)?;
        self.check_name(&request.collection)
    }

    fn restrict_write(&self, request: &mut WriteRequest) -> Result<()> {
        let conditions = request.conditions.iter();
        for condition in conditions.filter(|condition| !condition.collection.is_empty()) {
            self.check_name(&condition.collection)?;
        }
        request.get_options_mut().scope = self.format_scope();
        self.check_name(&request.collection)
    }
}
