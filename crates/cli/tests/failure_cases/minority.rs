//! Backups and forced recoveries after the loss of most replicas.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::{Endpoint, Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_client::CredentialArgs;

use crate::fixture::*;

const PROCEED_PATH: &str = "/v1/cluster/proceed-without";

/// Runs `tidegate` with `arguments` against the node at `index`. Returns its output, as an error
/// if it has failed.
fn run_command(
    fixture: &Fixture,
    index: usize,
    credentials: &CredentialArgs,
    arguments: &str,
) -> Result<String> {
    let node = &fixture.cluster.nodes[index].description;
    let mut command = Command::new(BINARY);
    command
        .args(arguments.split(' '))
        .args(["--url", &node.url]);
    command.envs((credentials.api_key.iter()).map(|key| ("TIDEGATE_API_KEY", key)));
    command.envs((credentials.tls_ca.iter()).map(|path| ("TIDEGATE_TLS_CA", path)));
    let directory = node.data_dir.parent().context("data_dir has no parent")?;
    let output = command.current_dir(directory).output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), text);
    Ok(text)
}

fn run_open_command(fixture: &Fixture, index: usize, arguments: &str) -> Result<String> {
    run_command(fixture, index, &CredentialArgs::default(), arguments)
}

#[track_caller]
fn assert_failure(result: Result<String>, expected: &str) {
    let message = result.expect_err("the command has succeeded").to_string();
    assert!(message.contains(expected), "{message}");
}

async fn wait_for_no_leader(fixture: &Fixture, indexes: &[usize]) -> Result<()> {
    for &index in indexes {
        wait_until("the loss of the leader", async || {
            let status = fixture.clients[index].0.get_status().await?;
            ensure!(status["leader_id"].is_null(), "{status}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn wait_until_stopped(fixture: &Fixture, indexes: &[usize]) -> Result<()> {
    for &index in indexes {
        wait_until("the node to stop as diverged", async || {
            let status = fixture.clients[index].0.get_status().await?;
            let cause = status["recovery_cause"].to_string();
            ensure!(cause.contains("move the directory away"), "{status}");
            Ok(())
        })
        .await?;
    }
    Ok(())
}

async fn assert_token_is_invalid(client: &Client, token: &str) -> Result<()> {
    for (path, mut body) in [
        ("/search", build_search(1, 1)),
        ("/write", json!({"deletes": format_ids([1])})),
    ] {
        body["token"] = token.into();
        let reply = client.call_until_final(Method::POST, path, body).await?;
        assert_eq!(reply.get_error_code(), Some("INVALID_TOKEN"), "{reply:?}");
    }
    Ok(())
}

/// Asserts that an exact search with `token` finds exactly the rows `expected`.
async fn assert_rows(
    client: &Client,
    token: &str,
    expected: impl IntoIterator<Item = u32>,
) -> Result<()> {
    let mut search = build_search(1, 100);
    (search["exact"], search["consistency"]) = (true.into(), "strong".into());
    let response = client.read_locally("/search", search, token).await?;
    let keys = collect_keys(get_array(&response, "hits"));
    assert_eq!(keys, expected.into_iter().map(Into::into).collect());
    Ok(())
}

/// Sends the command over HTTP, which does not ask the named members whether they run.
async fn force_recovery(fixture: &Fixture, index: usize, node_ids: Value) -> Result<Value> {
    let body = json!({"node_ids": node_ids, "accept_data_loss": true});
    let endpoint = &fixture.clients[index].0;
    let reply = endpoint.send_json(Method::POST, PROCEED_PATH, body, 2 * REQUEST_TIMEOUT);
    match reply.await {
        Ok(Reply::Success(response)) => Ok(response),
        reply => anyhow::bail!("{reply:?}"),
    }
}

/// Writes the rows `keys` through r2, and stops the node at `index` once it has stored them.
async fn write_and_stop(
    fixture: &mut Fixture,
    keys: std::ops::Range<tidegate_check::rows::Key>,
    index: usize,
) -> Result<Commit> {
    let commit = fixture.clients[2].load_rows(keys).await?;
    fixture.clients[index].get_rows(0..1, &commit.token).await?;
    fixture.cluster.nodes[index].terminate().await?;
    Ok(commit)
}

#[tokio::test]
async fn two_of_five_are_backed_up_and_continue_with_their_newest_state() -> Result<()> {
    let mut fixture = Fixture::start(5).await?;
    write_and_stop(&mut fixture, 0..10, 0).await?;
    let kept = write_and_stop(&mut fixture, 10..20, 1).await?;
    let lost = fixture.clients[2].load_rows(20..30).await?;
    run_open_command(&fixture, 2, "backup complete.backup")?;
    fixture.cluster.kill_nodes(&[2, 3, 4]).await?;
    for index in [0, 1] {
        fixture.cluster.nodes[index].restart()?;
    }
    wait_for_no_leader(&fixture, &[0, 1]).await?;

    // r0 has the older state, and gets every command.
    let run = |arguments| run_open_command(&fixture, 0, arguments);
    let output = wait_until("both nodes to load their rows", async || {
        let output = run("backup stale.backup --allow-stale --overwrite")?;
        ensure!(output.contains("saved 20 rows"), output);
        Ok(output)
    })
    .await?;
    assert!(
        output.contains("warning: this is the state of 2"),
        "{output}"
    );
    let output = run("export rows.jsonl --collection notes --allow-stale")?;
    assert!(
        output.contains("exported 20 rows") && output.contains("warning"),
        "{output}"
    );
    assert_failure(run("backup refused.backup"), "--allow-stale");
    let increment = run("backup increment.backup --base complete.backup --allow-stale");
    assert_failure(increment, "the earlier backup the later");
    let reply = (fixture.clients[1].call(Method::POST, "/search", build_search(1, 1))).await?;
    assert_eq!(reply.get_error_code(), Some("NOT_READY"));

    let incomplete = run("cluster proceed-without r2,r3 --accept-data-loss");
    assert_failure(incomplete, "[r2, r3, r4], not [r2, r3]");
    assert_failure(run("cluster proceed-without r2,r3,r4"), "may be lost");
    let body = json!({"node_ids": ["r2", "r3", "r4"]});
    let refusal = fixture.clients[0]
        .0
        .send_control(Method::POST, PROCEED_PATH, body);
    assert_failure(
        refusal.await.map(|body| body.to_string()),
        "accept_data_loss",
    );
    let output = run("cluster proceed-without r2,r3,r4 --accept-data-loss")?;
    let (_, suffix) = output
        .split_once("through timestamp ")
        .context(output.clone())?;
    let kept_timestamp: u64 = suffix.split(' ').next().unwrap_or_default().parse()?;
    assert!(
        (kept.timestamp..lost.timestamp).contains(&kept_timestamp),
        "{output}"
    );
    let repetition = run("cluster proceed-without r2,r3,r4 --accept-data-loss");
    assert_failure(repetition, "needs no recovery");

    let latest = fixture.clients[0].load_rows(30..31).await?;
    assert!(latest.timestamp > lost.timestamp);
    for client in &fixture.clients[..2] {
        assert_rows(client, &kept.token, (0..20).chain([30])).await?;
        assert_token_is_invalid(client, &lost.token).await?;
    }
    run("restore stale.backup --replace")?;
    assert_rows(&fixture.clients[1], &latest.token, 0..20).await?;

    // The old majority has its flush records, with which it could elect a leader by itself.
    fixture.cluster.reboot_nodes(&[0, 1]).await?;
    for index in 0..5 {
        fixture.cluster.nodes[index].restart()?;
    }
    wait_until_stopped(&fixture, &[2, 3, 4]).await?;
    assert_rows(&fixture.clients[1], &latest.token, 0..20).await?;

    fixture.cluster.kill_nodes(&[2, 3, 4]).await?;
    empty_directory(&fixture.cluster.nodes[2].description.data_dir)?;
    fixture.cluster.nodes[2].restart()?;
    fixture
        .cluster
        .add_member(&fixture.cluster.nodes[2])
        .await?;
    fixture.cluster.wait_until_healthy().await?;
    assert_rows(&fixture.clients[2], &latest.token, 0..20).await?;
    assert_token_is_invalid(&fixture.clients[2], &lost.token).await?;

    // The added member knows of the recovery too.
    let marker_path = (fixture.cluster.nodes[2].description.data_dir).join("log/minority-recovery");
    wait_until("the marker", async || Ok(std::fs::metadata(&marker_path)?)).await?;
    Ok(())
}

#[tokio::test]
async fn standbys_are_backed_up_and_continue_after_the_loss_of_every_voter() -> Result<()> {
    let mut options = ClusterOptions::new(BINARY, 3);
    options.standby_count = 2;
    let mut fixture = Fixture::start_with(&options).await?;
    write_and_stop(&mut fixture, 0..10, 3).await?;
    let kept = write_and_stop(&mut fixture, 10..20, 4).await?;
    let lost = fixture.clients[2].load_rows(20..30).await?;
    fixture.cluster.kill_nodes(&[0, 1, 2]).await?;
    for index in [3, 4] {
        fixture.cluster.nodes[index].restart()?;
    }
    wait_for_no_leader(&fixture, &[3, 4]).await?;

    let run = |arguments| run_open_command(&fixture, 3, arguments);
    wait_until("both standbys to load their rows", async || {
        let output = run("backup stale.backup --allow-stale --overwrite")?;
        ensure!(output.contains("saved 20 rows"), output);
        Ok(())
    })
    .await?;
    let output = run("cluster proceed-without r0,r1,r2 --accept-data-loss")?;
    assert!(output.contains("voters:      r3, r4"), "{output}");
    fixture.clients[3].load_rows(30..31).await?;
    for client in &fixture.clients[3..] {
        assert_rows(client, &kept.token, (0..20).chain([30])).await?;
        assert_token_is_invalid(client, &lost.token).await?;
    }

    for index in 0..3 {
        fixture.cluster.nodes[index].restart()?;
    }
    wait_until_stopped(&fixture, &[0, 1, 2]).await
}

#[tokio::test]
async fn a_partition_is_refused_and_a_forced_recovery_stops_the_serving_majority() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let kept = fixture.clients[0].load_rows(0..10).await?;
    fixture.clients[0].get_rows(0..1, &kept.token).await?;
    fixture.cluster.isolate_nodes(&[0]).await?;
    wait_for_no_leader(&fixture, &[0]).await?;
    let refused = run_open_command(
        &fixture,
        0,
        "cluster proceed-without r1,r2 --accept-data-loss",
    );
    assert_failure(refused, "two databases");

    force_recovery(&fixture, 0, json!(["r1", "r2"])).await?;
    let abandoned = fixture.clients[1].load_rows(10..20).await?;
    let latest = fixture.clients[0].load_rows(20..21).await?;
    // A client that reaches both groups cannot continue a session on the other.
    assert_token_is_invalid(&fixture.clients[0], &abandoned.token).await?;
    assert_token_is_invalid(&fixture.clients[1], &latest.token).await?;

    // r2 learns of the recovery only from r1.
    (fixture.cluster)
        .block_links(|source, destination| source + destination == 2)
        .await?;
    wait_until_stopped(&fixture, &[1, 2]).await?;
    assert_rows(&fixture.clients[0], &latest.token, (0..10).chain([20])).await?;
    let export = "export rows.jsonl --collection notes --allow-stale --allow-disputed";
    let output = run_open_command(&fixture, 1, export)?;
    assert!(output.contains("exported 20 rows"), "{output}");
    Ok(())
}

#[tokio::test]
async fn of_two_groups_that_recover_at_once_only_one_keeps_serving() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let kept = fixture.clients[0].load_rows(0..10).await?;
    for client in &fixture.clients {
        client.get_rows(0..1, &kept.token).await?;
    }
    fixture.cluster.block_links(|_, _| true).await?;
    wait_for_no_leader(&fixture, &[0, 1, 2]).await?;
    let (first, second) = tokio::try_join!(
        force_recovery(&fixture, 0, json!(["r1", "r2"])),
        force_recovery(&fixture, 1, json!(["r0", "r2"]))
    )?;
    assert_ne!(first["epoch"], second["epoch"]);
    let winner = usize::from(second["epoch"].as_u64() > first["epoch"].as_u64());
    let abandoned = fixture.clients[1 - winner].load_rows(10..11).await?;

    fixture.cluster.heal().await?;
    wait_until_stopped(&fixture, &[1 - winner, 2]).await?;
    assert_rows(&fixture.clients[winner], &kept.token, 0..10).await?;
    assert_token_is_invalid(&fixture.clients[winner], &abandoned.token).await
}

#[tokio::test]
async fn a_later_recovery_of_the_old_quorum_stops_the_minority() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let kept = fixture.clients[1].load_rows(0..10).await?;
    fixture.cluster.isolate_nodes(&[0]).await?;
    wait_for_no_leader(&fixture, &[0]).await?;
    force_recovery(&fixture, 0, json!(["r1", "r2"])).await?;
    fixture.cluster.nodes[0].terminate().await?;
    fixture.cluster.reboot_nodes(&[1, 2]).await?;
    for index in [1, 2] {
        fixture.cluster.nodes[index].restart()?;
    }
    fixture.proceed_without(0, 1).await?;

    fixture.cluster.nodes[0].restart()?;
    wait_until_stopped(&fixture, &[0]).await?;
    assert_rows(&fixture.clients[2], &kept.token, 0..10).await
}

#[tokio::test]
async fn one_zone_of_a_sharded_cluster_continues_with_tls_and_its_keys() -> Result<()> {
    const ADMIN_KEY: &str = "0123456789abcdef0123456789abcdef";
    let directory = tempfile::tempdir()?;
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
    let [certificate_path, key_path] =
        ["node.pem", "key.pem"].map(|name| directory.path().join(name));
    std::fs::write(&certificate_path, identity.cert.pem())?;
    std::fs::write(&key_path, identity.signing_key.serialize_pem())?;
    let mut options = ClusterOptions::new(BINARY, 3).with_shards(2, 1);
    let environment = [
        ("TIDEGATE_TLS_CERT", certificate_path.clone()),
        ("TIDEGATE_TLS_CA", certificate_path.clone()),
        ("TIDEGATE_TLS_KEY", key_path),
        ("TIDEGATE_ADMIN_KEY", ADMIN_KEY.into()),
        (
            "TIDEGATE_CLUSTER_SECRET",
            "fedcba9876543210fedcba9876543210".into(),
        ),
    ];
    options.environment = Vec::from(environment.map(|(name, value)| (name.to_owned(), value)));
    options.credentials = CredentialArgs {
        api_key: Some(ADMIN_KEY.into()),
        tls_ca: Some(certificate_path),
    };
    let mut fixture = Fixture::start_with(&options).await?;
    fixture.cluster.wait_until_settled().await?;
    let (path, body) = ("/v1/keys/application", json!({"role": "write"}));
    let created = fixture.clients[2]
        .0
        .send_control(Method::PUT, path, body)
        .await?;
    let kept = write_and_stop(&mut fixture, 0..20, 0).await?;
    let lost = fixture.clients[2].load_rows(20..30).await?;
    let (survivors, others): (Vec<_>, Vec<_>) = (0..fixture.clients.len())
        .partition(|&index| fixture.cluster.nodes[index].description.replica == 0);
    // These shard copies have the writes that their log node lacks.
    for &index in &survivors[1..] {
        assert_rows(&fixture.clients[index], &lost.token, 0..30).await?;
    }
    fixture.cluster.reboot_nodes(&others).await?;
    fixture.cluster.nodes[0].restart()?;
    wait_for_no_leader(&fixture, &[0]).await?;

    let run = |index, arguments| run_command(&fixture, index, &options.credentials, arguments);
    let backup = async || run(survivors[1], "backup stale.backup --allow-stale");
    let output = wait_until("the node to load its rows", backup).await?;
    assert!(output.contains("saved 20 rows"), "{output}");
    run(0, "cluster proceed-without r1,r2 --accept-data-loss")?;
    let credentials = CredentialArgs {
        api_key: created["key"].as_str().map(str::to_owned),
        ..options.credentials.clone()
    };
    for (index, key) in survivors.into_iter().zip(30..) {
        let url = &fixture.cluster.nodes[index].description.url;
        let client = Client(Endpoint::new(url, &credentials)?.into());
        client.load_rows(key..key + 1).await?;
        assert_rows(&client, &kept.token, (0..20).chain(30..=key as u32)).await?;
        assert_token_is_invalid(&client, &lost.token).await?;
    }
    Ok(())
}
