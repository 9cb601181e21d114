//! Finishing a schedule greedily, with some chance in each choice so that no two attempts agree.
//!
//! The weights are relative to each other. They were fitted in the model (`examples/plan_model`).

use rand::Rng;
use rand::rngs::SmallRng;

use super::outlook::Outlook;
use super::schedule::{SLACK, Schedule, Turn};

/// Against a channel, for each share of the budget that it leaves unfillable.
const UNFILLED: f64 = 20.0;
/// Against it, for each share of the time left by which it ends after everything else could.
const OVERRUN: f64 = 20.0;
/// Against it, for each share of the work left that its waiting and leaving waste.
const IDLE: f64 = 28.0;
/// Against it, if it is entered part way through a span.
const SPLIT: f64 = 0.07;
/// For it, for each share of the time left that its segment takes to come round at best.
const URGENCY: f64 = 2.7;
/// For it, for each share of the unplanned work that it brings.
const SIZE: f64 = 1.6;
/// The most that chance counts for.
const NOISE: f64 = 1.4;
/// Against taking nothing: a fixed part, and a part for each share of the work left that it wastes.
const WAITING: (f64, f64) = (0.9, 120.0);
/// Channels that stop within this share of the time left stop together.
const TOGETHER: f64 = 0.03;

/// Adds steps until nothing is left to bring. Gives up, and returns false, once the cost reaches `bound`.
pub(super) fn complete(
    schedule: &mut Schedule,
    bound: f64,
    rng: &mut SmallRng,
    outlook: &Outlook,
) -> bool {
    let noise = NOISE * rng.random::<f64>();
    // Splitting and interrupting make new spans, which must not go on for ever.
    let most_steps = schedule.steps.len() + 4 * schedule.spans.len() + 24;
    while !schedule.spans.is_empty() {
        schedule.advance_to(schedule.time + TOGETHER * (outlook.horizon - schedule.time), outlook);
        if schedule.cost(outlook) >= bound || schedule.steps.len() >= most_steps {
            return false;
        }
        match filler(schedule, noise, rng, outlook).or_else(|| errand(schedule, rng, outlook)) {
            Some(turn) => schedule.take(turn, outlook),
            None if schedule.advance(outlook) => {}
            None => return false,
        }
    }
    true
}

/// The channel that looks best for the room that is free, or none if it is better to wait for more.
fn filler(schedule: &Schedule, noise: f64, rng: &mut SmallRng, outlook: &Outlook) -> Option<Turn> {
    let free = schedule.free + SLACK;
    let groups_after = schedule.free_groups(outlook).checked_sub(1)? as f64;
    let (mut narrowest, mut widest, mut unplanned) = (f64::INFINITY, 0.0_f64, 0.0);
    for span in &schedule.spans {
        let segment = &outlook.segments[span.segment];
        (narrowest, widest) = (narrowest.min(segment.narrowest), widest.max(segment.widest));
        unplanned += span.length * outlook.block_time;
    }
    if narrowest > free {
        return None;
    }
    // The time left, were the line kept full from here on.
    let left = unplanned + schedule.committed(outlook);
    let waiting =
        |stop: f64| WAITING.0 + WAITING.1 * free * ((stop - schedule.time) / left).min(0.2);
    let mut best = (schedule.next_stop().map_or(f64::INFINITY, waiting), None);

    for span in &schedule.spans {
        let segment = &outlook.segments[span.segment];
        let merit = URGENCY * (segment.shortest_lap / left).min(2.0)
            + SIZE * span.length * outlook.block_time / unplanned;
        for &index in
            segment.usable.iter().take_while(|&&index| outlook.channels[index].rate <= free)
        {
            let channel = &outlook.channels[index];
            let run = span.run_on_joining(channel.position_at(schedule.time.max(channel.lead)));
            let rest = free - channel.rate;
            let unfilled =
                if rest < narrowest { rest } else { (rest - 0.8 * groups_after * widest).max(0.0) };
            let overrun = ((run.wait + run.length) * channel.block_time - left).max(0.0);
            let idle = channel.rate * (run.wait * channel.block_time + outlook.leave_delay);
            let split = if run.missed > 0.0 { SPLIT } else { 0.0 };
            let penalty =
                UNFILLED * unfilled + (OVERRUN * overrun + IDLE * idle) / left + split - merit;
            if penalty - noise < best.0 {
                let penalty = penalty - noise * rng.random::<f64>();
                if penalty < best.0 {
                    best = (penalty, Some(index));
                }
            }
        }
    }
    best.1.map(|channel| Turn { channel, not_before: schedule.time, interrupts: false })
}

/// A short gap that goes by before the next channel stops, and is worth interrupting another for.
///
/// That moves the gap into a segment that comes round at least twice as soon.
fn errand(schedule: &Schedule, rng: &mut SmallRng, outlook: &Outlook) -> Option<Turn> {
    let mut first = (schedule.next_stop()?, None);
    let left = outlook.horizon - schedule.time;
    for span in schedule.spans.iter().filter(|span| !span.nearly_whole) {
        let segment = &outlook.segments[span.segment];
        // The nearer this is to its last chance, the likelier.
        if segment.shortest_lap < left * rng.random::<f64>() {
            continue;
        }
        let room = schedule.yielding(segment.shortest_lap / 2.0, outlook);
        for &index in
            segment.usable.iter().take_while(|&&index| outlook.channels[index].rate <= room)
        {
            let channel = &outlook.channels[index];
            let from = schedule.time.max(channel.lead);
            let run = span.run_on_joining(channel.position_at(from));
            let start = from + run.wait * channel.block_time;
            let short = run.length * channel.block_time < segment.shortest_lap / 2.0;
            if short && run.wait > 0.0 && start < first.0 && rng.random_bool(0.7) {
                first = (start, Some(index));
            }
        }
    }
    first.1.map(|channel| Turn { channel, not_before: schedule.time, interrupts: true })
}
