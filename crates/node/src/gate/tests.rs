//! Tests of the gate against a scripted replica, on a paused clock.

use std::future::ready;
use std::sync::Arc;

use futures::future::join_all;
use tidegate_core::ClusterIdentity;
use tidegate_proto::{Consistency, ReadOptions};
use tokio::time::sleep;

use super::*;

const IDENTITY: ClusterIdentity = ClusterIdentity {
    cluster_id: 1,
    epoch: 0,
};
const ROUND_TRIP: Duration = Duration::from_millis(2);

/// All timestamps are in milliseconds.
#[derive(Default)]
struct State {
    watermark: u64,
    floor: Option<u64>,
    /// `None` while the replica is cut off from the leader.
    commit_position: Option<u64>,
    confirmation_delay: Duration,
    /// Whether it knows no token, as a divergent node.
    is_divergent: bool,
}

#[derive(Clone)]
struct FakeReplica(Arc<(Mutex<State>, watch::Sender<()>)>);

impl FakeReplica {
    fn set_watermark(&self, millis: u64) {
        self.0.0.lock().watermark = millis;
        self.0.1.send_replace(());
    }

    fn set_watermark_later(&self, delay_ms: u64, millis: u64) {
        let replica = self.clone();
        tokio::spawn(async move {
            sleep(Duration::from_millis(delay_ms)).await;
            replica.set_watermark(millis);
        });
    }
}

impl GateSource for FakeReplica {
    type Target<'a> = ();
    type View = ();

    fn open_view(&self, (): (), minimum: Timestamp) -> Result<((), Watermark), Watermark> {
        let watermark = self.get_watermark();
        if watermark.covers(minimum) {
            Ok(((), watermark))
        } else {
            Err(watermark)
        }
    }

    fn get_watermark(&self) -> Watermark {
        to_watermark(self.0.0.lock().watermark)
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.0.1.subscribe()
    }

    fn check_token(&self, token: &SessionToken) -> Result<()> {
        if self.0.0.lock().is_divergent {
            return Err(Error::new(ErrorCode::NotReady, "divergent"));
        }
        token.validate_cluster(IDENTITY.cluster_id)
    }

    fn get_freshness_floor(&self, _: Duration) -> Option<Timestamp> {
        self.0.0.lock().floor.map(Timestamp::from_unix_millis)
    }

    async fn confirm_commit_timestamp(&self, deadline: Instant) -> Result<Timestamp> {
        let position = self.0.0.lock().commit_position;
        let delay = self.0.0.lock().confirmation_delay;
        sleep_until(if position.is_some() {
            Instant::now() + ROUND_TRIP + delay
        } else {
            deadline
        })
        .await;
        position
            .map(Timestamp::from_unix_millis)
            .ok_or(Error::new(ErrorCode::NotReady, "no leader"))
    }

    fn draw_jitter(&self) -> f64 {
        0.5
    }
}

fn to_watermark(millis: u64) -> Watermark {
    Watermark(Timestamp::from_unix_millis(millis))
}

/// Returns a gate whose replica is at 1,000 ms, while the log is at 3,000 ms.
fn create_gate() -> (Gate<FakeReplica>, FakeReplica) {
    let state = State {
        watermark: 1000,
        floor: Some(900),
        commit_position: Some(3000),
        ..State::default()
    };
    let replica = FakeReplica(Arc::new((Mutex::new(state), watch::Sender::new(()))));
    (Gate::new(replica.clone()), replica)
}

fn build_options(token_millis: u64, on_lag: OnLag) -> ReadOptions {
    let token = SessionToken::new(IDENTITY, Timestamp::from_unix_millis(token_millis));
    ReadOptions {
        token: token.encode(),
        on_lag: on_lag.into(),
        ..ReadOptions::default()
    }
}

/// Returns the outcome and the elapsed milliseconds. A forward yields `peer_answer`.
async fn admit(
    gate: &Gate<FakeReplica>,
    options: &ReadOptions,
    peer_answer: Result<()>,
) -> (Result<GateOutcome<(), ()>>, u128) {
    let requirements = ReadRequirements::parse(options).unwrap();
    let outcome = gate.admit(&requirements, (), |_| ready(peer_answer)).await;
    (outcome, requirements.arrived_at.elapsed().as_millis())
}

fn build_local(millis: u64) -> Result<GateOutcome<(), ()>> {
    Ok(GateOutcome::Local((), to_watermark(millis)))
}

#[tokio::test(start_paused = true)]
async fn covered_token_is_served_at_once() {
    let (gate, _) = create_gate();
    assert_eq!(
        admit(&gate, &build_options(1000, OnLag::Fail), Ok(())).await,
        (build_local(1000), 0)
    );
}

#[tokio::test(start_paused = true)]
async fn entry_that_is_about_to_arrive_is_awaited() {
    let (gate, replica) = create_gate();
    replica.set_watermark_later(3, 3000);
    assert_eq!(
        admit(&gate, &build_options(3000, OnLag::Auto), Ok(())).await,
        (build_local(3000), 3)
    );
}

#[tokio::test(start_paused = true)]
async fn lagging_node_forwards_after_one_short_wait_and_then_at_once() {
    let (gate, _) = create_gate();
    let options = build_options(3000, OnLag::Auto);
    assert_eq!(
        admit(&gate, &options, Ok(())).await,
        (Ok(GateOutcome::Forwarded(())), 10)
    );
    assert_eq!(
        admit(&gate, &options, Ok(())).await,
        (Ok(GateOutcome::Forwarded(())), 0)
    );
}

#[tokio::test(start_paused = true)]
async fn failed_forward_falls_back_to_waiting() {
    let (gate, replica) = create_gate();
    replica.set_watermark_later(300, 3000);
    let outcome = admit(
        &gate,
        &build_options(3000, OnLag::Auto),
        Err(Error::overloaded("full", 1)),
    )
    .await;
    assert_eq!(outcome, (build_local(3000), 300));
}

#[tokio::test(start_paused = true)]
async fn uncovered_token_is_refused_at_the_timeout_with_the_watermark() {
    let (gate, _) = create_gate();
    for (on_lag, expected_ms) in [(OnLag::Wait, 1000), (OnLag::Fail, 0)] {
        let (outcome, elapsed_ms) = admit(&gate, &build_options(1001, on_lag), Ok(())).await;
        let error = outcome.unwrap_err();
        assert_eq!(
            (error.code, error.watermark),
            (ErrorCode::NotReady, Some(to_watermark(1000)))
        );
        assert_eq!((elapsed_ms, error.retry_after_ms), (expected_ms, Some(20)));
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_read_is_not_forwarded_again() {
    let (gate, _) = create_gate();
    let options = ReadOptions {
        is_forwarded: true,
        ..build_options(3000, OnLag::Auto)
    };
    let (outcome, elapsed_ms) = admit(&gate, &options, Ok(())).await;
    assert_eq!(
        (outcome.unwrap_err().code, elapsed_ms),
        (ErrorCode::NotReady, 10)
    );
}

#[tokio::test(start_paused = true)]
async fn strong_read_covers_the_confirmed_position() {
    let (gate, replica) = create_gate();
    replica.set_watermark_later(4, 2000);
    replica.set_watermark_later(8, 3000);
    let options = ReadOptions {
        consistency: Consistency::Strong.into(),
        ..ReadOptions::default()
    };
    assert_eq!(admit(&gate, &options, Ok(())).await, (build_local(3000), 8));
}

#[tokio::test(start_paused = true)]
async fn state_below_the_freshness_floor_is_not_served_without_a_token() {
    let (gate, replica) = create_gate();
    replica.0.0.lock().floor = Some(1001);
    let (outcome, _) = admit(&gate, &ReadOptions::default(), Ok(())).await;
    assert_eq!(outcome, Ok(GateOutcome::Forwarded(())));
}

#[tokio::test(start_paused = true)]
async fn isolated_node_serves_not_even_a_covered_token() {
    let (gate, replica) = create_gate();
    *replica.0.0.lock() = State {
        watermark: 1000,
        ..State::default()
    };
    let options = build_options(500, OnLag::Auto);
    assert_eq!(
        admit(&gate, &options, Ok(())).await,
        (Ok(GateOutcome::Forwarded(())), 0)
    );
    let (outcome, elapsed_ms) = admit(&gate, &options, Err(Error::unavailable("no peer"))).await;
    assert_eq!(
        (outcome.unwrap_err().code, elapsed_ms),
        (ErrorCode::NotReady, 1000)
    );
}

#[tokio::test(start_paused = true)]
async fn token_of_another_cluster_is_invalid() {
    let (gate, _) = create_gate();
    let token = SessionToken::new(
        ClusterIdentity {
            cluster_id: 2,
            epoch: 0,
        },
        Timestamp::ZERO,
    );
    let options = ReadOptions {
        token: token.encode(),
        ..ReadOptions::default()
    };
    assert_eq!(
        admit(&gate, &options, Ok(())).await.0.unwrap_err().code,
        ErrorCode::InvalidToken
    );
}

#[tokio::test(start_paused = true)]
async fn wait_queue_is_bounded_and_drains() {
    let (gate, replica) = create_gate();
    replica.set_watermark_later(500, 3000);
    let options = build_options(3000, OnLag::Wait);
    let outcomes =
        join_all((0..WAIT_QUEUE_CAPACITY + 10).map(|_| admit(&gate, &options, Ok(())))).await;
    let refused: Vec<_> = outcomes
        .iter()
        .filter(|(outcome, _)| outcome.is_err())
        .map(|(_, ms)| *ms)
        .collect();
    assert_eq!(refused, [0; 10]);
    assert_eq!(gate.get_metrics().wait_queue_length, 0);
}

#[tokio::test(start_paused = true)]
async fn a_slow_confirmation_ends_a_forward_only_if_the_node_covers_it() {
    for (watermark, delay_ms, peer_answer, expected) in [
        (
            3000,
            298,
            Err(Error::unavailable("no peer")),
            (build_local(3000), 300),
        ),
        (
            3000,
            898,
            Err(Error::unavailable("no peer")),
            (build_local(3000), 900),
        ),
        (1000, 298, Ok(()), (Ok(GateOutcome::Forwarded(())), 550)),
    ] {
        let (gate, replica) = create_gate();
        replica.set_watermark(watermark);
        replica.0.0.lock().confirmation_delay = Duration::from_millis(delay_ms);
        let options = ReadOptions {
            consistency: Consistency::Strong.into(),
            ..ReadOptions::default()
        };
        let requirements = ReadRequirements::parse(&options).unwrap();
        let forward = |timeout| async move {
            sleep(timeout).await;
            peer_answer
        };
        let outcome = gate.admit(&requirements, (), forward).await;
        assert_eq!(
            (outcome, requirements.arrived_at.elapsed().as_millis()),
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_strong_read_waits_for_a_slow_confirmation() {
    // On slow links, even the newest confirmation can be too old to give a floor.
    for floor in [Some(900), None] {
        let (gate, replica) = create_gate();
        replica.set_watermark(3000);
        replica.0.0.lock().floor = floor;
        replica.0.0.lock().confirmation_delay = Duration::from_millis(798);
        let options = ReadOptions {
            consistency: Consistency::Strong.into(),
            is_forwarded: true,
            ..ReadOptions::default()
        };
        assert_eq!(
            admit(&gate, &options, Ok(())).await,
            (build_local(3000), 800)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_that_becomes_unknown_while_the_view_opens_is_treated_as_lag() {
    let (gate, replica) = create_gate();
    let requirements = ReadRequirements::parse(&build_options(1000, OnLag::Auto)).unwrap();
    let open_view = |minimum| {
        replica.0.0.lock().is_divergent = true;
        replica.open_view((), minimum)
    };
    assert_eq!(gate.try_admit(&requirements, open_view), Ok(None));
}
