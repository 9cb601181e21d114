//! How a shard knows a relay by its first datagram, before it has spent anything on that.
//!
//! Neither sign is proof, so they decide only who goes first.

use std::collections::BTreeSet;
use std::net::IpAddr;
use std::sync::Arc;

use tidecast_quic::Mark;
use tidecast_wire::network_map::NetworkMap;

/// The relays in a map.
#[derive(Default)]
pub struct ListedRelays {
    map: Option<Arc<NetworkMap>>,
    addresses: BTreeSet<IpAddr>,
    marks: BTreeSet<Mark>,
}

impl ListedRelays {
    pub(super) fn follow(&mut self, map: &Option<Arc<NetworkMap>>) {
        if self.map.as_ref().map(Arc::as_ptr) == map.as_ref().map(Arc::as_ptr) {
            return;
        }
        let relays = map.iter().flat_map(|map| map.relays());
        let addresses = relays.clone().flat_map(|relay| relay.addresses());
        self.addresses = addresses.map(|address| address.ip()).collect();
        self.marks = relays.map(|relay| relay.key.mark()).collect();
        self.map = map.clone();
    }

    /// Whether one serves at this address.
    pub(crate) fn has_address(&self, address: IpAddr) -> bool {
        self.addresses.contains(&address.to_canonical())
    }

    /// Whether one begins its handshakes with this. It may send them from any address.
    pub(crate) fn has_mark(&self, mark: Option<Mark>) -> bool {
        mark.is_some_and(|mark| self.marks.contains(&mark))
    }
}
