//! API keys and their roles.

use std::fmt;
use std::str::FromStr;

use subtle::ConstantTimeEq;
use tidegate_core::{Error, ErrorCode};
use tidegate_node::ResponseAccount;

/// The shortest accepted key or cluster secret, in bytes.
const MIN_SECRET_LENGTH: usize = 16;

/// An API key or the cluster secret. Neither `Debug` nor a parse error shows its value.
#[derive(Clone)]
pub struct Secret(String);

/// The reason why a string cannot be a [`Secret`].
#[derive(Debug, thiserror::Error)]
#[error(
    "a secret must have at least {MIN_SECRET_LENGTH} printable ASCII characters and no spaces; \
     generate one with `openssl rand -hex 32`"
)]
pub struct InvalidSecret;

impl Secret {
    /// Returns the value.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl FromStr for Secret {
    type Err = InvalidSecret;

    fn from_str(value: &str) -> Result<Self, InvalidSecret> {
        if value.len() >= MIN_SECRET_LENGTH && value.bytes().all(|byte| byte.is_ascii_graphic()) {
            Ok(Self(value.to_owned()))
        } else {
            Err(InvalidSecret)
        }
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

/// What a caller may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    Read,
    Write,
    Admin,
}

impl Role {
    fn get_name(self) -> &'static str {
        match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        }
    }

    /// Returns `PERMISSION_DENIED` unless this role includes `required`.
    pub(crate) fn authorize(self, required: Role) -> Result<(), Error> {
        if self >= required {
            return Ok(());
        }
        Err(Error::new(
            ErrorCode::PermissionDenied,
            format!(
                "the operation requires the {} role, but the API key has the {} role",
                required.get_name(),
                self.get_name()
            ),
        ))
    }
}

/// The accepted API keys. A role may have several, so that keys can be rotated. With no key at
/// all, every caller is an administrator.
#[derive(Clone, Debug, Default)]
pub struct ApiKeys {
    /// Keys that may read rows, status and metrics.
    pub read: Vec<Secret>,
    /// Keys that may also write rows, and create and delete collections.
    pub write: Vec<Secret>,
    /// Keys that may also administer the cluster.
    pub admin: Vec<Secret>,
}

impl ApiKeys {
    /// Reports whether no key is configured.
    pub fn is_empty(&self) -> bool {
        self.read.is_empty() && self.write.is_empty() && self.admin.is_empty()
    }

    /// Returns the role of the key in an `Authorization` header value.
    pub(crate) fn authenticate(&self, authorization: Option<&[u8]>) -> Result<Role, Error> {
        Ok(self.find_key(authorization)?.1)
    }

    /// Returns the account of the key in an `Authorization` header value, or the default one.
    pub(crate) fn find_account(&self, authorization: Option<&[u8]>) -> ResponseAccount {
        let key_count = self.read.len() + self.write.len() + self.admin.len();
        let key = self.find_key(authorization);
        key.map(|(key_index, _)| ResponseAccount {
            key_index,
            key_count,
        })
        .unwrap_or_default()
    }

    /// Returns the key's index among all keys, and its role.
    fn find_key(&self, authorization: Option<&[u8]>) -> Result<(usize, Role), Error> {
        const SCHEME: &[u8] = b"bearer ";
        if self.is_empty() {
            return Ok((0, Role::Admin));
        }
        let create_error = |message| Error::new(ErrorCode::Unauthenticated, message);
        let presented_key = authorization
            .and_then(|value| value.split_at_checked(SCHEME.len()))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case(SCHEME))
            .map(|(_, key)| key.trim_ascii())
            .ok_or_else(|| create_error("the header `Authorization: Bearer KEY` is required"))?;
        let is_match = |key: &Secret| bool::from(key.0.as_bytes().ct_eq(presented_key));
        [
            (Role::Admin, &self.admin),
            (Role::Write, &self.write),
            (Role::Read, &self.read),
        ]
        .into_iter()
        .flat_map(|(role, keys)| keys.iter().map(move |key| (role, key)))
        .enumerate()
        .find_map(|(index, (role, key))| is_match(key).then_some((index, role)))
        .ok_or_else(|| create_error("the API key in the `Authorization` header is not valid"))
    }
}
