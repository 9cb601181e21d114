//! What a scenario's lines and links can carry at one moment.

use std::collections::{BTreeMap, BTreeSet};

use tidecast_fabric::Change;

use crate::{Customer, Scenario, Trouble};

/// What the faults in force leave of each home, and of each link's rate and packets.
pub(crate) struct Conditions {
    pub homes: Vec<Home>,
    /// Bits a second, and the share of packets that cross.
    pub links: Vec<(f64, f64)>,
}

#[derive(Clone, Copy)]
pub(crate) struct Home {
    pub line_bps: f64,
    pub delivered: f64,
    pub runs: bool,
    has_rival: bool,
}

impl Conditions {
    pub fn at(scenario: &Scenario, now: f64) -> Self {
        let customers = &scenario.customers;
        let line_bps = |customer: &Customer, factor: f64| {
            let air_bps = customer.line.wifi.map_or(f64::MAX, |wifi| wifi.mean_rate_bps());
            air_bps.min(customer.rate_bps as f64 * factor)
        };
        let mut homes = Vec::from_iter(customers.iter().map(|customer| Home {
            line_bps: line_bps(customer, 1.0),
            delivered: 1.0 - customer.line.loss,
            runs: true,
            has_rival: customer.line.rival.is_some(),
        }));
        let mut usual =
            Vec::from_iter(scenario.links.iter().map(|it| (it.rate_bps as f64, 1.0 - it.loss)));
        usual.resize(usual.len().max(1), (scenario.provider.backbone_bps as f64, 1.0));
        let mut links = usual.clone();
        let in_force = |it: &&crate::Fault| {
            (it.at.as_secs_f64()..(it.at + it.lasts).as_secs_f64()).contains(&now)
        };
        let mut faults = Vec::from_iter(scenario.faults.iter().filter(in_force));
        faults.sort_by_key(|fault| fault.at);
        for fault in faults {
            match (fault.trouble.of_link(), &fault.trouble) {
                (Some((link, Change::Rate { factor })), _) => {
                    links[link].0 = usual[link].0 * factor
                }
                (Some((link, Change::Loss { loss, .. })), _) => links[link].1 = 1.0 - loss,
                (Some((link, Change::Cut)), _) => links[link] = (0.0, 0.0),
                (_, &Trouble::Line(it, Change::Rate { factor })) => {
                    homes[it].line_bps = line_bps(&customers[it], factor)
                }
                (_, &Trouble::Line(it, Change::Loss { loss, .. })) => {
                    homes[it].delivered = 1.0 - loss
                }
                (_, &Trouble::StopRival(it)) => homes[it].has_rival = false,
                (_, &(Trouble::Line(it, Change::Cut) | Trouble::PauseDownload(it)))
                | (_, &(Trouble::FreezeConsole(it) | Trouble::KillConsole(it))) => {
                    homes[it].runs = false
                }
                _ => {}
            }
        }
        for (console, customer) in customers.iter().enumerate() {
            homes[console] =
                Home { runs: homes[console].runs, ..homes[customer.housemate.unwrap_or(console)] };
        }
        Self { homes, links }
    }

    /// Each console's fair share of its line, while those that `is_on` picks are downloading. One that does not run has none.
    pub fn shares(&self, scenario: &Scenario, is_on: impl Fn(usize) -> bool) -> Vec<f64> {
        let customers = &scenario.customers;
        let running = || (0..customers.len()).filter(|it| is_on(*it) && self.homes[*it].runs);
        let home_of = |console: usize| customers[console].housemate.unwrap_or(console);
        let mut streams = BTreeMap::<_, BTreeSet<_>>::new();
        for console in running() {
            streams.entry(home_of(console)).or_default().insert(stream_of(scenario, console));
        }
        let mut shares = vec![0.0; customers.len()];
        for console in running() {
            let (home, line) = (&self.homes[console], &customers[console].line);
            let watched = line.video_bps.unwrap_or(0) + line.game_bps.unwrap_or(0);
            let downloads = streams[&home_of(console)].len() + usize::from(home.has_rival);
            shares[console] =
                (home.line_bps - watched as f64).max(home.line_bps / 2.0) / downloads as f64;
        }
        shares
    }
}

/// Consoles for which this is the same can share their packets.
pub(crate) fn stream_of(scenario: &Scenario, console: usize) -> (usize, Option<usize>) {
    match &scenario.customers[console] {
        Customer { multicast: true, line, title, .. } if line.multicast => (*title, None),
        customer => (customer.title, Some(console)),
    }
}
