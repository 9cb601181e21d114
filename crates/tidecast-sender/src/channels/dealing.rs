//! Deals large titles to edges whole, so that each edge has few to keep in its page cache.
//!
//! A large title's sender and standby *hold* it. It stays with them, since they have it in memory,
//! and a title that needs an edge takes one that holds the least. Where two meet on one edge all the
//! same, only the older gives way, so no two titles chase each other.

use std::time::Duration;

use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::studio::CopyId;

/// A shorter title hardly matters to a page cache, and its channels are spread over the edges.
const LARGE_BYTES: u64 = 1 << 30;
/// Edges' loads are compared in these units, so that no title moves for a small gain.
const LOAD_UNIT: u64 = 4 << 30;
/// The bytes a second at which a standby is taken to read a title in.
const WARMING_SPEED: u64 = 200_000_000;

pub(super) fn is_large(title: &Title) -> bool {
    title.layout.length() >= LARGE_BYTES
}

/// How long a new standby needs before a title should be moved to it by choice.
pub(super) fn warming_time(title: &Title) -> Duration {
    Duration::from_secs(title.layout.length() / WARMING_SPEED)
}

/// Who holds each large title that is being sent, the newest first.
pub(super) struct Holdings(Vec<Holding>);

pub(super) struct Holding {
    pub title: u32,
    pub copy: CopyId,
    /// Channel by channel.
    pub senders: Vec<EdgeId>,
    pub standbys: Vec<EdgeId>,
}

/// How well an edge suits a title. The least is the best, and all are equal for a small title.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Fit {
    /// What it holds of other titles that would not give way.
    pub load: u64,
    role: Role,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    Sender,
    Standby,
    #[default]
    None,
}

impl Holdings {
    pub fn new(mut all: Vec<Holding>) -> Self {
        all.retain(|holding| !holding.senders.is_empty());
        all.sort_by_key(|holding| std::cmp::Reverse(holding.title));
        Self(all)
    }

    pub fn fit(&self, title: &Title, edge: EdgeId) -> Fit {
        if !is_large(title) {
            return Fit::default();
        }
        let number = title.number.on_the_wire();
        let own = self.0.iter().find(|holding| holding.title == number);
        let role = own.map_or(Role::None, |holding| holding.role(edge));
        let counts = |other: &&Holding| role == Role::None || other.title > number;
        let held = self.0.iter().filter(counts).filter(|other| other.role(edge) != Role::None);
        Fit { load: held.map(|other| other.copy.layout.length()).sum::<u64>() / LOAD_UNIT, role }
    }

    /// What an edge should have in memory, the most needed first.
    pub fn of(&self, edge: EdgeId) -> Vec<CopyId> {
        let as_a = |role| self.0.iter().filter(move |holding| holding.role(edge) == role);
        as_a(Role::Sender).chain(as_a(Role::Standby)).map(|holding| holding.copy).collect()
    }
}

impl Holding {
    fn role(&self, edge: EdgeId) -> Role {
        if self.senders.contains(&edge) {
            Role::Sender
        } else if self.standbys.contains(&edge) {
            Role::Standby
        } else {
            Role::None
        }
    }
}
