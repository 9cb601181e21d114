//! What an edge gives relays and their consoles, and what a relay then serves.

mod holders;
mod status;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use tidecast_sender::{CurrentLease, Holders, Service, SessionId, SharedState, TicketTable};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::message::{Message, Request};
use tidecast_wire::network_map::{NetworkMap, Relay};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{
    CREDENTIAL_TEXT, NamedRelay, RelayKey, RelayNotice, RelayRequest, RelayState,
};
use tidecast_wire::time::Time;
use tidecast_wire::token::Claims;

use crate::test_shard::{TestShard, Told, Transcript};
use crate::{Edge, LINE_BPS, moment, room_for};

const PROVIDER: Provider = Provider {
    slowest_line_bps: LINE_BPS,
    fastest_line_bps: LINE_BPS,
    backbone_bps: 100 * LINE_BPS,
    narrowest_link_bps: 10 * LINE_BPS,
};
/// The first relay's session at the edge.
const RELAY: SessionId = 1000;

fn key_and_credential(relay: usize) -> (RelayKey, String) {
    let pair = Ed25519KeyPair::from_seed_unchecked(&[relay as u8; 32]).unwrap();
    let key = RelayKey(pair.public_key().as_ref().try_into().unwrap());
    (key, key.credential(pair.sign(CREDENTIAL_TEXT).as_ref()))
}

/// A relay with a port of so many lines, at link 0 (the backbone) or 1 (the consoles' own).
pub fn relay(index: usize, link: u32, lines: u64) -> Relay {
    Relay {
        name: index.to_string().parse().unwrap(),
        link,
        address: ([203, 0, 113, index as u8], 4433).into(),
        rate_bps: lines * LINE_BPS,
        key: key_and_credential(index).0,
        title_prefix: None,
        ipv6_address: None,
        origin: None,
    }
}

pub fn set_relays(edge: &mut Edge, relays: Vec<Relay>) {
    let map = NetworkMap::simplest(&PROVIDER).unwrap().with_relays(relays).unwrap();
    edge.catalogue.network = Some(map.into());
}

fn edge_with(relays: Vec<Relay>) -> TestShard {
    let (mut shard, count) = (TestShard::new(room_for(1000)), relays.len());
    set_relays(&mut shard.edge, relays);
    shard.run_until(200);
    for index in 0..count {
        shard.session_tables[index % 2].connect(shard.edge.now, RELAY + index);
        let hello = RelayRequest::Hello(key_and_credential(index).1);
        assert_eq!(shard.say(RELAY + index, Request::Relay(hello)), []);
        report(&mut shard, index, 0);
    }
    shard
}

fn ask(shard: &mut TestShard, session_id: SessionId, request: RelayRequest) -> Vec<RelayNotice> {
    shard.transcript.of_relays.clear();
    shard.say(session_id, Request::Relay(request));
    std::mem::take(&mut shard.transcript.of_relays)
}

fn report(shard: &mut TestShard, relay: usize, sent_bps: u64) -> Vec<RelayNotice> {
    let state = RelayState { titles: vec![0], sent_bps, ..RelayState::default() };
    ask(
        shard,
        RELAY + relay,
        RelayRequest::Report { sent: shard.edge.now, state, caches: Vec::new() },
    )
}

fn named(shard: &mut TestShard, console: SessionId) -> Vec<NamedRelay> {
    match ask(shard, console, RelayRequest::Name { current: None, https: true, by_choice: false })
        .pop()
    {
        Some(RelayNotice::Named(relays)) => relays,
        _ => Vec::new(),
    }
}

/// Relay 0's own table of consoles.
struct Serving {
    table: TicketTable,
    lease: CurrentLease,
    transcript: Transcript,
}

impl Serving {
    fn new() -> Self {
        let lease = CurrentLease::default();
        let table = TicketTable::new(
            SharedState::new(Arc::default(), room_for(99), PROVIDER),
            lease.clone(),
        );
        Self { table, lease, transcript: Transcript::default() }
    }

    fn renew_lease(&mut self, shard: &mut TestShard) {
        if let Some(RelayNotice::Lease(lease)) = report(shard, 0, 0).pop() {
            self.lease.set(*lease);
        }
    }

    fn say(&mut self, edge: &mut Edge, console: SessionId, request: Request) -> Vec<Told> {
        let (moment, transcript) = (moment(edge.now, &edge.catalogue), &mut self.transcript);
        self.table.run(moment, &mut edge.store, transcript);
        self.table.hear(moment, console, Message::Own(request), &mut edge.store, transcript);
        self.table.run(moment, &mut edge.store, transcript);
        transcript.told.drain(..).map(|(_, told)| told).collect()
    }

    fn show(&mut self, shard: &mut TestShard, console: SessionId, named: NamedRelay) -> Vec<Told> {
        let show = RelayRequest::Show { layout: shard.title().layout, ticket: named.ticket };
        self.say(&mut shard.edge, console, Request::Relay(show))
    }
}

/// The last second in which a console gets a block from a relay, if `change` comes in second 41.
/// It ignores its edge's refusals, and shows its last ticket on a new connection every second.
fn last_block(change: fn(&mut TestShard)) -> u64 {
    let (mut shard, mut serving) = (edge_with(vec![relay(0, 1, 10)]), Serving::new());
    let claims = Claims { expires: 100, ..Claims::unlimited("0".parse().unwrap()) };
    shard.transcript.tokens.insert("0", claims);
    assert_eq!(shard.hello(0, "0"), Told::Offer);
    let (mut ticket, mut served) = (None, Vec::new());
    for second in 1..90 {
        shard.run_until(1000 * second);
        serving.renew_lease(&mut shard);
        ticket = named(&mut shard, 0).pop().or(ticket);
        serving.table.connect(shard.edge.now, 0);
        serving.show(&mut shard, 0, ticket.unwrap());
        if serving.say(&mut shard.edge, 0, Request::Fetch(vec![0])).contains(&Told::Block) {
            served.push(second);
        }
        if second == 41 {
            change(&mut shard);
        }
    }
    assert!(served.iter().copied().eq(1..=served.len() as u64), "{served:?}");
    served.len() as u64
}

#[test]
fn a_relay_serves_a_console_for_under_30_s_once_its_edge_would_not() {
    assert_eq!(last_block(|_| {}), 89);
    let changes: [fn(&mut TestShard); 6] = [
        |shard| shard.revoke("0"),
        |shard| shard.transcript.wall_clock = 100,
        |shard| shard.title().withdrawn = true,
        |shard| shard.title().release_at = Some(50),
        |shard| shard.transcript.is_stale = true,
        |shard| set_relays(&mut shard.edge, Vec::new()),
    ];
    assert_eq!(changes.map(last_block), [59; 6]);
}

#[test]
fn a_relay_is_not_named_from_the_moment_that_the_map_drops_it() {
    let mut shard = edge_with(vec![relay(0, 1, 10)]);
    shard.hello(0, "0");
    assert_eq!(named(&mut shard, 0).len(), 1);
    set_relays(&mut shard.edge, Vec::new());
    assert!(named(&mut shard, 0).is_empty());
}

#[test]
fn a_relay_refuses_a_console_with_no_ticket_or_another_relays_and_one_too_many() {
    let (mut shard, mut serving) =
        (edge_with(vec![relay(0, 1, 1), relay(1, 0, 1)]), Serving::new());
    shard.run_until(1000);
    serving.renew_lease(&mut shard);
    shard.hello(0, "0");
    let [own, other] = named(&mut shard, 0).try_into().unwrap();
    (0..4).for_each(|console| serving.table.connect(shard.edge.now, console));
    let told = serving.say(&mut shard.edge, 0, Request::Fetch(vec![0]));
    assert_eq!(told, [Told::Refused(Refusal::Misbehaved)]);
    assert_eq!(serving.show(&mut shard, 1, other), [Told::Refused(Refusal::BadToken)]);
    assert_eq!(serving.show(&mut shard, 2, own), []);
    assert_eq!(serving.show(&mut shard, 3, own), [Told::Refused(Refusal::Overloaded)]);
    assert_eq!(serving.transcript.of_relays, [RelayNotice::Accepted]);
}

#[test]
fn a_relay_gets_its_own_titles_under_embargo_and_only_while_the_map_lists_it() {
    let limited = Relay { title_prefix: "other".parse().ok(), ..relay(1, 1, 1) };
    let mut shard = edge_with(vec![relay(0, 1, 1), limited]);
    shard.title().release_at = Some(50);
    let credential = |relay| key_and_credential(relay).1;
    assert_eq!(shard.hello(0, &credential(0)), Told::Offer);
    assert_eq!(shard.say(0, Request::Join(0)), [Told::Key(1), Told::Key(2)]);
    assert_eq!(named(&mut shard, 0), []);
    assert_eq!(shard.hello(1, &credential(1)), Told::Refused(Refusal::NotEntitled));
    assert_eq!(shard.hello(2, &credential(2)), Told::Refused(Refusal::BadToken));
    assert_eq!(shard.hello(3, "console"), Told::Wait(Some(50)));
    set_relays(&mut shard.edge, Vec::new());
    assert_eq!(shard.say(0, Request::Fetch(vec![0])), [Told::Refused(Refusal::BadToken)]);
    assert_eq!(report(&mut shard, 0, 0), []);
}

#[test]
fn consoles_get_the_nearest_relays_with_room_spread_by_their_ports() {
    let mut shard = edge_with(vec![relay(0, 1, 30), relay(1, 1, 10), relay(2, 0, 1000)]);
    (0..400).for_each(|console| _ = shard.hello(console, &console.to_string()));
    let orders = |shard: &mut TestShard| {
        let mut counts = BTreeMap::<String, u32>::new();
        for console in 0..400 {
            let last_digit = |it: NamedRelay| it.address.ip().to_string().pop().unwrap();
            *counts
                .entry(named(shard, console).into_iter().map(last_digit).collect())
                .or_default() += 1;
        }
        counts
    };
    let counts = orders(&mut shard);
    assert!(
        (270..330).contains(&counts["012"]) && counts["012"] + counts["102"] == 400,
        "{counts:?}"
    );
    shard.run_until(1000);
    report(&mut shard, 0, 29 * LINE_BPS);
    assert_eq!(orders(&mut shard), [("120".into(), 400)].into());
    shard.run_until(2000);
    report(&mut shard, 2, 0);
    shard.run_until(5000);
    assert_eq!(orders(&mut shard), [("2".into(), 400)].into());
}

#[test]
fn a_titles_consoles_share_one_filling_relay_until_it_is_busy_or_another_is_whole() {
    let mut shard = edge_with((0..3).map(|index| relay(index, 1, 10)).collect());
    (0..40).for_each(|console| _ = shard.hello(console, &console.to_string()));
    let mut first_for_all = |second: u64, busy, whole| {
        shard.run_until(1000 * second);
        for index in 0..3 {
            let sent_bps = if busy == Some(index) { 9 * LINE_BPS } else { 0 };
            let mut state = RelayState { sent_bps, ..RelayState::default() };
            if whole == Some(index) { &mut state.titles } else { &mut state.filling }.push(0);
            let report = RelayRequest::Report { sent: shard.edge.now, state, caches: Vec::new() };
            ask(&mut shard, RELAY + index, report);
        }
        let firsts = Vec::from_iter((0..40).map(|console| named(&mut shard, console)[0].key));
        (0..3).find(|index| firsts == [key_and_credential(*index).0; 40]).unwrap()
    };
    let first = first_for_all(1, None, None);
    let next = first_for_all(2, Some(first), None);
    assert_ne!(first, next);
    let last = 3 - first - next;
    assert_eq!(first_for_all(3, None, Some(last)), last);
}

#[test]
fn a_console_that_could_use_channels_is_named_no_busy_or_filling_relay() {
    let mut shard = edge_with(vec![relay(0, 1, 10)]);
    shard.hello(0, "0");
    let whole = || RelayState { titles: vec![0], ..RelayState::default() };
    let filling = RelayState { filling: vec![0], ..RelayState::default() };
    let busy = RelayState { sent_bps: 9 * LINE_BPS, ..whole() };
    for (second, state, by_choice) in [(1, filling, 0), (2, busy, 0), (3, whole(), 1)] {
        shard.run_until(1000 * second);
        let report = RelayRequest::Report { sent: shard.edge.now, state, caches: Vec::new() };
        ask(&mut shard, RELAY, report);
        assert_eq!(named(&mut shard, 0).len(), 1);
        let request = RelayRequest::Name { current: None, https: true, by_choice: true };
        let answer = ask(&mut shard, 0, request);
        assert!(matches!(&answer[..], [RelayNotice::Named(it)] if it.len() == by_choice));
    }
}

#[test]
fn consoles_return_to_a_nearer_relay_a_few_at_a_time_while_it_has_room() {
    let mut shard = edge_with(vec![relay(0, 1, 10), relay(1, 0, 10)]);
    (0..400).for_each(|console| _ = shard.hello(console, &console.to_string()));
    let far = key_and_credential(1).0;
    let mut returning = |second: u64, near_bps| {
        shard.run_until(1000 * second);
        report(&mut shard, 0, near_bps);
        report(&mut shard, 1, 0);
        let is_sent_back = |console: &SessionId| {
            let request = RelayRequest::Name { current: Some(far), https: false, by_choice: false };
            matches!(&ask(&mut shard, *console, request)[..], [RelayNotice::Named(named)] if named[0].key != far)
        };
        (0..400).filter(is_sent_back).count()
    };
    let counts = Vec::from_iter((1..=40).map(|second| returning(second, 0)).step_by(5));
    assert!(
        counts.iter().all(|count| *count < 80) && counts.iter().sum::<usize>() == 400,
        "{counts:?}"
    );
    assert_eq!(returning(41, 9 * LINE_BPS), 0);
}

#[test]
fn a_cache_is_named_with_its_origins_tickets_and_its_own_key_gets_nothing() {
    let cache = Relay { origin: Some(key_and_credential(0).0), ..relay(1, 1, 10) };
    let mut shard = edge_with(vec![relay(0, 0, 1)]);
    set_relays(&mut shard.edge, vec![relay(0, 0, 1), cache, relay(2, 0, 1)]);
    shard.run_until(1000);
    let serving = &mut Serving::new();
    serving.renew_lease(&mut shard);
    assert_eq!(shard.hello(1, &key_and_credential(1).1), Told::Refused(Refusal::BadToken));
    shard.hello(0, "0");
    assert_eq!(named(&mut shard, 0).len(), 1, "the cache is not known to be up");
    let state = RelayState { titles: vec![0], ..RelayState::default() };
    let caches = vec![(key_and_credential(1).0, 7), (key_and_credential(2).0, 7)];
    let report = RelayRequest::Report { sent: shard.edge.now, state, caches };
    ask(&mut shard, RELAY, report);
    let statuses = shard.edge.stats.relays.statuses(&shard.edge.catalogue, UNIX_EPOCH);
    let consoles = statuses.iter().map(|it| it.state.as_ref().map(|state| state.consoles));
    assert!(consoles.eq([Some(0), Some(7), None]), "it reports only for its own: {statuses:?}");
    let without_https =
        ask(&mut shard, 0, RelayRequest::Name { current: None, https: false, by_choice: false });
    assert!(matches!(&without_https[..], [RelayNotice::Named(named)] if named.len() == 1));
    let [cache, origin] = named(&mut shard, 0).try_into().unwrap();
    assert!(cache.is_cache && !origin.is_cache);

    let shared = SharedState::new(Arc::default(), room_for(99), PROVIDER);
    let (holders, layout) = (Holders::new(shared, serving.lease.clone()), shard.title().layout);
    let (now, one_second) = (shard.edge.now, LINE_BPS as usize / 8);
    let waits = [(); 3]
        .map(|()| holders.admit(now, (&cache.ticket, &layout), one_second).unwrap().from - now);
    assert_eq!(waits.map(|wait| wait.as_millis()), [0, 500, 1500]);
    shard.hello(2, "2");
    let second = named(&mut shard, 2)[0].ticket;
    assert_eq!(holders.admit(now, (&second, &layout), 1).err(), Some(Refusal::Overloaded));
    let later = now + Duration::from_secs(9);
    holders.sweep(later);
    let until = holders.admit(later, (&second, &layout), 1).unwrap().grant.until;
    assert_eq!(holders.check(until, &second, &layout), Err(Refusal::TokenExpired));
}

#[test]
fn a_relay_spends_time_on_few_of_a_crowd_that_comes_at_once() {
    let (mut table, start) = (Serving::new().table, Time(Duration::from_secs(100)));
    let heard =
        (0..100_000).filter(|it| table.hear_newcomer(start + Duration::from_micros(10 * it)));
    assert_eq!(heard.count(), 2100);
}

/// A relay with 50 consoles in its 50 places, whose thread runs only once in so many milliseconds.
/// Returns the share of its port that blocks took in a second, and how many of a crowd it heard.
fn full_relay_that_runs_every(millis: u64) -> (f64, usize) {
    let (mut shard, mut serving) = (edge_with(vec![relay(0, 1, 50)]), Serving::new());
    shard.run_until(1000);
    serving.renew_lease(&mut shard);
    let mut lease = (*serving.lease.get()).clone();
    lease.fastest_line_bps = 10 * LINE_BPS;
    serving.lease.set(lease);
    for console in 0..50 {
        shard.hello(console, &console.to_string());
        let named = named(&mut shard, console)[0];
        serving.table.connect(shard.edge.now, console);
        assert_eq!(serving.show(&mut shard, console, named), []);
        for request in [Request::Allow(10 * LINE_BPS), Request::Fetch(vec![0; 40])] {
            let told = serving.say(&mut shard.edge, console, request);
            assert!(told.iter().all(|told| *told == Told::Block), "{told:?}");
        }
    }
    let (Serving { table, transcript, .. }, edge, mut heard) = (&mut serving, &mut shard.edge, 0);
    transcript.data.clear();
    for _ in 0..1000 / millis {
        edge.now += Duration::from_millis(millis);
        while table.run(moment(edge.now, &edge.catalogue), &mut edge.store, transcript) <= edge.now
        {
        }
        let arrivals = (0..100 * millis).map(|it| edge.now + Duration::from_micros(10 * it));
        heard += arrivals.filter(|at| table.hear_newcomer(*at)).count();
    }
    (8.0 * transcript.data.len() as f64 / (50 * LINE_BPS) as f64, heard)
}

#[test]
fn a_full_relay_fills_its_port_however_seldom_its_thread_runs() {
    for millis in [2, 20, 50, 100] {
        let (share, _) = full_relay_that_runs_every(millis);
        assert!((0.7..0.9).contains(&share), "{millis} ms: {share}");
    }
}

#[test]
fn a_relay_that_is_late_for_its_own_consoles_spends_less_time_on_a_crowd() {
    let [on_time, late] = [2, 30].map(|millis| full_relay_that_runs_every(millis).1);
    assert!(on_time >= 2000 && (50..500).contains(&late), "{on_time}, {late}");
}

#[test]
fn other_edges_hear_at_once_that_a_relay_is_up_or_down_and_seldom_otherwise() {
    let (mut shard, mut other) = (edge_with(vec![relay(0, 1, 1)]), Edge::new(1, room_for(1)));
    set_relays(&mut other, vec![relay(0, 1, 1)]);
    let mut up_at = Vec::new();
    for tenth in 3..300 {
        if tenth % 10 == 0 && tenth <= 200 {
            report(&mut shard, 0, tenth);
        }
        (0..10).for_each(|_| other.tick());
        shard.run_until(100 * tenth);
        for heartbeat in shard.edge.heartbeats.drain(..) {
            other.channel_sender.hear(other.now, EdgeId(1), &heartbeat);
        }
        let state = other.stats.relays.statuses(&other.catalogue, UNIX_EPOCH).remove(0).state;
        up_at.extend(state.map(|state| (Duration::from_millis(100 * tenth), state.sent_bps)));
    }
    let (first, last) = (up_at[0].0, up_at[up_at.len() - 1].0);
    assert!(first.as_millis() <= 400 && last.as_secs() == 23, "{first:?} to {last:?}");
    up_at.dedup_by_key(|(_, said)| *said);
    assert_eq!(up_at.len(), 5, "{up_at:?}");
}

#[test]
fn a_relay_that_dies_with_its_edge_is_down_at_the_others_within_5_s() {
    let (mut shard, mut other) = (edge_with(vec![relay(0, 1, 1)]), Edge::new(1, room_for(1)));
    set_relays(&mut other, vec![relay(0, 1, 1)]);
    (0..10).for_each(|_| other.tick());
    shard.run_until(400);
    for heartbeat in shard.edge.heartbeats.drain(..) {
        other.channel_sender.hear(other.now, EdgeId(1), &heartbeat);
    }
    let is_up =
        |other: &Edge| other.stats.relays.statuses(&other.catalogue, UNIX_EPOCH)[0].state.is_some();
    assert!(is_up(&other));
    (0..490).for_each(|_| other.tick());
    assert!(!is_up(&other));
}

#[test]
fn an_edge_that_restarts_at_once_does_not_keep_its_dead_relay_up() {
    let (mut shard, mut other) = (edge_with(vec![relay(0, 1, 1)]), Edge::new(1, room_for(1)));
    set_relays(&mut other, vec![relay(0, 1, 1)]);
    let mut is_up_after = |edge: &mut Edge, ticks| {
        for _ in 0..ticks {
            edge.tick();
            other.tick();
            for heartbeat in edge.heartbeats.drain(..) {
                other.channel_sender.hear(other.now, EdgeId(1), &heartbeat);
            }
        }
        other.stats.relays.statuses(&other.catalogue, UNIX_EPOCH)[0].state.is_some()
    };
    assert!(is_up_after(&mut shard.edge, 30));
    assert!(!is_up_after(&mut Edge::new(1, room_for(1)), 400));
}

#[test]
fn a_consoles_first_ticket_allows_for_itself_and_for_those_just_before_it() {
    let mut shard = edge_with(vec![relay(0, 0, 100)]);
    (0..40).for_each(|console| _ = shard.hello(console, &console.to_string()));
    for console in 0..40 {
        let rate_bps = named(&mut shard, console)[0].ticket.rate_bps;
        assert!(
            rate_bps <= PROVIDER.narrowest_link_bps / (console as u64 + 1),
            "{console}: {rate_bps}"
        );
    }
}

#[test]
fn tickets_fit_their_link_again_soon_after_a_crowd_has_come_and_are_then_left_alone() {
    let mut shard = edge_with(vec![relay(0, 0, 100)]);
    (0..40).for_each(|console| _ = shard.hello(console, &console.to_string()));
    let rates = |shard: &mut TestShard| {
        report(shard, 0, 0);
        Vec::from_iter((0..40).map(|console| named(shard, console)[0].ticket.rate_bps))
    };
    let first = rates(&mut shard);
    let too_high = first.iter().filter(|bps| **bps > first[39] * 104 / 100).count();
    shard.run_until(1700);
    assert!(too_high > 30);
    assert_eq!(shard.transcript.of_relays, vec![RelayNotice::Renew; too_high]);
    assert!(rates(&mut shard).iter().sum::<u64>() <= PROVIDER.narrowest_link_bps);
    shard.run_until(3500);
    assert_eq!(shard.transcript.of_relays, []);
}

#[test]
fn a_relay_keeps_its_consoles_to_their_shares_of_the_links_below_it() {
    let (mut shard, mut serving) =
        (edge_with(vec![relay(0, 0, 100), relay(1, 1, 100)]), Serving::new());
    (0..40).for_each(|console| _ = shard.hello(console, &console.to_string()));
    let mut tickets = Vec::new();
    for second in 1..=3 {
        shard.run_until(1000 * second);
        serving.renew_lease(&mut shard);
        report(&mut shard, 1, 0);
        for console in 0..40 {
            let current = Some(key_and_credential(0).0);
            tickets = ask(
                &mut shard,
                console,
                RelayRequest::Name { current, https: false, by_choice: false },
            );
        }
    }
    let [RelayNotice::Named(named)] = &tickets[..] else { panic!("{tickets:?}") };
    assert!(
        (0.23..0.25).contains(&(named[0].ticket.rate_bps as f64 / LINE_BPS as f64)),
        "{named:?}"
    );
    assert_eq!(named[1].ticket.rate_bps, u64::MAX);

    serving.table.connect(shard.edge.now, 0);
    serving.show(&mut shard, 0, named[0]);
    serving.say(&mut shard.edge, 0, Request::Fetch((0..64).collect()));
    for millis in (3010..=8000).step_by(10) {
        shard.run_until(millis);
        serving.say(&mut shard.edge, 0, Request::Allow(u64::MAX));
    }
    let lines = 8.0 * serving.transcript.data.len() as f64 / 5.0 / LINE_BPS as f64;
    assert!((0.22..0.25).contains(&lines), "{lines}");
}

#[test]
fn a_console_that_fetches_from_its_edge_hears_of_its_first_relay_within_a_second() {
    let mut shard = edge_with(vec![relay(0, 1, 1)]);
    shard.run_until(5000);
    assert_eq!(shard.hello(0, "0"), Told::Offer);
    shard.session_tables[1].connect(shard.edge.now, RELAY + 1);
    shard.say(RELAY + 1, Request::Relay(RelayRequest::Hello(key_and_credential(0).1)));
    report(&mut shard, 1, 0);
    shard.run_until(6000);
    assert!(shard.transcript.statuses.get(&0).is_none_or(|status| !status.has_relays));
    shard.say(0, Request::Fetch(vec![0, 1, 2]));
    assert!(shard.transcript.statuses[&0].has_relays);
}

#[test]
fn one_relays_key_reports_on_eight_connections_at_most() {
    let mut shard = edge_with(vec![relay(0, 1, 1)]);
    for later in 1..10 {
        shard.session_tables[later % 2].connect(shard.edge.now, RELAY + later);
        let hello = RelayRequest::Hello(key_and_credential(0).1);
        assert_eq!(shard.say(RELAY + later, Request::Relay(hello)), []);
    }
    shard.run_until(2000);
    let answered = (0..10).filter(|&connection| !report(&mut shard, connection, 0).is_empty());
    assert_eq!(Vec::from_iter(answered), Vec::from_iter(2..10));
}

#[test]
fn a_full_edge_gives_a_relays_fill_a_place_and_a_channel() {
    let mut shard = TestShard::new(room_for(1));
    set_relays(&mut shard.edge, vec![relay(0, 0, 1)]);
    shard.run_until(200);
    shard.enrol(0);
    shard.session_tables[1].set_strain(tidecast_sender::Strain::Full);
    assert_eq!(shard.hello(1, &key_and_credential(0).1), Told::Offer);
    assert_eq!(shard.say(1, Request::Join(0)), [Told::Key(1), Told::Key(2)]);
    assert_eq!(shard.hello(2, "2"), Told::Refused(Refusal::Overloaded));
}
