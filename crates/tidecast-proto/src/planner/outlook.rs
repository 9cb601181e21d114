//! A console's situation in seconds, as the rest of the planner wants it.

use std::ops::Range;

use super::needs::{self, Span};
use super::{Situation, Track};
use crate::ids::BlockIndex;
use crate::layout::Layout;

/// How long before a needed block a channel should be flowing, since its position is an estimate.
pub(super) const EARLY: f64 = 0.05;
/// Slack for a late wake-up or grant.
pub(super) const SPARE: f64 = 0.03;

#[derive(Clone, Copy, Debug)]
pub(super) struct Channel {
    pub cell: usize,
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

pub(super) struct Outlook {
    pub channels: Vec<Channel>,
    /// Each cell's usable channels, slowest first.
    pub usable: Vec<Vec<usize>>,
    /// Blocks in each cell.
    pub laps: Vec<f64>,
    /// The needs that usable channels can meet.
    pub spans: Vec<Span>,
    /// The needs that they can't.
    pub stranded: Vec<Span>,
    pub joined: Vec<usize>,
    /// Channels that were left, and how long they still load the line.
    pub leaving: Vec<(usize, f64)>,
    pub groups: usize,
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
    /// How long a joined channel may bring nothing before it is better left and joined again.
    ///
    /// A block is proven before its parity has gone by, so a wait of under a block is no gap at all.
    pub fn patience(&self, channel: usize) -> f64 {
        self.channels[channel].block_time + self.leave_delay + self.notice + 2.0 * EARLY
    }

    /// How long a cell takes to come round on its fastest usable channel.
    pub fn shortest_lap(&self, cell: usize) -> f64 {
        self.usable[cell]
            .last()
            .map_or(0.0, |&fastest| self.laps[cell] * self.channels[fastest].block_time)
    }

    pub fn new(
        situation: &Situation<'_>,
        layout: &Layout,
        tracks: &[Track],
        cells: &[Range<BlockIndex>],
    ) -> Self {
        let slot_bits = (layout.source_symbols(0) + usize::from(situation.parity)) as f64
            * layout.packet_bits() as f64;
        let budget = situation.budget_bps.max(1) as f64;
        let (grant_delay, join_delay) =
            (situation.grant_delay.as_secs_f64(), situation.join_delay.as_secs_f64());
        let channel = |(index, track): (usize, &Track)| {
            let view = situation.channels.get(index).copied().unwrap_or_default();
            Channel {
                cell: track.cell,
                rate: track.rate / budget,
                block_time: slot_bits / track.rate,
                position: if view.position.is_finite() { view.position } else { 0.0 },
                lead: if view.granted { join_delay } else { join_delay + grant_delay },
                joined: view.joined,
                usable: view.open && track.rate <= budget && situation.max_groups > 0,
            }
        };
        let channels: Vec<_> = tracks.iter().enumerate().map(channel).collect();
        let mut usable = vec![Vec::new(); cells.len()];
        for (index, channel) in channels.iter().enumerate().filter(|(_, channel)| channel.usable) {
            usable[channel.cell].push(index);
        }
        usable
            .iter_mut()
            .for_each(|cell| cell.sort_by(|&a, &b| channels[a].rate.total_cmp(&channels[b].rate)));

        let block_time = slot_bits / budget;
        let bridge = (0.05_f64 / block_time) as u32;
        let of_cell = |cell: usize| {
            needs::spans(cell, cells[cell].clone(), situation.needed, situation.held, bridge)
        };
        let (stranded, spans): (Vec<_>, Vec<_>) =
            (0..cells.len()).flat_map(of_cell).partition(|span| usable[span.cell].is_empty());
        Self {
            horizon: spans.iter().map(Span::blocks).sum::<f64>() * block_time,
            joined: (0..channels.len()).filter(|&index| channels[index].joined).collect(),
            leaving: Vec::new(),
            channels,
            laps: cells.iter().map(|cell| cell.len() as f64).collect(),
            usable,
            spans,
            stranded,
            groups: situation.max_groups,
            join_delay,
            leave_delay: situation.leave_delay.as_secs_f64(),
            notice: grant_delay + join_delay + SPARE,
            block_time,
        }
    }
}
