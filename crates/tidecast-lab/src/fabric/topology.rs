//! A scenario's network in the fabric's terms, where each copy of a link is a link.

use std::time::Duration;

use tidecast_fabric::{Fabric, Line, LineKind, Topology};
use tidecast_relay::DOWNLOADS;
use tidecast_report::scenario::{Copies, LinkCopy};
use tidecast_report::{Population, Scenario};
use tidecast_wire::catalogue::MAX_LAYERS;

use crate::hosts::Hosts;

/// A line this fast hands multicast over within a millisecond. A repeater would pass a longer wait on.
const PROMPT_BPS: u64 = 12_000_000_000;

pub(crate) fn lay_out(scenario: &Scenario, population: &Population, hosts: &Hosts) -> Fabric {
    let lines = population.consoles.iter().map(|console| Line {
        link: scenario.index_of(console.under) as u32,
        kind: console.crowd as u32,
        rate_bps: console.line_bps,
    });
    // Relays' lines follow the consoles', and their kind follows the crowds'. Each has one for
    // every download, and a last one for its reports.
    let relays = scenario.relays.iter().map(|relay| Line {
        link: scenario.index_of(relay.under) as u32,
        kind: scenario.crowds.len() as u32,
        rate_bps: relay.rate_bps,
    });
    let more = relays.clone().zip(&scenario.relays).map(|(line, relay)| match relay.is_repeater {
        true => Line { rate_bps: PROMPT_BPS, ..line },
        false => line,
    });
    // To the fabric, a mirror is one more relay, below the first link.
    let mirror =
        Line { link: 0, kind: scenario.crowds.len() as u32, rate_bps: scenario.links[0].rate_bps };
    let mirror = crate::mirror::server_of(scenario).map(|_| mirror);
    let (relays, more) = (Vec::from_iter(relays.chain(mirror)).into_iter(), more.chain(mirror));
    let port = LineKind { delay: Duration::ZERO, max_groups: usize::MAX, ..LineKind::default() };
    let kinds = scenario.crowds.iter().map(|crowd| crowd.line_kind.clone());
    let summarised = scenario.crowds.iter().enumerate().map(|(index, crowd)| {
        let numbers = population.crowd(index);
        numbers.start + crowd.whole..numbers.end
    });
    let topology = Topology {
        seed: scenario.seed,
        edges: scenario.fleet.edges.into(),
        edge_delays: (0..scenario.fleet.edges).map(|edge| scenario.delay_of_edge(edge)).collect(),
        summarised: summarised.filter(|numbers| !numbers.is_empty()).collect(),
        summarised_links: scenario.copies().filter(|it| scenario.links[it.link].summarised).count(),
        port_bps: scenario.fleet.port_rate.map(|rate| rate.0),
        relays: (population.consoles.len() as u32..).take(relays.len()).collect(),
        more_relay_lines: (population.consoles.len() as u32..)
            .skip(relays.len())
            .take(DOWNLOADS * relays.len())
            .collect(),
        groups_per_channel: MAX_LAYERS as u32,
        links: scenario.copies().map(|copy| scenario.fabric_link(copy)).collect(),
        housemates: (0..)
            .zip(&population.consoles)
            .filter_map(|(line, it)| Some((line, line - it.place + it.housemate?)))
            .collect(),
        line_kinds: kinds.chain([port]).collect(),
        lines: lines.chain(relays).chain(std::iter::repeat_n(more, DOWNLOADS).flatten()).collect(),
    };
    let mut fabric = Fabric::across(topology, hosts.fabric_addresses(), hosts.edge_hosts);
    if hosts.summary_hosts > 0 {
        let first = hosts.count() - hosts.summary_hosts;
        fabric.placement.summary_hosts = first..hosts.count();
        fabric.placement.console_hosts =
            if hosts.edge_hosts < first { hosts.edge_hosts } else { 0 }..first;
    }
    fabric.placement.weights.clone_from(&hosts.weights);
    fabric
}

pub(super) fn indices_of(scenario: &Scenario, copies: &Copies) -> Vec<usize> {
    copies
        .copies
        .clone()
        .map(|copy| scenario.index_of(LinkCopy { link: copies.link, copy }))
        .collect()
}
