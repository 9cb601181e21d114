//! When to join each chosen channel, so that the line neither idles nor overflows at a switch.

use super::outlook::{EARLY, Outlook};
use crate::time::Time;

/// Timers this close count as due.
const TICK: f64 = 0.002;

#[derive(Debug, Default)]
pub(super) struct Switching {
    /// The channels of the last decision, oldest first.
    joined: Vec<usize>,
    /// Channels that were left, and when they stop flowing.
    leaving: Vec<(usize, Time)>,
    /// Since when the joined rates have been above the budget, in the hope of a run's end.
    overlap_since: Option<Time>,
}

pub(super) struct Switch {
    pub join: Vec<usize>,
    pub soon: Vec<usize>,
    /// Seconds until something is due.
    pub review: f64,
}

impl Switching {
    /// The step to take now toward being on the `chosen` channels.
    pub fn toward(&mut self, chosen: &[usize], outlook: &Outlook<'_>) -> Switch {
        let now = outlook.situation.now;
        let rate = |channel: usize| outlook.channels[channel].rate;
        let mut switch = Switch { join: Vec::new(), soon: Vec::new(), review: f64::INFINITY };
        let overdue =
            self.overlap_since.is_some_and(|since| now - since > outlook.situation.join_delay * 2);
        // Whether a channel will have stopped by the time that a join made now delivers.
        let stops_in_time = |channel: usize| {
            !overdue
                && outlook
                    .ending(channel)
                    .is_some_and(|end| end + outlook.leave_delay <= outlook.join_delay + TICK)
        };

        let mut load = 0.0;
        self.joined.retain(|&channel| outlook.is_joined(channel));
        let unlisted: Vec<_> = (0..outlook.channels.len())
            .filter(|channel| outlook.is_joined(*channel) && !self.joined.contains(channel))
            .collect();
        for &channel in self.joined.iter().chain(&unlisted) {
            let worth_staying = || {
                let stay = outlook.leave_delay + outlook.notice + 2.0 * EARLY;
                chosen.contains(&channel)
                    && outlook.visit(channel, 0.0).is_some_and(|visit| visit.start <= stay)
            };
            let adds = if stops_in_time(channel) { 0.0 } else { rate(channel) };
            let fits =
                load + adds <= outlook.budget && switch.join.len() < outlook.situation.max_groups;
            if fits
                && outlook.is_usable(channel)
                && (outlook.ending(channel).is_some() || worth_staying())
            {
                load += adds;
                switch.join.push(channel);
            } else {
                self.leaving.retain(|left| left.0 != channel);
                self.leaving.push((channel, now + outlook.situation.leave_delay));
            }
        }
        self.leaving.retain(|&(channel, until)| until > now && !switch.join.contains(&channel));

        for &channel in chosen.iter().filter(|&&channel| !outlook.is_joined(channel)) {
            let lead = outlook.lead(channel);
            let Some(visit) = outlook.visit(channel, lead) else { continue };
            let others = || self.leaving.iter().filter(|left| left.0 != channel);
            let lingering =
                others().filter(|left| (left.1 - now).as_secs_f64() > outlook.join_delay + TICK);
            let fits = load + rate(channel) + lingering.map(|left| rate(left.0)).sum::<f64>()
                <= outlook.budget
                && switch.join.len() + others().count() < outlook.situation.max_groups;
            let due = visit.start - outlook.join_delay - EARLY;
            if fits && visit.start - lead - EARLY <= TICK {
                load += rate(channel);
                switch.join.push(channel);
            } else if due <= 2.0 * outlook.notice {
                switch.soon.push(channel);
                switch.review_at(due);
            } else {
                switch.review_at(due - outlook.notice);
            }
        }

        let listed: f64 = switch.join.iter().map(|&channel| rate(channel)).sum();
        self.overlap_since = (listed > outlook.budget).then(|| self.overlap_since.unwrap_or(now));
        self.joined.clone_from(&switch.join);
        self.schedule_review(&mut switch, outlook);
        switch
    }

    fn schedule_review(&self, switch: &mut Switch, outlook: &Outlook<'_>) {
        let mut served = vec![false; outlook.needs.len()];
        for channel in switch.join.clone() {
            served[outlook.channels[channel].cell] = true;
            let Some(visit) = outlook.visit(channel, outlook.lead(channel)) else { continue };
            switch.review_at(visit.end - outlook.notice + TICK);
            switch.review_at(visit.end + outlook.leave_delay - outlook.join_delay);
            switch.review_at(visit.end + 2.0 * TICK);
        }
        if !switch.soon.is_empty() {
            for &(_, until) in &self.leaving {
                let left = (until - outlook.situation.now).as_secs_f64();
                switch.review_at(left - outlook.join_delay);
                switch.review_at(left.max(2.0 * TICK));
            }
        }
        for channel in outlook.usable().filter(|&channel| !served[outlook.channels[channel].cell]) {
            let notice = outlook.notice + EARLY;
            if let Some(start) = outlook.next_gap(channel, notice + 2.0 * TICK) {
                switch.review_at(start - notice);
            }
        }
    }
}

impl Switch {
    /// Moments that have passed were dealt with in this decision.
    fn review_at(&mut self, seconds: f64) {
        if seconds > TICK {
            self.review = self.review.min(seconds);
        }
    }
}
