//! Whether a shard is out of CPU, and should take no more consoles.
//!
//! Its own CPU time shows that only while it has a core to itself. On a host that is short of
//! cores it gets less than one, and what shows is that datagrams wait longer to be read.

use std::time::Duration;

use tidecast_wire::time::Time;

const WINDOW: Duration = Duration::from_millis(250);
/// A window is strained if the thread ran for this share of it,
const BUSIEST: f64 = 0.95;
/// or if datagrams waited this long on average. Past twice the delay that QUIC allows an
/// acknowledgement, consoles begin to repeat themselves, which adds to the load.
const LONGEST_WAIT: Duration = Duration::from_millis(50);
/// With fewer datagrams than this, consoles are not the load, and refusing them would not help.
const FEWEST_DATAGRAMS: u32 = 100;
/// A shard is strained if so many of its last eight windows were. Fewer are a burst, such as a lost
/// edge's consoles, who need their next keys and are better kept waiting than refused.
const STRAINED_WINDOWS: u32 = 5;
/// For this long afterwards it is known to be near its limit, and so many windows are enough.
const RELAPSE: (Duration, u32) = (Duration::from_secs(30), 2);

pub(crate) struct Load {
    /// When this window began, and the thread's CPU time then.
    since: (Time, Duration),
    datagrams: u32,
    waited: Duration,
    /// A bit for each recent window, set if it was strained.
    history: u8,
    near_limit_until: Time,
}

impl Load {
    pub fn new(now: Time, cpu_time: Duration) -> Self {
        let (datagrams, waited, history, near_limit_until) = Default::default();
        Self { since: (now, cpu_time), datagrams, waited, history, near_limit_until }
    }

    /// Notes a datagram that was read this long after it arrived.
    pub fn note_wait(&mut self, wait: Duration) {
        self.datagrams += 1;
        self.waited += wait;
    }

    /// Whether the shard is strained. `cpu_time` reads the thread's CPU clock.
    pub fn is_strained(&mut self, now: Time, cpu_time: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.since.0;
        if elapsed >= WINDOW {
            let cpu_time = cpu_time();
            let is_busy = cpu_time.saturating_sub(self.since.1).div_duration_f64(elapsed) > BUSIEST;
            let is_late =
                self.datagrams >= FEWEST_DATAGRAMS && self.waited / self.datagrams > LONGEST_WAIT;
            self.history = self.history << 1 | u8::from(is_busy || is_late);
            (self.since, self.datagrams, self.waited) = ((now, cpu_time), 0, Duration::ZERO);
        }
        let enough = if now < self.near_limit_until { RELAPSE.1 } else { STRAINED_WINDOWS };
        let is_strained = self.history.count_ones() >= enough;
        if is_strained {
            self.near_limit_until = now + RELAPSE.0;
        }
        is_strained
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
            (0..datagrams).for_each(|_| load.note_wait(Duration::from_millis(wait)));
            (now, cpu_time) = (now + WINDOW, cpu_time + WINDOW.mul_f64(cpu));
            load.is_strained(now, || cpu_time)
        };
        windows.iter().map(verdict).collect()
    }

    const CALM: (f64, u32, u64) = (0.8, 5000, 10);

    #[test]
    fn a_thread_that_fills_its_core_or_is_starved_of_one_is_strained_until_that_ends() {
        for strain in [(0.99, 5000, 10), (0.3, 2000, 80)] {
            let seen = verdicts(&[[strain; 6].as_slice(), &[CALM; 9], &[strain; 2]].concat());
            assert_eq!(seen, [[false; 4].as_slice(), &[true; 8], &[false; 4], &[true]].concat());
        }
    }

    #[test]
    fn a_burst_a_pause_or_a_few_late_datagrams_are_no_strain() {
        assert!(!verdicts(&[CALM, (0.1, 50_000, 3000), CALM, CALM]).contains(&true));
        assert!(!verdicts(&[(1.0, 5000, 400); 4]).contains(&true));
        assert!(!verdicts(&[(0.01, 20, 200); 8]).contains(&true));
    }
}
