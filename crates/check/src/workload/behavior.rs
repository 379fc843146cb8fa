//! What a session does in one step: a read, a write with its retries and copies, or a drop.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidegate_core::ClusterVersion;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use uuid::Uuid;

use super::WorkloadOptions;
use super::generator::{Generator, STABLE_COLLECTION_COUNT, VOLATILE_COLLECTION};
use super::recorder::{Caller, Recorder};
use super::text::{add_text_to_changes, add_text_to_query};
use crate::history::{AnswerBody, Failure, Mutation, Query, ScanPage, Timestamp};
use crate::rows::{Filter, GroupBy, Key, Metric, Version};

/// Bounds the writes that are being retried during an outage, so that reads continue.
const MAX_PENDING_WRITES: usize = 40;
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The mean number of steps per second that drop and re-create the volatile collection.
const DROPS_PER_SECOND: f64 = 0.7;

/// The mean number of steps per second that rebuild the index of a collection.
const REBUILDS_PER_SECOND: f64 = 0.05;
/// The same for the steps that set `text_attributes`, half of which rebuild the text index.
const TEXT_REBUILDS_PER_SECOND: f64 = 0.4;

/// The same for the steps that move or delete the alias.
const ALIAS_CHANGES_PER_SECOND: f64 = 3.0;

/// The mean number of steps per second that dump a collection.
const DUMPS_PER_SECOND: f64 = 0.2;

/// The state that all steps share.
pub(super) struct Context {
    pub options: WorkloadOptions,
    pub recorder: Recorder,
    pub generator: Generator,
    write_permits: Semaphore,
    drop_permit: Semaphore,
    /// Closed when the workload stops, which sends the remaining late copies at once.
    pub stop_signal: Semaphore,
}

impl Context {
    pub(super) fn new(options: WorkloadOptions, scoped_keys: Vec<String>) -> anyhow::Result<Self> {
        Ok(Self {
            recorder: Recorder::new(options.clone(), scoped_keys)?,
            generator: Generator::new(&options),
            options,
            write_permits: Semaphore::new(MAX_PENDING_WRITES),
            drop_permit: Semaphore::new(1),
            stop_signal: Semaphore::new(0),
        })
    }
}

/// One step of one session. Steps of a session overlap freely.
pub(super) struct Step {
    context: Arc<Context>,
    rng: StdRng,
    caller: Caller,
}

impl Step {
    pub(super) fn new(context: Arc<Context>, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        // The minimum of two draws makes low-numbered sessions busy enough to overlap themselves.
        let sessions = 0..context.options.sessions;
        let mut caller = Caller {
            session: rng
                .random_range(sessions.clone())
                .min(rng.random_range(sessions)),
            collection: Generator::draw_collection(&mut rng),
            sends_token: rng.random_bool(0.85),
            uses_alias: false,
        };
        caller.uses_alias = caller.collection != VOLATILE_COLLECTION
            && rng.random_bool(0.1)
            && !context.options.tenants;
        Self {
            context,
            rng,
            caller,
        }
    }

    /// Directs the step at `collection`, with the session's token.
    pub(super) fn with_collection(mut self, collection: u8) -> Self {
        (self.caller.collection, self.caller.sends_token) = (collection, true);
        self.caller.uses_alias = false;
        self
    }

    pub(super) async fn run(mut self) {
        let rate = f64::from(self.context.options.rate);
        if self.rng.random_bool((DROPS_PER_SECOND / rate).min(0.05)) {
            self.with_collection(VOLATILE_COLLECTION)
                .recreate_collection()
                .await;
        } else if self.rng.random_bool(REBUILDS_PER_SECOND / rate) {
            let rebuild = Mutation::RebuildIndex(self.rng.random());
            let _ = self.retry_write(Uuid::now_v7(), &rebuild).await;
        } else if self.rng.random_bool(TEXT_REBUILDS_PER_SECOND / rate) {
            let mutation = Mutation::SetTextAttributes(self.rng.random());
            let _ = self.retry_write(Uuid::now_v7(), &mutation).await;
        } else if self
            .rng
            .random_bool((ALIAS_CHANGES_PER_SECOND / rate).min(0.05))
            && !self.context.options.tenants
        {
            self.change_alias().await;
        } else if self.rng.random_bool(DUMPS_PER_SECOND / rate) {
            self.read(Query::Dump).await;
        } else if self.rng.random_bool(0.35) {
            self.write_rows().await;
        } else if self.rng.random_bool(0.01) {
            self.scan_rows().await;
        } else {
            let query = self
                .context
                .generator
                .draw_query(self.caller.collection, &mut self.rng);
            self.read(query).await;
        }
    }

    /// Gives half of the filters a nested path.
    fn nest_filter(&mut self, filter: &mut Option<Filter>) {
        if filter.is_some() && self.rng.random() {
            *filter = filter.map(Filter::to_nested);
        }
    }

    async fn read(&mut self, mut query: Query) -> Option<AnswerBody> {
        if let Query::Count(filter) = &mut query {
            self.nest_filter(filter);
        }
        for search in query.list_searches_mut() {
            self.nest_filter(&mut search.filter);
        }
        add_text_to_query(&mut query, &mut self.rng);
        for search in query.list_searches_mut() {
            if search.score_threshold.is_none() && self.rng.random_bool(0.08) {
                let group_by = GroupBy::ALL[self.rng.random_range(0..GroupBy::ALL.len())];
                search.grouping = Some((group_by, self.rng.random_range(1..4)));
            }
        }
        let route = self.context.recorder.choose_route(&mut self.rng);
        let options = Generator::draw_read_options(&mut self.rng);
        let answer = self
            .context
            .recorder
            .send_read(self.caller, &route, options, query)
            .await;
        answer.ok().map(|answer| answer.body)
    }

    /// Moves the alias, sometimes after it was absent for a moment, and reads through it.
    async fn change_alias(&mut self) {
        self.caller.uses_alias = true;
        let target = self.rng.random_range(0..STABLE_COLLECTION_COUNT);
        let deletion = self.rng.random_bool(0.2).then_some(None);
        for target in deletion.into_iter().chain([Some(target)]) {
            let _ = self
                .retry_write(Uuid::now_v7(), &Mutation::SetAlias(target))
                .await;
            let search = Generator::draw_search(0, &mut self.rng);
            self.read(Query::Search(search)).await;
        }
    }

    async fn list_collections(&mut self) {
        let name = self
            .context
            .options
            .format_collection_name(self.caller.collection);
        self.read(Query::List(name)).await;
    }

    /// Scans to the end, each page on any node, unless several pages fail.
    async fn scan_rows(&mut self) {
        let mut page = ScanPage {
            scan_id: self.rng.random(),
            filter: self
                .context
                .generator
                .draw_scan_filter(self.caller.collection, &mut self.rng),
            limit: self.rng.random_range(10..150),
            cursor: None,
        };
        self.nest_filter(&mut page.filter);
        let mut failure_count = 0;
        while failure_count < 5 {
            match self.read(Query::Scan(page.clone())).await {
                Some(AnswerBody::Page(_, next_cursor @ Some(_))) => page.cursor = next_cursor,
                Some(_) => return,
                None => failure_count += 1,
            }
        }
    }

    /// Reads `keys` and returns the conditions that they are still unchanged.
    async fn read_conditions(&mut self, keys: &[Key]) -> Vec<(Key, Timestamp)> {
        let Some(AnswerBody::Rows(rows)) = self.read(Query::Get(keys.to_vec())).await else {
            return Vec::new();
        };
        let get_commit = |key| {
            rows.iter()
                .find(|row| row.key == key)
                .map_or(0, |row| row.commit_timestamp)
        };
        keys.iter().map(|&key| (key, get_commit(key))).collect()
    }

    async fn write_rows(&mut self) {
        let context = self.context.clone();
        let Ok(permit) = context.write_permits.try_acquire() else {
            return;
        };
        let (generator, collection) = (&context.generator, self.caller.collection);
        let keys = generator.draw_keys(collection, &mut self.rng);
        let previous_version = generator.get_latest_version(collection, keys[0]);
        let mut changes = generator.draw_changes(collection, &keys, &mut self.rng);
        add_text_to_changes(&mut changes, &mut self.rng);
        self.nest_filter(&mut changes.delete_filter);
        self.nest_filter(&mut changes.delete_if);
        let new_version = changes
            .upserts
            .choose(&mut self.rng)
            .map(|&(_, version)| version);
        if self.rng.random_bool(0.15) {
            changes.conditions = self.read_conditions(&keys).await;
        }
        if self.rng.random_bool(0.06) {
            let (caller, other) = (
                self.caller,
                self.rng.random_range(0..STABLE_COLLECTION_COUNT),
            );
            (self.caller.collection, self.caller.uses_alias) = (other, false);
            let number = context.options.get_history_number(other);
            changes.other_conditions = Some((number, self.read_conditions(&keys).await));
            self.caller = caller;
        }
        let has_receipt = collection != VOLATILE_COLLECTION
            && !self.caller.uses_alias
            && self.rng.random_bool(0.08);
        if has_receipt {
            changes.upserts.push(generator.create_receipt(collection));
        }
        // A node of an earlier release refuses the field `at_least_once`.
        let is_upgraded = context.recorder.get_version(Uuid::max()) == ClusterVersion::CURRENT;
        changes.omits_request_id = has_receipt && self.rng.random() && is_upgraded;
        let can_repeat = !changes.omits_request_id;
        let (request_id, mutation) = (Uuid::now_v7(), Mutation::Rows(changes));

        let copy_count = 1 + usize::from(can_repeat && self.rng.random_bool(0.06));
        let mut result = self
            .send_first_copies(request_id, &mutation, copy_count)
            .await;
        let must_retry = can_repeat
            && match &result {
                Err(failure) if failure.is_indefinite() => !has_receipt,
                Err(failure) => failure.is_transient() && self.rng.random(),
                Ok(_) => false,
            };
        if must_retry {
            result = self.retry_write(request_id, &mutation).await;
        }
        drop(permit);
        if result.is_ok() {
            self.read_after_write(keys, new_version, previous_version)
                .await;
            if can_repeat && self.rng.random_bool(0.05) {
                self.send_late_copy(request_id, &mutation).await;
            }
        }
    }

    /// Sends `copy_count` copies of a write at once. Returns the result that says most about it.
    async fn send_first_copies(
        &mut self,
        request_id: Uuid,
        mutation: &Mutation,
        copy_count: usize,
    ) -> Result<Timestamp, Failure> {
        let recorder = &self.context.recorder;
        let mut routes =
            Vec::from_iter((0..copy_count).map(|_| recorder.choose_route(&mut self.rng)));
        if self.rng.random_bool(0.08) {
            routes[0].cancel_after = Some(Duration::from_micros(self.rng.random_range(0..3000)));
        }
        let copies = routes
            .iter()
            .map(|route| recorder.send_write(self.caller, route, request_id, mutation));
        let results = futures::future::join_all(copies).await.into_iter();
        let result = results.max_by_key(|result| match result {
            Ok(_) => 2,
            Err(failure) if failure.is_final() => 2,
            Err(failure) => u8::from(failure.is_indefinite()),
        });
        result.expect("at least one copy was sent")
    }

    /// Sends copies of a write to random nodes until one gets a final result.
    pub(super) async fn retry_write(
        &mut self,
        request_id: Uuid,
        mutation: &Mutation,
    ) -> Result<Timestamp, Failure> {
        let recorder = &self.context.recorder;
        loop {
            let route = recorder.choose_route(&mut self.rng);
            match recorder
                .send_write(self.caller, &route, request_id, mutation)
                .await
            {
                Err(failure)
                    if failure.is_transient() && !matches!(failure, Failure::Malformed(_)) =>
                {
                    sleep(RETRY_INTERVAL.mul_f64(self.rng.random_range(0.2..2.0))).await;
                }
                result => return result,
            }
        }
    }

    /// Looks for what the write added and removed, on any node and sometimes in another session.
    async fn read_after_write(&mut self, keys: Vec<Key>, new: Option<Version>, previous: Version) {
        if self.rng.random_bool(0.15) {
            let session = self.rng.random_range(0..self.context.options.sessions);
            self.context
                .recorder
                .hand_over_token(self.caller.session, session);
            self.caller.session = session;
        }
        let query = match (self.rng.random_range(0..4), new) {
            (0, _) => Query::Get(keys),
            (1 | 2, Some(new)) => Query::Search(Generator::draw_search(new, &mut self.rng)),
            _ => Query::Search(Generator::draw_search(previous, &mut self.rng)),
        };
        self.read(query).await;
    }

    /// Repeats an acknowledged write after 10 ms to 5 minutes, inside or beyond the deduplication window.
    async fn send_late_copy(&mut self, request_id: Uuid, mutation: &Mutation) {
        let delay = Duration::from_millis(10 << self.rng.random_range(0..16));
        let _ = tokio::time::timeout(delay, self.context.stop_signal.acquire()).await;
        let route = self.context.recorder.choose_route(&mut self.rng);
        let _ = self
            .context
            .recorder
            .send_write(self.caller, &route, request_id, mutation)
            .await;
    }

    async fn recreate_collection(&mut self) {
        let context = self.context.clone();
        let Ok(permit) = context.drop_permit.try_acquire() else {
            return;
        };
        let drop_id = Uuid::now_v7();
        let drop_result = self.retry_write(drop_id, &Mutation::Drop).await;
        context
            .generator
            .volatile_generation
            .fetch_add(1, Ordering::Relaxed);
        self.read(Query::Describe).await;
        self.list_collections().await;
        sleep(Duration::from_millis(self.rng.random_range(0..150))).await;
        // The second request either repeats the settings or gets ALREADY_EXISTS.
        for _ in 0..2 {
            let metric = Metric::ALL[self.rng.random_range(0..Metric::ALL.len())];
            let _ = self
                .retry_write(Uuid::now_v7(), &Mutation::Create(metric))
                .await;
            let search = Generator::draw_search(0, &mut self.rng);
            self.read(Query::Search(search)).await;
            self.list_collections().await;
        }
        drop(permit);
        if drop_result.is_ok() {
            self.send_late_copy(drop_id, &Mutation::Drop).await;
        }
    }
}
