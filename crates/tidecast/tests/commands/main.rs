//! The commands as an operator runs them, on real processes.

mod downloads;
mod edges;
mod harness;
mod real_multicast;
mod library;
mod releases;
mod setup;
