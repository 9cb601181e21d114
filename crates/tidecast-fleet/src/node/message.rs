//! What edges tell each other. A group is named by the place of its `Start`.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

use super::agreed::{Agreed, Proposal, Version};
use crate::clock::{Era, Reading};
use crate::format::Format;
use crate::history::chain::Summary;
use crate::history::command::{Command, Intent};
use crate::history::edit::Edit;
use crate::history::entry::{ArchiveId, Incarnation, Place, Stamp};
use crate::history::memory::SpareMemory;

/// A message between edges. Any that matters is repeated until it has had its effect.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// For the members of one group.
    Group(Place, GroupMessage),
    /// From an edge that has no leader, or to a removed one. It asks for a [`Message::Report`].
    Hello(Summary),
    /// How an edge stands.
    Report(Report),
    /// Asks a voter to leave its group for the cold start with this random number.
    Invite(u64),
    /// Says that it has, and what its chain held then.
    Pledge(u64, Incarnation, Summary),
    /// Asks for the entries after this one.
    Fetch(Place),
    /// The next entries after that one.
    Entries(Place, Vec<Bytes>),
    /// The first of these entries is not in the chain that ends with the second.
    Lacks(Place, Place),
    /// The sender can read this format, which its history has yet to reach.
    Reads(Format),
    /// To be passed on to this edge, which the sender can't reach.
    Forward(EdgeId, Box<Self>),
    /// Passed on from this edge.
    Forwarded(EdgeId, Box<Self>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    Append(Append),
    Ack(Ack),
    Canvass(Canvass),
    Vote(Canvass, Incarnation),
    /// Refuses a vote, with what the voter has accepted and applied.
    Behind(Proposal, Arc<Agreed>),
    /// From the leader of this term: campaign now.
    TakeOver(u64),
    Propose(Vec<Request>),
    /// Asks the leader for a quorum read, at this time on the asker's clock.
    Read(Incarnation, Time),
    ReadReply(ReadReply),
    /// This incarnation has forgotten what it had accepted.
    Retire(Incarnation),
    /// The group's history is not the fleet's any more.
    Dissolve,
}

/// The leader's heartbeat, with whatever the follower lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Append {
    pub term: u64,
    /// Counts the leader's heartbeats.
    pub round: u64,
    pub proposal: Option<Proposal>,
    pub committed: Option<Arc<Agreed>>,
    pub progress: Progress,
    /// The latest that it has heard of. A follower that missed a move has no other word of it.
    pub archive: ArchiveId,
}

/// What only the leader can tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The last slot that most voters have synced.
    pub in_force: u64,
    /// The last of those that the leader has written to its archive.
    pub stored: u64,
    /// The last index that every edge which may be current has applied.
    pub everywhere: u64,
    /// Whether the archive has failed for so long that commands should not wait for it.
    pub archive_is_down: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ack {
    pub term: u64,
    pub round: u64,
    pub incarnation: Incarnation,
    pub holds: Holds,
    pub archive: ArchiveId,
    pub time: Option<Reading>,
    /// What it has counted since it heard of the era, if it has no time to give.
    pub floor: Option<(Era, FleetTime)>,
    pub room: Box<Room>,
}

/// What an edge has for the history, where that is limited.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Room {
    /// Its memory.
    pub memory: Option<SpareMemory>,
    /// The bytes of that which its consoles take.
    pub crowd: u64,
    /// Whether it has yet to show that the history fits in that.
    pub is_starting: bool,
    /// The bytes by which its local copy can grow.
    pub disk: Option<u64>,
}

/// How far a member has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds {
    pub accepted: Version,
    pub applied: u64,
    pub head: Place,
    pub synced: u64,
    /// Whether its copy would count toward seeding an archive, even after a restart.
    pub vouches: bool,
    /// The last slot that it has found in its own archive, and whether that still answers.
    pub archived: u64,
    pub reaches_archive: bool,
    pub writes: Writes,
    /// Whether it has a ban that the leader has yet to decide.
    pub has_bans: bool,
}

impl Holds {
    pub fn could_archive(&self) -> bool {
        self.reaches_archive && self.writes != Writes::Fail
    }
}

/// How an edge's writes to its archive have fared, from worst to best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Writes {
    Fail,
    /// Only a trial has worked since, and that may fit where an entry does not.
    FailedLately,
    /// As far as it knows.
    #[default]
    Work,
}

/// A request for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canvass {
    pub term: u64,
    pub candidate: Incarnation,
    pub accepted: Version,
    pub ballot: Ballot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ballot {
    /// It binds nobody, so an edge that can't win raises no term (Ongaro's thesis, section 9.6).
    PreVote,
    Vote,
    /// A vote that the last leader asked for.
    Handover,
}

/// An edit on its way to the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub stamp: Stamp,
    pub edit: Edit,
    #[serde(default, skip_serializing_if = "Intent::is_empty")]
    pub intent: Intent,
    /// Whether it is a restriction from an entry that lost its slot.
    pub is_orphan: bool,
    /// Whether it is a publish from such an entry.
    pub is_lost_publish: bool,
    /// The title that an orphan withdraws, if its publish was lost too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub withdrawn: Option<Box<Title>>,
}

impl Request {
    pub fn new(stamp: Stamp, Command { edit, intent }: Command) -> Self {
        Self { stamp, edit, intent, is_orphan: false, is_lost_publish: false, withdrawn: None }
    }

    pub fn orphan((stamp, edit): (Stamp, Edit)) -> Self {
        let (edit, withdrawn) = match edit {
            Edit::Publish(name, title) if title.withdrawn => {
                (Edit::Withdraw(name), Some(title.into()))
            }
            other => (other, None),
        };
        let is_lost_publish = matches!(edit, Edit::Publish(..));
        Self {
            is_orphan: !is_lost_publish,
            is_lost_publish,
            withdrawn,
            ..Self::new(stamp, edit.into())
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadReply {
    pub asker: Incarnation,
    pub asked: Time,
    /// Everything that was committed before the question is at or below this index.
    pub index: u64,
    pub reading: Reading,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    pub chain: Summary,
    pub archive: ArchiveId,
    /// Its incarnation in its chain's last group.
    pub member: Option<Incarnation>,
    pub stance: Stance,
    /// Whether it hears a leader, and is current.
    pub is_led: bool,
    /// Whether its chain has its own removal.
    pub has_left: bool,
    /// The leader to which it would pass messages on.
    pub reaches: Option<EdgeId>,
}

/// What an edge makes of a cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stance {
    /// It has a leader, or enough of its group is in reach to elect one.
    Against,
    /// It can't read the archive, or has pledged to another start.
    Unready,
    Ready,
    /// It is ready, and would found the group.
    Founder,
}
