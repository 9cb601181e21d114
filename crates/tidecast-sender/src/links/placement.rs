//! Where a map and the feed of addresses put consoles. The feed changes far more often than a table of links.

use std::net::IpAddr;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use tidecast_wire::network_map::{Addresses, Feed, LinkIndex, NetworkMap};

pub(super) struct Placement {
    addresses: RwLock<Addresses>,
    version: AtomicU32,
    /// The version at which the feed got its present base.
    base_version: AtomicU32,
}

impl Placement {
    pub fn new(map: Arc<NetworkMap>) -> Self {
        let addresses = Addresses::new(map, Feed::default()).into();
        Self { addresses, version: 0.into(), base_version: 0.into() }
    }

    pub fn link_of(&self, address: IpAddr) -> LinkIndex {
        self.addresses().link_of(address)
    }

    /// It rises with each feed, which spares a console the search until then.
    pub fn version(&self) -> u32 {
        self.version.load(Acquire)
    }

    /// Whether an address may be on another link than it was at a version.
    pub fn may_have_moved(&self, address: IpAddr, since: u32) -> bool {
        since != self.version()
            && (since < self.base_version.load(Acquire) || self.addresses().has_changed(address))
    }

    pub fn feed(&self) -> Feed {
        self.addresses().feed().clone()
    }

    pub fn follow(&self, feed: &Feed) {
        if self.addresses().feed().is(feed) {
            return;
        }
        // No search waits while the new one is made, or the old one is freed.
        let mut other = self.addresses().with_feed(feed.clone());
        std::mem::swap(&mut other, &mut self.addresses.write().expect("no writer panics"));
        if !Arc::ptr_eq(&other.feed().base, &feed.base) {
            self.base_version.store(self.version() + 1, Release);
        }
        self.version.fetch_add(1, Release);
    }

    fn addresses(&self) -> RwLockReadGuard<'_, Addresses> {
        self.addresses.read().expect("no writer panics")
    }
}
