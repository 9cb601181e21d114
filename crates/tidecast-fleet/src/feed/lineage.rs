//! Which updates a feed comes from, so that an operator can be told of one that was confirmed and has been lost.

use serde::{Deserialize, Serialize};

use super::version::Version;

/// Earlier terms than these are taken on trust.
const TERMS: usize = 16;

/// The versions that a feed was built on, or that a whole feed has replaced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// All up to this one.
    through: Version,
    /// Those of each later term that had updates, in order.
    spans: Vec<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Span {
    opening: Version,
    last: Version,
}

impl Lineage {
    /// Whether the feed has the update with this version, or has replaced it.
    pub fn has(&self, version: Version) -> bool {
        version <= self.through
            || self.spans.iter().any(|it| (it.opening..=it.last).contains(&version))
    }

    /// That of a whole feed, or of one that 0.7 made.
    pub(super) fn through(version: Version) -> Self {
        Self { through: version, spans: Vec::new() }
    }

    /// Adds an update of the term whose versions begin at `opening`.
    pub(super) fn add(&mut self, opening: Version, last: Version) {
        self.spans.retain(|span| span.opening != opening);
        self.spans.push(Span { opening, last });
        self.spans.sort();
        let excess = self.spans.len().saturating_sub(TERMS);
        self.through =
            self.spans.drain(..excess).map(|span| span.last).fold(self.through, Ord::max);
    }

    /// That of a feed which was made from both.
    pub(super) fn joined(mut self, other: &Self) -> Self {
        self.through = self.through.max(other.through);
        for span in &other.spans {
            if !self.has(span.last) {
                self.add(span.opening, span.last);
            }
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn version(number: u64) -> Version {
        Version { origin: 1, number, random: 0 }
    }

    #[test]
    fn later_updates_hide_no_loss_and_a_copy_that_returns_makes_it_good() {
        let mut backup = Lineage::through(version(101));
        backup.add(version(100), version(105));
        let (mut absent, mut restored) = (backup.clone(), backup);
        absent.add(version(100), version(109));
        restored.add(version(200), version(290));
        assert_eq!(
            [50, 105, 109, 250].map(|it| restored.has(version(it))),
            [true, true, false, true]
        );
        let joined = restored.joined(&absent);
        assert_eq!([109, 110, 250].map(|it| joined.has(version(it))), [true, false, true]);
    }
}
