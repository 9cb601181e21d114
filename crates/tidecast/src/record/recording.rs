//! One command's part in the record, from its intents to their confirmation.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Result, anyhow};
use tidecast_edge::admin::{self, Ban, Client, Fact, Place, Stamp, Subject};
use tidecast_trust::write_private;

use super::{CONFIRMED, Change, Entry, INTENT, Record};
use crate::{FleetOption, membership, note, restore};

/// A command that changes the fleet.
pub struct Recording {
    pub client: Client,
    record: Record,
    seen: Option<Place>,
    /// The commands that were interrupted before this one began.
    interrupted: Vec<Entry>,
    /// What this one has changed, which settles what those were doing to the same things.
    changed: BTreeSet<Subject>,
}

/// One edit of a command.
pub struct Intent {
    pub mark: u64,
    undoes: BTreeSet<u64>,
    subjects: Vec<Subject>,
    file: Result<(PathBuf, File)>,
}

impl Recording {
    /// Begins a command with no word to the fleet. It must [`see`](Self::see) before it sends an edit.
    pub fn open(fleet: &FleetOption) -> Result<Self> {
        let (client, record) = (fleet.client()?, fleet.record());
        let interrupted = record.interrupted().unwrap_or_default();
        Ok(Self { client, record, seen: None, interrupted, changed: BTreeSet::new() })
    }

    /// Begins a command. It will undo nothing that comes after this, its first call.
    pub fn begin(fleet: &FleetOption) -> Result<Self> {
        let recording = Self::open(fleet)?;
        Ok(Self { seen: Some(recording.client.seen()?), ..recording })
    }

    /// The same for one that lets something out, which first makes good what the fleet has lost.
    pub fn begin_lifting(fleet: &FleetOption) -> Result<Self> {
        let recording = Self::begin(fleet)?;
        let has_other_edges = membership::follow_edges(fleet, &recording.client);
        match restore::before_change(fleet, &recording.client)? || has_other_edges {
            true => Self::begin(fleet),
            false => Ok(recording),
        }
    }

    /// Notes what the command has seen, in the intents that it has written too.
    pub fn see(&mut self, seen: Place, intents: &mut [Intent]) {
        self.seen = Some(seen);
        for Intent { mark, file, .. } in intents {
            let renamed = self.record.path(*mark, self.seen, INTENT);
            if let Ok((path, _)) = file
                && fs::rename(&path, &renamed).is_ok()
            {
                *path = renamed;
            }
        }
    }

    /// The bans on each of these.
    pub fn bans<const N: usize>(&self, subjects: [Subject; N]) -> Result<[Vec<Ban>; N]> {
        let bans = Vec::from_iter(self.client.standings(&subjects)?.into_iter().map(|it| it.bans));
        bans.try_into().map_err(|_| anyhow!("the fleet's answer is incomplete"))
    }

    /// What the interrupted commands were doing.
    pub fn interrupted_facts(&self) -> impl Iterator<Item = Fact> {
        self.interrupted.iter().flat_map(Entry::read).flatten()
    }

    /// Makes a command's only edit, whose `facts` follow from its mark, and ends the command.
    pub fn make<T>(
        mut self,
        facts: impl FnOnce(u64) -> Vec<Fact>,
        call: impl FnOnce(&Client) -> Result<T, admin::Error>,
    ) -> Result<T, admin::Error> {
        let intent = self.intend(facts);
        let outcome = call(&self.client_for(&intent));
        self.conclude(intent, outcome.as_ref().err());
        self.end();
        outcome
    }

    pub fn intend(&self, facts: impl FnOnce(u64) -> Vec<Fact>) -> Intent {
        let mut intent = Intent::undoing(&[]);
        let facts = facts(intent.mark);
        self.write(&mut intent, facts);
        intent
    }

    /// A failure is only reported if the change is made, as it is from a read-only folder.
    pub fn write(&self, intent: &mut Intent, facts: Vec<Fact>) {
        for fact in &facts {
            if let Fact::Lift(lifted) = fact {
                intent.undoes.extend(&lifted.undoes);
            }
        }
        let own = facts.iter().filter(|fact| !is_passed_on(fact, intent.mark));
        intent.subjects = own.map(Fact::subject).collect();
        let path = self.record.path(intent.mark, self.seen, INTENT);
        intent.file = self.record.create(path, &Change::Facts(facts));
    }

    pub fn client_for(&self, intent: &Intent) -> Client {
        let (seen, undoes) = (self.seen.unwrap_or_default(), intent.undoes.clone());
        self.client.stamped(Stamp { mark: Some(intent.mark), undoes, ..seen.into() })
    }

    /// Confirms an intent, removes it, or leaves it if nobody knows whether it will take effect.
    pub fn conclude(&mut self, intent: Intent, failure: Option<&admin::Error>) {
        let is_made = match failure {
            None => true,
            Some(_) if intent.subjects.is_empty() => false,
            Some(admin::Error::NoQuorum { .. }) => return,
            Some(admin::Error::Unreachable(_)) => false,
            // A step after the edit may have failed.
            Some(_) => match self.client.unmarked(&[intent.mark]) {
                Ok(lacking) => lacking.is_empty(),
                Err(admin::Error::Refused(_) | admin::Error::Incompatible(_)) => false,
                Err(_) => return,
            },
        };
        if !is_made {
            return intent.discard();
        }
        self.changed.extend(intent.subjects);
        let confirmed = intent.file.and_then(|(path, _lock)| {
            if failure.is_some() {
                self.record.confirm_what_stands(&path, intent.mark, &self.client)?;
                return Ok(fs::remove_file(path)?);
            }
            fs::rename(&path, path.with_extension(CONFIRMED))?;
            Ok(self.record.sync()?)
        });
        if let Err(error) = confirmed {
            let folder = self.record.folder.display();
            note!("Warning: the change is made, but it can't be recorded in {folder}: {error:#}");
        }
    }

    /// Looks for lost changes, and takes out of the older intents what this command has settled.
    pub fn end(self) {
        if self.changed.is_empty() || !self.record.warn_if_lost(&self.client) {
            return;
        }
        for intent in &self.interrupted {
            let Ok(mut facts) = intent.read() else { continue };
            let count = facts.len();
            facts.retain(|fact| match fact.subject() {
                // A map has its say on every relay.
                Subject::Network(_) => !self.changed.contains(&Subject::Network(None)),
                subject => !self.changed.contains(&subject),
            });
            if facts.iter().all(|fact| is_passed_on(fact, intent.mark)) && facts.len() < count {
                intent.discard();
            } else if facts.len() < count {
                write_private(&intent.path, &Change::Facts(facts).to_text()).ok();
            }
        }
    }
}

/// Whether it is another command's release time, which a publish with no time of its own keeps.
fn is_passed_on(fact: &Fact, mark: u64) -> bool {
    matches!(fact, Fact::Ban(Subject::Release(_), ban) if ban.mark != mark)
}

impl Intent {
    /// One that is not written yet, and that may lift these bans.
    pub fn undoing(bans: &[Ban]) -> Self {
        let (undoes, file) =
            (bans.iter().map(|ban| ban.mark).collect(), Err(anyhow!("it has no intent")));
        Self { mark: rand::random(), undoes, subjects: Vec::new(), file }
    }

    /// For an edit that was refused, or never sent. If a power cut brought it back, a restore would make its bans.
    pub fn discard(self) {
        if let Ok((path, _lock)) = self.file {
            fs::remove_file(&path).ok();
            File::open(path.with_file_name("")).and_then(|folder| folder.sync_all()).ok();
        }
    }
}
