//! TLS for client connections.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_util::task::AbortOnDropHandle;

use super::expiry::monitor_expiry;

/// The PEM files of a node's TLS identity.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The node's certificate, followed by any intermediate certificates.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub private_key: PathBuf,
}

impl TlsFiles {
    /// Returns the acceptor, and a task that logs the expiry of its certificates.
    pub(crate) fn load_acceptor(&self) -> anyhow::Result<(TlsAcceptor, AbortOnDropHandle<()>)> {
        let certificates = CertificateDer::pem_file_iter(&self.certificate)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(|| format!("cannot read the TLS certificate {:?}", self.certificate))?;
        let private_key = PrivateKeyDer::from_pem_file(&self.private_key)
            .with_context(|| format!("cannot read the TLS private key {:?}", self.private_key))?;
        #[expect(
            deprecated,
            reason = "ring is small and builds everywhere; it lacks post-quantum key exchange"
        )]
        let provider = Arc::new(crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(certificates.clone(), private_key)
            .with_context(|| {
                format!(
                    "{:?} and {:?} are not a certificate and its private key",
                    self.certificate, self.private_key
                )
            })?;
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        let monitor = tokio::spawn(monitor_expiry(self.certificate.clone(), certificates));
        Ok((
            TlsAcceptor::from(Arc::new(config)),
            AbortOnDropHandle::new(monitor),
        ))
    }
}
