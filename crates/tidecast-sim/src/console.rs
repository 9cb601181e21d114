//! An honest console: the real client, on the simulated network.

use std::borrow::Cow;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::{DriveCounters, LineCounters, edge_address};
use tidecast_quic::is_probe_or_answer;
use tidecast_receiver::{Client, Config, Event, Failure, LineMemory, Output, Turn};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::code::Decoded;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::application::Application;
use crate::disk::ConsoleDisk;
use crate::meddler::{MEDDLING, Meddler};
use crate::network::{Arrival, console_address, console_at, facing, in_ipv6, v4};
use crate::streams::Streams;
use crate::tls;
use crate::traffic::second_of;
use crate::world::{START, Surroundings};
use crate::{Breach, Cause, Firewall, Intake, Sabotage, Scenario, Trouble};

/// How long a console's resolver gives its first address family before it adds the other.
const HEAD_START: Duration = Duration::from_millis(1500);
/// How often its driver asks the system whether it has heard an old querier.
const QUERIER_CHECK: Duration = Duration::from_secs(1);

pub(crate) struct Console {
    index: usize,
    pub fate: Option<Fate>,
    pub restraints: Restraints,
    /// Whether it has ever left a channel for want of a key.
    pub missed_a_key: bool,
    pub application: Application,
    pub intake: Vec<Intake>,
    /// The bytes of all the rows and fetched blocks that it has needed.
    pub needed_bytes: u64,
    /// How often its groups have changed.
    pub group_changes: u64,
    /// How long after it arrived it got its last row or fetched block.
    pub received: Duration,
    /// What its drive had served when it finished.
    pub drive: DriveCounters,
    /// What its line had carried then.
    pub line: LineCounters,
    pub refusals: usize,
    pub short_decodes: usize,
    pub spoiled_decodes: usize,
    process: Option<Box<Client>>,
    /// What its last process left on its disk.
    memory: Option<LineMemory>,
    /// When it next asks its system for the version of IGMP.
    next_querier_check: Time,
    meddler: Option<Box<Meddler>>,
    /// When it learns the edges' IPv4 addresses, if it has dialled by IPv6 and had no answer.
    ipv4_due: Option<Time>,
    /// How often its port has changed.
    ports: u16,
    pub streams: Streams,
    /// Whether it takes nothing until it has the hash list.
    awaits_hashes: bool,
    disk: Option<ConsoleDisk>,
    /// Where a channel packet is opened.
    buffer: Vec<u8>,
    rng: SmallRng,
}

/// How a download ended.
#[derive(Clone, Copy)]
pub(crate) enum Fate {
    /// It completed, this long after it arrived.
    Complete(Duration),
    /// It was revoked, had no token, or its title was lost.
    Refused,
    /// A meddler ended it, or its time with one is up.
    Misled,
}

/// What the faults now in force do to a console.
#[derive(Default)]
pub(crate) struct Restraints {
    pub dead: bool,
    pub frozen: bool,
    pub paused: bool,
    pub cut_off: bool,
    pub tokenless: bool,
    pub lacks_line: bool,
    pub has_old_querier: bool,
    pub firewall: Option<Firewall>,
    pub cap_bps: Option<u64>,
    pub wanted: Vec<Range<u64>>,
}

#[derive(PartialEq)]
enum Way {
    Channel,
    Down,
    Up,
}

impl Restraints {
    fn passes(&self, datagram: &[u8], way: Way) -> bool {
        self.firewall.is_none_or(|firewall| match firewall {
            Firewall::All => false,
            Firewall::Channels => way != Way::Channel,
            Firewall::Outgoing => way != Way::Up,
            Firewall::Quic => is_probe_or_answer(datagram),
            Firewall::Handshakes => {
                way != Way::Up || Cause::of_unicast(datagram) != Cause::Handshake
            }
            Firewall::Large => datagram.len() <= 1000,
        })
    }
}

impl Console {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let mut rng = scenario.generator(&format!("console {index}"));
        let meddling = scenario.meddling.as_ref().filter(|_| index == 0);
        Self {
            index,
            fate: None,
            restraints: Restraints::default(),
            missed_a_key: false,
            application: Application::default(),
            intake: Vec::new(),
            needed_bytes: 0,
            group_changes: 0,
            ipv4_due: None,
            process: None,
            memory: scenario.customers[index].memory,
            next_querier_check: Time::default(),
            meddler: meddling.map(|meddling| Meddler::new(meddling, &mut rng).into()),
            ports: 0,
            streams: Streams::default(),
            awaits_hashes: false,
            disk: None,
            received: Duration::ZERO,
            drive: DriveCounters::default(),
            line: LineCounters::default(),
            refusals: 0,
            short_decodes: 0,
            spoiled_decodes: 0,
            buffer: Vec::new(),
            rng,
        }
    }

    /// Whether it is owed a block or a refusal, provided that some edge is up.
    pub fn is_waiting(&self) -> bool {
        let Restraints { frozen, paused, cut_off, lacks_line, .. } = self.restraints;
        let is_idle = lacks_line && !self.application.lacks_wanted();
        let is_held_up = self.disk.as_ref().is_some_and(ConsoleDisk::holds_up);
        let paused = paused || is_idle || is_held_up || self.application.lacks_token;
        let is_running = self.process.is_some() && self.fate.is_none();
        is_running && self.meddler.is_none() && !(frozen || paused || cut_off)
    }

    /// The most that its application and its drive let it take now, in bits a second.
    pub fn cap_bps(&self) -> f64 {
        match self.restraint() {
            (_, true) => 0.0,
            (cap_bps, false) => cap_bps.map_or(f64::MAX, |bps| bps as f64),
        }
    }

    /// Its cap, and whether it is paused.
    fn restraint(&self) -> (Option<u64>, bool) {
        let (disk_bps, awaits_disk) =
            self.disk.as_ref().map(ConsoleDisk::restraint).unwrap_or_default();
        let cap_bps = self.restraints.cap_bps.into_iter().chain(disk_bps).min();
        (cap_bps, self.restraints.paused || self.awaits_hashes || awaits_disk)
    }

    pub fn line_memory(&self) -> Option<LineMemory> {
        self.process.as_ref().map_or(self.memory, |client| client.line_memory())
    }

    pub fn change_address(&mut self) {
        self.ports += 1;
        self.streams.forget();
    }

    pub fn step(&mut self, around: &mut Surroundings<'_>) {
        let (now, index) = (around.now, self.index);
        let customer = &around.scenario.customers[index];
        if self.meddler.is_some() && now > START + customer.arrives + MEDDLING {
            self.fate.get_or_insert(Fate::Misled);
        }
        let has_ended =
            self.fate.is_some() && !self.process.as_ref().is_some_and(|it| it.is_reporting());
        if self.restraints.dead || has_ended || now < START + customer.arrives {
            if self.process.take().is_some() {
                self.disk.iter_mut().for_each(ConsoleDisk::close);
                self.streams.close();
                around.network.homes.of(index).leave(now, index, |_| true);
                self.group_changes += 1;
            }
            return around.network.at_consoles.mailboxes[index].clear();
        }
        if self.restraints.frozen {
            return;
        }
        let _span = tracing::debug_span!("download", console = index).entered();
        let mut client = self.process.take().unwrap_or_else(|| self.start(around));
        let address = console_address(index, self.ports);
        let (cap_bps, is_paused) = self.restraint();
        client.restrain(cap_bps, is_paused);
        if self.ipv4_due.take_if(|due| now >= *due).is_some() {
            client.learn_edges(now, (0..around.scenario.edges).map(edge_address).collect());
        }
        if now >= self.next_querier_check {
            self.next_querier_check = now + QUERIER_CHECK;
            client.set_old_querier(now, self.restraints.has_old_querier);
        }
        let waiting = Turn::Waiting { borrowed_bps: customer.rate_bps / 2 };
        client.set_turn(if self.restraints.lacks_line { waiting } else { Turn::default() });
        let state = (&self.restraints, self.disk.as_ref());
        let mut woken = self.application.step(index, &mut client, state, around);
        woken |= self.streams.step(&mut client, self.restraints.cut_off, around);
        while let Some((arrived, arrival)) = around.network.at_consoles.mailboxes[index].take(now) {
            woken = true;
            match arrival {
                Arrival::Channel(_, packet) if !self.restraints.passes(&packet, Way::Channel) => {}
                Arrival::Channel(mut arrived, packet) => {
                    second_of(&mut self.intake, arrived).channel_bytes +=
                        (packet.len() + IP_UDP_OVERHEAD) as u64;
                    self.buffer.clear();
                    self.buffer.extend_from_slice(&packet);
                    if let Some(meddler) = &mut self.meddler {
                        meddler.hear_channel(&mut arrived, &mut self.buffer, &around.checks.nonces);
                    }
                    client.handle_multicast(arrived, &mut self.buffer)
                }
                Arrival::Unicast(from, to, datagram)
                    if to == facing(address, from)
                        && self.restraints.passes(&datagram, Way::Down) =>
                {
                    let (index, bytes) = (self.index, datagram.len());
                    let what = format_args!("console {index} gets {bytes} from {from}");
                    around.checks.trace(now, what);
                    match &mut self.meddler {
                        Some(meddler) => meddler.hear_edge(arrived, from, &datagram),
                        None => client.handle_unicast(arrived, from, &datagram),
                    }
                }
                Arrival::Unicast(_, to, datagram) => {
                    self.streams.receive((arrived, to.port()), &datagram, &mut client)
                }
            }
        }
        if let Some(meddler) = &mut self.meddler {
            meddler.step(now);
            for (from, datagram) in meddler.down.drain(..) {
                woken = true;
                client.handle_unicast(now, from, &datagram);
            }
            for (to, datagram) in meddler.up.drain(..) {
                around.network.send_up(now, address, to, &datagram);
            }
        }
        while let Some(decode) = self.disk.as_mut().and_then(|disk| disk.poll_decode(now)) {
            woken = true;
            let (generation, outcome) = (decode.generation, decode.outcome);
            around
                .checks
                .trace(now, format_args!("console {index} decodes {generation}: {outcome:?}"));
            decode.blocks.iter().for_each(|(at, block)| self.deliver(*at, block.as_ref(), around));
            self.short_decodes += usize::from(matches!(outcome, Decoded::Short(_)));
            self.spoiled_decodes += usize::from(outcome == Decoded::Spoiled);
            client.decoded(now, generation, outcome);
        }
        if woken || now >= client.poll_timeout() {
            client.handle_timeout(now);
            while let Some(output) = client.poll_output() {
                self.obey(output, &mut client, around);
            }
            self.transmit(&mut client, address, around);
            // Its application will never have a token for it, and gives up.
            if self.restraints.tokenless && client.lacks_token(now) {
                self.fate.get_or_insert(Fate::Refused);
            }
            if self.fate.is_some() && !client.is_reporting() {
                client.close(now);
                self.transmit(&mut client, address, around);
            }
        }
        self.process = Some(client);
    }

    fn start(&mut self, around: &mut Surroundings<'_>) -> Box<Client> {
        self.ports += 1;
        let has_ipv6 = around.scenario.customers[self.index].ipv6_bps.is_some();
        self.ipv4_due = has_ipv6.then(|| around.now + HEAD_START);
        let edges = (0..around.scenario.edges).map(edge_address);
        let config = Config {
            edges: edges.map(|edge| if has_ipv6 { in_ipv6(edge) } else { edge }).collect(),
            tls: tls::console(),
            server_name: FLEET_SERVER_NAME.to_owned(),
            token: self.application.start(self.index, around),
            name: around.scenario.name_of(around.scenario.customers[self.index].title),
            multicast: around.scenario.customers[self.index].multicast,
            reveal_channel_keys: false,
            hashes: around.scenario.has_old_versions,
            seed: self.rng.random(),
        };
        let mut client = Box::new(Client::new(around.now, config));
        client.recall_line(self.memory);
        if has_ipv6 {
            client.know_of_edge(edge_address(self.index % around.scenario.edges));
        }
        if around.scenario.https {
            client.allow_https(false);
        }
        client
    }

    fn obey(&mut self, output: Output, client: &mut Client, around: &mut Surroundings<'_>) {
        let (now, index) = (around.now, self.index);
        let (checks, line) = (&mut around.checks, around.network.homes.of(index));
        if !matches!(output, Output::Event(Event::Progress(_)) | Output::Row(_)) {
            checks.trace(now, format_args!("console {index} {output:?}"));
        }
        let is_honest = checks.is_honest(index);
        let is_lost = around.scenario.is_lost(around.scenario.customers[index].title);
        let misunderstood = |why| {
            if is_honest { Err(Breach::Misunderstood { console: index, why }) } else { Ok(()) }
        };
        self.group_changes += u64::from(matches!(output, Output::Join(..) | Output::Leave(_)));
        if matches!(output, Output::Event(Event::Progress(_) | Event::Refused { .. })) {
            self.ipv4_due = None;
        }
        match output {
            // No tunnel carries multicast.
            Output::Join(group, _) if group.is_ipv6() => {}
            Output::Join(group, sources) => {
                line.join(now, index, v4(group.ip()), sources.into_iter().map(v4).collect());
            }
            Output::Leave(group) => line.leave(now, index, |joined| joined == group.ip()),
            Output::Opened(layout) => {
                let drive = around.scenario.customers[index].drive;
                let disk = self
                    .disk
                    .get_or_insert_with(|| ConsoleDisk::new(layout, around.scenario, drive));
                client.resume(disk.holdings());
                disk.speed().into_iter().for_each(|speed| client.set_disk_speed(speed));
                self.awaits_hashes = around.scenario.has_old_versions;
            }
            Output::Hashes(hashes) => {
                self.awaits_hashes = false;
                self.disk().keep_hashes(hashes);
            }
            Output::Block(block) => {
                self.deliver(block.index(), Some(&block), around);
                self.disk().write_fetched(now, &block);
                self.count(block.data().len(), around);
                client.recycle(block);
            }
            Output::Row(mut row) => {
                row.bytes[0] ^= u8::from(around.scenario.sabotage == Some(Sabotage::WrongRow));
                checks.kept(now, index, &row);
                self.disk().keep_row(now, &row);
                self.count(row.bytes.len(), around);
                client.recycle_row(row);
            }
            Output::Decode(generation) => self.disk().request_decode(now, generation),
            Output::Discard(generation) => self.disk().discard(generation),
            Output::Event(Event::Refused {
                reason: Some(Refusal::UnknownTitle | Refusal::Replaced),
                ..
            })
            | Output::Finished(Err(Failure::Refused(Refusal::Replaced)))
                if is_lost =>
            {
                self.fate = Some(Fate::Refused)
            }
            Output::Event(Event::Refused { reason, retry_after }) => {
                self.refusals += 1;
                self.application.lacks_token |= reason == Some(Refusal::TokenExpired);
                if reason.is_some_and(Refusal::needs_another_token) {
                    self.application.ask_for_token(now);
                }
                let wait = retry_after.unwrap_or_default();
                // QUIC's own refusal has no reason, and names no wait.
                if let Some(reason) = reason.filter(|_| is_honest) {
                    let made = checks.refusals.passed_on(index, reason, wait);
                    checks.record(made);
                }
                checks.silence.answered(index, now + wait);
            }
            Output::Event(Event::Waiting(_)) => checks.silence.explained(index),
            Output::Event(Event::TokenExpiring { .. }) => self.application.ask_for_token(now),
            Output::Event(Event::EdgeMisbehaved(why)) => checks.record(misunderstood(why)),
            Output::Event(Event::Key { .. }) => {
                checks.record(Err(Breach::UnaskedSecret { console: index }))
            }
            Output::Event(Event::Left { for_want_of_key: true, .. }) => self.missed_a_key = true,
            Output::Event(_) => {}
            Output::Finished(Ok(_)) => {
                checks.trace(now, format_args!("console {index}: {:.2?}", client.time_spent()));
                checks.finished(index);
                self.memory = client.line_memory().or(self.memory);
                self.line = line.counters();
                let arrived = START + around.scenario.customers[index].arrives;
                let finished = self.disk.as_mut().map(|disk| disk.finish(now));
                let (verified, drive) = finished.unwrap_or((now, self.drive));
                (self.fate, self.drive) = (Some(Fate::Complete(verified - arrived)), drive);
            }
            Output::Finished(Err(Failure::Refused(Refusal::Revoked)))
                if checks.lockout.is_revoked(index) =>
            {
                self.fate = Some(Fate::Refused);
            }
            Output::Finished(Err(Failure::Refused(Refusal::TokenExpired)))
                if self.restraints.tokenless =>
            {
                self.fate = Some(Fate::Refused);
            }
            Output::Finished(Err(Failure::Refused(Refusal::Lost)))
                if around
                    .scenario
                    .faults
                    .iter()
                    .any(|it| matches!(it.trouble, Trouble::LoseTitles)) =>
            {
                self.fate = Some(Fate::Refused);
            }
            Output::Finished(Err(failure)) => {
                checks.record(misunderstood(format!("{failure:?}")));
                self.fate = Some(Fate::Misled);
            }
        }
    }

    fn disk(&mut self) -> &mut ConsoleDisk {
        self.disk.as_mut().expect("the object was opened")
    }

    fn deliver(
        &mut self,
        index: BlockIndex,
        block: Option<&ProvenBlock>,
        around: &mut Surroundings<'_>,
    ) {
        let mut bytes = block.map(|block| Cow::from(block.data()));
        if around.scenario.sabotage == Some(Sabotage::WrongByte) {
            bytes.iter_mut().for_each(|bytes| bytes.to_mut()[0] ^= 1);
        }
        let run = self.disk().layout().block_range(index);
        around.checks.delivered(around.now, self.index, run, bytes.as_deref());
        self.disk().keep_block(index, block);
    }

    /// Counts bytes that came down the line and were needed.
    fn count(&mut self, bytes: usize, around: &mut Surroundings<'_>) {
        around.network.traffic.deliver(around.now, bytes);
        self.needed_bytes += bytes as u64;
        second_of(&mut self.intake, around.now).needed_bytes += bytes as u64;
        self.received = around.now - (START + around.scenario.customers[self.index].arrives);
    }

    fn transmit(&mut self, client: &mut Client, from: SocketAddr, around: &mut Surroundings<'_>) {
        let mut buffer = Vec::new();
        while let Some(transmit) = client.poll_transmit(around.now, &mut buffer) {
            for datagram in buffer.chunks(transmit.segment_size) {
                let (console, bytes, to) = (console_at(from), datagram.len(), transmit.to);
                around
                    .checks
                    .trace(around.now, format_args!("console {console} sends {bytes} to {to}"));
                match &mut self.meddler {
                    Some(meddler) => meddler.hear_console(around.now, to, datagram),
                    None if !self.restraints.passes(datagram, Way::Up) => {}
                    None => around.network.send_up(around.now, facing(from, to), to, datagram),
                }
            }
        }
        while let Some(command) = client.poll_stream() {
            self.streams.obey(command, from, around);
        }
    }
}
