//! Authentication, authorization and encryption of client traffic.

mod audit;
mod caller;
mod credentials;
mod expiry;
mod keys;
mod limits;
mod origin;
mod quota;
mod refusals;
mod stored_keys;
mod tls;

pub(crate) use audit::{AuditRecord, MIN_LOGGED_DELETED_COUNT};
pub(crate) use caller::{
    Authenticator, Caller, convert_lag_error, get_authorization, has_stored_key,
};
pub use credentials::Credentials;
pub(crate) use keys::Role;
pub use keys::{ApiKeys, InvalidSecret, Secret};
pub(crate) use origin::OriginPolicy;
pub(crate) use refusals::log_refusal;
pub(crate) use stored_keys::KeyGenerator;
pub use tls::TlsFiles;
