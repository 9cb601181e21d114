//! Turns a profile's edges into the addresses that a client dials.
//!
//! Each name is looked up on a thread of its own, so a slow or failing one delays neither the network
//! nor the other names. One address family is tried first, as in RFC 8305: consoles that could use
//! either then share one copy of each channel.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use rand::seq::IndexedRandom;
use tidecast_net::{Network, Waker, has_route};
use tidecast_profile::{ConsoleProfile, EdgeAddress};
use tidecast_threads::{Stack, spawn};
use tidecast_wire::time::Time;

/// How long the first answer waits for the others. Without it, every console would dial the edge
/// whose name resolves fastest.
const GATHER: Duration = Duration::from_millis(50);
/// How long the first family has to itself. That is time for a second edge, if the first is dead.
const HEAD_START: Duration = Duration::from_millis(1500);

type Answer = (usize, Vec<SocketAddr>);

pub(crate) struct Resolver {
    names: Vec<Name>,
    answers: (Sender<Answer>, Receiver<Answer>),
    waker: Waker,
    /// A simulated network's addresses have no route.
    checks_routes: bool,
    /// Addresses that the client has not been given, each with its place in the profile.
    found: Vec<(usize, SocketAddr)>,
    first_found: Option<Time>,
    /// When the client got the first family's.
    first_given: Option<Time>,
    is_ipv6_first: bool,
    has_given_spare: bool,
    /// Whether the last lookup could not be started.
    pub lacks_thread: bool,
}

struct Name {
    place: usize,
    host: (String, u16),
    is_being_looked_up: bool,
}

impl Resolver {
    pub fn new(profile: &ConsoleProfile, waker: Waker) -> Self {
        let (mut names, mut found) = (Vec::new(), Vec::new());
        for (place, edge) in profile.edges.iter().cloned().enumerate() {
            match edge {
                EdgeAddress::Ip(address) => found.push((place, address)),
                EdgeAddress::Name(host, port) => {
                    names.push(Name { place, host: (host, port), is_being_looked_up: false })
                }
            }
        }
        let checks_routes = matches!(profile.network, Network::Kernel { .. });
        let (answers, (first_found, first_given, is_ipv6_first)) =
            (mpsc::channel(), Default::default());
        Self {
            names,
            answers,
            waker,
            checks_routes,
            found,
            first_found,
            first_given,
            is_ipv6_first,
            has_given_spare: false,
            lacks_thread: false,
        }
    }

    /// The addresses that the client should now learn. It `is_searching` until an edge has answered,
    /// and again whenever none does.
    pub fn poll(&mut self, now: Time, is_searching: bool) -> Vec<SocketAddr> {
        self.take_answers();
        if self.found.is_empty() {
            return Vec::new();
        }
        let first_found = *self.first_found.get_or_insert(now);
        if self.first_given.is_none() {
            if now < first_found + GATHER && self.names.iter().any(|name| name.is_being_looked_up) {
                return Vec::new();
            }
            (self.first_given, self.is_ipv6_first) = (Some(now), self.first_address().is_ipv6());
        }
        let gives_both = is_searching && self.first_given.is_some_and(|at| now >= at + HEAD_START);
        let is_due = |(_, address): &mut (_, SocketAddr)| {
            gives_both || address.is_ipv6() == self.is_ipv6_first
        };
        self.found.extract_if(.., is_due).map(|(_, address)| address).collect()
    }

    /// Once, one of the other family's addresses, for the client to try if the first family is slow.
    pub fn take_spare(&mut self) -> Option<SocketAddr> {
        if self.has_given_spare || self.first_given.is_none() {
            return None;
        }
        let (_, spare) = *self.found.choose(&mut rand::rng())?;
        self.has_given_spare = true;
        Some(spare).filter(|it| !self.checks_routes || has_route(it.ip()))
    }

    /// When to poll again, if the client is still searching by then. An answer wakes the socket.
    pub fn deadline(&self) -> Option<Time> {
        let gathered = self.first_found.map(|at| at + GATHER);
        let more = self.first_given.map(|at| at + HEAD_START).or(gathered);
        more.filter(|_| !self.found.is_empty())
    }

    /// The first in the profile's order that this machine has a route to. The system has sorted
    /// each name's addresses by its own policy (RFC 6724).
    fn first_address(&mut self) -> SocketAddr {
        self.found.sort_by_key(|(place, _)| *place);
        let mut addresses = self.found.iter().map(|(_, address)| *address);
        let is_reachable = |address: &SocketAddr| self.checks_routes && has_route(address.ip());
        addresses.find(is_reachable).unwrap_or(self.found[0].1)
    }

    fn take_answers(&mut self) {
        for (index, addresses) in self.answers.1.try_iter() {
            let name = &mut self.names[index];
            name.is_being_looked_up = false;
            // A resolver may give an IPv4 address in IPv6's form.
            let plain = |address: SocketAddr| match address.ip().to_canonical() {
                ip if ip.is_ipv4() => SocketAddr::new(ip, address.port()),
                _ => address,
            };
            self.found.extend(addresses.into_iter().map(|address| (name.place, plain(address))));
        }
    }

    /// Starts to look up each name that is not being looked up already.
    pub fn look_up(&mut self) {
        for (index, name) in self.names.iter_mut().enumerate() {
            if name.is_being_looked_up {
                continue;
            }
            let (host, answers, waker) =
                (name.host.clone(), self.answers.0.clone(), self.waker.clone());
            // A lookup can't be cancelled, so nothing ever waits for this thread.
            let lookup = move || {
                let found = host.to_socket_addrs().map(Vec::from_iter);
                tracing::debug!(host = host.0, ?found, "looked up an edge");
                if answers.send((index, found.unwrap_or_default())).is_ok() {
                    waker.wake();
                }
            };
            name.is_being_looked_up = spawn("tidecast-dns", Stack::Usual, lookup).is_ok();
            self.lacks_thread = !name.is_being_looked_up;
        }
    }
}
