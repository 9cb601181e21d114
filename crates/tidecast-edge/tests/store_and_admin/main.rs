//! Real fleets, stores and admin servers in one process, over loopback.

mod busy;
mod filling;
mod harness;
mod mending;
mod publishing;
mod repairing;
mod taking_out;
mod versions;
mod watching;
