//! Runs one thread's stand-ins. They share a socket, and each sends from an address of its own.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, HashMap};
use std::io::IoSlice;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use nix::libc::{in_addr, in_pktinfo};
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrIn, sendmsg, setsockopt, sockopt};
use tidecast_net::now;
use tidecast_net::udp::{self, Reader};
use tidecast_quic::{Arrival, Availability, DATA_BYTES, Endpoint};
use tidecast_receiver::{Call, Dialer, Need, Pace};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::time::Time;

use crate::Outcome;
use crate::edge::Edge;
use crate::stand_in::{Deeds, Habits, StandIn};

pub const ACCESS_LINKS: usize = 1024;
const HOSTS_OF_A_LINK: usize = 1024;
const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 16, 0, 0).to_bits();
const PASS: Duration = Duration::from_millis(1);
/// A pass takes so many reads, and as many timers.
const AT_ONCE: usize = 256;

/// What all stand-ins have done so far, and their packets.
#[derive(Default)]
pub struct Tally {
    pub deeds: Deeds,
    pub packets_up: AtomicU64,
    pub packets_down: AtomicU64,
    pub sends_down: AtomicU64,
    /// How many were turned away or dropped, for each reason. Each comes back.
    pub fates: Mutex<BTreeMap<String, u64>>,
    /// The longest pass of any thread since the last trace, in ms. If long, stand-ins were late.
    pub longest_pass: AtomicU64,
    pub over: AtomicBool,
}

pub struct Crowd<'a> {
    edge: &'a Edge,
    tally: &'a Tally,
    habits: Habits,
    socket: UdpSocket,
    endpoint: Endpoint,
    /// By their connections' handles.
    members: Vec<Option<Box<Member>>>,
    /// The consoles that have yet to finish a handshake.
    seekers: HashMap<usize, Seeker>,
    /// A timer that is not its owner's `wake` is stale.
    timers: BinaryHeap<Reverse<(Time, Owner)>>,
    buffer: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Owner {
    Member(usize),
    Seeker(usize),
}

struct Member {
    stand_in: StandIn,
    console: usize,
    wake: Time,
    /// Frames that had been sent at the last transmit, of those that must be acknowledged.
    requests: u64,
}

/// It probes and dials when a real console would.
struct Seeker {
    dialer: Dialer,
    wake: Time,
    is_shaking_hands: bool,
}

impl<'a> Crowd<'a> {
    pub fn new(edge: &'a Edge, tally: &'a Tally, habits: Habits) -> Outcome<Self> {
        let tls = edge.fleet.console_profile().tls();
        let endpoint = Endpoint::console(tls, FLEET_SERVER_NAME, rand::random());
        let socket = udp::bind((Ipv4Addr::UNSPECIFIED, 0).into(), 64 << 20)?;
        setsockopt(&socket, sockopt::UdpGroSegment, &true)?;
        setsockopt(&socket, sockopt::Ipv4PacketInfo, &true)?;
        let (members, seekers, timers, buffer) = Default::default();
        Ok(Self { edge, tally, habits, socket, endpoint, members, seekers, timers, buffer })
    }

    /// Runs these consoles, which arrive `spacing` apart.
    pub fn run(mut self, consoles: impl Iterator<Item = usize>, spacing: Duration) -> Outcome<()> {
        let (began, mut reader) = (now(), Reader::default());
        for (console, nth) in consoles.zip(0..) {
            self.seek(console, began + spacing * nth);
        }
        while !self.tally.over.load(Relaxed) {
            let pass = now();
            let mut touched = self.receive(&mut reader)?;
            while let Some(&Reverse((due, owner))) = self.timers.peek().filter(|t| t.0.0 <= pass)
                && touched.len() < 2 * AT_ONCE
            {
                self.timers.pop();
                touched.extend(self.wake_of(owner).filter(|wake| **wake == due).map(|_| owner));
            }
            touched.dedup();
            for &owner in &touched {
                let due = match owner {
                    Owner::Member(index) => self.attend(index)?,
                    Owner::Seeker(console) => self.dial(console)?,
                };
                if let Some((due, wake)) = due.zip(self.wake_of(owner))
                    && std::mem::replace(wake, due) != due
                {
                    self.timers.push(Reverse((due, owner)));
                }
            }
            self.tally.longest_pass.fetch_max((now() - pass).as_millis() as u64, Relaxed);
            if touched.len() < AT_ONCE / 2 {
                thread::sleep(pass + PASS - now());
            }
        }
        Ok(())
    }

    fn wake_of(&mut self, owner: Owner) -> Option<&mut Time> {
        match owner {
            Owner::Member(index) => self.members[index].as_mut().map(|it| &mut it.wake),
            Owner::Seeker(console) => self.seekers.get_mut(&console).map(|it| &mut it.wake),
        }
    }

    fn seek(&mut self, console: usize, wake: Time) -> &mut Dialer {
        self.timers.push(Reverse((wake, Owner::Seeker(console))));
        let seeker = self.seekers.entry(console).or_insert_with(|| {
            let dialer = Dialer::new(&[self.edge.address], console as u64);
            Seeker { dialer, wake, is_shaking_hands: false }
        });
        (seeker.wake, seeker.is_shaking_hands) = (wake, false);
        &mut seeker.dialer
    }

    fn dial(&mut self, console: usize) -> Outcome<Option<Time>> {
        let Some(seeker) = self.seekers.get_mut(&console) else { return Ok(None) };
        let now = now();
        seeker.dialer.set_need(now, Some(Need::Connection));
        while let Some(call) = seeker.dialer.dial(now, Pace::Steady) {
            match call {
                Call::Probe(edge) => {
                    let probe = seeker.dialer.probe(now).to_datagram();
                    send_from(&self.socket, address_of(console), edge, &probe)?
                }
                Call::Handshake(_) if seeker.is_shaking_hands => {}
                Call::Handshake(edge) => {
                    seeker.is_shaking_hands = true;
                    let connection = self.endpoint.connect(now, edge)?;
                    let index = connection.handle().0;
                    let hello = (self.edge.token(console)?, self.edge.title.clone());
                    let stand_in =
                        StandIn::new(now, connection, hello, self.habits, console as u64);
                    // Its first packet goes before any other console's turn.
                    let wake = Time::default();
                    self.members.resize_with(self.members.len().max(index + 1), || None);
                    self.members[index] =
                        Some(Member { stand_in, console, wake, requests: 0 }.into());
                    self.timers.push(Reverse((wake, Owner::Member(index))));
                }
            }
        }
        Ok(seeker.dialer.deadline())
    }

    /// Hands over what has arrived, and returns whom it was for.
    fn receive(&mut self, reader: &mut Reader) -> Outcome<Vec<Owner>> {
        let mut touched = Vec::new();
        for _ in 0..AT_ONCE {
            let Some(run) = reader.read(&self.socket)? else { break };
            self.tally.sends_down.fetch_add(1, Relaxed);
            for datagram in run.packets {
                self.tally.packets_down.fetch_add(1, Relaxed);
                match self.endpoint.handle(now(), run.from, datagram) {
                    Arrival::ForConnection(handle, event) => {
                        let Some(member) = &mut self.members[handle.0] else { continue };
                        member.stand_in.note_packet(now(), datagram.len() >= DATA_BYTES);
                        self.endpoint.deliver(&mut member.stand_in.connection, event);
                        touched.push(Owner::Member(handle.0));
                    }
                    Arrival::ProbeAnswer(said) => touched.extend(self.answered(run.to, said)),
                    _ => {}
                }
            }
        }
        Ok(touched)
    }

    fn answered(&mut self, to: Option<IpAddr>, said: Availability) -> Option<Owner> {
        let IpAddr::V4(to) = to? else { return None };
        let index = (to.to_bits() - FIRST_ADDRESS) as usize;
        let console = index / HOSTS_OF_A_LINK + index % HOSTS_OF_A_LINK * ACCESS_LINKS;
        self.seekers.get_mut(&console)?.dialer.answered(now(), self.edge.address, said);
        Some(Owner::Seeker(console))
    }

    fn attend(&mut self, index: usize) -> Outcome<Option<Time>> {
        let Some(mut member) = self.members[index].take() else { return Ok(None) };
        let Member { stand_in, console, requests, .. } = &mut *member;
        let due = stand_in.run(now(), &self.tally.deeds)?;
        if let Some(fate) = stand_in.fate.take() {
            *self.tally.fates.lock().expect("no thread panics").entry(fate).or_default() += 1;
            let dialer = self.seek(*console, now());
            if !member.stand_in.has_given_up(now()) {
                dialer.rebuffed(now(), None);
                dialer.crowded_out();
            }
            self.endpoint.close(now(), member.stand_in.connection);
            while let Some(transmit) = self.endpoint.poll_transmit(&mut self.buffer) {
                send_from(&self.socket, address_of(member.console), transmit.to, &self.buffer)?;
            }
            return Ok(None);
        }
        if stand_in.is_connected() {
            self.seekers.remove(console);
        }
        while stand_in.blocked_until(now()).is_none()
            && let Some(transmit) =
                self.endpoint.transmit(now(), &mut stand_in.connection, &mut self.buffer)
        {
            if std::mem::replace(requests, stand_in.connection.requests_sent()) < *requests {
                stand_in.retries.await_answer(now());
            }
            stand_in.note_sent(now());
            self.tally.packets_up.fetch_add(1, Relaxed);
            send_from(&self.socket, address_of(*console), transmit.to, &self.buffer)?;
        }
        let timer = stand_in.blocked_until(now()).or(stand_in.connection.deadline());
        self.members[index] = Some(member);
        Ok(Some(timer.map_or(due, |at| at.min(due))))
    }
}

pub fn address_of(console: usize) -> Ipv4Addr {
    let (link, host) = (console % ACCESS_LINKS, console / ACCESS_LINKS);
    Ipv4Addr::from_bits(FIRST_ADDRESS + (link * HOSTS_OF_A_LINK + host) as u32)
}

fn send_from(socket: &UdpSocket, from: Ipv4Addr, to: SocketAddr, packet: &[u8]) -> Outcome<()> {
    let SocketAddr::V4(to) = to else { return Err("the edge is not on IPv4".into()) };
    let from = in_addr { s_addr: u32::from_ne_bytes(from.octets()) };
    let source = in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: from, ipi_addr: from };
    let (control, to) = ([ControlMessage::Ipv4PacketInfo(&source)], SockaddrIn::from(to));
    sendmsg(socket.as_raw_fd(), &[IoSlice::new(packet)], &control, MsgFlags::empty(), Some(&to))?;
    Ok(())
}
