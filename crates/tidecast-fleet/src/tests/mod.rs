//! Real fleets in one process, over loopback.

mod certificates;
mod chaos;
mod clocks;
mod cluster;
mod connections;
mod contradictions;
mod currency;
mod disks;
mod elections;
mod epoch_numbers;
mod histories;
mod holds;
mod log;
mod members;
mod old_commands;
mod outages;
mod relay;
mod restores;
mod stamps;
mod undoing;
mod upgrades;
mod working;
