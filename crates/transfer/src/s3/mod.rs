//! One object in S3 or a compatible store.
//!
//! Every request goes through a [`Retrier`], and every wait for one ends at a signal. See
//! `journal/decisions/rows/s3-transfers.md`.

mod configuration;
mod download;
mod retry;

use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path as ObjectPath;
use object_store::{GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt};
use tokio::runtime::Runtime;

use self::configuration::{create_builder, read_client_options};
pub(crate) use self::retry::{Retrier, find_response};
use crate::signals::run_until_interrupt;

const URL_PREFIX: &str = "s3://";
/// Bounds a request whose failure only leaves garbage in the bucket, with its retries.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs the requests for all objects.
pub(crate) static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(4).enable_all().build();
    runtime.expect("the threads for S3 requests can be started")
});

/// Blocks until `requests` have ended or a signal has arrived.
pub(crate) fn run_requests<T, E>(requests: impl Future<Output = Result<T, E>>) -> Result<T>
where
    anyhow::Error: From<E>,
{
    Ok(RUNTIME.block_on(run_until_interrupt(requests))??)
}

/// Blocks for at most [`CLEANUP_TIMEOUT`], also after a signal.
pub(crate) fn run_cleanup(requests: impl Future<Output = Result<()>>) -> Result<()> {
    RUNTIME.block_on(async { tokio::time::timeout(CLEANUP_TIMEOUT, requests).await })?
}

pub(crate) fn is_s3_url(location: &Path) -> bool {
    (location.to_str()).is_some_and(|url| url.starts_with(URL_PREFIX))
}

#[derive(Clone)]
pub(crate) struct S3Object {
    pub store: AmazonS3,
    pub path: ObjectPath,
    /// Whether failed attempts are printed to standard error.
    pub reports_retries: bool,
    builder: AmazonS3Builder,
}

impl S3Object {
    /// Sends no request. The `AWS_` variables select the store.
    pub fn from_url(url: &Path) -> Result<Self> {
        let (bucket, key) = (url.to_str())
            .and_then(|url| url.strip_prefix(URL_PREFIX)?.split_once('/'))
            .filter(|(bucket, key)| !(bucket.is_empty() || key.is_empty() || key.ends_with('/')))
            .with_context(|| format!("{} must have the form s3://BUCKET/KEY", url.display()))?;
        let builder = create_builder(bucket)?;
        Ok(Self {
            store: builder.clone().build()?,
            path: ObjectPath::parse(key)?,
            reports_retries: true,
            builder,
        })
    }

    /// Returns the object whose key is that of this one followed by `suffix`.
    pub fn append_suffix(&self, suffix: &str) -> Result<Self> {
        Ok(Self {
            path: ObjectPath::parse(format!("{}{suffix}", self.path))?,
            ..self.clone()
        })
    }

    /// Returns a client whose requests have `If-None-Match: *`. The library has no other way to
    /// complete a multipart upload only if the object is absent.
    pub fn create_conditional_store(&self) -> Result<AmazonS3> {
        let header = (reqwest::header::IF_NONE_MATCH, "*".parse()?);
        let options =
            read_client_options(&self.builder).with_default_headers([header].into_iter().collect());
        let builder = self.builder.clone().with_client_options(options);
        let credentials = self.store.credentials().clone();
        Ok(builder.with_credentials(credentials).build()?)
    }

    pub fn create_retrier(&self) -> Retrier {
        Retrier::new(self.reports_retries)
    }

    /// Returns the metadata of the object, unless it is absent.
    pub async fn fetch_metadata(&self) -> Result<Option<ObjectMeta>> {
        let send = || self.store.head(&self.path);
        ignore_absence(self.create_retrier().send_request(send).await)
    }

    /// Returns the content of the object, unless it is absent.
    pub async fn fetch_content(&self) -> Result<Option<Bytes>> {
        let send = || async { self.store.get(&self.path).await?.bytes().await };
        ignore_absence(self.create_retrier().send_request(send).await)
    }

    /// Fails unless the object is still the one that `metadata` describes.
    pub async fn fetch_range(
        &self,
        metadata: &ObjectMeta,
        range: Range<u64>,
        retrier: &Retrier,
    ) -> Result<Bytes> {
        let send = || async {
            let options = GetOptions {
                range: Some(range.clone().into()),
                if_match: metadata.e_tag.clone(),
                ..GetOptions::default()
            };
            let response = self.store.get_opts(&self.path, options).await?;
            response.bytes().await
        };
        match retrier.send_request(send).await {
            Err(error @ object_store::Error::Precondition { .. }) => {
                Err(convert_error(error).context("the object has been replaced"))
            }
            result => result.map_err(convert_error),
        }
    }

    pub async fn write_content(&self, content: Bytes) -> Result<()> {
        let send = || self.store.put(&self.path, content.clone().into());
        let result = self.create_retrier().send_request(send).await;
        result.map(drop).map_err(convert_error)
    }

    pub async fn delete(&self) -> Result<()> {
        let send = || self.store.delete(&self.path);
        ignore_absence(self.create_retrier().send_request(send).await).map(drop)
    }
}

/// Drops the sources of `error`, because its own text already has the store's response.
pub(crate) fn convert_error(error: object_store::Error) -> anyhow::Error {
    anyhow::Error::msg(retry::describe_error(&error))
}

/// Returns `None` for the error of an absent object.
fn ignore_absence<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(convert_error),
    }
}
