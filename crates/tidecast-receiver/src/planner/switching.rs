//! Following a schedule: when to join and leave, so that the line neither idles nor overflows.

use super::outlook::{EARLY, Outlook, TICK};
use super::schedule::{SLACK, Step};

/// What to do now.
pub(super) struct Switch {
    pub join: Vec<usize>,
    pub soon: Vec<usize>,
    /// Seconds until something is due.
    pub review: f64,
    /// The share of the budget that will be flowing by the time that a join made now delivers.
    load: f64,
    /// The channels that hold a group though they are not in `join`, and for how long.
    leaving: Vec<(usize, f64)>,
}

impl Switch {
    /// With `overlap`, a channel may be joined while the one it replaces is about to stop.
    pub fn following(steps: &[Step], overlap: bool, outlook: &Outlook) -> Self {
        let mut switch = Self {
            join: Vec::new(),
            soon: Vec::new(),
            review: f64::INFINITY,
            load: 0.0,
            leaving: Vec::new(),
        };
        let (running, ahead): (Vec<_>, Vec<_>) =
            steps.iter().filter(|step| !step.is_over()).partition(|step| step.is_running(outlook));
        running.into_iter().for_each(|step| switch.keep(step, overlap, outlook));
        switch.leave_the_rest(outlook);
        ahead.into_iter().for_each(|step| switch.prepare(step, outlook));
        switch
    }

    fn keep(&mut self, step: &Step, overlap: bool, outlook: &Outlook) {
        let until_successor = step.end + outlook.leave_delay - outlook.join_delay;
        let load = if overlap && until_successor <= TICK {
            0.0
        } else {
            outlook.channels[step.turn.channel].rate
        };
        if self.load + load <= 1.0 + SLACK && self.join.len() < outlook.groups {
            self.load += load;
            self.join.push(step.turn.channel);
            self.review_at(until_successor);
            self.review_at(step.end + if step.cut { 0.0 } else { 2.0 * TICK });
        }
    }

    fn leave_the_rest(&mut self, outlook: &Outlook) {
        let left = outlook.joined.iter().filter(|channel| !self.join.contains(channel));
        self.leaving = left.map(|&channel| (channel, outlook.leave_delay)).collect();
        self.leaving.extend(&outlook.leaving);
        for (_, until) in self.leaving.clone() {
            self.review_at(until - outlook.join_delay);
            self.review_at(until.max(2.0 * TICK));
        }
    }

    /// Joins a step's channel, or asks for its key, or notes when to.
    fn prepare(&mut self, step: &Step, outlook: &Outlook) {
        let (index, channel) = (step.turn.channel, &outlook.channels[step.turn.channel]);
        let flowing_by = step.start - if step.timed { EARLY } else { 0.0 };
        if flowing_by - channel.lead <= TICK && self.has_room(index, outlook) {
            self.load += channel.rate;
            self.leaving.retain(|left| left.0 != index);
            self.join.push(index);
            self.review_at(step.end - outlook.notice - EARLY);
            self.review_at(step.end);
        } else if step.is_near(outlook) {
            self.soon.push(index);
            self.review_at(flowing_by - outlook.join_delay);
        } else {
            self.review_at(step.start - outlook.notice - EARLY);
        }
    }

    fn has_room(&self, channel: usize, outlook: &Outlook) -> bool {
        let others = self.leaving.iter().filter(|left| left.0 != channel);
        let lingering = others.clone().filter(|left| left.1 > outlook.join_delay + TICK);
        let load = self.load + lingering.map(|left| outlook.channels[left.0].rate).sum::<f64>();
        !self.join.contains(&channel)
            && load + outlook.channels[channel].rate <= 1.0 + SLACK
            && self.join.len() + others.count() < outlook.groups
    }

    /// Moments that have passed were dealt with in this decision.
    fn review_at(&mut self, seconds: f64) {
        if seconds > TICK {
            self.review = self.review.min(seconds);
        }
    }
}
