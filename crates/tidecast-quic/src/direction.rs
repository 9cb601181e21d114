//! How an edge sends a newcomer on to its home edge, before either has paid for a handshake.
//!
//! A console asks for that by the mark of its first packet. The answer repeats the rest of that packet's connection
//! ID, so only someone on the path can forge it, and the console checks the other edge's certificate as usual.

use std::net::{IpAddr, SocketAddr};

use crate::connection_id::{FirstId, Mark, first_id};
use crate::probe::STEM;

/// The mark of a handshake that may be sent on.
pub const TAKES_DIRECTION: Mark = *b"tc/home?";
const KIND: &[u8] = b">";

/// The answer to a marked packet. It is far shorter than that.
pub fn direction(packet: &[u8], edge: SocketAddr) -> Option<Vec<u8>> {
    let ip = match edge.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    Some([STEM, KIND, first_id(packet)?, &edge.port().to_be_bytes(), &ip].concat())
}

/// The edge that a datagram names, if it answers the packet that had this ID.
pub(crate) fn read_direction(datagram: &[u8], asked: &FirstId) -> Option<SocketAddr> {
    let named = datagram.strip_prefix(STEM)?.strip_prefix(KIND)?.strip_prefix(asked)?;
    let (port, ip) = named.split_first_chunk()?;
    let ipv4 = <[u8; 4]>::try_from(ip).map(IpAddr::from);
    let ip = ipv4.or(<[u8; 16]>::try_from(ip).map(IpAddr::from)).ok()?;
    Some((ip, u16::from_be_bytes(*port)).into())
}

/// The edge that a datagram names to the console that sent this packet.
#[cfg(fuzzing)]
pub fn named_in_answer(datagram: &[u8], packet: &[u8]) -> Option<SocketAddr> {
    read_direction(datagram, first_id(packet)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_whole_answer_to_its_own_packet_names_an_edge() {
        let (id, other) = ([7; 20], [8; 20]);
        let packet = [b"\xc0\0\0\0\x01\x14".as_slice(), &id].concat();
        for edge in ["192.0.2.1:4433", "[2001:db8::1]:443"].map(|it| it.parse().unwrap()) {
            let answer = direction(&packet, edge).unwrap();
            assert_eq!([id, other].map(|it| read_direction(&answer, &it)), [Some(edge), None]);
            assert_eq!(read_direction(&answer[..answer.len() - 1], &id), None);
        }
    }
}
