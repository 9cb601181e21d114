//! Which of its host's addresses each peer has written to, for a server that listens on all of them.
//!
//! A peer drops an answer that comes from another address, and the route would pick the same one for
//! every peer. The shards share this, since a connection's datagrams can arrive at any of their sockets.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Mutex, MutexGuard, PoisonError};

/// Peers are spread over this many locks, so that shards seldom wait for each other.
const STRIPES: usize = 64;
/// A stripe forgets a peer once it has heard at least this many others since. That is 200,000 in all,
/// which is twice what a relay admits.
const GENERATION: usize = 3200;

pub(super) struct ReplyAddresses {
    hasher: RandomState,
    stripes: [Mutex<Stripe>; STRIPES],
}

#[derive(Default)]
struct Stripe {
    recent: HashMap<SocketAddr, IpAddr>,
    older: HashMap<SocketAddr, IpAddr>,
}

impl ReplyAddresses {
    pub fn new() -> Self {
        Self { hasher: RandomState::new(), stripes: std::array::from_fn(|_| Mutex::default()) }
    }

    pub fn note(&self, peer: SocketAddr, own: IpAddr) {
        let mut stripe = self.stripe(peer);
        stripe.recent.insert(peer, own);
        if stripe.recent.len() == GENERATION {
            stripe.older = std::mem::take(&mut stripe.recent);
        }
    }

    pub fn toward(&self, peer: SocketAddr) -> Option<IpAddr> {
        let stripe = self.stripe(peer);
        stripe.recent.get(&peer).or_else(|| stripe.older.get(&peer)).copied()
    }

    fn stripe(&self, peer: SocketAddr) -> MutexGuard<'_, Stripe> {
        let stripe = &self.stripes[self.hasher.hash_one(peer) as usize % STRIPES];
        stripe.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn a_flood_of_strangers_takes_bounded_room_and_displaces_no_peer_that_keeps_writing() {
        let (addresses, own) = (ReplyAddresses::new(), IpAddr::from([192, 0, 2, 1]));
        let peer = |number| SocketAddr::from((Ipv4Addr::from_bits(number), 1));
        addresses.note(peer(1), own);
        for round in 1..=6 {
            addresses.note(peer(0), own);
            (0..100_000).for_each(|it| addresses.note(peer(100_000 * round + it), own));
            assert_eq!(addresses.toward(peer(0)), Some(own));
        }
        assert_eq!(addresses.toward(peer(1)), None);
    }
}
