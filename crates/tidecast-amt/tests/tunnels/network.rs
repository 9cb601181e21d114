//! A network with no delay between one relay and its gateways.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_amt::ip::Datagram;
use tidecast_amt::*;

pub const RELAY: SocketAddr = SocketAddr::new(ip([192, 0, 2, 1]), PORT);
pub const SOURCE: IpAddr = ip([198, 51, 100, 1]);
pub const UNLIMITED: Rates = Rates { tunnel_bps: u64::MAX, total_bps: u64::MAX };

pub const fn ip([a, b, c, d]: [u8; 4]) -> IpAddr {
    IpAddr::V4(std::net::Ipv4Addr::new(a, b, c, d))
}

pub fn group(number: u8) -> IpAddr {
    ip([232, 7, 0, number])
}

pub struct Home {
    pub gateway: Gateway,
    pub address: SocketAddr,
    /// Each packet's group and payload.
    pub received: Vec<(IpAddr, Vec<u8>)>,
    pub sent: usize,
}

pub struct Network {
    pub now: Duration,
    pub relay: Relay,
    pub replicator: Replicator,
    pub homes: Vec<Home>,
    /// The packets that the source sends at each tick: their groups and sizes. Each holds its serial number.
    pub load: Vec<(IpAddr, usize)>,
    /// How long they have waited when the repeater reads them.
    pub age: Duration,
    pub is_uplink_down: bool,
    pub ignores_leaves: bool,
    pub rejections: Vec<Rejection>,
    /// Where each batch went, and how many messages it had.
    pub batches: Vec<(SocketAddr, usize)>,
    serial: u32,
}

impl Network {
    /// A relay for 192.0.2.0/24, and a home at each of these hosts of that.
    pub fn new(hosts: &[u8]) -> Self {
        let prefixes = |text: &str| vec![text.parse().unwrap()];
        let policy = Policy {
            gateways: prefixes("192.0.2.0/24"),
            groups: prefixes("232.7.0.0/16"),
            sources: prefixes("198.51.100.0/24"),
            tunnels: 3,
            tunnels_per_address: 2,
            flows: 6,
            flows_per_tunnel: 4,
        };
        let home = |(index, host): (u8, &u8)| Home {
            gateway: Gateway::new(RELAY, [index; 32]),
            address: ([192, 0, 2, *host], 1000 + u16::from(index)).into(),
            received: Vec::new(),
            sent: 0,
        };
        Self {
            now: Duration::from_secs(1000),
            relay: Relay::new(policy, [7; 32]),
            replicator: Replicator::new(UNLIMITED),
            homes: (0..).zip(hosts).map(home).collect(),
            load: vec![(group(0), 100)],
            age: Duration::ZERO,
            is_uplink_down: false,
            ignores_leaves: false,
            rejections: Vec::new(),
            batches: Vec::new(),
            serial: 0,
        }
    }

    pub fn join(&mut self, home: usize, number: u8) {
        self.homes[home].gateway.set_sources(self.now, group(number), &[SOURCE]);
    }

    pub fn leave(&mut self, home: usize, number: u8) {
        self.homes[home].gateway.set_sources(self.now, group(number), &[]);
    }

    /// Runs for so many milliseconds, and returns how many packets each home got in them.
    pub fn run(&mut self, millis: u32) -> Vec<usize> {
        self.homes.iter_mut().for_each(|home| home.received.clear());
        self.batches.clear();
        for _ in 0..millis {
            self.now += Replicator::TICK;
            self.exchange_messages();
            self.copy_packets();
        }
        self.homes.iter().map(|home| home.received.len()).collect()
    }

    fn exchange_messages(&mut self) {
        let (now, mut message) = (self.now, Vec::new());
        for Home { gateway, address, sent, .. } in &mut self.homes {
            let tunnel = Tunnel { gateway: *address, relay: RELAY.ip() };
            while gateway.poll_timeout().is_some_and(|due| due <= now)
                && gateway.poll_transmit(now, &mut message).is_some()
            {
                *sent += 1;
                match (!self.is_uplink_down).then(|| self.relay.handle(now, tunnel, &message)) {
                    Some(Ok(Some(answer))) => _ = gateway.handle(now, RELAY, &answer),
                    Some(Err(rejection)) => self.rejections.push(rejection),
                    _ => {}
                }
            }
        }
        if now.subsec_millis() == 0 {
            self.relay.expire(now);
        }
        while let Some((tunnel, change)) = self.relay.poll_change() {
            if !(self.ignores_leaves && matches!(change, Change::Unsubscribe(_))) {
                self.replicator.apply(tunnel, change);
            }
        }
    }

    fn copy_packets(&mut self) {
        for &(group, size) in &self.load {
            self.serial += 1;
            let payload = &self.serial.to_be_bytes().repeat(size / 4);
            self.replicator.receive(
                Datagram { from: (SOURCE, 9).into(), to: (group, 4434).into(), payload },
                self.age,
            );
        }
        self.replicator.tick(self.now, |Batch { tunnel, parts, size }| {
            let bytes = Vec::from_iter(parts.iter().flat_map(|part| part.iter().copied()));
            assert!(bytes.len() <= 65_000 && bytes.len() <= 64 * size && bytes.len() % size == 0);
            self.batches.push((tunnel.gateway, bytes.len() / size));
            for home in self.homes.iter_mut().filter(|home| home.address == tunnel.gateway) {
                let datagrams =
                    bytes.chunks(size).filter_map(|it| home.gateway.handle(self.now, RELAY, it));
                home.received.extend(datagrams.map(|it| (it.to.ip(), it.payload.to_vec())));
            }
            true
        });
    }
}
