//! The controller on a fluid model of one line, below a link whose troubles are scripted.

use std::time::Duration;

use super::*;
use crate::link_part::LinkPart;
use crate::path::{Arrival, Monitor};

const TURN: Duration = Duration::from_millis(10);
const PACKET_BITS: f64 = 11e3;
/// The seconds of queue that the line holds.
const BUFFER: f64 = 0.05;

/// The share that a link lets through, and its seconds of queue.
type LinkState = (f64, f64);
const CALM: LinkState = (1.0, 0.0);

struct Home {
    controller: RateController,
    menu: Menu,
    line_bps: f64,
    monitor: Monitor,
    gateway: Gateway,
    now: Time,
    changed: Time,
    changes: u32,
    missing_bytes: u64,
    /// The line's seconds of queue, and the parts of a packet that have yet to come and to be missed.
    queue: f64,
    coming: f64,
    lost: f64,
}

impl Home {
    /// Its layers double from 50 kbit/s, and add up to 25 Mbit/s.
    fn new(line_bps: f64) -> Self {
        let rates = [1, 2, 4, 8, 16, 32, 64, 128, 128, 128].map(|it| 5e4 * f64::from(it));
        let (mut menu, now) = (Menu::new(&rates, usize::MAX), Time(Duration::from_secs(1000)));
        (menu.least_bps, menu.limit_bps) = (1e5, f64::MAX);
        let (monitor, gateway, changes, queue, coming, lost) = Default::default();
        let controller = RateController::new(now, 1e6, PACKET_BITS);
        Self {
            controller,
            menu,
            line_bps,
            monitor,
            gateway,
            now,
            changed: now,
            changes,
            missing_bytes: 1 << 32,
            queue,
            coming,
            lost,
        }
    }

    fn remembering(rate_bps: f64, line_bps: f64) -> Self {
        let mut home = Self::new(line_bps);
        let memory = LineMemory { rate_bps: rate_bps as u64, is_limit: true, ..Default::default() };
        home.controller.recall(home.now, &memory);
        home.gateway.leaves_fast = Some(true);
        home
    }

    /// The edge says that a link has been in this `state` for so many seconds, and will be for as many more.
    fn hear(&mut self, (share, queue): LinkState, seconds: [f64; 2]) {
        let [age, left] = seconds.map(Duration::from_secs_f64);
        let part = LinkPart { during: self.now - age..self.now + left, loss: 1.0 - share, queue };
        self.monitor.leave_out(part);
        self.decide(LinkWord { troubled_since: Some(self.now - age), ..self.word() });
    }

    fn share_of_line(&self) -> f64 {
        self.controller.rate() / self.line_bps
    }

    fn word(&self) -> LinkWord {
        LinkWord { is_crowded: true, ..LinkWord::default() }
    }

    /// Plays so many seconds, in which `link` says how the link fares at each time.
    fn play(&mut self, seconds: f64, word: LinkWord, link: impl Fn(f64) -> LinkState) {
        for _ in 0..(seconds / TURN.as_secs_f64()) as u32 {
            self.deliver(link(self.now.0.as_secs_f64()));
            self.decide(word);
        }
    }

    fn deliver(&mut self, (share, link_queue): LinkState) {
        let (turn, before) = (TURN.as_secs_f64(), self.queue);
        let sent = self.controller.rate() * turn;
        let backlog = before * self.line_bps + share * sent;
        let came = backlog.min(self.line_bps * turn);
        self.queue = ((backlog - came) / self.line_bps).min(BUFFER);
        self.lost += (sent - came - (self.queue - before) * self.line_bps).max(0.0) / PACKET_BITS;
        self.coming += came / PACKET_BITS;
        while self.coming >= 1.0 {
            self.coming -= 1.0;
            let at = self.now + TURN.mul_f64((1.0 - self.coming * PACKET_BITS / came).max(0.0));
            let advance = 1 + self.lost as u64;
            self.lost = self.lost.fract();
            self.monitor.note(Arrival { at, lateness: link_queue + self.queue, advance });
        }
        self.now += TURN;
    }

    fn decide(&mut self, link: LinkWord) {
        let held = self.controller.layers();
        let layers = self.controller.decide(Conditions {
            now: self.now,
            menu: self.menu,
            link,
            housemates: LayerSet::NONE,
            settled: Some(self.changed),
            missing_bytes: self.missing_bytes,
            silence: self.now - self.monitor.last_arrival().max(self.changed),
            unicast_bytes: 0,
            spare_unicast: false,
            are_groups_stuck: false,
            monitor: &mut self.monitor,
            gateway: &mut self.gateway,
        });
        if layers != held {
            (self.changed, self.changes) = (self.now, self.changes + 1);
        }
    }
}

/// Its first climb ends early, and then a link's next overflow comes before any small step can be judged.
#[test]
fn a_crowded_links_queue_is_not_long_taken_for_the_lines_limit() {
    for (period, leave_delay) in [(1.2, 0.0), (1.2, 2.0), (1.5, 0.0), (2.0, 2.0)] {
        let mut home = Home::new(2.3e6);
        home.menu.leave_delay = leave_delay;
        while !(home.controller.is_steady() && home.controller.has_found_line()) {
            home.play(0.1, home.word(), |_| CALM);
        }
        home.line_bps = 14e6;
        let (full, word) = ((0.9, 0.06), home.word());
        for _ in 0..(10.0 / period) as u32 {
            home.play(0.6, word, |_| full);
            home.play(0.6, word, |_| CALM);
            home.hear(full, [1.2, 0.01]);
            home.play(period - 1.2, word, |_| CALM);
        }
        let bps = home.controller.available_bps();
        assert!(bps > 13e6, "{bps} bit/s with an overflow every {period} s");
    }
}

/// A slower console's packets are too far apart to tell so short a queue from none.
#[test]
fn a_queue_that_shows_only_at_a_higher_rate_does_not_make_a_console_go_to_and_fro() {
    for queue in [0.008, 0.015, 0.025] {
        let mut home = Home::new(14e6);
        home.play(0.2, home.word(), |_| CALM);
        home.hear((0.98, queue), [0.0, 5.0]);
        home.play(5.0, LinkWord { is_full: true, ..home.word() }, |_| (0.98, queue));
        assert!(home.changes < 25, "{} changes of layers behind {queue} s", home.changes);
    }
}

#[test]
fn a_first_climb_steps_across_a_gap_in_the_open_layers() {
    let mut home = Home::new(14e6);
    home.menu = home.menu.only(LayerSet::first(4).with(7));
    home.play(1.5, home.word(), |_| CALM);
    assert!(home.controller.layers().contains(7), "{} bit/s", home.controller.rate());
}

/// Its first overshoot met a link's trouble too.
#[test]
fn a_limit_that_was_met_once_does_not_hide_the_line_below_a_crowded_link() {
    let mut home = Home::new(6.4e6);
    home.menu.leave_delay = 2.0;
    while !home.controller.is_steady() {
        home.play(0.1, home.word(), |_| CALM);
    }
    home.line_bps = 10e6;
    home.play(12.0, home.word(), |_| CALM);
    assert!(home.controller.available_bps() > 9.5e6, "{}", home.controller.available_bps());
}

#[test]
fn a_remembered_line_is_filled_at_once() {
    let mut home = Home::remembering(14e6, 14.1e6);
    home.play(0.3, LinkWord::default(), |_| CALM);
    assert!(home.share_of_line() > 0.97, "{}", home.share_of_line());
}

#[test]
fn a_wrong_memory_is_corrected_within_seconds() {
    for times in [0.15, 0.3, 0.6, 0.9, 1.1, 1.5, 2.2, 3.0, 5.0, 12.0] {
        let line_bps = if times < 1.0 { 12e6 } else { 2e6 };
        let mut home = Home::remembering(times * line_bps, line_bps);
        home.play(6.0, LinkWord::default(), |_| CALM);
        let share = home.controller.available_bps() / line_bps;
        assert!((0.9..1.06).contains(&share), "{share} of the line, from {times} times that");
        home.play(20.0, LinkWord::default(), |_| CALM);
        let kept = home.controller.memory().unwrap().rate_bps as f64 / line_bps;
        assert!((0.95..1.02).contains(&kept), "it keeps {kept}, from {times} times the line");
    }
}

/// It takes the whole of the remembered line at once, so it has no smaller set of layers to go back to.
#[test]
fn a_brief_download_corrects_a_wrong_memory_too() {
    for times in [1.5, 3.0, 5.0, 12.0] {
        let mut home = Home::remembering(times * 2e6, 2e6);
        home.missing_bytes = 500_000;
        home.play(3.0, LinkWord::default(), |_| CALM);
        assert!((0.9..1.06).contains(&home.share_of_line()), "{} at {times}", home.share_of_line());
    }
}

#[test]
fn word_of_a_links_trouble_takes_back_the_cut_that_it_caused() {
    let (mut home, full) = (Home::remembering(14e6, 14.1e6), (0.6, 0.04));
    home.play(10.0, LinkWord::default(), |_| CALM);
    home.play(2.0, LinkWord::default(), |_| full);
    assert!(home.share_of_line() < 0.7);
    home.hear(full, [2.1, 20.0]);
    home.play(15.0, home.word(), |_| full);
    assert!(home.controller.available_bps() > 13.5e6, "{}", home.controller.available_bps());
}

#[test]
fn a_line_that_slows_below_a_full_link_is_still_followed() {
    let (mut home, full) = (Home::remembering(14e6, 14.1e6), (0.95, 0.03));
    home.play(10.0, home.word(), |_| CALM);
    home.hear(full, [0.0, 16.0]);
    home.line_bps = 7e6;
    home.play(6.0, home.word(), |_| full);
    assert!(home.controller.available_bps() < 7.6e6, "{}", home.controller.available_bps());
}
