//! Measures queueing delay and loss from channel packets, at no cost in feedback.
//!
//! A channel's packets leave at an exact interval, so a packet's lateness against that schedule is
//! the time that it spent in queues. All channels share the line's queue, and the least lateness in
//! an interval is taken for it. That passes over batching, jitter and any one sender that is late.

use std::collections::VecDeque;

use tidecast_wire::ids::ChannelIndex;

use super::parameters::P;

/// Intervals in a sample.
const INTERVALS: usize = 4;
/// Intervals that are kept, for the rate at which a standing queue has been served.
const REMEMBERED: usize = 32;
/// A sawtooth has this many intervals with loss, and as many rises and falls of these seconds.
const TEETH: usize = 5;
const TOOTH: f64 = 0.0015;
/// Loss counts as steady after this many intervals, less this many for each share that is lost.
/// Spells of interference seldom follow each other for as long.
const STEADY: (f64, f64) = (8.0, 6.0);
/// A channel's least delay is forgotten at this many seconds a second.
const FLOOR_RISE: f64 = 0.05;
/// Two clocks may differ in speed by this share.
const CLOCK_SKEW: f64 = 2e-4;
/// A channel that falls this many seconds and eight packets behind has had a change of sender, and
/// all that are silent for twice as long have had an outage. Neither is congestion.
const OUTAGE: f64 = 0.25;

#[derive(Default)]
pub(super) struct PathMonitor {
    schedules: Vec<Schedule>,
    open: Option<Interval>,
    closed: VecDeque<Interval>,
    /// The standing queue in the last interval, and the latest packet's delay.
    queue: f64,
    latest: f64,
    last_packet: f64,
    last_waited: f64,
    /// How many intervals running have lost something.
    lossy: usize,
    /// When a train last ended.
    disturbed_at: f64,
}

/// One packet of a joined channel. Times are in seconds.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub channel: ChannelIndex,
    pub at: f64,
    /// The time between the channel's packets.
    pub spacing: f64,
    /// Packets that its sender has sent since the last one that arrived, this one included. It is
    /// zero for a packet that was overtaken.
    pub sent: u64,
}

/// What the last few intervals showed.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Sample {
    /// When its first interval began.
    pub since: f64,
    /// The mean rate of all that the console had coming.
    pub offered_bps: f64,
    /// The part of that which was on channels.
    pub channels_bps: f64,
    /// The most that channels which were left may have added meanwhile.
    pub leaving_bps: f64,
    /// The delay that the queue never fell below.
    pub queue: f64,
    /// The standing queue in the last interval.
    pub last_queue: f64,
    /// Seconds of delay gained in a second. It is the share of the offer that the line can't carry.
    pub gradient: f64,
    /// What the line has carried for as long as this queue has stood, or for a few seconds.
    pub served_bps: f64,
    /// The share lost, without the worst interval, which may have been one spell of interference.
    pub loss: f64,
    /// The packets that it is a share of.
    pub packets: f64,
    /// Whether every interval lost about its share of that, and for longer than spells of
    /// interference are likely to follow each other.
    pub is_loss_steady: bool,
    /// The share lost in the few seconds before it.
    pub usual_loss: f64,
    /// Whether a short queue has kept rising, dropping packets and falling again in those seconds.
    /// Evenly paced channels can't do that, and a download that yields to loss does.
    pub is_sawtooth: bool,
    /// Whether anything at all was lost.
    pub has_loss: bool,
    /// The mean delay of the packets that followed a loss, in the interval where that was least.
    /// A queue drops only when it is full.
    pub loss_delay: f64,
    /// The mean length of a run of losses.
    pub burst: f64,
    /// The console's own unicast in a mean interval. Unlike channels, it may come in bursts.
    pub unicast_bits: f64,
}

impl Sample {
    /// How far chance may have moved `loss`.
    pub fn loss_error(&self) -> f64 {
        2.0 * (self.loss * (1.0 - self.loss) / self.packets).sqrt()
    }
}

struct Schedule {
    channel: ChannelIndex,
    /// When the channel's last packet would have come through empty queues, and when it did.
    due: f64,
    came: f64,
    /// Its least delay lately. What that has over the standing queue is the sender's lateness.
    floor: f64,
}

#[derive(Clone, Copy)]
struct Interval {
    began: f64,
    sent: u64,
    received: u64,
    /// The least delay, and when it was seen.
    delay: f64,
    delay_at: f64,
    /// The sum of the offered rate over its packets.
    offered: f64,
    leaving_bps: f64,
    unicast_bits: f64,
    /// Packets that followed a loss, and the sum of their delays.
    gaps: f64,
    gap_delays: f64,
}

impl PathMonitor {
    /// Takes in a packet that came while channels were sending `offered_bps`, and returns a sample
    /// if that ends an interval.
    pub fn on_packet(&mut self, arrival: Arrival, offered_bps: f64) -> Option<Sample> {
        let Arrival { at, .. } = arrival;
        let (sent, delay, waited) = self.follow(arrival)?;
        // Lost parity can't be counted, and makes the packet after it seem late.
        let waited = waited.min(std::mem::replace(&mut self.last_waited, waited));
        let fresh = Interval {
            began: at,
            sent: 0,
            received: 0,
            delay,
            delay_at: at,
            offered: 0.0,
            leaving_bps: 0.0,
            unicast_bits: 0.0,
            gaps: 0.0,
            gap_delays: 0.0,
        };
        let open = self.open.get_or_insert(fresh);
        (open.sent, open.received) = (open.sent + sent, open.received + 1);
        open.offered += offered_bps;
        if sent > 1 {
            (open.gaps, open.gap_delays) = (open.gaps + 1.0, open.gap_delays + waited);
        }
        if sent > 0 && delay < open.delay {
            (open.delay, open.delay_at) = (delay, at);
        }
        if at - open.began < P.interval || open.sent < P.interval_packets {
            return None;
        }
        self.queue = open.delay;
        self.lossy = if open.sent > open.received { self.lossy + 1 } else { 0 };
        self.closed.extend(self.open.take());
        if self.closed.len() > REMEMBERED {
            self.closed.pop_front();
        }
        (self.closed.len() >= INTERVALS).then(|| self.sample(at))
    }

    /// Notes that channels which were left may still be taking `bps`.
    pub fn on_leaving(&mut self, bps: f64) {
        self.open.iter_mut().for_each(|open| open.leaving_bps = open.leaving_bps.max(bps));
    }

    /// Takes in a unicast packet, which shares the line.
    pub fn on_unicast(&mut self, bits: f64) {
        self.open.iter_mut().for_each(|open| open.unicast_bits += bits);
    }

    /// Notes that a train has ended, as what it did to the queue is no other download's doing.
    pub fn on_train(&mut self, now: f64) {
        self.disturbed_at = now;
    }

    /// The standing queue lately.
    pub fn queue(&self) -> f64 {
        self.queue
    }

    /// Takes in a round trip that spent at most `delay` in queues, and returns whether that is so
    /// much less than channels show that their senders must have fallen behind.
    pub fn limit_queue(&mut self, delay: f64) -> bool {
        for schedule in &mut self.schedules {
            schedule.due = schedule.due.max(schedule.came - delay);
        }
        let misled = delay < self.queue / 2.0;
        if misled {
            (self.open, self.queue, self.latest) = (None, delay, delay);
            self.closed.clear();
        }
        misled
    }

    /// The packets to count as sent, this one's delay, and the part of that which is not its sender's.
    /// There are none if it starts a channel's schedule.
    fn follow(
        &mut self,
        Arrival { channel, at, spacing, sent }: Arrival,
    ) -> Option<(u64, f64, f64)> {
        if sent == 0 {
            return Some((0, self.latest, self.latest));
        }
        let outage = OUTAGE + 8.0 * spacing;
        if at - std::mem::replace(&mut self.last_packet, at) > 2.0 * outage {
            self.schedules.clear();
        }
        let is_running = |schedule: &Schedule| at - schedule.came - sent as f64 * spacing < outage;
        let known = self.schedules.iter_mut().find(|schedule| schedule.channel == channel);
        let Some(schedule) = known.filter(|schedule| is_running(schedule)) else {
            self.schedules.retain(|other| other.channel != channel && at - other.came < 5.0);
            // Too long a delay is passed over, but too short a one would hide the queue.
            let due = at - self.queue.max(self.latest);
            self.schedules.push(Schedule { channel, due, came: at, floor: at - due });
            return None;
        };
        schedule.due = at.min(schedule.due + sent as f64 * spacing * (1.0 + CLOCK_SKEW));
        self.latest = at - schedule.due;
        schedule.floor = self.latest.min(schedule.floor + (at - schedule.came) * FLOOR_RISE);
        schedule.came = at;
        Some((sent, self.latest, self.latest - (schedule.floor - self.queue).max(0.0)))
    }

    /// While a queue stands, the line carries what was offered less what the queue gained.
    fn served_bps(&self, start: usize, now: f64) -> f64 {
        let was_empty = |interval: &Interval| interval.delay < P.queue_delay / 2.0;
        let from = self.closed.range(..start).rposition(was_empty).map_or(0, |empty| empty + 1);
        let (first, last) = (self.closed[from], self.closed[self.closed.len() - 1]);
        let sum = |part: fn(&Interval) -> f64| self.closed.range(from..).map(part).sum::<f64>();
        let offered_bps = sum(|interval| interval.offered)
            / sum(|interval| interval.received as f64)
            + sum(|interval| interval.unicast_bits) / (now - first.began);
        offered_bps * (1.0 - (last.delay - first.delay) / (last.delay_at - first.delay_at))
    }

    fn usual_loss(&self, end: usize) -> f64 {
        let sum = |part: fn(&Interval) -> u64| self.closed.range(..end).map(part).sum::<u64>();
        let sent = sum(|interval| interval.sent);
        sent.saturating_sub(sum(|interval| interval.received)) as f64 / sent.max(1) as f64
    }

    fn is_sawtooth(&self) -> bool {
        let intervals = || self.closed.iter().filter(|each| each.began >= self.disturbed_at);
        let steps = || intervals().zip(intervals().skip(1));
        // Channels' packets wait for each other, which on a slow line moves the delay as much.
        let tooth = |a: &Interval, b: &Interval| TOOTH.max((b.began - a.began) / a.sent as f64);
        let falls = steps().filter(|(a, b)| a.delay - b.delay > tooth(a, b)).count();
        // Loss brings repair, which raises the queue too.
        let own = |each: &Interval| each.unicast_bits * each.received as f64 / each.offered;
        let rises =
            steps().filter(|(a, b)| b.delay - a.delay - own(a) - own(b) > tooth(a, b)).count();
        let drops = intervals().filter(|interval| interval.gaps > 0.0).count();
        // A deeper queue shows a download by standing, and a train could fill the rest of it.
        falls.min(rises).min(drops) >= TEETH && self.queue < 2.0 * P.queue_delay
    }

    fn sample(&self, now: f64) -> Sample {
        let start = self.closed.len() - INTERVALS;
        let intervals = || self.closed.range(start..);
        let (first, last) = (self.closed[start], self.closed[start + INTERVALS - 1]);
        let sum = |part: fn(&Interval) -> f64| intervals().map(part).sum::<f64>();
        let lost = |interval: &Interval| interval.sent as f64 - interval.received as f64;
        let worst = intervals().max_by(|a, b| lost(a).total_cmp(&lost(b))).unwrap_or(&last);
        let sent = sum(|interval| interval.sent as f64) - worst.sent as f64;
        let loss = ((sum(lost) - lost(worst)) / sent).max(0.0);
        let channels_bps =
            sum(|interval| interval.offered) / sum(|interval| interval.received as f64);
        Sample {
            since: first.began,
            offered_bps: channels_bps + sum(|interval| interval.unicast_bits) / (now - first.began),
            channels_bps,
            leaving_bps: intervals().map(|interval| interval.leaving_bps).fold(0.0, f64::max),
            queue: intervals().map(|interval| interval.delay).fold(f64::MAX, f64::min),
            last_queue: last.delay,
            packets: sent,
            gradient: (last.delay - first.delay) / (last.delay_at - first.delay_at),
            served_bps: self.served_bps(start, now),
            loss,
            usual_loss: self.usual_loss(start),
            is_sawtooth: self.is_sawtooth(),
            has_loss: sum(lost) > 0.0,
            burst: (sum(lost) / sum(|interval| interval.gaps).max(1.0)).max(1.0),
            unicast_bits: sum(|interval| interval.unicast_bits) / INTERVALS as f64,
            loss_delay: intervals()
                .map(|interval| interval.gap_delays / interval.gaps.max(1.0))
                .fold(f64::MAX, f64::min),
            is_loss_steady: self.lossy as f64 >= STEADY.0 - STEADY.1 * loss
                && intervals()
                    .all(|interval| lost(interval) + 1.0 > loss * interval.sent as f64 / 2.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last sample of 2 s of two channels, each of 1,000 packets a second. `delay` gives a
    /// packet's delay from its channel and time, or `None` if it is lost.
    fn sample_of(delay: impl Fn(ChannelIndex, f64) -> Option<f64>) -> Sample {
        let (mut arrivals, mut unseen) = (Vec::new(), [0; 2]);
        for (packet, channel) in (0..2000).flat_map(|packet| [(packet, 0), (packet, 1)]) {
            let (sent_at, unseen) = (f64::from(packet) / 1e3, &mut unseen[usize::from(channel)]);
            *unseen += 1;
            if let Some(delay) = delay(channel, sent_at) {
                let sent = std::mem::take(unseen);
                arrivals.push(Arrival { channel, at: sent_at + delay, spacing: 1e-3, sent });
            }
        }
        arrivals.sort_by(|a, b| a.at.total_cmp(&b.at));
        let mut monitor = PathMonitor::default();
        arrivals.into_iter().filter_map(|arrival| monitor.on_packet(arrival, 1e6)).last().unwrap()
    }

    #[test]
    fn a_growing_queue_shows_through_batching() {
        let batched = |at: f64| (at / 0.004).ceil() * 0.004;
        let sample = sample_of(|_, sent| Some(batched(sent * 1.03) - sent));
        assert!((0.027..0.032).contains(&sample.gradient), "{sample:?}");
        assert!((0.04..0.06).contains(&sample.queue), "{sample:?}");
    }

    #[test]
    fn one_late_sender_is_no_queue() {
        let sample =
            sample_of(|channel, sent| Some(if channel == 0 && sent > 1.0 { 0.1 } else { 0.0 }));
        assert!(sample.queue < 1e-3, "{sample:?}");
    }

    #[test]
    fn a_queue_that_rises_drops_and_falls_is_a_sawtooth() {
        let tooth = |sent: f64| sent % 0.3 / 20.0;
        let is_dropped = |sent: f64| sent % 0.3 > 0.295;
        assert!(sample_of(|_, sent| (!is_dropped(sent)).then_some(tooth(sent))).is_sawtooth);
        assert!(!sample_of(|_, sent| Some(tooth(sent))).is_sawtooth);
        assert!(!sample_of(|_, sent| (!is_dropped(sent)).then_some(sent / 50.0)).is_sawtooth);
    }

    #[test]
    fn a_burst_behind_a_standing_queue_hardly_moves_the_rate_served() {
        let sample = sample_of(|_, sent| Some(sent / 100.0 + if sent > 1.7 { 0.008 } else { 0.0 }));
        assert!(sample.gradient > 0.025, "{sample:?}");
        assert!((0.98e6..0.99e6).contains(&sample.served_bps), "{sample:?}");
    }

    #[test]
    fn steady_loss_counts_and_one_spell_does_not() {
        let steady = sample_of(|_, sent| ((sent * 1e3).round() % 5.0 > 0.0).then_some(0.0));
        assert!((0.19..0.21).contains(&steady.loss) && steady.queue < 1e-3, "{steady:?}");
        let spell = sample_of(|_, sent| (!(1.74..1.77).contains(&sent)).then_some(0.0));
        assert_eq!(spell.loss, 0.0);
    }
}
