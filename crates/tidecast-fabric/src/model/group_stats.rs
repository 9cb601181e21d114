//! Each channel's members on this host, who last sent to it, and how long it kept its members waiting.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{MILLISECOND, Nanos};
use crate::GroupCounters;
use crate::address::Flow;

/// A source counts as sending for this long after its last packet.
const RECENT: Nanos = 500 * MILLISECOND;
/// Groups past this many are carried but not counted.
const MAX_GROUPS: usize = 1 << 16;

#[derive(Debug)]
pub(crate) struct GroupStats {
    groups_per_channel: u32,
    /// By the first group of each channel.
    groups: FxHashMap<Ipv4Addr, Group>,
    sampled_second: u64,
}

#[derive(Debug, Default)]
struct Group {
    members: u64,
    /// Those for whom a pause counts.
    watched: u64,
    /// The last packet since it has had watched members throughout.
    silent_since: Option<Nanos>,
    last_packet: Option<(Ipv4Addr, Nanos)>,
    counters: GroupCounters,
}

impl GroupStats {
    pub fn new(groups_per_channel: u32) -> Self {
        Self { groups_per_channel, groups: FxHashMap::default(), sampled_second: 0 }
    }

    /// The first group of the channel that `group` is in.
    pub fn channel_of(&self, group: Ipv4Addr) -> Ipv4Addr {
        (group.to_bits() & !(self.groups_per_channel - 1)).into()
    }

    /// Adds to a channel's members and watched members, or takes from them.
    pub fn change(&mut self, group: Ipv4Addr, members: i64, watched: i64, now: Nanos) {
        if self.groups.len() == MAX_GROUPS && !self.groups.contains_key(&group) {
            return;
        }
        let group = self.groups.entry(group).or_default();
        group.members = group.members.saturating_add_signed(members);
        group.watched = group.watched.saturating_add_signed(watched);
        group.counters.peak_on_one_host = group.counters.peak_on_one_host.max(group.members);
        if group.watched == 0 {
            group.counters.longest_pause = group.longest_pause(now);
            group.silent_since = None;
        }
    }

    /// Notes a packet at the time its edge handed it over, whatever the links then did with it.
    pub fn packet(&mut self, flow: Flow, stamp: Nanos) {
        let Some(group) = self.groups.get_mut(&self.channel_of(flow.group)) else { return };
        // The packets of one flush share a stamp.
        if group.last_packet.is_some_and(|(_, last)| stamp <= last) {
            return;
        }
        group.last_packet = Some((flow.source, stamp));
        group.counters.longest_pause = group.longest_pause(stamp);
        group.silent_since = (group.watched > 0).then_some(stamp);
    }

    pub fn is_flowing(&self, flow: Flow, now: Nanos) -> bool {
        let channel = self.groups.get(&self.channel_of(flow.group));
        let last_packet = channel.and_then(|group| group.last_packet);
        last_packet.is_some_and(|(source, stamp)| source == flow.source && now < stamp + RECENT)
    }

    /// Records every group's members, once in each second.
    pub fn sample(&mut self, second: u64) {
        if std::mem::replace(&mut self.sampled_second, second) != second {
            for group in self.groups.values_mut().filter(|group| group.members > 0) {
                group.counters.members.add(second, group.members);
            }
        }
    }

    /// A pause that is still going on has not been measured yet.
    pub fn counters(&self) -> BTreeMap<Ipv4Addr, GroupCounters> {
        self.groups.iter().map(|(&address, group)| (address, group.counters.clone())).collect()
    }
}

impl Group {
    fn longest_pause(&self, now: Nanos) -> Duration {
        let pause = self.silent_since.map_or(0, |since| now.saturating_sub(since));
        self.counters.longest_pause.max(Duration::from_nanos(pause))
    }
}
