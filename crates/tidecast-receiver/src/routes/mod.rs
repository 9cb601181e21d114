//! The routes by which a channel's packets can reach a console: natively, or through a repeater.
//! The last and dearest route is to hold no layer, and to take blocks by unicast.
//!
//! One route is in use, and all the layers are joined through it. Another is first *probed* with
//! the lowest layers alone. It is taken at once if the present one is silent. Otherwise it gets a
//! *trial* of a few seconds, and the one that gave more is kept. `choice` has those rules,
//! and `unicast` those of the last route.

mod candidate;
mod choice;
mod meter;
mod probe;
#[cfg(test)]
mod tests;
mod unicast;

use std::net::{IpAddr, SocketAddr};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::message::NAMED_REPEATERS;
use tidecast_wire::time::Time;

use self::candidate::Candidate;
pub(crate) use self::choice::{Reception, Switch};
use self::meter::Meter;
pub(crate) use self::probe::{Target, probed_layer};
use crate::event::{Event, Route};
use crate::outbox::Outbox;
use crate::path::Gateway;

pub(crate) struct Routes {
    current: Candidate,
    others: Vec<Candidate>,
    /// The routes that it may use, the cheapest for the provider first.
    offered: Vec<Route>,
    /// While the current route is on trial, the one that it has to beat.
    incumbent: Option<Route>,
    meter: Meter,
    /// The most that layers have lately brought, and when they last came near that.
    best: (f64, Time),
    /// When they last brought more than a trickle, or a link may have kept them from that.
    worked: Time,
    /// When it last looked whether they bring anything at all.
    looked: Time,
    /// From when unicast has had the line to itself, and has not brought enough.
    unicast_due: Time,
    /// Until when something but the home may be what holds the layers back.
    unicast_put_off: Time,
    rng: StdRng,
}

impl Routes {
    pub fn new(seed: u64) -> Self {
        Self {
            current: Candidate::new(Route::Native, [0; 32]),
            others: vec![Candidate::new(Route::Unicast, [0; 32])],
            offered: vec![Route::Native, Route::Unicast],
            incumbent: None,
            meter: Meter::default(),
            best: Default::default(),
            worked: Time::default(),
            looked: Time::default(),
            unicast_due: Time::default(),
            unicast_put_off: Time::default(),
            rng: StdRng::seed_from_u64(seed),
        }
    }

    pub fn current(&self) -> Route {
        self.current.route
    }

    pub fn takes_layers(&self) -> bool {
        self.current.route != Route::Unicast
    }

    pub fn knows_repeater(&self) -> bool {
        self.tunnels().next().is_some()
    }

    /// The groups that earlier consoles of the home hold, if its router is the repeater in use.
    pub fn housemates_groups(&self, now: Time) -> &[IpAddr] {
        let is_home = matches!(self.current.route, Route::HomeRouter(_));
        self.current
            .tunnel
            .as_ref()
            .filter(|_| is_home)
            .map_or(&[], |it| it.housemates_groups(now.0))
    }

    /// Takes in where repeaters may be: at the home's router, and where the edge says.
    pub fn offer(&mut self, router: Option<SocketAddr>, named: &[SocketAddr]) {
        let Self { current, others, offered, rng, .. } = self;
        let named = &named[..named.len().min(NAMED_REPEATERS)];
        offered.truncate(1);
        offered.extend(router.filter(|it| !named.contains(it)).map(Route::HomeRouter));
        offered.extend(named.iter().copied().map(Route::Provider));
        offered.push(Route::Unicast);
        others.retain(|it| offered.contains(&it.route) || !it.may_be_forgotten());
        others.retain(|it| !it.deserves_fresh_start());
        for &route in offered.iter() {
            if route != current.route && others.iter().all(|it| it.route != route) {
                others.push(Candidate::new(route, rng.random()));
            }
        }
    }

    /// Notes a datagram of native multicast, and returns whether that is the route in use.
    pub fn hear_native(&mut self, at: Time, datagram: &[u8]) -> bool {
        let native = self.all().find(|it| it.route == Route::Native);
        native.into_iter().for_each(|native| native.hear_native(at, datagram));
        self.current.route == Route::Native
    }

    /// Whether datagrams from this address are a repeater's.
    pub fn is_repeater(&self, from: SocketAddr) -> bool {
        self.tunnels().any(|tunnel| tunnel.knows(from))
    }

    /// Takes in such a datagram, and returns the channel packet in it, if it came by the route in use.
    pub fn hear_repeater<'a>(
        &mut self,
        at: Time,
        from: SocketAddr,
        datagram: &'a [u8],
    ) -> Option<&'a [u8]> {
        self.others.iter_mut().for_each(|other| _ = other.hear(at, from, datagram));
        self.current.hear(at, from, datagram)
    }

    /// Changes routes, once every layer has been left. `gateway` is what is known of joins and
    /// leaves, which is different on each.
    pub fn switch(&mut self, now: Time, to: Route, gateway: &mut Gateway, outbox: &mut Outbox) {
        self.pass_on_memberships(now, outbox);
        let next =
            self.others.iter_mut().find(|it| it.route == to).expect("it was chosen among them");
        next.stop_probe(now, outbox);
        self.current.gateway = std::mem::replace(gateway, std::mem::take(&mut next.gateway));
        std::mem::swap(&mut self.current, next);
        self.current.was_used = true;
        (self.current.heard, self.meter) = (None, Meter::default());
        outbox.tunnelled = self.current.tunnel.as_ref().map(|_| Vec::new());
        outbox.event(Event::Rerouted(to));
    }

    /// Puts the next datagram for a repeater in `buffer`, and returns where it goes.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        outbox: &mut Outbox,
        buffer: &mut Vec<u8>,
    ) -> Option<SocketAddr> {
        self.pass_on_memberships(now, outbox);
        self.all().find_map(|it| it.tunnel.as_mut()?.poll_transmit(now.0, buffer))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.tunnels().filter_map(|tunnel| tunnel.poll_timeout()).min().map(Time)
    }

    /// Ends every tunnel. A repeater does not see a socket close, as the console's own system does.
    pub fn close(&mut self, now: Time, outbox: &mut Outbox) {
        self.pass_on_memberships(now, outbox);
        self.all().filter_map(|it| it.tunnel.as_mut()).for_each(|tunnel| tunnel.close(now.0));
    }

    fn pass_on_memberships(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some((tunnel, changes)) = self.current.tunnel.as_mut().zip(outbox.tunnelled.as_mut())
        {
            changes
                .drain(..)
                .for_each(|(group, sources)| tunnel.set_sources(now.0, group, &sources));
        }
    }

    fn other(&mut self, route: Route) -> &mut Candidate {
        self.others.iter_mut().find(|it| it.route == route).expect("it is offered, and not in use")
    }

    fn all(&mut self) -> impl Iterator<Item = &mut Candidate> {
        [&mut self.current].into_iter().chain(&mut self.others)
    }

    fn tunnels(&self) -> impl Iterator<Item = &tidecast_amt::Gateway> {
        [&self.current].into_iter().chain(&self.others).filter_map(|it| it.tunnel.as_deref())
    }
}
