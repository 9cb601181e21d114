//! Judges what channels lose on the way to the console.
//!
//! | Loss comes with | It is |
//! |---|---|
//! | a long round trip, though the line has room | a queue of other traffic: a household, a crowded shared link or a slow leave |
//! | no queue, and repair can mend it | the line's own, which taking less would not cure |
//! | no queue, and it is heavier | a cap on multicast, as on Wi-Fi, or a passing fault |

use std::mem;
use std::time::Duration;

use super::line::Line;
use crate::blocks::Step;
use tidecast_wire::time::Time;

const WINDOW: Duration = Duration::from_millis(400);
/// A round trip this far above the least shows a queue.
const QUEUE: Duration = Duration::from_millis(15);
/// A line that carries this share of its rate may be queueing itself.
const FULL: f64 = 0.92;
/// With a queue, or a known limit nearby, the share that may be lost beyond the line's own.
const TOLERATED: f64 = 0.04;
/// Otherwise, the share that is left to repair.
const MENDABLE: f64 = 0.12;
/// Packets lost beyond that share before chance is ruled out, and how many more for each 1% that
/// the line loses anyway.
const SIGNIFICANT: (f64, f64) = (20.0, 4.0);
/// Sudden loss has lasted once the excess is this share of a window's packets.
const LASTING: f64 = 0.75;
/// The line's own loss is a mean over about this many packets.
const OWN_LOSS_PACKETS: f64 = 1500.0;
/// Past this share lost, the path is bad for a while, whatever the cause.
const HEAVY_LOSS: f64 = 0.2;
const FEWEST_MISSED: f64 = 8.0;
const BAD_FOR: Duration = Duration::from_secs(10);
/// Past this share, with no short round trip for this long, a shared link is taken to be swamped.
const SWAMPING_LOSS: f64 = 0.5;
const UNANSWERED: Duration = Duration::from_millis(800);
/// Heavy loss holds unicast back for this long at most, once any round trip has come.
const SWAMPED_FOR: Duration = Duration::from_millis(1600);
/// A break in all channels of this long, and of this many packets, is an outage or a stall of the
/// console itself. Congestion spreads its losses, or else brings such breaks close together.
const BREAK: Duration = Duration::from_millis(15);
const BREAK_BITS: f64 = 40.0 * 12_000.0;
const BREAKS_APART: Duration = Duration::from_millis(300);
/// Packets already queued for the old rate say nothing of the new one.
const SETTLE: Duration = Duration::from_millis(300);

/// Channel packets that should have come, and those that did.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub expected: f64,
    pub received: f64,
}

impl Tally {
    pub fn add(&mut self, other: Self) {
        self.expected += other.expected;
        self.received += other.received;
    }

    pub fn loss(self) -> f64 {
        (self.lost() / self.expected.max(1.0)).max(0.0)
    }

    fn lost(self) -> f64 {
        self.expected - self.received
    }
}

/// What one window showed.
pub(super) struct Verdict {
    /// Without outages, and without loss that has been excused.
    pub tally: Tally,
    pub load: Load,
}

/// Whether channels bring more than gets through, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Load {
    /// Nothing is amiss, and nothing is suspected of the shared links.
    Clear,
    /// The loss may be chance.
    Doubtful,
    /// They queue with other traffic.
    Queued,
    /// There is no queue, and never did so much get through.
    Capped,
    /// As much got through before, and no queue has shown yet. Such loss often passes by itself.
    Sudden { lasting: bool },
}

#[derive(Clone, Copy)]
pub(super) struct Rates {
    pub line_bps: f64,
    /// The joined channels together.
    pub flowing_bps: f64,
}

#[derive(Default)]
struct Window {
    began: Time,
    /// The line's last arrival, and its bits, when the window began.
    line: (Time, u64),
    all: Tally,
    judged: Tally,
}

struct Suspicion {
    since: Time,
    loss: f64,
    /// Whether any round trip has got through since.
    answered: bool,
}

#[derive(Default)]
pub(super) struct Path {
    /// The least round trip to any edge, since a new connection may never have seen it.
    least: Option<Duration>,
    /// The last two round trips. One alone may be long because an acknowledgement was lost.
    latest: [Duration; 2],
    window: Window,
    judged_from: Time,
    last_packet: Time,
    last_break: Time,
    /// The most that channels have brought with no loss to speak of.
    pub carried_bps: f64,
    /// The share that the line loses with no queue, and the packets that it is a mean over.
    own_loss: f64,
    own_packets: f64,
    /// What is tolerated with no queue, once backing off has been tried in vain.
    accepted: f64,
    /// Packets lost beyond what is tolerated, less those that better windows have made up for.
    excess: f64,
    /// The percentage lost beyond the line's own in the last window, if the line had room.
    loss_with_room: Option<u8>,
    bad_until: Time,
    /// Heavy loss that no short round trip has yet cleared the shared links of.
    suspicion: Option<Suspicion>,
}

impl Path {
    pub fn note_round_trip(&mut self, latest: Duration, least: Duration) {
        self.least = Some(self.least.map_or(least, |before| before.min(least)));
        if latest != self.latest[1] {
            self.latest = [self.latest[1], latest];
            let long = self.is_long(latest);
            self.suspicion = self.suspicion.take().filter(|_| long);
            self.suspicion.iter_mut().for_each(|suspicion| suspicion.answered = true);
        }
    }

    /// Notes a channel's packet, while channels may take `budget_bps`.
    pub fn note_packet(&mut self, arrived: Time, step: &Step, budget_bps: f64) {
        let silence = arrived - mem::replace(&mut self.last_packet, arrived);
        if silence > BREAK
            && silence.as_secs_f64() * budget_bps > BREAK_BITS
            && arrived - mem::replace(&mut self.last_break, arrived) > silence + BREAKS_APART
        {
            // Each channel shows its gap with its next packet.
            self.judged_from = self.judged_from.max(arrived + silence.min(SETTLE));
        }
        let (expected, received) = (step.expected as f64, step.received as f64);
        self.window.all.add(Tally { expected: expected.min(1.0) + step.missed as f64, received });
        if arrived >= self.judged_from {
            self.window.judged.add(Tally { expected, received });
        }
    }

    /// Forgets the loss up to `until`, because its cause has been dealt with.
    pub fn excuse(&mut self, until: Time) {
        (self.judged_from, self.window.judged, self.excess) =
            (until + SETTLE, Tally::default(), 0.0);
    }

    /// Takes this share as the line's own loss, because taking less did not lower it.
    pub fn accept_loss(&mut self, share: f64) {
        (self.own_loss, self.accepted, self.excess) = (share, near(share), 0.0);
    }

    /// Judges the window, if it has ended. A console is `wary` while it knows of a limit nearby.
    pub fn review(&mut self, now: Time, line: &Line, rates: Rates, wary: bool) -> Option<Verdict> {
        let all = self.window.all;
        if all.loss() > HEAVY_LOSS && all.lost() >= FEWEST_MISSED {
            if now >= self.bad_until {
                self.suspicion = Some(Suspicion { since: now, loss: 0.0, answered: false });
            } else if self.is_long(self.latest[1]) {
                self.suspicion.get_or_insert(Suspicion { since: now, loss: 0.0, answered: true });
            }
            self.suspicion.iter_mut().for_each(|suspicion| suspicion.loss = all.loss());
            self.bad_until = now + BAD_FOR;
        }
        if now - self.window.began < WINDOW {
            return None;
        }
        let next = Window { began: now, line: (line.last_arrival, line.bits), ..Window::default() };
        let Window { line: (arrival, bits), judged, .. } = mem::replace(&mut self.window, next);

        // Packets are handed over in batches, so the window is timed by their arrivals.
        let span = (line.last_arrival - arrival).max(WINDOW / 2).as_secs_f64();
        let rate = rates.line_bps.min(line.latest().into()) * (1.0 - self.own_loss);
        let full = (line.bits - bits) as f64 > FULL * span * rate;
        let queued = self.is_long(self.latest[1]) && !full;
        if full {
            // Round trips so far may have met the line's own queue.
            (self.latest[0], self.suspicion) = (Duration::ZERO, None);
        }
        self.loss_with_room = (!full).then_some((100.0 * (all.loss() - self.own_loss)) as u8);

        let near_own = near(self.own_loss);
        let tolerated = if queued || wary { near_own } else { self.accepted.max(MENDABLE) };
        self.excess = (self.excess + judged.lost() - tolerated * judged.expected).max(0.0);
        if !queued && self.excess < SIGNIFICANT.0 {
            self.own_packets = (self.own_packets + judged.expected).min(OWN_LOSS_PACKETS);
            let weight = (judged.expected / self.own_packets.max(1.0)).min(0.5);
            self.own_loss +=
                (judged.loss().min(MENDABLE.max(self.own_loss)) - self.own_loss) * weight;
        }
        let overloaded = self.excess > SIGNIFICANT.0 + SIGNIFICANT.1 * 100.0 * self.own_loss;
        let clean = judged.expected > SIGNIFICANT.0 && judged.loss() < near_own;
        if clean {
            let brought = (line.bits - bits) as f64 / span;
            self.carried_bps = self.carried_bps.max(brought.min(rates.flowing_bps));
        }
        let load = if !overloaded {
            if clean && self.suspicion.is_none() && !queued { Load::Clear } else { Load::Doubtful }
        } else if queued {
            Load::Queued
        } else if self.carried_bps < rates.flowing_bps * (1.0 - judged.loss() / 2.0) {
            Load::Capped
        } else {
            Load::Sudden { lasting: self.excess > judged.expected * LASTING }
        };
        Some(Verdict { tally: judged, load })
    }

    /// The percentage that channels lose, if a shared link seems to be queueing.
    pub fn crowding(&self) -> Option<u8> {
        let queueing = self.latest.iter().all(|round_trip| self.is_long(*round_trip));
        self.loss_with_room.filter(|_| queueing)
    }

    /// Whether the path explains a slow answer, so that another edge would do no better.
    pub fn is_bad(&self, now: Time) -> bool {
        now < self.bad_until || self.crowding().is_some()
    }

    /// Whether channels lose heavily, and no short round trip has yet cleared the shared links.
    /// A crowd that turned to unicast then would leave its edges with seconds of packets to resend.
    pub fn may_be_swamped(&self, now: Time) -> bool {
        self.suspicion.as_ref().is_some_and(|suspicion| {
            let lasts = if suspicion.answered { SWAMPED_FOR } else { BAD_FOR };
            now + BAD_FOR < self.bad_until + lasts
        })
    }

    /// The percentage that channels lost, if that was most of them and may be a shared link's
    /// doing. Round trips seldom get through then.
    pub fn swamping(&self, now: Time) -> Option<u8> {
        let &Suspicion { since, loss, .. } = self.suspicion.as_ref()?;
        let standing = now - since > UNANSWERED && now < self.bad_until;
        (standing && loss > SWAMPING_LOSS).then_some((100.0 * loss) as u8)
    }

    /// Notes that the fleet has acted on the loss so far.
    pub fn note_rationing(&mut self) {
        self.suspicion.iter_mut().for_each(|suspicion| suspicion.loss = 0.0);
    }

    fn is_long(&self, round_trip: Duration) -> bool {
        self.least.is_some_and(|least| round_trip > least + QUEUE)
    }
}

/// The most loss that is put down to a line that usually loses this share.
fn near(own_loss: f64) -> f64 {
    1.5 * own_loss + TOLERATED
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATES: Rates = Rates { line_bps: 12e6, flowing_bps: 12e6 };

    /// For 4 s, a line with room for 1,000 packets a second gets `packets`, and each of them
    /// follows as many lost ones as `missed` says. Returns the path and its last verdict.
    fn after(packets: u32, round_trip_ms: u64, missed: impl Fn(u32) -> u64) -> (Path, Verdict) {
        let (mut path, mut line, mut verdict) = (Path::default(), Line::new(), None);
        for packet in 1..=4 * packets {
            let (now, missed) = (Time(Duration::from_secs(1) * packet / packets), missed(packet));
            let round_trip = Duration::from_micros(1000 * round_trip_ms + u64::from(packet % 2));
            path.note_round_trip(round_trip, Duration::from_millis(20));
            let paired = line.last_arrival + Duration::from_millis(1);
            line.note(if packet % 8 == 0 { paired } else { now }, 1472);
            let step = Step { expected: missed + 1, received: 1, missed, ..Step::default() };
            path.note_packet(now, &step, RATES.line_bps);
            verdict = path.review(now, &line, RATES, false).or(verdict);
        }
        (path, verdict.unwrap())
    }

    #[test]
    fn only_a_queue_on_a_line_with_room_is_blamed_on_a_shared_link() {
        let crowding =
            |packets, millis| after(packets, millis, |n| (n % 4 == 0).into()).0.crowding();
        assert!(crowding(60, 70).is_some_and(|percent| (19..=20).contains(&percent)));
        assert_eq!(crowding(60, 22), None);
        assert_eq!(crowding(1000, 70), None);
    }

    #[test]
    fn loss_that_repair_can_mend_is_an_overload_only_with_a_queue() {
        let bursts = |n| if n % 100 == 0 { 10 } else { 0 };
        assert_eq!(after(800, 22, bursts).1.load, Load::Clear);
        let (_, verdict) = after(800, 70, bursts);
        assert_eq!(verdict.load, Load::Queued);
    }

    #[test]
    fn heavy_loss_with_no_queue_is_a_cap_unless_as_much_once_got_through() {
        let (_, verdict) = after(500, 22, |_| 1);
        assert_eq!(verdict.load, Load::Capped);
        let (_, verdict) = after(990, 22, |n| (n > 2000).into());
        assert_eq!(verdict.load, Load::Sudden { lasting: true });
    }
}
