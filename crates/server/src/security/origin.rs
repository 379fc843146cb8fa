//! Protection against requests that a web page makes through the user's browser.
//!
//! A page can send a POST to any address without a preflight, but the browser adds an `Origin`
//! header that the page cannot change. With DNS rebinding the origins match, but `Host` then holds
//! the page's domain. Other clients send no `Origin`, so any content type stays acceptable.

use std::net::IpAddr;

use axum::http::header::{HOST, ORIGIN};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Uri};
use tidegate_core::{Error, ErrorCode};

/// Decides which `Origin` and `Host` headers are acceptable.
pub(crate) struct OriginPolicy {
    /// The host of the advertised URL.
    pub advertised_host: String,
    /// A page does not know the API keys, so a node that requires one accepts any `Host`.
    pub requires_api_key: bool,
}

impl OriginPolicy {
    /// Returns `PERMISSION_DENIED` for a request that a foreign web page may have sent.
    pub(crate) fn check_request(&self, uri: &Uri, headers: &HeaderMap) -> Result<(), Error> {
        let host = match (uri.authority(), headers.get(HOST)) {
            (Some(authority), _) => authority.as_str().into(),
            (None, Some(value)) => String::from_utf8_lossy(value.as_bytes()),
            (None, None) => "localhost".into(),
        };
        let origin = headers.get(ORIGIN);
        if let Some(origin) = origin {
            let origin = String::from_utf8_lossy(origin.as_bytes());
            let origin_host = origin.split_once("://").map(|(_, host)| host);
            if !origin_host.is_some_and(|origin_host| origin_host.eq_ignore_ascii_case(&host)) {
                return Err(Error::new(
                    ErrorCode::PermissionDenied,
                    format!("cross-origin requests are refused: Origin is {origin:?}"),
                ));
            }
        }
        if self.requires_api_key || self.is_trusted_host(&host, origin.is_some()) {
            return Ok(());
        }
        Err(Error::new(
            ErrorCode::PermissionDenied,
            format!(
                "a node without API keys accepts only localhost, an IP address or its advertised \
                 host: Host is {host:?}"
            ),
        ))
    }

    fn is_trusted_host(&self, host: &str, has_origin: bool) -> bool {
        let Ok(authority) = host.parse::<Authority>() else {
            return false;
        };
        let name = authority.host();
        // Reverse proxies send their upstream's name, and no public domain has a single label.
        let is_proxy_upstream = !has_origin && !name.contains('.');
        is_proxy_upstream
            || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || name.eq_ignore_ascii_case("localhost")
            || name.eq_ignore_ascii_case(&self.advertised_host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_accepted(requires_api_key: bool, host: &str, origin: Option<&str>) -> bool {
        let policy = OriginPolicy {
            advertised_host: "db.internal".to_owned(),
            requires_api_key,
        };
        let mut headers = HeaderMap::new();
        headers.insert(HOST, host.parse().unwrap());
        if let Some(origin) = origin {
            headers.insert(ORIGIN, origin.parse().unwrap());
        }
        policy.check_request(&Uri::default(), &headers).is_ok()
    }

    #[test]
    fn accepts_local_hosts_and_their_own_origins() {
        for host in ["127.0.0.1:7420", "[::1]:7420", "LocalHost", "db.internal:1"] {
            assert!(is_accepted(false, host, None), "{host}");
            assert!(is_accepted(false, host, Some(&format!("http://{host}"))));
        }
        assert!(is_accepted(false, "upstream", None));
    }

    #[test]
    fn refuses_other_origins() {
        for origin in ["http://example.test", "null", "http://127.0.0.1:8000"] {
            assert!(!is_accepted(false, "127.0.0.1:7420", Some(origin)));
            assert!(!is_accepted(true, "127.0.0.1:7420", Some(origin)));
        }
    }

    #[test]
    fn refuses_rebound_domains_unless_keys_are_required() {
        for host in ["example.test:7420", "127.0.0.1.example.test", "localhost.x"] {
            assert!(!is_accepted(false, host, None), "{host}");
            assert!(!is_accepted(false, host, Some(&format!("http://{host}"))));
            assert!(is_accepted(true, host, None));
        }
        assert!(!is_accepted(false, "upstream", Some("http://upstream")));
    }
}
