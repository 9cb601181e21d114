//! The map's repeaters, by the edges' probes.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use tidecast_fleet::Fleet;
use tidecast_sender::links::ListedRepeater;
use tidecast_wire::ids::Name;

use crate::Stats;

/// The most repeaters that a sentence names.
const MOST_NAMED: usize = 5;

/// The map's repeaters. It names only those in trouble, since there may be thousands.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repeaters {
    /// How many the map has, in the edges' address families.
    pub listed: usize,
    /// Those that answer no edge.
    pub down: BTreeSet<ListedRepeater>,
    /// Those that have yet to answer, and are too new to be called down.
    pub unheard: BTreeSet<ListedRepeater>,
    /// A title whose release is to come. The fleet is not ready for that without them.
    pub needed_for: Option<Name>,
}

impl Repeaters {
    /// What one edge finds, unless it sends no probes.
    pub(super) fn gather(fleet: &Fleet, stats: &Stats) -> Option<Self> {
        let states = stats.repeaters().states()?;
        let having = |state| states.iter().filter(move |it| it.1 == state).map(|it| it.0.clone());
        let now = fleet.wall_clock().start().duration_since(UNIX_EPOCH).unwrap_or_default();
        let catalogue = fleet.catalogue().borrow().clone();
        let release_of = catalogue.coming_releases(now.as_secs());
        let listed = catalogue.titles.iter().filter(|(name, it)| !it.withdrawn && !name.is_part());
        let coming = listed.filter_map(|(name, title)| Some((release_of(name, title)?, name)));
        let first = coming.min().map(|(_, name)| name.clone());
        Some(Self {
            listed: states.len(),
            down: having(Some(false)).collect(),
            unheard: having(None).collect(),
            needed_for: first,
        })
    }

    /// Joins another edge's findings. A repeater that answers either is up, since the other's route may be at fault.
    pub(super) fn merged(self, other: &Self) -> Self {
        let is_silent = |it: &ListedRepeater| other.down.contains(it) || other.unheard.contains(it);
        let (mut down, mut unheard) = (self.down, self.unheard);
        down.extend(unheard.extract_if(.., |it| other.down.contains(it)));
        down.retain(is_silent);
        unheard.retain(is_silent);
        Self { down, unheard, ..self }
    }

    pub(super) fn warning(&self) -> Option<String> {
        let (down, listed) = (self.down.len(), self.listed);
        (down > 0).then(|| {
            format!("repeaters that are down: {down} of {listed}: {}", names(self.down.iter()))
        })
    }

    /// The homes of a repeater that is down fall on the relays and the backbone.
    pub(super) fn awaited(&self) -> Option<String> {
        let (title, silent) = (self.needed_for.as_ref()?.as_str(), self.down.union(&self.unheard));
        let named = silent.clone().next().map(|_| names(silent))?;
        Some(format!("repeaters to answer before the release of {title:?}: {named}"))
    }
}

fn names<'a>(mut repeaters: impl Iterator<Item = &'a ListedRepeater>) -> String {
    let name = |it: &ListedRepeater| format!("{} at {:?}", it.address, it.link.as_str());
    let mut names = Vec::from_iter(repeaters.by_ref().take(MOST_NAMED).map(name));
    if let more @ 1.. = repeaters.count() {
        names.push(format!("and {more} more"));
    }
    names.join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finding(down: &[u16], unheard: &[u16]) -> Repeaters {
        let repeater = |port: &u16| ListedRepeater {
            link: "north".parse().unwrap(),
            address: ([192, 0, 2, 1], *port).into(),
        };
        let [down, unheard] = [down, unheard].map(|ports| ports.iter().map(repeater).collect());
        Repeaters { listed: 9, down, unheard, needed_for: None }
    }

    #[test]
    fn a_repeater_is_down_only_if_no_edge_hears_it() {
        let (one, other) = (finding(&[1, 2, 3], &[4, 5]), finding(&[2], &[3, 4]));
        assert_eq!(one.clone().merged(&other), finding(&[2, 3], &[4]));
        assert_eq!(other.merged(&one), finding(&[2, 3], &[4]));
    }
}
