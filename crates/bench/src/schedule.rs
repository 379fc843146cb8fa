//! The reference workload as a sequence of timed events. It depends on no response (open loop).
//!
//! Arrivals are Poisson. Writes are 25% inserts, 50% overwrites and 25% deletes; half of the
//! overwrites choose their row by Zipf 0.99. One search in five follows a write of its session by
//! 0 to 1 s, as far as there are enough writes.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_distr::{Exp1, Zipf};
use rand_xoshiro::Xoshiro256PlusPlus;

use crate::args::Part;
use crate::record::RunSettings;
use crate::rows::Version;

const ZIPF_EXPONENT: f64 = 0.99;
const FOLLOW_UP_FRACTION: f64 = 0.2;
const MAX_FOLLOW_UP_DELAY: Duration = Duration::from_secs(1);
/// Deletes turn into inserts if the random walk of the row count falls below this fraction.
const MIN_LIVE_FRACTION: f64 = 0.9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Write {
    /// The new version or, for a delete, the removed one.
    pub version: Version,
    pub is_delete: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    Search,
    Write {
        write: Write,
        /// If present, the session searches near the row after this delay.
        follow_up_delay: Option<Duration>,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Event {
    /// Time since the start of the warmup.
    pub time: Duration,
    pub session: usize,
    /// Determines the query of the search or follow-up search.
    pub query_draw: u64,
    pub action: Action,
}

pub(crate) struct Schedule {
    rng: Xoshiro256PlusPlus,
    settings: RunSettings,
    part: Part,
    time_seconds: f64,
    event_rate: f64,
    write_probability: f64,
    follow_up_probability: f64,
    /// Ordered by popularity under Zipf.
    live_rows: Vec<u32>,
    /// Each range holds every row of the part from its start on.
    absent_rows: VecDeque<Range<u32>>,
    min_live_count: usize,
    /// The latest revision of each owned row.
    revisions: Vec<u32>,
    zipf: Zipf<f64>,
}

impl Schedule {
    /// Creates the schedule of `part`, whose rows are initially at the ascending versions `live`.
    pub fn new(
        settings: &RunSettings,
        part: Part,
        live: impl Iterator<Item = Version>,
        seed: u64,
    ) -> Self {
        let row_limit = settings.data.get_row_limit();
        let owned_count = row_limit.div_ceil(part.count) as usize;
        // Only the written parts of these take memory, and neither has to move during the run.
        let (mut revisions, mut live_rows) =
            (vec![0; owned_count], Vec::with_capacity(owned_count));
        let (mut absent_rows, mut next_row) = (VecDeque::new(), part.index);
        for Version { row, revision } in live {
            revisions[part.get_position(row)] = revision;
            live_rows.push(row);
            absent_rows.extend((next_row < row).then_some(next_row..row));
            next_row = row + part.count;
        }
        absent_rows.extend((next_row < row_limit).then_some(next_row..row_limit));
        let follow_up_rate = (settings.search_rate * FOLLOW_UP_FRACTION).min(settings.write_rate);
        let total_rate = settings.search_rate - follow_up_rate + settings.write_rate;
        let nominal_row_count = f64::from(settings.data.row_count / part.count).max(1.0);
        Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            part,
            settings: *settings,
            time_seconds: 0.0,
            event_rate: total_rate / f64::from(part.count),
            write_probability: settings.write_rate / total_rate,
            follow_up_probability: follow_up_rate / settings.write_rate,
            live_rows,
            absent_rows,
            min_live_count: (nominal_row_count * MIN_LIVE_FRACTION).ceil() as usize,
            revisions,
            zipf: Zipf::new(nominal_row_count, ZIPF_EXPONENT).expect("the row count is positive"),
        }
    }

    /// Returns the events per second outside a burst.
    pub fn get_event_rate(&self) -> f64 {
        self.event_rate
    }

    fn take_absent_row(&mut self) -> Option<u32> {
        let rows = self.absent_rows.front_mut()?;
        let row = rows.start;
        rows.start += self.part.count;
        self.absent_rows.pop_front_if(|rows| rows.start >= rows.end);
        Some(row)
    }

    fn draw_write(&mut self) -> Write {
        let live_count = self.live_rows.len();
        let choice = self.rng.random_range(0..4);
        let should_insert = choice == 0 || live_count <= self.min_live_count;
        let inserted_row = should_insert.then(|| self.take_absent_row()).flatten();
        let is_delete = choice == 1 && !should_insert;
        let row = if let Some(row) = inserted_row {
            self.live_rows.push(row);
            row
        } else if is_delete {
            let row = self
                .live_rows
                .swap_remove(self.rng.random_range(0..live_count));
            self.absent_rows.push_back(row..row + 1);
            row
        } else if choice == 2 {
            self.live_rows[(self.rng.sample(self.zipf) as usize - 1) % live_count]
        } else {
            self.live_rows[self.rng.random_range(0..live_count)]
        };
        let revision = &mut self.revisions[self.part.get_position(row)];
        *revision += u32::from(!is_delete);
        let version = Version {
            row,
            revision: *revision,
        };
        Write { version, is_delete }
    }
}

impl Iterator for Schedule {
    type Item = Event;

    /// Returns `None` only if both rates are zero.
    fn next(&mut self) -> Option<Event> {
        let rate = self.event_rate * self.settings.get_rate_factor(self.time_seconds);
        self.time_seconds += self.rng.sample::<f64, _>(Exp1) / rate;
        let time = Duration::try_from_secs_f64(self.time_seconds).ok()?;
        let action = if self.rng.random_bool(self.write_probability) {
            Action::Write {
                write: self.draw_write(),
                follow_up_delay: self
                    .rng
                    .random_bool(self.follow_up_probability)
                    .then(|| MAX_FOLLOW_UP_DELAY.mul_f64(self.rng.random())),
            }
        } else {
            Action::Search
        };
        Some(Event {
            time,
            session: self
                .rng
                .random_range(0..self.settings.get_session_count(self.part)),
            query_draw: self.rng.random(),
            action,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{HashMap, HashSet};

    use super::*;
    use crate::record::tests::create_settings;

    fn create_schedule(settings: &RunSettings, part: Part) -> Schedule {
        let rows = part.iter_rows(settings.data.row_count);
        Schedule::new(
            settings,
            part,
            rows.map(|row| Version { row, revision: 0 }),
            7,
        )
    }

    #[test]
    fn events_have_the_reference_rates_and_mix() {
        let (settings, part) = (create_settings(100_000), Part { index: 1, count: 3 });
        let mut live: HashSet<_> = part.iter_rows(100_000).collect();
        let mut overwrite_counts = HashMap::<u32, f64>::new();
        let [mut searches, mut follow_ups, mut inserts, mut deletes] = [0.0; 4];
        for event in create_schedule(&settings, part).take_while(|event| event.time.as_secs() < 3) {
            let Action::Write {
                write,
                follow_up_delay,
            } = event.action
            else {
                searches += 1.0;
                continue;
            };
            let row = write.version.row;
            assert!(part.owns(row));
            follow_ups += f64::from(follow_up_delay.is_some());
            if write.is_delete {
                assert!(live.remove(&row));
                deletes += 1.0;
            } else if live.insert(row) {
                inserts += 1.0;
            } else {
                *overwrite_counts.entry(row).or_default() += 1.0;
            }
        }
        let overwrites = overwrite_counts.values().sum();
        let actual = [searches, follow_ups, inserts, overwrites, deletes];
        let expected = [120_000.0, 30_000.0, 7_500.0, 15_000.0, 7_500.0];
        for (actual, expected) in actual.into_iter().zip(expected) {
            assert!((actual / expected - 1.0_f64).abs() < 0.04, "{actual}");
        }
        // Zipf 0.99 over 33,333 rows gives the first row 8.7% of its 7,500 draws.
        assert!((550.0..750.0).contains(&overwrite_counts[&1]));
    }

    #[test]
    fn burst_multiplies_the_rate_in_its_interval() {
        let mut settings = create_settings(1000);
        (settings.warmup_seconds, settings.burst) = (1, "1,1,2".parse().ok());
        let mut counts = [0.0_f64; 4];
        let events = create_schedule(&settings, Part { index: 0, count: 5 });
        for event in events.take_while(|event| event.time.as_secs() < 4) {
            counts[event.time.as_secs() as usize] += 1.0;
        }
        assert_eq!(
            counts.map(|count| (count / 30_000.0).round()),
            [1.0, 1.0, 2.0, 1.0]
        );
    }

    #[test]
    fn zero_rates_are_supported() {
        let part = Part { index: 0, count: 1 };
        let mut settings = create_settings(1000);
        settings.write_rate = 0.0;
        let mut events = create_schedule(&settings, part).take(100);
        assert!(events.all(|event| event.action == Action::Search));
        settings.search_rate = 0.0;
        assert_eq!(create_schedule(&settings, part).count(), 0);
    }
}
