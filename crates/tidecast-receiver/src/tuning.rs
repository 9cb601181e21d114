//! Every number by which a console measures its path and decides what to take of it.
//!
//! `journal/rate-control.md` says what each rule gains. Shares are of the rate that the console takes.

use std::time::Duration;

const fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

// Measuring.

/// A sample lasts this long and has this many packets, so that its quickest packet met no burst.
pub const SAMPLE: (Duration, u32) = (millis(40), 6);
/// A delay of this long, and of this many packets' time, is a queue and not jitter.
pub const QUEUE: (f64, f64) = (0.007, 2.5);
/// Two quartz clocks drift apart by less than this, so the path's least delay may rise as fast.
pub const CLOCK_DRIFT: f64 = 2e-4;
/// A delay that the console does not cause, and that has not fallen for this long, is the path's.
/// It outlasts the 10 s between two of BBR's pauses.
pub const BASE_MEMORY: Duration = millis(12_000);
/// Loss counts as congestion once it is this far above the line's own, besides chance.
pub const LOSS: f64 = 0.02;

/// A judgement of a state that lasts is made on this long.
pub const STEADY_SPAN: Duration = millis(1000);

// Finding the rate.

/// Each step of startup adds one layer, and multiplies the rate by up to this.
pub const STARTUP_GAIN: f64 = 3.1;
/// A line is full once it carries less than this share.
pub const FULL: f64 = 0.9;
/// The share of a measured capacity that is left free, so that a queue drains by itself.
pub const MARGIN: f64 = 0.005;
/// Congestion must last this long before a console that did not cause it cuts its rate. The line is
/// full meanwhile, and a neighbour's probe is over sooner.
pub const PATIENCE: Duration = millis(800);
/// If that is no cure, the bottleneck may be a shared link, which is relieved only when all have
/// left its highest layer. The highest of all is left at once, the next after the first figure,
/// which outlasts a neighbour's mistake, and each further one after the second more.
pub const DEFERENCE: (Duration, Duration) = (millis(5500), millis(1500));
/// A console that gets less than this share waits for nobody.
pub const DIRE: f64 = 0.5;
/// A console that meets congestion with loss, or without, knows its line if it has had it to itself
/// for so many seconds. Otherwise it may only have seen what another download left.
pub const KNOWN_AFTER: (f64, f64) = (1.0, 12.0);
/// A queue of up to this many seconds may drain by the margin alone, and of this share of a leave's
/// delay more, since draining it sooner takes a leave.
pub const TOLERATED_QUEUE: (f64, f64) = (0.03, 0.04);
/// A longer one is drained in this many seconds.
pub const DRAIN_TIME: f64 = 1.0;
/// That gives up at least and at most these shares. The least outweighs the error of a measurement.
pub const DRAIN_SHARE: (f64, f64) = (0.03, 0.3);
/// The first step of a probe, on a line that is at its best or leaves slowly, and on one that has slowed.
pub const PROBE_STEP: (f64, f64) = (0.04, 0.1);
/// Each step that is carried makes the next this many times as large.
pub const PROBE_GAIN: f64 = 4.0;
/// The deepest token bucket that a probe waits out, in seconds of the line.
pub const DEEPEST_BUCKET: f64 = 0.4;
/// The pause between probes, at least and at most. Each is a power of two times the first, on the
/// fleet's clock, so that consoles which would overload one link do so together.
pub const PROBE_PAUSE: (Duration, Duration) = (millis(4000), millis(128_000));
/// Probes that fail may waste this share of a line that is at its best, and of one that has slowed.
pub const PROBE_BUDGET: (f64, f64) = (0.005, 0.02);

// Sharing.

/// What a console keeps of its line beside another download.
pub const FAIR_SHARE: f64 = 0.53;
/// Past this loss it gives way even so.
pub const HEAVY_LOSS: f64 = 0.3;
/// What a console has found out by one test, it doubts after this long, and later each time.
pub const DOUBT: Duration = millis(15_000);

// Layers and gateways.

/// Packets a second that a console takes however bad its line. They make a row in under 2 s.
pub const FEWEST_PACKETS: f64 = 8.0;
/// A change of layers must pay for itself within this many seconds.
pub const HORIZON: f64 = 30.0;
/// Each join or leave must gain this share.
pub const CHANGE_COST: f64 = 0.002;
/// Groups to use until a join fails, and the fewest that a single failure is taken to show.
pub const GROUPS: (usize, usize) = (8, 4);
/// Plain IGMP forwards a group for 2 s after a leave (RFC 3376, section 8.8).
pub const SLOW_LEAVE: Duration = millis(2100);
/// A layer that brings nothing for this long has failed. It outlasts a failover and a brief cut,
/// after which a whole crowd would otherwise join again at once.
pub const SILENCE: Duration = millis(600);
/// With no packet at all for this long, unicast takes over.
pub const OUTAGE: Duration = millis(1600);
/// While it does, the console tries its channel again this often.
pub const RETRY: Duration = millis(5000);

// Unicast.

/// To tell a cap on multicast from a policer, a console adds this share by unicast for a moment.
pub const CAP_TEST: f64 = 0.3;

/// The last of a title may go by unicast, up to this share, when few of a channel's packets bring it.
pub const TOP_UP: f64 = 2e-4;
/// A title that the slowest line carries in this many seconds is not worth a channel's startup.
pub const SMALL_TITLE: f64 = 1.0;
