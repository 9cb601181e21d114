//! Decides which edges are told of a link, and keeps that within what heartbeats can carry.
//!
//! In a small map every edge hears of every link. In a large one, an edge tells all the others when
//! it first has consoles below a link, and again in turn. Otherwise it tells only those that have
//! consoles there too, and the link's first home.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::item::LinkItem;

/// The items a second that one edge is sent, and the most at once. More could push the fleet's own
/// heartbeats out of a connection's buffer.
const ITEMS: (f64, f64) = (6000.0, 500.0);
/// Of those, so many a second may be for all the edges without need.
const SPARE_ITEMS: f64 = 1500.0;
/// Words that can wait take this share at most, so that news has the rest.
const ROUTINE_SHARE: f64 = 0.6;
/// A busy link is told of this many times as often as an idle one, when neither can be at every review.
pub(super) const BUSY_TELLINGS: u32 = 3;

/// Who is to hear of a link.
pub(super) enum Audience {
    All,
    /// These need to. The rest do too if there is room.
    Only(Vec<EdgeId>),
}

/// What an edge has to tell the others at one time.
#[derive(Default)]
pub(crate) struct Letters {
    pub for_all: Vec<LinkItem>,
    pub for_one: BTreeMap<EdgeId, Vec<LinkItem>>,
}

#[derive(Default)]
pub(super) struct Post {
    pub letters: Letters,
    filled: Time,
    /// How many more items may go to all the edges without need.
    spare: f64,
    /// How many may go to any one edge at this time.
    most: f64,
    /// The items that it would take to tell of every link, for all the edges and for each one.
    round: (usize, BTreeMap<EdgeId, usize>),
    /// The least time between two words on an idle link.
    pub gap: Duration,
}

impl Post {
    pub fn begin(&mut self, now: Time) {
        let elapsed = (now - std::mem::replace(&mut self.filled, now)).as_secs_f64();
        self.most = (ITEMS.0 * elapsed).min(ITEMS.1);
        self.spare = (self.spare + SPARE_ITEMS * elapsed).min(self.most / 2.0);
    }

    /// Counts a link's word towards the next [`Self::gap`].
    pub fn plan(&mut self, audience: &Audience, items: usize) {
        match audience {
            Audience::All => self.round.0 += items,
            Audience::Only(edges) => {
                edges.iter().for_each(|edge| *self.round.1.entry(*edge).or_default() += items);
            }
        }
    }

    /// Sets [`Self::gap`] by what has been planned.
    pub fn end_round(&mut self) {
        let (for_all, for_one) = std::mem::take(&mut self.round);
        let items = for_all + for_one.into_values().max().unwrap_or(0);
        self.gap = Duration::from_secs_f64(items as f64 / (ROUTINE_SHARE * ITEMS.0));
    }

    pub fn has_room(&self, audience: &Audience) -> bool {
        let Letters { for_all, for_one } = &self.letters;
        let most = match audience {
            Audience::All => for_one.values().map(Vec::len).max(),
            Audience::Only(edges) => {
                edges.iter().filter_map(|it| Some(for_one.get(it)?.len())).max()
            }
        };
        ((for_all.len() + most.unwrap_or(0)) as f64) < self.most
    }

    /// Whether so many items may go to all the edges without need.
    pub fn spare(&mut self, items: usize) -> bool {
        let has_spare = self.spare > 0.0 && self.has_room(&Audience::All);
        self.spare -= if has_spare { items as f64 } else { 0.0 };
        has_spare
    }

    pub fn send(&mut self, audience: &Audience, items: &[LinkItem]) {
        match audience {
            Audience::All => self.letters.for_all.extend_from_slice(items),
            Audience::Only(edges) => {
                for edge in edges {
                    self.letters.for_one.entry(*edge).or_default().extend_from_slice(items);
                }
            }
        }
    }
}
