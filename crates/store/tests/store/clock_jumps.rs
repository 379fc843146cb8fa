//! Deduplication and timestamps while the cluster's clock jumps.

use tempfile::TempDir;
use tidegate_core::command::{Condition, MetadataUpdate, Operation};
use tidegate_core::{ClusterVersion, Command, ErrorCode, Result, Timestamp};
use tidegate_store::{RequestState, StoreWriter};

use crate::support::*;

const MINUTE_MS: i64 = 60_000;
const YEAR_MS: i64 = 365 * 24 * 60 * MINUTE_MS;

fn encode_upgrade(version: ClusterVersion) -> Vec<u8> {
    encode(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Timestamp::ZERO,
        value: Some(&version.to_number().to_le_bytes()),
    }))
}

/// Two replicas with the same log. One restarts from its checkpoint, and must give the same results.
struct Replicas {
    directory: TempDir,
    restarting: Option<StoreWriter>,
    continuous: StoreWriter,
    true_ms: u64,
    clock_offset_ms: i64,
    acknowledged: Vec<(Vec<u8>, Timestamp)>,
    request_count: u64,
}

impl Replicas {
    fn new(version: ClusterVersion, clock_offset_ms: i64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut replicas = Self {
            restarting: Some(open_store(directory.path()).1),
            continuous: tidegate_store::Store::open_in_memory().1,
            directory,
            true_ms: START_MS,
            clock_offset_ms,
            acknowledged: Vec::new(),
            request_count: 0,
        };
        if version > ClusterVersion::V1 {
            replicas.apply_command(&encode_upgrade(version)).unwrap();
        }
        replicas.apply_command(&encode_creation(2)).unwrap();
        replicas
    }

    fn apply_command(&mut self, command: &[u8]) -> Result<Timestamp> {
        let now_ms = self.true_ms.saturating_add_signed(self.clock_offset_ms);
        let [first, second] =
            [self.restarting.as_mut().unwrap(), &mut self.continuous].map(|writer| {
                writer
                    .apply_batch(Timestamp::from_unix_millis(now_ms), &[command])
                    .remove(0)
            });
        assert_eq!(first, second);
        first
    }

    /// Sends a new write, half a second after the previous one.
    fn send_write(&mut self, client_offset_ms: i64) -> Result<()> {
        self.true_ms += 500;
        self.request_count += 1;
        let id_ms = self.true_ms.saturating_add_signed(client_offset_ms);
        let request_id = create_request_id(id_ms, self.request_count);
        let command = add_request_id(&encode_upsert("a", 1, 2), request_id);
        let timestamp = self.apply_command(&command)?;
        assert!(
            self.acknowledged
                .last()
                .is_none_or(|last| last.1 < timestamp)
        );
        self.acknowledged.push((command, timestamp));
        Ok(())
    }

    fn write_for_minutes(&mut self, minute_count: u32, client_offset_ms: i64) {
        (0..minute_count * 120).for_each(|_| self.send_write(client_offset_ms).unwrap());
    }

    /// Returns the size of the deduplication files.
    fn restart_replica(&mut self) -> u64 {
        let mut writer = self.restarting.take().unwrap();
        let files = writer.write_checkpoint(Vec::new()).unwrap().files.clone();
        drop(writer);
        self.restarting = Some(open_store(self.directory.path()).1);
        let request_files = files.iter().filter(|file| file.name.ends_with(".requests"));
        request_files.map(|file| file.size).sum()
    }

    /// Repeats every acknowledged write, and returns the number that get their first result.
    fn repeat_writes(&mut self) -> usize {
        let mut remembered_count = 0;
        for (command, expected) in self.acknowledged.clone() {
            match self.apply_command(&command) {
                Ok(timestamp) => {
                    assert_eq!(timestamp, expected, "a write applied twice");
                    remembered_count += 1;
                }
                Err(error) => assert_eq!(error.code, ErrorCode::RequestExpired),
            }
        }
        remembered_count
    }
}

#[test]
fn writes_apply_once_and_resume_as_soon_as_a_jump_is_corrected() {
    for jump_ms in [
        3 * MINUTE_MS,
        20 * MINUTE_MS,
        YEAR_MS,
        -20 * MINUTE_MS,
        -YEAR_MS,
    ] {
        for client_offset_ms in [0, jump_ms] {
            let mut replicas = Replicas::new(ClusterVersion::V2, 0);
            replicas.write_for_minutes(3, 0);
            // These ids have the times of the writes that follow the correction.
            replicas.write_for_minutes(1, 2 * MINUTE_MS);
            for jump_write_count in [4, 600] {
                replicas.clock_offset_ms = jump_ms;
                (0..jump_write_count).for_each(|_| drop(replicas.send_write(client_offset_ms)));
                replicas.restart_replica();
                replicas.repeat_writes();
                replicas.clock_offset_ms = 0;
                replicas.repeat_writes();
                replicas.write_for_minutes(25, 0);
                replicas.restart_replica();
                assert!(replicas.repeat_writes() >= 250);
            }
            let [.., (_, earlier), _, (_, later)] = replicas.acknowledged[..] else {
                unreachable!("there are more than three writes");
            };
            let elapsed_ms = later.saturating_duration_since(earlier).as_millis();
            assert!((980..=1000).contains(&elapsed_ms), "{elapsed_ms}");
        }
    }
}

#[test]
fn ids_far_ahead_of_the_clock_keep_no_expired_entries_on_disk() {
    let mut replicas = Replicas::new(ClusterVersion::V2, YEAR_MS);
    replicas.clock_offset_ms = 0;
    for _ in 0..20 {
        replicas.write_for_minutes(3, 0);
        replicas.send_write(YEAR_MS).unwrap();
        let file_bytes = replicas.restart_replica();
        assert!(file_bytes < 64 << 10, "{file_bytes}");
        assert!(replicas.repeat_writes() >= 250);
    }
}

#[test]
fn version_1_keeps_its_rule_and_what_it_dropped_stays_refused() {
    let mut replicas = Replicas::new(ClusterVersion::V1, 0);
    replicas.write_for_minutes(1, 0);
    replicas.clock_offset_ms = 10 * MINUTE_MS;
    let jumped = replicas.apply_command(&encode_delete("a")).unwrap();
    replicas.clock_offset_ms = 0;
    assert_eq!(
        replicas.send_write(0).unwrap_err().code,
        ErrorCode::RequestExpired
    );
    let upgrade = encode_upgrade(ClusterVersion::V2);
    assert_eq!(replicas.apply_command(&upgrade), Ok(jumped.next().next()));
    replicas.restart_replica();
    assert_eq!(replicas.repeat_writes(), 0);
}

#[test]
fn an_outcome_query_for_a_completed_request_has_the_result_of_its_duplicate() {
    for version in [ClusterVersion::V1, ClusterVersion::V2, ClusterVersion::V3] {
        for jump_ms in [0, 3 * MINUTE_MS, YEAR_MS, -2 * MINUTE_MS, -YEAR_MS] {
            let mut replicas = Replicas::new(version, 0);
            replicas.write_for_minutes(3, 0);
            let mut completed = replicas.acknowledged.clone();
            completed.retain(|(command, _)| {
                let request_id = Command::decode_request_id(command).unwrap();
                replicas
                    .continuous
                    .get_store()
                    .get_request_state(request_id)
                    != RequestState::New
            });
            // The first result has been dropped, which cluster version 1 does not record.
            let has_dropped_result = completed[0] == replicas.acknowledged[0];
            assert_eq!(has_dropped_result, version > ClusterVersion::V1);
            // The clock jumps between the lookup and the append.
            for clock_offset_ms in [jump_ms, 0] {
                replicas.clock_offset_ms = clock_offset_ms;
                replicas.restart_replica();
                for (command, first_timestamp) in &completed {
                    let query = Command::decode(command).unwrap().to_outcome_query();
                    let [actual, expected] = [&query.encode(), command]
                        .map(|bytes| replicas.apply_command(bytes).map_err(|error| error.code));
                    assert_eq!(actual, expected);
                    assert!(
                        [Ok(*first_timestamp), Err(ErrorCode::RequestExpired)].contains(&actual)
                    );
                }
            }
        }
    }
}

#[test]
fn an_outcome_query_without_a_first_result_is_refused() {
    let mut replicas = Replicas::new(ClusterVersion::V3, 0);
    let upsert = encode_upsert(Condition::UNSATISFIABLE.id, 1, 2);
    // The second query finds the row that its condition names.
    for index in 0..2 {
        let request_id = create_request_id(START_MS, index);
        let command = add_request_id(&upsert, request_id);
        let query = Command::decode(&command).unwrap().to_outcome_query();
        let error = replicas.apply_command(&query.encode()).unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition);
        let state = replicas
            .continuous
            .get_store()
            .get_request_state(request_id);
        assert!(
            matches!(state, RequestState::Decided(first) if first.error_code == Some(error.code))
        );
        replicas.apply_command(&upsert).unwrap();
    }
}

#[test]
fn alternating_clocks_accelerate_timestamps_only_below_version_4() {
    for (version, expected_seconds) in [(ClusterVersion::V3, 100..500), (ClusterVersion::V4, 0..1)]
    {
        let mut replicas = Replicas::new(version, 10 * MINUTE_MS);
        let write = encode_upsert("a", 1, 2);
        let timestamps = Vec::from_iter((0..200).map(|index| {
            replicas.true_ms += 5;
            replicas.clock_offset_ms = index % 2 * -5 * MINUTE_MS;
            replicas.apply_command(&write).unwrap().to_unix_millis()
        }));
        let seconds = (timestamps[199] - timestamps[0]) / 1000;
        assert!(
            expected_seconds.contains(&seconds),
            "{version:?}: {seconds}"
        );
    }
}
