//! Keeps a download connected to some edge.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint, Transmit};
use tidecast_wire::message::Notice;
use tidecast_wire::time::Time;

use crate::{Call, Command, Dialer, Download, Event, Failure, HANDSHAKE_PATIENCE};

/// A console tries to move no more often than this, so edges that disagree can't pass it around.
const MOVE_INTERVAL: Duration = Duration::from_secs(60);

pub(crate) struct Connections {
    endpoint: Endpoint,
    pub dialer: Dialer,
    /// Handshakes under way, and when each began.
    attempts: Vec<(Connection, Time)>,
    current: Option<Connection>,
    /// The home edge that it last dialled, and when. It keeps its connection until that answers.
    moving: Option<(SocketAddr, Time)>,
    /// Handshakes in a row that failed for the edge's certificate or version.
    rejections: usize,
    /// So many of those end the download.
    most_rejections: usize,
}

impl Connections {
    pub fn new(endpoint: Endpoint, dialer: Dialer, most_rejections: usize) -> Self {
        let (attempts, current, moving, rejections) = Default::default();
        Self { endpoint, dialer, attempts, current, moving, rejections, most_rejections }
    }

    pub fn handle_datagram(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) {
        let (handle, event) = match self.endpoint.handle(arrived, from, datagram) {
            Arrival::ForConnection(handle, event) => (handle, event),
            Arrival::Probe => return self.dialer.answered(from),
            Arrival::Incoming(_) | Arrival::Dropped => return,
        };
        let mut attempts = self.attempts.iter_mut().map(|(attempt, _)| attempt);
        if let Some(current) = self.current.as_mut().filter(|current| current.handle() == handle) {
            self.dialer.heard();
            self.endpoint.deliver(current, event);
        } else if let Some(attempt) = attempts.find(|attempt| attempt.handle() == handle) {
            self.endpoint.deliver(attempt, event);
        }
    }

    /// Passes on what has arrived, and gives up an edge that has failed.
    pub fn read(&mut self, now: Time, download: &mut Download) {
        if let Some(home) = download.home_edge.take()
            && self.moving.is_none_or(|(_, last)| now - last >= MOVE_INTERVAL)
        {
            self.moving = Some((home, now));
            self.shake_hands(now, home);
        }
        self.follow_handshakes(now, download);
        let Some(connection) = &mut self.current else { return };
        let mut fault = None;
        while fault.is_none()
            && let Some(event) = connection.poll()
        {
            match event {
                ConnectionEvent::Readable => {
                    let read = connection.receive::<Notice>(&mut |message| {
                        if let Err(error) = download.hear_edge(now, message) {
                            fault = Some(error.to_string());
                        }
                    });
                    fault = fault.or(read.err().map(|error| error.to_string()));
                    if let Some(why) = &fault {
                        download.tell_application(Event::EdgeMisbehaved(why.clone()));
                    }
                }
                ConnectionEvent::Lost(error) => fault = Some(error.to_string()),
                ConnectionEvent::Untrusted(why) => fault = Some(why),
                ConnectionEvent::Blocked => fault = Some("the edge has stopped reading".into()),
                ConnectionEvent::Connected
                | ConnectionEvent::Refused
                | ConnectionEvent::Incompatible => {}
            }
        }
        if let Some(fault) = fault {
            tracing::debug!(fault, "moving to another edge");
            self.close_current(now);
            self.dialer.lost(now);
            download.disconnected();
        }
    }

    /// Carries out the download's commands.
    pub fn obey(&mut self, now: Time, download: &mut Download) {
        while let Some(command) = download.poll_command() {
            match command {
                Command::Send(message) => {
                    if let Some(connection) = &mut self.current {
                        connection.send(&message);
                        self.dialer.sent(now);
                    }
                }
                Command::LearnEdges(edges) => self.dialer.learn(&edges),
                Command::HangUp(retry_after) => {
                    self.close_current(now);
                    self.dialer.rebuffed(now, Some(retry_after));
                }
            }
        }
    }

    /// Starts the handshakes and probes that are due.
    pub fn dial(&mut self, now: Time, pressed: bool) {
        self.dialer.press(pressed);
        for call in self.dialer.dial(now) {
            match call {
                Call::Handshake(edge) => self.shake_hands(now, edge),
                Call::Knock(edge) => {
                    self.endpoint.probe(edge);
                    self.current.iter_mut().for_each(Connection::ping);
                }
            }
        }
    }

    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let attempts = self.attempts.iter_mut().map(|(attempt, _)| attempt);
        let mut connections = self.current.iter_mut().chain(attempts);
        let transmit = connections.find_map(|each| self.endpoint.transmit(now, each, buffer));
        transmit.or_else(|| self.endpoint.poll_transmit(buffer))
    }

    pub fn deadline(&self) -> Option<Time> {
        let attempts = self.attempts.iter().map(|(attempt, _)| attempt);
        let timers = self.current.iter().chain(attempts).filter_map(Connection::deadline);
        timers.chain(self.dialer.deadline()).min()
    }

    pub fn close(&mut self, now: Time) {
        self.close_current(now);
        self.attempts.drain(..).for_each(|(attempt, _)| self.endpoint.close(now, attempt));
    }

    fn shake_hands(&mut self, now: Time, edge: SocketAddr) {
        match self.endpoint.connect(now, edge) {
            Ok(attempt) => self.attempts.push((attempt, now)),
            Err(error) => tracing::warn!(%edge, %error, "can't dial an edge"),
        }
    }

    fn close_current(&mut self, now: Time) {
        if let Some(connection) = self.current.take() {
            self.endpoint.close(now, connection);
        }
    }

    fn rejected(&mut self, failure: Failure, download: &mut Download) {
        self.rejections += 1;
        if self.rejections >= self.most_rejections {
            download.fail(failure);
        }
    }

    fn follow_handshakes(&mut self, now: Time, download: &mut Download) {
        for (mut attempt, began) in std::mem::take(&mut self.attempts) {
            let is_move = self.is_move(&attempt, began);
            match attempt.poll() {
                Some(ConnectionEvent::Connected) if is_move || self.dialer.is_searching() => {
                    self.close_current(now);
                    tracing::debug!(edge = %attempt.remote_address(), "connected to an edge");
                    self.dialer.connected();
                    download.connected(now);
                    (self.current, self.rejections) = (Some(attempt), 0);
                    continue;
                }
                // The console is being served, so a home edge that fails it costs it nothing.
                Some(_) if is_move => {}
                Some(ConnectionEvent::Refused) if self.dialer.is_searching() => {
                    download.tell_application(Event::Refused { reason: None, retry_after: None });
                    self.dialer.rebuffed(now, None);
                }
                Some(ConnectionEvent::Untrusted(why)) => {
                    self.rejected(Failure::Untrusted(why), download)
                }
                Some(ConnectionEvent::Incompatible) => {
                    self.rejected(Failure::Incompatible, download)
                }
                None if now - began < HANDSHAKE_PATIENCE => {
                    self.attempts.push((attempt, began));
                    continue;
                }
                _ => {}
            }
            self.endpoint.close(now, attempt);
        }
        for (attempt, began) in std::mem::take(&mut self.attempts) {
            if self.dialer.is_searching() || self.is_move(&attempt, began) {
                self.attempts.push((attempt, began));
            } else {
                self.endpoint.close(now, attempt);
            }
        }
    }

    fn is_move(&self, attempt: &Connection, began: Time) -> bool {
        self.moving == Some((attempt.remote_address(), began))
    }
}
