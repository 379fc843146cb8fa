//! Backups and restores through an S3 server that fails, stalls or loses responses.

use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Stdio};
use std::sync::{Arc, Barrier, Mutex};
use std::thread;

use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::s3_mock::{Operation, Response, S3Mock, create_error};
use super::*;

/// With this many rows of 50 KB, a backup has four parts.
const LARGE_ROW_COUNT: u32 = 560;
/// Exceeds the ten retries that `object_store` makes by default.
const OUTAGE_REQUEST_COUNT: usize = 11;

struct Fixture<'a> {
    server: Server<'a>,
    store: Arc<S3Mock>,
}

impl<'a> Fixture<'a> {
    fn start(directory: &'a TempDir, row_count: u32) -> Self {
        let fixture = Self {
            server: Server::start(directory.path()),
            store: S3Mock::start(),
        };
        fixture.import_rows(0..row_count);
        fixture
    }

    fn import_rows(&self, ids: std::ops::Range<u32>) {
        let text = "x".repeat(50_000);
        let format_row = |id| format!("{}\n", json!({"id": id, "vector": [1], "text": text}));
        let path = self.server.directory.join("input.jsonl");
        fs::write(path, String::from_iter(ids.map(format_row))).unwrap();
        self.server.run("import input.jsonl --collection notes");
    }

    /// `@` in `arguments` stands for the bucket.
    fn create_command(&self, arguments: &str) -> Command {
        let arguments = arguments.replace('@', "s3://backups/");
        let mut command = self.server.create_command(&arguments);
        command.env_clear().envs([
            ("AWS_ACCESS_KEY_ID", "key-id-for-the-tests"),
            ("AWS_SECRET_ACCESS_KEY", "secret-for-the-tests"),
            ("AWS_ENDPOINT_URL", &self.store.url),
        ]);
        command
    }

    #[track_caller]
    fn run(&self, arguments: &str) -> String {
        expect_success(&mut self.create_command(arguments))
    }

    fn spawn(&self, arguments: &str) -> Child {
        let mut command = self.create_command(arguments);
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        command.spawn().unwrap()
    }

    #[track_caller]
    fn expect_row_count(&self, names: &str, row_count: u32) {
        let listing = self.run(&format!("restore {names} --dry-run"));
        let expected = format!("notes: {row_count} rows");
        assert!(listing.contains(&expected), "{listing}");
    }

    fn count_uploads(&self) -> usize {
        self.store.bucket.0.lock().unwrap().uploads.len()
    }
}

fn stall_request() -> Response {
    loop {
        thread::park();
    }
}

/// Returns the exit status and the standard error of `child`, which must end within the timeout.
#[track_caller]
fn wait_for_exit(mut child: Child) -> (std::process::ExitStatus, String) {
    wait_until(|| child.try_wait().unwrap().is_some());
    let output = child.wait_with_output().unwrap();
    (output.status, String::from_utf8(output.stderr).unwrap())
}

#[test]
fn overlapping_backup_does_not_replace_the_one_that_completed_first() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    let barrier = Arc::new(Barrier::new(2));
    let hook_barrier = Arc::clone(&barrier);
    fixture.store.set_hook(move |request, _| {
        if (request.operation, request.number) == (Operation::CompleteUpload, 1) {
            hook_barrier.wait();
        }
        None
    });
    let first = fixture.spawn("backup @full");
    wait_until(|| fixture.store.count_requests(Operation::CompleteUpload) == 1);
    fixture.import_rows(1..2);
    fixture.run("backup @full");
    fixture.run("backup @increment --base @full");
    barrier.wait();
    let (status, message) = wait_for_exit(first);
    assert!(
        !status.success() && message.contains("the object exists"),
        "{message}"
    );
    fixture.expect_row_count("@full @increment", 2);
    assert_eq!(fixture.count_uploads(), 0);
}

#[test]
fn store_without_conditional_completion_takes_a_backup_unless_the_object_has_appeared() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.store.set_hook(|request, bucket| {
        if (request.operation, &*request.key) == (Operation::UploadPart, "taken") {
            let objects = &mut bucket.0.lock().unwrap().objects;
            objects.insert(request.key.clone(), b"other".to_vec());
        }
        let is_conditional = request.headers.contains_key("if-none-match");
        is_conditional.then(|| create_error(501, "NotImplemented"))
    });
    fixture.run("backup @full");
    fixture.expect_row_count("@full", 1);
    let mut backup = fixture.create_command("backup @taken");
    expect_failure(&mut backup, "the object exists");
}

#[test]
fn backup_succeeds_if_the_response_to_its_completion_is_lost() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    for flags in ["", " --overwrite", " --overwrite --resume"] {
        fixture.store.set_hook(|request, bucket| {
            let response = bucket.execute_request(request);
            let is_lost = (request.operation, request.number) == (Operation::CompleteUpload, 1);
            Some(if is_lost { Response::new() } else { response })
        });
        fixture.run(&format!("backup @full{flags}"));
        assert_eq!(fixture.store.count_requests(Operation::CreateUpload), 1);
        fixture.expect_row_count("@full", 1);
    }
}

#[test]
fn older_object_of_the_same_size_does_not_pass_for_an_aborted_upload() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.run("backup @full");
    fixture.store.set_hook(|request, bucket| {
        if request.operation == Operation::CompleteUpload {
            bucket.0.lock().unwrap().uploads.clear();
        }
        None
    });
    let mut backup = fixture.create_command("backup @full --overwrite");
    expect_failure(&mut backup, "NoSuchUpload");
}

#[test]
fn complete_backup_succeeds_if_its_resume_state_cannot_be_deleted() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.store.set_hook(|request, _| {
        (request.operation == Operation::Delete).then(|| create_error(403, "AccessDenied"))
    });
    fixture.run("backup @full --resume");
    fixture.expect_row_count("@full", 1);
}

#[test]
fn refused_completion_reports_the_error_of_the_store_after_one_upload() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.store.set_hook(|request, _| {
        (request.operation == Operation::CompleteUpload).then(|| create_error(400, "InvalidPart"))
    });
    let mut backup = fixture.create_command("backup @full --resume");
    expect_failure(&mut backup, "InvalidPart");
    assert_eq!(fixture.store.count_requests(Operation::CreateUpload), 1);
}

#[test]
fn parts_have_one_size_in_a_resumed_backup() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, LARGE_ROW_COUNT);
    fixture.store.set_hook(|request, bucket| {
        let has_state = bucket.0.lock().unwrap().objects.contains_key("full.resume");
        (request.operation == Operation::UploadPart && has_state)
            .then(|| create_error(403, "AccessDenied"))
    });
    let mut backup = fixture.create_command("backup @full --resume");
    expect_failure(&mut backup, "AccessDenied");
    fixture.store.set_hook(|_, _| None);
    let (status, message) = wait_for_exit(fixture.spawn("backup @full --resume"));
    assert!(
        status.success() && message.contains("continuing after") && !message.contains("again"),
        "{message}"
    );
    fixture.expect_row_count("@full", LARGE_ROW_COUNT);
}

#[test]
fn backup_and_restore_outlast_an_outage() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.run("backup @first");
    fixture.store.set_hook(|request, bucket| {
        let is_transfer = matches!(request.operation, Operation::UploadPart | Operation::Get);
        if !is_transfer || request.number > OUTAGE_REQUEST_COUNT {
            return None;
        }
        Some(match request.number % 4 {
            0 => Response::new(),
            1 if request.operation == Operation::Get => {
                bucket.execute_request(request)[..1000].to_vec()
            }
            2 => create_error(400, "RequestTimeout"),
            _ => create_error(503, "SlowDown"),
        })
    });
    let commands = ["backup @second", "restore @first --replace"];
    for child in commands.map(|arguments| fixture.spawn(arguments)) {
        let (status, message) = wait_for_exit(child);
        assert!(status.success(), "{message}");
    }
    fixture.expect_row_count("@second", 1);
}

#[test]
fn stalled_requests_are_repeated() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.run("backup @first");
    fixture.store.set_hook(|request, _| {
        let is_transfer = matches!(request.operation, Operation::UploadPart | Operation::Get);
        (is_transfer && request.number == 1).then(stall_request)
    });
    let commands = ["backup @second", "restore @first --replace"];
    for child in commands.map(|arguments| fixture.spawn(arguments)) {
        let (status, message) = wait_for_exit(child);
        assert!(status.success(), "{message}");
    }
    fixture.expect_row_count("@second", 1);
}

#[test]
fn signal_ends_a_backup_that_waits_for_the_store() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    for (operation, expected) in [
        (Operation::UploadPart, "interrupted by a signal"),
        (Operation::CompleteUpload, "may have been completed"),
    ] {
        let store = &fixture.store;
        store.set_hook(move |request, _| (request.operation == operation).then(stall_request));
        let backup = fixture.spawn("backup @full");
        wait_until(|| store.count_requests(operation) > 0);
        kill_process(Pid::from_child(&backup), Signal::TERM).unwrap();
        let (status, message) = wait_for_exit(backup);
        assert_eq!(status.signal(), Some(Signal::TERM.as_raw()));
        assert!(message.contains(expected), "{message}");
        assert_eq!(fixture.count_uploads(), 0);
    }
}

#[test]
fn restore_downloads_an_increment_only_after_its_predecessor() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.run("backup @full");
    // Each of these has three ranges.
    fixture.import_rows(0..200);
    fixture.run("backup @first --base @full");
    fixture.import_rows(0..200);
    fixture.run("backup @second --base @first");
    let keys = Arc::new(Mutex::new(Vec::new()));
    let hook_keys = Arc::clone(&keys);
    fixture.store.set_hook(move |request, _| {
        if !request.headers.get("range")?.starts_with("bytes=0-") {
            hook_keys.lock().unwrap().push(request.key.clone());
            // A concurrent download would overtake this one.
            thread::sleep(std::time::Duration::from_millis(100));
            hook_keys.lock().unwrap().push(request.key.clone());
        }
        None
    });
    fixture.run("restore @full @first @second --replace");
    let mut keys = keys.lock().unwrap();
    keys.dedup();
    assert_eq!(*keys, ["first", "second"]);
    assert_eq!(fixture.server.export_lines("notes").len(), 200);
}

#[test]
fn restore_refuses_an_increment_that_is_replaced_after_the_check_of_the_chain() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::start(&directory, 1);
    fixture.run("backup @full");
    fixture.run("backup @increment --base @full");
    fixture.run("backup @other");
    fixture.store.set_hook(|request, bucket| {
        let response = bucket.execute_request(request);
        if (request.operation, &*request.key) == (Operation::Get, "increment") {
            let objects = &mut bucket.0.lock().unwrap().objects;
            objects.insert(request.key.clone(), objects["other"].clone());
        }
        Some(response)
    });
    let mut restore = fixture.create_command("restore @full @increment --replace");
    expect_failure(&mut restore, "has been replaced");
}
