//! Finding whom an event hits, and doing this host's part of it.

use std::time::Duration;

use tidecast_report::population;
use tidecast_report::record::{Confirmation, EventRecord};
use tidecast_report::scenario::{Action, EdgeChoice, Target, share_of};

use super::{Player, Timer};
use crate::error::Error;
use crate::exchange::Fact;

/// How long a host waits to hear of the hosts' counts.
const WAIT_FOR_COUNTS: Duration = Duration::from_secs(30);

impl Player {
    pub(super) fn find_targets(&mut self, event: usize) -> Result<(), Error> {
        let is_first = self.host.record.host == 0;
        match self.host.scenario.events[event].target.clone() {
            Target::Link(_) | Target::Relay(_) => self.begin(event, Vec::new(), Vec::new())?,
            Target::Edge(EdgeChoice::Listed(edges)) => self.begin(event, edges, Vec::new())?,
            Target::Edge(EdgeChoice::Sender) if is_first => {
                let edge = self.host.node.busiest_source()?;
                self.host.exchange.tell(Fact::EdgeWas { event, edge });
            }
            Target::Edge(EdgeChoice::Leader) if is_first => self.host.operator.find_leader(event),
            Target::Edge(_) => {}
            Target::Crowd { crowd, .. } => {
                let numbers = self.host.population.crowd(crowd);
                let mut downloading = self.crowd.downloading(numbers.clone());
                downloading.extend(self.host.node.downloading(numbers)?);
                self.host
                    .exchange
                    .tell(Fact::Downloading { event, count: downloading.len() as u32 });
                self.candidates.insert(event, downloading);
                self.timers.insert((self.clock.elapsed() + WAIT_FOR_COUNTS, Timer::GiveUp(event)));
                if let Some(counts) = self.event_counts.remove(&event) {
                    self.host_counts(event, counts)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn host_counts(&mut self, event: usize, counts: Vec<u32>) -> Result<(), Error> {
        let Some(candidates) = self.candidates.remove(&event) else {
            self.event_counts.insert(event, counts);
            return Ok(());
        };
        let scenario = &self.host.scenario;
        let Target::Crowd { share, .. } = scenario.events[event].target else { return Ok(()) };
        let mut hit = population::pick(scenario, event, 1.0, candidates);
        hit.truncate(quota(share, &counts, self.host.record.host as usize));
        self.begin(event, Vec::new(), hit)
    }

    pub(super) fn give_up(&mut self, event: usize) {
        if self.candidates.remove(&event).is_some() {
            self.void(format!(
                "host {} never heard whom event {event} hits",
                self.host.record.host
            ));
        }
    }

    pub(super) fn begin(
        &mut self,
        index: usize,
        edges: Vec<u16>,
        consoles: Vec<u32>,
    ) -> Result<(), Error> {
        let scenario = self.host.scenario.clone();
        let Some(event) = scenario.events.get(index) else { return Ok(()) };
        let from = self.clock.elapsed();
        let hit = EventRecord { event: index, from, edges, consoles, ..EventRecord::default() };
        self.host.record.events.push(hit.clone());
        self.timers
            .extend(event.lasts.map(|lasts| (from.saturating_add(lasts), Timer::Undo(index))));
        self.host.node.begin(index, &hit.edges, &hit.consoles)?;
        if let Target::Edge(_) = event.target {
            return self.host.edges.begin(index, event.action, &hit.edges);
        }
        if let Target::Relay(relays) = &event.target {
            return self.host.relays.begin(index, event.action, relays);
        }
        self.crowd.hit(&hit.consoles, event, false)?;
        if event.action == Action::Revoke && !hit.consoles.is_empty() {
            let name =
                |&console: &u32| self.host.population.consoles[console as usize].name(&scenario);
            self.host.operator.revoke(index, hit.consoles.iter().map(name).collect());
        }
        Ok(())
    }

    pub(super) fn undo(&mut self, index: usize) -> Result<(), Error> {
        let event = self.host.scenario.events[index].clone();
        if let Target::Edge(_) = event.target {
            self.host.edges.end(index)?;
        }
        self.host.relays.end(index)?;
        self.host.node.end(index)?;
        for hit in self.host.record.events.iter_mut().filter(|hit| hit.event == index) {
            self.crowd.hit(&hit.consoles, &event, true)?;
            hit.until = Some(self.clock.elapsed());
        }
        Ok(())
    }

    pub(super) fn removal_confirmed(&mut self, event: usize, locked_out_from: u64) {
        for hit in self.host.record.events.iter_mut().filter(|hit| hit.event == event) {
            hit.confirmation = Some(Confirmation { at: self.clock.elapsed(), locked_out_from });
            for &console in &hit.consoles {
                self.crowd.removal_confirmed(console, locked_out_from);
            }
        }
    }
}

/// One host's part of a share of all hosts' consoles. The parts add up to the share exactly.
fn quota(share: f64, counts: &[u32], host: usize) -> usize {
    let in_first =
        |hosts: usize| counts.iter().take(hosts).map(|&count| count as usize).sum::<usize>();
    let total = in_first(counts.len());
    let hit_in_first =
        |hosts| (share_of(share, total) * in_first(hosts)).checked_div(total).unwrap_or(0);
    hit_in_first(host + 1) - hit_in_first(host)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_hit_the_share_between_them_and_never_more_than_they_have() {
        let counts = [0, 3, 2000, 1, 0, 1999, 17];
        for (share, hit) in [(0.0, 0), (1e-9, 1), (0.002, 8), (0.5, 2010), (1.0, 4020)] {
            let quotas: Vec<_> =
                (0..counts.len()).map(|host| quota(share, &counts, host)).collect();
            assert_eq!(quotas.iter().sum::<usize>(), hit);
            assert!(quotas.iter().zip(counts).all(|(&quota, count)| quota <= count as usize));
        }
    }
}
