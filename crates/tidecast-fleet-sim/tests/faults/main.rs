//! Single faults, played on the fleet's real state machine in virtual time.

mod archives;
mod clocks;
mod commands;
mod disks;
mod feed;
mod formats;
mod leaders;
mod lost_bans;
mod lost_site;
mod maps;
mod members;
mod restores;
mod support;
mod wakes;
