//! A download on unicast, between relays that fail in each way and an edge that does not.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_quic::Availability;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Plan;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{ChannelStatus, Message, Notice, Offer, Request, ToConsole};
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{NamedRelay, RelayKey, RelayNotice, RelayRequest, Ticket, relayed_len};
use tidecast_wire::time::Time;

use super::sources::{Orders, RelayFault, Source, Sources};
use crate::outbox::Outbox;
use crate::{Command, DownloadState, Output, Settings};

/// The line carries a block in each tick, and so the object in 20 s.
const TICK: Duration = Duration::from_millis(20);
const BLOCKS: u32 = 1000;
const LINE_BPS: u64 = (8 << 14) * 50;
/// When a relay that was well begins to fail.
const ONSET: u32 = 250;
/// From when the edge no longer names the present relay first.
const RETURN: u32 = 700;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Well,
    Absent,
    Full,
    Dies,
    Slows,
    Rots,
    Lies,
    /// It sends one true block over and over.
    Repeats,
    /// It is slow for 3 s.
    Falters,
    /// It dies 5 s after the onset.
    DiesLater,
    /// Its copy is rotten for 3 s.
    Mends,
    /// It sends nothing for so many ticks.
    Pauses(u32),
    /// It sends in one of so many quarters of a second.
    Stutters(u32),
}

#[derive(Debug)]
struct Outcome {
    lost: Duration,
    from_edge: u32,
    /// The tick of the first of those.
    first_from_edge: Option<u32>,
    /// The relay that it ended at.
    last_relay: Option<u8>,
}

fn obey(request: Request, orders: &mut VecDeque<BlockIndex>) {
    match request {
        Request::Fetch(blocks) => orders.extend(blocks),
        Request::CancelFetches => orders.clear(),
        _ => {}
    }
}

fn relay(index: u8) -> NamedRelay {
    NamedRelay {
        address: ([192, 0, 2, index], 4433).into(),
        key: RelayKey([index; 32]),
        ticket: Ticket { sequence: 1, holder: 1, rate_bps: u64::MAX, tag: [128; 16] },
        is_cache: false,
        prefers_https: false,
    }
}

fn whole(block: &ProvenBlock) -> ToConsole<'_> {
    Message::Block { block: block.index(), offset: 0, bytes: block.bytes() }
}

/// Downloads on a line that, after the onset, carries a block in one of so many ticks.
fn download(kinds: &[Kind], slowdown: u32) -> Outcome {
    let object = Vec::from_iter((0..BLOCKS << 14).map(|place| (place >> 14) as u8));
    let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
    let (blocks, mut now) = (prove_all(&layout, &object).unwrap(), Time(Duration::from_secs(100)));
    let (token, name) = ("token".into(), "patch".parse().unwrap());
    let settings = Settings {
        token,
        name,
        multicast: false,
        hashes: false,
        reveal_channel_keys: false,
        seed: 1,
    };
    let mut download = DownloadState::new(now, settings);
    download.connected(now);
    let offer = Offer {
        layout,
        plan: Plan::default(),
        slowest_line_bps: LINE_BPS / 2,
        fastest_line_bps: 2 * LINE_BPS,
        edges: Vec::new(),
        now: Default::default(),
        lineage: None,
        channel_status: ChannelStatus { has_relays: true, ..ChannelStatus::default() },
    };
    download.hear_edge(now, Message::Own(Notice::Offer(offer.into()))).unwrap();
    download.resume(BlockSet::empty(BLOCKS).into());
    let (named, mut first_from_edge) = ((0..kinds.len() as u8).map(relay), None);
    let (mut at_edge, mut at_relay, mut from_edge) = (VecDeque::new(), (0, VecDeque::new()), 0);
    let (mut chances, mut last) = (0, None);
    for tick in 0..100 * BLOCKS {
        now += TICK;
        download.run(now);
        download.finish_if_complete(now);
        while let Some(output) = download.poll() {
            match output {
                Output::Block(block) => {
                    assert!(block.data() == blocks[block.index() as usize].data())
                }
                Output::Finished(Ok(_)) => {
                    let last_relay = download.sources().unwrap().relay().map(|it| it.1.key.0[0]);
                    return Outcome {
                        lost: TICK * slowdown * (chances - BLOCKS),
                        from_edge,
                        first_from_edge,
                        last_relay,
                    };
                }
                _ => {}
            }
        }
        while let Some(command) = download.poll_command() {
            match command {
                Command::Send(Message::Own(Request::Relay(RelayRequest::Name {
                    current, ..
                }))) => {
                    let mut named = Vec::from_iter(named.clone());
                    named.sort_by_key(|it| Some(it.key) != current.filter(|_| tick < RETURN));
                    let answer = Notice::Relay(RelayNotice::Named(named));
                    download.hear_edge(now, Message::Own(answer)).unwrap();
                }
                Command::Send(Message::Own(request)) => obey(request, &mut at_edge),
                _ => {}
            }
        }
        let has_room = tick < ONSET || tick % slowdown == 0;
        chances += u32::from(has_room);
        let relay = download.sources().unwrap().relay();
        let relay = relay.map(|(dial, relay)| (dial, kinds[usize::from(relay.key.0[0])]));
        if let Some(block) = has_room.then(|| at_edge.pop_front()).flatten() {
            from_edge += 1;
            first_from_edge.get_or_insert(tick);
            download.hear_edge(now, whole(&blocks[block as usize])).unwrap();
        }
        let Some((dial, kind)) = relay else { continue };
        let kind = if tick < ONSET && !matches!(kind, Kind::Absent | Kind::Full) {
            Kind::Well
        } else {
            kind
        };
        let kind = match kind {
            Kind::Falters if tick < ONSET + 150 => Kind::Slows,
            Kind::Mends if tick < ONSET + 150 => Kind::Rots,
            Kind::Pauses(ticks) if tick < ONSET + ticks => Kind::Dies,
            Kind::Stutters(quarters) if tick / 12 % quarters > 0 => Kind::Dies,
            Kind::DiesLater if tick >= 2 * ONSET => Kind::Dies,
            kind => kind,
        };
        if at_relay.0 != dial {
            (at_relay, last) = ((dial, VecDeque::new()), None);
        }
        while kind != Kind::Dies
            && let Some(request) = download.sources().unwrap().poll_request(dial)
        {
            let answer = match (request, kind) {
                (_, Kind::Absent) => continue,
                (_, Kind::Full) => Notice::Refused {
                    reason: Refusal::Overloaded,
                    retry_after: TICK,
                    edges: Vec::new(),
                    lacks_cpu: None,
                },
                (Request::Relay(RelayRequest::Show { .. }), _) => {
                    Notice::Relay(RelayNotice::Accepted)
                }
                (request, _) => {
                    obey(request, &mut at_relay.1);
                    continue;
                }
            };
            download.hear_relay(now, dial, Ok(Message::Own(answer)));
        }
        let sends = has_room && kind != Kind::Dies && (kind != Kind::Slows || tick % 20 == 0);
        let Some(block) = sends.then(|| at_relay.1.pop_front()).flatten() else { continue };
        let sent = if kind == Kind::Repeats { 0 } else { block };
        let bytes =
            &blocks[sent as usize].bytes()[..relayed_len(&layout, sent, last.replace(sent))];
        let wrong = vec![0xfe; bytes.len()];
        let message = match kind {
            Kind::Rots => Message::Own(Notice::Unavailable(block)),
            Kind::Lies => Message::Block { block, offset: 0, bytes: &wrong },
            Kind::Repeats => {
                at_relay.1.push_back(block);
                Message::Block { block: 0, offset: 0, bytes }
            }
            _ => Message::Block { block, offset: 0, bytes },
        };
        download.hear_relay(now, dial, Ok(message));
    }
    panic!("{kinds:?}: it never finished");
}

const FAULTS: [Kind; 7] =
    [Kind::Absent, Kind::Full, Kind::Dies, Kind::Slows, Kind::Rots, Kind::Lies, Kind::Repeats];
const MOST_LOST: Duration = Duration::from_secs(3);

#[test]
fn a_failed_relay_costs_under_3_s_and_the_next_takes_over_without_the_edge() {
    for fault in FAULTS {
        let outcome = download(&[fault, Kind::Well], 1);
        assert!(outcome.lost < MOST_LOST && outcome.from_edge == 0, "{fault:?}: {outcome:?}");
    }
}

#[test]
fn the_edge_takes_over_within_3_s_once_every_relay_has_failed() {
    for fault in FAULTS {
        for kinds in [&[fault][..], &[fault, Kind::Absent, Kind::Absent, Kind::Full]] {
            let outcome = download(kinds, 1);
            assert!(
                outcome.lost < MOST_LOST && outcome.from_edge > BLOCKS / 2,
                "{kinds:?}: {outcome:?}"
            );
        }
    }
}

#[test]
fn the_edge_takes_over_within_3_s_from_caches_that_share_a_slow_origin() {
    let outcome = download(&[Kind::Slows; 4], 1);
    assert!(outcome.first_from_edge < Some(ONSET + 150), "{outcome:?}");
}

#[test]
fn a_relay_that_keeps_failing_in_any_way_is_still_tried_every_minute() {
    for fault in [RelayFault::Silent, RelayFault::Unavailable, RelayFault::Slow, RelayFault::Lied] {
        let layout = Layout::new(lone_block_hash(&[0]), 1, 14).unwrap();
        let (mut sources, mut last_tried) = (Sources::new(layout, 1e6, 0), 0);
        for tenth in 0..6000 {
            let now = Time(Duration::from_millis(100 * tenth));
            sources.name(now, vec![relay(0)]);
            let orders = Orders { any: true, arriving_since: None, allowance_bps: 1e6 };
            sources.choose(now, orders, &mut Outbox::default());
            if sources.relay().is_some() {
                last_tried = tenth;
                sources.fail(now, fault);
            }
            assert!(tenth - last_tried < 600, "{fault:?}");
        }
    }
}

/// A console that always has orders, and one relay that always accepts it. The slowest line has 1 Mbit/s.
struct Console(Sources);

fn at(millis: u64) -> Time {
    Time(Duration::from_millis(100_000 + millis))
}

impl Console {
    fn new() -> Self {
        Self(Sources::new(Layout::new(lone_block_hash(&[0]), 1 << 20, 14).unwrap(), 1e6, 0))
    }

    /// Chooses a source, which then sends so many bytes.
    fn look(&mut self, millis: u64, bytes: usize) -> Option<Source> {
        let (Self(sources), now, outbox) = (self, at(millis), &mut Outbox::default());
        sources.name(now, vec![relay(0)]);
        sources.accepted(now);
        let orders = Orders { any: true, arriving_since: None, allowance_bps: 5e6 };
        let source = sources.choose(now, orders, outbox)?;
        if bytes > 0 {
            sources.send(source, Request::Fetch(vec![0]), outbox);
            assert!(sources.hear(now, source, bytes));
        }
        Some(source)
    }
}

#[test]
fn a_console_that_is_always_late_leaves_a_dead_relay() {
    let mut console = Console::new();
    assert!((0..6).any(|look| console.look(600 * look, 0) == Some(Source::Edge)));
}

/// The probes that a console sends in a minute to a relay that sends no block, and its moves to that relay.
fn probes_and_moves(answer: Option<Availability>) -> (usize, usize) {
    let (mut console, mut probes, mut sources) = (Console::new(), 0, Vec::new());
    for millis in (0..60_000).step_by(100) {
        sources.push(console.look(millis, 0));
        while let Some(to) = console.0.poll_probe() {
            probes += 1;
            assert!(answer.is_none_or(|said| console.0.hear_probe_answer(at(millis), to, said)));
        }
    }
    sources.dedup();
    (probes, sources.iter().filter(|it| matches!(it, Some(Source::Relay(_)))).count())
}

#[test]
fn a_relay_that_answers_probes_and_sends_nothing_gets_its_console_back_early_only_once() {
    let (probes, usual_moves) = probes_and_moves(None);
    assert!((60..100).contains(&probes), "{probes}");
    assert_eq!(probes_and_moves(Some(Availability::Full(TICK))), (probes, usual_moves));
    assert_eq!(probes_and_moves(Some(Availability::Open)), (1, usual_moves + 1));
}

/// The seconds at which a console moves to its relay, on a line that brings so many bytes every 1.5 s.
fn tries_on_a_line_that_pauses(bytes: usize, spare_unicast: bool) -> Vec<u64> {
    let mut console = Console::new();
    console.0.take_status(&ChannelStatus { spare_unicast, ..ChannelStatus::default() });
    let bytes = |tenth| if tenth % 15 == 14 { bytes } else { 0 };
    let mut moves = Vec::from_iter(
        (0..1500).map(|tenth| (tenth / 10, console.look(100 * tenth, bytes(tenth)))),
    );
    moves.dedup_by_key(|(_, source)| *source);
    moves.iter().filter(|it| matches!(it.1, Some(Source::Relay(_)))).map(|it| it.0).collect()
}

#[test]
fn a_slow_line_that_pauses_has_its_console_try_the_relay_about_once_a_minute() {
    let tries = tries_on_a_line_that_pauses(16_000, true);
    let is_apart = |pair: &[u64]| (50..60).contains(&(pair[1] - pair[0]));
    assert!(tries.len() == 3 && tries.windows(2).all(is_apart), "{tries:?}");
}

#[test]
fn a_first_relay_that_only_trickles_leaves_the_line_to_the_edge_until_that_must_have_answered() {
    let mut console = Console::new();
    let left = (0..50).find(|tenth| console.look(100 * tenth, 800) == Some(Source::Edge)).unwrap();
    let back = (left..200).find(|tenth| console.look(100 * tenth, 0) != Some(Source::Edge));
    assert!(back.is_some_and(|tenth| (80..100).contains(&tenth)), "{left}, {back:?}");
}

#[test]
fn a_first_relay_that_dies_after_a_few_bytes_is_no_sign_of_a_slow_line() {
    let mut console = Console::new();
    console.look(0, 8000);
    let left = (1..50).find(|tenth| console.look(100 * tenth, 0) == Some(Source::Edge)).unwrap();
    assert!((left..60).any(|tenth| console.look(100 * tenth, 0) != Some(Source::Edge)));
}

#[test]
fn an_edge_that_is_silent_or_has_nothing_to_spare_keeps_no_console_from_its_relay() {
    for (bytes, spare_unicast) in [(0, true), (16_000, false)] {
        assert!(tries_on_a_line_that_pauses(bytes, spare_unicast)[1] <= 6);
    }
}

#[test]
fn a_line_that_slows_does_not_send_its_console_to_the_edge_for_long() {
    for kinds in [&[Kind::Well][..], &[Kind::Well; 3]] {
        assert_eq!(download(kinds, 3).from_edge, 0, "{kinds:?}");
        let outcome = download(kinds, 10);
        assert!(outcome.from_edge < BLOCKS / 20, "{kinds:?}: {outcome:?}");
    }
}

#[test]
fn a_console_returns_to_a_better_relay_that_has_come_back() {
    let outcome = download(&[Kind::Mends, Kind::Well], 1);
    assert!(
        outcome.last_relay == Some(0) && outcome.from_edge == 0 && outcome.lost < MOST_LOST,
        "{outcome:?}"
    );
}

#[test]
fn a_relay_that_was_slow_for_a_moment_comes_before_the_edge() {
    assert_eq!(download(&[Kind::Falters, Kind::DiesLater], 1).from_edge, 0);
}

#[test]
fn a_relay_that_is_slow_for_3_s_loses_its_console_for_no_longer_than_a_dead_one() {
    let outcome = download(&[Kind::Falters], 1);
    assert!(outcome.from_edge < BLOCKS / 4 && outcome.lost < MOST_LOST, "{outcome:?}");
}

#[test]
fn a_relay_that_is_slow_for_3_s_beside_two_dead_ones_soon_has_its_console_back() {
    for last in [Kind::Full, Kind::Absent] {
        let outcome = download(&[Kind::Falters, Kind::Absent, last], 1);
        assert!(outcome.from_edge < BLOCKS / 4 && outcome.lost < MOST_LOST, "{outcome:?}");
    }
}

#[test]
fn a_pause_sends_a_console_to_its_edge_for_no_longer_than_a_death_would() {
    for ticks in [30, 40, 50] {
        assert_eq!(download(&[Kind::Pauses(ticks)], 1).from_edge, 0, "{ticks}");
    }
    for ticks in [60, 75, 100] {
        let outcome = download(&[Kind::Pauses(ticks)], 1);
        assert!(outcome.from_edge < BLOCKS / 4 && outcome.lost < MOST_LOST, "{ticks}: {outcome:?}");
    }
}

#[test]
fn a_relay_that_sends_in_bursts_is_left_like_any_slow_one() {
    for quarters in [3, 4] {
        let outcome = download(&[Kind::Stutters(quarters), Kind::Well], 1);
        assert!(outcome.lost < MOST_LOST && outcome.from_edge == 0, "{quarters}: {outcome:?}");
    }
}
