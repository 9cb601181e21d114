//! What a node shows the application and the operator.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

use super::call::Position;
use super::election::LOYALTY;
use super::host::within;
use super::reads::CURRENT_FOR;
use super::state::Node;
use crate::archive::{ArchiveError, Relocation};
use crate::clock::{Anchor, Era};
use crate::error::edge_list;
use crate::history::chain::Chain;
use crate::history::checkpoint::Checkpoint;
use crate::history::roster::MAX_VOTERS;
use crate::history::state::State;
use crate::status::FleetStatus;

/// An epoch counts as in use this long after its start, when every edge's clock has passed it.
const CLOCK_MARGIN: Duration = Duration::from_millis(250);

/// What an edge may go by without asking its node again. All of it runs out by the boot clock.
#[derive(Clone, Copy, Default)]
pub struct Timing {
    anchor: Option<Anchor>,
    is_seasoned: bool,
    trusted_until: Time,
    current_at: Option<Time>,
    stragglers_until: FleetTime,
    /// The start of the first epoch that awaits its mark.
    withheld_from: Option<FleetTime>,
}

impl Timing {
    /// The fleet's time, while a quorum read or a quorum's clocks have lately borne it out.
    ///
    /// Every use of an epoch goes by this, so there is none in an epoch that awaits its mark.
    pub fn fleet_time(&self, now: Time) -> Option<FleetTime> {
        self.anchor
            .filter(|_| self.is_seasoned && now < self.trusted_until)
            .map(|anchor| anchor.at(now))
            .filter(|time| self.withheld_from.is_none_or(|start| *time < start))
    }

    /// The same, but withholding what a later timing does too.
    pub(crate) fn withholding_like(self, later: &Self) -> Self {
        let withheld_from = self.withheld_from.into_iter().chain(later.withheld_from).min();
        Self { withheld_from, ..self }
    }

    /// A time that has certainly been reached.
    pub fn at_least(&self, now: Time) -> Option<(Era, FleetTime)> {
        self.anchor.map(|anchor| anchor.at_least(now))
    }

    /// The same, for other edges to check theirs by. Edges that have just had one wrong reading would all agree.
    pub fn for_others(&self, now: Time) -> Option<(Era, FleetTime)> {
        self.at_least(now).filter(|_| self.is_seasoned)
    }

    /// Whether the catalogue has every change that was in force over two seconds before `now`.
    pub fn is_current(&self, now: Time) -> bool {
        self.current_at.is_some_and(|at| now - at < CURRENT_FOR)
    }

    /// When the edge asked for the last quorum read that it has applied.
    pub fn read_at(&self) -> Option<Time> {
        self.current_at
    }

    /// Whether every epoch that begins from now on is closed to the consoles that were revoked at a position.
    pub fn has_locked_out(&self, revocation: Position, now: Time) -> bool {
        let due = (revocation.last_epoch_start + CLOCK_MARGIN).max(self.stragglers_until);
        self.is_current(now) && self.fleet_time(now) >= Some(due)
    }
}

impl Node {
    /// The catalogue to serve by. It is empty until the edge first catches up with a leader.
    pub fn catalogue(&self) -> &Arc<Catalogue> {
        self.served.shown()
    }

    /// Every entry that the edge knows to be committed.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Those that its local copy should hold.
    pub fn synced(&self) -> Vec<Bytes> {
        self.chain.after(0).take(self.saver.synced() as usize).collect()
    }

    /// The state after the last entry that it knows to be confirmed.
    pub fn confirmed(&self) -> &State {
        self.served.confirmed()
    }

    /// A checkpoint of what is both confirmed and synced, unless its last entry is only one of these.
    pub fn checkpoint(&self) -> Option<Checkpoint> {
        let confirmed = self.confirmed();
        let is_kept = self.chain.contains(confirmed.head)
            && (1..=self.saver.synced()).contains(&confirmed.head.slot);
        is_kept.then(|| self.chain.checkpoint_at(confirmed))
    }

    /// The same, if a start would have much to replay without it.
    pub(crate) fn due_checkpoint(&self) -> Option<Checkpoint> {
        self.chain.is_due_a_checkpoint(self.confirmed().head.slot).then(|| self.checkpoint())?
    }

    /// Whether it has lost changes that it has yet to see decided again.
    pub fn has_orphans(&self) -> bool {
        !self.saver.notes().orphans.is_empty()
    }

    /// Whether the edges that `counts` picks hold most of its group's seats.
    pub fn is_seated_quorum(&self, counts: impl Fn(EdgeId) -> bool) -> bool {
        self.member.as_ref().is_some_and(|it| it.accepted.agreed.is_quorum(|edge, _| counts(edge)))
    }

    /// Where it was told that the latest archive is.
    pub fn relocation(&self) -> Option<Relocation> {
        self.saver.notes().relocation.clone()
    }

    /// See [`Timing`].
    pub fn timing(&self) -> Timing {
        let member = self.member.as_ref().filter(|member| member.reads.has_caught_up());
        member.map_or_else(Timing::default, |member| Timing {
            anchor: self.clock.anchor(),
            is_seasoned: self.clock.is_seasoned(),
            trusted_until: self.clock.trusted_until(),
            current_at: member.reads.current_at,
            stragglers_until: member.applied.stragglers_until,
            withheld_from: member.applied.withheld_epochs().first().map(|epoch| epoch.start),
        })
    }

    /// The edge's view of the fleet. A node knows nothing of connections and wall clocks, so it leaves those out.
    pub fn status(&self, now: Time) -> FleetStatus {
        let (members, member) = (&self.chain.state().members, self.member.as_ref());
        let (timing, caught_up) =
            (self.timing(), member.is_some_and(|it| it.reads.has_caught_up()));
        let votes = member.is_some_and(|member| {
            let mut seats = member.applied.seats.iter().filter_map(|seats| seats.get(&self.id));
            member.applied.seats(self.id, member.incarnation)
                && seats.all(|seat| *seat == Some(member.incarnation))
        });
        // A vote that is not yet confirmed may have to wait days for the archive.
        let confirmed = &self.confirmed().members;
        let needs_no_seat = !confirmed.voters.contains(self.id)
            && confirmed.voters.new.len() >= MAX_VOTERS
            && confirmed.settled().any(|edge| edge.peer.id == self.id);
        let epoch = timing.fleet_time(now).and_then(|time| self.catalogue().epoch_at(time));
        // After that, its followers may have elected another.
        let is_sure = self.leader.as_ref().is_none_or(|it| within(it.followed_at(), LOYALTY, now));
        FleetStatus {
            edge: self.id,
            fleet_id: self.chain.place(1).map(|first| hex::encode(&first.hash[..8])),
            leader: self.known_leader().filter(|_| self.has_leader(now) && is_sure),
            group: member.map(|member| member.group.slot),
            term: member.map_or(0, |member| member.term),
            voters: members.voters.new.iter().copied().collect(),
            voter_sets: self.voter_sets(),
            leaving: members
                .edges
                .keys()
                .filter(|it| members.removed.contains(it))
                .copied()
                .collect(),
            votes,
            is_settled: caught_up && timing.is_seasoned && (votes || needs_no_seat),
            only_votes: members.edges.get(&self.id).is_some_and(|edge| !edge.serves),
            joining: members.joining.iter().copied().collect(),
            sites: members.settled().map(|edge| (edge.peer.id, edge.site.clone())).collect(),
            vital_sites: members.vital_sites().into_iter().cloned().collect(),
            reachable: Vec::new(),
            caught_up,
            current: timing.is_current(now),
            waiting_for: self.waiting_for(now),
            epoch: epoch.map(|epoch| epoch.sequence),
            unfinished_lists: self.chain.unfinished_lists(),
            stranded_titles: self.chain.state().stranded_titles(),
            applied: self.chain.head().slot,
            format: self.format(),
            edges_to_upgrade: self.edges_to_upgrade(now),
            confirmed: self.confirmed().head.slot,
            vouches: self.saver.notes().vouches,
            archive: self.saver.notes().archive,
            matches_archive: self.archive.matched.max(self.chain.archive())
                == self.saver.notes().archive,
            archive_fault: self.archive.any_fault().map(ToString::to_string),
            log_fault: self.saver.fault(now),
            clock_fault: None,
        }
    }

    fn voter_sets(&self) -> BTreeSet<BTreeSet<EdgeId>> {
        let committed = &self.chain.state().members;
        let logged = committed.voters.sets().chain(self.confirmed().members.voters.sets()).cloned();
        let seats = self.member.iter().flat_map(|member| &member.applied.seats);
        let seated = seats.map(|seats| seats.keys().copied().collect());
        let all = logged.chain(seated).chain([&committed.voters.new - &committed.removed]);
        all.filter(|set| !set.is_empty()).collect()
    }

    /// What keeps the edge from being current, if anything does.
    pub(super) fn waiting_for(&self, now: Time) -> Option<String> {
        if self.timing().is_current(now) {
            return None;
        }
        let (members, start) = (&self.chain.state().members, self.chain.state().group.slot);
        let is_heard = |edge| edge == self.id || self.cold_start.report(edge).is_some();
        let conflicts = |edge: &EdgeId| {
            self.cold_start.report(*edge).is_some_and(|it| !self.chain.has_start_of(&it.chain))
        };
        Some(if members.removed.contains(&self.id) {
            "nothing, since it was removed from the fleet".into()
        } else if let Some(entry) = &self.unreadable {
            format!("an upgrade or a restart, since {entry}")
        } else if self.has_leader(now) {
            "its leader to bring it up to date".into()
        } else if let Some(fault) = self.archive.any_fault() {
            format!("a leader or the archive ({fault})")
        } else if self.chain.head().slot == 0 {
            "a leader or the archive".into()
        } else if self.archive.unbroken(now).is_some_and(|slots| slots < start) {
            format!("the right archive ({})", ArchiveError::Lacks(start))
        } else if !self.can_start_with(is_heard) && self.next_voters().contains(self.id) {
            let awaited = self.next_voters().new;
            let absent = Vec::from_iter(awaited.into_iter().filter(|edge| !is_heard(*edge)));
            format!("a leader, or for more of the voters: {}", edge_list(&absent))
        } else if let Some(edge) = self.cold_start.reports.keys().copied().find(conflicts) {
            format!("entries that edge {edge} has, and the archive lacks")
        } else {
            "a leader, or for most voters to read the same archive".into()
        })
    }
}
