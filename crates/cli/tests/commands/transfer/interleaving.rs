//! Commands during which another command runs, the file changes or the link is slow.

use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use rustix::process::Signal;

use super::proxy::{UploadHook, contains_bytes, start_proxied_server};
use super::round_trip::post_json;
use super::*;

/// Runs `action` before the node receives the first request that contains `pattern`.
fn run_before_request(hook: &UploadHook, pattern: Vec<u8>, action: impl FnOnce() + Send + 'static) {
    let action = Mutex::new(Some(action));
    hook.get_or_init(|| {
        Box::new(move |bytes| {
            let action = action
                .lock()
                .unwrap()
                .take_if(|_| contains_bytes(bytes, &pattern));
            if let Some(action) = action {
                action();
            }
        })
    });
}

/// Writes `row_count` vectors of 64 components that all have `value`.
fn write_npy(path: &Path, row_count: usize, value: f32) {
    let header = format!("{{'descr': '<f4', 'fortran_order': False, 'shape': ({row_count}, 64)}}");
    let header = format!("{header:<117}\n");
    let values = value.to_le_bytes().repeat(64 * row_count);
    fs::write(
        path,
        [b"\x93NUMPY\x01\0\x76\0", header.as_bytes(), &values].concat(),
    )
    .unwrap();
}

#[test]
fn row_numbers_do_not_overwrite_a_concurrent_import() {
    for (first_value, is_equal) in [(1.0, false), (2.0, true)] {
        let directory = tempfile::tempdir().unwrap();
        let (server, hook) = start_proxied_server(directory.path());
        write_npy(&directory.path().join("first.npy"), 2, first_value);
        write_npy(&directory.path().join("second.npy"), 3, 2.0);
        let mut first_import = server.create_command("import first.npy --collection notes");
        run_before_request(&hook, 2_f32.to_le_bytes().repeat(8), move || {
            expect_success(&mut first_import);
        });
        if is_equal {
            server.run("import second.npy --collection notes");
            server.run("import second.npy --collection expected");
        } else {
            server.expect_failure("import second.npy --collection notes", "--first-id 2 ");
            server.run("import first.npy --collection expected");
        }
        assert_eq!(
            server.export_lines("notes"),
            server.export_lines("expected")
        );
    }
}

#[test]
fn suggested_first_id_follows_the_largest_stored_number() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    write_npy(&directory.path().join("first.npy"), 4000, 1.0);
    write_npy(&directory.path().join("second.npy"), 10, 2.0);
    server.run("import first.npy --collection notes --first-id 5");
    server.expect_failure("import second.npy --collection notes", "--first-id 4005 ");
    assert_eq!(server.export_lines("notes").len(), 4000);
}

#[test]
fn import_saves_rows_before_a_slow_link_has_carried_a_full_batch() {
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    write_npy(&directory.path().join("rows.npy"), 10_000, 2.0);
    let (vector_bytes, resumption) = (AtomicUsize::new(0), Arc::new(OnceLock::new()));
    let hook_resumption = Arc::clone(&resumption);
    hook.get_or_init(|| {
        Box::new(move |bytes| {
            if contains_bytes(bytes, &2_f32.to_le_bytes().repeat(8))
                && vector_bytes.fetch_add(bytes.len(), Ordering::Relaxed) > 256 << 10
            {
                hook_resumption.wait();
            }
        })
    });
    let mut import = server.create_command("import rows.npy --collection notes");
    let import = std::thread::spawn(move || expect_success(&mut import));
    let mut export = server.create_command("export - --collection notes");
    wait_until(|| !export.output().unwrap().stdout.is_empty());
    resumption.set(()).unwrap();
    import.join().unwrap();
    assert_eq!(server.export_lines("notes").len(), 10_000);
}

#[test]
fn restore_reads_the_verified_backup_after_its_path_was_replaced() {
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    for (name, value) in [("notes", 1), ("secrets", 2)] {
        let source = Server::start(directory.path());
        fs::write(directory.path().join("input.jsonl"), format_line(1, value)).unwrap();
        source.run(&format!("import input.jsonl --collection {name}"));
        source.run(&format!("backup {name}.backup"));
    }
    let [source, target] =
        ["secrets.backup", "notes.backup"].map(|name| directory.path().join(name));
    run_before_request(&hook, b".restore-".into(), || {
        fs::rename(source, target).unwrap()
    });
    server.run("restore notes.backup");
    assert_eq!(server.export_lines("notes"), [format_line(1, 1)].into());
}

/// The leader abandons a restore whose staging collections and row counts do not change.
#[test]
fn restore_shows_progress_while_it_waits_for_indexes() {
    let directory = tempfile::tempdir().unwrap();
    let source = Server::start(directory.path());
    write_npy(&directory.path().join("rows.npy"), 1, 2.0);
    source.run("import rows.npy --collection first");
    source.run("import rows.npy --collection second");
    source.run("backup all.backup");

    let (target, hook) = start_proxied_server(directory.path());
    let (url, counts) = (target.url.clone(), Arc::new(Mutex::new(BTreeSet::new())));
    let hook_counts = Arc::clone(&counts);
    hook.get_or_init(|| {
        Box::new(move |bytes| {
            // Each search is delayed for the keepalive interval.
            if contains_bytes(bytes, &1_f32.to_le_bytes().repeat(8)) {
                std::thread::sleep(Duration::from_secs(2));
                let count = restore::count_indexed_collections(&url);
                hook_counts.lock().unwrap().insert(count);
            }
        })
    });
    target.run("restore all.backup");
    assert_eq!(counts.lock().unwrap().last(), Some(&3));
    wait_until(|| restore::count_indexed_collections(&target.url) == 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn import_finds_an_existing_collection_by_its_alias() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    let session = connect(&server.url, Default::default()).await;
    session
        .create_collection("notes", 2, Metric::L2)
        .await
        .unwrap();
    session.set_alias("current", "notes").await.unwrap();
    fs::write(
        directory.path().join("rows.jsonl"),
        r#"{"id":"a","vector":[1,2]}"#,
    )
    .unwrap();
    // A new collection would have the default metric, cosine.
    server.run("import rows.jsonl --collection current");
    assert_eq!(server.export_lines("notes").len(), 1);
}

#[test]
fn failed_import_ends_only_after_its_pending_batches() {
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    // The rows fill one batch and a part of the next.
    let lines = Vec::from_iter((0..200).map(|id| format_line(id, 7)));
    fs::write(directory.path().join("first.jsonl"), lines.join("\n")).unwrap();
    // A gzip header and one stored block of empty lines, without the final block.
    let header = b"\x1f\x8b\x08\0\0\0\0\0\0\x03\0\xff\xff\0\0";
    let truncated = [&header[..], &[b'\n'; 0xffff]].concat();
    fs::write(directory.path().join("second.jsonl.gz"), truncated).unwrap();
    let release = Arc::new(OnceLock::new());
    let hook_release = Arc::clone(&release);
    run_before_request(&hook, b"0000000007".to_vec(), move || {
        std::thread::sleep(Duration::from_secs(1));
        hook_release.set(()).unwrap();
    });
    server.expect_failure(
        "import first.jsonl second.jsonl.gz --collection notes",
        "stopped after reading 200 rows",
    );
    assert!(release.get().is_some(), "a batch outlasted the command");
    assert!(!server.export_lines("notes").is_empty());
}

#[test]
fn interrupted_import_ends_only_after_its_pending_batches() {
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    fs::write(directory.path().join("rows.jsonl"), format_line(1, 7)).unwrap();
    let (arrival, release) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
    let (hook_arrival, hook_release) = (Arc::clone(&arrival), Arc::clone(&release));
    run_before_request(&hook, b"0000000007".to_vec(), move || {
        hook_arrival.set(()).unwrap();
        hook_release.wait();
    });
    let log_path = directory.path().join("log");
    let mut command = server.create_command("import rows.jsonl --collection notes");
    let mut import = Process::spawn(command.stderr(fs::File::create(&log_path).unwrap()));
    wait_until(|| arrival.get().is_some());
    import.send_signal(Signal::TERM);
    wait_until(|| {
        assert!(import.is_running(), "a batch outlasted the command");
        fs::read_to_string(&log_path).unwrap().contains("waiting")
    });
    // `timeout` sends the signal twice.
    import.send_signal(Signal::TERM);
    std::thread::sleep(Duration::from_secs(1));
    assert!(import.is_running(), "a batch outlasted the command");
    release.set(()).unwrap();
    let signal = import.stop(Signal::TERM).signal();
    assert_eq!(signal, Some(Signal::TERM.as_raw()));
    assert_eq!(server.export_lines("notes").len(), 1);
}

#[test]
fn import_of_row_numbers_into_float16_can_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(directory.path());
    write_npy(&directory.path().join("rows.npy"), 3, 0.1);
    for _ in 0..2 {
        server.run("import rows.npy --collection notes --vector-type float16");
    }
    assert_eq!(server.export_lines("notes").len(), 3);
}

#[test]
fn delayed_batch_overwrites_a_newer_row_only_if_its_import_sends_it_again() {
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    let lines = Vec::from_iter((0..20).map(|id| format_line(id, 100 + id)));
    fs::write(directory.path().join("rows.jsonl"), lines.join("\n")).unwrap();
    fs::write(directory.path().join("newer.jsonl"), format_line(5, 8)).unwrap();
    let commands = [
        "export - --collection notes",
        "import newer.jsonl --collection notes",
    ];
    let commands = Mutex::new(Vec::from(commands.map(|text| server.create_command(text))));
    let (sender, outputs) = std::sync::mpsc::channel();
    hook.get_or_init(|| {
        // The import precedes the first copy of row 5, and the export precedes the second.
        Box::new(move |bytes| {
            if contains_bytes(bytes, b"0000000105") {
                let mut commands = commands.lock().unwrap();
                if let Some(mut command) = commands.pop() {
                    sender.send(expect_success(&mut command)).unwrap();
                }
            }
        })
    });
    server.run("import rows.jsonl --collection notes");
    let export = outputs.try_iter().nth(1).expect("the delayed copy applied");
    assert!(export.contains(&format_line(5, 8)), "{export}");
    assert_eq!(server.export_lines("notes"), BTreeSet::from_iter(lines));
}

#[test]
fn delayed_batch_inserts_a_deleted_row_only_if_its_import_sends_it_again() {
    // More deletes than the refusals after which an import gives up without a known cause.
    const DELETE_COUNT: usize = 12;
    let json_pattern = b"0000000105".to_vec();
    let npy_pattern = 2_f32.to_le_bytes().repeat(8);
    for (file_name, pattern) in [("rows.jsonl", json_pattern), ("rows.npy", npy_pattern)] {
        let directory = tempfile::tempdir().unwrap();
        let (server, hook) = start_proxied_server(directory.path());
        fs::write(directory.path().join("rows.jsonl"), format_line(0, 105)).unwrap();
        write_npy(&directory.path().join("rows.npy"), 1, 2.0);
        let url = format!("{}/v1/collections/notes/write", server.url);
        let copy_count = Arc::new(AtomicUsize::new(0));
        let hook_count = Arc::clone(&copy_count);
        hook.get_or_init(|| {
            Box::new(move |bytes| {
                if contains_bytes(bytes, &pattern)
                    && hook_count.fetch_add(1, Ordering::SeqCst) < DELETE_COUNT
                {
                    let body = format!(
                        r#"{{"deletes": ["0"], "timeout_ms": 50000, "request_id": "{}"}}"#,
                        uuid::Uuid::now_v7()
                    );
                    let runtime = tokio::runtime::Runtime::new().unwrap();
                    runtime.block_on(post_json(&url, body));
                }
            })
        });
        server.run(&format!("import {file_name} --collection notes"));
        let copy_count = copy_count.load(Ordering::SeqCst);
        assert!(copy_count > DELETE_COUNT, "copy {copy_count} applied");
        assert_eq!(server.export_lines("notes").len(), 1);
    }
}

#[test]
fn row_keeps_its_condition_after_many_conflicts() {
    const CONFLICT_COUNT: usize = 12;
    let directory = tempfile::tempdir().unwrap();
    let (server, hook) = start_proxied_server(directory.path());
    fs::write(directory.path().join("rows.jsonl"), format_line(5, 105)).unwrap();
    fs::write(directory.path().join("newer.jsonl"), format_line(5, 8)).unwrap();
    let create_import = |_| server.create_command("import newer.jsonl --collection notes");
    let imports = Arc::new(Mutex::new(Vec::from_iter(
        (0..CONFLICT_COUNT).map(create_import),
    )));
    let hook_imports = Arc::clone(&imports);
    hook.get_or_init(|| {
        Box::new(move |bytes| {
            if contains_bytes(bytes, b"0000000105")
                && let Some(import) = &mut hook_imports.lock().unwrap().pop()
            {
                expect_success(import);
            }
        })
    });
    server.run("import rows.jsonl --collection notes");
    assert!(imports.lock().unwrap().is_empty(), "a delayed copy applied");
    assert_eq!(server.export_lines("notes"), [format_line(5, 105)].into());
}

#[test]
fn import_fails_if_a_forced_recovery_has_lost_one_of_its_batches() {
    let directory = tempfile::tempdir().unwrap();
    let (mut server, hook) = start_proxied_server(directory.path());
    let entry = fs::read_dir(directory.path()).unwrap().next().unwrap();
    let data_name = entry.unwrap().file_name().into_string().unwrap();
    let address = data_name.replace("data-", "127.0.0.1:");
    let restart_node = |server: &mut Server<'_>, script: &str| {
        server._process.stop(Signal::TERM);
        let mut shell = Command::new("sh");
        expect_success(
            shell
                .args(["-c", script, &data_name])
                .current_dir(&directory),
        );
        let mut serve = create_command(&format!("serve --listen {address} --data-dir {data_name}"));
        serve.env("TIDEGATE_ADVERTISE_URL", &server.url);
        server._process = Process::spawn(serve.current_dir(&directory));
        wait_until_ready(&server.url);
    };
    fs::write(directory.path().join("rows.jsonl"), format_line(0, 1)).unwrap();
    server.run("import rows.jsonl --collection notes");
    restart_node(&mut server, "cp -a $0 copy");

    // The second batch has the id 0 too, so it reads its rows only after the first has committed.
    let lines = Vec::from_iter(
        (0..200)
            .chain([0, 987_654_321])
            .map(|id| format_line(id, 7)),
    );
    fs::write(directory.path().join("rows.jsonl"), lines.join("\n")).unwrap();
    let (arrival, release) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::<()>::new()));
    let (hook_arrival, hook_release) = (Arc::clone(&arrival), Arc::clone(&release));
    hook.get_or_init(|| {
        Box::new(move |bytes| {
            if contains_bytes(bytes, b"987654321") {
                hook_arrival.get_or_init(|| ());
                hook_release.wait();
            }
        })
    });
    let mut import = server.create_command("import rows.jsonl --collection notes");
    let import = std::thread::spawn(move || expect_failure(&mut import, "INVALID_TOKEN"));
    wait_until(|| arrival.get().is_some());
    restart_node(
        &mut server,
        "rm -r $0 && mv copy $0 && touch $0/log/accept-data-loss",
    );
    release.set(()).unwrap();
    import.join().unwrap();
    assert_eq!(server.export_lines("notes"), [format_line(0, 1)].into());
}
