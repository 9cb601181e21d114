//! The relay's handshake, and its table of tunnels (RFC 7450, section 5.3).
//!
//! It keeps nothing for a gateway, and starts no flow, until that has returned a cookie. So a forged
//! source address draws one small answer for each message, and nothing more. A tunnel exists for
//! just as long as it has a flow.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use crate::membership::{Action, Record, decode_report, encode_query};
use crate::message::{Cookie, Endpoint, Message, Nonce};
use crate::policy::{Policy, Rejection};
use crate::tunnel::{Change, Flow, Tunnel};

/// Gateways are asked to report this often. IGMP's usual 125 s would outlast many a NAT's memory,
/// and let a console that has lost power fill its home's line for minutes.
const QUERY_SECONDS: u8 = 5;
/// A flow ends once two reports in a row have failed to name it.
const LIFETIME: Duration = Duration::from_secs(2 * QUERY_SECONDS as u64 + 2);
/// A cookie is good in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(60);

/// Decides which tunnels get which flows.
///
/// Pass it each datagram, call [`Self::expire`] about once a second, and after either give every
/// [`Self::poll_change`] to that tunnel's [`Replicator`](crate::Replicator).
pub struct Relay {
    /// It may be changed at any time. Flows to an address that is no longer served then run out.
    pub policy: Policy,
    secret: [u8; 32],
    /// Each tunnel's flows, and when they end.
    tunnels: BTreeMap<Tunnel, Vec<(Flow, Duration)>>,
    tunnels_by_address: Tally<IpAddr>,
    tunnels_by_flow: Tally<Flow>,
    /// Since the last [`Self::expire`]. Each may cost the routers above a join of their own.
    joins_by_address: Tally<IpAddr>,
    changes: VecDeque<(Tunnel, Change)>,
}

impl Relay {
    /// A relay with no tunnels. The `secret` makes its cookies, and must be unpredictable.
    pub fn new(policy: Policy, secret: [u8; 32]) -> Self {
        Self {
            policy,
            secret,
            tunnels: BTreeMap::new(),
            tunnels_by_address: Tally(BTreeMap::new()),
            tunnels_by_flow: Tally(BTreeMap::new()),
            joins_by_address: Tally(BTreeMap::new()),
            changes: VecDeque::new(),
        }
    }

    /// Takes in a datagram between the ends of `tunnel`, and returns the answer, if it has one.
    pub fn handle(
        &mut self,
        now: Duration,
        tunnel: Tunnel,
        datagram: &[u8],
    ) -> Result<Option<Vec<u8>>, Rejection> {
        if !self.policy.serves(tunnel.gateway.ip()) {
            return Err(Rejection::Stranger);
        }
        let mut answer = Vec::new();
        match Message::decode(datagram)? {
            Message::Discovery(nonce) => {
                Message::Advertisement(nonce, tunnel.relay).encode(&mut answer)
            }
            Message::Request { nonce, is_ipv6 } => {
                let query = Message::Query {
                    cookie: self.cookie(now, tunnel, nonce),
                    is_full: !self.has_room_for(tunnel),
                    packet: &encode_query(is_ipv6, QUERY_SECONDS),
                    gateway: Some(tunnel.gateway.into()),
                };
                query.encode(&mut answer);
            }
            Message::Update(cookie, report) => {
                self.check(now, tunnel, cookie)?;
                let records = decode_report(report)?;
                // One refused record must not keep a leave after it from being heard.
                let outcomes = records.iter().map(|record| self.apply(now, tunnel, record));
                outcomes.fold(Ok(()), Result::and)?;
            }
            Message::Teardown(cookie, endpoint) => {
                let old = Tunnel { gateway: endpoint.address(tunnel.gateway), ..tunnel };
                self.check(now, old, cookie)?;
                self.unsubscribe(old, |_, _| true);
            }
            Message::Advertisement(..)
            | Message::Query { .. }
            | Message::Data(_)
            | Message::Housemates(_) => {
                return Err(Rejection::Malformed);
            }
        }
        Ok(Some(answer).filter(|answer| !answer.is_empty()))
    }

    /// Ends the flows that their gateways have stopped asking for.
    pub fn expire(&mut self, now: Duration) {
        self.joins_by_address.0.clear();
        let stale =
            self.tunnels.iter().filter(|(_, flows)| flows.iter().any(|(_, ends)| *ends <= now));
        for tunnel in Vec::from_iter(stale.map(|(tunnel, _)| *tunnel)) {
            self.unsubscribe(tunnel, |_, ends| ends <= now);
        }
    }

    /// The next change to what a tunnel gets.
    pub fn poll_change(&mut self) -> Option<(Tunnel, Change)> {
        self.changes.pop_front()
    }

    /// How many tunnels it has.
    pub fn tunnels(&self) -> usize {
        self.tunnels.len()
    }

    /// How many different flows they get.
    pub fn flows(&self) -> usize {
        self.tunnels_by_flow.0.len()
    }

    fn cookie(&self, now: Duration, tunnel: Tunnel, nonce: Nonce) -> Cookie {
        let period = now.as_secs() / COOKIE_PERIOD.as_secs();
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher
            .update(&period.to_be_bytes())
            .update(&Endpoint::from(tunnel.gateway).0)
            .update(&nonce);
        let mut mac = [0; 6];
        hasher.finalize_xof().fill(&mut mac);
        Cookie { mac, nonce }
    }

    fn check(&self, now: Duration, tunnel: Tunnel, cookie: Cookie) -> Result<(), Rejection> {
        // Whole numbers are compared, so that the time taken says nothing of which bytes were right.
        let number =
            |it: Cookie| it.mac.iter().fold(0, |number, byte| number << 8 | u64::from(*byte));
        let is_from = |time| number(self.cookie(time, tunnel, cookie.nonce)) == number(cookie);
        let is_good = is_from(now) || is_from(now.saturating_sub(COOKIE_PERIOD));
        is_good.then_some(()).ok_or(Rejection::BadCookie)
    }

    fn has_room_for(&self, tunnel: Tunnel) -> bool {
        self.tunnels.contains_key(&tunnel)
            || self.tunnels.len() < self.policy.tunnels
                && self.tunnels_by_address.of(tunnel.gateway.ip()) < self.policy.tunnels_per_address
    }

    fn apply(&mut self, now: Duration, tunnel: Tunnel, record: &Record) -> Result<(), Rejection> {
        let Record { action, group, ref sources } = *record;
        let is_named = |flow: Flow| sources.contains(&flow.source);
        // A tunnel has one host, so a leave needs no query for other members, and acts at once.
        match action {
            Action::Block => {
                self.unsubscribe(tunnel, |flow, _| flow.group == group && is_named(flow));
                return Ok(());
            }
            Action::Replace => {
                self.unsubscribe(tunnel, |flow, _| flow.group == group && !is_named(flow))
            }
            Action::Keep | Action::Allow => {}
        }
        sources
            .iter()
            .try_for_each(|&source| self.subscribe(tunnel, Flow { group, source }, now + LIFETIME))
    }

    fn subscribe(&mut self, tunnel: Tunnel, flow: Flow, ends: Duration) -> Result<(), Rejection> {
        let held = self.tunnels.get_mut(&tunnel).map_or(&mut [][..], Vec::as_mut_slice);
        if let Some(subscription) = held.iter_mut().find(|(held, _)| *held == flow) {
            subscription.1 = ends;
            return Ok(());
        }
        let (held, is_new) = (held.len(), self.tunnels_by_flow.of(flow) == 0);
        let address = tunnel.gateway.ip();
        if !self.policy.carries(flow) {
            return Err(Rejection::ForeignFlow);
        } else if !self.has_room_for(tunnel) {
            return Err(Rejection::TooManyTunnels);
        } else if held >= self.policy.flows_per_tunnel
            || is_new && self.flows() >= self.policy.flows
        {
            return Err(Rejection::TooManyFlows);
        } else if self.joins_by_address.of(address) >= self.policy.flows_per_address() {
            return Err(Rejection::TooManyJoins);
        }
        self.joins_by_address.add(address);
        if held == 0 {
            self.tunnels_by_address.add(address);
        }
        self.tunnels_by_flow.add(flow);
        self.tunnels.entry(tunnel).or_default().push((flow, ends));
        self.changes.push_back((tunnel, Change::Subscribe(flow)));
        Ok(())
    }

    fn unsubscribe(&mut self, tunnel: Tunnel, is_over: impl Fn(Flow, Duration) -> bool) {
        let Some(flows) = self.tunnels.get_mut(&tunnel) else { return };
        for (flow, _) in flows.extract_if(.., |(flow, ends)| is_over(*flow, *ends)) {
            self.tunnels_by_flow.remove(flow);
            self.changes.push_back((tunnel, Change::Unsubscribe(flow)));
        }
        if flows.is_empty() {
            self.tunnels.remove(&tunnel);
            self.tunnels_by_address.remove(tunnel.gateway.ip());
        }
    }
}

/// Counts, none of which is zero.
struct Tally<K>(BTreeMap<K, usize>);

impl<K: Ord + Copy> Tally<K> {
    fn of(&self, key: K) -> usize {
        self.0.get(&key).copied().unwrap_or(0)
    }

    fn add(&mut self, key: K) {
        *self.0.entry(key).or_default() += 1;
    }

    fn remove(&mut self, key: K) {
        match self.of(key) {
            0 | 1 => self.0.remove(&key),
            count => self.0.insert(key, count - 1),
        };
    }
}
