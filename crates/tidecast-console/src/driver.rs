//! Connects a [`Client`] to its socket, and to the application's jobs.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidecast_net::{Socket, now};
use tidecast_receiver::{Client, DiskSpeed, HashUse, LineUse, Output, Turn, WORTH_TELLING};
use tidecast_wire::message::LEAST_ALLOWED_BPS;
use tidecast_wire::time::Time;

use crate::application::{Done, Job, Jobs};
use crate::backlog::Backlog;
use crate::control::Wishes;
use crate::diagnosis::Diagnosis;
use crate::disk_speed::speed_of;
use crate::home::Home;
use crate::intake::Intake;
use crate::last_report;
use crate::line::{Claim, Grant, Place, TINY_BYTES};
use crate::progress_throttle::ProgressThrottle;
use crate::resolver::Resolver;
use crate::shortcut::Shortcut;
use crate::streams::Streams;
use crate::{Control, Error, Event, Layout, ObjectId, Origin, Progress, Refusal, Summary, Wait};

/// How often a download that waits for its sink looks whether it has caught up.
const SINK_POLL: Duration = Duration::from_millis(20);
/// Events that may wait for an application that hangs. Later ones are dropped.
const MAX_EVENTS: usize = 1 << 16;
/// A download that has had nothing to fetch for this long hangs up until it has, or at once if
/// another is waiting to connect. Its line and its application wake it.
const IDLE: Duration = Duration::from_secs(2);
const LONG_SLEEP: Duration = Duration::from_secs(60);
/// How often a download that waits to connect looks whether another's slot has run out.
const SLOT_POLL: Duration = Duration::from_millis(250);

/// Whether the process's last download needed HTTPS. The next then does not wait for UDP to fail.
pub(crate) static WAS_TUNNELLED: AtomicBool = AtomicBool::new(false);

pub(crate) type Observer = Box<dyn FnMut(&Event) + Send>;

pub(crate) struct Driver<'a> {
    client: Client,
    resolver: Resolver,
    streams: Streams,
    /// Whether no edge has served or refused it yet, or none answers now.
    is_searching: bool,
    jobs: &'a mut dyn Jobs,
    place: Place,
    expected: Option<ObjectId>,
    observer: &'a mut Observer,
    /// The application's ranges that the client has, and whether it was told to want the rest too.
    wanted: (Arc<Vec<Range<u64>>>, bool),
    /// Since when it has had neither the line nor a wanted block to fetch.
    idle_since: Option<Time>,
    /// Whether it has no connection, and is making none.
    is_asleep: bool,
    /// Whether an edge has ended its connection for a newer one, until its line has been told.
    is_superseded: bool,
    backlog: Backlog,
    shortcut: Shortcut,
    diagnosis: Diagnosis,
    stage: Stage,
    /// Generations that are being decoded, or wait for that.
    decodes: usize,
    /// While the console itself holds it up, with no progress: when it next says so.
    held_up: Option<Time>,
    throttle: ProgressThrottle,
    events_waiting: usize,
    /// How many of those the application must take before it has heard the last refusal.
    events_to_refusal: usize,
    /// Groups to join for these sources, or to leave, once the socket is not being read.
    memberships: Vec<(SocketAddr, Option<Vec<IpAddr>>)>,
    home: Home,
    buffer: Vec<u8>,
    outcome: Option<Result<Layout, Error>>,
}

/// How far the application is with finding out what it has.
#[derive(Clone, Copy, Default, PartialEq)]
enum Stage {
    #[default]
    Ready,
    Opening {
        has_hashes: bool,
    },
    /// It has old versions, and needs the hash list to search them.
    AwaitingHashes,
    Searching,
}

impl<'a> Driver<'a> {
    pub fn new(
        client: Client,
        (resolver, streams): (Resolver, Streams),
        jobs: &'a mut dyn Jobs,
        place: Place,
        expected: Option<ObjectId>,
        observer: &'a mut Observer,
    ) -> Self {
        let (backlog, diagnosis, stage, decodes, events_waiting, memberships, buffer, outcome) =
            Default::default();
        Self {
            client,
            resolver,
            streams,
            is_searching: true,
            jobs,
            place,
            expected,
            observer,
            wanted: Default::default(),
            idle_since: None,
            is_asleep: true,
            is_superseded: false,
            backlog,
            shortcut: Shortcut::default(),
            diagnosis,
            stage,
            decodes,
            held_up: None,
            throttle: ProgressThrottle::default(),
            events_waiting,
            events_to_refusal: 0,
            memberships,
            home: Home::default(),
            buffer,
            outcome,
        }
    }

    /// Runs until every block that the sink lacked is on its way there.
    pub fn run(mut self, mut socket: Socket, control: &Control) -> Result<Summary, Error> {
        control.attach(socket.waker());
        let outcome = self.until_finished(&mut socket, control);
        self.flush_progress();
        self.client.abandon(now());
        self.transmit(&mut socket);
        socket.flush();
        let client = self.client;
        self.home.remember(&client);
        let (progress, time) = (client.progress(), client.time_spent());
        let dropped_packets = client.dropped_packets();
        last_report::close(client, socket, self.streams);
        control.exchange(progress, true);
        control.set_waiting_for_turn(false);
        control.set_decoding(false);
        Ok(Summary { layout: outcome?.stored(), progress, time, dropped_packets })
    }

    fn until_finished(&mut self, socket: &mut Socket, control: &Control) -> Result<Layout, Error> {
        let mut intake = Intake::new(socket.receive_buffer());
        loop {
            self.exchange_jobs();
            control.set_decoding(self.decodes > 0);
            let waiting = matches!(self.stage, Stage::Opening { .. } | Stage::Searching)
                || self.backlog.is_paused();
            let wishes = control.exchange(self.client.progress(), waiting);
            if wishes.cancelled || wishes.origin != Origin::Fleet {
                return Err(Error::Cancelled);
            }
            for block in &wishes.forgotten {
                self.client.forget(*block);
                self.submit(Job::Forget(*block));
                // The client has struck off whatever wanted that block, so it is told its wants afresh.
                self.wanted = Default::default();
            }
            let was_idle = self.idle_since.is_some();
            let grant = self.share_line(control, &wishes, waiting);
            if self.outcome.is_none() && self.rest(socket, grant, was_idle)? {
                continue;
            }
            self.is_asleep = false;
            if self.client.poll_lookup(now()) {
                self.resolver.look_up();
            }
            self.client.learn_edges(now(), self.resolver.poll(now(), self.is_searching));
            self.resolver.take_spare().into_iter().for_each(|it| self.client.know_of_edge(it));
            if self.events_to_refusal > 0 {
                self.client.prolong_wait_for_token(now());
            }
            self.client.handle_timeout(now());
            self.take_outputs();
            if let Some(progress) = self.throttle.poll(now()) {
                self.pass_on(Event::Progress(progress));
            }
            self.change_memberships(socket);
            self.home.look(now(), socket, &mut self.client);
            if let Some(cause) = self.diagnosis.review(now(), || socket.multicast_path()) {
                self.client.report_no_multicast(&cause);
                self.tell(Event::NoMulticast(cause));
            }
            self.exchange_jobs();
            self.transmit(socket);
            if let Some(outcome) = self.outcome.take() {
                return outcome;
            }
            let mut deadline = self.client.poll_timeout();
            let more_edges = self.resolver.deadline().filter(|_| self.is_searching);
            let others = [grant.begins, more_edges, self.throttle.deadline()];
            deadline = others.into_iter().flatten().fold(deadline, Time::min);
            if self.idle_since.is_some() && grant.is_crowded {
                deadline = now();
            } else if waiting {
                deadline = deadline.min(now() + SINK_POLL);
            }
            let Progress { unicast_bytes, multicast_bytes, .. } = self.client.progress();
            let streamed =
                unicast_bytes + if socket.batches_multicast() { 0 } else { multicast_bytes };
            if let Some(until) = intake.gather_until(now(), streamed) {
                socket.gather(until.min(deadline));
            }
            socket.receive(deadline, &mut |datagram| {
                intake.note(datagram.bytes.len());
                if datagram.multicast {
                    self.diagnosis.heard_channel(datagram.bytes);
                    self.client.handle_multicast(datagram.arrived, datagram.bytes);
                    // A finished row makes way for a spare buffer before the next one begins.
                    self.take_outputs();
                } else {
                    self.diagnosis.heard_unicast(datagram.bytes.len());
                    self.client.handle_unicast(datagram.arrived, datagram.from, datagram.bytes);
                }
            })?;
            for (server, error) in self.streams.take_failures() {
                self.client.handle_stream_error(server, &error);
            }
            self.streams.receive(&mut |stream, bytes| match bytes {
                Some([]) => self.client.handle_connected(stream),
                _ => {
                    self.diagnosis.heard_stream(bytes.map_or(0, <[u8]>::len));
                    self.client.handle_stream(now(), stream, bytes);
                }
            });
        }
    }

    /// No edge owes a block while the console itself holds a download up, so none says why it waits.
    fn report_hold_up(&mut self, cause: Option<Wait>) {
        self.held_up = cause.map(|_| self.held_up.unwrap_or_else(|| now() + WORTH_TELLING));
        if let Some(cause) = cause.filter(|_| self.held_up <= Some(now())) {
            self.held_up = Some(now() + WORTH_TELLING);
            self.tell(Event::Waiting(cause));
        }
    }

    /// Passes on what the application and the line allow.
    fn share_line(&mut self, control: &Control, wishes: &Wishes, waiting_for_sink: bool) -> Grant {
        let Progress { received_bytes, total_bytes, unicast_bytes, hash_bytes, channels, .. } =
            self.client.progress();
        let has_all = total_bytes > 0 && received_bytes == total_bytes;
        // The next title can have the line while this one is only decoding.
        let stands_aside = wishes.only_wanted || (has_all && channels == 0 && self.decodes > 0);
        let line_use = if self.is_asleep { LineUse::default() } else { self.client.line_use() };
        let lacks_wanted = self.client.line_use().lacks_wanted && total_bytes > 0 && !wishes.paused;
        let lacks_token = self.client.lacks_token(now());
        let is_put_off = self.client.awaits_release();
        let may_fetch = !lacks_token && !is_put_off;
        // It needs a share of any cap for the blocks that it fetches if its decodes are late.
        let lacks_wanted = (lacks_wanted || stands_aside && has_all && !wishes.paused) && may_fetch;
        let claim = Claim {
            is_ready: total_bytes > 0 && may_fetch && !wishes.paused && !stands_aside,
            stands_aside,
            is_waiting_for_sink: waiting_for_sink,
            is_dormant: self.is_asleep && self.idle_since.is_some(),
            is_superseded: std::mem::take(&mut self.is_superseded),
            priority: wishes.priority,
            cap_bps: wishes.cap_bps.into_iter().chain(self.backlog.cap_bps()).min(),
            bytes_left: total_bytes.saturating_sub(received_bytes),
            unicast_bytes: unicast_bytes + hash_bytes,
            edge_heard: self.client.edge_heard(),
            line_use: LineUse { lacks_wanted, ..line_use },
        };
        let grant = self.place.exchange(now(), claim);
        self.client.set_turn(grant.turn);
        let cap_bps = claim.cap_bps.into_iter().chain(grant.cap_bps).min();
        let is_held = wishes.paused || waiting_for_sink || self.stage == Stage::AwaitingHashes;
        self.client.restrain(cap_bps, is_held);

        let lacks_line = matches!(grant.turn, Turn::Waiting { .. });
        let is_queued = lacks_line && grant.begins.is_none();
        let wants_all = is_queued && claim.is_ready && claim.bytes_left <= TINY_BYTES;
        if !Arc::ptr_eq(&self.wanted.0, &wishes.wanted) || self.wanted.1 != wants_all {
            self.wanted = (wishes.wanted.clone(), wants_all);
            let all = wants_all.then_some(0..total_bytes);
            self.client.want(wishes.wanted.iter().cloned().chain(all).collect());
            // Its share of a cap depends on what it wants.
            return self.share_line(control, wishes, waiting_for_sink);
        }
        let has_share = grant.cap_bps != Some(0);
        let waits = (lacks_line && (claim.is_ready || lacks_wanted && !has_share))
            || (!grant.may_connect && total_bytes == 0);
        if control.set_waiting_for_turn(waits) && waits {
            self.tell(Event::Waiting(Wait::Turn));
        }
        let is_fetching = lacks_wanted && has_share;
        let is_idle = is_queued
            && total_bytes > 0
            && !is_fetching
            && !has_all
            // Only its edge can tell it of the release.
            && !is_put_off
            && !self.client.has_untried_token();
        self.idle_since = is_idle.then(|| self.idle_since.unwrap_or_else(now));

        let needs_any = (claim.is_ready || lacks_wanted) && !has_all;
        self.report_hold_up(match () {
            () if waiting_for_sink || self.decodes > 0 => Some(Wait::Storage),
            () if lacks_token => Some(Wait::Token),
            () if (waits || needs_any) && (is_idle || !grant.may_connect) => Some(Wait::Turn),
            () if needs_any && cap_bps.is_some_and(|cap| cap < LEAST_ALLOWED_BPS) => {
                Some(Wait::Cap)
            }
            () if self.is_searching
                && (self.streams.lacks_thread || self.resolver.lacks_thread) =>
            {
                Some(Wait::NoThread)
            }
            () => None,
        });
        grant
    }

    /// Hangs up or sleeps, if it has nothing to fetch or may not connect. Returns whether it did.
    ///
    /// The line knows only whether it `was_idle` before, so a change of that takes one more round.
    fn rest(&mut self, socket: &mut Socket, grant: Grant, was_idle: bool) -> io::Result<bool> {
        let is_idle = self.idle_since.is_some();
        if !self.is_asleep {
            let is_long = self.idle_since.is_some_and(|since| now() - since > IDLE);
            // The round before has left its channels.
            self.is_asleep = was_idle && is_idle && (is_long || grant.is_crowded);
            if self.is_asleep {
                // Its last report tells the edge that it has not failed.
                self.client.abandon(now());
                self.transmit(socket);
                self.client.hang_up();
                self.transmit(socket);
            }
            return Ok(self.is_asleep);
        }
        if grant.may_connect && !is_idle {
            return Ok(false);
        }
        if was_idle == is_idle {
            let warning = self.client.warn_of_expiry(now());
            self.take_outputs();
            self.flush_progress();
            self.exchange_jobs();
            let until = now() + if is_idle { LONG_SLEEP } else { SLOT_POLL };
            let until = [warning, self.held_up].into_iter().flatten().fold(until, Time::min);
            socket.receive(until, &mut |_| {})?;
        }
        Ok(true)
    }

    fn take_outputs(&mut self) {
        while self.outcome.is_none()
            && let Some(output) = self.client.poll_output()
        {
            match output {
                Output::Join(group, sources) => self.memberships.push((group, Some(sources))),
                Output::Leave(group) => self.memberships.push((group, None)),
                Output::Opened(layout)
                    if let Some(expected) = self.expected.filter(|it| *it != layout.object()) =>
                {
                    let offered = layout.object();
                    self.outcome = Some(Err(Error::UnexpectedHash { expected, offered }));
                }
                Output::Opened(layout) => {
                    // A look-up ends here, with no progress.
                    WAS_TUNNELLED.store(self.client.is_tunnelled(), Relaxed);
                    self.stage = Stage::Opening { has_hashes: false };
                    self.diagnosis.packet_len = layout.packet_len();
                    self.submit(Job::Open(layout));
                }
                Output::Block(block) => {
                    self.backlog.queued(block.data().len());
                    self.submit(Job::Write(block));
                }
                Output::Row(row)
                    if self.backlog.is_keeping_up() && self.shortcut.try_keep(now(), &row) =>
                {
                    self.client.recycle_row(row)
                }
                Output::Row(row) => {
                    self.backlog.queued(row.bytes.capacity());
                    self.submit(Job::Keep(row));
                }
                Output::Hashes(hashes) => {
                    self.stage = match self.stage {
                        Stage::Opening { .. } => Stage::Opening { has_hashes: true },
                        Stage::AwaitingHashes => Stage::Searching,
                        stage => stage,
                    };
                    self.submit(Job::Learn(hashes));
                }
                Output::Decode(generation) => {
                    self.decodes += 1;
                    self.submit(Job::Decode(generation));
                }
                // The storage frees a generation's rows by itself, after writing its last block.
                Output::Discard(_) => {}
                Output::Event(event) => self.tell(event),
                Output::Finished(result) => self.outcome = Some(result.map_err(Error::from)),
            }
        }
    }

    fn tell(&mut self, event: Event) {
        self.is_superseded |=
            matches!(event, Event::Refused { reason: Some(Refusal::Superseded), .. });
        self.held_up.take_if(|_| matches!(event, Event::Progress(_)));
        match event {
            Event::Progress(_) | Event::Refused { .. } if self.is_searching => {
                self.is_searching = false;
                WAS_TUNNELLED.store(self.client.is_tunnelled(), Relaxed);
            }
            Event::Connected(edge) => self.home.connected(now(), edge.ip()),
            Event::Rerouted(route) => self.diagnosis.rerouted(route),
            Event::Waiting(Wait::NoAnswer { .. } | Wait::NoHandshake) => self.is_searching = true,
            _ => {}
        }
        if !matches!(event, Event::Progress(_) | Event::Key { .. }) {
            tracing::debug!(?event);
        }
        (self.observer)(&event);
        let Event::Progress(progress) = event else {
            self.flush_progress();
            return self.pass_on(event);
        };
        if let Some(progress) = self.throttle.offer(now(), progress) {
            self.pass_on(Event::Progress(progress));
        }
    }

    fn flush_progress(&mut self) {
        if let Some(progress) = self.throttle.flush(now()) {
            self.pass_on(Event::Progress(progress));
        }
    }

    fn pass_on(&mut self, event: Event) {
        // An install could take a build for a version of the wrong game without its lineage.
        if self.events_waiting < MAX_EVENTS || matches!(event, Event::Lineage(_)) {
            self.events_waiting += 1;
            if matches!(event, Event::Refused { .. }) {
                self.events_to_refusal = self.events_waiting;
            }
            self.submit(Job::Tell(self.diagnosis.explain(now(), event)));
        }
    }

    fn submit(&mut self, job: Job) {
        self.jobs.submit(job).into_iter().for_each(|done| self.note(done));
    }

    fn exchange_jobs(&mut self) {
        self.jobs.exchange().into_iter().for_each(|done| self.note(done));
    }

    fn note(&mut self, done: Done) {
        match done {
            Done::Opened { inventory, will_search } => {
                self.stage = match self.stage {
                    _ if !will_search => Stage::Ready,
                    Stage::Opening { has_hashes: true } => Stage::Searching,
                    _ => Stage::AwaitingHashes,
                };
                if will_search {
                    self.client.restrain(None, true);
                    self.client.use_hashes_for(HashUse::Search);
                }
                if !inventory.takes_rows {
                    self.client.stop_channels();
                }
                self.shortcut = Shortcut::to(inventory.scratch);
                self.client.resume(inventory.holdings);
                self.note_disk_speed(inventory.disk_speed);
                self.client.have_rows(&[], inventory.changed);
            }
            Done::Searched(inventory) => {
                self.stage = Stage::Ready;
                if !inventory.takes_rows {
                    self.client.stop_channels();
                }
                self.client.have_rows(&inventory.holdings.symbols, inventory.changed);
                self.client.have(now(), &inventory.holdings.blocks);
            }
            Done::Written(bytes) => self.backlog.written(now(), bytes),
            Done::Kept { row, takes_more } => {
                if !takes_more {
                    self.client.stop_channels();
                }
                self.shortcut.note_kept(now(), takes_more);
                self.backlog.written(now(), row.bytes.capacity());
                self.client.recycle_row(row);
            }
            Done::Decoded { generation, outcome, disk_rate } => {
                self.note_disk_speed(disk_rate.map(speed_of));
                self.decodes -= 1;
                self.client.decoded(now(), generation, outcome);
            }
            Done::Told => {
                self.events_waiting -= 1;
                self.events_to_refusal = self.events_to_refusal.saturating_sub(1);
            }
            // The application has the error itself.
            Done::Halted => self.outcome = Some(Err(Error::Cancelled)),
        }
    }

    fn note_disk_speed(&mut self, speed: Option<DiskSpeed>) {
        if let Some(speed) = speed {
            self.backlog.set_slow_disk(speed.is_slow);
            self.client.set_disk_speed(speed);
        }
    }

    fn change_memberships(&mut self, socket: &mut Socket) {
        for (group, sources) in self.memberships.drain(..) {
            let Some(sources) = sources else {
                socket.leave(group);
                self.diagnosis.left(group);
                continue;
            };
            // To the client, a join that fails is one that delivers nothing, so unicast takes over.
            self.diagnosis.joined(group, socket.join(group, &sources));
        }
    }

    fn transmit(&mut self, socket: &mut Socket) {
        while let Some(transmit) = self.client.poll_transmit(now(), &mut self.buffer) {
            socket.send(transmit.to, &self.buffer, transmit.segment_size);
            self.diagnosis.sent(now(), socket.counters());
        }
        self.streams.serve(&mut self.client);
    }
}
