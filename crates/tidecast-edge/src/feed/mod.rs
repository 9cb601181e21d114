//! The feed of addresses, which edges keep on their disks and pass to each other outside the fleet's history.
//!
//! The leader numbers each update, once it has the latest that most voters have. An edge takes any feed with a higher
//! version than its own, from any member. So a feed may be out of date for a second, and nothing else rests on it.

mod exchange;
mod files;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_fleet::{Fleet, MemoryLimit};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{AddressTable, Feed, MAX_FED_PREFIXES};
use tokio::sync::{Mutex, watch};
use tokio::task::spawn_blocking;

pub(crate) use self::exchange::receive_table;
use crate::Stats;

/// An edge that has missed more changes than these gets the whole feed.
const RECENT_UPDATES: usize = 256;
const RECENT_PREFIXES: usize = 1 << 18;

/// Orders feeds. The default is that of an edge which has never had one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Version {
    /// The number of the last whole feed. Changes that were made to an earlier one, or to none, can't outrank it.
    origin: u64,
    /// It follows the time of day, so that an update outranks any that restored edges have forgotten.
    number: u64,
    random: u64,
}

/// What a table does to the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedKind {
    /// It replaces it.
    Whole,
    /// It adds, moves and removes some prefixes.
    Changes,
}

#[derive(Clone)]
struct Update {
    kind: FeedKind,
    /// That of the feed which it makes.
    version: Version,
    table: Arc<AddressTable>,
}

#[derive(Clone, Default)]
struct Held {
    feed: Feed,
    version: Version,
    /// The version at which the feed was just its base.
    base_version: Version,
    /// The latest changes, each with the version that it followed.
    recent: VecDeque<(Version, Update)>,
}

/// Why an update did not reach most voters.
#[derive(Debug, thiserror::Error)]
pub(crate) enum FeedError {
    #[error("most voters did not answer for the feed, or could not store it")]
    NoMajority,
    #[error("a feed has at most {MAX_FED_PREFIXES} prefixes")]
    TooMany,
    #[error("the limit on an edge's memory leaves no room for so large a feed")]
    NoRoom,
    #[error("the feed was cut short or damaged on its way: {0}")]
    Transfer(String),
}

/// One edge's copy of the feed.
pub(crate) struct Keeper {
    fleet: Fleet,
    stats: Arc<Stats>,
    folder: PathBuf,
    memory: Option<MemoryLimit>,
    held: watch::Sender<Held>,
    /// What the disk has. Whoever changes the feed holds this.
    stored: Mutex<files::Stored>,
    /// What this edge tells the others.
    standing: watch::Sender<exchange::Standing>,
    /// The last edge that has shown a later version.
    ahead: watch::Sender<Option<EdgeId>>,
}

impl Keeper {
    /// Reads the feed from the disk, and has the edge place consoles by it.
    pub async fn open(
        fleet: Fleet,
        stats: Arc<Stats>,
        folder: &Path,
        memory: Option<MemoryLimit>,
    ) -> Self {
        let (folder, own_stats) = (folder.to_owned(), stats.clone());
        let (folder, held) = blocking(move || {
            let held = files::load(&folder, |bytes| fits(memory, bytes));
            own_stats.links.set_feed(held.feed.clone());
            (folder, held)
        })
        .await;
        Self {
            fleet,
            stats,
            folder,
            memory,
            stored: files::Stored::of(&held).into(),
            standing: watch::Sender::new(exchange::Standing::stored(held.version)),
            held: watch::Sender::new(held),
            ahead: watch::Sender::default(),
        }
    }

    pub fn feed(&self) -> Feed {
        self.held.borrow().feed.clone()
    }

    /// The number of the last whole feed on its disk, if that has any feed.
    pub fn stored_origin(&self) -> Option<u64> {
        let stored = self.standing.borrow().stored;
        (stored != Version::default()).then_some(stored.origin)
    }

    /// Fails unless a table of this size can be read and merged beside the present feed.
    pub fn check_room(&self, kind: FeedKind, bytes: u64) -> Result<(), FeedError> {
        let copied = if kind == FeedKind::Changes { self.held.borrow().feed.bytes() } else { 0 };
        fits(self.memory, bytes.saturating_mul(2).saturating_add(copied))
            .then_some(())
            .ok_or(FeedError::NoRoom)
    }

    /// Makes an update, as the leader. Once most voters have stored it, it returns the edges that have not.
    pub async fn update(
        &self,
        kind: FeedKind,
        table: AddressTable,
    ) -> Result<Vec<EdgeId>, FeedError> {
        let mut stored = self.stored.lock().await;
        // A leader that is paused from here on must not outrank its successor.
        let began = self.fleet.stamp_time().unwrap_or(0);
        let (latest, holder) = self.latest_of_most_voters().await?;
        if kind == FeedKind::Changes && latest > self.version() {
            self.fetch(holder, &mut stored).await?;
        }
        let number = began.max(latest.number.saturating_add(1));
        let origin = if kind == FeedKind::Whole { number } else { self.version().origin };
        let version = Version { origin, number, random: rand::random() };
        self.take(vec![Update { kind, version, table: table.into() }], &mut stored).await?;
        // No other update follows until this has spread, so an edge that has a later version has lost this one.
        self.spread(version).await
    }

    fn version(&self) -> Version {
        self.held.borrow().version
    }

    /// It serves by the new feed even if that can't be stored.
    async fn take(
        &self,
        updates: Vec<Update>,
        stored: &mut files::Stored,
    ) -> Result<(), FeedError> {
        let (held, stats) = (self.held.borrow().clone(), self.stats.clone());
        let next = blocking(move || {
            let next = updates.into_iter().try_fold(held, Held::after)?;
            stats.links.set_feed(next.feed.clone());
            Some(next)
        });
        self.held.send_replace(next.await.ok_or(FeedError::TooMany)?);
        self.store(stored).await;
        Ok(())
    }

    async fn store(&self, stored: &mut files::Stored) {
        let (held, folder, before) = (self.held.borrow().clone(), self.folder.clone(), *stored);
        if before == files::Stored::of(&held) {
            return;
        }
        let (version, after) = (held.version, files::Stored::of(&held));
        match blocking(move || files::save(&folder, &held, before)).await {
            Ok(()) => {
                *stored = after;
                self.standing.send_replace(exchange::Standing::stored(version));
            }
            Err(cause) => self.note_failure(version, format_args!("can't store the feed: {cause}")),
        }
    }

    fn note_failure(&self, version: Version, cause: impl std::fmt::Display) {
        self.standing.send_modify(|standing| {
            if standing.failed <= standing.stored {
                tracing::warn!("{cause}");
            }
            standing.failed = standing.failed.max(version);
        });
    }
}

impl Held {
    /// It is `None` if the feed would be too large.
    fn after(mut self, update: Update) -> Option<Self> {
        let version = update.version;
        let feed = match update.kind {
            FeedKind::Whole => {
                (update.table.prefixes() <= MAX_FED_PREFIXES).then_some(())?;
                self.recent.clear();
                Feed { base: update.table, changes: Arc::default() }
            }
            FeedKind::Changes => {
                let feed = self.feed.with(&update.table)?;
                self.recent.push_back((self.version, update));
                feed
            }
        };
        let prefixes =
            |all: &VecDeque<(_, Update)>| all.iter().map(|it| it.1.table.prefixes()).sum();
        while self.recent.len() > RECENT_UPDATES || RECENT_PREFIXES < prefixes(&self.recent) {
            self.recent.pop_front();
        }
        let has_same_base = Arc::ptr_eq(&feed.base, &self.feed.base);
        let base_version = if has_same_base { self.base_version } else { version };
        Some(Self { feed, version, base_version, recent: self.recent })
    }

    /// What brings an edge with another version to this one.
    fn updates_since(&self, theirs: Version) -> Vec<Update> {
        if let Some(first) = self.recent.iter().position(|(before, _)| *before == theirs) {
            return self.recent.iter().skip(first).map(|(_, update)| update.clone()).collect();
        }
        let Feed { base, changes } = self.feed.clone();
        let mut all =
            vec![Update { kind: FeedKind::Whole, version: self.base_version, table: base }];
        if self.version != self.base_version {
            all.push(Update { kind: FeedKind::Changes, version: self.version, table: changes });
        }
        all
    }
}

fn fits(memory: Option<MemoryLimit>, bytes: u64) -> bool {
    memory.is_none_or(|limit| bytes <= (limit.left)())
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    spawn_blocking(work).await.expect("it does not panic")
}
