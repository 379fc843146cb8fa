//! Logs the requests that destroy data or change permissions, with the name of their key.

use tidegate_core::ErrorCode;
use tidegate_proto::{request, response};

/// A request in progress. It is logged when it is dropped, so also if its caller disconnects.
pub(crate) struct AuditRecord {
    action: &'static str,
    subject: String,
    key: String,
    /// `None` while the outcome is unknown.
    is_applied: Option<bool>,
}

/// Returns what `request` does, and to what.
fn describe_request(request: &request::Body) -> Option<(&'static str, String)> {
    use request::Body;
    Some(match request {
        Body::DeleteCollection(request) => ("deleted a collection", request.collection.clone()),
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
        })
    }

    pub(super) fn finish(mut self, response: &response::Body) {
        self.is_applied = match response {
            response::Body::Error(error) => {
                (error.code != ErrorCode::OutcomeUnknown.as_str()).then_some(false)
            }
            _ => Some(true),
        };
    }
}

impl Drop for AuditRecord {
    fn drop(&mut self) {
        let (action, name, key) = (self.action, &self.subject, &self.key);
        match self.is_applied {
            Some(true) => tracing::info!(name, key, "{action}"),
            Some(false) => {}
            None => tracing::info!(name, key, "may have {action}"),
        }
    }
}
