//! Linux's UDP sockets, as Tidecast sets them up and reads them.
//!
//! It depends on none of Tidecast's other crates, so that the repeater can use it and stay small.

mod bind;
mod inlet;
pub mod options;
mod reader;
mod send;
mod wait;

pub use bind::{MAX_DATAGRAM, bind, bind_for_groups, bind_one_family, bind_shared};
pub use inlet::Inlet;
pub use reader::{Reader, Run, socket_address};
pub use send::Sending;
pub use wait::{MAX_WATCHED, Waker};
