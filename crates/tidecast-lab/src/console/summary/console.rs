//! One summary or light console: the library's `Client`, with a model in place of its storage and decoder.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_fabric::{Arrived, PacketCount, SummaryLines};
use tidecast_receiver::summary::{GroupCount, Light, Slice, Summary};
use tidecast_receiver::{Client, Config, Decoded, Event, Holdings, Output};
use tidecast_report::{ConsoleKind, Population, RecoveryWatch, Scenario};
use tidecast_trust::{FLEET_SERVER_NAME, TokenIssuer};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::code::{Coding, Generation, MAX_COLUMNS, ROW_BYTES};
use tidecast_wire::time::Time;

use super::eavesdropper::Eavesdropper;
use super::mirror_use::{self, MirrorUse, Step};
use crate::console::builder::RecordBuilder;
use crate::console::event_log::LogEntry;
use crate::console::{EAVESDROPPING, TOKEN_LIFE};

/// Bytes that a console decodes and proves in a second, as a whole lab console does on four cores.
const DECODING_SPEED: f64 = 1.5e9;

/// What it takes to start any summary console.
pub(super) struct Setup {
    pub scenario: Scenario,
    pub population: Population,
    pub edges: Vec<SocketAddr>,
    pub tls: rustls::ClientConfig,
    pub tokens: TokenIssuer,
    pub multicast: bool,
}

/// Memory that all the consoles of a thread use in turn.
#[derive(Default)]
pub(super) struct Buffers {
    summary: Summary,
    datagrams: Vec<u8>,
}

pub(super) struct SummaryConsole {
    pub builder: RecordBuilder,
    /// Its line's place among its thread's.
    place: usize,
    client: Client,
    /// What it starts with, if it is light.
    light: Option<Light>,
    has_returned: bool,
    has_opened: bool,
    /// The bytes that it started with.
    held: u64,
    /// When its object is released, if that is embargoed.
    release: Option<Time>,
    decode_time: Duration,
    /// Generations that are being decoded, each with when it will have been.
    decodes: VecDeque<(Time, Generation)>,
    eavesdropper: Eavesdropper,
    mirror: Option<Box<MirrorUse>>,
}

impl SummaryConsole {
    pub fn start(setup: &Setup, (number, place): (u32, usize), zero: Time, now: Time) -> Self {
        let console = &setup.population.consoles[number as usize];
        let object = &setup.scenario.objects[console.object];
        let config = Config {
            edges: setup.edges.clone(),
            tls: setup.tls.clone(),
            server_name: FLEET_SERVER_NAME.to_owned(),
            token: setup.tokens.issue(&console.name(&setup.scenario), TOKEN_LIFE),
            name: object.name.clone(),
            multicast: setup.multicast,
            hashes: false,
            reveal_channel_keys: true,
            seed: rand::random(),
        };
        let mut builder = RecordBuilder::new(number, zero, object.release_at);
        if console.kind == ConsoleKind::Summary {
            builder = builder.watching(RecoveryWatch::new(&setup.scenario, console.line_bps));
        }
        builder.add(zero + console.arrives, LogEntry::Started);
        let mut client = Client::new(now, config);
        let has_mirror = setup.scenario.crowds[console.crowd].mirror;
        let mirror = has_mirror.then(|| crate::mirror::address_of(&setup.scenario)).flatten();
        if has_mirror {
            client.keep_allowance();
        }
        Self {
            mirror: mirror.map(|address| MirrorUse::new(address, console.line_bps).into()),
            builder,
            place,
            client,
            light: (console.kind == ConsoleKind::Light).then(|| Light {
                line_bps: console.line_bps,
                has_multicast: setup.scenario.crowds[console.crowd].line_kind.multicast,
                lacks: console.lacks,
            }),
            has_returned: false,
            has_opened: false,
            held: object.size - console.lacks,
            release: object.release_at.map(|at| zero + at),
            decode_time: Duration::ZERO,
            decodes: VecDeque::new(),
            eavesdropper: Eavesdropper::default(),
        }
    }

    pub fn is_light(&self) -> bool {
        self.light.is_some()
    }

    pub fn is_revoked(&self) -> bool {
        self.eavesdropper.until.is_some()
    }

    pub fn revoke(&mut self, asked: Time) {
        self.builder.add(asked, LogEntry::Revoked);
        self.eavesdropper.until = Some(asked + EAVESDROPPING);
    }

    /// Returns when its next turn is, unless it has ended.
    pub fn take_turn(
        &mut self,
        now: Time,
        lines: &mut SummaryLines,
        buffers: &mut Buffers,
    ) -> Option<Time> {
        if self.eavesdropper.until.is_some_and(|until| now >= until) {
            return None;
        }
        if !self.has_ended() {
            self.receive(now, lines, &mut buffers.summary);
            while let Some((_, generation)) = self.decodes.pop_front_if(|next| next.0 <= now) {
                self.client.decoded(now, generation, Decoded::Proven);
            }
            if self.use_mirror(now, lines, &mut buffers.datagrams) {
                return self.mirror.as_ref()?.deadline(now);
            }
            self.client.handle_timeout(now);
            while let Some(output) = self.client.poll_output() {
                self.obey(now, output, lines);
            }
            self.transmit(now, lines, &mut buffers.datagrams);
            if self.has_ended() {
                self.client.close(now);
                self.transmit(now, lines, &mut buffers.datagrams);
            }
            if self.release.is_some_and(|release| now < release) {
                self.builder.waited_with(lines.counters(self.place).upstream_packets);
            }
        }
        if self.has_ended() {
            return self.eavesdropper.listen(now, (lines, self.place), &mut self.builder);
        }
        let decoded = self.decodes.back().map(|(at, _)| *at);
        if decoded.is_none() {
            self.decodes.shrink_to_fit();
        }
        let mirror = self.mirror.as_ref().and_then(|it| it.deadline(now));
        let due = [decoded, mirror, lines.next_due(self.place, now)].into_iter().flatten();
        let own = match self.light {
            Some(_) => self.client.poll_light(now),
            None => self.client.poll_summary(now),
        };
        Some(due.fold(own, Time::min))
    }

    /// Takes in what has come since its last turn, which for a light console may be 10 s ago.
    pub fn catch_up(&mut self, now: Time, lines: &mut SummaryLines, buffers: &mut Buffers) {
        if !self.has_ended() {
            self.receive(now, lines, &mut buffers.summary);
        }
    }

    /// Returns whether it leaves the fleet alone for now.
    fn use_mirror(&mut self, now: Time, lines: &mut SummaryLines, buffer: &mut Vec<u8>) -> bool {
        let Some(mirror) = self.mirror.as_mut().filter(|_| !self.has_returned) else {
            return false;
        };
        let Step { is_away, must_hang_up, requests } = mirror.run(now);
        (0..requests)
            .for_each(|_| lines.send(self.place, now, mirror.address, &[mirror_use::PACKETS]));
        if must_hang_up {
            self.client.abandon(now);
            self.client.hang_up();
            while let Some(output) = self.client.poll_output() {
                self.obey(now, output, lines);
            }
            self.transmit(now, lines, buffer);
        }
        is_away
    }

    fn has_ended(&self) -> bool {
        self.has_returned && !self.client.is_reporting()
    }

    fn transmit(&mut self, now: Time, lines: &mut SummaryLines, buffer: &mut Vec<u8>) {
        while let Some(transmit) = self.client.poll_transmit(now, buffer) {
            let datagrams = buffer.chunks(transmit.segment_size);
            datagrams.for_each(|datagram| lines.send(self.place, now, transmit.to, datagram));
        }
    }

    fn receive(&mut self, now: Time, lines: &mut SummaryLines, summary: &mut Summary) {
        summary.slices.clear();
        summary.groups.clear();
        summary.witness.clear();
        summary.unknown_from = None;
        lines.receive(self.place, now, |arrived| match arrived {
            Arrived::Unicast(at, from, _)
                if self.mirror.as_ref().is_some_and(|it| it.address == from) =>
            {
                self.builder.add(at, LogEntry::FromMirror)
            }
            Arrived::Unicast(at, from, datagram) => self.client.handle_unicast(at, from, datagram),
            Arrived::Slice {
                count: PacketCount { during, received, lost },
                delay,
                train_speed,
            } => {
                summary.slices.push(Slice { during, delay, received, lost, train_speed });
            }
            Arrived::Group(group, PacketCount { during, received, lost }) => {
                summary.groups.push(GroupCount { group: group.into(), during, received, lost });
            }
            Arrived::Witness(packet) => summary.witness.extend_from_slice(packet),
            Arrived::UnknownFrom(time) => summary.unknown_from = Some(time),
        });
        if !self.is_light() {
            return self.client.handle_summary(summary);
        }
        if let Some(span) = self.client.handle_pulse(now, summary) {
            self.builder.flowed(span.clone());
            while let Some(output) = self.client.poll_output() {
                self.obey(span.end, output, lines);
            }
        }
    }

    fn obey(&mut self, now: Time, output: Output, lines: &mut SummaryLines) {
        if let (Some(mirror), Output::Event(event)) = (&mut self.mirror, &output) {
            mirror.hear(now, event);
        }
        match output {
            Output::Join(group, sources) => {
                lines.set_sources(self.place, now, group.ip(), Some(&sources))
            }
            Output::Leave(group) => lines.set_sources(self.place, now, group.ip(), None),
            Output::Opened(layout) if let Some(light) = self.light => {
                self.client.resume_light(&layout, light)
            }
            Output::Opened(layout) => {
                let coding = Coding::new(&layout);
                let whole = Duration::from_secs_f64(layout.length() as f64 / DECODING_SPEED);
                self.decode_time = whole / coding.generations();
                // Rows count as the same bytes in blocks would, and take no time to set up.
                let rows = self.held / ROW_BYTES as u64 / u64::from(coding.generations());
                let symbols = vec![[rows as u32; MAX_COLUMNS]; coding.generations() as usize];
                self.client.resume(Holdings { blocks: BlockSet::empty(layout.blocks()), symbols });
            }
            Output::Decode(generation) => {
                let starts = self.decodes.back().map_or(now, |(ends, _)| *ends);
                self.decodes.push_back((starts + self.decode_time, generation));
            }
            // The first tells only of what it began with, and each later one of something that it needed.
            Output::Event(Event::Progress(_)) if !self.has_opened => self.has_opened = true,
            Output::Event(Event::Progress(progress)) => {
                self.builder.add(now, LogEntry::Received(progress.received_bytes));
                // Its ledger counts rows only now and then.
                self.builder.holds(now, progress.multicast_bytes + progress.unicast_bytes);
                if !self.is_light() {
                    self.builder.delivered(progress.proven_bytes.saturating_sub(self.held));
                }
            }
            Output::Event(Event::Refused { retry_after, .. }) => {
                self.builder.add(now, LogEntry::Refused { retry_after });
            }
            Output::Event(event) => {
                let entry =
                    LogEntry::of_membership(event).inspect(|it| self.eavesdropper.note(now, it));
                entry.into_iter().for_each(|entry| self.builder.add(now, entry));
            }
            Output::Finished(result) => {
                let time = result.ok().map(|_| Box::new(self.client.time_spent()));
                self.builder.add(now, LogEntry::Ended(time));
                self.has_returned = true;
            }
            // The client has proved these, and nothing keeps them.
            Output::Block(_) | Output::Hashes(_) | Output::Row(_) | Output::Discard(_) => {}
        }
    }
}
