//! AMT's seven messages (RFC 7450, section 5.1).

use std::net::{IpAddr, SocketAddr};

use crate::ip::put_address;
use crate::reader::{Malformed, Reader};

const LIMIT_FLAG: u8 = 2;
const GATEWAY_FLAG: u8 = 1;

/// A random number by which a gateway knows the answer to its own message.
pub type Nonce = [u8; 4];

/// What a relay gives a gateway, to show later that it receives at its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cookie {
    /// The relay's Response MAC.
    pub mac: [u8; 6],
    /// The nonce of the gateway's request.
    pub nonce: Nonce,
}

/// A gateway's port and address as its relay sees them. A gateway only compares and returns them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Endpoint(pub [u8; 18]);

impl Endpoint {
    /// The field does not say which family it is of, so that is taken from a `neighbour`, as is the scope.
    pub(crate) fn address(self, mut neighbour: SocketAddr) -> SocketAddr {
        let [high, low, ipv6 @ ..] = self.0;
        let [.., a, b, c, d] = ipv6;
        neighbour.set_ip(if neighbour.is_ipv6() { ipv6.into() } else { [a, b, c, d].into() });
        neighbour.set_port(u16::from_be_bytes([high, low]));
        neighbour
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        let ip = match address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_compatible(),
            IpAddr::V6(ip) => ip,
        };
        let mut bytes = [0; 18];
        bytes[..2].copy_from_slice(&address.port().to_be_bytes());
        bytes[2..].copy_from_slice(&ip.octets());
        Self(bytes)
    }
}

/// The payload of one UDP datagram between a gateway and a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Message<'a> {
    /// A gateway looks for a relay, perhaps at an anycast address.
    Discovery(Nonce),
    /// A relay answers with its own address.
    Advertisement(Nonce, IpAddr),
    /// A gateway asks for a query.
    Request {
        /// It comes back in the query's cookie.
        nonce: Nonce,
        /// Whether the query is to be MLDv2, and not IGMPv3.
        is_ipv6: bool,
    },
    /// A relay asks which flows a gateway wants.
    Query {
        /// What the gateway's updates must carry.
        cookie: Cookie,
        /// Whether the relay takes no new tunnels.
        is_full: bool,
        /// An IP packet with a general query.
        packet: &'a [u8],
        /// Where the request came from, if the relay takes teardowns.
        gateway: Option<Endpoint>,
    },
    /// A gateway joins and leaves, by an IP packet with a membership report.
    Update(Cookie, &'a [u8]),
    /// A relay passes on a multicast IP packet.
    Data(&'a [u8]),
    /// A gateway ends the tunnel that it had at an earlier address.
    Teardown(Cookie, Endpoint),
    /// A home's router says what its earlier tunnels hold, by an IP packet with a report. RFC 7450 has no such message.
    Housemates(&'a [u8]),
}

impl<'a> Message<'a> {
    /// Reads a message, but not the IP packet in it. Reserved bits are ignored.
    pub fn decode(datagram: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader(datagram);
        let cookie =
            |reader: &mut Reader| Ok(Cookie { mac: reader.array()?, nonce: reader.array()? });
        // The version is in the high four bits of the kind, and is zero.
        let [kind, flags] = reader.array()?;
        if let 1..=3 = kind {
            reader.bytes(2)?;
        }
        Ok(match kind {
            1 => Self::Discovery(reader.array()?),
            2 => Self::Advertisement(reader.array()?, reader.address(reader.0.len() > 4)?),
            3 => Self::Request { nonce: reader.array()?, is_ipv6: flags & 1 == 1 },
            4 => {
                let (cookie, has_gateway) = (cookie(reader)?, flags & GATEWAY_FLAG != 0);
                let trailer = if has_gateway { size_of::<Endpoint>() } else { 0 };
                let packet = reader.bytes(reader.0.len().saturating_sub(trailer))?;
                let gateway = has_gateway.then(|| reader.array().map(Endpoint)).transpose()?;
                Self::Query { cookie, is_full: flags & LIMIT_FLAG != 0, packet, gateway }
            }
            5 => Self::Update(cookie(reader)?, reader.0),
            6 => Self::Data(reader.0),
            7 => Self::Teardown(cookie(reader)?, Endpoint(reader.array()?)),
            15 => Self::Housemates(reader.0),
            _ => return Err(Malformed),
        })
    }

    /// Appends the message.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let mut put = |parts: &[&[u8]]| parts.iter().for_each(|part| out.extend_from_slice(part));
        match *self {
            Self::Discovery(nonce) => put(&[&[1, 0, 0, 0], &nonce]),
            Self::Advertisement(nonce, relay) => {
                put(&[&[2, 0, 0, 0], &nonce]);
                put_address(relay, out);
            }
            Self::Request { nonce, is_ipv6 } => put(&[&[3, is_ipv6.into(), 0, 0], &nonce]),
            Self::Query { cookie, is_full, packet, gateway } => {
                let flags = u8::from(is_full) * LIMIT_FLAG + gateway.map_or(0, |_| GATEWAY_FLAG);
                put(&[&[4, flags], &cookie.mac, &cookie.nonce, packet]);
                gateway.iter().for_each(|gateway| put(&[&gateway.0]));
            }
            Self::Update(cookie, packet) => put(&[&[5, 0], &cookie.mac, &cookie.nonce, packet]),
            Self::Data(packet) => put(&[&[6, 0], packet]),
            Self::Housemates(packet) => put(&[&[15, 0], packet]),
            Self::Teardown(cookie, gateway) => {
                put(&[&[7, 0], &cookie.mac, &cookie.nonce, &gateway.0])
            }
        }
    }
}
