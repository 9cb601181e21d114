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
/// A rate is measured on this many packets, if they come soon enough.
pub const PACKETS: u32 = 300;
/// A train of packets lasts this long, which is more than a shaper's timer errs by, and less than a sender's burst.
pub const TRAIN: Duration = Duration::from_micros(400);
/// A delay of this long, and of this many packets' time, is a queue and not jitter.
pub const QUEUE: (f64, f64) = (0.007, 2.5);
/// A queue this long is no burst's, and no slow line's single packet.
pub const LONG_QUEUE: Duration = millis(100);
/// Two quartz clocks drift apart by less than this, so the path's least delay may rise as fast.
pub const CLOCK_DRIFT: f64 = 2e-4;
/// Samples are kept for this long, which outlasts the 10 s between two of BBR's pauses.
pub const BASE_MEMORY: Duration = millis(12_000);
/// Loss counts as congestion once it is this far above the line's own, besides chance.
pub const LOSS: f64 = 0.02;

/// A queue stands if more than this share of samples meet it. What is less than the rest is few.
pub const MOSTLY: f64 = 0.6;
/// A judgement of a state that lasts is made on this long.
pub const STEADY_SPAN: Duration = millis(1000);

// Finding the rate.

/// A climb's steps add at least and at most these shares. The next of the layers that double is a
/// little more than all those below it, and up to twice as much as those that a climb holds.
pub const LEAST_STEP: f64 = 0.02;
pub const DOUBLING: f64 = 2.1;
/// Past what a line is known to carry, a step adds no more than this, so that it is undone before its
/// queue reaches 100 ms. It allows two layers in a row, such as 31 and 16 Mbit/s after 31.
pub const GENTLE_STEP: f64 = 0.52;
/// With slow leaves, a swap of layers that keeps a probe gentle may cost so many seconds of the line.
pub const SWAP_WASTE: f64 = 0.6;
/// Each step of a first climb may last this share of that time, to wait out a token bucket.
pub const STEP_SHARE: f64 = 0.001;
/// A line is full once it carries less than this share.
pub const FULL: f64 = 0.9;
/// The share of a measured capacity that is left free, so that a queue drains by itself.
pub const MARGIN: f64 = 0.005;
/// Draining a queue gives up at least and at most these shares. The least outweighs the error of a measurement.
pub const DRAIN_SHARE: (f64, f64) = (0.03, 0.3);
/// The first step of a probe, on a line that is at its best, and on one that has slowed. A line has
/// slowed if it is more than the smaller step below its best.
pub const PROBE_STEP: (f64, f64) = (0.05, 0.15);
/// The first step on a line that has slowed by a fifth or more.
pub const PROBE_LEAP: f64 = 0.5;
/// Each step that is carried makes the next this many times as large.
pub const STEP_GAIN: f64 = 4.0;
/// The best that a line has carried, and the worst that a relay has done, are forgotten after this long.
pub const MEMORY: Duration = millis(600_000);
/// The deepest token bucket that a probe waits out, in seconds of the line.
pub const DEEPEST_BUCKET: f64 = 0.4;
/// The least and the most between probes on a line that is at its best. The most keeps a calm line
/// under two joins and leaves a minute.
pub const PROBE_PAUSE: (Duration, Duration) = (millis(8000), millis(180_000));
/// Probes keep joins and leaves this far apart on average.
pub const CHANGE_GAP: Duration = millis(1150);
/// The most time that a console can save up for those, and that it can owe.
pub const CHANGE_CREDIT: (Duration, Duration) = (millis(45_000), millis(30_000));

// Following a line that has slowed.

/// It is followed for this long after it last moved.
pub const FOLLOWED: Duration = millis(30_000);
/// As multiples of the least delay that is a queue: the queue has gone, is low, and is high.
pub const FOLLOW_MARKS: [f64; 3] = [0.4, 1.3, 4.5];
/// The least and most by which the console takes more or less than the line meanwhile.
pub const FOLLOW_OFFSET: [f64; 2] = [0.003, 0.08];

// Riding a line that fades.

/// A line fades if so many measurements, at most this far apart, each find it changed.
pub const FADES: u32 = 3;
pub const FADE_GAP: Duration = millis(9000);
/// Such a change is by at least and at most these factors.
pub const FADE_DEPTH: (f64, f64) = (1.04, 1.7);
/// A queue that stands for this long is seldom a fade's.
pub const LONGEST_FADE: Duration = millis(3500);
/// Fades make a queue grow and fall by this many seconds in each.
pub const FADE_GROWTH: f64 = 0.03;
/// After each such span the console moves its rate, so as to have a queue for this share of the time.
pub const RIDE_SPAN: Duration = millis(5000);
pub const RIDE_QUEUED: f64 = 0.5;
/// It moves by this share of the difference.
pub const RIDE_STEP: f64 = 0.08;

// Sharing.

/// What a console keeps of its line beside another download.
pub const FAIR_SHARE: f64 = 0.51;
/// A download that remembers its line starts on at least this share of it, which a busy line has no room for.
pub const OPENING: f64 = 0.3;
/// Below a crowded link, word of that link's trouble comes within this long.
pub const WORD_DELAY: Duration = millis(1200);
/// More cuts than this, with no long calm between them, are the work of another download.
pub const CUTS: u32 = 2;
/// A console that overfills its line gets at least this share of it, whatever else is on it. It
/// takes as much while it looks for the least delay. At 0.7, Reno refills the queue before it has emptied.
pub const LEAST_SHARE: f64 = 0.2;
/// Whatever a change of layers does to a line has shown within this long, which outlasts a slow leave.
pub const ROUND: Duration = millis(2800);
/// Loss past this is more than another download causes, and behind a queue it is an overload.
pub const HEAVY_LOSS: f64 = 0.3;
/// What a console has found out by one test, it doubts after this long, and later each time.
pub const DOUBT: Duration = millis(15_000);
/// Another download seems to have paused after this long with no queue, and has if it stays away this long.
pub const LULL: (Duration, Duration) = (millis(120), millis(350));
/// Each join or leave must gain this share as such a pause begins, and as it ends.
pub const LULL_CHANGE_COST: (f64, f64) = (0.025, 0.2);

// Layers and gateways.

/// Packets a second that a console takes however bad its line. They make a row in under 2 s.
pub const FEWEST_PACKETS: f64 = 8.0;
/// Each join or leave must gain this share, on a line that is at its best and on one that has slowed.
pub const CHANGE_COST: (f64, f64) = (0.002, 0.008);
/// While a line that has slowed keeps moving, each must gain this many seconds of it before it next does.
pub const CHANGE_PRICE: f64 = 0.12;
/// Groups to use until a join fails, and the fewest that a single failure is taken to show.
pub const GROUPS: (usize, usize) = (8, 4);
/// Plain IGMP forwards a group for 2 s after a leave (RFC 3376, section 8.8).
pub const SLOW_LEAVE: Duration = millis(2100);
/// A layer that brings nothing for this long has failed. It outlasts a failover and a brief cut,
/// after which a whole crowd would otherwise join again at once.
pub const SILENCE: Duration = millis(600);
/// A channel whose layers add up to fewer packets a second is sparse. Its members read their packets
/// so seldom that they take over a second to notice its silence.
pub const SPARSE_PACKETS: u64 = 500;
/// Once unicast has stood in for this long, layers that still bring nothing are given up but for the
/// lowest. They may be dropped only after they have crossed the line, as by the console's own firewall.
pub const UNHEARD: Duration = millis(3000);
/// While unicast stands in for it, the console tries its channel again this often.
pub const RETRY: Duration = millis(5000);

// Routes.

/// A trial of another route may cost this share of the rest of a download that is going well.
pub const TRIAL_SHARE: f64 = 0.03;
/// Wi-Fi sends multicast at one of the rates of 802.11g, of which this is the highest.
pub const WIFI_MULTICAST_BPS: f64 = 54e6;

// Unicast.

/// To tell a cap on multicast from a policer, a console adds this share by unicast for a moment.
pub const CAP_TEST: f64 = 0.3;

/// Layers leave this share of the application's cap to the hash list, while that is coming.
pub const HASH_SHARE: f64 = 0.03;

/// The last of a channel may go by unicast, up to this share, when few of a channel's packets bring it.
pub const TOP_UP: f64 = 2e-4;
