//! When consoles that found no room should ask again, and who gets a place that comes free.
//!
//! A large crowd's probes would take the CPU that it is waiting for. So each console is given the
//! next free turn, and the crowd comes back at a fixed rate. A console keeps its own turn, and says
//! in its probes that it has one, so the list only counts them. Consoles with data have turns apart
//! from those with none, and so never lengthen their wait.
//!
//! A console may shake hands without asking first. It then ranks as one that has only just come, so a free place is
//! kept from it exactly as from its probe. Ranks are consoles' own word, and are not checked.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::{Availability, Probe};
use tidecast_wire::time::Time;

/// A full shard attends to one newcomer this often, which is still more than it needs to stay full.
pub const TURN: Duration = Duration::from_millis(5);
/// A console that is told to wait less is back after this long.
const LEAST_REST: Duration = Duration::from_secs(3);
/// It counts for this long after its turn, as it may ask dead edges first.
const ASKING: Duration = Duration::from_secs(3);
/// Consoles rank as equals until they have waited this long, and from then on by each doubling.
const SENIORITY: Duration = Duration::from_secs(15);
/// A console that waits goes round a small fleet in this long.
const KEPT: Duration = Duration::from_secs(15);
const DOUBLINGS: usize = 8;
/// An invitation stands for at least this long, which outlasts a slow handshake, and for under three times as long.
const INVITATION: Duration = Duration::from_secs(8);
/// More consoles than an edge can shake hands with in that time.
const MAX_INVITATIONS: usize = 1 << 18;

/// How many consoles of each rank are waiting. The highest ranks have no data, and have waited longest.
type Ranks = [u64; 2 * DOUBLINGS];

#[derive(Default)]
pub struct WaitingList {
    /// At each shard, for consoles with no data and for those with some.
    last_turns: BTreeMap<(usize, bool), Time>,
    waiting: Ranks,
    /// The same, by the second after which they no longer count.
    by_second: BTreeMap<u64, Ranks>,
    /// Until when a place is kept from those with data, for a console that has none and may be asking other edges.
    kept_until: Time,
    /// Consoles with data that were told to come in this second and the one before, and may be about to take places.
    invited: [u64; 2],
    second: u64,
    /// Consoles that outrank a newcomer and were told to come, since `invitations_from` and before then.
    invitations: [BTreeSet<SocketAddr>; 2],
    invitations_from: Time,
}

impl WaitingList {
    /// The answer to a probe from a console that there is no room for. That shard's turns are `gap` apart.
    pub fn turn_away(
        &mut self,
        now: Time,
        probe: Probe,
        shard: usize,
        gap: Duration,
    ) -> Availability {
        self.forget_past_turns(now);
        let turn = self.next_turn(now, probe, shard, gap);
        if !probe.has_turn {
            let second = (turn.max(now + LEAST_REST) + ASKING).0.as_secs();
            self.by_second.entry(second).or_default()[rank(probe)] += 1;
            self.waiting[rank(probe)] += 1;
        }
        if !probe.has_data {
            self.kept_until = now + KEPT;
        }
        Availability::Full(turn - now)
    }

    /// The answer to one whose links have no room for a handshake. It could not take a place, so none is kept for it.
    pub fn put_off(&mut self, now: Time, probe: Probe, shard: usize) -> Availability {
        let wait = self.next_turn(now, probe, shard, TURN) - now;
        if probe.knows_busy_links { Availability::LinkBusy(wait) } else { Availability::Full(wait) }
    }

    /// Notes that a console has been told to come.
    pub fn invite(&mut self, now: Time, from: SocketAddr, probe: Probe) {
        self.forget_past_turns(now);
        self.invited[0] += u64::from(probe.has_data);
        if rank(probe) > rank(Probe::default()) && self.invitations[0].len() < MAX_INVITATIONS {
            self.invitations[0].insert(from);
        }
    }

    /// How many free places are kept from a console that shakes hands from this address.
    pub fn kept_from(&mut self, now: Time, from: SocketAddr) -> u64 {
        let ahead = self.ahead_of(now, Probe::default());
        if self.invitations.iter().any(|invited| invited.contains(&from)) { 0 } else { ahead }
    }

    /// How many consoles are waiting that should have a place before this one.
    pub fn ahead_of(&mut self, now: Time, probe: Probe) -> u64 {
        self.forget_past_turns(now);
        let is_kept = probe.has_data && now < self.kept_until;
        let higher = self.waiting[rank(probe) + 1..].iter().sum::<u64>();
        if is_kept { higher.max(1) + self.invited.iter().sum::<u64>() } else { higher }
    }

    fn next_turn(&mut self, now: Time, probe: Probe, shard: usize, gap: Duration) -> Time {
        let last_turn = self.last_turns.entry((shard, probe.has_data)).or_default();
        let turn = ((*last_turn).max(now) + gap).min(now + Availability::LONGEST_WAIT);
        if !probe.has_turn {
            *last_turn = turn;
        }
        turn
    }

    /// How many consoles are waiting.
    pub fn count(&mut self, now: Time) -> u64 {
        self.forget_past_turns(now);
        self.waiting.iter().sum()
    }

    fn forget_past_turns(&mut self, now: Time) {
        let age = now - self.invitations_from;
        if age >= INVITATION {
            let [latest, _] = std::mem::take(&mut self.invitations);
            self.invitations[1] = if age < 2 * INVITATION { latest } else { BTreeSet::new() };
            self.invitations_from = now;
        }
        for _ in (self.second..now.0.as_secs()).take(self.invited.len()) {
            self.invited = [0, self.invited[0]];
        }
        self.second = self.second.max(now.0.as_secs());
        while let Some(past) = self.by_second.first_entry().filter(|it| *it.key() < now.0.as_secs())
        {
            self.waiting.iter_mut().zip(past.remove()).for_each(|(all, gone)| *all -= gone);
        }
    }
}

fn rank(probe: Probe) -> usize {
    let spans = probe.waited.as_secs() / SENIORITY.as_secs();
    let seniority = spans.checked_ilog2().map_or(0, |log| log as usize + 1).min(DOUBLINGS - 1);
    if probe.has_data { seniority } else { DOUBLINGS + seniority }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;
    use std::collections::BinaryHeap;

    use super::*;

    const START: Time = Time(Duration::ZERO);

    fn wait(list: &mut WaitingList, now: Time, probe: Probe) -> Duration {
        let Availability::Full(wait) = list.turn_away(now, probe, 0, TURN) else {
            panic!("not full")
        };
        wait
    }

    /// Probes a second, in the second minute, from a crowd that waits as it is told and 3 s at least.
    fn rate(crowd: u32) -> usize {
        let (mut list, minute) = (WaitingList::default(), Duration::from_secs(60));
        let mut due: BinaryHeap<_> = (0..crowd).map(|nth| Reverse(minute * nth / crowd)).collect();
        let probes = std::iter::from_fn(|| {
            let Reverse(at) = due.pop()?;
            due.push(Reverse(at + wait(&mut list, Time(at), Probe::default()).max(LEAST_REST)));
            Some(at)
        });
        probes.take_while(|at| *at < 2 * minute).filter(|at| *at >= minute).count() / 60
    }

    #[test]
    fn a_larger_crowd_asks_no_more_often_until_it_waits_the_longest() {
        assert_eq!([300, 2000, 5000, 15_000].map(rate), [100, 200, 200, 500]);
    }

    #[test]
    fn a_newcomer_waits_behind_neither_repeated_probes_nor_consoles_with_data() {
        let newcomer = Probe::default();
        for other in [Probe { has_turn: true, ..newcomer }, Probe { has_data: true, ..newcomer }] {
            let mut list = WaitingList::default();
            (0..10_000).for_each(|_| _ = wait(&mut list, START, other));
            assert_eq!(
                (list.ahead_of(START, newcomer), wait(&mut list, START, newcomer)),
                (0, TURN)
            );
        }
    }

    #[test]
    fn a_place_that_is_kept_is_not_promised_to_two_consoles_with_data() {
        let (mut list, holder) = (WaitingList::default(), Probe::OF_PATH);
        wait(&mut list, START, Probe::default());
        list.invite(START, ([192, 0, 2, 1], 1).into(), holder);
        let ahead = [0, 1, 2].map(|it| list.ahead_of(START + Duration::from_secs(it), holder));
        assert_eq!(ahead, [2, 2, 1]);
    }

    #[test]
    fn a_console_that_its_links_hold_up_keeps_no_place_from_others() {
        let senior = Probe { waited: 2 * SENIORITY, knows_busy_links: true, ..Probe::default() };
        let mut list = WaitingList::default();
        assert_eq!(list.put_off(START, senior, 0), Availability::LinkBusy(TURN));
        assert_eq!(list.put_off(START, Probe::default(), 0), Availability::Full(2 * TURN));
        assert_eq!(list.ahead_of(START, Probe::OF_PATH), 0);
    }

    #[test]
    fn those_with_no_data_go_first_and_then_those_that_have_waited_longest() {
        let probe = |has_data, seconds| Probe {
            has_data,
            waited: Duration::from_secs(seconds),
            ..Probe::default()
        };
        let probes = [probe(false, 70), probe(false, 20), probe(false, 0), probe(true, 60_000)];
        let mut list = WaitingList::default();
        probes.iter().for_each(|it| _ = wait(&mut list, START, *it));
        assert_eq!(probes.map(|it| list.ahead_of(START, it)), [0, 1, 2, 3]);
        let later = START + LEAST_REST + ASKING + Duration::from_secs(1);
        assert_eq!(
            probes.map(|it| list.ahead_of(later, it)),
            [0, 0, 0, 1],
            "they missed their turns"
        );
        assert_eq!(probes.map(|it| list.ahead_of(START + KEPT, it)), [0; 4]);
    }
}
