//! Repeaters on the fabric. They run the same protocol code as `tidecast-repeater`, on other sockets.

mod copier;
mod home_router;
mod provider;

pub(crate) use home_router::BehindRepeater;
pub(crate) use provider::{Setup, main};
