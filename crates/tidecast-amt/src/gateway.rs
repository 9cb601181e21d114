//! The receiving end of a tunnel (RFC 7450, section 5.2).
//!
//! No update is acknowledged, so the packets themselves are the answer: a join is repeated until its
//! group delivers, and a leave for as long as its flow does. With no flows, a gateway sends nothing.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::ip::Datagram;
use crate::membership::{
    Action, FLOWS_PER_REPORT, Record, decode_query, decode_report, encode_report,
};
use crate::message::{Cookie, Endpoint, Message, Nonce};
use crate::tunnel::Flow;

/// The first wait for an answer or for an update to act. Each further wait for an answer doubles.
const REPEAT: Duration = Duration::from_millis(200);
/// How often a join is sent if its group brings nothing.
const JOIN_TRIES: u8 = 3;
/// After this many requests with no answer it looks for a relay afresh, as anycast may lead to another.
const REQUEST_TRIES: u32 = 4;
/// The time between reports, whatever a relay asks for. Many NATs forget a port after 30 s.
const REFRESH: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(20);
/// A router may forward for this long after a leave (RFC 3376, section 8.8).
const SLOW_LEAVE: Duration = Duration::from_secs(2);
/// A flow that was left is forgotten once it has been quiet for this long.
const QUIET: Duration = Duration::from_secs(5);
/// News of housemates is repeated each second, and is believed until two repeats in a row are missing.
const STALE_NEWS: Duration = Duration::from_millis(2500);

/// Keeps a tunnel to one relay.
///
/// Pass it the datagrams that come from an address that it [knows](Self::knows). Send what
/// [`Self::poll_transmit`] has after any other call, and at [`Self::poll_timeout`].
pub struct Gateway {
    discovery: SocketAddr,
    /// The address that the relay has advertised.
    relay: Option<SocketAddr>,
    random: blake3::OutputReader,
    /// The discovery or request that awaits an answer, and how often it has been sent.
    question: Option<(Nonce, u32)>,
    ask_at: Duration,
    session: Option<Session>,
    teardown: Option<(Cookie, Endpoint)>,
    flows: BTreeMap<Flow, Interest>,
    last_packet: Duration,
    ignores_leaves: bool,
    /// The groups that earlier tunnels of its home hold, and when it was last told so.
    housemates: (Vec<IpAddr>, Duration),
}

#[derive(Clone, Copy)]
struct Session {
    cookie: Cookie,
    endpoint: Option<Endpoint>,
}

struct Interest {
    state: State,
    /// When the relay is next to be told.
    report_at: Option<Duration>,
}

enum State {
    Joining { tries: u8 },
    Joined,
    Left(Leave),
}

struct Leave {
    at: Duration,
    reported: Duration,
    last_packet: Duration,
    /// When the relay first showed that it hears the gateway, after even a slow leave should have acted.
    overdue_since: Option<Duration>,
}

impl Gateway {
    /// A gateway that will look for its relay at `discovery`. The `seed` must be unpredictable.
    pub fn new(discovery: SocketAddr, seed: [u8; 32]) -> Self {
        Self {
            discovery,
            relay: None,
            random: blake3::Hasher::new_keyed(&seed).finalize_xof(),
            question: None,
            ask_at: Duration::ZERO,
            session: None,
            teardown: None,
            flows: BTreeMap::new(),
            last_packet: Duration::ZERO,
            ignores_leaves: false,
            housemates: Default::default(),
        }
    }

    /// Whether datagrams from this address are for it.
    pub fn knows(&self, from: SocketAddr) -> bool {
        from == self.discovery || Some(from) == self.relay
    }

    /// Whether the relay has gone on sending a flow long after it must have heard the leave.
    pub fn ignores_leaves(&self) -> bool {
        self.ignores_leaves
    }

    /// The groups that the relay says earlier tunnels of the same home hold.
    pub fn housemates_groups(&self, now: Duration) -> &[IpAddr] {
        if now < self.housemates.1 + STALE_NEWS { &self.housemates.0 } else { &[] }
    }

    /// Asks for a group from just these sources. With none, it leaves the group.
    pub fn set_sources(&mut self, now: Duration, group: IpAddr, sources: &[IpAddr]) {
        self.leave(now, |flow| flow.group == group && !sources.contains(&flow.source));
        for &source in sources.iter().filter(|source| source.is_ipv6() == group.is_ipv6()) {
            let flow = Flow { group, source };
            if self.flows.get(&flow).is_none_or(|it| matches!(it.state, State::Left(_))) {
                let state = State::Joining { tries: 0 };
                self.flows.insert(flow, Interest { state, report_at: Some(now) });
            }
        }
    }

    /// Leaves every group. It may not be there to repeat that, so it says so twice, once as a teardown.
    pub fn close(&mut self, now: Duration) {
        self.leave(now, |_| true);
        let session = self.session.filter(|_| !self.flows.is_empty());
        self.teardown = session.and_then(|it| Some((it.cookie, it.endpoint?)));
    }

    fn leave(&mut self, now: Duration, unwanted: impl Fn(Flow) -> bool) {
        for (flow, interest) in &mut self.flows {
            if unwanted(*flow) && !matches!(interest.state, State::Left(_)) {
                let leave = Leave { at: now, reported: now, last_packet: now, overdue_since: None };
                *interest = Interest { state: State::Left(leave), report_at: Some(now) };
            }
        }
    }

    /// Takes in a datagram, and returns the multicast in it, if that is of a flow that it has or lately had.
    pub fn handle<'a>(
        &mut self,
        now: Duration,
        from: SocketAddr,
        datagram: &'a [u8],
    ) -> Option<Datagram<'a>> {
        let (asked, is_relay) = (self.question.map(|(nonce, _)| nonce), Some(from) == self.relay);
        match Message::decode(datagram).ok()? {
            Message::Data(packet) if is_relay => return self.hear_data(now, packet),
            Message::Housemates(report) if is_relay => {
                let records = decode_report(report).ok()?;
                self.housemates = (records.iter().map(|it| it.group).collect(), now);
            }
            Message::Advertisement(nonce, address)
                if from == self.discovery && self.relay.is_none() && asked == Some(nonce) =>
            {
                let is_usable = address.is_ipv6() == from.is_ipv6()
                    && address.is_loopback() == from.ip().is_loopback()
                    && !(address.is_multicast() || address.is_unspecified());
                if is_usable {
                    self.relay.insert(from).set_ip(address);
                    (self.question, self.ask_at) = (None, now);
                }
            }
            // The flag that a relay is full needs no heed: such a relay ignores the update.
            Message::Query { cookie, packet, gateway, .. }
                if is_relay && asked == Some(cookie.nonce) =>
            {
                let interval = decode_query(packet).ok()?.clamp(*REFRESH.start(), *REFRESH.end());
                (self.question, self.ask_at) = (None, now + self.jitter(interval));
                self.hear_query(now, Session { cookie, endpoint: gateway });
            }
            _ => {}
        }
        None
    }

    /// Puts the next datagram to send in `buffer`, and returns where it goes.
    pub fn poll_transmit(&mut self, now: Duration, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        buffer.clear();
        self.flows.retain(
            |_, it| !matches!(&it.state, State::Left(leave) if now >= leave.last_packet + QUIET),
        );
        if let Some((cookie, endpoint)) = self.teardown.take() {
            Message::Teardown(cookie, endpoint).encode(buffer);
        } else if let Some(Session { cookie, .. }) = self.session
            && let Some(report) = self.report(now)
        {
            Message::Update(cookie, &report).encode(buffer);
        } else {
            let is_ipv6 = self.flows.keys().next().filter(|_| now >= self.ask_at)?.group.is_ipv6();
            self.ask(now, is_ipv6).encode(buffer);
        }
        Some(self.relay.unwrap_or(self.discovery))
    }

    /// When it next has something to send.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let report_at = |it: &Interest| it.report_at.filter(|_| self.session.is_some());
        self.flows
            .values()
            .map(|it| report_at(it).map_or(self.ask_at, |at| at.min(self.ask_at)))
            .min()
    }

    fn hear_data<'a>(&mut self, now: Duration, packet: &'a [u8]) -> Option<Datagram<'a>> {
        let datagram = Datagram::decode(packet).ok()?;
        let flow = Flow { group: datagram.to.ip(), source: datagram.from.ip() };
        let interest = self.flows.get_mut(&flow)?;
        self.last_packet = now;
        match &mut interest.state {
            // A packet that was on its way before the join went out is no answer to that.
            State::Joining { tries: 0 } | State::Joined => {}
            State::Joining { .. } => *interest = Interest { state: State::Joined, report_at: None },
            State::Left(leave) => {
                leave.last_packet = now;
                if now >= leave.reported + REPEAT && !self.ignores_leaves {
                    interest.report_at = Some(now);
                }
                match leave.overdue_since {
                    Some(since) => self.ignores_leaves |= now >= since + SLOW_LEAVE,
                    // The leaves may have been lost. An answer will show that the way up works.
                    None if now >= leave.at + SLOW_LEAVE && self.question.is_none() => {
                        self.ask_at = now
                    }
                    None => {}
                }
            }
        }
        Some(datagram)
    }

    fn hear_query(&mut self, now: Duration, session: Session) {
        // A NAT has given it another port, and the relay still sends to the old one too.
        if let Some(old) =
            self.session.replace(session).filter(|old| old.endpoint != session.endpoint)
        {
            self.teardown = old.endpoint.map(|endpoint| (old.cookie, endpoint));
        }
        for interest in self.flows.values_mut() {
            interest.report_at = Some(now);
            if let State::Left(leave) = &mut interest.state
                && now >= leave.at + SLOW_LEAVE
            {
                leave.overdue_since.get_or_insert(now);
            }
        }
    }

    /// A report of one family's flows that are due, if any is. Leaves come first, as they make room.
    fn report(&mut self, now: Duration) -> Option<Vec<u8>> {
        let mut records = Vec::<Record>::new();
        let due = self.flows.iter_mut().filter(|(_, it)| it.report_at.is_some_and(|at| at <= now));
        for (&Flow { group, source }, interest) in due.take(FLOWS_PER_REPORT) {
            if records.first().is_some_and(|first| first.group.is_ipv6() != group.is_ipv6()) {
                break;
            }
            interest.report_at = None;
            let action = match &mut interest.state {
                State::Joining { tries } => {
                    *tries = tries.saturating_add(1);
                    interest.report_at = (*tries < JOIN_TRIES).then_some(now + REPEAT);
                    Action::Allow
                }
                State::Joined => Action::Keep,
                State::Left(leave) => {
                    leave.reported = now;
                    Action::Block
                }
            };
            match records.iter_mut().find(|it| (it.action, it.group) == (action, group)) {
                Some(record) => record.sources.push(source),
                None => records.push(Record { action, group, sources: vec![source] }),
            }
        }
        records.sort_by_key(|record| record.action != Action::Block);
        Some(encode_report(records.first()?.group.is_ipv6(), &records))
    }

    fn ask(&mut self, now: Duration, is_ipv6: bool) -> Message<'static> {
        let (nonce, tries) = self.question.unwrap_or_else(|| (self.draw(), 0));
        // While packets come, it is more likely the way up that has failed than the relay.
        if tries >= REQUEST_TRIES && now >= self.last_packet + SLOW_LEAVE {
            (self.relay, self.session) = (None, None);
        }
        self.question = Some((nonce, tries.saturating_add(1)));
        self.ask_at = now + self.jitter((REPEAT * (1 << tries.min(8))).min(*REFRESH.end()));
        match self.relay {
            Some(_) => Message::Request { nonce, is_ipv6 },
            None => Message::Discovery(nonce),
        }
    }

    /// Up to a quarter less than `wait`, so that a crowd does not stay in step.
    fn jitter(&mut self, wait: Duration) -> Duration {
        wait - wait * u32::from(self.draw()[0]) / 1024
    }

    fn draw(&mut self) -> Nonce {
        let mut nonce = Nonce::default();
        self.random.fill(&mut nonce);
        nonce
    }
}
