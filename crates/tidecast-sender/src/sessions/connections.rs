//! How sessions reach their consoles.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::message::ToConsole;
use tidecast_wire::time::{Time, TimeOfDay};
use tidecast_wire::token::Claims;

/// A connection's place at a session table. Keep them small: they index a vector.
pub type SessionId = usize;

/// Sends a message to one console.
pub(super) type Tell<'a> = &'a mut dyn FnMut(ToConsole<'_>);

/// What a [`SessionTable`](crate::SessionTable) reaches its consoles through.
pub trait Connections {
    /// Sends a message on the control stream.
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>);
    /// Starts to load a connection that is about to be sent something.
    fn prefetch(&mut self, _session_id: SessionId) {}
    /// Whether the data stream has taken all that it was given.
    fn has_room(&mut self, session_id: SessionId) -> bool;
    /// Says that up to so many bytes are about to be sent on the data stream.
    fn expect_data(&mut self, _session_id: SessionId, _bytes: usize) {}

    /// Says how late the console's next turn may be.
    fn expect_delay(&mut self, _session_id: SessionId, _delay: Duration) {}
    /// Sends a message on the data stream.
    fn send_data(&mut self, session_id: SessionId, message: &ToConsole<'_>);
    /// The bits of all the IP packets that the console has been sent.
    fn sent_bits(&mut self, session_id: SessionId) -> u64;
    /// How many of those the console has acknowledged.
    fn acknowledged_bits(&mut self, _session_id: SessionId) -> u64 {
        0
    }
    /// Notes that the console has been told to hold off until then, and will be slow to acknowledge.
    fn expect_silence(&mut self, session_id: SessionId, until: Time);
    /// Whether most of what the console is sent seems not to arrive.
    fn is_deaf(&self, _session_id: SessionId, _now: Time) -> bool {
        false
    }
    /// Gives up what has not been delivered on the data stream. The console asks for it again.
    fn drop_data(&mut self, _session_id: SessionId) {}
    /// When the last packet came from the console.
    fn last_heard(&mut self, session_id: SessionId) -> Time;
    /// The console's address. At its hello, the handshake has proven it. It can change later.
    fn address(&self, session_id: SessionId) -> Option<SocketAddr>;
    /// Closes the connection. The session table has already forgotten it.
    fn close(&mut self, session_id: SessionId);
    /// See [`Host::verify`](crate::Host::verify).
    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims>;
    /// See [`Host::wall_clock`](crate::Host::wall_clock).
    fn time_of_day(&self) -> TimeOfDay;
    /// See [`Host::is_current`](crate::Host::is_current).
    fn is_current(&self) -> bool {
        true
    }
    /// See [`Host::complete_until`](crate::Host::complete_until).
    fn complete_until(&self) -> u64 {
        u64::MAX
    }
}
