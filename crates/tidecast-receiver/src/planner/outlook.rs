//! A console's situation in seconds, as the rest of the planner wants it.

use std::ops::Range;

use super::needs::{self, Span};
use super::{Situation, Track};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;

/// How long before a needed block a channel should be flowing, since its position is an estimate.
pub(super) const EARLY: f64 = 0.1;
/// Slack for a late wake-up or grant.
pub(super) const SPARE: f64 = 0.03;
/// Timers this close count as due.
pub(super) const TICK: f64 = 0.002;
/// Seconds from which a leave is worth avoiding.
const SLOW_LEAVE: f64 = 0.5;
/// Held blocks are sat through, not skipped, up to these seconds of the budget or this share of the needs.
const BRIDGE: (f64, f64) = (0.05, 0.004);

#[derive(Clone, Copy, Debug)]
pub(super) struct Channel {
    pub segment: usize,
    /// As a share of the budget.
    pub rate: f64,
    /// Seconds a block.
    pub block_time: f64,
    pub position: f64,
    /// How long until a join asked for now would deliver.
    pub lead: f64,
    pub joined: bool,
    /// Whether it is open and within the budget.
    pub usable: bool,
}

/// A run of blocks, and the channels that loop over it.
pub(super) struct Segment {
    pub blocks: f64,
    /// Slowest first.
    pub usable: Vec<usize>,
    /// The lowest rate among those.
    pub narrowest: f64,
    /// The highest.
    pub widest: f64,
    /// Seconds that the fastest takes to come round.
    pub shortest_lap: f64,
}

pub(super) struct Outlook {
    pub channels: Vec<Channel>,
    pub segments: Vec<Segment>,
    /// The needs that usable channels can meet.
    pub spans: Vec<Span>,
    /// The needs that they can't.
    pub stranded: Vec<Span>,
    /// Needs that take less of the line than leaving their channel would waste. They go by unicast.
    pub scraps: Vec<Span>,
    pub joined: Vec<usize>,
    /// Channels that were left, and how long they still load the line.
    pub leaving: Vec<(usize, f64)>,
    pub groups: usize,
    pub link_tight: bool,
    pub join_delay: f64,
    pub leave_delay: f64,
    /// How long before a switch it has to be settled, for the key and the join to be in time.
    pub notice: f64,
    /// Seconds a block, at the whole budget.
    pub block_time: f64,
    /// How long `spans` take at the whole budget.
    pub horizon: f64,
}

impl Outlook {
    pub fn new(
        situation: &Situation<'_>,
        layout: &Layout,
        tracks: &[Track],
        stripes: &[Range<BlockIndex>],
    ) -> Self {
        let slot_packets = layout.source_symbols(0) + usize::from(situation.parity);
        let slot_bits = slot_packets as f64 * layout.packet_bits() as f64;
        let budget = situation.budget_bps.max(1) as f64;
        let grant_delay = situation.grant_delay.as_secs_f64();
        let join_delay = situation.join_delay.as_secs_f64();
        let channel = |(index, track): (usize, &Track)| {
            let view = situation.channels.get(index).copied().unwrap_or_default();
            Channel {
                segment: track.segment,
                rate: track.rate / budget,
                block_time: slot_bits / track.rate,
                position: if view.position.is_finite() { view.position } else { 0.0 },
                lead: if view.granted { join_delay } else { join_delay + grant_delay },
                joined: view.joined,
                usable: view.open && track.rate <= budget && situation.max_groups > 0,
            }
        };
        let channels: Vec<_> = tracks.iter().enumerate().map(channel).collect();
        let segments: Vec<_> = (0..stripes.len())
            .map(|segment| Segment::new(segment, stripes[segment].len(), &channels))
            .collect();

        let block_time = slot_bits / budget;
        let bridge =
            (BRIDGE.0 / block_time).max(BRIDGE.1 * f64::from(situation.needed.len())) as u32;
        let of_segment = |segment: usize| {
            needs::spans(
                segment,
                stripes[segment].clone(),
                situation.needed,
                situation.held,
                bridge,
            )
        };
        let (stranded, spans): (Vec<_>, Vec<_>) = (0..segments.len())
            .flat_map(of_segment)
            .partition(|span| segments[span.segment].usable.is_empty());
        let leave_delay = situation.leave_delay.as_secs_f64();
        let is_scrap = |span: &Span| {
            let segment = &segments[span.segment];
            let wasted = segment.narrowest.max(1.0 / situation.max_groups as f64) * leave_delay;
            situation.unicast != UnicastPrice::Dear
                && leave_delay > SLOW_LEAVE
                && span.blocks() * block_time < wasted
                && !segment.usable.iter().any(|&channel| channels[channel].joined)
        };
        let (scraps, spans): (Vec<_>, Vec<_>) = spans.into_iter().partition(is_scrap);
        Self {
            scraps,
            horizon: spans.iter().map(Span::blocks).sum::<f64>() * block_time,
            joined: (0..channels.len()).filter(|&index| channels[index].joined).collect(),
            leaving: Vec::new(),
            channels,
            segments,
            spans,
            stranded,
            groups: situation.max_groups,
            link_tight: situation.link_tight,
            join_delay,
            leave_delay,
            notice: grant_delay + join_delay + SPARE,
            block_time,
        }
    }

    /// How long a joined channel may bring nothing before it is better left and joined again.
    ///
    /// A block is proven before its parity has gone by, so a wait of under a block is no gap.
    pub fn patience(&self, channel: usize) -> f64 {
        self.channels[channel].block_time + self.leave_delay + self.notice + 2.0 * EARLY
    }

    /// How long a channel's segment takes to come round at best.
    pub fn shortest_lap(&self, channel: usize) -> f64 {
        self.segments[self.channels[channel].segment].shortest_lap
    }
}

impl Channel {
    /// Where it will be in so many seconds. Laps are not taken off.
    pub fn position_at(&self, seconds: f64) -> f64 {
        self.position + seconds / self.block_time
    }
}

impl Segment {
    fn new(segment: usize, blocks: usize, channels: &[Channel]) -> Self {
        let mut usable: Vec<_> = (0..channels.len())
            .filter(|&index| channels[index].segment == segment && channels[index].usable)
            .collect();
        usable.sort_by(|&a, &b| channels[a].rate.total_cmp(&channels[b].rate));
        let fastest = usable.last().map(|&index| channels[index]);
        Self {
            blocks: blocks as f64,
            narrowest: usable.first().map_or(f64::INFINITY, |&index| channels[index].rate),
            widest: fastest.map_or(0.0, |channel| channel.rate),
            shortest_lap: fastest
                .map_or(f64::INFINITY, |channel| blocks as f64 * channel.block_time),
            usable,
        }
    }
}
