//! Runs the real `Client`, `Server` and `ChannelSender`, QUIC included, on a virtual clock, under
//! random faults, and checks the five promises. See `docs/internals/simulation.md`.
//!
//! A seed and a commit replay any run.

mod check;
mod console;
mod edge;
mod fault;
mod forger;
mod hostile;
mod log;
mod network;
mod object;
mod scenario;
mod servers;
mod storage;
mod sweep;
mod tls;
mod traffic;
mod world;

pub use check::Breach;
pub use fault::{Disk, Fault, Sabotage, Trouble};
pub use hostile::Vice;
pub use scenario::{Customer, Scenario};
pub use sweep::{Trial, compare, sweep};
pub use traffic::{Cause, Count, Second};
pub use world::{Outcome, run};
