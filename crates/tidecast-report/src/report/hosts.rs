//! The rule by which a host of consoles is set aside. It looks only at time that a hypervisor stole.

use std::collections::BTreeSet;
use std::time::Duration;

/// A host is starved if more than this share of its cores' time was stolen, over
/// [`STEAL_WINDOW`](crate::record::STEAL_WINDOW). Being busy excuses nothing.
const MAX_STOLEN: f64 = 0.1;
/// At most one in this many hosts of consoles is set aside. If more were starved, none is.
const SET_ASIDE_ONE_IN: usize = 9;
/// A host that was busier than this is worth a remark.
const BUSY: f64 = 0.9;
/// Past this share of unplanned drops, a run measures its hosts and not the product.
const MAX_UNPLANNED_DROPS: f64 = 0.001;
/// A fabric that falls further behind may break promises by itself.
const MAX_LAG: Duration = Duration::from_secs(5);

/// The hosts that left a record.
#[derive(Default)]
pub(super) struct Hosts(pub Vec<Host>);

pub(super) struct Host {
    pub number: u32,
    pub consoles: Vec<u32>,
    pub peak_load: f64,
    pub peak_stolen: f64,
    pub packets: u64,
    pub unplanned_drops: u64,
    pub worst_lag: Duration,
}

impl Host {
    pub fn is_starved(&self) -> bool {
        self.peak_stolen > MAX_STOLEN
    }
}

impl Hosts {
    pub fn of_consoles(&self) -> impl Iterator<Item = &Host> {
        self.0.iter().filter(|host| !host.consoles.is_empty())
    }

    pub fn set_aside(&self) -> impl Iterator<Item = &Host> {
        let are_few = self.starved_past_limit().is_empty();
        self.of_consoles().filter(move |host| are_few && host.is_starved())
    }

    /// The starved hosts of consoles, if they are too many to set aside.
    pub fn starved_past_limit(&self) -> BTreeSet<u32> {
        let starved = self.of_consoles().filter(|host| host.is_starved());
        let starved = BTreeSet::from_iter(starved.map(|host| host.number));
        let limit = self.of_consoles().count() / SET_ASIDE_ONE_IN;
        if starved.len() > limit { starved } else { BTreeSet::new() }
    }

    pub fn busy(&self) -> BTreeSet<u32> {
        self.0.iter().filter(|host| host.peak_load > BUSY).map(|host| host.number).collect()
    }

    /// How the fabric failed on the hosts that count.
    pub fn why_void(&self) -> Vec<String> {
        let aside = BTreeSet::from_iter(self.set_aside().map(|host| host.number));
        let (mut void, mut drops, mut packets) = (Vec::new(), 0, 0);
        for host in self.0.iter().filter(|host| !aside.contains(&host.number)) {
            (drops, packets) = (drops + host.unplanned_drops, packets + host.packets);
            if host.worst_lag > MAX_LAG {
                let Host { number, worst_lag, .. } = host;
                void.push(format!("the fabric on host {number} fell {worst_lag:.1?} behind"));
            }
        }
        if drops as f64 > MAX_UNPLANNED_DROPS * packets as f64 {
            void.push(format!("overloaded hosts dropped {drops} of {packets} packets, over 0.1%"));
        }
        void
    }
}
