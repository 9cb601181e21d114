//! The Tidecast protocol, with no I/O, clock or global randomness.

pub mod catalogue;
pub mod ids;
pub mod layout;
pub mod secret;
pub mod time;
