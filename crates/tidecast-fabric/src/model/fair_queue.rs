//! Queues that get equal time on one wire, or in one home's air.
//!
//! The model gives a packet its fate as it is offered, but under fair queuing later packets of other flows overtake it.
//! So the queues drain as a fluid, which makes their lengths, shares and drops exact, and a packet's wait is a forecast:
//! its queue's length over the share that a busy queue has lately had. A test compares that with a true scheduler.

use super::codel::Codel;
use super::{MILLISECOND, Nanos};

/// The queues hold this much at least.
const MIN_ROOM: f64 = 16.0 * 1500.0;
/// The share is a mean over as long as the longest queue lasts, and this long at least.
const MIN_MEMORY: f64 = (10 * MILLISECOND) as f64;

#[derive(Debug, Default)]
pub(super) struct FairQueue {
    has_codel: bool,
    room: f64,
    /// The latest time at which a packet was offered.
    clock: Nanos,
    flows: Vec<Flow>,
    share: RecentShare,
}

#[derive(Debug, Default)]
struct Flow {
    key: u64,
    /// The time that the wire needs for what it has queued, and the bytes of that.
    backlog: f64,
    bytes: f64,
    last_departure: Nanos,
    codel: Codel,
}

/// The part of the wire's time that a queue has lately been given.
#[derive(Debug, Default)]
pub(super) struct RecentShare {
    given: f64,
    passed: f64,
}

impl RecentShare {
    /// `backlog` is the time that the whole wire would need for the queue.
    pub fn note(&mut self, given: f64, passed: f64, backlog: f64) {
        let memory = MIN_MEMORY.max(backlog);
        let kept = memory / (memory + passed);
        (self.given, self.passed) = (self.given * kept + given, self.passed * kept + passed);
    }

    pub fn get(&self) -> f64 {
        if self.passed > 0.0 { self.given / self.passed } else { 1.0 }
    }
}

impl FairQueue {
    pub fn new(has_codel: bool) -> Self {
        Self { has_codel, ..Self::default() }
    }

    /// All queues together hold what this rate carries in `buffer`.
    pub fn resize(&mut self, rate_bps: f64, buffer: Nanos) {
        self.room = MIN_ROOM.max(rate_bps * buffer as f64 / 8e9);
    }

    pub fn clock(&self) -> Nanos {
        self.clock
    }

    /// Returns when a packet that takes the wire for `cost` has left, or `None` if it is dropped.
    pub fn offer(&mut self, at: Nanos, key: u64, bytes: u64, cost: Nanos) -> Option<Nanos> {
        self.drain_until(at);
        let total: f64 = self.flows.iter().map(|flow| flow.bytes).sum();
        let others = self.flows.iter().filter(|flow| flow.key != key && flow.backlog > 0.0).count();
        let place = self.flows.iter().position(|flow| flow.key == key).unwrap_or_else(|| {
            self.flows.retain(|it| it.backlog > 0.0 || it.last_departure + Codel::MEMORY > at);
            self.flows.push(Flow { key, ..Flow::default() });
            self.flows.len() - 1
        });
        let flow = &mut self.flows[place];
        // Queues that have more than their share of the room make way for the others.
        if total >= self.room && flow.bytes * (others + 1) as f64 >= self.room {
            return None;
        }
        let starts = flow.last_departure.max(at + (flow.backlog / self.share.get()) as Nanos);
        if self.has_codel && flow.codel.drops(starts, starts - at, flow.bytes) {
            return None;
        }
        flow.backlog += cost as f64;
        flow.bytes += bytes as f64;
        flow.last_departure = starts + cost;
        Some(flow.last_departure)
    }

    fn drain_until(&mut self, at: Nanos) {
        let mut left = at.saturating_sub(self.clock) as f64;
        self.clock = self.clock.max(at);
        while left >= 1.0 {
            let (mut count, mut shortest, mut longest) = (0.0, f64::MAX, 0.0_f64);
            for Flow { backlog, .. } in self.flows.iter().filter(|flow| flow.backlog > 0.0) {
                (count, shortest, longest) =
                    (count + 1.0, shortest.min(*backlog), longest.max(*backlog));
            }
            if count == 0.0 {
                return;
            }
            let each = shortest.min(left / count);
            for flow in self.flows.iter_mut().filter(|flow| flow.backlog > 0.0) {
                flow.bytes *= 1.0 - each / flow.backlog;
                flow.backlog -= each;
            }
            self.share.note(each, each * count, longest);
            left -= each * count;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::model::SECOND;

    const COST: Nanos = MILLISECOND / 4;
    const FLOWS: usize = 5;

    /// Layers that double in rate, and come and go. All together are a fifth more than the wire carries.
    fn arrivals(seed: u64) -> Vec<(Nanos, usize)> {
        let (mut random, mut all) = (SmallRng::seed_from_u64(seed), Vec::new());
        for flow in 0..FLOWS {
            let gap = (COST * 16 / 10) << flow;
            for second in (0..60).filter(|_| random.random_bool(0.7)) {
                let times = (second * SECOND..(second + 1) * SECOND).step_by(gap as usize);
                all.extend(times.map(|at| (at + 37 * flow as Nanos, flow)));
            }
        }
        all.sort_unstable();
        all
    }

    /// When each packet leaves a scheduler that holds them, and serves the flows in turn.
    fn round_robin(arrivals: &[(Nanos, usize)]) -> Vec<Nanos> {
        let mut queues: [VecDeque<usize>; FLOWS] = Default::default();
        let (mut departures, mut now, mut next, mut turn) = (vec![0; arrivals.len()], 0, 0, 0);
        loop {
            while let Some((_, flow)) = arrivals.get(next).filter(|(at, _)| *at <= now) {
                queues[*flow].push_back(next);
                next += 1;
            }
            let served = (1..=FLOWS).find_map(|step| queues[(turn + step) % FLOWS].pop_front());
            match (served, arrivals.get(next)) {
                (Some(packet), _) => {
                    now += COST;
                    (departures[packet], turn) = (now, arrivals[packet].1);
                }
                (None, Some((at, _))) => now = *at,
                (None, None) => return departures,
            }
        }
    }

    #[test]
    fn each_flows_waits_are_within_a_quarter_of_a_true_schedulers() {
        for seed in 0..4 {
            let mut queue = FairQueue::new(false);
            queue.resize(48e6, 200 * MILLISECOND);
            let offer = |(at, flow): (_, usize)| {
                Some(((at, flow), queue.offer(at, flow as u64, 1500, COST)?))
            };
            let (arrivals, departures): (Vec<_>, _) =
                arrivals(seed).into_iter().filter_map(offer).unzip();
            let both = [departures, round_robin(&arrivals)];
            for (flow, percent) in (0..FLOWS).flat_map(|flow| [50, 90, 99].map(|it| (flow, it))) {
                let [model, truth] = both.each_ref().map(|departures| {
                    let own = arrivals.iter().zip(departures).filter(|((_, of), _)| *of == flow);
                    let mut waits = Vec::from_iter(own.map(|((at, _), left)| left - at));
                    waits.sort_unstable();
                    waits[waits.len() * percent / 100]
                });
                let case = format!("seed {seed}, flow {flow}, p{percent}: {model} and {truth}");
                assert!(model.abs_diff(truth) < MILLISECOND + truth / 4, "{case}");
            }
        }
    }
}
