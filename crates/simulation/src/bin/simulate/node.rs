//! One replica: the production log, row store and gate, around indexes that only lag.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use parking_lot::Mutex;
use tidegate_core::{Error, Result, SessionToken, Timestamp, Watermark};
use tidegate_log::{LogConfig, Member, NodeReport, ReplicaId, ReplicatedLog};
use tidegate_node::gate::{Gate, GateOutcome, GateSource, ReadRequirements};
use tidegate_proto::ReadOptions;
use tidegate_store::file::simulate_full_disk;
use tidegate_store::{Snapshot, Store, StoreOptions};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::{BASE_CLOCK_OFFSET_MS, Nodes, PORT, ZONE_COUNT, get_time};
use crate::faults::{get_damaged_canary_id, get_memory_directory};
use crate::history::{COLLECTION, Observation};
use crate::transfer::TransferInterrupter;

/// Small, so that a replica that was down for a few seconds needs a state transfer.
const RETENTION_BYTES: u64 = 32 << 10;
/// Short, so that many faults interrupt a replacement.
const MEMBER_TIMEOUT: Duration = Duration::from_millis(500);

/// What the gate sees of a replica.
#[derive(Clone)]
struct Source {
    log: ReplicatedLog,
    indexed: Arc<Mutex<Snapshot>>,
    watermarks: watch::Sender<()>,
}

impl GateSource for Source {
    type Target<'a> = ();
    type View = Snapshot;

    fn open_view(&self, (): (), minimum: Timestamp) -> Result<(Snapshot, Watermark), Watermark> {
        let watermark = self.get_watermark();
        watermark
            .covers(minimum)
            .then(|| (self.indexed.lock().clone(), watermark))
            .ok_or(watermark)
    }

    fn get_watermark(&self) -> Watermark {
        Watermark(self.indexed.lock().get_timestamp())
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.watermarks.subscribe()
    }

    fn check_token(&self, token: &SessionToken) -> Result<()> {
        token.validate_positions(|term, timestamp| self.log.check_token(term, timestamp))
    }

    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        self.log.get_freshness_floor(max_staleness)
    }

    async fn confirm_commit_timestamp(&self, deadline: Instant) -> Result<Timestamp> {
        self.log.confirm_commit_timestamp(deadline.into_std()).await
    }

    fn is_cut_off(&self) -> bool {
        self.log.is_cut_off()
    }

    fn draw_jitter(&self) -> f64 {
        rand::random()
    }
}

/// A running replica.
pub struct Node {
    pub log: ReplicatedLog,
    pub store: Arc<Store>,
    /// Whether a majority has outvoted its rows.
    pub is_replaceable: Cell<bool>,
    pub was_disputed: Cell<bool>,
    gate: Gate<Source>,
    nodes: Nodes,
    /// Requests that the replica's own runtime has yet to start.
    requests: RefCell<Vec<LocalBoxFuture<'static, ()>>>,
}

impl Node {
    pub fn describe(&self) -> String {
        let status = self.log.get_status();
        let members: Vec<_> = status.members.iter().map(|member| member.replica).collect();
        let applied = self.store.get_applied_timestamp();
        format!(
            "leader {:?}, term {}, members {members:?}, standbys {:?}, {:?}, {:?}, applied {applied}",
            status.leader,
            status.term,
            status.learners,
            status.recovery_cause,
            self.log.get_checksum_state()
        )
    }

    pub fn has_row(&self, id: &str) -> bool {
        let snapshot = self.store.pin_latest();
        snapshot
            .find_table(COLLECTION)
            .is_some_and(|table| table.find_by_id(id).is_some())
    }

    pub fn has_wrong_canary(&self) -> bool {
        self.has_row(&get_damaged_canary_id())
    }

    /// Runs `task` on this replica's runtime.
    pub fn start_task(&self, task: impl Future<Output = ()> + 'static) {
        self.requests.borrow_mut().push(task.boxed_local());
    }

    pub fn read(
        self: Rc<Self>,
        options: ReadOptions,
    ) -> LocalBoxFuture<'static, Result<Observation>> {
        async move {
            let forward = async |remaining: Duration| {
                let timeout_ms = Some(remaining.as_millis().max(1) as u32);
                let options = ReadOptions {
                    is_forwarded: true,
                    timeout_ms,
                    ..options.clone()
                };
                let call = call_node(&self.nodes, self.nodes.choose_replica(), |peer| {
                    peer.read(options)
                });
                timeout(remaining, call)
                    .await
                    .unwrap_or_else(|_| Err(Error::unavailable("no answer")))
            };
            Ok(
                match self
                    .gate
                    .admit(&ReadRequirements::parse(&options)?, (), forward)
                    .await?
                {
                    GateOutcome::Local(snapshot, watermark) => {
                        let term = self.log.get_read_term();
                        Observation::new(
                            &snapshot,
                            watermark,
                            term.ok_or(Error::unavailable("no cluster"))?,
                        )
                    }
                    GateOutcome::Forwarded(observation) => observation,
                },
            )
        }
        .boxed_local()
    }
}

/// Runs `request` on the runtime of `replica`, so that it uses that machine's clock and ends if
/// the machine crashes.
pub async fn call_node<T: 'static, F: Future<Output = Result<T>> + 'static>(
    nodes: &Nodes,
    replica: ReplicaId,
    request: impl FnOnce(Rc<Node>) -> F + 'static,
) -> Result<T> {
    let node = nodes
        .get_node(replica)
        .ok_or(Error::unavailable("the node is down"))?;
    let (sender, receiver) = oneshot::channel();
    let weak_node = Rc::downgrade(&node);
    let task = async move {
        if let Some(node) = weak_node.upgrade() {
            drop(sender.send(request(node).await));
        }
    };
    node.start_task(task);
    drop(node);
    receiver
        .await
        .unwrap_or_else(|_| Err(Error::outcome_unknown("the node crashed")))
}

/// Runs `replica` from its directory until its machine crashes.
pub async fn run_node(nodes: Nodes, replica: ReplicaId) -> turmoil::Result {
    let machine = nodes.get_machine(replica);
    let directory = machine.borrow().directory.clone();
    let options = StoreOptions {
        checkpoint_interval_bytes: RETENTION_BYTES / 2,
    };
    let rows_directory = directory.join("rows");
    simulate_full_disk(&rows_directory, false);
    let (store, writer) = Store::open(&rows_directory, options)?;
    let (interrupter, subscription) = TransferInterrupter::subscribe(&store, rows_directory);
    let urls = nodes.list_urls();
    let member = Member {
        replica,
        url: urls[replica as usize].clone(),
        zone: format!("zone{}", replica % ZONE_COUNT),
    };
    let mut config = LogConfig {
        // The default would end most recoveries from reports only after the next fault.
        peer_discovery_period: Duration::ZERO,
        seed_urls: urls,
        flush_record_directory: Some(get_memory_directory(&directory)),
        retention_bytes: RETENTION_BYTES,
        outage_retention_bytes: 0,
        ..LogConfig::new(directory.join("log"), member)
    };
    let first_standby = machine.borrow().first_standby;
    if let Some(first_standby) = first_standby {
        (config.is_standby, config.member_timeout) = (replica >= first_standby, MEMBER_TIMEOUT);
    }
    if let Some(configure) = machine.borrow().configure {
        configure(&mut config);
    }
    let log = ReplicatedLog::start(config, writer)?;
    let indexed = Arc::new(Mutex::new(store.pin_latest()));
    let source = Source {
        log: log.clone(),
        indexed,
        watermarks: watch::Sender::new(()),
    };
    let gate = Gate::new(source.clone());
    let node = Rc::new(Node {
        log: log.clone(),
        store,
        is_replaceable: Cell::new(false),
        was_disputed: Cell::new(false),
        gate,
        nodes: nodes.clone(),
        requests: RefCell::default(),
    });
    machine.borrow_mut().node = Some(node.clone());

    let listener = turmoil::net::TcpListener::bind(("0.0.0.0", PORT)).await?;
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            log.accept_simulated_connection(Box::new(stream));
        }
    });

    let outvoted_node = node.clone();
    tokio::task::spawn_local(async move {
        outvoted_node.log.wait_until_replaceable().await;
        outvoted_node.is_replaceable.set(true);
    });

    let mut applied_faults = None;
    let mut backlog = VecDeque::new();
    loop {
        let (mut faults, indexing_delay) = {
            let machine = machine.borrow();
            (machine.log_faults.clone(), machine.indexing_delay)
        };
        faults.clock_offset_ms += BASE_CLOCK_OFFSET_MS;
        if applied_faults.as_ref() != Some(&faults) {
            node.log.set_faults(applied_faults.insert(faults).clone());
        }
        for request in node.requests.take() {
            tokio::task::spawn_local(request);
        }
        if first_standby.is_some() {
            let floor = node.log.get_freshness_floor(Duration::from_secs(5));
            node.log.set_local_report(NodeReport {
                is_ready: floor.is_some_and(|floor| source.get_watermark().covers(floor)),
                ..NodeReport::default()
            });
        }
        interrupter.prepare_next_attempt(rand::random());
        let snapshot = node.store.pin_latest();
        subscription.release_through(snapshot.get_timestamp());
        backlog.extend(snapshot.is_complete().then(|| (get_time(), snapshot)));
        while let Some((_, snapshot)) =
            backlog.pop_front_if(|(time, _)| *time + indexing_delay < get_time())
        {
            *source.indexed.lock() = snapshot;
            source.watermarks.send_replace(());
        }
        sleep(Duration::from_millis(1)).await;
    }
}
