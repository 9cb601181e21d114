//! How downloads share a line.

use super::*;

#[test]
fn downloads_connect_a_few_at_a_time_in_order_and_none_waits_for_ever() {
    let (line, start) = (Line::new(), Time::default());
    let places: Vec<_> = (0..10).map(|_| line.join(start, Waker::new().unwrap())).collect();
    let mut claims = [Claim::default(); 10];
    let connected = |now, claims: &[Claim]| {
        let may_connect = |at: &usize| places[*at].exchange(now, claims[*at]).may_connect;
        (0..10).filter(may_connect).collect::<Vec<_>>()
    };
    assert_eq!(connected(start, &claims), [0, 1, 2, 3]);
    claims[0].is_ready = true;
    assert_eq!(connected(start, &claims), [0, 1, 2, 3, 4], "the holder takes no slot");
    claims[1].is_dormant = true;
    assert_eq!(connected(start, &claims), [0, 2, 3, 4, 5]);

    claims[1].is_dormant = false;
    let later = start + Duration::from_secs(1);
    assert_eq!(connected(later, &claims), [0, 2, 3, 4, 5]);
    assert_eq!(connected(start + SLOT_TIME, &claims), [0, 2, 3, 4, 5, 6, 7, 8, 9]);
    assert_eq!(connected(start + 2 * SLOT_TIME, &claims).len(), 10);
}

#[test]
fn what_the_downloads_may_take_adds_up_to_the_cap() {
    for (cap_bps, titles, lent_bps) in [
        (1_000_000, 16, 300_000),
        (1_000_000, 80, 310_000),
        (20_000, 5, 6000),
        (900_000_000, 151, 0),
    ] {
        let (line, now) = (Line::new(), Time::default());
        line.set_cap(Some(cap_bps));
        let places: Vec<_> = (0..titles).map(|_| line.join(now, Waker::new().unwrap())).collect();
        let line_use =
            LineUse { lacks_wanted: true, wanted_bps: 1, lent_bps, ..LineUse::default() };
        let claim = |now: Time| {
            let unicast_bytes = now.0.as_secs();
            Claim { is_ready: true, unicast_bytes, line_use, ..Claim::default() }
        };
        let caps = |now| {
            places.iter().map(|it| it.exchange(now, claim(now)).cap_bps.unwrap()).sum::<u64>()
        };
        let minutes = (0..200).map(|minute| caps(now + Duration::from_secs(60 * minute)));
        let sums = Vec::from_iter(minutes);
        assert!(sums[1..].iter().all(|sum| *sum <= cap_bps + lent_bps), "{sums:?}");
        // By then their connections are paid for.
        assert_eq!(sums[199] - lent_bps, cap_bps);
    }
}

#[test]
fn a_waiting_download_has_what_the_holders_own_cap_leaves_of_the_line() {
    for (cap_bps, own_cap_bps, borrowed_bps) in [
        (None, Some(100_000), 12_000_000),
        (None, Some(20_000_000), 5_000_000),
        (None, None, 0),
        (Some(8_000_000), Some(100_000), 7_900_000),
    ] {
        let (line, now) = (Line::new(), Time::default());
        line.set_cap(cap_bps);
        let [holder, other] = [(); 2].map(|()| line.join(now, Waker::new().unwrap()));
        let mut claim = Claim::default();
        claim.line_use.line_bps = 25_000_000;
        holder.exchange(now, Claim { is_ready: true, cap_bps: own_cap_bps, ..claim });
        (claim.line_use.lacks_wanted, claim.line_use.wanted_bps) = (true, 12_000_000);
        assert_eq!(other.exchange(now, claim).turn, Turn::Waiting { borrowed_bps });
    }
}

#[test]
fn the_holder_makes_no_more_room_than_a_waiting_downloads_own_cap_lets_it_use() {
    let (line, now) = (Line::new(), Time::default());
    let [holder, other] = [(); 2].map(|()| line.join(now, Waker::new().unwrap()));
    let line_use = LineUse { lacks_wanted: true, wanted_bps: 12_000_000, ..LineUse::default() };
    other.exchange(now, Claim { cap_bps: Some(10_000), line_use, ..Claim::default() });
    let turn = holder.exchange(now, Claim { is_ready: true, ..Claim::default() }).turn;
    assert_eq!(turn, Turn::Own { others_want_bps: 10_000, carried_bps: 0 });
}

#[test]
fn a_tiny_title_that_its_own_cap_slows_holds_no_other_up() {
    for (cap_bps, gives_way) in [(Some(20_000), true), (Some(20_000_000), false), (None, false)] {
        let (line, now) = (Line::new(), Time::default());
        let [tiny, large] = [(); 2].map(|()| line.join(now, Waker::new().unwrap()));
        let claim = Claim { is_ready: true, bytes_left: 30 << 20, ..Claim::default() };
        let [_, turn] = [(); 2].map(|()| {
            tiny.exchange(now, Claim { bytes_left: 1 << 20, cap_bps, ..claim });
            large.exchange(now, claim).turn
        });
        assert_eq!(matches!(turn, Turn::Own { .. }), gives_way);
    }
}

#[test]
fn a_lone_download_is_never_stopped_by_a_cap_that_an_edge_can_keep_to() {
    for is_ready in [true, false] {
        let line = Line::new();
        line.set_cap(Some(1500));
        let place = line.join(Time::default(), Waker::new().unwrap());
        let line_use = LineUse { lacks_wanted: true, ..LineUse::default() };
        let claim = Claim { is_ready, line_use, ..Claim::default() };
        let cap = |second| place.exchange(Time(Duration::from_secs(second)), claim).cap_bps;
        assert_eq!([0, 63, 64].map(cap), [1000, 1000, 1500].map(Some));
    }
}

#[test]
fn few_downloads_fetch_at_once_after_an_edge_has_had_too_many() {
    let (line, now) = (Line::new(), Time::default());
    line.set_cap(Some(1_000_000));
    let places = [(); 16].map(|()| line.join(now, Waker::new().unwrap()));
    let line_use = LineUse { lacks_wanted: true, ..LineUse::default() };
    let claim = Claim { line_use, ..Claim::default() };
    let fetching = || places.iter().filter(|it| it.exchange(now, claim).cap_bps > Some(0)).count();
    assert_eq!(fetching(), 16);
    places[0].exchange(now, Claim { is_superseded: true, ..claim });
    assert_eq!(fetching(), 3);
}

#[test]
fn new_connections_count_against_the_cap() {
    let (line, start) = (Line::new(), Time::default());
    line.set_cap(Some(500_000));
    let holder = line.join(start, Waker::new().unwrap());
    let bits = (0..1000).map(|tenth| {
        let now = start + Duration::from_millis(100 * tenth);
        let held = holder.exchange(now, Claim { is_ready: true, ..Claim::default() });
        let look_up = line.join(now, Waker::new().unwrap()).exchange(now, Claim::default());
        held.cap_bps.unwrap() / 10 + u64::from(look_up.may_connect) * CONNECTION_BITS
    });
    let bps = bits.sum::<u64>() / 100;
    assert!((495_000..510_000).contains(&bps), "{bps}");
}

#[test]
fn every_waiting_download_has_its_turn_at_a_share_whether_or_not_the_others_get_blocks() {
    for block_bytes in [0, 1000] {
        let line = Line::new();
        line.set_cap(Some(100_000));
        let places = [(); 12].map(|()| line.join(Time::default(), Waker::new().unwrap()));
        let mut seconds = [0; 12];
        for now in (0..100).map(|second| Time(Duration::from_secs(second))) {
            for (place, seconds) in places.iter().zip(&mut seconds) {
                let line_use = LineUse { lacks_wanted: true, ..LineUse::default() };
                let bytes_left = 1_000_000 - *seconds * block_bytes;
                let claim = Claim { bytes_left, line_use, ..Claim::default() };
                *seconds += u64::from(place.exchange(now, claim).cap_bps > Some(0));
            }
        }
        assert!(seconds.iter().all(|it| (15..50).contains(it)), "{seconds:?}");
    }
}

#[test]
fn a_download_keeps_the_line_while_pieces_of_a_block_come() {
    for (piece_bytes, keeps) in [(1000, true), (0, false)] {
        let line = Line::new();
        let places = [(); 2].map(|()| line.join(Time::default(), Waker::new().unwrap()));
        let holds = |second: u64| {
            let (now, unicast_bytes) = (Time(Duration::from_secs(second)), second * piece_bytes);
            let claim = Claim { is_ready: true, unicast_bytes, ..Claim::default() };
            matches!(places.each_ref().map(|it| it.exchange(now, claim).turn)[0], Turn::Own { .. })
        };
        assert_eq!((0..60).all(holds), keeps);
    }
}

#[test]
fn a_higher_priority_goes_first_in_the_queue_to_connect() {
    let (line, start) = (Line::new(), Time::default());
    let mut places: Vec<_> = (0..10).map(|_| line.join(start, Waker::new().unwrap())).collect();
    let (last, usual) = (places.pop().unwrap(), Claim::default());
    places.iter().for_each(|place| _ = place.exchange(start, usual));
    let urgent = Claim { priority: 1, ..usual };
    assert!(!last.exchange(start, urgent).may_connect);
    places.remove(0);
    assert!(!places[3].exchange(start, usual).may_connect);
    assert!(last.exchange(start, urgent).may_connect);
}

#[test]
fn a_long_want_takes_no_more_of_a_loan_than_one_that_would_just_fill_it() {
    let (line, now) = (Line::new(), Time::default());
    let [holder, long, short] = [(); 3].map(|()| line.join(now, Waker::new().unwrap()));
    let line_use = LineUse { lent_bps: 3_000_000, ..LineUse::default() };
    holder.exchange(now, Claim { is_ready: true, line_use, ..Claim::default() });
    let wanting = |wanted_bps| {
        let line_use = LineUse { lacks_wanted: true, wanted_bps, ..LineUse::default() };
        Claim { line_use, ..Claim::default() }
    };
    long.exchange(now, wanting(100_000_000));
    let turn = short.exchange(now, wanting(1_000_000)).turn;
    assert_eq!(turn, Turn::Waiting { borrowed_bps: 750_000 });
}

/// The seconds of five minutes for which the last of these downloads has the line. It alone gets anything,
/// and not before `outage` seconds.
fn seconds_left_by(fruitless: &[Claim], outage: u64) -> u64 {
    let (line, start) = (Line::new(), Time::default());
    let join = || line.join(start, Waker::new().unwrap());
    let (places, last) = (Vec::from_iter(fruitless.iter().map(|_| join())), join());
    let mut unicast_bytes = 0;
    for second in 0..outage + 300 {
        let now = start + Duration::from_secs(second);
        for (place, claim) in places.iter().zip(fruitless) {
            place.exchange(now, Claim { is_ready: true, priority: 1, ..*claim });
        }
        let claim = Claim { is_ready: true, unicast_bytes, ..Claim::default() };
        let has_line = matches!(last.exchange(now, claim).turn, Turn::Own { .. });
        unicast_bytes += u64::from(has_line && second >= outage);
    }
    unicast_bytes
}

#[test]
fn downloads_that_get_nothing_do_not_keep_the_line_between_them() {
    for (count, outage) in (1..=4).flat_map(|count| [(count, 0), (count, 200)]) {
        let seconds = seconds_left_by(&vec![Claim::default(); count], outage);
        assert!(
            seconds >= 200 / (count as u64 + 1),
            "{seconds} s beside {count}, after {outage} s"
        );
    }
}

#[test]
fn a_download_whose_storage_hangs_leaves_the_line_to_the_others() {
    let hung = Claim { is_waiting_for_sink: true, ..Claim::default() };
    assert!(seconds_left_by(&[hung], 0) > 275);
}
