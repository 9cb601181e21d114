//! Several hosts' records, checked against their scenario and added up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::AddAssign;
use std::time::Duration;

use tidecast_fabric::LinkTotals;

use super::hosts::{Drops, Host, Hosts};
use super::played::PlayedEvents;
use crate::checker::Findings;
use crate::population::Population;
use crate::record::{ConsoleRecord, EdgeRecord, Record, RelayRecord, SummaryRecords, Traffic};
use crate::scenario::{LinkCopy, Scenario, ScenarioError};

/// The most that all of one host's counts come to. Eight times that of 8,000 hosts fits 64 bits.
const MAX_COUNTED: u64 = 1 << 48;

/// Why records don't make a report.
#[derive(Debug, thiserror::Error)]
pub enum MergeError {
    /// None was given.
    #[error("there are no records to merge")]
    Empty,
    /// They differ in scenario, seed, options or time 0.
    #[error("the records of hosts {0} and {1} are from different runs")]
    DifferentRuns(u32, u32),
    /// One host's record was given twice.
    #[error("there are two records from host {0}")]
    Twice(u32),
    /// A record names a console, edge, event or link that is not its to name.
    #[error("the record of host {0} has {1} that is not in the scenario, or is another host's")]
    Foreign(u32, &'static str),
    /// A record's counts are beyond what any run could reach, and would overflow when added.
    #[error("the record of host {0} has counts that are too large to be true")]
    TooLarge(u32),
    /// The scenario in the records is not one that this version accepts.
    #[error("the recorded scenario is wrong: {0}")]
    Scenario(#[from] ScenarioError),
}

#[derive(Default)]
pub(super) struct Merged {
    pub unicast_only: bool,
    pub hosts: u32,
    pub hosts_heard: BTreeSet<u32>,
    pub time_zero: u64,
    pub ended: Duration,
    pub consoles: BTreeMap<u32, ConsoleRecord>,
    pub edges: BTreeMap<u16, EdgeRecord>,
    pub relays: BTreeMap<u16, RelayRecord>,
    pub edge_unicast_bytes: u64,
    pub machines: Hosts,
    /// What the summary and light consoles took, over all hosts. They share their memory.
    pub summary_cpu: Duration,
    pub light_cpu: Duration,
    pub summary_bytes: u64,
    pub played: PlayedEvents,
    pub links: BTreeMap<LinkCopy, Vec<Traffic>>,
    /// By place among all the scenario's copies.
    pub summarised_links: BTreeMap<u32, LinkTotals>,
    pub members: BTreeMap<IpAddr, Vec<u32>>,
    pub longest_gap: Duration,
    pub fabric_packets: u64,
    pub unplanned_drops: u64,
    pub late_packets: u64,
    pub worst_lag: Duration,
    pub packets: Findings,
    pub void: Vec<String>,
}

impl Merged {
    pub fn new(records: Vec<Record>) -> Result<(Scenario, Population, Self), MergeError> {
        let first = records.first().ok_or(MergeError::Empty)?;
        let (run, time_zero) = (&first.run, first.time_zero);
        if let Some(other) = records.iter().find(|it| (&it.run, it.time_zero) != (run, time_zero)) {
            return Err(MergeError::DifferentRuns(first.host, other.host));
        }
        if let Some(record) = records.iter().find(|record| !is_in_range(record)) {
            return Err(MergeError::TooLarge(record.host));
        }
        let scenario =
            Scenario { seed: run.seed, ..Scenario::parse(&run.scenario, &run.object_sizes)? };
        let mut merged =
            Self { unicast_only: run.unicast_only, hosts: run.hosts, time_zero, ..Self::default() };
        merged.packets = Findings::merge(records.iter().map(|record| &record.packets));
        let population = Population::new(&scenario);
        for record in records {
            merged.add(&scenario, &population, record)?;
        }
        Ok((scenario, population, merged))
    }

    fn add(
        &mut self,
        scenario: &Scenario,
        population: &Population,
        record: Record,
    ) -> Result<(), MergeError> {
        let host = record.host;
        let belongs =
            |holds: bool, what| holds.then_some(()).ok_or(MergeError::Foreign(host, what));
        belongs(host < self.hosts, "a host number")?;
        if !self.hosts_heard.insert(host) {
            return Err(MergeError::Twice(host));
        }
        let SummaryRecords { cpu, light_cpu, .. } = record.summary_consoles;
        self.summary_cpu = self.summary_cpu.saturating_add(cpu.saturating_sub(light_cpu));
        self.light_cpu = self.light_cpu.saturating_add(light_cpu);
        self.summary_bytes =
            self.summary_bytes.saturating_add(record.summary_consoles.peak_private_bytes);
        self.summarised_links.extend(record.summary_consoles.links.iter().copied());
        let unpacked = record.summary_consoles.unpack(population);
        let mut consoles = unpacked.ok_or(MergeError::Foreign(host, "a summary console"))?;
        let whole = record.consoles.iter().map(Drops::of_console).sum();
        consoles.extend(record.consoles);
        self.machines.0.push(Host {
            whole_consoles: whole,
            number: host,
            consoles: consoles.iter().map(|it| it.console).collect(),
            peak_load: record.peak_load,
            peak_stolen: record.peak_stolen,
            confined_edges_shared_cores: record.confined_edges_shared_cores,
            all: Drops { packets: record.fabric_packets, dropped: record.unplanned_drops },
            worst_lag: record.worst_lag,
        });
        let population = population.consoles.len() as u32;
        for console in consoles {
            let number = console.console;
            belongs(
                number < population && self.consoles.insert(number, console).is_none(),
                "a console",
            )?;
        }
        for edge in record.edges {
            let index = edge.edge;
            belongs(
                index < scenario.fleet.edges && self.edges.insert(index, edge).is_none(),
                "an edge",
            )?;
        }
        for relay in record.relays {
            let number = relay.relay;
            let exists = usize::from(number) < scenario.relays.len();
            belongs(exists && self.relays.insert(number, relay).is_none(), "a relay")?;
        }
        for event in &record.events {
            belongs(event.event < scenario.events.len(), "an event")?;
            let hits_real_ones = event.consoles.iter().all(|&number| number < population)
                && event.edges.iter().all(|&edge| edge < scenario.fleet.edges);
            belongs(hits_real_ones, "an event's target")?;
            self.played.add(scenario, event);
        }
        for link in record.links {
            let count = scenario.links.get(link.copy.link).map_or(0, |link| link.count);
            belongs(link.copy.copy < count, "a link")?;
            add_by_second(self.links.entry(link.copy).or_default(), &link.traffic);
        }
        for channel in record.channels {
            add_by_second(self.members.entry(channel.group).or_default(), &channel.members);
            self.longest_gap = self.longest_gap.max(channel.longest_gap);
        }
        self.ended = self.ended.max(record.ended);
        self.edge_unicast_bytes += record.edge_unicast_bytes;
        self.fabric_packets += record.fabric_packets;
        self.unplanned_drops += record.unplanned_drops;
        self.late_packets += record.late_packets;
        self.worst_lag = self.worst_lag.max(record.worst_lag);
        let whose = if self.hosts > 1 { format!("host {host}: ") } else { String::new() };
        self.void.extend(record.void.iter().map(|reason| format!("{whose}{reason}")));
        Ok(())
    }

    /// Each copy's traffic by second.
    pub fn copies_of(&self, link: usize) -> impl Iterator<Item = &[Traffic]> {
        let copies = LinkCopy { link, copy: 0 }..LinkCopy { link: link + 1, copy: 0 };
        self.links.range(copies).map(|(_, traffic)| traffic.as_slice())
    }
}

fn is_in_range(record: &Record) -> bool {
    let traffic = record.links.iter().flat_map(|link| &link.traffic).flat_map(|it| {
        [
            it.multicast_bytes,
            it.unicast_bytes,
            it.upstream_bytes,
            it.upstream_packets,
            it.queue_drops,
            it.neighbour_bytes,
        ]
    });
    let consoles = record.consoles.iter().flat_map(|it| {
        let opened = it.revocation.iter().flat_map(|it| it.opened.values().copied());
        opened.chain([
            it.delivered_bytes,
            it.wrong_bytes,
            it.bad_rows,
            it.multicast_bytes,
            it.unicast_bytes,
            it.upstream_packets,
            it.waiting_packets,
            it.membership_changes,
            it.unplanned_drops,
        ])
    });
    let edges = (record.edges.iter())
        .flat_map(|it| [it.joins_refused, it.unicast_repair_bytes])
        .chain(
            record
                .relays
                .iter()
                .flat_map(|it| [it.served_bytes, it.fill_multicast_bytes, it.fill_unicast_bytes]),
        )
        .chain([record.edge_unicast_bytes]);
    let Findings { checked, unchecked, nonce_reuses, offset_conflicts, .. } = &record.packets;
    let findings = unchecked.values().chain([checked, nonce_reuses, offset_conflicts]).copied();
    let fabric = [record.fabric_packets, record.unplanned_drops, record.late_packets];
    let summarised = record
        .summary_consoles
        .links
        .iter()
        .flat_map(|(_, it)| [it.multicast_bytes, it.unicast_bytes, it.queue_drops]);
    let counts =
        traffic.chain(summarised).chain(consoles).chain(edges).chain(findings).chain(fabric);
    let mut members = record.channels.iter().flat_map(|channel| &channel.members);
    let most_members = u32::MAX / record.run.hosts.max(1);
    counts.fold(0, u64::saturating_add) <= MAX_COUNTED
        && members.all(|&count| count <= most_members)
}

pub(super) fn add_by_second<T: AddAssign + Copy + Default>(sums: &mut Vec<T>, more: &[T]) {
    sums.resize(sums.len().max(more.len()), T::default());
    for (sum, more) in sums.iter_mut().zip(more) {
        *sum += *more;
    }
}

impl AddAssign for Traffic {
    fn add_assign(&mut self, more: Self) {
        self.multicast_bytes += more.multicast_bytes;
        self.unicast_bytes += more.unicast_bytes;
        self.upstream_bytes += more.upstream_bytes;
        self.upstream_packets += more.upstream_packets;
        self.queue_drops += more.queue_drops;
        self.neighbour_bytes += more.neighbour_bytes;
        self.neighbour_ms = self.neighbour_ms.max(more.neighbour_ms);
    }
}
