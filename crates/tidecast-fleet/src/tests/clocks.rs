//! Wall clocks that are wrong.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::cluster::{Cluster, until};
use crate::Members;
use crate::wall_clock::{MEMORY_FILE, REACHED_FILE, WallClock, WallReading};

pub const TWO_DAYS: i64 = 2 * 24 * 3600;

async fn with_edge_0_ahead_by(seconds: i64) -> Cluster {
    let mut cluster = Cluster::prepare(3);
    cluster.set_clocks(&[0], seconds);
    cluster.run(0..3).await;
    cluster.settle().await;
    cluster
}

fn all_know_the_time(cluster: &Cluster) -> bool {
    let (now, margin) = (SystemTime::now(), Duration::from_secs(5));
    let is_now = |time| (now - margin..now + margin).contains(&time);
    let right =
        |edge| <[_; 2]>::from(cluster.edge(edge).wall_clock().into_inner()).into_iter().all(is_now);
    cluster.up().into_iter().all(right)
}

async fn reboot_without_edge_2(cluster: &mut Cluster, edges: &[u16], lost: &[&str]) {
    cluster.stop(edges.to_vec()).await;
    lost.iter().for_each(|file| cluster.forget(edges, file));
    start_without_edge_2(cluster, edges).await;
}

async fn start_without_edge_2(cluster: &mut Cluster, edges: &[u16]) {
    cluster.run(edges.to_vec()).await;
    cluster.settle().await;
}

#[tokio::test]
async fn with_an_edge_down_a_wrong_wall_clock_is_outvoted_until_its_machine_restarts() {
    async fn wrong_by(seconds: i64, way: &str) {
        let began = SystemTime::now();
        let mut cluster = with_edge_0_ahead_by(seconds).await;
        until("the wrong clock is outvoted", || all_know_the_time(&cluster)).await;
        assert!(cluster.edge(0).status().clock_fault.unwrap().contains(way));
        let is_saved = |edge| !cluster.edge(edge).node.mesh.clocks.wall.has_unsaved_memory();
        until("the time is saved", || (0..2).all(is_saved)).await;
        until("the time that was reached is saved", || {
            (0..2).all(|it| cluster.has_saved(it, REACHED_FILE))
        })
        .await;
        cluster.stop([2]).await;
        // It has now never heard the third clock.
        cluster.stop([0]).await;
        start_without_edge_2(&mut cluster, &[0]).await;
        assert!(all_know_the_time(&cluster));
        assert_eq!(cluster.edge(1).status().clock_fault, None);

        // Now neither has, but their machines remember the time.
        cluster.stop([0, 1]).await;
        start_without_edge_2(&mut cluster, &[0, 1]).await;
        assert!(all_know_the_time(&cluster));

        // Now only one does, which may have been paused, and then none. Each allows for both clocks.
        // A reboot keeps the time that was reached, and a new disk does not.
        let (reboot, new_disk) = (&[MEMORY_FILE][..], &[MEMORY_FILE, REACHED_FILE][..]);
        for (rebooted, lost) in
            [(&[0][..], reboot), (&[0, 1], reboot), (&[0], new_disk), (&[0, 1], new_disk)]
        {
            reboot_without_edge_2(&mut cluster, rebooted, lost).await;
            for edge in [0, 1] {
                let (earliest, latest) = cluster.edge(edge).wall_clock().into_inner();
                let doubt = latest.duration_since(earliest).unwrap().as_secs();
                if seconds < 0 && (lost == reboot || !rebooted.contains(&edge)) {
                    // It still knows a time that has been reached.
                    let soon = SystemTime::now() + Duration::from_secs(5);
                    assert!([began, earliest, latest, soon].is_sorted());
                } else {
                    assert!(doubt.abs_diff(seconds.unsigned_abs()) < 5, "{doubt}");
                }
            }
        }
    }
    tokio::join!(wrong_by(TWO_DAYS, "ahead"), wrong_by(-TWO_DAYS, "behind"));
}

#[tokio::test]
async fn a_wall_clock_that_is_behind_stays_outvoted_by_an_edge_that_has_gone() {
    let mut cluster = with_edge_0_ahead_by(-TWO_DAYS).await;
    until("the wrong clock is outvoted", || all_know_the_time(&cluster)).await;
    assert!(cluster.edge(0).status().clock_fault.unwrap().contains("behind"));
    cluster.stop([2]).await;
    let hour = Duration::from_secs(3600);
    for edge in [0, 1] {
        let later =
            *cluster.edge(edge).node.mesh.clocks.wall.bounds(tidecast_net::now() + hour).start();
        assert!(later > SystemTime::now() - hour, "edge {edge} has forgotten the third clock");
    }
}

#[tokio::test]
async fn an_edge_that_hears_no_other_wall_clock_is_not_current() {
    let cluster = Cluster::start(2).await;
    let (edge, now) = (cluster.edge(0), tidecast_net::now());
    let _frozen = cluster.pause(0).await;
    assert!(edge.is_current(now));
    edge.node.mesh.clocks.wall.retain(|_| false);
    assert!(!edge.is_current(now));
}

/// What edge 0, whose clock is right, makes of the others' readings. Times are seconds from now.
struct Listener(WallClock, Time, Duration);

impl Listener {
    fn new() -> Self {
        Self(booted(&Cluster::prepare(3), 0), tidecast_net::now(), UNIX_EPOCH.elapsed().unwrap())
    }

    /// Hears an edge whose clock is so many days ahead, and which remembers what this one does. Gives the bounds in days ahead.
    fn hear(&self, edge: u16, days: u64, ago: u64) -> [u64; 2] {
        let Self(clock, now, right) = self;
        let (ago, ahead) = (Duration::from_secs(ago), Duration::from_hours(24 * days));
        let settled = clock.reading(*now).settled.map(|time| time - ago);
        let reading = WallReading { own: *right - ago + ahead, settled };
        clock.hear(EdgeId(edge), reading, *now - ago);
        let bounds: [_; 2] = clock.bounds(*now).into_inner().into();
        bounds.map(|time| {
            time.duration_since(UNIX_EPOCH + *right).unwrap_or_default().as_secs() / 86_000
        })
    }
}

#[tokio::test]
async fn the_wrong_clock_of_an_edge_that_has_stopped_helps_no_other_wrong_one() {
    let listener = Listener::new();
    listener.hear(1, 0, 0);
    assert_eq!(listener.hear(2, 1, 20), [0, 0]);
    assert_eq!(listener.hear(1, 1, 0), [0, 0]);
    assert_eq!(listener.hear(2, 1, 0), [1, 1], "two running clocks are the majority");
}

#[tokio::test]
async fn a_wrong_clock_stays_outvoted_when_the_third_edge_is_removed() {
    let listener = Listener::new();
    assert_eq!(listener.hear(1, 1, 0), [0, 1]);
    assert_eq!(listener.hear(2, 0, 0), [0, 0]);
    // Edge 1 has heard the third too.
    listener.hear(1, 1, 0);
    listener.0.retain(|edge| edge != EdgeId(2));
    assert_eq!(listener.hear(1, 1, 0), [0, 0]);
    assert!(listener.0.reading(listener.1).settled.is_some(), "it tells one that restarts");
}

#[tokio::test]
async fn an_edge_that_is_left_alone_goes_by_its_wall_clock_and_not_its_memory() {
    let listener = Listener::new();
    listener.hear(1, 1, 0);
    assert_eq!(listener.hear(2, 1, 0), [1, 1]);
    listener.0.retain(|_| false);
    assert_eq!(listener.0.seconds_ahead(listener.1), 0);
}

#[tokio::test]
async fn a_wrong_clock_with_no_memory_beside_it_settles_nothing() {
    let listener = Listener::new();
    listener.hear(1, 0, 0);
    assert_eq!(listener.hear(2, 1, 20), [0, 0]);
    let Listener(clock, now, right) = listener;
    let wrong = right + Duration::from_hours(24);
    clock.hear(EdgeId(1), WallReading { own: wrong, settled: None }, now);
    let (earliest, latest) = clock.bounds(now).into_inner();
    assert!(earliest < UNIX_EPOCH + right + Duration::from_hours(1));
    assert_eq!(latest, UNIX_EPOCH + wrong);
}

#[tokio::test]
async fn a_short_pause_does_not_undo_the_memory_of_a_long_step() {
    let Listener(clock, now, right) = Listener::new();
    let paused = right - Duration::from_secs(5);
    let stepped = WallReading { own: paused + Duration::from_hours(2), settled: Some(paused) };
    clock.hear(EdgeId(1), stepped, now);
    assert!(*clock.bounds(now).end() < UNIX_EPOCH + right + Duration::from_hours(1));
}

/// Edge 0 of five, which has just booted with a right clock, hears two others. Gives its bounds in days ahead.
fn bounds_among_three_of_five(cluster: &Cluster, days: [i64; 2]) -> [i64; 2] {
    let (clock, now, right) =
        (booted(cluster, 0), tidecast_net::now(), UNIX_EPOCH.elapsed().unwrap());
    clock.count(&Members::first(cluster.dir.edges().iter().map(|peer| (*peer).into())));
    for (edge, days) in (1..).zip(days) {
        assert!(!clock.is_borne_out(now));
        let own = Duration::from_secs_f64(right.as_secs_f64() + days as f64 * 86_400.0);
        clock.hear(EdgeId(edge), WallReading { own, settled: None }, now);
    }
    clock.save_reached(now);
    <[_; 2]>::from(clock.bounds(now).into_inner()).map(|time| {
        let time = time.duration_since(UNIX_EPOCH).unwrap();
        ((time.as_secs_f64() - right.as_secs_f64()) / 86_400.0).round() as i64
    })
}

#[tokio::test]
async fn two_wrong_clocks_of_five_move_no_bound_past_the_truth_while_two_edges_are_unheard() {
    let cluster = Cluster::prepare(5);
    assert_eq!(bounds_among_three_of_five(&cluster, [2, 2]), [0, 2]);
    assert_eq!(bounds_among_three_of_five(&cluster, [-2, -2]), [-2, 0]);
}

#[tokio::test]
async fn a_clock_that_is_reset_undoes_no_release_from_before_the_power_cut() {
    let cluster = Cluster::prepare(5);
    std::fs::create_dir_all(&cluster.configs[&0].data_dir).unwrap();
    assert_eq!(bounds_among_three_of_five(&cluster, [0, 0]), [0, 0]);
    assert_eq!(bounds_among_three_of_five(&cluster, [-9000, 2]), [0, 2]);
}

/// A known issue: this looks just as if the other machine had been paused for a day.
#[tokio::test]
#[should_panic(expected = "the time is in doubt")]
async fn one_of_two_machines_that_boots_with_a_wrong_clock_leaves_the_time_certain() {
    let Listener(clock, now, wrong) = Listener::new();
    let right = wrong - Duration::from_hours(24);
    clock.hear(EdgeId(1), WallReading { own: right, settled: Some(right) }, now);
    let (earliest, latest) = clock.bounds(now).into_inner();
    assert_eq!(earliest, UNIX_EPOCH + right);
    assert!(latest < UNIX_EPOCH + wrong, "the time is in doubt");
}

#[tokio::test]
async fn a_memory_that_missed_a_pause_puts_the_time_behind_no_clock() {
    let Listener(clock, now, right) = Listener::new();
    let hour = Duration::from_hours(1);
    clock.hear(EdgeId(1), WallReading { own: right + hour, settled: Some(right - hour) }, now);
    assert!(*clock.bounds(now).start() >= UNIX_EPOCH + right);
}

/// A pause or a slew moves a machine's boot clock too, and so its memory of the time.
#[tokio::test]
async fn with_an_edge_down_a_paused_or_slewed_clock_settles_nothing() {
    let gains: [fn(i64) -> i64; 3] = [|step| step * 80, |step| step * -80, |_| -20_000];
    for gained_millis in gains {
        let mut cluster = Cluster::prepare(3);
        cluster.set_clocks(&[0, 1], 0);
        let clocks = [0, 1].map(|edge| booted(&cluster, edge));
        let (start, booted) = (Time(Duration::from_hours(1)), UNIX_EPOCH.elapsed().unwrap());
        let reading = |time: Time| WallReading { own: booted + time.0, settled: None };
        clocks.iter().for_each(|clock| clock.hear(EdgeId(2), reading(start), start));
        for step in 0..100 {
            let right = start + Duration::from_mins(step as u64);
            let gained = if step == 0 { 0 } else { gained_millis(step) };
            let wrong = Time(Duration::from_millis((right.0.as_millis() as i64 + gained) as u64));
            let edges = [(EdgeId(0), &clocks[0], right), (EdgeId(1), &clocks[1], wrong)];
            edges.iter().for_each(|(edge, clock, now)| clock.hear(*edge, reading(*now), *now));
            for ((from, teller, told), (_, hearer, now)) in edges.iter().zip(edges.iter().rev()) {
                hearer.hear(*from, teller.reading(*told), *now);
            }
            for (edge, clock, now) in edges {
                let (earliest, latest) = clock.bounds(now).into_inner();
                let (truth, second) = (UNIX_EPOCH + reading(right).own, Duration::from_secs(1));
                assert!((earliest - second..latest + second).contains(&truth), "{edge}: {gained}");
            }
        }
    }
}

#[tokio::test]
async fn readings_that_arrive_meanwhile_never_cross_the_bounds() {
    let listener = Listener::new();
    listener.hear(2, 2, 0);
    std::thread::scope(|threads| {
        for days in [0, 1] {
            let listener = &listener;
            threads.spawn(move || {
                assert!((0..100_000).all(|_| listener.hear(1, days, 0).is_sorted()))
            });
        }
    });
}

#[tokio::test]
async fn a_wrong_memory_shuts_nobody_out_once_the_clocks_behind_it_are_silent() {
    let listener = Listener::new();
    listener.hear(1, 4000, 0);
    listener.hear(2, 4000, 0);
    let Listener(clock, now, right) = listener;
    let tomorrow = UNIX_EPOCH + right + Duration::from_hours(24);
    assert!(clock.for_certificates(now) > tomorrow);
    assert!(clock.for_certificates(now + Duration::from_secs(4)) < tomorrow);
}

/// Two machines that hear each other, and heard a third at first. Times are seconds ahead of the true time.
struct Pair {
    cluster: Cluster,
    clocks: [WallClock; 2],
    wall: [i64; 2],
    boot: [i64; 2],
    now: i64,
}

#[derive(Clone, Copy, Debug)]
enum Event {
    /// Both its clocks gain so much, as in a pause or a slew.
    Gain(i64),
    Step(i64),
    SetRight,
    Reboot,
}

impl Pair {
    fn start_again(&mut self) {
        (self.wall, self.boot, self.now) = ([0; 2], [0; 2], 3600);
        (0..2).for_each(|edge| self.undergo(edge, Event::Reboot));
        let third = WallReading { own: self.wall_at(0), settled: None };
        self.clocks.iter().for_each(|clock| clock.hear(EdgeId(2), third, self.boot_of(0)));
        self.bounds_an_hour_later();
    }

    fn wall_at(&self, ahead: i64) -> Duration {
        Duration::from_secs((2_000_000_000 + self.now + ahead) as u64)
    }

    fn boot_of(&self, edge: usize) -> Time {
        Time(Duration::from_secs((self.now + self.boot[edge]) as u64))
    }

    fn undergo(&mut self, edge: usize, event: Event) {
        match event {
            Event::Gain(by) => {
                [&mut self.wall, &mut self.boot].iter_mut().for_each(|it| it[edge] += by)
            }
            Event::Step(by) => self.wall[edge] += by,
            Event::SetRight => self.wall[edge] = 0,
            Event::Reboot => self.clocks[edge] = booted(&self.cluster, edge as u16),
        }
    }

    fn bounds_an_hour_later(&mut self) -> [RangeInclusive<SystemTime>; 2] {
        self.now += 3600;
        for edge in 0..2 {
            let own = WallReading { own: self.wall_at(self.wall[edge]), settled: None };
            self.clocks[edge].hear(EdgeId(edge as u16), own, self.boot_of(edge));
        }
        for (from, to) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
            let reading = self.clocks[from].reading(self.boot_of(from));
            self.clocks[to].hear(EdgeId(from as u16), reading, self.boot_of(to));
        }
        [0, 1].map(|edge| self.clocks[edge].bounds(self.boot_of(edge)))
    }
}

pub fn booted(cluster: &Cluster, edge: u16) -> WallClock {
    WallClock::new(cluster.configs[&edge].clone())
}

#[tokio::test]
async fn the_bounds_hold_the_true_time_whatever_happens_while_one_of_two_clocks_is_right() {
    use Event::*;
    let kinds = [Gain(-60), Gain(-20), Gain(20), Step(-20), Step(20), SetRight, Reboot];
    let events = Vec::from_iter(kinds.into_iter().flat_map(|kind| [(0, kind), (1, kind)]));
    let cluster = Cluster::prepare(3);
    let clocks = [0, 1].map(|edge| booted(&cluster, edge));
    let mut pair = Pair { cluster, clocks, wall: [0; 2], boot: [0; 2], now: 3600 };
    // Each run has four events, and each may come just before the next, with no datagram between.
    for (number, unseen) in (0..events.len().pow(4)).flat_map(|n| (0..8).map(move |u| (n, u))) {
        let run = [0, 1, 2, 3].map(|i| events[number / events.len().pow(i) % events.len()]);
        pair.start_again();
        let mut went_wrong = [false; 2];
        for (i, (edge, event)) in run.into_iter().enumerate() {
            pair.undergo(edge, event);
            went_wrong[edge] |= matches!(event, Gain(_) | Step(_));
            if !pair.wall.contains(&0) || went_wrong == [true; 2] {
                break;
            } else if unseen & (1 << i) == 0 {
                went_wrong = [false; 2];
                let (bounds, truth) = (pair.bounds_an_hour_later(), UNIX_EPOCH + pair.wall_at(0));
                assert!(bounds.iter().all(|it| it.contains(&truth)), "{run:?}, {unseen:b}, {i}");
            }
        }
    }
}
