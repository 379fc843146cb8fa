//! Logs the expiry of the node's certificates, which only its clients verify.

use std::path::PathBuf;
use std::time::Duration;

use tokio_rustls::rustls::pki_types::CertificateDer;
use x509_parser::parse_x509_certificate;
use x509_parser::time::ASN1Time;

const WARNING_PERIOD: Duration = Duration::from_secs(14 * 24 * 3600);
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

/// Checks `certificates`, which were read from `path`, now, every hour and when one expires.
pub(super) async fn monitor_expiry(path: PathBuf, certificates: Vec<CertificateDer<'static>>) {
    loop {
        let now = ASN1Time::now().timestamp();
        let mut delay = CHECK_INTERVAL;
        for (_, certificate) in certificates
            .iter()
            .flat_map(|der| parse_x509_certificate(der))
        {
            let (subject, validity) = (certificate.subject(), certificate.validity());
            let (not_before, not_after) = (validity.not_before, validity.not_after);
            let Ok(remaining_seconds) = u64::try_from(not_after.timestamp() - now) else {
                tracing::error!(?path, %subject, %not_after, "the TLS certificate has expired");
                continue;
            };
            // `not_after` is inclusive.
            let remaining = Duration::from_secs(remaining_seconds + 1);
            delay = delay.min(remaining);
            if now < not_before.timestamp() {
                tracing::error!(?path, %subject, %not_before, "the TLS certificate is not yet valid");
            } else if remaining < WARNING_PERIOD {
                tracing::warn!(?path, %subject, %not_after, "the TLS certificate expires soon");
            }
        }
        tokio::time::sleep(delay).await;
    }
}
