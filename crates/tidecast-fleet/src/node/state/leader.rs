//! What only the leader holds. It starts afresh in each term.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::clock::TimedReading;
use crate::history::entry::Incarnation;
use crate::node::agreed::Version;
use crate::node::host::within;
use crate::node::message::{Ack, Request};

#[derive(Clone, Default)]
pub struct Leader {
    pub elected: Time,
    pub followers: BTreeMap<EdgeId, Follower>,
    pub queue: VecDeque<Request>,
    pub archiver: Archiver,
    pub timekeeping: Timekeeping,
    /// The last round that was sent, and the last that a quorum has answered.
    pub round: u64,
    pub answered: u64,
    pub answered_at: Time,
    /// The last that a quorum has answered with a time like its own. Edges with none can't show that it missed a pause.
    pub borne_out: u64,
    /// When the latest rounds were sent, newest first.
    pub sent: VecDeque<Time>,
    pub has_news: bool,
    pub proposed_at: Time,
    pub reads: VecDeque<WaitingRead>,
    /// The group is dissolved if a quorum answers this round. Otherwise this edge was only deposed.
    pub doubt: Option<(u64, &'static str)>,
}

#[derive(Clone, Default)]
pub struct Follower {
    pub ack: Option<Ack>,
    /// When its present incarnation was first heard, and last.
    pub first_heard: Time,
    pub heard: Option<Time>,
    /// The last slot that was confirmed when it was first heard. An edge that has found it has the fleet's archive.
    pub first_confirmed: u64,
    pub offered: Option<(Version, Time)>,
    pub read_at: Option<Time>,
    /// The last round that it answered with a time like the leader's.
    pub bore_out: u64,
    /// The incarnation that accepted this era before it was committed. A count that began later may lack a pause.
    pub saw_era_begin: Option<Incarnation>,
}

#[derive(Clone)]
pub struct WaitingRead {
    pub from: EdgeId,
    pub asker: Incarnation,
    pub asked: Time,
    pub arrived: Time,
    /// The first round that began after it arrived.
    pub round: u64,
}

impl Leader {
    pub fn doubt(&mut self, why: &'static str) {
        self.doubt.get_or_insert((self.round + 1, why));
    }

    /// Takes note of who has accepted the proposal that begins an era, as that is committed.
    pub fn note_era(&mut self, proposal: Version) {
        for follower in self.followers.values_mut() {
            let accepted = follower.ack.as_ref().filter(|ack| ack.holds.accepted == proposal);
            follower.saw_era_begin = accepted.map(|ack| ack.incarnation);
        }
    }

    /// When it sent the last round that a quorum has answered.
    pub fn followed_at(&self) -> Option<Time> {
        self.sent.get((self.round - self.answered) as usize).copied()
    }

    /// An edge's last answer, if that came within `span`.
    pub fn recent(&self, edge: EdgeId, span: Duration, now: Time) -> Option<&Ack> {
        self.followers.get(&edge).filter(|it| within(it.heard, span, now))?.ack.as_ref()
    }

    /// For how long this leader has not heard an edge.
    pub fn silence(&self, edge: EdgeId, now: Time) -> Duration {
        now - self.followers.get(&edge).and_then(|it| it.heard).unwrap_or(self.elected)
    }

    pub fn ack(&self, edge: EdgeId) -> Option<&Ack> {
        self.followers.get(&edge)?.ack.as_ref()
    }

    pub fn seated(&self, edge: EdgeId, seat: Incarnation) -> Option<&Ack> {
        self.ack(edge).filter(|ack| ack.incarnation == seat)
    }
}

#[derive(Clone, Default)]
pub struct Archiver {
    /// How far the archive is believed to reach.
    pub reaches: u64,
    /// The last slot that this leader found in the archive after most voters had synced it.
    pub stored: u64,
    /// Since when an entry that is in force has waited to be confirmed, and how much was confirmed then.
    pub waiting: Option<(Time, u64)>,
    /// The last epoch that it has marked.
    pub marked: u64,
    /// Since when it has waited for each withheld epoch's mark, with no stall.
    pub awaited: BTreeMap<u64, Time>,
    pub looks: u64,
    pub look_at: Time,
}

impl Archiver {
    pub fn new(reaches: u64) -> Self {
        Self { reaches, ..Self::default() }
    }

    pub fn note_stored(&mut self, slot: u64) {
        (self.reaches, self.stored) = (slot, self.stored.max(slot));
    }

    /// An archive that was rolled back is filled again from where it breaks off.
    pub fn note_unbroken(&mut self, slots: u64) {
        self.reaches = self.reaches.min(slots);
    }
}

#[derive(Clone, Default)]
pub struct Timekeeping {
    /// Whether it was elected with a time that it may not use or pass on until others have borne it out.
    pub is_unproven: bool,
    pub search: Option<Search>,
    pub due_since: Option<Time>,
}

/// A leader's search for the time.
#[derive(Clone)]
pub struct Search {
    pub began: Time,
    pub first_round: u64,
    /// Each edge's latest reading, and since when it has given them.
    pub readings: BTreeMap<EdgeId, (Time, TimedReading)>,
}

impl Timekeeping {
    pub fn hear(&mut self, edge: EdgeId, round: u64, timed: Option<TimedReading>) {
        let Some(search) = self.search.as_mut().filter(|it| round >= it.first_round) else {
            return;
        };
        let since = search.readings.remove(&edge).map(|(since, _)| since);
        let timed = timed.filter(TimedReading::is_tight);
        search.readings.extend(timed.map(|it| (edge, (since.unwrap_or(it.answered), it))));
    }
}
