//! What an operator's record says of a change, in the form in which a log that has lost it takes it back.
//!
//! A *ban* keeps something from consoles, and is known by the mark of the command that made it. A *lift*
//! lets something out, and names the bans that it undid. So no fact depends on a clock or on an order.
//! Records and logs both store these types.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::token::{Fingerprint, TokenKey};

/// Stands for the mark of a ban that was made with none, as every ban was before 0.4.
pub const UNMARKED: u64 = 0;

/// One thing that a command did.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fact {
    /// A restore makes it again, unless a lift is known to have undone it.
    Ban(Subject, Ban),
    /// A restore leaves it to the operator, since a record that is lost may have reversed it.
    Lift(Lifted),
}

/// What a ban can be on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ban {
    /// The command's mark.
    pub mark: u64,
    /// For a release, its time in seconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub until: Option<u64>,
    /// Where its command began, if that was interrupted and may never have taken effect. See also [`Self::old`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<Place>,
}

/// A lift, and what is known of it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lifted {
    /// What it let out.
    pub lift: Lift,
    /// The marks of the bans that were on its subject.
    pub undoes: BTreeSet<u64>,
    /// Whether it is known to have taken effect after those. If not, it cancels none.
    pub is_sure: bool,
    /// Where its command began, if a restore knows that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub began: Option<Place>,
}

/// An entry, in any of a fleet's histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Its term, or 0 if that is not known.
    pub term: u64,
    /// Its index.
    pub index: u64,
}

/// A change that lets something out.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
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

/// What a command must know of a subject before it lifts its bans.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Standing {
    /// The bans that are in force. For a token key, every removal that there has been.
    pub bans: Vec<Ban>,
    /// Whether it is a revoked console or a withdrawn title.
    pub is_shut_out: bool,
    /// The index of its last edit.
    pub edited: u64,
    /// For a title that is not listed, the fact that binds its name to its bytes as firmly as the log does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub binding: Option<Box<Fact>>,
}

/// What a restore has left to the operator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Advice {
    /// A lost lift, which no known ban came after.
    Redo {
        /// The lift.
        lift: Lift,
        /// The time that a title to be published had, or that one to be rescheduled has now.
        release_at: Option<u64>,
    },
    /// A lost lift, of which it is not known whether it undid the bans that are in force.
    Check {
        /// The lift.
        lift: Lift,
        /// As for [`Self::Redo`].
        release_at: Option<u64>,
    },
    /// A record has a name for other bytes than the fleet has.
    Rebound {
        /// The name.
        name: Name,
        /// The record's object.
        was: ObjectId,
        /// The fleet's.
        is: ObjectId,
    },
    /// An edge that was removed is a member again.
    RemoveEdge(EdgeId),
}

impl Ban {
    /// The ban of the command that has this mark.
    pub fn new(mark: u64, until: Option<u64>) -> Self {
        Self { mark, until, began: None }
    }

    /// The ban in a file from before 0.4. A log that had it knew it as [`UNMARKED`], like any other of that time.
    pub fn old(mark: u64, until: Option<u64>) -> Self {
        Self { mark, until, began: Some(Place::default()) }
    }

    /// Its copy in the record of the command with this mark. A lift that names [`UNMARKED`] may have meant
    /// another old ban, so it must not cancel the copy.
    pub fn taken_over(self, mark: u64) -> Self {
        if self.mark == UNMARKED { Self::old(mark, self.until) } else { self }
    }

    /// Whether it is from before 0.4.
    pub fn is_old(&self) -> bool {
        self.mark == UNMARKED || self.began == Some(Place::default())
    }
}

impl Lifted {
    /// Whether it names a ban, may do so, or began after an interrupted one, which the log would then have refused.
    pub(super) fn may_follow(&self, ban: &Ban) -> bool {
        self.undoes.contains(&ban.mark)
            || match ban.is_old() {
                true => self.undoes.contains(&UNMARKED),
                false => ban.began.is_some() && ban.began <= self.began,
            }
    }
}

impl Fact {
    /// A command's own ban, of any subject but a release.
    pub fn ban(subject: Subject, mark: u64) -> Self {
        Self::Ban(subject, Ban::new(mark, None))
    }

    /// A lift of these bans.
    pub fn lift(lift: Lift, bans: &[Ban]) -> Self {
        Self::Lift(Lifted {
            lift,
            undoes: bans.iter().map(|ban| ban.mark).collect(),
            is_sure: true,
            began: None,
        })
    }

    /// What a command does to a release that is under `bans`. With no time of its own it passes those
    /// on, so that they outlast the loss of the records that they came from.
    pub fn release(name: &Name, time: Option<u64>, mark: u64, bans: &[Ban]) -> Vec<Self> {
        let ban = |ban| Self::Ban(Subject::Release(name.clone()), ban);
        match time {
            Some(time) => vec![
                Self::lift(Lift::Reschedule(name.clone(), time), bans),
                ban(Ban::new(mark, Some(time))),
            ],
            None => bans.iter().copied().map(ban).collect(),
        }
    }

    /// The same fact of a command that may not have taken effect.
    pub fn unsure(self) -> Self {
        match self {
            Self::Lift(lifted) => Self::Lift(Lifted { is_sure: false, ..lifted }),
            ban => ban,
        }
    }

    /// The same fact, of an intent with this mark that began at `began`.
    pub fn interrupted(self, mark: u64, began: Option<Place>) -> Self {
        match self {
            Self::Ban(subject, ban) if ban.mark == mark && !ban.is_old() => {
                Self::Ban(subject, Ban { began, ..ban })
            }
            other => other.unsure(),
        }
    }

    /// The same fact, of a confirmed command that began at `began`.
    pub fn confirmed(self, began: Option<Place>) -> Self {
        match self {
            Self::Lift(lifted) => Self::Lift(Lifted { began, ..lifted }),
            ban => ban,
        }
    }

    /// What it is about.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Ban(subject, _) => subject.clone(),
            Self::Lift(lifted) => lifted.lift.subject(),
        }
    }

    /// Where it belongs among those of one restore. Sure lifts go first, so that the bans which they undid
    /// are not made again, and so that a confirmed publish has its name.
    pub fn precedence(&self) -> impl Ord + use<> {
        match self {
            Self::Lift(lifted) => (0, !lifted.is_sure),
            Self::Ban(..) => (1, false),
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
