//! The IP packets inside a tunnel.

use std::net::{IpAddr, SocketAddr};

use crate::reader::{Malformed, Reader};

pub(crate) const IGMP: u8 = 2;
pub(crate) const ICMPV6: u8 = 58;
const UDP: u8 = 17;
const HOP_BY_HOP: u8 = 0;
const UDP_HEADER_LEN: usize = 8;
/// A UDP socket does not pass on a packet's own header, so the tunnel's copy starts afresh.
const DATA_HOPS: u8 = 16;

/// A UDP datagram, with its addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Datagram<'a> {
    /// Its source.
    pub from: SocketAddr,
    /// Its destination, in the same address family.
    pub to: SocketAddr,
    /// What it carries.
    pub payload: &'a [u8],
}

impl<'a> Datagram<'a> {
    /// Reads an IP packet. The UDP checksum is not checked, as the tunnel's own covers the same bytes.
    pub fn decode(packet: &'a [u8]) -> Result<Self, Malformed> {
        let (header, body) = Header::decode(packet)?;
        let mut udp = Reader(body);
        let [from, to, len, _checksum] = [udp.u16()?, udp.u16()?, udp.u16()?, udp.u16()?];
        if header.protocol != UDP || usize::from(len) != body.len() {
            return Err(Malformed);
        }
        Ok(Self { from: (header.from, from).into(), to: (header.to, to).into(), payload: udp.0 })
    }

    /// Appends it as an IP packet, which it must fit.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let header = Header { from: self.from.ip(), to: self.to.ip(), protocol: UDP };
        let len = UDP_HEADER_LEN + self.payload.len();
        header.encode(len, out);
        let start = out.len();
        for field in [self.from.port(), self.to.port(), len as u16, 0] {
            out.extend(field.to_be_bytes());
        }
        out.extend_from_slice(self.payload);
        // Only IPv4 lets zero stand for no checksum (RFC 8200, section 8.1).
        if self.to.is_ipv6() {
            let sum = Some(header.checksum(&out[start..])).filter(|sum| *sum != [0; 2]);
            out[start + 6..start + 8].copy_from_slice(&sum.unwrap_or([0xff; 2]));
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Header {
    pub from: IpAddr,
    pub to: IpAddr,
    pub protocol: u8,
}

impl Header {
    /// Splits a packet that is not a fragment into its header and its body.
    pub fn decode(packet: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let mut reader = Reader(packet);
        let [first, _] = reader.array()?;
        match first >> 4 {
            4 => {
                let [len, _id, fragment] = [reader.u16()?, reader.u16()?, reader.u16()?];
                let [_hops, protocol, _, _] = reader.array()?;
                let (from, to) = (reader.address(false)?, reader.address(false)?);
                let mut whole = Reader(Reader(packet).bytes(len.into())?);
                let header = whole.bytes(4 * usize::from(first & 0xf))?;
                let is_sound = header.len() >= 20 && checksum(sum(header)) == [0; 2];
                let is_whole = fragment & 0x3fff == 0;
                (is_sound && is_whole)
                    .then_some((Self { from, to, protocol }, whole.0))
                    .ok_or(Malformed)
            }
            6 => {
                let [_label, len] = [reader.u16()?, reader.u16()?];
                let [mut protocol, _hops] = reader.array()?;
                let (from, to) = (reader.address(true)?, reader.address(true)?);
                let mut body = Reader(reader.bytes(len.into())?);
                if protocol == HOP_BY_HOP {
                    let [next, more] = body.array()?;
                    body.bytes(6 + 8 * usize::from(more))?;
                    protocol = next;
                }
                Ok((Self { from, to, protocol }, body.0))
            }
            _ => Err(Malformed),
        }
    }

    /// Appends the header for a body of `len` bytes. IGMP and MLD go one hop, with a Router Alert.
    pub fn encode(&self, len: usize, out: &mut Vec<u8>) {
        let (start, is_data) = (out.len(), self.protocol == UDP);
        let hops = if is_data { DATA_HOPS } else { 1 };
        let alert: &[u8] = match self.to {
            _ if is_data => &[],
            IpAddr::V4(_) => &[0x94, 4, 0, 0],
            IpAddr::V6(_) => &[self.protocol, 0, 5, 2, 0, 0, 1, 0],
        };
        if self.to.is_ipv4() {
            out.extend([0x45 + alert.len() as u8 / 4, if is_data { 0 } else { 0xc0 }]);
            out.extend(((20 + alert.len() + len) as u16).to_be_bytes());
            out.extend([0, 0, 0x40, 0, hops, self.protocol, 0, 0]);
        } else {
            out.extend([0x60, 0, 0, 0]);
            out.extend(((alert.len() + len) as u16).to_be_bytes());
            out.extend([if is_data { UDP } else { HOP_BY_HOP }, hops]);
        }
        put_address(self.from, out);
        put_address(self.to, out);
        out.extend_from_slice(alert);
        if self.to.is_ipv4() {
            let sum = checksum(sum(&out[start..]));
            out[start + 10..start + 12].copy_from_slice(&sum);
        }
    }

    /// The checksum of IGMP, or of anything in IPv6. It is zero for a body that holds the right one.
    pub fn checksum(&self, body: &[u8]) -> [u8; 2] {
        let pseudo_header = match (self.from, self.to) {
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                sum(&from.octets())
                    + sum(&to.octets())
                    + body.len() as u64
                    + u64::from(self.protocol)
            }
            _ => 0,
        };
        checksum(pseudo_header + sum(body))
    }
}

pub(crate) fn put_address(address: IpAddr, out: &mut Vec<u8>) {
    match address {
        IpAddr::V4(address) => out.extend(address.octets()),
        IpAddr::V6(address) => out.extend(address.octets()),
    }
}

fn sum(bytes: &[u8]) -> u64 {
    let (words, odd) = bytes.as_chunks();
    let words = words.iter().map(|word| u64::from(u16::from_be_bytes(*word)));
    words.sum::<u64>() + odd.first().map_or(0, |byte| u64::from(*byte) << 8)
}

/// The Internet checksum (RFC 1071) of words that add up to `sum`.
fn checksum(mut sum: u64) -> [u8; 2] {
    while sum > 0xffff {
        sum = (sum & 0xffff) + (sum >> 16);
    }
    (!(sum as u16)).to_be_bytes()
}
