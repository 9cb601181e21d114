//! Real fleets in one process, over loopback. `tidecast-fleet-sim` plays the faults that need no real sockets.

mod certificates;
mod chaos;
mod clocks;
pub mod cluster;
mod connections;
mod old_commands;
mod relay;
mod room;
mod working;
