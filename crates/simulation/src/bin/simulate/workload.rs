//! Sessions that write through one replica and read through another.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::seq::IndexedRandom;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{
    ClusterTerm, CollectionSettings, Command, Error, ErrorCode, Metric, Result, SessionToken,
    Timestamp,
};
use tidegate_log::ReplicaId;
use tidegate_proto::{Consistency, OnLag, ReadOptions};
use tokio::time::sleep;

use crate::cluster::{BASE_CLOCK_OFFSET_MS, Cluster, Nodes, get_time};
use crate::faults::get_damaged_canary_id;
use crate::history::{
    COLLECTION, History, KEY_COUNT, ReadRecord, WriteOutcome, WriteRecord, get_key_id,
    get_marker_id,
};
use crate::node::call_node;

/// A row that no session reads. It is the one that gets damaged.
pub const CANARY_ID: &str = "canary-zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz";
const SESSION_COUNT: usize = 8;
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_WRITE_ATTEMPTS: usize = 3;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Founding,
    Running,
    Stopping,
    Stopped,
}

/// Controls the sessions.
#[derive(Clone, Default)]
pub struct Workload(Rc<Cell<Phase>>);

impl Workload {
    pub fn has_started(&self) -> bool {
        self.0.get() != Phase::Founding
    }

    pub fn stop(&self) {
        self.0.set(Phase::Stopping);
    }

    pub fn has_stopped(&self) -> bool {
        self.0.get() == Phase::Stopped
    }
}

/// Founds the cluster, creates the collection and runs the sessions.
pub fn start_workload(
    cluster: &mut Cluster,
    history: Rc<RefCell<History>>,
    founder_count: u32,
) -> Workload {
    let (workload, nodes) = (Workload::default(), cluster.nodes.clone());
    let phase = workload.0.clone();
    cluster.simulation.client("sessions", async move {
        sleep(Duration::from_millis(10)).await;
        let mut urls = nodes.list_urls();
        urls.truncate(founder_count as usize);
        call_node(&nodes, 0, async |node| node.log.found_cluster(urls).await).await?;
        let operation = Operation::from_settings(CollectionSettings::new(1, Metric::L2));
        let command = Command {
            request_id: None,
            collection: COLLECTION,
            operation,
        };
        propose_command(&nodes, 0, command.encode()).await?;
        let (token_timestamp, token_term) =
            propose_command(&nodes, 0, encode_canary_write()).await?;

        phase.set(Phase::Running);
        let run_session = async |_| {
            let mut session = Session {
                nodes: &nodes,
                history: &history,
                token_timestamp,
                token_term,
            };
            while phase.get() == Phase::Running {
                match rand::random_bool(0.5) {
                    true => session.write().await,
                    false => session.read().await,
                }
                sleep(Duration::from_millis(rand::random_range(0..20))).await;
            }
        };
        join_all((0..SESSION_COUNT).map(run_session)).await;
        phase.set(Phase::Stopped);
        std::future::pending().await
    });
    workload
}

/// Returns the command that writes the canary row, and deletes its damaged version.
pub fn encode_canary_write() -> Vec<u8> {
    let (damaged_id, mut write) = (get_damaged_canary_id(), Write::default());
    write.upserts.push(Upsert::new(CANARY_ID, &[0.0], "{}"));
    write.deletes.push(&damaged_id);
    let command = Command {
        request_id: None,
        collection: COLLECTION,
        operation: Operation::from_write(write),
    };
    command.encode()
}

/// Returns the commit timestamp, and the term for its token.
async fn propose_command(
    nodes: &Nodes,
    replica: ReplicaId,
    command: Vec<u8>,
) -> Result<(Timestamp, ClusterTerm)> {
    call_node(nodes, replica, async |node| {
        let deadline = Instant::now() + WRITE_TIMEOUT;
        let timestamp = node.log.propose(command.into(), deadline).await?;
        let term = node.log.get_write_term();
        Ok((timestamp, term.ok_or(Error::outcome_unknown("no cluster"))?))
    })
    .await
}

struct Session<'a> {
    nodes: &'a Nodes,
    history: &'a RefCell<History>,
    token_timestamp: Timestamp,
    token_term: ClusterTerm,
}

impl Session<'_> {
    fn advance_token(&mut self, timestamp: Timestamp, term: ClusterTerm) {
        if timestamp > self.token_timestamp {
            (self.token_timestamp, self.token_term) = (timestamp, term);
        }
    }

    /// Overwrites or deletes a shared key, and in the same command inserts a marker row, whose
    /// presence at the end shows whether and when the command was applied.
    async fn write(&mut self) {
        let (key, is_delete) = (rand::random_range(0..KEY_COUNT), rand::random_bool(0.25));
        let record = WriteRecord {
            key,
            is_delete,
            started_at: get_time(),
            outcome: WriteOutcome::Unknown,
        };
        let number = self.history.borrow_mut().begin_write(record);
        let (key_id, marker_id) = (get_key_id(key), get_marker_id(number));
        let mut write = Write::default();
        write.upserts.push(Upsert::new(&marker_id, &[0.0], "{}"));
        match is_delete {
            true => write.deletes.push(&key_id),
            false => write.upserts.push(Upsert::new(&key_id, &[0.0], "{}")),
        }
        let unix_millis = get_time().as_millis() as u64 + BASE_CLOCK_OFFSET_MS as u64;
        let request_id = uuid::Builder::from_unix_timestamp_millis(unix_millis, &rand::random());
        let request_id = Some(request_id.into_uuid().into_bytes());
        let command = Command {
            request_id,
            collection: COLLECTION,
            operation: Operation::from_write(write),
        };

        let mut outcome = WriteOutcome::Refused;
        for _ in 0..MAX_WRITE_ATTEMPTS {
            match propose_command(self.nodes, self.nodes.choose_replica(), command.encode()).await {
                Ok((timestamp, term)) => {
                    self.advance_token(timestamp, term);
                    outcome = WriteOutcome::Acknowledged {
                        timestamp,
                        time: get_time(),
                    };
                    break;
                }
                Err(Error {
                    code: ErrorCode::OutcomeUnknown,
                    ..
                }) => outcome = WriteOutcome::Unknown,
                Err(_) => {}
            }
        }
        self.history.borrow_mut().end_write(number, outcome);
    }

    async fn read(&mut self) {
        let token_timestamp = rand::random_bool(0.7).then_some(self.token_timestamp);
        let token =
            token_timestamp.map(|timestamp| SessionToken::extend(None, self.token_term, timestamp));
        let is_strong = rand::random_bool(0.25);
        let max_staleness_ms = *[0, 300, 1000, 5000]
            .choose(&mut rand::rng())
            .expect("not empty");
        let on_lag = *[OnLag::Auto, OnLag::Wait, OnLag::Fail]
            .choose(&mut rand::rng())
            .expect("not empty");
        let options = ReadOptions {
            token: token.map(|token| token.encode()).unwrap_or_default(),
            consistency: if is_strong {
                Consistency::Strong
            } else {
                Consistency::Session
            }
            .into(),
            on_lag: on_lag.into(),
            max_staleness_ms: Some(max_staleness_ms),
            timeout_ms: Some(200),
            ..ReadOptions::default()
        };
        let max_staleness = Duration::from_millis(if is_strong {
            0
        } else {
            max_staleness_ms.into()
        });
        let started_at = get_time();
        let result = call_node(self.nodes, self.nodes.choose_replica(), |node| {
            node.read(options)
        })
        .await;
        if let Ok(observation) = &result {
            self.advance_token(observation.watermark, observation.term);
        }
        self.history.borrow_mut().add_read(ReadRecord {
            token_timestamp,
            max_staleness,
            started_at,
            result,
        });
    }
}
