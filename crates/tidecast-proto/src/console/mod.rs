//! The console's side of the protocol.

mod event;

pub use event::{Event, Progress, TimeSpent};
