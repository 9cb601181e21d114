//! Keeping an old command from undoing a newer one.
//!
//! An edit can reach the log long after its command has ended, as from an edge that was paused. So each edit
//! says how much of the log its command had seen, and the log notes when each thing was last edited.

use immutable_chunkmap::map::MapS;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::ConsoleId;

use super::command::{Edit, Seen};

/// The index of the last edit of each title, console and token key, of the map, and of the hold.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Guard(MapS<String, u64>);

// These words are stored, and are also shown to the operator.
pub const HOLD: &str = "the hold";

pub fn console(id: &ConsoleId) -> String {
    format!("the console {id}")
}

fn subjects(edit: &Edit) -> Vec<String> {
    let token_key = |key| format!("the token key {key}");
    match edit {
        Edit::Publish(name, _)
        | Edit::Reserve(name, ..)
        | Edit::Withdraw(name)
        | Edit::Reschedule(name, _) => vec![format!("the title {name}")],
        Edit::Revoke(consoles) => consoles.iter().map(console).collect(),
        Edit::Unrevoke(list) => {
            list.iter().map(|revocation| console(&revocation.console)).collect()
        }
        Edit::AddTokenKeys(keys) => keys.iter().map(|key| token_key(key.id())).collect(),
        Edit::RemoveTokenKey(key) => vec![token_key(*key)],
        Edit::SetNetwork(_) => vec!["the network map".into()],
        Edit::Resume => vec![HOLD.into()],
    }
}

impl Guard {
    /// Leaves out of a revocation the consoles that have been edited since, as the rest must still be
    /// locked out. Any other edit stands or falls as a whole.
    pub fn sift(&self, seen: Seen, edit: &mut Edit) {
        if let Edit::Revoke(consoles) = edit {
            consoles.retain(|id| !self.is_newer(&console(id), seen));
        }
    }

    /// Notes an edit as the one at `index`, or names something of it that has been edited since `seen`.
    ///
    /// One that changes nothing is noted too. Withdrawing a withdrawn title must defeat an older publish.
    pub fn admit(&mut self, seen: Seen, edit: &Edit, index: u64) -> Result<(), String> {
        let subjects = subjects(edit);
        if let Some(newer) = subjects.iter().find(|subject| self.is_newer(subject, seen)) {
            return Err(newer.clone());
        }
        subjects.into_iter().for_each(|subject| self.note(subject, index));
        Ok(())
    }

    pub fn note(&mut self, subject: String, index: u64) {
        self.0.insert_cow(subject, index);
    }

    fn is_newer(&self, subject: &str, Seen(seen): Seen) -> bool {
        self.0.get(subject).is_some_and(|index| *index > seen)
    }
}
