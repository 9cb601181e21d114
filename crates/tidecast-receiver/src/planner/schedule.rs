//! The rest of a download, played forward: channels are taken in order, each as soon as it fits.

use super::needs::{Run, Span};
use super::outlook::{Channel, EARLY, Outlook, SPARE, TICK};

/// Rounding in sums of rates.
pub(super) const SLACK: f64 = 1e-9;
/// Seconds charged for joining a segment that is wholly needed.
const JOIN_TOLL: f64 = 0.005;
/// What is charged for a join that has to be timed, and so may miss: seconds, and a share of the horizon.
const TIMED_TOLL: (f64, f64) = (0.03, 0.002);
/// The share of the horizon that is charged for leaving a channel now, so that near ties don't switch.
const DROP_TOLL: f64 = 0.0005;
/// On a tight link a join costs these seconds more. A timed one costs this many times its toll
/// more, up to these seconds.
const TIGHT_TOLLS: (f64, f64, f64) = (0.3, 5.0, 1.0);
/// With this many spans to go, the mean time at which bytes arrive counts as much as the finish.
const FAR_FROM_THE_END: f64 = 20.0;

/// An entry in the order of channels.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    pub channel: usize,
    /// Seconds from now. Any earlier, and the channel would be at other blocks than were meant.
    pub not_before: f64,
    /// Whether it cuts other steps short to catch its blocks, instead of waiting for room.
    pub interrupts: bool,
}

/// One stay on a channel. Times are seconds from now.
#[derive(Clone, Copy, Debug)]
pub(super) struct Step {
    pub turn: Turn,
    /// When it brings its first needed block.
    pub start: f64,
    pub end: f64,
    /// Whether the console is on the channel now, and stays for this.
    pub stays: bool,
    /// Whether it has to catch a certain block as that goes by.
    pub timed: bool,
    /// Whether another step cuts it short.
    pub cut: bool,
}

impl Step {
    /// Whether it is time to get the channel's key.
    pub fn is_near(&self, outlook: &Outlook) -> bool {
        self.start <= outlook.notice + EARLY + 5.0 * TICK
    }

    /// Whether its channel is joined, and is bringing needed blocks or about to.
    pub fn is_running(&self, outlook: &Outlook) -> bool {
        self.stays && self.start <= outlook.patience(self.turn.channel)
    }

    /// The blocks that it brings, wholly or in part, after this time.
    pub fn span_after(&self, time: f64, outlook: &Outlook) -> Option<Span> {
        let channel = &outlook.channels[self.turn.channel];
        let lap = outlook.segments[channel.segment].blocks;
        // A step's ends fall on block boundaries, give or take rounding.
        let start = (channel.position_at(self.start.max(time)) + 0.01).floor();
        let length = ((channel.position_at(self.end) - 0.01).ceil() - start).min(lap);
        let (segment, start) = (channel.segment, start % lap);
        (self.end > time).then_some(Span {
            segment,
            lap,
            start,
            length,
            last_held: 0.0,
            nearly_whole: false,
        })
    }

    /// Whether it has been cut short, and the moment has come.
    pub fn is_over(&self) -> bool {
        self.cut && self.end <= 2.0 * TICK
    }
}

/// A channel that loads the line and holds a group until `until`.
#[derive(Clone, Copy, Debug)]
struct Load {
    channel: usize,
    until: f64,
    /// Its step, unless it is only there because it was joined.
    step: Option<usize>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Schedule {
    pub steps: Vec<Step>,
    /// What no step brings yet.
    pub spans: Vec<Span>,
    /// The time reached. No later step takes its room on the line before it.
    pub time: f64,
    /// The share of the budget that is free at `time`.
    pub free: f64,
    /// When the last step ends.
    pub finish: f64,
    /// The latest first.
    loads: Vec<Load>,
    /// The sum over all steps of their seconds of the whole budget, each times its midpoint.
    moment: f64,
    /// Seconds charged for joins.
    tolls: f64,
}

impl Schedule {
    /// Starts afresh and takes these channels in order.
    ///
    /// Joined channels at the head of `order` carry on. Other joined channels are left now.
    pub fn replay(&mut self, order: &[Turn], outlook: &Outlook) {
        self.steps.clear();
        self.loads.clear();
        self.spans.clone_from(&outlook.spans);
        (self.time, self.free, self.finish, self.moment, self.tolls) = (0.0, 1.0, 0.0, 0.0, 0.0);

        let mut order = order.iter().copied().peekable();
        while let Some(turn) = order.next_if(|turn| {
            outlook.channels[turn.channel].joined && self.fits(turn.channel, outlook)
        }) {
            self.place(Turn { interrupts: false, ..turn }, true, outlook);
        }
        for &channel in &outlook.joined {
            if !self.is_on(channel) {
                self.tolls += DROP_TOLL * outlook.horizon;
                self.add(Load { channel, until: outlook.leave_delay, step: None }, outlook);
            }
        }
        for &(channel, until) in &outlook.leaving {
            self.add(Load { channel, until, step: None }, outlook);
        }
        order.for_each(|turn| self.take(turn, outlook));
    }

    /// Adds a step on this channel, as soon as there is room, unless it has nothing to bring.
    pub fn take(&mut self, turn: Turn, outlook: &Outlook) {
        let channel = turn.channel;
        let segment = outlook.channels[channel].segment;
        if !outlook.channels[channel].usable
            || self.spans.iter().all(|span| span.segment != segment)
        {
            return;
        }
        let own = self.loads.iter().position(|load| load.channel == channel && load.step.is_none());
        if let Some(at) = own {
            self.free += outlook.channels[self.loads.remove(at).channel].rate;
        }
        self.advance_to(turn.not_before, outlook);
        self.time = self.time.max(turn.not_before);
        if turn.interrupts {
            self.make_room(channel, outlook);
        }
        while !self.fits(channel, outlook) && self.advance(outlook) {}
        // It may have been joined ahead of time, to start just as another stops.
        let stays = own.is_some()
            && outlook.channels[channel].joined
            && self.time <= outlook.join_delay + SPARE;
        self.place(turn, stays, outlook);
    }

    /// Moves on to when the next channel stops, if there is one.
    pub fn advance(&mut self, outlook: &Outlook) -> bool {
        let Some(load) = self.loads.pop() else { return false };
        self.time = self.time.max(load.until);
        self.free += outlook.channels[load.channel].rate;
        true
    }

    /// Moves on past every channel that stops by this time.
    pub fn advance_to(&mut self, time: f64, outlook: &Outlook) {
        while self.next_stop().is_some_and(|stop| stop <= time) {
            self.advance(outlook);
        }
    }

    pub fn free_groups(&self, outlook: &Outlook) -> usize {
        outlook.groups.saturating_sub(self.loads.len())
    }

    /// Seconds of the whole budget that steps have taken beyond the time reached.
    pub fn committed(&self, outlook: &Outlook) -> f64 {
        self.loads
            .iter()
            .map(|load| (load.until - self.time) * outlook.channels[load.channel].rate)
            .sum()
    }

    /// The share of the budget that is free, or taken by segments that come round within this time.
    pub fn yielding(&self, lap: f64, outlook: &Outlook) -> f64 {
        let quick = self.loads.iter().filter(|load| outlook.shortest_lap(load.channel) <= lap);
        self.free + quick.map(|load| outlook.channels[load.channel].rate).sum::<f64>()
    }

    /// When the next channel stops.
    pub fn next_stop(&self) -> Option<f64> {
        self.loads.last().map(|load| load.until)
    }

    /// The finishing time, with a little extra for each join and for idling early: the end of
    /// the schedule will be searched again, and the start will not.
    pub fn cost(&self, outlook: &Outlook) -> f64 {
        let earliness = (outlook.spans.len() as f64 / FAR_FROM_THE_END).min(1.0);
        self.finish + self.tolls + earliness * self.moment / outlook.horizon
    }

    fn is_on(&self, channel: usize) -> bool {
        self.loads.iter().any(|load| load.channel == channel)
    }

    fn fits(&self, channel: usize, outlook: &Outlook) -> bool {
        let wanted = &outlook.channels[channel];
        wanted.usable
            && wanted.rate <= self.free + SLACK
            && self.free_groups(outlook) > 0
            && !self.is_on(channel)
    }

    fn add(&mut self, load: Load, outlook: &Outlook) {
        let at = self
            .loads
            .iter()
            .position(|other| other.until < load.until)
            .unwrap_or(self.loads.len());
        self.loads.insert(at, load);
        self.free -= outlook.channels[load.channel].rate;
    }

    /// The span that a channel brings first from this time on, by its index.
    fn next_run(&self, channel: &Channel, from: f64, stays: bool) -> Option<(usize, Run)> {
        let position = channel.position_at(from);
        let run = if stays { Span::run_from } else { Span::run_on_joining };
        let of_segment =
            self.spans.iter().enumerate().filter(|(_, span)| span.segment == channel.segment);
        of_segment
            .map(|(at, span)| (at, run(span, position)))
            .min_by(|a, b| a.1.wait.total_cmp(&b.1.wait))
    }

    /// Cuts short enough steps for this channel's next run: those whose segments come round soonest.
    fn make_room(&mut self, index: usize, outlook: &Outlook) {
        let channel = &outlook.channels[index];
        let from = if channel.joined { self.time } else { self.time.max(channel.lead) };
        let Some((_, run)) = self.next_run(channel, from, channel.joined) else { return };
        // A group has to be free for the join, well before its first block.
        let due = from + run.wait * channel.block_time
            - EARLY
            - if channel.joined { 0.0 } else { outlook.join_delay };
        self.advance_to(due, outlook);
        let end = (due - outlook.leave_delay).max(0.0);
        while !self.fits(index, outlook) {
            let lap = |load: &Load| outlook.shortest_lap(load.channel);
            let running = self
                .loads
                .iter()
                .enumerate()
                .filter_map(|(at, load)| Some((at, load.step?, lap(load))));
            let running = running.filter(|&(_, step, _)| {
                self.steps[step].end > end && !self.steps[step].turn.interrupts
            });
            let Some((at, step, _)) = running.min_by(|a, b| a.2.total_cmp(&b.2)) else { return };
            self.free += outlook.channels[self.loads.remove(at).channel].rate;
            self.time = self.time.max(end + outlook.leave_delay);
            self.cut(step, end, outlook);
        }
    }

    /// Ends a step early, and puts back what it no longer brings.
    fn cut(&mut self, step: usize, end: f64, outlook: &Outlook) {
        let step = &mut self.steps[step];
        let (channel, end) = (&outlook.channels[step.turn.channel], end.max(step.start));
        let (lap, length) =
            (outlook.segments[channel.segment].blocks, (step.end - end) / channel.block_time);
        self.spans.push(Span {
            segment: channel.segment,
            lap,
            start: channel.position_at(end),
            length,
            last_held: 0.0,
            nearly_whole: false,
        });
        self.moment -= length * outlook.block_time * (end + step.end) / 2.0;
        (step.end, step.cut) = (end, true);
        self.finish = self.steps.iter().map(|step| step.end).fold(0.0, f64::max);
    }

    fn place(&mut self, turn: Turn, stays: bool, outlook: &Outlook) {
        let channel = &outlook.channels[turn.channel];
        // The last group can't be joined ahead of time.
        let read_delay = if self.free_groups(outlook) == 1 { outlook.join_delay } else { 0.0 };
        let from = if stays { 0.0 } else { channel.lead.max(self.time + read_delay) };
        let Some((at, Run { wait, length, missed })) = self.next_run(channel, from, stays) else {
            return;
        };

        let span = self.spans.remove(at);
        // A joined channel's current block is already partly held.
        let missed = if stays { missed.floor() } else { missed };
        if missed > 0.0 && (stays || missed * channel.block_time > EARLY / 2.0) {
            self.spans
                .insert(at, Span { length: missed, last_held: 0.0, nearly_whole: false, ..span });
        }
        let start = from + wait * channel.block_time;
        let end = start + length * channel.block_time;
        let not_before = if stays || span.nearly_whole { 0.0 } else { turn.not_before };
        let turn = Turn { not_before, ..turn };
        self.steps.push(Step { turn, start, end, stays, timed: wait > 0.0, cut: false });
        self.add(
            Load {
                channel: turn.channel,
                until: end + outlook.leave_delay,
                step: Some(self.steps.len() - 1),
            },
            outlook,
        );
        self.finish = self.finish.max(end);
        self.moment += length * outlook.block_time * (start + end) / 2.0;

        if !stays {
            let timed = TIMED_TOLL.0 + TIMED_TOLL.1 * outlook.horizon;
            let (toll, tight_toll) = match span.nearly_whole {
                true => (JOIN_TOLL, TIGHT_TOLLS.0),
                false => (timed, (timed * TIGHT_TOLLS.1).min(TIGHT_TOLLS.2)),
            };
            self.tolls += toll + if outlook.link_tight { tight_toll } else { 0.0 };
        }
    }
}
