//! The rule by which a host of consoles is set aside. It looks only at time that a hypervisor stole.

use std::collections::BTreeSet;
use std::iter::Sum;
use std::time::Duration;

use crate::record::ConsoleRecord;

/// A host is starved if more than this share of its cores' time was stolen, over
/// [`STEAL_WINDOW`](crate::record::STEAL_WINDOW). Being busy excuses nothing.
const MAX_STOLEN: f64 = 0.1;
/// At most one in this many hosts of consoles is set aside. If more were starved, none is.
const SET_ASIDE_ONE_IN: usize = 9;
/// A host that was busier than this is worth a remark.
const BUSY: f64 = 0.9;
/// Past this share of unplanned drops, a run measures its hosts and not the product.
const MAX_UNPLANNED_DROPS: f64 = 0.001;
/// Lines count bytes, so packets are taken to be this long.
const FULL_PACKET: u64 = 1250;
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
    pub confined_edges_shared_cores: bool,
    pub all: Drops,
    pub whole_consoles: Drops,
    pub worst_lag: Duration,
}

/// Packets, and how many an overloaded host lost.
#[derive(Clone, Copy, Default)]
pub(super) struct Drops {
    pub packets: u64,
    pub dropped: u64,
}

impl Drops {
    pub fn of_console(console: &ConsoleRecord) -> Self {
        let packets = (console.multicast_bytes + console.unicast_bytes).div_ceil(FULL_PACKET);
        Self { packets: packets + console.upstream_packets, dropped: console.unplanned_drops }
    }

    fn are_too_many(self) -> bool {
        self.dropped as f64 > MAX_UNPLANNED_DROPS * self.packets as f64
    }
}

impl Sum for Drops {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, it| Self {
            packets: sum.packets + it.packets,
            dropped: sum.dropped + it.dropped,
        })
    }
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

    /// How the hosts made the run harder than its scenario, in ways that excuse no broken promise.
    pub fn caveats(&self) -> Vec<String> {
        let caveat = |Host { number, .. }: &Host| {
            format!(
                "Confined edges shared their cores with the lab on host {number}, \
                 which had too few to give them their own."
            )
        };
        self.0.iter().filter(|host| host.confined_edges_shared_cores).map(caveat).collect()
    }

    /// How the fabric failed on the hosts that count.
    pub fn why_void(&self) -> Vec<String> {
        let aside = BTreeSet::from_iter(self.set_aside().map(|host| host.number));
        let counted = || self.0.iter().filter(|host| !aside.contains(&host.number));
        let mut void = Vec::new();
        for Host { number, worst_lag, .. } in counted().filter(|host| host.worst_lag > MAX_LAG) {
            void.push(format!("the fabric on host {number} fell {worst_lag:.1?} behind"));
        }
        let all: Drops = counted().map(|host| host.all).sum();
        // Among a large crowd's packets, any loss of a few whole consoles' would vanish.
        let whole: Drops = counted().map(|host| host.whole_consoles).sum();
        for (drops, what) in [(all, "packets"), (whole, "packets of whole consoles")] {
            if drops.are_too_many() {
                let Drops { packets, dropped } = drops;
                void.push(format!(
                    "overloaded hosts dropped {dropped} of {packets} {what}, over 0.1%"
                ));
            }
        }
        void
    }
}
