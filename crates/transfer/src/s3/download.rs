//! Streams an object through a pipe, with a bounded number of ranges in memory.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::JoinHandle;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};

use super::{RUNTIME, S3Object, run_requests};

const RANGE_BYTES: u64 = 4 << 20;
const MAX_PENDING_RANGES: usize = 6;

impl S3Object {
    /// Returns a pipe with the object's bytes, and the thread that fills it. That ends with an error
    /// if the pipe ends early. Each range is a request of its own, so the reader may pause for any time.
    pub fn start_download(self) -> Result<(File, JoinHandle<Result<()>>)> {
        let metadata = run_requests(self.fetch_metadata())?.context("the object does not exist")?;
        let (reader, mut writer) = io::pipe()?;
        let (size_bytes, retrier) = (metadata.size, self.create_retrier());
        let context = Arc::new((self, metadata, retrier));
        let download = move || {
            let spawn_request = |start: u64| {
                let context = Arc::clone(&context);
                RUNTIME.spawn(async move {
                    let (object, metadata, retrier) = &*context;
                    let range = start..size_bytes.min(start + RANGE_BYTES);
                    object.fetch_range(metadata, range, retrier).await
                })
            };
            let mut starts = (0..size_bytes).step_by(RANGE_BYTES as usize);
            // A reader of only the header causes a single request.
            let first_range = stream::iter(starts.next()).then(spawn_request);
            let later_ranges = stream::iter(starts).map(spawn_request);
            let mut ranges = first_range.chain(later_ranges.buffered(MAX_PENDING_RANGES));
            while let Some(bytes) = run_requests(async { ranges.next().await.transpose() })? {
                if writer.write_all(&bytes?).is_err() {
                    // The reader needs no more.
                    break;
                }
            }
            Ok(())
        };
        Ok((OwnedFd::from(reader).into(), std::thread::spawn(download)))
    }
}
