//! Keeping an old command from undoing a newer one.
//!
//! An edit can reach the leader long after its command has ended, as from an edge that was paused. So each edit
//! says how much of the history its command had seen, and the state notes when each thing was last edited.

use std::fmt;

use immutable_chunkmap::map::MapS;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::studio::StudioId;
use tidecast_wire::token::Fingerprint;

use super::edit::Edit;

/// A thing that edits can contend for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Title(Name),
    Branch(Name),
    Product(Name),
    Console(ConsoleId),
    TokenKey(Fingerprint),
    Network,
    Edge(EdgeId),
    Studio(StudioId),
    /// Only its grants are noted. Commands contend for the whole map.
    Relay(RelayKey),
}

impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Title(name) => write!(f, "the title {name}"),
            Self::Branch(name) => write!(f, "the branch {name}"),
            Self::Product(build) => write!(f, "the product of {build}"),
            Self::Console(id) => write!(f, "the console {id}"),
            Self::TokenKey(key) => write!(f, "the token key {key}"),
            Self::Network => f.write_str("the network map"),
            Self::Edge(id) => write!(f, "edge {id}"),
            Self::Studio(_) => f.write_str("a studio with these names"),
            Self::Relay(_) => f.write_str("a relay"),
        }
    }
}

pub fn subjects(edit: &Edit) -> Vec<Subject> {
    match edit {
        Edit::Publish(name, _) | Edit::Withdraw(name) | Edit::Reschedule(name, _) => {
            vec![Subject::Title(name.clone())]
        }
        Edit::Revoke(consoles) | Edit::Unrevoke(consoles) => {
            consoles.iter().cloned().map(Subject::Console).collect()
        }
        Edit::AddTokenKeys(keys) => keys.iter().map(|key| Subject::TokenKey(key.id())).collect(),
        Edit::RemoveTokenKey(key) => vec![Subject::TokenKey(*key)],
        Edit::SetBranch { name, releases, .. } => {
            let titles = releases.iter().map(|(title, _)| Subject::Title(title.clone()));
            std::iter::once(Subject::Branch(name.clone())).chain(titles).collect()
        }
        Edit::GiveProduct(builds, _) => builds.iter().cloned().map(Subject::Product).collect(),
        Edit::SetNetwork(_) | Edit::ChangeNetwork(_) => vec![Subject::Network],
        Edit::AddStudio { studio, in_place_of } => {
            in_place_of.iter().chain([&studio.id]).copied().map(Subject::Studio).collect()
        }
        Edit::AddEdge(edge) => vec![Subject::Edge(edge.peer.id)],
        Edit::SeedNetwork(_)
        | Edit::SeedTokenKeys(_)
        | Edit::RevokeCertificates(_)
        | Edit::MoveEdge(_)
        | Edit::RemoveEdge(_) => Vec::new(),
    }
}

/// The relays that an edit adds or alters. A whole map may do so to any.
fn relays_given(edit: &Edit) -> Vec<RelayKey> {
    match edit {
        Edit::SetNetwork(map) => map.relays().iter().map(|relay| relay.key).collect(),
        Edit::ChangeNetwork(change) => {
            change.relays().into_values().flatten().map(|relay| relay.key).collect()
        }
        _ => Vec::new(),
    }
}

/// The slots in which each subject was last edited.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Guard(MapS<Subject, LastEdits>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct LastEdits {
    pub any: u64,
    /// The last that would undo a ban of it. For a title, only a publish does.
    pub grant: u64,
    /// The last that gave a title a release time of its own, and so would undo an embargo.
    pub timed: u64,
}

// A checkpoint may have a million of these, so it leaves out their fields' names.
impl From<LastEdits> for [u64; 3] {
    fn from(LastEdits { any, grant, timed }: LastEdits) -> Self {
        [any, grant, timed]
    }
}

impl From<[u64; 3]> for LastEdits {
    fn from([any, grant, timed]: [u64; 3]) -> Self {
        Self { any, grant, timed }
    }
}

impl Guard {
    /// An edit that changes nothing is noted too: withdrawing a withdrawn title must defeat an older publish.
    /// One that is only reinstated comes with no catalogue from `before` it, and undoes nothing.
    pub fn note(&mut self, edit: &Edit, slot: u64, before: Option<&Catalogue>) {
        let relays = relays_given(edit).into_iter().map(Subject::Relay);
        for subject in subjects(edit).into_iter().chain(relays) {
            let (grants, times) = match (before, edit, &subject) {
                (None, ..) => (false, false),
                (Some(before), Edit::Publish(name, new), _) => (
                    !new.withdrawn,
                    before.titles.get(name).is_none_or(|old| old.release_at != new.release_at),
                ),
                (_, Edit::SetBranch { .. }, Subject::Title(_)) => (false, false),
                (_, _, Subject::Title(_)) => (false, !edit.is_ban()),
                _ => (!edit.is_ban(), false),
            };
            let last = self.0.get_or_default_cow(subject);
            let grant = if grants { slot } else { last.grant };
            *last = LastEdits { any: slot, grant, timed: if times { slot } else { last.timed } };
        }
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// The consoles that edits have named, in order from one on. Stored entries count on this having them all.
    pub fn consoles(&self, first: &ConsoleId) -> impl Iterator<Item = &ConsoleId> {
        self.0.range(Subject::Console(first.clone())..).map_while(|(subject, _)| match subject {
            Subject::Console(console) => Some(console),
            _ => None,
        })
    }

    pub fn last(&self, subject: &Subject) -> LastEdits {
        self.0.get(subject).copied().unwrap_or_default()
    }
}
