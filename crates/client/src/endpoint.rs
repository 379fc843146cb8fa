//! Transport settings: URL, TLS and API key.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tidegate_core::resolver::{connect_to_any, resolve_address};
use tidegate_core::validation::quote;
use tidegate_core::{Error, Result};
use tidegate_proto::StatusRequest;
use tidegate_proto::tidegate_client::TidegateClient;
use tokio::net::TcpStream;
use tonic::body::Body;
use tonic::client::GrpcService;
use tonic::metadata::{AsciiMetadataValue, MetadataMap};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Uri};
use tower::BoxError;

use crate::ClusterBinding;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The resolver of glibc waits 5 s for each silent name server.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// A peer that answers no HTTP/2 ping is disconnected after twice this time.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
const FLOW_CONTROL_WINDOW_BYTES: u32 = 8 << 20;
/// Each HTTP/2 frame is a separate write, and the default of 16 KiB divides a pull's response into many.
const MAX_HTTP2_FRAME_BYTES: u32 = 256 << 10;

/// Settings of a [`Connection`](crate::Connection).
#[derive(Clone)]
pub struct ConnectionOptions {
    /// Sent as `Authorization: Bearer KEY`, without surrounding whitespace such as a key file's newline.
    pub api_key: Option<String>,
    /// The certificate authority of `https` URLs, as PEM. The default is the system's trust store.
    pub ca_certificate_pem: Option<Vec<u8>>,
    /// Minimum interval between frames while the connection is busy, or a quarter of it after a frame
    /// with a write. Zero disables lingering.
    pub linger: Duration,
    /// The cluster whose nodes may get requests. By default, a client or connection keeps to the
    /// cluster that it first finds.
    pub cluster: Option<ClusterBinding>,
    /// Whether a node passes its callers' requests on. Dropping the future of a row read or of a
    /// costly write then also cancels it after it was sent, and such requests share no frames.
    pub is_proxy: bool,
    /// Whether `http` URLs are refused. By default, a client refuses those that it discovers if all
    /// its own URLs are `https`.
    pub requires_tls: Option<bool>,
}

impl Default for ConnectionOptions {
    fn default() -> Self {
        Self {
            api_key: None,
            ca_certificate_pem: None,
            linger: Duration::from_millis(4),
            cluster: None,
            is_proxy: false,
            requires_tls: None,
        }
    }
}

impl fmt::Debug for ConnectionOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ConnectionOptions")
            .field("linger", &self.linger)
            .finish_non_exhaustive()
    }
}

/// The command-line flags for connecting to a secured cluster.
#[derive(Clone, Default, clap::Args)]
pub struct CredentialArgs {
    /// API key of the cluster.
    #[arg(
        long,
        env = "TIDEGATE_API_KEY",
        hide_env_values = true,
        value_name = "KEY"
    )]
    pub api_key: Option<String>,
    /// PEM file of the certificate authority for https URLs [default: the system's trust store].
    #[arg(long, env = "TIDEGATE_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,
}

impl fmt::Debug for CredentialArgs {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("CredentialArgs")
            .field("tls_ca", &self.tls_ca)
            .finish_non_exhaustive()
    }
}

impl CredentialArgs {
    /// Reads the certificate file and returns the connection options.
    pub fn load_options(&self) -> Result<ConnectionOptions> {
        let read_file = |path: &PathBuf| {
            std::fs::read(path).map_err(|error| {
                Error::invalid_argument(format!("cannot read --tls-ca {}: {error}", path.display()))
            })
        };
        Ok(ConnectionOptions {
            api_key: self.api_key.clone(),
            ca_certificate_pem: self.tls_ca.as_ref().map(read_file).transpose()?,
            ..ConnectionOptions::default()
        })
    }
}

impl ConnectionOptions {
    /// Returns the value of the `authorization` metadata entry, if there is an API key.
    pub fn get_authorization(&self) -> Result<Option<AsciiMetadataValue>> {
        let Some(api_key) = &self.api_key else {
            return Ok(None);
        };
        let api_key = api_key.trim_ascii();
        let mut value = AsciiMetadataValue::try_from(format!("Bearer {api_key}"))
            .map_err(|_| Error::invalid_argument("api_key must contain only printable ASCII"))?;
        value.set_sensitive(true);
        Ok(Some(value))
    }

    /// Refuses a `url` that would get the key and the rows in plain text, if TLS is required.
    pub fn check_scheme(&self, url: &str) -> Result<()> {
        if self.requires_tls == Some(true) && !is_tls_url(url) {
            return Err(Error::invalid_argument(format!(
                "{} is not an https URL, and would get the API key in plain text",
                quote(url)
            )));
        }
        Ok(())
    }

    /// Returns the metadata of a call.
    pub(crate) fn build_metadata(&self) -> Result<MetadataMap> {
        let mut metadata = MetadataMap::new();
        if let Some(value) = self.get_authorization()? {
            metadata.insert("authorization", value);
        }
        Ok(metadata)
    }
}

/// Returns whether the scheme of `url` is `https`.
pub fn is_tls_url(url: &str) -> bool {
    url.parse::<Uri>()
        .is_ok_and(|uri| uri.scheme_str() == Some("https"))
}

/// Returns a channel to `url` for unary calls. It connects on first use.
pub fn open_channel(url: &str, options: &ConnectionOptions) -> Result<Channel> {
    let endpoint = build_endpoint(url, options)?;
    Ok(endpoint.connect_with_connector_lazy(tower::service_fn(connect_socket)))
}

/// Returns a connected channel to `url`. It does not reconnect, because that could reach another node.
///
/// # Errors
///
/// `UNAVAILABLE` if the node refuses the connection, does not accept it within 3 s, or is not in
/// `options.cluster`.
pub async fn connect_channel(url: &str, options: &ConnectionOptions) -> Result<Channel> {
    let (endpoint, metadata) = (build_endpoint(url, options)?, options.build_metadata()?);
    let connect = async {
        let channel = connect_endpoint(&endpoint).await?;
        if let Some(cluster) = &options.cluster {
            let reported_id = match cluster.get_cluster_id() {
                Some(_) => fetch_cluster_id(channel.clone(), metadata).await?,
                None => None,
            };
            cluster.check_node(reported_id)?;
        }
        Ok::<_, BoxError>(channel)
    };
    // Unlike `Endpoint::connect_timeout`, this covers the TLS handshake.
    let cause = match tokio::time::timeout(CONNECT_TIMEOUT, connect).await {
        Ok(Ok(channel)) => return Ok(channel),
        Ok(Err(error)) => describe_root_cause(&*error),
        Err(_) => format!("timeout of {CONNECT_TIMEOUT:?}"),
    };
    Err(Error::unavailable(format!(
        "cannot connect to {url}: {cause}"
    )))
}

async fn fetch_cluster_id(channel: Channel, metadata: MetadataMap) -> tonic::Result<Option<u64>> {
    let request = tonic::Request::from_parts(metadata, Default::default(), StatusRequest {});
    let response = create_grpc_client(channel).status(request).await?;
    Ok(response.get_ref().parse_cluster_id())
}

pub(crate) fn create_grpc_client<T>(channel: T) -> TidegateClient<T>
where
    T: GrpcService<Body, ResponseBody = Body>,
{
    TidegateClient::new(channel).max_decoding_message_size(usize::MAX)
}

pub(crate) async fn resolve_host(
    host: String,
) -> std::io::Result<std::vec::IntoIter<std::net::SocketAddr>> {
    // The connector replaces the port.
    Ok(resolve_address(&format!("{host}:0")).await?.into_iter())
}

/// Waits for the name server, whose answer then serves the attempts to connect to `url`. Those report
/// any error.
pub async fn prefetch_address(url: &str) {
    if let Some(host) = url.parse::<Uri>().ok().as_ref().and_then(Uri::host) {
        let _ = tokio::time::timeout(LOOKUP_TIMEOUT, resolve_host(host.to_owned())).await;
    }
}

async fn connect_socket(uri: Uri) -> Result<TokioIo<TcpStream>, BoxError> {
    let host = uri.host().ok_or("the URL has no host")?;
    let default_port = if uri.scheme_str() == Some("https") {
        443
    } else {
        80
    };
    let mut addresses = Vec::from_iter(resolve_host(host.to_owned()).await?);
    for address in &mut addresses {
        address.set_port(uri.port_u16().unwrap_or(default_port));
    }
    let stream = connect_to_any(addresses).await?;
    stream.set_nodelay(true)?;
    tidegate_core::congestion::select_cubic(&stream);
    Ok(TokioIo::new(stream))
}

/// Returns a channel with a single connection, so that all its calls reach the same process.
pub(crate) async fn connect_endpoint(
    endpoint: &Endpoint,
) -> Result<Channel, tonic::transport::Error> {
    let mut has_connected = false;
    let connect_once = tower::service_fn(move |uri| {
        let is_repeat = std::mem::replace(&mut has_connected, true);
        async move {
            if is_repeat {
                return Err("the connection was closed".into());
            }
            connect_socket(uri).await
        }
    });
    endpoint.connect_with_connector(connect_once).await
}

pub(crate) fn build_endpoint(url: &str, options: &ConnectionOptions) -> Result<Endpoint> {
    let endpoint = Endpoint::from_shared(url.to_owned())
        .ok()
        .filter(|endpoint| matches!(endpoint.uri().scheme_str(), Some("http" | "https")))
        .ok_or_else(|| {
            Error::invalid_argument(format!(
                "url must have the form http://HOST:PORT or https://HOST:PORT, got {}",
                quote(url)
            ))
        })?
        .http2_keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_INTERVAL)
        .max_frame_size(MAX_HTTP2_FRAME_BYTES)
        .initial_stream_window_size(FLOW_CONTROL_WINDOW_BYTES)
        .initial_connection_window_size(FLOW_CONTROL_WINDOW_BYTES);
    options.check_scheme(url)?;
    if endpoint.uri().scheme_str() == Some("http") {
        return Ok(endpoint);
    }
    let tls = match &options.ca_certificate_pem {
        Some(pem) => ClientTlsConfig::new().ca_certificate(Certificate::from_pem(pem)),
        None => ClientTlsConfig::new().with_native_roots(),
    };
    endpoint.tls_config(tls).map_err(|error| {
        Error::invalid_argument(format!(
            "cannot configure TLS for {url}: {}",
            describe_root_cause(&error)
        ))
    })
}

/// Returns the innermost cause of `error`. The outer ones only say "transport error".
pub(crate) fn describe_root_cause(mut error: &(dyn std::error::Error + 'static)) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
