//! Which blocks are worth fetching by unicast.

use std::ops::Range;
use std::time::Duration;

use super::Situation;
use super::needs::Span;
use super::outlook::Outlook;
use super::schedule::Step;
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::message::UnicastPrice;
use crate::time::Time;

/// The share of the object that a console may spend to finish sooner, rounded up to a block.
const ALLOWANCE: f64 = 0.001;
/// Beyond that, 1% of the object is spent to save this many percent of the time, as with parity.
const EXCHANGE: f64 = 16.0;
/// The same, where a channel would have no other member, so that unicast costs the links no more.
const EXCHANGE_ALONE: f64 = 1.0;
/// It is spent only once the rest would take this many times as long as it does at the full budget.
const DRAWN_OUT: f64 = 1.5;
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
        cells: &[Range<BlockIndex>],
        steps: &[Step],
        outlook: &Outlook,
    ) -> Vec<BlockIndex> {
        let now = situation.now;
        if self.progress.0 != situation.needed.len() {
            self.progress = (situation.needed.len(), now);
        }
        let needed_in = |span: &Span| {
            span.indices(cells[span.cell].start).filter(|&block| situation.needed.contains(block))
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
        let stragglers = match situation.unicast {
            UnicastPrice::Cheap => Self::stragglers(steps, download, EXCHANGE_ALONE, outlook),
            UnicastPrice::Usual => Self::stragglers(steps, download, EXCHANGE, outlook),
            UnicastPrice::Dear => Vec::new(),
        };
        if !stragglers.is_empty() {
            return stragglers.iter().flat_map(needed_in).collect();
        }
        let of_last = outlook
            .spans
            .iter()
            .filter(|span| span.cell == outlook.channels[last.turn.channel].cell);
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

    /// What the last steps are to bring, as far as unicast would save far more time than it takes.
    fn stragglers(steps: &[Step], download: f64, exchange: f64, outlook: &Outlook) -> Vec<Span> {
        let finish = steps.iter().map(|step| step.end).fold(0.0, f64::max);
        let soonest = outlook.horizon + outlook.notice;
        if finish < soonest * DRAWN_OUT {
            return Vec::new();
        }
        let mut latest_first: Vec<_> = steps.iter().collect();
        latest_first.sort_by(|a, b| b.end.total_cmp(&a.end));
        let (mut spans, mut cost, mut best) = (Vec::new(), 0.0, (download * WORTHWHILE, 0));
        for (count, step) in (1..).zip(&latest_first) {
            let channel = &outlook.channels[step.turn.channel];
            let lap = outlook.cells[channel.cell].blocks;
            let (from, to) = (channel.position_at(step.start), channel.position_at(step.end));
            cost += (to - from) * outlook.block_time;
            // A step's ends fall on block boundaries, give or take rounding.
            let (start, end) = ((from + 0.01).floor(), (to - 0.01).ceil());
            let length = (end - start).min(lap);
            spans.push(Span {
                cell: channel.cell,
                lap,
                start: start % lap,
                length,
                last_held: 0.0,
                nearly_whole: false,
            });
            let without = latest_first.get(count).map_or(0.0, |next| next.end).max(soonest);
            let gain = finish - without - exchange * cost;
            if gain > best.0 {
                best = (gain, count);
            }
        }
        spans.truncate(best.1);
        spans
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
