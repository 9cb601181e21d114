//! Queries and reports of IGMPv3 (RFC 3376, section 4) and MLDv2 (RFC 3810, section 5), as IP packets.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use crate::ip::{Header, ICMPV6, IGMP, put_address};
use crate::reader::{Malformed, Reader};

/// A kind of message: its type and the last byte of its destination, in IGMP and in MLD.
struct Kind([(u8, u8); 2]);

const QUERY: Kind = Kind([(0x11, 1), (130, 1)]);
const REPORT: Kind = Kind([(0x22, 22), (143, 22)]);

/// So many flows fit a packet of 1,280 bytes, even if each has an IPv6 group of its own.
pub(crate) const FLOWS_PER_REPORT: usize = 32;

/// What a report says of one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// What to do with the sources.
    pub action: Action,
    /// The group.
    pub group: IpAddr,
    /// Addresses of the group's family.
    pub sources: Vec<IpAddr>,
}

/// The types of record that source-specific multicast uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// `MODE_IS_INCLUDE`: these sources are still wanted.
    Keep = 1,
    /// `CHANGE_TO_INCLUDE_MODE`: only these are wanted.
    Replace = 3,
    /// `ALLOW_NEW_SOURCES`: these are wanted too.
    Allow = 5,
    /// `BLOCK_OLD_SOURCES`: these are no longer wanted.
    Block = 6,
}

/// A general query that asks to be answered at once, and again every `seconds`, which are under 128.
pub fn encode_query(is_ipv6: bool, seconds: u8) -> Vec<u8> {
    const ROBUSTNESS: u8 = 2;
    let mut body = vec![0; if is_ipv6 { 24 } else { 8 }];
    body[if is_ipv6 { 5 } else { 1 }] = 1;
    body.extend([ROBUSTNESS, seconds, 0, 0]);
    seal(&QUERY, is_ipv6, body)
}

/// How often a query asks to be answered.
pub fn decode_query(packet: &[u8]) -> Result<Duration, Malformed> {
    let (is_ipv6, mut body) = open(&QUERY, packet)?;
    body.bytes(if is_ipv6 { 20 } else { 4 })?;
    let [_robustness, code] = body.array()?.map(u64::from);
    let seconds = if code < 128 { code } else { (code & 0xf | 0x10) << ((code >> 4 & 7) + 3) };
    Ok(Duration::from_secs(seconds))
}

/// A report of records that are all of one family.
pub fn encode_report(is_ipv6: bool, records: &[Record]) -> Vec<u8> {
    let mut body = vec![0; 6];
    body.extend((records.len() as u16).to_be_bytes());
    for Record { action, group, sources } in records {
        body.extend([*action as u8, 0]);
        body.extend((sources.len() as u16).to_be_bytes());
        [group].into_iter().chain(sources).for_each(|address| put_address(*address, &mut body));
    }
    seal(&REPORT, is_ipv6, body)
}

/// A report's records, without those that ask for any source (RFC 4604, section 3.1).
pub fn decode_report(packet: &[u8]) -> Result<Vec<Record>, Malformed> {
    let (is_ipv6, mut body) = open(&REPORT, packet)?;
    let [_reserved, count] = [body.u16()?, body.u16()?];
    let mut records = Vec::new();
    for _ in 0..count {
        let ([kind, extra_words], sources) = (body.array()?, body.u16()?);
        let group = body.address(is_ipv6)?;
        let sources = (0..sources).map(|_| body.address(is_ipv6)).collect::<Result<_, _>>()?;
        body.bytes(4 * usize::from(extra_words))?;
        let actions = [Action::Keep, Action::Replace, Action::Allow, Action::Block];
        let action = actions.into_iter().find(|action| *action as u8 == kind);
        records.extend(action.map(|action| Record { action, group, sources }));
    }
    Ok(records)
}

fn seal(kind: &Kind, is_ipv6: bool, mut body: Vec<u8>) -> Vec<u8> {
    let (number, host) = kind.0[usize::from(is_ipv6)];
    let header = if is_ipv6 {
        // A host ignores MLD that is not from a link-local address.
        let from = Ipv6Addr::new(0xfe80, 0, 0, 0, 0, 0, 0, 2).into();
        Header {
            from,
            to: Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, host.into()).into(),
            protocol: ICMPV6,
        }
    } else {
        Header { from: Ipv4Addr::UNSPECIFIED.into(), to: [224, 0, 0, host].into(), protocol: IGMP }
    };
    body[0] = number;
    let checksum = header.checksum(&body);
    body[2..4].copy_from_slice(&checksum);
    let mut packet = Vec::new();
    header.encode(body.len(), &mut packet);
    packet.extend(body);
    packet
}

/// Whether a packet is IPv6, and what follows its type, code and checksum.
fn open<'a>(kind: &Kind, packet: &'a [u8]) -> Result<(bool, Reader<'a>), Malformed> {
    let (header, body) = Header::decode(packet)?;
    let (is_ipv6, mut reader) = (header.to.is_ipv6(), Reader(body));
    let [number, _, _, _] = reader.array()?;
    let is_sound = header.protocol == if is_ipv6 { ICMPV6 } else { IGMP }
        && number == kind.0[usize::from(is_ipv6)].0
        && header.checksum(body) == [0; 2];
    is_sound.then_some((is_ipv6, reader)).ok_or(Malformed)
}
