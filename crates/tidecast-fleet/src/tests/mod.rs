//! Real fleets in one process, over loopback.

mod cluster;
mod disks;
mod outages;
mod relay;
mod working;
