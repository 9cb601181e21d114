//! The budget for packets to an edge that does not answer.
//!
//! Silence has two kinds of cause. On a line that loses packets, trying again soon helps. When the
//! fleet is overloaded or cut off, every console meets the same silence, and trying harder keeps
//! the fleet down. So a console backs off, and tries sooner only on evidence:
//!
//! - Each call or packet of data from the edge earns one in return, so the edge sets that load.
//! - A line that may be losing packets has a reserve, which answers refill.
//! - An edge that says it is overloaded suspends both, for the time that it names.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::time::Time;

use crate::stall::{LONGEST_SILENCE, PATIENCE, STALL};

/// Enough packets to get through a third lost, in bursts, within promise 3's ten seconds.
const RESERVE: u32 = 150;
const REFILL_AN_ANSWER: u32 = 10;
/// A console that has never heard from the fleet has its reserve only this long after its start, as
/// its ten seconds run out. Newcomers would otherwise bury an edge that stalls for a moment.
const NEWCOMER_HURRIES: Range<Duration> = Duration::from_secs(7)..Duration::from_millis(9700);
/// A line that has lately lost three packets close together passes this share, and may lose more.
const DOUBTFUL_LOSS: f32 = 0.01;
/// The packets over which the share lost rises, and over which it falls: a line that loses packets
/// in long bursts looks clean between them.
const LOSS_MEMORY: (f32, f32) = (256.0, 4096.0);
/// A line is not known to be clean until it has carried this many packets.
const TRIAL_PACKETS: u64 = 13_000;

#[doc(hidden)]
pub struct Retries {
    unanswered: Option<Unanswered>,
    reserve: u32,
    /// When the console started, until it first hears from an edge.
    pub new_since: Option<Time>,
    /// Until when silence is put down to the line, as an edge has just been reached.
    reached_until: Time,
    /// Until when silence is put down to the fleet, and not to the line.
    blamed_until: Time,
    /// Until when the edge has said that it is overloaded.
    held_until: Time,
    /// Until when any packet must wait its turn.
    paced_until: Time,
    /// When the next turn is, and whether data has earned one before that.
    held_turn: (Time, bool),
    /// The share lost, lately and at its fading peak, and the counts of packets and losses so far.
    loss: ((f32, f32), (u64, u64)),
    /// Whether the line is doubted only for want of evidence. A silence that outlasts the reserve is
    /// an outage, and ends that.
    is_untried: bool,
    /// Whether channels are bringing blocks. They would show any loss, and leave the console time.
    pub is_served: bool,
    /// Whether a relay is. Its ticket leaves the console time too, and its pass is a second way to the next.
    pub is_relayed: bool,
    rng: SmallRng,
}

struct Unanswered {
    since: Time,
    has_sent: bool,
    /// When the next packet may go without evidence.
    next: Time,
    earned: bool,
}

impl Retries {
    pub fn new(now: Time, seed: u64) -> Self {
        Self {
            unanswered: None,
            reserve: RESERVE,
            new_since: Some(now),
            reached_until: now,
            blamed_until: now,
            held_until: Time::default(),
            paced_until: now,
            held_turn: (now, false),
            loss: Default::default(),
            is_untried: true,
            is_served: false,
            is_relayed: false,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// Takes in how many channel packets have ever arrived, and been lost.
    pub fn note_channels(&mut self, (packets, lost): (u64, u64)) {
        let ((recent, peak), (old_packets, old_lost)) = self.loss;
        let new_lost = lost.saturating_sub(old_lost) as f32;
        let total = packets.saturating_sub(old_packets) as f32 + new_lost;
        self.is_untried &= packets < TRIAL_PACKETS;
        if total > 0.0 {
            let toward = |share: f32, memory: f32| {
                share + (total / memory).min(1.0) * (new_lost / total - share)
            };
            let recent = toward(recent, LOSS_MEMORY.0);
            self.loss = ((recent, toward(peak, LOSS_MEMORY.1).max(recent)), (packets, lost));
        }
    }

    /// The console has a message that its edge must acknowledge.
    pub fn await_answer(&mut self, now: Time) {
        self.unanswered.get_or_insert(Unanswered {
            since: now,
            next: now,
            has_sent: false,
            earned: false,
        });
    }

    /// The edge acknowledged something.
    pub fn answered(&mut self) {
        self.refill();
        self.unanswered = None;
    }

    /// An edge has shown that it is up, and keeping up.
    pub fn refill(&mut self) {
        self.reserve = RESERVE.min(self.reserve + REFILL_AN_ANSWER);
    }

    pub fn disconnected(&mut self) {
        (self.unanswered, self.held_until, self.paced_until) = Default::default();
    }

    /// A packet came that shows the way to the fleet to be open.
    pub fn earn(&mut self, now: Time) {
        let held = self.is_held(now);
        self.unanswered.iter_mut().for_each(|unanswered| unanswered.earned = !held);
    }

    /// A packet of blocks came. The edge paces those, so they earn an answer even while it holds off.
    pub fn on_data(&mut self, now: Time) {
        self.earn(now);
        self.held_turn.1 = true;
    }

    /// An edge has said that it or the way to it is overloaded.
    pub fn blame_fleet(&mut self, now: Time) {
        self.blamed_until = now + STALL;
    }

    /// An edge is within reach and keeping up, and the console has no reason to wait past `from`.
    pub fn reached(&mut self, from: Time) {
        self.reached_until = from + LONGEST_SILENCE;
    }

    pub fn hold(&mut self, now: Time, time: Duration) {
        self.pace(now, time);
        // That explains any loss too.
        (self.held_until, self.loss.0, self.is_untried) = (now + time, (0.0, 0.0), false);
    }

    /// Lets packets go only in turns, as while it is held.
    pub fn pace(&mut self, now: Time, time: Duration) {
        self.blame_fleet(now);
        self.paced_until = self.paced_until.max(now + time);
    }

    pub fn is_held(&self, now: Time) -> bool {
        now < self.held_until
    }

    pub fn was_held_within(&self, now: Time, time: Duration) -> bool {
        self.held_until > Time::default() && now < self.held_until + time
    }

    pub fn unanswered_since(&self) -> Option<Time> {
        self.unanswered.as_ref().map(|unanswered| unanswered.since)
    }

    /// When the connection may send again, if it may not now.
    pub fn blocked_until(&self, now: Time) -> Option<Time> {
        if now < self.paced_until {
            let (turn, earned) = self.held_turn;
            return (now < turn && !earned).then_some(turn.min(self.paced_until));
        }
        let unanswered = self.unanswered.as_ref()?;
        (now < unanswered.next && !unanswered.earned && !self.has_reserve(now))
            .then_some(unanswered.next)
    }

    /// The connection sent a packet. A message and one repeat go at once, unless the console
    /// is served. One that holds off then sends no more than it would with no trouble.
    pub fn sent(&mut self, now: Time) {
        let jitter = self.rng.random_range(0.7..1.3);
        if !std::mem::take(&mut self.held_turn.1) {
            let gap = if self.is_served { STALL } else { PATIENCE };
            self.held_turn.0 = now + gap.mul_f32(jitter);
        }
        let Some(mut unanswered) = self.unanswered.take() else { return };
        if !std::mem::take(&mut unanswered.earned) {
            if now < unanswered.next {
                self.spend_reserve();
            }
            if std::mem::replace(&mut unanswered.has_sent, true) {
                unanswered.next = now + PATIENCE.mul_f32(jitter);
            } else if self.is_served || self.is_relayed {
                // An edge that is merely late would get a whole crowd's repeats, and stay late.
                unanswered.next = now + PATIENCE.mul_f32(jitter) / 4;
            }
        }
        self.unanswered = Some(unanswered);
    }

    pub fn has_reserve(&self, now: Time) -> bool {
        self.doubts_line(now) && self.reserve > 0
    }

    /// Whether a run of unanswered probes may be the line's doing. Unlike the reserve, this lasts
    /// through an outage of any length, since an edge can return at any moment.
    pub fn doubts_line(&self, now: Time) -> bool {
        let ((_, peak), (packets, _)) = self.loss;
        if let Some(start) = self.new_since.filter(|_| packets == 0) {
            return NEWCOMER_HURRIES.contains(&(now - start));
        }
        let is_unknown = packets == 0 || (self.is_untried && !self.is_served);
        let is_unknown = is_unknown && !self.is_relayed;
        (peak >= DOUBTFUL_LOSS || is_unknown || now < self.reached_until)
            && now >= self.blamed_until.max(self.held_until)
    }

    pub fn spend_reserve(&mut self) {
        self.reserve = self.reserve.saturating_sub(1);
        self.is_untried &= self.reserve > 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Packets sent in each ten seconds of a minute's silence, by a connection that always has one.
    fn sent(lost_of_1000: u64, mut each_step: impl FnMut(&mut Retries, Time)) -> [u32; 6] {
        let (mut retries, mut sent) = (Retries::new(Time::default(), 1), [0; 6]);
        retries.note_channels((20_000, 0));
        retries.note_channels((21_000 - lost_of_1000, lost_of_1000));
        retries.await_answer(Time::default());
        for step in 0..6000 {
            let now = Time(Duration::from_millis(10 * step));
            each_step(&mut retries, now);
            if retries.blocked_until(now).is_none() {
                retries.sent(now);
                sent[step as usize / 1000] += 1;
            }
        }
        sent
    }

    #[test]
    fn only_a_lossy_line_tries_hard_and_only_once() {
        let (clean, lossy) = (sent(1, |_, _| {}), sent(300, |_, _| {}));
        assert!(
            clean[0] <= 10 && clean[1..].iter().all(|sent| (4..=7).contains(sent)),
            "{clean:?}"
        );
        assert!(lossy[0] > 150 && lossy[1..].iter().all(|sent| *sent <= 10), "{lossy:?}");
    }

    #[test]
    fn a_console_that_is_served_repeats_nothing_to_an_edge_that_is_only_late() {
        let late = Time(Duration::from_millis(300));
        let repeats = |packets, (lost, is_served)| {
            let mut retries = Retries { is_served, ..Retries::new(Time::default(), 1) };
            retries.note_channels((packets, 0));
            retries.note_channels((packets + 1000, lost));
            retries.await_answer(Time::default());
            retries.sent(Time::default());
            retries.blocked_until(late).is_none()
        };
        for packets in [0, 20_000] {
            let repeats = [(1, true), (1, false), (300, true)].map(|line| repeats(packets, line));
            assert_eq!(repeats, [false, true, true], "after {packets} packets");
        }
    }

    #[test]
    fn nor_does_a_home_on_a_relay_though_no_channel_has_shown_its_line_to_be_clean() {
        let repeats = |is_relayed| {
            let mut retries =
                Retries { is_relayed, new_since: None, ..Retries::new(Time::default(), 1) };
            retries.await_answer(Time::default());
            retries.sent(Time::default());
            retries.blocked_until(Time(Duration::from_millis(300))).is_none()
        };
        assert_eq!([true, false].map(repeats), [false, true]);
    }

    #[test]
    fn a_newcomer_hurries_only_at_the_last_until_it_hears_the_fleet() {
        let mut retries = Retries::new(Time::default(), 1);
        let hurries = |retries: &Retries| {
            [0, 2, 8, 20].map(|second| retries.has_reserve(Time(Duration::from_secs(second))))
        };
        assert_eq!(hurries(&retries), [false, false, true, false]);
        retries.new_since = None;
        assert_eq!(hurries(&retries), [true; 4]);
    }

    #[test]
    fn an_edge_draws_answers_unless_it_has_said_that_it_is_overloaded() {
        assert_eq!(sent(1, Retries::earn), [1000; 6]);
        let held = sent(300, |retries, now| {
            retries.hold(now, Duration::from_secs(5));
            retries.earn(now);
        });
        assert!(held.iter().all(|sent| *sent <= 7), "{held:?}");
    }
}
