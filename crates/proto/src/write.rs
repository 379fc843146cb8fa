//! What the node that commits a `WriteRequest` shares with one that passes it on.

use tidegate_core::{Error, Result};

use crate::{WriteOperation, WriteOptions, WriteRequest, request};

/// Returns `INVALID_ARGUMENT` unless `options` has a `request_id` or `at_least_once`.
pub(crate) fn require_request_id(options: Option<&WriteOptions>) -> Result<()> {
    if options.is_some_and(|options| !options.request_id.is_empty() || options.at_least_once) {
        return Ok(());
    }
    Err(Error::invalid_argument(
        "request_id is missing. Without it, a copy of this request that the network delays can apply \
         late and undo later writes, such as a delete. Set request_id to a new UUIDv7, from a UUID \
         library or the command `tidegate request-id`, and send the same one with each retry. To \
         accept late copies instead, set at_least_once to true",
    ))
}

impl WriteRequest {
    /// Returns [`WriteOptions::scope`].
    pub fn get_scope(&self) -> &str {
        self.options.as_ref().map_or("", |options| &options.scope)
    }

    /// Returns whether the write can delete `row_count` rows or more.
    pub fn may_delete_rows(&self, row_count: usize) -> bool {
        let conditional_count = self.delete_if.as_ref().map_or(0, |delete| delete.ids.len());
        (!self.delete_filter.is_empty() || self.deletes.len() + conditional_count >= row_count)
            && (self.max_deleted_count).is_none_or(|max_count| max_count as usize >= row_count)
    }
}

impl request::Body {
    /// Returns the options of a write, or `None` for any other request.
    pub fn get_write_options_mut(&mut self) -> Option<&mut WriteOptions> {
        match self {
            Self::CreateKey(request) => Some(request.get_options_mut()),
            Self::DeleteKey(request) => Some(request.get_options_mut()),
            Self::Write(request) => Some(request.get_options_mut()),
            Self::CreateCollection(request) => Some(request.get_options_mut()),
            Self::UpdateCollection(request) => Some(request.get_options_mut()),
            Self::DeleteCollection(request) => Some(request.get_options_mut()),
            Self::SetAlias(request) => Some(request.get_options_mut()),
            Self::DeleteAlias(request) => Some(request.get_options_mut()),
            Self::CommitRestore(request) => Some(request.get_options_mut()),
            Self::RebuildIndex(request) => Some(request.get_options_mut()),
            _ => None,
        }
    }
}
