//! Applies [`ConnectionOptions`] to a plain HTTP client, for tools that use the JSON interface.

use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, ClientBuilder};
use tidegate_core::validation::quote;
use tidegate_core::{Error, Result};

use crate::ConnectionOptions;
use crate::endpoint::resolve_host;

/// Shares the lookups of [`prefetch_address`](crate::prefetch_address).
struct SharedResolver;

impl Resolve for SharedResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let addresses = resolve_host(name.as_str().to_owned());
        Box::pin(async { Ok(Box::new(addresses.await?) as Addrs) })
    }
}

impl ConnectionOptions {
    /// Returns a builder that sends the API key, and trusts the certificate authority if `url` uses
    /// TLS. It ignores proxies, as [`Connection`](crate::Connection) does.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `url`, the key or the certificate is malformed.
    pub fn create_http_builder(&self, url: &str) -> Result<ClientBuilder> {
        #[expect(
            deprecated,
            reason = "ring is small and builds everywhere; it lacks post-quantum key exchange"
        )]
        let provider = rustls::crypto::ring::default_provider();
        // An error means that a provider is installed already.
        provider.install_default().ok();
        let mut headers = HeaderMap::new();
        if let Some(authorization) = self.get_authorization()? {
            let mut value = HeaderValue::from_bytes(authorization.as_bytes())
                .expect("gRPC metadata is a valid header value");
            value.set_sensitive(true);
            headers.insert(AUTHORIZATION, value);
        }
        let builder = ClientBuilder::new()
            .no_proxy()
            .dns_resolver(SharedResolver)
            .default_headers(headers);
        match (url.split_once("://"), &self.ca_certificate_pem) {
            // Plain HTTP must work on a machine without a trust store.
            (Some(("http", _)), _) => Ok(builder.tls_certs_only([])),
            (Some(("https", _)), None) => Ok(builder),
            (Some(("https", _)), Some(pem)) => Certificate::from_pem_bundle(pem)
                .map(|certificates| builder.tls_certs_only(certificates))
                .map_err(|error| {
                    Error::invalid_argument(format!("cannot configure TLS for {url}: {error}"))
                }),
            _ => Err(Error::invalid_argument(format!(
                "a URL must start with http:// or https://, got {}",
                quote(url)
            ))),
        }
    }
}
