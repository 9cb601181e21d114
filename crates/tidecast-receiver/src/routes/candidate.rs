//! One route, and what the console has found out about it.

use std::net::{IpAddr, SocketAddr};

use tidecast_amt::ip::Datagram;
use tidecast_wire::packet::SkipNotice;
use tidecast_wire::time::Time;

use super::probe::{Probe, Stage, Target};
use crate::event::Route;
use crate::outbox::{Outbox, Output};
use crate::path::Gateway;
use crate::tuning::SILENCE;

pub(super) struct Candidate {
    pub route: Route,
    /// Only a repeater has one.
    pub tunnel: Option<Box<tidecast_amt::Gateway>>,
    /// How its joins and leaves behave. The transfer holds this for the route in use.
    pub gateway: Gateway,
    /// When its last packet came.
    pub heard: Option<Time>,
    /// What it brought when it was last used, unless it was silent.
    pub gave_bps: Option<f64>,
    /// The most that it brought for some seconds then.
    pub peak_bps: f64,
    /// How many trials it has lost, and when it may have another.
    pub defeats: u32,
    pub next_trial: Time,
    /// Whether it has been the route in use, which a repeater is only once it has acted on a leave.
    pub was_used: bool,
    probe: Option<Probe>,
}

impl Candidate {
    pub fn new(route: Route, seed: [u8; 32]) -> Self {
        let tunnel = route.repeater().map(|at| Box::new(tidecast_amt::Gateway::new(at, seed)));
        let (gateway, heard, gave_bps, peak_bps, defeats, next_trial, probe) = Default::default();
        Self {
            route,
            tunnel,
            gateway,
            heard,
            gave_bps,
            peak_bps,
            defeats,
            next_trial,
            was_used: false,
            probe,
        }
    }

    /// The channel packet in a datagram, if that is from this route's repeater.
    pub fn hear<'a>(&mut self, at: Time, from: SocketAddr, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let tunnel = self.tunnel.as_mut().filter(|tunnel| tunnel.knows(from))?;
        let Datagram { to, payload, .. } = tunnel.handle(at.0, from, datagram)?;
        if SkipNotice::decode(payload).is_none() {
            self.heard = Some(at);
            self.probe.iter_mut().for_each(|probe| probe.note_packet(to.ip()));
        }
        Some(payload)
    }

    pub fn hear_native(&mut self, at: Time, datagram: &[u8]) {
        if SkipNotice::decode(datagram).is_none() {
            self.heard = Some(at);
            self.probe.iter_mut().for_each(|probe| probe.stage = Stage::Passed);
        }
    }

    pub fn is_shunned(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.ignores_leaves())
    }

    pub fn may_be_forgotten(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.poll_timeout().is_none())
    }

    /// A repeater that once acted on leaves may only have stopped hearing them, as when an anycast route
    /// moves. So its address may be probed afresh once its flows have run out.
    pub fn deserves_fresh_start(&self) -> bool {
        self.was_used && self.is_shunned() && self.may_be_forgotten()
    }

    pub fn has_passed(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.stage == Stage::Passed)
    }

    /// Starts or continues a probe.
    pub fn probe(&mut self, now: Time, target: &Target, outbox: &mut Outbox) {
        let stage = match self.probe.as_ref().filter(|it| it.target == *target).map(|it| it.stage) {
            None => {
                self.stop_probe(now, outbox);
                for group in self.probed_groups(target) {
                    self.set_sources(now, group, &target.sources, outbox);
                }
                Stage::Joined
            }
            Some(Stage::Delivering) if let Some(group) = target.next_group => {
                self.set_sources(now, group, &[], outbox);
                Stage::Left { at: now, packets: 0 }
            }
            Some(Stage::Delivering) => Stage::Passed,
            Some(Stage::Left { at, packets }) if target.shows_leave(packets) => {
                let took = (now - at).saturating_sub(target.packet_interval * packets);
                // A home's router must then leave in its turn, and the line is loaded until that acts.
                let is_above_line = matches!(self.route, Route::Provider(_));
                self.gateway.leaves_fast =
                    Some(took < SILENCE).filter(|fast| is_above_line || !fast);
                Stage::Passed
            }
            Some(_) => return,
        };
        self.probe = Some(Probe { target: target.clone(), stage });
    }

    pub fn stop_probe(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(probe) = self.probe.take() {
            for group in self.probed_groups(&probe.target) {
                self.set_sources(now, group, &[], outbox);
            }
        }
    }

    fn probed_groups(&self, target: &Target) -> impl Iterator<Item = SocketAddr> + use<> {
        [target.group].into_iter().chain(target.next_group.filter(|_| self.tunnel.is_some()))
    }

    fn set_sources(
        &mut self,
        now: Time,
        group: SocketAddr,
        sources: &[IpAddr],
        outbox: &mut Outbox,
    ) {
        match &mut self.tunnel {
            Some(tunnel) => tunnel.set_sources(now.0, group.ip(), sources),
            None if sources.is_empty() => outbox.push(Output::Leave(group)),
            None => outbox.push(Output::Join(group, sources.to_vec())),
        }
    }
}
