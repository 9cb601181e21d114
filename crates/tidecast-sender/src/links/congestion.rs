//! Whether a link overflows, by its last few [readings](Reading), and what its consoles are told of that.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::crowding::SETTLING;
use tidecast_wire::time::Time;

use super::common_loss::Reading;

/// Behind a queue, a link overflows if it loses the first share. With none it takes the second, and
/// the third if witnesses have no packets in common, since each may have a bad line.
pub(super) const OVERFLOW: [f64; 3] = [0.015, 0.05, 0.15];
/// It does too while its queue grows by this many seconds in each.
const GROWTH: f64 = 0.02;
/// One slot is proof enough if it loses this share behind a queue.
const HEAVY: f64 = 0.1;
/// An overflow is brief until it has lost this share in every slot for this long, or the next share twice.
const LASTING: (f64, Duration) = (0.02, Duration::from_millis(700));
const SEVERE: f64 = 0.25;
/// Readings further apart than this are of different troubles, if witnesses send every sample.
const APART: Duration = Duration::from_millis(900);
/// More slots than this are never among the samples that are kept.
const KEPT: usize = 15;
/// Witnesses keep to the quicker beat for this long after a reading of overflow.
const WATCH: Duration = Duration::from_secs(20);
/// A cut that leaves over this share of a loss with no queue has shown that the link loses it at any load.
const UNHELPED: f64 = 0.7;
/// That is believed for this long.
const OWN_LOSS_MEMORY: Duration = Duration::from_secs(300);
/// Consoles are told again of a loss that is greater by this factor and this share.
const WORSE: (f64, f64) = (1.5, 0.05);
/// Word of a trouble that lasts is good for this long at most.
const LONGEST_WORD: Duration = Duration::from_secs(12);

/// A link's part in its consoles' loss and queue.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct LinkPart {
    pub since: Time,
    pub until: Time,
    pub loss: f64,
    pub queue_ms: u16,
}

/// A slot's number and reading, and when it was first heard of.
#[derive(Clone, Copy)]
pub(super) struct SlotReading {
    pub slot: u64,
    pub heard: Time,
    pub reading: Reading,
}

/// What to do about a link's readings.
pub(super) enum Verdict {
    /// The link carried this share of its load.
    /// Neighbours' bursts overflow it too, but only briefly.
    Overflow { heard: Time, loss: f64, carried: f64, is_brief: bool },
    /// The cuts since then have not lessened its loss.
    LosesAtAnyLoad { since: Time },
}

#[derive(Default)]
pub(super) struct Congestion {
    /// The latest last.
    readings: VecDeque<SlotReading>,
    pub part: LinkPart,
    watched_until: Time,
    /// What it loses at any load, and until when that is believed.
    own_loss: (f64, Time),
    /// The loss at the first of a run of verdicts with no queue, and when that came.
    unqueued: Option<(f64, Time)>,
}

impl Congestion {
    pub fn is_watched(&self, now: Time) -> bool {
        now < self.watched_until
    }

    /// Takes in a reading that is too old to cut by. Returns whether the link is to be watched for it.
    pub fn note_late(&mut self, now: Time, reading: &Reading) -> bool {
        let is_overflow = overflows(reading, self.own_loss(now));
        if is_overflow {
            self.watched_until = now + WATCH;
        }
        is_overflow
    }

    fn own_loss(&self, now: Time) -> f64 {
        if now < self.own_loss.1 { self.own_loss.0 } else { 0.0 }
    }

    pub fn has_read(&self, slot: u64) -> bool {
        self.readings.iter().any(|it| it.slot == slot)
    }

    /// Takes in a new slot's reading. Witnesses tell of lasting trouble once in each `beat`.
    pub fn note(&mut self, now: Time, new: SlotReading, beat: Duration) -> Option<Verdict> {
        if self.readings.back().is_some_and(|last| new.heard - last.heard > APART + beat) {
            self.readings.clear();
            self.unqueued = None;
        }
        self.readings.drain(..self.readings.len().saturating_sub(KEPT));
        self.readings.push_back(new);
        let own_loss = self.own_loss(now);
        let overflows = |it: &&SlotReading| overflows(&it.reading, own_loss);
        let run = Vec::from_iter(self.readings.iter().rev().take(3).take_while(overflows).copied());
        let has_queue = run.iter().any(|it| it.reading.queue_ms > 0);
        if !run.is_empty() {
            self.watched_until = now + WATCH;
        }
        // A queue with no loss is told of once it has stood for a while.
        if !run.is_empty() || new.reading.queue_ms > 0 && self.readings.len() >= 2 {
            self.tell(now, new);
        }
        let is_heavy = new.reading.queue_ms > 0 && new.reading.loss > HEAVY;
        let run = run.get(
            ..if is_heavy {
                1
            } else if has_queue {
                2
            } else {
                3
            },
        )?;
        let mean = |of: &dyn Fn(&Reading) -> f64| {
            run.iter().map(|it| of(&it.reading)).sum::<f64>() / run.len() as f64
        };
        let loss = mean(&|it| excess(it.loss, own_loss));
        let carried = (1.0 - loss) / (1.0 + mean(&|it| it.growth).max(-0.1));
        if has_queue {
            self.unqueued = None;
        } else if let (first, since) = *self.unqueued.get_or_insert((loss, now))
            && new.heard > since + SETTLING * 3 / 2
            && loss > UNHELPED * first
        {
            self.own_loss = (mean(&|it| it.loss), now + OWN_LOSS_MEMORY);
            self.unqueued = None;
            return Some(Verdict::LosesAtAnyLoad { since: since - APART });
        }
        let is_lossy = |it: &&SlotReading| excess(it.reading.loss, own_loss) > LASTING.0;
        let lasted = self.readings.iter().rev().take_while(is_lossy).last();
        let lasted = lasted.map_or(Duration::ZERO, |it| new.heard - it.heard);
        let is_brief = has_queue && lasted < LASTING.1 && (loss < SEVERE || lasted.is_zero());
        Some(Verdict::Overflow { heard: run[run.len() - 1].heard, loss, carried, is_brief })
    }

    /// Each change costs a message to every console, so word stands until it is nearly over or far off.
    fn tell(&mut self, now: Time, SlotReading { heard, reading, .. }: SlotReading) {
        let LinkPart { since, until, loss, queue_ms } = self.part;
        let is_worse = reading.loss > WORSE.0 * loss + WORSE.1
            || f64::from(reading.queue_ms) > WORSE.0 * f64::from(queue_ms) + 5.0;
        if is_worse || until < now + APART {
            let since = if until > heard { since } else { heard - APART };
            let lasts = (now - since).clamp(SETTLING, LONGEST_WORD);
            let Reading { loss, queue_ms, .. } = reading;
            self.part = LinkPart { since, until: now + lasts, loss, queue_ms };
        }
    }
}

fn excess(loss: f64, own_loss: f64) -> f64 {
    ((loss - own_loss) / (1.0 - own_loss)).max(0.0)
}

fn overflows(reading: &Reading, own_loss: f64) -> bool {
    // What is lost at any load varies by chance.
    let loss = excess(reading.loss, own_loss) - own_loss / 2.0;
    match reading {
        Reading { queue_ms: 1.., .. } => loss > OVERFLOW[0] || reading.growth > GROWTH,
        Reading { is_of_same_packets: true, .. } => loss > OVERFLOW[1],
        _ => loss > OVERFLOW[2],
    }
}
