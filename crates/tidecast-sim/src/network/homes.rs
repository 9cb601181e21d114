//! Every console's home, and which homes carry each multicast flow.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use tidecast_fabric::{Household, LineCounters};
use tidecast_wire::time::Time;

use super::Sent;

/// A source and a group.
pub(super) type Flow = (Ipv4Addr, Ipv4Addr);

#[derive(Default)]
pub(crate) struct Homes {
    pub(super) all: Vec<Home>,
    /// Each console's place in that.
    places: Vec<usize>,
    /// The places of the homes that carry each flow, by link.
    pub(super) carriers: BTreeMap<Flow, BTreeMap<usize, Vec<usize>>>,
}

pub(super) struct Home {
    pub household: Household<Sent>,
    pub consoles: Vec<usize>,
    pub link: usize,
    /// How many times each channel packet comes down its line.
    pub copies: u64,
    /// As `carriers` knows them.
    flows: Vec<Flow>,
}

impl Homes {
    /// Gives the next console a home of its own.
    pub(super) fn add(&mut self, household: Household<Sent>, link: usize) {
        let consoles = vec![self.places.len()];
        self.places.push(self.all.len());
        self.all.push(Home { household, consoles, link, copies: 1, flows: Vec::new() });
    }

    /// Puts the next console in an earlier one's home.
    pub(super) fn add_beside(&mut self, housemate: usize) {
        self.all[self.places[housemate]].consoles.push(self.places.len());
        self.places.push(self.places[housemate]);
    }

    pub fn of(&mut self, console: usize) -> &mut Household<Sent> {
        &mut self.home_of(console).household
    }

    pub(super) fn home_of(&mut self, console: usize) -> &mut Home {
        &mut self.all[self.places[console]]
    }

    pub fn set_doubled(&mut self, console: usize, is_doubled: bool) {
        self.home_of(console).copies = 1 + u64::from(is_doubled);
    }

    /// Each group that some home carries, with that home's link.
    pub fn groups_by_link(&self) -> impl Iterator<Item = (Ipv4Addr, usize)> {
        let flows = self.carriers.iter();
        flows.flat_map(|((_, group), links)| links.keys().map(|link| (*group, *link)))
    }

    /// What each console's line has carried.
    pub fn counters(&self) -> Vec<LineCounters> {
        self.places.iter().map(|place| self.all[*place].household.counters()).collect()
    }

    /// Lets joins and leaves take effect, and tells `changed` of each flow that has other carriers now.
    pub(super) fn advance(&mut self, now: Time, mut changed: impl FnMut(Flow)) {
        for (place, Home { household, link, flows, .. }) in self.all.iter_mut().enumerate() {
            household.advance(now);
            if household.flows().eq(flows.iter().copied()) {
                continue;
            }
            let before = std::mem::replace(flows, household.flows().collect());
            for flow in before.iter().filter(|flow| !flows.contains(flow)) {
                let links = self.carriers.entry(*flow).or_default();
                links.entry(*link).or_default().retain(|carrier| *carrier != place);
                links.retain(|_, carriers| !carriers.is_empty());
                if links.is_empty() {
                    self.carriers.remove(flow);
                }
                changed(*flow);
            }
            for flow in flows.iter().filter(|flow| !before.contains(flow)) {
                self.carriers.entry(*flow).or_default().entry(*link).or_default().push(place);
                changed(*flow);
            }
        }
    }
}
