//! Authentication, authorization and encryption of client traffic.

mod credentials;
mod expiry;
mod keys;
mod origin;
mod refusals;
mod tls;

pub use credentials::Credentials;
pub(crate) use keys::Role;
pub use keys::{ApiKeys, InvalidSecret, Secret};
pub(crate) use origin::OriginPolicy;
pub(crate) use refusals::log_refusal;
pub use tls::TlsFiles;
