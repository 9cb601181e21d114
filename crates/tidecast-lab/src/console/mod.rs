//! The lab console, and the lab's dealings with it.
//!
//! The two share only the console's event log, a file to which both append.

mod application;
mod builder;
mod crowd;
mod decode_slots;
mod eavesdrop;
mod event_log;
mod launcher;
mod recorder;
mod scratch;

pub(crate) use application::main;
pub(crate) use crowd::Crowd;
pub(crate) use launcher::{LaunchSetup, Launched};
