//! `tidegate demo`: the session guarantees on a real, temporary cluster.

use std::env;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use rustix::process::Signal;
use serde_json::json;
use tidegate_check::cluster::PortReservation;
use tidegate_client::proto::{OnLag, ReadOptions, SearchRequest, SearchResponse, Upsert};
use tidegate_client::{Client, ClientOptions, Metric, Route, Session};

use crate::cluster::{LocalCluster, NodePlanner};
use crate::process::{StopSignals, ignore_hangup_signals};

const REPLICA_COUNT: usize = 3;
const COLLECTION: &str = "tickets";
/// Generous, because the demo also runs on loaded machines.
const READ_TIMEOUT_MS: u32 = 20_000;
const DEMO_TIMEOUT: Duration = Duration::from_secs(120);

/// A ticket note. The vector's components stand for billing, login, shipping and hardware.
struct Note {
    id: &'static str,
    text: &'static str,
    vector: [f32; 4],
}

const OLD_NOTES: [Note; 3] = [
    Note {
        id: "ticket-1",
        text: "Invoice shows the wrong VAT rate",
        vector: [0.8, 0.0, 0.3, 0.2],
    },
    Note {
        id: "ticket-2",
        text: "Password reset email never arrives",
        vector: [0.1, 0.9, 0.2, 0.0],
    },
    Note {
        id: "ticket-3",
        text: "Router was damaged in transit",
        vector: [0.1, 0.0, 0.7, 0.7],
    },
];
const BILLING_NOTE: Note = Note {
    id: "ticket-4",
    text: "Card was charged twice",
    vector: [1.0, 0.1, 0.0, 0.0],
};
const LOGIN_NOTE: Note = Note {
    id: "ticket-5",
    text: "Locked out after enabling 2FA",
    vector: [0.0, 1.0, 0.0, 0.1],
};

impl Note {
    fn to_upsert(&self) -> Upsert {
        Upsert {
            id: self.id.to_owned(),
            vector: self.vector.to_vec(),
            attributes: json!({"text": self.text}).to_string(),
        }
    }
}

pub async fn run() -> anyhow::Result<()> {
    ignore_hangup_signals()?;
    let mut signals = StopSignals::install()?;
    let directory = tempfile::Builder::new()
        .prefix("tidegate-demo-")
        .tempdir()?;
    let reservation = PortReservation::new(REPLICA_COUNT)?;
    let planner = NodePlanner {
        directory: directory.path(),
        scheme: "http",
        standby_ports: &[],
        extra_seed_urls: &[],
        log_ports: &Vec::from_iter(reservation.ports.clone().take(REPLICA_COUNT)),
    };
    let settings_variables: Vec<_> = env::vars_os()
        .map(|(name, _)| name)
        .filter(|name| name.as_encoded_bytes().starts_with(b"TIDEGATE_"))
        .collect();
    let mut cluster = LocalCluster::default();
    cluster.spawn_nodes(planner.plan_log_nodes(&[])?, &settings_variables)?;
    let result = tokio::select! {
        result = run_steps(&mut cluster) => result,
        () = tokio::time::sleep(DEMO_TIMEOUT) => Err(anyhow!("the demo exceeded {DEMO_TIMEOUT:?}")),
        () = signals.receive() => Err(anyhow!("interrupted")),
    };
    cluster.stop().await?;
    directory.close()?;
    result?;
    println!("\nEvery answer was correct. The cluster is stopped and its files are deleted.");
    Ok(())
}

async fn run_steps(cluster: &mut LocalCluster) -> anyhow::Result<()> {
    println!("Starting {REPLICA_COUNT} replicas, each a process with its own log and indexes.");
    cluster.start(true, &Default::default()).await?;
    for node in &cluster.nodes {
        println!("  {} {}", node.id, node.url);
    }
    let client = Client::connect(cluster.get_urls(), ClientOptions::default()).await?;
    let session = client.create_session();
    session
        .create_collection(COLLECTION, 4, Metric::Cosine)
        .await?;
    session
        .upsert(COLLECTION, OLD_NOTES.iter().map(Note::to_upsert).collect())
        .await?;

    println!("\n1. Save a note on r0, then search for it on r1 with the session token.");
    let commit = save_note(&session, "r0", &BILLING_NOTE).await?;
    let response = search(&session, "r1", &BILLING_NOTE).await?;
    check_response(&response, commit, &BILLING_NOTE, true)?;

    println!("\n2. Delete the note on r1, then repeat the search on r2.");
    let ids = vec![BILLING_NOTE.id.to_owned()];
    let commit = pin_session(&session, "r1")
        .delete(COLLECTION, ids)
        .await?
        .commit_timestamp;
    println!("  r1 deleted {} at timestamp {commit}", BILLING_NOTE.id);
    let response = search(&session, "r2", &BILLING_NOTE).await?;
    check_response(&response, commit, &BILLING_NOTE, false)?;

    let leader_id = client.get_status(&Route::Any).await?.leader_id;
    let leader_id = leader_id.context("the cluster has no leader")?;
    let paused_index = cluster.nodes.iter().rposition(|node| node.id != leader_id);
    let paused_index = paused_index.context("the cluster has no follower")?;
    let paused_id = &cluster.nodes[paused_index].id;
    println!("\n3. Pause {paused_id} with SIGSTOP. The other two replicas carry on.");
    cluster.send_signal(paused_index, Signal::STOP)?;
    let commit = save_note(&session, &leader_id, &LOGIN_NOTE).await?;
    let response = search(&session, &leader_id, &LOGIN_NOTE).await?;
    check_response(&response, commit, &LOGIN_NOTE, true)?;

    println!("\n4. Resume {paused_id}, which missed that write, and search it at once.");
    cluster.send_signal(paused_index, Signal::CONT)?;
    let response = search(&session, paused_id, &LOGIN_NOTE).await?;
    check_response(&response, commit, &LOGIN_NOTE, true)?;
    println!("  {paused_id} answers only once its watermark has reached the token.");
    Ok(())
}

/// Returns a handle to `session` whose requests all go to `node_id`.
fn pin_session(session: &Session, node_id: &str) -> Session {
    session.with_route(Route::Only(node_id.into()))
}

/// Returns the commit timestamp.
async fn save_note(session: &Session, node_id: &str, note: &Note) -> anyhow::Result<u64> {
    let session = pin_session(session, node_id);
    let commit = session
        .upsert(COLLECTION, vec![note.to_upsert()])
        .await?
        .commit_timestamp;
    println!(
        "  {node_id} saved {} {:?} at timestamp {commit}",
        note.id, note.text
    );
    Ok(commit)
}

/// Searches near `note` on `node_id`, which may wait but not forward.
async fn search(session: &Session, node_id: &str, note: &Note) -> anyhow::Result<SearchResponse> {
    let request = SearchRequest {
        collection: COLLECTION.to_owned(),
        vector: note.vector.map(|component| component + 0.05).to_vec(),
        k: 2,
        options: Some(ReadOptions {
            on_lag: OnLag::Wait.into(),
            timeout_ms: Some(READ_TIMEOUT_MS),
            ..ReadOptions::default()
        }),
        ..SearchRequest::default()
    };
    Ok(pin_session(session, node_id).read(request).await?)
}

/// Prints `response`, and checks that it covers `commit` and that `note` is first or absent.
fn check_response(
    response: &SearchResponse,
    commit: u64,
    note: &Note,
    is_live: bool,
) -> anyhow::Result<()> {
    let receipt = response
        .receipt
        .as_ref()
        .context("the response has no watermark")?;
    println!(
        "  {} answered at watermark {}",
        receipt.served_by, receipt.watermark
    );
    for hit in &response.hits {
        println!("    {:.3}  {}  {}", hit.score, hit.id, hit.attributes);
    }
    ensure!(
        receipt.watermark >= commit,
        "the watermark is below the commit timestamp {commit}"
    );
    ensure!(
        response.hits.len() == 2,
        "expected 2 hits, got {}",
        response.hits.len()
    );
    let rank = response.hits.iter().position(|hit| hit.id == note.id);
    let expected_rank = is_live.then_some(0);
    ensure!(
        rank == expected_rank,
        "{} has rank {rank:?}, expected {expected_rank:?}",
        note.id
    );
    Ok(())
}
