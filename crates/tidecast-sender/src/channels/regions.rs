//! Finds an edge whose channels reach some links and not others.
//!
//! Each edge polls its own consoles, link by link. Where they all miss some sender, it asks for the other
//! edges' counts, and adds those to its next poll. Homes with no multicast miss every sender alike, so
//! the consoles of other senders show how common those are. A sender is to blame if none of its
//! consoles below the link hears it, and they are too many for that to be chance. A link's only sender
//! is compared with the other links. This only raises a fault and moves no channel, so a link full of
//! liars costs other consoles nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::time::Time;

/// How long a poll lasts. Most consoles report within it.
const POLL: Duration = Duration::from_secs(8);
/// How unlikely it must be that a sender's consoles all lack multicast by chance.
const CHANCE: f64 = 1e-4;
/// A link's homes may be worse off than those of other links, so this share at least is taken to lack multicast.
const WORST_HOMES: f64 = 0.7;
/// The most links that an edge asks about after one poll.
const ASKED_LINKS: usize = 16;
/// How long a sender is blamed after an edge last found that it misses a link.
pub(super) const BLAMED: Duration = Duration::from_secs(60);

/// What one edge's consoles show of each sender, below each link.
#[derive(Default)]
pub(crate) struct Regions {
    counts: Poll,
    last: Poll,
    /// What other edges have said of the links that it last asked about.
    others: BTreeMap<Name, BTreeMap<(IpAddr, EdgeId), Counts>>,
    /// When it last asked about each link where its own consoles still all miss a sender.
    asked: BTreeMap<Name, Time>,
    ends: Time,
    /// What the last poll found. A sender that has only just begun may fail one, but not two.
    suspects: BTreeSet<(IpAddr, Name)>,
}

type Poll = BTreeMap<Name, BTreeMap<IpAddr, Counts>>;

/// A sender that no console below a link hears.
#[derive(Clone)]
pub(crate) struct Miss {
    pub source: IpAddr,
    pub link: Name,
    /// Whether they have no other sender, so that the link itself may be at fault.
    pub is_only_sender: bool,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub hearing: u32,
    pub missing: u32,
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

    /// What its own consoles below a link showed of each sender.
    pub fn last_poll_of(&self, link: &Name) -> BTreeMap<IpAddr, Counts> {
        self.last.get(link).cloned().unwrap_or_default()
    }

    /// Takes in what one edge's consoles showed of one sender.
    pub fn hear(&mut self, link: &Name, of: (IpAddr, EdgeId), counts: Counts) {
        self.others.get_mut(link).map(|answers| answers.insert(of, counts));
    }

    /// Ends the poll if it is time. Returns each sender that misses a link, and the links to ask about.
    pub fn review(&mut self, now: Time) -> (Vec<Miss>, Vec<Name>) {
        if now < self.ends {
            return Default::default();
        }
        (self.ends, self.last) = (now + POLL, std::mem::take(&mut self.counts));
        let misses = self.judge();
        self.others = self.next_questions(now).map(|link| (link, BTreeMap::new())).collect();
        (misses, self.others.keys().cloned().collect())
    }

    /// Links that the fleet's consoles bear out come first, and the rest take turns.
    fn next_questions(&mut self, now: Time) -> impl Iterator<Item = Name> + use<> {
        let borne_out = BTreeSet::from_iter(self.suspects.iter().map(|(_, link)| link));
        let mut links = Vec::from_iter(self.last.iter().filter_map(|(link, senders)| {
            let missing =
                senders.values().filter(|it| it.hearing == 0).map(|it| it.missing).max()?;
            let asked = self.asked.get(link).copied().unwrap_or_default();
            Some((!borne_out.contains(link), asked, Reverse(missing), link.clone()))
        }));
        links.sort_unstable();
        links.iter_mut().take(ASKED_LINKS).for_each(|(_, asked, ..)| *asked = now);
        self.asked = links.iter().map(|(_, asked, _, link)| (link.clone(), *asked)).collect();
        links.into_iter().take(ASKED_LINKS).map(|(.., link)| link)
    }

    fn judge(&mut self) -> Vec<Miss> {
        let earlier = std::mem::take(&mut self.suspects);
        let anywhere = share_without_multicast(self.last.values().flat_map(BTreeMap::values));
        let anywhere = anywhere.unwrap_or(0.0).max(WORST_HOMES);
        let mut misses = Vec::new();
        for (link, own) in &self.last {
            let mut senders = own.clone();
            for ((source, _), theirs) in self.others.get(link).into_iter().flatten() {
                let Counts { hearing, missing } = senders.entry(*source).or_default();
                (*hearing, *missing) = (*hearing + theirs.hearing, *missing + theirs.missing);
            }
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
            blames.extend(regions.review(Time(Duration::from_secs(second))).0);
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
    fn every_link_where_its_own_consoles_miss_a_sender_is_asked_about_in_turn() {
        let (mut regions, mut asked) = (Regions::default(), BTreeSet::new());
        for poll in 0..=3 {
            let links = regions.review(Time(POLL * poll)).1;
            assert!(links.len() <= ASKED_LINKS);
            asked.extend(links);
            for link in 0..3 * ASKED_LINKS {
                let (link, source) = (link.to_string().parse().unwrap(), [192, 0, 2, 1].into());
                regions.count(&mut Ballot::default(), &link, source, false);
            }
        }
        assert_eq!(asked.len(), 3 * ASKED_LINKS);
    }

    #[test]
    fn homes_and_links_with_no_multicast_blame_nobody() {
        assert_eq!(blames([(0, 500), (0, 500)]), 0, "a link with none");
        assert_eq!(blames([(0, 20), (5, 45)]), 0, "a link where most homes have none");
        assert_eq!(blames([(1, 500), (500, 0)]), 0, "one console hears the sender");
        assert_eq!(blames([(0, 1), (500, 0)]), 0, "one home, which says so again and again");
    }
}
