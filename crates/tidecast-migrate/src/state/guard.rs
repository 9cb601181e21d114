//! Keeping an old command from undoing a newer one.
//!
//! An edit can reach the log long after its command has ended, as from an edge that was paused. So each edit
//! says how much of the log its command had seen, and the log notes when each thing was last edited.

use immutable_chunkmap::map::MapS;
use serde::Deserialize;
use tidecast_wire::ids::ConsoleId;

use super::command::{Edit, Seen};
use super::fact::Subject;

/// The index of the last edit of each title, console and token key, of the map, and of the hold.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(transparent)]
pub struct Guard(MapS<String, u64>);

// These words are stored.
pub const HOLD: &str = "the hold";

pub fn console(id: &ConsoleId) -> String {
    Subject::Console(id.clone()).to_string()
}

fn subjects(edit: &Edit) -> Vec<String> {
    let token_key = |key| Subject::TokenKey(key).to_string();
    match edit {
        Edit::Publish(name, _)
        | Edit::Reserve(name, ..)
        | Edit::Withdraw(name)
        | Edit::Reschedule(name, _) => vec![Subject::Title(name.clone()).to_string()],
        Edit::Revoke(consoles) => consoles.iter().map(console).collect(),
        Edit::Unrevoke(list) => {
            list.iter().map(|revocation| console(&revocation.console)).collect()
        }
        Edit::AddTokenKeys(keys) => keys.iter().map(|key| token_key(key.id())).collect(),
        Edit::RemoveTokenKey(key) => vec![token_key(*key)],
        Edit::SetNetwork(_) => vec![Subject::Network(None).to_string()],
        Edit::Restore(_) | Edit::Show(_) => Vec::new(),
        Edit::Resume => vec![HOLD.into()],
    }
}

impl Guard {
    /// Leaves out of a revocation of 0.3 the consoles that have been edited since.
    pub fn sift(&self, seen: Seen, edit: &mut Edit) {
        if let Edit::Revoke(consoles) = edit {
            consoles.retain(|id| !self.is_newer(&console(id), seen));
        }
    }

    /// Notes an edit as the one at `index`, unless something of it has been edited since `seen`.
    ///
    /// One that changes nothing is noted too. Withdrawing a withdrawn title must defeat an older publish.
    pub fn admit(&mut self, seen: Seen, edit: &Edit, index: u64) -> bool {
        let subjects = subjects(edit);
        if subjects.iter().any(|subject| self.is_newer(subject, seen)) {
            return false;
        }
        subjects.into_iter().for_each(|subject| self.note(subject, index));
        true
    }

    pub fn note(&mut self, subject: String, index: u64) {
        self.0.insert_cow(subject, index);
    }

    pub fn last_edit(&self, subject: &str) -> u64 {
        self.0.get(subject).copied().unwrap_or(0)
    }

    pub fn is_newer(&self, subject: &str, Seen(seen): Seen) -> bool {
        self.last_edit(subject) > seen
    }
}
