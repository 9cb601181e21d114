//! The commands as an operator runs them, on real processes.

mod downloads;
mod edges;
mod harness;
mod library;
mod real_multicast;
mod releases;
mod setup;
mod upgrade;
