//! Plays a scenario on real processes, on one host or many.
//!
//! Every host calls [`run`], which starts that host's share of the fabric, the edges and the
//! whole consoles, each as a process of its own. They are this same program, which must hand their
//! arguments to [`child_main`]. One machine is simply a list of one host.

mod as_json;
mod bundle;
mod child;
mod clock;
mod console;
mod edges;
mod error;
mod exchange;
mod fabric;
mod hosts;
mod log;
mod mirror;
mod objects;
mod operator;
mod play;
mod precoded;
mod progress;
mod relays;
mod repeater;
mod run;
mod usage;

pub use bundle::prepare;
pub use child::{Part, child_main};
pub use error::Error;
#[cfg(any(fuzzing, test))]
pub use exchange::fuzzing::tally_facts;
pub use hosts::HostList;
pub use progress::Progress;
pub use run::{Place, RunOptions, report, run};
