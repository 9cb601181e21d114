//! Chooses the way to the edges: an address family, and QUIC by itself or inside HTTPS.
//!
//! The first way that works is kept while it brings a fair part of the slowest line on sale. Otherwise
//! each other way gets one trial, and the one that brought clearly most is kept. A trial costs an edge
//! a handshake, so none is made while the edges or a link could be what is slow.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::tuning::MEMORY;

/// A way is judged on this long.
const SPAN: Duration = Duration::from_millis(2500);
/// It is poor between these shares of the slowest line on sale. Beside another download any line
/// brings more, and with less a handshake would only get in the way.
const POOR: (f64, f64) = (0.01, 0.35);
/// Another is better if it brings this many times as much.
const BETTER: f64 = 1.5;
/// A way that has not come into use by then has brought nothing.
const PATIENCE: Duration = Duration::from_secs(6);
/// A download that will end within this long is not worth a trial.
const SHORTEST: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Way {
    pub edge: SocketAddr,
    pub is_tunnelled: bool,
}

/// How a download fares, at a time when only its way can be holding it back.
#[derive(Clone, Copy)]
pub(crate) struct Yield {
    pub useful_bits: f64,
    pub missing_bits: f64,
    pub slowest_line_bps: f64,
}

#[derive(Default)]
pub(crate) struct Ways {
    /// Whether it may use tunnels.
    pub has_https: bool,
    /// An edge's address in IPv4 and in IPv6.
    edges: [Option<SocketAddr>; 2],
    /// What each way last brought, and when.
    record: Vec<(Way, f64, Time)>,
    /// The way that is being measured, since when, and the bits that had come by then.
    span: Option<(Way, Time, f64)>,
    /// The way that it has chosen over the first, and when.
    chosen: Option<(Way, Time)>,
}

impl Way {
    fn is_like(&self, other: &Self) -> bool {
        (self.edge.is_ipv6(), self.is_tunnelled) == (other.edge.is_ipv6(), other.is_tunnelled)
    }
}

impl Ways {
    pub fn know_of(&mut self, edge: SocketAddr) {
        self.edges[usize::from(edge.is_ipv6())] = Some(edge);
    }

    /// Whether it has chosen a tunnel though UDP works.
    pub fn prefers_tunnel(&self) -> bool {
        self.chosen.is_some_and(|(way, _)| way.is_tunnelled)
    }

    /// Takes in how the way `in_use` fares, and returns any edge to move to.
    pub fn review(&mut self, now: Time, in_use: Option<(Way, Yield)>) -> Option<SocketAddr> {
        let Some((way, fares)) = in_use else { return self.span.take().and(None) };
        self.know_of(way.edge);
        if let Some((chosen, since)) = self.chosen.filter(|(chosen, _)| !chosen.is_like(&way)) {
            if now - since < PATIENCE {
                return self.span.take().and(None);
            }
            self.note(now, chosen, 0.0);
            self.chosen = None;
        }
        self.span.take_if(|(measured, ..)| *measured != way);
        let (_, began, bits) = *self.span.get_or_insert((way, now, fares.useful_bits));
        if now - began < SPAN {
            return None;
        }
        self.span = Some((way, now, fares.useful_bits));
        let bps = (fares.useful_bits - bits) / (now - began).as_secs_f64();
        self.note(now, way, bps);
        let next = self.choose(way, bps, fares).filter(|next| !next.is_like(&way))?;
        tracing::debug!(?next, bps, "changing the way to the edges");
        self.chosen = Some((next, now));
        (next.edge != way.edge).then_some(next.edge)
    }

    fn choose(&self, way: Way, bps: f64, fares: Yield) -> Option<Way> {
        let share = bps / fares.slowest_line_bps;
        if share >= POOR.1 || fares.missing_bits < SHORTEST.as_secs_f64() * bps {
            return None;
        }
        let other_edge = self.edges[usize::from(!way.edge.is_ipv6())];
        let others = [
            other_edge.map(|edge| Way { edge, ..way }),
            self.has_https.then_some(Way { is_tunnelled: true, ..way }),
        ];
        let is_untried = |it: &Way| self.record.iter().all(|(tried, ..)| !tried.is_like(it));
        let untried = others.into_iter().flatten().find(is_untried).filter(|_| share > POOR.0);
        // The earlier a way was tried, the less it costs the provider.
        let best = self.record.iter().reduce(|a, b| if b.1 > BETTER * a.1 { b } else { a });
        untried.or(best.map(|(best, ..)| *best))
    }

    fn note(&mut self, now: Time, way: Way, bps: f64) {
        self.record.retain(|(.., at)| now - *at < MEMORY);
        match self.record.iter_mut().find(|(tried, ..)| tried.is_like(&way)) {
            Some(entry) => *entry = (way, bps, now),
            None => self.record.push((way, bps, now)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ways that a console takes in five minutes, starting from QUIC by IPv6, where the slowest line has
    /// 25 Mbit/s. `mbit` says what a way brings, if it works at all.
    fn ways_taken(mbit: impl Fn(&str) -> Option<f64>) -> Vec<&'static str> {
        let name = |way: Way| {
            [["4", "4 https"], ["6", "6 https"]][usize::from(way.edge.is_ipv6())]
                [usize::from(way.is_tunnelled)]
        };
        let mut ways = Ways { has_https: true, ..Ways::default() };
        ways.know_of("192.0.2.1:4433".parse().unwrap());
        let mut way = Way { edge: "[2001:db8::1]:4433".parse().unwrap(), is_tunnelled: false };
        let (mut taken, mut useful_bits) = (Vec::new(), 0.0);
        for tenths in 0..3000 {
            useful_bits += 1e5 * mbit(name(way)).unwrap();
            let fares = Yield { useful_bits, missing_bits: 1e12, slowest_line_bps: 25e6 };
            let edge = ways.review(Time(Duration::from_millis(100 * tenths)), Some((way, fares)));
            let next = Way { edge: edge.unwrap_or(way.edge), is_tunnelled: ways.prefers_tunnel() };
            way = if mbit(name(next)).is_some() { next } else { way };
            taken.push(name(way));
        }
        taken.dedup();
        taken
    }

    #[test]
    fn a_way_that_brings_half_of_any_line_is_kept() {
        assert_eq!(ways_taken(|way| Some(if way == "6" { 11.0 } else { 100.0 })), ["6"]);
    }

    #[test]
    fn a_poor_family_is_left_and_so_is_throttled_udp() {
        assert_eq!(ways_taken(|way| Some(if way == "6" { 2.0 } else { 50.0 })), ["6", "4"]);
        let throttled = |way: &str| Some(if way.ends_with("https") { 50.0 } else { 2.0 });
        assert_eq!(ways_taken(throttled), ["6", "4", "4 https"]);
        assert_eq!(
            ways_taken(|way| throttled(way).filter(|_| way.starts_with('6'))),
            ["6", "6 https"]
        );
    }

    #[test]
    fn on_a_line_that_is_slow_by_any_way_each_is_tried_once() {
        assert_eq!(ways_taken(|_| Some(2.0)), ["6", "4", "4 https", "6 https", "6"]);
    }
}
