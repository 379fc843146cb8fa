//! A bounded queue in which every flow gets an equal share of the CPU time.
//!
//! It is start-time fair queueing (Goyal, Vin and Cheng, 1996). Each item gets a virtual start time,
//! which follows the estimated cost of the earlier items of its flow, and the lowest leaves first. So
//! an item of a flow without a backlog waits only for the items that are running.
//!
//! Each flow has its own [`Codel`], so only flows above their share are shed. Many flows without a
//! backlog can overload the queue together, so their items also share one. It reads no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use super::Flow;
use super::codel::{Arrival, Codel};

/// What the queue knows of an item.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    pub flow: Flow,
    pub read_count: usize,
    /// The estimated [cost](super::flow::ReadCosts) of all of its reads.
    pub cost: Duration,
    pub arrived_at: Instant,
}

struct Entry<T> {
    item: T,
    demand: Demand,
    /// Whether no other item of its flow was queued when it arrived.
    is_first_of_flow: bool,
}

struct FlowState {
    /// Those of its items, oldest first.
    arrival_times: VecDeque<Instant>,
    /// The virtual time at which its newest item ends.
    finish_time: Duration,
    codel: Codel,
}

pub(super) struct FairQueue<T> {
    /// By virtual start time, and then in arrival order.
    entries: BTreeMap<(Duration, u64), Entry<T>>,
    /// The flows that have items, or that were being shed when their last one left.
    flows: BTreeMap<Flow, FlowState>,
    shared_codel: Codel,
    is_saturated: fn() -> bool,
    /// The virtual start time of the item that left last.
    virtual_time: Duration,
    push_count: u64,
    read_count: usize,
    max_read_count: usize,
}

impl<T> FairQueue<T> {
    /// `is_saturated` is as in [`Codel::new`].
    pub(super) fn new(max_read_count: usize, is_saturated: fn() -> bool) -> Self {
        Self {
            entries: BTreeMap::new(),
            flows: BTreeMap::new(),
            shared_codel: Codel::new(is_saturated),
            is_saturated,
            virtual_time: Duration::ZERO,
            push_count: 0,
            read_count: 0,
            max_read_count,
        }
    }

    /// Adds `item`. If the queue is then too long, removes and returns the item that would leave last.
    pub(super) fn push(&mut self, item: T, demand: Demand) -> Option<T> {
        let flow = self.flows.entry(demand.flow).or_insert_with(|| FlowState {
            arrival_times: VecDeque::new(),
            finish_time: Duration::ZERO,
            codel: Codel::new(self.is_saturated),
        });
        let start_time = flow.finish_time.max(self.virtual_time);
        flow.finish_time = start_time + demand.cost;
        flow.arrival_times.push_back(demand.arrived_at);
        let entry = Entry {
            item,
            demand,
            is_first_of_flow: flow.arrival_times.len() == 1,
        };
        self.push_count += 1;
        self.read_count += demand.read_count;
        self.entries.insert((start_time, self.push_count), entry);
        if self.read_count <= self.max_read_count {
            return None;
        }
        let ((start_time, _), entry) = self.entries.pop_last()?;
        let flow = self.get_flow(entry.demand.flow);
        flow.finish_time = start_time;
        flow.arrival_times.pop_back();
        self.record_removal(entry.demand, demand.arrived_at);
        Some(entry.item)
    }

    /// Returns the next item, and whether it has waited too long in a standing queue.
    pub(super) fn pop(&mut self, now: Instant) -> Option<(T, bool)> {
        let ((start_time, _), entry) = self.entries.pop_first()?;
        self.virtual_time = start_time;
        let delay = now - entry.demand.arrived_at;
        let flow = self.get_flow(entry.demand.flow);
        flow.arrival_times.pop_front();
        let is_overloaded = flow.codel.should_shed(now, delay)
            | (entry.is_first_of_flow && self.shared_codel.should_shed(now, delay));
        self.record_removal(entry.demand, now);
        // Shedding the last item would speed up no other.
        Some((entry.item, is_overloaded && !self.entries.is_empty()))
    }

    /// Returns whether an item of `flow` that arrives at `now` would most likely be shed.
    pub(super) fn should_refuse(&mut self, flow: Flow, now: Instant, arrival: Arrival) -> bool {
        self.flows.get_mut(&flow).is_some_and(|flow| {
            let oldest = flow.arrival_times.front();
            oldest.is_some_and(|&time| flow.codel.should_refuse(now, now - time, arrival))
        })
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    fn get_flow(&mut self, flow: Flow) -> &mut FlowState {
        self.flows.get_mut(&flow).expect("an item has its flow")
    }

    fn record_removal(&mut self, demand: Demand, now: Instant) {
        let is_active =
            |flow: &FlowState| !flow.arrival_times.is_empty() || flow.codel.is_shedding(now);
        self.read_count -= demand.read_count;
        if !is_active(self.get_flow(demand.flow)) {
            self.flows.remove(&demand.flow);
        }
        if self.entries.is_empty() {
            assert_eq!(self.read_count, 0, "an empty queue has no reads");
            self.flows.retain(|_, flow| is_active(flow));
        }
    }

    /// Returns the number of queued reads if the next item has waited for `min_delay`, and otherwise zero.
    pub(super) fn count_delayed_reads(&self, now: Instant, min_delay: Duration) -> usize {
        match self.entries.first_key_value() {
            Some((_, entry)) if now - entry.demand.arrived_at >= min_delay => self.read_count,
            _ => 0,
        }
    }

    /// Returns whether the flow whose item would leave last is being shed, or all flows are.
    pub(super) fn is_shedding(&self, now: Instant) -> bool {
        let last_entry = self.entries.last_key_value();
        self.shared_codel.is_shedding(now)
            || last_entry
                .is_some_and(|(_, entry)| self.flows[&entry.demand.flow].codel.is_shedding(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    fn push_read(
        queue: &mut FairQueue<Demand>,
        flow: u64,
        cost: Duration,
        arrived_at: Instant,
    ) -> Option<Demand> {
        let demand = Demand {
            flow: Flow(flow),
            read_count: 1,
            cost,
            arrived_at,
        };
        queue.push(demand, demand)
    }

    /// Runs one worker for 3 s. In each millisecond, `list_arrivals` gives the flows and costs of the
    /// new reads. Returns each read that left in the last 2 s, with its delay and whether it was shed.
    fn simulate_worker(
        mut list_arrivals: impl FnMut(u64) -> Vec<(u64, Duration)>,
    ) -> Vec<(Demand, Duration, bool)> {
        let (mut queue, start) = (FairQueue::new(usize::MAX, || true), Instant::now());
        let (mut busy_until, mut outcomes) = (start, Vec::new());
        for millis in 0..3_000 {
            let now = start + Duration::from_millis(millis);
            for (flow, cost) in list_arrivals(millis) {
                assert!(push_read(&mut queue, flow, cost, now).is_none());
            }
            while busy_until <= now
                && let Some((demand, is_shed)) = queue.pop(now)
            {
                busy_until = now + demand.cost * u32::from(!is_shed);
                outcomes
                    .extend((millis >= 1_000).then(|| (demand, now - demand.arrived_at, is_shed)));
            }
        }
        outcomes
    }

    fn sum_executed_costs(outcomes: &[(Demand, Duration, bool)]) -> Duration {
        let executed = outcomes.iter().filter(|(.., is_shed)| !is_shed);
        executed.map(|(demand, ..)| demand.cost).sum()
    }

    #[test]
    fn flows_get_equal_cpu_time() {
        let (mut queue, now) = (FairQueue::new(usize::MAX, || true), Instant::now());
        for (flow, cost) in [(0, 4 * MILLISECOND), (1, MILLISECOND)] {
            (0..8).for_each(|_| assert!(push_read(&mut queue, flow, cost, now).is_none()));
        }
        let flows = [(); 10].map(|()| queue.pop(now).unwrap().0.flow.0);
        assert_eq!(flows, [0, 1, 1, 1, 1, 0, 1, 1, 1, 1]);
    }

    /// See `journal/bugs/key-with-many-tenants-delays-other-keys.md`.
    #[test]
    #[should_panic(expected = "the second key gets")]
    fn a_key_gains_no_cpu_time_by_naming_many_tenants() {
        let (mut queue, now) = (FairQueue::new(usize::MAX, || true), Instant::now());
        let [first, second] = [1, 2].map(|key_hash| Flow::new(key_hash, "notes"));
        for tenant in 0..100 {
            for flow in [first.with_tenant(&tenant.to_string()), second] {
                assert!(push_read(&mut queue, flow.0, MILLISECOND, now).is_none());
            }
        }
        let flows = (0..100).map(|_| queue.pop(now).unwrap().0.flow);
        let read_count = flows.filter(|&flow| flow == second).count();
        assert!(
            read_count >= 45,
            "the second key gets {read_count} of 100 reads"
        );
    }

    #[test]
    fn a_full_queue_drops_an_item_of_the_longest_backlog() {
        let (mut queue, now) = (FairQueue::new(4, || true), Instant::now());
        let dropped = [0, 0, 0, 0, 0, 1, 1, 0]
            .map(|flow| push_read(&mut queue, flow, MILLISECOND, now).map(|item| item.flow.0));
        assert_eq!(dropped[..4], [None; 4]);
        assert_eq!(dropped[4..], [Some(0); 4]);
        while queue.pop(now).is_some() {}
        assert!(queue.flows.is_empty());
    }

    #[test]
    fn only_arrivals_of_a_flow_that_is_being_shed_are_refused() {
        let (mut queue, start) = (FairQueue::new(usize::MAX, || true), Instant::now());
        (0..4).for_each(|_| assert!(push_read(&mut queue, 0, MILLISECOND, start).is_none()));
        let now = start + 120 * MILLISECOND;
        assert!(!queue.pop(start + 20 * MILLISECOND).unwrap().1);
        assert!(!queue.should_refuse(Flow(0), now, Arrival::Framed));
        assert!(queue.pop(now).unwrap().1);
        assert!(push_read(&mut queue, 1, MILLISECOND, start).is_none());
        let is_refused = |flow| queue.should_refuse(Flow(flow), now, Arrival::Framed);
        assert_eq!([0, 1, 2].map(is_refused), [true, false, false]);
    }

    #[test]
    fn only_the_flow_above_its_share_is_shed() {
        let outcomes = simulate_worker(|millis| match millis % 4 {
            0 => vec![(0, 5 * MILLISECOND), (1, MILLISECOND)],
            _ => vec![(0, 5 * MILLISECOND)],
        });
        let cheap_reads = Vec::from_iter(outcomes.iter().filter(|read| read.0.flow == Flow(1)));
        assert!(cheap_reads.len() >= 495, "{}", cheap_reads.len());
        for (_, delay, is_shed) in cheap_reads {
            assert!(!is_shed && *delay <= 10 * MILLISECOND, "{delay:?}");
        }
        assert!(sum_executed_costs(&outcomes) > 1_950 * MILLISECOND);
    }

    #[test]
    fn an_overload_keeps_the_worker_busy_and_the_delay_short() {
        for flow_count in [1, 10, 1_000_000] {
            let outcomes = simulate_worker(|millis| vec![(millis % flow_count, 2 * MILLISECOND)]);
            for (_, delay, is_shed) in &outcomes {
                assert!(
                    *is_shed || *delay <= 20 * MILLISECOND,
                    "{flow_count}: {delay:?}"
                );
            }
            assert!(sum_executed_costs(&outcomes) > 1_950 * MILLISECOND);
        }
    }
}
