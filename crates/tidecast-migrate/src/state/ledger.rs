//! The bans that are in force, by their marks, and the lifts that the log has lost.
//!
//! Only a command that names every ban on a subject can lift them. A restore only adds bans, so neither the
//! order of the records, nor a repeat, nor an interruption can lose one.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use immutable_chunkmap::map::MapS;
use serde::Deserialize;
use tidecast_wire::ids::Name;

use super::fact::{Ban, Lift, Lifted, Subject};

/// The most bans that are told apart on one subject, such as a console that is in every day's list.
const MAX_BANS: usize = 16;
/// Stands for the marks of the bans beyond that. No record's lift can cancel it.
const MANY: u64 = u64::MAX;
const RELEASE: &str = "the release of ";

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Ledger {
    accounts: MapS<String, Account>,
}

/// What is known of one subject.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Account {
    #[serde(default)]
    pub bans: Vec<Ban>,
    /// The sum of the marks that [`MANY`] stands for. A command must name it too, or one that began in a lost
    /// history could lift bans that it never saw.
    #[serde(default)]
    sum_of_many: Option<NonZeroU64>,
    /// The marks that lost lifts have named.
    #[serde(default)]
    undone: BTreeSet<u64>,
    /// The lost lift that says most, until a command edits the subject.
    #[serde(default)]
    pub lost: Option<Box<Lifted>>,
}

impl Ledger {
    pub fn get(&self, subject: &Subject) -> Option<&Account> {
        self.accounts.get(&key(subject))
    }

    /// The names that have a release time.
    pub fn embargoed(&self) -> impl Iterator<Item = Name> {
        let timed = self.accounts.into_iter().filter(|(_, account)| account.until().is_some());
        timed.filter_map(|(key, _)| key.strip_prefix(RELEASE)?.parse().ok())
    }

    pub fn put(&mut self, subject: &Subject, account: Account) {
        match account == Account::default() {
            true => drop(self.accounts.remove_cow(&key(subject))),
            false => drop(self.accounts.insert_cow(key(subject), account)),
        }
    }
}

fn key(subject: &Subject) -> String {
    match subject {
        Subject::Release(name) => format!("{RELEASE}{name}"),
        other => other.to_string(),
    }
}

impl Account {
    pub fn under(ban: Option<Ban>) -> Self {
        Self { bans: Vec::from_iter(ban), ..Self::default() }
    }

    /// The latest release time that a ban has.
    pub fn until(&self) -> Option<u64> {
        self.bans.iter().filter_map(|ban| ban.until).max()
    }

    /// Whether its lost lift may never have taken effect.
    pub fn is_unsure(&self) -> bool {
        self.lost.as_ref().is_some_and(|lost| !lost.is_sure)
    }

    pub fn has(&self, mark: u64) -> bool {
        self.bans.iter().any(|ban| ban.mark == mark)
    }

    /// The loss of a key counts as a removal, so that adding it again comes after the addition that was lost.
    pub fn loss_of_key(&self) -> Option<Ban> {
        let lost = self.lost.as_ref().filter(|lost| matches!(lost.lift, Lift::AddTokenKey(..)))?;
        Some(Ban::new(lost.undoes.len() as u64, None))
    }

    pub fn is_within(&self, marks: &BTreeSet<u64>) -> bool {
        self.bans.iter().copied().chain(self.sum_of_many()).all(|ban| marks.contains(&ban.mark))
    }

    pub fn sum_of_many(&self) -> Option<Ban> {
        self.sum_of_many.filter(|_| self.has(MANY)).map(|sum| Ban::new(sum.get(), None))
    }

    /// Adds a command's ban. The oldest can make room.
    pub fn impose(&mut self, ban: Ban) {
        if self.bans.len() >= MAX_BANS && ban.until.is_none() {
            self.bans.remove(0);
        }
        self.add(ban);
    }

    /// Adds a record's ban, and returns whether it stands.
    pub fn reimpose(&mut self, ban: Ban) -> bool {
        let stands = !self.undone.contains(&ban.mark);
        if stands {
            let has_room = self.bans.len() < MAX_BANS || self.has(ban.mark);
            if !has_room {
                self.sum_of_many =
                    NonZeroU64::new(self.sum_of_many.map_or(0, u64::from).wrapping_add(ban.mark));
            }
            self.add(if has_room { ban } else { Ban { mark: MANY, ..ban } });
        }
        stands
    }

    pub fn add(&mut self, ban: Ban) {
        match self.bans.iter_mut().find(|known| known.mark == ban.mark) {
            Some(known) => known.until = known.until.max(ban.until),
            None => self.bans.push(ban),
        }
    }

    /// Takes note of a record's lift. What its bans keep from consoles stays kept.
    pub fn note_lost(&mut self, lifted: Lifted) {
        // A key's removals all stay, as the addition that names most of them has the newest settings.
        if lifted.is_sure && !matches!(lifted.lift, Lift::AddTokenKey(..)) {
            self.undone.extend(lifted.undoes.iter().filter(|mark| **mark != MANY));
            self.bans.retain(|ban| !self.undone.contains(&ban.mark));
        }
        let rank = |lifted: &Lifted| {
            let names_any = u64::from(!lifted.undoes.is_empty());
            match &lifted.lift {
                Lift::Reschedule(_, time) => (lifted.is_sure, names_any, u64::MAX - time),
                Lift::Publish(_, _, block_log2) => {
                    (lifted.is_sure, block_log2.is_some().into(), names_any)
                }
                // Of two additions that knew nothing of each other, the one with more limits.
                Lift::AddTokenKey(_, Some(key)) => {
                    let limits = [
                        key.title_prefix.is_some(),
                        key.platform.is_some(),
                        key.issuer.is_some(),
                        key.audience.is_some(),
                    ];
                    (
                        lifted.is_sure,
                        lifted.undoes.len() as u64,
                        limits.iter().filter(|it| **it).count() as u64,
                    )
                }
                _ => (lifted.is_sure, lifted.undoes.len() as u64, 0),
            }
        };
        if self
            .lost
            .as_deref()
            .is_none_or(|known| (rank(known), known.began) < (rank(&lifted), lifted.began))
        {
            self.lost = Some(lifted.into());
        }
    }
}
