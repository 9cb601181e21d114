//! The operator's record of changes, which outlasts the fleet's disks.
//!
//! Each change is a file in the folder `changes`, with a random mark in its name. The fleet's log takes the
//! mark in the same entry as the change, so a log that lacks the mark of a confirmed change has lost it.
//! No ban depends on the order of the files, as the times in their names may be wrong.
//!
//! A change is first written down as an intent, which is locked while its command runs. An intent that is
//! left behind is from a command that was interrupted, and may have taken effect.

mod admins;
mod change;
mod draft;
mod recording;
mod takeover;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use jiff::Timestamp;
use tidecast_edge::admin::{Ban, Client, Fact, Lift, Lifted, Place, Standing, Subject, UNMARKED};
use tidecast_trust::read_text;
use tidecast_wire::ids::ConsoleId;

pub use self::admins::{Admins, is_named_admin};
pub use self::change::{Change, quieten_old_lifts};
pub use self::recording::{Intent, Recording};
use crate::note;

const FOLDER: &str = "changes";
const CONFIRMED: &str = "json";
const INTENT: &str = "intent";

pub struct Record {
    folder: PathBuf,
}

/// A file of the record, unread. Its name is `TIME-MARK` or `TIME-TERM-SEEN-MARK`.
#[derive(Clone)]
pub struct Entry {
    path: PathBuf,
    pub mark: u64,
    /// What its command had seen of the log, if it got that far.
    pub seen: Option<Place>,
}

impl Record {
    pub fn of(fleet: &Path) -> Self {
        Self { folder: fleet.join(FOLDER) }
    }

    /// Records, here and in `others`, a change that was made with no mark.
    pub fn add(&self, others: &[Self], client: &Client, change: &Change) -> Result<()> {
        let mark = rand::random();
        // The mark goes first, or another command could take the change for a lost one.
        client.mark(&[mark])?;
        let write = |it: &Self| it.create(it.path(mark, None, CONFIRMED), change).map(drop);
        // One that is read-only must not keep it from the others.
        let outcomes = Vec::from_iter([self].into_iter().chain(others).map(write));
        outcomes.into_iter().collect()
    }

    /// Takes a copy of a change in another record.
    pub fn copy(&self, entry: &Entry) -> Result<()> {
        let name = entry.path.file_name().expect("an entry is a file");
        let change = serde_json::from_str(&read_text(&entry.path)?)?;
        self.create(self.folder.join(name), &change).map(drop)
    }

    /// The confirmed changes that the fleet's log lacks. If there are any, this holds the fleet.
    ///
    /// It also confirms each interrupted command that has taken effect. Its intent stays, as nobody was told.
    pub fn hold_if_lost(&self, client: &Client) -> Result<Vec<Entry>> {
        let marks = |entries: &[Entry]| Vec::from_iter(entries.iter().map(|entry| entry.mark));
        let (mut lost, interrupted) = (self.entries(CONFIRMED)?, self.interrupted()?);
        let lacking = client.unmarked(&[marks(&lost), marks(&interrupted)].concat())?;
        let lacking = BTreeSet::from_iter(lacking);
        lost.retain(|entry| lacking.contains(&entry.mark));
        client.hold_unless_marked(&marks(&lost))?;
        for intent in interrupted.iter().filter(|it| !lacking.contains(&it.mark) && !it.is_made()) {
            // If this fails, it is still an intent.
            self.confirm_what_stands(&intent.path, intent.mark, client).ok();
        }
        Ok(lost)
    }

    /// The same, for a command whose own work is done. Returns whether nothing is lost.
    pub fn warn_if_lost(&self, client: &Client) -> bool {
        match self.hold_if_lost(client) {
            Ok(lost) if lost.is_empty() => return true,
            Ok(_) => note!(
                "Warning: the fleet has lost changes that this folder records, so it serves no console \
                 until `tidecast restore`"
            ),
            Err(error) => note!("Warning: can't look for lost changes: {error:#}"),
        }
        false
    }

    /// The intents of the commands that ended without learning whether they took effect.
    pub fn interrupted(&self) -> Result<Vec<Entry>> {
        draft::settle_abandoned(&self.folder);
        let mut intents = self.entries(INTENT)?;
        // A command renames or removes its intent before it lets go of the lock.
        intents.retain(|Entry { path, .. }| {
            File::open(path).is_ok_and(|file| file.try_lock_shared().is_ok()) && path.exists()
        });
        Ok(intents)
    }

    /// Whether it has let any of these consoles, which are in order, back in since the log ended at `place`.
    pub fn lets_in_after(&self, place: Place, consoles: &[ConsoleId]) -> bool {
        let entries = self.entries(CONFIRMED).unwrap_or_default();
        let later = entries.iter().filter(|entry| entry.seen >= Some(place));
        later.flat_map(Entry::read).flatten().any(|fact| match fact {
            Fact::Lift(Lifted { lift: Lift::Unrevoke(id), .. }) => {
                consoles.binary_search(&id).is_ok()
            }
            _ => false,
        })
    }

    /// Confirms a copy of an intent whose mark is in the log. A revocation takes its mark even if it leaves out
    /// consoles that were let back in after it began, so only those that are revoked now are kept.
    fn confirm_what_stands(&self, intent: &Path, mark: u64, client: &Client) -> Result<()> {
        let facts = Change::parse(&read_text(intent)?, mark)?;
        let is_revocation = |fact: &Fact| matches!(fact, Fact::Ban(Subject::Console(_), _));
        let (revocations, mut facts): (Vec<_>, Vec<_>) = facts.into_iter().partition(is_revocation);
        let standings = client.standings(&Vec::from_iter(revocations.iter().map(Fact::subject)))?;
        let revoked = revocations.into_iter().zip(standings).filter(|(_, it)| it.is_shut_out);
        facts.extend(revoked.map(|(fact, _)| fact));
        self.create(intent.with_extension(CONFIRMED), &Change::Facts(facts)).map(drop)
    }

    fn entries(&self, kind: &str) -> Result<Vec<Entry>> {
        let files = match fs::read_dir(&self.folder) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            files => files.and_then(Iterator::collect::<io::Result<Vec<_>>>),
        };
        let files = files.with_context(|| format!("can't read {}", self.folder.display()))?;
        let entry = |file: fs::DirEntry| {
            let name = file.file_name();
            let (start, mark) =
                name.to_str()?.strip_suffix(kind)?.strip_suffix('.')?.rsplit_once('-')?;
            let mut numbers = start.split('-').skip(1).map_while(|number| number.parse().ok());
            let seen = numbers.next().zip(numbers.next());
            let seen = seen.map(|(term, index)| Place { term, index });
            Some(Entry { path: file.path(), mark: u64::from_str_radix(mark, 16).ok()?, seen })
        };
        let mut entries = Vec::from_iter(files.into_iter().filter_map(entry));
        entries.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(entries)
    }

    fn path(&self, mark: u64, seen: Option<Place>, kind: &str) -> PathBuf {
        let time = Timestamp::now().strftime("%Y%m%dT%H%M%S%.6fZ");
        let seen = seen.map(|it| format!("-{}-{}", it.term, it.index)).unwrap_or_default();
        self.folder.join(format!("{time}{seen}-{mark:016x}.{kind}"))
    }

    fn create(&self, path: PathBuf, change: &Change) -> Result<(PathBuf, File)> {
        fs::create_dir_all(&self.folder)?;
        let file = draft::create(&path, change)?;
        self.sync()?;
        Ok((path, file))
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }
}

impl Entry {
    pub fn read(&self) -> Result<Vec<Fact>> {
        Change::parse(&read_text(&self.path)?, self.mark)
            .with_context(|| format!("{} is not a recorded change", self.path.display()))
    }

    /// The same for a change that the fleet has lost, whose bans may depend on what the fleet has now.
    pub fn read_lost(&self, client: &Client) -> Result<Vec<Fact>> {
        let mut facts = self.read()?;
        if facts.is_empty()
            && let Change::Trusted { relays, keys } = serde_json::from_str(&read_text(&self.path)?)?
        {
            for relay in client
                .network()?
                .relays()
                .iter()
                .filter(|it| !relays.contains(&(it.key, it.title_prefix.clone())))
            {
                facts.push(Fact::ban(Subject::Network(Some(relay.key)), self.mark));
                facts.push(Fact::lift(Lift::SetNetwork, &[]));
            }
            for (id, _) in client.token_keys()?.into_iter().filter(|(_, key)| !keys.contains(key)) {
                // One that another admin has added since the loss is newer than the takeover.
                let is_older = |it: &Standing| {
                    it.edited == 0
                        || it.bans.iter().all(Ban::is_old) && keys.iter().any(|key| key.id() == id)
                };
                if client.standings(&[Subject::TokenKey(id)])?.iter().all(is_older) {
                    facts.push(Fact::ban(Subject::TokenKey(id), UNMARKED));
                }
            }
        }
        Ok(facts)
    }

    /// Whether an intent is known to have taken effect.
    pub fn is_made(&self) -> bool {
        self.path.with_extension(CONFIRMED).exists()
    }

    /// If this fails, the entry is only dealt with once more.
    pub fn discard(&self) {
        fs::remove_file(&self.path).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_intent_of_a_command_that_has_ended_counts_as_interrupted() {
        let folder = tempfile::tempdir().unwrap();
        let record = Record::of(folder.path());
        let seen = Some(Place { term: 2, index: 9 });
        let intend = |mark| {
            record.create(record.path(mark, seen, INTENT), &Change::Facts(Vec::new())).unwrap()
        };
        std::thread::scope(|scope| {
            let commands = scope.spawn(|| {
                for (path, _lock) in (0..100).map(intend) {
                    fs::rename(&path, path.with_extension(CONFIRMED)).unwrap();
                }
            });
            while !commands.is_finished() {
                assert!(record.interrupted().unwrap().is_empty());
            }
        });
        drop(intend(100));
        let found =
            Vec::from_iter(record.interrupted().unwrap().iter().map(|it| (it.mark, it.seen)));
        assert_eq!(found, [(100, seen)]);
    }

    #[test]
    fn so_does_a_whole_intent_that_a_killed_command_had_not_yet_named() {
        let folder = tempfile::tempdir().unwrap();
        let record = Record::of(folder.path());
        fs::create_dir(&record.folder).unwrap();
        let whole = Change::Facts(Vec::new()).to_text();
        for (mark, text) in [(1, &whole[..]), (2, &whole[..5])] {
            fs::write(record.path(mark, None, "intent.7.draft"), text).unwrap();
        }
        assert!(matches!(record.interrupted().unwrap()[..], [Entry { mark: 1, .. }]));
        assert_eq!(fs::read_dir(&record.folder).unwrap().count(), 1);
    }

    #[test]
    fn a_log_is_too_old_only_for_the_consoles_whose_undo_it_lacks() {
        let folder = tempfile::tempdir().unwrap();
        let (record, at) = (Record::of(folder.path()), |index| Place { term: 1, index });
        let consoles: [ConsoleId; 2] = ["cheat", "thief"].map(|id| id.parse().unwrap());
        let undo = Change::Facts(vec![Fact::lift(Lift::Unrevoke(consoles[0].clone()), &[])]);
        record.create(record.path(7, Some(at(9)), CONFIRMED), &undo).unwrap();
        assert!(record.lets_in_after(at(9), &consoles));
        assert!(!record.lets_in_after(at(10), &consoles));
        assert!(!record.lets_in_after(at(9), &consoles[1..]));
    }
}
