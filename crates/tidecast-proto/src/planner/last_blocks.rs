//! Which blocks are worth fetching by unicast.

use std::ops::Range;
use std::time::Duration;

use super::Situation;
use super::needs::Span;
use super::outlook::Outlook;
use super::schedule::Step;
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::time::Time;

/// The share of the object that a console may spend to finish sooner, rounded up to a block.
const ALLOWANCE: f64 = 0.001;
/// The least share of a download's time that is worth spending the allowance on.
const WORTHWHILE: f64 = 0.005;
/// The longest wait for any channel to bring something needed.
const LONGEST_IDLE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct LastBlocks {
    object_blocks: f64,
    /// Blocks left to spend.
    allowance: f64,
    /// When the line will have carried what was ordered.
    busy_until: Time,
    idle_since: Option<Time>,
}

impl LastBlocks {
    /// Seconds of line that one order fills, where channels can't bring the blocks at all.
    pub const ROUND: f64 = 0.25;

    pub fn new(layout: &Layout) -> Self {
        let object_blocks = f64::from(layout.blocks());
        Self {
            object_blocks,
            allowance: (object_blocks * ALLOWANCE).ceil(),
            busy_until: Time::default(),
            idle_since: None,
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
        let needed_in = |span: &Span| {
            let cell = cells[span.cell].clone();
            let offsets = span.start as u32..(span.start + span.length) as u32;
            offsets
                .map(move |offset| cell.start + offset % cell.len() as u32)
                .filter(|&block| situation.needed.contains(block))
        };
        let download = self.object_blocks * outlook.block_time;
        if download < outlook.notice {
            return outlook.spans.iter().chain(&outlook.stranded).flat_map(needed_in).collect();
        }
        let Some(last) = steps.iter().max_by(|a, b| a.end.total_cmp(&b.end)) else {
            let backlog = (self.busy_until - now).as_secs_f64();
            let count = ((2.0 * Self::ROUND - backlog) / outlook.block_time).ceil() as usize;
            let order: Vec<_> = outlook.stranded.iter().flat_map(needed_in).take(count).collect();
            self.busy_until = now
                + Duration::from_secs_f64(
                    backlog + (order.len() as f64 * outlook.block_time).min(60.0),
                );
            return order;
        };

        let of_last =
            outlook.spans.iter().filter(|span| span.cell == outlook.channels[last.channel].cell);
        let Some(span) = of_last.min_by(|a, b| a.length.total_cmp(&b.length)) else {
            return Vec::new();
        };
        let next_start = steps.iter().map(|step| step.start).fold(f64::INFINITY, f64::min);
        let idle = last.start - outlook.horizon - outlook.notice;
        if span.blocks() <= self.allowance
            && idle > download * WORTHWHILE
            && outlook.horizon < idle * 10.0_f64
        {
            self.allowance -= span.blocks();
            return needed_in(span).collect();
        }
        if next_start <= outlook.notice
            || steps.iter().any(|step| step.stays && step.start <= outlook.patience(step.channel))
        {
            self.idle_since = None;
        } else if now - *self.idle_since.get_or_insert(now) >= LONGEST_IDLE {
            self.idle_since = Some(now);
            return needed_in(span).take(1).collect();
        }
        Vec::new()
    }
}
