//! Acknowledgements that wait for the console's next message.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_quic::Connection;
use tidecast_wire::message::{Notice, Request, ToConsole};
use tidecast_wire::time::Time;

use crate::{End, Flight, dialled};

const DELAY: Duration = Duration::from_millis(10);
const SYMBOL: usize = 1300;

/// A connection whose edge answers each `Join`, and may let acknowledgements wait.
struct Pair {
    now: Time,
    console: End,
    edge: End,
    down: VecDeque<(Time, Flight)>,
    up: VecDeque<(Time, Flight)>,
    /// Packets from now on that the line loses, by their order.
    to_lose: VecDeque<bool>,
    notices: usize,
}

impl Pair {
    fn new(can_wait: bool) -> Self {
        let ((console, tls), (now, down, up, to_lose, notices)) = (dialled(), Default::default());
        let mut pair = Self { now, console, edge: End::edge(tls), down, up, to_lose, notices };
        let first = pair.console.send(now);
        pair.edge.take::<Request>(now, first).unwrap();
        pair.console.tell(Request::HasKeys(0));
        pair.run(2000);
        pair.connection().set_can_wait(can_wait);
        pair
    }

    fn connection(&mut self) -> &mut Connection {
        self.edge.connection.as_mut().unwrap()
    }

    fn repair(&mut self, symbols: usize) {
        let bytes = &vec![0; symbols * SYMBOL];
        self.connection().send_data(&ToConsole::Block { block: 0, offset: 0, bytes });
    }

    /// Returns the packets that the console and the edge sent meanwhile.
    fn run(&mut self, millis: u32) -> (usize, usize) {
        let mut sent = (0, 0);
        for _ in 0..millis {
            self.now += Duration::from_millis(1);
            let now = self.now;
            while let Some((_, flight)) = self.up.pop_front_if(|(at, _)| *at <= now) {
                if self.edge.take(now, flight).unwrap().contains(&Request::Join(0)) {
                    self.edge.tell(Notice::Unavailable(0));
                }
            }
            while let Some((_, flight)) = self.down.pop_front_if(|(at, _)| *at <= now) {
                self.notices += self.console.take::<Notice>(now, flight).unwrap().len();
            }
            let (up, mut down) = (self.console.send(now), self.edge.send(now));
            sent = (sent.0 + up.0.len(), sent.1 + down.0.len());
            down.0.retain(|_| self.to_lose.pop_front() != Some(true));
            self.up.extend((!up.0.is_empty()).then_some((now + DELAY, up)));
            self.down.extend((!down.0.is_empty()).then_some((now + DELAY, down)));
        }
        sent
    }
}

#[test]
fn repair_is_acknowledged_with_the_next_report_and_the_wait_is_in_no_round_trip() {
    // QUIC skips a packet number now and then, and that gap draws an acknowledgement.
    for (can_wait, expected) in [(true, 0..=2), (false, 60..=62)] {
        let (mut pair, mut acknowledgements) = (Pair::new(can_wait), 0);
        for _ in 0..20 {
            for _ in 0..3 {
                pair.repair(2);
                let (up, down) = pair.run(1500);
                assert_eq!(down, 2);
                acknowledgements += up;
            }
            pair.console.tell(Request::HasKeys(1));
            assert_eq!(pair.run(500), (1, 1));
        }
        assert!(expected.contains(&acknowledgements), "{acknowledgements}");
        assert_eq!(pair.console.symbol_bytes, 120 * SYMBOL);
        assert!(pair.connection().round_trip() < 3 * DELAY);
    }
}

#[test]
fn the_edge_asks_for_an_acknowledgement_before_its_window_is_full() {
    let mut pair = Pair::new(true);
    let mut sent = (0, 0);
    for turn in 1..=30 {
        pair.repair(2);
        let (up, down) = pair.run(100);
        sent = (sent.0 + up, sent.1 + down);
        assert_eq!(pair.console.symbol_bytes, turn * 2 * SYMBOL);
    }
    assert!((1..=6).contains(&sent.0) && sent.1 == 60, "{sent:?}");
}

#[test]
fn lost_repair_comes_at_once_if_any_of_it_arrived_and_otherwise_after_the_next_report() {
    for (lost, is_noticed) in [([true, false], true), ([false, true], true), ([true, true], false)]
    {
        let mut pair = Pair::new(true);
        pair.to_lose = lost.into();
        pair.repair(2);
        pair.run(300);
        assert_eq!(pair.console.symbol_bytes == 2 * SYMBOL, is_noticed, "{lost:?}");
        pair.run(4000);
        pair.console.tell(Request::HasKeys(1));
        pair.run(300);
        assert_eq!(pair.console.symbol_bytes, 2 * SYMBOL, "{lost:?}");
    }
}

#[test]
fn no_control_message_waits_for_a_report_when_it_is_lost() {
    let mut pair = Pair::new(true);
    pair.console.tell(Request::Join(0));
    assert_eq!((pair.run(3000), pair.notices), ((1, 1), 1));

    pair.to_lose = [true].into();
    pair.console.tell(Request::Join(0));
    pair.run(300);
    assert_eq!(pair.notices, 2);

    pair.repair(1);
    pair.run(3000);
    pair.to_lose = [true].into();
    pair.edge.tell(Notice::Unavailable(0));
    pair.run(300);
    assert_eq!(pair.notices, 3);
}
