//! Prints seeded merges of tokens, which `.ci/test-released-tokens` repeats with the released clients.
//!
//! Each line has a held token, a response's token, the token of its request or nothing, and the result.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidegate_core::{ClusterIdentity, Result, RowKey, SessionToken, Timestamp};

const SESSION_COUNT: u64 = 40;
const EPOCH_COUNT: u32 = 4;
const REQUESTS_PER_EPOCH: u32 = 30;

fn main() -> Result<()> {
    let mut rng = StdRng::seed_from_u64(1);
    for cluster_id in 0..SESSION_COUNT {
        // An application that merges tokens itself does not name the one that it sent.
        let is_manual_merge = cluster_id % 2 == 0;
        let make_identity = |epoch| ClusterIdentity { cluster_id, epoch };
        let mut held = SessionToken::new(make_identity(0), Timestamp(1));
        let mut sent = held.clone();
        for epoch in (0..EPOCH_COUNT).map(|index| index * 1_100_000_000) {
            for term in 0..REQUESTS_PER_EPOCH {
                // Otherwise the request overlaps the previous one.
                if rng.random() {
                    sent = held.clone();
                }
                let timestamp = Timestamp(sent.get_timestamp().0 + rng.random_range(1..1 << 40));
                let issuer = make_identity(epoch).with_term(rng.random_range(term / 2..=term));
                let mut response = SessionToken::extend(Some(sent.clone()), issuer, timestamp);
                response.record_write(timestamp, [RowKey(rng.random_range(0..40))]);
                let covered = (!is_manual_merge).then_some(&sent);
                let covered_text = covered.map(SessionToken::encode).unwrap_or_default();
                print!("{held},{response},{covered_text},");
                held.merge_response(&response, covered)?;
                println!("{held}");
            }
        }
    }
    Ok(())
}
