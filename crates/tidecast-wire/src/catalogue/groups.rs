//! The multicast groups of a title's channels.
//!
//! A title has one run of groups, sixteen for each channel. A channel's layers take them in order.
//! They start at a multiple of sixteen, unless the title was published with stripes.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::catalogue::{MAX_LAYERS, Title};
use crate::ids::{ChannelIndex, LayerIndex};

const GROUPS_PER_CHANNEL: u128 = MAX_LAYERS as u128;
/// The distance between titles that are placed by their numbers.
const NUMBERED_RUN: u128 = 2048;
/// IPv4 groups share an Ethernet address when their low 23 bits agree (RFC 1112, section 6.4).
const ETHERNET_PERIOD: u128 = 1 << 23;
/// The IPv6 groups that hosts may choose among. Each has an Ethernet address of its own.
const IPV6_GROUPS: u128 = 1 << 31;
/// The first of each period are those of 224.0.0.0/23, which switches may flood to every port.
const FLOODED: u128 = 512;

/// A prefix of source-specific groups (RFC 4607), from which titles get theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct GroupRange(IpNet);

/// Why groups can't be had.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum GroupError {
    /// The text is not a prefix of source-specific groups.
    #[error("{0:?} is not a prefix within 232.0.0.0/8 or ff3x::/96, such as 232.7.0.0/16")]
    NotSourceSpecific(String),
    /// Other titles leave no run that is long enough.
    #[error("the group range {0} has no {1} free groups in a row: widen it, or withdraw a title")]
    Full(GroupRange, u128),
}

impl GroupRange {
    /// All the groups that hosts may choose among, in the family of `source` (RFC 4607, section 1).
    pub fn of_family(source: IpAddr) -> Self {
        let prefix = if source.is_ipv4() { "232.0.0.0/8" } else { "ff3e::8000:0/97" };
        prefix.parse().expect("both are source-specific")
    }

    /// Whether `source` can send to its groups.
    pub fn suits(&self, source: IpAddr) -> bool {
        self.0.addr().is_ipv4() == source.is_ipv4()
    }

    /// The first group for a title of so many `channels`: the first free place from a `random` one
    /// (RFC 4607, section 4.3) that no title in `others` is using. A withdrawn title's groups are taken
    /// last, as it can't come back while another has them.
    pub fn place<'a>(
        &self,
        channels: usize,
        others: impl IntoIterator<Item = &'a Title>,
        random: u64,
    ) -> Result<IpAddr, GroupError> {
        let mut others = Vec::from_iter(others);
        self.place_beside(channels, &others, random).or_else(|_| {
            others.retain(|title| !title.withdrawn);
            self.place_beside(channels, &others, random)
        })
    }

    fn place_beside(
        &self,
        channels: usize,
        others: &[&Title],
        random: u64,
    ) -> Result<IpAddr, GroupError> {
        let (family, count) = (self.0.addr(), channels as u128 * GROUPS_PER_CHANNEL);
        let range = bits(self.0.network())..bits(self.0.broadcast()) + 1;
        let mut taken: Vec<_> = others.iter().map(|title| groups_of(title, family)).collect();
        if family.is_ipv4() {
            let period = range.start / ETHERNET_PERIOD * ETHERNET_PERIOD;
            taken.extend([period, period + ETHERNET_PERIOD].map(|start| start..start + FLOODED));
        }
        taken.sort_by_key(|run| run.start);
        let first_free = |from: u128| {
            let past = |first: u128, run: &Range<u128>| {
                if run.start < first + count {
                    first.max(run.end.next_multiple_of(GROUPS_PER_CHANNEL))
                } else {
                    first
                }
            };
            Some(taken.iter().fold(from, past)).filter(|first| first + count <= range.end)
        };
        // A multiple of the run's length, so that equal titles leave no useless gaps between them.
        let places = ((range.end - range.start) / count.max(1)).max(1);
        let first = first_free(range.start + u128::from(random) % places * count);
        let first =
            first.or_else(|| first_free(range.start)).ok_or(GroupError::Full(*self, count))?;
        Ok(address(first, family))
    }
}

impl Title {
    /// Whether the two have a group in common, in a family in which either was given its groups.
    pub fn shares_groups_with(&self, other: &Self) -> bool {
        self.first_group.into_iter().chain(other.first_group).any(|family| {
            let (ours, theirs) = (groups_in_use(self, family), groups_in_use(other, family));
            ours.start.max(theirs.start) < ours.end.min(theirs.end)
        })
    }

    /// The group of a channel's first layer, for senders of `source`'s family.
    pub fn group(&self, channel: ChannelIndex, source: IpAddr) -> IpAddr {
        address(groups_of(self, source).start + u128::from(channel) * GROUPS_PER_CHANNEL, source)
    }
}

/// The group and port of a layer of the channel on `group`.
pub fn layer_group(group: SocketAddr, layer: LayerIndex) -> SocketAddr {
    SocketAddr::new(address(bits(group.ip()) + u128::from(layer), group.ip()), group.port())
}

/// The group of the channel that has a layer on `group`.
pub fn channel_group(group: IpAddr) -> IpAddr {
    address(bits(group) / GROUPS_PER_CHANNEL * GROUPS_PER_CHANNEL, group)
}

fn groups_of(title: &Title, family: IpAddr) -> Range<u128> {
    // A title that was given none in this family has a place by its number, clear of flooded groups.
    let by_number = || {
        let groups = if family.is_ipv4() { ETHERNET_PERIOD } else { IPV6_GROUPS };
        let place = 1 + u128::from(title.number.on_the_wire()) % (groups / NUMBERED_RUN - 1);
        bits(GroupRange::of_family(family).0.network()) + place * NUMBERED_RUN
    };
    let given = title.first_group.filter(|group| group.is_ipv4() == family.is_ipv4());
    let first = given.map_or_else(by_number, bits);
    first..first + title.plan.channels.len() as u128 * GROUPS_PER_CHANNEL
}

/// Those up to its last layer. Titles that were published with stripes lie that close together.
fn groups_in_use(title: &Title, family: IpAddr) -> Range<u128> {
    let (run, unused) =
        (groups_of(title, family), MAX_LAYERS.saturating_sub(title.plan.layers.len()));
    run.start..(run.end - unused as u128).max(run.start)
}

/// 232.0.0.0/8 and ff3x::/32 (RFC 4607).
pub fn is_source_specific(group: IpAddr) -> bool {
    match group {
        IpAddr::V4(group) => group.octets()[0] == 232,
        IpAddr::V6(group) => matches!(group.segments(), [0xff30..=0xff3f, 0, ..]),
    }
}

fn bits(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => address.to_bits().into(),
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn address(bits: u128, family: IpAddr) -> IpAddr {
    match family {
        IpAddr::V4(_) => Ipv4Addr::from_bits(bits as u32).into(),
        IpAddr::V6(_) => Ipv6Addr::from_bits(bits).into(),
    }
}

impl FromStr for GroupRange {
    type Err = GroupError;

    fn from_str(text: &str) -> Result<Self, GroupError> {
        let is_range = |net: &IpNet| {
            let is_in_96 = |group| matches!(group, IpAddr::V6(g) if g.segments()[1..6] == [0; 5]);
            let ends = [net.network(), net.broadcast()];
            *net == net.trunc()
                && ends
                    .into_iter()
                    .all(|end| is_source_specific(end) && (end.is_ipv4() || is_in_96(end)))
        };
        let net = text.parse().ok().filter(is_range);
        net.map(Self).ok_or_else(|| GroupError::NotSourceSpecific(text.into()))
    }
}

impl TryFrom<String> for GroupRange {
    type Error = GroupError;

    fn try_from(text: String) -> Result<Self, GroupError> {
        text.parse()
    }
}

impl From<GroupRange> for String {
    fn from(range: GroupRange) -> Self {
        range.to_string()
    }
}

impl fmt::Display for GroupRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalogue::Plan;

    #[test]
    fn titles_share_only_the_groups_that_their_layers_use() {
        let at = |first| Title {
            first_group: Some([232, 7, 0, first].into()),
            plan: Plan {
                layers: vec![1; 8],
                channels: Vec::from_iter(Some(0..1)),
                dwell_ms: None,
                short_dwell: None,
            },
            ..Title::reserved(0, None, None)
        };
        assert!(at(0).shares_groups_with(&at(7)) && !at(0).shares_groups_with(&at(8)));
    }
}
