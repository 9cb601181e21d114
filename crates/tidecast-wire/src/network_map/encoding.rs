//! A map as the log stores it and admin calls carry it.
//!
//! It is one CBOR array: the version, the slowest and the fastest line, and the links. A link is an
//! array of its name, parent, rate, [`Forwarding`] and prefixes. A prefix is a byte string of 4 or
//! 16 address bytes and a length.
//!
//! That is version 1. A map with relays is an array of the number 2, its links as a byte string of
//! version 1, and its relays. A map with repeaters is the same with the number 3, and then those.
//! One with a [`Policy`] has the number 4, and that last.

use std::net::IpAddr;

use bytes::Bytes;
use minicbor::bytes::{ByteSlice, ByteVec};
use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder};

use super::{
    Description, LOWER_EFFORT_DSCP, Link, MapHash, NetworkMap, Policy, Prefix, Relay, Repeater,
};

const VERSION: u8 = 1;
const WITH_RELAYS: u8 = 2;
const WITH_REPEATERS: u8 = 3;
const WITH_POLICY: u8 = 4;

/// What a link does with channels: `false` or `true` for whether it forwards them, or else the code
/// point of the lower-effort class in which it does.
#[derive(Clone, Copy, PartialEq)]
enum Forwarding {
    Plain(bool),
    LowerEffort,
}

impl<C> Encode<C> for Forwarding {
    fn encode<W: Write>(
        &self,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        match *self {
            Self::Plain(forwards) => to.bool(forwards)?.ok(),
            Self::LowerEffort => to.u8(LOWER_EFFORT_DSCP)?.ok(),
        }
    }
}

impl<C> Decode<'_, C> for Forwarding {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        match from.probe().u8() {
            Ok(LOWER_EFFORT_DSCP) => from.skip().map(|()| Self::LowerEffort),
            _ => from.bool().map(Self::Plain),
        }
    }
}

impl<C> Encode<C> for Link {
    fn encode<W: Write>(
        &self,
        to: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        let forwarding = match self.lower_effort {
            true => Forwarding::LowerEffort,
            false => Forwarding::Plain(self.multicast),
        };
        to.array(5)?.encode(&self.name)?.encode(self.parent)?.u64(self.rate_bps)?;
        to.encode(forwarding)?.array(self.prefixes.len() as u64)?;
        for prefix in &self.prefixes {
            let mut bytes = [prefix.prefix_len(); 17];
            let address: &[u8] = match prefix.addr() {
                IpAddr::V4(address) => &address.octets(),
                IpAddr::V6(address) => &address.octets(),
            };
            bytes[..address.len()].copy_from_slice(address);
            to.bytes(&bytes[..=address.len()])?;
        }
        Ok(())
    }
}

impl<C> Decode<'_, C> for Link {
    fn decode(from: &mut Decoder<'_>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        let (name, parent, rate_bps, forwarding, prefixes): (_, _, _, Forwarding, Vec<&ByteSlice>) =
            from.decode()?;
        let prefix = |bytes: &ByteSlice| {
            let (length, address) = bytes.split_last()?;
            let v4 = <[u8; 4]>::try_from(address).map(IpAddr::from);
            let address = v4.or_else(|_| <[u8; 16]>::try_from(address).map(IpAddr::from)).ok()?;
            Prefix::new(address, *length).ok()
        };
        let mut link = Self {
            name,
            parent,
            rate_bps,
            prefixes: Vec::with_capacity(prefixes.len()),
            multicast: forwarding != Forwarding::Plain(false),
            lower_effort: forwarding == Forwarding::LowerEffort,
        };
        for bytes in prefixes {
            link.prefixes.push(prefix(bytes).ok_or(minicbor::decode::Error::message("no prefix"))?);
        }
        Ok(link)
    }
}

pub(super) fn hasher(description: &Description) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&encode(description));
    hasher
}

/// A map's digest, which leaves out its relays and its policy, and its hash. The `hasher` has taken in its links.
pub(super) fn hashes(
    mut hasher: blake3::Hasher,
    relays: &[Relay],
    repeaters: &[Repeater],
    policy: Policy,
) -> (u32, MapHash) {
    repeaters.iter().for_each(|repeater| _ = hasher.update(&to_vec(repeater)));
    let links = hasher.finalize();
    let [a, b, c, d, ..] = *links.as_bytes();
    let rest = if policy == Policy::default() { to_vec(relays) } else { to_vec((policy, relays)) };
    let all = blake3::keyed_hash(links.as_bytes(), &rest);
    (u32::from_le_bytes([a, b, c, d]), MapHash(all.into()))
}

pub(super) fn to_vec(value: impl Encode<()>) -> Vec<u8> {
    minicbor::to_vec(value).expect("a vector takes any value")
}

fn encode(Description { slowest_line_bps, fastest_line_bps, links }: &Description) -> Vec<u8> {
    to_vec((VERSION, slowest_line_bps, fastest_line_bps, links))
}

fn decode(bytes: &[u8]) -> Option<Description> {
    let (version, slowest_line_bps, fastest_line_bps, links): (u8, _, _, _) =
        minicbor::decode(bytes).ok()?;
    (version == VERSION).then_some(Description { slowest_line_bps, fastest_line_bps, links })
}

impl From<NetworkMap> for Bytes {
    fn from(map: NetworkMap) -> Self {
        let links = encode(map.description());
        let encoded = match (map.relays(), &map.repeaters[..]) {
            (relays, repeaters) if map.policy != Policy::default() => {
                minicbor::to_vec((WITH_POLICY, ByteVec::from(links), relays, repeaters, map.policy))
            }
            ([], []) => Ok(links),
            (relays, []) => minicbor::to_vec((WITH_RELAYS, ByteVec::from(links), relays)),
            (relays, repeaters) => {
                minicbor::to_vec((WITH_REPEATERS, ByteVec::from(links), relays, repeaters))
            }
        };
        encoded.expect("a vector takes any value").into()
    }
}

/// A map of any version, with its links still in version 1.
#[derive(Default)]
struct Sections<'a> {
    links: &'a [u8],
    relays: Vec<Relay>,
    repeaters: Vec<Repeater>,
    policy: Policy,
}

impl<'a> Sections<'a> {
    fn of(bytes: &'a [u8]) -> Result<Self, minicbor::decode::Error> {
        let mut from = Decoder::new(bytes);
        from.array()?;
        let version = from.u8()?;
        if !(WITH_RELAYS..=WITH_POLICY).contains(&version) {
            return Ok(Self { links: bytes, ..Self::default() });
        }
        Ok(Self {
            links: from.bytes()?,
            relays: from.decode()?,
            repeaters: if version >= WITH_REPEATERS { from.decode()? } else { Vec::new() },
            policy: if version >= WITH_POLICY { from.decode()? } else { Policy::default() },
        })
    }
}

impl TryFrom<Bytes> for NetworkMap {
    type Error = String;

    fn try_from(bytes: Bytes) -> Result<Self, String> {
        let unknown = "the network map is not a map of version 1, 2, 3 or 4";
        let Sections { links, relays, repeaters, policy } =
            Sections::of(&bytes).map_err(|_| unknown)?;
        Self::try_from(decode(links).ok_or(unknown)?)
            .and_then(|map| map.with_relays(relays))
            .and_then(|map| map.with_repeaters(repeaters))
            .and_then(|map| map.with_policy(policy))
            .map_err(|error| error.cause)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;
    use crate::network_map::relays::MAX_CACHES;
    use crate::network_map::{
        LinkIndex, MAX_LINK_NAME, MAX_LINKS, MAX_MAP_BYTES, MAX_PREFIXES, MAX_RELAYS, MAX_REPEATERS,
    };

    #[test]
    fn the_largest_map_is_within_its_bound_and_reads_back() {
        let prefix = |n: usize| Prefix::from(IpAddr::from(Ipv6Addr::from_bits(!(n as u128))));
        let link = |index: usize| Link {
            name: format!("{index:MAX_LINK_NAME$}").parse().unwrap(),
            parent: Some(MAX_LINKS as LinkIndex - 1).filter(|_| index + 1 < MAX_LINKS),
            rate_bps: u64::MAX,
            prefixes: (index..MAX_PREFIXES).step_by(MAX_LINKS).map(prefix).collect(),
            multicast: index.is_multiple_of(2),
            lower_effort: index.is_multiple_of(4),
        };
        let mut links: Vec<_> = (0..MAX_LINKS).map(link).collect();
        links[0].prefixes[0] = "192.0.2.0/24".parse().unwrap();
        let description = Description { slowest_line_bps: 1, fastest_line_bps: 2, links };
        let map = NetworkMap::try_from(description).unwrap();
        let bytes = Bytes::from(map.clone());
        assert!(NetworkMap::try_from(bytes.slice(..1000)).is_err());
        assert!(NetworkMap::try_from(bytes) == Ok(map.clone()));

        let relay = |index: usize| Relay {
            name: format!("{index:MAX_LINK_NAME$}").parse().unwrap(),
            link: MAX_LINKS as LinkIndex - 1,
            address: ([203, 0, 113, 200], u16::MAX - index as u16).into(),
            ipv6_address: Some((Ipv6Addr::from_bits(u128::MAX / 2 - index as u128), 4433).into()),
            origin: format!("{:064x}", index - index % MAX_CACHES)
                .parse()
                .ok()
                .filter(|_| !index.is_multiple_of(MAX_CACHES)),
            rate_bps: u64::MAX,
            key: format!("{index:064x}").parse().unwrap(),
            title_prefix: "t".repeat(MAX_LINK_NAME).parse().ok(),
        };
        let map = map.with_relays((0..MAX_RELAYS).map(relay).collect()).unwrap();
        let bytes = Bytes::from(map.clone());
        assert!(NetworkMap::try_from(bytes) == Ok(map.clone()));

        let mut description = map.description().clone();
        description.links.iter_mut().for_each(|link| link.multicast = true);
        let repeater = |index| (MAX_LINKS as LinkIndex - 1, relay(index).ipv6_address.unwrap());
        let map = NetworkMap::try_from(description).unwrap().with_relays(map.relays().to_vec());
        let map = map.unwrap().with_repeaters((0..MAX_REPEATERS).map(repeater).collect()).unwrap();
        let bytes = Bytes::from(map.clone());
        assert!(bytes.len() < MAX_MAP_BYTES, "{}", bytes.len());
        assert!(NetworkMap::try_from(bytes) == Ok(map));
    }
}
