//! Seeds that change in the configuration file of a running node.

use std::fs::{self, File};

use rustix::process::Signal;

use crate::harness::*;

#[test]
fn a_single_node_grows_and_recovers_by_rereading_its_seeds() {
    let (directory, first_port) = (tempfile::tempdir().unwrap(), find_free_ports(3));
    let urls = [0, 1, 2].map(|offset| format!("http://127.0.0.1:{}", first_port + offset));
    let write_config = |text: String| {
        fs::write(directory.path().join("new"), text).unwrap();
        fs::rename(
            directory.path().join("new"),
            directory.path().join("r0.toml"),
        )
        .unwrap();
    };
    let start_node = |replica: u16, flags: &str| {
        let port = first_port + replica;
        let arguments = format!(
            "serve --listen 127.0.0.1:{port} --replica {replica} --data-dir r{replica} {flags}"
        );
        let log = File::create(directory.path().join(format!("r{replica}.log"))).unwrap();
        Process::spawn(
            create_command(&arguments)
                .current_dir(&directory)
                .env_remove("TIDEGATE_LOG")
                .stderr(log),
        )
    };
    let wait_for_log = |text: &str| {
        wait_until(|| {
            fs::read_to_string(directory.path().join("r0.log"))
                .unwrap()
                .contains(text)
        });
    };
    write_config(String::new());
    let mut founder = start_node(0, "--config r0.toml");
    wait_until_ready(&urls[0]);

    let _second = start_node(1, &format!("--seeds {}", urls[0]));
    let add_member = || {
        create_command(&format!("member add {} --url {}", urls[1], urls[0]))
            .output()
            .unwrap()
    };
    wait_until(|| {
        let output = add_member();
        assert!(!output.status.success());
        String::from_utf8_lossy(&output.stderr).contains("could start a separate database")
    });

    // A sole voter waits for its seeds at every start, and this one never answers.
    write_config(format!("seeds = [{:?}]", urls[2]));
    wait_for_log("loaded new seeds");
    founder.stop(Signal::TERM);
    let _founder = start_node(0, "--config r0.toml");
    wait_until(|| {
        get_status(&urls[0])["recovery_cause"]
            .to_string()
            .contains(&urls[2])
    });
    // With no seeds, the loss of its disk would make it found another cluster.
    write_config("seeds = []".to_owned());
    wait_for_log("must name another node");
    assert_eq!(get_status(&urls[0])["is_voter"], false);

    write_config(format!("seeds = [{:?}]", urls[1]));
    wait_until_ready(&urls[0]);
    wait_until(|| add_member().status.success());
    wait_until_ready(&urls[1]);
}
