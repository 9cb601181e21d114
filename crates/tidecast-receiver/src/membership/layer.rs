//! One layer that a console is on, or has just left.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::code::{ROW_BYTES, ReceivedRow};
use tidecast_wire::crowding::Sampling;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::Opener;
use tidecast_wire::schedule::{Place, Schedule};
use tidecast_wire::time::Time;

use super::numbers::Numbers;

pub(super) struct Layer {
    pub id: ChannelId,
    pub group: SocketAddr,
    pub rate_bps: f64,
    pub packet_interval: Duration,
    pub schedule: Schedule,
    pub sampling: Sampling,
    pub opener: Opener,
    pub joined: Time,
    /// How many groups the gateway would have had with it, and whether one had just been left.
    pub joined_as: (usize, bool),
    /// When its first and its latest packet came.
    pub heard: Option<(Time, Time)>,
    pub left: Option<Time>,
    /// Whether a notice says that the packets before its next were skipped.
    pub has_skipped: bool,
    /// The channel's holes as of its join or its last notice.
    pub excused: Duration,
    /// The numbers of the packets that opened, and of those that proved true.
    pub opened: Numbers,
    pub authenticated: Numbers,
    pub row: RowBuffer,
}

/// Gathers a layer's true symbols into rows.
#[derive(Default)]
pub(super) struct RowBuffer {
    row: ReceivedRow,
    /// The last row that was looked up: its first packet, and what that carries.
    latest: Option<(u64, Place)>,
}

impl RowBuffer {
    /// What a packet carries. The schedule is asked only once for each row.
    pub fn place_of(&mut self, schedule: &Schedule, number: u64) -> Place {
        let column = schedule.column(number);
        let first = number - u64::from(column);
        self.latest.take_if(|(known, _)| *known != first);
        Place { column, ..self.latest.get_or_insert_with(|| (first, schedule.place(first))).1 }
    }

    /// Adds a symbol, and hands `each` any row that can get no more.
    pub fn add(
        &mut self,
        layout: &Layout,
        place: Place,
        symbol: &[u8],
        each: &mut impl FnMut(&mut ReceivedRow),
    ) {
        let row = &self.row;
        let follows = (row.generation, row.id) == (place.generation, place.row)
            && row.columns >> place.column == 0;
        if !follows {
            self.flush(each);
        }
        let row = &mut self.row;
        (row.generation, row.id, row.symbol_size) =
            (place.generation, place.row, symbol.len() as u16);
        row.columns |= 1 << place.column;
        let left = ROW_BYTES.saturating_sub(usize::from(place.column) * symbol.len());
        row.bytes.reserve_exact(ROW_BYTES - row.bytes.len());
        row.bytes.extend_from_slice(&symbol[..symbol.len().min(left)]);
        if usize::from(place.column) + 1 == layout.columns() {
            self.flush(each);
        }
    }

    /// Hands over what it has. `each` may exchange the row's buffer for another.
    pub fn flush(&mut self, each: &mut impl FnMut(&mut ReceivedRow)) {
        if self.row.columns != 0 {
            each(&mut self.row);
            self.row.columns = 0;
            self.row.bytes.clear();
        }
    }
}
