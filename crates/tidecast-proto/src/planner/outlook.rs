//! A console's situation in seconds: what each channel would bring, and what that is worth.

use super::needs::Need;
use super::packing::{Offer, pack};
use super::{Channel, Situation};

/// How long before a needed block a channel should be flowing, since its position is an estimate.
pub(super) const EARLY: f64 = 0.05;
/// Slack for a late wake-up or grant.
const SPARE: f64 = 0.03;

/// A run of needed blocks on a channel, in seconds from now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Visit {
    pub start: f64,
    pub end: f64,
    density: f64,
}

pub(super) struct Outlook<'a> {
    pub situation: &'a Situation<'a>,
    pub channels: &'a [Channel],
    pub needs: &'a [Need],
    /// What a block and its parity take of a line.
    pub slot_bits: f64,
    pub budget: f64,
    pub join_delay: f64,
    pub leave_delay: f64,
    /// How long before a switch it has to be decided, for the key and the join to be in time.
    pub notice: f64,
    /// How long the rest of the object takes on a full line.
    pub horizon: f64,
}

impl<'a> Outlook<'a> {
    pub fn new(
        situation: &'a Situation<'a>,
        channels: &'a [Channel],
        needs: &'a [Need],
        slot_bits: f64,
    ) -> Self {
        let budget = situation.budget_bps as f64;
        let join_delay = situation.join_delay.as_secs_f64();
        Self {
            situation,
            channels,
            needs,
            slot_bits,
            budget,
            join_delay,
            leave_delay: situation.leave_delay.as_secs_f64(),
            notice: situation.grant_delay.as_secs_f64() + join_delay + SPARE,
            horizon: needs.iter().map(|need| need.blocks).sum::<f64>() * slot_bits
                / budget.max(1.0),
        }
    }

    /// The channels that are open, fit the budget and carry something needed.
    pub fn usable(&self) -> impl Iterator<Item = usize> {
        (0..self.channels.len()).filter(|&channel| self.is_usable(channel))
    }

    pub fn is_usable(&self, channel: usize) -> bool {
        let Channel { rate, cell, .. } = self.channels[channel];
        self.situation.channels.get(channel).is_some_and(|view| view.open)
            && rate <= self.budget
            && !self.needs[cell].is_empty()
    }

    pub fn is_joined(&self, channel: usize) -> bool {
        self.situation.channels.get(channel).is_some_and(|view| view.joined)
    }

    fn block_time(&self, channel: usize) -> f64 {
        self.slot_bits / self.channels[channel].rate
    }

    fn position(&self, channel: usize, after: f64) -> f64 {
        self.situation.channels[channel].position + after / self.block_time(channel)
    }

    /// The first run on a usable channel from `after` seconds on.
    pub fn visit(&self, channel: usize, after: f64) -> Option<Visit> {
        let run =
            self.needs[self.channels[channel].cell].run_from(self.position(channel, after))?;
        let start = after + run.wait * self.block_time(channel);
        Some(Visit {
            start,
            end: start + run.length * self.block_time(channel),
            density: run.density,
        })
    }

    /// How long until a join asked for now would deliver.
    pub fn lead(&self, channel: usize) -> f64 {
        match self.situation.channels[channel] {
            view if view.joined => 0.0,
            view if view.granted => self.join_delay,
            _ => self.join_delay + self.situation.grant_delay.as_secs_f64(),
        }
    }

    /// When the next gap in a partly held cell starts on this channel, from `after` seconds on.
    pub fn next_gap(&self, channel: usize, after: f64) -> Option<f64> {
        let need = &self.needs[self.channels[channel].cell];
        (!need.is_whole()).then(|| {
            after + need.next_start(self.position(channel, after)) * self.block_time(channel)
        })
    }

    /// The end of the run that a joined channel is in, if it comes too soon to plan around.
    pub fn ending(&self, channel: usize) -> Option<f64> {
        let visit = self
            .visit(channel, 0.0)
            .filter(|_| self.is_joined(channel) && self.is_usable(channel))?;
        (visit.start <= self.notice + EARLY && visit.end <= self.notice).then_some(visit.end)
    }

    /// The channels to be on once those that are ending have ended.
    pub fn choose(&self, chosen_before: &[usize]) -> Vec<usize> {
        let mut shortest_lap = vec![f64::INFINITY; self.needs.len()];
        let mut ending = vec![None; self.needs.len()];
        for channel in self.usable() {
            let Channel { cell, blocks, .. } = self.channels[channel];
            shortest_lap[cell] = shortest_lap[cell].min(blocks * self.block_time(channel));
            ending[cell] = ending[cell].or(self.ending(channel).map(|end| (channel, end)));
        }
        let offer = |channel: usize| {
            let Channel { cell, rate, .. } = self.channels[channel];
            let visit = match ending[cell] {
                Some((last, end)) if last == channel => {
                    self.visit(channel, end + self.block_time(channel))?
                }
                Some(_) => return None,
                None => self.visit(channel, self.lead(channel))?,
            };
            if ending[cell].is_some()
                && self.needs[cell].blocks * self.block_time(channel) < 2.0 * self.notice
            {
                return None;
            }
            let loyalty = if chosen_before.contains(&channel) { 0.3 } else { 0.0 };
            Some(Offer {
                channel,
                cell,
                rate,
                worth: self.worth(channel, visit, shortest_lap[cell], loyalty),
            })
        };
        let mut offers: Vec<_> = self.usable().filter_map(offer).collect();
        pack(&mut offers, self.budget, self.situation.max_groups)
    }

    fn worth(&self, channel: usize, visit: Visit, shortest_lap: f64, loyalty: f64) -> f64 {
        let length = visit.end - visit.start;
        let idle = (visit.start - self.notice - EARLY).max(0.0);
        let switch = if self.is_joined(channel) { 0.0 } else { self.leave_delay + 0.02 };
        let efficiency = visit.density * length / (length + idle + switch);
        // A cell that comes round slowly has to be taken while there is other work to do beside it.
        let urgency = (shortest_lap / self.horizon).min(4.0);
        let in_time = (self.horizon.max(shortest_lap) / length).min(1.0).powi(4);
        efficiency * (1.0 + 0.3 * urgency + urgency * urgency) * in_time * (1.0 + loyalty)
    }
}
