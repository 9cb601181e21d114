//! The records of format version 1, in postcard. Their layout is fixed: never edit these types.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use serde::Deserialize;
use tidecast_wire::ids::EdgeId;

use crate::state::raft::{LogId, StoredMembership};

#[derive(Deserialize)]
pub enum Command {
    Epoch(u64, Epoch),
    Publish(String, Title),
    Withdraw(String),
    Revoke(Vec<String>),
}

#[derive(Deserialize)]
pub struct State {
    pub applied: Option<LogId>,
    pub membership: StoredMembership,
    pub removed: BTreeSet<EdgeId>,
    pub _era: u64,
    pub _edges: BTreeMap<u16, SocketAddr>,
    pub titles: BTreeMap<String, Title>,
    pub epochs: Vec<Epoch>,
    pub revoked: Vec<String>,
}

#[derive(Clone, Deserialize)]
pub struct Title {
    pub number: u32,
    pub object: [u8; 32],
    pub length: u64,
    pub block_log2: u8,
    pub stripes: Vec<Stripe>,
    pub incarnation: [u8; 32],
    pub _reference: [u8; 32],
    pub _senders: Vec<u16>,
    pub release_at: Option<u64>,
    pub withdrawn: bool,
}

#[derive(Clone, Deserialize)]
pub struct Stripe {
    pub _first_block: u32,
    pub _blocks: u32,
    pub rate_bps: u64,
    pub _tier: u8,
}

#[derive(Deserialize)]
pub struct Epoch {
    pub sequence: u64,
    pub _start: Duration,
    pub _end: Duration,
    pub _secret: [u8; 32],
}
