//! Finding a good order of channels: a randomised greedy builder, and small changes to the best so far.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::outlook::Outlook;
use super::schedule::{Schedule, Step, Turn};

#[derive(Debug)]
pub(super) struct Search {
    rng: SmallRng,
    trial: Schedule,
    order: Vec<Turn>,
}

impl Search {
    /// The seed is fixed, so that a download can be replayed.
    pub fn new() -> Self {
        Self { rng: SmallRng::seed_from_u64(0), trial: Schedule::default(), order: Vec::new() }
    }

    /// Tries this many variations on `best`, and keeps those that finish sooner.
    pub fn improve(&mut self, best: &mut Schedule, trials: u32, upset: bool, outlook: &Outlook) {
        for _ in 0..trials {
            self.order.clear();
            self.order.extend(best.steps.iter().map(Step::turn));
            let staying = best.steps.iter().take_while(|step| step.stays).count();
            self.vary(staying, upset, outlook);
            self.trial.replay(&self.order, outlook);
            let bound = best.cost(outlook);
            if complete(&mut self.trial, bound, &mut self.rng, outlook)
                && self.trial.cost(outlook) < bound
            {
                std::mem::swap(best, &mut self.trial);
            }
        }
    }

    /// Adds steps until nothing is left to bring.
    pub fn complete(&mut self, schedule: &mut Schedule, outlook: &Outlook) {
        complete(schedule, f64::INFINITY, &mut self.rng, outlook);
    }

    fn vary(&mut self, staying: usize, upset: bool, outlook: &Outlook) {
        let (rng, order) = (&mut self.rng, &mut self.order);
        let ahead = staying..order.len();
        if ahead.is_empty() || rng.random_bool(if upset { 0.6_f64 } else { 0.1_f64 }.min(1.0)) {
            order.truncate(staying);
            let keep: f64 = rng.random();
            order.retain(|_| rng.random::<f64>() < keep.sqrt());
        } else if rng.random_bool(0.6_f64.min(1.0)) {
            order.truncate(
                staying + (rng.random::<f64>().powf(4.0_f64) * ahead.len() as f64) as usize,
            );
        } else {
            let (one, other) = (rng.random_range(ahead.clone()), rng.random_range(ahead));
            if rng.random() {
                let rates = &outlook.usable[outlook.channels[order[one].channel].cell];
                order[one].channel = rates[rng.random_range(0..rates.len())];
            }
            if rng.random() {
                order.swap(one, other);
            } else {
                let moved = order.remove(one);
                order.insert(other, moved);
            }
        }
    }
}

/// Fills the line forward in time. Gives up, and returns false, once the cost is sure to pass `bound`.
fn complete(schedule: &mut Schedule, bound: f64, rng: &mut SmallRng, outlook: &Outlook) -> bool {
    let noise = 1.4_f64 * rng.random::<f64>();
    // Entering a span part way leaves its front for later, which must not go on for ever.
    let most_steps = schedule.steps.len() + 4 * schedule.spans.len() + 24;
    while !schedule.spans.is_empty() {
        while schedule
            .next_stop()
            .is_some_and(|stop| stop - schedule.time < 0.03_f64 * (outlook.horizon - schedule.time))
        {
            schedule.advance(outlook);
        }
        if schedule.cost(outlook) >= bound || schedule.steps.len() >= most_steps {
            return false;
        }
        let picked =
            pick(schedule, noise, rng, outlook).map(|channel| Turn { channel, interrupts: false });
        match picked.or_else(|| errand(schedule, rng, outlook)) {
            Some(turn) => schedule.take(turn, outlook),
            None if schedule.advance(outlook) => {}
            None => return false,
        }
    }
    true
}

/// A gap that goes by before the next channel stops, and is worth interrupting another for.
///
/// That moves the gap into a cell which comes round sooner.
fn errand(schedule: &Schedule, rng: &mut SmallRng, outlook: &Outlook) -> Option<Turn> {
    let mut first = (schedule.next_stop()?, None);
    let left = (outlook.horizon - schedule.time).max(0.0);
    for span in schedule.spans.iter().filter(|span| !span.is_whole()) {
        let lap = outlook.shortest_lap(span.cell);
        if lap < left * 1.0_f64 * rng.random::<f64>() {
            continue;
        }
        let room = schedule.yielding(lap * 0.5_f64, outlook);
        for &index in outlook.usable[span.cell]
            .iter()
            .take_while(|&&index| outlook.channels[index].rate <= room)
        {
            let channel = &outlook.channels[index];
            let from = schedule.time.max(channel.lead);
            let run = span.run_from(channel.position + from / channel.block_time);
            let start = from + run.wait * channel.block_time;
            if run.wait > 0.0
                && start < first.0
                && run.length * channel.block_time < lap * 0.5_f64
                && rng.random_bool(0.7_f64.min(1.0))
            {
                first = (start, Some(Turn { channel: index, interrupts: true }));
            }
        }
    }
    first.1
}

/// The channel that looks best to take now, or none if it is better to wait for more room.
fn pick(schedule: &Schedule, noise: f64, rng: &mut SmallRng, outlook: &Outlook) -> Option<usize> {
    let (free, groups) = (schedule.free + 1e-9, schedule.free_groups(outlook));
    if groups == 0 {
        return None;
    }
    let rate = |channel: &usize| outlook.channels[*channel].rate;
    let (mut narrowest, mut widest, mut work) = (f64::INFINITY, 0.0_f64, 0.0);
    for span in &schedule.spans {
        let rates = &outlook.usable[span.cell];
        narrowest = narrowest.min(rates.first().map_or(1.0, rate));
        widest = widest.max(rates.last().map_or(0.0, rate));
        work += span.length * outlook.block_time;
    }
    if narrowest > free {
        return None;
    }
    // Everything is measured against the time left, were the line kept full from here on.
    let left = work + schedule.committed(outlook);
    let finish = schedule.time + left * 1.0_f64;
    let mut best = match schedule.next_stop() {
        Some(stop) => {
            (120.0_f64 * free * ((stop - schedule.time) / left).min(0.2_f64) + 0.9_f64, None)
        }
        None => (f64::INFINITY, None),
    };
    for span in &schedule.spans {
        let rates = &outlook.usable[span.cell];
        let shortest_lap = outlook.shortest_lap(span.cell);
        let urgency = 2.7_f64 * (shortest_lap / left).min(2.0)
            + 1.6_f64 * span.length * outlook.block_time / work;
        for &index in rates.iter().take_while(|index| rate(index) <= free) {
            let channel = &outlook.channels[index];
            let run = span
                .run_from(channel.position + schedule.time.max(channel.lead) / channel.block_time);
            let end = schedule.time + (run.wait + run.length) * channel.block_time;
            let rest = free - channel.rate;
            let unfilled = if rest < narrowest {
                rest
            } else {
                (rest - (groups - 1) as f64 * widest * 0.8_f64).max(0.0)
            };
            let idle = channel.rate * (run.wait * channel.block_time + outlook.leave_delay);
            let penalty = 20.0_f64 * unfilled
                + (20.0_f64 * (end - finish).max(0.0) + 28.0_f64 * idle) / left
                + 0.05_f64 * channel.rate
                + if run.missed > 0.0 { 0.07_f64 } else { 0.0 }
                - urgency
                - noise * rng.random::<f64>();
            if penalty < best.0 {
                best = (penalty, Some(index));
            }
        }
    }
    best.1
}
