//! The numbers in `report.json`.

mod kinds;

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::Value;
use tidecast_wire::ids::Name;

use super::breakdown::Breakdown;
use super::hosts::Host;
use super::merged::Merged;
use super::others::{Games, Videos, neighbours_keep};
use super::row::{INCOMPLETE_STRETCH, Row, rank, seconds, to_micros};
use super::sums::{
    count, longest, median, peak_at_once, per_second, ratio, sum, timed, unicast_share,
};
use crate::population::ConsoleKind;
use crate::record::{EdgeRecord, Outcome, RelayRecord, Traffic};
use crate::scenario::{LinkCopy, Scenario};

/// `edges.peak_cores` is an average over this many seconds.
const CORES_WINDOW_S: usize = 10;

/// Declares a table of `report.json`. Its comment says what the fields' names leave open.
macro_rules! tables {
    ($($(#[$doc:meta])* $name:ident { $($field:ident: $kind:ty),* $(,)? })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Debug, PartialEq, Serialize)]
        pub struct $name {
            $(#[doc = concat!("`", stringify!($field), "`, as its table describes it.")] pub $field: $kind,)*
        }
    )*};
}

tables! {
    /// Every number that `[expect]` can bound. `duration_s` runs from time 0, and `delivered_bytes` are the verified
    /// bytes that applications were handed. `unicast_share` is unicast over delivered bytes, in the crowds with
    /// `multicast = true` and no `multicast_rate` or `basic_rate`, and `unicast_share_all` in all of them.
    /// `edge_unicast_share` is the unicast that left the edges after time 0, to consoles and relays, over all
    /// delivered bytes. `offload` is those bytes over all that went down the backbone. `healthy_hosts` are the hosts
    /// of consoles that were not starved.
    Figures {
        duration_s: f64,
        consoles: Consoles,
        stretch: Percentiles,
        crowds: BTreeMap<Name, Crowd>,
        delivered_bytes: u64,
        unicast_share: f64,
        unicast_share_all: f64,
        edge_unicast_share: f64,
        offload: f64,
        links: BTreeMap<Name, Link>,
        edges: Edges,
        relays: Relays,
        repeaters: Relays,
        channels: Channels,
        promises: Promises,
        fabric: Fabric,
        recovery: Recoveries,
        lost_edge: LostEdge,
        healthy_hosts: SomeHosts,
        set_aside: SomeHosts,
        kinds: Kinds,
        calibration: Calibration,
        breakdown: Breakdown,
    }
    /// All consoles. The counts and CPU are sums, and `cpu_s_per_gb` is for each gigabyte delivered. `longest_wait_s`
    /// and `peak_private_bytes` are the largest of any console, and `peak_at_once` is the most that were downloading
    /// at one time. A console sent `upstream_pps` packets a second while it downloaded, and `waiting_pps` before the
    /// release. `start_delay_s` is the delay to the first block, and `finish_s` the time of the verified copy. In
    /// both, 1e9 stands for never.
    Consoles {
        total: u64, complete: u64, refused: u64, revoked: u64, killed: u64, unfinished: u64,
        refusals: u64, longest_wait_s: f64, peak_private_bytes: u64, cpu_s: f64, cpu_s_per_gb: f64,
        upstream_pps: f64, waiting_pps: f64, start_delay_s: Percentiles, finish_s: Percentiles,
        bad_rows: u64, peak_at_once: u64,
    }
    /// Nearest-rank percentiles, over consoles not revoked or killed for good.
    Percentiles { p50: f64, p99: f64, max: f64 }
    /// One crowd. `bound` has its consoles' fluid bounds, and `p99_over_bound` is its p99 stretch over theirs.
    /// `queue_delay_s` and `rival_share` are medians over its homes, and `unheard_s` is the worst.
    /// `membership_changes_per_s` are one console's joins and leaves.
    Crowd {
        stretch: Percentiles, total: u64, complete: u64, refusals: u64, unicast_share: f64,
        longest_wait_s: f64, queue_delay_s: f64, rival_share: f64, membership_changes_per_s: f64,
        game: Games, video: Videos, unheard_s: f64, recovery: Recoveries, bound: Percentiles,
        p99_over_bound: f64,
    }
    /// The consoles that were downloading through some event, with percentiles of their rows' two times.
    Recoveries { consoles: u64, back_s: Percentiles, lost_s: Percentiles }
    /// One link, summed over all of its copies. The peaks are the busiest second of its busiest copy, and the first
    /// two are downstream. `neighbours_keep` is what its neighbours got, over what they get in a model of the same
    /// downloads by Cubic. With `lower_effort`, it is over what they get alone.
    Link {
        multicast_bytes: u64, unicast_bytes: u64, upstream_bytes: u64, queue_drops: u64,
        peak_bps: u64, peak_multicast_bps: u64, peak_upstream_pps: u64, neighbours_keep: f64,
        copies: BTreeMap<u32, CopyOfLink>,
    }
    /// One copy of a link, and all the consoles below it. `mean_fill` is the share of its rate that was used.
    CopyOfLink {
        multicast_bytes: u64, unicast_bytes: u64, queue_drops: u64, peak_bps: u64, mean_fill: f64,
        consoles: u64, stretch: Percentiles, unicast_share: f64, longest_wait_s: f64,
    }
    /// All edges. The peaks are those of the busiest, with cores over 10 s. `unicast_repair_bytes` is what members
    /// fetched by unicast, and `channel_repair_bytes` is always 0. `key_handout_s` is the longest time that a key
    /// took to reach every member.
    Edges {
        cpu_s: f64, peak_cores: f64, peak_rss_bytes: u64, peak_connections: u64, joins_refused: u64,
        channel_repair_bytes: u64, unicast_repair_bytes: u64, key_handout_s: f64,
    }
    /// Sums over all relays, with their head start, or over all repeaters in the map.
    Relays { served_bytes: u64, fill_multicast_bytes: u64, fill_unicast_bytes: u64, cpu_s: f64 }
    /// The consoles whose edge was killed, and the rest.
    LostEdge { consoles: u64, stretch: Percentiles, stretch_of_others: Percentiles }
    /// Each kind of console by itself.
    Kinds { whole: Kind, summary: Kind, light: Kind }
    /// The consoles of one kind. The last two are what one costs its host.
    Kind {
        consoles: u64, complete: u64, stretch: Percentiles, unicast_share: f64, evictions: u64,
        longest_wait_s: f64, longest_silence_s: f64, longest_lockout_s: f64, cores_each: f64, private_bytes: u64,
    }
    /// A summary console's stretch less its whole twin's, or 1e9 if neither finished. `bias` is the mean of all
    /// pairs, and `worst_crowd` the largest mean of any crowd. That and `gap` have no sign.
    Calibration { pairs: u64, bias: f64, worst_crowd: f64, gap: Percentiles }
    /// The consoles of some hosts.
    SomeHosts {
        hosts: u64, consoles: u64, complete: u64, incomplete: u64, stretch: Percentiles,
        longest_silence_s: f64, longest_lockout_s: f64, members_without_key_at_switch: u64,
    }
    /// All channels. `peak_members` is of the largest, and `longest_gap_s` is the longest time with no packet on any
    /// joined layer of one. `epochs` counts the key switches that were seen in packets. `evictions` are members sent
    /// to unicast for want of a key, and `evicted_share` is the share of consoles that ever were.
    Channels { peak_members: u64, longest_gap_s: f64, epochs: u64, evictions: u64, evicted_share: f64 }
    /// What consoles and the fabric saw of the promises. `docs/internals/lab-results.md` defines each field.
    Promises {
        wrong_bytes: u64, nonce_reuses: u64, offset_conflicts: u64, longest_silence_s: f64,
        longest_lockout_s: f64, opened_after_lockout: u64, members_without_key_at_switch: u64,
    }
    /// How far the run itself can be trusted. `unplanned_drops` are packets lost to an overloaded host, and
    /// `consoles_with_drops` the whole consoles that lost any. `late_packets` are those that the fabric itself
    /// handled 50 ms or more late, and `worst_lag_s` is the furthest that it fell behind. Only channel packets are
    /// checked. `missing_hosts` left no record.
    Fabric {
        unplanned_drops: u64, packets: u64, checked_packets: u64, unchecked_packets: u64,
        missing_hosts: u64, late_packets: u64, worst_lag_s: f64, consoles_with_drops: u64,
    }
}

impl Figures {
    pub(super) fn new(scenario: &Scenario, merged: &Merged, rows: &[Row]) -> Self {
        let all: Vec<&Row> = rows.iter().collect();
        let mut crowds = BTreeMap::new();
        let mut with_multicast = Vec::new();
        for crowd in &scenario.crowds {
            let rows: Vec<_> = rows.iter().filter(|row| row.crowd == crowd.name).collect();
            crowds.insert(crowd.name.clone(), Crowd::new(&rows));
            if crowd.line_kind.has_usable_multicast() {
                with_multicast.extend(rows);
            }
        }
        let mut below = BTreeMap::<_, Vec<_>>::new();
        for row in rows {
            let path = scenario.path_up(row.under).filter(|it| !scenario.links[it.link].summarised);
            path.for_each(|copy| below.entry(copy).or_default().push(row));
        }
        let links = scenario.links.iter().enumerate();
        let links: BTreeMap<_, _> = links
            .map(|(index, link)| (link.name.clone(), Link::new(scenario, merged, index, &below)))
            .collect();
        let backbone = &links[&scenario.links[0].name];
        let delivered_bytes = sum(&all, |row| row.delivered_bytes);
        let healthy = merged.machines.of_consoles().filter(|host| !host.is_starved());
        let evicted = timed(&all).filter(|row| row.evictions > 0).count();
        Self {
            duration_s: seconds(merged.ended),
            consoles: Consoles::new(&all),
            stretch: Percentiles::of_stretch(&all),
            crowds,
            delivered_bytes,
            unicast_share: unicast_share(&with_multicast),
            unicast_share_all: unicast_share(&all),
            edge_unicast_share: ratio(merged.edge_unicast_bytes, delivered_bytes),
            offload: ratio(delivered_bytes, backbone.multicast_bytes + backbone.unicast_bytes),
            links,
            edges: Edges::new(merged),
            relays: Relays::new(scenario, merged, false),
            repeaters: Relays::new(scenario, merged, true),
            channels: Channels {
                peak_members: merged.members.values().flatten().max().map_or(0, |&n| n.into()),
                longest_gap_s: seconds(merged.longest_gap),
                epochs: merged.packets.epochs.len().saturating_sub(1) as u64,
                evictions: timed(&all).map(|row| u64::from(row.evictions)).sum(),
                evicted_share: ratio(evicted as u64, timed(&all).count() as u64),
            },
            promises: Promises::new(merged, &all),
            fabric: Fabric {
                unplanned_drops: merged.unplanned_drops,
                packets: merged.fabric_packets,
                late_packets: merged.late_packets,
                worst_lag_s: seconds(merged.worst_lag),
                consoles_with_drops: rows.iter().filter(|row| row.unplanned_drops > 0).count()
                    as u64,
                checked_packets: merged.packets.checked,
                unchecked_packets: merged.packets.unchecked.values().sum(),
                missing_hosts: u64::from(merged.hosts) - merged.hosts_heard.len() as u64,
            },
            recovery: Recoveries::new(&all),
            lost_edge: LostEdge::new(rows),
            healthy_hosts: SomeHosts::new(merged, healthy, rows),
            set_aside: SomeHosts::new(merged, merged.machines.set_aside(), rows),
            kinds: Kinds::new(merged, rows),
            calibration: Calibration::new(scenario, rows),
            breakdown: Breakdown::new(rows),
        }
    }

    /// The figures of a run in which nothing happened.
    pub(crate) fn blank(scenario: &Scenario) -> Self {
        Self::new(scenario, &Merged::default(), &[])
    }

    /// Every number, by its dotted path.
    pub fn numbers(&self) -> BTreeMap<String, f64> {
        let mut numbers = BTreeMap::new();
        let root = serde_json::to_value(self).expect("every key is a string");
        let mut unvisited = vec![(Vec::new(), &root)];
        while let Some((path, value)) = unvisited.pop() {
            match value {
                Value::Object(fields) => unvisited.extend(
                    fields
                        .iter()
                        .map(|(key, field)| ([&path[..], &[key.as_str()]].concat(), field)),
                ),
                leaf => numbers.extend(leaf.as_f64().map(|number| (path.join("."), number))),
            }
        }
        numbers
    }
}

impl Consoles {
    fn new(rows: &[&Row]) -> Self {
        let whole = rows.iter().filter(|row| row.kind == ConsoleKind::Whole);
        let delivered_bytes = whole.map(|row| row.delivered_bytes).sum();
        let cpu_s = to_micros(rows.iter().fold(0.0, |sum, row| sum + row.cpu_s));
        let waited: f64 = rows.iter().filter(|row| row.recorded).map(|row| row.early_s).sum();
        let waiting_packets = sum(rows, |row| row.waiting_packets) as f64;
        Self {
            total: rows.len() as u64,
            complete: count(rows, Outcome::Complete),
            refused: count(rows, Outcome::Refused),
            revoked: count(rows, Outcome::Revoked),
            killed: count(rows, Outcome::Killed),
            unfinished: count(rows, Outcome::Unfinished),
            refusals: sum(rows, |row| row.refusals.into()),
            longest_wait_s: longest(timed(rows).map(|row| row.longest_wait_s)),
            peak_private_bytes: rows.iter().map(|row| row.peak_private_bytes).max().unwrap_or(0),
            cpu_s,
            cpu_s_per_gb: cpu_s * ratio(1_000_000_000, delivered_bytes),
            upstream_pps: per_second(rows, |row| row.upstream_packets),
            bad_rows: sum(rows, |row| row.bad_rows),
            peak_at_once: peak_at_once(rows),
            waiting_pps: if waited > 0.0 { waiting_packets / waited } else { 0.0 },
            start_delay_s: Percentiles::of_times(rows, |row| row.start_delay_s),
            finish_s: Percentiles::of_times(rows, |row| {
                (row.outcome == Outcome::Complete).then_some(row.end_s)
            }),
        }
    }
}

impl Percentiles {
    pub(super) fn of_stretch(rows: &[&Row]) -> Self {
        Self::new(timed(rows).filter_map(|row| row.stretch))
    }

    /// A time that never came counts as an incomplete console's stretch does.
    fn of_times(rows: &[&Row], time: fn(&Row) -> Option<f64>) -> Self {
        let counted = timed(rows).filter(|row| row.stretch.is_some());
        Self::new(counted.map(|row| time(row).unwrap_or(INCOMPLETE_STRETCH)))
    }

    pub(super) fn new(values: impl Iterator<Item = f64>) -> Self {
        let mut sorted: Vec<f64> = values.collect();
        sorted.sort_by(f64::total_cmp);
        let at = |percent| sorted.get(rank(percent, sorted.len())).copied().unwrap_or(0.0);
        Self { p50: at(50), p99: at(99), max: at(100) }
    }
}

impl Crowd {
    fn new(rows: &[&Row]) -> Self {
        let stretch = Percentiles::of_stretch(rows);
        let bound = Percentiles::new(timed(rows).filter_map(|row| row.bound));
        Self {
            p99_over_bound: if bound.p99 > 0.0 { to_micros(stretch.p99 / bound.p99) } else { 0.0 },
            stretch,
            bound,
            total: rows.len() as u64,
            complete: count(rows, Outcome::Complete),
            refusals: sum(rows, |row| row.refusals.into()),
            unicast_share: unicast_share(rows),
            longest_wait_s: longest(timed(rows).map(|row| row.longest_wait_s)),
            queue_delay_s: median(rows, |row| row.queue_delay_s),
            rival_share: median(rows, |row| row.rival_share),
            membership_changes_per_s: per_second(rows, |row| row.membership_changes),
            recovery: Recoveries::new(rows),
            game: Games::new(rows),
            video: Videos::new(rows),
            unheard_s: longest(rows.iter().map(|row| row.unheard_s)),
        }
    }
}

impl Recoveries {
    fn new(rows: &[&Row]) -> Self {
        let counted = || timed(rows).filter(|row| row.stretch.is_some());
        Self {
            consoles: counted().filter(|row| row.back_s.is_some()).count() as u64,
            back_s: Percentiles::new(counted().filter_map(|row| row.back_s)),
            lost_s: Percentiles::new(counted().filter_map(|row| row.lost_s)),
        }
    }
}

impl Link {
    fn new(
        scenario: &Scenario,
        merged: &Merged,
        link: usize,
        below: &BTreeMap<LinkCopy, Vec<&Row>>,
    ) -> Self {
        if scenario.links[link].summarised {
            return Self::summarised(scenario, merged, link);
        }
        let copy = |copy| {
            let key = LinkCopy { link, copy };
            let traffic = merged.links.get(&key).map_or(&[][..], Vec::as_slice);
            let rows = below.get(&key).map_or(&[][..], Vec::as_slice);
            (copy, CopyOfLink::new(scenario.links[link].rate_bps, traffic, rows))
        };
        let seconds = || merged.copies_of(link).flatten();
        let total = |of: fn(&Traffic) -> u64| seconds().map(of).sum();
        let peak = |of: fn(&Traffic) -> u64| seconds().map(of).max().unwrap_or(0);
        Self {
            multicast_bytes: total(|second| second.multicast_bytes),
            unicast_bytes: total(|second| second.unicast_bytes),
            upstream_bytes: total(|second| second.upstream_bytes),
            queue_drops: total(|second| second.queue_drops),
            peak_bps: 8 * peak(|second| second.multicast_bytes + second.unicast_bytes),
            peak_multicast_bps: 8 * peak(|second| second.multicast_bytes),
            peak_upstream_pps: peak(|second| second.upstream_packets),
            neighbours_keep: neighbours_keep(scenario, merged, link, below),
            copies: (0..scenario.links[link].count).map(copy).collect(),
        }
    }

    /// Such a link counts only what goes down it, and may have too many copies to list.
    fn summarised(scenario: &Scenario, merged: &Merged, link: usize) -> Self {
        let first = scenario.index_of(LinkCopy { link, copy: 0 }) as u32;
        let copies = merged.summarised_links.range(first..first + scenario.links[link].count);
        let copies = copies.map(|(_, totals)| totals);
        Self {
            multicast_bytes: copies.clone().map(|it| it.multicast_bytes).sum(),
            unicast_bytes: copies.clone().map(|it| it.unicast_bytes).sum(),
            queue_drops: copies.clone().map(|it| it.queue_drops).sum(),
            peak_bps: copies.map(|it| it.peak_bps).max().unwrap_or(0),
            upstream_bytes: 0,
            peak_multicast_bps: 0,
            peak_upstream_pps: 0,
            neighbours_keep: 0.0,
            copies: BTreeMap::new(),
        }
    }
}

impl CopyOfLink {
    fn new(rate_bps: u64, traffic: &[Traffic], rows: &[&Row]) -> Self {
        let total = |of: fn(&Traffic) -> u64| traffic.iter().map(of).sum();
        let down = |second: &Traffic| 8 * (second.multicast_bytes + second.unicast_bytes);
        let first = rows.iter().map(|row| row.start_s).fold(f64::INFINITY, f64::min);
        let in_use = longest(rows.iter().map(|row| row.end_s - first));
        Self {
            multicast_bytes: total(|second| second.multicast_bytes),
            unicast_bytes: total(|second| second.unicast_bytes),
            queue_drops: total(|second| second.queue_drops),
            peak_bps: traffic.iter().map(down).max().unwrap_or(0),
            mean_fill: to_micros(ratio(total(down), (rate_bps as f64 * in_use) as u64).min(1.0)),
            consoles: rows.len() as u64,
            stretch: Percentiles::of_stretch(rows),
            unicast_share: unicast_share(rows),
            longest_wait_s: longest(timed(rows).map(|row| row.longest_wait_s)),
        }
    }
}

impl Edges {
    fn new(merged: &Merged) -> Self {
        let edges = || merged.edges.values();
        let peak = |of: fn(&EdgeRecord) -> u64| edges().map(of).max().unwrap_or(0);
        let cpu_s =
            |millis: &[u32]| millis.iter().map(|&ms| u64::from(ms)).sum::<u64>() as f64 / 1e3;
        let windows = edges()
            .flat_map(|edge| edge.cpu_ms.windows(edge.cpu_ms.len().clamp(1, CORES_WINDOW_S)));
        Self {
            cpu_s: to_micros(edges().fold(0.0, |sum, edge| sum + cpu_s(&edge.cpu_ms))),
            peak_cores: to_micros(longest(
                windows.map(|window| cpu_s(window) / window.len() as f64),
            )),
            peak_rss_bytes: peak(|edge| edge.peak_rss_bytes),
            peak_connections: peak(|edge| edge.peak_connections),
            joins_refused: edges().map(|edge| edge.joins_refused).sum(),
            // Channels carry no repair, but the report's names are stable.
            channel_repair_bytes: 0,
            unicast_repair_bytes: edges().map(|edge| edge.unicast_repair_bytes).sum(),
            key_handout_s: peak(|edge| edge.key_handout_ms) as f64 / 1e3,
        }
    }
}

impl Relays {
    fn new(scenario: &Scenario, merged: &Merged, are_repeaters: bool) -> Self {
        let is_one =
            |it: &&RelayRecord| scenario.relays[usize::from(it.relay)].is_repeater == are_repeaters;
        let records = merged.relays.values().filter(is_one);
        let total = |of: fn(&RelayRecord) -> u64| records.clone().map(of).sum();
        Self {
            served_bytes: total(|relay| relay.served_bytes),
            fill_multicast_bytes: total(|relay| relay.fill_multicast_bytes),
            fill_unicast_bytes: total(|relay| relay.fill_unicast_bytes),
            cpu_s: records.fold(0.0, |sum, relay| sum + seconds(relay.cpu)),
        }
    }
}

impl LostEdge {
    fn new(rows: &[Row]) -> Self {
        let (hit, others): (Vec<_>, Vec<_>) = rows.iter().partition(|row| row.lost_edge);
        Self {
            consoles: hit.len() as u64,
            stretch: Percentiles::of_stretch(&hit),
            stretch_of_others: Percentiles::of_stretch(&others),
        }
    }
}

impl SomeHosts {
    fn new<'a>(merged: &Merged, hosts: impl Iterator<Item = &'a Host>, population: &[Row]) -> Self {
        let hosts = Vec::from_iter(hosts);
        let numbers = hosts.iter().flat_map(|host| &host.consoles);
        let counted = |&number: &u32| match &population[number as usize] {
            row if row.set_aside => Cow::Owned(Row { set_aside: false, ..row.clone() }),
            row => Cow::Borrowed(row),
        };
        let rows = Vec::from_iter(numbers.map(counted));
        let rows = Vec::from_iter(rows.iter().map(Cow::as_ref));
        let promises = Promises::new(merged, &rows);
        Self {
            hosts: hosts.len() as u64,
            consoles: rows.len() as u64,
            complete: count(&rows, Outcome::Complete),
            incomplete: count(&rows, Outcome::Refused) + count(&rows, Outcome::Unfinished),
            stretch: Percentiles::of_stretch(&rows),
            longest_silence_s: promises.longest_silence_s,
            longest_lockout_s: promises.longest_lockout_s,
            members_without_key_at_switch: promises.members_without_key_at_switch,
        }
    }
}

impl Promises {
    pub(super) fn new(merged: &Merged, rows: &[&Row]) -> Self {
        let lockouts = timed(rows).filter_map(|row| Some(row.last_served_s()? - row.revoked_s?));
        Self {
            wrong_bytes: sum(rows, |row| row.wrong_bytes),
            nonce_reuses: merged.packets.nonce_reuses,
            offset_conflicts: merged.packets.offset_conflicts,
            longest_silence_s: longest(timed(rows).map(|row| row.longest_silence_s)),
            longest_lockout_s: to_micros(longest(lockouts)),
            opened_after_lockout: sum(rows, |row| row.opened_after_lockout),
            members_without_key_at_switch: timed(rows).map(|row| row.switches_without_key).sum(),
        }
    }
}
