//! Times a save followed by a search for it on another replica, on an otherwise idle cluster.
//!
//! The pairs are spaced, so that each finds the server's threads asleep. The collection must have
//! rows, and the metric `cosine` or `l2`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rand::Rng;
use rand::seq::IndexedRandom;
use tidegate_client::{Client, ClientOptions, Route, Session};
use tidegate_proto::{SearchRequest, Upsert};

const WARM_UP_PAIR_COUNT: usize = 20;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "http://127.0.0.1:7420")]
    url: String,
    #[arg(long, default_value = "tidegate-bench")]
    collection: String,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    #[arg(long, default_value_t = 1000)]
    pairs: usize,
    /// The pause after each pair.
    #[arg(long, default_value_t = 20)]
    pause_ms: u64,
}

/// Returns a new vector like those in the collection: a random mix of similar rows.
async fn generate_vector(session: &Session, arguments: &Arguments) -> Result<Vec<f32>> {
    let draw_component = |_| rand::random_range(-1.0..1.0);
    let direction = (0..arguments.dimension).map(draw_component).collect();
    let collection = &arguments.collection;
    let nearest = session.search(collection, direction, 1).await?.hits.pop();
    let request = SearchRequest {
        collection: collection.clone(),
        id: nearest.context("the collection is empty")?.id,
        k: 10,
        ..SearchRequest::default()
    };
    let ids = session
        .read(request)
        .await?
        .hits
        .into_iter()
        .map(|hit| hit.id);
    let rows = session.get(collection, ids.collect()).await?.rows;
    let mut vector = vec![0.0; arguments.dimension];
    for row in &rows {
        let weight = rand::random_range(0.0..2.0) / rows.len() as f32;
        vector
            .iter_mut()
            .zip(&row.vector)
            .for_each(|(sum, component)| *sum += weight * component);
    }
    Ok(vector)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    ensure!(arguments.pairs > 0, "--pairs is 0; it must be positive");
    let client = Client::connect([&arguments.url], ClientOptions::default()).await?;
    let session = client.create_session();
    let mut random = rand::rng();
    let mut latencies = [const { Vec::new() }; 3];
    let mut vectors = Vec::new();
    for _ in 0..WARM_UP_PAIR_COUNT + arguments.pairs {
        vectors.push(generate_vector(&session, &arguments).await?);
    }
    for (index, vector) in vectors.into_iter().enumerate() {
        tokio::time::sleep(Duration::from_millis(arguments.pause_ms)).await;
        let leader_id = client.get_leader_id();
        let mut followers = client.list_members();
        followers.retain(|(node_id, _)| Some(node_id) != leader_id.as_ref());
        let (node_id, _) = followers.choose(&mut random).context("no follower")?;
        let reader = session.with_route(Route::Only(node_id.clone()));
        let id = format!("saved-{}", random.random::<u64>());
        let row = Upsert {
            id: id.clone(),
            vector: vector.clone(),
            ..Upsert::default()
        };

        let started_at = Instant::now();
        session.upsert(&arguments.collection, vec![row]).await?;
        let save_time = started_at.elapsed();
        let response = reader.search(&arguments.collection, vector, 10).await?;
        let total_time = started_at.elapsed();

        let best_id = response.hits.first().map(|hit| &hit.id);
        ensure!(best_id == Some(&id), "{node_id} did not return {id} first");
        if index >= WARM_UP_PAIR_COUNT {
            let times = [save_time, total_time - save_time, total_time];
            latencies
                .iter_mut()
                .zip(times)
                .for_each(|(list, time)| list.push(time));
        }
    }
    for (name, mut times) in ["save", "search", "both"].into_iter().zip(latencies) {
        times.sort_unstable();
        let [p50, p99] = [50, 99].map(|p| times[times.len() * p / 100].as_secs_f64() * 1000.0);
        println!("{name}: p50 {p50:.2} ms, p99 {p99:.2} ms");
    }
    Ok(())
}
