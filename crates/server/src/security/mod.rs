//! Authentication, authorization and encryption of client traffic.

mod credentials;
mod keys;
mod origin;
mod tls;

pub use credentials::Credentials;
pub(crate) use keys::Role;
pub use keys::{ApiKeys, InvalidSecret, Secret};
pub(crate) use origin::OriginPolicy;
pub use tls::TlsFiles;
