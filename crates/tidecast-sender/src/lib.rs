//! The edge's side of the protocol.
//!
//! An edge runs one [`ChannelSender`], which talks to the other edges and has [`Transmitter`]s
//! send its share of the channels, and any number of [`Server`]s, each of which serves some of its
//! consoles. They meet in a [`SharedState`].

mod admission;
mod blocks;
mod channel_map;
mod channels;
pub mod faults;
mod fetches;
mod grants;
pub mod heartbeat;
mod join_policer;
mod laggards;
pub mod links;
mod parity;
mod places;
pub mod plan;
mod reach;
mod server;
mod session;
mod session_table;
mod shared;
mod silence;
pub mod stats;
mod strain;
mod token;

use std::net::SocketAddr;

pub use blocks::{Blocks, Completion, Read};
pub use channel_map::CHANNEL_PORT;
pub use channels::{ChannelOutput, ChannelSender, Transmitter, Unsent};
pub use places::CONNECTIONS_PER_IDENTITY;
pub use server::{Activity, Host, Server, ServerConfig};
pub use session_table::{SessionId, SessionTable};
pub use shared::{Limits, SharedState};
pub use strain::Strain;
pub use tidecast_quic::{Transmit, shard_of};

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::message::ToConsole;
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::token::Claims;

/// What an edge knows at one moment.
#[derive(Clone, Copy)]
pub struct Moment<'a> {
    /// Its own clock.
    pub now: Time,
    /// The fleet's, if it is anchored.
    pub fleet_now: Option<FleetTime>,
    /// Its copy of the log. Keys and revocations must come from the same copy.
    pub catalogue: &'a Catalogue,
}

impl Moment<'_> {
    /// The fleet's time and the epoch in use, unless the edge's lease has run out.
    fn lease(&self) -> Option<(FleetTime, &tidecast_wire::catalogue::Epoch)> {
        let now = self.fleet_now?;
        Some((now, self.catalogue.epoch_at(now)?))
    }
}

/// What a [`SessionTable`] reaches its consoles through.
pub trait Connections {
    /// Sends a message on the control stream.
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>);
    /// Whether the data stream has taken all that it was given.
    fn has_room(&mut self, session_id: SessionId) -> bool;
    /// Says that up to so many symbols of this size are about to be sent.
    fn expect_symbols(&mut self, _session_id: SessionId, _count: usize, _size: usize) {}
    /// Sends a message on the data stream.
    fn send_data(&mut self, session_id: SessionId, message: &ToConsole<'_>);
    /// The percentage of the packets sent since the last call that were lost.
    fn take_loss(&mut self, session_id: SessionId) -> u8;
    /// The bits of the IP packets sent since the last call.
    fn take_sent_bits(&mut self, session_id: SessionId) -> u64;
    /// Notes that the console has been told to hold off until then, and will be slow to acknowledge.
    fn expect_silence(&mut self, session_id: SessionId, until: Time);
    /// When the last packet came from the console.
    fn last_heard(&mut self, session_id: SessionId) -> Time;
    /// Sets whether each of its packets must be [booked](SessionTable::book_packets) on its links.
    fn shape(&mut self, session_id: SessionId, is_shaped: bool);
    /// The console's address. At its hello, the handshake has proven it. It can change later.
    fn address(&self, session_id: SessionId) -> Option<SocketAddr>;
    /// Closes the connection. The session table has already forgotten it.
    fn close(&mut self, session_id: SessionId);
    /// See [`Host::verify`].
    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims>;
    /// See [`Host::wall_clock`].
    fn wall_clock(&self) -> u64;
    /// See [`Host::is_current`].
    fn is_current(&self) -> bool {
        true
    }
}
