//! A home whose router has a repeater, and passes no multicast otherwise.
//!
//! It runs in the console's process, and copies each packet as that comes off the line.

use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use tidecast_fabric::{AttachedSocket, FabricSockets};
use tidecast_net::{Datagram, Network, Socket, SocketCounters, Sockets, Transport, Waker, now};
use tidecast_wire::time::Time;

use super::copier::Copier;

/// These addresses never leave the process.
const ROUTER: SocketAddr = at_home(1, tidecast_amt::PORT);
const CONSOLE: SocketAddr = at_home(2, 1024);

pub(crate) struct BehindRepeater;

struct Router {
    line: AttachedSocket,
    copier: Copier,
    answers: VecDeque<Vec<u8>>,
    message: Vec<u8>,
}

impl Sockets for BehindRepeater {
    fn console(&self, network: &Network, _: SocketAddr) -> io::Result<Socket> {
        let (line, copier) = (AttachedSocket::console(network)?, Copier::new(ROUTER.ip()));
        Socket::new(Router { line, copier, answers: VecDeque::new(), message: Vec::new() })
    }

    fn edge(&self, network: &Network, address: SocketAddr, shards: u8) -> io::Result<Vec<Socket>> {
        FabricSockets.edge(network, address, shards)
    }

    fn sender(&self, network: &Network, source: IpAddr) -> io::Result<Socket> {
        FabricSockets.sender(network, source)
    }
}

impl Transport for Router {
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        if to != ROUTER {
            return self.line.send(to, packets, segment_size);
        }
        let answer = |message| self.copier.answer(CONSOLE, message);
        self.answers.extend(packets.chunks(segment_size).filter_map(answer));
    }

    fn flush(&mut self) {
        self.line.flush();
    }

    fn join(&mut self, _: SocketAddr, _: &[IpAddr]) -> io::Result<()> {
        Ok(())
    }

    fn leave(&mut self, _: SocketAddr) {}

    fn receive(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<bool> {
        let Self { line, copier, answers, message } = self;
        copier.follow_tunnels(line)?;
        let deadline = if answers.is_empty() { deadline } else { now() };
        for mut answer in answers.drain(..) {
            each(Datagram { from: ROUTER, multicast: false, arrived: now(), bytes: &mut answer });
        }
        line.receive_with_groups(waker, deadline, &mut |group, datagram| {
            let Some(group) = group else { return each(datagram) };
            let arrived = datagram.arrived;
            copier.receive(group.into(), &datagram);
            while !copier.is_idle() {
                copier.tick(arrived, |_, bytes| {
                    bytes.clone_into(message);
                    each(Datagram { from: ROUTER, multicast: false, arrived, bytes: message });
                });
            }
        })
    }

    fn counters(&self) -> SocketCounters {
        self.line.counters()
    }

    fn batches_multicast(&self) -> bool {
        self.line.batches_multicast()
    }

    fn router_toward(&self, _: IpAddr) -> Option<SocketAddr> {
        Some(ROUTER)
    }
}

const fn at_home(host: u8, port: u16) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, host)), port)
}
