//! Real fleets in one process, over loopback.

mod chaos;
mod cluster;
mod connections;
mod disks;
mod imports;
mod members;
mod outages;
mod relay;
mod upgrades;
mod working;
