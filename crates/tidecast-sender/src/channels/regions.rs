//! Finds an edge whose channels reach some links and not others.
//!
//! Each edge polls its own consoles, link by link. Homes with no multicast miss every sender alike, so
//! the consoles of other senders show how common those are. A sender is to blame if none of its
//! consoles below the link hears it, and they are too many for that to be chance. A link's only sender
//! is compared with the other links. This only raises a fault and moves no channel, so a link full of
//! liars costs other consoles nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use tidecast_wire::ids::Name;
use tidecast_wire::time::Time;

/// How long a poll lasts. Most consoles report within it.
const POLL: Duration = Duration::from_secs(8);
/// How unlikely it must be that a sender's consoles all lack multicast by chance.
const CHANCE: f64 = 1e-4;
/// A link's homes may be worse off than those of other links, so this share at least is taken to lack multicast.
const WORST_HOMES: f64 = 0.7;
/// How long a sender is blamed after an edge last found that it misses a link.
pub(super) const BLAMED: Duration = Duration::from_secs(60);

/// What one edge's consoles show of each sender, below each link.
#[derive(Default)]
pub(crate) struct Regions {
    counts: BTreeMap<Name, BTreeMap<IpAddr, Counts>>,
    ends: Time,
    /// What the last poll found. A sender that has only just begun may fail one, but not two.
    suspects: BTreeSet<(IpAddr, Name)>,
}

/// A sender that no console below a link hears.
#[derive(Clone)]
pub(crate) struct Miss {
    pub source: IpAddr,
    pub link: Name,
    /// Whether they have no other sender, so that the link itself may be at fault.
    pub is_only_sender: bool,
}

#[derive(Clone, Copy, Default)]
struct Counts {
    hearing: u32,
    missing: u32,
}

/// The ends of the polls that last counted one console as missing a sender, and as hearing one.
#[derive(Default)]
pub(crate) struct Ballot([Time; 2]);

impl Regions {
    /// Counts a console below `link` that `hears` its channel's sender or not, once in a poll.
    pub fn count(&mut self, ballot: &mut Ballot, link: &Name, source: IpAddr, hears: bool) {
        if std::mem::replace(&mut ballot.0[usize::from(hears)], self.ends) != self.ends {
            let counts = self.counts.entry(link.clone()).or_default().entry(source).or_default();
            *if hears { &mut counts.hearing } else { &mut counts.missing } += 1;
        }
    }

    /// Ends the poll if it is time, and returns each sender that misses a link.
    pub fn review(&mut self, now: Time) -> Vec<Miss> {
        if now < self.ends {
            return Vec::new();
        }
        self.ends = now + POLL;
        let (earlier, links) =
            (std::mem::take(&mut self.suspects), std::mem::take(&mut self.counts));
        let anywhere = share_without_multicast(links.values().flat_map(BTreeMap::values));
        let anywhere = anywhere.unwrap_or(0.0).max(WORST_HOMES);
        let mut misses = Vec::new();
        for (link, senders) in links {
            let is_only_sender = senders.len() == 1;
            let share = share_without_multicast(senders.values());
            // A link that several senders all miss is itself at fault.
            let Some(share) = share.or(is_only_sender.then_some(anywhere)) else { continue };
            for (source, Counts { hearing, missing }) in senders {
                if hearing == 0 && share.powf(missing.into()) < CHANCE {
                    let suspect = (source, link.clone());
                    if earlier.contains(&suspect) {
                        misses.push(Miss { source, link: link.clone(), is_only_sender });
                    }
                    self.suspects.insert(suspect);
                }
            }
        }
        misses
    }
}

/// The share of homes that lack multicast, among the consoles of the senders that some console hears.
fn share_without_multicast<'a>(senders: impl Iterator<Item = &'a Counts>) -> Option<f64> {
    let heard = senders.filter(|counts| counts.hearing > 0);
    let (hearing, missing) = heard.fold((0, 0), |(h, m), it| (h + it.hearing, m + it.missing));
    // By Laplace's rule of succession, so that a few consoles prove little.
    (hearing > 0).then(|| f64::from(missing + 1) / f64::from(hearing + missing + 2))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of three polls blame the first sender, if so many consoles hear and miss each.
    fn blames(north: [(usize, usize); 2]) -> usize {
        let (mut regions, mut ballots) = (Regions::default(), BTreeMap::<_, Ballot>::new());
        let source = |sender: usize| IpAddr::from([192, 0, 2, sender as u8]);
        let mut blames = Vec::new();
        for second in 0..=3 * POLL.as_secs() {
            blames.extend(regions.review(Time(Duration::from_secs(second))));
            for (link, senders) in [("north", north), ("south", [(50, 0); 2])] {
                for (sender, (hearing, missing)) in senders.into_iter().enumerate() {
                    for console in 0..hearing + missing {
                        let ballot = ballots.entry((link, sender, console)).or_default();
                        regions.count(
                            ballot,
                            &link.parse().unwrap(),
                            source(sender),
                            console < hearing,
                        );
                    }
                }
            }
        }
        assert!(
            blames.iter().all(|miss| (miss.source, miss.link.as_str()) == (source(0), "north"))
        );
        blames.len()
    }

    #[test]
    fn a_sender_is_blamed_for_a_link_where_only_its_consoles_hear_nothing() {
        assert_eq!(blames([(0, 6), (6, 0)]), 2);
        assert_eq!(blames([(0, 40), (30, 10)]), 2);
    }

    #[test]
    fn the_only_sender_below_a_link_that_it_misses_is_blamed() {
        assert_eq!(blames([(0, 500), (6, 0)]), 2);
        assert_eq!(blames([(0, 500), (0, 0)]), 2);
        assert_eq!(blames([(0, 20), (0, 0)]), 0, "so few may all lack multicast");
    }

    #[test]
    fn homes_and_links_with_no_multicast_blame_nobody() {
        assert_eq!(blames([(0, 500), (0, 500)]), 0, "a link with none");
        assert_eq!(blames([(0, 20), (5, 45)]), 0, "a link where most homes have none");
        assert_eq!(blames([(1, 500), (500, 0)]), 0, "one console hears the sender");
        assert_eq!(blames([(0, 1), (500, 0)]), 0, "one home, which says so again and again");
    }
}
