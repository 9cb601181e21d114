//! Which blocks are worth fetching by unicast.

use std::ops::Range;
use std::time::Duration;

use super::outlook::Outlook;
use crate::ids::BlockIndex;
use crate::layout::Layout;
use crate::time::Time;

/// The share of the object that a console may spend to finish sooner, rounded up to a block.
const ALLOWANCE: f64 = 0.001;
/// The least share of a download's time that is worth spending the allowance on.
const WORTHWHILE: f64 = 0.005;
/// The longest wait for any channel to bring something needed.
const LONGEST_IDLE: Duration = Duration::from_secs(3);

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

    /// The blocks to ask for now, given the channels that the console is to be on.
    pub fn order(
        &mut self,
        cells: &[Range<BlockIndex>],
        joined: &[usize],
        outlook: &Outlook<'_>,
    ) -> Vec<BlockIndex> {
        let now = outlook.situation.now;
        let block_time = outlook.slot_bits / outlook.budget.max(1.0);
        let needed_of = |cell: usize| {
            let (needed, Range { start, end }) = (outlook.situation.needed, cells[cell].clone());
            std::iter::successors(needed.next_in(start..end), move |block| {
                needed.next_in(block + 1..end)
            })
        };
        // When channels could next bring something of each cell, and finish bringing it.
        let mut soonest = vec![f64::INFINITY; cells.len()];
        for channel in outlook.usable().filter(|_| outlook.situation.max_groups > 0) {
            if let Some(visit) = outlook.visit(channel, outlook.lead(channel)) {
                let cell = outlook.channels[channel].cell;
                soonest[cell] = soonest[cell].min(visit.start);
            }
        }
        let mut wanted: Vec<_> =
            (0..cells.len()).filter(|&cell| !outlook.needs[cell].is_empty()).collect();
        wanted.sort_by(|&a, &b| soonest[b].total_cmp(&soonest[a]));
        let Some(&latest) = wanted.first() else { return Vec::new() };
        let job = self.object_blocks * block_time;

        self.idle_since = joined.is_empty().then(|| self.idle_since.unwrap_or(now));
        if job < outlook.notice {
            return wanted.into_iter().flat_map(needed_of).collect();
        }
        if soonest[latest].is_infinite() && joined.is_empty() {
            let backlog = (self.busy_until - now).as_secs_f64();
            let count = ((2.0 * Self::ROUND - backlog) / block_time).ceil() as usize;
            let stranded = wanted.into_iter().filter(|&cell| soonest[cell].is_infinite());
            let order: Vec<_> = stranded.flat_map(needed_of).take(count).collect();
            self.busy_until = now
                + Duration::from_secs_f64(backlog + (order.len() as f64 * block_time).min(60.0));
            return order;
        }
        let cost = outlook.needs[latest].blocks;
        if cost <= self.allowance
            && soonest[latest] > outlook.horizon + outlook.notice + job * WORTHWHILE
        {
            self.allowance -= cost;
            return needed_of(latest).collect();
        }
        if self.idle_since.is_some_and(|since| now - since >= LONGEST_IDLE) {
            self.idle_since = Some(now);
            return needed_of(latest).take(1).collect();
        }
        Vec::new()
    }
}
