//! One route, and what the console has found out about it.

use std::net::{IpAddr, SocketAddr};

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
    /// How many trials it has lost, and when it may have another.
    pub defeats: u32,
    pub next_trial: Time,
    probe: Option<Probe>,
}

impl Candidate {
    pub fn new(route: Route, seed: [u8; 32]) -> Self {
        let tunnel = route.repeater().map(|at| Box::new(tidecast_amt::Gateway::new(at, seed)));
        let (gateway, heard, gave_bps, defeats, next_trial, probe) = Default::default();
        Self { route, tunnel, gateway, heard, gave_bps, defeats, next_trial, probe }
    }

    /// The channel packet in a datagram, if that is from this route's repeater.
    pub fn hear<'a>(&mut self, at: Time, from: SocketAddr, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let tunnel = self.tunnel.as_mut().filter(|tunnel| tunnel.knows(from))?;
        let packet = tunnel.handle(at.0, from, datagram)?.payload;
        self.heard = Some(at);
        Some(packet)
    }

    pub fn is_shunned(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.ignores_leaves())
    }

    pub fn may_be_forgotten(&self) -> bool {
        self.tunnel.as_ref().is_some_and(|tunnel| tunnel.poll_timeout().is_none())
    }

    pub fn has_passed(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| probe.stage == Stage::Passed)
    }

    /// Starts or continues a probe. Every packet up to `heard_until` has been read.
    pub fn probe(
        &mut self,
        (now, heard_until): (Time, Time),
        target: &Target,
        outbox: &mut Outbox,
    ) {
        let stage = match self.probe.as_ref().filter(|it| it.target == *target).map(|it| it.stage) {
            None => {
                self.stop_probe(now, outbox);
                self.set_sources(now, target.group, &target.sources, outbox);
                Stage::Joined(now)
            }
            Some(Stage::Joined(at)) if self.heard > Some(at) && self.tunnel.is_none() => {
                Stage::Passed
            }
            Some(Stage::Joined(at)) if self.heard > Some(at) => {
                self.set_sources(now, target.group, &[], outbox);
                Stage::Left(now)
            }
            Some(Stage::Left(at))
                if let last = self.heard.map_or(at, |heard| heard.max(at))
                    && heard_until - last >= target.pause() =>
            {
                self.gateway.leaves_fast = Some(last - at < SILENCE);
                Stage::Passed
            }
            Some(_) => return,
        };
        self.probe = Some(Probe { target: target.clone(), stage });
    }

    pub fn stop_probe(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(probe) = self.probe.take() {
            self.set_sources(now, probe.target.group, &[], outbox);
        }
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
