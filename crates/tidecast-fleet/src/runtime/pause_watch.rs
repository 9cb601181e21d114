//! Notices a pause of this machine that its boot clock did not count.
//!
//! A hypervisor that pauses a guest can stop the boot clock. An edge that wakes cut off from the
//! fleet then has no peer to tell it that its key is out of date. But the emulated hardware clock
//! usually follows the host's, and some guest agents set the wall clock as the guest wakes. Neither
//! is trusted for the time: a jump only makes the edge ask the fleet again.
//!
//! A machine that is rolled back with its memory wakes in the same way, and these clocks are the only sign of
//! it. So after a long jump the edge also leaves its group, and joins it anew.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidecast_wire::time::Time;
use tokio::sync::mpsc;

use super::handle::Event;
use crate::node::Input;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A clock has jumped once it gains this many seconds. The hardware clock shows only whole ones.
const JUMP: f64 = 1.5;
/// A clock may gain this share of the time that passes, as it does while NTP slews it.
const DRIFT: f64 = 0.001;
const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";

/// Reads a clock in seconds since 1970, if the machine has it.
type ReadClock = fn() -> Option<f64>;

/// How far one clock is ahead of the boot clock.
#[derive(Default)]
struct Lead {
    /// The least that it has been, allowing for drift, and when. So short pauses add up.
    least: Option<(f64, Time)>,
}

/// The hardware clock and the wall clock.
const CLOCKS: [ReadClock; 2] = [
    || std::fs::read_to_string(HARDWARE_CLOCK).ok()?.trim().parse().ok(),
    || Some(SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs_f64()),
];

/// Tells the node whenever one of the clocks jumps ahead, for as long as it runs. This has a thread of its own,
/// as a hardware clock can take milliseconds to read.
pub fn start(node: mpsc::Sender<Event>) -> std::io::Result<()> {
    let mut leads = <[Lead; 2]>::default();
    let watch = move || {
        while !node.is_closed() {
            let [hardware, wall] = [0, 1].map(|clock| {
                let (before, reading) = (tidecast_net::now(), CLOCKS[clock]()?);
                Some((reading, leads[clock].jump(before, reading, tidecast_net::now())))
            });
            for input in news(hardware, wall) {
                node.blocking_send(Event::Input(input)).ok();
            }
            std::thread::sleep(LOOK_EVERY);
        }
    };
    std::thread::Builder::new().name("pause-watch".into()).spawn(watch).map(drop)
}

/// A clock's reading, and how far it has jumped.
type Look = Option<(f64, Option<Duration>)>;

/// A hardware clock that only catches up with the wall clock has been set from it, as Linux does every 11 minutes.
fn news(hardware: Look, wall: Look) -> impl Iterator<Item = Input> {
    let follows = |(hardware, _): (f64, _), (wall, jump): (f64, Option<_>)| {
        jump.is_none() && (hardware - wall).abs() < JUMP
    };
    let was_set = hardware.zip(wall).is_some_and(|(hardware, wall)| follows(hardware, wall));
    let kinds = [if was_set { Input::ClockSet } else { Input::ClockJumped }, Input::ClockSet];
    kinds.into_iter().zip([hardware, wall]).filter_map(|(kind, look)| look?.1.map(kind))
}

impl Lead {
    /// Takes a reading that was made between two times of the boot clock. Returns how far it has jumped, if it has.
    fn jump(&mut self, before: Time, reading: f64, after: Time) -> Option<Duration> {
        let [most, fewest] = [before, after].map(|time| reading - time.0.as_secs_f64());
        let least =
            self.least.map_or(most, |(least, at)| least + DRIFT * (after - at).as_secs_f64());
        let has_jumped = fewest > least + JUMP;
        self.least = Some((if has_jumped { most } else { least.min(most) }, after));
        has_jumped.then(|| Duration::from_secs_f64(fewest - least))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The tenths of a second, in an hour, at which a clock of whole seconds is seen to jump.
    fn jumps(gained: impl Fn(f64) -> f64) -> Vec<u32> {
        let mut lead = Lead::default();
        let has_jumped = |tenths: &u32| {
            let now = f64::from(*tenths) / 10.0;
            let time = Time(Duration::from_secs_f64(now));
            lead.jump(time, (1e9 + 0.37 + now + gained(now)).floor(), time).is_some()
        };
        (0..36_000).filter(has_jumped).collect()
    }

    #[test]
    fn a_pause_is_seen_once_and_drift_or_a_step_back_never() {
        assert_eq!(jumps(|now| if now < 60.0 { 0.0 } else { 2.5 }), [600]);
        assert_eq!(jumps(|now| now * 0.0005), [0; 0]);
        assert_eq!(jumps(|now| if now < 60.0 { 0.0 } else { -3600.0 }), [0; 0]);
    }

    #[test]
    fn a_hardware_clock_shows_a_pause_unless_it_was_set_from_the_wall_clock() {
        let jump = Some(Duration::from_secs(20));
        let is_pause =
            |hardware, wall| news(hardware, wall).any(|it| matches!(it, Input::ClockJumped(_)));
        assert!(is_pause(Some((120.0, jump)), Some((120.0, jump))));
        assert!(is_pause(Some((120.0, jump)), Some((100.0, None))));
        assert!(!is_pause(Some((120.0, jump)), Some((120.4, None))));
        assert!(!is_pause(None, Some((120.0, jump))));
    }

    #[test]
    fn short_pauses_add_up() {
        let seen = jumps(|now| 0.2 * now.min(10.0).floor());
        assert!(seen.first().is_some_and(|tenths| *tenths <= 90), "{seen:?}");
        // Those after the first jump may add up to a second one. The last pause is at 10 s.
        assert!(seen.len() <= 2 && seen.iter().all(|tenths| *tenths <= 110), "{seen:?}");
        // Rounding gives up to 1 s of a jump, so another needs three more pauses.
        assert!(seen.windows(2).all(|pair| pair[1] / 10 >= pair[0] / 10 + 3), "{seen:?}");
    }

    #[test]
    fn a_process_that_is_stopped_while_it_reads_sees_no_jump() {
        let (mut lead, at) = (Lead::default(), |seconds| Time(Duration::from_secs(seconds)));
        let readings = [(0, 100.0, 0), (1, 101.0, 31), (32, 162.0, 62), (63, 163.0, 63)];
        for (before, reading, after) in readings {
            assert_eq!(lead.jump(at(before), reading, at(after)), None, "at {after}");
        }
    }
}
