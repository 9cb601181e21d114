//! Keeps short the queue that a tunnel's TCP holds.
//!
//! A refusal or a key can't overtake what TCP has been given. And QUIC sees no loss in a tunnel, so on
//! a slow line it would give TCP over ten seconds of data. So the tunnel asks TCP how it fares, and
//! limits QUIC's window to what the line delivers in a short time.

use std::os::fd::RawFd;
use std::time::Duration;

use tidecast_wire::time::Time;

/// The rate of delivery is an average over about this long.
const RATE_SPAN: Duration = Duration::from_secs(2);
/// Four packets. A slow line drops most of a larger first flight, and TCP takes seconds to repair that.
pub(super) const FIRST_WINDOW: u64 = 5000;
/// The window adds what is delivered in so many seconds. The wide one lets the rate grow on a long round
/// trip, as behind a home's upload. The narrow one still fills a line whose round trip is under a second.
const WIDE: f64 = 4.0;
const NARROW: f64 = 1.25;
/// The line is full if TCP has yet to send more than a narrow window, and more than these bytes.
const BACKLOG: u64 = 16 << 10;
/// A TCP that has repeated this share of its bytes, over about this long, is overfilling its line.
/// BBR does so for as long as it takes a token bucket's burst for the line's rate.
const FLOOD: (f64, Duration) = (0.05, Duration::from_secs(20));
/// How long the window stays narrow once the line has been found full.
const NARROW_FOR: Duration = Duration::from_mins(5);

/// What TCP has done since the connection began, in bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct TcpCounters {
    /// This includes those that it has repeated.
    sent: u64,
    repeated: u64,
    acknowledged: u64,
    /// Those that it holds, and has never sent.
    unsent: u64,
}

/// The recent history of one tunnel.
#[derive(Default)]
pub(super) struct SendQueue {
    last: (Time, TcpCounters),
    /// Bytes, which fade over [`RATE_SPAN`].
    delivered: f64,
    /// Bytes, which fade over the time in [`FLOOD`].
    sent: f64,
    repeated: f64,
    narrow_until: Time,
}

impl TcpCounters {
    /// A kernel that lacks a counter leaves it 0.
    #[allow(unsafe_code, reason = "no library that we use wraps TCP_INFO")]
    pub fn of(socket: RawFd) -> Self {
        // SAFETY: zeroes are valid for the struct, and the kernel writes no more than its size.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let mut size = size_of_val(&info) as libc::socklen_t;
            let buffer = (&raw mut info).cast();
            libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut size);
            info
        };
        Self {
            sent: info.tcpi_bytes_sent,
            repeated: info.tcpi_bytes_retrans,
            acknowledged: info.tcpi_bytes_acked,
            unsent: info.tcpi_notsent_bytes.into(),
        }
    }
}

impl SendQueue {
    /// Takes in TCP's counters, and returns the most bytes that QUIC may have in flight.
    pub fn window(&mut self, now: Time, tcp: TcpCounters) -> u64 {
        let (then, before) = std::mem::replace(&mut self.last, (now, tcp));
        let fade = |sum: &mut f64, span: Duration, counter: fn(TcpCounters) -> u64| {
            let new = counter(tcp).saturating_sub(counter(before));
            *sum = *sum * (-(now - then).div_duration_f64(span)).exp() + new as f64;
        };
        fade(&mut self.delivered, RATE_SPAN, |tcp| tcp.acknowledged);
        fade(&mut self.sent, FLOOD.1, |tcp| tcp.sent);
        fade(&mut self.repeated, FLOOD.1, |tcp| tcp.repeated);
        let rate = self.delivered / RATE_SPAN.as_secs_f64();
        let [wide, narrow] = [WIDE, NARROW].map(|seconds| FIRST_WINDOW + (seconds * rate) as u64);
        if self.repeated > FLOOD.0 * self.sent || tcp.unsent > narrow.max(BACKLOG) {
            self.narrow_until = now + NARROW_FOR;
        }
        if now < self.narrow_until { narrow } else { wide }
    }
}
