//! Roles, and the API keys in the configuration.

use std::fmt;
use std::str::FromStr;

use subtle::ConstantTimeEq;
use tidegate_core::{Error, ErrorCode, RowKey};
use tidegate_node::ResponseAccount;

use super::stored_keys::parse_key_name;

/// The shortest accepted key or cluster secret, in bytes.
const MIN_SECRET_LENGTH: usize = 16;

/// The keys in the log share this many accounts for unsent responses.
const STORED_KEY_ACCOUNT_COUNT: usize = 64;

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
    pub(super) fn from_name(name: &str) -> Option<Self> {
        let roles = [Self::Read, Self::Write, Self::Admin];
        roles.into_iter().find(|role| role.get_name() == name)
    }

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

    pub(super) fn count_keys(&self) -> usize {
        self.read.len() + self.write.len() + self.admin.len()
    }

    /// Returns the account of the key in an `Authorization` header value, or the default one.
    pub(crate) fn find_account(&self, authorization: Option<&[u8]>) -> ResponseAccount {
        let key_count = self.count_keys();
        if let Ok((key_index, _)) = self.find_key(authorization) {
            return ResponseAccount {
                key_hash: key_index as u64,
                key_index,
                key_count,
            };
        }
        // Only a valid key gets responses that are charged, so its name need not be verified here.
        let name = parse_bearer_key(authorization).and_then(parse_key_name);
        let key_hash = name.map(hash_key_name);
        key_hash.map_or_else(Default::default, |key_hash| ResponseAccount {
            key_hash,
            key_index: key_count + key_hash as usize % STORED_KEY_ACCOUNT_COUNT,
            key_count: key_count + STORED_KEY_ACCOUNT_COUNT,
        })
    }

    /// Returns the index among all keys of the one in an `Authorization` header value, and its role.
    pub(crate) fn find_key(&self, authorization: Option<&[u8]>) -> Result<(usize, Role), Error> {
        if self.is_empty() {
            return Ok((0, Role::Admin));
        }
        let presented_key = parse_bearer_key(authorization).ok_or_else(|| {
            let message = "the header `Authorization: Bearer KEY` is required";
            Error::new(ErrorCode::Unauthenticated, message)
        })?;
        let is_match = |key: &Secret| bool::from(key.0.as_bytes().ct_eq(presented_key));
        self.list_keys_by_role()
            .into_iter()
            .flat_map(|(role, keys)| keys.iter().map(move |key| (role, key)))
            .enumerate()
            .find_map(|(index, (role, key))| is_match(key).then_some((index, role)))
            .ok_or_else(create_invalid_key_error)
    }

    /// Returns the setting that has the key at `index`, and its position there. Returns `None` for the
    /// admin key that [`Credentials`](super::Credentials) has appended for other nodes.
    pub(super) fn describe_key(&self, mut index: usize) -> Option<String> {
        if index + 1 == self.admin.len() {
            return None;
        }
        for (role, keys) in self.list_keys_by_role() {
            if index < keys.len() {
                return Some(format!("{}_key[{index}]", role.get_name()));
            }
            index -= keys.len();
        }
        Some("(none)".to_owned())
    }

    fn list_keys_by_role(&self) -> [(Role, &[Secret]); 3] {
        [
            (Role::Admin, &self.admin),
            (Role::Write, &self.write),
            (Role::Read, &self.read),
        ]
    }
}

/// Returns the `key_hash` of the stored key called `name`.
pub(super) fn hash_key_name(name: &str) -> u64 {
    RowKey::from_id(name).0
}

/// Returns the key in an `Authorization` header value.
pub(super) fn parse_bearer_key(authorization: Option<&[u8]>) -> Option<&[u8]> {
    const SCHEME: &[u8] = b"bearer ";
    let (scheme, key) = authorization?.split_at_checked(SCHEME.len())?;
    scheme
        .eq_ignore_ascii_case(SCHEME)
        .then(|| key.trim_ascii())
}

pub(super) fn create_invalid_key_error() -> Error {
    let message = "the API key in the `Authorization` header is not valid";
    Error::new(ErrorCode::Unauthenticated, message)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn every_stored_key_has_its_own_share_of_the_cpu() {
        let keys = ApiKeys {
            admin: vec!["admin-key-of-the-test".parse().unwrap()],
            ..ApiKeys::default()
        };
        let find_key_hash = |number| {
            let header = format!("Bearer tgk.tenant-{number}.secret");
            keys.find_account(Some(header.as_bytes())).key_hash
        };
        assert_eq!(
            HashSet::<_>::from_iter((0..1000).map(find_key_hash)).len(),
            1000
        );
    }
}
