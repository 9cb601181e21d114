//! The commands as an operator runs them, on real processes.

mod addresses;
mod backups;
mod blocked_udp;
mod bridge;
mod certificates;
mod disks;
mod downloads;
mod edges;
mod gateway;
mod harness;
mod library;
mod missing_multicast;
mod old_stores;
mod planning;
mod real_homes;
mod real_multicast;
mod records;
mod regions;
mod relays;
mod releases;
mod revocations;
mod setup;
mod several_titles;
mod sources;
mod tokens;
mod upgrade;
