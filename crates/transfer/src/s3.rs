//! One object in S3 or a compatible store, with a blocking interface.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::path::Path as ObjectPath;
use object_store::{ClientConfigKey, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;

const URL_PREFIX: &str = "s3://";
/// The library's default of 30 s is too short for a large part on a slow link.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(900);
const RANGE_BYTES: u64 = 4 << 20;
const MAX_PENDING_RANGES: usize = 6;

/// Each of these selects a source of credentials.
const CREDENTIAL_KEYS: [AmazonS3ConfigKey; 5] = [
    AmazonS3ConfigKey::AccessKeyId,
    AmazonS3ConfigKey::WebIdentityTokenFile,
    AmazonS3ConfigKey::ContainerCredentialsRelativeUri,
    AmazonS3ConfigKey::ContainerCredentialsFullUri,
    AmazonS3ConfigKey::MetadataEndpoint,
];

/// Without credentials the library would ask the instance metadata address, and retry for minutes.
fn check_credentials(builder: &AmazonS3Builder) -> Result<()> {
    ensure!(
        CREDENTIAL_KEYS
            .iter()
            .any(|key| builder.get_config_value(key).is_some()),
        "S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or for the role of \
         an EC2 instance AWS_METADATA_ENDPOINT"
    );
    Ok(())
}

pub(crate) struct S3Object {
    pub store: AmazonS3,
    pub path: ObjectPath,
    pub runtime: Arc<Runtime>,
}

impl S3Object {
    /// Returns `None` unless `location` is an `s3://` URL. The `AWS_` variables select the store.
    pub fn from_location(location: &Path) -> Result<Option<Self>> {
        let Some(suffix) = location
            .to_str()
            .and_then(|url| url.strip_prefix(URL_PREFIX))
        else {
            return Ok(None);
        };
        let (bucket, key) = suffix
            .split_once('/')
            .filter(|(bucket, key)| !(bucket.is_empty() || key.is_empty() || key.ends_with('/')))
            .with_context(|| {
                format!("{} must have the form s3://BUCKET/KEY", location.display())
            })?;
        let mut builder = AmazonS3Builder::from_env().with_bucket_name(bucket);
        check_credentials(&builder)?;
        let is_plaintext = [AmazonS3ConfigKey::Endpoint, AmazonS3ConfigKey::S3Endpoint]
            .iter()
            .filter_map(|key| builder.get_config_value(key))
            .any(|url| url.starts_with("http://"));
        if is_plaintext {
            builder = builder.with_allow_http(true);
        }
        if std::env::var_os("AWS_TIMEOUT").is_none() {
            let key = AmazonS3ConfigKey::Client(ClientConfigKey::Timeout);
            builder = builder.with_config(key, format!("{}s", REQUEST_TIMEOUT.as_secs()));
        }
        #[expect(deprecated, reason = "the server uses the same provider")]
        rustls::crypto::ring::default_provider()
            .install_default()
            .ok();
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        Ok(Some(Self {
            store: builder.build()?,
            path: ObjectPath::parse(key)?,
            runtime: Arc::new(runtime.worker_threads(4).enable_all().build()?),
        }))
    }

    /// Returns the metadata of the object, unless it is absent.
    pub fn fetch_metadata(&self) -> Result<Option<ObjectMeta>> {
        ignore_absence(self.runtime.block_on(self.store.head(&self.path)))
    }

    /// Returns a pipe with the object's bytes, and the thread that fills it. That ends with an error
    /// if the pipe ends early. Each range is a request of its own, so the reader may pause for any time.
    pub fn start_download(self) -> Result<(File, JoinHandle<Result<()>>)> {
        let metadata = self
            .fetch_metadata()?
            .context("the object does not exist")?;
        let (reader, mut writer) = io::pipe()?;
        let download = move || {
            let fetch_range = |start: u64| {
                let options = GetOptions {
                    range: Some((start..metadata.size.min(start + RANGE_BYTES)).into()),
                    if_match: metadata.e_tag.clone(),
                    ..GetOptions::default()
                };
                let (store, path) = (self.store.clone(), self.path.clone());
                self.runtime
                    .spawn(async move { store.get_opts(&path, options).await?.bytes().await })
            };
            let starts = (0..metadata.size).step_by(RANGE_BYTES as usize);
            let mut ranges = stream::iter(starts)
                .map(fetch_range)
                .buffered(MAX_PENDING_RANGES);
            while let Some(bytes) = self.runtime.block_on(ranges.next()) {
                if writer.write_all(&bytes??).is_err() {
                    // The reader needs no more.
                    break;
                }
            }
            Ok(())
        };
        Ok((OwnedFd::from(reader).into(), std::thread::spawn(download)))
    }
}

/// Returns `None` for the error of an absent object.
pub(crate) fn ignore_absence<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => Ok(Some(result?)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_must_be_configured() {
        let error = check_credentials(&AmazonS3Builder::new()).unwrap_err();
        assert!(error.to_string().contains("AWS_ACCESS_KEY_ID"), "{error}");
        check_credentials(&AmazonS3Builder::new().with_access_key_id("id")).unwrap();
    }
}
