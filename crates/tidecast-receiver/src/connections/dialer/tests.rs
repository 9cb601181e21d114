use super::*;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Good,
    Dead,
    /// Answers probes, and finishes no handshake.
    DropsLargePackets,
    FiltersProbes,
    Foreign,
    Full,
}

#[derive(Debug, Default)]
struct Outcome {
    connected: Option<Duration>,
    failure: Option<Failure>,
    handshakes: u32,
    probes: u32,
}

fn address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], index as u16).into()
}

/// Searches for up to a minute.
fn search(edges: &[Kind], need: Need, seed: u64) -> Outcome {
    let addresses: Vec<_> = (0..edges.len()).map(address).collect();
    let (mut dialer, mut outcome) = (Dialer::new(&addresses, seed), Outcome::default());
    let mut now = Time::default();
    while now.0 < Duration::from_secs(60) && outcome.failure.is_none() {
        dialer.set_need(now, Some(need));
        match dialer.dial(now, Pace::Steady) {
            Some(Call::Handshake(edge)) => {
                outcome.handshakes += 1;
                match edges[usize::from(edge.port())] {
                    Kind::Good | Kind::FiltersProbes => {
                        return Outcome { connected: Some(now.0), ..outcome };
                    }
                    Kind::Foreign => {
                        outcome.failure = dialer.rejected(now, edge, Failure::Incompatible)
                    }
                    Kind::Full => {
                        dialer.rebuffed(now, None);
                        dialer.crowded_out();
                    }
                    Kind::Dead | Kind::DropsLargePackets => {}
                }
            }
            Some(Call::Probe(edge)) => {
                outcome.probes += 1;
                if !matches!(edges[usize::from(edge.port())], Kind::Dead | Kind::FiltersProbes) {
                    let availability = match edges[usize::from(edge.port())] {
                        Kind::Full => Availability::Full(Duration::ZERO),
                        _ => Availability::Open,
                    };
                    dialer.answered(now, edge, availability);
                }
            }
            None => now = dialer.deadline().filter(|due| *due > now).unwrap(),
        }
    }
    outcome
}

fn slowest(edges: &[Kind], need: Need) -> Duration {
    (0..200).map(|seed| search(edges, need, seed).connected.unwrap()).max().unwrap()
}

#[test]
fn one_bad_edge_costs_no_more_than_a_dead_one() {
    for need in [Need::Connection, Need::Replacement] {
        let dead = slowest(&[Kind::Dead, Kind::Good, Kind::Good], need);
        assert!(dead < Duration::from_millis(1100), "{dead:?}");
        for bad in [Kind::DropsLargePackets, Kind::FiltersProbes, Kind::Foreign] {
            let took = slowest(&[bad, Kind::Good, Kind::Good], need);
            assert!(took <= dead + Duration::from_millis(400), "{took:?} against {dead:?}");
        }
    }
}

#[test]
fn an_edge_is_found_when_no_probe_passes() {
    let edges = [Kind::Dead, Kind::Dead, Kind::FiltersProbes];
    assert!(slowest(&edges, Need::Connection) < Duration::from_secs(4));
    assert!(slowest(&edges, Need::Replacement) < Duration::from_secs(5));
}

#[test]
fn the_one_live_edge_of_24_is_found_within_5_seconds() {
    let mut edges = [Kind::Dead; 24];
    edges[7] = Kind::Good;
    assert!(slowest(&edges, Need::Connection) < Duration::from_secs(5));
}

#[test]
fn a_fleet_that_is_down_or_slow_costs_few_handshakes() {
    let down = search(&[Kind::Dead; 6], Need::Connection, 1);
    assert!(down.handshakes < 10 && down.probes < 100, "{down:?}");
    let slow = search(&[Kind::DropsLargePackets; 24], Need::Connection, 1);
    assert!((20..30).contains(&slow.handshakes), "{slow:?}");
}

#[test]
fn a_full_fleet_is_asked_with_probes_alone_every_few_seconds() {
    let full = search(&[Kind::Full; 24], Need::Connection, 1);
    assert!(full.handshakes == 1 && (22..28).contains(&full.probes), "{full:?}");
    assert!(slowest(&[Kind::Full, Kind::Full, Kind::Good], Need::Connection) < QUEUE_REST * 3);
}

#[test]
fn a_console_rests_no_longer_than_it_is_told_however_long_it_has_queued() {
    let (mut dialer, mut now) = (Dialer::new(&[address(1)], 1), Time::default());
    dialer.crowded_out();
    dialer.set_need(now, Some(Need::Connection));
    for _ in 0..100 {
        let rest = dialer.answered(now, address(1), Availability::Full(QUEUE_REST)).unwrap();
        assert!(rest <= QUEUE_REST, "{rest:?}");
        now += rest;
    }
}

#[test]
fn a_long_wait_for_a_turn_is_not_cut_short_by_a_handshake() {
    let (mut dialer, mut now) = (Dialer::new(&[address(1)], 1), Time::default());
    dialer.crowded_out();
    dialer.set_need(now, Some(Need::Connection));
    for _ in 0..5 {
        assert_eq!(dialer.dial(now, Pace::Steady), Some(Call::Probe(address(1))));
        let rest = dialer.answered(now, address(1), Availability::Full(Availability::LONGEST_WAIT));
        now += rest.unwrap();
        assert_eq!(dialer.deadline(), Some(now));
    }
    // An answer that there is room is taken up at once.
    dialer.answered(now, address(1), Availability::Open);
    assert_eq!(dialer.dial(now, Pace::Steady), Some(Call::Handshake(address(1))));
}

#[test]
fn a_download_fails_only_when_every_edge_is_foreign() {
    assert_eq!(
        search(&[Kind::Foreign; 24], Need::Connection, 1).failure,
        Some(Failure::Incompatible)
    );
    assert_eq!(search(&[Kind::Foreign, Kind::Dead], Need::Connection, 1).failure, None);
}

#[test]
fn a_console_that_no_longer_queues_goes_round_the_fleet_in_time() {
    let refused_otherwise = |dialer: &mut Dialer| dialer.rebuffed(Time::default(), None);
    for end_queue in [Dialer::admitted, refused_otherwise] {
        let edges: Vec<_> = (0..24).map(address).collect();
        let (mut dialer, mut now, mut probes) = (Dialer::new(&edges, 1), Time::default(), 0);
        dialer.crowded_out();
        end_queue(&mut dialer);
        dialer.set_need(now, Some(Need::Replacement));
        while probes < edges.len() {
            now = dialer.deadline().unwrap();
            probes += usize::from(matches!(dialer.dial(now, Pace::Steady), Some(Call::Probe(_))));
        }
        assert!(now.0 < Duration::from_secs(5), "{now:?}");
    }
}

#[test]
fn a_console_that_queues_soon_asks_the_only_edge_that_answers_again() {
    let edges: Vec<_> = (0..24).map(address).collect();
    let (mut dialer, now) = (Dialer::new(&edges, 1), Time::default());
    dialer.crowded_out();
    dialer.set_need(now, Some(Need::Connection));
    let Some(Call::Probe(live)) = dialer.dial(now, Pace::Steady) else { panic!("no probe") };
    dialer.answered(now, live, Availability::Full(Duration::ZERO));
    let calls = [(); 4].map(|()| dialer.dial(dialer.deadline().unwrap(), Pace::Steady));
    assert_eq!(calls.map(|call| call == Some(Call::Probe(live))), [false, true, false, true]);
    assert_ne!(calls[0], calls[2]);
}

#[test]
fn a_named_retry_time_is_kept() {
    let mut dialer = Dialer::new(&[address(1)], 1);
    dialer.rebuffed(Time::default(), Some(Duration::from_secs(5)));
    dialer.set_need(Time::default(), Some(Need::Connection));
    assert_eq!(dialer.dial(Time(Duration::from_millis(4999)), Pace::Hurried), None);
    assert_eq!(
        dialer.dial(Time(Duration::from_secs(5)), Pace::Hurried),
        Some(Call::Handshake(address(1)))
    );
}

#[test]
fn a_full_edge_is_not_called_silent_while_its_console_rests() {
    let (mut dialer, start) = (Dialer::new(&[address(1)], 1), Time::default());
    dialer.crowded_out();
    dialer.set_need(start, Some(Need::Connection));
    let rest = dialer.answered(start, address(1), Availability::Full(Duration::ZERO)).unwrap();
    let found = [rest, rest + PATIENCE].map(|after| dialer.finding(start + after));
    assert_eq!(found, [None, Some(Wait::NoAnswer { foreign: 0 })]);
}

#[test]
fn edges_are_not_called_silent_before_they_have_had_time_to_answer() {
    let (mut dialer, at) = (Dialer::new(&[address(1)], 1), |ms| Time(Duration::from_millis(ms)));
    dialer.rebuffed(at(0), Some(Duration::from_secs(5)));
    dialer.set_need(at(0), Some(Need::Connection));
    let found = [4000, 5100, 6000].map(|millis| dialer.finding(at(millis)));
    assert_eq!(found, [None, None, Some(Wait::NoAnswer { foreign: 0 })]);
}

#[test]
fn a_search_that_begins_late_makes_only_its_first_round_faster() {
    let rounds = |pace| {
        let mut dialer = Dialer::new(&(0..24).map(address).collect::<Vec<_>>(), 1);
        dialer.set_need(Time::default(), Some(Need::Replacement));
        let steps = (0..1000).map(|step| Time(Duration::from_millis(10 * step)));
        let is_probe = |now: &Time| matches!(dialer.dial(*now, pace), Some(Call::Probe(_)));
        let probes: Vec<_> = steps.filter(is_probe).collect();
        [probes[23] - probes[0], probes[47] - probes[24]].map(|took| took.as_secs_f32().round())
    };
    assert_eq!((rounds(Pace::Steady), rounds(Pace::Pressed)), ([4.0, 4.0], [2.0, 4.0]));
}

#[test]
fn a_console_that_doubts_its_line_probes_any_fleet_as_often_as_one_of_24() {
    let probes_a_second = |edges, persists| {
        let mut dialer = Dialer::new(&(0..edges).map(address).collect::<Vec<_>>(), 1);
        dialer.persists = persists;
        dialer.set_need(Time::default(), Some(Need::Replacement));
        let steps = (0..60_000).map(|millis| Time(Duration::from_millis(millis)));
        let is_probe = |now: &Time| matches!(dialer.dial(*now, Pace::Steady), Some(Call::Probe(_)));
        (steps.filter(is_probe).count() as f32 / 60.0).round()
    };
    assert_eq!([1, 3, 24].map(|edges| probes_a_second(edges, false)), [1.0, 1.0, 6.0]);
    assert_eq!([1, 3, 24].map(|edges| probes_a_second(edges, true)), [6.0; 3]);
}

/// The probes in each second after a refusal for want of room, if a search begins at `millis`.
fn probes_after_refusal(need: Need, millis: u64) -> [u32; 13] {
    let (mut dialer, mut probes) = (Dialer::new(&[0, 1, 2].map(address), 1), [0; 13]);
    dialer.crowded_out();
    dialer.last_answer = Some((0, Time::default()));
    for millis in millis..13_000 {
        let now = Time(Duration::from_millis(millis));
        dialer.set_need(now, Some(need));
        dialer.silence = now.0;
        let is_probe = matches!(dialer.dial(now, Pace::Steady), Some(Call::Probe(_)));
        probes[millis as usize / 1000] += u32::from(is_probe);
    }
    probes
}

#[test]
fn a_console_that_queues_hurries_through_the_last_of_its_10_seconds_whenever_its_search_began() {
    for (need, millis) in [(Need::Connection, 0), (Need::Replacement, 4500)] {
        let probes = probes_after_refusal(need, millis);
        assert!(probes[8] > 10 && probes[9] > 10, "{probes:?}");
        assert!(probes[..6].iter().chain(&probes[11..]).all(|count| *count <= 1), "{probes:?}");
    }
}

#[test]
fn an_edge_that_was_rejected_misses_only_one_round() {
    let mut dialer = Dialer::new(&[0, 1].map(address), 1);
    dialer.set_need(Time::default(), Some(Need::Connection));
    dialer.rejected(Time::default(), address(0), Failure::Incompatible);
    let is_called = |tenth: &u64| {
        let now = Time(Duration::from_millis(100 * tenth));
        dialer.set_need(now, Some(Need::Connection));
        std::iter::from_fn(|| dialer.dial(now, Pace::Steady))
            .any(|it| it == Call::Probe(address(0)))
    };
    assert!(matches!((0..1000).find(is_called), Some(40..80)));
}

#[test]
fn rejections_add_up_to_a_failure_only_within_one_search() {
    for (between, fails) in [(Some(Need::Connection), true), (None, false)] {
        let (mut dialer, later) = (Dialer::new(&[0, 1].map(address), 1), Time(HOPELESS));
        dialer.rejected(Time::default(), address(0), Failure::Incompatible);
        dialer.set_need(later, between);
        dialer.set_need(later, Some(Need::Connection));
        assert_eq!(dialer.rejected(later, address(1), Failure::Incompatible).is_some(), fails);
    }
}

#[test]
fn a_foreign_edge_puts_off_neither_the_turn_of_one_that_answers_no_probe_nor_its_own_tunnel() {
    let mut dialer = Dialer::new(&[0, 1].map(address), 1);
    let mut blind = 0;
    for now in (0..700).map(|tenth| Time(Duration::from_millis(100 * tenth))) {
        dialer.set_need(now, Some(Need::Connection));
        match dialer.dial(now, Pace::Steady) {
            Some(Call::Handshake(edge)) if edge == address(1) => blind += 1,
            Some(Call::Handshake(edge)) => _ = dialer.rejected(now, edge, Failure::Incompatible),
            Some(Call::Probe(edge)) if edge == address(0) => {
                dialer.answered(now, edge, Availability::Open);
            }
            _ => {}
        }
        assert_eq!(dialer.edges_to_tunnel_to(now, true).len(), 2);
    }
    assert!(blind >= 3, "{blind}");
}

#[test]
fn a_bad_certificate_over_tcp_is_told() {
    let mut dialer = Dialer::new(&[address(0)], 1);
    dialer.set_need(Time::default(), Some(Need::Connection));
    dialer.distrust_tunnel(address(0));
    assert_eq!(dialer.finding(Time(ROUND)), Some(Wait::NoAnswer { foreign: 1 }));
}

#[test]
fn the_first_edge_that_is_full_is_believed_only_behind_a_long_queue() {
    for is_path_full in [false, true] {
        let (mut dialer, now) = (Dialer::new(&[0, 1].map(address), 1), Time::default());
        dialer.is_path_full = is_path_full;
        dialer.set_need(now, Some(Need::Replacement));
        let rest = dialer.answered(now, address(0), Availability::Full(QUEUE_REST));
        assert_eq!(rest.is_some(), is_path_full);
    }
}

#[test]
fn on_a_lossy_line_the_edge_that_last_answered_gets_half_of_the_probes() {
    let mut dialer = Dialer::new(&Vec::from_iter((0..24).map(address)), 0);
    let (mut now, mut probes) = (Time::default(), Vec::new());
    dialer.set_need(now, Some(Need::Connection));
    dialer.answered(now, address(7), Availability::Open);
    while probes.len() < 48 {
        match dialer.dial(now, Pace::Hurried) {
            Some(Call::Probe(edge)) => probes.push(edge),
            Some(Call::Handshake(_)) => {}
            None => now = dialer.deadline().unwrap(),
        }
    }
    assert!(probes.iter().filter(|it| **it == address(7)).count() >= 24);
    assert!((0..24).all(|edge| probes.contains(&address(edge))));
}

#[test]
fn only_an_edge_that_has_lately_said_it_is_open_makes_handshakes_the_trouble() {
    let finding_after = |said: Availability, says_until: u64| {
        let mut dialer = Dialer::new(&Vec::from_iter((0..24).map(address)), 1);
        let mut now = Time::default();
        while now.0.as_secs() < 60 {
            dialer.set_need(now, Some(Need::Connection));
            match dialer.dial(now, Pace::Steady) {
                Some(Call::Probe(edge)) if edge.port() == 0 && now.0.as_secs() < says_until => {
                    dialer.answered(now, edge, said);
                }
                Some(_) => {}
                None => now = dialer.deadline().unwrap(),
            }
        }
        dialer.finding(now + STALL)
    };
    let silence = Some(Wait::NoAnswer { foreign: 0 });
    assert_eq!(finding_after(Availability::Open, 60), Some(Wait::NoHandshake));
    assert_eq!(finding_after(Availability::Open, 30), silence);
    assert_eq!(finding_after(Availability::NoQuorum, 60), silence);
}

#[test]
fn a_console_that_has_blocks_probes_a_large_fleet_as_it_would_one_of_eight() {
    let probes = |(count, has_data): (u16, bool)| {
        let edges =
            Vec::from_iter((1..=count).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let mut dialer = Dialer { has_data, ..Dialer::new(&edges, 1) };
        dialer.set_need(Time::default(), Some(Need::Replacement));
        let dial = |step: u64| dialer.dial(Time(Duration::from_millis(10 * step)), Pace::Steady);
        (0..800_u64).filter_map(dial).filter(|call| matches!(call, Call::Probe(_))).count()
    };
    let [small, large, starved] = [(8, true), (48, true), (48, false)].map(probes);
    assert!(large <= small + 2 && starved > 4 * small, "{small}, {large} and {starved}");
}
