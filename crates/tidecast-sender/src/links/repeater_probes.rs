//! Which of the map's repeaters answer this edge.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::Time;

/// How often a repeater is asked while it answers, and while it does not.
const CALM: Duration = Duration::from_secs(5);
const PROMPT: Duration = Duration::from_secs(1);
/// A repeater is down once so many probes in a row have had no answer.
const MISSES: u32 = 6;

/// Says whom to probe, and keeps the outcomes.
#[derive(Debug, Default)]
pub struct RepeaterProbes {
    /// The digest of the map that it follows.
    map: Option<u32>,
    repeaters: BTreeMap<SocketAddr, Probed>,
}

#[derive(Debug, Default)]
struct Probed {
    /// One that has an anycast address is at several.
    links: Vec<Name>,
    due: Time,
    unanswered: u32,
    has_answered: bool,
}

/// A repeater at one link of the map.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ListedRepeater {
    /// The link at whose lower end it sits.
    pub link: Name,
    /// Where consoles reach it.
    pub address: SocketAddr,
}

impl RepeaterProbes {
    /// Takes up those of a map's repeaters that the edge `can_probe`, and keeps what it knows of any that stay.
    pub fn follow(&mut self, map: &NetworkMap, can_probe: impl Fn(SocketAddr) -> bool) {
        if self.map.replace(map.digest()) == Some(map.digest()) {
            return;
        }
        self.repeaters.values_mut().for_each(|repeater| repeater.links.clear());
        let listed = map.indices().flat_map(|link| map.repeaters_at(link));
        for (link, address) in listed.filter(|(_, address)| can_probe(*address)) {
            self.repeaters.entry(*address).or_default().links.push(map.link(*link).name.clone());
        }
        self.repeaters.retain(|_, repeater| !repeater.links.is_empty());
    }

    /// At most so many repeaters to probe now, each with how many probes it has left unanswered.
    pub fn take_due(&mut self, now: Time, most: usize) -> Vec<(SocketAddr, u32)> {
        let mut due = Vec::from_iter(self.repeaters.iter_mut().filter(|(_, it)| it.due <= now));
        due.sort_by_key(|(_, repeater)| repeater.due);
        let probe = |(address, repeater): (&SocketAddr, &mut Probed)| {
            let unanswered = repeater.unanswered;
            (repeater.due, repeater.unanswered) = (now + PROMPT, unanswered.saturating_add(1));
            (*address, unanswered)
        };
        due.into_iter().take(most).map(probe).collect()
    }

    /// Takes in an answer.
    pub fn note_answer(&mut self, now: Time, from: SocketAddr) {
        if let Some(repeater) = self.repeaters.get_mut(&from) {
            (repeater.due, repeater.unanswered, repeater.has_answered) = (now + CALM, 0, true);
        }
    }

    /// Each repeater, and whether it is up, unless it is too soon to say. There is no list before the first map.
    pub fn states(&self) -> Option<Vec<(ListedRepeater, Option<bool>)>> {
        let states = self.repeaters.iter().flat_map(|(address, repeater)| {
            // The latest probe may still be on its way.
            let is_up = match repeater.unanswered > MISSES {
                true => Some(false),
                false => repeater.has_answered.then_some(true),
            };
            let listed = |link: &Name| ListedRepeater { link: link.clone(), address: *address };
            repeater.links.iter().map(move |link| (listed(link), is_up))
        });
        self.map.map(|_| states.collect())
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::Provider;
    use tidecast_wire::network_map::MAX_REPEATERS;

    use super::*;

    #[test]
    fn one_dead_repeater_of_the_most_is_named_in_15_s_and_one_that_loses_probes_never_is() {
        let provider = Provider {
            slowest_line_bps: 1,
            fastest_line_bps: 1,
            backbone_bps: 1,
            narrowest_link_bps: 1,
        };
        let address = |nth: usize| SocketAddr::from(([192, 0, 2, 1], 1000 + nth as u16));
        let repeaters = (0..MAX_REPEATERS).map(|nth| (0, address(nth))).collect();
        let map = NetworkMap::simplest(&provider).unwrap().with_repeaters(repeaters).unwrap();
        let (mut probes, dead) = (RepeaterProbes::default(), address(MAX_REPEATERS - 1));
        for tenth in 0..600 {
            let now = Time(Duration::from_millis(100 * tenth));
            probes.follow(&map, |_| true);
            for (to, unanswered) in probes.take_due(now, 256) {
                let is_lost = to == address(0) && unanswered < 5;
                let is_dead = to == dead && (200..400).contains(&tenth);
                (!is_lost && !is_dead).then(|| probes.note_answer(now, to));
            }
            let down = probes.states().unwrap().into_iter().filter(|it| it.1 == Some(false));
            let down = Vec::from_iter(down.map(|(repeater, _)| repeater.address));
            match tenth {
                ..200 | 420.. => assert_eq!(down, []),
                350..400 => assert_eq!(down, [dead]),
                _ => assert!(down.iter().all(|it| *it == dead)),
            }
        }
    }
}
