//! Congestion control for unicast, and how it is fitted to quinn.
//!
//! [`rounds`] turns acknowledgements into one sample for each round trip. [`bbr`] turns samples into
//! a pacing rate and a window. [`silence`] widens the window while nothing is acknowledged.

mod bbr;
mod coast;
mod loss_limit;
mod rounds;
mod silence;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use quinn_proto::RttEstimator;
use quinn_proto::congestion::{self, ControllerFactory, ControllerMetrics};
use tidecast_wire::time::Time;

use self::bbr::{Bbr, INITIAL_WINDOW};
use self::rounds::Rounds;
use self::silence::Silence;
use crate::clock;

/// The smallest window.
const LEAST_PACKETS: u64 = 4;
/// With no data left, extra packets are only pings, and are this far apart at least. A whole crowd
/// gets them when a queue makes its acknowledgements late, and each one draws another.
const PING_SPACING: Duration = Duration::from_millis(25);
/// A window this large turns quinn's own pacer off. That lets only 2 ms of a window go at a time, so
/// it would hold a thread that runs less often far below the controller's rate.
const UNPACED: u64 = 1 << 32;

/// Passes what quinn does not between an endpoint and the controller of the connection that the
/// endpoint is driving. It is also those controllers' factory.
#[derive(Default)]
pub(crate) struct SideChannel {
    /// These five are in nanoseconds.
    peers_hold: AtomicU64,
    coast: AtomicU64,
    now: AtomicU64,
    ack_allowance: AtomicU64,
    next_extra: AtomicU64,
    /// The window at `now`, or zero. quinn asks for it twice for each packet.
    window: AtomicU64,
    /// The limit on it, or zero.
    max_window: AtomicU64,
    /// The bytes that the connection's own pacing lets go now, or zero.
    batch: AtomicU64,
    /// Whether the next packet may go though the window is full.
    is_urgent: AtomicBool,
    /// Bytes since they were last taken.
    acknowledged: AtomicU64,
    lost: AtomicU64,
}

impl SideChannel {
    /// The next acknowledgement may take `ack_allowance` longer than usual.
    pub fn set_now(&self, now: Time, ack_allowance: Duration) {
        self.ack_allowance.store(ack_allowance.as_nanos() as u64, Relaxed);
        self.now.store(now.0.as_nanos() as u64, Relaxed);
        self.next_extra.store(0, Relaxed);
        self.pace(0);
    }

    /// Says whether the next packet may go though the window is full.
    pub fn set_urgent(&self, is_urgent: bool) {
        if self.is_urgent.swap(is_urgent, Relaxed) != is_urgent {
            self.window.store(0, Relaxed);
        }
    }

    /// Says that the next transmission is paced already, and has at most so many bytes.
    pub fn pace(&self, bytes: u64) {
        self.batch.store(bytes, Relaxed);
        self.window.store(0, Relaxed);
    }

    /// The sender of the next acknowledgement holds packets for up to this long.
    pub fn set_peers_hold(&self, hold: Duration) {
        self.peers_hold.store(hold.as_nanos() as u64, Relaxed);
    }

    pub fn limit_window(&self, bytes: Option<u64>) {
        self.max_window.store(bytes.unwrap_or(0), Relaxed);
    }

    /// The bytes that have been acknowledged for the first time since the last call, and those found lost.
    pub fn take_outcome(&self) -> (u64, u64) {
        (self.acknowledged.swap(0, Relaxed), self.lost.swap(0, Relaxed))
    }

    /// How long the controller will coast for, if it has begun to since the last call.
    pub fn take_coast(&self) -> Option<Duration> {
        let nanos = self.coast.load(Relaxed);
        self.coast.store(0, Relaxed);
        (nanos > 0).then(|| Duration::from_nanos(nanos))
    }

    /// When [`silence`] next allows an extra packet, if the controller has been asked for its window
    /// since [`Self::set_now`].
    pub fn next_extra(&self) -> Option<Time> {
        let nanos = self.next_extra.load(Relaxed);
        (nanos > 0).then(|| Time(Duration::from_nanos(nanos)))
    }
}

impl ControllerFactory for SideChannel {
    fn build(self: Arc<Self>, now: Instant, mtu: u16) -> Box<dyn congestion::Controller> {
        let now = clock::time(now);
        Box::new(Controller {
            side_channel: self,
            rounds: Rounds::new(now),
            model: Bbr::new(now),
            silence: Silence::default(),
            in_flight: 0,
            mtu: mtu.into(),
        })
    }
}

#[derive(Clone)]
struct Controller {
    side_channel: Arc<SideChannel>,
    rounds: Rounds,
    model: Bbr,
    silence: Silence,
    /// Exact after each acknowledgement. Until the next, it also counts packets that need none.
    in_flight: u64,
    mtu: u64,
}

impl Controller {
    fn watch_for_silence(&mut self, now: Time) {
        // Less than this may be only acknowledgements, to which no answer is owed.
        if self.in_flight >= self.mtu {
            self.silence.begin(now);
        }
    }
}

impl congestion::Controller for Controller {
    fn on_sent(&mut self, now: Instant, bytes: u64, _: u64) {
        if self.in_flight < self.mtu {
            self.rounds.on_restart(clock::time(now));
        }
        self.in_flight += bytes;
        self.watch_for_silence(clock::time(now));
    }

    fn on_ack(&mut self, _: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.rounds.on_packet_acked(clock::time(sent), bytes);
        self.model.smoothed_rtt = rtt.get();
        self.side_channel.acknowledged.fetch_add(bytes, Relaxed);
    }

    fn on_end_acks(&mut self, now: Instant, in_flight: u64, app_limited: bool, _: Option<u64>) {
        let now = clock::time(now);
        self.in_flight = in_flight;
        self.model.peers_hold = Duration::from_nanos(self.side_channel.peers_hold.load(Relaxed));
        self.silence.end();
        self.watch_for_silence(now);
        if let Some(ack) = self.rounds.on_ack(now, app_limited)
            && let Some(coast) = self.model.on_ack(now, &ack, in_flight)
        {
            self.side_channel.coast.store(coast.as_nanos() as u64, Relaxed);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.in_flight = self.in_flight.saturating_sub(lost_bytes);
        self.rounds.on_loss(lost_bytes);
        self.side_channel.lost.fetch_add(lost_bytes, Relaxed);
    }

    fn on_mtu_update(&mut self, mtu: u16) {
        self.mtu = mtu.into();
    }

    fn window(&self) -> u64 {
        if let known @ 1.. = self.side_channel.window.load(Relaxed) {
            return known;
        }
        let now = Time(Duration::from_nanos(self.side_channel.now.load(Relaxed)));
        let allowance = Duration::from_nanos(self.side_channel.ack_allowance.load(Relaxed));
        let (extra, next) =
            self.silence.extra_packets(now, allowance, &self.model, self.mtu).unwrap_or_default();
        // quinn sends a packet only if the window would still not be full.
        let usual = self.model.window().max(LEAST_PACKETS * self.mtu + 1);
        let has_no_data = next > now && self.in_flight + self.mtu < usual;
        let next = if has_no_data { next.max(now + PING_SPACING) } else { next };
        self.side_channel.next_extra.store(next.0.as_nanos() as u64, Relaxed);
        let window = match self.side_channel.max_window.load(Relaxed) {
            0 => usual + extra * self.mtu,
            most => (usual + extra * self.mtu).min(most.max(LEAST_PACKETS * self.mtu + 1)),
        };
        let batch = self.side_channel.batch.load(Relaxed);
        let may_go = batch > 0 && self.in_flight + batch < window;
        let window =
            if may_go || self.side_channel.is_urgent.load(Relaxed) { UNPACED } else { window };
        self.side_channel.window.store(window, Relaxed);
        window
    }

    fn metrics(&self) -> ControllerMetrics {
        let mut metrics = ControllerMetrics::default();
        metrics.congestion_window = self.model.window();
        metrics.pacing_rate = Some((8.0 * self.model.pacing_rate()) as u64);
        metrics
    }

    fn clone_box(&self) -> Box<dyn congestion::Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
