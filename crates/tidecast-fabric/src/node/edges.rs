//! The sockets of the edges on this host.

use std::hash::BuildHasher;
use std::net::{SocketAddr, SocketAddrV4};

use crate::frame::{Entry, Header, Table};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::port::{Losses, Outlet, Port};
use crate::model::Nanos;
use crate::model::throttle::Throttle;
use crate::{Change, ChangeId, Health};

/// A killed edge's sockets never say goodbye. Past this many, the one heard longest ago is forgotten.
const MAX_SESSIONS: usize = 4096;

pub(super) struct Edges {
    port: Port,
    /// Each edge's unicast sockets.
    shards: Vec<Vec<Option<Shard>>>,
    throttles: Vec<Throttle>,
    sessions: FxHashMap<u64, (Losses, Nanos)>,
}

struct Shard {
    outlet: Outlet,
    table: Table,
    payloads: Vec<u8>,
}

impl Edges {
    pub fn new(port: Port, edges: usize) -> Self {
        Self {
            port,
            shards: (0..edges).map(|_| Vec::new()).collect(),
            throttles: (0..edges).map(|_| Throttle::default()).collect(),
            sessions: FxHashMap::default(),
        }
    }

    /// Accounts for any frame from an edge.
    pub fn heard(&mut self, header: &Header, packets: usize) {
        if self.sessions.len() == MAX_SESSIONS && !self.sessions.contains_key(&header.session) {
            let oldest = self.sessions.values().map(|&(_, heard)| heard).min();
            self.sessions.retain(|_, (_, heard)| Some(*heard) != oldest);
        }
        let (losses, heard) = self.sessions.entry(header.session).or_default();
        losses.note(header, packets, &mut self.port.health);
        *heard = header.sent;
    }

    pub fn attach(
        &mut self,
        edge: usize,
        (shard, shards): (u8, u8),
        address: SocketAddr,
        header: &Header,
    ) {
        self.shards[edge].resize_with(shards.into(), || None);
        let slot = &mut self.shards[edge][usize::from(shard)];
        slot.take_if(|shard| shard.outlet.session != header.session);
        let shard = slot.get_or_insert_with(|| Shard {
            outlet: Outlet::new(address, header),
            table: Table::default(),
            payloads: Vec::new(),
        });
        shard.outlet.joins_version = header.joins_version;
        shard.flush(&mut self.port);
    }

    pub fn goodbye(&mut self, session: u64) {
        self.sessions.remove(&session);
        self.detach(|outlet| outlet.session == session);
    }

    pub fn apply(&mut self, edge: usize, id: ChangeId, change: Change) {
        if let Some(throttle) = self.throttles.get_mut(edge) {
            throttle.changes.add(id, change);
        }
    }

    pub fn undo(&mut self, id: ChangeId) {
        self.throttles.iter_mut().for_each(|throttle| _ = throttle.changes.remove(id));
    }

    /// Queues a packet for the socket that its source hashes to. An edge that is down gets nothing.
    pub fn deliver(&mut self, edge: usize, from: SocketAddrV4, arrived: Nanos, payload: &[u8]) {
        if !self.throttles[edge].admits(arrived) {
            return;
        }
        let shards = &mut self.shards[edge];
        let index = (FxBuildHasher.hash_one(from) as usize).checked_rem(shards.len());
        let Some(shard) = index.and_then(|index| shards[index].as_mut()) else { return };
        while !shard.table.push(Entry {
            address: from,
            group: None,
            arrived,
            len: payload.len() as u16,
        }) {
            shard.flush(&mut self.port);
        }
        shard.payloads.extend_from_slice(payload);
    }

    pub fn flush(&mut self) {
        let waiting =
            self.shards.iter_mut().flatten().flatten().filter(|shard| shard.table.count() > 0);
        if waiting.map(|shard| shard.flush(&mut self.port)).count() > 0 {
            while let Some(closed) = self.port.next_closed() {
                self.detach(|outlet| outlet.address == closed);
            }
        }
    }

    pub fn health(&self) -> &Health {
        &self.port.health
    }

    fn detach(&mut self, gone: impl Fn(&Outlet) -> bool) {
        for slot in self.shards.iter_mut().flatten() {
            slot.take_if(|shard| gone(&shard.outlet));
        }
    }
}

impl Shard {
    fn flush(&mut self, port: &mut Port) {
        port.send(&mut self.outlet, &self.table, [&self.payloads[..]].into_iter());
        self.table.clear();
        self.payloads.clear();
    }
}
