//! Keeps a download connected to some edge.

use std::time::{Duration, Instant};

use tidecast_net::{Datagram, Socket, now};
use tidecast_quic::{Arrival, ClientConfig, Link, LinkEvent, Port, client_config};
use tidecast_receiver::{Call, Dialer, Download, HANDSHAKE_PATIENCE};
use tidecast_trust::{ConsoleProfile, FLEET_SERVER_NAME};
use tidecast_wire::message::{Notice, ToEdge};
use tidecast_wire::time::Time;

use crate::Event;

pub(crate) struct EdgeLink {
    port: Port,
    config: ClientConfig,
    pub dialer: Dialer,
    /// Handshakes under way, and when each began.
    attempts: Vec<(Link, Time)>,
    current: Option<Link>,
    /// Whether it has had packets since its round trip was passed on.
    heard: bool,
    /// Links to close once the socket is free.
    finished: Vec<Link>,
    /// Edges whose certificate the console's authority did not sign, and the last such error.
    untrusted: (usize, String),
}

impl EdgeLink {
    pub fn new(profile: &ConsoleProfile) -> Self {
        Self {
            port: Port::console(),
            config: client_config(profile.tls()),
            dialer: Dialer::new(&profile.edges, rand::random()),
            attempts: Vec::new(),
            current: None,
            heard: false,
            finished: Vec::new(),
            untrusted: (0, String::new()),
        }
    }

    /// Why handshakes fail, if `edges` in a row have failed for want of trust.
    pub fn distrust(&self, edges: usize) -> Option<&str> {
        (self.untrusted.0 >= edges).then_some(&self.untrusted.1)
    }

    pub fn take_datagram(&mut self, datagram: &Datagram<'_>) {
        // Acknowledgements then say how long it waited here, which the edge won't take for a queue.
        let instant = Instant::now();
        let arrived = instant.checked_sub(now() - datagram.arrived).unwrap_or(instant);
        let (handle, event) = match self.port.sort(arrived, datagram.from, datagram.bytes) {
            Arrival::ForLink(handle, event) => (handle, event),
            Arrival::Knock => return self.dialer.answered(datagram.from),
            Arrival::Caller(_) | Arrival::Dropped => return,
        };
        if let Some(link) = self.current.as_mut().filter(|link| link.handle() == handle) {
            self.dialer.heard();
            self.heard = true;
            Port::deliver(link, event);
        } else if let Some((link, _)) = self.attempts.iter_mut().find(|(l, _)| l.handle() == handle)
        {
            Port::deliver(link, event);
        }
    }

    /// Passes on what has arrived, and replaces an edge that has failed.
    pub fn listen(&mut self, now: Time, download: &mut Download, events: &mut dyn FnMut(Event)) {
        self.follow_handshakes(now, download, events);
        let Some(link) = &mut self.current else { return };
        let mut fault = None;
        while let Some(event) = link.poll() {
            match event {
                LinkEvent::Readable => {
                    let read = link.receive::<Notice>(&mut |message| {
                        if let Err(error) = download.hear_edge(now, message) {
                            fault = Some(error.to_string());
                        }
                    });
                    fault = fault.or(read.err().map(|error| error.to_string()));
                }
                LinkEvent::Lost(error) => fault = Some(error.to_string()),
                LinkEvent::Untrusted(why) => fault = Some(why),
                LinkEvent::Connected | LinkEvent::Refused => {}
            }
        }
        if std::mem::take(&mut self.heard)
            && let Some((latest, least)) = link.round_trip()
        {
            download.note_round_trip(latest, least);
        }
        if let Some(fault) = fault {
            tracing::debug!(fault, "moving to another edge");
            self.lose(now, download);
        }
    }

    pub fn tell(&mut self, now: Time, message: &ToEdge<'_>) {
        if let Some(link) = &mut self.current {
            link.tell(message);
            self.dialer.sent(now);
        }
    }

    pub fn hang_up(&mut self, now: Time, retry_after: Duration) {
        self.finished.extend(self.current.take());
        self.dialer.rebuffed(now, Some(retry_after));
    }

    /// Dials, sends and closes what is due, and returns when more will be.
    pub fn transmit(
        &mut self,
        now: Time,
        download: &mut Download,
        socket: &mut Socket,
    ) -> Option<Time> {
        let instant = Instant::now();
        self.dialer.press(download.is_pressed(now));
        for call in self.dialer.dial(now) {
            let edge = match call {
                Call::Handshake(edge) => edge,
                Call::Knock(edge) => {
                    Port::knock(edge, socket);
                    self.current.iter_mut().for_each(Link::ping);
                    continue;
                }
            };
            match self.port.connect(instant, &self.config, (edge, FLEET_SERVER_NAME)) {
                Ok(link) => self.attempts.push((link, now)),
                Err(error) => tracing::warn!(%edge, %error, "can't dial an edge"),
            }
        }
        if self.current.as_mut().is_some_and(|link| !self.port.transmit(instant, link, socket)) {
            self.lose(now, download);
        }
        for (link, _) in &mut self.attempts {
            self.port.transmit(instant, link, socket);
        }
        self.finished.drain(..).for_each(|link| self.port.close(instant, link, socket));
        let links = self.current.iter().chain(self.attempts.iter().map(|(link, _)| link));
        let timers = links.filter_map(Link::deadline).map(|due| now + (due - instant));
        timers.chain(self.dialer.deadline()).min()
    }

    pub fn close(mut self, socket: &mut Socket) {
        self.current.into_iter().for_each(|link| self.port.close(Instant::now(), link, socket));
        socket.flush();
    }

    fn lose(&mut self, now: Time, download: &mut Download) {
        self.finished.extend(self.current.take());
        self.dialer.lost(now);
        download.disconnected();
    }

    fn follow_handshakes(
        &mut self,
        now: Time,
        download: &mut Download,
        events: &mut dyn FnMut(Event),
    ) {
        for (mut link, began) in std::mem::take(&mut self.attempts) {
            match link.poll() {
                Some(LinkEvent::Connected) if self.dialer.is_searching() => {
                    self.finished.extend(self.current.take());
                    tracing::debug!("connected to an edge");
                    self.dialer.connected();
                    download.connected(now);
                    (self.current, self.untrusted.0) = (Some(link), 0);
                    continue;
                }
                Some(LinkEvent::Refused) if self.dialer.is_searching() => {
                    events(Event::Refused { reason: None, retry_after: None });
                    self.dialer.rebuffed(now, None);
                }
                Some(LinkEvent::Untrusted(why)) => self.untrusted = (self.untrusted.0 + 1, why),
                None if now - began < HANDSHAKE_PATIENCE => {
                    self.attempts.push((link, began));
                    continue;
                }
                _ => {}
            }
            self.finished.push(link);
        }
        if !self.dialer.is_searching() {
            self.finished.extend(self.attempts.drain(..).map(|(link, _)| link));
        }
    }
}
