//! The record of what a download's paths have brought, and of where its time has gone.

use std::time::Duration;

use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::layout::Layout;
use tidecast_wire::reception::Slowness;
use tidecast_wire::time::Time;

use crate::event::TimeSpent;
use crate::tuning::{FULL, RETRY, STEADY_SPAN};

/// A download is slow while it brings under this share of what its line could. Headers take 6%.
const SLOW: f64 = 0.75;

#[derive(Default)]
pub(super) struct Account {
    /// Bits of all packets that have come down the line.
    pub bits: u64,
    /// Channel packets that came for the first time, that came again, and that were lost.
    pub channel_packets: u64,
    pub copies: u64,
    pub lost: u64,
    pub unicast_bytes: u64,
    pub hash_bytes: u64,
    /// Bytes that were held when the download began.
    pub resumed_bytes: u64,
    pub decoding: f64,
    pub waiting: f64,
    /// What came in the last whole second, and the most that any has brought.
    pub latest: Intake,
    peak_bps: f64,
    /// The totals when the last turn and the present second began.
    turn: Option<(Time, Intake)>,
    second: (f64, Intake),
    /// The time before the line was first full, in between, and since it was last full.
    phases: [Intake; 3],
    /// The time that each cause has held the download back, and the same of late.
    held_back: [Intake; Slowness::ALL.len()],
    lately: [Intake; Slowness::ALL.len()],
    last_cause: Option<Slowness>,
}

/// What has come in some time.
#[derive(Clone, Copy, Default)]
pub(super) struct Intake {
    pub seconds: f64,
    pub bits: f64,
    /// Those of packets and blocks that were new.
    pub useful_bits: f64,
    pub copied_bits: f64,
    pub lost_bits: f64,
}

/// How a download stands at a turn.
pub(super) struct Standing {
    /// The line's rate, as far as rate control knows it.
    pub line_bps: f64,
    /// Whether the line is meant to be full.
    pub is_full: bool,
    /// The likeliest reason if it is not.
    pub cause: Slowness,
}

impl Account {
    /// Notes what has arrived by `now`. Every few seconds it says what has made the download slow, if it has been.
    pub fn review(&mut self, now: Time, layout: &Layout, standing: Standing) -> Option<Slowness> {
        let totals = self.totals(layout);
        let (then, before) = self.turn.replace((now, totals))?;
        let turn = Intake { seconds: (now - then).as_secs_f64(), ..totals.since(before) };
        let has_been_full = self.phases[1].seconds > 0.0;
        match (standing.is_full, has_been_full) {
            (true, _) => {
                let since_full = std::mem::take(&mut self.phases[2]);
                self.phases[1].add(since_full);
                self.phases[1].add(turn);
            }
            (false, true) => self.phases[2].add(turn),
            (false, false) => self.phases[0].add(turn),
        }
        self.second.1.add(turn);
        if self.second.1.seconds >= STEADY_SPAN.as_secs_f64() {
            self.latest = std::mem::take(&mut self.second.1);
            // A token bucket lets one second bring more than the line.
            let before_bps = std::mem::replace(&mut self.second.0, self.latest.bps());
            self.peak_bps = self.peak_bps.max(before_bps.min(self.latest.bps()));
        }
        self.held_back[standing.cause as usize].add(turn);
        self.lately[standing.cause as usize].add(turn);
        let is_due = Duration::from_secs_f64(sum(&self.lately).seconds) >= RETRY;
        let lately = is_due.then(|| std::mem::take(&mut self.lately))?;
        // A start, or a change of route, is over sooner than two such spells.
        let cause = main_cause(&lately, self.line_bps(standing.line_bps));
        std::mem::replace(&mut self.last_cause, cause).filter(|last| Some(*last) == cause)
    }

    /// Leaves the time until the next review out.
    pub fn pause(&mut self) {
        self.turn = None;
    }

    /// The line's rate, where rate control believes `believed_bps`. Unicast may have shown that it has more.
    pub fn line_bps(&self, believed_bps: f64) -> f64 {
        believed_bps.max(self.peak_bps).max(sum(&self.phases).bps()).max(1.0)
    }

    /// What has most held the whole download back, if it was slow.
    pub fn slowness(&self, believed_bps: f64) -> Option<Slowness> {
        main_cause(&self.held_back, self.line_bps(believed_bps))
    }

    /// No entry is negative, and those for the line add up to the time that it has reviewed.
    pub fn time_spent(&self, layout: &Layout, received_bytes: u64, believed_bps: f64) -> TimeSpent {
        let (line_bps, all) = (self.line_bps(believed_bps), sum(&self.phases));
        let busy = all.bits / line_bps;
        let carried = busy.min((all.useful_bits + all.copied_bits) / line_bps);
        let needed_bits = 8.0 * received_bytes.saturating_sub(self.resumed_bytes) as f64;
        let bare_bytes = carried.min(needed_bits / line_bps);
        // A lost packet leaves a gap on the line, unless the line was too full for it.
        let idle = (all.seconds - busy).max(0.0);
        let lost = idle.min(self.lost as f64 * layout.packet_bits() as f64 / line_bps);
        let gaps =
            self.phases.map(|it| (it.seconds - (it.bits + it.lost_bits) / line_bps).max(0.0));
        let scale = (idle - lost) / gaps.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let [unused_at_start, unused_in_the_middle, unused_at_the_end] =
            gaps.map(|gap| if gap > 0.0 { gap * scale } else { 0.0 });
        TimeSpent {
            waiting: self.waiting,
            bare_bytes,
            headers: busy - carried,
            decoding: self.decoding,
            duplicates: carried - bare_bytes,
            lost,
            unused_at_start,
            unused_in_the_middle,
            unused_at_the_end,
        }
    }

    /// The bits of all the packets and blocks that were new.
    pub fn useful_bits(&self, layout: &Layout) -> f64 {
        self.totals(layout).useful_bits
    }

    fn totals(&self, layout: &Layout) -> Intake {
        let symbol_bits = 8.0 * ROW_BYTES as f64 / layout.columns() as f64;
        Intake {
            seconds: 0.0,
            bits: self.bits as f64,
            useful_bits: self.channel_packets as f64 * symbol_bits
                + 8.0 * self.unicast_bytes as f64,
            copied_bits: self.copies as f64 * symbol_bits,
            lost_bits: self.lost as f64 * layout.packet_bits() as f64,
        }
    }
}

impl Intake {
    pub fn bps(&self) -> f64 {
        self.bits / self.seconds.max(1e-3)
    }

    pub fn useful_bps(&self) -> f64 {
        self.useful_bits / self.seconds.max(1e-3)
    }

    /// Whether so many packets came twice that the line has room for far fewer.
    pub fn is_doubled(&self) -> bool {
        self.copied_bits > (1.0 - SLOW) * self.bits
    }

    pub fn is_lossy(&self) -> bool {
        self.lost_bits > (1.0 - FULL) * self.bits
    }

    fn since(self, before: Self) -> Self {
        self.combine(before, -1.0)
    }

    fn add(&mut self, more: Self) {
        *self = self.combine(more, 1.0);
    }

    fn combine(self, other: Self, sign: f64) -> Self {
        Self {
            seconds: self.seconds + sign * other.seconds,
            bits: self.bits + sign * other.bits,
            useful_bits: self.useful_bits + sign * other.useful_bits,
            copied_bits: self.copied_bits + sign * other.copied_bits,
            lost_bits: self.lost_bits + sign * other.lost_bits,
        }
    }
}

fn sum(intakes: &[Intake]) -> Intake {
    intakes.iter().fold(Intake::default(), |sum, it| sum.combine(*it, 1.0))
}

/// The cause under which most of the line went unused, if too much did in all.
fn main_cause(by_cause: &[Intake; Slowness::ALL.len()], line_bps: f64) -> Option<Slowness> {
    let missed = |it: &Intake| FULL * it.seconds * line_bps - it.useful_bits;
    let causes = Slowness::ALL.into_iter().zip(by_cause.iter().map(missed));
    let (cause, _) = causes.max_by(|a, b| a.1.total_cmp(&b.1))?;
    let all = sum(by_cause);
    (all.seconds > 0.0 && all.useful_bps() < SLOW * line_bps).then_some(cause)
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    /// Plays seconds of unicast at so many Mbit/s, while rate control believes in a line of 25.
    fn play(spells: &[(u32, u64, Slowness)]) -> (Account, Layout, Vec<Slowness>) {
        let layout = Layout::new(ObjectId([0; 32]), 1 << 32, 16).unwrap();
        let (mut account, mut now, mut told) = (Account::default(), Time::default(), Vec::new());
        for &(seconds, mbit, cause) in spells {
            for _ in 0..10 * seconds {
                now += STEADY_SPAN / 10;
                account.unicast_bytes += 12_000 * mbit;
                account.bits += 100_000 * mbit;
                let standing = Standing { line_bps: 25e6, is_full: true, cause };
                told.extend(account.review(now, &layout, standing));
            }
        }
        (account, layout, told)
    }

    #[test]
    fn a_line_that_only_unicast_has_filled_has_its_true_rate_and_time() {
        let (account, layout, told) =
            play(&[(20, 400, Slowness::Unicast), (2, 0, Slowness::Outage)]);
        let time = account.time_spent(&layout, account.unicast_bytes, 25e6);
        assert!(
            (time.bare_bytes - 19.1).abs() < 0.1 && (time.headers - 0.8).abs() < 0.1,
            "{time:?}"
        );
        assert!((time.unused_in_the_middle - 2.0).abs() < 0.1, "{time:?}");
        assert_eq!((told, account.slowness(25e6)), (vec![], None));
    }

    #[test]
    fn a_slow_download_is_put_down_to_what_has_cost_it_most() {
        let spells = [
            (30, 100, Slowness::Line),
            (5, 10, Slowness::Outage),
            (30, 50, Slowness::OtherDownload),
        ];
        let (account, _, told) = play(&spells);
        assert!(!told.is_empty() && told.iter().all(|it| *it == Slowness::OtherDownload));
        assert_eq!(account.slowness(25e6), Some(Slowness::OtherDownload));
    }
}
