//! What a file of the record holds.

use std::collections::BTreeSet;

use anyhow::{Error, Result};
use serde::{Deserialize, Serialize};
use tidecast_edge::admin::{Ban, Fact, Lift, Subject, UNMARKED};
use tidecast_wire::ids::{ConsoleId, Name};
use tidecast_wire::relay::RelayKey;
use tidecast_wire::token::{Fingerprint, TokenKey};

/// A change to the fleet.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Facts(Vec<Fact>),
    /// Both admins' folders have this, so that each can tell a new fleet before it has changed anything.
    AdminAdded(String),
    /// What the fleet trusted at a takeover, since the log does not know what was dropped or narrowed before 0.4.
    /// Each relay has its title prefix.
    Trusted {
        relays: Vec<(RelayKey, Option<Name>)>,
        keys: Vec<TokenKey>,
    },

    // Only the records of 0.2 and 0.3 hold the rest.
    Revoked(Vec<ConsoleId>),
    Unrevoked(Vec<ConsoleId>),
    /// A title that was published or rescheduled, as it then was.
    Listed {
        name: Name,
        object: String,
        release_at: Option<u64>,
    },
    Withdrawn(Name),
    TokenKeysAdded(Vec<Fingerprint>),
    TokenKeyRemoved(Fingerprint),
    NetworkSet,
}

/// Keeps quiet about the lifts in old files that a later file seems to have reversed. `facts` are in the order
/// of the files' names. That order can be wrong, so it decides only what is advised, and never a ban.
pub fn quieten_old_lifts(facts: &mut [Fact]) {
    let mut touched_later = BTreeSet::new();
    for fact in facts.iter_mut().rev() {
        let subject = fact.subject();
        match fact {
            // A release time is the ban of its own reschedule.
            Fact::Ban(Subject::Release(_), _) => {}
            Fact::Ban(_, ban) if ban.is_old() => _ = touched_later.insert(subject),
            Fact::Lift(lifted) if !lifted.is_sure && !touched_later.insert(subject) => {
                lifted.undoes.remove(&UNMARKED);
            }
            _ => {}
        }
    }
}

impl Change {
    pub(super) fn to_text(&self) -> String {
        serde_json::to_string(self).expect("a change always encodes") + "\n"
    }

    /// Nothing says which bans an old record's lift came after, so it cancels none.
    pub(super) fn parse(text: &str, mark: u64) -> Result<Vec<Fact>> {
        let any = [Ban::new(UNMARKED, None)];
        let ban = |subject| Fact::Ban(subject, Ban::old(mark, None));
        let lift = |lift| Fact::lift(lift, &any).unsure();
        Ok(match serde_json::from_str(text)? {
            Self::Facts(facts) => facts,
            Self::AdminAdded(_) | Self::Trusted { .. } => Vec::new(),
            Self::Revoked(list) => list.into_iter().map(Subject::Console).map(ban).collect(),
            Self::Unrevoked(list) => list.into_iter().map(Lift::Unrevoke).map(lift).collect(),
            Self::Listed { name, object, release_at } => {
                let object = object.parse().map_err(Error::msg)?;
                let mut facts = vec![lift(Lift::Publish(name.clone(), object, None))];
                if let Some(time) = release_at {
                    facts.push(lift(Lift::Reschedule(name.clone(), time)));
                    facts.push(Fact::Ban(Subject::Release(name), Ban::old(mark, release_at)));
                }
                facts
            }
            Self::Withdrawn(name) => vec![ban(Subject::Title(name))],
            Self::TokenKeysAdded(keys) => {
                keys.into_iter().map(|key| lift(Lift::AddTokenKey(key, None))).collect()
            }
            Self::TokenKeyRemoved(key) => vec![ban(Subject::TokenKey(key))],
            // It does not say which relays the map dropped.
            Self::NetworkSet => vec![ban(Subject::Network(None)), lift(Lift::SetNetwork)],
        })
    }
}
