//! Incremental backups, interrupted ones, and both in S3.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::thread;

use rustix::process::Signal;
use tidegate_check::cluster::Node;
use tidegate_client::Session;
use tidegate_client::proto::{Collection, Consistency, ListCollectionsRequest, ReadOptions};

use super::*;

const DIMENSION: usize = 8;
/// With this many rows of [`LARGE_TEXT_BYTES`], a backup exceeds all buffers between a node and a pipe.
const LARGE_ROW_COUNT: u32 = 500;
const LARGE_TEXT_BYTES: usize = 60_000;
/// Exceeds the first part of an upload, and is less than half of a large backup.
const PROXIED_BYTES: u64 = 12 << 20;

async fn write_rows(
    session: &Session,
    name: &str,
    ids: std::ops::Range<u32>,
    value: f32,
    text_bytes: usize,
) {
    session
        .create_collection(name, DIMENSION as u32, Metric::L2)
        .await
        .unwrap();
    let create_row = |id: u32| Upsert {
        id: id.to_string(),
        vector: vec![value; DIMENSION],
        attributes: json!({"text": "x".repeat(text_bytes)}).to_string(),
    };
    let rows = Vec::from_iter(ids.map(create_row));
    // A write of large rows spans several messages of a dump.
    for rows in rows.chunks((3 << 20) / text_bytes.max(1000)) {
        session.upsert(name, rows.to_vec()).await.unwrap();
    }
}

async fn delete_rows(session: &Session, name: &str, ids: std::ops::Range<u32>) {
    session
        .delete(name, ids.map(|id| id.to_string()).collect())
        .await
        .unwrap();
}

async fn read_state(server: &Server<'_>) -> Vec<(Collection, BTreeSet<String>)> {
    let options = Some(ReadOptions {
        consistency: Consistency::Strong.into(),
        timeout_ms: Some(60_000),
        ..ReadOptions::default()
    });
    let session = connect(&server.url, Default::default()).await;
    let collections = session
        .read(ListCollectionsRequest { options })
        .await
        .unwrap()
        .collections;
    let add_rows = |collection: Collection| {
        let lines = server.export_lines(&collection.name);
        (collection, lines)
    };
    collections.into_iter().map(add_rows).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn increments_restore_every_kind_of_change() {
    let directory = tempfile::tempdir().unwrap();
    let [source, target] = [(); 2].map(|()| Server::start(directory.path()));
    let session = connect(&source.url, Default::default()).await;
    for name in ["dropped", "emptied", "recreated", "replaced"] {
        write_rows(&session, name, 0..10, 1.0, 10).await;
    }
    // The scan of a restore takes several pages.
    write_rows(&session, "notes", 0..12_000, 1.0, 200).await;
    session.set_alias("current", "dropped").await.unwrap();
    source.run("backup full");

    write_rows(&session, "notes", 11_990..12_010, 2.0, 10).await;
    delete_rows(&session, "notes", 0..100).await;
    delete_rows(&session, "emptied", 0..10).await;
    delete_rows(&session, "replaced", 0..5).await;
    session.set_alias("current", "notes").await.unwrap();
    session.delete_collection("dropped").await.unwrap();
    source.run("backup first --base full");

    write_rows(&session, "notes", 0..1, 3.0, 10).await;
    delete_rows(&session, "notes", 12_000..12_005).await;
    session.delete_collection("recreated").await.unwrap();
    session
        .create_collection("recreated", 3, Metric::Dot)
        .await
        .unwrap();
    session
        .set_text_attributes("notes", vec!["text".into()])
        .await
        .unwrap();
    source.run("restore full --replace --collection replaced");
    source.run("backup second --base first");
    let get_size = |name: &str| directory.path().join(name).metadata().unwrap().len();
    assert!(get_size("second") < get_size("full") / 20);

    target.run("backup other");
    target.run("backup foreign --base other");
    target.expect_failure("backup refused --base full", "start a full backup");
    source.expect_failure("backup full --base full --overwrite", "is also --base");
    let mut bytes = fs::read(directory.path().join("second")).unwrap();
    *bytes.iter_mut().nth_back(100).unwrap() ^= 1;
    fs::write(directory.path().join("damaged"), bytes).unwrap();
    for (names, expected) in [
        ("first", "is an increment"),
        ("full second", "an increment is missing"),
        ("full first first", "an increment is missing"),
        ("full foreign", "another cluster"),
        ("full full", "is a full backup"),
        ("full first damaged", "is corrupt"),
        ("full first absent", "cannot open"),
    ] {
        target.expect_failure(&format!("restore {names}"), expected);
    }
    assert!(read_state(&target).await.is_empty());
    target.run("restore full first second");
    assert!(read_state(&target).await == read_state(&source).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_of_one_collection_leaves_the_alias_of_another() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let session = connect(&server.url, Default::default()).await;
    write_rows(&session, "old", 0..1, 1.0, 10).await;
    session.set_alias("current", "old").await.unwrap();
    server.run("backup full");
    write_rows(&session, "new", 0..2, 1.0, 10).await;
    session.set_alias("current", "new").await.unwrap();
    server.run("restore full --collection old --replace");
    assert_eq!(server.export_lines("current").len(), 2);
    server.run("restore full --replace");
    assert_eq!(server.export_lines("current").len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restore_as_another_name_leaves_the_live_collection_and_its_alias() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let session = connect(&server.url, Default::default()).await;
    write_rows(&session, "notes", 0..5, 1.0, 10).await;
    write_rows(&session, "other", 0..1, 1.0, 10).await;
    session.set_alias("current", "notes").await.unwrap();
    server.run("backup full");
    write_rows(&session, "notes", 5..7, 2.0, 10).await;
    delete_rows(&session, "notes", 0..1).await;
    server.run("backup first --base full");
    let saved_lines = server.export_lines("notes");
    delete_rows(&session, "notes", 0..6).await;

    let live_state = read_state(&server).await;
    for (flags, expected) in [
        ("--replace", "--as needs exactly one --collection"),
        ("--collection notes --collection other", "exactly one"),
    ] {
        server.expect_failure(&format!("restore full {flags} --as saved"), expected);
    }
    for (name, expected) in [
        ("notes", "exists"),
        ("other", "exists"),
        ("current", "alias"),
        ("a/b", "--as: "),
    ] {
        server.expect_failure(
            &format!("restore full --collection notes --as {name}"),
            expected,
        );
    }
    assert!(read_state(&server).await == live_state);

    server.run("restore full --collection notes --as saved");
    assert_eq!(server.export_lines("saved").len(), 5);
    server.run("restore full first --collection notes --as saved --replace");
    let mut state = read_state(&server).await;
    let (saved, lines) = state.pop().unwrap();
    assert_eq!((&*saved.name, saved.aliases.len()), ("saved", 0));
    assert!(lines == saved_lines && state == live_state);
}

/// Passes the data directory of `server` to `change_directory` while it is stopped by `signal`.
fn restart_server(server: &mut Server<'_>, signal: Signal, change_directory: impl FnOnce(&Path)) {
    server._process.stop(signal);
    let port = server.url.rsplit(':').next().unwrap();
    change_directory(&server.directory.join(format!("data-{port}")));
    let mut serve = create_command(&format!(
        "serve --listen 127.0.0.1:{port} --data-dir data-{port}"
    ));
    server._process = Process::spawn(serve.current_dir(server.directory));
    wait_until_ready(&server.url);
}

fn copy_data_directory(server: &mut Server<'_>) {
    restart_server(server, Signal::TERM, |path| {
        let copy = path.with_extension("copy");
        expect_success(Command::new("cp").arg("-a").arg(path).arg(copy));
    });
}

/// Returns to the copy of [`copy_data_directory`] as after a reboot, which erases the flush record.
fn roll_back_data_directory(server: &mut Server<'_>) {
    restart_server(server, Signal::KILL, |path| {
        for record in Node::find_flush_records(path).unwrap() {
            fs::remove_file(record).unwrap();
        }
        fs::remove_dir_all(path).unwrap();
        fs::rename(path.with_extension("copy"), path).unwrap();
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn increment_is_refused_if_its_base_has_an_undone_change() {
    let directory = tempfile::tempdir().unwrap();
    let mut source = Server::start(directory.path());
    let session = connect(&source.url, Default::default()).await;
    write_rows(&session, "notes", 0..10, 1.0, 10).await;
    source.run("backup full");
    copy_data_directory(&mut source);
    let session = connect(&source.url, Default::default()).await;
    write_rows(&session, "notes", 3..4, 2.0, 10).await;
    source.run("backup overwrite --base full");
    delete_rows(&session, "notes", 3..4).await;
    source.run("backup delete");

    roll_back_data_directory(&mut source);
    let session = connect(&source.url, Default::default()).await;
    write_rows(&session, "notes", 9..12, 3.0, 10).await;
    for base in ["overwrite", "delete"] {
        source.expect_failure(&format!("backup next --base {base}"), "has old rows");
    }
    // The history still contains this base.
    source.run("backup next --base full");
    let target = Server::start(directory.path());
    target.run("restore full next");
    assert!(read_state(&target).await == read_state(&source).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn interrupted_backup_does_not_continue_after_an_undone_change() {
    let directory = tempfile::tempdir().unwrap();
    let mut source = start_large_source(directory.path()).await;
    copy_data_directory(&mut source);
    delete_rows(
        &connect(&source.url, Default::default()).await,
        "notes",
        0..1,
    )
    .await;
    kill_resumable_backup(&source);
    let mut command = source.create_command("backup -");
    let command = command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut backup = command.spawn().unwrap();
    let pipe = backup.stdout.as_mut().unwrap();
    pipe.read_exact(&mut vec![0; 5 << 20]).unwrap();

    roll_back_data_directory(&mut source);
    let output = backup.wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains("has old rows"),
        "{message}"
    );
    source.expect_failure("backup full --resume", "has old rows");
}

/// Leaves an unfinished backup `full` of a source from [`start_large_source`].
fn kill_resumable_backup(source: &Server<'_>) {
    let proxy_url = start_stalling_proxy(&source.url);
    let mut command = create_command(&format!("backup full --resume --url {proxy_url}"));
    let mut backup = Process::spawn(command.current_dir(source.directory));
    wait_until(|| source.directory.join("full.resume").exists());
    backup.stop(Signal::KILL);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn resumed_backup_does_not_keep_a_damaged_partial_file() {
    let directory = tempfile::tempdir().unwrap();
    let source = start_large_source(directory.path()).await;
    kill_resumable_backup(&source);
    let path = directory.path().join("full.partial");
    let mut bytes = fs::read(&path).unwrap();
    bytes[1 << 20] ^= 1;
    fs::write(path, bytes).unwrap();
    source.run("backup full --resume");
    source.run("restore full --dry-run");
}

/// Changes rows that an interrupted backup has saved, and others that it has not.
async fn change_large_rows(session: &Session) {
    for start in [0, LARGE_ROW_COUNT - 10] {
        delete_rows(session, "notes", start..start + 5).await;
        write_rows(session, "notes", start + 5..start + 10, 2.0, 10).await;
    }
    session.delete_collection("dropped").await.unwrap();
    write_rows(session, "added", 0..10, 1.0, 10).await;
}

async fn start_large_source(directory: &Path) -> Server<'_> {
    let source = Server::start(directory);
    let session = connect(&source.url, Default::default()).await;
    write_rows(&session, "dropped", 0..10, 1.0, 10).await;
    write_rows(&session, "notes", 0..LARGE_ROW_COUNT, 1.0, LARGE_TEXT_BYTES).await;
    source
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_piped_backup_continues_after_its_node_was_killed() {
    let directory = tempfile::tempdir().unwrap();
    let mut source = start_large_source(directory.path()).await;
    let mut backup = source
        .create_command("backup -")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut pipe, mut bytes) = (backup.stdout.take().unwrap(), vec![0; 2 << 20]);
    pipe.read_exact(&mut bytes).unwrap();

    restart_server(&mut source, Signal::KILL, |_| {});
    change_large_rows(&connect(&source.url, Default::default()).await).await;
    pipe.read_to_end(&mut bytes).unwrap();
    assert!(backup.wait().unwrap().success());
    assert!(bytes.len() < LARGE_ROW_COUNT as usize * LARGE_TEXT_BYTES * 9 / 8);

    fs::write(directory.path().join("resumed"), bytes).unwrap();
    let target = Server::start(directory.path());
    // Only the first segment has "dropped", and only the second has "added".
    target.expect_failure("restore resumed --collection dropped", "has no collection");
    target.run("restore resumed --collection added");
    assert_eq!(target.export_lines("added").len(), 10);
    let target = Server::start(directory.path());
    target.run("restore resumed");
    assert!(read_state(&target).await == read_state(&source).await);
}

/// Returns the URL of a proxy for `url` that passes only [`PROXIED_BYTES`] of each connection's responses.
fn start_stalling_proxy(url: &str) -> String {
    start_proxy(url, |node, mut client| {
        io::copy(&mut node.take(PROXIED_BYTES), &mut client).map(drop)
    })
}

/// Returns the URL of a proxy for `url`. `copy_responses` gets the sockets of the node and the client.
fn start_proxy(url: &str, copy_responses: fn(&TcpStream, &TcpStream) -> io::Result<()>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (proxy_url, address) = (
        format!("http://{}", listener.local_addr().unwrap()),
        url.replace("http://", ""),
    );
    let forward = move |mut client: &TcpStream, address: &str| {
        let mut node = &TcpStream::connect(address)?;
        thread::scope(|scope| {
            scope.spawn(move || copy_responses(node, client));
            // The copy ends with an error if the client is killed.
            let _ = io::copy(&mut client, &mut node);
            node.shutdown(Shutdown::Both)
        })
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let address = address.clone();
            thread::spawn(move || forward(&client, &address));
        }
    });
    proxy_url
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backup_continues_after_any_number_of_failures_while_it_advances() {
    let directory = tempfile::tempdir().unwrap();
    let source = Server::start(directory.path());
    let session = connect(&source.url, Default::default()).await;
    // A segment repeats the last write of the previous one, so the writes are small.
    for first_id in (0..LARGE_ROW_COUNT).step_by(4) {
        write_rows(
            &session,
            "notes",
            first_id..first_id + 4,
            1.0,
            LARGE_TEXT_BYTES,
        )
        .await;
    }
    // Each connection carries one message of rows.
    let proxy_url = start_proxy(&source.url, |node, mut client| {
        io::copy(&mut node.take(3 << 19), &mut client)?;
        client.shutdown(Shutdown::Write)
    });
    let mut backup = create_command(&format!("backup full --url {proxy_url}"));
    expect_success(backup.current_dir(directory.path()));
    let target = Server::start(directory.path());
    target.run("restore full");
    assert!(read_state(&target).await == read_state(&source).await);
}

/// Kills a backup to `prefix`, continues it, adds an increment and restores both.
async fn check_killed_backup(directory: &Path, prefix: &str, environment: &[(&str, &str)]) {
    let source = start_large_source(directory).await;
    let create_transfer = |url: &str, arguments: &str| {
        let mut command =
            create_command(&format!("{} --url {url}", arguments.replace('@', prefix)));
        command
            .env_clear()
            .envs(environment.iter().copied())
            .current_dir(directory);
        command
    };
    let is_present = |name: &str| {
        let output = create_transfer(&source.url, &format!("restore @{name} --dry-run")).output();
        let message = String::from_utf8(output.unwrap().stderr).unwrap();
        message.is_empty() || message.contains("is corrupt")
    };
    let proxy_url = start_stalling_proxy(&source.url);
    let mut backup = Process::spawn(&mut create_transfer(&proxy_url, "backup @full --resume"));
    wait_until(|| is_present("full.resume"));
    backup.stop(Signal::KILL);
    assert!(!is_present("full"));

    let session = connect(&source.url, Default::default()).await;
    change_large_rows(&session).await;
    let output = create_transfer(&source.url, "backup @full --resume")
        .output()
        .unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && message.contains("continuing after"),
        "{message}"
    );
    assert!(!is_present("full.resume"));
    expect_failure(
        &mut create_transfer(&source.url, "backup @full"),
        "--overwrite",
    );
    // The first segment of the base lacks this collection.
    delete_rows(&session, "added", 0..5).await;
    expect_success(&mut create_transfer(
        &source.url,
        "backup @increment --base @full",
    ));

    let target = Server::start(directory);
    expect_failure(
        &mut create_transfer(&target.url, "restore @full @absent"),
        "cannot open",
    );
    expect_success(&mut create_transfer(
        &target.url,
        "restore @full @increment",
    ));
    assert!(read_state(&target).await == read_state(&source).await);
}

/// Kills a backup to S3, aborts or completes its upload, and repeats the backup with the old state.
async fn check_lost_upload(directory: &Path, environment: &[(&str, &str); 3], is_aborted: bool) {
    let source = start_large_source(directory).await;
    let key = format!("backups/lost-{is_aborted}");
    let create_transfer = |url: &str, arguments: &str| {
        let mut command = create_command(&format!("{arguments} s3://{key} --url {url}"));
        command.env_clear().envs(*environment);
        command
    };
    let [key_id, secret, endpoint] = environment.map(|(_, value)| value);
    let call_store = |arguments: &str, suffix: &str| {
        let arguments = format!(
            "-sf --noproxy * --aws-sigv4 aws:amz:us-east-1:s3 -u {key_id}:{secret} \
             -H x-amz-content-sha256:UNSIGNED-PAYLOAD {arguments} {endpoint}/{key}{suffix}"
        );
        let mut curl = Command::new("curl");
        curl.args(arguments.split(' ')).current_dir(directory);
        curl.status().unwrap().success()
    };
    let proxy_url = start_stalling_proxy(&source.url);
    let mut backup = Process::spawn(&mut create_transfer(&proxy_url, "backup --resume"));
    wait_until(|| call_store("-o state", ".resume"));
    backup.stop(Signal::KILL);
    let mut backup = create_transfer(&source.url, "backup --resume --overwrite");
    if is_aborted {
        let state = fs::read(directory.join("state")).unwrap();
        let first_line = state.split(|&byte| byte == b'\n').next().unwrap();
        let state: serde_json::Value = serde_json::from_slice(first_line).unwrap();
        let query = format!("?uploadId={}", state["upload_id"].as_str().unwrap());
        assert!(call_store("-X DELETE", &query));
    } else {
        assert!(call_store("-o versions", ".resume-versions"));
        expect_success(&mut backup);
        assert!(call_store("-T state", ".resume") && call_store("-T versions", ".resume-versions"));
    }
    change_large_rows(&connect(&source.url, Default::default()).await).await;
    expect_success(&mut backup);
    let target = Server::start(directory);
    expect_success(&mut create_transfer(&target.url, "restore"));
    assert!(read_state(&target).await == read_state(&source).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_killed_backup_to_a_file_continues() {
    check_killed_backup(tempfile::tempdir().unwrap().path(), "./", &[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs SeaweedFS's `weed` on PATH; .ci/run installs it"]
async fn a_killed_backup_to_s3_continues() {
    const KEY_ID: &str = "key-id-for-the-tests";
    const SECRET: &str = "secret-for-the-tests";
    let (directory, first_port) = (tempfile::tempdir().unwrap(), find_free_ports(8));
    let credentials = [
        ("AWS_ACCESS_KEY_ID", KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET),
    ];
    let mut weed = Command::new("weed");
    weed.current_dir(directory.path()).envs(credentials).args(
        "server -s3 -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
         -master.volumeSizeLimitMB=256 -volume.max=32 -volume.minFreeSpace=0 -s3.port.iceberg=0 \
         -s3.localSocket=s3.sock -filer.localSocket=filer.sock"
            .split(' '),
    );
    for (port, service) in (first_port..)
        .step_by(2)
        .zip(["s3", "filer", "master", "volume"])
    {
        weed.arg(format!("-{service}.port={port}"));
        weed.arg(format!("-{service}.port.grpc={}", port + 1));
    }
    let mut weed = Process::spawn(&mut weed);
    wait_until(|| TcpStream::connect(("127.0.0.1", first_port)).is_ok());

    // The server creates the bucket at the first write.
    let endpoint = format!("http://127.0.0.1:{first_port}");
    let environment = [
        credentials[0],
        credentials[1],
        ("AWS_ENDPOINT_URL", &endpoint),
    ];
    check_killed_backup(directory.path(), "s3://backups/daily/", &environment).await;
    for is_aborted in [true, false] {
        check_lost_upload(directory.path(), &environment, is_aborted).await;
    }
    // A graceful shutdown takes 10 s.
    weed.stop(Signal::KILL);
}

#[test]
fn a_backup_by_a_scoped_key_is_no_base_for_another_scope_and_replaces_nothing() {
    const ADMIN_KEY: &str = "admin-key-for-the-tests";
    let directory = tempfile::tempdir().unwrap();
    let server = Server::spawn(directory.path(), &[("TIDEGATE_ADMIN_KEY", ADMIN_KEY)]);
    let as_admin = |arguments: &str| format!("{arguments} --api-key {ADMIN_KEY}");
    wait_until(|| {
        let mut command = server.create_command(&as_admin("key list"));
        command.output().unwrap().status.success()
    });
    let key = server.run(&as_admin(
        r#"key create a --role read --scope {"tenant":"a"}"#,
    ));
    let as_tenant = |arguments: &str| format!("{arguments} --api-key {}", key.trim());

    server.run(&as_tenant("backup scoped"));
    server.run(&as_tenant("backup increment --base scoped"));
    server.expect_failure(&as_admin("backup refused --base scoped"), "has the scope");
    server.expect_failure(
        &as_admin("restore scoped --replace"),
        "would delete all others",
    );
    server.run(&as_admin("restore scoped increment"));

    server.run(&as_admin("backup full"));
    server.expect_failure(&as_tenant("backup refused --base full"), "has the scope");
}

#[test]
fn increment_is_refused_for_a_key_with_fewer_collections_than_its_base() {
    const ADMIN_KEY: &str = "admin-key-for-the-tests";
    let directory = tempfile::tempdir().unwrap();
    let server = Server::spawn(directory.path(), &[("TIDEGATE_ADMIN_KEY", ADMIN_KEY)]);
    let with_key = |arguments: &str, key: &str| format!("{arguments} --api-key {}", key.trim());
    wait_until(|| {
        let mut command = server.create_command(&with_key("key list", ADMIN_KEY));
        command.output().unwrap().status.success()
    });
    let [narrow, wide] = [
        "narrow --collection a",
        "wide --collection a --collection b",
    ]
    .map(|flags| {
        server.run(&with_key(
            &format!("key create {flags} --role read"),
            ADMIN_KEY,
        ))
    });

    server.run(&with_key("backup narrow", &narrow));
    server.run(&with_key("backup same --base narrow", &narrow));
    server.run(&with_key("backup wide --base same", &wide));
    server.run(&with_key("backup all --base wide", ADMIN_KEY));
    for base in ["wide", "all"] {
        let arguments = with_key(&format!("backup refused --base {base}"), &narrow);
        server.expect_failure(&arguments, "is limited to the collections");
    }
}
