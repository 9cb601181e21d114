//! One edge's part in the fleet, as a state machine that does no I/O. A real edge and the simulation both drive it.
//!
//! These always hold:
//!
//! - The chain has only committed entries, and a `Start` only after it has won its slot in the archive.
//! - A node is a member of no group but its chain's last, and under an incarnation that no earlier member had.
//! - No vote, term or epoch is ever stored, so nothing that comes back from a disk can be out of date but the chain.

mod agreed;
mod answers;
mod archive_client;
mod archiver;
mod call;
mod catch_up;
mod cold_start;
mod detours;
mod election;
mod epochs;
mod follower;
mod former;
mod group;
mod host;
mod leader;
mod message;
mod offers;
mod proposals;
mod reads;
mod returning;
mod room;
mod seats;
mod state;
mod upgrade;
mod view;

use std::time::Duration;

use tidecast_trust::ArchiveKey;
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

pub use self::call::{Answer, CALL_TIMEOUT, Call, Outcome, Position, Standing};
use self::host::within;
pub use self::host::{Host, Input, Rule};
use self::message::GroupMessage;
pub use self::message::Message;
use self::message::Room;
pub use self::reads::CURRENT_FOR;
pub use self::state::Node;
use self::state::archive_client::ArchiveClient;
use self::state::calls::Calls;
use self::state::cold_start::ColdStart;
#[cfg(test)]
pub(crate) use self::state::expelled::Expelled;
use self::state::saver::Saver;
use self::state::served::Served;
pub use self::view::Timing;
pub use crate::archive::{ArchiveReply, ArchiveRequest};
use crate::clock::Clock;
pub use crate::clock::Era;
use crate::copy::Notes;
pub use crate::copy::{CopyBytes, CopyWrite};
use crate::history::chain::Chain;
pub use crate::history::chain::Checkpointed;
pub use crate::history::checkpoint::Checkpoint;
use crate::history::memory::MemoryLimit;
use crate::history::roster::Edge;

/// How often a node must be given [`Input::Tick`].
pub const TICK: Duration = Duration::from_millis(50);
/// An edge that has had no leader for this long, which is more than an election takes, looks into a cold start.
const LEADERLESS_AFTER: Duration = Duration::from_millis(1500);

impl Node {
    /// A node that starts from what its local copy holds, however old that is. It panics if a later build wrote that.
    pub fn new(id: EdgeId, key: &ArchiveKey, copy: CopyBytes) -> Self {
        Self::from_copy(id, copy.parse(key, None).expect("this build reads it"), (None, None))
    }

    pub(crate) fn from_copy(
        id: EdgeId,
        (chain, mut notes, has_lost_entries): (Chain, Notes, bool),
        (memory, disk): (Option<MemoryLimit>, Option<u64>),
    ) -> Self {
        notes.archive = notes.archive.max(chain.archive());
        Self {
            id,
            configured: Vec::new(),
            groups: None,
            saver: Saver::new(chain.head().slot, notes, has_lost_entries),
            chain,
            archive: ArchiveClient::default(),
            served: Served::default(),
            clock: Clock::default(),
            trusts_others_from: Time::default(),
            member: None,
            leader: None,
            led_at: None,
            dissolved: None,
            cold_start: ColdStart::default(),
            former: Default::default(),
            detours: Default::default(),
            calls: Calls::default(),
            upgrade: Default::default(),
            fetched_at: None,
            unreadable: None,
            room: Room { memory: memory.map(|it| it.spare), crowd: 0, is_starting: true, disk },
            most_borne: memory.and_then(|it| it.most_borne),
            is_stopping: false,
        }
    }

    /// Gives it the edges that its config names, which a cold start consults too.
    pub fn among(self, edges: impl IntoIterator<Item = EdgeId>) -> Self {
        Self { configured: edges.into_iter().collect(), ..self }
    }

    /// Gives it the range in which to find another place for a title that returns.
    pub(crate) fn placing_in(self, groups: GroupRange) -> Self {
        Self { groups: Some(groups), ..self }
    }

    /// Takes an input, and does all that has become possible or due.
    pub fn handle(&mut self, input: Input, host: &mut dyn Host) {
        let input = self.unwrapped(input, host.now());
        let host = &mut self.routed(host);
        self.recheck_after_stall(host);
        match input {
            Input::Tick => {}
            Input::Clock(from, _) if self.shuns(from) => return,
            Input::Message(from, message) if self.shuns(from) => {
                return self.hear_former(from, message, host);
            }
            Input::Message(from, message) => self.hear(from, message, host),
            Input::Clock(from, time) => return self.hear_clock(from, time, host.now()),
            Input::ClockJumped(gap) => self.notice_jump(gap, host),
            Input::ClockSet(gap) => self.notice_step(gap, host),
            Input::Written(outcome) => self.saver.finish(outcome, host.now()),
            Input::CopyDamaged(entry) if self.chain.contains(entry) => self.saver.mend(entry.slot),
            Input::CopyDamaged(_) => {}
            Input::Checkpointed(stored) => self.chain.note_checkpoint(stored),
            Input::Archive(reply) => self.hear_archive(reply.map(|reply| reply.0), host),
            Input::Call(number, call) => self.begin_call(number, call, host.now()),
            Input::DiskRoom(bytes) => self.room.disk = bytes,
            Input::Crowd(bytes) => self.room.crowd = bytes,
            Input::Stopping => self.is_stopping = true,
        }
        if host.breaks(Rule::CheckTime) {
            self.clock.trust_until(host.now() + LEADERLESS_AFTER);
        }
        if host.breaks(Rule::ConsultLaterEdges) || host.breaks(Rule::ConsultConfig) {
            self.configured.clear();
        }
        self.consider_cold_start(host);
        self.call_former(host);
        self.say_what_it_reads(host);
        self.plan_detour(host);
        self.campaign_if_due(host);
        self.send_edits(host);
        self.follow(host);
        self.read_if_due(host);
        self.lead(host);
        if (self.holds_up_confirmations(host.now()) || self.is_stopping) && self.may_propose() {
            self.hand_over(host);
        }
        self.finish_reads();
        self.finish_calls(host);
        self.use_archive(host);
        let is_current = self.timing().is_current(host.now());
        self.room.is_starting &= !is_current && self.leader.is_none();
        if is_current || self.archive.agreed.is_some() {
            self.saver.vouch(&self.chain);
        }
        self.saver.save(&self.chain, host);
    }

    /// The edges that it talks to. One that is being removed is among them until that is confirmed.
    pub fn peers(&self) -> impl Iterator<Item = &Edge> {
        let present = &self.chain.state().members.edges;
        let leaving = self.confirmed().members.edges.values();
        let leaving = leaving.filter(|edge| !present.contains_key(&edge.peer.id));
        present.values().chain(leaving).filter(|edge| edge.peer.id != self.id)
    }

    /// Whether an edge has been removed. Its certificate may still be valid.
    pub fn shuns(&self, edge: EdgeId) -> bool {
        self.chain.state().members.removed.contains(&edge)
            && self.peers().all(|peer| peer.peer.id != edge)
    }

    fn hear(&mut self, from: EdgeId, message: Message, host: &mut dyn Host) {
        self.cold_start.callers.insert(from, host.now());
        match message {
            Message::Group(group, message) => self.hear_group(from, group, message, host),
            Message::Hello(theirs) => self.hear_hello(from, theirs, host),
            Message::Report(report) => self.hear_report(from, report, host),
            Message::Invite(attempt) => self.hear_invite(from, attempt, host),
            Message::Pledge(attempt, incarnation, theirs) => {
                self.hear_pledge(from, attempt, (incarnation, theirs), host.now());
            }
            Message::Fetch(after) => self.hear_fetch(from, after, u64::MAX, host),
            Message::Entries(after, entries) => self.hear_entries(after, entries, host),
            Message::Lacks(own, theirs) => self.cold_start.note_fork(from, own, theirs),
            Message::Reads(format) => _ = self.upgrade.words.insert(from, (host.now(), format)),
            Message::Forward(to, message) => self.forward(from, to, message, host),
            Message::Forwarded(..) => {}
        }
    }

    fn others(&self) -> Vec<EdgeId> {
        self.peers().map(|edge| edge.peer.id).collect()
    }

    fn has_leader(&self, now: Time) -> bool {
        within(self.led_at, LEADERLESS_AFTER, now)
    }

    fn known_leader(&self) -> Option<EdgeId> {
        let followed = || Some(self.member.as_ref()?.following?.leader);
        self.leader.as_ref().map(|_| self.id).or_else(followed)
    }

    /// Sends a message, which may be to this edge itself.
    fn tell(&mut self, to: EdgeId, message: Message, host: &mut dyn Host) {
        if to == self.id { self.hear(to, message, host) } else { host.send(to, message) }
    }

    fn tell_leader(&mut self, message: GroupMessage, host: &mut dyn Host) {
        if let Some(leader) = self.known_leader() {
            self.tell(leader, Message::Group(self.chain.state().group, message), host);
        }
    }
}
