//! All that a node holds. The files beside this folder have what it does.

pub mod archive_client;
pub mod calls;
pub mod cold_start;
pub mod detours;
pub mod expelled;
pub mod leader;
pub mod member;
pub mod saver;
pub mod served;
pub mod upgrade;

use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use self::archive_client::ArchiveClient;
use self::calls::Calls;
use self::cold_start::{ColdStart, FormerEdges};
use self::detours::Detours;
use self::leader::Leader;
use self::member::Member;
use self::saver::Saver;
use self::served::Served;
use self::upgrade::Upgrade;
use super::message::Room;
use crate::clock::Clock;
use crate::history::chain::{BadEntry, Chain};
use crate::history::entry::Place;

/// All of an edge's state in the fleet. A clone of it is what a snapshot of the machine's memory would hold.
#[derive(Clone)]
pub struct Node {
    pub(super) id: EdgeId,
    /// The edges that its config names.
    pub(super) configured: Vec<EdgeId>,
    /// Where its config puts new titles.
    pub(super) groups: Option<GroupRange>,
    pub(super) chain: Chain,
    pub(super) saver: Saver,
    pub(super) archive: ArchiveClient,
    pub(super) served: Served,
    pub(super) clock: Clock,
    /// Readings of the time that were asked for before this may have missed a pause.
    pub(super) trusts_others_from: Time,
    pub(super) member: Option<Member>,
    pub(super) leader: Option<Leader>,
    /// When it last heard its leader, or as the leader, a quorum.
    pub(super) led_at: Option<Time>,
    /// A group that it will not enter again.
    pub(super) dissolved: Option<Place>,
    pub(super) cold_start: ColdStart,
    pub(super) former: FormerEdges,
    pub(super) detours: Detours,
    pub(super) calls: Calls,
    pub(super) upgrade: Upgrade,
    pub(super) fetched_at: Option<Time>,
    /// The last entry that another edge sent, if the chain would not take it.
    pub(super) unreadable: Option<BadEntry>,
    pub(super) room: Room,
    /// It stops if more consoles than this are revoked.
    pub(super) most_borne: Option<usize>,
    pub(super) is_stopping: bool,
}
