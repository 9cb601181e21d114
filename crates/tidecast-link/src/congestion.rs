//! Congestion control for an edge's unicast.
//!
//! Cubic takes every loss for congestion, which holds a Wi-Fi line that loses 1% to a few Mbit/s.
//! A console already paces its edge to its line, so this is Cubic told only of losses that come
//! with a queue, or that are too many to be the line's own.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{Controller, ControllerFactory, CubicConfig};

/// A round trip this far above the least shows a queue. It is half of a usual line's buffer.
const QUEUE: Duration = Duration::from_millis(25);
/// A share lost above this is congestion, queue or no queue.
const HEAVY_LOSS: f64 = 0.05;
/// The share lost is taken over about this many bytes. Over fewer, bursts on a line that loses 1%
/// often pass for heavy loss.
const MEMORY_BYTES: f64 = 1_600_000.0;
/// A console's first fetch should not wait for slow start when its line is known to be faster.
const INITIAL_WINDOW: u64 = 32 * 1452;

pub(crate) struct QueueAware;

impl ControllerFactory for QueueAware {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn Controller> {
        let mut cubic = CubicConfig::default();
        cubic.initial_window(INITIAL_WINDOW);
        Box::new(Filtered { cubic: Arc::new(cubic).build(now, mtu), queued: false, lost: 0.0 })
    }
}

struct Filtered {
    cubic: Box<dyn Controller>,
    queued: bool,
    /// Bytes lost lately.
    lost: f64,
}

impl Controller for Filtered {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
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
        self.cubic.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self { cubic: self.cubic.clone_box(), ..*self })
    }

    fn initial_window(&self) -> u64 {
        self.cubic.initial_window()
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
