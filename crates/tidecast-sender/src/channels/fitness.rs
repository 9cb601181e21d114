//! Judges whether an edge keeps its channels at their rates.
//!
//! Whatever the cause, a sender that falls short misses sending time. Each transmitter's missed
//! time fills a leaky bucket, and the edge is impaired when one is full: after 0.4 s if nothing
//! goes out, or after 5 s if a tenth does not. An impaired edge has little left to send, which
//! hides whether it has recovered. So it stays impaired for a time that doubles with each relapse.

use std::cell::Cell;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use super::reach::OwnReach;
use crate::base::faults::{Fault, Faults};
use tidecast_wire::time::Time;

/// The share of its time that a sender may miss for ever.
const TOLERATED: f32 = 0.02;
/// The missed time, beyond that share, which makes an edge impaired.
const BUCKET: Duration = Duration::from_millis(400);
/// One stall counts for at most this, so that a single one never impairs an edge.
const LONGEST_STALL: Duration = Duration::from_millis(300);
/// The time over which the missed share is averaged.
const MEMORY: Duration = Duration::from_secs(2);
/// How long an edge stays impaired after it last fell short. One that is then fit for the longest
/// hold starts again from the shortest.
const HOLD: RangeInclusive<Duration> = Duration::from_secs(15)..=Duration::from_secs(240);
/// An edge that stalls or waits for its disk this much of the time serves consoles badly too.
const UNFIT_TO_SERVE: f32 = 0.33;
/// What an edge is taken to miss, at the least, while its store finds the disk slow or failing.
const BAD_DISK_PERCENT: u8 = 50;

/// An edge that misses this much is of little use to members, so its channels go to any better edge at once.
const FAILING: f32 = 0.75;
/// An edge that is short of CPU gives up half of its channels this often, until it keeps up with the rest.
const SHED_EVERY: Duration = Duration::from_secs(1);

/// Sending time that was missed, by cause.
#[derive(Clone, Debug, Default)]
pub(super) struct Missed {
    /// The thread ran too late.
    pub stalled: Duration,
    /// The system refused the packets.
    pub refused: Duration,
    /// The next row had not been read, or was bad.
    pub starved: Duration,
    /// What the system last said when it refused.
    pub error: Option<String>,
}

/// What an edge tells the others of its fitness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Standing {
    pub impaired: bool,
    /// The share of its sending time that it has lately missed, or the worst while it is impaired.
    pub missed_percent: u8,
    /// See [`crate::reach`].
    pub unheard: bool,
}

/// How fit an edge is to serve consoles.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fit {
    /// Its disk is failing them, so they must all leave.
    No,
    /// It stutters, so it takes no more. If that lasts, it invites its own to other edges by degrees.
    ForItsOwn,
    Fully,
}

#[derive(Default)]
pub(super) struct Fitness {
    meters: Vec<Meter>,
    impairment: Option<Impairment>,
    /// When the last impairment ended, and its hold.
    recovered: Option<(Time, Duration)>,
    error: String,
    bad_disk: bool,
    unheard: bool,
    /// How many more channels it may shed for want of CPU, and when that was set.
    to_shed: Cell<u64>,
    rationed: Time,
    last_overflow: Option<Time>,
}

/// One transmitter's record.
#[derive(Clone, Copy, Default)]
struct Meter {
    bucket: Duration,
    stalled: f32,
    refused: f32,
    starved: f32,
}

struct Impairment {
    fault: Fault,
    worst: f32,
    hold: Duration,
    until: Time,
}

impl Missed {
    /// Adds one of `parts` equal parts of another's time.
    pub fn add_part(&mut self, other: Self, parts: u32) {
        self.stalled += other.stalled / parts;
        self.refused += other.refused / parts;
        self.starved += other.starved / parts;
        self.error = other.error.or(self.error.take());
    }
}

impl Standing {
    /// Whether a channel would gain by moving here from an edge of `other` standing. The margin
    /// keeps edges that share one trouble from passing channels to and fro.
    pub fn is_better_than(self, other: Self) -> bool {
        if self.unheard != other.unheard {
            return other.unheard && (other.impaired || !self.impaired);
        }
        other.impaired && self.missed_percent < other.missed_percent.div_ceil(2)
    }
}

impl Fitness {
    /// Takes in what each transmitter missed in the last `elapsed`, and raises or clears faults.
    pub fn review(&mut self, now: Time, elapsed: Duration, missed: Vec<Missed>, faults: &Faults) {
        self.bad_disk = faults.has(Fault::DiskSlow) || faults.has(Fault::DiskFailing);
        self.meters.resize(missed.len(), Meter::default());
        for (index, missed) in missed.into_iter().enumerate() {
            let overflows = self.meters[index].add(elapsed, &missed);
            self.error = missed.error.unwrap_or(std::mem::take(&mut self.error));
            if overflows {
                let meter = self.meters[index];
                self.last_overflow = Some(now);
                self.impair(now, meter.share(), self.fault_of(meter), faults);
            }
        }
        if let Some(ended) = self.impairment.take_if(|impairment| now >= impairment.until) {
            faults.set(ended.fault, None);
            self.recovered = Some((now, ended.hold));
        }
    }

    pub fn standing(&self) -> Standing {
        let held = self.impairment.as_ref().map_or(0.0, |impairment| impairment.worst);
        let missed = percent(self.meters.iter().map(Meter::share).fold(held, f32::max));
        Standing {
            impaired: self.impairment.is_some() || self.bad_disk,
            missed_percent: if self.bad_disk { missed.max(BAD_DISK_PERCENT) } else { missed },
            unheard: self.unheard,
        }
    }

    /// Whether its members get so little that a gap would be no worse.
    pub fn is_failing(&self) -> bool {
        let is_refused = self.impairment.as_ref().is_some_and(|it| it.fault == Fault::SendsFailing);
        let is_stopped = self.meters.iter().any(|meter| meter.share() >= FAILING);
        self.bad_disk || self.unheard || is_refused || is_stopped
    }

    /// Works out how many of the channels that it is `sending` it may shed.
    pub fn ration_shedding(&mut self, now: Time, sending: u64) {
        if now - self.rationed < SHED_EVERY {
            return;
        }
        let falls_short = self.last_overflow.is_some_and(|at| now - at < SHED_EVERY / 2);
        self.to_shed.set(if falls_short { sending.div_ceil(2) } else { 0 });
        if falls_short {
            self.rationed = now;
        }
    }

    /// Whether one more channel may go to a better edge. If the channels are themselves what it lacks
    /// the CPU for, then all of them together would overload that edge too.
    pub fn sheds_one(&self) -> bool {
        let lacks_cpu = self.impairment.as_ref().is_some_and(|it| it.fault == Fault::Stuttering);
        !lacks_cpu || self.to_shed.replace(self.to_shed.get().saturating_sub(1)) > 0
    }

    /// How far what ails its channels is hurting its consoles too. Refused multicast is not.
    pub fn to_serve(&self) -> Fit {
        let misses = |share: fn(&Meter) -> f32| {
            self.impairment.is_some() && self.meters.iter().any(|it| share(it) > UNFIT_TO_SERVE)
        };
        if self.bad_disk || misses(|meter| meter.starved) {
            Fit::No
        } else if misses(|meter| meter.stalled + meter.starved) {
            Fit::ForItsOwn
        } else {
            Fit::Fully
        }
    }

    /// Takes in what consoles have shown of each of the edge's sources.
    pub fn review_reach(&mut self, now: Time, sources: &[(IpAddr, OwnReach)], faults: &Faults) {
        self.unheard = sources.iter().any(|(_, reach)| reach.is_unheard(now));
        let missed_by = sources.iter().find_map(|(_, reach)| reach.missed_by(now));
        let cause = missed_by.map(|consoles| {
            format!(
                "its channels reach no console, and {consoles} that tried get those of other edges"
            )
        });
        let cause = cause.or_else(|| {
            let miss = sources.iter().find_map(|(_, reach)| reach.unreached(now))?;
            let others = match miss.is_only_sender {
                true => "no other edge sends there, so the link itself may be at fault",
                false => "those of other edges do",
            };
            Some(format!(
                "its channels do not reach the link {:?}, and {others}",
                miss.link.as_str()
            ))
        });
        // A fault that the edge can see for itself is the likelier cause.
        faults.set(Fault::NotReaching, cause.filter(|_| self.impairment.is_none()));
    }

    fn fault_of(&self, meter: Meter) -> (Fault, String) {
        let held = self.impairment.as_ref().map_or(0.0, |impairment| impairment.worst);
        let missed = percent(meter.share().max(held));
        if meter.refused >= meter.stalled.max(meter.starved) {
            (Fault::SendsFailing, format!("the system refuses its channel packets: {}", self.error))
        } else if meter.starved >= meter.stalled {
            (Fault::BlocksLate, format!("its channels waited for the disk {missed}% of the time"))
        } else {
            let cause = format!("it was paused or short of CPU for {missed}% of its sending time");
            (Fault::Stuttering, cause)
        }
    }

    fn impair(&mut self, now: Time, share: f32, (fault, cause): (Fault, String), faults: &Faults) {
        let (worst, hold) = match (&self.impairment, self.recovered) {
            (Some(going_on), _) => (going_on.worst.max(share), going_on.hold),
            (None, Some((at, hold))) if now - at < *HOLD.end() => (share, hold * 2),
            (None, _) => (share, *HOLD.start()),
        };
        let hold = hold.min(*HOLD.end());
        faults.set(fault, Some(cause));
        let earlier = self.impairment.replace(Impairment { fault, worst, hold, until: now + hold });
        if let Some(earlier) = earlier.filter(|earlier| earlier.fault != fault) {
            faults.set(earlier.fault, None);
        }
    }
}

impl Meter {
    /// Returns whether the bucket overflows.
    fn add(&mut self, elapsed: Duration, missed: &Missed) -> bool {
        let stalled = missed.stalled.min(LONGEST_STALL);
        let kept = (-elapsed.div_duration_f32(MEMORY)).exp();
        let average = |share: f32, time: Duration| share * kept + time.div_duration_f32(MEMORY);
        self.stalled = average(self.stalled, stalled);
        self.refused = average(self.refused, missed.refused);
        self.starved = average(self.starved, missed.starved);
        let level = (self.bucket + stalled + missed.refused + missed.starved)
            .saturating_sub(elapsed.mul_f32(TOLERATED));
        self.bucket = level.min(BUCKET);
        level > BUCKET
    }

    fn share(&self) -> f32 {
        self.stalled + self.refused + self.starved
    }
}

fn percent(share: f32) -> u8 {
    (share.min(1.0) * 100.0).round() as u8
}
