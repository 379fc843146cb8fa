//! What both ends of a connection do: greeting, framing, envelopes and injected faults.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, TryStreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidegate_core::{BuildVersion, ClusterVersion};
use tidegate_store::exit_on_uninterpretable_entry;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};

use super::message::{Envelope, Greeting, GreetingTrailer, Lane, Message};
use super::no_log::NoLogError;
use crate::branch::Branch;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::faults::LogFaults;
use crate::host::Socket;
use crate::queue::MAX_COMMAND_BYTES;
use crate::space::Resource;

/// Limits connecting, and then the TLS handshake and the greetings.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_FRAME_BYTES: usize = MAX_COMMAND_BYTES + (8 << 20);
const MAX_GREETING_BYTES: u32 = 512;
/// Holds an entry of a busy cluster, so that one system call reads it.
const READ_BUFFER_BYTES: usize = 256 << 10;
/// Queued messages are written together up to this size, and no larger buffer is kept.
const WRITE_BUFFER_BYTES: usize = 2 << 20;
/// Frames that are read ahead while an injected fault holds the first.
const MAX_HELD_FRAMES: usize = 8192;

pub(super) async fn write_greeting(
    socket: &mut dyn Socket,
    context: &Context,
    lane: Lane,
) -> io::Result<()> {
    let greeting = Greeting {
        required_version: context.required_version.get().to_number(),
        replica: context.get_replica(),
        url: context.config.member.url.clone(),
        lane,
    };
    let trailer = GreetingTrailer {
        build: BuildVersion::get_current(),
        cluster_id: context.identity.get_cluster_id(),
        record_id: context.get_record_id(),
    };
    let mut buffer = Vec::new();
    encode_frame(&mut buffer, &(greeting, trailer), 0)?;
    socket.write_all(&buffer).await?;
    socket.flush().await
}

pub(super) async fn read_greeting_frame(socket: &mut dyn Socket) -> io::Result<Vec<u8>> {
    let length = socket.read_u32().await?;
    if length > MAX_GREETING_BYTES {
        return Err(io::Error::other(
            "invalid greeting; either all nodes or none must have the cluster secret",
        ));
    }
    let mut buffer = vec![0; length as usize];
    socket.read_exact(&mut buffer).await?;
    Ok(buffer)
}

/// Returns the greeting, the build and the cluster id of the peer, unless it requires an unsupported version.
pub(super) async fn read_greeting(
    socket: &mut dyn Socket,
    context: &Context,
) -> io::Result<(Greeting, Arc<BuildVersion>, Option<u64>)> {
    let buffer = read_greeting_frame(socket).await?;
    if buffer.is_empty() {
        return Err(io::Error::other(NoLogError));
    }
    let (greeting, rest): (Greeting, _) =
        postcard::take_from_bytes(&buffer).map_err(io::Error::other)?;
    let GreetingTrailer {
        build,
        cluster_id,
        record_id,
    } = match rest {
        [] => GreetingTrailer {
            build: BuildVersion::get_first_release(),
            cluster_id: None,
            record_id: None,
        },
        _ => postcard::from_bytes(rest).map_err(io::Error::other)?,
    };
    if let Err(error) = ClusterVersion::from_number(greeting.required_version) {
        if cluster_id.is_some() && cluster_id == context.identity.get_cluster_id() {
            exit_on_uninterpretable_entry(error);
        }
        return Err(io::Error::other(error));
    }
    let is_other_cluster = cluster_id
        .zip(context.identity.get_cluster_id())
        .is_some_and(|(a, b)| a != b);
    if !is_other_cluster && let Some(record_file) = &context.record_file {
        record_file.revoke_other_records(greeting.replica, record_id)?;
    }
    let may_be_member = context
        .view
        .borrow()
        .get_member(greeting.replica)
        .is_none_or(|member| member.url == greeting.url);
    let is_new_build = may_be_member && {
        let mut peer_builds = context.peer_builds.lock();
        peer_builds.insert(greeting.replica, build.clone()).as_ref() != Some(&build)
    };
    let version = greeting
        .required_version
        .max(context.required_version.get().to_number());
    if !ClusterVersion::accepts_peer(version, build.max_cluster_version) {
        let instruction = ClusterVersion::MIGRATION_INSTRUCTION;
        if is_new_build {
            tracing::warn!(
                peer = greeting.url,
                build.release,
                "refusing a peer: {instruction}"
            );
        }
        return Err(io::Error::new(io::ErrorKind::Unsupported, instruction));
    }
    Ok((greeting, Arc::new(build), cluster_id))
}

/// Returns this node's required version, or an error if `peer_build` does not support it.
pub(super) fn check_peer_build(
    context: &Context,
    peer_build: &BuildVersion,
) -> io::Result<ClusterVersion> {
    let version = context.required_version.get();
    match version.check_node(peer_build.max_cluster_version) {
        Ok(()) => Ok(version),
        Err(error) => Err(io::Error::new(io::ErrorKind::Unsupported, error.message)),
    }
}

/// One end of an established connection.
#[derive(Clone)]
pub(super) struct Link {
    pub(super) context: Arc<Context>,
    pub(super) peer: ReplicaId,
    pub(super) peer_build: Arc<BuildVersion>,
    pub(super) lane: Lane,
    /// Whether the incoming messages are log entries or checkpoint data.
    pub(super) is_receiving_log: bool,
}

impl Link {
    /// Returns the incoming messages, in order. The stream ends when the peer closes.
    pub(super) fn receive<T: Message>(
        &self,
        reader: impl AsyncRead,
    ) -> impl Stream<Item = io::Result<Envelope<T>>> {
        let codec = LengthDelimitedCodec::builder()
            .max_frame_length(MAX_FRAME_BYTES)
            .new_codec();
        FramedRead::with_capacity(reader, codec, READ_BUFFER_BYTES)
            .map(move |frame| {
                let envelope = frame.and_then(|frame| self.decode_envelope(&frame.freeze()));
                let hold = self.hold_incoming();
                async move {
                    hold.await;
                    envelope
                }
            })
            .buffered(MAX_HELD_FRAMES)
            .inspect_ok(|envelope| self.observe(envelope))
    }

    /// Writes the messages from `queue` until it is closed.
    pub(super) async fn send<T: Message>(
        &self,
        writer: impl AsyncWrite,
        mut queue: mpsc::UnboundedReceiver<(u64, T)>,
    ) -> io::Result<()> {
        let mut writer = std::pin::pin!(writer);
        let mut buffer = Vec::new();
        while let Some(first) = queue.recv().await {
            self.wait_while(|faults| faults.blocked_outbound.contains(&self.peer))
                .await;
            let mut next = Some(first);
            let mut payload = Bytes::new();
            while let Some((id, mut body)) = next.take() {
                payload = body
                    .get_payload_mut()
                    .map(std::mem::take)
                    .unwrap_or_default();
                let version = check_peer_build(&self.context, &self.peer_build)?;
                let lost_position = body.get_lost_position_mut().and_then(Option::take);
                let checksums = body.get_collection_checksums_mut().and_then(Option::take);
                let has_last_field = lost_position.is_some() || checksums.is_some();
                let branch = body
                    .get_payload_mut()
                    .is_none()
                    .then(|| Branch::get_local(&self.context))
                    .filter(|branch| branch.term_epoch > 0 || has_last_field);
                let envelope = self.wrap(id, body);
                let alarms =
                    Vec::from_iter(envelope.gossip.iter().map(|item| item.report.space_alarm));
                let frame = (envelope, version.to_number(), alarms);
                match (branch, lost_position, checksums) {
                    (Some(branch), _, Some(checksums)) => {
                        encode_frame(&mut buffer, &(frame, branch, checksums), 0)?;
                    }
                    (Some(branch), Some(position), None) => {
                        encode_frame(&mut buffer, &(frame, branch, position), 0)?;
                    }
                    (Some(branch), None, None) => encode_frame(&mut buffer, &(frame, branch), 0)?,
                    (None, ..) => encode_frame(&mut buffer, &frame, payload.len())?,
                }
                if payload.is_empty() && buffer.len() < WRITE_BUFFER_BYTES / 2 {
                    next = queue.try_recv().ok();
                }
            }
            let size_bytes = buffer.len() + payload.len();
            writer
                .write_all_buf(&mut Buf::chain(&buffer[..], payload))
                .await?;
            writer.flush().await?;
            self.context
                .sent_bytes
                .fetch_add(size_bytes as u64, Ordering::Relaxed);
            buffer.clear();
            buffer.shrink_to(WRITE_BUFFER_BYTES);
        }
        Ok(())
    }

    /// Returns whether `envelope` comes from a member of this node's cluster.
    pub(super) fn is_from_own_cluster<T>(&self, envelope: &Envelope<T>) -> bool {
        envelope.cluster_id.is_some()
            && envelope.cluster_id == self.context.identity.get_cluster_id()
    }

    /// Returns whether `envelope` must be refused because of its sender's branch.
    pub(super) fn is_from_other_branch<T: Message>(&self, envelope: &Envelope<T>) -> bool {
        !envelope.body.may_cross_branches()
            && envelope
                .branch
                .as_ref()
                .is_some_and(|branch| branch.conflicts_with(&Branch::get_local(&self.context)))
    }

    /// Decodes an envelope and adopts the sender's required version, which follows it with the space
    /// alarm of each gossip item. The payload ends the frame, or else, after epoch 0, the sender's branch.
    /// A description with a lost position has a branch in any epoch, and ends with that position. The
    /// same holds for a report with the checksums of collections.
    fn decode_envelope<T: Message>(&self, frame: &Bytes) -> io::Result<Envelope<T>> {
        check_peer_build(&self.context, &self.peer_build)?;
        let (mut envelope, rest): (Envelope<T>, _) =
            postcard::take_from_bytes(frame).map_err(io::Error::other)?;
        // A node without a cluster may join the sender's before it uses the description.
        if let Some(position) = envelope.body.get_lost_position_mut() {
            *position = decode_last_field(rest);
        }
        if let Some(checksums) = envelope.body.get_collection_checksums_mut() {
            *checksums = decode_last_field(rest);
        }
        if self.is_from_own_cluster(&envelope) {
            let ((number, alarms), rest): ((_, Vec<_>), _) =
                postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            if let Some(payload) = envelope.body.get_payload_mut() {
                *payload = frame.slice_ref(rest);
            } else if !rest.is_empty() {
                envelope.branch = Some(postcard::from_bytes(rest).map_err(io::Error::other)?);
            }
            for (item, alarm) in envelope.gossip.iter_mut().zip(alarms) {
                item.report.space_alarm = alarm;
            }
            let version = ClusterVersion::from_number(number)
                .unwrap_or_else(|error| exit_on_uninterpretable_entry(error));
            self.context.required_version.raise(version)?;
        }
        if let (None, Some(epoch @ 1..)) = (&envelope.branch, envelope.body.get_term_epoch()) {
            envelope.branch = Some(Branch::from_epoch(epoch));
        }
        Ok(envelope)
    }

    fn wrap<T>(&self, id: u64, body: T) -> Envelope<T> {
        Envelope {
            id,
            cluster_id: self.context.identity.get_cluster_id(),
            clock_ms: self.context.clock.read_local_ms(),
            gossip: match self.lane {
                Lane::Control => self.context.gossip.export(),
                _ => Vec::new(),
            },
            body,
            branch: None,
        }
    }

    fn observe<T>(&self, envelope: &Envelope<T>) {
        if self.lane == Lane::Control && self.is_from_own_cluster(envelope) {
            self.context.clock.record_peer(self.peer, envelope.clock_ms);
            self.context.gossip.import(&envelope.gossip);
        }
    }

    /// Returns a future that waits out the faults of a frame that has just arrived.
    fn hold_incoming(&self) -> impl Future<Output = ()> {
        let delay = {
            let faults = self.context.faults.borrow();
            match self.is_receiving_log {
                true => faults.peer_delay + faults.log_delivery_delay,
                false => faults.peer_delay,
            }
        };
        let due = (!delay.is_zero()).then(|| Instant::now() + delay);
        async move {
            if let Some(due) = due {
                tokio::time::sleep_until(due).await;
            }
            self.wait_while(|faults| faults.blocked_inbound.contains(&self.peer))
                .await;
        }
    }

    async fn wait_while(&self, is_blocked: impl Fn(&LogFaults) -> bool) {
        if is_blocked(&self.context.faults.borrow()) {
            let mut faults = self.context.faults.subscribe();
            // The context holds the sender, so the wait cannot fail.
            let _ = faults.wait_for(|faults| !is_blocked(faults)).await;
        }
    }
}

/// Returns the field after the branch in `trailer`, the bytes after an envelope, or `None` if they end before it.
fn decode_last_field<T: DeserializeOwned>(trailer: &[u8]) -> Option<T> {
    let (_version, _alarms, _branch, field): (u32, Vec<Option<Resource>>, Branch, _) =
        postcard::from_bytes(trailer).ok()?;
    Some(field)
}

/// Appends a frame, except for the `payload_bytes` that the caller sends after it.
fn encode_frame(
    buffer: &mut Vec<u8>,
    message: &impl Serialize,
    payload_bytes: usize,
) -> io::Result<()> {
    let start = buffer.len();
    buffer.extend([0; LENGTH_BYTES]);
    postcard::to_io(message, &mut *buffer).map_err(io::Error::other)?;
    let length = (buffer.len() - start - LENGTH_BYTES + payload_bytes) as u32;
    buffer[start..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rejoin::LogPosition;

    #[test]
    fn the_trailer_of_an_older_build_has_no_lost_position() {
        let (version, alarms) = (4_u32, vec![None::<Resource>; 3]);
        let mut trailer = postcard::to_stdvec(&(version, alarms)).unwrap();
        assert_eq!(decode_last_field::<LogPosition>(&trailer), None);
        trailer.extend(postcard::to_stdvec(&Branch::from_epoch(7)).unwrap());
        assert_eq!(decode_last_field::<LogPosition>(&trailer), None);
        let position = LogPosition { term: 2, index: 9 };
        trailer.extend(postcard::to_stdvec(&position).unwrap());
        assert_eq!(decode_last_field(&trailer), Some(position));
    }
}
