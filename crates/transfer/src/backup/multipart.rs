//! Writes a backup to S3 as one multipart upload, whose parts have one size.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use object_store::multipart::{MultipartStore, PartId};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use super::ResumeState;
use super::sink::{STATE_SUFFIX, Sink, VERSIONS_SUFFIX, parse_state};
use crate::progress::print_message;
use crate::s3::{
    RUNTIME, Retrier, S3Object, convert_error, find_response, run_cleanup, run_requests,
};

/// The limit of S3.
const MAX_PART_COUNT: usize = 10_000;
const MIN_PART_BYTES: usize = 8 << 20;
/// Limits a backup to 3.3 TB.
const MAX_PART_BYTES: usize = 320 << 20;
const MAX_PENDING_PARTS: usize = 8;
const MAX_PENDING_BYTES: usize = 2 * MAX_PART_BYTES;
/// Saving the state waits for the pending parts, so a large backup does it only this often.
const PARTS_PER_SAVE: u64 = 32;
/// The end frame of a backup, whose checksum covers all of it.
const TRAILER_BYTES: usize = 8;

/// A store can take minutes to join the parts, and may continue after the request has timed out.
const COMPLETION_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const COMPLETION_POLL_TIMEOUT: Duration = Duration::from_secs(300);
const COMPLETION_POLL_INTERVAL: Duration = Duration::from_secs(1);

const EXISTS_MESSAGE: &str = "the object exists; pass --overwrite to replace it";
const UNKNOWN_OUTCOME_MESSAGE: &str =
    "the upload may have been completed; `tidegate restore --dry-run` shows the object's watermark";

/// The store no longer has the parts of an upload, whose state for `--resume` has been deleted.
#[derive(Debug, thiserror::Error)]
#[error("the upload has been aborted, or another backup has continued it")]
pub(super) struct LostUpload;

/// The part of a [`ResumeState`] that only S3 uses.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct UploadState {
    upload_id: String,
    part_ids: Vec<String>,
    /// Absent until the first header, and in a state of release 0.4.
    part_bytes: Option<usize>,
}

/// Returns the smallest allowed size with which `part_count` parts hold `size_bytes`.
fn compute_part_bytes(size_bytes: u64, part_count: usize) -> usize {
    let part_bytes = size_bytes.div_ceil(part_count.max(1) as u64);
    (part_bytes as usize).clamp(MIN_PART_BYTES, MAX_PART_BYTES)
}

enum Completion {
    Stored,
    Refused(object_store::Error),
    /// The store has accepted the request, but has the object of another command.
    Superseded,
}

/// Dropping it aborts the upload, unless a later command can continue that.
pub(super) struct Upload {
    object: S3Object,
    state: UploadState,
    /// The bytes after the last part. A saved state is followed by them.
    buffer: Vec<u8>,
    /// That of all parts and `buffer`.
    size_bytes: u64,
    /// The last bytes written.
    trailer: Vec<u8>,
    /// Whether the latest write has filled a part, so that `buffer` is small.
    has_filled_part: bool,
    pending_parts: VecDeque<JoinHandle<object_store::Result<PartId>>>,
    part_retrier: Arc<Retrier>,
    /// Present with `--resume`.
    state_object: Option<S3Object>,
    is_overwriting: bool,
    /// Whether an earlier command has started the upload.
    is_continued: bool,
    is_retained: bool,
}

impl Upload {
    /// Also returns the state of an earlier command, whose upload this one continues.
    pub fn open(
        object: S3Object,
        is_overwriting: bool,
        is_resuming: bool,
    ) -> Result<(Self, Option<ResumeState>)> {
        ensure!(
            is_overwriting || run_requests(object.fetch_metadata())?.is_none(),
            EXISTS_MESSAGE
        );
        let state_object = Some(object.append_suffix(STATE_SUFFIX)?).filter(|_| is_resuming);
        let (mut earlier, mut buffer) = (None, Vec::new());
        if let Some(state_object) = &state_object
            && let Some(content) = run_requests(state_object.fetch_content())?
        {
            let mut sections = content.splitn(2, |&byte| byte == b'\n');
            earlier = Some(parse_state(sections.next().unwrap_or_default())?);
            buffer = sections.next().unwrap_or_default().to_vec();
        }
        let state = match &earlier {
            Some(earlier) => earlier.upload.clone(),
            None => {
                let send = || object.store.create_multipart(&object.path);
                let request = async { object.create_retrier().send_request(send).await };
                UploadState {
                    upload_id: run_requests(async { request.await.map_err(convert_error) })?,
                    ..UploadState::default()
                }
            }
        };
        let upload = Self {
            part_retrier: Arc::new(object.create_retrier()),
            object,
            state,
            buffer,
            size_bytes: earlier.as_ref().map_or(0, |state| state.summary.size_bytes),
            trailer: Vec::new(),
            has_filled_part: false,
            pending_parts: VecDeque::new(),
            state_object,
            is_overwriting,
            is_continued: earlier.is_some(),
            is_retained: earlier.is_some(),
        };
        Ok((upload, earlier))
    }

    fn get_part_bytes(&self) -> usize {
        (self.state.part_bytes).expect("a header precedes all other bytes")
    }

    fn count_parts(&self) -> usize {
        self.state.part_ids.len() + self.pending_parts.len()
    }

    /// Starts the upload of `buffer` as the next part.
    fn send_part(&mut self) -> Result<()> {
        let (index, part_bytes) = (self.count_parts(), self.get_part_bytes());
        if index == MAX_PART_COUNT {
            return Err(self.abandon_upload(anyhow!(
                "the backup exceeds {MAX_PART_COUNT} parts of {part_bytes} bytes"
            )));
        }
        self.wait_for_parts(MAX_PENDING_PARTS.min(MAX_PENDING_BYTES / part_bytes) - 1)?;
        let bytes = Bytes::from(std::mem::take(&mut self.buffer));
        let (store, path) = (self.object.store.clone(), self.object.path.clone());
        let (id, retrier) = (self.state.upload_id.clone(), Arc::clone(&self.part_retrier));
        self.pending_parts.push_back(RUNTIME.spawn(async move {
            let send = || store.put_part(&path, &id, index, bytes.clone().into());
            retrier.send_request(send).await
        }));
        Ok(())
    }

    fn wait_for_parts(&mut self, max_pending_count: usize) -> Result<()> {
        while self.pending_parts.len() > max_pending_count {
            let result = run_requests(&mut self.pending_parts[0])?;
            self.pending_parts.pop_front();
            let part = result.map_err(|error| self.handle_refusal(error))?;
            self.state.part_ids.push(part.content_id);
        }
        Ok(())
    }

    /// Abandons the upload if `error` shows that no later command can continue it.
    fn handle_refusal(&mut self, error: object_store::Error) -> anyhow::Error {
        let (status, body) = find_response(&error).unwrap_or_default();
        let has_code = |code| body.contains(&format!("<Code>{code}</Code>"));
        let has_invalid_part = has_code("InvalidPart");
        let is_lost = status == 404 || has_code("NoSuchUpload");
        if status == 412 || has_code("PreconditionFailed") {
            self.abandon_upload(anyhow!(EXISTS_MESSAGE))
        } else if is_lost || (has_invalid_part && self.is_continued) {
            self.abandon_upload(convert_error(error).context(LostUpload))
        } else if has_invalid_part {
            self.abandon_upload(convert_error(error))
        } else {
            convert_error(error)
        }
    }

    /// Returns `cause`.
    fn abandon_upload(&mut self, cause: anyhow::Error) -> anyhow::Error {
        self.is_retained = false;
        self.delete_state();
        cause
    }

    /// A failure does not change the outcome of the backup.
    fn delete_state(&self) {
        if let Some(state_object) = &self.state_object
            && let Err(error) = run_cleanup(async {
                state_object.delete().await?;
                self.object.append_suffix(VERSIONS_SUFFIX)?.delete().await
            })
        {
            let path = &state_object.path;
            print_message(format_args!("cannot delete {path}*: {error:#}"));
        }
    }

    /// Returns whether the object has the size and the checksum of this backup.
    async fn is_stored(&self) -> Result<bool> {
        let metadata = self.object.fetch_metadata().await?;
        let Some(metadata) = metadata.filter(|metadata| metadata.size == self.size_bytes) else {
            return Ok(false);
        };
        let range = self.size_bytes - self.trailer.len() as u64..self.size_bytes;
        let retrier = self.object.create_retrier();
        Ok(self.object.fetch_range(&metadata, range, &retrier).await? == self.trailer)
    }

    /// After an error the outcome is unknown.
    async fn complete_upload(&self, is_conditional: bool) -> Result<Completion> {
        let store = match is_conditional {
            true => self.object.create_conditional_store()?,
            false => self.object.store.clone(),
        };
        let mut attempt_count = 0;
        let send = || {
            attempt_count += 1;
            let ids = self.state.part_ids.iter().cloned();
            let parts = ids.map(|content_id| PartId { content_id }).collect();
            store.complete_multipart(&self.object.path, &self.state.upload_id, parts)
        };
        let retrier = self.object.create_retrier();
        let retrier = retrier.with_min_attempt_timeout(COMPLETION_ATTEMPT_TIMEOUT);
        let Err(error) = retrier.send_request(send).await else {
            // Some stores accept the completion of an upload that another command has completed.
            let is_stored = self.state_object.is_none() || self.is_stored().await?;
            return Ok(match is_stored {
                true => Completion::Stored,
                false => Completion::Superseded,
            });
        };
        let status = find_response(&error).map(|(status, _)| status);
        if attempt_count == 1 && status.is_some() {
            return Ok(Completion::Refused(error));
        }
        // An attempt whose response was lost may have completed the upload, or may still do so.
        let deadline = tokio::time::Instant::now() + COMPLETION_POLL_TIMEOUT;
        while !self.is_stored().await? {
            if matches!(status, Some(400 | 412 | 501)) {
                return Ok(Completion::Refused(error));
            }
            if tokio::time::Instant::now() >= deadline {
                return Err(convert_error(error));
            }
            tokio::time::sleep(COMPLETION_POLL_INTERVAL).await;
        }
        Ok(Completion::Stored)
    }
}

impl Sink for Upload {
    fn announce_size(&mut self, max_size_bytes: u64) {
        let part_count = MAX_PART_COUNT - self.count_parts();
        let part_bytes = compute_part_bytes(max_size_bytes, part_count);
        self.state.part_bytes.get_or_insert(part_bytes);
    }

    fn write_chunk(&mut self, mut chunk: &[u8]) -> Result<()> {
        self.size_bytes += chunk.len() as u64;
        self.trailer = chunk[chunk.len().saturating_sub(TRAILER_BYTES)..].to_vec();
        self.has_filled_part = false;
        let part_bytes = self.get_part_bytes();
        while !chunk.is_empty() {
            if self.buffer.len() == part_bytes {
                self.send_part()?;
                self.has_filled_part = true;
            }
            let free_bytes = part_bytes - self.buffer.len();
            let (head, rest) = chunk.split_at(chunk.len().min(free_bytes));
            self.buffer.reserve_exact(free_bytes);
            self.buffer.extend_from_slice(head);
            chunk = rest;
        }
        Ok(())
    }

    fn get_max_save_interval_bytes(&self) -> Option<u64> {
        let part_bytes = self.get_part_bytes() as u64;
        self.has_filled_part.then_some(PARTS_PER_SAVE * part_bytes)
    }

    fn save_state(&mut self, state: &mut ResumeState) -> Result<()> {
        let Some(state_object) = self.state_object.clone() else {
            return Ok(());
        };
        self.wait_for_parts(0)?;
        state.upload = self.state.clone();
        self.is_retained = true;
        let mut content = serde_json::to_vec(state)?;
        if !state.has_suspect_rows {
            content.push(b'\n');
            content.extend_from_slice(&self.buffer);
        }
        run_requests(state_object.write_content(content.into()))
    }

    fn commit(mut self: Box<Self>) -> Result<()> {
        self.send_part()?;
        self.wait_for_parts(0)?;
        let mut is_conditional = !self.is_overwriting;
        // Some stores ignore the condition of a completion, and others refuse it.
        if is_conditional && run_requests(self.object.fetch_metadata())?.is_some() {
            return Err(self.abandon_upload(anyhow!(EXISTS_MESSAGE)));
        }
        loop {
            let completion = run_requests(self.complete_upload(is_conditional));
            match completion.context(UNKNOWN_OUTCOME_MESSAGE)? {
                Completion::Stored => break,
                Completion::Superseded => return Err(self.abandon_upload(LostUpload.into())),
                Completion::Refused(error)
                    if is_conditional && matches!(find_response(&error), Some((501, _))) =>
                {
                    is_conditional = false;
                }
                Completion::Refused(error) => return Err(self.handle_refusal(error)),
            }
        }
        self.is_retained = true;
        self.delete_state();
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        self.pending_parts.iter().for_each(JoinHandle::abort);
        if !self.is_retained {
            let (object, id) = (&self.object, &self.state.upload_id);
            let send = || object.store.abort_multipart(&object.path, id);
            // After a failure the parts stay until a lifecycle rule of the bucket removes them.
            run_cleanup(async { Ok(object.create_retrier().send_request(send).await?) }).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
    use tidegate_proto::{DumpHeader, DumpedCollection};

    use super::super::output::compute_max_backup_bytes;
    use super::*;

    #[test]
    fn parts_hold_rows_of_any_size_up_to_the_largest_backup() {
        for row_count in [0, 100_000, 1_000_000, 30_000_000, 200_000_000] {
            let header = DumpHeader {
                collections: vec![DumpedCollection {
                    dimension: 768,
                    row_count,
                    ..DumpedCollection::default()
                }],
                ..DumpHeader::default()
            };
            let part_bytes = compute_part_bytes(compute_max_backup_bytes(&header), MAX_PART_COUNT);
            let size_bytes = row_count as usize * (4 * 768 + MAX_ATTRIBUTES_BYTES);
            assert!(part_bytes * MAX_PART_COUNT >= size_bytes.min(3_300_000_000_000));
            assert_eq!(part_bytes == MIN_PART_BYTES, row_count <= 100_000);
        }
    }
}
