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
/// With more other edges than this, both rates are lower, so that what an edge hears does not grow with the fleet.
const PEERS: f64 = 16.0;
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
    /// The share of the usual rates that a fleet of this size can have.
    scale: f64,
    /// How many more items may go to all the edges without need.
    spare: f64,
    /// How many may go to any one edge at this time.
    most: f64,
    /// The items that it would take to tell of every link, for all the edges and for each one.
    round: (isize, BTreeMap<EdgeId, isize>),
    /// The least time between two words on an idle link.
    pub gap: Duration,
}

impl Post {
    pub fn begin(&mut self, now: Time, edges: usize) {
        self.scale = (PEERS / edges.saturating_sub(1) as f64).min(1.0);
        let elapsed = (now - std::mem::replace(&mut self.filled, now)).as_secs_f64();
        self.most = (self.scale * ITEMS.0 * elapsed).min(ITEMS.1);
        self.spare = (self.spare + self.scale * SPARE_ITEMS * elapsed).min(self.most / 2.0);
    }

    /// Counts a link's word towards the next [`Self::gap`], or takes it back if `items` is negative.
    pub fn plan(&mut self, audience: &Audience, items: isize) {
        match audience {
            Audience::All => self.round.0 += items,
            Audience::Only(edges) => {
                edges.iter().for_each(|edge| *self.round.1.entry(*edge).or_default() += items);
            }
        }
    }

    /// Sets [`Self::gap`] by what has been planned.
    pub fn end_round(&mut self) {
        let (for_all, for_one) = &self.round;
        let items = for_all + for_one.values().max().unwrap_or(&0);
        self.gap = Duration::from_secs_f64(items as f64 / (ROUTINE_SHARE * self.scale * ITEMS.0));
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The items that one edge hears from all the others in a second, if each has more to say than fits.
    fn heard(edges: usize) -> usize {
        let mut post = Post::default();
        for run in 1..=20 {
            post.begin(Time(Duration::from_millis(50 * run)), edges);
            let earlier = std::mem::take(&mut post.letters.for_all);
            while post.has_room(&Audience::All) {
                post.send(&Audience::All, &[LinkItem::default()]);
            }
            post.letters.for_all.extend(earlier);
        }
        (edges - 1) * post.letters.for_all.len()
    }

    #[test]
    fn an_edge_of_a_large_fleet_hears_no_more_than_one_of_seventeen() {
        assert_eq!(heard(17), 96_000);
        assert!((90_000..98_000).contains(&heard(72)), "{}", heard(72));
    }
}
