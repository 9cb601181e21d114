//! The commands as an operator runs them, on real processes.

#[expect(dead_code)]
mod bridge;
mod disks;
mod downloads;
mod edges;
mod harness;
mod library;
mod missing_multicast;
mod real_multicast;
mod releases;
mod setup;
mod upgrade;
