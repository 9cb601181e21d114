//! Whether a shard is out of CPU, and should take no more consoles.
//!
//! Its own CPU time shows that only while it has a core to itself. On a host that is short of
//! cores it gets less than one, and what shows is that datagrams wait longer to be read.

use std::time::Duration;

use tidecast_sender::Strain;
use tidecast_wire::time::Time;

const WINDOW: Duration = Duration::from_millis(250);
/// A window is strained if the thread ran for this share of it, handshakes aside,
const BUSIEST: f64 = 0.95;
/// or if datagrams waited this long on average. Past twice the delay that QUIC allows an
/// acknowledgement, consoles begin to repeat themselves, which adds to the load.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// The least that a newcomer costs. Newcomers take all the time that is left, so a full core is no
/// strain while several hundred a second still fit in it.
const HANDSHAKE: Duration = Duration::from_micros(100);
/// With fewer datagrams than this, consoles are not the load, and refusing them would not help.
const FEWEST_DATAGRAMS: u32 = 100;
/// So many strained windows in the last 32 s are a burst, such as a lost edge's consoles. Those
/// need their next keys, and are better kept waiting than refused.
const BURST_WINDOWS: u32 = 4;
/// Each further one keeps newcomers out for this many windows after the last, up to the most.
/// That outlasts a key epoch, so a shard that is strained by each handout of keys takes no more.
const HOLD_WINDOWS: (u32, u32) = (4, 48);
/// Consoles that leave are replaced all the same, up to this share of the most that the edge has
/// had, unless datagrams wait this long. A host that only stutters would otherwise end up empty.
const REPLACED: (f64, Duration) = (0.8, Duration::from_millis(250));
/// A strained shard drops datagrams that have waited this long. Their consoles have repeated them
/// or given up, and answering them would make every later one as late.
const STALE: Duration = Duration::from_secs(1);

pub(crate) struct Load {
    /// When this window began, and the thread's CPU time then, with that of handshakes since.
    since: (Time, Duration),
    datagrams: u32,
    waited: Duration,
    /// Whether it has had more unicast to send than it had time for.
    has_filled_up: bool,
    /// A bit for each recent window, set if it was strained.
    history: u128,
    /// The same for those in which even replacements were too much.
    overrun: u8,
    /// Whether datagrams waited that long in the last window.
    is_swamped: bool,
    most_connections: u64,
}

impl Load {
    pub fn new(now: Time, cpu_time: Duration) -> Self {
        let (datagrams, waited, history, overrun, is_swamped, most_connections) =
            Default::default();
        Self {
            since: (now, cpu_time),
            datagrams,
            waited,
            has_filled_up: false,
            history,
            overrun,
            is_swamped,
            most_connections,
        }
    }

    /// Notes a datagram that was read this long after it arrived, and returns whether to handle it.
    pub fn note_wait(&mut self, wait: Duration) -> bool {
        self.datagrams += 1;
        self.waited += wait;
        wait < STALE || !self.is_holding()
    }

    /// Notes that unicast is taking whatever time there is. A full core is then no strain, since
    /// unicast slows down before anything else does.
    pub fn note_unicast_backlog(&mut self) {
        self.has_filled_up = true;
    }

    /// Notes that so many handshakes have begun.
    pub fn note_handshakes(&mut self, count: u32) {
        self.since.1 += HANDSHAKE * count;
    }

    /// How strained the shard is, while its edge has `connections`. `cpu_time` reads the thread's CPU clock.
    pub fn strain(
        &mut self,
        now: Time,
        connections: u64,
        cpu_time: impl FnOnce() -> Duration,
    ) -> Strain {
        let elapsed = now - self.since.0;
        if elapsed >= WINDOW {
            let cpu_time = cpu_time();
            let is_busy = cpu_time.saturating_sub(self.since.1).div_duration_f64(elapsed) > BUSIEST;
            let is_busy = !std::mem::take(&mut self.has_filled_up) && is_busy;
            let waits =
                |limit| self.datagrams >= FEWEST_DATAGRAMS && self.waited / self.datagrams > limit;
            let (is_late, is_swamped) = (waits(LONGEST_WAIT), waits(REPLACED.1));
            self.overrun = self.overrun << 1 | u8::from(is_busy || is_swamped);
            self.is_swamped = is_swamped;
            self.history = self.history << 1 | u128::from(is_busy || is_late);
            (self.since, self.datagrams, self.waited) = ((now, cpu_time), 0, Duration::ZERO);
        }
        self.most_connections = self.most_connections.max(connections);
        let has_room = (connections as f64) < REPLACED.0 * self.most_connections as f64;
        match self.is_holding() {
            true if self.is_swamped => Strain::Swamped,
            true if !has_room || self.overrun != 0 => Strain::Full,
            _ => Strain::None,
        }
    }

    fn is_holding(&self) -> bool {
        let excess = self.history.count_ones().saturating_sub(BURST_WINDOWS);
        self.history.trailing_zeros() < (excess * HOLD_WINDOWS.0).min(HOLD_WINDOWS.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The verdict after each window, from its share of CPU, its datagrams and their wait in ms.
    fn verdicts(windows: &[(f64, u32, u64)]) -> Vec<bool> {
        let (mut now, mut cpu_time) = (Time::default(), Duration::ZERO);
        let mut load = Load::new(now, cpu_time);
        let verdict = |&(cpu, datagrams, wait): &(f64, u32, u64)| {
            (0..datagrams).for_each(|_| _ = load.note_wait(Duration::from_millis(wait)));
            (now, cpu_time) = (now + WINDOW, cpu_time + WINDOW.mul_f64(cpu));
            load.strain(now, 1000, || cpu_time) != Strain::None
        };
        windows.iter().map(verdict).collect()
    }

    const CALM: (f64, u32, u64) = (0.8, 5000, 10);

    #[test]
    fn a_thread_that_fills_its_core_or_is_starved_of_one_is_strained_until_that_ends() {
        for strain in [(0.99, 5000, 10), (0.3, 2000, 80)] {
            let seen = verdicts(&[[strain; 6].as_slice(), &[CALM; 9]].concat());
            assert_eq!(seen, [[false; 4].as_slice(), &[true; 9], &[false; 2]].concat());
        }
    }

    #[test]
    fn strain_at_every_handout_of_keys_keeps_newcomers_out_in_between() {
        let epoch = [[(0.5, 9000, 200); 5].as_slice(), &[CALM; 35]].concat();
        let seen = verdicts(&[epoch.repeat(6), vec![CALM; 20]].concat());
        assert!(!seen[125..240].contains(&false) && !seen[259], "{seen:?}");
    }

    #[test]
    fn a_stuttering_host_replaces_those_who_leave_and_a_swamped_one_does_not() {
        for (wait, replaces) in [(80, true), (400, false)] {
            let mut load = Load::new(Time::default(), Duration::ZERO);
            let mut is_strained = |window, connections| {
                (0..500).for_each(|_| _ = load.note_wait(Duration::from_millis(wait)));
                load.strain(Time(WINDOW * window), connections, Duration::default) != Strain::None
            };
            assert_eq!((1..20).filter(|&window| is_strained(window, 1000)).count(), 15);
            assert!(is_strained(20, 810));
            assert_eq!(is_strained(21, 790), !replaces);
        }
    }

    #[test]
    fn a_shard_is_swamped_only_while_datagrams_wait_long_and_not_by_a_burst() {
        let mut load = Load::new(Time::default(), Duration::ZERO);
        let strains = (1..).zip([400, 400, 400, 400, 400, 80]).map(|(window, wait)| {
            (0..500).for_each(|_| _ = load.note_wait(Duration::from_millis(wait)));
            load.strain(Time(WINDOW * window), 1000, Duration::default)
        });
        assert_eq!(Vec::from_iter(strains)[3..], [Strain::None, Strain::Swamped, Strain::Full]);
    }

    #[test]
    fn only_a_strained_shard_drops_stale_datagrams() {
        let mut load = Load::new(Time::default(), Duration::ZERO);
        assert!(load.note_wait(2 * STALE));
        let is_strained =
            |window| load.strain(Time(WINDOW * window), 1000, || WINDOW * window) != Strain::None;
        assert_eq!((1..10).position(is_strained), Some(4));
        assert!(!load.note_wait(2 * STALE) && load.note_wait(STALE / 2));
    }

    #[test]
    fn a_core_that_unicast_fills_still_takes_newcomers() {
        let mut load = Load::new(Time::default(), Duration::ZERO);
        for window in 1..20 {
            load.note_unicast_backlog();
            assert_eq!(load.strain(Time(WINDOW * window), 1000, || WINDOW * window), Strain::None);
        }
    }

    #[test]
    fn a_core_that_handshakes_fill_takes_newcomers_until_members_leave_it_little() {
        let strain = |handshakes| {
            let mut load = Load::new(Time::default(), Duration::ZERO);
            (1..20).fold(Strain::None, |_, window| {
                load.note_handshakes(handshakes);
                load.strain(Time(WINDOW * window), 1000, || WINDOW * window)
            })
        };
        assert_eq!([800, 150, 100].map(strain), [Strain::None, Strain::None, Strain::Full]);
    }

    #[test]
    fn a_burst_a_pause_or_a_few_late_datagrams_are_no_strain() {
        assert!(!verdicts(&[CALM, (0.1, 50_000, 3000), CALM, CALM]).contains(&true));
        assert!(!verdicts(&[(1.0, 5000, 400); 4]).contains(&true));
        assert!(!verdicts(&[(0.01, 20, 200); 8]).contains(&true));
    }
}
