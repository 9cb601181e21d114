//! What a console measures of its way to the fleet.

mod backlog;
mod gateway;
mod memory;
mod monitor;
mod pauses;
mod window;

pub(crate) use backlog::Backlog;
pub(crate) use gateway::Gateway;
pub use memory::LineMemory;
pub(crate) use monitor::{Arrival, Monitor};
pub(crate) use pauses::Pauses;
pub(crate) use window::Window;
