//! What the chain's entries hold.
//!
//! Every edge must reach the same state, so an unknown field or variant is never skipped. Never rename one, or
//! change what it does: stored entries are applied again. A new one needs a [`Format`].

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use immutable_chunkmap::set::SetS;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::FleetTime;
use tidecast_wire::token::TokenKeys;

use super::edit::Edit;
use super::lists::RestOfList;
use super::memory::SpareMemory;
use super::roster::{Members, Voters};
use super::since::Since;
use crate::error::Rejection;
use crate::format::Format;

/// One entry of one history. Since each entry holds the hash of the one before, it stands for all before it too.
///
/// The default is the place before entry 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The entry's number, from 1.
    pub slot: u64,
    /// The BLAKE3 hash of its sealed bytes.
    pub hash: [u8; 32],
}

impl Place {
    pub(crate) fn of(slot: u64, sealed: &[u8]) -> Self {
        Self { slot, hash: blake3::hash(sealed).into() }
    }
}

impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.slot, hex::encode(&self.hash[..4]))
    }
}

/// An entry's name in the archive.
pub fn entry_name(slot: u64) -> String {
    format!("log/{slot:020}")
}

/// The hash by which a title names an index that an appendix keeps.
pub(super) fn object_of(index: &[u8]) -> ObjectId {
    ObjectId(blake3::hash(index).into())
}

/// What a command knew when it sent an edit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The edit fails if it would undo one that came after this.
    pub seen: Place,
    /// A random number. The fleet decides once for each, so a command that asks again must repeat it.
    pub id: u64,
    /// When the command began, by the edges' clocks, in milliseconds since 1970. For an orphan, when it was made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<u64>,
}

impl Stamp {
    /// The stamp of a new edit.
    pub fn new(seen: Place) -> Self {
        Self { seen, id: rand::random(), began: None }
    }

    /// That of another edit of the same command.
    #[must_use]
    pub fn another(self) -> Self {
        Self { id: rand::random(), ..self }
    }
}

/// The ID of the verdict that follows this one's in one command. It is hashed, since an orphan has the next number.
pub(crate) fn next_id(id: u64) -> u64 {
    let hash = blake3::hash(&id.to_le_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"))
}

/// Tells an archive from those that it replaced. An edge refuses any below the highest that it has heard of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ArchiveId {
    /// It is higher than that of any archive before it.
    pub generation: u32,
    /// Orders two that were seeded at once.
    pub random: u32,
}

impl ArchiveId {
    /// An ID for the archive that replaces this one. It follows the clock, to outrank any that only an absent voter
    /// knows of.
    pub fn next(self) -> Self {
        let seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().min(3 << 30) as u32;
        Self { generation: self.generation.saturating_add(1).max(seconds), random: rand::random() }
    }
}

/// A random number that an edge draws each time that it enters a group. It casts votes only under that number,
/// and keeps both in memory, so no vote can be forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u64);

#[derive(Debug, Serialize, Deserialize)]
pub struct Entry {
    pub previous: [u8; 32],
    pub body: Body,
}

/// What may follow an [`Entry`] under the same seal. It changes no confirmed catalogue, so a build that does not know it skips it.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Appendix {
    /// Builds' indexes and previews, which nobody could make again once the edges' copies are gone.
    pub indexes: Vec<Bytes>,
    /// What is left of the lists of which the entry has parts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lists: Vec<RestOfList>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeats: Option<Repeats>,
    /// Edges whose limits on memory have changed.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub limits: Vec<(EdgeId, Option<SpareMemory>)>,
    /// Why edits found no room, by their stamps' IDs. Only version 0.6 wrote these, with another refusal as the verdict.
    #[serde(skip_serializing)]
    pub shortages: Vec<(u64, String)>,
    /// The [embargo](Edit::embargo) of each edit that was refused for want of its title, by its stamp's ID.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub missed: BTreeMap<u64, u64>,
    /// The time of day when it was made, in milliseconds since 1970, if the edges' clocks agreed on it.
    /// Version 0.6 gave this only for a `Start`.
    #[serde(rename = "started_at", skip_serializing_if = "Option::is_none")]
    pub made_at: Option<u64>,
    /// The fleet's time then. A leader that had lost it gives the time from which it would resume.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fleet_time: Option<FleetTime>,
    /// When the oldest of its grants' commands began.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub granted: Option<Since>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub in_force: InForce,
    /// The time of day when each orphan that it decides was first made, by its stamp's ID.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub first_made: BTreeMap<u64, u64>,
}

/// The builds that edges served on each branch from which an entry drops any, when that entry was decided.
///
/// Once the archive has taken more, nothing else tells those from builds whose moves were taken back unseen.
pub type InForce = BTreeMap<Name, Vec<Name>>;

/// Consoles that an entry's edits named, and left revoked or not as they were.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Repeats {
    pub first: ConsoleId,
    /// A bit for each console that earlier verdicts have named, in order from `first`. The lowest bit comes first.
    pub bits: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    Genesis(Genesis),
    Start(Start),
    /// What the leader decided of edits, by their stamps' IDs.
    Verdicts(Vec<(u64, Verdict)>),
    /// Gives the present group every epoch number up to this one.
    Reserve(u64),
    Voters(Voters),
    Joined(EdgeId),
    /// Raises the history's format.
    Format(Format),
}

/// Entry 1: what a fleet starts with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Genesis {
    /// The format of the history, which is the newest by default.
    #[serde(default, skip_serializing_if = "Format::is_first")]
    pub format: Format,
    /// See [`Members::first`].
    pub members: Members,
    /// Its titles, numbered from 0.
    pub titles: BTreeMap<Name, Arc<Title>>,
    /// The consoles that are revoked.
    pub revoked: SetS<ConsoleId>,
    /// The map. Without one, the first leader's config gives it.
    pub network: Option<Arc<NetworkMap>>,
    /// The token keys, likewise.
    pub token_keys: Option<Arc<TokenKeys>>,
    /// Lists of revoked certificates, in PEM.
    pub revoked_certificates: BTreeSet<String>,
    /// No epoch number up to this one will be used.
    pub highest_epoch: u64,
}

impl Default for Genesis {
    fn default() -> Self {
        Self {
            format: Format::NEWEST,
            members: Members::default(),
            titles: BTreeMap::new(),
            revoked: SetS::new(),
            network: None,
            token_keys: None,
            revoked_certificates: BTreeSet::new(),
            highest_epoch: 0,
        }
    }
}

/// The start of a group, which ends the one before it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Start {
    /// The archive in which it won its slot.
    pub archive: ArchiveId,
    /// The first leader.
    pub founder: Option<EdgeId>,
    /// The voters that left their last group for this one.
    pub pledged: BTreeMap<EdgeId, Incarnation>,
    /// The same as before, unless the operator has said that some are off.
    pub voters: Voters,
    pub first_epoch: u64,
    pub last_epoch: u64,
    /// Whether an edge may still be serving for an earlier group.
    pub has_stragglers: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// The edit as it was made. A title has its final number and release time.
    Made(Edit),
    /// A restriction or a publish from an entry that lost its slot. Neither overtakes a ban that is still on its way.
    Reinstated(Edit),
    /// It is kept so that a late copy of the edit can't succeed after its command has reported the refusal.
    Refused(Rejection),
}

impl Verdict {
    /// A refusal as a history of this format can hold it.
    pub fn refusal(rejection: Rejection, format: Format) -> Self {
        match rejection.format() > format {
            true => Self::Refused(Rejection::InWords(rejection.to_string())),
            false => Self::Refused(rejection),
        }
    }

    pub fn restriction(&self) -> Option<Edit> {
        match self {
            Self::Made(edit) | Self::Reinstated(edit) => edit.restriction(),
            Self::Refused(_) => None,
        }
    }
}
