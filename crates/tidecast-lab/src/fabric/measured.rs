//! What the fabric counted, in a record's terms.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_fabric::{Counters, Health, Series};
use tidecast_relay::DOWNLOADS;
use tidecast_report::checker::Findings;
use tidecast_report::record::{ChannelRecord, LinkRecord, RelayRecord, SummaryRecords, Traffic};
use tidecast_report::{Record, Scenario};

use crate::clock::Clock;

#[derive(Serialize, Deserialize)]
pub(crate) struct Measured {
    pub(super) counters: Counters,
    pub(super) findings: Findings,
    pub(super) summary_consoles: SummaryRecords,
}

impl Measured {
    /// The record must have its consoles, in order, and its end.
    pub fn add_to(self, record: &mut Record, scenario: &Scenario, clock: Clock) {
        let Self { counters, findings, summary_consoles } = self;
        record.summary_consoles = summary_consoles;
        let last_second = clock.unix_second + record.ended.as_secs();
        let seconds = || clock.unix_second..=last_second;
        let at = |series: &Series, second: u64| {
            let index = second.checked_sub(series.first_second);
            index.and_then(|index| series.values.get(index as usize)).copied().unwrap_or(0)
        };
        let in_last = |second, sum| if second == last_second { sum } else { 0 };
        for (copy, link) in scenario.copies().zip(&counters.links) {
            let traffic = |second| Traffic {
                multicast_bytes: at(&link.multicast, second),
                unicast_bytes: at(&link.unicast, second),
                upstream_bytes: at(&link.upstream, second),
                upstream_packets: at(&link.upstream_packets, second),
                // The fabric has only their sums.
                queue_drops: in_last(second, link.queue_drops),
                neighbour_bytes: in_last(second, link.neighbour_bytes),
                neighbour_ms: in_last(second, link.neighbour_time.as_millis() as u64),
            };
            record.links.push(LinkRecord { copy, traffic: seconds().map(traffic).collect() });
        }
        for (&group, channel) in &counters.groups {
            let members = seconds().map(|second| at(&channel.members, second) as u32).collect();
            record.channels.push(ChannelRecord {
                group: group.into(),
                members,
                longest_gap: channel.longest_pause,
            });
        }
        for line in &counters.lines {
            if let Ok(place) =
                record.consoles.binary_search_by_key(&line.line, |console| console.console)
            {
                record.consoles[place].add_line(line);
            }
        }
        let (edges, relays) = counters.unicast_sent.split_at(scenario.fleet.edges.into());
        record.edge_unicast_bytes =
            edges.iter().flat_map(|sent| seconds().map(move |second| at(sent, second))).sum();
        let first_line: u32 = scenario.crowds.iter().map(|crowd| crowd.consoles).sum();
        let filling = first_line..first_line + (DOWNLOADS * relays.len()) as u32;
        let mut records = BTreeMap::<usize, RelayRecord>::new();
        for line in counters.lines.iter().filter(|line| filling.contains(&line.line)) {
            let index = (line.line - first_line) as usize % relays.len();
            let relay = records.entry(index).or_default();
            (relay.relay, relay.served_bytes) = (index as u16, relays[index].total());
            relay.fill_multicast_bytes += line.multicast_bytes;
            relay.fill_unicast_bytes += line.unicast_bytes;
        }
        // The last of them may be a mirror.
        records.remove(&scenario.relays.len());
        record.relays.extend(records.into_values());
        record.fabric_packets = counters.health.packets;
        record.unplanned_drops = counters.health.unplanned_drops;
        record.late_packets = counters.health.late_packets;
        record.worst_lag = counters.health.worst_lag;
        record.packets = findings;
        let Health { late_packets, packets, worst_lag, .. } = counters.health;
        if late_packets > packets / 1000 {
            tracing::warn!(
                "the fabric on host {} fell {worst_lag:.1?} behind, and was late with {late_packets} \
                 of {packets} packets",
                record.host
            );
        }
    }
}
