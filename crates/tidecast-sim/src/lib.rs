//! Runs the real console and edge state machines on a virtual clock, under random faults, and
//! checks the five promises. See `docs/simulation.md`.
//!
//! Nothing here reads a clock or draws from the system, so a seed and a commit replay any run.

mod check;
mod connection;
mod console;
mod edge;
mod edge_link;
mod fault;
mod forger;
mod hostile;
mod log;
mod network;
mod object;
mod scenario;
mod shard;
mod sweep;
mod world;

pub use check::Breach;
pub use fault::{Disk, Fault, Sabotage, Trouble};
pub use hostile::Vice;
pub use scenario::{Customer, Scenario};
pub use sweep::{Trial, compare, sweep};
pub use world::{Outcome, run};
