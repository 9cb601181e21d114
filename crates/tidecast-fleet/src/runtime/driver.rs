//! The one task that owns an edge's node. It hands the node each event, and publishes what the node then shows.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval};

use super::handle::{Event, View};
use super::machine::Machine;
use crate::error::Error;
use crate::node::{Answer, Input, Node, TICK};
use crate::transport::listener::{Arrival, Incoming};
use crate::transport::mesh::Mesh;

pub struct Driver {
    node: Node,
    machine: Machine,
    mesh: Arc<Mesh>,
    callers: BTreeMap<u64, oneshot::Sender<Result<Answer, Error>>>,
    calls_made: u64,
    pub catalogue: watch::Sender<Arc<Catalogue>>,
    pub view: watch::Sender<View>,
}

impl Driver {
    pub fn new(node: Node, machine: Machine, mesh: Arc<Mesh>) -> Self {
        node.chain().state().revoked_certificates.iter().for_each(|it| mesh.gatekeeper.learn(it));
        let (view, (callers, calls_made, catalogue)) =
            (watch::Sender::new(View::of(&node)), Default::default());
        Self { node, machine, mesh, callers, calls_made, catalogue, view }
    }

    /// Runs until it is dropped, or the history has outgrown its memory.
    pub async fn run(
        mut self,
        mut events: mpsc::Receiver<Event>,
        mut arrivals: mpsc::Receiver<Arrival>,
    ) {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while !self.view.borrow().is_outgrown {
            let input = tokio::select! {
                _ = ticks.tick() => {
                    self.follow_members();
                    Input::Tick
                }
                Some(arrival) = arrivals.recv() => self.input_from(arrival),
                Some(event) = events.recv() => match event {
                    Event::Input(input) => input,
                    Event::Call(call, caller) => {
                        self.calls_made += 1;
                        self.callers.insert(self.calls_made, caller);
                        Input::Call(self.calls_made, call)
                    }
                    Event::Inspect(look) => {
                        look(&self.node);
                        continue;
                    }
                },
            };
            let is_only_time = matches!(input, Input::Clock(..));
            self.node.handle(input, &mut self.machine);
            if is_only_time {
                self.mesh.clocks.set_timing(self.node.timing());
            } else {
                self.publish();
            }
        }
    }

    fn input_from(&self, Arrival { from, address, incoming }: Arrival) -> Input {
        match incoming {
            Incoming::Clock(time) => Input::Clock(from, time),
            Incoming::Message(message) => {
                self.dial_back(from, address);
                Input::Message(from, *message)
            }
        }
    }

    /// Every edge that this one knows of may have been replaced while it was down.
    fn dial_back(&self, edge: EdgeId, address: SocketAddr) {
        if !self.mesh.includes(edge) && !self.view.borrow().status.current && !self.node.shuns(edge)
        {
            self.mesh.include([(edge, address)]);
        }
    }

    fn follow_members(&self) {
        let peers = self.node.peers().map(|edge| (edge.peer.id, edge.peer.peer_address));
        let (peers, status) = (BTreeMap::from_iter(peers), &self.view.borrow().status);
        self.mesh
            .retain(|edge| peers.contains_key(&edge) || !status.current && !self.node.shuns(edge));
        self.mesh.include(peers);
        self.mesh.call_former(self.node.former_peers(tidecast_net::now()).collect());
        self.mesh.clocks.wall.count(&self.node.chain().state().members);
        let is_alone = status.voters == [status.edge];
        self.mesh.gatekeeper.is_alone.store(is_alone, Relaxed);
        if is_alone && !self.mesh.clocks.wall.hears_another(tidecast_net::now()) {
            // The only voter goes by its own wall clock, and not by an edge that began to join and stopped.
            self.mesh.clocks.wall.retain(|_| false);
        }
    }

    /// The catalogue goes first, so that an edge is never current with an older one.
    fn publish(&mut self) {
        let (catalogue, view) = (self.node.catalogue(), View::of(&self.node));
        let (clocks, timing) = (&self.mesh.clocks, self.node.timing());
        if !Arc::ptr_eq(&self.catalogue.borrow(), catalogue) {
            // Other threads must see a new epoch as withheld, and must not be current by the old catalogue.
            clocks.set_timing(clocks.timing().withholding_like(&timing));
            self.catalogue.send_replace(catalogue.clone());
        }
        clocks.set_timing(timing);
        let revoked = view.committed.revoked_certificates.clone();
        let known = self.view.send_replace(view).committed.revoked_certificates;
        if !Arc::ptr_eq(&revoked, &known) {
            revoked.difference(&known).for_each(|lists| self.mesh.gatekeeper.learn(lists));
        }
        self.machine.messages.drain(..).for_each(|(to, message)| self.mesh.send(to, &message));
        for (call, answer) in self.machine.answers.drain(..) {
            self.callers.remove(&call).map(|caller| caller.send(answer));
        }
    }
}
