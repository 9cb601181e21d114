//! Congestion control for unicast.
//!
//! Cubic takes every loss for congestion, which holds a Wi-Fi line that loses 1% to a few Mbit/s.
//! A console already paces its edge to its line, so this is Cubic told only of losses that come
//! with a queue, or that are too many to be the line's own.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};
use tidecast_wire::layout::MAX_UDP_PAYLOAD;
use tidecast_wire::time::Time;

use crate::clock;

/// A round trip this far above the least shows a queue. It is half of a usual line's buffer.
const QUEUE: Duration = Duration::from_millis(25);
/// A share lost above this is congestion, queue or no queue.
const HEAVY_LOSS: f64 = 0.05;
/// The share lost is taken over about this many bytes. Over fewer, bursts on a line that loses 1%
/// often pass for heavy loss.
const MEMORY_BYTES: f64 = 1_600_000.0;
/// A console's first fetch should not wait for slow start when its line is known to be faster.
const INITIAL_WINDOW: u64 = 32 * 1452;
/// While nothing is acknowledged, a small window opens by a packet this often. quinn's probes back
/// off for seconds on a lossy line, and a full window would hold up keys and refusals meanwhile.
const CREEP: Duration = Duration::from_millis(400);

/// Passes what quinn does not between an endpoint and the controller of the connection that the
/// endpoint is driving. It is also those controllers' factory.
#[derive(Default)]
pub(crate) struct SideChannel {
    now_nanos: AtomicU64,
    /// Zero once it has been taken.
    round_trip_nanos: AtomicU64,
}

impl SideChannel {
    pub fn set_now(&self, now: Time) {
        self.now_nanos.store(now.0.as_nanos() as u64, Relaxed);
    }

    /// The round trip that an acknowledgement showed since the last call.
    pub fn take_round_trip(&self) -> Option<Duration> {
        let nanos = self.round_trip_nanos.swap(0, Relaxed);
        (nanos > 0).then(|| Duration::from_nanos(nanos))
    }

    fn now(&self) -> Instant {
        clock::instant(Time(Duration::from_nanos(self.now_nanos.load(Relaxed))))
    }
}

impl ControllerFactory for SideChannel {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut cubic = CubicConfig::default();
        cubic.initial_window(INITIAL_WINDOW);
        Box::new(Filtered {
            cubic: Arc::new(cubic).build(now, mtu),
            queued: false,
            lost: 0.0,
            side_channel: self,
            unanswered: (now, false),
        })
    }
}

struct Filtered {
    cubic: Box<dyn Controller>,
    queued: bool,
    /// Bytes lost lately.
    lost: f64,
    side_channel: Arc<SideChannel>,
    /// The last acknowledgement, or the first packet sent after it, and whether one has been.
    unanswered: (Instant, bool),
}

impl Controller for Filtered {
    fn on_sent(&mut self, now: Instant, _: u64, _: u64) {
        if !self.unanswered.1 {
            self.unanswered = (now, true);
        }
    }

    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.side_channel.round_trip_nanos.store((now - sent).as_nanos() as u64, Relaxed);
        self.unanswered = (now, false);
        self.queued = rtt.get() > rtt.min() + QUEUE;
        self.lost *= 1.0 - (bytes as f64 / MEMORY_BYTES).min(1.0);
        self.cubic.on_ack(now, sent, bytes, idle, rtt);
    }

    fn on_congestion_event(&mut self, now: Instant, sent: Instant, persistent: bool, lost: u64) {
        self.lost += lost as f64;
        let marked = lost == 0;
        if self.queued || persistent || marked || self.lost > HEAVY_LOSS * MEMORY_BYTES {
            self.cubic.on_congestion_event(now, sent, persistent, lost);
        }
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.cubic.on_mtu_update(mtu);
    }

    fn window(&self) -> u64 {
        let window = self.cubic.window();
        if window > 2 * INITIAL_WINDOW {
            return window;
        }
        let packets = (self.side_channel.now() - self.unanswered.0).div_duration_f32(CREEP) as u64;
        window + (packets * MAX_UDP_PAYLOAD as u64).min(INITIAL_WINDOW)
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self {
            cubic: self.cubic.clone_box(),
            side_channel: self.side_channel.clone(),
            ..*self
        })
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
