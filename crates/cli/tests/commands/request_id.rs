//! `tidegate request-id`.

use std::process::Command;
use std::time::{Duration, SystemTime};

use tidegate_core::validation::parse_request_id;

#[test]
fn each_call_prints_a_new_id_of_the_current_time() {
    let started_at = SystemTime::now() - Duration::from_millis(1);
    let ids = [(); 2].map(|()| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidegate"));
        let output = command.arg("request-id").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let text = String::from_utf8(output.stdout).unwrap();
        parse_request_id(text.strip_suffix('\n').unwrap()).unwrap()
    });
    assert_ne!(ids[0], ids[1]);
    let time = SystemTime::from(ids[0].get_timestamp().unwrap());
    assert!((started_at..=SystemTime::now()).contains(&time), "{time:?}");
}
