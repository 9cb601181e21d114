//! When a console that has a provider may use its mirror, and how fast.
//!
//! - Only silence, a fleet with no majority, or being an outsider leads there.
//! - A refusal that bars the mirror stands through any outage, until an edge serves the console again. That of
//!   a full fleet says nothing of what the console may have, so it ends after a minute.
//! - An outage is a whole wait in which no edge has shown that it could serve. So one cut-off edge is none.
//! - In an outage the rate is that of an edge's recent allowance, or else the profile's.
//! - From the mirror, the console asks the fleet at random times, and returns at any other answer.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::allowance::Allowance;
use tidecast_wire::network_map::OUTAGE_WAITS;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::event::{Event, Wait};
use crate::stall::{LONGEST_SILENCE, ROUND};

/// An allowance counts in an outage that begins within this time. It outlasts two lost renewals.
const ALLOWANCE_LIFE: Duration = Duration::from_secs(75);
/// Each console's wait is longer by a share of itself, so that a crowd does not reach the mirror at once.
const WAIT_SPREAD: Range<f64> = 1.0..1.5;
/// A check of the fleet has time for a round of its edges, and a handshake.
const CHECK: Duration = ROUND.saturating_add(Duration::from_secs(2));
/// The time between two checks. A crowd returns spread over as long, and a ban that is made at the
/// fleet's return ends a download from the mirror within the lockout's 25 s.
const REST: Range<Duration> = Duration::ZERO..Duration::from_secs(18);

/// Where a console's bytes may come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// The fleet. The mirror must get no request.
    Fleet,
    /// The mirror, as no edge can serve.
    Outage {
        /// The most that it may take. It is above 0.
        rate_bps: u64,
    },
    /// The mirror or another provider, at any rate.
    Outsider,
}

/// The rule for one console, one provider and one game. It has no socket, clock or storage.
///
/// Its caller passes on the events of whatever talks to the fleet, calls [`Self::run`] a few times a second, and
/// looks the title up at the fleet for as long as [`Self::is_checking`].
pub struct Fallback {
    newcomer: Allowance,
    given: Option<Given>,
    bar: Option<Refusal>,
    /// When the bar ends, if it is a full fleet's.
    full_until: Time,
    /// Whether the console needs an answer that only an edge can give.
    needs_fleet: bool,
    state: State,
    rng: SmallRng,
}

struct Given {
    allowance: Allowance,
    /// The rate before that. Consoles whose edge has died go uncounted for a few seconds, so a rise must be said twice.
    earlier_bps: u64,
    at: Time,
}

#[derive(Clone, Copy)]
enum State {
    Served,
    /// No edge has been able to serve since a time.
    Waiting {
        turn_at: Time,
        last_sign: Time,
        rate_bps: u64,
    },
    /// A check runs from the first time, until it has had its time.
    OnMirror {
        check_at: Time,
        rate_bps: u64,
    },
    Outside,
}

/// Whether a refusal keeps a console from its mirror, even if an outage follows.
fn bars(reason: Refusal) -> bool {
    use Refusal::*;
    match reason {
        Revoked | Withdrawn | NotReleased | UnknownTitle | NotEntitled | BadToken | Overloaded
        | TokenNotYetValid | Unknown => true,
        // These say nothing of what the console may have.
        NoQuorum | Outsider | Draining | Filling | Busy | Unheard | Congested | Misbehaved
        | Superseded | Lost | Replaced | TokenExpired | ClocksDisagree => false,
    }
}

impl Fallback {
    /// How long a full fleet's refusal bars the mirror.
    pub const FULL_BAR: Duration = Duration::from_secs(60);

    /// A console that has not heard from the fleet, and so has only its profile's allowance.
    pub fn new(newcomer: Allowance, seed: u64) -> Self {
        let rng = SmallRng::seed_from_u64(seed);
        Self {
            newcomer,
            given: None,
            bar: None,
            full_until: Time::default(),
            needs_fleet: false,
            state: State::Served,
            rng,
        }
    }

    /// Replaces the allowance that holds while no edge has lately given one.
    pub fn set_newcomers_allowance(&mut self, newcomer: Allowance) {
        self.newcomer = newcomer;
    }

    /// Takes in an event of a download from the fleet, or of a check.
    pub fn hear(&mut self, now: Time, event: &Event) {
        use Wait::*;
        match *event {
            Event::Offered => {
                (self.bar, self.needs_fleet, self.state) = (None, false, State::Served)
            }
            Event::Allowance(allowance) => {
                let earlier = self.allowance_at(now).map(|it| it.allowance.rate_bps);
                let earlier_bps = earlier.unwrap_or(u64::MAX);
                self.given = Some(Given { allowance, earlier_bps, at: now });
                (self.bar, self.state) = (None, State::Served);
            }
            Event::Refused { reason: Some(reason), .. } => self.refused(now, reason),
            // Both a full edge and one with no majority refuse a crowd's handshakes so. The probe that follows says which.
            Event::Refused { reason: None, .. } => {}
            Event::Waiting(NoAnswer { .. } | NoAddress | NoRoute | SendsRefused(_)) => {
                self.note_outage(now)
            }
            // Edges that answer may be overloaded, and the mirror would add to the load on their links.
            Event::Waiting(NoHandshake | NoBlocks | SlowLink) => self.note_life(),
            // Once it has turned, this is only the last of what the fleet had brought.
            Event::Progress(_) if self.is_waiting() => self.note_life(),
            _ => {}
        }
    }

    /// Takes in a refusal that an earlier run or another download was given `age` ago, and that no edge has since lifted.
    pub fn recall(&mut self, now: Time, reason: Refusal, age: Duration) {
        self.full_until = now + Self::FULL_BAR.saturating_sub(age);
        // A full fleet is the least of reasons, and hides no other.
        self.bar = self.bar.filter(|_| reason == Refusal::Overloaded).or(Some(reason));
        self.note_life();
    }

    /// Keeps the console from its mirror until an edge has offered it a title.
    pub fn await_fleet(&mut self) {
        self.needs_fleet = true;
        self.note_life();
    }

    /// The refusal that keeps it from its mirror. Store it, for [`Self::recall`].
    pub fn bar(&self) -> Option<Refusal> {
        self.bar
    }

    /// Whether no edge seems able to serve, though the console has not turned to its mirror.
    pub fn is_waiting(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
    }

    /// Does what is due, and says where bytes may come from.
    pub fn run(&mut self, now: Time) -> Way {
        self.bar.take_if(|reason| *reason == Refusal::Overloaded && now >= self.full_until);
        match self.state {
            // A download that has stopped saying so, as when it is paused, knows nothing of the fleet.
            State::Waiting { last_sign, .. } if now - last_sign > LONGEST_SILENCE => {
                self.note_life()
            }
            State::Waiting { turn_at, rate_bps, .. }
                if now >= turn_at && rate_bps > 0 && self.bar.is_none() && !self.needs_fleet =>
            {
                self.rest(now, rate_bps)
            }
            State::OnMirror { check_at, rate_bps } if now >= check_at + CHECK => {
                self.rest(now, rate_bps)
            }
            _ => {}
        }
        match self.state {
            State::Served | State::Waiting { .. } => Way::Fleet,
            State::OnMirror { rate_bps, .. } => {
                assert!(self.bar.is_none() && rate_bps > 0);
                Way::Outage { rate_bps }
            }
            State::Outside => Way::Outsider,
        }
    }

    /// Whether it is on the mirror, and should be asking the fleet now.
    pub fn is_checking(&self, now: Time) -> bool {
        matches!(self.state, State::OnMirror { check_at, .. } if (check_at..check_at + CHECK).contains(&now))
    }

    fn refused(&mut self, now: Time, reason: Refusal) {
        match reason {
            Refusal::NoQuorum => self.note_outage(now),
            Refusal::Outsider => self.state = State::Outside,
            // That edge can't serve, and its operator may mean that none should.
            Refusal::Draining => {}
            _ if bars(reason) => self.recall(now, reason, Duration::ZERO),
            _ => self.note_life(),
        }
    }

    /// Takes in an answer of the fleet that says nothing of what the console may have.
    pub fn note_life(&mut self) {
        if !matches!(self.state, State::Outside) {
            self.state = State::Served;
        }
    }

    fn note_outage(&mut self, now: Time) {
        match &mut self.state {
            State::Waiting { last_sign, .. } if now - *last_sign <= LONGEST_SILENCE => {
                *last_sign = now
            }
            State::Served | State::Waiting { .. } => self.state = self.wait(now),
            State::OnMirror { .. } | State::Outside => {}
        }
    }

    /// The wait for an outage that begins now.
    fn wait(&mut self, now: Time) -> State {
        let Allowance { wait, rate_bps } = self.allowance_at(now).map_or(self.newcomer, |it| {
            Allowance { rate_bps: it.allowance.rate_bps.min(it.earlier_bps), ..it.allowance }
        });
        let wait = wait.clamp(*OUTAGE_WAITS.start(), *OUTAGE_WAITS.end());
        let turn_at = now + wait.mul_f64(self.rng.random_range(WAIT_SPREAD));
        State::Waiting { turn_at, last_sign: now, rate_bps }
    }

    fn rest(&mut self, now: Time, rate_bps: u64) {
        self.state = State::OnMirror { check_at: now + self.rng.random_range(REST), rate_bps };
    }

    fn allowance_at(&self, now: Time) -> Option<&Given> {
        self.given.as_ref().filter(|it| now - it.at <= ALLOWANCE_LIFE)
    }
}

#[cfg(test)]
mod tests;
