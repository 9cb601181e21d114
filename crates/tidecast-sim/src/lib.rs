//! Runs the real `Client`, `Server` and `ChannelSender`, QUIC included, on a virtual clock, under
//! random faults, and checks the five promises. See `docs/internals/simulation.md`.
//!
//! A seed and a commit replay any run.

mod application;
pub mod bench;
mod check;
mod collapse;
mod conditions;
mod console;
mod disk;
mod disk_queue;
mod edge;
mod fault;
mod forger;
mod hostile;
mod ledger;
mod log;
mod lost_tail;
mod meddler;
mod network;
mod object;
mod parallel;
mod recovery;
mod relay;
mod scenario;
mod servers;
mod storage;
mod streams;
mod sweep;
mod thin;
mod tls;
mod token;
mod traffic;
mod world;

pub use check::Breach;
pub use fault::{Disk, Fault, Firewall, Sabotage, Trouble};
pub use hostile::Vice;
pub use ledger::{Entries, Entry, Ledger};
pub use lost_tail::LostTail;
pub use meddler::{Meddling, Victim};
pub use parallel::in_parallel;
pub use scenario::{Customer, Mode, Release, Scenario};
pub use sweep::{Trial, compare, sweep};
pub use traffic::{Cause, Count, Intake, Second};
pub use world::{Outcome, run};
