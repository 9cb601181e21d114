//! Following a schedule: when to join and leave, so that the line neither idles nor overflows.

use super::outlook::{EARLY, Outlook};
use super::schedule::Step;

/// Timers this close count as due.
pub(super) const TICK: f64 = 0.002;

/// What to do now.
pub(super) struct Switch {
    pub join: Vec<usize>,
    pub soon: Vec<usize>,
    /// Seconds until something is due.
    pub review: f64,
}

impl Switch {
    /// With `overlap`, a channel may be joined while the one it replaces is about to stop.
    pub fn following(steps: &[Step], overlap: bool, outlook: &Outlook) -> Self {
        let mut switch = Self { join: Vec::new(), soon: Vec::new(), review: f64::INFINITY };
        let rate = |channel: usize| outlook.channels[channel].rate;
        // What will be flowing by the time that a join made now delivers.
        let mut load = 0.0;

        for step in steps.iter().filter(|step| {
            step.stays && !step.is_over() && step.start <= outlook.patience(step.channel)
        }) {
            let until_successor = step.end + outlook.leave_delay - outlook.join_delay;
            let adds = if overlap && until_successor <= TICK { 0.0 } else { rate(step.channel) };
            if load + adds <= 1.0 && switch.join.len() < outlook.groups {
                load += adds;
                switch.join.push(step.channel);
                switch.review_at(until_successor);
                switch.review_at(step.end + if step.cut { 0.0 } else { 2.0 * TICK });
            }
        }

        let mut groups = switch.join.len();
        let left_now = outlook.joined.iter().filter(|channel| !switch.join.contains(channel));
        let leaving: Vec<_> = left_now
            .map(|&channel| (channel, outlook.leave_delay))
            .chain(outlook.leaving.clone())
            .collect();
        for &(channel, until) in &leaving {
            groups += 1;
            load += if until > outlook.join_delay + TICK { rate(channel) } else { 0.0 };
            switch.review_at(until - outlook.join_delay);
            switch.review_at(until.max(2.0 * TICK));
        }

        for step in steps {
            let channel = &outlook.channels[step.channel];
            if step.is_over() || step.stays && switch.join.contains(&step.channel) {
                continue;
            }
            let due = step.start - outlook.join_delay - if step.timed { EARLY } else { 0.0 };
            let own = leaving.iter().find(|left| left.0 == step.channel);
            let adds = if own.is_some_and(|left| left.1 > outlook.join_delay + TICK) {
                0.0
            } else {
                channel.rate
            };
            let fits = load + adds <= 1.0 && groups + usize::from(own.is_none()) <= outlook.groups;
            if fits
                && step.start - channel.lead <= TICK + if step.timed { EARLY } else { 0.0 }
                && !switch.join.contains(&step.channel)
            {
                load += adds;
                groups += usize::from(own.is_none());
                switch.join.push(step.channel);
                switch.review_at(step.end - outlook.notice - EARLY);
                switch.review_at(step.end);
            } else if step.is_near(outlook) {
                switch.soon.push(step.channel);
                switch.review_at(due);
            } else {
                switch.review_at(step.start - outlook.notice - EARLY + 2.0 * TICK);
            }
        }
        switch
    }

    /// Moments that have passed were dealt with in this decision.
    fn review_at(&mut self, seconds: f64) {
        if seconds > TICK {
            self.review = self.review.min(seconds);
        }
    }
}
