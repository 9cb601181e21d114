//! Every number that the rate controller and its measurements depend on. Times are in seconds.

/// The controller's parameters, each with where it comes from.
pub(super) struct Parameters {
    /// The least share of the line that can be told from noise. Channels leave half of it free,
    /// to drain a queue and to carry control messages and light repair.
    pub margin: f64,
    /// A queue is standing once its least delay is over this. A home line's shortest queue is
    /// about 20 ms, and TCP keeps such a queue at least half full.
    pub queue_delay: f64,
    /// On a slow line, it must also hold this many packets, as evenly paced channels collide.
    pub queue_packets: f64,
    /// A standing queue is drained in about this long.
    pub drain_time: f64,
    /// On a line with a queue, loss without delay is left to parity and repair up to this share.
    pub tolerated_loss: f64,
    /// Loss that taking less does not cure is the line's own, up to this share. Past it the console
    /// keeps backing off, as RFC 8084's circuit breaker asks.
    pub most_own_loss: f64,
    /// Rates within this share of each other are the same line, measured twice.
    pub same_rate: f64,
    /// What the console takes beside another download. Parity and loss come out of it, which
    /// leaves about half of the line's useful bytes.
    pub fair_share: f64,
    /// The first step of an increase. Each step that succeeds squares it, up to a doubling.
    pub step: f64,
    /// What a failed increase costs, as time at the whole line's rate. The console waits until it
    /// has given up as much before it tries one.
    pub increase_cost: f64,
    /// A sample is made of four intervals, each at least this long,
    pub interval: f64,
    /// and of at least this many packets, so that one of them is likely to have met no batching.
    pub interval_packets: u64,
    /// Trains are worth 1% of the object where they save this many percent of the time.
    pub probe_exchange: f64,
    /// The most of the object that the first probe may cost.
    pub probe_limit: f64,
    /// The share of the bytes received that later probes may cost.
    pub reprobe_share: f64,
}

pub(super) const P: Parameters = Parameters {
    margin: 0.008,
    queue_delay: 0.008,
    queue_packets: 6.0,
    drain_time: 2.0,
    tolerated_loss: 0.1,
    most_own_loss: 0.4,
    same_rate: 0.1,
    fair_share: 0.56,
    step: 1.25,
    increase_cost: 1.5,
    interval: 0.1,
    interval_packets: 32,
    probe_exchange: 15.0,
    probe_limit: 0.015,
    reprobe_share: 0.0002,
};

impl Parameters {
    /// The least delay that shows a standing queue on a line of this rate.
    pub fn standing_queue(&self, line_bps: f64, packet_bits: f64) -> f64 {
        self.queue_delay.max(self.queue_packets * packet_bits / line_bps)
    }
}
