//! What an edge says to its consoles, above QUIC.
//!
//! A [`SessionTable`] checks each console's `identity` and gives it a `session`, or makes it a
//! `waiter` until its title is released. A session has the console's `grants` of channels, its
//! `fetches` by unicast, and its `progress`. The table gives the sessions `turns` of unicast, and
//! watches for their `silence`.

mod admission;
mod connections;
mod fetches;
mod grants;
mod identity;
mod keyring;
mod progress;
mod session;
mod silence;
mod strain;
mod table;
mod turns;
mod waiter;

pub use connections::{Connections, SessionId};
pub use strain::Strain;
pub use table::SessionTable;
