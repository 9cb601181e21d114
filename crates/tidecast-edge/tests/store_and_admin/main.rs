//! Real fleets, stores and admin servers in one process, over loopback.

mod filling;
mod harness;
mod publishing;
mod repairing;
mod watching;
