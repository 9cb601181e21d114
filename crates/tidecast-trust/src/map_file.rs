//! The TOML file in which an operator describes the provider's network.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::network_map::{
    Description, Link, LinkIndex, MapError, NetworkMap, Part, Policy, Prefix, Relay, Repeater,
};
use tidecast_wire::relay::RelayKey;
use toml::Spanned;

use crate::provider::check_fastest_line;
use crate::units::{Rate, Span};
use crate::{Error, Version, parse_toml};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MapFile {
    #[serde(default)]
    version: Version,
    slowest_line: Option<Spanned<Rate>>,
    fastest_line: Option<Spanned<Rate>>,
    refuse_outsiders: Option<Spanned<bool>>,
    outage_wait: Option<Spanned<Span>>,
    #[serde(default, rename = "link")]
    links: Vec<LinkTable>,
    #[serde(default, rename = "relay", skip_serializing_if = "Vec::is_empty")]
    relays: Vec<RelayTable>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayTable {
    name: Spanned<Name>,
    link: Name,
    address: SocketAddr,
    ipv6_address: Option<SocketAddr>,
    rate: Rate,
    key: RelayKey,
    origin: Option<RelayKey>,
    title_prefix: Option<Name>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkTable {
    name: Spanned<Name>,
    parent: Option<Spanned<Name>>,
    rate: Spanned<Rate>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    prefixes: Vec<Spanned<String>>,
    multicast: Option<bool>,
    lower_effort: Option<bool>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    repeaters: Vec<Spanned<String>>,
}

/// A map's file, which has been parsed and has yet to be checked.
pub struct MapText<'a> {
    path: &'a Path,
    text: &'a str,
    file: MapFile,
}

impl<'a> MapText<'a> {
    /// Parses what was read from `path`.
    pub fn parse(path: &'a Path, text: &'a str) -> Result<Self, Error> {
        Ok(Self { path, text, file: parse_toml(path, text)? })
    }

    /// Its map. An error names the line at fault.
    /// `lines_bps` stands for the slowest and the fastest line where the file leaves them out.
    pub fn map(&self, lines_bps: (u64, u64)) -> Result<NetworkMap, Error> {
        let Self { path, text, file } = self;
        let map = file.describe(lines_bps).and_then(NetworkMap::try_from);
        let map = map.and_then(|map| map.with_repeaters(file.repeaters()?));
        let map = map.and_then(|map| map.with_policy(file.policy()));
        map.and_then(|map| map.with_relays(file.relays()?)).map_err(|MapError { part, cause }| {
            let line = 1 + text[..file.span_of(part).start].matches('\n').count();
            Error::invalid(path, format!("line {line}: {cause}"))
        })
    }
}

/// Parses and checks a map, as [`MapText`] does.
pub fn parse_map(path: &Path, text: &str, lines_bps: (u64, u64)) -> Result<NetworkMap, Error> {
    MapText::parse(path, text)?.map(lines_bps)
}

/// A map as the text that [`parse_map`] reads.
pub fn spell_map(map: &NetworkMap) -> String {
    MapFile::of(map, map.indices()).spelled()
}

/// The same of two maps, without the links that both have alike. Spelling a large map takes seconds.
pub fn spell_differences(maps: [&NetworkMap; 2]) -> [String; 2] {
    let spell = |own: &NetworkMap, other: &NetworkMap| {
        let by_name: HashMap<_, _> = other.indices().map(|it| (&other.link(it).name, it)).collect();
        let differs = |index: &LinkIndex| {
            let theirs = by_name.get(&own.link(*index).name);
            theirs.is_none_or(|it| settings(own, *index) != settings(other, *it))
        };
        MapFile::of(own, own.indices().filter(differs)).spelled()
    };
    [spell(maps[0], maps[1]), spell(maps[1], maps[0])]
}

/// All that a map says of a link, in a form that another map's indices don't affect.
fn settings(map: &NetworkMap, index: LinkIndex) -> impl PartialEq + use<'_> {
    let Link { name: _, parent, rate_bps, prefixes, multicast, lower_effort } = map.link(index);
    let repeaters = Vec::from_iter(map.repeaters_at(index).iter().map(|it| it.1));
    (parent.map(|it| &map.link(it).name), rate_bps, prefixes, multicast, lower_effort, repeaters)
}

/// A relay at the link of this name, as a table to add to a map's text.
pub fn spell_relay(relay: &Relay, link: &Name) -> String {
    let table = toml::to_string(&RelayTable::new(relay, link));
    format!("[[relay]]\n{}", table.expect("every field has a TOML form"))
}

fn unplaced<T>(value: T) -> Spanned<T> {
    Spanned::new(0..0, value)
}

impl MapFile {
    fn of(map: &NetworkMap, links: impl Iterator<Item = LinkIndex>) -> Self {
        let table = |index: LinkIndex| {
            let link = map.link(index);
            let repeaters = map.repeaters_at(index).iter().map(|it| unplaced(it.1.to_string()));
            LinkTable {
                name: unplaced(link.name.clone()),
                parent: link.parent.map(|parent| unplaced(map.link(parent).name.clone())),
                rate: unplaced(Rate(link.rate_bps)),
                prefixes: link.prefixes.iter().map(|prefix| unplaced(prefix.to_string())).collect(),
                multicast: (!link.multicast).then_some(false),
                lower_effort: link.lower_effort.then_some(true),
                repeaters: repeaters.collect(),
            }
        };
        let relays = map.relays().iter().map(|it| RelayTable::new(it, &map.link(it.link).name));
        Self {
            version: Version,
            slowest_line: Some(unplaced(Rate(map.description().slowest_line_bps))),
            fastest_line: Some(unplaced(Rate(map.description().fastest_line_bps))),
            refuse_outsiders: map.policy().refuses_outsiders.then(|| unplaced(true)),
            outage_wait: map.policy().outage_wait.map(|wait| unplaced(Span(wait))),
            links: links.map(table).collect(),
            relays: relays.collect(),
        }
    }

    fn spelled(&self) -> String {
        toml::to_string(self).expect("every field has a TOML form")
    }

    fn describe(&self, lines_bps: (u64, u64)) -> Result<Description, MapError> {
        // Links past the largest index are past the limit too, which is checked afterwards.
        let index = |place: usize| place.try_into().unwrap_or(LinkIndex::MAX);
        let names = self.links.iter().enumerate().rev();
        let indices = names.map(|(place, table)| (table.name.get_ref(), index(place))).collect();
        let links = self.links.iter().enumerate().map(|(place, table)| table.link(place, &indices));
        check_fastest_line(self.fastest_line.as_ref().map_or(0, |r| r.get_ref().0))
            .map_err(|cause| MapError { part: Part::Lines, cause })?;
        Ok(Description {
            slowest_line_bps: self.slowest_line.as_ref().map_or(lines_bps.0, |r| r.get_ref().0),
            fastest_line_bps: self.fastest_line.as_ref().map_or(lines_bps.1, |r| r.get_ref().0),
            links: links.collect::<Result<_, _>>()?,
        })
    }

    fn policy(&self) -> Policy {
        Policy {
            refuses_outsiders: self.refuse_outsiders.as_ref().is_some_and(|it| *it.get_ref()),
            outage_wait: self.outage_wait.as_ref().map(|it| it.get_ref().0),
        }
    }

    fn relays(&self) -> Result<Vec<Relay>, MapError> {
        let links: HashMap<_, _> =
            self.links.iter().map(|link| link.name.get_ref()).zip(0..).collect();
        let relay = |(place, table): (usize, &RelayTable)| {
            let RelayTable { name, link, address, ipv6_address, rate, key, origin, title_prefix } =
                table;
            let missing = || MapError {
                part: Part::Relay(place),
                cause: format!("no link is named \"{link}\""),
            };
            Ok(Relay {
                name: name.get_ref().clone(),
                link: *links.get(link).ok_or_else(missing)?,
                address: *address,
                ipv6_address: *ipv6_address,
                origin: *origin,
                rate_bps: rate.0,
                key: *key,
                title_prefix: title_prefix.clone(),
            })
        };
        self.relays.iter().enumerate().map(relay).collect()
    }

    fn repeaters(&self) -> Result<Vec<Repeater>, MapError> {
        let repeater = |(place, (link, text)): (usize, (LinkIndex, &Spanned<String>))| {
            let address = text.get_ref().trim().parse().map_err(|_| MapError {
                part: Part::Repeater(place),
                cause: format!(
                    "{:?} is not an address and port, such as 192.0.2.1:2268 or [2001:db8::1]:2268",
                    text.get_ref()
                ),
            });
            Ok((link, address?))
        };
        self.repeater_entries().enumerate().map(repeater).collect()
    }

    fn repeater_entries(&self) -> impl Iterator<Item = (LinkIndex, &Spanned<String>)> {
        (0..)
            .zip(&self.links)
            .flat_map(|(index, link)| link.repeaters.iter().map(move |it| (index, it)))
    }

    fn span_of(&self, part: Part) -> Range<usize> {
        match part {
            Part::Lines => self
                .slowest_line
                .as_ref()
                .or(self.fastest_line.as_ref())
                .map_or(0..0, Spanned::span),
            Part::Links => 0..0,
            Part::Outsiders => self.refuse_outsiders.as_ref().map_or(0..0, Spanned::span),
            Part::OutageWait => self.outage_wait.as_ref().map_or(0..0, Spanned::span),
            Part::Relay(relay) => self.relays[relay].name.span(),
            Part::Repeater(place) => {
                self.repeater_entries().nth(place).map_or(0..0, |it| it.1.span())
            }
            Part::Name(link) => self.links[link].name.span(),
            Part::Parent(link) => {
                self.links[link].parent.as_ref().unwrap_or(&self.links[link].name).span()
            }
            Part::Rate(link) => self.links[link].rate.span(),
            Part::Prefix(link, prefix) => self.links[link].prefixes[prefix].span(),
        }
    }
}

impl LinkTable {
    fn link(&self, place: usize, indices: &HashMap<&Name, LinkIndex>) -> Result<Link, MapError> {
        let parent = |name: &Name| {
            indices.get(name).copied().ok_or_else(|| MapError {
                part: Part::Parent(place),
                cause: format!("no link is named \"{name}\""),
            })
        };
        let prefix = |(nth, text): (usize, &String)| {
            text.trim().parse::<Prefix>().map_err(|_| MapError {
                part: Part::Prefix(place, nth),
                cause: format!("{text:?} is not a prefix such as 192.0.2.0/24 or 2001:db8::/32"),
            })
        };
        let prefixes = self.prefixes.iter().map(Spanned::get_ref).enumerate().map(prefix);
        Ok(Link {
            name: self.name.get_ref().clone(),
            parent: self.parent.as_ref().map(Spanned::get_ref).map(parent).transpose()?,
            rate_bps: self.rate.get_ref().0,
            prefixes: prefixes.collect::<Result<_, _>>()?,
            multicast: self.multicast.unwrap_or(true),
            lower_effort: self.lower_effort.unwrap_or(false),
        })
    }
}

impl RelayTable {
    fn new(relay: &Relay, link: &Name) -> Self {
        let Relay { name, address, ipv6_address, rate_bps, key, origin, title_prefix, .. } =
            relay.clone();
        Self {
            name: unplaced(name),
            link: link.clone(),
            address,
            ipv6_address,
            rate: Rate(rate_bps),
            key,
            origin,
            title_prefix,
        }
    }
}
