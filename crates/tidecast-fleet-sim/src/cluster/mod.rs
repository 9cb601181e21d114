//! Machines on a virtual clock, which jumps from each event to the next.

mod commands;
mod power;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_archive::Store;
use tidecast_fleet::node::{Answer, ArchiveReply, ArchiveRequest, Call, Input, Rule, TICK};
use tidecast_fleet::{Archive, ArchiveError, ArchiveId, Chain, Edge, Error, Following, Genesis};
use tidecast_trust::{ArchiveKey, Peer};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tracing::Level;

use crate::machine::{Machine, Process, Turn};
use crate::network::Network;
use crate::store::{MemoryStore, Mishap};

/// A datagram that takes longer is dropped, as the real transport drops it.
const STALE_DATAGRAM: Duration = Duration::from_millis(300);
/// A message whose description is longer holds an entry or the group's value.
const LARGE_MESSAGE: usize = 500;

/// A simulated fleet. Machines are named by their indexes, which are their edges' IDs but for clones.
pub struct Cluster {
    /// The true time.
    pub now: Time,
    /// Its machines.
    pub machines: Vec<Machine>,
    /// The links between them.
    pub network: Network,
    /// The store that was founded or seeded last.
    pub store: Arc<MemoryStore>,
    /// The share of the archive's puts that meet a [`Mishap`].
    pub mishaps: f64,
    /// What each round trip to the archive takes.
    pub archive_latency: Duration,
    /// The time since 1970 at which the true time was zero, if the wall clocks agree on one.
    pub wall_clock: Option<Duration>,
    /// The rule that every node breaks, if any.
    pub broken: Option<Rule>,
    /// The answers to calls, by their numbers, until they are taken.
    pub answers: BTreeMap<u64, Result<Answer, Error>>,
    /// The history as the operator's folder has it, with the entries that wait for the archive, if any do.
    pub folder: Option<Chain>,
    /// The calls that follow offers, by the offers' numbers. Each has the number for its answer.
    after_offers: BTreeMap<u64, (usize, u64, Call)>,
    pub(crate) rng: SmallRng,
    key: ArchiveKey,
    /// The stores that marks name, by their indexes.
    places: Arc<Mutex<Vec<Arc<MemoryStore>>>>,
    /// How each process uses its archive, with the store that its config names.
    archives: BTreeMap<u64, (Arc<MemoryStore>, Arc<Following>)>,
    /// Numbers events, processes and calls.
    count: u64,
    events: BTreeMap<(Time, u64), Box<(usize, Event)>>,
    /// Events that wait for their machines to wake.
    backlog: Vec<(usize, Event)>,
}

enum Event {
    /// Each round trip to the archive takes as long as one then does.
    AfterRoundTrips(u32, Box<Event>),
    /// For whichever process runs on the machine then.
    Input(Input),
    /// For the process with this number.
    Own(u64, Own),
    /// A request of that process reaches the archive, even if the process has died.
    Request(u64, ArchiveRequest),
    LatePut(Arc<MemoryStore>, String, Bytes),
}

enum Own {
    Tick,
    Written,
    Reply(Result<ArchiveReply, ArchiveError>),
}

/// An edge with made-up addresses.
pub fn edge(id: usize) -> Edge {
    let address = |port| SocketAddr::new(Ipv4Addr::new(192, 0, 2, id as u8).into(), port);
    let (peer_address, console_address) = (address(1), address(2));
    Peer { id: EdgeId(id as u16), peer_address, console_address, ipv6_address: None }.into()
}

impl Cluster {
    /// A fleet that has just been founded, with a machine for each edge. None runs yet.
    pub fn new(seed: u64, genesis: Genesis, now: Time) -> Self {
        let (mut rng, store) = (SmallRng::seed_from_u64(seed), Arc::<MemoryStore>::default());
        let key = ArchiveKey::new(rng.random());
        let machines =
            genesis.members.edges.keys().map(|id| Machine::new(*id, store.clone())).collect();
        let chain = Chain::begin(&key, genesis, rng.random());
        let archive = Archive::new(store.clone(), &key);
        store.finish(archive.seed(&chain, ArchiveId::default())).0.expect("the store is empty");
        let (network, mishaps, broken, answers, count, events, backlog) = Default::default();
        Self {
            now,
            machines,
            network,
            store,
            mishaps,
            archive_latency: Duration::ZERO,
            wall_clock: None,
            broken,
            answers,
            folder: None,
            after_offers: BTreeMap::new(),
            rng,
            key,
            places: Default::default(),
            archives: BTreeMap::new(),
            count,
            events,
            backlog,
        }
    }

    /// Lets time pass.
    pub fn run_for(&mut self, span: Duration) {
        let until = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= until) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.happen(event.0, event.1);
        }
        self.now = until;
    }

    /// Lets time pass until a condition holds, and returns whether it did within the limit.
    pub fn run_until(&mut self, limit: Duration, mut holds: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + limit;
        while !holds(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_for(TICK / 5);
        }
        true
    }

    /// Gives a machine's node an input after a delay.
    pub fn deliver(&mut self, machine: usize, delay: Duration, input: Input) {
        self.schedule(machine, delay, Event::Input(input));
    }

    fn number(&mut self) -> u64 {
        self.count += 1;
        self.count
    }

    fn schedule(&mut self, machine: usize, delay: Duration, event: Event) {
        let order = self.number();
        self.events.insert((self.now + delay, order), (machine, event).into());
    }

    fn happen(&mut self, index: usize, event: Event) {
        let machine = &mut self.machines[index];
        match event {
            Event::LatePut(store, key, bytes) => {
                _ = store.contents().objects.entry(key).or_insert(bytes)
            }
            Event::Request(process, request) => self.perform(index, process, request),
            Event::AfterRoundTrips(left @ 1.., event) if !self.archive_latency.is_zero() => {
                self.schedule(index, self.archive_latency, Event::AfterRoundTrips(left - 1, event))
            }
            Event::AfterRoundTrips(_, event) => self.happen(index, *event),
            _ if machine.paused_at.is_some() => self.backlog.push((index, event)),
            Event::Own(of, _) if machine.process.as_ref().is_none_or(|it| it.number != of) => {}
            Event::Input(input) => self.turn(index, input),
            Event::Own(_, Own::Reply(reply)) => self.turn(index, Input::Archive(reply)),
            Event::Own(process, Own::Tick) => {
                self.schedule(index, TICK, Event::Own(process, Own::Tick));
                self.turn(index, Input::Tick);
                self.ping(index);
            }
            Event::Own(_, Own::Written) => {
                let fails = machine.disk_fails;
                self.end_write(index, fails);
                self.turn(
                    index,
                    Input::Written(if fails { Err("the disk is full".into()) } else { Ok(()) }),
                );
            }
        }
    }

    fn turn(&mut self, index: usize, input: Input) {
        let _span = tracing::info_span!("edge", index, at = ?self.now.0).entered();
        let machine = &mut self.machines[index];
        let (now, (messages, write, request)) = (machine.clock(self.now), Default::default());
        let Some(process) = &mut machine.process else { return };
        let (rng, answers) = (&mut self.rng, &mut self.answers);
        let time_of_day = self.wall_clock.map(|zero| zero + self.now.0);
        let mut turn = Turn {
            now,
            first_call: process.number,
            time_of_day,
            rng,
            broken: self.broken,
            answers,
            messages,
            write,
            request,
        };
        if !matches!(input, Input::Tick | Input::Clock(..)) {
            tracing::trace!(?input);
        }
        let zero = |process: &Process| {
            let (era, time) = process.node.timing().at_least(now)?;
            Some((era, (self.now.0.saturating_sub(time.0).as_secs_f64() * 10.0).round() / 10.0))
        };
        let before = tracing::enabled!(Level::INFO).then(|| zero(process));
        process.handle(input, &mut turn);
        if before.is_some_and(|before| before != zero(process)) {
            tracing::info!("its fleet time now counts from {:?}", zero(process));
        }
        let Turn { messages, write, request, .. } = turn;
        let (process, from, disk_delay) = (process.number, machine.edge, machine.disk_delay);
        self.follow_offers();
        if write.is_some() {
            self.schedule(index, disk_delay, Event::Own(process, Own::Written));
        }
        if let Some(request) = request {
            let delay = self.archive_delay();
            self.schedule(index, delay, Event::Request(process, request));
        }
        for (to, message) in messages {
            if !(self.machines[index].loses_large_messages
                && format!("{message:?}").len() > LARGE_MESSAGE)
                && let Some((to, delay)) = self.route(index, to)
            {
                self.deliver(to, delay, Input::Message(from, message));
            }
        }
    }

    /// Each edge shows each other its clock about three times a second.
    fn ping(&mut self, index: usize) {
        let (machine, ticks) = (&self.machines[index], self.now.0.as_millis() / TICK.as_millis());
        let Some(node) = machine.running() else { return };
        let (from, time) = (machine.edge, node.timing().for_others(machine.clock(self.now)));
        let peers = node.peers().map(|edge| edge.peer.id);
        for peer in Vec::from_iter(peers.filter(|peer| u128::from(peer.0) % 6 == ticks % 6)) {
            if let Some((to, delay)) = self.route(index, peer).filter(|it| it.1 < STALE_DATAGRAM) {
                self.deliver(to, delay, Input::Clock(from, time));
            }
        }
    }

    fn route(&mut self, from: usize, to: EdgeId) -> Option<(usize, Duration)> {
        let sender = &self.machines[from];
        let to = self.machines.iter().position(|it| (it.edge, it.fleet) == (to, sender.fleet))?;
        let delay = self.network.delay((from, to), &mut self.rng)?;
        Some((to, delay + sender.distance + self.machines[to].distance))
    }

    fn archive_delay(&mut self) -> Duration {
        let most = if self.rng.random_bool(self.mishaps) { 2000 } else { 30 };
        self.archive_latency / 2 + Duration::from_millis(self.rng.random_range(1..most))
    }

    fn perform(&mut self, index: usize, process: u64, request: ArchiveRequest) {
        let store = self.machines[index].store.clone();
        let mishap = if self.rng.random() { Mishap::LatePut } else { Mishap::LostReply };
        let mishap = match self.machines[index].writes_archive {
            true => self.rng.random_bool(self.mishaps).then_some(mishap),
            false => Some(Mishap::Refused),
        };
        let archive = self.archive_of(process, &store);
        let stores = self.places.lock().unwrap().clone();
        stores.iter().for_each(|it| it.contents().mishap = mishap);
        let (reply, round_trips) = match self.machines[index].reaches_archive {
            true => store.finish_among(&stores, archive.perform(request)),
            false => (Err(ArchiveError::Store("it is down".into())), 1),
        };
        for store in stores {
            store.contents().mishap = None;
            let late = std::mem::take(&mut store.contents().late);
            for (key, bytes) in late {
                let delay = Duration::from_millis(self.rng.random_range(0..15_000));
                self.schedule(index, delay, Event::LatePut(store.clone(), key, bytes));
            }
        }
        let (delay, reply) = (self.archive_delay(), Event::Own(process, Own::Reply(reply)));
        self.schedule(index, delay, Event::AfterRoundTrips(round_trips - 1, reply.into()));
    }

    fn archive_of(&mut self, process: u64, store: &Arc<MemoryStore>) -> Arc<Following> {
        if self.archives.get(&process).is_none_or(|(named, _)| !Arc::ptr_eq(named, store)) {
            let places = self.places.clone();
            let open = move |marks: &[String]| {
                let store =
                    places.lock().unwrap().get(marks.last()?.parse::<usize>().ok()?)?.clone();
                Some(store as Arc<dyn Store>)
            };
            let archive = Archive::new(store.clone(), &self.key);
            let archive = Following::new(self.place_of(store), archive, open);
            self.archives.insert(process, (store.clone(), archive.into()));
        }
        self.archives[&process].1.clone()
    }

    /// What marks and configs call a store.
    fn place_of(&self, store: &Arc<MemoryStore>) -> String {
        let mut places = self.places.lock().unwrap();
        let known = places.iter().position(|it| Arc::ptr_eq(it, store));
        places.extend(known.is_none().then(|| store.clone()));
        known.unwrap_or(places.len() - 1).to_string()
    }

    fn end_write(&mut self, index: usize, is_torn: bool) {
        let machine = &mut self.machines[index];
        if let Some(write) = machine.process.as_mut().and_then(|process| process.write.take()) {
            let most = if self.rng.random() { 2 } else { 2 + write.entries.len() };
            let steps = if is_torn { self.rng.random_range(0..=most) } else { usize::MAX };
            machine.disk.write(&write, steps);
        }
    }
}
