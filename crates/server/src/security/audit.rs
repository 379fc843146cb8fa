//! Logs the requests that destroy data or change permissions, with the name of their key.

use tidegate_core::ErrorCode;
use tidegate_proto::{request, response};

/// A write that deletes at least this many rows is logged.
pub(crate) const MIN_LOGGED_DELETED_COUNT: usize = 1_000;

/// A request in progress. It is logged when it is dropped, so also if its caller disconnects.
pub(crate) struct AuditRecord {
    action: &'static str,
    subject: String,
    key: String,
    /// Whether `action` has happened, or `None` while the outcome is unknown.
    is_applied: Option<bool>,
    deleted_count: Option<u64>,
    commit_timestamp: Option<u64>,
}

/// Returns what `request` does, and to what.
fn describe_request(request: &request::Body) -> Option<(&'static str, String)> {
    use request::Body;
    Some(match request {
        Body::DeleteCollection(request) => ("deleted a collection", request.collection.clone()),
        Body::Write(request) if request.may_delete_rows(MIN_LOGGED_DELETED_COUNT) => {
            ("deleted many rows", request.collection.clone())
        }
        Body::CommitRestore(request) => {
            let names = Vec::from_iter(request.collections.iter().map(|entry| &*entry.name));
            ("restored collections", names.join(", "))
        }
        Body::SetAlias(request) => (
            "set an alias",
            format!("{} of {}", request.name, request.collection),
        ),
        Body::DeleteAlias(request) => ("deleted an alias", request.name.clone()),
        Body::RebuildIndex(request) => ("started an index rebuild", request.collection.clone()),
        Body::CreateKey(request) => {
            let name = request.definition.as_ref().map(|key| key.name.clone());
            ("created a key", name.unwrap_or_default())
        }
        Body::DeleteKey(request) => ("deleted a key", request.name.clone()),
        _ => return None,
    })
}

impl AuditRecord {
    /// Returns whether `request` is of a kind that is logged.
    #[inline]
    pub(crate) fn is_required(request: &request::Body) -> bool {
        describe_request(request).is_some()
    }

    /// Returns `None` if `request` is not logged, or if the caller has no key name.
    pub(super) fn start(
        request: &request::Body,
        get_key_name: impl FnOnce() -> Option<String>,
    ) -> Option<Self> {
        let (action, subject) = describe_request(request)?;
        Some(Self {
            action,
            subject,
            key: get_key_name()?,
            is_applied: None,
            deleted_count: None,
            commit_timestamp: None,
        })
    }

    pub(super) fn finish(mut self, response: &response::Body) {
        self.is_applied = match response {
            response::Body::Error(error) => {
                (error.code != ErrorCode::OutcomeUnknown.as_str()).then_some(false)
            }
            response::Body::Write(response) => {
                self.commit_timestamp = Some(response.commit_timestamp);
                self.deleted_count = response.deleted_count;
                let is_large = |count| count >= MIN_LOGGED_DELETED_COUNT as u64;
                Some(self.deleted_count.is_none_or(is_large))
            }
            _ => Some(true),
        };
    }
}

impl Drop for AuditRecord {
    fn drop(&mut self) {
        let (action, name, key) = (self.action, &self.subject, &self.key);
        let (deleted_count, commit_timestamp) = (self.deleted_count, self.commit_timestamp);
        match self.is_applied {
            Some(true) => tracing::info!(name, key, deleted_count, commit_timestamp, "{action}"),
            Some(false) => {}
            None => tracing::info!(name, key, "may have {action}"),
        }
    }
}
