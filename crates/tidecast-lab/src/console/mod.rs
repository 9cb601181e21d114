//! The lab console, and the lab's dealings with it.
//!
//! A whole console is a process, and the two share only the console's event log, a file to which both append.

mod application;
mod builder;
mod crowd;
mod decode_slots;
mod disk;
mod eavesdrop;
mod event_log;
mod launcher;
mod recorder;
mod scratch;
mod summary;

use std::time::Duration;

pub(crate) use application::main;
pub(crate) use crowd::Crowd;
pub(crate) use launcher::{LaunchSetup, Launched};
pub(crate) use summary::SummaryCrowd;

/// How long a revoked console stays joined.
const EAVESDROPPING: Duration = Duration::from_secs(60);
/// Tokens outlive any run, and any clock that an event skews.
const TOKEN_LIFE: Duration = Duration::from_secs(30 * 24 * 3600);
