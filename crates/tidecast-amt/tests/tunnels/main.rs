//! Gateways, a relay and a replicator, joined up on a virtual clock.

mod copying;
mod housemates;
mod limits;
mod network;
mod recovery;
