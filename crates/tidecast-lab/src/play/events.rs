//! Finding whom an event hits, and doing this host's part of it.

use std::time::Duration;

use tidecast_report::cast;
use tidecast_report::record::{Confirmation, EventRecord};
use tidecast_report::scenario::{Action, EdgeChoice, Target, share_of};

use super::{Cue, Play};
use crate::error::Error;
use crate::exchange::Fact;

/// How long a host waits to hear of a census.
const WAIT_FOR_CENSUS: Duration = Duration::from_secs(30);

impl Play {
    pub(super) fn find_targets(&mut self, event: usize) -> Result<(), Error> {
        let is_first = self.stage.record.host == 0;
        match self.stage.scenario.events[event].target.clone() {
            Target::Link(_) => self.begin(event, Vec::new(), Vec::new())?,
            Target::Edge(EdgeChoice::Listed(edges)) => self.begin(event, edges, Vec::new())?,
            Target::Edge(EdgeChoice::Sender) if is_first => {
                let edge = self.stage.node.busiest_source()?;
                self.stage.exchange.tell(Fact::EdgeWas { event, edge });
            }
            Target::Edge(EdgeChoice::Leader) if is_first => self.stage.operator.find_leader(event),
            Target::Edge(_) => {}
            Target::Crowd { crowd, .. } => {
                let downloading = self.crowd.downloading(self.stage.cast.crowd(crowd));
                self.stage
                    .exchange
                    .tell(Fact::Downloading { event, count: downloading.len() as u32 });
                self.candidates.insert(event, downloading);
                self.cues.insert((self.clock.elapsed() + WAIT_FOR_CENSUS, Cue::GiveUp(event)));
                if let Some(counts) = self.censuses.remove(&event) {
                    self.census(event, counts)?;
                }
            }
        }
        Ok(())
    }

    pub(super) fn census(&mut self, event: usize, counts: Vec<u32>) -> Result<(), Error> {
        let Some(candidates) = self.candidates.remove(&event) else {
            self.censuses.insert(event, counts);
            return Ok(());
        };
        let scenario = &self.stage.scenario;
        let Target::Crowd { share, .. } = scenario.events[event].target else { return Ok(()) };
        let mut hit = cast::pick(scenario, event, 1.0, candidates);
        hit.truncate(quota(share, &counts, self.stage.record.host as usize));
        self.begin(event, Vec::new(), hit)
    }

    pub(super) fn give_up(&mut self, event: usize) {
        if self.candidates.remove(&event).is_some() {
            self.void(format!(
                "host {} never heard whom event {event} hits",
                self.stage.record.host
            ));
        }
    }

    pub(super) fn begin(
        &mut self,
        index: usize,
        edges: Vec<u16>,
        consoles: Vec<u32>,
    ) -> Result<(), Error> {
        let scenario = self.stage.scenario.clone();
        let Some(event) = scenario.events.get(index) else { return Ok(()) };
        let from = self.clock.elapsed();
        let hit = EventRecord { event: index, from, edges, consoles, ..EventRecord::default() };
        self.stage.record.events.push(hit.clone());
        self.cues.extend(event.lasts.map(|lasts| (from.saturating_add(lasts), Cue::Undo(index))));
        self.stage.node.begin(index, &hit.edges, &hit.consoles)?;
        if let Target::Edge(_) = event.target {
            return self.stage.edges.begin(index, event.action, &hit.edges);
        }
        self.crowd.hit(&hit.consoles, event, false)?;
        if event.action == Action::Revoke && !hit.consoles.is_empty() {
            let name = |&console: &u32| self.stage.cast.consoles[console as usize].name(&scenario);
            self.stage.operator.revoke(index, hit.consoles.iter().map(name).collect());
        }
        Ok(())
    }

    pub(super) fn undo(&mut self, index: usize) -> Result<(), Error> {
        let event = self.stage.scenario.events[index].clone();
        if let Target::Edge(_) = event.target {
            self.stage.edges.end(index)?;
        }
        self.stage.node.end(index)?;
        for hit in self.stage.record.events.iter_mut().filter(|hit| hit.event == index) {
            self.crowd.hit(&hit.consoles, &event, true)?;
            hit.until = Some(self.clock.elapsed());
        }
        Ok(())
    }

    pub(super) fn removal_confirmed(&mut self, event: usize, locked_out_from: u64) {
        for hit in self.stage.record.events.iter_mut().filter(|hit| hit.event == event) {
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
