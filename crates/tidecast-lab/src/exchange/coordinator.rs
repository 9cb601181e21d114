//! What follows from the facts that single hosts have told host 0.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Fact;
use crate::clock::Clock;

/// How long after the fleet is up the run waits for a host of consoles.
const WAIT_FOR_HOSTS: Duration = Duration::from_secs(90);
/// How long an event waits for a host's count. A host that is later has none of its consoles hit.
const WAIT_FOR_COUNTS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Host {
    Absent,
    Ready,
    Finished,
    Lost,
}

/// When an event's first count came, and the counts by host.
type Counts = (Duration, Vec<Option<u32>>);

pub(super) struct Coordinator {
    hosts: Vec<Host>,
    edge_hosts: usize,
    fleet_up: Option<Duration>,
    started: bool,
    over: bool,
    /// By event. `None` once it is concluded.
    event_counts: BTreeMap<usize, Option<Counts>>,
    to_pass_on: Vec<Fact>,
}

impl Coordinator {
    pub fn new(hosts: usize, edge_hosts: usize) -> Self {
        let (fleet_up, started, over, event_counts, to_pass_on) = Default::default();
        Self {
            hosts: vec![Host::Absent; hosts],
            edge_hosts,
            fleet_up,
            started,
            over,
            event_counts,
            to_pass_on,
        }
    }

    pub fn add(&mut self, host: usize, fact: Fact, now: Duration) {
        let count_of_hosts = self.hosts.len();
        let Some(state) = self.hosts.get_mut(host) else { return };
        match fact {
            Fact::Ready => *state = Host::Ready.max(*state),
            Fact::Finished => *state = Host::Finished.max(*state),
            Fact::Downloading { event, count } => {
                let open = || Some((now, vec![None; count_of_hosts]));
                if let Some((_, counts)) = self.event_counts.entry(event).or_insert_with(open) {
                    counts[host] = Some(count);
                }
            }
            Fact::Failed(_) if host < self.edge_hosts => self.to_pass_on.push(fact),
            Fact::FleetUp | Fact::EdgeWas { .. } | Fact::Over if host == 0 => {
                self.fleet_up.get_or_insert(now);
                self.to_pass_on.push(fact);
            }
            _ => {}
        }
    }

    pub fn lose(&mut self, host: usize) {
        if let Some(state) = self.hosts.get_mut(host) {
            *state = Host::Lost;
        }
    }

    /// The facts that every host should now hear.
    pub fn conclusions(&mut self, now: Duration) -> Vec<Fact> {
        let mut facts = std::mem::take(&mut self.to_pass_on);
        let waited = self.fleet_up.is_some_and(|since| now >= since + WAIT_FOR_HOSTS);
        let hopeless = self.hosts[..self.edge_hosts].contains(&Host::Lost);
        if !self.started && (waited || hopeless || !self.hosts.contains(&Host::Absent)) {
            self.started = true;
            let find = |state| self.hosts[..self.edge_hosts].iter().position(|&host| host == state);
            let missing = find(Host::Lost).or(find(Host::Absent));
            facts.push(match missing {
                Some(host) => Fact::Failed(format!("host {host}, which runs edges, is missing")),
                None => Fact::TimeZero(Clock::propose(self.hosts.len())),
            });
            self.hosts
                .iter_mut()
                .filter(|host| **host == Host::Absent)
                .for_each(|host| *host = Host::Lost);
        }
        for (&event, host_counts) in &mut self.event_counts {
            let is_due = |(since, counts): &mut Counts| {
                let mut answers = counts.iter().zip(&self.hosts);
                now >= *since + WAIT_FOR_COUNTS
                    || answers.all(|(count, &host)| count.is_some() || host == Host::Lost)
            };
            if let Some((_, counts)) = host_counts.take_if(is_due) {
                facts.push(Fact::Counts {
                    event,
                    counts: counts.into_iter().map(Option::unwrap_or_default).collect(),
                });
            }
        }
        if !self.over && self.hosts.iter().all(|&host| host >= Host::Finished) {
            self.over = true;
            facts.push(Fact::Over);
        }
        facts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::ZERO;

    #[test]
    fn a_run_starts_without_a_host_of_consoles_but_not_without_one_of_edges() {
        for (edge_hosts, starts) in [(1, true), (2, false)] {
            let mut coordinator = Coordinator::new(2, edge_hosts);
            coordinator.add(0, Fact::FleetUp, NOW);
            coordinator.add(0, Fact::Ready, NOW);
            assert_eq!(coordinator.conclusions(NOW), [Fact::FleetUp]);
            let facts = coordinator.conclusions(WAIT_FOR_HOSTS);
            assert_eq!(matches!(facts[..], [Fact::TimeZero(_)]), starts, "{facts:?}");
        }
    }

    #[test]
    fn a_silent_host_holds_up_the_counts_briefly_and_a_lost_one_nothing() {
        let mut coordinator = Coordinator::new(3, 1);
        coordinator.add(0, Fact::Downloading { event: 4, count: 0 }, NOW);
        coordinator.add(1, Fact::Downloading { event: 4, count: 7 }, NOW);
        assert_eq!(coordinator.conclusions(NOW), []);
        assert_eq!(
            coordinator.conclusions(WAIT_FOR_COUNTS),
            [Fact::Counts { event: 4, counts: vec![0, 7, 0] }]
        );
        coordinator.add(2, Fact::Downloading { event: 4, count: 9 }, WAIT_FOR_COUNTS);
        assert_eq!(coordinator.conclusions(WAIT_FOR_COUNTS * 3), []);

        coordinator.add(0, Fact::Finished, NOW);
        coordinator.add(1, Fact::Finished, NOW);
        coordinator.lose(2);
        assert!(coordinator.conclusions(NOW).contains(&Fact::Over));
    }
}
