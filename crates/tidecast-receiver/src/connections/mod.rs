//! Keeps a download connected to some edge.

mod dialer;
mod handshakes;
mod lookups;
mod pass_holder;
mod paths;
mod retries;
mod seniority;

use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use tidecast_quic::{
    Arrival, Availability, Connection, ConnectionEvent, DATA_BYTES, Endpoint, Mark, Transmit,
};
use tidecast_wire::key_pass;
use tidecast_wire::message::Notice;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use self::dialer::OVERLOADED_GRACE;
pub use self::dialer::{Call, Dialer, Need, Pace};
pub(crate) use self::handshakes::mark_for;
use self::lookups::Lookups;
use self::pass_holder::{OwnEdge, PassHolder};
pub use self::retries::Retries;
use crate::download::DownloadState;
use crate::event::{Event, Wait};
use crate::outbox::Command;
use crate::stall::{HOPELESS, LONGEST_SILENCE, PATIENCE, SHORT_PATIENCE, STALL};
use crate::tuning::{DOUBT, LONG_QUEUE};

/// How long one handshake may take before it is abandoned.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(6);
/// Each packet of an edge's handshake earns this many in return. Without those or the reserve, a
/// packet is repeated at gaps that double.
const FLIGHT_PACKETS: u8 = 2;
/// Acknowledgements are usually few. Over these packets of a run of blocks they are prompt, since the
/// edge's window starts small.
const PROMPT_ANSWERS: RangeInclusive<u32> = 4..=64;
/// A console tries to move no more often than this, so edges that disagree can't pass it around.
const MOVE_INTERVAL: Duration = Duration::from_secs(60);
/// A relay whose consoles wait for its edge's blocks pings that edge after the first of these silences,
/// and looks for another after the second. It must have found one within a second, or they leave it.
const RELAYS_PATIENCE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(350));

pub(crate) struct Connections {
    endpoint: Endpoint,
    /// See [`mark_for`].
    own_mark: Option<Mark>,
    dialer: Dialer,
    retries: Retries,
    lookups: Lookups,
    pass_holder: PassHolder,
    attempts: Vec<Attempt>,
    /// How long the line keeps a handshake's packet from being answered, and when that is over for
    /// the last. A repeat or another handshake that went sooner would only queue behind it.
    line_delay: Duration,
    uplink_free: Time,
    current: Option<Current>,
    /// The home edge that it last dialled, and when. It keeps its connection until that answers.
    moving: Option<(SocketAddr, Time)>,
    /// When it last let an edge send its handshake on to one.
    asked_the_way: Option<Time>,
    /// When the edge will have been silent for too long.
    patience_ends: Option<Time>,
    last_turn: Time,
    /// Any edge that has turned a probe away since then, why, and how much of the console's rest it
    /// named, if the console rests.
    turned_away: Option<(SocketAddr, Refusal, Option<Duration>)>,
    /// How long it goes with only small packets before it takes its path to drop large ones, and
    /// whether that time is up.
    narrow_after: Duration,
    is_narrow: bool,
    /// Whether it has no data as its edge has no time. It keeps its place, and moves if another edge is open.
    is_starved: bool,
    /// Whether it has yet to dial, and when it or an earlier download of its title first queued.
    is_new: bool,
    first_queued: Option<Time>,
}

/// A handshake under way.
struct Attempt {
    connection: Connection,
    began: Time,
    /// Whether this end has finished it. The edge may not have heard so.
    is_finished: bool,
    /// Packets that it may send at once, and when it may send another without the reserve.
    credit: u8,
    next_repeat: Time,
}

struct Current {
    connection: Connection,
    heard: Time,
    least_round_trip: Duration,
    /// Whether the tunnel that carried it has ended, and nothing has been acknowledged since.
    has_lost_tunnel: bool,
    /// Frames that had been sent at the last transmit, of those that must be acknowledged.
    requests: u64,
    /// Packets of data in a row, when the last came, and how many there were at the last prompt answer.
    run: (u32, Time, u32),
}

impl Current {
    /// Whether its edge is still heard, through a long queue. The smoothed round trip shows only a part of a new one.
    fn is_queued(&self, now: Time) -> bool {
        now - self.heard < PATIENCE
            && self.connection.round_trip() > self.least_round_trip + 2 * LONG_QUEUE
    }
}

impl Connections {
    pub fn new(
        now: Time,
        endpoint: Endpoint,
        edges: &[SocketAddr],
        own_mark: Option<Mark>,
        rng: &mut impl Rng,
    ) -> Self {
        let seed = rng.random();
        let (mut dialer, retries) = (Dialer::new(edges, seed), Retries::new(now, rng.random()));
        dialer.goes_first = own_mark.is_some();
        let (attempts, current, moving, patience_ends) = Default::default();
        Self {
            endpoint,
            own_mark,
            dialer,
            retries,
            lookups: Lookups::new(seed),
            pass_holder: PassHolder::new(seed),
            attempts,
            line_delay: Duration::ZERO,
            uplink_free: now,
            current,
            moving,
            asked_the_way: None,
            patience_ends,
            turned_away: None,
            // On a jammed link a whole crowd waits so long, and must not open its tunnels together.
            narrow_after: HOPELESS.mul_f64(1.0 + seed as f64 / u64::MAX as f64),
            is_narrow: false,
            is_starved: false,
            is_new: true,
            first_queued: None,
            last_turn: now,
        }
    }

    /// Returns whether the datagram was for the present connection.
    pub fn handle_datagram(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        self.retries.new_since = None;
        if key_pass::is_answer(datagram) {
            if let Some(edge) = self.pass_holder.hear(arrived, datagram) {
                self.dialer.answered_pass(arrived, edge);
            }
            return false;
        }
        if let Some(home) = self.endpoint.take_direction(datagram) {
            self.follow_direction(arrived, from, home);
            return false;
        }
        let arrival = self.endpoint.handle(arrived, from, datagram);
        let Arrival::ForConnection(handle, event) = arrival else {
            match arrival {
                Arrival::ProbeAnswer(said) => self.on_probe_answer(arrived, from, said),
                // An edge that has restarted answers with stateless resets, under a key that is new. So
                // it is up and keeping up, and any further silence is the line's doing.
                Arrival::Dropped if self.edge() == Some(from) => self.retries.reached(arrived),
                _ => {}
            }
            return false;
        };
        let mut attempts = self.attempts.iter_mut();
        if let Some(current) =
            self.current.as_mut().filter(|current| current.connection.handle() == handle)
        {
            current.heard = arrived;
            current.least_round_trip =
                current.least_round_trip.min(current.connection.round_trip());
            // Smaller ones may be QUIC's repeats, which a congested edge sends to every console.
            if datagram.len() >= DATA_BYTES {
                self.retries.on_data(arrived);
                let (packets, last, answered) = current.run;
                let goes_on = arrived - last < SHORT_PATIENCE;
                current.run =
                    if goes_on { (packets + 1, arrived, answered) } else { (1, arrived, 0) };
            }
            self.endpoint.deliver(&mut current.connection, event);
            return true;
        } else if let Some(attempt) = attempts.find(|a| a.connection.handle() == handle) {
            attempt.credit = FLIGHT_PACKETS;
            self.endpoint.deliver(&mut attempt.connection, event);
        }
        false
    }

    /// Dials an edge, and leaves its own once that has answered.
    pub fn move_to(&mut self, now: Time, edge: SocketAddr) {
        self.moving = Some((edge, now));
        self.probe(now, edge);
        self.shake_hands(now, edge);
    }

    /// Passes on what has arrived, and gives up an edge that has failed.
    pub fn read(&mut self, now: Time, download: &mut DownloadState) {
        if let Some(home) = download.home_edge.take()
            && self.moving.is_none_or(|(_, last)| now - last >= MOVE_INTERVAL)
        {
            self.move_to(now, home);
        }
        self.pass_holder.pass_on(now, download);
        if let Some((edge, reason, rest)) = self.turned_away.take() {
            download.turned_away(now, reason, rest);
            if reason.is_for_want_of_room() && rest.is_some() {
                self.yield_room(download);
            }
            if reason.is_for_want_of_room()
                && self.dialer.edges().any(|known| known == edge)
                && let Some(has) = download.may_have_lost_sender(now)
            {
                self.pass_holder.ask_for_sources(edge, has);
            }
        }
        self.follow_handshakes(now, download);
        let Some(Current { connection, run, has_lost_tunnel, .. }) = &mut self.current else {
            return;
        };
        let (packets, _, answered) = run;
        if *answered < *PROMPT_ANSWERS.end()
            && *packets >= u32::max(*PROMPT_ANSWERS.start(), *answered * 3 / 2)
        {
            *answered = *packets;
            if download.is_fetching_blocks() {
                connection.ping();
            }
        }
        let fault = read_events(now, connection, download);
        if connection.take_acknowledged() {
            self.retries.answered();
            download.note_acknowledged();
            *has_lost_tunnel = false;
            if let Some(sources) = download.sources() {
                sources.round_trip = connection.round_trip();
            }
        }
        // While it holds off, its packets wait their turn and the edge is not to blame.
        let is_held = self.retries.is_held(now);
        if !self.pass_holder.stands_in() {
            download.note_unanswered(self.retries.unanswered_since().filter(|_| !is_held));
        }
        if let Some(fault) = fault {
            tracing::debug!(fault, "moving to another edge");
            self.close_current(now);
            self.dialer.lost(now);
            download.disconnected();
        }
    }

    /// Carries out the download's commands.
    pub fn obey(&mut self, now: Time, download: &mut DownloadState) {
        while let Some(command) = download.poll_command() {
            match command {
                Command::Send(message) => {
                    if let Some(current) = &mut self.current {
                        current.connection.send(&message);
                        self.retries.await_answer(now);
                    }
                }
                Command::LearnEdges(edges) => self.dialer.learn(&edges),
                Command::KeepPass(pass) => {
                    self.pass_holder.keep(now, pass, download.token.in_use())
                }
                Command::Admitted => self.dialer.admitted(),
                Command::Answer => self.retries.earn(now),
                Command::Ping => {
                    self.current.iter_mut().for_each(|it| it.connection.ping());
                    self.pass_holder.ping(now);
                }
                Command::HoldOff(time) => self.retries.hold(now, time),
                Command::Queue => {
                    self.dialer.crowded_out();
                    self.retries.blame_fleet(now);
                }
                Command::AskFirst => self.dialer.met_outage(),
                Command::HangUp(retry_after) => {
                    self.close_current(now);
                    self.dialer.rebuffed(now, Some(retry_after));
                    self.retries.reached(now + retry_after);
                }
            }
        }
    }

    /// Whether the edges' host names are to be looked up now.
    pub fn is_lookup_due(&mut self, now: Time) -> bool {
        self.lookups.is_due(now, self.dialer.has_failed(now))
    }

    /// A block has come. Channels and relays go on with no edge, so that ends a back-off or a wait
    /// for a place only while the console has a place, and wants no other.
    pub fn served(&mut self, download: &DownloadState) {
        if download.has_place() && self.dialer.need().is_none() {
            self.dialer.served();
        }
    }

    /// Decides whether another edge is needed, and starts the handshakes and probes that are due.
    pub fn dial(&mut self, now: Time, download: &mut DownloadState) {
        self.share_seniority(now, &download.token.tokens);
        self.retries.note_channels(download.channel_packets());
        self.line_delay = download.line().map_or(Duration::ZERO, handshake_delay);
        let pressed = download.is_pressed(now);
        let is_served = download.is_served_by_channels(now);
        (self.retries.is_served, self.retries.is_relayed) = (is_served, download.is_relayed(now));
        let is_feeding = download.is_feeding_consoles();
        if is_feeding
            && self.retries.unanswered_since().is_none()
            && let Some(current) =
                self.current.as_mut().filter(|it| now - it.heard >= RELAYS_PATIENCE.0)
        {
            current.connection.ping();
            self.retries.await_answer(now);
        }
        let patience = match pressed || download.is_key_overdue(now) {
            _ if is_feeding => RELAYS_PATIENCE.1,
            true => SHORT_PATIENCE,
            // Soon after its edge was congested, a console that channels serve puts silence down to that.
            false if is_served && self.retries.was_held_within(now, 2 * DOUBT) => 2 * DOUBT,
            // That outlasts the time that a congested edge takes to say so.
            false if is_served => STALL,
            false => PATIENCE,
        };
        let held = self.retries.is_held(now);
        let unanswered_since = self.retries.unanswered_since();
        // On a slow line, the acknowledgement queues behind the pieces of a block.
        let last_piece = download.last_piece().unwrap_or_default();
        // A relay's pieces go on without the edge, but only until its ticket ends.
        let is_relayed = download.sources().is_some_and(|sources| sources.is_accepted());
        let patience_ends = unanswered_since.map(|since| {
            let excused = if is_relayed { last_piece.min(since + PATIENCE) } else { last_piece };
            since.max(excused) + patience
        });
        let silent = patience_ends.is_some_and(|end| now >= end)
            || self.current.as_ref().is_some_and(|current| current.has_lost_tunnel);
        self.patience_ends = patience_ends.filter(|_| !silent);
        let is_suspended = download.is_suspended();
        self.is_starved = held && download.is_starved_by_its_edge(now);
        (self.dialer.is_suspended, self.dialer.has_data) =
            (is_suspended && !silent, download.has_data(now));
        let need = match &mut self.current {
            None => (!download.token.is_awaited()).then_some(Need::Connection),
            Some(current) if is_suspended || self.is_starved => {
                // No large packet is due, so the lack of them says nothing of the path.
                current.run = (0, now, 0);
                Some(Need::Replacement)
            }
            Some(_) => {
                (!held && (silent || download.wants_another_edge(now))).then_some(Need::Replacement)
            }
        };
        self.dialer.needs_invitation = self.is_starved;
        self.dialer.set_need(now, need);
        // Refusals share packets with blocks, so on such a path an edge may acknowledge and never answer.
        let is_mute = need == Some(Need::Replacement) && !silent;
        // An edge that has stopped hearing many homes holds them off, though TCP might get through.
        let is_unheard =
            unanswered_since.is_some_and(|since| held && now - since >= LONGEST_SILENCE);
        let narrow_after = match () {
            () if is_mute => STALL,
            () if is_unheard => self.narrow_after / 2,
            () => self.narrow_after,
        };
        self.is_narrow = download.waited(now) >= narrow_after
            && self.current.as_ref().is_some_and(|Current { heard, run, .. }| {
                now - *heard < LONGEST_SILENCE && now - run.1 >= narrow_after
            });
        let wait = match need {
            // Its holds say why it waits.
            _ if self.is_starved => None,
            Some(Need::Replacement) if !silent && !is_suspended => Some(Wait::NoBlocks),
            _ => self.dialer.finding(now),
        };
        download.note_wait(now, wait);
        self.dialer.persists = !is_served && self.retries.doubts_line(now);
        self.dialer.is_path_full =
            download.is_path_full() || self.current.as_ref().is_some_and(|it| it.is_queued(now));
        self.dialer.silence = now - download.last_news();
        // An edge that holds it off may shed its join again and again.
        let is_late = (!held || download.awaits_join())
            && unanswered_since.is_some_and(|since| now - since >= SHORT_PATIENCE);
        let own_edge = match need {
            Some(_) => OwnEdge::IsLost,
            None if is_late => OwnEdge::IsLate,
            None if held || download.is_moving() || !download.has_place() => OwnEdge::IsBusy,
            None => OwnEdge::Serves,
        };
        download.has_only_pass =
            need.is_some() && (self.pass_holder.has_host() || self.dialer.is_queueing());
        let (times, dialer) = ((now, self.line_delay), &mut self.dialer);
        for (edge, request) in self.pass_holder.show(times, own_edge, download, dialer) {
            self.endpoint.send_bare(edge, request);
        }
        if self.pass_holder.stands_in() {
            download.note_unanswered(self.pass_holder.unanswered_since());
        }
        while now >= self.uplink_free {
            let pace = match self.retries.has_reserve(now) {
                true => Pace::Hurried,
                false if pressed => Pace::Pressed,
                false => Pace::Steady,
            };
            match self.dialer.dial(now, pace) {
                Some(Call::Handshake(edge)) => self.ask_the_way(now, edge),
                Some(Call::Probe(edge)) => self.endpoint.probe(edge, self.dialer.probe(now)),
                None => return,
            }
            if pace == Pace::Hurried {
                self.retries.spend_reserve();
            }
        }
    }

    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.last_turn = now;
        if let Some(current) =
            self.current.as_mut().filter(|_| self.retries.blocked_until(now).is_none())
            && let Some(transmit) = self.endpoint.transmit(now, &mut current.connection, buffer)
        {
            // An acknowledgement of one packet leaves QUIC still repeating the others.
            let requests = current.connection.requests_sent();
            if std::mem::replace(&mut current.requests, requests) < requests {
                self.retries.await_answer(now);
            }
            self.retries.sent(now);
            return Some(transmit);
        }
        for attempt in &mut self.attempts {
            let is_free = attempt.credit > 0 || now >= attempt.next_repeat;
            if (is_free || self.retries.has_reserve(now))
                && (attempt.credit > 0 || now >= self.uplink_free)
                && let Some(transmit) = self.endpoint.transmit(now, &mut attempt.connection, buffer)
            {
                if !is_free {
                    self.retries.spend_reserve();
                }
                self.uplink_free = now + self.line_delay;
                attempt.credit = attempt.credit.saturating_sub(1);
                attempt.next_repeat = now + SHORT_PATIENCE.max(now - attempt.began);
                return Some(transmit);
            }
        }
        self.endpoint.poll_transmit(buffer)
    }

    pub fn deadline(&self) -> Option<Time> {
        let current = self.current.as_ref().and_then(|current| current.connection.deadline());
        let current = self.retries.blocked_until(self.last_turn).or(current);
        let attempts = self.attempts.iter().map(|attempt| {
            let deadline = attempt.connection.deadline();
            match attempt.credit {
                0 if self.retries.has_reserve(self.last_turn) => {
                    deadline.max(Some(self.uplink_free))
                }
                0 => deadline.max(Some(attempt.next_repeat.max(self.uplink_free))),
                _ => deadline,
            }
        });
        let dial = self.dialer.deadline().map(|due| due.max(self.uplink_free));
        attempts
            .chain([current, self.patience_ends, dial, self.pass_holder.deadline()])
            .flatten()
            .min()
    }

    pub fn close(&mut self, now: Time) {
        self.close_current(now);
        self.pass_holder.leave(now).into_iter().for_each(|it| self.endpoint.send_bare(it.0, it.1));
        self.attempts.drain(..).for_each(|attempt| self.endpoint.close(now, attempt.connection));
    }

    /// What room there is belongs to consoles that still need blocks. One with a pass is counted without any.
    fn yield_room(&self, download: &mut DownloadState) {
        if !self.pass_holder.has_pass() {
            download.stop_reporting();
        }
    }

    fn edge(&self) -> Option<SocketAddr> {
        self.current.as_ref().map(|current| current.connection.remote_address())
    }

    /// The edge that it is trying to move to at this time.
    fn home_edge(&self, at: Time) -> Option<SocketAddr> {
        let (home, began) = self.moving?;
        (began..began + HANDSHAKE_PATIENCE).contains(&at).then_some(home)
    }

    fn on_probe_answer(&mut self, now: Time, edge: SocketAddr, availability: Availability) {
        if availability.outage().is_none() {
            self.pass_holder.hear_probe_answer(now, edge, self.dialer.is_outage());
        }
        // A full edge ends the handshake before it refuses, and by then the console has left its own.
        if availability != Availability::Open && self.is_moving_to(now, edge) {
            return self.give_up_handshakes(now, edge);
        }
        // It may be another fleet's, so its word to wait counts only after a handshake.
        let availability =
            if self.dialer.has_rejected(edge) { Availability::Open } else { availability };
        let rest = self.dialer.answered(now, edge, availability);
        if let Some((reason, named)) = availability.queueing() {
            self.turned_away = Some((edge, reason, rest.map(|rest| rest.min(named))));
            self.retries.reached(now + rest.unwrap_or_default());
        }
        if let Some(reason) = availability.outage() {
            // Its own edge keeps a suspended console told.
            if !self.dialer.is_suspended && rest.is_some() {
                self.turned_away = Some((edge, reason, rest));
                self.retries.reached(now + rest.unwrap_or_default());
            }
            return self.retries.blame_fleet(now);
        }
        let Some(need) = self.dialer.need() else { return };
        if availability == Availability::Open {
            self.retries.refill();
        } else {
            self.retries.blame_fleet(now);
        }
        let doubts_own_edge = need == Need::Replacement && !self.dialer.is_suspended;
        if let Some(current) = self.current.as_mut().filter(|_| doubts_own_edge) {
            if availability != Availability::Open {
                self.retries.pace(now, OVERLOADED_GRACE);
            }
            current.connection.ping();
            self.retries.earn(now);
        }
    }

    fn close_current(&mut self, now: Time) {
        self.retries.disconnected();
        if let Some(current) = self.current.take() {
            self.endpoint.close(now, current.connection);
        }
    }
}

/// The time for a handshake's packet to go up a line, and for its answer to get through the queue
/// on the way down. An uplink is often a tenth as fast as its line, and this allows for a fifteenth.
fn handshake_delay((line_bps, queue): (f64, Duration)) -> Duration {
    let sending = Duration::from_secs_f64(15.0 * 8.0 * 1200.0 / line_bps.max(1.0));
    (sending + queue).min(SHORT_PATIENCE)
}

/// Hands the download its edge's messages, and returns why the connection is over, if it is.
fn read_events(
    now: Time,
    connection: &mut Connection,
    download: &mut DownloadState,
) -> Option<String> {
    while let Some(event) = connection.poll() {
        match event {
            ConnectionEvent::Readable => {
                if connection.take_data_dropped() {
                    download.forget_fetches();
                }
                let mut fault = None;
                let read = connection.receive::<Notice>(&mut |message| {
                    if let Err(error) = download.hear_edge(now, message) {
                        fault = Some(error.to_string());
                    }
                });
                if let Some(why) = fault.or(read.err().map(|error| error.to_string())) {
                    download.tell_application(Event::EdgeMisbehaved(why.clone()));
                    return Some(why);
                }
            }
            ConnectionEvent::Lost(error) => return Some(error.to_string()),
            ConnectionEvent::Untrusted(why) => return Some(why),
            ConnectionEvent::Blocked => return Some("the edge has stopped reading".into()),
            ConnectionEvent::Connected
            | ConnectionEvent::Refused
            | ConnectionEvent::Incompatible => {}
        }
    }
    None
}
