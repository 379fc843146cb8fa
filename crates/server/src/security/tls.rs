//! TLS for client connections. New connections get the certificate that the files have now.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};
use tokio_util::task::AbortOnDropHandle;

use super::expiry::monitor_expiry;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Certificates = Vec<CertificateDer<'static>>;

/// The PEM files of a node's TLS identity.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The node's certificate, followed by any intermediate certificates.
    pub certificate: PathBuf,
    /// The certificate's private key.
    pub private_key: PathBuf,
}

impl TlsFiles {
    /// Returns the current acceptor, and a task that replaces it when the files change and logs the
    /// expiry of its certificates.
    pub(crate) fn follow_files(
        &self,
    ) -> anyhow::Result<(watch::Receiver<TlsAcceptor>, AbortOnDropHandle<()>)> {
        let (acceptor, mut certificates) = self.load_acceptor()?;
        let ((sender, receiver), files) = (watch::channel(acceptor), self.clone());
        let follow = async move {
            loop {
                let (acceptor, replacement) = tokio::select! {
                    () = monitor_expiry(files.certificate.clone(), certificates.clone()) => continue,
                    loaded = files.wait_for_change(&certificates) => loaded,
                };
                sender.send_replace(acceptor);
                certificates = replacement;
                tracing::info!(path = ?files.certificate, "loaded a new TLS certificate");
            }
        };
        Ok((receiver, AbortOnDropHandle::new(tokio::spawn(follow))))
    }

    /// Returns once the files have other certificates than `current`, and their key.
    async fn wait_for_change(&self, current: &Certificates) -> (TlsAcceptor, Certificates) {
        let mut failure_count = 0;
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let files = self.clone();
            let result = tokio::task::spawn_blocking(move || files.load_acceptor()).await;
            match result.unwrap_or_else(|error| Err(error.into())) {
                Ok(loaded) if loaded.1 != *current => return loaded,
                Ok(_) => failure_count = 0,
                Err(error) => {
                    failure_count += 1;
                    // One failure may fall between the replacements of the two files.
                    if failure_count == 2 {
                        tracing::error!(
                            error = format!("{error:#}"),
                            "keeping the present TLS certificate"
                        );
                    }
                }
            }
        }
    }

    fn load_acceptor(&self) -> anyhow::Result<(TlsAcceptor, Certificates)> {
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
        Ok((TlsAcceptor::from(Arc::new(config)), certificates))
    }
}
