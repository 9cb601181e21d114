//! The Tidecast protocol, with no I/O, clock or global randomness.

pub mod block_set;
pub mod catalogue;
pub mod console;
pub mod edge;
pub mod ids;
pub mod layout;
pub mod plan;
pub mod planner;
pub mod proof;
pub mod refusal;
pub mod secret;
pub mod time;
pub mod varint;
