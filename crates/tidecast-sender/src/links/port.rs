//! The edge's own port, which its unicast shares with the channels that it sends.
//!
//! Unicast gets what the channels leave of the rate in the edge's config. With or without that, it
//! is also cut while channel packets are seen to queue in the machine.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidecast_wire::time::Time;

use super::queue::{Class, Ticket, UnicastQueue};
use crate::base::lock::lock;
use crate::base::tuning::{PORT_FILL, PORT_REVIEW, PORT_STEPS};

/// More than any port carries.
const UNLIMITED_BPS: f64 = 1e13;
/// Unicast is never held to less, so that hash lists and small fetches go on.
const LEAST_BPS: f64 = 500e3;

pub(crate) struct Port {
    state: Mutex<State>,
    /// What each console that fetches can have. Every session reads it.
    share_bps: AtomicU64,
}

struct State {
    rate_bps: f64,
    queue: UnicastQueue,
    /// What unicast is held to because packets have queued, and whether they have since the review.
    limit_bps: f64,
    has_queued: bool,
    /// When it was reviewed, and how many bytes channels had sent by then.
    reviewed: (Time, u64),
}

impl Default for Port {
    fn default() -> Self {
        let mut queue = UnicastQueue::default();
        queue.set_rate(Time::default(), UNLIMITED_BPS as u64);
        let state = Mutex::new(State {
            rate_bps: UNLIMITED_BPS,
            queue,
            limit_bps: UNLIMITED_BPS,
            has_queued: false,
            reviewed: Default::default(),
        });
        Self { state, share_bps: u64::MAX.into() }
    }
}

impl Port {
    pub fn set_rate(&self, rate_bps: u64) {
        lock(&self.state).rate_bps = rate_bps as f64;
    }

    pub fn note_queue(&self) {
        lock(&self.state).has_queued = true;
    }

    /// Works out the room for unicast, if that is due. `channel_bytes` is all that the edge's
    /// channels have sent.
    pub fn review(&self, now: Time, channel_bytes: u64) {
        let state = &mut *lock(&self.state);
        let elapsed = now - state.reviewed.0;
        if elapsed >= PORT_REVIEW {
            let (_, before) = std::mem::replace(&mut state.reviewed, (now, channel_bytes));
            let channels_bps =
                8.0 * channel_bytes.saturating_sub(before) as f64 / elapsed.as_secs_f64();
            let sent_bps = state.queue.take_rate_bps(now, elapsed) as f64;
            state.limit_bps = match std::mem::take(&mut state.has_queued) {
                true => sent_bps.min(state.limit_bps) * PORT_STEPS.0,
                false => state.limit_bps * PORT_STEPS.1,
            }
            .clamp(LEAST_BPS, UNLIMITED_BPS);
            let room_bps = (state.rate_bps * PORT_FILL - channels_bps).max(LEAST_BPS);
            state.queue.set_rate(now, room_bps.min(state.limit_bps) as u64);
        }
    }

    /// Takes in how many consoles are fetching.
    pub fn share_among(&self, fetching: u32) {
        let rate_bps = lock(&self.state).queue.rate_bps();
        self.share_bps.store(rate_bps / u64::from(fetching.max(1)), Relaxed);
    }

    pub fn share_bps(&self) -> u64 {
        self.share_bps.load(Relaxed)
    }

    pub fn book(&self, now: Time, class: Class, bits: u64) -> Ticket {
        lock(&self.state).queue.book(now, class, bits)
    }

    pub fn turn(&self, now: Time, class: Class, ticket: Ticket) -> Time {
        lock(&self.state).queue.turn(now, class, ticket)
    }
}
