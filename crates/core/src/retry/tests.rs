use std::future::pending;

use super::*;

const DELAY: Duration = Duration::from_millis(15);

#[test]
fn a_slow_target_gets_no_hedge_until_it_answers_in_time_or_its_state_expires() {
    let (start, [first, second]) = (Instant::now(), &<[Box<TargetLatency>; 2]>::default());
    let mut attempts = Attempts::default();
    attempts.push(first, pending::<()>(), start);
    let is_hedged = |target, now| {
        attempts
            .select_hedge_target(Some(target), DELAY, now, || true)
            .is_some()
    };
    let due_at = start + DELAY;
    assert!(is_hedged(second, due_at) && !is_hedged(first, due_at));
    // One long read does not keep its target slow.
    assert!(is_hedged(first, due_at + SLOW_STATE_TTL));

    let answered = Attempt {
        target: first,
        sent_at: due_at,
    };
    attempts.record_latencies(Some(&answered), DELAY, due_at + DELAY / 2);
    assert!(!first.is_slow(due_at + DELAY / 2));
}

#[test]
fn hedges_leave_credit_for_retries() {
    let now = Instant::now();
    let mut policy = RetryPolicy::new(now);
    while policy.try_admit_hedge(now) {}
    let retries = (0..).take_while(|_| policy.try_admit_attempt(now));
    assert_eq!(retries.count(), RESERVED_CREDIT as usize);
}
