//! What an operator's record says of a change, in the form in which a log that has lost it takes it back.
//!
//! A *ban* keeps something from consoles, and is known by the mark of the command that made it. A *lift*
//! lets something out, and names the bans that it undid. So no fact depends on a clock or on an order.
//! Records and logs both store these types.

use std::collections::BTreeSet;
use std::fmt;

use serde::Deserialize;
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::token::{Fingerprint, TokenKey};

/// Stands for the mark of a ban that was made with none, as every ban was before 0.4.
pub const UNMARKED: u64 = 0;

/// One thing that a command did.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// A restore makes it again, unless a lift is known to have undone it.
    Ban(Subject, Ban),
    /// A restore leaves it to the operator, since a record that is lost may have reversed it.
    Lift(Lifted),
}

/// What a ban can be on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// It is revoked.
    Console(ConsoleId),
    /// It is withdrawn.
    Title(Name),
    /// The title is not released before [`Ban::until`].
    Release(Name),
    /// It is removed.
    TokenKey(Fingerprint),
    /// The map loses this relay. Without one, it loses them all, and this is the subject of [`Lift::SetNetwork`].
    Network(Option<RelayKey>),
    /// It is removed.
    Edge(EdgeId),
}

/// One command's ban on a subject.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Ban {
    /// The command's mark.
    pub mark: u64,
    /// For a release, its time in seconds since 1970.
    #[serde(default)]
    pub until: Option<u64>,
}

/// A lift, and what is known of it.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Lifted {
    /// What it let out.
    pub lift: Lift,
    /// The marks of the bans that were on its subject.
    pub undoes: BTreeSet<u64>,
    /// Whether it is known to have taken effect after those. If not, it cancels none.
    pub is_sure: bool,
    /// Where its command began, if a restore knows that.
    #[serde(default)]
    pub began: Option<Place>,
}

/// An entry, in any of a fleet's histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Place {
    /// Its term, or 0 if that is not known.
    pub term: u64,
    /// Its index.
    pub index: u64,
}

/// A change that lets something out.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lift {
    /// A console is let back in.
    Unrevoke(ConsoleId),
    /// A title is listed. A restore binds the name to the object, and to blocks of this power of two,
    /// in which consoles have their progress. Records from before 0.4 lack that.
    Publish(Name, ObjectId, Option<u8>),
    /// A title's earlier release times give way to this one, which is a ban of its own.
    Reschedule(Name, u64),
    /// A token key is trusted. Records from before 0.4 have only its fingerprint.
    AddTokenKey(Fingerprint, Option<Box<TokenKey>>),
    /// The map is replaced.
    SetNetwork,
}

impl Ban {
    /// The ban of the command that has this mark.
    pub fn new(mark: u64, until: Option<u64>) -> Self {
        Self { mark, until }
    }
}

impl Fact {
    /// What it is about.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Ban(subject, _) => subject.clone(),
            Self::Lift(lifted) => lifted.lift.subject(),
        }
    }
}

impl Lift {
    /// What it lifts the bans of.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Unrevoke(console) => Subject::Console(console.clone()),
            Self::Publish(name, ..) => Subject::Title(name.clone()),
            Self::Reschedule(name, _) => Subject::Release(name.clone()),
            Self::AddTokenKey(key, _) => Subject::TokenKey(*key),
            Self::SetNetwork => Subject::Network(None),
        }
    }
}

/// These words are stored by the guard, and are also shown to the operator.
impl fmt::Display for Subject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Console(id) => write!(f, "the console {id}"),
            Self::Title(name) | Self::Release(name) => write!(f, "the title {name}"),
            Self::TokenKey(key) => write!(f, "the token key {key}"),
            Self::Network(_) => f.write_str("the network map"),
            Self::Edge(id) => write!(f, "edge {id}"),
        }
    }
}
