//! What admin commands and edges say to each other: one call and its answer on each stream.
//!
//! Calls and fields go by name, and either side skips a field that it doesn't know. So that this
//! stays possible, every call and answer is a struct, and a new field must have a default.
//!
//! A command that changes things reads the committed state, with the changes that wait for the archive, and sends
//! its edit even if that changes nothing. A call that may take access away goes to every edge at once, as do the
//! reads before it.

mod kinds;

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_archive::Location;
use tidecast_fleet::feed::{Lineage, Ticket, Version};
use tidecast_fleet::{ArchiveId, Edge, Edit, Format, Members, Place, Position, RestOfList, Stamp};
use tidecast_trust::KeyAndCertificate;
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::{BlockIndex, ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::product::Product;
use tidecast_wire::studio::{Studio, StudioId};
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use super::finished::Finished;
use super::repeaters::Repeaters;
use super::{EdgeReport, LinkStatus, RelayStatus, TitleStatus};
use crate::download_log::LogEntry;
use crate::feed::FeedKind;
use crate::totals::Totals;

/// The most links that get metrics, or go to a live page, however large the map.
pub(crate) const WORST_LINKS: usize = 50;

/// Every call is safe to repeat. Each comment names the `T` of its [`Answer`].
///
/// A call that edits the catalogue has a [`Stamp`], which says what its command knew. A read with
/// `committed` also shows the changes that wait for the archive, as a command that changes things must see them.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Request {
    /// [`Done`], if the edge is current, and in touch with a leader.
    Ready {},
    /// [`Report`].
    Report {
        /// Whether to list the links too.
        #[serde(default)]
        links: bool,
        /// The revoked certificates that the operator's folder knows of, in PEM, for the edge to learn.
        #[serde(default)]
        revoked: String,
        /// How much to say of titles.
        #[serde(default)]
        detail: Detail,
    },
    /// [`Head`].
    Head {},
    /// [`Entries`]: the next confirmed ones, or none at the end.
    Confirmed {
        after: u64,
        #[serde(default)]
        reads: Format,
    },
    /// [`OwnCopy`], even from an edge that is in no group.
    OwnCopy {
        after: u64,
        #[serde(default)]
        reads: Format,
    },
    /// [`Done`], once the edge has synced that it refuses every earlier archive, and where this one is.
    LeaveArchive {
        next: ArchiveId,
        #[serde(default)]
        place: Option<Location>,
        #[serde(default)]
        reads: Format,
    },
    /// [`Offered`]. These are the entries of the folder's copy that follow a place, for an edge that has no leader.
    Offer { after: Place, sealed: Vec<Bytes> },
    /// [`Done`]. The caller has found that the fleet lacks this entry of its folder's copy.
    NoteLoss { lacked: Place },
    /// [`Titles`].
    Titles {
        #[serde(default)]
        committed: bool,
        /// Only this title and its parts.
        #[serde(default)]
        of: Option<Name>,
    },
    /// [`Report`], with only what a studio may know.
    Figures {},
    /// [`Copies`].
    Copies { edges: Vec<EdgeId> },
    /// [`Branches`].
    Branches {
        #[serde(default)]
        committed: bool,
    },
    /// [`Done`]. With no move, the branch is removed.
    SetBranch { stamp: Stamp, name: Name, to: Option<Move> },
    /// [`LateCallOffs`], of the releases that came due in the last `age`, for a title or a branch.
    LateCallOffs { name: Name, age: Duration },
    /// [`Given`]. A branch stands for its builds.
    GiveProduct { stamp: Stamp, names: Vec<Name>, product: Product },
    /// [`Passed`]. Passes with the same `serial` have the same identity.
    Pass { serial: u32 },
    /// [`Studios`], with those that wait for the archive.
    Studios {},
    /// [`Done`].
    AddStudio { stamp: Stamp, studio: Studio, in_place_of: Vec<StudioId> },
    /// [`Prepared`].
    Prepare { name: Name, length: u64, channels: Option<u32> },
    /// [`Excerpt`]. The title may wait for the archive.
    Read { name: Name, range: Range<u64> },
    /// `CopyState`, again at each change. The edge fills or checks the object, and keeps it until
    /// the stream ends or the log lists the name. The name and the caller say whose copy that is.
    Hold { name: Name, layout: Layout },
    /// [`Done`], once these runs of blocks, which follow the call, are written. The caller
    /// first gets [`Queued`] until it may send them.
    Upload {
        #[serde(default)]
        name: Option<Name>,
        layout: Layout,
        runs: Vec<Range<BlockIndex>>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        basis: Option<Basis>,
    },
    /// [`Done`], if the edge has the whole object. It then keeps it for long enough to be listed.
    Keep {
        #[serde(default)]
        name: Option<Name>,
        layout: Layout,
    },
    /// [`Listed`].
    Publish {
        stamp: Stamp,
        name: Name,
        layout: Layout,
        options: PublishOptions,
        #[serde(default)]
        index: Option<BuildIndex>,
    },
    /// [`TitleStatus`].
    Reschedule { stamp: Stamp, name: Name, release_at: u64 },
    /// [`Done`].
    Withdraw { stamp: Stamp, name: Name },
    /// [`Outcome`](tidecast_fleet::Outcome).
    Revoke { stamp: Stamp, consoles: Vec<ConsoleId>, rest: Option<RestOfList> },
    /// [`Lockout`], once the last epoch before the revocation is in use.
    AwaitLockout {
        revocation: Position,
        #[serde(default)]
        stamp: Option<Stamp>,
    },
    /// [`Revocations`]: the next of them in order of identity, or none at the end.
    Revocations { after: Option<ConsoleId> },
    /// [`Done`].
    Unrevoke { stamp: Stamp, consoles: Vec<ConsoleId>, rest: Option<RestOfList> },
    /// [`Edited`].
    HasEdited { edit: Edit },
    /// [`Revocations`]: this console, if it is revoked.
    IsRevoked { console: ConsoleId },
    /// [`Done`], once the history has these lists, which are in PEM.
    RevokeCertificates { stamp: Stamp, lists: String },
    /// [`RevokedCertificates`], again whenever the edge learns of more.
    FollowRevocations {},
    /// [`TimeOfDay`], by the edges' clocks.
    TimeOfDay {},
    /// [`Members`](tidecast_fleet::Members).
    Members {},
    /// [`Locked`]. The edge gives its maintenance lock to nobody else until the stream ends.
    Lock {},
    /// [`Done`].
    Drain {},
    /// [`Done`].
    AddEdge { stamp: Stamp, edge: Edge },
    /// [`Done`].
    RemoveEdge { edge: EdgeId },
    /// [`Done`], once the fleet has a leader.
    ContinueWithout {
        edges: Vec<EdgeId>,
        #[serde(default)]
        reads: Format,
    },
    /// [`Network`].
    Network {
        #[serde(default)]
        committed: bool,
    },
    /// [`Done`].
    SetNetwork { stamp: Stamp, map: Arc<NetworkMap> },
    /// [`Done`] from the leader, after which the caller sends a table of so many bytes, and gets [`Fed`].
    Feed {
        kind: FeedKind,
        bytes: u64,
        #[serde(default)]
        ticket: Option<Ticket>,
    },
    /// [`Ticketed`].
    FeedTicket {},
    /// [`Placed`].
    LinksOf { address: IpAddr },
    /// [`Logged`], again until one is empty.
    Log { title: Name },
    /// [`TrustedKeys`].
    TokenKeys {
        #[serde(default)]
        committed: bool,
    },
    /// [`Recognised`]. The signature is from a [`KeySearch`](tidecast_trust::KeySearch).
    IsByTokenKey { signature: Bytes },
    /// [`Done`].
    AddTokenKeys { stamp: Stamp, keys: Vec<TokenKey> },
    /// [`Done`].
    RemoveTokenKey { stamp: Stamp, key: Fingerprint },
    /// [`Done`], once the edge has synced these and shows them.
    InstallCertificate { new: KeyAndCertificate },
}

pub(super) type Answer<T> = Result<T, Failure>;

#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(super) enum Failure {
    /// The edge was not reached. The client makes this one; edges never send it.
    #[error("{0}")]
    Silent(String),
    /// Another edge, or this one later, may do better.
    #[error("{0}")]
    NotNow(String),
    /// The two builds don't understand each other. Another edge may.
    #[error("{0}")]
    Incompatible(String),
    /// Another command has changed the same thing since the call's stamp.
    #[error("{0}")]
    Overtaken(String),
    /// The ban holds, and the archive lacks it.
    #[error("it is in force, but not yet confirmed")]
    InForce,
    /// The change takes effect once the archive has it.
    #[error("it is not yet confirmed")]
    Waiting,
    /// The name is bound to another object.
    #[error("{name} is already the object {object}")]
    NameTaken { name: Name, object: ObjectId },
    /// Asking again won't help.
    #[error("{0}")]
    Refused(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Done {}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Report {
    #[serde(default)]
    pub edge: EdgeReport,
    /// The fleet's edges, as far as this one knows.
    #[serde(default)]
    pub members: Members,
    pub titles: Vec<TitleStatus>,
    #[serde(default)]
    pub links: Vec<LinkStatus>,
    #[serde(default)]
    pub relays: Vec<RelayStatus>,
    /// The revoked certificates that the edge has on disk, in PEM.
    #[serde(default)]
    pub revoked: String,
    /// The whole fleet's, which `titles` and `links` leave out.
    #[serde(default)]
    pub finished: Finished,
    #[serde(default)]
    pub repeaters: Option<Repeaters>,
}

/// How much a [`Report`] says of titles and relays, of which there may be many thousands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Detail {
    /// Nothing.
    Brief,
    /// What the edge knows.
    #[default]
    Full,
    /// What it knows once it has tested its copies.
    Probed,
    /// What a live page needs: no withdrawn titles, and only the worst links.
    Live,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Titles {
    pub titles: Vec<TitleStatus>,
}

/// The totals of other edges.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Copies {
    pub edges: BTreeMap<EdgeId, Totals>,
    /// The rates of the links that those name, and that the map still has.
    #[serde(default)]
    pub link_rates: BTreeMap<Name, u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Branches {
    pub branches: BTreeMap<Name, Branch>,
    /// Those whose last move is a rollback that waits for the archive.
    #[serde(default)]
    pub rolling_back: BTreeSet<Name>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Passed {
    pub token: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Network {
    pub map: Arc<NetworkMap>,
}

/// When an update of the feed began, unless the leader is of 0.7.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Ticketed {
    pub ticket: Option<Ticket>,
}

/// What has become of an update of the feed.
#[derive(Debug, Serialize, Deserialize)]
pub struct Fed {
    /// How many prefixes the feed has now.
    pub prefixes: u64,
    /// The edges that have yet to store it.
    pub lacking: Vec<EdgeId>,
    /// The version that it made, unless the leader is of 0.7.
    #[serde(default)]
    pub version: Option<Version>,
    /// What that comes from.
    #[serde(default)]
    pub lineage: Lineage,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Logged {
    pub entries: Vec<LogEntry>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Placed {
    /// The address's own link, and each link above it.
    pub links: Vec<Name>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct TrustedKeys {
    pub keys: TokenKeys,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Recognised {
    pub is_trusted: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Studios {
    pub studios: Vec<Studio>,
    /// How many titles were listed before the history could record studios.
    pub titles_before: u32,
}

/// The most that one [`Request::Read`] may ask for.
pub(super) const MAX_EXCERPT_BYTES: u64 = 8 << 20;

/// Some bytes of a title.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Excerpt {
    pub bytes: Bytes,
}

/// What a publish needs to know before it reads the file.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Prepared {
    pub block_log2: u8,
    /// The edges, a majority of which must store the object.
    pub edges: Vec<EdgeId>,
    /// The title, if the name has been published before.
    pub existing: Option<TitleStatus>,
    /// Its bytes, if it is an index or a preview that the history keeps.
    #[serde(default)]
    pub index: Option<Bytes>,
    /// The revoked certificates that a majority knows of, in PEM. No edge that has one may get the object.
    pub revoked: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Listed {
    pub title: TitleStatus,
    /// The edges once the log had the title. They may differ from those in [`Prepared`].
    pub edges: Vec<EdgeId>,
}

/// The end of the history, with every change that was in force before the call.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Head {
    pub place: Place,
    /// The fleet's edges by then.
    #[serde(default)]
    pub members: Members,
    /// See [`Stamp::began`].
    #[serde(default)]
    pub time: Option<u64>,
}

impl Head {
    /// The stamp of an edit whose command began with this.
    pub fn stamp(&self) -> Stamp {
        Stamp { began: self.time, ..Stamp::new(self.place) }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct LateCallOffs {
    pub releases: Vec<TimedRelease>,
}

/// A title's release, or a branch's move, that was set for a time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimedRelease {
    /// The branch, if it is a move.
    pub branch: Option<Name>,
    /// What players get by it.
    pub title: Name,
    /// When, in seconds since 1970.
    pub at: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RevokedCertificates {
    /// In PEM.
    pub lists: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Entries {
    pub sealed: Vec<Bytes>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Edited {
    pub has: bool,
}

/// A page of one edge's copy of the history.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct OwnCopy {
    /// The next entries, confirmed or not, or none at the end.
    pub sealed: Vec<Bytes>,
    /// The latest archive that the edge has heard of.
    pub archive: ArchiveId,
    /// Whether the copy counts toward most voters'.
    pub vouches: bool,
    /// The archive that its config names.
    #[serde(default)]
    pub place: Option<Location>,
    /// Where it was told to look instead.
    #[serde(default)]
    pub moved_to: Option<Location>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Offered {
    /// The last entry that the edge has, or has been offered.
    pub head: Place,
}

/// The edge's queue of uploads has moved.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Queued {
    pub may_send: bool,
    /// Whether it has the upload's basis, and so expects the shared bytes to be left out.
    #[serde(default)]
    pub has_basis: bool,
}

/// A title of the publisher's own that has some of a new one's bytes, which then need not be sent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Basis {
    /// Its name.
    pub title: Name,
    /// Those bytes.
    pub shared: tidecast_store::SharedBytes,
}

/// The time of day, as nearly as the edges' clocks agree on it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeOfDay {
    /// No edge releases a title before this has reached its time.
    pub earliest: SystemTime,
    /// The latest that it can be.
    pub latest: SystemTime,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Lockout {
    /// The first key epoch that locks the consoles out.
    pub epoch: u64,
    /// Whether the edit with the call's stamp is confirmed by now.
    #[serde(default)]
    pub is_confirmed: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Revocations {
    pub consoles: Vec<ConsoleId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Given {
    pub builds: Vec<Name>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Locked {
    /// The edges, a majority of which must give their locks.
    pub voters: Vec<EdgeId>,
}

/// The operator's choices for a title.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishOptions {
    /// The most channels that it may have.
    pub channels: Option<u32>,
    /// Seconds since 1970 before which consoles are told to come back. Without it, a title that
    /// is or was published keeps the time that it has.
    pub release_at: Option<u64>,
}

/// What a publisher says of a title that is a build's index or preview.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BuildIndex {
    /// The title's bytes, which the history keeps.
    pub bytes: Bytes,
    /// The parts that it names. Any others that a new build has are left over, and are withdrawn.
    pub parts: BTreeSet<Name>,
    /// Whether a build that is new or withdrawn is to wait for a branch.
    pub hold: bool,
    /// Whether the fleet is to refuse it if the build has been withdrawn.
    #[serde(default)]
    pub keeps_withdrawal: bool,
}
