//! What an edge says to its consoles, above QUIC.
//!
//! A [`SessionTable`] checks each console's `identity` and gives it a `session`, or makes it a
//! `waiter` until its title is released. A session has the console's `grants` of channels, its
//! `fetches` by unicast, and its `progress`. The table gives the sessions `turns` of unicast, and
//! watches for their `silence`. A relay that reports to the edge has a `relay_session`. A console
//! that shows a key pass has a session too, with no connection, among the table's `visits`.
//!
//! A relay itself runs a [`TicketTable`], which has only fetches and turns.

mod admission;
mod connections;
mod fetches;
mod grants;
mod holders;
mod identity;
mod key_slots;
mod keyring;
mod lateness;
mod listed_relays;
mod lull;
mod outage;
mod overload;
mod pass_holders;
mod pass_pacers;
mod progress;
mod relay_session;
mod service;
mod session;
mod silence;
mod strain;
mod table;
mod ticket_table;
mod token_pieces;
mod turn;
mod turns;
mod visits;
mod waiter;

pub(crate) use admission::takes_newcomers;
pub use connections::{Connections, SessionId};
pub use holders::{Holders, Permit};
pub use pass_holders::PassAnswer;
pub use service::Service;
pub use strain::Strain;
pub use table::SessionTable;
pub use ticket_table::{CurrentLease, TicketTable};
