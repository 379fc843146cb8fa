//! A node with generated records. The tests' build has that feature.

use std::fs::{self, File};
use std::path::Path;

use rustix::process::Signal;

use crate::harness::{
    Process, create_command, expect_failure, expect_success, find_free_ports, wait_until_ready,
};

const WORKLOAD: &str = "--rows 1000 --data text-like --dimension 768 --vector-type float16 --text-bytes 1000 \
                        --seed 7 --search-rate 0 --write-rate 100 --sessions 10 --warmup 0 --duration 2";

/// Returns the size of the record files, and whether they hold only zeros.
fn inspect_record_files(directory: &Path) -> (usize, bool) {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.extension() == Some("records".as_ref()));
    let bytes = Vec::from_iter(paths.flat_map(|path| fs::read(path).unwrap()));
    (bytes.len(), bytes.iter().all(|&byte| byte == 0))
}

#[test]
fn generated_records_read_back_and_no_other_node_opens_them() {
    let directory = tempfile::tempdir().unwrap();
    let (path, port) = (directory.path(), find_free_ports(1));
    let url = format!("http://127.0.0.1:{port}");
    let create_serve = || {
        let mut command =
            create_command(&format!("serve --data-dir node --listen 127.0.0.1:{port}"));
        command.current_dir(path);
        command
    };
    let start_node = || {
        let variables = [
            ("TIDEGATE_GENERATED_RECORDS", "."),
            ("TIDEGATE_GENERATED_SEED", "7"),
        ];
        let node = Process::spawn(create_serve().envs(variables));
        wait_until_ready(&url);
        node
    };
    let run_bench = |flags| {
        expect_success(
            create_command(&format!("bench --url {url} {WORKLOAD} {flags}")).current_dir(path),
        )
    };
    // A purge includes a checkpoint, which writes the records.
    let write_records = || expect_success(&mut create_command(&format!("purge --url {url}")));
    let scratch = File::create(path.join("scratch")).unwrap();
    let switches = ["skip-reads", "skip-writes"].map(|name| path.join(name));
    switches
        .iter()
        .for_each(|switch| fs::write(switch, "").unwrap());

    let mut node = start_node();
    run_bench("--load-only --state state");
    write_records();
    assert_eq!(scratch.metadata().unwrap().len(), 0);
    switches
        .iter()
        .for_each(|switch| fs::remove_file(switch).unwrap());
    // The command fails unless every row that it reads back has its vector and its text.
    run_bench("--reuse --state state");
    write_records();
    assert!(scratch.metadata().unwrap().len() > 0);
    node.stop(Signal::KILL);
    let (size_bytes, is_empty) = inspect_record_files(&path.join("node/rows"));
    assert!(size_bytes >= 1000 * 4096 && is_empty, "{size_bytes}");

    expect_failure(&mut create_serve(), "has format version 4294967295");
    let _node = start_node();
    run_bench("--reuse --load-only");
}
