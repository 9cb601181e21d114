//! Connection IDs, whose first byte names the shard that holds the connection.

use std::time::Duration;

use quinn_proto::{ConnectionId, ConnectionIdGenerator};
use rand::Rng;
use rand::rngs::StdRng;

/// Which of an edge's `shards` holds the connection that a short-header packet belongs to.
/// After a console's address changes, its packets may arrive at any of them.
pub fn shard_of(packet: &[u8], shards: usize) -> Option<usize> {
    match *packet {
        [flags, first, ..] if flags & 0x80 == 0 => Some(usize::from(first) % shards),
        _ => None,
    }
}

/// The length of the IDs that an edge or a relay gives its connections.
pub(crate) const SERVER_ID_LEN: usize = 8;
/// The same for a console's.
pub(crate) const CONSOLE_ID_LEN: usize = 4;

/// Whether a packet is from a console that has yet to hear from this server. That takes no key to tell.
pub fn is_from_newcomer(packet: &[u8]) -> bool {
    matches!(*packet, [0x80..=0xff, _, _, _, _, id_len, ..] if usize::from(id_len) != SERVER_ID_LEN)
}

/// The ID that a client chooses for its first packets. Any onlooker can read it.
pub(crate) type FirstId = [u8; 20];
/// The start of that, by which it can tell an edge something at no cost to either.
pub type Mark = [u8; 8];

pub(crate) fn first_id(packet: &[u8]) -> Option<&FirstId> {
    packet.get(6..)?.first_chunk()
}

/// The mark of a packet that [is from a newcomer](is_from_newcomer).
pub fn mark_of(packet: &[u8]) -> Option<Mark> {
    first_id(packet)?.first_chunk().copied()
}

/// Random connection IDs for which [`shard_of`] gives `shard`.
#[derive(Clone)]
pub(crate) struct ShardIds {
    pub shard: usize,
    pub shards: usize,
    pub len: usize,
    pub rng: StdRng,
}

impl ConnectionIdGenerator for ShardIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id: [u8; 8] = self.rng.random();
        id[0] = (self.rng.random_range(0..256 / self.shards) * self.shards + self.shard) as u8;
        ConnectionId::new(&id[..self.len])
    }

    fn cid_len(&self) -> usize {
        self.len
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_packet_finds_the_shard_that_issued_its_id() {
        for (shard, shards) in [(0, 1), (2, 3), (6, 7), (31, 32)] {
            let mut ids = ShardIds { shard, shards, len: 8, rng: StdRng::seed_from_u64(1) };
            for _ in 0..500 {
                let packet = [&[0x40], &ids.generate_cid()[..]].concat();
                assert_eq!(shard_of(&packet, shards), Some(shard));
            }
        }
        assert_eq!(shard_of(&[0xc0, 1, 2], 4), None);
    }
}
