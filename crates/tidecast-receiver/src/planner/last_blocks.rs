//! Which blocks are worth fetching by unicast.

use std::ops::Range;
use std::time::Duration;

use super::Situation;
use super::needs::Span;
use super::outlook::Outlook;
use super::schedule::Step;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::time::Time;

/// The share of the object that a console may spend to finish sooner, rounded up to a block.
const ALLOWANCE: f64 = 0.001;
/// Beyond that, 1% of the object is spent to save this many percent of the time.
const EXCHANGE: f64 = 10.0;
/// It is spent only once the rest would take this many times as long as it does at the full budget,
/// and while channels take no more than this share of that.
const DRAWN_OUT: f64 = 1.5;
const ROOM_TO_FETCH: f64 = 0.8;
/// The least share of a download's time that is worth spending the allowance on.
const WORTHWHILE: f64 = 0.005;
/// The longest wait for channels to bring a block.
const LONGEST_IDLE: Duration = Duration::from_millis(2500);

#[derive(Debug)]
pub(super) struct LastBlocks {
    object_blocks: f64,
    /// Blocks left to spend.
    allowance: f64,
    /// When the line will have carried what was ordered.
    busy_until: Time,
    /// How many blocks are needed, and since when.
    progress: (u32, Time),
}

impl LastBlocks {
    /// Seconds between reviews while unicast may be called for.
    pub const ROUND: f64 = 0.5;

    pub fn new(layout: &Layout) -> Self {
        let object_blocks = f64::from(layout.blocks());
        Self {
            object_blocks,
            allowance: (object_blocks * ALLOWANCE).ceil(),
            busy_until: Time::default(),
            progress: (0, Time::default()),
        }
    }

    /// The blocks to ask for now, given what the channels are to bring.
    pub fn order(
        &mut self,
        situation: &Situation<'_>,
        segments: &[Range<BlockIndex>],
        steps: &[Step],
        outlook: &Outlook,
    ) -> Vec<BlockIndex> {
        let now = situation.now;
        if self.progress.0 != situation.needed.len() {
            self.progress = (situation.needed.len(), now);
        }
        let needed_in = |span: &Span| {
            span.indices(segments[span.segment].start)
                .filter(|&block| situation.needed.contains(block))
        };
        let unscheduled = outlook.stranded.iter().chain(&outlook.scraps);
        let download = self.object_blocks * outlook.block_time;
        if download < outlook.notice {
            // It would all be here before a channel had begun.
            return outlook.spans.iter().chain(unscheduled).flat_map(needed_in).collect();
        }
        let Some(last) = steps.iter().max_by(|a, b| a.end.total_cmp(&b.end)) else {
            return self.paced(unscheduled.flat_map(needed_in), now, outlook);
        };

        // One at a time, so that little hangs on unicast if that turns out to be slow.
        if let Some(span) = outlook.scraps.first().filter(|_| !situation.fetching) {
            return needed_in(span).collect();
        }
        let price = |seconds: f64| match situation.unicast {
            UnicastPrice::Dear => f64::INFINITY,
            _ => EXCHANGE * seconds + WORTHWHILE * download,
        };
        let stragglers = Self::stragglers(steps, price, outlook);
        if !stragglers.is_empty() {
            return stragglers.iter().flat_map(needed_in).collect();
        }
        let of_last = outlook
            .spans
            .iter()
            .filter(|span| span.segment == outlook.channels[last.turn.channel].segment);
        let Some(span) = of_last.min_by(|a, b| a.length.total_cmp(&b.length)) else {
            return Vec::new();
        };
        let wait = last.start - outlook.horizon - outlook.notice;
        // Far from the end, a later search may yet find a way without the wait.
        let worthwhile = wait > (download * WORTHWHILE).max(outlook.horizon / 10.0);
        if worthwhile && situation.unicast != UnicastPrice::Dear && span.blocks() <= self.allowance
        {
            self.allowance -= span.blocks();
            return needed_in(span).collect();
        }
        if now - self.progress.1 >= LONGEST_IDLE && Self::is_slack(steps, outlook) {
            return needed_in(span).take(1).collect();
        }
        Vec::new()
    }

    /// What the last steps are to bring, as far as unicast would save more seconds than the `price`
    /// of those that it takes.
    fn stragglers(steps: &[Step], price: impl Fn(f64) -> f64, outlook: &Outlook) -> Vec<Span> {
        let finish = steps.iter().map(|step| step.end).fold(0.0, f64::max);
        let soonest = outlook.horizon + outlook.notice;
        let running = steps.iter().filter(|step| step.is_near(outlook));
        let taken: f64 = running.map(|step| outlook.channels[step.turn.channel].rate).sum();
        if finish < soonest * DRAWN_OUT || taken > ROOM_TO_FETCH {
            return Vec::new();
        }
        let after = |time: f64| steps.iter().filter_map(move |step| step.span_after(time, outlook));
        let gain = |time: f64| {
            let cost = after(time).map(|span| span.length).sum::<f64>() * outlook.block_time;
            finish - time - price(cost)
        };
        let cuts = steps.iter().map(|step| step.end.max(soonest)).chain([soonest]);
        let best = cuts.map(|time| (gain(time), time)).max_by(|a, b| a.0.total_cmp(&b.0));
        best.filter(|(gain, _)| *gain > 0.0).into_iter().flat_map(|(_, time)| after(time)).collect()
    }

    /// Whether the channels may bring no block in time, so that progress needs watching.
    pub fn is_slack(steps: &[Step], outlook: &Outlook) -> bool {
        // The block that a channel is joined in is not whole until a lap later.
        steps.iter().all(|step| {
            step.start + 2.0 * outlook.channels[step.turn.channel].block_time
                > LONGEST_IDLE.as_secs_f64()
        })
    }

    /// As many of these as keep the line busy until well into the next round.
    fn paced(
        &mut self,
        blocks: impl Iterator<Item = BlockIndex>,
        now: Time,
        outlook: &Outlook,
    ) -> Vec<BlockIndex> {
        // However low the budget, there is a block before the console counts as stalled.
        let block_time = outlook.block_time.min(LONGEST_IDLE.as_secs_f64());
        let backlog = (self.busy_until - now).as_secs_f64();
        let order: Vec<_> =
            blocks.take(((1.5 * Self::ROUND - backlog) / block_time).ceil() as usize).collect();
        self.busy_until = now + Duration::from_secs_f64(backlog + order.len() as f64 * block_time);
        order
    }
}
