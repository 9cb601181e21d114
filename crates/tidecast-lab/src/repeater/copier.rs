//! A repeater with one thread and no socket.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_amt::{Policy, Rates, Relay, Replicator, Tunnel, Upstream, ip};
use tidecast_net::{Datagram, Transport, now};
use tidecast_sender::CHANNEL_PORT;
use tidecast_wire::time::Time;

const EXPIRY: Duration = Duration::from_secs(1);
/// The fabric's ports and lines limit it long before this does.
const RATE_BPS: u64 = 1 << 40;

pub(super) struct Copier {
    address: IpAddr,
    relay: Relay,
    replicator: Replicator,
    /// The sources for which each group is wanted.
    groups: BTreeMap<IpAddr, Vec<IpAddr>>,
    next_expiry: Time,
}

impl Copier {
    pub fn new(address: IpAddr) -> Self {
        let any = || vec!["0.0.0.0/0".parse().expect("it is a prefix")];
        let policy = Policy {
            gateways: any(),
            groups: any(),
            sources: any(),
            tunnels: 10_000,
            tunnels_per_address: 16,
            flows: 2048,
            flows_per_tunnel: 64,
        };
        Self {
            address,
            relay: Relay::new(policy, rand::random()),
            replicator: Replicator::new(Rates { tunnel_bps: RATE_BPS, total_bps: RATE_BPS }),
            groups: BTreeMap::new(),
            next_expiry: now(),
        }
    }

    /// Takes in a console's message, and returns the answer.
    pub fn answer(&mut self, gateway: SocketAddr, message: &[u8]) -> Option<Vec<u8>> {
        self.relay.handle(now().0, Tunnel { gateway, relay: self.address }, message).ok()?
    }

    /// Joins what its tunnels have come to want, and leaves what they no longer do.
    pub fn follow_tunnels(&mut self, upstream: &mut dyn Transport) -> io::Result<()> {
        if now() >= self.next_expiry {
            self.next_expiry = now() + EXPIRY;
            self.relay.expire(now().0);
        }
        while let Some((tunnel, change)) = self.relay.poll_change() {
            self.replicator.apply(tunnel, change);
        }
        let change = |request| {
            let (Upstream::Join(flow) | Upstream::Leave(flow)) = request;
            let sources = self.groups.entry(flow.group).or_default();
            sources.retain(|source| *source != flow.source);
            sources.extend(matches!(request, Upstream::Join(_)).then_some(flow.source));
            ((flow.group, CHANNEL_PORT).into(), sources.clone())
        };
        let requests = std::iter::from_fn(|| self.replicator.poll_upstream());
        for (group, sources) in BTreeMap::<SocketAddr, _>::from_iter(requests.map(change)) {
            match sources.is_empty() {
                true => upstream.leave(group),
                false => upstream.join(group, &sources)?,
            }
        }
        Ok(())
    }

    pub fn receive(&mut self, group: IpAddr, Datagram { from, bytes, .. }: &Datagram<'_>) {
        let to = (group, CHANNEL_PORT).into();
        // The fabric hands packets over in batches, so their age is no sign of a pause.
        self.replicator.receive(ip::Datagram { from: *from, to, payload: bytes }, Duration::ZERO);
    }

    pub fn is_idle(&self) -> bool {
        self.replicator.is_idle()
    }

    /// Gives `send` each message that is due, and its console's address.
    pub fn tick(&mut self, at: Time, mut send: impl FnMut(SocketAddr, &[u8])) {
        self.replicator.tick(at.0, |batch| {
            let messages = batch.parts.iter().flat_map(|part| part.chunks(batch.size));
            messages.for_each(|message| send(batch.tunnel.gateway, message));
            true
        });
    }
}
