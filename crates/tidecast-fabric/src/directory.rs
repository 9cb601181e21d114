//! Each line's address and host.
//!
//! The lines directly under a link share a prefix, as a provider's would. They also fill as few hosts as they can, so
//! that a host needs few links' packets and talks to few edges.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU16;
use std::ops::Range;

use rustc_hash::FxHashSet;

use crate::Topology;

/// Consoles are in 10.0.0.0/7. Each has two addresses, and a move takes it to the other.
const NETWORK: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const ADDRESSES_PER_SLOT: u32 = 2;
const FIRST_PORT: u16 = 1024;
const NO_LINE: u32 = u32::MAX;

#[derive(Debug, PartialEq)]
pub(crate) struct Directory {
    /// By link, its slots. Their number is a power of two or zero, and divides the first.
    blocks: Vec<Range<u32>>,
    /// By line, its slot and its host.
    places: Vec<(u32, u16)>,
    /// By slot.
    lines: Vec<u32>,
}

impl Directory {
    /// `hosts` are those for plain lines and those for summarised ones, each with its weight.
    pub fn new(topology: &Topology, hosts: [Vec<(u16, NonZeroU16)>; 2]) -> Self {
        // Lines under summarised links are dealt a link at a time, below, and relays' lines go where their relays are.
        let relays = FxHashSet::from_iter(topology.relays.iter().chain(&topology.more_relay_lines));
        let class = |line| match topology.summarised_link_of(line) {
            None if relays.contains(&line) => 3,
            None => usize::from(topology.is_summarised(line)),
            Some(_) => 2,
        };
        let [plain, summarised, by_link] = [0, 1, 2].map(|of| {
            let lines = (0..topology.lines.len() as u32).filter(|&line| class(line) == of);
            host_of_each(lines.count(), &hosts[of.min(1)])
        });
        let mut hosts = [plain, summarised, Vec::new(), Vec::new()].map(Vec::into_iter);
        let mut under = vec![Vec::new(); topology.links.len()];
        (0u32..)
            .zip(&topology.lines)
            .for_each(|(index, line)| under[line.link as usize].push(index));
        under.iter_mut().for_each(|lines| lines.sort_unstable_by_key(|&line| scatter(line)));

        let mut largest_first =
            Vec::from_iter((0..under.len()).filter(|&link| !under[link].is_empty()));
        largest_first.sort_by_key(|&link| std::cmp::Reverse(under[link].len().next_power_of_two()));
        let (mut blocks, mut lines) = (vec![0..0; under.len()], Vec::new());
        let mut places = vec![(0, 0); topology.lines.len()];
        for link in largest_first {
            let first = lines.len();
            for &line in &under[link] {
                places[line as usize] =
                    (lines.len() as u32, hosts[class(line)].next().unwrap_or_default());
                lines.push(line);
            }
            lines.resize(first + under[link].len().next_power_of_two(), NO_LINE);
            blocks[link] = first as u32..lines.len() as u32;
        }
        let mut by_parent = Vec::from_iter(topology.packet_links()..under.len());
        by_parent.sort_unstable_by_key(|&link| (topology.links[link].parent, scatter(link as u32)));
        let mut dealt = 0;
        for lines in by_parent.into_iter().map(|link| &under[link]) {
            lines.iter().for_each(|&line| places[line as usize].1 = by_link[dealt]);
            dealt += lines.len();
        }
        Self { blocks, places, lines }
    }

    pub fn host(&self, line: usize) -> usize {
        self.places[line].1.into()
    }

    pub fn move_line(&mut self, line: u32, host: u16) {
        self.places[line as usize].1 = host;
    }

    /// A host's lines, link by link.
    pub fn lines_on(&self, host: usize) -> impl Iterator<Item = u32> {
        self.lines
            .iter()
            .copied()
            .filter(move |&line| line != NO_LINE && self.host(line as usize) == host)
    }

    /// A console's address after it has moved `moves` times and opened `sockets` sockets.
    pub fn address(&self, line: u32, moves: u8, sockets: u16) -> SocketAddrV4 {
        let ip =
            first_address(self.places[line as usize].0) + u32::from(moves) % ADDRESSES_PER_SLOT;
        SocketAddrV4::new(ip.into(), FIRST_PORT + sockets.wrapping_add(moves.into()) % 60_000)
    }

    pub fn line_at(&self, address: Ipv4Addr) -> Option<u32> {
        let slot = address.to_bits().checked_sub(NETWORK)? / ADDRESSES_PER_SLOT;
        self.lines.get(slot as usize).copied().filter(|&line| line != NO_LINE)
    }

    pub fn prefix(&self, link: usize) -> Option<(Ipv4Addr, u8)> {
        let block = &self.blocks[link];
        let host_bits = (block.len() as u32 * ADDRESSES_PER_SLOT).checked_ilog2()?;
        Some((first_address(block.start).into(), (Ipv4Addr::BITS - host_bits) as u8))
    }
}

/// Multiplying by the golden ratio scatters neighbours, which tend to be of one kind.
fn scatter(index: u32) -> u32 {
    index.wrapping_mul(0x9e37_79b9)
}

/// Each host in turn, as many times as its weight's share of `lines`.
fn host_of_each(lines: usize, hosts: &[(u16, NonZeroU16)]) -> Vec<u16> {
    let total: u64 = hosts.iter().map(|(_, weight)| u64::from(weight.get())).sum();
    let (mut placed, mut so_far) = (Vec::with_capacity(lines), 0);
    for &(host, weight) in hosts {
        so_far += u64::from(weight.get());
        placed.resize((so_far * lines as u64).div_ceil(total) as usize, host);
    }
    placed
}

fn first_address(slot: u32) -> u32 {
    NETWORK + slot * ADDRESSES_PER_SLOT
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Line, Link};

    #[test]
    fn a_links_lines_alone_are_in_its_prefix_and_fill_few_hosts() {
        let mut topology = Topology::simple(1, 1_000_000);
        topology.links.extend(vec![Link::new(Some(0), 1); 5]);
        let link_of =
            |line: u32| [1, 2, 2, 3, 3, 3, 3, 3, 4, 4][line as usize % 10] + u32::from(line == 9);
        topology.lines =
            (0..1000).map(|line| Line { link: link_of(line), ..topology.lines[0] }).collect();
        let directory = Directory::new(
            &topology,
            [(3..13).map(|host| (host, NonZeroU16::MIN)).collect(), Vec::new()],
        );
        assert_eq!(directory.prefix(0), None);
        for (line, moves) in (0..1000).flat_map(|line| [(line, 0), (line, 1)]) {
            let address = *directory.address(line, moves, 1).ip();
            let holds = |&link: &usize| {
                let (first, length) = directory.prefix(link).unwrap();
                address.to_bits() >> (32 - length) << (32 - length) == first.to_bits()
            };
            assert_eq!(Vec::from_iter((1..6).filter(holds)), [link_of(line) as usize]);
            assert_eq!(directory.line_at(address), Some(line));
        }
        for host in 3..13 {
            let mut links = Vec::from_iter(directory.lines_on(host).map(link_of));
            assert_eq!(links.len(), 100);
            links.dedup();
            assert!(links.len() <= 3, "{links:?}");
        }
        assert_eq!(
            [[9, 255, 255, 255], [10, 9, 0, 0]].map(|ip| directory.line_at(ip.into())),
            [None; 2]
        );
    }

    #[test]
    fn a_summarised_link_has_one_host_and_a_host_has_links_of_few_parents() {
        let mut topology = Topology::simple(1, 1_000_000);
        topology.links.extend(vec![Link::new(Some(0), 1); 4]);
        topology.links.extend((0..400).map(|link| Link::new(Some(1 + link % 4), 1)));
        let line = |line: u32| Line { link: 5 + line % 400, ..topology.lines[0] };
        topology.lines = (0..2800).map(line).collect();
        topology.summarised.push(0..2800);
        topology.summarised_links = 400;
        let hosts = (0..8).map(|host| (host, NonZeroU16::MIN)).collect();
        let directory = Directory::new(&topology, [Vec::new(), hosts]);
        assert!((0..2800).all(|line| directory.host(line) == directory.host(line % 400)));
        for host in 0..8 {
            let parents = directory.lines_on(host).map(|line| topology.packet_link_of(line));
            assert_eq!(Vec::from_iter(parents), [1 + host as u32 / 2; 350]);
        }
    }

    #[test]
    fn relays_lines_take_no_consoles_places() {
        let mut topology = Topology::simple(1, 1_000_000);
        topology.lines.truncate(1000);
        topology.relays.extend(10..1000);
        let hosts = (1..3).map(|host| (host, NonZeroU16::MIN)).collect();
        let directory = Directory::new(&topology, [hosts, Vec::new()]);
        assert_eq!((0..10).filter(|&line| directory.host(line) == 1).count(), 5);
    }

    #[test]
    fn hosts_take_lines_in_proportion_to_their_weights() {
        let mut topology = Topology::simple(1, 1_000_000);
        topology.lines = vec![topology.lines[0]; 1001];
        let weights = [100, 50, 250].map(|weight| NonZeroU16::new(weight).unwrap());
        let directory = Directory::new(&topology, [(1..).zip(weights).collect(), Vec::new()]);
        assert_eq!([0, 1, 2, 3].map(|host| directory.lines_on(host).count()), [0, 251, 125, 625]);
    }
}
