//! Mutual TLS 1.3 from one shared secret, with no certificates to manage.
//!
//! Every node derives the same Ed25519 key pair from the secret and presents the public key as a
//! raw key (RFC 7250). A peer is accepted if it proves that it has the private key. Session keys
//! come from an ephemeral exchange, so learning the secret does not reveal recorded traffic.

use std::io;
use std::net::Ipv4Addr;
use std::num::NonZeroU32;
use std::sync::Arc;

use ring::pbkdf2;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig,
    SignatureScheme,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};

use crate::config::ClusterSecret;
use crate::host::Socket;

/// The PKCS #8 encoding of an Ed25519 private key, up to its 32-byte seed (RFC 8410).
const PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];
const KEY_SALT: &[u8] = b"tidegate peer key 1";
/// Anyone who can connect sees the public key and can test guesses of the secret against it.
const KEY_ITERATIONS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

pub(crate) struct PeerTls {
    connector: TlsConnector,
    acceptor: TlsAcceptor,
}

impl PeerTls {
    pub(crate) fn new(secret: &ClusterSecret) -> Result<Self, rustls::Error> {
        // rustls deprecates ring for lacking post-quantum key exchange; the alternative needs cmake.
        #[allow(deprecated)]
        let mut provider = rustls::crypto::ring::default_provider();
        // The leader encrypts every write once for each follower, and AES-128 is the cheapest.
        provider
            .cipher_suites
            .retain(|suite| suite.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
        let provider = Arc::new(provider);

        let mut seed = [0; 32];
        let algorithm = pbkdf2::PBKDF2_HMAC_SHA256;
        pbkdf2::derive(
            algorithm,
            KEY_ITERATIONS,
            KEY_SALT,
            secret.as_bytes(),
            &mut seed,
        );
        let private_key = PrivatePkcs8KeyDer::from([&PKCS8_PREFIX[..], &seed].concat());
        let signing_key = provider.key_provider.load_private_key(private_key.into())?;
        let public_key = signing_key
            .public_key()
            .ok_or(rustls::InconsistentKeys::Unknown)?
            .to_vec();
        let key = Arc::new(CertifiedKey::new(
            vec![public_key.clone().into()],
            signing_key,
        ));
        let verifier = Arc::new(ClusterKeyVerifier {
            public_key,
            algorithms: provider.signature_verification_algorithms,
        });

        let versions = [&rustls::version::TLS13];
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&versions)?
            .dangerous()
            .with_custom_certificate_verifier(verifier.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                key.clone(),
            )));
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&versions)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(key)));
        server.send_tls13_tickets = 0;
        Ok(Self {
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
        })
    }

    pub(super) async fn connect(
        &self,
        stream: Box<dyn Socket>,
    ) -> io::Result<client::TlsStream<Box<dyn Socket>>> {
        // The key identifies the cluster, so the name is not used; an address is not sent.
        let name = ServerName::from(Ipv4Addr::UNSPECIFIED);
        self.connector.connect(name, stream).await
    }

    pub(super) async fn accept(
        &self,
        stream: Box<dyn Socket>,
    ) -> io::Result<server::TlsStream<Box<dyn Socket>>> {
        self.acceptor.accept(stream).await
    }
}

/// Accepts only the cluster's own public key.
#[derive(Debug)]
struct ClusterKeyVerifier {
    public_key: Vec<u8>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl ClusterKeyVerifier {
    fn verify_key(&self, presented_key: &CertificateDer<'_>) -> Result<(), rustls::Error> {
        if presented_key[..] != self.public_key {
            return Err(CertificateError::UnknownIssuer.into());
        }
        Ok(())
    }
}

/// The methods that rustls's two verifier traits have in common.
macro_rules! implement_signature_methods {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            let key = self.public_key[..].into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for ClusterKeyVerifier {
    fn verify_server_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.verify_key(presented_key)?;
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_methods!();
}

impl ClientCertVerifier for ClusterKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        presented_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        self.verify_key(presented_key)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_methods!();
}
